//! Reads a stream that anybody may have written. No length in it decides how much memory is taken.

use std::io::{self, BufReader, ErrorKind, Read};

use crate::{
    BANNER_1, BANNER_2, DIFFERENCES_BANNER, END, END_OF_SETTINGS, FROM, Header, IMAGE_BANNER,
    Origin, PROTECTION, Record, SIZE, TO, TRAILER_BANNER, WRITE, ZERO,
};

/// The hash is much faster on long pieces.
const BUFFER_BYTES: usize = 64 << 10;

const MAX_NAME_BYTES: u32 = 4096;

/// Why a stream cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The stream does not begin with a banner.
    #[error(
        "it is not a difference in the format `rbd diff v1` or `v2`\n\
         hint: unpack it if it is compressed; a raw image is no difference"
    )]
    Foreign,
    /// The stream is a whole image, where a difference is wanted.
    #[error(
        "it is a whole image from `rbd export`, and no difference\n\
         hint: use `stonework volume import`"
    )]
    Image,
    /// The stream ends before its last record.
    #[error("it is cut short\nhint: copy it again, or check the command that feeds the pipe")]
    Truncated,
    /// The stream breaks the format in this way.
    #[error("it is damaged: {0}\nhint: export it again")]
    Malformed(&'static str),
    /// The input has failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof => Self::Truncated,
            _ => Self::Io(error),
        }
    }
}

/// An input, and the hash of what has been taken from it.
struct Hashed<R> {
    input: BufReader<R>,
    hasher: blake3::Hasher,
}

impl<R: Read> Read for Hashed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

/// Reads the records of one difference in order, or those of all the differences of an image.
pub struct Reader<R> {
    input: Hashed<R>,
    header: Header,
    has_lengths: bool,
    /// The tag of the next record, if that has been read, and in version 2 its length.
    next: Option<(u8, Option<u64>)>,
    /// What has yet to be read of the last write's data.
    unread_bytes: u64,
    /// How many differences follow this one.
    later_differences: u64,
    origin: Option<Origin>,
}

impl<R: Read> Reader<R> {
    /// Reads the header of a difference.
    pub fn new(input: R) -> Result<Self, Error> {
        let mut reader = Self::before(input);
        reader.begin_difference()?;
        Ok(reader)
    }

    /// Reads the settings of an image, and the header of its first difference. It has one for each
    /// snapshot, and one that leads to what the disk holds now.
    pub fn of_image(input: R) -> Result<Self, Error> {
        let mut reader = Self::before(input);
        reader.expect(IMAGE_BANNER, "it does not begin like an image")?;
        while reader.read_array()? != [END_OF_SETTINGS] {
            let length = reader.read_u64()?;
            reader.skip(length)?;
        }
        reader.expect(DIFFERENCES_BANNER, "no data follows its settings")?;
        reader.later_differences = reader.read_u64()?;
        match reader.next_difference()? {
            true => Ok(reader),
            false => Err(Error::Malformed("it holds no disk")),
        }
    }

    fn before(input: R) -> Self {
        Self {
            input: Hashed {
                input: BufReader::with_capacity(BUFFER_BYTES, input),
                hasher: blake3::Hasher::new(),
            },
            header: Header::default(),
            has_lengths: false,
            next: None,
            unread_bytes: 0,
            later_differences: 0,
            origin: None,
        }
    }

    /// Goes on to an image's next difference, if there is one. Call it after the last change.
    pub fn next_difference(&mut self) -> Result<bool, Error> {
        if self.is_last_difference() {
            return Ok(false);
        }
        self.later_differences -= 1;
        let reached = self.header.to.take();
        self.begin_difference().map_err(|error| match error {
            Error::Foreign | Error::Image => Error::Malformed("a difference is missing"),
            error => error,
        })?;
        match self.header.from == reached {
            true => Ok(true),
            false => Err(Error::Malformed("its differences do not form a chain")),
        }
    }

    /// Whether the header is that of the last difference, and so has the disk's final size.
    pub fn is_last_difference(&self) -> bool {
        self.later_differences == 0
    }

    /// What the trailer says, once the stream has ended and has matched its checksum.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// What the stream says before its changes.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The next change, which lies within the header's size, or `None` at the stream's proper end. All
    /// the data of a write must be taken before the next call.
    pub fn next_record(&mut self) -> Result<Option<Record>, Error> {
        assert_eq!(self.unread_bytes, 0);
        let (tag, declared) = self.next.take().map_or_else(|| self.read_tag(), Ok)?;
        match tag {
            WRITE | ZERO => {}
            END if self.is_last_difference() => return self.read_trailer().map(|()| None),
            END => return Ok(None),
            _ => return Err(Error::Malformed("a name or a size follows its data")),
        }

        let (offset, length) = (self.read_u64()?, self.read_u64()?);
        let end = offset
            .checked_add(length)
            .filter(|&end| end <= self.header.size_bytes);
        let bytes = offset..end.ok_or(Error::Malformed("a change lies beyond its size"))?;
        let data_bytes = if tag == WRITE { length } else { 0 };
        check_length(declared, data_bytes.saturating_add(16))?;
        self.unread_bytes = data_bytes;
        Ok(Some(if tag == WRITE {
            Record::Write(bytes)
        } else {
            Record::Zero(bytes)
        }))
    }

