//! What all file formats share: the header, positional checksums and atomic publication.

use std::fmt::Display;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::create_corruption_error;
use crate::{Disk, File};

pub(crate) const CHECKSUM_SIZE: usize = 4;
/// Magic number (8), version (4), two parameters (16) and checksum (4).
pub(crate) const HEADER_SIZE: u64 = 32;
const FORMAT_VERSION: u32 = 1;
const MAX_UNCHECKED_READ_SIZE: usize = 1 << 20;

/// The magic number of a file format.
pub(crate) type Magic = [u8; 8];

/// Where a block belongs: a file identifier and an index in that file. It is part of the block's
/// checksum, so an intact block at another position does not verify.
pub(crate) type Position = [u64; 2];

pub(crate) fn compute_checksum(position: Position, data: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(position.map(u64::to_le_bytes).as_flattened());
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

/// Stores the checksum of the rest of `block` in its last bytes.
pub(crate) fn store_checksum(position: Position, block: &mut [u8]) {
    let (data, checksum) = block.split_at_mut(block.len() - CHECKSUM_SIZE);
    checksum.copy_from_slice(&compute_checksum(position, data));
}

/// Returns `block` without its trailing checksum, or `None` if the checksum is wrong.
pub(crate) fn strip_checksum(position: Position, block: &[u8]) -> Option<&[u8]> {
    let (data, checksum) = block.split_last_chunk()?;
    (compute_checksum(position, data) == *checksum).then_some(data)
}

/// Copies `N` bytes from `offset`, which the caller has checked to be in bounds.
pub(crate) fn get_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    bytes[offset..offset + N].try_into().expect("the slice has N bytes")
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("stored types have no failing serializer")
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes_exact(bytes).ok()
}

pub(crate) fn encode_header(magic: Magic, parameters: [u64; 2]) -> Vec<u8> {
    let parameters = parameters.map(u64::to_le_bytes);
    let version = FORMAT_VERSION.to_le_bytes();
    let mut header =
        [&magic[..], &version, parameters.as_flattened(), &[0; CHECKSUM_SIZE]].concat();
    store_checksum([0, 0], &mut header);
    header
}

/// Replaces the file `name` atomically and durably, after making all new file names durable.
pub(crate) fn store_value(
    disk: &dyn Disk,
    name: String,
    magic: Magic,
    value: &impl Serialize,
) -> io::Result<()> {
    let mut body = encode_value(value);
    let mut file = StoredFile::create(disk, &format!("{name}.tmp"), magic, [body.len() as u64, 0])?;
    body.extend(compute_checksum([0, HEADER_SIZE], &body));
    file.write_at(HEADER_SIZE, &body)?;
    disk.sync_directory()?;
    file.publish_as(disk, name)
}

pub(crate) fn read_value<T: DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    magic: Magic,
) -> io::Result<T> {
    let (file, [size, _]) = StoredFile::open(disk, name, magic)?;
    let size = (size as usize).saturating_add(CHECKSUM_SIZE);
    let body = file.read_block(HEADER_SIZE, size, [0, HEADER_SIZE])?;
    decode_value(&body).ok_or_else(|| file.create_corruption_error(HEADER_SIZE, "malformed value"))
}

/// Checks that the file `name` exists and has an intact header.
pub fn verify_header(disk: &dyn Disk, name: &str) -> io::Result<()> {
    StoredFile::open_unverified(disk, name)?.read_block(0, HEADER_SIZE as usize, [0, 0]).map(drop)
}

/// Removes a file whose contents are no longer needed, so that its absence is no damage.
pub(crate) fn remove_obsolete_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A file that starts with a header, and its name for error messages.
#[derive(Clone, Debug)]
pub(crate) struct StoredFile {
    name: String,
    file: Arc<dyn File>,
}

impl StoredFile {
    /// Creates the file and writes its header. The meaning of `parameters` depends on `magic`.
    pub fn create(
        disk: &dyn Disk,
        name: &str,
        magic: Magic,
        parameters: [u64; 2],
    ) -> io::Result<Self> {
        let file = Self { name: name.to_owned(), file: disk.create(name)? };
        file.write_header(magic, parameters).map(|()| file)
    }

