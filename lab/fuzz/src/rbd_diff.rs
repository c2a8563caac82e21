//! Fuzzes the files of Ceph's formats that `volume import-diff` and `import` read. Every change must lie within
//! the size, and the check that precedes an import must agree with the import.

use stonework_rbd_diff::{Checksum, END, Error, Header, IMAGE_BANNER, Origin, Reader, Record};

pub(crate) fn run(input: &[u8]) {
    for open in [Reader::new, Reader::of_image] {
        let checked = open(input).and_then(|mut it| it.check().map(|()| it.origin()));
        assert_eq!(open(input).and_then(read).ok(), checked.ok());
    }
}

fn read(mut reader: Reader<&[u8]>) -> Result<Option<Origin>, Error> {
    loop {
        while let Some(record) = reader.next_record()? {
            let (Record::Write(bytes) | Record::Zero(bytes)) = record.clone();
            assert!(bytes.start <= bytes.end && bytes.end <= reader.header().size_bytes);
            if let Record::Write(_) = record {
                for start in bytes.clone().step_by(100) {
                    reader.read_data((bytes.end - start).min(100) as usize)?;
                }
            }
        }
        if !reader.next_difference()? {
            return Ok(reader.origin());
        }
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let header = Header {
        from: Some("mon".into()),
        to: Some("tue".into()),
        size_bytes: u64::MAX,
    };
    let (write, zero) = (Record::Write(0..150), Record::Zero(512..4096));
    let first = [header.encode(), write.encode(), vec![7; 150], zero.encode()].concat();
    let mut checksum = Checksum::default();
    checksum.add(&first);
    let end = checksum.into_end(&Origin::default());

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
    let image = [
        IMAGE_BANNER.into(),
        record(b'O', &[22]),
        b"Erbd image diffs v2\n\x02\0\0\0\0\0\0\0".into(),
        second.concat(),
        b"rbd diff v2\n".into(),
        record(b'f', &[u64::from_le_bytes(*b"\x04\0\0\0tues")]),
        record(b's', &[1 << 10]),
        vec![END],
    ];
    let firsts = [vec![END], end].map(|end| [first.clone(), end].concat());
    [firsts, [second.concat(), image.concat()]].concat()
}