    /// The next bytes of the last write's data, which must have so many left.
    pub fn read_data(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        assert!(length as u64 <= self.unread_bytes);
        let mut data = vec![0; length];
        self.input.read_exact(&mut data)?;
        self.unread_bytes -= length as u64;
        Ok(data)
    }

    /// Reads all the rest of the stream, and so checks it.
    pub fn check(&mut self) -> Result<(), Error> {
        loop {
            while self.next_record()?.is_some() {
                let length = std::mem::take(&mut self.unread_bytes);
                self.skip(length)?;
            }
            if !self.next_difference()? {
                return Ok(());
            }
        }
    }

    fn begin_difference(&mut self) -> Result<(), Error> {
        let banner = self.read_up_to(BANNER_1.len())?;
        if !BANNER_1.starts_with(&banner) && !BANNER_2.starts_with(&banner) {
            return Err(match IMAGE_BANNER.starts_with(&banner) {
                true => Error::Image,
                false => Error::Foreign,
            });
        }
        self.has_lengths = banner == BANNER_2;
        self.header = self.read_header()?;
        Ok(())
    }

    fn read_trailer(&mut self) -> Result<(), Error> {
        // Streams that were joined with `cat` must not pass for applied.
        const MORE: Error = Error::Malformed("more follows its last record");
        match self.read_up_to(TRAILER_BANNER.len())? {
            banner if banner.is_empty() => return Ok(()),
            banner if !TRAILER_BANNER.starts_with(&banner) => return Err(MORE),
            _ => {}
        }
        let unless_zeros = |field: [u8; 32]| (field != [0; 32]).then_some(field);
        let origin = Origin {
            from: unless_zeros(self.read_array()?),
            from_contents: unless_zeros(self.read_array()?),
            to: self.read_array()?,
        };
        let checksum = self.input.hasher.finalize();
        if checksum != self.read_array::<32>()? || self.read_array()? != *b"\n" {
            return Err(Error::Malformed("it does not match its checksum"));
        }
        if !self.read_up_to(1)?.is_empty() {
            return Err(MORE);
        }
        self.origin = Some(origin);
        Ok(())
    }

    fn read_header(&mut self) -> Result<Header, Error> {
        let (mut from, mut to, mut size_bytes) = (None, None, None);
        while self.next.is_none() {
            let (tag, declared) = self.read_tag()?;
            let is_repeated = match tag {
                FROM => from.replace(self.read_name(declared)?).is_some(),
                TO => to.replace(self.read_name(declared)?).is_some(),
                SIZE => {
                    check_length(declared, 8)?;
                    size_bytes.replace(self.read_u64()?).is_some()
                }
                _ => self.next.replace((tag, declared)).is_some(),
            };
            if is_repeated {
                return Err(Error::Malformed("it gives a name or a size twice"));
            }
        }
        let size_bytes = size_bytes.ok_or(Error::Malformed("it gives no size"))?;
        Ok(Header {
            from,
            to,
            size_bytes,
        })
    }

    /// The next tag that is known, and in version 2 the length of the rest of its record.
    fn read_tag(&mut self) -> Result<(u8, Option<u64>), Error> {
        loop {
            let [tag] = self.read_array()?;
            let declared = (self.has_lengths && tag != END)
                .then(|| self.read_u64())
                .transpose()?;
            if matches!(tag, FROM | TO | SIZE | WRITE | ZERO | END) {
                return Ok((tag, declared));
            }
            let length = declared.ok_or(Error::Malformed("a record is of an unknown kind"))?;
            // Ceph 16 declares eight bytes for this record, and writes one.
            self.skip(if tag == PROTECTION { 1 } else { length })?;
        }
    }

    fn read_name(&mut self, declared: Option<u64>) -> Result<String, Error> {
        let length = u32::from_le_bytes(self.read_array()?);
        check_length(declared, 4 + u64::from(length))?;
        if length > MAX_NAME_BYTES {
            return Err(Error::Malformed("a snapshot's name is too long"));
        }
        let mut name = vec![0; length as usize];
        self.input.read_exact(&mut name)?;
        let name = String::from_utf8(name)
            .ok()
            .filter(|it| !it.contains(char::is_control));
        name.ok_or(Error::Malformed("a snapshot's name is not text"))
    }

    fn expect(&mut self, banner: &[u8], otherwise: &'static str) -> Result<(), Error> {
        match self.read_up_to(banner.len())? {
            found if found == banner => Ok(()),
            found if banner.starts_with(&found) => Err(Error::Truncated),
            _ => Err(Error::Malformed(otherwise)),
        }
    }

    fn skip(&mut self, length: u64) -> Result<(), Error> {
        let capacity = length.min(BUFFER_BYTES as u64) as usize;
        let mut rest = BufReader::with_capacity(capacity, self.input.by_ref().take(length));
        match io::copy(&mut rest, &mut io::sink())? == length {
            true => Ok(()),
            false => Err(Error::Truncated),
        }
    }

    fn read_up_to(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        (self.input.by_ref().take(length as u64)).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn read_u64(&mut self) -> Result<u64, Error> {
        self.read_array().map(u64::from_le_bytes)
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let mut bytes = [0; N];
        self.input.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

fn check_length(declared: Option<u64>, length: u64) -> Result<(), Error> {
    match declared.is_none_or(|declared| declared == length) {
        true => Ok(()),
        false => Err(Error::Malformed("a record has the wrong length")),
    }
}
