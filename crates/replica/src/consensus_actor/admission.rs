//! The leader's guarantee that no key enters the log twice.
//!
//! The replica that receives a request looks its key up in the on-disk index, and reports the
//! height that this lookup covered. The leader checks only the keys that it proposed above that
//! height. So one replica reads the index for a request, instead of all of them, and neither
//! ordering nor execution ever waits for it.
//!
//! A submission can likewise depend on a lookup of the secondary keys of ISO 20022 payments. It is
//! refused if the leader has since proposed a payment with one of them.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt};
use zledger_types::{
    BankId, PaymentAttribute, PaymentKey, Position, Request, RequestKey, Transfer,
};

use super::Submission;
use super::batcher::Origin;

/// Fills a table of 16,384 buckets, which then never grows.
const GENERATION_SIZE: usize = 14_336;
const MAX_GENERATION_COUNT: usize = 48;

struct Generation {
    positions: HashMap<RequestKey, Position>,
    /// The height and the submission of the last payment with each secondary key.
    payments: HashMap<(BankId, PaymentKey), (u64, Origin)>,
    last_height: u64,
}

/// Every key that the leader has proposed above `floor_height`.
pub(super) struct RecentKeys {
    floor_height: u64,
    /// The last proposed block that may refund a return.
    refund_height: u64,
    /// Oldest first.
    generations: VecDeque<Generation>,
}

impl RecentKeys {
    pub fn new(floor_height: u64) -> Self {
        Self { floor_height, refund_height: 0, generations: VecDeque::new() }
    }

    /// A lookup that covered less than this must be repeated.
    pub fn floor_height(&self) -> u64 {
        self.floor_height
    }

    /// Returns the earlier position of `key`, or else records and returns `next`. The caller's
    /// lookup found nothing up to `covered_height`, which is at least the floor.
    pub fn admit(&mut self, key: RequestKey, covered_height: u64, next: Position) -> Position {
        let earlier = self.list_generations(covered_height).find_map(|it| it.positions.get(&key));
        if let Some(&earlier) = earlier {
            return earlier;
        }
        self.reserve_entry(next.height).positions.insert(key, next);
        next
    }

    /// Records the secondary keys of `transfer`, which the submission `origin` has at `height`.
    pub fn record_payment(&mut self, origin: Origin, transfer: &Transfer, height: u64) {
        let amount_key =
            transfer.get_payment().map(|it| compute_amount_key(transfer, it.is_flagged()));
        for key in transfer.list_payment_keys().into_iter().chain(amount_key) {
            let key = (transfer.debit_account.bank(), key);
            self.reserve_entry(height).payments.insert(key, (height, origin));
        }
    }

    /// Records that the block at `height` may refund a return.
    pub fn record_refund(&mut self, height: u64) {
        self.refund_height = height;
    }

    /// Returns whether another submission than `origin` has a guarded key of `submission` above its
    /// lookup. Every part of a submission checks all of its keys before it can replace their entries.
    pub fn has_guarded_key(&self, origin: Origin, submission: &Submission) -> bool {
        let Submission { covered_height, requests, guarded_keys, .. } = submission;
        if self.refund_height > *covered_height && guarded_keys.contains(&PaymentKey::RETURN_REFUND)
        {
            return true;
        }
        let bank = requests.first().map_or(BankId::TREASURY, Request::get_sender);
        let mut added_keys = Vec::new();
        if !guarded_keys.is_empty() && !guarded_keys.contains(&PaymentKey::VERSION_MARKER) {
            added_keys.extend(requests.iter().flat_map(list_substitute_keys));
        }
        self.list_generations(*covered_height).any(|generation| {
            let keys = guarded_keys.iter().chain(&added_keys);
            let mut entries = keys.filter_map(|&it| generation.payments.get(&(bank, it)));
            entries.any(|(height, other)| height > covered_height && *other != origin)
        })
    }

