//! Reads a stream that anybody may have written. No length in it decides how much memory is taken.

use std::io::{self, BufReader, ErrorKind, Read, Seek};

use crate::{BANNER_1, BANNER_2, END, FROM, Header, Record, SIZE, TO, WRITE, ZERO};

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

/// Reads the records of one stream in order.
pub struct Reader<R> {
    input: BufReader<R>,
    header: Header,
    has_lengths: bool,
    /// The tag of the next record, if that has been read, and in version 2 its length.
    next: Option<(u8, Option<u64>)>,
    /// What has yet to be read of the last write's data.
    unread_bytes: u64,
}

impl<R: Read> Reader<R> {
    /// Reads the header.
    pub fn new(input: R) -> Result<Self, Error> {
        let (mut input, mut banner) = (BufReader::new(input), Vec::new());
        (input.by_ref().take(BANNER_1.len() as u64)).read_to_end(&mut banner)?;
        if !BANNER_1.starts_with(&banner) && !BANNER_2.starts_with(&banner) {
            return Err(Error::Foreign);
        }
        let mut reader = Self {
            input,
            header: Header::default(),
            has_lengths: banner == BANNER_2,
            next: None,
            unread_bytes: 0,
        };
        reader.header = reader.read_header()?;
        Ok(reader)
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
            // Streams that were joined with `cat` must not pass for applied.
            END if self.input.by_ref().bytes().next().transpose()?.is_some() => {
                return Err(Error::Malformed("more follows its last record"));
            }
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

    /// Checks all the rest of the stream, without reading the data of its writes.
    pub fn check(mut self) -> Result<(), Error>
    where
        R: Seek,
    {
        while self.next_record()?.is_some() {
            let length = i64::try_from(std::mem::take(&mut self.unread_bytes)).ok();
            // A seek fails only beyond the largest file.
            let sought = length.and_then(|length| self.input.seek_relative(length).ok());
            sought.ok_or(Error::Truncated)?;
        }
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
            io::copy(&mut self.input.by_ref().take(length), &mut io::sink())?;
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
