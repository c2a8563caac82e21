//! Fuzzes the TLS records of a link between nodes.
//!
//! The peer is rustls at first, and then encrypts records of any kind, some of which are damaged on their way.
//! However the stream is cut, the link must give exactly the data before the first bad record, and end there.
//!
//! The keys differ from run to run, so nothing here depends on the value of an encrypted byte.

use std::io::{Read, Write};
use std::sync::{Arc, LazyLock};

use rustls::{ClientConfig, ClientConnection, ServerConfig};
use stonework_map::NodeKey;
use stonework_net::fuzzing::AcceptingEnd;
use stonework_net::tls;

use crate::forger::{Forger, MAX_CONTENT_BYTES, content, damage};
use crate::script::Script;

/// Both phases together stay within the changes of key that a link allows in quick succession.
const MAX_CORRECT_STEPS: usize = 8;
const MAX_FORGED_STEPS: usize = 16;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

static CONFIGS: LazyLock<(Arc<ClientConfig>, Arc<ServerConfig>)> = LazyLock::new(|| {
    let [caller, server] = [1, 2].map(|it| NodeKey::from_seed([it; 32]));
    (
        tls::client_config(&caller, &server.public(), "fuzz/1"),
        tls::server_config(&server, "fuzz/1"),
    )
});

/// What the records so far must have made of the link.
#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Open,
    /// The forger has announced a new key, which it does not have. So its next record is bad.
    HasNewKey,
    Ended,
    /// A record has claimed more bytes than it has, for which the link may still wait.
    EndedOrWaiting,
}

pub(crate) fn run(input: &[u8]) {
    let script = &mut Script(input);
    let mut client = ClientConnection::new(CONFIGS.0.clone(), tls::server_name()).unwrap();
    let mut end = AcceptingEnd::new(CONFIGS.1.clone());
    converse(script, &mut client, &mut end);

    let (mut forger, mut wire) = (Forger::new(client), Vec::new());
    let (mut expected, mut data) = (Expected::Open, end.received.clone());
    for _ in 0..script.below(MAX_FORGED_STEPS) {
        let text = forge_text(script);
        let mut record = forger.encrypt(&text);
        let is_damaged = script.below(16) == 1 && damage(script, &mut record);
        let true_length = record.len() - 5;
        let length = match script.below(32) {
            1 => script.below(20),
            2 => script.below(1 << 16),
            _ => true_length,
        };
        record[3..5].copy_from_slice(&(length as u16).to_be_bytes());
        wire.extend(record);

        expected = match expected {
            Expected::Ended | Expected::EndedOrWaiting => expected,
            _ if length > true_length => Expected::EndedOrWaiting,
            Expected::Open if length == true_length && !is_damaged => read_text(&text, &mut data),
            _ => Expected::Ended,
        };
    }

    let mut pieces = wire.chunks(piece_bytes(script));
    let has_ended = pieces.any(|piece| end.receive(piece).is_err());
    assert!(end.received == data);
    assert!(has_ended == (expected == Expected::Ended) || expected == Expected::EndedOrWaiting);
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    Script::random(300, 200)
}

fn piece_bytes(script: &mut Script) -> usize {
    1 << script.below(18)
}

/// A correct peer's part, in which both ends must get all that the other has written.
fn converse(script: &mut Script, client: &mut ClientConnection, end: &mut AcceptingEnd) {
    let (mut asked, mut answered, mut replies) = (Vec::<u8>::new(), Vec::<u8>::new(), Vec::new());
    let piece_bytes = piece_bytes(script);
    let mut exchange = |client: &mut ClientConnection, end: &mut AcceptingEnd| {
        let mut wire = Vec::new();
        while client.wants_write() {
            client.write_tls(&mut wire).unwrap();
        }
        (wire.chunks(piece_bytes)).for_each(|piece| end.receive(piece).unwrap());

        let mut output = &std::mem::take(&mut end.output)[..];
        while !output.is_empty() {
            client.read_tls(&mut output).unwrap();
            client.process_new_packets().unwrap();
            _ = client.reader().read_to_end(&mut replies);
        }
    };

    (0..2).for_each(|_| exchange(client, end));
    for _ in 0..script.below(MAX_CORRECT_STEPS) {
        let mut bytes = content(script, 20_000);
        match script.below(4) {
            0 => client.refresh_traffic_keys().unwrap(),
            1 => asked.extend(&bytes[..client.writer().write(&bytes).unwrap()]),
            way => {
                bytes.truncate(MAX_CONTENT_BYTES);
                end.send(&bytes, way == 2).unwrap();
                answered.extend(bytes);
            }
        }
        exchange(client, end);
    }
    assert!(end.received == asked && replies == answered);
}

/// A record's content, its type and its padding.
fn forge_text(script: &mut Script) -> Vec<u8> {
    let (mut text, kind) = match script.below(24) {
        1 => (vec![script.byte() % 4, script.byte() % 4], ALERT),
        2 => (vec![24, 0, 0, 1, script.byte() % 3], HANDSHAKE),
        3 => (content(script, 6), script.byte() % 25),
        4 => (
            vec![7; MAX_CONTENT_BYTES + script.below(300)],
            APPLICATION_DATA,
        ),
        5 => (vec![7; MAX_CONTENT_BYTES], APPLICATION_DATA),
        6 => (Vec::new(), [0, APPLICATION_DATA][script.below(2)]),
        _ => (content(script, 200), APPLICATION_DATA),
    };
    text.push(kind);
    if script.below(4) == 1 {
        text.resize(text.len() + script.below(256), 0);
    }
    text
}

/// What RFC 8446 makes of a record that is intact.
fn read_text(mut text: &[u8], data: &mut Vec<u8>) -> Expected {
    if text.len() > MAX_CONTENT_BYTES + 1 {
        return Expected::Ended;
    }
    while let [rest @ .., 0] = text {
        text = rest;
    }
    match text {
        [content @ .., APPLICATION_DATA] => {
            data.extend(content);
            Expected::Open
        }
        [24, 0, 0, 1, 0 | 1, HANDSHAKE] => Expected::HasNewKey,
        _ => Expected::Ended,
    }
}
