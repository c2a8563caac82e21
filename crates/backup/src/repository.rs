//! All the back-ups under one prefix of a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;

use crate::bucket::{Depth, Listed, REQUESTS_IN_FLIGHT};
use crate::names::{self, MANIFESTS, PIECES, Part};
use crate::pieces::{Download, Upload};
use crate::series::{Attempt, Object};
use crate::{
    BackupId, Bucket, Deletion, Disk, Error, Manifest, Result, Retention, Series, VolumeKey,
};

/// Its name says which layout the other objects have.
const MARKER: &str = "stonework-backups-1";
const THREADS: usize = 4;

/// What a listing may make us keep: the names in a bucket, the attempts under one, and the pieces that are
/// deleted at once.
const MAX_SERIES: usize = 1 << 20;
const MAX_ATTEMPTS: usize = 1 << 17;
const MAX_DELETED_PIECES: usize = 1 << 22;

/// A bucket whose secret has been checked. Its calls block, and any number of threads may make them.
#[derive(Clone)]
pub struct Repository {
    pub(crate) bucket: Bucket,
    pub(crate) runtime: Arc<Runtime>,
    /// The sealed marker, which is random.
    marker: Arc<[u8]>,
}

impl Repository {
    /// Opens what [`Self::prepare`] has made.
    pub fn open(bucket: Bucket) -> Result<Self> {
        Self::open_on(bucket, runtime()?)
    }

    /// Makes a place for back-ups, or opens the one that is there.
    pub fn prepare(bucket: Bucket) -> Result<Self> {
        let runtime = runtime()?;
        match Self::open_on(bucket.clone(), runtime.clone()) {
            Err(Error::NotPrepared) => runtime.block_on(bucket.put(MARKER, Vec::new()))?,
            opened => return opened,
        }
        Self::open_on(bucket, runtime)
    }

    pub(crate) fn open_on(bucket: Bucket, runtime: Arc<Runtime>) -> Result<Self> {
        let marker = match runtime.block_on(bucket.get_sealed(MARKER)) {
            Err(Error::Missing(_)) => return Err(Error::NotPrepared),
            found => found?,
        };
        (bucket.secret.open(MARKER, marker.clone())).ok_or(Error::WrongSecret)?;
        Ok(Self {
            bucket,
            runtime,
            marker: marker.into(),
        })
    }

    /// For the requests whose failure would throw a copy away.
    pub(crate) fn patient(&self) -> Self {
        Self {
            bucket: self.bucket.patient(),
            ..self.clone()
        }
    }

    /// Hexadecimal digits that tell this repository from others, by whichever address it is reached.
    pub fn tag(&self) -> String {
        let Bucket { name, prefix, .. } = &self.bucket;
        let place = format!("{name}/{prefix}/{}", hex::encode(&self.marker));
        self.bucket.secret.hide(&place)
    }

    /// What release 0.3.0 has for a tag. Repositories with one secret share it.
    pub fn shared_tag(&self) -> String {
        self.bucket.secret.hide("")
    }

    /// The back-ups under a volume's name.
    pub fn series(&self, name: &str) -> Result<Series> {
        (self.runtime).block_on(self.fetch_series(self.bucket.secret.hide(name)))
    }

    /// Every series, in no order.
    pub fn all_series(&self) -> Result<Vec<Series>> {
        self.runtime.block_on(async {
            let keys = stream::iter(self.keys_in(&[MANIFESTS, PIECES]).await?);
            let series = keys.map(|key| self.fetch_series(key));
            series.buffered(REQUESTS_IN_FLIGHT).try_collect().await
        })
    }

    /// Tells of any name whether the bucket lists a manifest under it.
    pub fn names(&self) -> Result<impl Fn(&str) -> bool> {
        let keys = self.runtime.block_on(self.keys_in(&[MANIFESTS]))?;
        Ok(move |name: &str| keys.contains(&self.bucket.secret.hide(name)))
    }

    /// Those of these back-ups, each with its volume's name, whose manifests the bucket says that it lacks.
    pub fn missing<'a>(
        &self,
        backups: impl Iterator<Item = (&'a str, BackupId)>,
    ) -> Result<BTreeSet<BackupId>> {
        let ask = async |(name, id): (&str, BackupId)| {
            let object = names::manifest(&self.bucket.secret.hide(name), id);
            match self.bucket.get_sealed(&object).await {
                Err(Error::Missing(_)) => Ok(Some(id)),
                given => given.map(|_| None),
            }
        };
        let answers = stream::iter(backups).map(ask).buffered(REQUESTS_IN_FLIGHT);
        let answers: Vec<_> = self.runtime.block_on(answers.try_collect())?;
        Ok(answers.into_iter().flatten().collect())
    }

