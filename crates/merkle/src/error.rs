//! Verification errors and the checks that all proofs share.

use crate::Hash;

/// The reason that a proof was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The leaf range is empty or extends beyond the tree.
    #[error(
        "range of {leaf_count} leaves at index {first_index} is empty or exceeds tree size {size}"
    )]
    InvalidRange {
        /// The index of the first leaf.
        first_index: u64,
        /// The number of leaves in the range.
        leaf_count: u64,
        /// The number of leaves in the tree.
        size: u64,
    },
    /// The old tree is larger than the new tree.
    #[error("old tree size {old_size} exceeds new tree size {new_size}")]
    SizeDecreased {
        /// The size of the old tree.
        old_size: u64,
        /// The size of the new tree.
        new_size: u64,
    },
    /// The proof has fewer hashes than the indexes and sizes require.
    #[error("proof of {length} hashes is too short")]
    TooShort {
        /// The number of hashes in the proof.
        length: usize,
    },
    /// The proof has more hashes than the indexes and sizes require.
    #[error("proof has {length} hashes, expected {expected_length}")]
    TooLong {
        /// The number of hashes in the proof.
        length: usize,
        /// The number of hashes required.
        expected_length: usize,
    },
    /// The proof yields a different root than the tree head's.
    #[error("computed root {computed} differs from expected root {expected}")]
    RootMismatch {
        /// The root computed from the proof.
        computed: Hash,
        /// The root in the tree head.
        expected: Hash,
    },
}

/// A cursor over a proof, which a verifier must consume exactly.
pub(crate) struct ProofReader<'a> {
    proof: &'a [Hash],
    read_count: usize,
}

impl<'a> ProofReader<'a> {
    pub(crate) fn new(proof: &'a [Hash]) -> Self {
        Self { proof, read_count: 0 }
    }

    pub(crate) fn read_hash(&mut self) -> Result<Hash, ProofError> {
        let length = self.proof.len();
        let hash = self.proof.get(self.read_count).ok_or(ProofError::TooShort { length })?;
        self.read_count += 1;
        Ok(*hash)
    }

    pub(crate) fn check_exhausted(self) -> Result<(), ProofError> {
        let (length, expected_length) = (self.proof.len(), self.read_count);
        if length != expected_length {
            return Err(ProofError::TooLong { length, expected_length });
        }
        Ok(())
    }
}

pub(crate) fn check_root(computed: Hash, expected: Hash) -> Result<(), ProofError> {
    if computed != expected {
        return Err(ProofError::RootMismatch { computed, expected });
    }
    Ok(())
}
