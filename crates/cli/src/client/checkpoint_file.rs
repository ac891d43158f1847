//! Keeps a credential's `min_checkpoint` between invocations, so that its remote reads never go
//! backward.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use zledger_config::{Access, create_directory, load_trust_root, write_file};

use super::Session;

/// A file that holds one checkpoint number in decimal.
pub struct CheckpointFile {
    directory: PathBuf,
    path: PathBuf,
}

impl CheckpointFile {
    /// The path includes the ledger id, because a recreated cluster restarts at checkpoint 1.
    pub fn locate(state_directory: &Path, session: &Session) -> Result<Self> {
        let ledger_id = load_trust_root(&session.cluster.trust_root)?.id();
        let directory = state_directory.join(ledger_id.to_string());
        let path = directory.join(format!("{}.min-checkpoint", session.credential_name));
        Ok(Self { directory, path })
    }

    /// Returns the stored number, or 0 if there is no file.
    pub fn read_number(&self) -> Result<u64> {
        let number = match fs::read_to_string(&self.path) {
            Ok(text) => text.trim().parse().map_err(io::Error::other),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            Err(error) => Err(error),
        };
        number.with_context(|| format!("cannot read min_checkpoint from {}", self.path.display()))
    }

    /// Stores `number` unless a concurrent invocation has stored a higher one.
    pub fn raise_number(&self, number: u64) -> Result<()> {
        if number <= self.read_number()? {
            return Ok(());
        }
        let _lock = self.lock_directory().with_context(|| {
            format!("cannot lock {}; pass another --state-directory", self.directory.display())
        })?;
        let contents = format!("{}\n", number.max(self.read_number()?));
        Ok(write_file(&self.path, contents.as_bytes(), Access::Public)?)
    }

    fn lock_directory(&self) -> io::Result<File> {
        create_directory(&self.directory, Access::Public).map_err(io::Error::other)?;
        let directory = File::open(&self.directory)?;
        directory.lock()?;
        Ok(directory)
    }
}
