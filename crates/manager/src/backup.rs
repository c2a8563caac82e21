//! Back-ups of the state and the key, and the move from the embedded database to etcd. Rows are
//! copied as they are.
//!
//! A back-up is [`HEADING`], then the key's secret and the rows in Borsh, then the BLAKE3 hash of
//! all that.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, io};

use stonework_control::{self as control, KeyFileError, ManagerAddress, ManagerClient};
use stonework_control::{create_file, load_key, rename_file, replace_file, replace_key};
use stonework_manager_core::{LoadError, State, UnloggedAct};
use stonework_map::NodeKey;

use crate::config::Config;
use crate::database::{self, Change, Database, DatabaseError, Embedded, Etcd, Row};
use crate::origin::Origin;

const HEADING: &[u8] = b"stonework backup 1\n";
const LEAD_POLL: Duration = Duration::from_millis(200);

/// Why a back-up, a restore or a move to etcd failed.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The manager's key cannot be read or written.
    #[error(transparent)]
    Key(#[from] KeyFileError),
    /// The manager's state cannot be read or written.
    #[error(transparent)]
    Database(#[from] DatabaseError),
    /// The running manager does not hand its state over.
    #[error(transparent)]
    Manager(#[from] control::Error),
    /// A file cannot be read or written.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// The file is something else, or of another release.
    #[error(
        "{0} is not a back-up in format 1\n\
         hint: if it is one in another, restore it with the release that made it"
    )]
    Format(PathBuf),
    /// The file has been cut short or changed.
    #[error("the back-up {0} is damaged\nhint: use another copy, or an older back-up")]
    Damaged(PathBuf),
    /// There is nothing to copy.
    #[error(
        "the manager's database is missing or empty\n\
         hint: check `data_dir` and [etcd] in its configuration"
    )]
    Empty,
    /// The destination is not empty, and nothing is ever overwritten.
    #[error(
        "the manager's database is not empty\nhint: use a new `data_dir`, or in etcd a new `prefix`"
    )]
    NotEmpty,
    /// The key file is not the back-up's.
    #[error(
        "{0} holds another key than the back-up does\nhint: move it away, or change `key_file`"
    )]
    OtherKey(PathBuf),
    /// A manager leads.
    #[error("a manager is running on this etcd and prefix\nhint: stop all managers first")]
    Running,
    /// There is nowhere to move to.
    #[error("the configuration has no [etcd]\nhint: add one; see docs/MANAGER.md")]
    NoEtcd,
}

impl From<LoadError> for BackupError {
    fn from(error: LoadError) -> Self {
        Self::Database(error.into())
    }
}

/// What was copied.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Contents {
    /// How many servers.
    pub servers: usize,
    /// How many volumes, not counting deleted ones.
    pub volumes: usize,
}

impl Contents {
    fn of(state: &State) -> Self {
        Self {
            servers: state.count_servers(),
            volumes: state.count_volumes(),
        }
    }
}

/// Writes the state, as of one moment, and the key to `file`, which only its owner can read. The
/// manager may be running.
pub fn back_up(config: &Config, file: &Path) -> Result<Contents, BackupError> {
    let key = load_key(&config.key_file)?;
    if config.etcd.is_none() && !Embedded::file(&config.data_dir).exists() {
        return Err(BackupError::Empty);
    }
    let rows = match config.etcd {
        Some(_) => database::open(config).and_then(|mut it| it.load()),
        None => Embedded::open_briefly(&config.data_dir).and_then(|mut it| it.load()),
    };
    let rows = match rows {
        Err(DatabaseError::InUse(_)) => {
            let address = ManagerAddress {
                addresses: vec![config.listen.to_string()],
                key: key.public(),
            };
            ManagerClient::new(key.clone(), address).rows()?
        }
        rows => rows?,
    };
    if rows.is_empty() {
        return Err(BackupError::Empty);
    }
    let contents = Contents::of(&State::load(&rows, key.public())?);
    let mut bytes = HEADING.to_vec();
    borsh::to_writer(&mut bytes, &(key.seed(), rows)).expect("writing to memory cannot fail");
    bytes.extend(*blake3::hash(&bytes).as_bytes());
    write_backup(file, &key, &bytes).map_err(|error| BackupError::File(file.into(), error))?;
    Ok(contents)
}

/// Puts a back-up into an empty database, and its key into `key_file`. A manager that starts on it
/// is recovering.
pub fn restore(config: &Config, file: &Path) -> Result<Contents, BackupError> {
    let (key, rows) = read(file)?;
    let mut state = State::load(&rows, key.public())?;
    let has_key = config.key_file.exists();
    if has_key && load_key(&config.key_file)?.public() != key.public() {
        return Err(BackupError::OtherKey(config.key_file.clone()));
    }
    let mut database = database::open(config)?;
    lead(database.as_mut(), config)?;
    if !database.load()?.is_empty() {
        database.resign();
        return Err(BackupError::NotEmpty);
    }
    if !has_key {
        replace_key(&config.key_file, &key)?;
    }
    state.begin_recovery();
    state.note_act(act_of_this_process("restored a back-up"));
    database.commit(&as_changes(updated(rows, &mut state)))?;
    database.resign();
    Ok(Contents::of(&state))
}

