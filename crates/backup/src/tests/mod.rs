mod faults;
mod model;
mod s3;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use bytes::Bytes;
use http::{Method, StatusCode};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::s3::{Reply, Request, S3, Served};
use crate::pieces::PIECE_BYTES;
use crate::series::{Attempt, Object};
use crate::*;

const NAME: &str = "acme:web1";

struct Site {
    s3: S3,
    repository: Repository,
}

fn secret() -> Secret {
    "07".repeat(32).parse().unwrap()
}

fn disk(taken_at_seconds: u64) -> Disk {
    Disk {
        name: NAME.into(),
        cluster: [8; 32],
        id: 1,
        size_bytes: 1 << 30,
        block_bytes: 4096,
        taken_at_seconds,
        snapshot: [9; 32],
    }
}

const fn within(within_seconds: u64) -> Retention {
    Retention {
        last: 0,
        within_seconds,
    }
}

fn bucket(serve: impl Fn(Request) -> Reply + Send + Sync + 'static, secret: Secret) -> Bucket {
    Bucket::served_by(Served(serve), "http://127.0.0.1:1", secret)
}

fn honest(s3: &S3, secret: Secret) -> Bucket {
    let s3 = s3.clone();
    bucket(move |it| s3.serve(&it), secret)
}

const fn keep_last(last: usize) -> Retention {
    Retention {
        last,
        within_seconds: 0,
    }
}

impl Site {
    fn new() -> Self {
        let s3 = S3::default();
        let repository = Repository::prepare(honest(&s3, secret())).unwrap();
        Self { s3, repository }
    }

    /// The repository, as a command sees it whose replies `serve` gives.
    fn behind(&self, serve: impl Fn(Request) -> Reply + Send + Sync + 'static) -> Repository {
        let mut repository = self.repository.clone();
        repository.bucket = bucket(serve, secret());
        repository
    }

    fn series(&self) -> Series {
        self.repository.series(NAME).unwrap()
    }

    fn upload(&self, stream: &[u8]) -> Upload {
        let mut upload = self
            .repository
            .begin(self.series(), disk(0).volume(), None)
            .unwrap();
        stream
            .chunks(3 << 20)
            .for_each(|it| upload.put(it).unwrap());
        upload.drain().unwrap();
        upload
    }

    fn back_up(&self, stream: &[u8], is_full: bool) -> Manifest {
        let upload = self.upload(stream);
        let disk = disk(100 * upload.id.number);
        self.repository.finish(upload, disk, is_full).unwrap()
    }

    /// The streams of a chain, one after the other.
    fn restore(&self, backup: &Manifest) -> io::Result<Vec<u8>> {
        let (series, mut all) = (self.series(), Vec::new());
        for link in series.chain(backup).map_err(io::Error::other)? {
            self.repository.read(&series, link).read_to_end(&mut all)?;
        }
        Ok(all)
    }

    fn prune(&self, retention: Retention) -> Vec<u64> {
        (self.repository.prune(&self.series(), retention, u64::MAX)).unwrap();
        self.numbers()
    }

    fn numbers(&self) -> Vec<u64> {
        Vec::from_iter(self.series().backups().map(|it| it.id.number))
    }

    fn objects(&self) -> BTreeMap<String, Vec<u8>> {
        let objects = self.s3.0.lock().unwrap().clone().into_iter();
        objects.map(|(name, it)| (name, it.into())).collect()
    }

    fn tamper(&self, name: &str, object: Option<Vec<u8>>) {
        let mut objects = self.s3.0.lock().unwrap();
        match object {
            Some(it) => objects.insert(name.into(), it.into()),
            None => objects.remove(name),
        };
    }

    /// Leaves the objects that release 0.3.0 would have written.
    fn forget_confirmations(&self) {
        (self.s3.0.lock().unwrap()).retain(|name, _| !name.ends_with("/confirmed"));
    }
}

#[test]
fn streams_of_any_length_come_back_and_the_bucket_sees_nothing() {
    let site = Site::new();
    for length in [0, 1, PIECE_BYTES - 1, PIECE_BYTES, 9 * PIECE_BYTES + 1] {
        let stream = Vec::from_iter(b"plain text".iter().copied().cycle().take(length));
        assert!(site.restore(&site.back_up(&stream, true)).unwrap() == stream);
    }

    for (name, object) in site.objects() {
        let start = String::from_utf8_lossy(&object[..object.len().min(4096)]) + &*name;
        assert!(!start.contains("plain") && !start.contains("web1"));
    }
}

