//! Passes what each frame says of its sender's release to the parts that go by it.

use std::time::Instant;

use stonework_control::{FIRST_FORMAT, Greeting, Speaker};
use stonework_map::PublicKey;

use super::Manager;
use crate::long_polls::Link;
use crate::registry::Principal;
use crate::releases::LaterFormat;

impl Manager {
    /// What precedes each of the manager's responses.
    pub fn greeting(&self) -> &Greeting {
        self.releases.greeting()
    }

    /// Takes the sender of a frame, before its request. Returns the format in which to answer. Without one, the
    /// request must not be handled.
    pub fn handle_sender(
        &mut self,
        link: Link,
        key: PublicKey,
        (speaker, greeting): (Speaker, Option<&Greeting>),
        now: Instant,
    ) -> Result<Option<u8>, LaterFormat> {
        self.liveness.set_time(now);
        let Self {
            registry, releases, ..
        } = self;
        greeting.map_or(Ok(()), |it| releases.relearn(registry, it))?;

        let switched_to = greeting.map_or(FIRST_FORMAT, Greeting::switched_to);
        let format = releases.handle_frame(registry, (link, key), (speaker, switched_to), now);
        if let Some(&Principal::Server(server)) = registry.principal(&key)
            && format.is_none()
        {
            self.liveness.note_mismatch(server);
        }
        Ok(format)
    }
}
