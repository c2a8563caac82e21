//! How long a raw image says that it is. A pipe that ends early looks like a shorter image, but most disks begin
//! with a partition table or a file system that names its end.

const SECTOR_BYTES: u64 = 512;

/// The least length of an image with this start, and what says so.
pub(super) fn least_bytes(head: &[u8]) -> Option<(u64, &'static str)> {
    let table = gpt(head).or_else(|| mbr(head));
    let file_system = || ext(head).or_else(|| xfs(head));
    (table.map(|it| (it, "partition table"))).or_else(|| Some((file_system()?, "file system")))
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

fn le32(bytes: &[u8], offset: usize) -> Option<u64> {
    field(bytes, offset).map(|it| u32::from_le_bytes(it).into())
}

/// The header is in the second sector, and names the last, which has its copy.
fn gpt(head: &[u8]) -> Option<u64> {
    let has_header = |&at: &usize| field(head, at) == Some(*b"EFI PART");
    let sector_bytes = [512, 4096].into_iter().find(has_header)?;
    let last_sector = u64::from_le_bytes(field(head, sector_bytes + 32)?);
    last_sector.checked_add(1)?.checked_mul(sector_bytes as u64)
}

/// The boot sectors of file systems have the same signature, but code or text in the place of the entries.
fn mbr(head: &[u8]) -> Option<u64> {
    field(head, 510).filter(|it| *it == [0x55, 0xaa])?;
    let ends = head[446..510]
        .chunks(16)
        .map(|entry| match (entry[0], entry[4]) {
            (0 | 0x80, 0 | 0xee) => Some(0),
            (0 | 0x80, _) => Some((le32(entry, 8)? + le32(entry, 12)?) * SECTOR_BYTES),
            _ => None,
        });
    // A table without a partition names no end.
    let end = ends.collect::<Option<Vec<_>>>()?.into_iter().max();
    end.filter(|&it| it > 0)
}

/// The upper half of the count of blocks is left out, which only makes the answer smaller.
fn ext(head: &[u8]) -> Option<u64> {
    field(head, 1080).filter(|it| *it == [0x53, 0xef])?;
    let doublings = le32(head, 1048).filter(|&it| it <= 6)?;
    Some(le32(head, 1028)? << (10 + doublings))
}

fn xfs(head: &[u8]) -> Option<u64> {
    field(head, 0).filter(|it| it == b"XFSB")?;
    let block_bytes = u32::from_be_bytes(field(head, 4)?);
    u64::from_be_bytes(field(head, 8)?).checked_mul(block_bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_names_its_end_and_no_cut_or_extreme_value_panics() {
        type Field = (usize, &'static [u8]);
        let cases: [(&[Field], u64); 4] = [
            (&[(512, b"EFI PART"), (544, &[0xff, 1])], 512 * 512),
            (
                &[
                    (510, &[0x55, 0xaa]),
                    (450, &[0x83]),
                    (454, &[2]),
                    (458, &[3]),
                ],
                5 * 512,
            ),
            (
                &[(1080, &[0x53, 0xef]), (1048, &[2]), (1028, &[9])],
                9 * 4096,
            ),
            (&[(0, b"XFSB"), (6, &[16]), (15, &[7])], 7 * 4096),
        ];
        for (fields, bytes) in cases {
            let head = |filler| {
                let mut head = vec![filler; 2048];
                for (at, value) in fields {
                    head[*at..][..value.len()].copy_from_slice(value);
                }
                head
            };
            assert_eq!(least_bytes(&head(0)).unwrap().0, bytes);
            let extreme = head(0xff);
            (0..=extreme.len()).for_each(|length| _ = least_bytes(&extreme[..length]));
        }
        assert_eq!(least_bytes(&[0; 8192]), None);
        assert_eq!(least_bytes(&[&[0; 510][..], &[0x55, 0xaa]].concat()), None);
    }
}
