use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::pieces::PIECE_BYTES;
use crate::*;

const NAME: &str = "acme:web1";

struct Site {
    store: Arc<InMemory>,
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

fn keep_last(last: usize) -> Retention {
    Retention {
        last,
        within_seconds: 0,
    }
}

impl Site {
    fn new() -> Self {
        let store = Arc::new(InMemory::new());
        let repository = Repository::prepare(Bucket::new(store.clone(), secret())).unwrap();
        Self { store, repository }
    }

    fn series(&self) -> Series {
        self.repository.series(NAME).unwrap()
    }

    fn upload(&self, stream: &[u8]) -> Upload {
        let mut upload = self.repository.begin(self.series());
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
        self.repository.prune(&self.series(), retention).unwrap();
        Vec::from_iter(self.series().manifests.keys().map(|it| it.number))
    }

    fn objects(&self) -> BTreeMap<String, Vec<u8>> {
        let listed: Vec<_> = block_on(self.store.list(None).try_collect()).unwrap();
        let fetch = |it| block_on(async { self.store.get(it).await?.bytes().await }).unwrap();
        let names = listed.iter().map(|it| &it.location);
        names.map(|it| (it.to_string(), fetch(it).into())).collect()
    }

    fn tamper(&self, name: &str, object: Option<Vec<u8>>) {
        match object {
            Some(it) => drop(block_on(self.store.put(&name.into(), it.into())).unwrap()),
            None => block_on(self.store.delete(&name.into())).unwrap(),
        }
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
    let Site { store, .. } = Site::new();
    let with = |secret| Bucket::new(store.clone(), secret);

    let typed = format!("\u{feff}{}\r\n", "0707-0707 ".repeat(8));
    assert!(Repository::open(with(typed.parse().unwrap())).is_ok());
    assert!("0707".parse::<Secret>().is_err());
    for open in [Repository::open, Repository::prepare] {
        let opened = open(with(Secret::generate()));
        assert!(matches!(opened, Err(Error::WrongSecret)));
    }
    let empty = Bucket::new(Arc::new(InMemory::new()), secret());
    assert!(matches!(Repository::open(empty), Err(Error::NotPrepared)));
}

#[test]
fn a_bucket_that_changes_swaps_or_hides_any_object_is_found_out() {
    let site = Site::new();
    site.back_up(&vec![1; PIECE_BYTES + 5], true);
    let newest = site.back_up(&[2; 5], false);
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
    let within = |within_seconds| Retention {
        last: 0,
        within_seconds,
    };

    assert_eq!(site.prune(keep_last(5)), [1, 2, 3, 4, 5, 6, 7]);
    assert_eq!(site.prune(within(301)), [4, 5, 6, 7]);
    assert_eq!(site.prune(keep_last(0)), [6, 7]);
    assert_eq!(site.objects().len(), 1 + 2 * 2);

    site.repository.delete_all(&site.series()).unwrap();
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

    site.repository.delete_former(&site.series()).unwrap();
    assert_eq!(site.prune(Retention::ALL), [7]);
    assert_eq!(site.objects().len(), 1 + 2);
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
        series.manifests.insert(manifest.id, Some(manifest));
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
                    site.repository.prune(&listing, keep_last(1)).unwrap();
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
}
