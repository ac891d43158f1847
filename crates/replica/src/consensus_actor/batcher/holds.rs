//! The leader's guarantee that no bank exceeds its share of an outbox.
//!
//! The replica that receives a request checks the share against its executed blocks. The leader
//! accepts that check if it covered all other holds to that region, or if the share has room even
//! with every transfer that is queued or unexecuted. Otherwise the check is repeated.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{BankId, RegionId, Request};

use super::Origin;

/// The transfers of one submission to one other region. Resends and rejections count too.
#[derive(Clone, Copy)]
pub(super) struct HoldGroup {
    bank: BankId,
    destination: RegionId,
    count: u64,
}

/// The transfers to one region that the leader has accepted, and not yet executed.
#[derive(Default)]
struct PendingCounts {
    by_bank: BTreeMap<BankId, u64>,
    total_count: u64,
    queued_count: u64,
    last_height: u64,
}

#[derive(Default)]
pub(super) struct Holds {
    executed_height: u64,
    /// The view at `executed_height` or later, and its `max_buffered_count`.
    outboxes: Option<(Arc<RegionView>, u64)>,
    pending: BTreeMap<RegionId, PendingCounts>,
    queued: BTreeMap<Origin, Vec<HoldGroup>>,
    /// Each with the height of its submission's last block.
    proposed: VecDeque<(u64, HoldGroup)>,
}

/// Groups the transfers of `requests`, which have one sender, that leave `source`.
pub(super) fn group_holds(requests: &[Request], source: RegionId) -> Vec<HoldGroup> {
    let mut groups = Vec::<HoldGroup>::new();
    for request in requests {
        let Request::Transfer(transfer) = request else { continue };
        let (bank, destination) = (request.get_sender(), transfer.credit_account.region());
        match groups.iter_mut().find(|group| group.destination == destination) {
            Some(group) => group.count += 1,
            None if destination != source => groups.push(HoldGroup { bank, destination, count: 1 }),
            None => {}
        }
    }
    groups
}

impl Holds {
    /// `read_outboxes` is called only if `executed_height` is new.
    pub fn record_execution(
        &mut self,
        executed_height: u64,
        read_outboxes: impl FnOnce() -> (Arc<RegionView>, u64),
    ) {
        if executed_height == self.executed_height && self.outboxes.is_some() {
            return;
        }
        (self.executed_height, self.outboxes) = (executed_height, Some(read_outboxes()));
        while let Some((_, group)) = self.proposed.pop_front_if(|it| it.0 <= executed_height) {
            let pending = self.pending.entry(group.destination).or_default();
            pending.total_count -= group.count;
            *pending.by_bank.entry(group.bank).or_default() -= group.count;
        }
    }

    /// Returns false if the check of `group` as of `covered_height` must be repeated. The blocks up
    /// to `floor_height` may have another leader's holds, or a new limit.
    pub fn is_covered(&self, group: &HoldGroup, covered_height: u64, floor_height: u64) -> bool {
        let Some(pending) = self.pending.get(&group.destination) else { return true };
        if pending.queued_count == 0 && covered_height >= pending.last_height {
            return true;
        }
        let own_count = pending.by_bank.get(&group.bank).copied().unwrap_or(0);
        let outboxes = self.outboxes.as_ref().filter(|_| self.executed_height >= floor_height);
        outboxes.is_some_and(|(view, capacity)| {
            let capacity = capacity.saturating_sub(pending.total_count - own_count);
            let channel = view.channels.get(group.destination.index());
            channel.is_none_or(|it| it.can_buffer(group.bank, own_count + group.count, capacity))
        })
    }

    pub fn record_arrival(&mut self, origin: Origin, groups: Vec<HoldGroup>) {
        for group in groups {
            let pending = self.pending.entry(group.destination).or_default();
            pending.total_count += group.count;
            pending.queued_count += group.count;
            *pending.by_bank.entry(group.bank).or_default() += group.count;
            self.queued.entry(origin).or_default().push(group);
        }
    }

    /// Records that no transfer of the submission from `origin` is above `height`.
    pub fn record_response(&mut self, origin: Origin, height: u64) {
        for group in self.queued.remove(&origin).into_iter().flatten() {
            let pending = self.pending.entry(group.destination).or_default();
            pending.queued_count -= group.count;
            pending.last_height = height;
            self.proposed.push_back((height, group));
        }
    }
}
