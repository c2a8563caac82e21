//! The record layer without a socket, for the fuzz target `records`.

use std::sync::Arc;

use rustls::ServerConfig;

use crate::Error;
use crate::handshake::Handshake;
use crate::record::{
    Content, HEADER_BYTES, MAX_ENCRYPTED_BYTES, Session, complete_record_len, decrypted_bytes,
};

/// The accepting end of a link. Like a link, it is of no use after an error.
pub struct AcceptingEnd {
    handshake: Option<Handshake>,
    session: Option<Session>,
    undecrypted: Vec<u8>,
    /// What it has decrypted.
    pub received: Vec<u8>,
    /// What it has to send.
    pub output: Vec<u8>,
}

impl AcceptingEnd {
    /// Begins a handshake.
    pub fn new(config: Arc<ServerConfig>) -> Self {
        Self {
            handshake: Some(Handshake::server(config)),
            session: None,
            undecrypted: Vec::new(),
            received: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Takes the next bytes of the peer's stream.
    pub fn receive(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.undecrypted.extend(bytes);
        if let Some(mut handshake) = self.handshake.take() {
            match handshake.advance(&mut self.undecrypted, &mut self.output)? {
                true => self.session = Some(handshake.finish()?.1),
                false => self.handshake = Some(handshake),
            }
        }

        while let Some(Session(_, decrypter)) = &mut self.session
            && let Some(length) = complete_record_len(&self.undecrypted)?
        {
            let mut room = vec![0xee; decrypted_bytes(length)];
            let content_bytes = decrypter.decrypt(&self.undecrypted[..length], &mut room)?;
            self.received.extend(&room[..content_bytes]);
            self.undecrypted.drain(..length);
        }
        Ok(())
    }

    /// Encrypts one record, in either of the two ways. The handshake must be over.
    pub fn send(&mut self, bytes: &[u8], is_in_place: bool) -> Result<(), Error> {
        let Session(encrypter, _) = self.session.as_mut().expect("the handshake is over");
        let mut room = vec![0xee; MAX_ENCRYPTED_BYTES];
        let content = if is_in_place {
            room[HEADER_BYTES..][..bytes.len()].copy_from_slice(bytes);
            Content::InPlace(bytes.len())
        } else {
            Content::From(bytes)
        };
        let written = encrypter.encrypt(content, &mut room)?;
        self.output.extend(&room[..written]);
        Ok(())
    }
}
