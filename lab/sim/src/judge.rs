//! What must never happen. The judge sees every call, message and record, and takes part in nothing.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::rc::Rc;

use stonework_lab_history::Value;
use stonework_map::*;
use stonework_wire::{Body, Reply, Request, Response};

use crate::history::History;
use crate::{NodeId, keys};

/// The ways in which a run can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A sector's history is not linearizable, or a call has failed without cause. Snapshots count as reads.
    Wrong,
    /// A snapshot has changed.
    Changed,
    /// A live part has fewer than m correct holders, or is never rebuilt.
    Thin,
    /// On a calm network, something does not end.
    Stall,
    /// A part or an entry stays for good.
    Leak,
    /// Two signed records have one revision, or give a group two sets of seats in one epoch.
    Fork,
    /// A correct node is accused of what no correct node does.
    Slander,
    /// The code has panicked.
    Panic,
}

/// A failure, with what shows it.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Its kind.
    pub verdict: Verdict,
    /// What shows it.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}: {}", self.verdict, self.evidence)
    }
}

pub(crate) type Lines = BTreeMap<SegmentId, Line>;

/// A pin that has been asked for.
#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    pub name: String,
    /// From when it was asked for until it was made.
    pub times: Range<u64>,
    pub era: usize,
    /// The blocks that every inspection reads, and what the first has found in them.
    pub runs: Option<Vec<Range<u64>>>,
    pub contents: Option<Vec<(Range<u64>, Vec<Value>)>>,
}

/// The judge of one run.
pub struct Judge {
    pub(crate) history: History,
    pub(crate) snapshots: BTreeMap<PinId, Snapshot>,
    pub(crate) faulty: BTreeSet<ServerId>,
    pub(crate) lying_hosts: BTreeSet<PublicKey>,
    /// A client may check a lie only after the server has stopped lying.
    pub(crate) former_liars: BTreeSet<ServerId>,
    pub(crate) called_slow: BTreeSet<ServerId>,
    /// The attachment of each process that may share the volume.
    pub(crate) sharers: BTreeMap<NodeId, AttachmentId>,
    /// The records of the volume and of its ancestors while they were the volume, by revision.
    records: BTreeMap<u64, Verified<Volume>>,
    /// Every record of any volume.
    signed: BTreeMap<(VolumeId, u64), Verified<Volume>>,
    /// The volume's name, which its record loses when it is deleted.
    pub(crate) volume_name: String,
    /// The newest record of each group, in order.
    pub(crate) groups: Vec<Verified<Group>>,
    /// Every record of a group that any manager has signed.
    signed_groups: Vec<Verified<Group>>,
    /// Whether a liar has been a user since the last commit.
    is_tainted: bool,
    openers: BTreeMap<Incarnation, NodeId>,
    /// The processes that have sent a request. One whose first opening was overtaken has sent nothing
    /// yet, and may open again.
    holders: BTreeSet<NodeId>,
    /// The judge's own copy of each catalog that a member has voted for.
    catalogs: BTreeMap<Digest, Rc<Lines>>,
    amendments: BTreeMap<(NodeId, u64), (VolumeId, CatalogChange)>,
    puts: BTreeMap<(NodeId, u64), (SegmentId, Shape)>,
    /// Every segment that has a receipt, the newest last. Lying hosts know them all.
    pub(crate) segments: Vec<Certified>,
    violation: Option<Violation>,
}

impl Judge {
    pub(crate) fn new() -> Self {
        let (history, snapshots, faulty, lying_hosts, openers, amendments) = Default::default();
        let catalogs = BTreeMap::from([(Digest::default(), Rc::default())]);
        Self {
            history,
            snapshots,
            faulty,
            lying_hosts,
            former_liars: BTreeSet::new(),
            called_slow: BTreeSet::new(),
            sharers: BTreeMap::new(),
            records: BTreeMap::new(),
            signed: BTreeMap::new(),
            volume_name: String::new(),
            groups: Vec::new(),
            signed_groups: Vec::new(),
            is_tainted: false,
            openers,
            holders: BTreeSet::new(),
            catalogs,
            amendments,
            puts: BTreeMap::new(),
            segments: Vec::new(),
            violation: None,
        }
    }

