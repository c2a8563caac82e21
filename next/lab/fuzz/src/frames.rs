//! Fuzzes the reading of a stream of frames. However the stream is cut, the result must be that of
//! the plainest reader.

use stonework_net::{Deframer, LENGTH_BYTES};

const MAX_FRAME_BYTES: usize = 40_000;

/// The first byte chooses where the stream is cut.
pub(crate) fn run(input: &[u8]) {
    let Some((&cut, stream)) = input.split_first() else {
        return;
    };
    let (mut deframer, mut frames, mut refused) =
        (Deframer::new(MAX_FRAME_BYTES), Vec::new(), false);
    for (index, part) in stream.chunks(1 + usize::from(cut).pow(2) / 4).enumerate() {
        // As with a record, there is more room than content.
        let added = deframer.add(part.len() + 1, part.len() * (1 + index % 3) + 1, |room| {
            room.fill(0xee);
            room[..part.len()].copy_from_slice(part);
            Ok(part.len())
        });
        frames.extend(std::iter::from_fn(|| deframer.next_frame()).take(index % 4));
        refused = added.is_err();
        if refused {
            break;
        }
    }
    frames.extend(std::iter::from_fn(|| deframer.next_frame()));

    let (mut rest, mut expected, mut too_long) = (stream, Vec::new(), false);
    while let Some((length, body)) = rest.split_first_chunk::<LENGTH_BYTES>() {
        let length = u32::from_le_bytes(*length) as usize;
        too_long = length > MAX_FRAME_BYTES;
        let Some((frame, after)) = body.split_at_checked(length).filter(|_| !too_long) else {
            break;
        };
        expected.push(frame);
        rest = after;
    }
    assert_eq!(refused, too_long);
    assert!(frames == expected);
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let frame = |&length: &u32| {
        [
            &length.to_le_bytes()[..],
            &vec![length as u8; length as usize],
        ]
        .concat()
    };
    let stream = |cut: u8, lengths: &[u32]| {
        std::iter::once(cut)
            .chain(lengths.iter().flat_map(frame))
            .collect()
    };
    vec![
        stream(0, &[0, 1, 2, 3]),
        stream(5, &[9, 0, 30, 1]),
        stream(30, &[300, 4, 500]),
        stream(255, &[5, 39_000, 7]),
    ]
}
