//! What nodes send each other. Whatever decodes also encodes to the same bytes.

use bytes::Bytes;
use stonework_control::{FORMATS, Greeting, Switch, message as control};
use stonework_map::{CatalogChange, Code, NodeKey, Parts, Rows, Signed};
use stonework_seal::EntrySeal;
use stonework_wire::{
    Announcement, Ask, Body, EntryHeader, EntryKind, Finished, Highest, Named, Priority, Refusal,
    Reply, Request, Response,
};

use crate::Target;
use crate::stored::line;

pub const WIRE: Target = Target {
    name: "wire",
    run: run_wire,
    seeds: wire_seeds,
};
pub const CONTROL: Target = Target {
    name: "control",
    run: run_control,
    seeds: control_seeds,
};

fn frame(encode: impl FnOnce(&mut Vec<u8>) -> Bytes) -> Vec<u8> {
    let mut frame = Vec::new();
    let payload = encode(&mut frame);
    frame.extend(payload);
    frame
}

fn run_wire(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    if let Ok(request) = Request::decode(bytes.clone()) {
        assert_eq!(frame(|head| request.encode_in(input[0], head)), input);
    }
    if let Ok(response) = Response::decode(bytes) {
        assert_eq!(frame(|head| response.encode_in(input[0], head)), input);
    }
}

fn wire_seeds() -> Vec<Vec<u8>> {
    let (seal, fragments) = EntrySeal::new(Code::default().log(), &[b"a write"]);
    let header = EntryHeader {
        log: Default::default(),
        number: 1,
        kind: EntryKind::Data,
    };
    let (line, payload) = (line(), &fragments[0]);
    let (segment, epoch) = (line.segment, Default::default());
    let change = CatalogChange {
        group: segment.group,
        after: 1,
        mark: segment.mark,
        adds: vec![line],
        drops: vec![(segment, Parts(1))],
    };

    let named = Named {
        name: header.name(&seal),
        ..Named::default()
    };
    let (writer, log) = (7, header.log);
    let shared = |ask| Body::Shared { log, ask };

    let bodies = [
        shared(Ask::Announce(Announcement {
            writer,
            serial: 1,
            named,
        })),
        shared(Ask::Collect {
            tags: vec![(named.name, vec![(0, [1; 16])])],
            finished: Finished {
                writer,
                below: 3,
                except: vec![1],
            },
        }),
        Body::Append {
            header,
            seal: seal.clone(),
            drop_through: 0,
        },
        Body::Put {
            segment,
            epoch,
            shape: line.shape,
            evidence: payload.clone(),
        },
        Body::Get {
            segment,
            part: 0,
            rows: Rows(3),
        },
        Body::Amend {
            change: change.into(),
            epoch,
            certificates: vec![Default::default()],
        },
    ];
    let requests = bodies.map(|body| Request {
        id: 1,
        volume: segment.volume,
        revision: 2,
        shown: None,
        priority: Priority::Guest,
        body,
        payload: payload.clone(),
    });
    let results = [
        Ok(Reply::Entries(vec![header.name(&seal)])),
        Ok(Reply::Fragment { header, seal }),
        Ok(Reply::Number(1)),
        Ok(Reply::Highest(Box::new(Highest {
            end: 16,
            named: vec![named],
            announced: vec![named],
            rough: vec![0],
            open: vec![0..4, 8..16],
            enclosed: Vec::new(),
        }))),
        Err(Refusal::Behind),
    ];
    let responses = results.map(|result| Response {
        id: 1,
        result,
        payload: payload.clone(),
    });

    let requests = requests
        .iter()
        .map(|request| frame(|head| request.encode(head)));
    requests
        .chain(
            responses
                .iter()
                .map(|response| frame(|head| response.encode(head))),
        )
        .collect()
}

fn run_control(input: &[u8]) {
    let Ok((speaker, greeting)) = control::sender(input) else {
        return;
    };
    assert!(speaker.to_string().is_ascii());
    let greeting = greeting.as_ref();
    // The format follows the greeting.
    let format = input[control::encode_in(control::VERSION, greeting, &()).len() - 1];
    if let Ok(request) = control::decode::<control::Request>(input) {
        assert_eq!(control::encode_in(format, greeting, &request), input);
    }
    if let Ok(response) = control::decode::<control::Response>(input) {
        assert_eq!(control::encode_in(format, greeting, &response), input);
    }
}

/// The messages by which the format is pinned, which include signed records.
fn control_seeds() -> Vec<Vec<u8>> {
    let added = include_str!("../../../crates/control/tests/format-12.txt").lines();
    let pinned = (include_str!("../../../crates/control/tests/format-11.txt").lines()).chain(added);
    let bodies = pinned.filter_map(|line| hex::decode(line).ok());
    let switch = Signed::new(Switch { format: 12 }, &NodeKey::from_seed([1; 32]));
    let request = control::Request::Rows { from: 1 };
    let greeted = [None, Some(switch)]
        .map(|it| control::encode_in(control::VERSION, Some(&Greeting::new(it)), &request));
    bodies
        .flat_map(|body| {
            [
                [&[FORMATS.oldest], &body[..]].concat(),
                [&[FORMATS.newest], &body[..]].concat(),
                body,
            ]
        })
        .chain(greeted)
        .collect()
}