    /// The first violation so far.
    pub fn violation(&self) -> Option<Violation> {
        if let Some(evidence) = crate::panics::first() {
            let verdict = Verdict::Panic;
            return Some(Violation { verdict, evidence });
        }
        let wrong = |found: stonework_lab_history::Violation| Violation {
            verdict: Verdict::Wrong,
            evidence: found.to_string(),
        };
        self.history.check().map(wrong).or(self.violation.clone())
    }

    /// The record with the highest revision that any manager has signed.
    pub fn latest_record(&self) -> &Verified<Volume> {
        self.records
            .values()
            .next_back()
            .expect("there is a first record")
    }

    pub(crate) fn first_record(&self) -> &Verified<Volume> {
        &self.records[&1]
    }

    pub(crate) fn convict(&mut self, verdict: Verdict, evidence: String) {
        // A false accusation is often only the first sign of something worse.
        (self.violation)
            .take_if(|first| first.verdict == Verdict::Slander && verdict != first.verdict);
        self.violation
            .get_or_insert(Violation { verdict, evidence });
    }

    pub(crate) fn count_as_faulty(&mut self, server: ServerId) {
        self.faulty.insert(server);
    }

    /// The process that is the latest record's user.
    pub(crate) fn user(&self) -> Option<NodeId> {
        self.openers
            .get(&self.latest_record().user?.incarnation)
            .copied()
    }

    /// Every part of one group that the latest record keeps alive.
    pub(crate) fn live_lines(&self, group: GroupId) -> Lines {
        let (volume, mut all) = (self.latest_record(), Lines::new());
        let views = [&volume.view]
            .into_iter()
            .chain(volume.pins.iter().map(|pin| &pin.view));
        let inherited = volume.ancestors().iter().filter_map(|it| it.catalog(group));
        for root in views.map(|view| view.catalog(group)).chain(inherited) {
            let lines = self.catalogs.get(&root.node);
            for line in lines.into_iter().flat_map(|lines| lines.values()) {
                let merged = all.entry(line.segment).or_insert(*line);
                merged.live = merged.live.union(line.live);
            }
        }
        all
    }

    /// The latest record must count these live parts. It may count more only until a recount.
    pub(crate) fn check_count(&mut self, group: GroupId, lines: &Lines) {
        let volume = self.latest_record();
        let own = lines.values().filter(|it| it.segment.volume == volume.id);
        let live = own.map(|it| it.live.len() as u64).sum();
        let held = volume
            .share(group)
            .map_or(0, |share| volume.held_parts(share));
        if held < live || held > live && !volume.is_overcounted() {
            self.convict(
                Verdict::Leak,
                format!("revision {} counts {held} of {live} parts", volume.revision),
            );
        }
    }

    pub(crate) fn handle_petition(&mut self, from: NodeId, petition: &Petition) {
        if let Petition::Open { incarnation, .. } | Petition::ClaimAndOpen { incarnation, .. } =
            petition
        {
            self.openers.insert(*incarnation, from);
        }
    }

    pub(crate) fn handle_request(&mut self, from: NodeId, request: &Request) {
        // A process that is still waiting to open the volume asks for records too. No write of its has begun.
        if !matches!(request.body, Body::Records) {
            self.holders.insert(from);
        }
        match &request.body {
            Body::Amend { change, .. } => {
                (self.amendments).insert((from, request.id), (request.volume, (**change).clone()));
            }
            &Body::Put { segment, shape, .. } => {
                self.puts.insert((from, request.id), (segment, shape));
            }
            _ => {}
        }
    }

    pub(crate) fn handle_response(&mut self, to: NodeId, response: &Response) {
        match response.result {
            Ok(Reply::Vote { catalog, .. }) => self.handle_vote((to, response.id), catalog),
            Ok(Reply::Receipt {
                descriptor,
                signature,
            }) => self.handle_receipt((to, response.id), descriptor, signature),
            _ => {}
        }
    }

