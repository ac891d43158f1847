//! An archive in a directory, whose mount can hang.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use zledger_replica::{ArchiveStore, ObjectPart, StoreError};

use super::call::{
    CHUNK_BYTES, NO_DEADLINE, READ_TIMEOUT, WRITE_TIMEOUT, Worker, create_call,
    create_timeout_error, require_completion,
};
use crate::scheduling::ThreadClass;

/// While this many threads hang in the mount, a call fails at once.
const MAX_HUNG_THREAD_COUNT: usize = 16;
/// It bounds the duration of one sync.
const SYNC_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub(super) struct Directory {
    /// It is never created: if it is absent, so is its mount.
    root: PathBuf,
    /// Those of the calls that have timed out.
    hung_threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Directory {
    pub fn new(root: &Path) -> Self {
        Self { root: root.to_owned(), hung_threads: Mutex::default() }
    }

    /// Runs `call` with the root, on a new thread.
    fn run_call<T: Send + 'static>(
        &self,
        (timeout, deadline, chunks): (Duration, Duration, &mut dyn Iterator<Item = Bytes>),
        call: impl FnOnce(&Path, &Worker<T>) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<Option<T>, StoreError> {
        let lock_threads = || self.hung_threads.lock().expect("no holder panics");
        lock_threads().retain(|thread| !thread.is_finished());
        if lock_threads().len() >= MAX_HUNG_THREAD_COUNT {
            return Err(create_timeout_error(timeout));
        }
        let ((caller, worker), root) = (create_call(), self.root.clone());
        let run = move || {
            ThreadClass::Background.enter();
            // The trailing dot fails for a path that is no directory.
            let result = fs::metadata(root.join(".")).map_err(create_outage_error);
            worker.send_result(result.and_then(|_| call(&root, &worker)));
        };
        let builder = std::thread::Builder::new().name("archive".to_owned());
        let thread = builder.spawn(run).map_err(create_outage_error)?;
        caller.wait_for_result((timeout, deadline), chunks).unwrap_or_else(|| {
            lock_threads().push(thread);
            Err(create_timeout_error(timeout))
        })
    }
}

impl ArchiveStore for Directory {
    fn get_address(&self) -> String {
        self.root.display().to_string()
    }

    fn get_failure_domain(&self) -> Result<String, StoreError> {
        self.run_call((READ_TIMEOUT, NO_DEADLINE, &mut std::iter::empty()), |root, _| {
            Ok(format!("device {}", fs::metadata(root).map_err(create_outage_error)?.dev()))
        })
        .map(require_completion)
    }

    fn read_object(&self, name: &str, range: Range<u64>) -> Result<ObjectPart, StoreError> {
        self.read_object_within(name, range, NO_DEADLINE).map(require_completion)
    }

    fn read_object_within(
        &self,
        name: &str,
        range: Range<u64>,
        deadline: Duration,
    ) -> Result<Option<ObjectPart>, StoreError> {
        let name = name.to_owned();
        self.run_call((READ_TIMEOUT, deadline, &mut std::iter::empty()), move |root, worker| {
            read_file(&root.join(&name), range, worker).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => StoreError::Missing(name),
                _ => StoreError::Refused(format!("{name}: {error}")),
            })
        })
    }

    fn write_object(
        &self,
        name: &str,
        size: u64,
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Result<(), StoreError> {
        let name = name.to_owned();
        self.run_call((WRITE_TIMEOUT, NO_DEADLINE, chunks), move |root, worker| {
            create_file(root, &name, size, worker)
                .map_err(|error| StoreError::Refused(format!("{name}: {error}")))
        })
        .map(require_completion)
    }
}

fn create_outage_error(error: io::Error) -> StoreError {
    StoreError::Unavailable(error.to_string())
}

fn read_file(
    path: &Path,
    range: Range<u64>,
    worker: &Worker<ObjectPart>,
) -> io::Result<ObjectPart> {
    let mut file = File::open(path)?;
    let object_size = file.metadata()?.len();
    let [start, end] = [range.start, range.end].map(|offset| offset.min(object_size));
    file.seek(SeekFrom::Start(start))?;
    let mut bytes = vec![0; (end - start) as usize];
    for chunk in bytes.chunks_mut(CHUNK_BYTES) {
        worker.report_progress();
        file.read_exact(chunk)?;
    }
    Ok(ObjectPart { bytes: bytes.into(), object_size })
}

/// Writes the file `name` unless it exists. Several replicas can upload it at the same time.
fn create_file(root: &Path, name: &str, size: u64, worker: &Worker<()>) -> io::Result<()> {
    let mut directories = vec![root.to_owned()];
    for component in Path::new(name).parent().into_iter().flatten() {
        let directory = directories[directories.len() - 1].join(component);
        match fs::create_dir(&directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => directories.push(directory),
        }
    }
    let (path, staging_path) =
        (root.join(name), root.join(format!("{name}#{}", rand::random::<u64>())));
    let result = write_chunks(File::create_new(&staging_path)?, size, worker).and_then(|()| {
        match fs::hard_link(&staging_path, &path) {
            // A mount may have no hard links.
            Err(_) if !path.try_exists()? => fs::rename(&staging_path, &path),
            _ => Ok(()),
        }
    });
    _ = fs::remove_file(&staging_path);
    result?;
    directories.iter().rev().try_for_each(|directory| File::open(directory)?.sync_all())
}

fn write_chunks(mut file: File, size: u64, worker: &Worker<()>) -> io::Result<()> {
    let (mut written_bytes, mut synced_bytes) = (0, 0);
    while written_bytes < size {
        let chunk = worker.request_chunk().blocking_recv().or(Err(io::ErrorKind::UnexpectedEof))?;
        file.write_all(&chunk)?;
        written_bytes += chunk.len() as u64;
        if written_bytes >= synced_bytes + SYNC_BYTES {
            file.sync_data()?;
            synced_bytes = written_bytes;
        }
    }
    file.sync_all()
}
