//! Whole conversations, byte for byte, as a client would have them.

use bytes::{Buf, Bytes};
use rand::{Rng, SeedableRng};
use stonework_nbd::wire::*;
use stonework_nbd::{
    Command, Connection, DirtyBitmap, Event, Export, Extent, Failure, Ticket, TlsPolicy, Violation,
};

const SIZE_BYTES: u64 = 1 << 30;

struct Client {
    server: Connection,
}

fn option_bytes(option: u32, data: &[u8]) -> Vec<u8> {
    [
        &OPTION_MAGIC.to_be_bytes()[..],
        &option.to_be_bytes(),
        &string(data),
    ]
    .concat()
}

fn request_bytes(kind: u16, flags: u16, offset: u64, length: u32) -> Vec<u8> {
    let head = [
        &REQUEST_MAGIC.to_be_bytes()[..],
        &flags.to_be_bytes(),
        &kind.to_be_bytes(),
    ]
    .concat();
    let cookie = !offset;
    [
        &head[..],
        &cookie.to_be_bytes(),
        &offset.to_be_bytes(),
        &length.to_be_bytes(),
    ]
    .concat()
}

fn string(text: &[u8]) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text].concat()
}

fn go_data() -> Vec<u8> {
    [string(b"disk"), vec![0, 0]].concat()
}

fn context_data(export: &[u8]) -> Vec<u8> {
    [string(export), vec![0, 0, 0, 1], string(BASE_ALLOCATION)].concat()
}

impl Client {
    fn greeted(tls: TlsPolicy) -> Self {
        let mut client = Self {
            server: Connection::new(tls),
        };
        assert_eq!(&client.output()[..], b"NBDMAGICIHAVEOPT\0\x03");
        assert_eq!(client.send(&[0, 0, 0, 3]), None);
        client
    }

    fn opened(export: Export, structured: bool) -> Self {
        let mut client = Self::greeted(TlsPolicy::Off);
        if structured {
            assert_eq!(client.option(OPT_STRUCTURED_REPLY, b""), [REP_ACK]);
            assert_eq!(
                client.option(OPT_SET_META_CONTEXT, &context_data(b"disk")),
                [REP_META_CONTEXT, REP_ACK]
            );
        }
        client.open(export);
        client
    }

    fn open(&mut self, export: Export) {
        let event = self.send(&option_bytes(OPT_GO, &go_data()));
        assert_eq!(
            event,
            Some(Event::Lookup {
                name: "disk".into(),
                opening: true
            })
        );
        self.server.handle_lookup(Ok(export));
        assert_eq!(self.option_replies(), [REP_INFO, REP_INFO, REP_ACK]);
    }

    fn send(&mut self, bytes: &[u8]) -> Option<Event> {
        self.server.handle_input(bytes);
        self.server.poll_event().unwrap()
    }

    fn output(&mut self) -> Bytes {
        let mut bytes = Vec::new();
        self.server.write_to(&mut bytes).unwrap();
        bytes.into()
    }

    fn option(&mut self, option: u32, data: &[u8]) -> Vec<u32> {
        self.send(&option_bytes(option, data));
        self.option_replies()
    }

    fn option_replies(&mut self) -> Vec<u32> {
        let mut bytes = self.output();
        let mut kinds = Vec::new();
        while !bytes.is_empty() {
            assert_eq!(bytes.get_u64(), OPTION_REPLY_MAGIC);
            kinds.push(bytes.get_u64() as u32);
            let length = bytes.get_u32();
            bytes.advance(length as usize);
        }
        kinds
    }

    fn request(&mut self, kind: u16, flags: u16, offset: u64, length: u32) -> Ticket {
        match self.send(&request_bytes(kind, flags, offset, length)) {
            Some(Event::Request { ticket, .. }) => ticket,
            other => panic!("expected a request, got {other:?}"),
        }
    }

