//! What real sockets tell of a sharer, and when it is shut out for that.

use std::os::fd::AsRawFd;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use super::*;

const WAYS: [fn(&Gateway) -> Guest; 2] = [Gateway::connect, |it| it.connect_by_tcp(1 << 16)];

fn gateway(path: Path) -> Gateway {
    gateway_on(path, tempfile::NamedTempFile::new().unwrap().path())
}

fn gateway_on(path: Path, file: &std::path::Path) -> Gateway {
    let sharers = Sharers::open(file, "v").unwrap();
    Gateway::with_sharers(path, Budget::new(16 << 20, 32 << 20), Some(sharers))
}

fn is_shut_out(gateway: &Gateway) -> bool {
    let is_shut_out = gateway
        .export
        .sharers
        .as_ref()
        .unwrap()
        .shut_out()
        .is_some();
    assert_eq!(gateway.connect().is_open, !is_shut_out);
    is_shut_out
}

/// Asks what the volume asks before it stores a write.
fn store(write: &[Started]) -> bool {
    write[0].ticket.progress.pass_gate().is_ok()
}

/// The guest has yet to read the reply.
fn with_answered_write(mut guest: Guest) -> Guest {
    let write = guest.write(0);
    assert!(store(&write));
    guest.finish(write, Ok(Reply::Done));
    guest
}

fn read_reply(guest: &mut Guest) {
    repeat_until("the reply has come", || guest.has_output());
}

fn close(guest: &mut Guest) {
    guest.client = socket2::Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
}

fn play_to_its_end(guest: &mut Guest) {
    repeat_until("the connection has ended", || {
        assert!(guest.turn().is_empty());
        !guest.session.is_connected()
    });
}

#[test]
fn a_client_that_hangs_up_is_shut_out_unless_it_has_read_its_reply_or_said_goodbye() {
    for (has_read, is_leaving) in [(false, false), (true, false), (false, true)] {
        for connect in WAYS {
            let gateway = gateway(Path::Direct);
            let mut guest = with_answered_write(connect(&gateway));
            if has_read {
                read_reply(&mut guest);
            }
            if is_leaving {
                guest.request(CMD_DISC, 0, 0, &[]);
            }
            close(&mut guest);
            play_to_its_end(&mut guest);
            assert_eq!(is_shut_out(&gateway), !has_read && !is_leaving);
        }
    }
}

#[test]
fn a_goodbye_counts_though_a_reply_fails_before_it_has_been_read() {
    for is_leaving in [false, true] {
        let gateway = gateway(Path::Direct);
        let mut guest = gateway.connect();
        let write = guest.write(0);
        assert!(store(&write));
        if is_leaving {
            guest
                .client
                .write_all(&encode(CMD_DISC, 0, 0, &[]))
                .unwrap();
        }
        close(&mut guest);
        let now = Instant::now();
        for it in write {
            guest.session.finish(it.ticket, Ok(Reply::Done), now);
        }
        guest.session.send(&gateway.context, now);
        assert!(!guest.session.is_connected());
        assert_eq!(is_shut_out(&gateway), !is_leaving);
    }
}

/// The kernel tells only once that a client has left bytes unread, even to a peek.
#[test]
fn an_unread_reply_shuts_a_client_out_though_its_session_was_too_full_to_read_on() {
    let gateway = gateway(Path::Direct);
    let mut guest = with_answered_write(gateway.connect());
    Account::new(gateway.budget.clone()).adjust(0, 48 << 20);
    let _part = guest.request(CMD_READ, 0, 8192, &[]);
    close(&mut guest);
    play_to_its_end(&mut guest);
    assert!(is_shut_out(&gateway));
}

#[test]
fn a_reply_that_waits_behind_a_read_in_parts_is_in_doubt_until_it_has_been_read() {
    for ends_read in [false, true] {
        let gateway = gateway(Path::Direct);
        let mut guest = gateway.connect();
        let write = guest.write(0);
        assert!(store(&write));
        Account::new(gateway.budget.clone()).adjust(0, 16 << 20);

        // The client takes all that it is sent, and the session starts the next part.
        let answer = |guest: &mut Guest, part: Vec<Started>| {
            let zeros = vec![0; part[0].request.bytes().count()];
            let data = Data([zeros.into()].into_iter().collect());
            let mut next = guest.finish(part, Ok(Reply::Read { data, rounds: 1 }));
            while guest.has_output() {
                next.extend(guest.turn());
            }
            next
        };
        let mut part = guest.request(CMD_READ, 0, 2 << 20, &[]);
        part = answer(&mut guest, part);
        assert!(!part.is_empty());
        guest.finish(write, Ok(Reply::Done));
        while ends_read && !part.is_empty() {
            part = answer(&mut guest, part);
        }

        drop(guest);
        assert_eq!(is_shut_out(&gateway), !ends_read);
    }
}

#[test]
fn a_crash_shuts_out_only_a_client_that_had_a_write_in_doubt() {
    for steps in 0..4 {
        let [file, copy] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let mut guest = gateway_on(Path::Direct, file.path()).connect();
        let write = guest.write(0);
        assert!(steps < 1 || store(&write));
        if steps >= 2 {
            guest.finish(write, Ok(Reply::Done));
        }
        if steps >= 3 {
            read_reply(&mut guest);
            guest.turn();
        }
        std::fs::copy(&file, &copy).unwrap();
        let successor = gateway_on(Path::Direct, copy.path());
        assert_eq!(is_shut_out(&successor), matches!(steps, 1 | 2));
    }
}

