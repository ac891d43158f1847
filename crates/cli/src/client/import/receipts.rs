//! The file of `--receipts`: one reply on each line.
//!
//! A kill or a full disk can leave part of a line, and a power cut can leave zeros in it. Its
//! rows have no result yet, so the next run gets their receipts again, and removes the part.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use serde::{Serialize, de::IgnoredAny};

/// No reply is longer.
const MAX_LINE_BYTES: u64 = 64 << 20;
const FIRST_READ_BYTES: u64 = 64 << 10;

pub struct ReceiptFile(File);

impl ReceiptFile {
    /// Opens the file, or creates it durably and readable only by its owner.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = zledger_config::open_private_file(
            path,
            OpenOptions::new().create(true).read(true).append(true),
        )?;
        File::open(path.canonicalize()?.with_file_name(""))?.sync_all()?;
        Ok(Self(file))
    }

    /// Returns once `reply` is durable. The lock is the one that the Python SDK takes.
    pub fn append_reply(&self, reply: &impl Serialize) -> io::Result<()> {
        let line = serde_json::to_string(reply)? + "\n";
        self.0.lock()?;
        let written = self.end_last_line().and_then(|()| (&self.0).write_all(line.as_bytes()));
        self.0.unlock()?;
        written.and_then(|()| self.0.sync_data())
    }

    /// Cuts the last line at its first zero. Then removes it if it is truncated JSON, and
    /// terminates it otherwise.
    fn end_last_line(&self) -> io::Result<()> {
        let length = self.0.metadata()?.len();
        let line = self.read_last_line(length)?;
        let text = line.split(|&byte| byte == 0).next().expect("a split has a first part");
        if line.is_empty() || text.ends_with(b"\n") {
            return Ok(());
        }
        let start = length - line.len() as u64;
        match serde_json::from_slice::<IgnoredAny>(text) {
            Err(error) if error.is_eof() => self.0.set_len(start),
            Err(_) => (&self.0).write_all(b"\n"),
            Ok(_) => {
                self.0.set_len(start + text.len() as u64)?;
                (&self.0).write_all(b"\n")
            }
        }
    }

    /// Includes its line end. A power cut can keep that, and lose an earlier page of the line.
    fn read_last_line(&self, length: u64) -> io::Result<Vec<u8>> {
        let mut byte_count = FIRST_READ_BYTES;
        loop {
            let mut tail = vec![0; byte_count.min(length) as usize];
            self.0.read_exact_at(&mut tail, length.saturating_sub(byte_count))?;
            match tail[..tail.len().saturating_sub(1)].iter().rposition(|&byte| byte == b'\n') {
                Some(index) => return Ok(tail.split_off(index + 1)),
                None if byte_count >= length.min(MAX_LINE_BYTES) => return Ok(tail),
                None => byte_count *= 4,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_the_owner_can_read_a_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = ReceiptFile::open(&directory.path().join("receipts.jsonl")).unwrap();
        assert_eq!(file.0.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn only_a_truncated_last_line_is_removed() {
        for (contents, expected) in [
            ("", "[2]\n"),
            ("[1]\n", "[1]\n[2]\n"),
            ("[1]\n{\"receipts\":[\"AB", "[1]\n[2]\n"),
            ("{\"resu", "[2]\n"),
            ("[1]", "[1]\n[2]\n"),
            ("{\n}", "{\n}\n[2]\n"),
            ("[1]\n{\"resu\0\0\0", "[1]\n[2]\n"),
            ("[1]\n\0\0\0", "[1]\n[2]\n"),
            ("[1]\0\0\0", "[1]\n[2]\n"),
            ("[1]\n{\"re\0\0\0\":[]}\n", "[1]\n[2]\n"),
            (&format!("[1]\n{}", "\0".repeat(300_000)), "[1]\n[2]\n"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            ReceiptFile::open(file.path()).unwrap().append_reply(&[2]).unwrap();
            assert_eq!(std::fs::read_to_string(&file).unwrap(), expected, "{contents:?}");
        }
    }
}
