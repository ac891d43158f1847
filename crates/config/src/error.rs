//! The error type of this crate.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// A configuration, certificate or key file that cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct ConfigError {
    /// The file at fault.
    pub path: PathBuf,
    /// The cause.
    pub message: String,
}

/// Attributes the error of a result to a file.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T, ConfigError>;
}

impl<T, E: Display> PathContext<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, ConfigError> {
        self.map_err(|error| ConfigError { path: path.to_owned(), message: error.to_string() })
    }
}
