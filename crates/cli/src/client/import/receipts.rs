//! The file of `--receipts`: one reply on each line.
//!
//! A kill or a full disk can leave part of a line, after which no later line could be verified. Its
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

    /// Removes a last line that is truncated JSON, and terminates any other.
    fn end_last_line(&self) -> io::Result<()> {
        let length = self.0.metadata()?.len();
        let read_tail = |byte_count: u64| {
            let mut tail = vec![0; byte_count.min(length) as usize];
            self.0.read_exact_at(&mut tail, length.saturating_sub(byte_count)).map(|()| tail)
        };
        if matches!(read_tail(1)?[..], [] | [b'\n']) {
            return Ok(());
        }
        let tail = read_tail(MAX_LINE_BYTES)?;
        let line = tail.rsplit(|&byte| byte == b'\n').next().expect("a split has a last part");
        match serde_json::from_slice::<IgnoredAny>(line) {
            Err(error) if error.is_eof() => self.0.set_len(length - line.len() as u64),
            _ => (&self.0).write_all(b"\n"),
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
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            ReceiptFile::open(file.path()).unwrap().append_reply(&[2]).unwrap();
            assert_eq!(std::fs::read_to_string(&file).unwrap(), expected, "{contents:?}");
        }
    }
}
