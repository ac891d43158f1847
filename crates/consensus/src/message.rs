//! The wire format. It can express only what members legitimately send to each other, so network
//! input reaches neither a protobuf parser nor raft-rs's local message types.

use serde::{Deserialize, Serialize};

use crate::{Entry, LogPosition, RecoveryState};

/// Terms and indexes above this are malformed, which rules out arithmetic overflow.
const MAX_COUNTER: u64 = 1 << 62;

/// An opaque message between two members. The transport authenticates its sender, and carries the
/// version of its encoding.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's term, or the proposed term in a pre-vote request or grant.
    pub(crate) term: u64,
    pub(crate) incarnation: u64,
    pub(crate) recovery_state: RecoveryState,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    Append {
        previous: Position,
        entries: Vec<Entry>,
        commit_index: u64,
    },
    /// The sender's log matches the leader's, durably, up to `index`.
    AppendAccepted {
        index: u64,
    },
    /// The sender lacks the entry at `index`. Its log may match up to `hint`.
    AppendRejected {
        index: u64,
        hint: Position,
    },
    /// Announces a commit index when no other message carries it. It has no reply.
    Commit {
        commit_index: u64,
    },
    /// `round` is the leader's latest round of read confirmation.
    Heartbeat {
        commit_index: u64,
        round: u64,
    },
    HeartbeatReply {
        round: u64,
    },
    VoteRequest {
        kind: VoteKind,
        last: Position,
        /// Whether the candidate can use the vote of a member that is behind. Such a member cannot
        /// tell, because its own configuration may be outdated.
        counts_data_lost: bool,
    },
    VoteReply {
        is_pre_vote: bool,
        is_granted: bool,
        candidate_incarnation: u64,
    },
    /// The leader has stepped down in favor of the recipient.
    TimeoutNow,
    ReadRequest {
        read_id: u64,
    },
    ReadReply {
        reader_incarnation: u64,
        read_id: u64,
        index: u64,
    },
    /// Reports the recovery state of a member that knows no leader, for the status of the others.
    Announcement,
    /// The entry at this position is committed. It matters only if it is a configuration entry.
    Committed(Position),
    /// Only release 0.3 sends it, to a restored member.
    LogEnd(Position),
    /// Only release 0.3 sends it, before a vote or pre-vote that rests on an operator's attestation.
    Attested,
    /// Only release 0.3 sends it, after a heartbeat reply of an attested member.
    UncountedAttestation,
    /// Precedes the reply to a pre-vote if the sender counts toward a recovery quorum of this size.
    RecoveryConsent {
        voter_count: u8,
    },
}

/// Identifies an entry. The default is the position before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Position {
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    PreVote,
    Vote,
    /// A vote that the previous leader asked for, which overrides its lease.
    Transfer,
}

/// What waits for a [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Only the recipient's own execution.
    Commit,
    /// A commit, unless a quorum has the message without this recipient.
    Quorum,
    /// A read, which needs a heartbeat and its reply from a quorum.
    Read,
    /// Something that no other recipient can provide.
    Always,
}

/// What a [`Message`] contributes to a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' documentation describes the fields")]
pub enum Promise {
    /// A vote or pre-vote in `term`, for one incarnation of the recipient.
    Vote { term: u64, is_pre_vote: bool, candidate_incarnation: u64 },
    /// The sender has the log of the leader of `term` up to `index`.
    Entries { term: u64, index: u64 },
}

impl Promise {
    /// Returns what both `self` and `other` promise.
    pub fn intersect(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Entries { term, index }, Self::Entries { term: other_term, index: other }) => {
                (term == other_term).then_some(Self::Entries { term, index: index.min(other) })
            }
            _ => (self == other).then_some(self),
        }
    }
}

impl Message {
    /// Returns the reply of a member that cannot vote, because it repairs or copies its log. It tells
    /// a candidate not to wait, unless that one lacks entries up to the member's `commit_index`.
    pub fn create_abstention(&self, incarnation: u64, commit_index: u64) -> Option<Self> {
        let Body::VoteRequest { last, .. } = self.body else { return None };
        let (term, recovery_state, body) =
            (self.term.max(1), RecoveryState::DataLost, Body::Announcement);
        (last.index >= commit_index).then_some(Self { term, incarnation, recovery_state, body })
    }

