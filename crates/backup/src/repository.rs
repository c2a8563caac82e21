//! All the back-ups under one prefix of a bucket.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;

use crate::pieces::{self, Download, Upload};
use crate::{BackupId, Bucket, Disk, Error, Manifest, Result, Retention, Series};

/// Its name says which layout the other objects have.
const MARKER: &str = "stonework-backups-1";
const MAX_MANIFEST_BYTES: usize = 4096;
const REQUESTS_IN_FLIGHT: usize = 16;
const THREADS: usize = 4;

/// A bucket whose secret has been checked. Its calls block, and any number of threads may make them.
#[derive(Clone)]
pub struct Repository {
    pub(crate) bucket: Bucket,
    pub(crate) runtime: Arc<Runtime>,
}

impl Repository {
    /// Opens what [`Self::prepare`] has made.
    pub fn open(bucket: Bucket) -> Result<Self> {
        let repository = Self::unchecked(bucket)?;
        repository.check_marker().map(|()| repository)
    }

    /// Makes a place for back-ups, or opens the one that is there.
    pub fn prepare(bucket: Bucket) -> Result<Self> {
        let repository = Self::unchecked(bucket.clone())?;
        match repository.check_marker() {
            Err(Error::NotPrepared) => {
                (repository.runtime).block_on(bucket.put(MARKER.into(), Vec::new()))?
            }
            checked => checked?,
        }
        Ok(repository)
    }

    fn unchecked(bucket: Bucket) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name("bucket")
            .enable_all()
            .build();
        let runtime = Arc::new(runtime.map_err(Error::Threads)?);
        Ok(Self { bucket, runtime })
    }

    fn check_marker(&self) -> Result<()> {
        match (self.runtime).block_on(self.bucket.clone().get(MARKER.into(), 0)) {
            Err(Error::Missing(_)) => Err(Error::NotPrepared),
            Err(Error::Damaged(_)) => Err(Error::WrongSecret),
            found => found.map(drop),
        }
    }

    /// Hexadecimal digits that tell this repository from those with other secrets.
    pub fn tag(&self) -> String {
        self.bucket.secret.hide("")
    }

    /// The back-ups under a volume's name.
    pub fn series(&self, name: &str) -> Result<Series> {
        (self.runtime).block_on(self.fetch_series(self.bucket.secret.hide(name)))
    }

    /// Every series, in no order.
    pub fn all_series(&self) -> Result<Vec<Series>> {
        self.runtime.block_on(async {
            let keys = stream::iter(self.bucket.children("manifests").await?);
            let series = keys.map(|key| self.fetch_series(key));
            series.buffered(REQUESTS_IN_FLIGHT).try_collect().await
        })
    }

    async fn fetch_series(&self, key: String) -> Result<Series> {
        let fetch = async |id| {
            let name = manifest_name(&key, id);
            match self.bucket.clone().get(name, MAX_MANIFEST_BYTES).await {
                Ok(bytes) => Ok(Some((id, borsh::from_slice(&bytes).ok()))),
                Err(Error::Damaged(_)) => Ok(Some((id, None))),
                // It has just been pruned.
                Err(Error::Missing(_)) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let ids = stream::iter(self.ids_in("manifests", &key).await?);
        let fetched = ids.map(fetch).buffered(REQUESTS_IN_FLIGHT);
        let manifests = fetched.try_filter_map(async |it| Ok(it));
        let manifests = manifests.try_collect().await?;
        Ok(Series { key, manifests })
    }

    /// Whatever has another kind of name is not ours, and is left alone.
    async fn ids_in(&self, kind: &str, series: &str) -> Result<BTreeSet<BackupId>> {
        let names = self.bucket.children(&format!("{kind}/{series}")).await?;
        Ok(names.iter().filter_map(|it| it.parse().ok()).collect())
    }

    /// Begins the next back-up of a series.
    pub fn begin(&self, series: Series) -> Upload {
        Upload::new(self, series)
    }

    /// Makes the back-up count. Unless it `is_full`, it builds on the [base](Series::base) of its series.
    pub fn finish(&self, mut upload: Upload, disk: Disk, is_full: bool) -> Result<Manifest> {
        let stream_bytes = upload.drain()?;
        let Upload { series, id, .. } = &upload;
        assert_eq!(series.key, self.bucket.secret.hide(&disk.name));
        let manifest = Manifest {
            id: *id,
            parent: (!is_full).then(|| series.base().expect("there is a base").id),
            disk,
            stream_bytes,
        };

        // A pruning spares this back-up's parent and pieces only while no other has reached its number, and
        // a deletion of the series spares nothing.
        let check_is_newest = async || {
            let ids = self.ids_in("manifests", &series.key).await?;
            let has_rival = ids.iter().any(|it| it.number >= id.number && it != id);
            let has_parent = manifest.parent.is_none_or(|it| ids.contains(&it));
            let directory = pieces::directory(&series.key, *id);
            let count = self.bucket.children(&directory).await?.len() as u64;
            let is_whole = has_parent && count == pieces::count(stream_bytes);
            (is_whole && !has_rival)
                .then_some(())
                .ok_or(Error::Overtaken)
        };
        let name = manifest_name(&series.key, *id);
        let bytes = borsh::to_vec(&manifest).expect("a vector takes any write");
        self.runtime.block_on(async {
            check_is_newest().await?;
            self.bucket.clone().put(name, bytes).await?;
            check_is_newest().await
        })?;
        Ok(manifest)
    }

    /// A back-up's own stream.
    pub fn read(&self, series: &Series, backup: &Manifest) -> Download {
        Download::new(self, &series.key, backup)
    }

    /// Deletes the back-ups that have expired, and what killed commands have left. Returns how many have
    /// expired.
    pub fn prune(&self, series: &Series, retention: Retention) -> Result<usize> {
        let expired = series.expired(retention);
        // A back-up that is still running has a higher number, or has been overtaken.
        self.delete(series, &expired, series.highest_number())?;
        Ok(expired.len())
    }

    /// Deletes the back-ups [of former volumes](Series::of_former_volumes).
    pub fn delete_former(&self, series: &Series) -> Result<()> {
        self.delete(series, &series.of_former_volumes(), series.highest_number())
    }

    /// Deletes all back-ups of a series. One that is running then fails.
    pub fn delete_all(&self, series: &Series) -> Result<()> {
        let all = Vec::from_iter(series.manifests.keys().rev().copied());
        self.delete(series, &all, u64::MAX)
    }

    /// Also deletes the pieces that have no manifest, up to `last_number`.
    fn delete(&self, series: &Series, ids: &[BackupId], last_number: u64) -> Result<()> {
        self.runtime.block_on(async {
            for &id in ids {
                self.bucket.delete([manifest_name(&series.key, id)]).await?;
            }
            for id in self.ids_in("pieces", &series.key).await? {
                let is_kept = series.manifests.contains_key(&id) && !ids.contains(&id);
                if !is_kept && id.number <= last_number {
                    let directory = pieces::directory(&series.key, id);
                    let pieces = self.bucket.children(&directory).await?.into_iter();
                    (self
                        .bucket
                        .delete(pieces.map(|it| format!("{directory}/{it}"))))
                    .await?;
                }
            }
            Ok(())
        })
    }
}

fn manifest_name(series: &str, id: BackupId) -> String {
    format!("manifests/{series}/{id}")
}
