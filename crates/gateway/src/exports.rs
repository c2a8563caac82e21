//! The attachments on offer. The watcher changes them, and workers look them up when a client names
//! an export.
//!
//! **Problem.** Whoever can reach the gateway must not be able to open another guest's volume, and
//! a guest that was fenced must not be able to connect again.
//!
//! **Rule.** An export's name is its attachment's secret [`Capability`](control::Capability). A
//! volume's own name opens nothing, unless the configuration says so.
//!
//! **Invariant.** A name that a client sent may be a capability, so no refusal and no log repeats
//! it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use stonework_client::{Attachment, Error, Request};
use stonework_control::{self as control, AttachmentId, VolumeIo};
use stonework_map::{Access, Pin, PinId, Volume};
use stonework_nbd::DirtyBitmap;

use crate::budget::{Account, Budget};
use crate::disconnects::{Claims, Path};
use crate::handover::Departure;
use crate::metrics::RequestStart;
use crate::sharers::Sharers;
use crate::sole_writer::SoleWriter;

pub(crate) const TOO_MANY_VOLUMES: &str =
    "the gateway has as many volumes as its `memory_bytes` allows; raise that, or detach one";

/// An open volume.
pub(crate) struct Export {
    pub block_bytes: usize,
    pub attachment: Attachment,
    /// The worker that owns the volume, and so serves all its connections.
    pub worker: usize,
    pub account: Account,
    pub claims: Claims,
    /// Only its worker adds to this, and other threads read it about once a second.
    io: Mutex<VolumeIo>,
    /// Only a shared attachment has these.
    pub sharers: Option<Arc<Sharers>>,
    pub sole_writer: SoleWriter,
    pub departure: Departure,
    reconnects_below_bytes: AtomicU64,
}

impl Export {
    /// A client that was told a smaller size is hung up on at its next request.
    pub fn reconnects_below_bytes(&self) -> u64 {
        self.reconnects_below_bytes.load(Ordering::SeqCst)
    }

    /// Raises that, but only once a client that comes back would be told as much.
    pub fn reconnect_below(&self, size_bytes: u64) {
        if size_bytes <= self.attachment.size_bytes() {
            (self.reconnects_below_bytes).fetch_max(size_bytes, Ordering::SeqCst);
        }
    }

    /// Counts a request that has succeeded.
    pub fn count(&self, request: &Request, start: &RequestStart, now: Instant) {
        let io = &mut *lock(&self.io);
        let (requests, bytes, micros) = match request {
            Request::Read { .. } => (&mut io.reads, &mut io.read_bytes, &mut io.read_micros),
            Request::Write { .. } => (&mut io.writes, &mut io.written_bytes, &mut io.write_micros),
            _ => return,
        };
        *requests += 1;
        *bytes += request.data_bytes();
        *micros += start.latency(now).as_micros() as u64;
        io.limit_wait_micros += start.limit_wait.as_micros() as u64;
    }

    /// The export as a client that connects now sees it. NBD has no way to tell a client that is
    /// already connected of a new size.
    pub fn describe(&self, path: Path) -> stonework_nbd::Export {
        let (volume, access) = (
            self.attachment.credentials().volume,
            self.attachment.access(),
        );
        stonework_nbd::Export {
            size_bytes: self.attachment.size_bytes(),
            read_only: access == Access::ReadOnly,
            // A client with several connections may repeat a write on one while another stays open.
            multi_connection: path == Path::Direct && access != Access::Shared,
            // A sharer can write only whole sectors. But a client that is told so may read, patch and
            // rewrite a sector, and so silently undo another sharer's write. It must get an error.
            minimum_block_bytes: 1,
            preferred_block_bytes: volume.block_bytes,
            dirty_bitmaps: self
                .attachment
                .snapshot()
                .map_or(Vec::new(), |id| dirty_bitmaps(&volume, id)),
        }
    }
}

/// A snapshot has a bitmap for each older one, of what has changed since that.
fn dirty_bitmaps(volume: &Volume, snapshot: PinId) -> Vec<DirtyBitmap> {
    let bitmap = |pin: &Pin| DirtyBitmap {
        name: pin.name.clone(),
        id: pin.id.0,
    };
    let older = volume.snapshots().take_while(|pin| pin.id != snapshot);
    older.map(bitmap).collect()
}

