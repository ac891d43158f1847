//! Checks that account reads, status reads and resends are linearizable with the writes and with
//! each other (P4).
//!
//! [`Order`] has checked the writes. Each other reply confines the cursors of its region, which
//! [`timeline`](super::timeline) defines. The replies are visited by invocation time, and must fit:
//!
//! - above the lowest state that explains every reply that had completed, in any region, because a
//!   hold is applied before it is decided, and decided before it is resolved;
//! - below the transfers that had been sent by their completion;
//! - in one order with concurrent replies: neither of two may be ahead of the other in one cursor
//!   and behind it in another.

use std::collections::{BTreeMap, VecDeque};

use super::order::Order;
use super::reads::report_read;
use super::timeline::{APPLIED, Bounds, Timelines, get_decided_index, get_resolved_index};
use super::{ViolationKind, Violations};
use crate::accounts::AccountLayout;
use crate::history::{AccountRead, History, Observation, Status, Timestamp};

/// A reply is compared with this many of the region's previously invoked ones.
const COMPARED_REPLY_COUNT: usize = 32;

enum Reply<'a> {
    Account(&'a AccountRead),
    /// About the transfer at this index of its region's order.
    Transfer(usize, Observation),
}

impl Reply<'_> {
    fn get_interval(&self) -> (Timestamp, Timestamp) {
        match self {
            Self::Account(read) => (read.invoked_at, read.completed_at),
            Self::Transfer(_, observation) => (observation.invoked_at, observation.completed_at),
        }
    }
}

/// `orders` and `timelines` are by region.
pub fn check_linearizability(
    layout: &AccountLayout,
    history: &History,
    orders: &[Order],
    timelines: &[Timelines],
    violations: &mut Violations,
) {
    let mut lower_bounds = LowerBounds(vec![vec![0; 1 + 2 * orders.len()]; orders.len()]);
    let mut in_flight = BTreeMap::<(Timestamp, usize), (usize, Bounds)>::new();
    let mut recent = vec![VecDeque::<Bounds>::new(); orders.len()];
    for (number, (region, reply)) in list_replies(history, orders).into_iter().enumerate() {
        let (invoked_at, completed_at) = reply.get_interval();
        for (_, (region, seen)) in in_flight.extract_if(..(invoked_at, 0), |_, _| true) {
            lower_bounds.raise_bounds(region, &seen);
        }
        let possible_counts = orders.iter().map(|order| order.count_possible(completed_at));
        let mut allowed = Bounds::from_counts(region, possible_counts);
        allowed
            .0
            .iter_mut()
            .zip(&lower_bounds.0[region])
            .for_each(|(bounds, &floor)| bounds.0 = floor);
        allowed.0[APPLIED].0 = allowed.0[APPLIED].0.max(orders[region].count_certain(invoked_at));

        let seen = match reply {
            Reply::Account(read) => read.balance.and_then(|balance| {
                timelines[region][&read.account].explain_balance(balance, &allowed)
            }),
            Reply::Transfer(index, reply) => explain_status(&orders[region], index, reply, allowed),
        };
        let recent = &mut recent[region];
        let is_ordered = |seen: &Bounds| {
            !recent.iter().any(|other| seen.is_ahead_of(other) && other.is_ahead_of(seen))
        };
        match seen.filter(is_ordered) {
            Some(seen) => {
                recent.truncate(COMPARED_REPLY_COUNT - 1);
                recent.push_front(seen.clone());
                in_flight.insert((completed_at, number), (region, seen));
            }
            None => report_reply(layout, &reply, violations),
        }
    }
}

/// By region and cursor, the lowest value that the completed replies allow.
struct LowerBounds(Vec<Vec<usize>>);

impl LowerBounds {
    fn raise_bounds(&mut self, region: usize, seen: &Bounds) {
        let region_count = self.0.len();
        let mut raise = |region: usize, cursor: usize, value: usize| {
            self.0[region][cursor] = self.0[region][cursor].max(value);
        };
        raise(region, APPLIED, seen.0[APPLIED].0);
        for peer in 0..region_count {
            let resolved = seen.0[get_resolved_index(peer)].0;
            raise(region, get_resolved_index(peer), resolved);
            raise(peer, get_decided_index(region), resolved);
            let decided = seen.0[get_decided_index(peer)].0;
            raise(region, get_decided_index(peer), decided);
            raise(peer, APPLIED, decided);
        }
    }
}

/// Returns the replies with their regions, by invocation time. It omits the acknowledgements that
/// say no more than their positions.
fn list_replies<'a>(history: &'a History, orders: &[Order]) -> Vec<(usize, Reply<'a>)> {
    let mut replies = Vec::new();
    for (region, order) in orders.iter().enumerate() {
        let reads = history.regions[region].local_reads.iter();
        replies.extend(reads.map(|read| (region, Reply::Account(read))));
        for (index, ordered) in
            order.transfers.iter().enumerate().filter(|(_, transfer)| !transfer.is_cancellation)
        {
            let record = ordered.record;
            let is_implied = record.acknowledged.is_some_and(|outcome| {
                !record.transfer.is_cross_region() || !is_resolved(outcome.status)
            });
            let observations = order.iter_replies(record).skip(is_implied.into());
            replies.extend(observations.map(|reply| (region, Reply::Transfer(index, reply))));
        }
    }
    replies.sort_by_key(|(_, reply)| reply.get_interval());
    replies
}

fn is_resolved(status: Status) -> bool {
    matches!(status, Status::Settled | Status::Refunded(_))
}

/// Narrows `bounds` to the states in which the transfer at `index` has the status of `reply`.
fn explain_status(
    order: &Order,
    index: usize,
    reply: Observation,
    mut bounds: Bounds,
) -> Option<Bounds> {
    let mut restrict = |cursor: usize, index: usize, is_passed: bool| {
        let (low, high) = &mut bounds.0[cursor];
        if is_passed { *low = (index + 1).max(*low) } else { *high = index.min(*high) }
    };
    restrict(APPLIED, index, reply.outcome.is_some());
    let transfer = &order.transfers[index].record.transfer;
    if let Some(outcome) = reply.outcome.filter(|_| transfer.is_cross_region())
        && !matches!(outcome.status, Status::Rejected(_))
    {
        let (cursor, index) = match order.cancellation_indexes.get(&transfer.id) {
            Some(&cancellation_index) => (APPLIED, cancellation_index),
            None => (get_resolved_index(transfer.credit.get_region()), index),
        };
        restrict(cursor, index, is_resolved(outcome.status));
    }
    (!bounds.is_empty()).then_some(bounds)
}

fn report_reply(layout: &AccountLayout, reply: &Reply, violations: &mut Violations) {
    let kind = ViolationKind::NonLinearizableRead;
    match reply {
        Reply::Account(read) => report_read(layout, read, kind, violations),
        Reply::Transfer(_, Observation { id, invoked_at, completed_at, outcome }) => violations
            .add(
                kind,
                format_args!(
                    "transfer {id} was {outcome:?} from {invoked_at} to {completed_at} us"
                ),
            ),
    }
}
