//! The search for a leader, among managers that only play their part.

use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use stonework_control::message::{self, PROTOCOL, Reply, Response};
use stonework_control::{FORMATS, Greeting, ManagerAddress, ManagerClient, Refusal, RefusalKind};
use stonework_map::NodeKey;
use stonework_net::{Connection, tls};

const TIMEOUT: Duration = Duration::from_secs(1);
const HEAD_START: Duration = Duration::from_millis(250);

fn key() -> NodeKey {
    NodeKey::from_seed([1; 32])
}

/// `answer` turns the request's frame into that of the response.
fn serve(stream: TcpStream, answer: impl FnOnce(&[u8]) -> Vec<u8>) {
    let _ = Connection::accept(stream, tls::server_config(&key(), PROTOCOL), TIMEOUT).and_then(
        |mut link| {
            let request = link.receive(message::MAX_REQUEST_BYTES)?;
            link.send(&answer(&request))
        },
    );
}

/// `answer` is told how many have called before.
fn manager(answer: impl Fn(usize) -> Response + Send + 'static) -> String {
    listen(move |number, _| message::encode(&answer(number)))
}

fn listen(answer: impl Fn(usize, &[u8]) -> Vec<u8> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        listener
            .incoming()
            .enumerate()
            .for_each(|(number, stream)| serve(stream.unwrap(), |it| answer(number, it)))
    });
    address
}

fn refuse(kind: RefusalKind) -> Response {
    Err(Refusal::new(kind, "it waits"))
}

fn client(addresses: Vec<String>) -> ManagerClient {
    ManagerClient::new(
        NodeKey::from_seed([2; 32]),
        ManagerAddress {
            addresses,
            key: key().public(),
        },
    )
}

fn call(addresses: Vec<String>) -> Result<(), Option<RefusalKind>> {
    client(addresses)
        .with_timeout(TIMEOUT)
        .start_scrub()
        .map(drop)
        .map_err(|error| error.refusal())
}

#[test]
fn a_call_outlasts_its_timeout_while_one_takeover_follows_another() {
    // The pauses between so many tries add up to more than the timeout.
    let late = manager(|number| {
        if number < 10 {
            refuse(RefusalKind::Standby)
        } else {
            Ok(Reply::Number(1))
        }
    });
    assert_eq!(
        call(vec![manager(|_| refuse(RefusalKind::NotLeader)), late]),
        Ok(())
    );
}

#[test]
fn a_clone_goes_straight_to_the_manager_that_has_answered_last() {
    let (asked, times) = mpsc::channel();
    let standby = manager(move |_| {
        asked.send(()).unwrap();
        refuse(RefusalKind::Standby)
    });
    let first = client(vec![standby, manager(|_| Ok(Reply::Number(1)))]);
    for expected_times in [1, 0, 0] {
        let began = Instant::now();
        first.clone().start_scrub().unwrap();
        // A client rightly tries the other manager too if a handshake outlasts its head start.
        assert!(times.try_iter().count() == expected_times || began.elapsed() >= HEAD_START);
    }
}

#[test]
fn a_call_ends_when_no_leader_ever_comes() {
    for kind in [RefusalKind::NotLeader, RefusalKind::Standby] {
        assert_eq!(
            call([(); 2].map(|()| manager(move |_| refuse(kind))).into()),
            Err(Some(RefusalKind::NotLeader))
        );
    }
}

#[test]
fn a_manager_that_is_slow_to_shake_hands_is_waited_for_while_the_others_are_asked() {
    // The leader takes its one call only once the standby has been asked twice.
    let (asked, twice) = mpsc::channel();
    let standby = manager(move |_| {
        asked
            .send(())
            .map_or(Ok(Reply::Done), |()| refuse(RefusalKind::Standby))
    });
    let leader = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = vec![leader.local_addr().unwrap().to_string(), standby];
    std::thread::spawn(move || {
        twice.iter().nth(1);
        serve(leader.accept().unwrap().0, |_| {
            message::encode(&Response::Ok(Reply::Number(7)))
        });
        twice.iter().count()
    });
    assert_eq!(client(addresses).start_sync_check().unwrap(), 7);
}

#[test]
fn a_leader_of_the_last_release_is_found_beside_standbys_of_this_one() {
    let leader = listen(|_, request| {
        let (caller, format) = (message::sender(request).unwrap().1, FORMATS.oldest);
        let decoded = message::decode::<message::Request>(request).unwrap();
        let response = match message::encode_in(format, caller.as_ref(), &decoded) == request {
            true => Ok(Reply::Number(1)),
            false => refuse(RefusalKind::NotLeader),
        };
        let mut greeting = Greeting::new(None);
        greeting.known.newest = format;
        message::encode_in(format, Some(&greeting), &response)
    });
    let standby = manager(|_| refuse(RefusalKind::Standby));
    assert_eq!(call(vec![leader.clone(), standby.clone()]), Ok(()));
    assert_eq!(call(vec![standby, leader]), Ok(()));
}

#[test]
fn a_standby_does_not_hide_that_the_leader_is_of_a_later_release() {
    let leader = listen(|_, _| {
        let mut greeting = Greeting::new(None);
        (greeting.known.oldest, greeting.known.newest) = (FORMATS.newest + 1, FORMATS.newest + 1);
        message::encode_in(
            FORMATS.newest,
            Some(&greeting),
            &refuse(RefusalKind::Invalid),
        )
    });
    let standby = manager(|_| refuse(RefusalKind::Standby));
    let failure = client(vec![leader, standby])
        .with_timeout(TIMEOUT)
        .start_scrub();
    assert_eq!(failure.unwrap_err().code(), "release_mismatch");
}
