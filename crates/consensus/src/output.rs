//! What a member asks of its caller, and what it reports.

use crate::{Entry, HardState, Message, RejoinWait, Watermark};

/// The effects of the inputs since the previous [`poll_output`](crate::Consensus::poll_output).
#[derive(Debug, Default)]
#[must_use]
pub struct Output {
    /// Replaces the stored watermark. Store it before acting on any other field.
    pub watermark: Option<Watermark>,
    /// Messages to send now, each with its recipient. They may be lost, duplicated or reordered.
    pub messages: Vec<(u8, Message)>,
    /// State to write and sync, after all earlier batches.
    pub write: Option<WriteBatch>,
    /// Reads that may proceed.
    pub read: Option<ReadGrant>,
}

impl Output {
    /// Returns whether there is nothing to do. The commit index may have advanced regardless.
    pub fn is_empty(&self) -> bool {
        self.watermark.is_none()
            && self.messages.is_empty()
            && self.write.is_none()
            && self.read.is_none()
    }
}

/// State that must become durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteBatch {
    /// Counts from 1. Pass it to [`handle_persisted`](crate::Consensus::handle_persisted).
    pub number: u64,
    /// Replaces the stored hard state.
    pub hard_state: HardState,
    /// Consecutive entries that replace any stored suffix from `entries[0].index`. May be empty.
    pub entries: Vec<Entry>,
}

/// Permission to answer reads once the application has applied the log up to `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadGrant {
    /// The grant covers all ids up to this one.
    pub read_id: u64,
    /// At least the index of every entry that was committed when those reads were requested.
    pub index: u64,
}

/// A member's view of the group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The current term.
    pub term: u64,
    /// The leader of `term`, if it is known and not suspected.
    pub leader: Option<u8>,
    /// Whether this member is the leader, and so accepts proposals.
    pub is_leader: bool,
    /// On the leader, the index of its first entry of `term`. Otherwise 0.
    pub term_start_index: u64,
    /// The highest index known to be committed.
    pub commit_index: u64,
    /// Index of the last entry, durable or not.
    pub last_index: u64,
    /// Index of the last entry that is durable on this member.
    pub durable_index: u64,
    /// Whether this member is known to hold all that it ever acknowledged. A recovering member must
    /// not answer from its own state.
    pub is_recovered: bool,
    /// What a recovering member waits for. `None` if `is_recovered`.
    pub rejoin_wait: Option<RejoinWait>,
    /// Whether this member has recently heard neither another leader nor a majority. Its proposals
    /// and reads cannot complete until that changes.
    pub is_isolated: bool,
}
