//! The checker's findings.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// Violations of one kind beyond this count are counted but not described.
const MAX_EXAMPLES_PER_KIND: usize = 10;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The region does not know a transfer that it must have recorded.
    LostTransfer,
    /// Two replies disagree on a transfer's position or final status.
    ChangedOutcome,
    /// A reply is malformed or describes something other than what was sent.
    InvalidReply,
    /// Two transfers have the same position.
    DuplicatePosition,
    /// A transfer is positioned before one that was acknowledged before it was sent.
    RealTimeOrder,
    /// A transfer is still held after all faults ended.
    StrandedHold,
    /// A final status or reason does not fit the transfer's accounts.
    WrongOutcome,
    /// A receiving bank's read by id, or its feed, disagrees with a drained transfer's ending.
    MissingCredit,
    /// A final balance is not the sum of the account's transfers.
    WrongBalance,
    /// A debit was accepted without funds, or a reply shows a negative balance.
    NegativeBalance,
    /// A debit was rejected although the funds were there.
    UnjustifiedRejection,
    /// A checkpoint's totals do not add up, or differ from the clients' sums.
    Conservation,
    /// An account read, status read or resend fits no state that real time and other replies allow.
    NonLinearizableRead,
    /// A remote read's checkpoint is below an earlier read's, or below `min_checkpoint`.
    CheckpointRegression,
    /// A remote read's balance is not the account's balance at its checkpoint.
    WrongRemoteRead,
    /// Regions disagree on a checkpoint, or a checkpoint covers less than its predecessor.
    InconsistentCheckpoint,
    /// A receipt does not verify, or does not match the transfer and its reply.
    InvalidReceipt,
    /// A proof is missing, does not verify, or does not match the transfer.
    InvalidProof,
    /// No alarm names a region whose history a step rewrote or rolled back.
    UndetectedRewrite,
}

impl ViolationKind {
    /// Returns the promise that this kind of violation breaks.
    pub fn get_promise(self) -> &'static str {
        match self {
            Self::LostTransfer
            | Self::ChangedOutcome
            | Self::InvalidReply
            | Self::DuplicatePosition
            | Self::RealTimeOrder => "P1",
            Self::StrandedHold | Self::WrongOutcome | Self::MissingCredit | Self::WrongBalance => {
                "P2"
            }
            Self::NegativeBalance | Self::UnjustifiedRejection | Self::Conservation => "P3",
            Self::NonLinearizableRead | Self::CheckpointRegression | Self::WrongRemoteRead => "P4",
            Self::InconsistentCheckpoint
            | Self::InvalidReceipt
            | Self::InvalidProof
            | Self::UndetectedRewrite => "P5",
        }
    }
}

/// All violations of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// `P1` to `P5`.
    pub promise: &'static str,
    /// What went wrong.
    pub kind: ViolationKind,
    /// How often.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// Collects violations in bounded memory.
#[derive(Debug, Default)]
pub(crate) struct Violations(BTreeMap<ViolationKind, Violation>);

impl Violations {
    pub fn add(&mut self, kind: ViolationKind, description: impl fmt::Display) {
        let violation = self.get_entry(kind);
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLES_PER_KIND {
            violation.examples.push(description.to_string());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, found) in other.0 {
            let violation = self.get_entry(kind);
            violation.count += found.count;
            violation.examples.extend(found.examples);
            violation.examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
    }

    pub fn into_list(self) -> Vec<Violation> {
        self.0.into_values().collect()
    }

    fn get_entry(&mut self, kind: ViolationKind) -> &mut Violation {
        let promise = kind.get_promise();
        self.0.entry(kind).or_insert(Violation { promise, kind, count: 0, examples: Vec::new() })
    }
}