#[test]
fn only_the_right_secret_opens_a_prepared_bucket() {
    let Site { s3, .. } = Site::new();
    let with = |secret| honest(&s3, secret);

    let typed = format!("\u{feff}{}\r\n", "0707-0707 ".repeat(8));
    assert!(Repository::open(with(typed.parse().unwrap())).is_ok());
    assert!("0707".parse::<Secret>().is_err());
    for open in [Repository::open, Repository::prepare] {
        let opened = open(with(Secret::generate()));
        assert!(matches!(opened, Err(Error::WrongSecret)));
    }
    let empty = honest(&S3::default(), secret());
    assert!(matches!(Repository::open(empty), Err(Error::NotPrepared)));
}

#[test]
fn a_bucket_that_changes_swaps_or_hides_any_object_is_found_out() {
    let site = Site::new();
    site.back_up(&vec![1; PIECE_BYTES + 5], true);
    let newest = site.back_up(&[2; 5], false);
    // With its copy, a manifest would outlive each lie.
    site.forget_confirmations();
    let mut objects = site.objects();
    objects.retain(|name, _| name.contains('/'));

    for (name, object) in &objects {
        let mut flipped = object.clone();
        flipped[object.len() / 2] ^= 1;
        let (short, long) = (object[1..].to_vec(), vec![0; 2 * PIECE_BYTES]);
        let others = objects.values().filter(|it| *it != object).cloned();
        let lies = others.chain([flipped, short, long, Vec::new()]).map(Some);

        for lie in lies.chain([None]) {
            site.tamper(name, lie);
            let is_listed = site.series().backups().any(|it| *it == newest);
            assert!(!is_listed || site.restore(&newest).is_err(), "{name}");
        }
        site.tamper(name, Some(object.clone()));
        assert_eq!(site.restore(&newest).unwrap().len(), PIECE_BYTES + 10);
    }
}

#[test]
fn a_pruning_keeps_what_the_wanted_back_ups_build_on() {
    let site = Site::new();
    for is_full in [true, false, false, true, false, true, false] {
        site.back_up(b"stream", is_full);
    }

    assert_eq!(site.prune(keep_last(5)), [1, 2, 3, 4, 5, 6, 7]);
    assert_eq!(site.prune(within(301)), [4, 5, 6, 7]);
    assert_eq!(site.prune(keep_last(0)), [6, 7]);
    assert_eq!(site.objects().len(), 1 + 2 * 3);

    site.repository.delete(site.series().everything()).unwrap();
    assert_eq!(site.objects().len(), 1);
}

#[test]
fn a_new_volume_of_the_same_name_pushes_out_none_of_the_old_ones_back_ups() {
    let site = Site::new();
    let volumes = [(8, 1), (8, 1), (8, 1), (8, 2), (9, 1), (9, 1), (9, 1)];
    for (time, (cluster, id)) in (0..).step_by(100).zip(volumes) {
        let cluster = [cluster; 32];
        let disk = Disk {
            cluster,
            id,
            ..disk(time)
        };
        site.repository
            .finish(site.upload(b"stream"), disk, true)
            .unwrap();
    }

    assert_eq!(site.prune(keep_last(2)), [2, 3, 4, 6, 7]);
    let within = Retention {
        last: 0,
        within_seconds: 1,
    };
    assert_eq!(site.prune(within), [3, 4, 7]);

    let series = site.series();
    let former = series.those(|it| it.disk.cluster != [9; 32]).unwrap();
    site.repository.delete(former).unwrap();
    assert_eq!(site.prune(Retention::ALL), [7]);
    assert_eq!(site.objects().len(), 1 + 3);
}

