//! A region's transfers in position order, with bounds on when each was applied.
//!
//! Positions make a search for a linearization unnecessary: the region states its order, and the
//! checker verifies that real time and every reply agree with it.

use foldhash::HashMap;
use uuid::Uuid;

use super::{ViolationKind, Violations};
use crate::accounts::Account;
use crate::history::{Observation, Outcome, RegionHistory, Status, Timestamp, TransferRecord};

/// A transfer with a final outcome, or the cancellation of an earlier one.
pub struct OrderedTransfer<'a> {
    pub record: &'a TransferRecord,
    pub outcome: Outcome,
    pub is_cancellation: bool,
    /// The latest scheduled arrival of this and all earlier transfers. Never decreases.
    pub not_before: Timestamp,
    /// The earliest reply about this or any later transfer. Never decreases.
    pub not_after: Timestamp,
}

/// The transfers that debit one region.
pub struct Order<'a> {
    pub transfers: Vec<OrderedTransfer<'a>>,
    observations: HashMap<Uuid, Vec<&'a Observation>>,
    /// By transfer, the index of its cancellation in `transfers`.
    pub cancellation_indexes: HashMap<Uuid, usize>,
}

impl<'a> Order<'a> {
    /// Sorts the transfers, and checks that positions are unique and agree with real time.
    pub fn new(history: &'a RegionHistory, violations: &mut Violations) -> Self {
        let mut order = Self {
            transfers: Vec::new(),
            observations: HashMap::default(),
            cancellation_indexes: HashMap::default(),
        };
        for observation in history.observations.iter() {
            order.observations.entry(observation.id).or_default().push(observation);
        }
        let with_outcome = history.iter_transfers().filter_map(|record| {
            let outcome = record.final_outcome?;
            let not_after = order.find_first_reply(record, |_| true);
            let not_before = record.scheduled_at;
            Some(OrderedTransfer { record, outcome, is_cancellation: false, not_before, not_after })
        });
        let cancellations = history.cancellations.iter().filter_map(|record| {
            let (outcome, not_before, not_after) =
                (record.final_outcome?, record.scheduled_at, record.completed_at);
            Some(OrderedTransfer { record, outcome, is_cancellation: true, not_before, not_after })
        });
        order.transfers = with_outcome.chain(cancellations).collect();
        order.transfers.sort_unstable_by_key(|transfer| transfer.outcome.position);
        let cancellations =
            order.transfers.iter().zip(0..).filter(|(transfer, _)| transfer.is_cancellation);
        order.cancellation_indexes =
            cancellations.map(|(transfer, index)| (transfer.record.transfer.id, index)).collect();
        order.propagate_time_bounds(violations);
        order
    }

    /// Returns the first acknowledgement and every other reply about `record`'s transfer.
    pub fn iter_replies(&self, record: &TransferRecord) -> impl Iterator<Item = Observation> {
        let id = record.transfer.id;
        let acknowledgement = record.acknowledged.map(|outcome| Observation {
            id,
            invoked_at: record.scheduled_at,
            completed_at: record.completed_at,
            outcome: Some(outcome),
        });
        let others = self.observations.get(&id).into_iter().flatten();
        acknowledgement.into_iter().chain(others.map(|&&observation| observation))
    }

    /// Returns when a reply first showed a status that satisfies `predicate`, or `Timestamp::MAX`.
    pub fn find_first_reply(
        &self,
        record: &TransferRecord,
        predicate: impl Fn(Status) -> bool,
    ) -> Timestamp {
        let replies = self.iter_replies(record);
        let matching =
            replies.filter(|reply| reply.outcome.is_some_and(|outcome| predicate(outcome.status)));
        matching.map(|reply| reply.completed_at).min().unwrap_or(Timestamp::MAX)
    }

    /// Returns how many transfers were certainly applied before `time`.
    pub fn count_certain(&self, time: Timestamp) -> usize {
        self.transfers.partition_point(|transfer| transfer.not_after < time)
    }

    /// Returns how many transfers may have been applied by `time`.
    pub fn count_possible(&self, time: Timestamp) -> usize {
        self.transfers.partition_point(|transfer| transfer.not_before <= time)
    }

    /// Returns how many transfers are in blocks up to and including `height`.
    pub fn count_through_height(&self, height: u64) -> usize {
        self.transfers
            .partition_point(|transfer| u64::from(transfer.outcome.position.height) <= height)
    }

    fn propagate_time_bounds(&mut self, violations: &mut Violations) {
        for index in 1..self.transfers.len() {
            let [previous, current] = &mut self.transfers[index - 1..=index] else {
                unreachable!()
            };
            let (id, position) = (current.record.transfer.id, current.outcome.position);
            if position == previous.outcome.position {
                let other_id = previous.record.transfer.id;
                let description = format_args!("transfers {other_id} and {id} share {position:?}");
                violations.add(ViolationKind::DuplicatePosition, description);
            }
            if current.not_after < previous.not_before {
                let description = format_args!(
                    "transfer {id} at {position:?} was acknowledged at {} us, but one with an \
                     earlier position was not sent before {} us",
                    current.not_after, previous.not_before
                );
                violations.add(ViolationKind::RealTimeOrder, description);
            }
            current.not_before = current.not_before.max(previous.not_before);
        }
        let mut not_after = Timestamp::MAX;
        for transfer in self.transfers.iter_mut().rev() {
            not_after = not_after.min(transfer.not_after);
            transfer.not_after = not_after;
        }
    }
}

/// A credit from another region. Clients never learn its position, only a time window.
#[derive(Clone, Copy)]
pub struct IncomingCredit {
    pub account: Account,
    pub amount: i64,
    pub not_before: Timestamp,
    /// When a reply first showed the transfer as settled, or `Timestamp::MAX`.
    pub not_after: Timestamp,
}

impl IncomingCredit {
    /// Returns the credits that the other regions sent to `destination`, sorted by `not_before`.
    pub fn list_for_destination(orders: &[Order], destination: usize) -> Vec<Self> {
        let mut credits = Vec::new();
        for order in orders {
            for OrderedTransfer { record, outcome, not_before, .. } in &order.transfers {
                let transfer = &record.transfer;
                let is_incoming =
                    transfer.is_cross_region() && transfer.credit.get_region() == destination;
                if is_incoming && outcome.status == Status::Settled {
                    credits.push(Self {
                        account: transfer.credit,
                        amount: transfer.amount as i64,
                        not_before: *not_before,
                        not_after: order
                            .find_first_reply(record, |status| status == Status::Settled),
                    });
                }
            }
        }
        credits.sort_by_key(|credit| credit.not_before);
        credits
    }
}
