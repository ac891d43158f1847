//! The submissions of this replica's own clients, from arrival until their block is committed.

use std::collections::{BTreeMap, BTreeSet};

use futures_channel::oneshot;
use zledger_types::Position;

use super::{Placement, Submission, SubmitError};
use crate::executor::Query;

pub(crate) type SubmitReply = oneshot::Sender<Result<Vec<Position>, SubmitError>>;

enum Stage {
    /// There is no leader to send it to.
    Unsent(Submission),
    Sent,
    Placed(Placement),
}

struct Ticket {
    stage: Stage,
    deadline_us: u64,
    reply: SubmitReply,
}

/// Every ticket that is sent or placed belongs to the current term and leader. So once the height
/// of a placement is committed, the block there is the one that the leader described.
pub(super) struct Tickets {
    tickets: BTreeMap<u64, Ticket>,
    /// The height and number of each placed ticket.
    placed: BTreeSet<(u64, u64)>,
    next_number: u64,
    /// No ticket below this is unsent.
    first_unsent: u64,
}

impl Tickets {
    /// `first_number` must be random, so that no answer to an earlier process matches a ticket.
    pub fn new(first_number: u64) -> Self {
        Self {
            tickets: BTreeMap::new(),
            placed: BTreeSet::new(),
            next_number: first_number,
            first_unsent: first_number,
        }
    }

    pub fn insert(&mut self, submission: Submission, deadline_us: u64, reply: SubmitReply) {
        let ticket = Ticket { stage: Stage::Unsent(submission), deadline_us, reply };
        self.tickets.insert(self.next_number, ticket);
        self.next_number += 1;
    }

    /// Marks the unsent submissions as sent, and returns them with their ticket numbers.
    pub fn take_unsent(&mut self) -> Vec<(u64, Submission)> {
        let first_unsent = std::mem::replace(&mut self.first_unsent, self.next_number);
        let unsent =
            self.tickets.range_mut(first_unsent..).map(
                |(&number, ticket)| match std::mem::replace(&mut ticket.stage, Stage::Sent) {
                    Stage::Unsent(submission) => (number, submission),
                    _ => unreachable!("ticket {number} is not below first_unsent"),
                },
            );
        unsent.collect()
    }

    pub fn handle_answer(&mut self, number: u64, answer: Result<Placement, SubmitError>) {
        let ticket = self.tickets.get_mut(&number);
        let Some(ticket) = ticket.filter(|ticket| matches!(ticket.stage, Stage::Sent)) else {
            return;
        };
        match answer {
            Ok(placement) => {
                self.placed.insert((placement.height, number));
                ticket.stage = Stage::Placed(placement);
            }
            Err(error) => {
                _ = self.tickets.remove(&number).map(|ticket| ticket.reply.send(Err(error)))
            }
        }
    }

    /// Returns the lowest height that a ticket waits for.
    pub fn get_first_placed_height(&self) -> Option<u64> {
        self.placed.first().map(|&(height, _)| height)
    }

    /// Removes the tickets that are placed up to `height`, as queries that answer them.
    pub fn take_committed(&mut self, height: u64) -> impl Iterator<Item = Query> {
        self.placed.extract_if(..=(height, u64::MAX), |_| true).map(|(_, number)| -> Query {
            let ticket = self.tickets.remove(&number).expect("a placed ticket exists");
            let Stage::Placed(placement) = ticket.stage else { unreachable!("it is placed") };
            Box::new(move |_| _ = ticket.reply.send(Ok(placement.positions)))
        })
    }

    /// Fails every ticket that was sent, because the term, the leader or its connection changed.
    pub fn fail_sent(&mut self) {
        self.fail_where(|ticket| !matches!(ticket.stage, Stage::Unsent(_)));
    }

    pub fn fail_expired(&mut self, now_us: u64) {
        self.fail_where(|ticket| ticket.deadline_us <= now_us);
    }

    fn fail_where(&mut self, is_failed: impl Fn(&Ticket) -> bool) {
        for (number, ticket) in self.tickets.extract_if(.., |_, ticket| is_failed(ticket)) {
            if let Stage::Placed(placement) = &ticket.stage {
                self.placed.remove(&(placement.height, number));
            }
            _ = ticket.reply.send(Err(match ticket.stage {
                Stage::Unsent(_) => SubmitError::NoLeader,
                _ => SubmitError::Unknown,
            }));
        }
    }
}
