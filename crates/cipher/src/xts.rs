//! AWS-LC's AES-256-XTS, for which `aws-lc-rs` has no safe interface.

use std::ptr::{self, NonNull};

use aws_lc_sys::{
    EVP_CIPHER_CTX, EVP_CIPHER_CTX_free, EVP_CIPHER_CTX_new, EVP_Cipher, EVP_CipherInit_ex,
    EVP_aes_256_xts,
};

/// The numbers are AWS-LC's.
#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Decrypt = 0,
    Encrypt = 1,
}

/// Tells AWS-LC to keep the direction.
const SAME_DIRECTION: i32 = -1;

/// An expanded key, for data units of one size.
pub(crate) struct Xts {
    context: NonNull<EVP_CIPHER_CTX>,
    unit_bytes: usize,
}

// SAFETY: The context is plain memory, which only its one owner uses, through `&mut self`.
unsafe impl Send for Xts {}

impl Xts {
    pub fn new(key: &[u8; 64], unit_bytes: usize, direction: Direction) -> Self {
        aws_lc_rs::init();
        // SAFETY: The call takes no arguments, and its result is checked.
        let context = NonNull::new(unsafe { EVP_CIPHER_CTX_new() }).expect("there is memory");

        // SAFETY: The context is live, and the key has the 64 bytes that this cipher reads. The engine
        // and the tweak may be null.
        let status = unsafe {
            EVP_CipherInit_ex(
                context.as_ptr(),
                EVP_aes_256_xts(),
                ptr::null_mut(),
                key.as_ptr(),
                ptr::null(),
                direction as i32,
            )
        };
        assert_eq!(status, 1, "the halves of a derived key differ");
        Self {
            context,
            unit_bytes,
        }
    }

    /// The tweaks of the input's data units count up from `first_unit`.
    pub fn apply(&mut self, first_unit: u64, input: &[u8]) -> Vec<u8> {
        let mut output = Vec::with_capacity(input.len());
        self.append(first_unit, input, &mut output);
        output
    }

    /// The same, onto the end of `output`.
    pub fn append(&mut self, first_unit: u64, input: &[u8], output: &mut Vec<u8>) {
        assert!(input.len().is_multiple_of(self.unit_bytes));
        let context = self.context.as_ptr();
        output.reserve(input.len());

        let targets = output.spare_capacity_mut().chunks_mut(self.unit_bytes);
        let units = input.chunks(self.unit_bytes).zip(targets);
        for (number, (unit, target)) in (u128::from(first_unit)..).zip(units) {
            let tweak = number.to_le_bytes();
            // SAFETY: The context is live and keyed, and the tweak has the 16 bytes that the first call
            // reads. The second reads `unit`, and writes as many bytes to `target`, which is as long.
            let is_done = unsafe {
                let (cipher, engine, key) = (ptr::null(), ptr::null_mut(), ptr::null());
                EVP_CipherInit_ex(context, cipher, engine, key, tweak.as_ptr(), SAME_DIRECTION) == 1
                    && EVP_Cipher(
                        context,
                        target.as_mut_ptr().cast(),
                        unit.as_ptr(),
                        unit.len(),
                    ) == 1
            };
            assert!(is_done, "XTS takes a data unit of this size");
        }

        // SAFETY: The loop has written that many bytes.
        unsafe { output.set_len(output.len() + input.len()) };
    }
}

impl Drop for Xts {
    fn drop(&mut self) {
        // SAFETY: The context is live, and is not used again. AWS-LC clears the expanded key.
        unsafe { EVP_CIPHER_CTX_free(self.context.as_ptr()) }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};

    use super::*;

    /// XTS as IEEE 1619 defines it, on the bare block cipher.
    fn encrypt_slowly(key: &[u8; 64], number: u64, unit: &[u8]) -> Vec<u8> {
        let aes = |key: &[u8], value: u128| {
            let key = EncryptingKey::ecb(UnboundCipherKey::new(&AES_256, key).unwrap()).unwrap();
            let mut bytes = value.to_le_bytes();
            key.encrypt(&mut bytes).unwrap();
            u128::from_le_bytes(bytes)
        };
        let mut mask = aes(&key[32..], number.into());
        let encrypt = |&piece: &[u8; 16]| {
            let encrypted = aes(&key[..32], u128::from_le_bytes(piece) ^ mask) ^ mask;
            mask = mask << 1 ^ (0x87 * (mask >> 127));
            encrypted.to_le_bytes()
        };
        unit.as_chunks().0.iter().flat_map(encrypt).collect()
    }

    #[test]
    fn it_gives_the_answer_of_ieee_1619_vector_10() {
        let key: [u8; 64] = hex::FromHex::from_hex(
            "2718281828459045235360287471352662497757247093699959574966967627\
             3141592653589793238462643383279502884197169399375105820974944592",
        )
        .unwrap();
        let plain = Vec::from_iter((0..512).map(|at| at as u8));

        let encrypted = Xts::new(&key, 512, Direction::Encrypt).apply(0xff, &plain);
        assert_eq!(
            hex::encode(&encrypted[..32]),
            "1c3b3a102f770386e4836c99e370cf9bea00803f5e482357a4ae12d414a3e63b"
        );
        assert_eq!(
            hex::encode(&encrypted[496..]),
            "c4f36ffda9fcea70b9c6e693e148c151"
        );
        let decrypted = Xts::new(&key, 512, Direction::Decrypt).apply(0xff, &encrypted);
        assert_eq!(decrypted, plain);
    }

    #[test]
    fn each_unit_of_a_run_is_encrypted_as_the_standard_says() {
        let mut random = blake3::Hasher::new().finalize_xof();
        for (unit_bytes, first) in [(512, 0), (512, (1 << 44) - 2), (4096, u32::MAX.into())] {
            let (mut key, mut plain) = ([0; 64], vec![0; 3 * unit_bytes]);
            random.fill(&mut key);
            random.fill(&mut plain);
            let units = (first..).zip(plain.chunks(unit_bytes));
            let expected = units.flat_map(|(number, unit)| encrypt_slowly(&key, number, unit));

            let encrypted = Xts::new(&key, unit_bytes, Direction::Encrypt).apply(first, &plain);
            assert_eq!(encrypted, Vec::from_iter(expected));
            let mut decryptor = Xts::new(&key, unit_bytes, Direction::Decrypt);
            assert_eq!(decryptor.apply(first, &encrypted), plain);
            assert_eq!(decryptor.apply(first, &[]), []);
        }
    }
}