    async fn keys_in(&self, directories: &[&str]) -> Result<BTreeSet<String>> {
        let mut keys = BTreeSet::new();
        for directory in directories {
            let visit = |Listed { name, .. }: Listed| {
                let is_key = name.len() == 32 && name.bytes().all(|it| it.is_ascii_hexdigit());
                if is_key && keys.len() < MAX_SERIES {
                    keys.insert(name.to_owned());
                }
                is_key && keys.len() < MAX_SERIES
            };
            (self.bucket.list(directory, Depth::Directories, visit)).await?;
        }
        Ok(keys)
    }

    /// The pieces are listed first, so that whatever condemns them is read later.
    async fn fetch_series(&self, key: String) -> Result<Series> {
        let mut attempts = BTreeMap::new();
        self.list_parts(&key, None, &mut attempts).await?;
        self.list_manifests(&key, &mut attempts).await?;
        self.read_manifests(&key, attempts.iter_mut()).await?;

        // A back-up that has ended between the two listings must not pass for one that lacks pieces.
        let newest = attempts.values().rev().find_map(Attempt::backup);
        let late = newest.filter(|it| !attempts[&it.id].has_pieces_of(it));
        if let Some(id) = late.map(|it| it.id) {
            self.list_parts(&key, Some(id), &mut attempts).await?;
        }
        Ok(Series { key, attempts })
    }

    async fn list_manifests(&self, key: &str, attempts: &mut Attempts) -> Result<()> {
        let visit = |listed: Listed| {
            let attempt = entry(attempts, listed.name);
            attempt.is_some_and(|it| {
                it.manifest_object = Object::Unread;
                it.stored_at_seconds = listed.stored_at_seconds;
                true
            })
        };
        let directory = format!("{MANIFESTS}/{key}");
        self.bucket
            .list(&directory, Depth::AllObjects, visit)
            .await?;
        check_count(attempts, directory)
    }

    /// Counts the pieces of one attempt, or of all. Whatever has another kind of name is not ours, and is left alone.
    async fn list_parts(
        &self,
        key: &str,
        only: Option<BackupId>,
        attempts: &mut Attempts,
    ) -> Result<()> {
        if let Some(it) = only.and_then(|id| attempts.get_mut(&id)) {
            (it.listed_pieces, it.listed_bytes) = (0, 0);
        }
        let only_text = only.map(|it| it.to_string());
        let mut visit = |listed: Listed| {
            let (id, part) = match &only_text {
                Some(id) => (id.as_str(), listed.name),
                None => listed.name.split_once('/')?,
            };
            let (part, it) = (Part::parse(part)?, entry(attempts, id)?);
            it.is_marked |= part == Part::Deleting;
            if let Part::Piece(_) = part {
                it.listed_pieces += 1;
                it.listed_bytes = it.listed_bytes.saturating_add(listed.size_bytes);
            }
            Some(())
        };
        let directory = only.map_or(format!("{PIECES}/{key}"), |id| names::directory(key, id));
        (self
            .bucket
            .list(&directory, Depth::AllObjects, |it| visit(it).is_some()))
        .await?;
        check_count(attempts, directory)
    }

