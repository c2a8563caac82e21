//! The requests in progress: how each is split into subrequests, and how their results add up to
//! its reply.
//!
//! **Problem.** A request names any range of bytes, but a call on the protocol covers one run of
//! whole blocks.
//!
//! **Rule.** A read becomes one subrequest for each run. So does a write, which also needs a
//! read-modify-write for each end that covers only part of a block. A trim and a status do not know
//! their subrequests in advance, and get them step by step from a [`Search`].
//!
//! **Invariant.** Unless its attachment ends, a request ends only after all its subrequests have,
//! even if one of them has failed.

use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use stonework_map::{GroupId, Volume, VolumeId};
use stonework_protocol::{BlockSet, Run};

use super::layout::{bytes_of, edges, overlap, runs, within};
use super::merging::{Remainder, StartedMerge};
use super::partial_write::PartialWrite;
use super::request::{CheckedRequest, Data, Error, Reply, Request, RequestId, RequestIds};
use super::search::{Search, SearchPurpose, Step};
use super::subrequest::{Action, RunRead};

/// What a subrequest that has succeeded contributes to its request.
pub(super) enum Output {
    Nothing,
    Read {
        part: usize,
        data: Bytes,
        rounds: u32,
    },
    /// A scan of `group` was to go on to the extent `until`, and stopped at `reached`.
    Scanned {
        group: GroupId,
        extents: Vec<u32>,
        reached: u32,
        until: u32,
    },
    Probed {
        run: Run,
        in_use: Box<BlockSet>,
    },
}

struct ActiveRequest {
    volume: VolumeId,
    ids: RequestIds,
    /// How many of its subrequests have not ended.
    subrequests: usize,
    /// The first error of any subrequest, other than a lack of room.
    error: Option<Error>,
    /// Some subrequest has found no room. A trim goes on all the same, since the rest of it may be
    /// what makes room.
    was_refused: bool,
    /// The driver wants no refused subrequest to be tried again.
    has_stopped_waiting: bool,
    reply: PartialReply,
}

enum PartialReply {
    Read { data: Data, rounds: u32 },
    Write,
    MergedWrite(Box<StartedMerge>),
    Trim(Box<Search>),
    Status(Box<Search>),
}

/// What follows once all the subrequests of a request have ended.
pub(super) enum Ending {
    Reply(RequestIds, Result<Reply, Error>),
    /// Some part of a merged write found no room. Each of its requests is to be given to
    /// [`ActiveRequests::insert_remainder`].
    Parted(Vec<(RequestId, Remainder)>),
}

/// One thread's requests in progress. Merged writes go by the first of their ids.
#[derive(Default)]
pub(super) struct ActiveRequests(FxHashMap<RequestId, ActiveRequest>);

impl ActiveRequests {
    /// Takes a request on, and returns the actions of its first subrequests, in runs of at most
    /// `run_bytes`. [`ActiveRequests::handle_subrequest_ended`] must follow for each.
    pub fn insert(
        &mut self,
        checked: CheckedRequest,
        volume: &Volume,
        run_bytes: u64,
    ) -> SmallVec<[Action; 1]> {
        let CheckedRequest {
            ids,
            request,
            bytes,
            merged_lengths,
        } = checked;
        let id = ids[0];

        let mut actions = SmallVec::new();
        let reply = match request {
            Request::Read { .. } => {
                for (part, run) in runs(volume, bytes.clone(), run_bytes).enumerate() {
                    let covered = bytes_of(volume, run);
                    actions.push(Action::Read(RunRead {
                        run,
                        part,
                        wanted: within(overlap(&covered, &bytes), covered.start),
                        rounds: 0,
                    }));
                }
                let data = Data(smallvec![Bytes::new(); actions.len()]);
                PartialReply::Read { data, rounds: 0 }
            }
            Request::Write { offset, data } => {
                actions.extend(write_actions(id, volume, offset, &data, run_bytes));
                if merged_lengths.is_empty() {
                    PartialReply::Write
                } else {
                    let merge = StartedMerge::new(offset, data, merged_lengths);
                    PartialReply::MergedWrite(Box::new(merge))
                }
            }
            Request::Trim { .. } => {
                let [head, whole, tail] = edges(volume, bytes);
                let partial = [head, tail].into_iter().filter(|edge| !edge.is_empty());
                actions.extend(partial.map(|edge| read_modify_write(id, volume, edge, None)));
                PartialReply::Trim(Box::new(Search::new(SearchPurpose::Trim, volume, whole)))
            }
            Request::Status { .. } => {
                PartialReply::Status(Box::new(Search::new(SearchPurpose::Status, volume, bytes)))
            }
        };

        self.add(ids, volume, actions.len(), reply);
        actions
    }

