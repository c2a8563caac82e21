//! Streams that are written out byte by byte, and one that Ceph has written.

use super::*;

const VERSION_1: &[u8] = b"rbd diff v1\n\
    f\x01\0\0\0a\
    t\x02\0\0\0bc\
    s\0\x01\0\0\0\0\0\0\
    w\x05\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0xyz\
    z\x10\0\0\0\0\0\0\0\xf0\0\0\0\0\0\0\0\
    e";

/// The same in another order, and with a record that says whether the snapshot is protected.
const VERSION_2: &[u8] = b"rbd diff v2\n\
    s\x08\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\
    t\x06\0\0\0\0\0\0\0\x02\0\0\0bc\
    p\x01\0\0\0\0\0\0\0\x01\
    f\x05\0\0\0\0\0\0\0\x01\0\0\0a\
    w\x13\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0xyz\
    z\x10\0\0\0\0\0\0\0\x10\0\0\0\0\0\0\0\xf0\0\0\0\0\0\0\0\
    e";

fn check(stream: &[u8]) -> Result<(), Error> {
    Reader::new(stream)?.check()
}

/// From `rbd export --export-format 2` of Ceph 16.2.15. The disk has three snapshots, of which the first
/// is protected, and has had 1 MiB, 512 KiB, 4 MiB and 2 MiB.
const IMAGE: &[u8] = include_bytes!("pacific.export");

const ORIGIN: Origin = Origin {
    from: Some([1; 32]),
    from_contents: None,
    to: [b'e'; 32],
};

fn with_trailer() -> Vec<u8> {
    let (mut checksum, body) = (Checksum::default(), &VERSION_1[..VERSION_1.len() - 1]);
    checksum.add(body);
    [body, &checksum.into_end(&ORIGIN)].concat()
}

#[test]
fn the_format_of_the_trailer_is_pinned_and_it_gives_the_origin() {
    let stream = with_trailer();
    let covered = [VERSION_1, b"trailer v1\n", &[1; 32], &[0; 32], &[b'e'; 32]].concat();
    let checksum = blake3::hash(&covered);
    assert_eq!(stream, [&covered[..], checksum.as_bytes(), b"\n"].concat());

    for (stream, origin) in [(&stream[..], Some(ORIGIN)), (VERSION_1, None)] {
        let mut reader = Reader::new(stream).unwrap();
        reader.check().unwrap();
        assert_eq!(reader.origin(), origin);
    }
}

#[test]
fn a_stream_with_a_trailer_is_refused_whichever_byte_is_changed_dropped_or_added() {
    let stream = with_trailer();
    for at in 0..stream.len() {
        let (before, after) = (&stream[..at], &stream[at + 1..]);
        assert!(check(&[before, after].concat()).is_err(), "{at}");
        for byte in 0..=255 {
            let (changed, added) = (
                [before, &[byte], after],
                [before, &[stream[at], byte], after],
            );
            assert_eq!(check(&changed.concat()).is_ok(), byte == stream[at], "{at}");
            assert!(check(&added.concat()).is_err(), "{at}");
        }
        // Without any of its trailer it is a whole stream, as Ceph writes them.
        let is_truncated = matches!(check(before), Err(Error::Truncated));
        assert_eq!(is_truncated, at != VERSION_1.len(), "{at}");
    }
}

#[test]
fn an_image_from_ceph_is_read_to_its_last_difference() {
    let mut reader = Reader::of_image(IMAGE).unwrap();
    assert_eq!(reader.header().to.as_deref(), Some("_at 10:00"));
    reader.check().unwrap();
    assert_eq!(reader.header().size_bytes, 2 << 20);

    assert!(matches!(check(IMAGE), Err(Error::Image)));
    let check = |image: &[u8]| Reader::of_image(image)?.check();
    for length in 0..IMAGE.len() {
        let checked = check(&IMAGE[..length]);
        assert!(matches!(checked, Err(Error::Truncated)), "{length}");
    }
    let mut renamed = IMAGE.to_vec();
    renamed[IMAGE.iter().position(|&it| it == b'_').unwrap()] = b'-';
    assert!(check(&renamed).unwrap_err().to_string().contains("chain"));
}

#[test]
fn both_versions_are_read_and_the_first_is_written() {
    let header = Header {
        from: Some("a".into()),
        to: Some("bc".into()),
        size_bytes: 256,
    };
    let (write, zero) = (Record::Write(5..8), Record::Zero(16..256));
    let written = [
        header.encode(),
        write.encode(),
        b"xyz".into(),
        zero.encode(),
        vec![END],
    ];
    assert_eq!(written.concat(), VERSION_1);

    for stream in [VERSION_1, VERSION_2] {
        let mut reader = Reader::new(stream).unwrap();
        assert_eq!(*reader.header(), header);
        assert_eq!(reader.next_record().unwrap().unwrap(), write);
        assert_eq!(reader.read_data(3).unwrap(), b"xyz");
        assert_eq!(reader.next_record().unwrap().unwrap(), zero);
        assert_eq!(reader.next_record().unwrap(), None);
    }
}

#[test]
fn a_stream_that_is_cut_anywhere_is_refused() {
    for stream in [VERSION_1, VERSION_2] {
        check(stream).unwrap();
        for length in 0..stream.len() {
            assert!(
                matches!(check(&stream[..length]), Err(Error::Truncated)),
                "{length}"
            );
        }
    }
}

#[test]
fn a_malformed_stream_is_refused_with_its_reason() {
    let (start, zero) = (&VERSION_1[..34], &Record::Zero(0..1).encode()[..]);
    let streams: [(&[&[u8]], _); 10] = [
        (&[b"QFI\xfb"], "not a difference"),
        (&[VERSION_1, VERSION_1], "more follows"),
        (&[start, &Record::Zero(1..257).encode()], "beyond"),
        (&[start, b"w", &[255; 16]], "beyond"),
        (&[start, zero, b"s"], "follows its data"),
        (&[start, &start[12..]], "twice"),
        (&[start, b"?"], "unknown"),
        (&[BANNER_1, b"e"], "no size"),
        (&[BANNER_1, b"f\xff\xff\xff\xff"], "too long"),
        (&[BANNER_2, b"s", &[9; 16]], "wrong length"),
    ];
    for (parts, reason) in streams {
        let error = check(&parts.concat()).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}
