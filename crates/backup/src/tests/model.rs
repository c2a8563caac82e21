//! Rival commands with wrong clocks, on a bucket that drops, delays, repeats and garbles any request or reply,
//! and hides objects for a while.
//!
//! Each command runs on a thread, and waits at each request until the seed gives it its turn. So commands overlap
//! in any way, and a seed always plays the same. In the end the bucket is honest, and each back-up that has
//! succeeded must restore exactly, unless an admin has deleted it or its rule has let it go.

use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use super::*;

const COMMANDS: u64 = 36;
const STEP_SECONDS: u64 = 100;
const MONTH_SECONDS: u64 = 30 * 86_400;
const RETENTIONS: [Retention; 4] = [
    Retention::ALL,
    keep_last(1),
    keep_last(3),
    within(5 * STEP_SECONDS),
];

#[derive(Clone, Copy, Debug)]
enum Command {
    BackUp {
        volume: u64,
        is_full: bool,
        nonce: u64,
    },
    Prune,
    Delete {
        only: Option<u64>,
    },
}

/// What truly happened.
#[derive(Default)]
struct History {
    now: u64,
    /// The contents of each attempt that has come to its end, and when it truly began.
    attempts: BTreeMap<BackupId, (Vec<u8>, u64)>,
    succeeded: Vec<Manifest>,
    /// What admins have been shown, and have agreed to delete.
    deleted: BTreeSet<BackupId>,
    /// The manager's note of each volume's last number.
    noted: BTreeMap<u64, u64>,
}

/// What a command's thread says: a request and where its reply goes, or that it has ended.
type Call = Option<(Request, Sender<Reply>)>;

/// How far the clocks of the manager and of the command are ahead, in seconds.
struct Clocks {
    manager: i64,
    own: i64,
}

fn play(
    command: Command,
    repository: &Repository,
    (retention, clocks): (Retention, Clocks),
    history: &Mutex<History>,
) -> Result<()> {
    let history = || history.lock().unwrap();
    let prune = |series: &Series| {
        let now = history().now.strict_add_signed(clocks.own);
        repository.prune(series, retention, now).map(drop)
    };
    let series = repository.series(NAME)?;
    match command {
        Command::BackUp {
            volume,
            is_full,
            nonce,
        } => {
            // Only the snapshot of a volume's last success is kept, to compare with.
            let noted = history().noted.get(&volume).copied();
            let base = series
                .base()
                .filter(|it| it.disk.id == volume && Some(it.id.number) >= noted);
            let before = base
                .filter(|_| !is_full)
                .map(|it| history().attempts[&it.id].0.clone());
            let taken = noted.filter(|_| base.is_none());

            let (now, key) = (history().now, (disk(0).cluster, volume));
            let mut upload = repository.begin(series, key, taken)?;
            upload.id = BackupId::new(upload.id.number, key, nonce);
            let stream = nonce.to_le_bytes();
            upload.put(&stream)?;
            let contents = [before.as_deref().unwrap_or_default(), &stream].concat();
            history().attempts.insert(upload.id, (contents, now));
            let disk = Disk {
                id: volume,
                ..disk(now.strict_add_signed(clocks.manager))
            };
            let made = repository.finish(upload, disk, before.is_none())?;
            history().noted.insert(volume, made.id.number);
            history().succeeded.push(made);
            prune(&repository.series(NAME)?)
        }
        Command::Prune => prune(&series),
        Command::Delete { only } => {
            let deletion = match only {
                Some(volume) => series.those(|it| it.disk.id == volume)?,
                None => series.everything(),
            };
            history().deleted.extend(&deletion.ids);
            repository.delete(deletion)
        }
    }
}

/// A bucket whose objects are safe, behind a front that is not.
struct Liar {
    s3: S3,
    rng: StdRng,
    rate: f64,
    /// Requests that have yet to take effect, or to do so again.
    late: Vec<Request>,
    /// The first reply to each question.
    stale: BTreeMap<String, Reply>,
    /// Objects that no reply shows for a while.
    hidden: Vec<String>,
}

impl Liar {
    /// Hides all or some of one back-up's objects, or shows all again.
    fn choose_hidden(&mut self) {
        let objects = self.s3.0.lock().unwrap();
        let ids = Vec::from_iter(objects.keys().filter_map(|it| it.split('/').nth(2)));
        self.hidden.clear();
        if !ids.is_empty() && self.rng.random_bool(0.6) {
            let id = ids[self.rng.random_range(0..ids.len())];
            let own = objects.keys().filter(|it| it.contains(id));
            self.hidden
                .extend(own.filter(|_| self.rng.random_bool(0.7)).cloned());
        }
    }

