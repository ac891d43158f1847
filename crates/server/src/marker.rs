//! The file of the rejoin marker. It is never synced, because it must not survive a reboot.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use zledger_types::Signer;

/// Returns the path of the marker of `signer`'s replica in its runtime `directory`.
pub fn get_marker_path(directory: &Path, signer: &Signer) -> PathBuf {
    directory.join(format!("marker-{}-{}-{}", signer.ledger, signer.region, signer.replica))
}

/// Holds a length byte and the marker. One small write is atomic when the process is killed.
pub(crate) struct MarkerFile(File);

impl MarkerFile {
    /// Opens or creates the file of `signer`'s replica, and returns the marker in it.
    pub fn open(directory: &Path, signer: &Signer) -> anyhow::Result<(Self, Option<Vec<u8>>)> {
        let path = get_marker_path(directory, signer);
        let mut contents = Vec::new();
        let file = fs::create_dir_all(directory)
            .and_then(|()| {
                File::options().read(true).write(true).create(true).truncate(false).open(&path)
            })
            .and_then(|mut file| file.read_to_end(&mut contents).map(|_| file))
            .with_context(|| format!("cannot open {path:?}"))?;
        let marker = contents.split_first().and_then(|(&length, rest)| rest.get(..length.into()));
        Ok((Self(file), marker.map(<[u8]>::to_vec)))
    }

    pub fn store(&self, marker: &[u8]) -> io::Result<()> {
        let length = u8::try_from(marker.len()).map_err(io::Error::other)?;
        self.0.write_all_at(&[&[length], marker].concat(), 0)
    }
}
