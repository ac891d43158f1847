//! The file of the rejoin watermark, which is valid only until the machine reboots.
//!
//! An unsynced file on a disk is still written back, and so can be restored together with the data
//! directory, as in an image of the machine. It would then prove that rolled-back directory. So the
//! file names the boot in which it was written, and is ignored in any other.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use zledger_types::Signer;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Returns the path of the watermark of `signer`'s replica in its runtime `directory`.
pub fn get_watermark_path(directory: &Path, signer: &Signer) -> PathBuf {
    directory.join(format!("marker-{}-{}-{}", signer.ledger, signer.region, signer.replica))
}

/// Holds the boot id, a length byte and the watermark. One small write is atomic when the process
/// is killed.
pub(crate) struct WatermarkFile {
    file: File,
    boot_id: Vec<u8>,
}

impl WatermarkFile {
    /// Opens or creates the file of `signer`'s replica, and returns this boot's watermark in it.
    pub fn open(directory: &Path, signer: &Signer) -> anyhow::Result<(Self, Option<Vec<u8>>)> {
        let boot_id =
            fs::read(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?;
        let path = get_watermark_path(directory, signer);
        fs::create_dir_all(directory)
            .and_then(|()| Self::open_in_boot(&path, boot_id))
            .with_context(|| format!("cannot open {path:?}"))
    }

    fn open_in_boot(path: &Path, boot_id: Vec<u8>) -> io::Result<(Self, Option<Vec<u8>>)> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let watermark = (contents.strip_prefix(&*boot_id).and_then(<[u8]>::split_first))
            .and_then(|(&length, rest)| rest.get(..length.into()));
        Ok((Self { file, boot_id }, watermark.map(<[u8]>::to_vec)))
    }

    pub fn store(&self, watermark: &[u8]) -> io::Result<()> {
        let length = u8::try_from(watermark.len()).map_err(io::Error::other)?;
        self.file.write_all_at(&[&*self.boot_id, &[length], watermark].concat(), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watermark_survives_a_restart_but_not_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("marker");
        let open_in_boot =
            |boot_id: &str| WatermarkFile::open_in_boot(&path, boot_id.into()).unwrap();
        let (file, watermark) = open_in_boot("boot 1");
        assert_eq!(watermark, None);
        file.store(b"a long marker").unwrap();
        file.store(b"marker").unwrap();
        assert_eq!(open_in_boot("boot 1").1, Some(b"marker".to_vec()));
        assert_eq!(open_in_boot("boot 2").1, None);
    }
}
