//! A deterministic in-memory [`Disk`] that models power loss and I/O errors.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io, mem};

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::nonblocking::{check_may_wait, is_nonblocking};
use super::{Disk, File, PHYSICAL_SECTOR_SIZE, SECTOR_SIZE, validate_name};
use crate::error::create_read_error;

/// An injected failure. It lasts until [`MemoryDisk::set_fault`] or [`MemoryDisk::crash`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This many mutating operations succeed, and all later ones fail without effect. Together
    /// with [`MemoryDisk::crash`], it models a power loss in the middle of a procedure.
    FailAfter(u64),
    /// [`File::sync`] fails and reverts the file's unsynced writes, as Linux may do.
    FailSync,
    /// Operations that would grow a file fail with [`io::ErrorKind::StorageFull`].
    StorageFull,
    /// This many bytes are reported as available, while all operations succeed.
    LimitedSpace(u64),
    /// Every read of a file fails, while writes succeed.
    FailReads,
}

/// An in-memory directory for tests and simulation. Clones refer to the same directory.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

impl MemoryDisk {
    /// Creates an empty directory.
    pub fn new() -> Self {
        Self::default()
    }

    /// Models a power loss: each unsynced sector, file length and directory operation persists or
    /// not, as `seed` decides. Invalidates all open files and clears the injected fault.
    pub fn crash(&self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let persist_probability = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut state = self.state.lock();
        let mut names = mem::take(&mut state.durable_names);
        for operation in mem::take(&mut state.unsynced_operations) {
            if rng.random_bool(persist_probability) {
                operation.apply_to(&mut names);
            }
        }
        for inode in names.values() {
            inode.lock().revert_unsynced(&mut |version_count| {
                (!rng.random_bool(persist_probability)).then(|| rng.random_range(0..version_count))
            });
        }
        *state = DiskState::from_names(names, state.crash_count + 1);
    }

    /// Models a device that is interrupted while it rewrites physical sectors: in each file, up to
    /// `max_count` of those with unsynced writes become garbage or zeros. [`Self::crash`] must
    /// follow. Returns how many were destroyed.
    pub fn destroy_unsynced_sectors(&self, seed: u64, max_count: usize) -> usize {
        let mut rng = SmallRng::seed_from_u64(seed);
        let state = self.state.lock();
        let inodes = state.names.values();
        inodes.map(|inode| inode.lock().destroy_unsynced_sectors(&mut rng, max_count)).sum()
    }

    /// Fails each read of the physical sector at `offset`, until a write replaces all of it.
    pub fn make_unreadable(&self, name: &str, offset: usize) -> io::Result<()> {
        self.fail_reads(name, offset, u64::MAX)
    }

    /// Like [`Self::make_unreadable`], but fails at most `read_count` reads.
    pub fn fail_reads(&self, name: &str, offset: usize, read_count: u64) -> io::Result<()> {
        let inode = self.state.lock().get_inode(name)?;
        inode.lock().unreadable_offsets.insert(offset - offset % PHYSICAL_SECTOR_SIZE, read_count);
        Ok(())
    }

    /// Ends every [`Self::make_unreadable`], as after a transient fault of the device.
    pub fn clear_read_errors(&self) {
        self.state.lock().names.values().for_each(|inode| inode.lock().unreadable_offsets.clear());
    }

    /// Returns an independent directory with the current contents, all of them durable.
    pub fn deep_copy(&self) -> Self {
        let copy_file = |(name, inode): (&String, &SharedInode)| {
            let inode = Inode { data: inode.lock().data.clone(), ..Inode::default() };
            (name.clone(), Arc::new(Mutex::new(inode)))
        };
        let names = self.state.lock().names.iter().map(copy_file).collect();
        Self { state: Arc::new(Mutex::new(DiskState::from_names(names, 0))) }
    }

    /// Injects `fault`, or clears the current one.
    pub fn set_fault(&self, fault: Option<Fault>) {
        self.state.lock().fault = fault;
    }

