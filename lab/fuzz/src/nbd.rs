//! Fuzzes what an NBD client sends. Every request that reaches the gateway's code must be aligned,
//! lie inside the export, and be permitted on it.

use bytes::Bytes;
use stonework_nbd::{
    Command, Connection, DirtyBitmap, Event, Export, Extent, Failure, MAX_PAYLOAD_BYTES, Ticket,
    TlsPolicy,
};

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

/// The first byte chooses the server's settings, and the second where the stream is cut.
pub(crate) fn run(input: &[u8]) {
    let [settings, cut, stream @ ..] = input else {
        return;
    };
    let mut nbd = Connection::new(
        [TlsPolicy::Off, TlsPolicy::Optional, TlsPolicy::Required][usize::from(settings % 3)],
    );
    let minimum_block_bytes = if settings & 32 == 0 { 512 } else { 4096 };
    let export = Export {
        read_only: settings & 64 != 0,
        minimum_block_bytes,
        dirty_bitmaps: vec![DirtyBitmap {
            name: "s".into(),
            id: 7,
        }],
        ..Export::new(1 << 40)
    };
    for part in stream.chunks(1 + usize::from(*cut)) {
        let will_disconnect = nbd.will_disconnect(part);
        nbd.handle_input(part);
        loop {
            match nbd.poll_event() {
                Err(_) | Ok(Some(Event::Disconnect)) => return,
                Ok(None) if nbd.output_bytes() == 0 => break,
                Ok(None | Some(Event::StartTls)) => {}
                Ok(Some(Event::List)) => nbd.handle_list(["v", "w"]),
                Ok(Some(Event::Lookup { name, .. })) if name == "v" => {
                    nbd.handle_lookup(Ok(export.clone()))
                }
                Ok(Some(Event::Lookup { name, .. })) => {
                    nbd.handle_lookup(Err(format!("no export is named {name}")))
                }
                Ok(Some(Event::LongWrite { .. })) => unreachable!("there is room for every write"),
                Ok(Some(Event::Request { ticket, command })) => {
                    serve(&mut nbd, &export, ticket, command)
                }
            }
            nbd.write_to(&mut std::io::sink()).unwrap();
        }
        assert!(!will_disconnect, "it has foreseen a disconnect in vain");
        assert!(
            nbd.wants_input(),
            "it has nothing to do, and takes no input"
        );
    }
}

fn serve(nbd: &mut Connection, export: &Export, ticket: Ticket, command: Command) {
    let check = |offset: u64, length_bytes: u32, changes: bool| {
        let (length_bytes, unit) = (
            u64::from(length_bytes),
            u64::from(export.minimum_block_bytes),
        );
        assert!(
            length_bytes > 0 && offset.is_multiple_of(unit) && length_bytes.is_multiple_of(unit)
        );
        assert!(
            offset
                .checked_add(length_bytes)
                .is_some_and(|end| end <= export.size_bytes)
        );
        assert!(!(changes && export.read_only));
    };
    match command {
        Command::Read {
            offset,
            length_bytes,
        } => {
            check(offset, length_bytes, false);
            assert!(length_bytes <= MAX_PAYLOAD_BYTES);
            let length = length_bytes as usize;
            let piece = |start| Bytes::from_static(&ZEROS[..ZEROS.len().min(length - start)]);
            nbd.reply_read(
                ticket,
                (0..length)
                    .step_by(ZEROS.len())
                    .map(piece)
                    .collect::<Vec<_>>(),
            );
        }
        Command::Write { offset, data } => {
            check(offset, data.len() as u32, true);
            nbd.reply_done(ticket);
        }
        Command::Trim {
            offset,
            length_bytes,
        }
        | Command::WriteZeroes {
            offset,
            length_bytes,
            ..
        } => {
            check(offset, length_bytes, true);
            nbd.reply_failure(ticket, Failure::NoSpace);
        }
        Command::BlockStatus {
            offset,
            length_bytes,
        } => {
            check(offset, length_bytes, false);
            nbd.reply_status(
                ticket,
                [true, false, false].map(|allocated| Extent {
                    length_bytes: 8192,
                    allocated,
                }),
            );
        }
        Command::DirtyStatus {
            offset,
            length_bytes,
            bitmap,
            ..
        } => {
            check(offset, length_bytes, false);
            assert_eq!(bitmap, 7);
            let extent = Extent {
                length_bytes: 8192,
                allocated: true,
            };
            nbd.reply_dirty_status(ticket, [extent], [(4096, true), (8192, false)]);
        }
        Command::Flush => nbd.reply_done(ticket),
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let counted = |bytes: &[u8]| [&(bytes.len() as u32).to_be_bytes(), bytes].concat();
    let option =
        |kind: u32, data: &[u8]| [b"IHAVEOPT", &kind.to_be_bytes()[..], &counted(data)].concat();
    let request = |kind: u8, length: u32| {
        let payload = vec![7; if kind == 1 { length as usize } else { 0 }];
        let magic_flags_kind = [0x25, 0x60, 0x95, 0x13, 0, 0, 0, kind];
        [
            &magic_flags_kind[..],
            b"a cookie",
            &4096u64.to_be_bytes(),
            &length.to_be_bytes(),
            &payload,
        ]
        .concat()
    };
    let named = [&counted(b"v")[..], &[0, 1, 0, 3]].concat();
    let context = [
        counted(b"v"),
        1u32.to_be_bytes().into(),
        counted(b"base:allocation"),
    ]
    .concat();
    let both = [
        counted(b"v"),
        2u32.to_be_bytes().into(),
        counted(b"base:allocation"),
        counted(b"qemu:dirty-bitmap:s"),
    ]
    .concat();
    let (list, info, go, structured) = (
        option(3, &[]),
        option(6, &named),
        option(7, &named),
        option(8, &[]),
    );
    let modern = [
        list,
        info,
        structured,
        option(9, &context),
        option(10, &context),
        go.clone(),
    ]
    .concat();
    let backup = [
        option(8, &[]),
        option(9, &both),
        option(10, &both),
        go.clone(),
    ]
    .concat();
    let requests = [
        (0, 4096),
        (7, 65536),
        (4, 8192),
        (6, 4096),
        (3, 0),
        (1, 512),
        (5, 512),
        (2, 0),
    ];
    let requests = requests
        .map(|(kind, length)| request(kind, length))
        .concat();
    let session = |settings: [u8; 2], options: &[u8]| {
        [&settings[..], &[0, 0, 0, 3], options, &requests].concat()
    };
    let secured = [option(5, &[]), go].concat();
    vec![
        session([0, 255], &modern),
        session([96, 6], &modern),
        session([0, 100], &backup),
        session([0, 40], &option(1, b"v")),
        session([2, 0], &secured),
    ]
}
