//! Sealed objects in an S3 bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpService};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{BackoffConfig, ObjectStoreExt, RetryConfig};

use crate::transport::{Guard, Network};
use crate::{Error, Result, Secret};

/// How long a copy that has begun waits for a bucket that has gone.
const PATIENCE: Duration = Duration::from_secs(15 * 60);

/// So many pages of 1,000 pieces are 500 TiB.
const MAX_PAGES: usize = 1 << 16;

/// The most names in one listing that are not ours.
const MAX_STRAYS: usize = 100_000;

pub(crate) const REQUESTS_IN_FLIGHT: usize = 16;

/// How to reach a bucket.
pub struct S3Settings {
    /// The service's URL, unless it is Amazon's.
    pub endpoint: Option<String>,
    /// The region, which is a part of each signature.
    pub region: String,
    /// The bucket's name.
    pub bucket: String,
    /// The directory of the back-ups in the bucket.
    pub prefix: String,
    /// The access key's id.
    pub access_key_id: String,
    /// The access key's secret.
    pub secret_access_key: String,
    /// Certificates to trust beside the system's, as PEM.
    pub authorities: Vec<u8>,
}

/// A place for back-ups, and the secret that seals them.
#[derive(Clone)]
pub struct Bucket {
    store: Arc<AmazonS3>,
    patient_store: Arc<AmazonS3>,
    pub(crate) name: String,
    pub(crate) prefix: Path,
    pub(crate) secret: Secret,
}

/// An entry of a listing.
pub(crate) struct Listed<'a> {
    /// What follows the directory in its name.
    pub(crate) name: &'a str,
    pub(crate) size_bytes: u64,
    /// Since 1970, by the bucket's clock.
    pub(crate) stored_at_seconds: u64,
}

/// How far a listing goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    Directories,
    AllObjects,
}

impl Bucket {
    /// Checks the settings, and sends nothing.
    pub fn on_s3(settings: &S3Settings, secret: Secret) -> Result<Self> {
        let patient = RetryConfig {
            backoff: BackoffConfig::default(),
            max_retries: usize::MAX,
            retry_timeout: PATIENCE,
        };
        let network = Network::new(&settings.authorities)?;
        Self::new(settings, secret, network, [RetryConfig::default(), patient])
    }

    /// A bucket of which `service` gives the replies. No request is repeated.
    #[cfg(any(test, feature = "fuzzing"))]
    pub(crate) fn served_by(service: impl HttpService, endpoint: &str, secret: Secret) -> Self {
        let settings = S3Settings {
            endpoint: Some(endpoint.into()),
            region: "here".into(),
            bucket: "bucket".into(),
            prefix: "site".into(),
            access_key_id: "id".into(),
            secret_access_key: "key".into(),
            authorities: Vec::new(),
        };
        let once = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        Self::new(&settings, secret, service, [once.clone(), once]).expect("the settings are valid")
    }

    fn new(
        settings: &S3Settings,
        secret: Secret,
        service: impl HttpService,
        [hasty, patient]: [RetryConfig; 2],
    ) -> Result<Self> {
        let mut builder = AmazonS3Builder::new()
            .with_http_connector(Guard(HttpClient::new(service)))
            .with_allow_http(true)
            // The client panics on some replies to a deletion of many objects.
            .with_disable_bulk_delete(true)
            .with_region(&settings.region)
            .with_bucket_name(&settings.bucket)
            .with_access_key_id(&settings.access_key_id)
            .with_secret_access_key(&settings.secret_access_key);
        if let Some(endpoint) = &settings.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        Ok(Self {
            store: builder.clone().with_retry(hasty).build()?.into(),
            patient_store: builder.with_retry(patient).build()?.into(),
            name: settings.bucket.clone(),
            prefix: Path::parse(&settings.prefix).map_err(object_store::Error::from)?,
            secret,
        })
    }

    /// The same bucket, whose requests are repeated for minutes and not for seconds.
    pub(crate) fn patient(&self) -> Self {
        Self {
            store: self.patient_store.clone(),
            ..self.clone()
        }
    }

    fn path(&self, name: &str) -> Path {
        self.prefix
            .parts()
            .chain(Path::from(name).parts())
            .collect()
    }

    pub(crate) async fn put(&self, name: &str, data: Vec<u8>) -> Result<()> {
        let object = self.secret.seal(name, data);
        self.store.put(&self.path(name), object.into()).await?;
        Ok(())
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Vec<u8>> {
        let object = self.get_sealed(name).await?;
        (self.secret.open(name, object)).ok_or_else(|| Error::Damaged(name.into()))
    }

    /// The object as the bucket gives it, unchecked.
    pub(crate) async fn get_sealed(&self, name: &str) -> Result<Vec<u8>> {
        match self.store.get(&self.path(name)).await {
            Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(name.into())),
            found => Ok(found?.bytes().await?.into()),
        }
    }

    /// Shows `visit` each entry under a directory, one page at a time. It returns whether the entry is of use,
    /// and must keep only a bounded number.
    pub(crate) async fn list(
        &self,
        directory: &str,
        depth: Depth,
        mut visit: impl FnMut(Listed) -> bool,
    ) -> Result<()> {
        let prefix = format!("{}/", self.path(directory));
        let (mut page_token, mut strays) = (None, 0);
        for _ in 0..MAX_PAGES {
            let options = PaginatedListOptions {
                delimiter: (depth == Depth::Directories).then(|| "/".into()),
                page_token,
                ..PaginatedListOptions::default()
            };
            let page = self.store.list_paginated(Some(&prefix), options).await?;

            let directories = page.result.common_prefixes.iter().map(|it| (it, 0, 0));
            let objects = (page.result.objects.iter())
                .map(|it| (&it.location, it.size, it.last_modified.timestamp()));
            for (path, size_bytes, stored_at) in directories.chain(objects) {
                let listed = path.as_ref().strip_prefix(&prefix).map(|name| Listed {
                    name,
                    size_bytes,
                    stored_at_seconds: stored_at.try_into().unwrap_or(0),
                });
                strays += usize::from(!listed.is_some_and(&mut visit));
            }

            page_token = page.page_token.filter(|it| !it.is_empty());
            if strays > MAX_STRAYS {
                break;
            } else if page_token.is_none() {
                return Ok(());
            }
        }
        Err(Error::EndlessListing(directory.into()))
    }

    /// The objects need not exist.
    pub(crate) async fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let delete = async |name: String| match self.store.delete(&self.path(&name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome,
        };
        let deletions = stream::iter(names).map(delete);
        Ok(deletions.buffered(REQUESTS_IN_FLIGHT).try_collect().await?)
    }
}
