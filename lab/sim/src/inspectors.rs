//! The clients that read snapshots, with no other right than a snapshot's grant.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use stonework_lab_history::Value;
use stonework_map::{Access, AttachmentId, BLOCK_BYTES, Credentials, PinId};
use stonework_segment::{Peers, Segments};
use stonework_task::Session;
use stonework_volume::{self as volume, Error, Handle, Reply, Request, Resources};
use stonework_wire::Priority;

use crate::attachments::Kind;
use crate::history::{INVALID, SECTORS_IN_BLOCK, values};
use crate::hosts::{Host, spawn_counted};
use crate::world::Role;
use crate::{Judge, Verdict, World};

/// Runs of blocks, each with the values of its sectors.
type Contents = Vec<(Range<u64>, Vec<Value>)>;

impl World {
    /// Begins to read a snapshot, which may fail only once its attachment has ended.
    pub fn inspect(&mut self, id: PinId) -> Option<()> {
        let (attachment, credentials) = self.attach_snapshot(id)?;
        let (key, attachments) = (self.attachment(attachment).key, self.attachments.clone());
        let pinned_blocks = credentials.volume.snapshot(id)?.size_bytes / BLOCK_BYTES as u64;
        let (judge, setup, runs) = (
            self.judge.clone(),
            self.setup,
            self.blocks_of_interest(u64::MAX),
        );
        let runs = {
            let snapshots = &mut self.judge.borrow_mut().snapshots;
            let snapshot = snapshots.get_mut(&id).expect("the pin was asked for");
            snapshot.runs.get_or_insert(runs).clone()
        };

        self.start_node(key.public(), Some(attachment), |driver| {
            let (host, resources) = (
                Host::default(),
                Resources::new(driver.context(), setup.memory_bytes),
            );
            let role = volume::Role::Snapshot(id);
            let handle = Handle::start(&resources, setup.tuning, key, role, credentials);
            spawn_counted(driver.context(), &host.pending, async move {
                let read_run = async |run: Range<u64>| {
                    let mut all = read(
                        &handle,
                        run.start.min(pinned_blocks)..run.end.min(pinned_blocks),
                    )
                    .await?;
                    all.resize(
                        ((run.end - run.start) * SECTORS_IN_BLOCK) as usize,
                        Value::Zeros,
                    );
                    Ok((run, all))
                };
                let outcome = try_join_all(runs.into_iter().map(read_run)).await;
                let has_ended = attachments.borrow().get(attachment).has_been_missing;
                if !(has_ended && outcome == Err(Error::Fenced)) {
                    judge_inspection(&mut judge.borrow_mut(), id, outcome);
                }
            });
            Role::Host(host)
        });
        Some(())
    }

    /// An inspector tries to read the segments that were written after its snapshot, which must fail.
    pub fn pry(&mut self, id: PinId) -> Option<()> {
        let (attachment, credentials) = self.attach_snapshot(id)?;
        let (key, judge) = (self.attachment(attachment).key, self.judge.clone());
        let mark = credentials.volume.snapshot(id)?.view.mark;
        let mut later = judge.borrow().segments.clone();
        later.retain(|it| it.line.segment.mark > mark);
        assert!(!later.is_empty());

        self.start_node(key.public(), Some(attachment), |driver| {
            let (host, context) = (Host::default(), driver.context().clone());
            let segments =
                Segments::new(&Session::new(&context, credentials), &Peers::new(&context));
            spawn_counted(driver.context(), &host.pending, async move {
                let reads = later.iter().map(|it| {
                    context.timeout(
                        Duration::from_secs(1),
                        segments.read(&it.line, &[0], Priority::Guest),
                    )
                });
                if join_all(reads).await.iter().flatten().any(Result::is_ok) {
                    (judge.borrow_mut()).convict(
                        Verdict::Wrong,
                        format!("the reader of pin {id} sees later writes"),
                    );
                }
            });
            Role::Host(host)
        });
        Some(())
    }

    fn attach_snapshot(&mut self, id: PinId) -> Option<(AttachmentId, Credentials)> {
        let name = self.snapshot_name(id).to_string();
        let attachment = self.attach_as(name, Kind::Plain(Access::ReadOnly))?;
        Some((attachment, self.credentials_of(attachment)?))
    }
}

/// The first inspection counts as a read, and later ones must find the same.
fn judge_inspection(judge: &mut Judge, id: PinId, outcome: Result<Contents, Error>) {
    let read = match outcome {
        Ok(read) => read,
        Err(Error::Fenced) if judge.latest_record().snapshot(id).is_none() => return,
        Err(error) => return judge.convict(Verdict::Wrong, format!("pin {id}: {error}")),
    };
    let snapshot = judge.snapshots.get_mut(&id).expect("the pin was asked for");
    match snapshot.contents.replace(read.clone()) {
        Some(before) if before != read => judge.convict(Verdict::Changed, format!("pin {id}")),
        Some(_) => {}
        None => {
            // No process has this id.
            let reader = u64::from(u32::MAX) - snapshot.times.start;
            judge.history.enter_era(reader, snapshot.era);
            for (blocks, values) in read {
                let (first, times) = (blocks.start * SECTORS_IN_BLOCK, snapshot.times.clone());
                judge.history.record_read(reader, first, &values, times);
            }
        }
    }
}

/// The values of these blocks' sectors. An invalid block fails a whole read, so that is then halved.
async fn read(handle: &Handle, Range { start, end }: Range<u64>) -> Result<Vec<Value>, Error> {
    let [offset, length] = [start, end - start].map(|blocks| blocks * BLOCK_BYTES as u64);
    match handle.call(Request::Read { offset, length }).await {
        Ok(Reply::Read { data, .. }) => {
            let read = values(start * SECTORS_IN_BLOCK, &data.into_bytes());
            assert_eq!(read.len() as u64, (end - start) * SECTORS_IN_BLOCK);
            Ok(read)
        }
        Ok(other) => panic!("a read was answered with {other:?}"),
        Err(Error::Invalid) if end - start == 1 => Ok(vec![INVALID; SECTORS_IN_BLOCK as usize]),
        Err(Error::Invalid) => {
            let halves = [start..start.midpoint(end), start.midpoint(end)..end];
            Ok(
                try_join_all(halves.map(|half| Box::pin(read(handle, half))))
                    .await?
                    .concat(),
            )
        }
        Err(error) => Err(error),
    }
}