    /// The same for what is left of a write that had been merged.
    pub fn insert_remainder(
        &mut self,
        id: RequestId,
        remainder: &Remainder,
        volume: &Volume,
        run_bytes: u64,
    ) -> SmallVec<[Action; 1]> {
        let actions: SmallVec<_> = remainder
            .iter()
            .flat_map(|(offset, data)| write_actions(id, volume, *offset, data, run_bytes))
            .collect();
        self.add(smallvec![id], volume, actions.len(), PartialReply::Write);
        actions
    }

    fn add(&mut self, ids: RequestIds, volume: &Volume, subrequests: usize, reply: PartialReply) {
        let id = ids[0];
        let active = ActiveRequest {
            volume: volume.id,
            ids,
            subrequests,
            error: None,
            was_refused: false,
            has_stopped_waiting: false,
            reply,
        };
        let earlier = self.0.insert(id, active);
        assert!(earlier.is_none(), "a request was started twice");
    }

    /// Whether a refused subrequest may be tried again for this request. A merged write is parted
    /// instead. A long trim waits only once, since its later steps may make room.
    pub fn may_wait_for_room(&self, id: RequestId) -> bool {
        let request = &self.0[&id];
        let is_merged = request.ids.len() > 1;
        let is_refused_trim = request.was_refused && matches!(request.reply, PartialReply::Trim(_));
        !(is_merged || is_refused_trim || request.has_stopped_waiting)
    }

    /// The request may have ended since the driver heard that it waits.
    pub fn stop_waiting_for_room(&mut self, id: RequestId) {
        if let Some(request) = self.0.get_mut(&id) {
            request.has_stopped_waiting = true;
        }
    }

    /// Takes the result of a subrequest that has found no room for these bytes of the volume.
    pub fn handle_subrequest_refused(&mut self, id: RequestId, bytes: Range<u64>) {
        let request = self.get(id);
        request.subrequests -= 1;
        match &mut request.reply {
            PartialReply::MergedWrite(merge) => merge.handle_refusal(bytes),
            _ => request.was_refused = true,
        }
    }

    pub fn handle_subrequest_ended(
        &mut self,
        id: RequestId,
        volume: &Volume,
        result: Result<Output, Error>,
    ) {
        let request = self.get(id);
        request.subrequests -= 1;

        match (result, &mut request.reply) {
            (Err(error), _) => request.error = request.error.or(Some(error)),
            (Ok(Output::Nothing), _) => {}
            (
                Ok(Output::Read { part, data, rounds }),
                PartialReply::Read {
                    data: parts,
                    rounds: slowest,
                },
            ) => {
                // A slice keeps its whole blocks in memory, and the other parts may wait for long.
                let is_short =
                    data.len() < 2 * volume.block_len() && data.len() != volume.block_len();
                parts.0[part] = if is_short && request.subrequests > 0 {
                    Bytes::copy_from_slice(&data)
                } else {
                    data
                };
                *slowest = rounds.max(*slowest);
            }
            (
                Ok(Output::Scanned {
                    group,
                    extents,
                    reached,
                    until,
                }),
                PartialReply::Trim(search) | PartialReply::Status(search),
            ) => search.handle_scan(volume, group, extents, reached, until),
            (
                Ok(Output::Probed { run, in_use }),
                PartialReply::Trim(search) | PartialReply::Status(search),
            ) => search.handle_probe(volume, run, &in_use),
            _ => unreachable!("a subrequest's output does not fit its request"),
        }
    }

    /// The subrequest that has ended was a step of the request's search.
    pub fn handle_step_ended(&mut self, id: RequestId) {
        let search = self.get(id).search();
        search.expect("a step has a search").handle_step_ended();
    }

    /// The next step of a trim or a status that may start now, and whether the step counts against
    /// the volume's rate limits. The step is one more subrequest.
    pub fn poll_step(&mut self, id: RequestId, volume: &Volume) -> Option<(Step, bool)> {
        let request = self.get(id);
        if request.error.is_some() {
            return None;
        }

        let step = request.search()?.poll_step(volume)?;
        request.subrequests += 1;
        Some(step)
    }

