//! Frees the space of removed files in small steps.
//!
//! A file system may pass freed space to the device as a discard, which can block every log's sync
//! for a millisecond per MiB. So a large file stays open after its removal, and a thread truncates
//! it step by step. See `journal/file-removal.md`.
//!
//! A removed file must stay readable through its other handles. Each of those holds a shared
//! `flock`, and the thread truncates only under an exclusive one.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;

const STEP_INTERVAL: Duration = Duration::from_millis(32);
/// With [`STEP_INTERVAL`], twice the default rate of background writes.
const MIN_STEP_BYTES: u64 = 512 << 10;
/// A step frees at least this fraction of the queued bytes, so that any rate of removals is matched.
const STEP_DIVISOR: u64 = 2048;
/// If the queued bytes exceed this fraction of the available ones, they are freed at once.
const AVAILABLE_DIVISOR: u64 = 16;
/// Bounds the descriptors. A further file is freed at once.
const MAX_FILE_COUNT: usize = 128;
const MAX_OPEN_ATTEMPT_COUNT: usize = 16;

/// Opens `path` with a shared lock, which keeps a [`Reclaimer`] from truncating the file.
pub(super) fn open_locked(path: &Path, options: &fs::OpenOptions) -> io::Result<fs::File> {
    for _ in 0..MAX_OPEN_ATTEMPT_COUNT {
        let file = options.open(path)?;
        let result = file.try_lock_shared();
        // Otherwise the file was removed or replaced before the lock, and may be truncated.
        if file.metadata()?.nlink() > 0 {
            return Ok(result.map(|()| file)?);
        }
    }
    Err(io::Error::other(format!("the file had no link in {MAX_OPEN_ATTEMPT_COUNT} attempts")))
}

/// Owns the thread, which starts with the first large removal. Dropping it frees all queued files.
#[derive(Debug)]
pub struct Reclaimer {
    directory: PathBuf,
    sender: Mutex<Option<mpsc::Sender<fs::File>>>,
}

impl Reclaimer {
    /// Returns a reclaimer for the files of `directory`.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, sender: Mutex::default() }
    }

    /// Calls `unlink`, which removes or replaces the file at `path`, and queues that file. Any
    /// failure to queue it only makes the file system free it at once.
    pub fn unlink_file(
        &self,
        path: &Path,
        unlink: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let is_large = fs::symlink_metadata(path)
            .is_ok_and(|metadata| metadata.is_file() && metadata.len() > MIN_STEP_BYTES);
        let file = is_large.then(|| fs::OpenOptions::new().write(true).open(path).ok()).flatten();
        unlink()?;
        if let Some(file) = file.filter(|file| has_spare_space(file, get_length(file))) {
            let mut sender = self.sender.lock();
            _ = sender.get_or_insert_with(|| start_thread(self.directory.clone())).send(file);
        }
        Ok(())
    }
}

fn start_thread(directory: PathBuf) -> mpsc::Sender<fs::File> {
    let (sender, receiver) = mpsc::channel();
    _ = thread::Builder::new()
        .name("reclaimer".to_owned())
        .spawn(move || run_thread(&directory, &receiver));
    sender
}