    fn serve(&mut self, request: Request) -> Reply {
        if self.rng.random_bool(self.rate / 10.0) {
            self.choose_hidden();
        }
        let rng = &mut self.rng;
        if !self.late.is_empty() && rng.random_bool(0.02) {
            self.s3
                .serve(&self.late.swap_remove(rng.random_range(0..self.late.len())));
        }
        let failure = (StatusCode::SERVICE_UNAVAILABLE, Bytes::new());
        let lie = rng.random_bool(self.rate).then(|| rng.random_range(0..8));
        if request.method != Method::GET {
            if matches!(lie, Some(0..=3)) {
                self.late.push(request.clone());
            }
            let is_served = !matches!(lie, Some(0 | 1 | 4));
            let reply = is_served.then(|| self.s3.serve(&request));
            return reply
                .filter(|_| !matches!(lie, Some(2 | 5)))
                .unwrap_or(failure);
        }

        let mut shown = self.s3.0.lock().unwrap().clone();
        shown.retain(|name, _| !self.hidden.contains(name));
        let (status, body) = S3(Mutex::new(shown).into()).serve(&request);
        let question = format!("{} {:?}", request.name, request.query);
        let stale = self.stale.entry(question).or_insert((status, body.clone()));
        let mut lines = Vec::from_iter(body.split_inclusive(|it| *it == b'\n'));
        let (line, mut bytes) = (rng.random_range(0..lines.len().max(1)), body.to_vec());
        match (lie, request.is_listing()) {
            (None, _) => return (status, body),
            (Some(0), _) => return failure,
            (Some(1), _) => return stale.clone(),
            (Some(2), true) => bytes = b"<Error><Code>InternalError</Code></Error>".into(),
            (Some(3), true) => bytes = b"<ListBucketResult></ListBucketResult>".into(),
            (Some(4), true) => {
                lines.insert(line, lines[line]);
                bytes = lines.concat();
            }
            (Some(5 | 6), true) => {
                lines.remove(line);
                bytes = lines.concat();
            }
            (Some(2..=5), false) => return (StatusCode::NOT_FOUND, Bytes::new()),
            _ if bytes.is_empty() => bytes.push(0),
            _ => bytes[rng.random_range(0..body.len())] ^= 1,
        }
        (StatusCode::OK, bytes.into())
    }
}

/// Returns how many back-ups have been checked, and how many were pruned.
fn play_seed(seed: u64) -> (usize, usize) {
    let (site, history) = (Site::new(), Mutex::<History>::default());
    let mut rng = StdRng::seed_from_u64(seed);
    let retention = RETENTIONS[rng.random_range(0..RETENTIONS.len())];
    let mut liar = Liar {
        s3: site.s3.clone(),
        rng: StdRng::seed_from_u64(!seed),
        rate: [0.0, 0.01, 0.03, 0.1][rng.random_range(0..4)],
        late: Vec::new(),
        stale: BTreeMap::new(),
        hidden: Vec::new(),
    };
    let (overlap, start) = ([0.0, 0.01, 0.05][rng.random_range(0..3)], 2 * MONTH_SECONDS);

    thread::scope(|scope| {
        let mut running = Vec::<(Receiver<Call>, (Request, Sender<Reply>), bool)>::new();
        let mut times = (0..COMMANDS).map(|it| start + it * STEP_SECONDS).peekable();
        while times.peek().is_some() || !running.is_empty() {
            if (running.is_empty() || running.len() < 3 && rng.random_bool(overlap))
                && let Some(truth) = times.next()
            {
                let volume = u64::from(rng.random_bool(0.1));
                let command = match rng.random_range(0..40) {
                    0 => Command::Delete { only: None },
                    1 => Command::Delete {
                        only: Some(rng.random_range(0..2)),
                    },
                    2..8 => Command::Prune,
                    _ => Command::BackUp {
                        volume,
                        is_full: rng.random_bool(0.3),
                        nonce: rng.random(),
                    },
                };
                // A seed has one wrong clock. If both agree on a wrong time, nothing can tell.
                let error = MONTH_SECONDS as i64 * i64::from(rng.random_bool(0.1));
                let (manager, own) = [(error, 0), (0, error), (0, -error)][seed as usize % 3];
                let clocks = Clocks { manager, own };
                history.lock().unwrap().now = truth;

                let (calls, called) = channel();
                let end = calls.clone();
                let repository = site.behind(move |request| {
                    let (reply, replied) = channel();
                    calls.send(Some((request, reply))).unwrap();
                    replied.recv().unwrap()
                });
                let history = &history;
                scope.spawn(move || {
                    let _ = play(command, &repository, (retention, clocks), history);
                    end.send(None).unwrap();
                });
                let first = called.recv().unwrap().unwrap();
                running.push((called, first, false));
            }

            // The first runs least, so that some commands are very slow.
            let index = (0..2)
                .map(|_| rng.random_range(0..running.len()))
                .max()
                .unwrap();
            let (called, (request, reply), was_killed) = running.remove(index);
            let is_killed = was_killed || rng.random_bool(0.002);
            let answer = match is_killed {
                true => (StatusCode::FORBIDDEN, Bytes::new()),
                false => liar.serve(request),
            };
            reply.send(answer).unwrap();
            if let Some(next) = called.recv().unwrap() {
                running.insert(index, (called, next, is_killed));
            }
        }
    });

    liar.late.iter().for_each(|it| _ = site.s3.serve(it));
    check(seed, &site, &history.into_inner().unwrap(), retention)
}

