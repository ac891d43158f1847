//! Archive destinations in a directory or an S3-compatible store.

use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, path::Path};
use rustls::crypto::CryptoProvider;
use tokio::runtime::{Builder, Runtime};
use zledger_config::{ArchiveConfig, ArchiveLocation, S3Config, ServerConfig};
use zledger_replica::{ArchiveDestination, ArchiveSettings, ArchiveStore};

use crate::scheduling::ThreadClass;

/// A client's request waits for a partial read, and times out after 3 s.
const RANGE_TIMEOUT: Duration = Duration::from_secs(2);
const OBJECT_TIMEOUT: Duration = Duration::from_secs(120);

/// A mount that hangs keeps these threads, and no other.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(16)
        .thread_name("archive")
        .on_thread_start(|| ThreadClass::Background.enter())
        .enable_all()
        .build()
        .expect("the process can create a runtime, as it did at its start")
});

#[derive(Clone, Debug)]
enum Store {
    Directory(PathBuf),
    S3 { store: Arc<dyn ObjectStore>, address: String, bucket: String },
}

/// Contacts no destination, because a replica must start while its archive is down.
pub fn build_archive_settings(config: Option<&ArchiveConfig>) -> anyhow::Result<ArchiveSettings> {
    let mut settings = ArchiveSettings::default();
    let Some(config) = config else { return Ok(settings) };
    settings.local_log_bytes = config.local_log_bytes.unwrap_or(settings.local_log_bytes);
    for destination in &config.destinations {
        let store = match destination.get_location().map_err(anyhow::Error::msg)? {
            ArchiveLocation::Directory(path) => Store::Directory(path.to_owned()),
            ArchiveLocation::S3(config) => open_bucket(config)
                .with_context(|| format!("cannot use the archive bucket {:?}", config.bucket))?,
        };
        let (store, is_replicated) = (Arc::new(store), destination.replicated);
        settings.destinations.push(ArchiveDestination { store, is_replicated });
    }
    Ok(settings)
}

/// Checks the keys of each destination in `config`, and that it answers.
pub fn check_archive(config: &ServerConfig) -> anyhow::Result<()> {
    for ArchiveDestination { store, .. } in
        build_archive_settings(config.archive.as_ref())?.destinations
    {
        match store.read_object("absent", Some(0..1)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error)
                    .context(format!("cannot read the archive {}", store.get_address()));
            }
            _ => {}
        }
    }
    Ok(())
}

/// The keys are explicit, so that the library never asks an instance metadata service for any.
fn open_bucket(config: &S3Config) -> anyhow::Result<Store> {
    _ = CryptoProvider::clone(&zledger_config::get_provider()).install_default();
    let keys = config.load_keys()?;
    let mut options =
        ClientOptions::new().with_allow_http(config.allow_http).with_timeout(OBJECT_TIMEOUT);
    for certificate in config.load_ca_certificates()? {
        options = options.with_root_certificate(object_store::Certificate::from_der(&certificate)?);
    }
    let store = AmazonS3Builder::new()
        .with_endpoint(&config.endpoint)
        .with_region(&config.region)
        .with_bucket_name(&config.bucket)
        .with_access_key_id(keys.access_key_id)
        .with_secret_access_key(keys.secret_access_key)
        .with_client_options(options)
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
        .build()?;
    let bucket = format!("{}/{}", config.endpoint.trim_end_matches('/'), config.bucket);
    let store = Arc::new(PrefixStore::new(store, Path::parse(&config.prefix)?));
    Ok(Store::S3 { store, address: format!("{bucket}/{}", config.prefix), bucket })
}

impl Store {
    /// Runs `call` on the archive's own threads, and waits for it up to `timeout`.
    fn run_call<T: Send + 'static, Call: Future<Output = io::Result<T>> + Send>(
        &self,
        timeout: Duration,
        call: impl FnOnce(Arc<dyn ObjectStore>) -> Call + Send + 'static,
    ) -> io::Result<T> {
        let (this, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel());
        let task = RUNTIME.spawn(async move {
            let open = tokio::task::spawn_blocking(move || this.open());
            _ = sender.send(async { call(open.await??).await }.await);
        });
        receiver.recv_timeout(timeout).unwrap_or_else(|_| {
            task.abort();
            Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {timeout:?}")))
        })
    }

    /// A directory is never created: if it is absent, so is its mount.
    fn open(self) -> io::Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory(path) => {
                let store = LocalFileSystem::new_with_prefix(path).map_err(io::Error::other)?;
                Ok(Arc::new(store.with_fsync(true)))
            }
            Self::S3 { store, .. } => Ok(store),
        }
    }
}

impl ArchiveStore for Store {
    fn get_address(&self) -> String {
        match self {
            Self::Directory(path) => path.display().to_string(),
            Self::S3 { address, .. } => address.clone(),
        }
    }

    fn get_failure_domain(&self) -> io::Result<String> {
        match self {
            Self::Directory(path) => {
                let path = path.clone();
                let read_device = async |_| Ok(tokio::fs::metadata(path).await?.dev());
                Ok(format!("device {}", self.run_call(RANGE_TIMEOUT, read_device)?))
            }
            Self::S3 { bucket, .. } => Ok(bucket.clone()),
        }
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let (path, timeout) =
            (Path::from(name), if range.is_some() { RANGE_TIMEOUT } else { OBJECT_TIMEOUT });
        self.run_call(timeout, async move |store| {
            let error = match read_bytes(&*store, &path, range.clone()).await {
                Ok(bytes) => return Ok(bytes),
                Err(object_store::Error::NotFound { .. }) => {
                    return Err(io::ErrorKind::NotFound.into());
                }
                Err(error) => error,
            };
            // A range beyond the end of a truncated object is no outage of the store.
            match (store.head(&path).await, range) {
                (Ok(metadata), Some(range)) if metadata.size <= range.start => Ok(Bytes::new()),
                _ => Err(io::Error::other(error)),
            }
        })
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let path = Path::from(name);
        self.run_call(OBJECT_TIMEOUT, async move |store| {
            create_object(&*store, &path, bytes).await.map_err(io::Error::other)
        })
    }
}

/// Writes the object `path` unless it exists. Several replicas can upload it at the same time.
async fn create_object(
    store: &dyn ObjectStore,
    path: &Path,
    bytes: Bytes,
) -> object_store::Result<()> {
    match store.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await {
        Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
        // A mount may have no hard links, and a bucket no conditional writes.
        Err(_) => match store.head(path).await {
            Err(object_store::Error::NotFound { .. }) => {
                store.put(path, bytes.into()).await.map(drop)
            }
            result => result.map(drop),
        },
    }
}

async fn read_bytes(
    store: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
) -> object_store::Result<Bytes> {
    match range {
        Some(range) => store.get_range(path, range).await,
        None => store.get(path).await?.bytes().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_upload_does_not_replace_an_object() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::Directory(directory.path().to_owned());
        for bytes in ["first", "second"] {
            store.write_object("sg/blocks", bytes.into()).unwrap();
            assert_eq!(store.read_object("sg/blocks", None).unwrap(), "first");
        }
        assert_eq!(directory.path().join("sg").read_dir().unwrap().count(), 1);
    }
}