    /// Replaces the header, which lies within one sector and so changes atomically.
    pub fn write_header(&self, magic: Magic, parameters: [u64; 2]) -> io::Result<()> {
        self.file.write_at(0, &encode_header(magic, parameters))
    }

    /// Opens a file that must exist, without reading its header.
    pub fn open_unverified(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open(name).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => create_corruption_error(name, 0, "the file is missing"),
            _ => error,
        })?;
        Ok(Self { name: name.to_owned(), file })
    }

    /// Opens a file that must exist, and returns it with the parameters of its header.
    pub fn open(disk: &dyn Disk, name: &str, magic: Magic) -> io::Result<(Self, [u64; 2])> {
        let file = Self::open_unverified(disk, name)?;
        file.read_header(magic).map(|parameters| (file, parameters))
    }

    /// Verifies the header, and returns its parameters.
    pub fn read_header(&self, magic: Magic) -> io::Result<[u64; 2]> {
        let header = self.read_block(0, HEADER_SIZE as usize, [0, 0])?;
        if header[..8] != magic {
            let (actual, expected) = (header[..8].escape_ascii(), magic.escape_ascii());
            return Err(
                self.create_corruption_error(0, format!("magic {actual}, expected {expected}"))
            );
        }
        let version = u32::from_le_bytes(get_array(&header, 8));
        if version != FORMAT_VERSION {
            let name = &self.name;
            let message = format!("{name} has format version {version}, expected {FORMAT_VERSION}");
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok([12, 20].map(|offset| u64::from_le_bytes(get_array(&header, offset))))
    }

    /// Replaces the handle with one that `wrap` derives from it.
    pub fn map_file(self, wrap: impl FnOnce(Arc<dyn File>) -> Arc<dyn File>) -> Self {
        Self { name: self.name, file: wrap(self.file) }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Reads bytes that must exist: the end of the file is reported as corruption.
    pub fn read_exact(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                self.create_corruption_error(offset, "the file is truncated")
            }
            _ => error,
        })
    }

    /// Reads `size` bytes that must exist. `size` may come from the disk, so a large one is compared
    /// with the file's length before it is allocated.
    pub fn read_bytes(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        if size > MAX_UNCHECKED_READ_SIZE
            && offset.saturating_add(size as u64) > self.get_length()?
        {
            return Err(self.create_corruption_error(offset, "the file is truncated"));
        }
        let mut bytes = vec![0; size];
        self.read_exact(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Reads `size` bytes that end with a checksum, and returns them without it.
    pub fn read_block(&self, offset: u64, size: usize, position: Position) -> io::Result<Vec<u8>> {
        self.verify_block(offset, self.read_bytes(offset, size)?, position)
    }

    /// Reads the block from `offset` to the end of the file, or returns `None` if the file ends
    /// there. Releases 0.1 and 0.2 neither write nor read such a trailer.
    pub fn read_trailer(&self, offset: u64, position: Position) -> io::Result<Option<Vec<u8>>> {
        let size = self.get_length()?.saturating_sub(offset) as usize;
        (size > 0).then(|| self.read_block(offset, size, position)).transpose()
    }

    /// Verifies and removes the checksum of `block`, which was read from `offset`.
    pub fn verify_block(
        &self,
        offset: u64,
        mut block: Vec<u8>,
        position: Position,
    ) -> io::Result<Vec<u8>> {
        let data = strip_checksum(position, &block);
        let size =
            data.ok_or_else(|| self.create_corruption_error(offset, "checksum mismatch"))?.len();
        block.truncate(size);
        Ok(block)
    }

    /// Makes the file durable under `name`. A crash leaves either the whole file or no change.
    pub fn publish_as(&mut self, disk: &dyn Disk, name: String) -> io::Result<()> {
        self.file.sync()?;
        disk.rename(&self.name, &name)?;
        self.name = name;
        disk.sync_directory()
    }

    pub fn create_corruption_error(&self, offset: u64, cause: impl Display) -> io::Error {
        create_corruption_error(&self.name, offset, cause)
    }
}

impl Deref for StoredFile {
    type Target = dyn File;

    fn deref(&self) -> &Self::Target {
        &*self.file
    }
}