    /// Sends a request that must be refused, and returns the error in its simple reply.
    fn refusal(&mut self, kind: u16, flags: u16, offset: u64, length: u32) -> u32 {
        assert_eq!(self.send(&request_bytes(kind, flags, offset, length)), None);
        if kind == CMD_WRITE {
            assert_eq!(
                self.server.output_bytes(),
                0,
                "the reply waits for the payload"
            );
            vec![7; length as usize]
                .chunks(60_000)
                .for_each(|piece| assert_eq!(self.send(piece), None));
        }
        let mut reply = self.output();
        assert_eq!((reply.len(), reply.get_u32()), (16, SIMPLE_REPLY_MAGIC));
        reply.get_u32()
    }
}

#[test]
fn a_bad_request_gets_its_error_and_the_stream_stays_in_step() {
    let mut client = Client::opened(Export::new(SIZE_BYTES), false);
    for (kind, flags, offset, length, failure) in [
        (CMD_WRITE, 0, SIZE_BYTES - 512, 1024, Failure::NoSpace),
        (CMD_WRITE, 0, 0, (32 << 20) + 512, Failure::Invalid),
        (CMD_WRITE, 0, 100, 512, Failure::Invalid),
        (CMD_WRITE, CMD_FLAG_NO_HOLE, 0, 512, Failure::Invalid),
        (
            CMD_WRITE_ZEROES,
            CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO,
            0,
            512,
            Failure::NotSupported,
        ),
        (CMD_WRITE_ZEROES, 0, SIZE_BYTES, 512, Failure::NoSpace),
        (
            CMD_WRITE_ZEROES,
            CMD_FLAG_FAST_ZERO,
            0,
            4096,
            Failure::NotSupported,
        ),
        (
            CMD_WRITE_ZEROES,
            CMD_FLAG_FAST_ZERO,
            512,
            64 << 10,
            Failure::NotSupported,
        ),
        (CMD_READ, 0, u64::MAX - 511, 1024, Failure::Invalid),
        (CMD_READ, 0, 0, 0, Failure::Invalid),
        (CMD_READ, 0, 0, 64 << 20, Failure::Invalid),
        (CMD_READ, CMD_FLAG_DF, 0, 512, Failure::Invalid),
        (CMD_TRIM, 0, SIZE_BYTES, 512, Failure::Invalid),
        (CMD_BLOCK_STATUS, 0, 0, 512, Failure::Invalid),
        (99, 0, 0, 512, Failure::Invalid),
    ] {
        assert_eq!(
            client.refusal(kind, flags, offset, length),
            failure as u32,
            "command {kind} at {offset}"
        );
    }
    assert_eq!(
        client.send(&request_bytes(CMD_DISC, 0, 0, 0)),
        Some(Event::Disconnect)
    );
}

#[test]
fn a_read_only_export_refuses_every_change() {
    let mut client = Client::opened(
        Export {
            read_only: true,
            ..Export::new(SIZE_BYTES)
        },
        false,
    );
    for kind in [CMD_WRITE, CMD_TRIM, CMD_WRITE_ZEROES] {
        assert_eq!(
            client.refusal(kind, 0, 0, 4096),
            Failure::NotPermitted as u32
        );
    }
}

#[test]
fn writes_arrive_whole_however_they_are_cut() {
    let mut client = Client::opened(Export::new(SIZE_BYTES), false);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let payloads = [512, 4096, 32 << 20, 512, 1 << 20, 65536].map(|length| {
        let mut payload = vec![0; length];
        random.fill(&mut payload[..]);
        payload
    });
    let requests = payloads.iter().map(|data| {
        [
            request_bytes(CMD_WRITE, 0, 0, data.len() as u32),
            data.clone(),
        ]
    });
    let stream = requests.flatten().collect::<Vec<_>>().concat();
    let mut rest = &stream[..];
    let mut received = Vec::new();
    while !rest.is_empty() {
        assert!(client.server.wants_input());
        let length = (1 << random.random_range(0..18)).min(rest.len());
        client
            .server
            .handle_input(rest.split_off(..length).unwrap());
        while let Some(Event::Request {
            command: Command::Write { data, .. },
            ..
        }) = client.send(b"")
        {
            received.push(data);
        }
    }
    assert!(received == payloads);
}

