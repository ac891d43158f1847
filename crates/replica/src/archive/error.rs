//! The failures of one store, and those of a read of archived blocks.

use std::{fmt, io};

/// Why a call of an [`ArchiveStore`](super::ArchiveStore) has failed, or its result is unusable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreError {
    /// The store has no object of this name.
    Missing(String),
    /// The store does not say whether it has an object of this name. S3 answers so for a missing
    /// one if the keys may not list the bucket.
    Denied(String),
    /// The store answers, but refuses this call.
    Refused(String),
    /// The object is not what was stored.
    Altered(String),
    /// The store is absent or silent, or refuses every call.
    Unavailable(String),
}

impl StoreError {
    /// Returns whether the object may be absent, so that a write should be tried.
    pub(super) fn is_absence(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Denied(_))
    }
}

impl fmt::Display for StoreError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing(name) => write!(formatter, "{name} is missing"),
            Self::Denied(name) => write!(
                formatter,
                "{name} is missing and the keys lack s3:ListBucket, or they lack s3:GetObject"
            ),
            Self::Refused(cause) | Self::Altered(cause) | Self::Unavailable(cause) => {
                formatter.write_str(cause)
            }
        }
    }
}

impl std::error::Error for StoreError {}

/// Why a read of the log has not supplied the archived block at `height`. The same read can succeed
/// later. It is the payload of an [`io::Error`], whose kind says nothing.
#[derive(Debug)]
pub(crate) enum ArchiveError {
    /// The read ran [without the archive](super::run_without_archive).
    Forbidden { height: u64 },
    /// The block is [being loaded](super::run_with_deferred_loads).
    Pending { height: u64 },
    /// No destination has supplied the block.
    Unavailable { height: u64, cause: String },
}

impl ArchiveError {
    pub fn downcast(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl fmt::Display for ArchiveError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, cause) = match self {
            Self::Forbidden { height } => (height, "this thread may not wait for it"),
            Self::Pending { height } => (height, "it is being loaded"),
            Self::Unavailable { height, cause } => (height, cause.as_str()),
        };
        write!(formatter, "block {height} is archived: {cause}")
    }
}

impl std::error::Error for ArchiveError {}

impl From<ArchiveError> for io::Error {
    fn from(error: ArchiveError) -> Self {
        Self::other(error)
    }
}

/// Returns whether `error` is about the archive, so that the same read can succeed later.
pub fn is_archive_error(error: &io::Error) -> bool {
    ArchiveError::downcast(error).is_some()
}

/// Returns whether the read of `result` should run again on a thread that may wait for the archive.
pub(crate) fn needs_archive<T>(result: &io::Result<T>) -> bool {
    let error = result.as_ref().err().and_then(ArchiveError::downcast);
    matches!(error, Some(ArchiveError::Forbidden { .. }))
}

/// Returns whether `error` says that no destination has supplied a block.
pub(crate) fn is_archive_failure(error: &io::Error) -> bool {
    matches!(ArchiveError::downcast(error), Some(ArchiveError::Unavailable { .. }))
}
