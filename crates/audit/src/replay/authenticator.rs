//! Message authentication codes of the files from which a replay resumes.
//!
//! A saved state says that blocks were verified, and no region has signed that. So it counts only
//! with the key of the user who saved it, and only while no byte that it depends on has changed.

use std::hash::Hasher;
use std::io;

use siphasher::sip128::{Hasher128, SipHasher24};

use crate::record_file::RecordFile;

const CHUNK_BYTES: u64 = 1 << 20;

/// The secret key of [`Authenticator`].
pub type StateKey = [u8; 16];

/// Authenticates a growing prefix of one file, and reads each byte once.
#[derive(Clone)]
pub struct Authenticator {
    hasher: SipHasher24,
    length: u64,
}

impl Authenticator {
    pub fn new(key: &StateKey) -> Self {
        let mut hasher = SipHasher24::new_with_key(key);
        // Another release has other rules, and another layout of the state.
        hasher.write(concat!(env!("CARGO_PKG_VERSION"), "\0").as_bytes());
        Self { hasher, length: 0 }
    }

    /// Returns the code of the first `length` bytes of `file`. `length` must not decrease.
    pub fn compute_code(&mut self, file: &RecordFile, length: u64) -> io::Result<[u8; 16]> {
        let mut chunk = Vec::new();
        while self.length < length {
            chunk.resize((length - self.length).min(CHUNK_BYTES) as usize, 0);
            file.read_exact(&mut chunk, self.length)?;
            self.hasher.write(&chunk);
            self.length += chunk.len() as u64;
        }
        Ok(self.hasher.finish128().as_bytes())
    }
}
