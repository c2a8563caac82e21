//! Lets a fuzzer alter the bytes of what liars send. A message that no longer decodes goes as it was.

use borsh::{BorshDeserialize, BorshSerialize};

type Patch = Box<dyn FnMut(&mut [u8])>;

pub(crate) struct Tamper(pub Patch);

impl Tamper {
    pub fn alter<T: BorshSerialize + BorshDeserialize>(&mut self, message: &mut T) {
        let mut bytes = borsh::to_vec(message).expect("writing to memory cannot fail");
        (self.0)(&mut bytes);
        if let Ok(altered) = T::deserialize(&mut &bytes[..]) {
            *message = altered;
        }
    }
}