    fn handle_receipt(&mut self, put: (NodeId, u64), descriptor: Digest, receipt: SeatSignature) {
        let (segment, shape) = self.puts[&put];
        let line = Line {
            segment,
            descriptor,
            shape,
            live: Parts::first(shape.parts()),
        };
        match self.segments.iter_mut().rfind(|known| known.line == line) {
            Some(known) if known.certificate.0.contains(&receipt) => {}
            Some(known) => known.certificate.0.push(receipt),
            None => self.segments.push(Certified {
                line,
                certificate: Certificate(vec![receipt]),
            }),
        }
    }

    fn handle_vote(&mut self, amend: (NodeId, u64), catalog: CatalogRoot) {
        let (volume, change) = &self.amendments[&amend];
        let base = self
            .signed
            .values()
            .find(|record| (record.id, record.view.commit) == (*volume, change.after));
        let base = base
            .expect("a vote follows a signed commit")
            .view
            .catalog(change.group);

        let mut lines = (*self.catalogs[&base.node]).clone();
        lines.extend(change.adds.iter().map(|line| (line.segment, *line)));
        for (segment, parts) in &change.drops {
            lines
                .entry(*segment)
                .and_modify(|line| line.live = line.live.without(*parts));
        }
        lines.retain(|_, line| !line.live.is_empty());

        let parts: usize = lines.values().map(|line| line.live.len()).sum();
        if parts as u64 != catalog.parts {
            self.convict(
                Verdict::Wrong,
                format!(
                    "a member has voted for {} parts, and not {parts}",
                    catalog.parts
                ),
            );
        }
        self.catalogs.insert(catalog.node, Rc::new(lines));
    }

    pub(crate) fn handle_accusation(&mut self, accusation: Accusation) {
        if let (Suspect::Server(server), Misbehaviour::Slow) =
            (accusation.suspect, accusation.misbehaviour)
        {
            self.called_slow.insert(server);
        }
        let is_guilty = match accusation.suspect {
            Suspect::Server(server) => {
                self.faulty.contains(&server) || self.former_liars.contains(&server)
            }
            Suspect::Caller(key) => self.lying_hosts.contains(&key),
        };
        if accusation.misbehaviour.is_certain() && !is_guilty {
            self.convict(Verdict::Slander, format!("{accusation:?}"));
        }
    }

    pub(crate) fn handle_group(&mut self, record: &Verified<Group>) {
        if !self.signed_groups.iter().rev().any(|it| it == record) {
            let mut own = self.signed_groups.iter().filter(|it| it.id == record.id);
            if let Some(rival) = own.find(|it| contradict(it, record)) {
                let evidence = format!("{:?} contradicts {:?}", **record, **rival);
                self.convict(Verdict::Fork, evidence);
            }
            self.signed_groups.push(record.clone());
        }
        match self.groups.iter_mut().find(|it| it.id == record.id) {
            Some(known) if known.revision < record.revision => *known = record.clone(),
            Some(_) => {}
            None => self.groups.push(record.clone()),
        }
    }

    /// Whether the segment is an ancestor's, and one of those keeps a snapshot that it was rolled back to, as it
    /// must for as long as it has a later one.
    pub(crate) fn may_be_kept_for_fork(&self, segment: SegmentId) -> bool {
        let has_fork = |ancestor: &Ancestor| {
            let records = self
                .signed
                .range((ancestor.volume, 0)..=(ancestor.volume, u64::MAX));
            (records.last()).is_some_and(|(_, it)| it.pins.iter().any(|pin| it.is_fork(pin)))
        };
        let volume = self.latest_record();
        segment.volume != volume.id && volume.ancestors().iter().any(has_fork)
    }

