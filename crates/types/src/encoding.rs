//! The canonical encoding: a format tag, a version byte, then the value in the postcard format.
//!
//! The tag separates the domains of hashes and signatures, so that bytes of one format are never
//! valid in another. The version is the lowest [`ProtocolVersion`] that can represent the value.

pub(crate) mod columns;
pub(crate) mod compression;
pub(crate) mod deliveries;
mod released;
mod sample;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zledger_merkle::{Hash, hash_leaf};

#[doc(hidden)]
pub use self::released::FormatSamples;
use crate::ProtocolVersion;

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
    CancellationMask = 25,
    DecisionBatch = 26,
    Transfer = 27,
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
    FinalHead = 42,
    ClosureSnapshot = 47,
    MemberSet = 70,
    EndorsedMemberSet = 71,
    Applicant = 72,
    Enrollment = 73,
    CertificateClaim = 76,
    ReplicaProof = 77,
    LogPage = 80,
    ScrubPosition = 75,
    SegmentBoundary = 90,
    PostingPage = 91,
    StatementCursor = 92,
    FlowTable = 93,
    ArchiveIndex = 94,
    KeyPage = 95,
    StateRoot = 100,
    CertifiedStateRoot = 101,
    AccountPage = 102,
    Section = 104,
    RecordPage = 105,
    InstallationProgress = 106,
    ReplicaSummary = 107,
    ParcelPage = 108,
    AuditState = 109,
    EvidencePage = 130,
    EpochRecord = 140,
    RecoveryStep = 141,
    ReplicaReport = 142,
    UnsentHoldQuery = 143,
    UnsentHoldPage = 144,
}

/// A type that is stored, hashed, signed or sent by itself.
pub trait Format: Serialize {
    /// Identifies the type.
    const TAG: Tag;

    /// Returns the lowest version that can represent this value. A type overrides it once any of
    /// its parts has a variant or a layout that version 1 lacks.
    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V1
    }

    /// Appends the postcard bytes. An override must be faster, and write the same bytes.
    fn write_body(&self, buffer: &mut Vec<u8>) {
        append_encoding(self, buffer);
    }

    /// An optional fast path that takes the postcard bytes from `input`, or a compressed form of the
    /// value. `None` leaves them to serde.
    fn read_body(_input: &mut &[u8]) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }

    /// Appends the encoding to `buffer`.
    fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&[Self::TAG as u8, self.get_version().0]);
        self.write_body(buffer);
    }

    /// Returns the encoding.
    fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(128);
        self.encode_into(&mut buffer);
        buffer
    }

    /// Returns the RFC 6962 leaf hash of the encoding. A head or a checkpoint is
    /// [concealed](crate::Concealment) first, and so are the [details](crate::TransferDetails) of a
    /// transfer or an event.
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
            [tag, version, body @ ..] if *tag == format as u8 => match ProtocolVersion(*version) {
                actual if actual > ProtocolVersion::LATEST => {
                    Err(DecodeError::Version { format, actual })
                }
                ProtocolVersion(0) => {
                    Err(DecodeError::Malformed { format, cause: "the version is 0".to_owned() })
                }
                _ => {
                    let mut rest = body;
                    let value = Self::read_body(&mut rest).filter(|_| rest.is_empty());
                    (value.map_or_else(|| postcard::from_bytes_exact(body), Ok)).map_err(|error| {
                        DecodeError::Malformed { format, cause: error.to_string() }
                    })
                }
            },
            _ => Err(DecodeError::Tag { format }),
        }
    }

    /// Like [`Self::decode`], but also refuses padded integers, unsorted maps and any other version
    /// than the value's own, so that a verifier which hashes the received bytes agrees.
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

/// Appends the encoding of `value`, without a tag and a version, to `buffer`.
pub(crate) fn append_encoding<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_extend(value, buffer).expect("every format has sequences of known length");
}

/// The reason why bytes are not a value of the expected format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum DecodeError {
    #[error("the data does not start with the tag of a {format:?}")]
    Tag { format: Tag },
    #[error(
        "the {format:?} has protocol version {actual}, and this release supports up to {}; \
         upgrade zledger",
        ProtocolVersion::LATEST
    )]
    Version { format: Tag, actual: ProtocolVersion },
    #[error("malformed {format:?}: {cause}")]
    Malformed { format: Tag, cause: String },
}

impl From<DecodeError> for std::io::Error {
    /// Data of a later release is not corrupted, so nothing may be repaired or discarded for it.
    fn from(error: DecodeError) -> Self {
        let kind = match error {
            DecodeError::Version { .. } => std::io::ErrorKind::Unsupported,
            _ => std::io::ErrorKind::InvalidData,
        };
        Self::new(kind, error)
    }
}
