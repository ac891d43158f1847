//! The submissions of this replica's own clients, from arrival until their block is committed.

use std::collections::{BTreeMap, BTreeSet};

use futures_channel::oneshot;
use zledger_types::Position;

use super::{AssignedPositions, Submission, SubmitError};
use crate::executor::Query;

pub(crate) type SubmitReply = oneshot::Sender<Result<Vec<Position>, SubmitError>>;

enum Stage {
    /// There is no leader to send it to.
    Unsent(Submission),
    Sent,
    Assigned(AssignedPositions),
}

struct PendingSubmission {
    stage: Stage,
    deadline_us: u64,
    reply: SubmitReply,
}

/// Every submission that is sent or assigned belongs to the current term and leader. So once the
/// assigned height is committed, the block there is the one that the leader described.
pub(super) struct PendingSubmissions {
    submissions: BTreeMap<u64, PendingSubmission>,
    /// The height and id of each assigned submission.
    assigned: BTreeSet<(u64, u64)>,
    next_id: u64,
    /// No submission with a lower id is unsent.
    first_unsent: u64,
}

impl PendingSubmissions {
    /// `first_id` must be random, so that no answer to an earlier process matches an id.
    pub fn new(first_id: u64) -> Self {
        Self {
            submissions: BTreeMap::new(),
            assigned: BTreeSet::new(),
            next_id: first_id,
            first_unsent: first_id,
        }
    }

    pub fn insert(&mut self, submission: Submission, deadline_us: u64, reply: SubmitReply) {
        let pending = PendingSubmission { stage: Stage::Unsent(submission), deadline_us, reply };
        self.submissions.insert(self.next_id, pending);
        self.next_id += 1;
    }

    /// Marks the unsent submissions as sent, and returns them with their ids.
    pub fn take_unsent(&mut self) -> Vec<(u64, Submission)> {
        let first_unsent = std::mem::replace(&mut self.first_unsent, self.next_id);
        let unsent =
            self.submissions.range_mut(first_unsent..).map(
                |(&id, pending)| match std::mem::replace(&mut pending.stage, Stage::Sent) {
                    Stage::Unsent(submission) => (id, submission),
                    _ => unreachable!("submission {id} is not below first_unsent"),
                },
            );
        unsent.collect()
    }

    pub fn handle_response(&mut self, id: u64, response: Result<AssignedPositions, SubmitError>) {
        let pending = self.submissions.get_mut(&id);
        let Some(pending) = pending.filter(|pending| matches!(pending.stage, Stage::Sent)) else {
            return;
        };
        match response {
            Ok(assigned) => {
                self.assigned.insert((assigned.height, id));
                pending.stage = Stage::Assigned(assigned);
            }
            Err(error) => {
                _ = self.submissions.remove(&id).map(|pending| pending.reply.send(Err(error)))
            }
        }
    }

    /// Returns the lowest height that a submission waits for.
    pub fn get_first_assigned_height(&self) -> Option<u64> {
        self.assigned.first().map(|&(height, _)| height)
    }

    /// Removes the submissions that are assigned up to `height`, as queries that answer them.
    pub fn take_committed(&mut self, height: u64) -> impl Iterator<Item = Query> {
        self.assigned.extract_if(..=(height, u64::MAX), |_| true).map(|(_, id)| -> Query {
            let pending = self.submissions.remove(&id).expect("an assigned submission exists");
            let Stage::Assigned(assigned) = pending.stage else { unreachable!("it is assigned") };
            Box::new(move |_| _ = pending.reply.send(Ok(assigned.positions)))
        })
    }

    /// Fails every submission that was sent, because the term, the leader or its connection changed.
    pub fn fail_sent(&mut self) {
        self.fail_where(|pending| !matches!(pending.stage, Stage::Unsent(_)));
    }

    pub fn fail_expired(&mut self, now_us: u64) {
        self.fail_where(|pending| pending.deadline_us <= now_us);
    }

    fn fail_where(&mut self, is_failed: impl Fn(&PendingSubmission) -> bool) {
        for (id, pending) in self.submissions.extract_if(.., |_, pending| is_failed(pending)) {
            if let Stage::Assigned(assigned) = &pending.stage {
                self.assigned.remove(&(assigned.height, id));
            }
            _ = pending.reply.send(Err(match pending.stage {
                Stage::Unsent(_) => SubmitError::NoLeader,
                _ => SubmitError::Unknown,
            }));
        }
    }
}
