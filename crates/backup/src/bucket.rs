//! Sealed objects in an object store.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, ObjectStore, ObjectStoreExt};

use crate::secret::SEAL_BYTES;
use crate::{Error, Result, Secret};

/// Time enough for a piece on a slow link that several share.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(150);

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
    store: Arc<dyn ObjectStore>,
    pub(crate) secret: Secret,
}

impl Bucket {
    /// Checks the settings, and sends nothing.
    pub fn on_s3(settings: &S3Settings, secret: Secret) -> Result<Self> {
        // Plain HTTP shows nothing: objects are sealed, and requests are signed.
        let options = ClientOptions::new()
            .with_allow_http(true)
            .with_timeout(REQUEST_TIMEOUT);
        let options = (Certificate::from_pem_bundle(&settings.authorities)?.into_iter())
            .fold(options, ClientOptions::with_root_certificate);

        let mut builder = AmazonS3Builder::new()
            .with_client_options(options)
            .with_region(&settings.region)
            .with_bucket_name(&settings.bucket)
            .with_access_key_id(&settings.access_key_id)
            .with_secret_access_key(&settings.secret_access_key);
        if let Some(endpoint) = &settings.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        let prefix = Path::parse(&settings.prefix).map_err(object_store::Error::from)?;
        let store = PrefixStore::new(builder.build()?, prefix);
        Ok(Self::new(Arc::new(store), secret))
    }

    pub(crate) fn new(store: Arc<dyn ObjectStore>, secret: Secret) -> Self {
        Self { store, secret }
    }

    pub(crate) async fn put(self, name: String, data: Vec<u8>) -> Result<()> {
        let object = self.secret.seal(&name, data);
        self.store.put(&name.into(), object.into()).await?;
        Ok(())
    }

    /// Refuses an object whose data would be longer than `max_bytes`, before it is fetched.
    pub(crate) async fn get(self, name: String, max_bytes: usize) -> Result<Vec<u8>> {
        let found = match self.store.get(&name.as_str().into()).await {
            Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing(name)),
            found => found?,
        };
        if found.meta.size > (max_bytes + SEAL_BYTES) as u64 {
            return Err(Error::Damaged(name));
        }
        let object = found.bytes().await?.into();
        self.secret.open(&name, object).ok_or(Error::Damaged(name))
    }

    /// The last parts of the names of all that lies directly in a directory.
    pub(crate) async fn children(&self, directory: &str) -> Result<Vec<String>> {
        let directory = directory.into();
        let listed = self.store.list_with_delimiter(Some(&directory)).await?;
        let objects = listed.objects.into_iter().map(|it| it.location);
        let all = objects.chain(listed.common_prefixes);
        Ok(all.filter_map(|it| it.filename().map(Into::into)).collect())
    }

    /// The objects need not exist.
    pub(crate) async fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let names = Vec::from_iter(names.into_iter().map(|it| Ok(Path::from(it))));
        let deletions = self.store.delete_stream(stream::iter(names).boxed());
        let deletions = deletions.map(|outcome| match outcome {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome.map(drop),
        });
        Ok(deletions.try_collect().await?)
    }
}