    /// Returns the total length of all files in bytes.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().names.values().map(|inode| inode.lock().data.len() as u64).sum()
    }

    /// Returns the number of bytes that were read since the last crash.
    pub fn get_read_bytes(&self) -> u64 {
        self.state.lock().read_bytes
    }

    /// Returns the number of bytes that were written since the last crash.
    pub fn get_written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }

    /// Returns the number of calls of [`File::sync`] since the last crash.
    pub fn get_sync_count(&self) -> u64 {
        self.state.lock().sync_count
    }

    /// Returns the number of reads since the last crash that were allowed to wait for the device.
    pub fn get_blocking_read_count(&self) -> u64 {
        self.state.lock().blocking_read_count
    }

    /// Sets whether every read in [`run_without_waiting`](super::run_without_waiting) fails, as
    /// with an empty page cache. It lasts until the next crash.
    pub fn set_cold(&self, is_cold: bool) {
        self.state.lock().is_cold = is_cold;
    }

    fn create_handle(&self, state: &DiskState, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            name: name.to_owned(),
            inode: state.get_inode(name)?,
            crash_count: state.crash_count,
        }))
    }
}

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MemoryDisk").finish_non_exhaustive()
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        validate_name(name)?;
        let mut state = self.state.lock();
        state.update_directory(None, Some((name, SharedInode::default())))?;
        self.create_handle(&state, name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        validate_name(name)?;
        check_may_wait()?;
        self.create_handle(&self.state.lock(), name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        check_may_wait()?;
        Ok(self.state.lock().names.keys().cloned().collect())
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        validate_name(new_name)?;
        let mut state = self.state.lock();
        let inode = state.get_inode(old_name)?;
        state.update_directory(Some(old_name), Some((new_name, inode)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.get_inode(name)?;
        state.update_directory(Some(name), None)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.begin_mutation()?;
        state.durable_names = state.names.clone();
        state.unsynced_operations.clear();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(match self.state.lock().fault {
            Some(Fault::StorageFull) => 0,
            Some(Fault::LimitedSpace(available_bytes)) => available_bytes,
            _ => u64::MAX,
        })
    }
}

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

#[derive(Default)]
struct DiskState {
    read_bytes: u64,
    written_bytes: u64,
    sync_count: u64,
    blocking_read_count: u64,
    is_cold: bool,
    names: Directory,
    durable_names: Directory,
    unsynced_operations: Vec<DirectoryOperation>,
    fault: Option<Fault>,
    crash_count: u64,
}

impl DiskState {
    fn from_names(names: Directory, crash_count: u64) -> Self {
        Self { durable_names: names.clone(), names, crash_count, ..Self::default() }
    }

    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.names.get(name).cloned().ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("file {name} does not exist"))
        })
    }

    fn begin_mutation(&mut self) -> io::Result<()> {
        if let Some(Fault::FailAfter(count)) = &mut self.fault {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected I/O error"))?;
        }
        Ok(())
    }

    fn update_directory(
        &mut self,
        unlink: Option<&str>,
        link: Option<(&str, SharedInode)>,
    ) -> io::Result<()> {
        self.begin_mutation()?;
        let operation = DirectoryOperation {
            unlink: unlink.map(str::to_owned),
            link: link.map(|(name, inode)| (name.to_owned(), inode)),
        };
        operation.apply_to(&mut self.names);
        self.unsynced_operations.push(operation);
        Ok(())
    }
}

/// An atomic change of the directory. A rename has both parts.
struct DirectoryOperation {
    unlink: Option<String>,
    link: Option<(String, SharedInode)>,
}

impl DirectoryOperation {
    fn apply_to(&self, names: &mut Directory) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.link.clone());
    }
}

/// A file's current contents, and the versions since its last sync that a crash may revert to.
#[derive(Default)]
struct Inode {
    data: Vec<u8>,
    /// Oldest first, so the first is the durable length.
    earlier_lengths: Vec<usize>,
    /// By sector offset, oldest first. Bytes that are absent from a version are zero.
    earlier_sectors: BTreeMap<usize, Vec<Vec<u8>>>,
    /// The offsets of the physical sectors that cannot be read, and how many more reads fail.
    unreadable_offsets: BTreeMap<usize, u64>,
}

impl Inode {
    fn save_sectors(&mut self, start: usize, end: usize) {
        for offset in (start - start % SECTOR_SIZE..end).step_by(SECTOR_SIZE) {
            let remainder = self.data.get(offset..).unwrap_or_default();
            let version = remainder[..remainder.len().min(SECTOR_SIZE)].to_vec();
            self.earlier_sectors.entry(offset).or_default().push(version);
        }
    }

    fn resize(&mut self, length: usize) {
        if length < self.data.len() {
            self.save_sectors(length, self.data.len());
        }
        self.earlier_lengths.push(self.data.len());
        self.data.resize(length, 0);
    }

    fn write(&mut self, offset: usize, data: &[u8]) {
        let end = offset + data.len();
        self.save_sectors(offset, end);
        if end > self.data.len() {
            self.resize(end);
        }
        self.data[offset..end].copy_from_slice(data);
        self.unreadable_offsets.retain(|&it, _| it < offset || it + PHYSICAL_SECTOR_SIZE > end);
    }