fn check(seed: u64, site: &Site, history: &History, retention: Retention) -> (usize, usize) {
    let series = site.series();
    let (mut checked, mut pruned) = (0, 0);
    let began = |it: &Manifest| history.attempts[&it.id].1;
    let is_deleted = |backup: &Manifest| {
        let parent = |it: &Manifest| {
            history
                .succeeded
                .iter()
                .find(|other| Some(other.id) == it.parent)
        };
        let mut chain = std::iter::successors(Some(backup), |it| parent(it));
        chain.any(|it| {
            [Some(it.id), it.parent]
                .iter()
                .flatten()
                .any(|it| history.deleted.contains(it))
        })
    };

    for (index, backup) in history.succeeded.iter().enumerate() {
        let own = |it: &&Manifest| it.disk.id == backup.disk.id;
        // Rivals may end in another order than that of their numbers.
        let is_later = |(other, it): &(usize, &Manifest)| {
            own(it)
                && (*other > index || it.id.number > backup.id.number && began(it) >= began(backup))
        };
        let later = history.succeeded.iter().enumerate().filter(is_later);
        let later = Vec::from_iter(later.map(|it| it.1));
        // One whose confirmation has arrived counts, though its command may have heard otherwise.
        let is_unheard = |it: &&Manifest| {
            it.id > backup.id
                && !history.succeeded.contains(it)
                && series.attempts[&it.id].is_confirmed
        };
        let later = [
            later,
            Vec::from_iter(series.backups().filter(own).filter(is_unheard)),
        ]
        .concat();
        let age = (later
            .iter()
            .map(|it| began(it).saturating_sub(began(backup)))
            .max())
        .unwrap_or(0);
        let is_kept = later.len() < retention.last.max(1)
            || retention.within_seconds > 0 && age <= retention.within_seconds;

        if is_kept && !is_deleted(backup) {
            // Two rivals both succeed if the bucket hides each from the other. Their number then means either.
            let stands_for_it = |it: &Manifest| {
                it.id.number == backup.id.number && own(&it) && series.attempts[&it.id].is_confirmed
            };
            let restored = site.restore(backup).ok();
            let contents = Some(&history.attempts[&backup.id].0);
            assert_eq!(
                restored.as_ref(),
                contents,
                "seed {seed}, back-up {}",
                backup.id
            );
            assert!(
                series.backups().any(stands_for_it),
                "seed {seed}, back-up {}",
                backup.id
            );
            checked += 1;
        }
        pruned += usize::from(!is_deleted(backup) && !series.attempts.contains_key(&backup.id));
    }
    (checked, pruned)
}

#[test]
fn every_kept_back_up_restores_once_the_bucket_is_honest_again() {
    let seeds = std::env::var("STONEWORK_BUCKET_SEEDS").map_or(60, |it| it.parse().unwrap());
    let (checked, pruned): (Vec<_>, Vec<_>) = (0..seeds).map(play_seed).unzip();
    let (checked, pruned) = (checked.iter().sum::<usize>(), pruned.iter().sum::<usize>());
    assert!(
        checked > 200 && pruned > 100,
        "{checked} were checked, and {pruned} pruned"
    );
}