#[test]
fn replies_leave_in_the_order_that_they_are_given_through_a_narrow_socket() {
    let mut client = Client::opened(Export::new(SIZE_BYTES), false);
    let read = client.request(CMD_READ, 0, 512, 8192);
    let flush = client.request(CMD_FLUSH, 0, 0, 0);
    client.server.reply_done(flush);
    client
        .server
        .reply_read(read, [vec![1; 512].into(), vec![2; 7680].into()]);
    let mut received = vec![0; client.server.output_bytes()];
    received
        .chunks_mut(7)
        .for_each(|mut room| drop(client.server.write_to(&mut room)));
    let header = |offset: u64| {
        [
            &SIMPLE_REPLY_MAGIC.to_be_bytes()[..],
            &[0; 4],
            &(!offset).to_be_bytes(),
        ]
        .concat()
    };
    assert_eq!(
        received,
        [header(0), header(512), vec![1; 512], vec![2; 7680]].concat()
    );
}

#[test]
fn status_is_merged_and_cut_to_the_request() {
    let mut client = Client::opened(Export::new(SIZE_BYTES), true);
    let extents = [
        (512, true),
        (512, true),
        (0, false),
        (1 << 40, false),
        (512, true),
    ]
    .map(|(length_bytes, allocated)| Extent {
        length_bytes,
        allocated,
    });
    for (flags, expected) in [
        (0, &[1, 1024, 0, 3072, 3][..]),
        (CMD_FLAG_REQ_ONE, &[1, 1024, 0]),
    ] {
        let ticket = client.request(CMD_BLOCK_STATUS, flags, 0, 4096);
        client.server.reply_status(ticket, extents);
        assert_eq!(
            client.output()[20..],
            *expected
                .iter()
                .flat_map(|n: &u32| n.to_be_bytes())
                .collect::<Vec<_>>()
        );
    }
}

#[test]
fn bad_options_are_refused_and_negotiation_goes_on() {
    let mut client = Client::greeted(TlsPolicy::Off);
    assert_eq!(client.option(77, b"whatever"), [REP_ERR_UNSUP]);
    assert_eq!(client.option(OPT_STARTTLS, b""), [REP_ERR_POLICY]);
    assert_eq!(client.option(OPT_LIST, b"x"), [REP_ERR_INVALID]);
    assert_eq!(client.option(OPT_GO, &[255; 6]), [REP_ERR_INVALID]);
    assert_eq!(client.option(OPT_GO, &[0; 100_000]), [REP_ERR_TOO_BIG]);
    assert_eq!(
        client.option(OPT_SET_META_CONTEXT, &context_data(b"disk")),
        [REP_ERR_INVALID]
    );
    assert_eq!(client.option(OPT_GO, &go_data()), []);
    client.server.handle_lookup(Err("no such volume".into()));
    assert_eq!(client.option_replies(), [REP_ERR_UNKNOWN]);
    assert_eq!(client.send(&option_bytes(OPT_LIST, b"")), Some(Event::List));
    client.server.handle_list(["a", "b"]);
    assert_eq!(client.option_replies(), [REP_SERVER, REP_SERVER, REP_ACK]);
    client.open(Export::new(SIZE_BYTES));
}

