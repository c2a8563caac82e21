//! Pins the bytes that are sent and stored. Data that is already on disks depends on them.

use std::fmt::Write;

use bytes::Bytes;
use stonework_seal::*;

fn pattern(bytes: usize) -> Bytes {
    let mut pattern = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut pattern);
    pattern.into()
}

fn vectors() -> String {
    let mut text = String::new();
    let mut add = |name: String, fields: Vec<Bytes>| {
        let all = fields.concat();
        writeln!(text, "{name}: {} bytes, {}", all.len(), blake3::hash(&all)).unwrap();
    };

    for code in [Code::ALL[0].log(), Code::ALL[3].log()] {
        for bytes in [0, 100, 4200, 70_000] {
            let (seal, fragments) = EntrySeal::new(code, &[&pattern(bytes)]);
            let name = format!("{0}+{0} entry of {bytes}", code.data());
            add(
                format!("{name}, seal"),
                vec![borsh::to_vec(&seal).unwrap().into()],
            );
            add(
                format!("{name}, digest"),
                vec![seal.digest(b"header").0.to_vec().into()],
            );
            add(format!("{name}, fragments"), fragments);
        }
    }

    for code in Code::ALL {
        for (part_rows, blocks) in [(16, 1), (3, 101), (16, 1024)] {
            let shape = Shape::new(code, part_rows, blocks).unwrap();
            let sealed = SealedSegment::new(b"name", shape, &[pattern(blocks * BLOCK_BYTES)]);
            let columns = || sealed.columns.iter().cloned();
            let image = &sealed.columns[1].check(b"name", shape, 1).unwrap().parts[0];

            let name = format!("{code} segment of {blocks} in parts of {part_rows} rows");
            add(
                format!("{name}, descriptor"),
                vec![sealed.descriptor.0.to_vec().into()],
            );
            add(
                format!("{name}, leaves"),
                columns().map(|column| column.leaves).collect(),
            );
            add(
                format!("{name}, evidence"),
                columns().map(|column| column.evidence).collect(),
            );
            add(format!("{name}, stored proof"), vec![image.proof.clone()]);
            add(
                format!("{name}, served proof"),
                vec![prove(&image.proof, Rows(1)).unwrap()],
            );
        }
    }
    text
}

#[test]
fn the_formats_have_not_changed() {
    let vectors = vectors();
    assert!(
        vectors == include_str!("format.txt"),
        "they are now:\n{vectors}"
    );
}