/// A large write asks once for each of its entries, whatever the others were told.
#[test]
fn no_entry_of_a_write_is_stored_while_its_note_cannot_be_written() {
    let file = memfd_create("doubts", MemfdFlags::ALLOW_SEALING | MemfdFlags::CLOEXEC).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("v.doubts");
    std::os::unix::fs::symlink(format!("/proc/self/fd/{}", file.as_raw_fd()), &path).unwrap();
    let mut guest = gateway_on(Path::Direct, &path).connect();
    let write = guest.write(0);

    fcntl_add_seals(&file, SealFlags::WRITE).unwrap();
    assert_eq!([store(&write), store(&write)], [false; 2]);
}

/// Over TCP, the client's hang-up waits behind data that the gateway has not read.
#[test]
fn nothing_is_stored_for_a_client_that_has_gone_though_its_session_has_not_noticed() {
    for connect in WAYS {
        let gateway = gateway(Path::Direct);
        let mut guest = connect(&gateway);
        let write = guest.write(0);
        while guest.client.write(&[0; 1 << 16]).is_ok() {}
        assert!(!guest.session.is_hopeless(&write[0].ticket));
        close(&mut guest);

        assert!(!store(&write) && guest.session.is_hopeless(&write[0].ticket));
        guest.finish(write, Err(Error::ClientGone));
        drop(guest);
        assert!(!is_shut_out(&gateway));
    }
}

#[test]
fn a_write_is_stored_for_a_client_that_is_leaving_and_still_listens() {
    for connect in WAYS {
        let mut guest = connect(&gateway(Path::Direct));
        let write = guest.write(0);
        guest
            .client
            .write_all(&encode(CMD_DISC, 0, 0, &[]))
            .unwrap();
        guest.client.shutdown(Shutdown::Write).unwrap();
        assert!(store(&write));
    }
}

#[test]
fn a_copy_on_another_connection_waits_for_the_first_to_be_judged_and_is_never_started() {
    for connect in WAYS {
        let gateway = gateway(Path::Direct);
        let (first, mut spare) = (connect(&gateway), connect(&gateway));
        let mut first = with_answered_write(first);
        close(&mut first);
        assert!(spare.write(0).is_empty() && spare.session.is_connected());
        assert!(!connect(&gateway).is_open);

        play_to_its_end(&mut first);
        play_to_its_end(&mut spare);
        assert!(is_shut_out(&gateway));
    }
}

#[test]
fn a_clean_stop_ends_the_writes_that_have_begun_awaits_their_receipts_and_begins_no_other() {
    for connect in WAYS {
        let gateway = gateway(Path::Direct);
        let mut guest = connect(&gateway);
        let (begun, other) = (guest.write(0), guest.write(4096));
        assert!(store(&begun));
        guest.session.wind_down();

        assert!(store(&begun) && !guest.session.gives_up(&begun[0].ticket));
        assert!(!store(&other) && guest.session.gives_up(&other[0].ticket));
        guest.finish(other, Err(Error::ClientGone));
        guest.finish(begun, Ok(Reply::Done));
        assert!(guest.turn().is_empty() && guest.session.is_connected());
        read_reply(&mut guest);
        play_to_its_end(&mut guest);
        assert!(!is_shut_out(&gateway));
    }
}

#[test]
fn a_session_that_winds_down_does_not_block_a_client_that_sends_before_it_reads() {
    let mut guest = with_answered_write(gateway(Path::Direct).connect());
    guest.session.wind_down();

    let request = encode(CMD_WRITE, 0, 8 << 20, &vec![8; 8 << 20]);
    let mut unsent = &request[..];
    while !unsent.is_empty() {
        let sent_bytes = guest.client.write(unsent).expect("the client is blocked");
        unsent = &unsent[sent_bytes..];
        assert!(guest.turn().is_empty());
    }
    assert!(guest.session.is_connected() && guest.has_output());
    guest.assert_hung_up_on();
}

#[test]
fn a_write_that_may_have_been_stored_gets_no_error_and_ends_its_clients_session() {
    for error in [Error::InDoubt, Error::Full, Error::Invalid, Error::Closed] {
        let gateway = gateway(Path::Direct);
        let mut guest = gateway.connect();
        let write = guest.write(0);
        assert!(store(&write));
        guest.finish(write, Err(error));
        guest.assert_hung_up_on();
        assert!(is_shut_out(&gateway));
    }
}

#[test]
fn a_write_in_parts_is_in_doubt_from_its_first_part_on() {
    for made_parts in [0, 1] {
        let gateway = gateway(Path::Direct);
        Account::new(gateway.budget.clone()).adjust(0, 48 << 20);
        let mut guest = gateway.connect();
        let mut part = guest.request(CMD_WRITE, 0, 8192, &[7; 8192]);
        for _ in 0..made_parts {
            assert!(store(&part));
            part = guest.finish(part, Ok(Reply::Done));
        }
        guest.finish(part, Err(Error::Full));
        guest.assert_hung_up_on();
        assert_eq!(is_shut_out(&gateway), made_parts > 0);
    }
}

#[test]
fn behind_a_proxy_a_client_that_has_written_is_alone_and_must_say_goodbye() {
    for is_leaving in [false, true] {
        let gateway = gateway(Path::Proxied);
        let mut guest = with_answered_write(gateway.connect());
        read_reply(&mut guest);
        assert!(!gateway.connect().is_open && store(&guest.write(4096)));
        if is_leaving {
            guest.request(CMD_DISC, 0, 0, &[]);
        }
        drop(guest);
        assert_eq!(is_shut_out(&gateway), !is_leaving);
    }
}

#[test]
fn a_sharer_behind_a_proxy_is_refused_unless_sharers_are_fenced() {
    let mut gateway = gateway(Path::Proxied);
    Arc::get_mut(&mut gateway.context)
        .unwrap()
        .sharers_are_fenced = false;
    assert!(!gateway.connect().is_open);
}
