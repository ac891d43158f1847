//! The canonical encoding: a format tag, a version byte, then the value in the postcard format.
//!
//! The tag separates the domains of hashes and signatures, so that bytes of one format are never
//! valid in another.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zledger_merkle::{Hash, hash_leaf};

/// The first byte of every encoded value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
#[allow(missing_docs, reason = "each variant is named after the type that it tags")]
pub enum Tag {
    Genesis = 1,
    Block = 2,
    AccountChunk = 3,
    Event = 4,
    BlockHeader = 5,
    Head = 6,
    Checkpoint = 7,
    HoldParcel = 8,
    OutcomeParcel = 9,
    Receipt = 10,
    TransferProof = 11,
    SignedDigest = 12,
    CheckpointProposal = 13,
    Snapshot = 14,
    PeerMessage = 15,
    WanMessage = 16,
    MirrorMessage = 17,
    MirrorManifest = 18,
    ReplicaIdentity = 20,
    Marker = 21,
    BlockRecord = 22,
    SnapshotLayout = 19,
    DiskStatement = 60,
    DiskAttestation = 61,
    RoutedMessage = 24,
    RelayedEnvelope = 23,
    Alarm = 32,
    CertifiedHead = 41,
    Statement = 33,
    SignedStatement = 34,
    Challenge = 35,
    Witness = 36,
    Evidence = 37,
    BlockPage = 38,
    CheckpointPage = 39,
    ReplayState = 40,
    MemberSet = 70,
    EndorsedMemberSet = 71,
    Applicant = 72,
    Enrollment = 73,
    LogPage = 80,
    ScrubPosition = 75,
    SegmentBoundary = 90,
    PostingPage = 91,
    StatementCursor = 92,
}

/// A type that is stored, hashed, signed or sent by itself.
pub trait Format: Serialize {
    /// Identifies the type.
    const TAG: Tag;
    /// The only version that this build reads and writes.
    const VERSION: u8 = 1;

    /// Appends the encoding to `buffer`.
    fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&[Self::TAG as u8, Self::VERSION]);
        postcard::to_extend(self, buffer).expect("every format has sequences of known length");
    }

    /// Returns the encoding.
    fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(128);
        self.encode_into(&mut buffer);
        buffer
    }

    /// Returns the RFC 6962 leaf hash of the encoding.
    fn compute_hash(&self) -> Hash {
        hash_leaf(&self.encode())
    }

    /// Decodes a value that spans all of `bytes`.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError>
    where
        Self: DeserializeOwned,
    {
        let format = Self::TAG;
        match bytes {
            [tag, version, body @ ..] if *tag == format as u8 && *version == Self::VERSION => {
                postcard::from_bytes_exact(body)
                    .map_err(|error| DecodeError::Malformed { format, cause: error.to_string() })
            }
            [tag, version, ..] if *tag == format as u8 => {
                Err(DecodeError::Version { format, actual: *version, expected: Self::VERSION })
            }
            _ => Err(DecodeError::Tag { format }),
        }
    }

    /// Like [`Self::decode`], but also refuses the padded integers and unsorted maps that postcard
    /// accepts, so that a verifier which hashes the received bytes reaches the same verdict.
    fn decode_canonical(bytes: &[u8]) -> Result<Self, DecodeError>
    where
        Self: DeserializeOwned,
    {
        let value = Self::decode(bytes)?;
        if value.encode() != bytes {
            let cause = "the encoding is not canonical".to_owned();
            return Err(DecodeError::Malformed { format: Self::TAG, cause });
        }
        Ok(value)
    }
}

/// The reason why bytes are not a value of the expected format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum DecodeError {
    #[error("the data does not start with the tag of a {format:?}")]
    Tag { format: Tag },
    #[error("{format:?} format version {actual} is not supported; expected {expected}")]
    Version { format: Tag, actual: u8, expected: u8 },
    #[error("malformed {format:?}: {cause}")]
    Malformed { format: Tag, cause: String },
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}