#[test]
fn a_server_that_requires_tls_reveals_nothing_before_it() {
    let mut client = Client::greeted(TlsPolicy::Required);
    assert_eq!(client.option(OPT_LIST, b""), [REP_ERR_TLS_REQD]);
    assert_eq!(client.option(OPT_GO, &go_data()), [REP_ERR_TLS_REQD]);
    assert_eq!(
        client.send(&option_bytes(OPT_STARTTLS, b"")),
        Some(Event::StartTls)
    );
    assert_eq!(client.option_replies(), [REP_ACK]);
    assert_eq!(client.option(OPT_STARTTLS, b""), [REP_ERR_INVALID]);
    client.open(Export::new(SIZE_BYTES));
}

#[test]
fn plaintext_cannot_be_smuggled_into_a_tls_session() {
    let mut client = Client::greeted(TlsPolicy::Optional);
    client.server.handle_input(
        &[
            option_bytes(OPT_STARTTLS, b""),
            option_bytes(OPT_GO, &go_data()),
        ]
        .concat(),
    );
    assert_eq!(
        client.server.poll_event(),
        Err(Violation::PlaintextAfterStartTls)
    );
}

#[test]
fn the_oldest_option_opens_an_export_or_ends_the_connection() {
    let mut client = Client::greeted(TlsPolicy::Off);
    client.send(&option_bytes(OPT_EXPORT_NAME, b"disk"));
    client.server.handle_lookup(Ok(Export::new(SIZE_BYTES)));
    assert_eq!(
        (client.server.output_bytes(), client.output().get_u64()),
        (10, SIZE_BYTES)
    );

    let mut client = Client::greeted(TlsPolicy::Off);
    client.send(&option_bytes(OPT_EXPORT_NAME, b"other"));
    client.server.handle_lookup(Err("no such volume".into()));
    assert_eq!(
        client.server.poll_event(),
        Err(Violation::ExportRefused("no such volume".into()))
    );
}

#[test]
fn a_client_that_never_reads_is_soon_not_listened_to() {
    let mut client = Client::greeted(TlsPolicy::Off);
    while client.server.wants_input() {
        client.send(&option_bytes(77, b""));
        assert!(client.server.output_bytes() < 1 << 20);
    }
}

#[test]
fn damaged_conversations_never_panic_or_pass_on_a_bad_request() {
    let options = [
        (OPT_STRUCTURED_REPLY, vec![]),
        (OPT_SET_META_CONTEXT, context_data(b"disk")),
        (OPT_GO, go_data()),
    ];
    let mut honest = vec![0, 0, 0, 3];
    options
        .iter()
        .for_each(|(option, data)| honest.extend(option_bytes(*option, data)));
    [0, 3, 4, 5, 6, 7, 1]
        .iter()
        .for_each(|kind| honest.extend(request_bytes(*kind, 0, 4096, 512)));
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    for _ in 0..20_000 {
        let mut stream = honest.clone();
        (0..3).for_each(|_| stream[random.random_range(0..honest.len())] = random.random());
        let mut server = Connection::new(TlsPolicy::Optional);
        server.handle_input(&stream);
        while let Ok(Some(event)) = server.poll_event() {
            match event {
                Event::Lookup { .. } => server.handle_lookup(Ok(Export::new(SIZE_BYTES))),
                Event::Request {
                    command:
                        Command::Read {
                            offset,
                            length_bytes,
                        },
                    ..
                } => {
                    assert!(offset + u64::from(length_bytes) <= SIZE_BYTES && offset % 512 == 0)
                }
                Event::Request { ticket, .. } => server.reply_done(ticket),
                _ => server.handle_list(["disk"]),
            }
        }
    }
}

