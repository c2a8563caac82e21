//! Fuzzes the files that `volume import-diff` reads. Every change must lie within the size, and the check
//! that precedes an import must agree with the import.

use std::io::Cursor;

use stonework_rbd_diff::{END, Error, Header, Reader, Record};

pub(crate) fn run(input: &[u8]) {
    let checked = Reader::new(Cursor::new(input)).and_then(Reader::check);
    assert_eq!(read(input).is_ok(), checked.is_ok());
}

fn read(input: &[u8]) -> Result<(), Error> {
    let mut reader = Reader::new(input)?;
    while let Some(record) = reader.next_record()? {
        let (Record::Write(bytes) | Record::Zero(bytes)) = record.clone();
        assert!(bytes.start <= bytes.end && bytes.end <= reader.header().size_bytes);
        if let Record::Write(_) = record {
            for start in bytes.clone().step_by(100) {
                reader.read_data((bytes.end - start).min(100) as usize)?;
            }
        }
    }
    Ok(())
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let header = Header {
        from: Some("mon".into()),
        to: Some("tue".into()),
        size_bytes: u64::MAX,
    };
    let (write, zero) = (Record::Write(0..150), Record::Zero(512..4096));
    let first = [
        header.encode(),
        write.encode(),
        vec![7; 150],
        zero.encode(),
        vec![END],
    ];

    let record = |tag: u8, numbers: &[u64]| {
        let numbers = [8 * numbers.len() as u64]
            .into_iter()
            .chain(numbers.iter().copied());
        Vec::from_iter([tag].into_iter().chain(numbers.flat_map(u64::to_le_bytes)))
    };
    let second = [
        b"rbd diff v2\n".into(),
        record(b't', &[u64::from_le_bytes(*b"\x04\0\0\0tues")]),
        record(b'?', &[1]),
        record(b's', &[1 << 20]),
        record(b'w', &[0, 8, 7]),
        record(b'z', &[512, 4096]),
        vec![END],
    ];
    vec![first.concat(), second.concat()]
}
