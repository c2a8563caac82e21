//! A host that keeps the manager busy with petitions which it may make, on many links at once.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use stonework_control::message::{self, MAX_RESPONSE_BYTES, NodeRequest, PROTOCOL, Request};
use stonework_control::{Attachment, ManagerClient};
use stonework_map::{
    Afterwards, CatalogRoot, Certificate, Claim, Commit, Credentials, GroupId, Incarnation, Loan,
    Mark, Petition, Pinned, Repair, VotedCatalog,
};
use stonework_net::Connection;

use super::Liar;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Petitions on different links that are so far apart reach the manager in order.
const SPACING: Duration = Duration::from_micros(100);

struct Attached {
    manager: ManagerClient,
    attachment: Attachment,
    known: Credentials,
}

impl Attached {
    fn find(liar: &Liar, volume: &str) -> Result<Self> {
        let mut manager = liar.client();
        let found = manager.find(volume)?;
        Ok(Self {
            manager,
            attachment: found.attachment,
            known: found.credentials,
        })
    }

    /// A refusal leaves the liar with what it knew.
    fn ask(&mut self, petition: Petition) {
        let verdict = (self.manager).petition(self.attachment.id, self.known.volume.id, petition);
        if let Ok(credentials) = verdict {
            self.known = credentials;
        }
    }

    fn frame(&self, petition: Petition) -> Vec<u8> {
        message::encode(&Request::Node(NodeRequest::Petition {
            attachment: self.attachment.id,
            volume: self.known.volume.id,
            petition,
        }))
    }

    /// Sends one petition on each link, which is given the number of the claim that will precede it.
    fn volley(&mut self, links: &mut [Connection], make: impl Fn(u64) -> Petition) -> Result<()> {
        let mut after = self.known.demands.claim.number;
        for link in links.iter_mut() {
            link.send(&self.frame(make(after)))?;
            after = self.known.volume.revision.max(after + 1);
        }
        for link in links {
            link.receive(MAX_RESPONSE_BYTES)?;
        }
        self.ask(Petition::Refresh);
        Ok(())
    }

    /// A commit that follows none, and so is never signed.
    fn void_commit(&self, catalogs: usize) -> Vec<u8> {
        let voted = VotedCatalog {
            group: GroupId(0),
            catalog: CatalogRoot::default(),
            pinned: Pinned::default(),
            votes: Certificate(Vec::new()),
        };
        self.frame(Petition::Commit(Box::new(Commit {
            after: u64::MAX,
            mark: Mark::default(),
            root: Vec::new(),
            catalogs: vec![voted; catalogs],
            epochs: Vec::new(),
            pins: Vec::new(),
            afterwards: Afterwards::Continue,
            lost_entries: 0,
            flattened_blocks: 0,
            barrier: None,
            repair: Repair::default(),
            loan: Loan::default(),
        })))
    }
}

fn connect(liar: &Liar, count: usize) -> Result<Vec<Connection>> {
    let (address, key) = (&liar.manager.addresses[0], &liar.manager.key);
    (0..count)
        .map(|_| {
            Ok(Connection::connect(
                address, &liar.key, key, PROTOCOL, TIMEOUT,
            )?)
        })
        .collect()
}

fn incarnation(liar: &Liar) -> Incarnation {
    Claim::incarnation_for(&liar.key.public(), rand::random())
}

fn claim(liar: &Liar, after: u64) -> Petition {
    let incarnation = incarnation(liar);
    Petition::Claim { incarnation, after }
}

/// Keeps one request waiting on each of so many links.
fn keep_waiting(
    liar: &Liar,
    links: usize,
    spacing: Duration,
    mut next: impl FnMut() -> Vec<u8>,
) -> Result<()> {
    let mut links = connect(liar, links)?;
    for link in &mut links {
        link.send(&next())?;
        thread::sleep(spacing);
    }
    while liar.goes_on() {
        for link in &mut links {
            link.receive(MAX_RESPONSE_BYTES)?;
            link.send(&next())?;
            thread::sleep(spacing);
        }
    }
    Ok(())
}

pub(super) fn end_logs(liar: &Liar, volume: &str, by_claims: bool) -> Result<()> {
    let (mut own, mut links) = (Attached::find(liar, volume)?, connect(liar, 60)?);
    let mut ended = 0;
    while liar.goes_on() {
        let log = own.known.volume.log.id;
        own.volley(&mut links, |after| match by_claims {
            true => claim(liar, after),
            false => Petition::Retire(log),
        })?;
        ended += usize::from(own.known.volume.log.id != log);
    }
    println!("{ended}");
    Ok(())
}

pub(super) fn keep_claims_waiting(liar: &Liar, volume: &str) -> Result<()> {
    // Claims that share records take the numbers far beyond the revision, so that they can be foreseen.
    let (mut own, mut links) = (Attached::find(liar, volume)?, connect(liar, 40)?);
    while liar.goes_on() && own.known.demands.claim.number < own.known.volume.revision + 5000 {
        own.volley(&mut links, |after| claim(liar, after))?;
    }
    drop(links);
    println!("ready");

    let mut next = own.known.demands.claim.number;
    keep_waiting(liar, 40, SPACING, || {
        let (incarnation, after) = (incarnation(liar), next);
        next += 1;
        own.frame(Petition::ClaimAndOpen { incarnation, after })
    })
}

pub(super) fn dodge(liar: &Liar, volume: &str, other: &str) -> Result<()> {
    let (mut own, other) = (Attached::find(liar, volume)?, Attached::find(liar, other)?);
    let (incarnation, after) = (incarnation(liar), own.known.volume.generation);
    own.ask(Petition::Open { incarnation, after });
    ensure!(
        own.known.volume.is_used_by(&liar.key.public()),
        "the liar cannot open {volume}"
    );
    println!("ready");

    // The other volume's commits use up the host's share of each turn. Long requests that change nothing make the
    // turns slower than the liar.
    let ballast = Request::Node(NodeRequest::Claim(vec![own.attachment.clone(); 2000]));
    let half = [(other.void_commit(15), 24), (message::encode(&ballast), 4)];
    let work = [half.clone(), half].into_iter().flatten();
    thread::scope(|scope| {
        let send = |(frame, links): (Vec<u8>, _)| {
            scope.spawn(move || keep_waiting(liar, links, Duration::ZERO, || frame.clone()))
        };
        let senders = Vec::from_iter(work.chain([(own.void_commit(0), 1)]).map(send));
        let (mut manager, mut seen) = (liar.client(), 0);
        while liar.goes_on() {
            seen = (manager.watch(seen, &[], Duration::from_secs(1))).map_or(0, |it| it.digest);
        }
        (senders.into_iter()).try_for_each(|it| it.join().expect("a sender does not panic"))
    })
}