    /// Asks for each manifest and confirmation, whether or not it is listed.
    async fn read_manifests(
        &self,
        key: &str,
        attempts: impl Iterator<Item = (&BackupId, &mut Attempt)>,
    ) -> Result<()> {
        let read = async |name: String| match self.bucket.get(&name).await {
            Ok(bytes) => Ok((true, borsh::from_slice::<Manifest>(&bytes).ok())),
            Err(Error::Damaged(_)) => Ok((true, None)),
            Err(Error::Missing(_)) => Ok((false, None)),
            Err(error) => Err(error),
        };
        let fill = async |(&id, attempt): (&BackupId, &mut Attempt)| {
            let (is_given, manifest) = read(names::manifest(key, id)).await?;
            let (_, confirmation) = read(names::part(key, id, Part::Confirmed)).await?;
            attempt.is_confirmed = confirmation.is_some();
            attempt.manifest_object = match (is_given, &manifest) {
                (true, Some(_)) => Object::Sound,
                (true, None) => Object::Unread,
                // It has just been deleted, or is hidden. In doubt it counts, unless its pieces are gone too.
                (false, _) if attempt.listed_pieces == 0 => Object::Absent,
                (false, _) => attempt.manifest_object,
            };
            attempt.manifest = manifest.or(confirmation);
            if attempt.manifest_object != Object::Sound {
                let (is_marked, copy) = read(names::part(key, id, Part::Deleting)).await?;
                attempt.is_marked |= is_marked;
                attempt.manifest = attempt.manifest.take().or(copy);
            }
            Ok(())
        };
        let reads = stream::iter(attempts).map(fill);
        reads.buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Begins the next back-up of a series.
    ///
    /// The bucket may hide the newest back-up, whose pieces would then pass for a killed rival's. So a caller that
    /// cannot rule that out gives the number that it last knew to be `taken`, and the back-up is then full. That
    /// holds in an empty series too, or the next attempt would step over this one, and never condemn its pieces.
    pub fn begin(&self, series: Series, volume: VolumeKey, taken: Option<u64>) -> Result<Upload> {
        let taken = taken.filter(|it| *it < BackupId::MAX_NUMBER);
        let number = series.next_number().max(taken.map_or(0, |it| it + 1));
        let id = BackupId::new(number, volume, rand::random());
        if id.number > BackupId::MAX_NUMBER {
            return Err(Error::OutOfNumbers);
        }
        Ok(Upload::new(self, series, id))
    }

    /// Makes the back-up count. Unless it `is_full`, it builds on the [base](Series::base) of its series.
    pub fn finish(&self, mut upload: Upload, disk: Disk, is_full: bool) -> Result<Manifest> {
        let stream_bytes = upload.drain()?;
        let Upload { series, id, .. } = &upload;
        assert_eq!(series.key, self.bucket.secret.hide(&disk.name));
        let parent = (!is_full).then(|| series.base().expect("there is a base"));
        assert!(parent.is_none_or(|it| it.id.number + 1 == id.number));
        assert!(parent.is_none_or(|it| it.disk.volume() == disk.volume()));
        let manifest = Manifest {
            id: *id,
            parent: parent.map(|it| it.id),
            disk,
            stream_bytes,
        };

        let (this, key) = (self.patient(), &series.key);
        self.runtime.block_on(async {
            if !this.is_newest(key, &manifest, parent).await? {
                // Nobody can build on it yet. Once its manifest has been sent, somebody may.
                let _ = self.delete_parts(key, *id).await;
                return Err(Error::Overtaken);
            }
            (this
                .bucket
                .put(&names::manifest(key, *id), manifest.to_bytes()))
            .await?;
            if !this.is_newest(key, &manifest, parent).await? {
                return Err(Error::Overtaken);
            }
            let confirmation = names::part(key, *id, Part::Confirmed);
            this.bucket.put(&confirmation, manifest.to_bytes()).await
        })?;
        Ok(manifest)
    }

    /// A pruning spares a back-up's parent and pieces only while no other has reached its number. And a deletion
    /// spares them only if it finds the manifest after it has marked them.
    async fn is_newest(
        &self,
        key: &str,
        backup: &Manifest,
        parent: Option<&Manifest>,
    ) -> Result<bool> {
        let (mut attempts, links) = (BTreeMap::new(), [Some(backup), parent]);
        self.list_manifests(key, &mut attempts).await?;
        let has_parent = parent.is_none_or(|it| attempts.contains_key(&it.id));
        let is_rival = |id: &BackupId| id.number >= backup.id.number && *id != backup.id;
        let has_twin = (attempts.keys()).any(|it| is_rival(it) && it.number == backup.id.number);
        self.read_manifests(key, attempts.iter_mut().filter(|it| is_rival(it.0)))
            .await?;
        if !has_parent || has_twin || attempts.values().any(|it| it.manifest.is_some()) {
            return Ok(false);
        }

        for link in links.into_iter().flatten() {
            self.list_parts(key, Some(link.id), &mut attempts).await?;
            let attempt = attempts.remove(&link.id).unwrap_or_default();
            if attempt.is_marked || !attempt.has_pieces_of(link) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A back-up's own stream.
    pub fn read(&self, series: &Series, backup: &Manifest) -> Download {
        Download::new(self, &series.key, backup)
    }

    /// Deletes the back-ups that have expired, and what killed commands have left. Returns how many back-ups
    /// it has deleted.
    pub fn prune(&self, series: &Series, retention: Retention, now_seconds: u64) -> Result<usize> {
        let mut ids = retention.expired(series, now_seconds);
        if !ids.is_empty() {
            self.runtime.block_on(async {
                self.mark(series, &ids).await?;
                self.spare_news(series, &mut ids).await?;
                self.remove(series, &ids).await
            })?;
        }
        Ok(Deletion { series, ids }.backups().count())
    }

    /// Deletes what an admin has chosen, unless a newer back-up builds on it.
    pub fn delete(&self, Deletion { series, mut ids }: Deletion) -> Result<()> {
        self.runtime.block_on(async {
            // The admin may have taken long to answer, and a mark is never taken back.
            if self.spare_news(series, &mut ids).await? {
                return Err(Error::BuiltOn);
            }
            self.mark(series, &ids).await?;
            if self.spare_news(series, &mut ids).await? {
                return Err(Error::BuiltOn);
            }
            self.remove(series, &ids).await
        })
    }

    /// Makes each back-up fail that is one of these or builds on one, unless its manifest is in the bucket already.
    /// The mark also keeps the manifest's words, so that the next pruning can finish this one's work.
    async fn mark(&self, series: &Series, ids: &BTreeSet<BackupId>) -> Result<()> {
        let mark = async |id: &BackupId| {
            let copy = series.attempts[id]
                .manifest
                .as_ref()
                .map(Manifest::to_bytes);
            let name = names::part(&series.key, *id, Part::Deleting);
            self.bucket.put(&name, copy.unwrap_or_default()).await
        };
        let marks = stream::iter(ids.iter().rev()).map(mark);
        marks.buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Takes out of `ids` the back-ups that have ended since `series` was read, and all that any other builds on.
    /// Returns whether there were any of the latter.
    async fn spare_news(&self, series: &Series, ids: &mut BTreeSet<BackupId>) -> Result<bool> {
        let present = self.fetch_series(series.key.clone()).await?;
        ids.retain(|id| {
            !series.attempts[id].is_unfinished()
                || present.attempts.get(id).is_none_or(Attempt::is_unfinished)
        });
        let is_built_on = present.spare_ancestors(ids);
        Ok(series.spare_ancestors(ids) | is_built_on)
    }

    async fn remove(&self, series: &Series, ids: &BTreeSet<BackupId>) -> Result<()> {
        for &id in ids.iter().rev() {
            self.bucket
                .delete([names::manifest(&series.key, id)])
                .await?;
            self.delete_parts(&series.key, id).await?;
        }
        Ok(())
    }

    async fn delete_parts(&self, key: &str, id: BackupId) -> Result<()> {
        let mut pieces = Vec::new();
        let visit = |listed: Listed| match Part::parse(listed.name) {
            Some(Part::Piece(index)) if pieces.len() < MAX_DELETED_PIECES => {
                pieces.push(index);
                true
            }
            part => part.is_some(),
        };
        let directory = names::directory(key, id);
        self.bucket
            .list(&directory, Depth::AllObjects, visit)
            .await?;

        let is_all = pieces.len() < MAX_DELETED_PIECES;
        let parts = pieces.into_iter().map(Part::Piece).chain([Part::Confirmed]);
        let name = |part| names::part(key, id, part);
        self.bucket.delete(parts.map(name)).await?;
        self.bucket
            .delete(is_all.then(|| name(Part::Deleting)))
            .await
    }
}

type Attempts = BTreeMap<BackupId, Attempt>;

fn entry<'a>(attempts: &'a mut Attempts, id: &str) -> Option<&'a mut Attempt> {
    let id = id.parse().ok().filter(|_| attempts.len() <= MAX_ATTEMPTS)?;
    Some(attempts.entry(id).or_default())
}

fn check_count(attempts: &Attempts, directory: String) -> Result<()> {
    (attempts.len() <= MAX_ATTEMPTS)
        .then_some(())
        .ok_or(Error::EndlessListing(directory))
}

pub(crate) fn runtime() -> Result<Arc<Runtime>> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREADS)
        .thread_name("bucket")
        .enable_all()
        .build();
    Ok(Arc::new(runtime.map_err(Error::Threads)?))
}
