//! The clients: holders with their guests' calls, and inspectors that read snapshots.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use stonework_catalog::{Catalogs, NodeCache};
use stonework_index::{Found, Index, PageCache};
use stonework_lab_history::{SECTOR_BYTES, Value};
use stonework_map::{BLOCK_BYTES, Credentials, PinId, PublicKey, Volume};
use stonework_segment::{Peers, Segments};
use stonework_task::{Context, Session};
use stonework_volume::{Error, Holder, Reply, Request, Resources};
use stonework_wire::Priority;

use crate::history::{INVALID, SECTORS_IN_BLOCK, pattern, values};
use crate::manager::sign;
use crate::world::Role;
use crate::{NodeId, Verdict, World, keys};

/// A client's process.
pub(crate) struct Host {
    /// An inspector or a liar has none.
    pub holder: Option<Rc<Holder>>,
    /// The calls that have not ended.
    pub pending: Rc<Cell<usize>>,
    is_inspector: bool,
}

impl Host {
    pub fn is_inspector(&self) -> bool {
        self.is_inspector
    }
}

/// The outcome of a guest's call, once it has one.
#[derive(Clone, Default)]
pub struct Call(Rc<RefCell<Option<Result<Reply, Error>>>>);

impl Call {
    /// The outcome so far.
    pub fn outcome(&self) -> Option<Result<Reply, Error>> {
        self.0.borrow().clone()
    }
}

impl World {
    /// Attaches the volume to a new host, in place of any other, and returns that host's key.
    pub fn attach(&mut self) -> PublicKey {
        self.attachments += 1;
        let key = keys::host(self.attachments).public();
        self.facts.borrow_mut().attached = Some(key);
        key
    }

    /// Starts a holder at the attached host, if there is one and a manager is up.
    pub fn start_holder(&mut self) -> Option<NodeId> {
        let credentials = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        let (key, setup) = (self.facts.borrow().attached?, self.setup);
        Some(self.start_node(key, |driver| {
            let resources = Resources::new(driver.context(), setup.memory_bytes);
            let holder = Holder::start(&resources, setup.tuning, key, credentials);
            Role::Host(Host {
                holder: Some(Rc::new(holder)),
                pending: Rc::default(),
                is_inspector: false,
            })
        }))
    }

