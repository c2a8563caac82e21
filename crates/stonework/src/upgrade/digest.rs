//! A hash of an image's contents, which takes no time for holes and does not depend on where they are.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::SeekFrom;
use rustix::io::Errno;

const CHUNK_BYTES: u64 = 256 << 10;

/// Hashes the image's size, and each chunk that is not all zeros together with its offset.
pub fn of_image(path: &Path) -> io::Result<String> {
    let file = File::open(path)?;
    let size_bytes = file.metadata()?.len();
    let mut hasher = blake3::Hasher::new();
    hasher.update(&size_bytes.to_le_bytes());

    let zeros = vec![0; CHUNK_BYTES as usize];
    let mut buffer = zeros.clone();
    let mut offset = 0;
    while offset < size_bytes {
        match rustix::fs::seek(&file, SeekFrom::Data(offset)) {
            Ok(data) => offset = data - data % CHUNK_BYTES,
            Err(Errno::NXIO) => break,
            // The file system cannot report holes.
            Err(_) => {}
        }
        let chunk = &mut buffer[..CHUNK_BYTES.min(size_bytes - offset) as usize];
        file.read_exact_at(chunk, offset)?;
        if *chunk != zeros[..chunk.len()] {
            hasher.update(&offset.to_le_bytes()).update(chunk);
        }
        offset += CHUNK_BYTES;
    }
    Ok(hasher.finalize().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn digest(size_bytes: u64, writes: &[(u64, &[u8])]) -> String {
        let image = tempfile::NamedTempFile::new().unwrap();
        image.as_file().set_len(size_bytes).unwrap();
        for (offset, data) in writes {
            image.as_file().write_all_at(data, *offset).unwrap();
        }
        of_image(image.path()).unwrap()
    }

    #[test]
    fn every_byte_counts_and_holes_do_not() {
        let size_bytes = 4 * MIB + 4096;
        let usual = digest(size_bytes, &[(MIB, b"a")]);
        assert_eq!(usual, digest(size_bytes, &[(MIB, b"a"), (0, &[0; 9000])]));
        assert_ne!(usual, digest(size_bytes, &[(MIB, b"b")]));
        assert_ne!(usual, digest(size_bytes, &[(2 * MIB, b"a")]));
        assert_ne!(usual, digest(size_bytes + 4096, &[(MIB, b"a")]));
        let last = (size_bytes - 1, &b"z"[..]);
        assert_ne!(usual, digest(size_bytes, &[(MIB, b"a"), last]));
    }
}