fn run_thread(directory: &Path, receiver: &mpsc::Receiver<fs::File>) {
    let (mut queue, mut next_step) = (Queue::default(), Instant::now());
    loop {
        let received = if queue.files.is_empty() {
            receiver.recv().map_err(RecvTimeoutError::from)
        } else {
            receiver.recv_timeout(next_step.saturating_duration_since(Instant::now()))
        };
        match received {
            Ok(first) => {
                let files: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
                // After a power loss, a name must not return with a truncated file.
                if fs::File::open(directory).and_then(|file| file.sync_all()).is_ok() {
                    files.into_iter().for_each(|file| queue.push_file(file));
                }
            }
            Err(RecvTimeoutError::Timeout) => {
                queue.run_step();
                next_step = Instant::now() + STEP_INTERVAL;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Removed files, with their remaining lengths.
#[derive(Default)]
struct Queue {
    files: VecDeque<(fs::File, u64)>,
}

impl Queue {
    fn push_file(&mut self, file: fs::File) {
        // Another hard link, such as an operator's copy, must keep the contents.
        if self.files.len() < MAX_FILE_COUNT
            && file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
        {
            let length = get_length(&file);
            self.files.push_back((file, length));
        }
    }

    /// Shortens the oldest file that has no other handle.
    fn run_step(&mut self) {
        let queued_bytes = self.files.iter().map(|(_, length)| length).sum();
        if self.files.front().is_some_and(|(file, _)| !has_spare_space(file, queued_bytes)) {
            self.files.clear();
        }
        let Some(index) = self.files.iter().position(|(file, _)| file.try_lock().is_ok()) else {
            return;
        };
        let (file, length) = &mut self.files[index];
        *length = length.saturating_sub(MIN_STEP_BYTES.max(queued_bytes / STEP_DIVISOR));
        if file.set_len(*length).is_err() || *length == 0 {
            self.files.remove(index);
        }
    }
}

fn get_length(file: &fs::File) -> u64 {
    file.metadata().map_or(0, |metadata| metadata.len())
}

fn has_spare_space(file: &fs::File, queued_bytes: u64) -> bool {
    super::file_system::measure_available_bytes(file)
        .is_ok_and(|available_bytes| queued_bytes <= available_bytes / AVAILABLE_DIVISOR)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FileSystemDisk};

    const LENGTH: u64 = 3 * MIN_STEP_BYTES;

    /// Queues the file at `path` after removing it, and returns a handle without a lock.
    fn remove_file(queue: &mut Queue, path: &Path) -> fs::File {
        let observer = fs::File::open(path).unwrap();
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        fs::remove_file(path).unwrap();
        queue.push_file(file);
        observer
    }

    #[test]
    fn file_shrinks_in_steps_once_its_last_handle_is_closed() {
        let (directory, mut queue) = (tempfile::tempdir().unwrap(), Queue::default());
        let disk = FileSystemDisk::new(directory.path()).unwrap();
        let [first, second] = ["first", "second"].map(|name| disk.create(name).unwrap());
        first.set_length(LENGTH).unwrap();
        second.set_length(LENGTH).unwrap();
        let reopened = disk.open("first").unwrap();
        drop((first, second));
        let observers =
            ["first", "second"].map(|name| remove_file(&mut queue, &directory.path().join(name)));
        let mut run_step = || {
            queue.run_step();
            observers.each_ref().map(|file| get_length(file) / MIN_STEP_BYTES)
        };
        assert_eq!([(); 4].map(|()| run_step()), [[3, 2], [3, 1], [3, 0], [3, 0]]);
        drop(reopened);
        assert_eq!([(); 3].map(|()| run_step()), [[2, 0], [1, 0], [0, 0]]);
        assert!(queue.files.is_empty());
    }

    #[test]
    fn file_with_another_hard_link_keeps_its_contents() {
        let (directory, mut queue) = (tempfile::tempdir().unwrap(), Queue::default());
        let path = directory.path().join("file");
        fs::File::create(&path).unwrap().set_len(LENGTH).unwrap();
        fs::hard_link(&path, directory.path().join("link")).unwrap();
        let observer = remove_file(&mut queue, &path);
        queue.run_step();
        assert_eq!(get_length(&observer), LENGTH);
    }

    #[test]
    fn files_are_closed_at_once_when_space_is_short() {
        let (directory, mut queue) = (tempfile::tempdir().unwrap(), Queue::default());
        let path = directory.path().join("sparse");
        let file = fs::File::create(&path).unwrap();
        file.set_len(super::super::file_system::measure_available_bytes(&file).unwrap()).unwrap();
        remove_file(&mut queue, &path);
        queue.run_step();
        assert!(queue.files.is_empty());
    }

    #[test]
    fn removed_and_replaced_files_are_truncated_by_the_thread() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::new(directory.path()).unwrap();
        let observers = ["removed", "renamed-over", "created-again"].map(|name| {
            disk.create(name).unwrap().set_length(LENGTH).unwrap();
            fs::File::open(directory.path().join(name)).unwrap()
        });
        disk.remove("removed").unwrap();
        disk.create("new").unwrap().set_length(LENGTH).unwrap();
        disk.rename("new", "renamed-over").unwrap();
        disk.create("created-again").unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while observers.iter().any(|file| get_length(file) > 0) {
            assert!(Instant::now() < deadline, "a removed file was not truncated");
            thread::sleep(STEP_INTERVAL);
        }
        assert_eq!(disk.open("renamed-over").unwrap().get_length().unwrap(), LENGTH);
    }
}