pub(crate) enum Lookup {
    Open(Arc<Export>),
    /// The attachment is not yet claimed, or the manager has yet to say what is attached, or
    /// which volume has the name.
    Opening,
    /// There is no such export. The text is for the client's user.
    Missing(String),
}

/// An attachment, and its export once it is open.
struct Entry {
    id: AttachmentId,
    name: String,
    export: Option<Arc<Export>>,
    /// Why the attachment is not to be opened.
    refusal: Option<&'static str>,
}

impl Entry {
    fn is_usable(&self) -> bool {
        let is_live = |export: &Arc<Export>| {
            export.attachment.ended().is_none() || export.departure.has_moved()
        };
        self.export.as_ref().map_or(self.refusal.is_none(), is_live)
    }
}

/// The entries by the hash of the export's name, so that the time of a lookup says nothing of how
/// near a guess was.
type Table = BTreeMap<[u8; 32], Entry>;

fn key_of(export_name: &str) -> [u8; 32] {
    blake3::hash(export_name.as_bytes()).into()
}

pub(crate) struct Exports {
    /// Absent until the manager has said what is attached.
    table: Mutex<Option<Table>>,
    named_volumes: Vec<String>,
    budget: Arc<Budget>,
    /// When an export was last retired, and so the record of its connections was lost.
    retired_at: Mutex<Option<Instant>>,
    closed: AtomicBool,
}

impl Exports {
    pub fn new(budget: Arc<Budget>, named_volumes: Vec<String>) -> Self {
        Self {
            table: Mutex::default(),
            named_volumes,
            budget,
            retired_at: Mutex::default(),
            closed: AtomicBool::new(false),
        }
    }

