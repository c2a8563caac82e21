//! A stamp, which says how often a file of cells has been synced.
//!
//! ```text
//! | even stamp | odd stamp | allocation 0 | allocation 1 | ...
//! ```

use borsh::{BorshDeserialize, BorshSerialize};

use super::encoding::{read_header, write_header};
use super::keys::FrameNumber;
use crate::io::{Buffer, PAGE_BYTES};

/// What the two stamps take at the start of a file. Each has a page of its own.
pub(crate) const STAMPS_BYTES: usize = 2 * PAGE_BYTES;
const HEADER_BYTES: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    /// A random number that only this store knows.
    pub nonce: u64,
    /// The file is `cells-PAGES`.
    pub pages: u16,
    pub number: u64,
    /// Unused. Earlier builds named the first frame that was not durable.
    pub frame: FrameNumber,
}

impl Stamp {
    pub fn encode(self) -> Buffer {
        let mut page = Buffer::zeroed(PAGE_BYTES);
        write_header(&self, &mut page, HEADER_BYTES);
        page
    }

    pub fn parse(page: &[u8]) -> Option<Self> {
        read_header(page, HEADER_BYTES)
    }

    pub fn offset(self) -> u64 {
        self.number % 2 * PAGE_BYTES as u64
    }
}