    pub(crate) fn handle_record(&mut self, record: &Verified<Volume>) {
        if *self
            .signed
            .entry((record.id, record.revision))
            .or_insert_with(|| record.clone())
            != *record
        {
            self.convict(
                Verdict::Fork,
                format!("revision {} is signed twice", record.revision),
            );
        }
        let Some(before) = self.records.values().next_back().cloned() else {
            self.volume_name.clone_from(&record.name);
            self.records.insert(record.revision, record.clone());
            return;
        };
        // An ancestor has records of its own after it has been cloned.
        let is_clone = record.id > before.id;
        if record.id != before.id && !is_clone || record.revision <= before.revision {
            return;
        }
        if is_clone {
            self.volume_name.clone_from(&record.name);
        }
        self.records.insert(record.revision, record.clone());
        // The last reader skips the blocks beyond the size, and so would not miss them.
        if record.id == before.id && record.size_bytes < before.size_bytes {
            let message = format!("revision {} shrinks the volume", record.revision);
            self.convict(Verdict::Wrong, message);
        }

        let is_liars = record
            .user
            .is_some_and(|user| self.lying_hosts.contains(&user.key));
        if record.view.commit > before.view.commit {
            self.handle_commit(record);
            self.is_tainted = is_liars;
        }
        self.handle_origin(&before, record);
        self.is_tainted |= is_liars && !record.log.is_fenced;

        let holder = self
            .user()
            .filter(|_| !record.log.is_fenced && !record.is_used_by(&keys::manager().public()));
        if let Some(holder) = holder {
            self.history.enter_era(holder, self.history.era());
        }
        let (now, era) = (self.history.tick(), self.history.era());
        for pin in record.pins.iter().filter(|pin| {
            before
                .pins
                .iter()
                .all(|it| (it.id, &it.view) != (pin.id, &pin.view))
        }) {
            let snapshot = self
                .snapshots
                .get_mut(&pin.id)
                .expect("a pin was asked for");
            (snapshot.times.end, snapshot.era) = (now, era);
        }
    }

    /// A clone or a rollback begins an era, whose first read has found what the snapshot has.
    fn handle_origin(&mut self, before: &Volume, record: &Volume) {
        let cloned = record.ancestors().last().filter(|_| record.id != before.id);
        let restored = record
            .pins
            .iter()
            .find(|it| it.restored_at > before.view.commit);
        let Some(pin) = cloned.map(|it| it.pin).or(restored.map(|it| it.id)) else {
            return;
        };
        self.history.end_era();
        self.is_tainted = false;

        let times = self.history.tick()..self.history.tick();
        // No process has this id.
        let reader = u64::from(u32::MAX) - times.start;
        self.history.enter_era(reader, self.history.era());
        for (blocks, values) in self.snapshots[&pin]
            .contents
            .as_ref()
            .expect("it was inspected")
        {
            let first = blocks.start * crate::history::SECTORS_IN_BLOCK;
            self.history
                .record_read(reader, first, values, times.clone());
        }
    }

    fn handle_commit(&mut self, record: &Volume) {
        let is_known = |(_, root): &(_, CatalogRoot)| self.catalogs.contains_key(&root.node);
        if !record.view.catalogs.iter().all(is_known) {
            let evidence = format!("no member has a catalog of revision {}", record.revision);
            self.convict(Verdict::Thin, evidence);
        }

        // Only the last writer may repeat a write. Anybody else's had their last chance in this commit. A
        // sharer's have theirs in the first commit after its attachment has ended.
        let writer = self.openers.get(&record.last_writer).copied();
        self.history
            .end_attempts(|node| match self.sharers.get(&node) {
                Some(attachment) => record.grants.fenced.contains(attachment),
                None => self.holders.contains(&node) && Some(node) != writer,
            });

        let committer = self
            .records
            .range(..record.revision)
            .next_back()
            .and_then(|(_, before)| before.user);
        if self.is_tainted || committer.is_some_and(|user| self.lying_hosts.contains(&user.key)) {
            self.history.end_era();
        }
    }
}

/// Whether two different records of one group cannot both be of one history.
fn contradict(one: &Group, other: &Group) -> bool {
    let seat = |it: &Seat| (it.endpoint.server, it.endpoint.key, it.since);
    match one.epoch.cmp(&other.epoch) {
        Ordering::Equal => {
            one.revision == other.revision
                || !(one.members.iter().map(seat)).eq(other.members.iter().map(seat))
        }
        order => order != one.revision.cmp(&other.revision),
    }
}
