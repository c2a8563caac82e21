//! Tells a raw disk from the other files that people take for one: archives, compressed files, the
//! disk formats of hypervisors, or the error page of a failed download.
//!
//! A raw disk has no magic number, so an image is raw unless it is recognised as something else.

use anyhow::{Result, bail};
use file_format::{FileFormat, Kind};

pub(super) const SECTOR_BYTES: usize = 512;

/// How to get a raw disk out of an image.
#[derive(Clone, Copy)]
enum Remedy {
    /// With `qemu-img`, which has this name for the format.
    Convert(&'static str),
    /// With this command, which writes to its standard output.
    Decompress(&'static str),
    Unpack,
    Unknown,
}

use Remedy::{Convert, Decompress, Unknown, Unpack};

/// The name, the offset and the magic number of each format that `file_format` lacks, knows only in
/// some variants, or knows by too few bytes.
#[rustfmt::skip]
const HEADERS: [(&str, usize, &[u8], Remedy); 23] = [
    ("qcow", 0, b"QFI\xfb\0\0\0\x01", Convert("qcow")),
    ("qcow2", 0, b"QFI\xfb", Convert("qcow2")),
    ("QED", 0, b"QED\0", Convert("qed")),
    ("VMDK", 0, b"KDMV", Convert("vmdk")),
    ("VMDK descriptor", 0, b"# Disk DescriptorFile", Convert("vmdk")),
    ("VHD", 0, b"conectix", Convert("vpc")),
    ("VDI", 64, b"\x7f\x10\xda\xbe", Convert("vdi")),
    ("Parallels", 0, b"WithoutFreeSpace", Convert("parallels")),
    ("Parallels", 0, b"WithouFreSpacExt", Convert("parallels")),
    ("Bochs", 0, b"Bochs Virtual HD Image", Convert("bochs")),
    ("cloop", 0, b"#!/bin/sh\n#V2.0 Format", Convert("cloop")),
    ("Android sparse image", 0, b"\x3a\xff\x26\xed", Unpack),
    ("Proxmox VMA", 0, b"VMA\0", Unpack),
    ("Partclone", 0, b"partclone-image", Unpack),
    ("RBD diff", 0, b"rbd diff v", Unknown),
    ("RBD image of a later version", 0, b"rbd image v", Unknown),
    ("OpenSSL's encryption", 0, b"Salted__", Unknown),
    ("cpio", 0, b"\xc7\x71", Unpack),
    ("gzip", 0, b"\x1f\x8b\x08", Decompress("zcat")),
    ("compress", 0, b"\x1f\x9d\x90", Decompress("zcat")),
    ("LZMA", 0, b"\x5d\0\0", Decompress("lzcat")),
    ("LZ4", 0, b"\x02\x21\x4c\x18", Decompress("lz4cat")),
    ("Zstandard", 0, b"\x50\x2a\x4d\x18", Decompress("zstdcat")),
];

/// The formats that may show only in an image's last sector, which begins with the magic number.
const FOOTERS: [(&str, &[u8], Remedy); 2] = [
    ("VHD", b"conectix", Convert("vpc")),
    ("DMG", b"koly\0\0\0\x04", Convert("dmg")),
];

/// What an image's first bytes leave open.
#[derive(Clone, Copy)]
pub(super) enum Start {
    Binary,
    Text,
}

impl Start {
    /// Refuses an image whose first bytes show another format.
    pub fn check(head: &[u8]) -> Result<Self> {
        for (name, offset, magic, remedy) in HEADERS {
            if head.get(offset..).is_some_and(|it| it.starts_with(magic)) {
                return refuse(name, remedy);
            }
        }

        if has_tar_checksum(head) {
            return refuse("TAR", Unpack);
        }

        let format = FileFormat::from_bytes(head);
        let remedy = match format {
            FileFormat::PlainText => return Ok(Self::Text),
            // A guest reads these file systems straight from a disk.
            FileFormat::Iso9660 | FileFormat::Squashfs | FileFormat::AmigaDiskFile => {
                return Ok(Self::Binary);
            }
            FileFormat::ArbitraryBinaryData => return Ok(Self::Binary),
            _ if may_be_chance(format, head) => return Ok(Self::Binary),
            FileFormat::MicrosoftVirtualHardDisk2 => Convert("vhdx"),
            FileFormat::VirtualMachineDisk => Convert("vmdk"),
            FileFormat::Bzip2 => Decompress("bzcat"),
            FileFormat::Lz4 => Decompress("lz4cat"),
            FileFormat::Xz => Decompress("xzcat"),
            FileFormat::Zstandard => Decompress("zstdcat"),
            _ if matches!(format.kind(), Kind::Archive | Kind::Compressed) => Unpack,
            _ => Unknown,
        };
        refuse(format.short_name().unwrap_or(format.name()), remedy)
    }

    /// Refuses an image whose size or last sector shows another format.
    pub fn check_end(self, size_bytes: u64, last_sector: &[u8]) -> Result<()> {
        if matches!(self, Self::Text) && !size_bytes.is_multiple_of(SECTOR_BYTES as u64) {
            return refuse("plain text", Unknown);
        }
        // The footer of an old VHD is one byte short.
        let is_in_end = |magic| {
            (0..2).any(|at| {
                last_sector
                    .get(at..)
                    .is_some_and(|it| it.starts_with(magic))
            })
        };
        let mut footers = FOOTERS.into_iter();
        match footers.find(|(_, magic, _)| is_in_end(magic)) {
            Some((name, _, remedy)) => refuse(name, remedy),
            None => Ok(()),
        }
    }
}

/// The oldest kind of tar has no magic number. Its header has the sum of its own bytes in octal,
/// with that field counted as spaces.
fn has_tar_checksum(head: &[u8]) -> bool {
    let Some(header) = head.get(..SECTOR_BYTES) else {
        return false;
    };
    let (before, field, after) = (&header[..148], &header[148..156], &header[156..]);
    let bytes = before.iter().chain(b"        ").chain(after);
    let sum: u32 = bytes.map(|&byte| u32::from(byte)).sum();
    field.starts_with(format!("{sum:06o}").as_bytes())
}

/// Whether the format was recognised by only two bytes. One encrypted disk in about two thousand
/// begins like such a format.
fn may_be_chance(format: FileFormat, head: &[u8]) -> bool {
    use FileFormat::{
        AutodeskAnimator, AutodeskAnimatorPro, BdavMpeg2TransportStream, Mpeg2TransportStream,
    };
    FileFormat::from_bytes(&head[..head.len().min(2)]) == format
        || matches!(
            format,
            AutodeskAnimator
                | AutodeskAnimatorPro
                | BdavMpeg2TransportStream
                | Mpeg2TransportStream
        )
}

fn refuse<T>(name: &str, remedy: Remedy) -> Result<T> {
    let remedy = match remedy {
        Convert(format) => {
            format!("run `qemu-img convert -f {format} -O raw IMAGE IMAGE.raw`, and import that")
        }
        Decompress(command) => {
            format!("pipe it in: `{command} IMAGE | stonework volume import VOLUME -`")
        }
        Unpack => "unpack it, and import the disk that it holds".into(),
        Unknown => "check that this is the right file".into(),
    };
    bail!(
        "the image is in the format {name}, and a volume holds a raw disk\n\
         hint: {remedy}; or use --raw to copy it as it is"
    )
}
