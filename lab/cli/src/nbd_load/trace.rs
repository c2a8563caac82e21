//! The requests of a real virtual disk, as CloudPhysics recorded them. Their times are ignored.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use stonework_lab_harness::nbd::{Command, Export, Request};

const SECTOR_BYTES: u32 = 512;
const MAX_REQUEST_BYTES: u32 = 32 << 20;

/// Reads a trace, whose first line is a heading.
pub(crate) fn load(path: &Path) -> Result<Vec<Request>> {
    let name = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
    let request = |(number, line)| {
        parse(line).with_context(|| {
            format!(
                "line {number} of {name} is no read or write of whole sectors\n\
                 hint: a write looks like 1,5633898,2a,512,42932745"
            )
        })
    };

    let lines = (1..).zip(text.lines()).skip(1);
    let requests: Vec<_> = lines.map(request).collect::<Result<_>>()?;
    ensure!(!requests.is_empty(), "{name} has no requests");
    Ok(requests)
}

/// The size of the smallest volume that has room for these requests.
pub(super) fn end_bytes(requests: &[Request]) -> u64 {
    let end = |request: &Request| request.offset + u64::from(request.length);
    requests.iter().map(end).max().unwrap_or(0)
}

/// Wraps a request round a volume that is smaller than the traced disk. The request keeps its place
/// within a page, unless the volume takes only whole blocks, and then it covers those that it touches.
pub(crate) fn fold(request: Request, export: Export) -> Request {
    let unit = u64::from(export.minimum_bytes);
    let start = request.offset % export.size_bytes;
    let end = (start + u64::from(request.length)).next_multiple_of(unit);
    let offset = start - start % unit;
    Request {
        offset,
        length: (end.min(export.size_bytes) - offset) as u32,
        ..request
    }
}

fn parse(line: &str) -> Option<Request> {
    let mut fields = line.split(',').skip(2);
    let command = match fields.next()? {
        "28" => Command::Read,
        "2a" => Command::Write,
        _ => return None,
    };
    let length: u32 = fields.next()?.parse().ok()?;
    let sector: u32 = fields.next()?.parse().ok()?;

    let is_whole = length.is_multiple_of(SECTOR_BYTES) && (1..=MAX_REQUEST_BYTES).contains(&length);
    is_whole.then_some(Request {
        command,
        offset: u64::from(sector) * u64::from(SECTOR_BYTES),
        length,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folded_request_lies_within_the_volume_and_on_its_blocks() {
        let folded = |line, minimum_bytes| {
            let export = Export {
                size_bytes: 1 << 20,
                minimum_bytes,
                preferred_bytes: 4096,
                can_zero: true,
            };
            let request = fold(parse(line).unwrap(), export);
            (request.offset, request.length)
        };

        assert_eq!(folded("1,1,2a,4096,2111", 512), (63 * 512, 4096));
        assert_eq!(folded("1,1,2a,4096,2111", 4096), (56 * 512, 8192));
        assert_eq!(folded("1,1,28,4096,2047", 512), (2047 * 512, 512));
    }

    #[test]
    fn a_line_is_a_read_or_a_write_of_whole_sectors() {
        let write = parse("1,5633898,2a,1024,63").unwrap();
        assert_eq!(write.command, Command::Write);
        assert_eq!(end_bytes(&[write]), 65 * 512);

        for line in [
            "",
            "1,2,35,512,0",
            "1,2,28,100,0",
            "1,2,28,0,0",
            "1,2,28,512",
        ] {
            assert!(parse(line).is_none(), "{line}");
        }
    }
}
