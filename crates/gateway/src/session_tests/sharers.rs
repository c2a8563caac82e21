//! What real sockets tell of a sharer's replies, and which of its writes are refused for that.

use super::*;
use crate::resends::MAX_RECEIPT_DELAY;

const TWICE: &str = "a promise is broken: a write took effect twice";

fn gateway(path: Path) -> Gateway {
    let file = tempfile::NamedTempFile::new().unwrap();
    let ledger = Ledger::open(file.path(), 1).unwrap();
    Gateway::with_ledger(path, Budget::new(16 << 20, 32 << 20), Some(ledger))
}

/// The guest has yet to read the reply.
fn with_answered_write(mut guest: Guest) -> Guest {
    let write = guest.write(0);
    guest.finish(write, Ok(Reply::Done));
    guest
}

fn write_other_data(guest: &mut Guest) -> Vec<Started> {
    guest.request(CMD_WRITE, 0, 512, &[8; 512])
}

/// Gives both sessions turns until the new one has started or refused its write, and says which.
fn other_data_is_written(old: &mut Guest, new: &mut Guest) -> bool {
    let mut started = write_other_data(new);
    repeat_until("the write is decided", || {
        old.turn();
        started.extend(new.turn());
        !started.is_empty() || new.has_output()
    });
    !started.is_empty()
}

fn close(guest: &mut Guest) {
    guest.client = socket2::Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
}

#[test]
fn a_changed_copy_is_refused_if_the_client_has_closed_its_socket_with_the_reply_unread() {
    for has_read in [false, true] {
        let gateway = gateway(Path::Direct);
        let mut old = with_answered_write(gateway.connect());
        assert!(!has_read || old.has_output());
        close(&mut old);
        let is_written = other_data_is_written(&mut old, &mut gateway.connect());
        assert_eq!(is_written, has_read);
    }
}

#[test]
fn a_clean_stop_costs_no_error_if_the_client_itself_has_read_its_replies() {
    for (path, has_read) in [
        (Path::Direct, true),
        (Path::Direct, false),
        (Path::Proxied, true),
    ] {
        let gateway = gateway(path);
        let mut old = with_answered_write(gateway.connect());
        assert!(!has_read || old.has_output());
        old.session.wind_down();
        old.turn();
        close(&mut old);
        old.turn();
        let is_written = !gateway.connect().write(0).is_empty();
        assert_eq!(is_written, path == Path::Direct && has_read);
    }
}

#[test]
fn an_open_connections_write_may_be_overwritten_once_its_reply_has_arrived() {
    let ways: [fn(&Gateway) -> Guest; 2] = [Gateway::connect, |it| it.connect_by_tcp(1 << 16)];
    for connect in ways {
        let gateway = gateway(Path::Direct);
        let mut old = with_answered_write(connect(&gateway));
        repeat_until("the reply has come", || old.has_output());
        assert!(other_data_is_written(&mut old, &mut connect(&gateway)));
    }
}

