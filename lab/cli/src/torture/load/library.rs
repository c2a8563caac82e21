//! A recorded client that calls through the client library, one call at a time.
//!
//! The library retries by itself, so an error ends the client and is reported as an incident. The one exception is a
//! sharer's write of several sectors, whose outcome the library may be unable to learn, unless the disks are meant to fill.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use stonework_client::{Error, Reply, Request, Volume};
use stonework_lab_harness::nbd::{Command, Export};
use stonework_lab_history::SECTOR_BYTES;

use super::schedule::Schedule;
use super::{Call, Caller, IncidentKind, Plan, SessionState};

const MAX_WAIT: Duration = Duration::from_millis(100);

pub(super) fn run(
    mut caller: Caller,
    state: &SessionState,
    volume: &Volume,
    plan: Plan,
) -> Result<()> {
    let block_bytes = volume.block_bytes();
    let export = Export {
        size_bytes: volume.size_bytes(),
        preferred_bytes: block_bytes,
        minimum_bytes: SECTOR_BYTES as u32,
        can_zero: true,
    };
    let mut schedule = Schedule::new(plan);
    caller.connected(block_bytes);
    while let Some(request) = schedule.next(export).filter(|_| !state.stop.load(Relaxed)) {
        std::thread::sleep(schedule.pause());
        if request.command == Command::Flush {
            continue;
        }
        let call = caller.begin(request);
        let mut pending = volume.start(caller.library_request(call));
        let result = loop {
            match pending.wait_for(MAX_WAIT) {
                Ok(result) => break result,
                Err(_) if state.abandon.load(Relaxed) => {
                    caller.gave_up(call);
                    return Ok(());
                }
                Err(still) => pending = still,
            }
        };
        let may_be_in_doubt =
            request.command != Command::Read && request.length as usize > SECTOR_BYTES;
        if may_be_in_doubt && result == Err(Error::InDoubt) {
            caller.gave_up(call);
        } else if result == Err(Error::Full) && caller.may_be_refused() {
            caller.refused(call)?;
            continue;
        } else if !caller.library_ended(call, result)? {
            break;
        }
        state.served_through_ns.store(call.invoked_ns, Relaxed);
    }
    Ok(())
}

impl Caller {
    pub(crate) fn library_request(&self, call: Call) -> Request {
        let offset = call.request.offset;
        let length = u64::from(call.request.length);
        match call.request.command {
            Command::Write => {
                let mut data = vec![0; length as usize];
                self.fill(call, &mut data);
                Request::Write {
                    offset,
                    data: data.into(),
                }
            }
            Command::Trim | Command::WriteZeroes => Request::Trim { offset, length },
            Command::Read | Command::Flush => Request::Read { offset, length },
        }
    }

    /// Records the end of a call, and tells whether it succeeded.
    pub(crate) fn library_ended(
        &mut self,
        call: Call,
        result: Result<Reply, Error>,
    ) -> Result<bool> {
        let is_read = call.request.command == Command::Read;
        let problem = match result {
            Ok(Reply::Read { data, .. }) if is_read => match data.into_bytes() {
                data if data.len() == call.request.length as usize => {
                    return self.succeeded(call, &data).map(|()| true);
                }
                data => format!("returned {} bytes", data.len()),
            },
            Ok(Reply::Done) if !is_read => return self.succeeded(call, &[]).map(|()| true),
            Ok(_) => "got the reply of another kind of call".into(),
            Err(error) => format!("failed: {error}"),
        };
        self.gave_up(call);
        self.note(IncidentKind::Failed(format!(
            "{:?} {problem}",
            call.request
        )));
        Ok(false)
    }
}
