//! What a session still does for its client, when either of them ends the connection in good order.

use stonework_nbd::wire::{CMD_FLAG_NO_HOLE, CMD_WRITE_ZEROES};

use super::*;
use crate::parts::MAX_ZEROS_BYTES;

fn read_of(length: usize) -> Result<Reply, Error> {
    let mut data = Data::default();
    data.0.push(vec![1; length].into());
    Ok(Reply::Read { data, rounds: 1 })
}

#[test]
fn a_session_that_winds_down_ends_its_request_in_parts() {
    let mut guest = Gateway::new().connect();
    let mut request = encode(CMD_WRITE_ZEROES, 0, 2 * MAX_ZEROS_BYTES as u32, &[]);
    request[4..6].copy_from_slice(&CMD_FLAG_NO_HOLE.to_be_bytes());
    let mut parts = guest.send(&[request, encode(CMD_READ, 0, 512, &[])].concat());
    guest.session.wind_down();

    let mut end = 0;
    while let [part] = &parts[..] {
        end = part.request.bytes().end;
        parts = guest.finish(parts, Ok(Reply::Done));
    }
    assert_eq!(end, 2 * MAX_ZEROS_BYTES);
    assert!(guest.has_output());
    guest.assert_hung_up_on();
}

#[test]
fn a_session_that_winds_down_delivers_its_replies_though_the_client_sends_more() {
    const READ_BYTES: usize = 32 << 10;
    let mut guest = Gateway::new().connect_by_tcp(4 * READ_BYTES);
    let read = guest.request(CMD_READ, 0, READ_BYTES as u32, &[]);
    guest.session.wind_down();
    assert!(guest.write(0).is_empty());
    guest.far_end = None;
    guest.finish(read, read_of(READ_BYTES));

    let mut reply = Vec::new();
    repeat_until("the connection has ended", || {
        guest.turn();
        let result = guest.client.read_to_end(&mut reply);
        !result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    });
    assert_eq!(reply.len(), 16 + READ_BYTES);
}

#[test]
fn a_client_that_has_closed_its_sending_side_gets_more_reads_than_there_is_room_for() {
    const READS: usize = 1100;
    let mut guest = Gateway::new().connect();
    let reads = encode(CMD_READ, 0, 8, &[]).repeat(READS);
    guest.client.write_all(&reads).unwrap();
    guest.client.shutdown(Shutdown::Write).unwrap();

    let mut answered = 0;
    repeat_until("the reads have been started", || {
        for Started { ticket, .. } in guest.turn() {
            guest.session.finish(ticket, read_of(8), Instant::now());
            answered += 1;
        }
        answered == READS || !guest.session.is_connected()
    });
    assert_eq!(answered, READS);
}

#[test]
fn a_write_beside_a_newer_connection_is_made_if_its_client_is_leaving_and_still_listens() {
    for (is_leaving, side) in [
        (true, Shutdown::Write),
        (true, Shutdown::Both),
        (false, Shutdown::Write),
    ] {
        let gateway = Gateway::new();
        let (mut old, mut new) = (gateway.connect(), gateway.connect());
        assert_eq!(new.request(CMD_READ, 0, 512, &[]).len(), 1);

        let mut requests = encode(CMD_WRITE, 0, 512, &[7; 512]);
        if is_leaving {
            requests.extend(encode(CMD_DISC, 0, 0, &[]));
        }
        old.client.write_all(&requests).unwrap();
        old.client.shutdown(side).unwrap();
        let is_made = [(); 3].iter().any(|()| !old.turn().is_empty());
        assert_eq!(is_made, is_leaving && side == Shutdown::Write);
    }
}