#[test]
fn bytes_that_are_sent_ahead_are_the_start_of_whichever_reply_comes_next() {
    let replies: [fn(&mut Connection, Ticket, Ticket); 3] = [
        |server, read, _| server.reply_read(read, [Bytes::from_static(&[7; 512])]),
        |server, _, trim| server.reply_failure(trim, Failure::NoSpace),
        |server, _, trim| server.reply_done(trim),
    ];
    for (structured, common_bytes) in [(false, 7), (true, 6)] {
        let stream = |reply: usize, ahead_bytes| {
            let mut client = Client::opened(Export::new(SIZE_BYTES), structured);
            let read = client.request(CMD_READ, 0, 0, 512);
            let trim = client.request(CMD_TRIM, 0, 4096, 4096);
            let sent = (0..ahead_bytes).filter(|_| client.server.send_byte_ahead());
            assert_eq!(sent.count(), ahead_bytes.min(common_bytes));
            let ahead = client.output();
            replies[reply](&mut client.server, read, trim);
            [ahead, client.output()].concat()
        };

        // Once a chunk has begun, a request without data gets an empty chunk, and not a simple reply.
        let empty_chunk = [
            &STRUCTURED_REPLY_MAGIC.to_be_bytes()[..],
            &REPLY_FLAG_DONE.to_be_bytes(),
            &REPLY_TYPE_NONE.to_be_bytes(),
            &(!4096_u64).to_be_bytes(),
            &[0; 4],
        ];
        let done = if structured {
            empty_chunk.concat()
        } else {
            stream(2, 0)
        };
        for ahead_bytes in 1..10 {
            assert_eq!(stream(0, ahead_bytes), stream(0, 0));
            assert_eq!(stream(1, ahead_bytes), stream(1, 0));
            assert_eq!(stream(2, ahead_bytes), done);
        }
    }
}

#[test]
fn a_client_that_negotiates_and_never_reads_is_owed_little() {
    let mut client = Client::greeted(TlsPolicy::Off);
    while client.server.wants_input() {
        assert_eq!(client.send(&option_bytes(1000, b"")), None);
    }
    assert!(client.server.output_bytes() < 8 << 10);
}

#[test]
fn a_status_for_allocation_and_a_bitmap_has_a_chunk_for_each() {
    let bitmap = |(name, id): (&str, u64)| DirtyBitmap {
        name: name.into(),
        id,
    };
    let export = Export {
        dirty_bitmaps: [("mon", 7), ("tue", 8)].map(bitmap).into(),
        ..Export::new(SIZE_BYTES)
    };
    let mut client = Client::greeted(TlsPolicy::Off);
    client.option(OPT_STRUCTURED_REPLY, b"");
    let queries = [
        BASE_ALLOCATION,
        b"qemu:dirty-bitmap:sun",
        b"qemu:dirty-bitmap:tue",
    ];
    let data = [
        string(b"disk"),
        vec![0, 0, 0, 3],
        queries.map(string).concat(),
    ];
    assert_eq!(client.option(OPT_SET_META_CONTEXT, &data.concat()), []);
    client.server.handle_lookup(Ok(export.clone()));
    assert_eq!(
        client.option_replies(),
        [REP_META_CONTEXT, REP_META_CONTEXT, REP_ACK]
    );
    client.open(export);

    let event = client.send(&request_bytes(CMD_BLOCK_STATUS, 0, 0, 4096));
    let Some(Event::Request {
        ticket,
        command:
            Command::DirtyStatus {
                bitmap: 8,
                with_allocation: true,
                ..
            },
    }) = event
    else {
        panic!("{event:?}");
    };
    while client.server.send_byte_ahead() {}
    let hole = Extent {
        length_bytes: 8192,
        allocated: false,
    };
    client
        .server
        .reply_dirty_status(ticket, [hole], [(512, true)]);

    let mut reply = client.output();
    let status = u32::from(REPLY_TYPE_BLOCK_STATUS);
    for (flags_and_type, rest) in [(status, [1, 4096, 3]), (1 << 16 | status, [2, 512, 1])] {
        let header = [STRUCTURED_REPLY_MAGIC, flags_and_type, !0, !0, 12];
        assert_eq!(header.map(|_| reply.get_u32()), header);
        assert_eq!(rest.map(|_| reply.get_u32()), rest);
    }
    assert!(reply.is_empty());
}
