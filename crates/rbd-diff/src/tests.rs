//! Streams that are written out by hand.

use std::io::Cursor;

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
    Reader::new(Cursor::new(stream))?.check()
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
