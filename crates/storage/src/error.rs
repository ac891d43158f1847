//! Error constructors, and the rule that a failed write is never retried.

use std::fmt::{self, Display};
use std::io;
use std::sync::OnceLock;

pub(crate) fn create_corruption_error(name: &str, offset: u64, cause: impl Display) -> io::Error {
    let message = format!("{name} is corrupt at offset {offset}: {cause}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub(crate) fn create_input_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}

/// Returns whether `error` shows that a file is corrupt, missing or truncated.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// The message of a read that the device failed.
#[derive(Debug)]
struct ReadError(String);

impl Display for ReadError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for ReadError {}

pub(crate) fn create_read_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, ReadError(message))
}

/// Returns whether `error` is [damage](is_damage) only because the device failed a read. The data
/// is then unknown, and may be intact.
pub fn is_read_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<ReadError>())
}

/// Records the first failure of a writer and fails all its later operations.
///
/// After a failed `fdatasync`, Linux marks the dirty pages clean, so a retry would report success
/// for data that never reached the disk.
#[derive(Debug, Default)]
pub(crate) struct FailureLatch(OnceLock<(io::ErrorKind, String)>);

impl FailureLatch {
    pub fn check_healthy(&self) -> io::Result<()> {
        match self.0.get() {
            None => Ok(()),
            Some((kind, cause)) => {
                Err(io::Error::new(*kind, format!("an earlier operation failed: {cause}")))
            }
        }
    }

    pub fn run_guarded<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check_healthy()?;
        operation().inspect_err(|error| {
            self.0.get_or_init(|| (error.kind(), error.to_string()));
        })
    }
}