    /// Returns an append of `entries`, for the tests of a caller's transport.
    #[doc(hidden)]
    pub fn create_append(entries: Vec<Entry>) -> Self {
        let body = Body::Append { previous: Position::default(), entries, commit_index: 0 };
        Self { term: 1, incarnation: 0, recovery_state: RecoveryState::Recovered, body }
    }

    /// Returns whether the sender considers itself the leader.
    pub fn is_from_leader(&self) -> bool {
        matches!(self.body, Body::Append { .. } | Body::Commit { .. } | Body::Heartbeat { .. })
    }

    /// Tells a caller that batches messages which ones it can delay.
    pub fn get_urgency(&self) -> Urgency {
        match self.body {
            Body::Commit { .. } => Urgency::Commit,
            Body::Append { .. } => Urgency::Quorum,
            Body::Heartbeat { .. } | Body::HeartbeatReply { .. } => Urgency::Read,
            _ => Urgency::Always,
        }
    }

    /// Returns whether only release 0.3 sends such a message.
    pub fn is_from_release_0_3(&self) -> bool {
        matches!(self.body, Body::LogEnd(_) | Body::Attested | Body::UncountedAttestation)
    }

    /// Returns whether the message consents to a recovery quorum, which release 0.3 cannot decode.
    pub fn is_recovery_consent(&self) -> bool {
        matches!(self.body, Body::RecoveryConsent { .. })
    }

    /// Returns the entries that the message carries, for the caller's accounting.
    pub fn get_entries(&self) -> &[Entry] {
        match &self.body {
            Body::Append { entries, .. } => entries,
            _ => &[],
        }
    }

    /// Like [`Self::get_entries`], for a caller that compresses the payloads in transit.
    pub fn get_entries_mut(&mut self) -> &mut [Entry] {
        match &mut self.body {
            Body::Append { entries, .. } => entries,
            _ => &mut [],
        }
    }

    /// Returns what the message contributes to a quorum, if anything.
    pub fn get_promise(&self) -> Option<Promise> {
        let term = self.term;
        match self.body {
            Body::VoteReply { is_pre_vote, is_granted: true, candidate_incarnation } => {
                Some(Promise::Vote { term, is_pre_vote, candidate_incarnation })
            }
            Body::AppendAccepted { index } => Some(Promise::Entries { term, index }),
            _ => None,
        }
    }

    /// Returns the message without a granted vote, and without the acknowledgement of any entry
    /// above `max_index`, or `None` if nothing remains.
    pub fn remove_promise(mut self, max_index: u64) -> Option<Self> {
        match &mut self.body {
            Body::VoteReply { is_granted: true, .. } => return None,
            Body::AppendAccepted { index } => *index = max_index.min(*index),
            _ => {}
        }
        Some(self)
    }

    /// Checks the invariants that raft-rs asserts and that do not depend on the recipient's state.
    pub(crate) fn is_well_formed(&self) -> bool {
        let is_body_valid = match &self.body {
            Body::Announcement => return true,
            Body::Append { previous, entries, .. } => {
                previous.is_valid(self.term) && are_consecutive(*previous, entries, self.term)
            }
            Body::AppendRejected { index, hint } => {
                hint.is_valid(self.term) && hint.index <= *index
            }
            Body::VoteRequest { last, .. } => last.is_valid(self.term),
            _ => true,
        };
        // raft-rs treats a message of term 0 as a local one.
        is_body_valid && (1..MAX_COUNTER).contains(&self.term)
    }
}

impl From<Position> for LogPosition {
    fn from(Position { index, term }: Position) -> Self {
        Self { term, index }
    }
}

impl Position {
    fn is_valid(&self, max_term: u64) -> bool {
        self.index < MAX_COUNTER && self.term <= max_term && (self.index == 0) == (self.term == 0)
    }
}

fn are_consecutive(mut previous: Position, entries: &[Entry], max_term: u64) -> bool {
    entries.iter().all(|entry| {
        let is_next = entry.index == previous.index + 1 && entry.term >= previous.term;
        previous = Position { index: entry.index, term: entry.term };
        is_next && previous.is_valid(max_term)
    })
}