/// Copies a stopped manager's embedded database into etcd, and sets it aside. If that is cut short,
/// it can be run again.
pub fn migrate(config: &Config) -> Result<Contents, BackupError> {
    let mut etcd = Etcd::new(config.etcd.as_ref().ok_or(BackupError::NoEtcd)?)?;
    let file = Embedded::file(&config.data_dir);
    if !file.exists() {
        return Err(BackupError::Empty);
    }
    let mut embedded = Embedded::open(&config.data_dir)?;
    let rows = embedded.load()?;
    let mut state = State::load(&rows, load_key(&config.key_file)?.public())?;
    // No start on etcd could tell that the directory was a copy.
    Origin(config.data_dir.clone()).check(&mut state, &config.admins);
    state.note_act(act_of_this_process("moved the state to etcd"));
    let (rows, contents) = (updated(rows, &mut state), Contents::of(&state));
    lead(&mut etcd, config)?;
    let present = etcd.load()?;
    if present.is_empty() {
        etcd.commit(&as_changes(rows))?;
    } else if !State::are_alike(&present, &rows) {
        etcd.resign();
        return Err(BackupError::NotEmpty);
    }
    etcd.resign();
    let set_aside = rename_file(&file, &file.with_added_extension("migrated"));
    set_aside
        .map(|()| contents)
        .map_err(|error| BackupError::File(file, error))
}

/// Such a command uses no admin's key, so it is put down to the user who runs it.
fn act_of_this_process(what: &str) -> UnloggedAct {
    let user = env::var("SUDO_USER").or_else(|_| env::var("USER"));
    let host = fs::read_to_string("/proc/sys/kernel/hostname");
    let (user, host) = (user.unwrap_or_default(), host.unwrap_or_default());
    let uid = rustix::process::getuid().as_raw();
    let by = format!("{user}@{} (uid {uid})", host.trim());
    let at_seconds = (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |it| it.as_secs());
    UnloggedAct::new(what.into(), by, at_seconds)
}

/// Waits out a leader that has died, but not one that lives.
fn lead(database: &mut dyn Database, config: &Config) -> Result<(), BackupError> {
    let takeover_seconds = config
        .etcd
        .as_ref()
        .map_or(0, |etcd| etcd.takeover_seconds.get());
    let deadline = Instant::now() + 2 * Duration::from_secs(takeover_seconds.into());
    loop {
        match database.try_lead() {
            Ok(true) => return Ok(()),
            outcome if Instant::now() >= deadline => {
                return Err(outcome.err().map_or(BackupError::Running, Into::into));
            }
            _ => std::thread::sleep(LEAD_POLL),
        }
    }
}

/// The rows from which the state was loaded, with its changes since.
fn updated(rows: Vec<Row>, state: &mut State) -> Vec<Row> {
    let all = BTreeMap::from_iter(as_changes(rows).into_iter().chain(state.take_changes()));
    (all.into_iter())
        .filter_map(|(key, value)| Some((key, value?)))
        .collect()
}

fn as_changes(rows: Vec<Row>) -> Vec<Change> {
    rows.into_iter()
        .map(|(key, value)| (key, Some(value)))
        .collect()
}

fn read(file: &Path) -> Result<(NodeKey, Vec<Row>), BackupError> {
    let bytes = fs::read(file).map_err(|error| BackupError::File(file.into(), error))?;
    if !bytes.starts_with(HEADING) {
        return Err(BackupError::Format(file.into()));
    }
    let body = bytes
        .split_last_chunk::<32>()
        .filter(|(body, hash)| blake3::hash(body) == **hash);
    let parsed = body.and_then(|(body, _)| borsh::from_slice(body.strip_prefix(HEADING)?).ok());
    let (seed, rows) = parsed.ok_or_else(|| BackupError::Damaged(file.into()))?;
    Ok((NodeKey::from_seed(seed), rows))
}

/// A back-up may replace an older one with the same key, but no other file. Another cluster's may
/// hold the only copy of its key.
fn write_backup(path: &Path, key: &NodeKey, bytes: &[u8]) -> io::Result<()> {
    // Another cluster's daily back-up may be making the file at this moment.
    match create_file(path, bytes, 0o600) {
        Err(_) if path.symlink_metadata().is_ok() => {}
        result => return result,
    }

    let own_start = [HEADING, &key.seed()].concat();
    let what = match path.is_file().then(|| fs::read(path)).transpose()? {
        Some(old) if old.is_empty() || old.starts_with(&own_start) => {
            return replace_file(path, bytes, 0o600);
        }
        Some(old) if old.starts_with(&HEADING[..HEADING.len() - 2]) => {
            "a back-up of another cluster, or in another format"
        }
        _ => "not a back-up",
    };
    Err(io::Error::other(format!(
        "it exists, and is {what}\nhint: choose another path"
    )))
}