    /// Removes the request, if all its subrequests have ended.
    pub fn take_if_ended(&mut self, id: RequestId) -> Option<Ending> {
        let request = match self.0.entry(id) {
            Entry::Occupied(entry) if entry.get().subrequests == 0 => entry.remove(),
            _ => return None,
        };
        let result = match (request.error, request.reply) {
            (Some(error), _) => Err(error),
            (None, _) if request.was_refused => Err(Error::Full),
            (None, PartialReply::MergedWrite(merge)) => match merge.remainders() {
                Some(parts) => {
                    return Some(Ending::Parted(request.ids.into_iter().zip(parts).collect()));
                }
                None => Ok(Reply::Done),
            },
            (None, PartialReply::Read { data, rounds }) => Ok(Reply::Read { data, rounds }),
            (None, PartialReply::Write | PartialReply::Trim(_)) => Ok(Reply::Done),
            (None, PartialReply::Status(search)) => Ok(Reply::Status(search.into_spans())),
        };
        Some(Ending::Reply(request.ids, result))
    }

    /// Abandons the requests of a volume, and returns their ids.
    pub fn remove_volume(&mut self, volume: VolumeId) -> Vec<RequestId> {
        self.0
            .extract_if(|_, request| request.volume == volume)
            .flat_map(|(_, request)| request.ids)
            .collect()
    }

    fn get(&mut self, id: RequestId) -> &mut ActiveRequest {
        let request = self.0.get_mut(&id);
        request.expect("a request outlasts its subrequests")
    }
}

impl ActiveRequest {
    fn search(&mut self) -> Option<&mut Search> {
        match &mut self.reply {
            PartialReply::Trim(search) | PartialReply::Status(search) => Some(search),
            PartialReply::Read { .. } | PartialReply::Write | PartialReply::MergedWrite(_) => None,
        }
    }
}

fn write_actions(
    id: RequestId,
    volume: &Volume,
    offset: u64,
    data: &Bytes,
    run_bytes: u64,
) -> impl Iterator<Item = Action> {
    let [head, whole, tail] = edges(volume, offset..offset + data.len() as u64);
    let partial = [head, tail].into_iter().filter(|edge| !edge.is_empty());
    let partial = partial.map(move |edge| {
        let data = data.slice(within(edge.clone(), offset));
        read_modify_write(id, volume, edge, Some(data))
    });
    partial.chain(
        runs(volume, whole, run_bytes).map(move |run| Action::Write {
            run,
            data: data.slice(within(bytes_of(volume, run), offset)),
            superseded: Vec::new(),
        }),
    )
}

/// The action that changes `edge`, which lies within one block, to `data` or else to zeros.
fn read_modify_write(
    request: RequestId,
    volume: &Volume,
    edge: Range<u64>,
    data: Option<Bytes>,
) -> Action {
    let block = volume.block_at(edge.start);
    let block_start = edge.start - edge.start % u64::from(volume.block_bytes);
    let partial_write = PartialWrite {
        request,
        bytes: within(edge, block_start),
        data,
    };
    Action::read_modify_write(block, partial_write)
}

#[cfg(test)]
mod tests {
    use stonework_map::{Access, EXTENT_BYTES};

    use super::*;
    use crate::disk::fixtures::credentials;

    #[test]
    fn a_trim_goes_on_past_a_refusal_and_reports_it_at_the_end() {
        let volume = credentials(Access::Exclusive).volume;
        let trim = Request::Trim {
            offset: 1,
            length: EXTENT_BYTES - 1,
        };
        let checked = CheckedRequest::new(1, trim, &volume, Access::Exclusive).unwrap();
        let mut requests = ActiveRequests::default();
        assert_eq!(requests.insert(checked, &volume, EXTENT_BYTES).len(), 1);

        requests.handle_subrequest_refused(1, 0..4096);
        assert!(matches!(
            requests.poll_step(1, &volume),
            Some((Step::Probe(_), _))
        ));
        requests.handle_step_ended(1);
        requests.handle_subrequest_ended(1, &volume, Ok(Output::Nothing));
        assert!(matches!(
            requests.take_if_ended(1),
            Some(Ending::Reply(_, Err(Error::Full)))
        ));
    }
}