    /// Iterates over the generations that have a key above `height`.
    fn list_generations(&self, height: u64) -> impl Iterator<Item = &Generation> {
        self.generations.iter().rev().take_while(move |it| it.last_height > height)
    }

    /// Returns a generation with room for one more key, which is at `height`.
    fn reserve_entry(&mut self, height: u64) -> &mut Generation {
        let is_full = |it: &Generation| it.positions.len() + it.payments.len() == GENERATION_SIZE;
        if self.generations.back().is_none_or(is_full) {
            let (positions, payments) = (HashMap::with_capacity(GENERATION_SIZE), HashMap::new());
            self.generations.push_back(Generation { positions, payments, last_height: 0 });
        }
        let current = self.generations.back_mut().expect("a generation was just ensured");
        current.last_height = height;
        current
    }

    /// Makes every submission repeat its lookup until its replica has executed `height`.
    pub fn raise_floor(&mut self, height: u64) {
        self.floor_height = self.floor_height.max(height);
    }

    /// Forgets the oldest keys, which raises the floor. Called only between submissions.
    pub fn evict(&mut self) {
        let excess_count = self.generations.len().saturating_sub(MAX_GENERATION_COUNT);
        let newest = self.generations.drain(..excess_count).next_back();
        if let Some(newest) = newest {
            self.raise_floor(newest.last_height);
        }
    }
}

fn compute_amount_key(transfer: &Transfer, is_flagged: bool) -> PaymentKey {
    PaymentKey::from_value(&("amount", transfer.amount, transfer.currency, is_flagged))
}

/// A replica of release 0.3 guards keys that this leader does not record. Returns keys of all payments
/// that release 0.3 can take for a copy of `request`, each of which has its amount.
fn list_substitute_keys(request: &Request) -> Vec<PaymentKey> {
    let Request::Transfer(transfer) = request else { return Vec::new() };
    let Some(payment) = transfer.get_payment() else { return Vec::new() };
    let mut keys = vec![compute_amount_key(transfer, true)];
    if payment.is_flagged() || !payment.has_own_id() {
        keys.push(compute_amount_key(transfer, false));
    }
    let id = payment.get_transaction_id();
    let attribute = id.map(|id| PaymentAttribute::TransactionId(id, payment.uetr.is_none()));
    keys.extend(attribute.map(|it| it.compute_key(payment.payment_type, false)));
    keys
}

#[cfg(test)]
mod tests {
    use zledger_types::{BankId, TransferId};

    use super::*;

    fn create_key(bank: u16, number: u64) -> RequestKey {
        RequestKey { bank: BankId(bank), id: TransferId(u128::from(number).to_le_bytes()) }
    }

    #[test]
    fn key_keeps_its_first_position_within_its_bank() {
        let mut keys = RecentKeys::new(4);
        let [first, second] = [0, 1].map(|index| Position { height: 5, index });
        assert_eq!(keys.admit(create_key(1, 7), 4, first), first);
        assert_eq!(keys.admit(create_key(1, 7), 4, second), first);
        assert_eq!(keys.admit(create_key(2, 7), 4, second), second);
    }

    #[test]
    fn every_key_above_the_floor_survives_eviction() {
        let mut keys = RecentKeys::new(0);
        let key_count = (GENERATION_SIZE * (MAX_GENERATION_COUNT + 2)) as u64;
        let get_position = |number| Position { height: number / 1000 + 1, index: number as u32 };
        for number in 0..key_count {
            keys.admit(create_key(1, number), number / 1000, get_position(number));
        }
        keys.evict();
        let (floor_height, next) = (keys.floor_height(), get_position(key_count));
        assert_eq!(floor_height, 2 * GENERATION_SIZE as u64 / 1000 + 1);
        for number in (floor_height * 1000..key_count).step_by(97) {
            assert_eq!(keys.admit(create_key(1, number), floor_height, next), get_position(number));
        }
    }
}
