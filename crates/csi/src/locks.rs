//! One call at a time for each volume. An orchestrator that has given up on a call sends the next
//! while the first still runs.

use std::collections::HashSet;
use std::sync::Mutex;

use tonic::Status;

#[derive(Default)]
pub(crate) struct Locks(Mutex<HashSet<String>>);

pub(crate) struct Lock<'a>(&'a Locks, String);

impl Locks {
    pub(crate) fn take(&self, name: &str) -> crate::Result<Lock<'_>> {
        match self.0.lock().unwrap().insert(name.into()) {
            true => Ok(Lock(self, name.into())),
            false => Err(Status::aborted(format!(
                "an earlier call for {name} is still under way"
            ))),
        }
    }
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        self.0.0.lock().unwrap().remove(&self.1);
    }
}