    fn destroy_unsynced_sectors(&mut self, rng: &mut SmallRng, max_count: usize) -> usize {
        let offsets = self.earlier_sectors.keys().filter(|&&offset| offset < self.data.len());
        let offsets = offsets.map(|offset| offset - offset % PHYSICAL_SECTOR_SIZE);
        let mut offsets = Vec::from_iter(BTreeSet::from_iter(offsets));
        let count = max_count.min(offsets.len());
        for _ in 0..count {
            let start = offsets.swap_remove(rng.random_range(0..offsets.len()));
            let range = start..self.data.len().min(start + PHYSICAL_SECTOR_SIZE);
            self.earlier_sectors.retain(|offset, _| !range.contains(offset));
            match rng.random_bool(0.25) {
                true => self.data[range].fill(0),
                false => rng.fill(&mut self.data[range]),
            }
        }
        count
    }

    /// `select_version` gets the number of earlier versions, and returns `None` for the current.
    fn revert_unsynced(&mut self, select_version: &mut dyn FnMut(usize) -> Option<usize>) {
        let lengths = mem::take(&mut self.earlier_lengths);
        if !lengths.is_empty()
            && let Some(index) = select_version(lengths.len())
        {
            self.data.resize(lengths[index], 0);
        }
        for (offset, mut versions) in mem::take(&mut self.earlier_sectors) {
            let end = self.data.len().min(offset + SECTOR_SIZE);
            if offset < end
                && let Some(index) = select_version(versions.len())
            {
                versions[index].resize(end - offset, 0);
                self.data[offset..end].copy_from_slice(&versions[index]);
            }
        }
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    inode: SharedInode,
    /// The disk's crash count when the file was opened.
    crash_count: u64,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.state.lock();
        if state.crash_count != self.crash_count {
            return Err(io::Error::other(format!("{} was opened before a crash", self.name)));
        }
        Ok(state)
    }

    /// Runs `mutate`, which needs a file length of `end`, unless an injected fault prevents it.
    fn run_mutation(&self, end: usize, mutate: impl FnOnce(&mut Inode)) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_mutation()?;
        let mut inode = self.inode.lock();
        if state.fault == Some(Fault::StorageFull) && end > inode.data.len() {
            let message = format!("no space to extend {} to {end} bytes", self.name);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        mutate(&mut inode);
        Ok(())
    }
}

impl fmt::Debug for MemoryFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("MemoryFile").field(&self.name).finish()
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        if state.is_cold {
            check_may_wait()?;
        }
        state.blocking_read_count += u64::from(!is_nonblocking());
        state.read_bytes += buffer.len() as u64;
        let inode = &mut *self.inode.lock();
        let source = inode.data.get(offset as usize..).and_then(|data| data.get(..buffer.len()));
        let source = source.ok_or_else(|| {
            let message = format!("{} has no {} bytes at offset {offset}", self.name, buffer.len());
            io::Error::new(io::ErrorKind::UnexpectedEof, message)
        })?;
        if state.fault == Some(Fault::FailReads) {
            return Err(create_read_error(format!("injected read failure on {}", self.name)));
        }
        let start = offset as usize - offset as usize % PHYSICAL_SECTOR_SIZE;
        let mut sectors = inode.unreadable_offsets.range_mut(start..offset as usize + buffer.len());
        if let Some((it, read_count)) = sectors.find(|(_, read_count)| **read_count > 0) {
            *read_count -= 1;
            return Err(create_read_error(format!("{} is unreadable at offset {it}", self.name)));
        }
        buffer.copy_from_slice(source);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let offset = offset as usize;
        self.run_mutation(offset + data.len(), |inode| inode.write(offset, data))?;
        self.disk.state.lock().written_bytes += data.len() as u64;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_mutation()?;
        state.sync_count += 1;
        let mut inode = self.inode.lock();
        if state.fault == Some(Fault::FailSync) {
            inode.revert_unsynced(&mut |_| Some(0));
            return Err(io::Error::other(format!("injected sync failure on {}", self.name)));
        }
        inode.earlier_lengths.clear();
        inode.earlier_sectors.clear();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().data.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_mutation(length as usize, |inode| inode.resize(length as usize))
    }

    fn deallocate(&self, range: Range<u64>) -> io::Result<()> {
        self.write_at(range.start, &vec![0; (range.end - range.start) as usize])
    }
}
