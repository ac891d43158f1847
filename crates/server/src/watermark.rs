//! The file of the rejoin watermark, which is valid only until the machine reboots.
//!
//! An unsynced file on a disk is still written back, and so can be restored together with the data
//! directory, as in an image of the machine. It would then prove that rolled-back directory. So the
//! file names the boot in which it was written, and is ignored in any other. It also has its inode
//! number and the time of its write. A copy from the same boot has another inode, or a later change
//! time, which only the kernel can set, and is ignored too.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use zledger_types::Signer;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The file's change time, less the time that it states. A file system may round it down.
const WRITE_DELAY_RANGE_MS: Range<i64> = -2000..250;

/// Returns the path of the watermark of `signer`'s replica in its runtime `directory`.
pub fn get_watermark_path(directory: &Path, signer: &Signer) -> PathBuf {
    directory.join(format!("marker-{}-{}-{}", signer.ledger, signer.region, signer.replica))
}

/// Holds the boot id, a length byte, the watermark, the inode number and the Unix time in
/// milliseconds. One small write is atomic when the process is killed.
pub(crate) struct WatermarkFile {
    file: File,
    boot_id: Vec<u8>,
    inode: [u8; 8],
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
        let metadata = file.metadata()?;
        let changed_at_ms = metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000;
        let inode = metadata.ino().to_le_bytes();
        let is_original = |rest: &[u8]| {
            rest.strip_prefix(&inode).and_then(<[u8]>::first_chunk).is_some_and(|&time| {
                let delay_ms = changed_at_ms.saturating_sub(i64::from_le_bytes(time));
                WRITE_DELAY_RANGE_MS.contains(&delay_ms)
            })
        };
        let watermark = (contents.strip_prefix(&*boot_id).and_then(<[u8]>::split_first))
            .and_then(|(&length, rest)| rest.split_at_checked(length.into()))
            .and_then(|(watermark, rest)| is_original(rest).then_some(watermark));
        Ok((Self { file, boot_id, inode }, watermark.map(<[u8]>::to_vec)))
    }

    /// Returns the first 32 bits of the boot id, which is a random UUID, or 0 if it is none.
    pub fn get_short_boot_id(&self) -> u32 {
        let digits = self.boot_id.get(..8).and_then(|it| str::from_utf8(it).ok());
        digits.and_then(|it| u32::from_str_radix(it, 16).ok()).unwrap_or(0)
    }

    pub fn store(&self, watermark: &[u8]) -> io::Result<()> {
        let length = u8::try_from(watermark.len()).map_err(io::Error::other)?;
        // A pause of the process between the two steps would make the file look like a copy.
        loop {
            let time_ms = read_kernel_time_ms();
            let contents =
                [&*self.boot_id, &[length], watermark, &self.inode, &time_ms.to_le_bytes()]
                    .concat();
            self.file.write_all_at(&contents, 0)?;
            if WRITE_DELAY_RANGE_MS.contains(&(read_kernel_time_ms() - time_ms)) {
                return Ok(());
            }
        }
    }
}

/// Reads the clock of file timestamps, without the C library, whose clock a test may shift.
fn read_kernel_time_ms() -> i64 {
    let time = clock_gettime(ClockId::Realtime);
    time.tv_sec * 1000 + time.tv_nsec / 1_000_000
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

    #[test]
    fn renamed_copy_and_watermark_of_an_earlier_release_prove_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy] = ["marker", "copy"].map(|name| directory.path().join(name));
        let open_watermark = || WatermarkFile::open_in_boot(&path, "boot".into()).unwrap();
        open_watermark().0.store(b"marker").unwrap();
        fs::copy(&path, &copy).unwrap();
        fs::rename(&copy, &path).unwrap();
        assert_eq!(open_watermark().1, None);
        fs::write(&path, b"boot\x06marker").unwrap();
        assert_eq!(open_watermark().1, None);
    }
}