    /// The attachments that the memory allows for, and the rest. The list is in order of age, so a
    /// new attachment never takes the place of an older one. But one that is open keeps its place,
    /// since a manager that has been restored can list older ones again.
    pub fn split_at_limit<'a>(
        &self,
        list: &'a [control::Attachment],
        is_open: impl Fn(AttachmentId) -> bool,
    ) -> (Vec<&'a control::Attachment>, Vec<&'a control::Attachment>) {
        let open = list.iter().filter(|it| is_open(it.id)).count();
        let mut places = open..self.budget.max_volumes();
        list.iter()
            .partition(|it| is_open(it.id) || places.next().is_some())
    }

    /// Offers these attachments and no others.
    pub fn replace(
        &self,
        list: &[control::Attachment],
        export_of: impl Fn(AttachmentId) -> Option<Arc<Export>>,
    ) {
        let (allowed, refused) = self.split_at_limit(list, |id| export_of(id).is_some());
        let entry = |listed: &control::Attachment, refusal: Option<_>| {
            let entry = Entry {
                id: listed.id,
                name: listed.name.clone(),
                export: export_of(listed.id),
                refusal,
            };
            (key_of(&listed.capability.export_name()), entry)
        };
        let allowed = allowed.into_iter().map(|it| entry(it, None));
        let refused = refused
            .into_iter()
            .map(|it| entry(it, Some(TOO_MANY_VOLUMES)));
        *self.table() = Some(allowed.chain(refused).collect());
    }

    /// The export of an attachment that has just been opened on this worker. No client can find it yet.
    pub fn make(
        &self,
        attachment: Attachment,
        worker: usize,
        sharers: Option<Arc<Sharers>>,
        sole_writer: SoleWriter,
    ) -> Arc<Export> {
        Arc::new(Export {
            block_bytes: attachment.credentials().volume.block_bytes as usize,
            attachment,
            worker,
            account: Account::new(self.budget.clone()),
            claims: Claims::new(*lock(&self.retired_at)),
            sharers,
            sole_writer,
            departure: Departure::default(),
            io: Mutex::default(),
            reconnects_below_bytes: AtomicU64::new(0),
        })
    }

    /// Lets clients find the export of a listed attachment.
    pub fn offer(&self, listed: &control::Attachment, export: &Arc<Export>) {
        let entry = Entry {
            id: listed.id,
            name: listed.name.clone(),
            export: Some(export.clone()),
            refusal: None,
        };
        let key = key_of(&listed.capability.export_name());
        self.table().get_or_insert_default().insert(key, entry);
    }

    /// Ends an export. That must come before another is made for its volume.
    pub fn retire(&self, export: &Export, reason: Error) {
        export.attachment.end(reason);
        *lock(&self.retired_at) = Some(Instant::now());
    }

    /// How many attachments are on offer.
    pub fn count(&self) -> usize {
        self.offered().len()
    }

    /// How many attachments have shut a client out.
    pub fn count_shut_out(&self) -> usize {
        let table = self.table();
        let exports = table
            .iter()
            .flat_map(Table::values)
            .flat_map(|it| &it.export);
        exports
            .filter_map(|it| it.sharers.as_ref()?.shut_out())
            .count()
    }

    /// Each open attachment, with its volume's name and all its I/O so far.
    pub fn io(&self) -> Vec<(AttachmentId, String, VolumeIo)> {
        let io = |it: &Entry| Some((it.id, it.name.clone(), *lock(&it.export.as_ref()?.io)));
        self.table()
            .iter()
            .flat_map(Table::values)
            .filter_map(io)
            .collect()
    }

    pub fn offered(&self) -> BTreeSet<AttachmentId> {
        self.table()
            .iter()
            .flat_map(Table::values)
            .filter(|entry| entry.is_usable())
            .map(|entry| entry.id)
            .collect()
    }

    /// The volumes that a client may open by name. There are none for a client that came by the
    /// socket of `only` one attachment.
    fn named_volumes(&self, only: Option<AttachmentId>) -> &[String] {
        if only.is_some() {
            &[]
        } else {
            &self.named_volumes
        }
    }

    /// The names to list, once they are known.
    pub fn names(&self, only: Option<AttachmentId>) -> Option<Vec<String>> {
        let named = self.named_volumes(only);
        if named.is_empty() {
            return Some(Vec::new());
        }

        let table = self.table();
        let listed = table
            .as_ref()?
            .values()
            .filter(|entry| named.contains(&entry.name) && entry.is_usable());
        let names: BTreeSet<_> = listed.map(|entry| entry.name.clone()).collect();
        Some(names.into_iter().collect())
    }

    /// Looks an export up for a client, which may have come by the socket of `only` one attachment.
    pub fn find(&self, export_name: &str, only: Option<AttachmentId>) -> Lookup {
        let key = key_of(export_name);
        let volume = match self.named_volumes(only) {
            [sole] if export_name.is_empty() => Some(sole),
            named => named.iter().find(|name| *name == export_name),
        };

        let table = self.table();
        let Some(table) = &*table else {
            return Lookup::Opening;
        };
        let mut named = (volume.into_iter())
            .flat_map(|name| table.values().filter(move |entry| entry.name == *name));
        let entry = table.get(&key).or_else(|| named.next());
        // After a restore two volumes may have one name, and the client may mean either.
        if !table.contains_key(&key) && named.next().is_some() {
            return Lookup::Opening;
        }

        match entry
            .filter(|entry| only.is_none_or(|only| entry.id == only))
            .map(|entry| (&entry.export, entry.refusal))
        {
            None => Lookup::Missing(
                "no attachment has this address; use the URI that `volume attach` prints".into(),
            ),
            Some((None, Some(refusal))) => Lookup::Missing(refusal.into()),
            Some((None, None)) => Lookup::Opening,
            Some((Some(export), _)) => match export.attachment.ended() {
                None if export.attachment.is_claimed() && !export.departure.is_arriving() => {
                    Lookup::Open(export.clone())
                }
                None => Lookup::Opening,
                // Such a connection follows the volume to the next process.
                Some(_) if export.departure.has_moved() => Lookup::Open(export.clone()),
                Some(reason) => Lookup::Missing(reason.to_string()),
            },
        }
    }

    /// Ends every export, because the gateway is stopping, and waits briefly for the volumes' releases.
    pub fn close(&self) {
        self.closed.store(true, Ordering::SeqCst);
        let attachments: Vec<_> = (self.table().iter().flat_map(Table::values))
            .filter_map(|entry| Some(entry.export.as_ref()?.attachment.clone()))
            .collect();
        attachments.iter().for_each(Attachment::close);
        Attachment::await_releases(&attachments);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    fn table(&self) -> MutexGuard<'_, Option<Table>> {
        lock(&self.table)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