#[test]
fn a_changed_copy_is_refused_though_its_first_connection_has_only_been_cut_off() {
    let gateway = gateway(Path::Direct);
    let mut old = gateway.connect_by_tcp(1 << 16);
    let write = old.write(0);
    let drop_all = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
    old.client.attach_filter(&[drop_all]).unwrap();
    old.finish(write, Ok(Reply::Done));

    let mut new = gateway.connect();
    assert!(write_other_data(&mut new).is_empty(), "{TWICE}");
    while old.skipped <= MAX_RECEIPT_DELAY {
        old.skipped += Duration::from_millis(50);
        old.turn();
        assert!(new.turn().is_empty(), "{TWICE}");
    }
    assert!(new.has_output(), "the write is still waiting");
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
fn a_sharer_whose_death_would_not_show_must_send_its_waiting_write_again() {
    let hour = Duration::from_secs(3600);
    for (path, is_held_up) in [
        (Path::Proxied, false),
        (Path::Direct, true),
        (Path::Direct, false),
    ] {
        let gateway = gateway(path);
        let mut guest = gateway.connect_by_tcp(1 << 16);
        let write = guest.write(0);
        if is_held_up {
            gateway.export.account.adjust_writes(0, MAX_WRITES);
            assert!(guest.write(4096).is_empty());
        }
        assert!(!guest.session.gives_up(&write[0].ticket, Duration::ZERO));
        let gives_up = guest.session.gives_up(&write[0].ticket, hour);
        assert_eq!(gives_up, path == Path::Proxied || is_held_up);
    }
}

#[test]
fn a_sharer_is_lost_at_its_hang_up_unless_it_has_said_that_it_is_leaving() {
    for is_leaving in [false, true] {
        let mut guest = gateway(Path::Direct).connect();
        let write = guest.write(0);
        if is_leaving {
            guest.request(CMD_DISC, 0, 0, &[]);
        }
        assert!(!guest.session.has_lost_sharer());
        guest.client.shutdown(Shutdown::Write).unwrap();
        guest.turn();
        assert_eq!(guest.session.has_lost_sharer(), !is_leaving);

        let abandoned = [10, 20].map(|seconds| {
            (guest.session).review_stalled(&write[0].ticket, Duration::from_secs(seconds));
            write[0].ticket.progress.is_abandoned()
        });
        assert_eq!(abandoned, [!is_leaving, true]);
    }
}

#[test]
fn a_sharer_whose_write_cannot_wait_is_hung_up_on_and_its_copy_is_refused_if_it_had_begun() {
    for done_bytes in [0, 512] {
        let gateway = gateway(Path::Direct);
        let mut guest = gateway.connect();
        let write = guest.write(0);
        write[0].ticket.progress.note(0..done_bytes, []);
        guest.finish(write, Err(Error::Full));
        guest.assert_hung_up_on();
        assert_eq!(gateway.connect().write(0).is_empty(), done_bytes > 0);
    }
}

#[test]
fn the_copy_of_a_write_in_parts_is_refused_only_if_a_part_had_been_made() {
    for made_parts in [0, 1] {
        let gateway = gateway(Path::Direct);
        Account::new(gateway.budget.clone()).adjust(0, 48 << 20);
        let send = |guest: &mut Guest| guest.request(CMD_WRITE, 0, 8192, &[7; 8192]);
        let mut guest = gateway.connect();
        let mut part = send(&mut guest);
        for _ in 0..made_parts {
            part = guest.finish(part, Ok(Reply::Done));
        }
        guest.finish(part, Err(Error::Full));
        guest.assert_hung_up_on();
        assert_eq!(send(&mut gateway.connect()).is_empty(), made_parts > 0);
    }
}

#[test]
fn a_write_that_waited_for_room_at_a_clean_stop_is_made_later_unless_it_had_begun() {
    for done_bytes in [0, 512] {
        let gateway = gateway(Path::Proxied);
        let send = |guest: &mut Guest| guest.request(CMD_WRITE, 0, 1024, &[7; 1024]);
        let mut guest = gateway.connect();
        let write = send(&mut guest);
        write[0].ticket.progress.note(0..done_bytes, []);

        guest.session.wind_down();
        assert!(guest.session.gives_up(&write[0].ticket, Duration::ZERO));
        guest.finish(write, Err(Error::Full));
        guest.assert_hung_up_on();
        assert_eq!(send(&mut gateway.connect()).is_empty(), done_bytes > 0);
    }
}

#[test]
fn a_sharers_write_is_unwanted_once_its_host_is_silent_though_nobody_waits() {
    let gateways = [(); 2].map(|()| gateway(Path::Proxied));
    let [mut live, mut dead] = (gateways.each_ref()).map(|it| it.connect_by_tcp(1 << 16));
    let (wanted, unwanted) = (live.write(0), dead.write(0));
    let drop_all = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
    dead.client.attach_filter(&[drop_all]).unwrap();

    repeat_until("the dead host's write is unwanted", || {
        std::thread::sleep(Duration::from_millis(100));
        live.turn();
        dead.turn();
        assert!(!wanted[0].ticket.is_unwanted());
        unwanted[0].ticket.is_unwanted()
    });
}

#[test]
fn a_sharers_write_is_suspended_for_as_long_as_its_host_answers_no_keepalive() {
    let mut guest = gateway(Path::Direct).connect_by_tcp(1 << 16);
    let write = guest.write(0).remove(0).ticket;
    let becomes = |is_halted: bool| {
        repeat_until("the host's silence is known", || {
            std::thread::sleep(Duration::from_millis(100));
            guest.session.review_presence(&write, Instant::now());
            write.progress.is_halted() == is_halted
        });
    };
    let drop_all = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
    guest.client.attach_filter(&[drop_all]).unwrap();
    becomes(true);
    guest.client.detach_filter().unwrap();
    becomes(false);
}

#[test]
fn behind_a_proxy_a_write_goes_on_for_20_s_after_its_clients_last_input_whatever_its_progress() {
    for path in [Path::Proxied, Path::Direct] {
        let mut guest = gateway(path).connect();
        let write = guest.write(0).remove(0).ticket;
        guest.skipped = Duration::from_secs(1000);
        let other = guest.write(4096);
        guest.skipped = Duration::from_secs(2000);
        guest.finish(other, Ok(Reply::Done));

        let abandoned = [500, 1020].map(|seconds| {
            let now = Instant::now() + Duration::from_secs(seconds);
            guest.session.review_presence(&write, now);
            write.progress.is_abandoned()
        });
        assert_eq!(abandoned, [false, path == Path::Proxied]);
    }
}

#[test]
fn a_dead_sharers_write_that_has_waited_behind_its_old_connection_does_not_begin() {
    for (path, seconds) in [(Path::Proxied, 20), (Path::Direct, 2)] {
        let gateway = gateway(path);
        let mut old = gateway.connect();
        let first = old.write(0);
        close(&mut old);
        old.turn();

        let mut dead = gateway.connect();
        assert!(dead.write(4096).is_empty());
        if path == Path::Direct {
            dead.request(CMD_DISC, 0, 0, &[]);
            close(&mut dead);
        }
        dead.turn();
        dead.skipped = Duration::from_secs(seconds);
        old.finish(first, Ok(Reply::Done));

        let write = [(); 3].iter().flat_map(|()| dead.turn()).next().unwrap();
        (dead.session).review_presence(&write.ticket, Instant::now() + dead.skipped);
        assert!(write.ticket.progress.is_abandoned());
    }
}

#[test]
fn input_that_is_read_late_is_no_sign_of_life_behind_a_proxy() {
    let mut dead = gateway(Path::Proxied).connect_by_tcp(1 << 16);
    let request = encode(CMD_WRITE, 0, 512, &[7; 512]);
    dead.client.write_all(&request).unwrap();
    std::thread::sleep(Duration::from_secs(22));

    let write = dead.send(&[]).remove(0).ticket;
    dead.session.review_presence(&write, Instant::now());
    assert!(write.progress.is_abandoned());
}

/// An open bug. The proxy of a live client that awaits its reply is just as silent.
#[test]
#[should_panic(expected = "a dead sharer's write may land on a survivor's")]
fn behind_a_proxy_a_dead_sharers_write_is_halted_before_a_survivor_begins() {
    let mut dead = gateway(Path::Proxied).connect();
    let died_at = Instant::now();
    let write = dead.write(0).remove(0).ticket;
    (dead.session).review_presence(&write, died_at + Duration::from_secs(8));
    assert!(
        write.progress.is_halted(),
        "a dead sharer's write may land on a survivor's"
    );
}

#[test]
fn a_visitor_that_waits_for_a_sharers_write_ends_only_a_wait_for_room() {
    let gateway = gateway(Path::Proxied);
    let mut guest = gateway.connect();
    let write = guest.write(0).remove(0).ticket;
    let mut visitor = gateway.connect();
    assert!(visitor.request(CMD_READ, 0, 512, &[]).is_empty());
    guest.turn();

    guest.session.review_stalled(&write, Duration::from_secs(3));
    assert!(!write.progress.is_abandoned() && guest.session.gives_up(&write, Duration::ZERO));
}

#[test]
fn a_changed_copy_is_refused_though_the_clients_host_has_acknowledged_the_first_reply() {
    let gateway = gateway(Path::Direct);
    let mut old = with_answered_write(gateway.connect_by_tcp(1 << 16));
    // This request carries the acknowledgment, and another cookie.
    let mut read = encode(CMD_READ, 4096, 512, &[]);
    read[8] = 1;
    old.send(&read);

    let mut new = gateway.connect();
    assert!(write_other_data(&mut new).is_empty(), "{TWICE}");
    while old.skipped <= MAX_RECEIPT_DELAY {
        old.skipped += Duration::from_millis(50);
        old.turn();
    }
    assert!(new.turn().is_empty() && new.has_output(), "{TWICE}");
}

#[test]
fn behind_a_proxy_a_sharer_outlasts_only_a_visitor_that_says_goodbye_in_time() {
    type Visit = fn(&mut Guest);
    let visits: [(Visit, bool); 4] = [
        (|it| drop(it.request(CMD_DISC, 0, 0, &[])), true),
        (close, false),
        (|_| (), false),
        (
            |it| {
                let write = it.write(4096);
                it.finish(write, Ok(Reply::Done));
                it.request(CMD_DISC, 0, 0, &[]);
            },
            false,
        ),
    ];
    for (visit, may_write) in visits {
        let gateway = gateway(Path::Proxied);
        let (mut guest, mut visitor) = (gateway.connect(), gateway.connect());
        assert!(guest.write(0).is_empty() && guest.session.is_connected());
        visit(&mut visitor);
        visitor.turn();

        guest.skipped += Duration::from_secs(10);
        let started = [(); 2].iter().flat_map(|()| guest.turn()).count();
        assert_eq!(
            (started, guest.session.is_connected()),
            (may_write.into(), may_write)
        );
    }
}