#[test]
fn a_broken_chain_is_not_built_on_and_does_not_push_out_a_sound_one() {
    let site = Site::new();
    let sound = site.back_up(b"1", true);
    let broken = site.back_up(b"2", true);
    site.back_up(b"3", false);
    let name = format!("manifests/{}/{}", site.series().key, broken.id);
    site.tamper(&name, Some(vec![0; 100]));

    assert_eq!(site.series().base(), None);
    assert_eq!(site.prune(keep_last(1)), [1, 2, 3]);
    assert_eq!(site.restore(&sound).unwrap(), b"1");

    site.back_up(b"4", true);
    assert_eq!(site.prune(keep_last(1)), [4]);
    assert_eq!(site.objects().len(), 1 + 3);
}

#[test]
fn a_chain_ends_when_it_is_long_or_has_doubled() {
    let mut series = Site::new().series();
    let mut add = |number: u64, is_full: bool, stream_bytes| {
        let id = |number| BackupId { number, nonce: 0 };
        let manifest = Manifest {
            id: id(number),
            parent: (!is_full).then(|| id(number - 1)),
            disk: disk(0),
            stream_bytes,
        };
        let listed_pieces = pieces::count(stream_bytes);
        let attempt = Attempt {
            manifest: Some(manifest),
            manifest_object: Object::Sound,
            listed_pieces,
            listed_bytes: stream_bytes + listed_pieces * secret::SEAL_BYTES as u64,
            ..Attempt::default()
        };
        series.attempts.insert(id(number), attempt);
        series.base().is_some()
    };

    assert!(add(1, true, 1 << 30) && add(2, false, (1 << 30) - 1));
    assert!(!add(3, false, 1));
    assert!(add(4, true, 1) && (5..259).all(|it| add(it, false, 2)));
    assert!(!add(259, false, 2));
}

/// Back-ups and prunings overlap in any way, and some are killed. A pruning acts on an old listing.
#[test]
fn no_order_of_commands_harms_a_back_up_that_has_succeeded() {
    for seed in 0..200 {
        let (site, mut rng) = (Site::new(), StdRng::seed_from_u64(seed));
        let (mut uploads, mut listings) = (Vec::new(), Vec::new());
        let mut succeeded = BTreeMap::<BackupId, (Manifest, Vec<u8>)>::new();

        for step in 0..40u8 {
            match rng.random_range(0..5) {
                0 => uploads.push((site.upload(&[step]), step)),
                1 => listings.push(site.series()),
                2 | 3 if !uploads.is_empty() => {
                    let (upload, byte) = uploads.remove(rng.random_range(0..uploads.len()));
                    let base = upload.series.base().filter(|_| rng.random_bool(0.6));
                    let before = base.map(|it| succeeded[&it.id].1.clone());
                    if rng.random_bool(0.8)
                        && let Ok(it) = (site.repository).finish(upload, disk(0), before.is_none())
                    {
                        let contents = [before.unwrap_or_default(), vec![byte]].concat();
                        succeeded.insert(it.id, (it, contents));
                    }
                }
                4 if !listings.is_empty() => {
                    let listing = listings.remove(rng.random_range(0..listings.len()));
                    site.repository.prune(&listing, keep_last(1), 0).unwrap();
                }
                _ => {}
            }

            let series = site.series();
            let newest = succeeded.values().next_back().map(|it| &it.0);
            assert_eq!(series.backups().next_back(), newest, "seed {seed}");
            for backup in series.backups() {
                let restored = site.restore(backup).ok();
                assert_eq!(
                    restored.as_ref(),
                    Some(&succeeded[&backup.id].1),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn the_stored_format_is_pinned() {
    let site = Site::new();
    for line in include_str!("objects.txt").lines() {
        let (name, object) = line.split_once(' ').unwrap();
        site.tamper(name, Some(hex::decode(object).unwrap()));
    }

    assert!(Repository::open(site.repository.bucket.clone()).is_ok());
    let newest = site.series().base().unwrap().clone();
    assert_eq!((newest.id.number, &newest.disk), (2, &disk(200)));
    assert_eq!(site.restore(&newest).unwrap(), b"full, and more");
    assert_eq!(PIECE_BYTES, 8 << 20);

    let id = BackupId::new(3, disk(0).volume(), 7);
    let parts = [names::Part::Confirmed, names::Part::Deleting].map(|it| names::part("s", id, it));
    let directory = "pieces/s/3-000000000000000753ab7285f9efb11d";
    assert_eq!(
        parts,
        ["confirmed", "deleting"].map(|it| format!("{directory}/{it}"))
    );
}
