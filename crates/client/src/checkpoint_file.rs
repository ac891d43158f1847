//! Keeps a credential's `min_checkpoint` between processes, so that its remote reads never go
//! backward. The Python SDK uses the same file and lock.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use zledger_config::{Access, create_directory, write_file};
use zledger_types::Hash;

use crate::Error;

/// A file that holds one checkpoint number in decimal.
pub(crate) struct CheckpointFile {
    directory: PathBuf,
    path: PathBuf,
}

impl CheckpointFile {
    /// The path includes the ledger id, because a recreated cluster restarts at checkpoint 1.
    pub fn locate(state_directory: &Path, ledger_id: Hash, credential_name: &str) -> Self {
        let directory = state_directory.join(ledger_id.to_string());
        Self { path: directory.join(format!("{credential_name}.min-checkpoint")), directory }
    }

    /// Returns the stored number, or 0 if there is no file.
    pub fn read_number(&self) -> Result<u64, Error> {
        let number = match fs::read_to_string(&self.path) {
            Ok(text) => text.trim().parse().map_err(io::Error::other),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            Err(error) => Err(error),
        };
        number.map_err(|error| self.describe_failure(error))
    }

    /// Stores `number` unless a concurrent process has stored a higher one.
    pub fn raise_number(&self, number: u64) -> Result<(), Error> {
        let _lock = self.lock_directory().map_err(|error| self.describe_failure(error))?;
        if number <= self.read_number()? {
            return Ok(());
        }
        write_file(&self.path, format!("{number}\n").as_bytes(), Access::Public)
            .map_err(|error| self.describe_failure(error))
    }

    fn describe_failure(&self, error: impl std::error::Error) -> Error {
        Error::InvalidArgument(format!(
            "cannot keep min_checkpoint in {}: {error}; choose another state directory",
            self.path.display()
        ))
    }

    fn lock_directory(&self) -> io::Result<File> {
        create_directory(&self.directory, Access::Public).map_err(io::Error::other)?;
        let directory = File::open(&self.directory)?;
        directory.lock()?;
        Ok(directory)
    }
}