    /// Attaches the volume to a host that does whatever `misdeeds` does with its key and its session.
    pub fn start_lying_host<F: Future<Output = ()> + 'static>(
        &mut self,
        misdeeds: impl FnOnce(PublicKey, Session) -> F,
    ) -> Option<NodeId> {
        let credentials = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        let key = self.attach();
        self.judge.borrow_mut().lying_hosts.insert(key);
        Some(self.start_node(key, |driver| {
            driver
                .context()
                .spawn(misdeeds(key, Session::new(driver.context(), credentials)))
                .detach();
            Role::Host(Host {
                holder: None,
                pending: Rc::default(),
                is_inspector: false,
            })
        }))
    }

    /// Kills a client's process.
    pub fn kill(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// The holders that run, from the oldest on.
    pub fn holders(&self) -> Vec<NodeId> {
        let is_holder = |role: &Role| {
            matches!(
                role,
                Role::Host(Host {
                    holder: Some(_),
                    ..
                })
            )
        };
        self.nodes
            .iter()
            .filter(|(_, node)| is_holder(&node.role))
            .map(|(&id, _)| id)
            .collect()
    }

    /// Calls a holder, and counts the call as pending until it ends.
    pub fn with_holder<F: Future<Output = ()> + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&Holder) -> F,
    ) {
        self.turn(node, |node| {
            let Role::Host(Host {
                holder: Some(holder),
                pending,
                ..
            }) = &node.role
            else {
                panic!("the node is no holder")
            };
            spawn_counted(node.driver.context(), pending, call(holder));
        });
    }

    /// Tells a holder something that has no outcome.
    pub fn tell_holder(&mut self, node: NodeId, news: impl FnOnce(&Holder)) {
        self.with_holder(node, |holder| {
            news(holder);
            std::future::ready(())
        });
    }

    /// Begins a write of new bytes to these sectors.
    pub fn write(&mut self, node: NodeId, sectors: Range<u64>) -> Call {
        let number = self.judge.borrow_mut().history.tick();
        self.note(|| format!("node {node} writes {number:#x} to sectors {sectors:?}"));
        let data = pattern(number, sectors.clone()).into();
        let request = Request::Write {
            offset: sectors.start * SECTOR_BYTES as u64,
            data,
        };
        self.change(node, request, sectors, Value::Written(number))
    }

    /// Begins a trim of these sectors.
    pub fn trim(&mut self, node: NodeId, sectors: Range<u64>) -> Call {
        self.note(|| format!("node {node} trims sectors {sectors:?}"));
        let (offset, length) = bytes_of(&sectors);
        self.change(
            node,
            Request::Trim { offset, length },
            sectors,
            Value::Zeros,
        )
    }

    fn change(
        &mut self,
        node: NodeId,
        request: Request,
        sectors: Range<u64>,
        value: Value,
    ) -> Call {
        let write = self
            .judge
            .borrow_mut()
            .history
            .begin_write(node, sectors, value);
        self.call(node, request, move |judge, outcome| {
            if outcome.is_ok() {
                judge.history.acknowledge(write);
            }
        })
    }

    /// Begins a read of these sectors.
    pub fn read(&mut self, node: NodeId, sectors: Range<u64>) -> Call {
        self.note(|| format!("node {node} reads sectors {sectors:?}"));
        let (began, (offset, length)) =
            (self.judge.borrow_mut().history.tick(), bytes_of(&sectors));
        let is_one_block = sectors.start / SECTORS_IN_BLOCK == (sectors.end - 1) / SECTORS_IN_BLOCK;
        self.call(
            node,
            Request::Read { offset, length },
            move |judge, outcome| {
                let read = match outcome {
                    Ok(Reply::Read { data, .. }) => {
                        values(sectors.start, &data.clone().into_bytes())
                    }
                    Err(Error::Invalid) if is_one_block => {
                        sectors.clone().map(|_| INVALID).collect()
                    }
                    _ => return,
                };
                assert_eq!(read.len() as u64, sectors.end - sectors.start);
                let times = began..judge.history.tick();
                judge.history.record_read(node, sectors.start, &read, times);
            },
        )
    }

    fn call(
        &mut self,
        node: NodeId,
        request: Request,
        record: impl FnOnce(&mut crate::Judge, &Result<Reply, Error>) + 'static,
    ) -> Call {
        let (call, judge) = (Call::default(), self.judge.clone());
        let (slot, may_fill) = (
            call.clone(),
            self.setup.max_quota_parts < crate::Setup::default().max_quota_parts,
        );
        self.with_holder(node, |holder| {
            let outcome = holder.call(request);
            async move {
                let (outcome, judge) = (outcome.await, &mut *judge.borrow_mut());
                let is_excused = match outcome {
                    Ok(_) | Err(Error::Fenced | Error::Closed) => true,
                    Err(Error::Full) => may_fill,
                    Err(Error::Invalid) => judge.history.era() > 0,
                    Err(_) => false,
                };
                if !is_excused {
                    judge.convict(
                        Verdict::Wrong,
                        format!("a call of node {node} has failed: {outcome:?}"),
                    );
                }
                record(judge, &outcome);
                slot.0.replace(Some(outcome));
            }
        });
        call
    }

    /// Begins to read a whole snapshot. The first time that counts as a read, and later it must be the same.
    pub fn inspect(&mut self, id: PinId) -> Option<()> {
        let present = self
            .manager()
            .filter(|manager| manager.is_ready())?
            .credentials();
        let view = present
            .volume
            .pins
            .iter()
            .find(|pin| pin.id == id)?
            .view
            .clone();
        let volume = sign(Volume {
            view,
            ..(*present.volume).clone()
        });
        let (credentials, judge) = (Credentials { volume, ..present }, self.judge.clone());

        // No process has this id, under which the snapshot's read is recorded.
        let reader = u64::from(u32::MAX) - id.0;
        self.start_node(keys::manager().public(), |driver| {
            let (session, pending) = (Session::new(driver.context(), credentials), Rc::default());
            spawn_counted(driver.context(), &pending, async move {
                let (read, judge) = (read_all(&session).await, &mut *judge.borrow_mut());
                let snapshot = judge.snapshots.get_mut(&id).expect("the pin was asked for");
                match snapshot.values.replace(read.clone()) {
                    Some(before) if before != read => {
                        judge.convict(Verdict::Changed, format!("pin {id}"))
                    }
                    Some(_) => {}
                    None => {
                        judge.history.enter_era(reader, snapshot.era);
                        judge
                            .history
                            .record_read(reader, 0, &read, snapshot.times.clone());
                    }
                }
            });
            Role::Host(Host {
                holder: None,
                pending,
                is_inspector: true,
            })
        });
        Some(())
    }
}

fn bytes_of(sectors: &Range<u64>) -> (u64, u64) {
    let bytes = SECTOR_BYTES as u64;
    (sectors.start * bytes, (sectors.end - sectors.start) * bytes)
}

fn spawn_counted(
    context: &Context,
    pending: &Rc<Cell<usize>>,
    future: impl Future<Output = ()> + 'static,
) {
    let pending = pending.clone();
    pending.update(|count| count + 1);
    let counted = async move {
        future.await;
        pending.update(|count| count - 1);
    };
    context.spawn(counted).detach();
}

/// The value of every sector, as of the session's commit.
async fn read_all(session: &Session) -> Vec<Value> {
    let segments = Segments::new(session, &Peers::new(session.context()));
    let catalogs = Catalogs::new(session, &NodeCache::new(1 << 20));
    let index = Index::new(&segments, &catalogs, &PageCache::new(1 << 20));

    let (end, mut all) = (session.volume().blocks(), Vec::new());
    while (all.len() as u64) < end * SECTORS_IN_BLOCK {
        for (count, found) in index.lookup(all.len() as u64 / SECTORS_IN_BLOCK..end).await {
            let sectors = count as usize * BLOCK_BYTES / SECTOR_BYTES;
            match found {
                Found::Hole => all.resize(all.len() + sectors, Value::Zeros),
                Found::Invalid => all.resize(all.len() + sectors, INVALID),
                Found::Data { line, first } => {
                    let blocks: Vec<_> = (first..first + count as u16).collect();
                    let read = loop {
                        match segments.read(&line, &blocks, Priority::Guest).await {
                            Ok(read) => break read,
                            Err(_) => session.context().sleep(Duration::from_millis(200)).await,
                        }
                    };
                    all.extend(values(all.len() as u64, &read.data.concat()));
                }
            }
        }
    }
    all
}
