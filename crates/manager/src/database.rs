//! Where the manager's state lives: keys and values, read once and then changed in transactions.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use redb::{ReadableTable, TableDefinition};

/// A key and its value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

/// A key and its new value, or `None` to remove it.
pub(crate) type Change = (Vec<u8>, Option<Vec<u8>>);

/// All that the manager asks of a database.
pub(crate) trait Database: Send {
    /// Every row.
    fn load(&mut self) -> Result<Vec<Row>, DatabaseError>;

    /// Makes all the changes or none, durably. After an error nobody knows which, so the manager must stop.
    fn commit(&mut self, changes: &[Change]) -> Result<(), DatabaseError>;
}

/// Why the manager's state cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// Another process has it open.
    #[error("{0} is in use by another manager\nhint: stop that process, or give this one its own data_dir")]
    InUse(PathBuf),
    /// The disk or the file is at fault.
    #[error("cannot use the database in {0}: {1}")]
    Failed(PathBuf, Box<redb::Error>),
    /// Another release wrote it, or it is damaged.
    #[error("the database is not in a format that this release knows\nhint: run the release that wrote it")]
    Format,
    /// Its records bear another signature.
    #[error("the database belongs to the manager with the key {0}\nhint: check `key_file` and `data_dir`")]
    OtherKey(stonework_map::PublicKey),
}

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

/// The state is read only at the start, so the cache serves only to spare commits from reading.
const CACHE_BYTES: usize = 16 << 20;

/// One redb file, which one process at a time may open.
pub(crate) struct Embedded {
    directory: PathBuf,
    database: redb::Database,
}

impl Embedded {
    pub(crate) fn open(directory: &Path) -> Result<Self, DatabaseError> {
        match Self::create(directory) {
            Ok(database) => Ok(Self { directory: directory.into(), database }),
            Err(redb::Error::DatabaseAlreadyOpen) => Err(DatabaseError::InUse(directory.into())),
            Err(error) => Err(DatabaseError::Failed(directory.into(), Box::new(error))),
        }
    }

    fn create(directory: &Path) -> Result<redb::Database, redb::Error> {
        fs::create_dir_all(directory)?;
        let file = directory.join(format!("manager{}.redb", stonework_map::VARIANT));
        let database = redb::Builder::new().set_cache_size(CACHE_BYTES).create(file)?;
        // A commit syncs the file, but not the names that lead to it.
        let sync = |path: &Path| -> io::Result<()> { File::open(path)?.sync_all() };
        sync(directory)?;
        sync(&directory.join(".."))?;
        Ok(database)
    }

    fn transact<T>(
        &self,
        work: impl FnOnce(&mut redb::Table<&[u8], &[u8]>) -> Result<T, redb::Error>,
    ) -> Result<T, DatabaseError> {
        let attempt = || -> Result<T, redb::Error> {
            let transaction = self.database.begin_write()?;
            let outcome = work(&mut transaction.open_table(ROWS)?)?;
            transaction.commit()?;
            Ok(outcome)
        };
        attempt().map_err(|error| DatabaseError::Failed(self.directory.clone(), Box::new(error)))
    }
}

impl Database for Embedded {
    fn load(&mut self) -> Result<Vec<Row>, DatabaseError> {
        self.transact(|table| {
            let rows = table.iter()?.map(|row| row.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())));
            Ok(rows.collect::<Result<_, _>>()?)
        })
    }

    fn commit(&mut self, changes: &[Change]) -> Result<(), DatabaseError> {
        self.transact(|table| {
            for (key, value) in changes {
                match value {
                    Some(value) => table.insert(key.as_slice(), value.as_slice())?,
                    None => table.remove(key.as_slice())?,
                };
            }
            Ok(())
        })
    }
}
