//! Holds outgoing messages until the writes that they depend on are durable, and merges the
//! messages of one output.

use std::collections::VecDeque;
use std::mem;

use crate::Entry;
use crate::message::Body;
use crate::store::measure_entry;

pub(crate) struct Outgoing {
    pub recipient: u8,
    pub term: u64,
    pub body: Body,
}

pub(crate) struct SendQueue {
    max_message_bytes: u64,
    ready: Vec<Outgoing>,
    /// Messages that depend on state for which no write has been issued yet.
    unassigned: Vec<Outgoing>,
    /// Messages with the number of the write that they wait for, in ascending order.
    held: VecDeque<(u64, Outgoing)>,
}

impl SendQueue {
    pub fn new(max_message_bytes: u64) -> Self {
        Self { max_message_bytes, ready: Vec::new(), unassigned: Vec::new(), held: VecDeque::new() }
    }

    pub fn push(&mut self, message: Outgoing) {
        if requires_durability(&message.body) {
            self.unassigned.push(message);
        } else {
            self.push_ready(message);
        }
    }

    /// Releases the messages whose writes are durable. `issued_number` must cover all state so far.
    ///
    /// A held message of an earlier term than `term` is dropped: a later leader may have replaced
    /// the entries that it acknowledges, and the member's trust may since have changed.
    pub fn release(&mut self, term: u64, issued_number: u64, durable_number: u64) {
        for mut message in self.unassigned.drain(..) {
            let is_merged = self.held.back_mut().is_some_and(|(number, last)| {
                *number == issued_number && last.merge(&mut message, 0)
            });
            if !is_merged {
                self.held.push_back((issued_number, message));
            }
        }
        while let Some((_, message)) = self.held.pop_front_if(|held| held.0 <= durable_number) {
            if message.term == term {
                self.push_ready(message);
            }
        }
    }

    /// Sets `commit_index` in the ready messages to `recipient` that carry one. Returns whether
    /// there is such a message.
    pub fn update_commit_index(&mut self, recipient: u8, term: u64, commit_index: u64) -> bool {
        let mut is_updated = false;
        for message in &mut self.ready {
            if (message.recipient, message.term) == (recipient, term)
                && let Body::Append { commit_index: field, .. }
                | Body::Heartbeat { commit_index: field, .. } = &mut message.body
            {
                *field = commit_index;
                is_updated = true;
            }
        }
        is_updated
    }

    pub fn take_ready(&mut self) -> Vec<Outgoing> {
        mem::take(&mut self.ready)
    }

    fn push_ready(&mut self, mut message: Outgoing) {
        let kind = mem::discriminant(&message.body);
        let previous = self.ready.iter_mut().rfind(|earlier| {
            earlier.recipient == message.recipient && mem::discriminant(&earlier.body) == kind
        });
        if !previous.is_some_and(|earlier| earlier.merge(&mut message, self.max_message_bytes)) {
            self.ready.push(message);
        }
    }
}

impl Outgoing {
    /// Makes this message also convey `later`, if it can. Returns whether `later` is redundant.
    fn merge(&mut self, later: &mut Self, max_bytes: u64) -> bool {
        if (self.recipient, self.term) != (later.recipient, later.term) {
            return false;
        }
        match (&mut self.body, &mut later.body) {
            (Body::AppendAccepted { index: value }, Body::AppendAccepted { index: other })
            | (Body::HeartbeatReply { round: value }, Body::HeartbeatReply { round: other })
            | (Body::Heartbeat { round: value, .. }, Body::Heartbeat { round: other, .. }) => {
                *value = (*value).max(*other);
                true
            }
            (
                Body::Append { previous, entries, .. },
                Body::Append { previous: later_previous, entries: later_entries, .. },
            ) => {
                let is_mergeable = previous.index + entries.len() as u64 == later_previous.index
                    && can_concatenate(entries, later_entries, max_bytes);
                if is_mergeable {
                    entries.append(later_entries);
                }
                is_mergeable
            }
            (body, later_body) => body == later_body,
        }
    }
}

fn can_concatenate(first: &[Entry], second: &[Entry], max_bytes: u64) -> bool {
    first.is_empty()
        || second.is_empty()
        || first.iter().chain(second).map(measure_entry).sum::<u64>() <= max_bytes
}

/// Returns whether the message is a promise that must survive a crash. Heartbeat replies, pre-votes,
/// vote requests and rejections promise nothing. A leader's term was durable before it led.
fn requires_durability(body: &Body) -> bool {
    matches!(
        body,
        Body::AppendAccepted { .. } | Body::VoteReply { is_pre_vote: false, is_granted: true, .. }
    )
}
