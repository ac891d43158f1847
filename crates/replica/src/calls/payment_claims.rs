//! The transfer ids of ISO 20022 payments that this region is about to record, in its leader's memory.
//!
//! A replica opens a claim at its leader, asks every other region to yield the ids, and confirms the
//! claim before it submits. Of two regions with one id, at least one therefore finds the other's claim.
//! A confirmed claim wins, and otherwise that of the lower region. A claim holds only for one term
//! and for a limited time, in which its payment is either proposed or never will be.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zledger_types::{BankId, RequestKey, TransferId};

/// How long after its confirmation a claim permits a submission.
pub(crate) const CLAIM_VALIDITY_US: u64 = 10_000_000;
/// How long the leader keeps a claim. It also covers the submission's commit and a concurrent lookup.
const RETENTION_US: u64 = 3 * CLAIM_VALIDITY_US;
const MAX_CLAIM_COUNT: usize = 1 << 20;

/// Identifies the claims that one request has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimToken {
    /// The leader's term.
    pub term: u64,
    /// No claim of the request has a higher one. A claim that is yielded and opened again has.
    generation: u64,
}

struct Claim {
    generation: u64,
    is_confirmed: bool,
    expiry_us: u64,
}

#[derive(Default)]
pub(super) struct PaymentClaims {
    claims: BTreeMap<RequestKey, Claim>,
    generation: u64,
    next_eviction_us: u64,
}

impl PaymentClaims {
    /// Returns `None` if the leader has too many claims.
    pub fn open_claims(
        &mut self,
        (bank, ids): (BankId, &[TransferId]),
        term: u64,
        now_us: u64,
    ) -> Option<ClaimToken> {
        self.evict_expired(now_us);
        if self.claims.len() + ids.len() > MAX_CLAIM_COUNT {
            return None;
        }
        self.generation += 1;
        let (generation, expiry_us) = (self.generation, now_us + RETENTION_US);
        for &id in ids {
            let new = Claim { generation, is_confirmed: false, expiry_us };
            self.claims.entry(RequestKey { bank, id }).or_insert(new).expiry_us = expiry_us;
        }
        Some(ClaimToken { term, generation })
    }

    /// Returns whether none of the claims of `token` was yielded. If so, none will be.
    pub fn confirm_claims(
        &mut self,
        (bank, ids): (BankId, &[TransferId]),
        token: ClaimToken,
        now_us: u64,
    ) -> bool {
        let keys = ids.iter().map(|&id| RequestKey { bank, id });
        let is_held =
            |key| self.claims.get(&key).is_some_and(|it| it.generation <= token.generation);
        let is_confirmed = keys.clone().all(is_held);
        for key in keys.filter(|_| is_confirmed) {
            self.claims.entry(key).and_modify(|claim| {
                (claim.is_confirmed, claim.expiry_us) = (true, now_us + RETENTION_US);
            });
        }
        is_confirmed
    }

    /// Gives up the unconfirmed claims on `ids` if the caller `has_priority`, and returns the ids
    /// that remain claimed.
    pub fn yield_claims(
        &mut self,
        (bank, ids): (BankId, &[TransferId]),
        has_priority: bool,
        now_us: u64,
    ) -> Vec<TransferId> {
        self.evict_expired(now_us);
        let is_kept = |&id: &TransferId| {
            let key = RequestKey { bank, id };
            if has_priority && self.claims.get(&key).is_some_and(|claim| !claim.is_confirmed) {
                self.claims.remove(&key);
            }
            self.claims.contains_key(&key)
        };
        ids.iter().copied().filter(is_kept).collect()
    }

    fn evict_expired(&mut self, now_us: u64) {
        if now_us >= self.next_eviction_us {
            self.next_eviction_us = now_us + 1_000_000;
            self.claims.retain(|_, claim| claim.expiry_us > now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: (BankId, &[TransferId]) = (BankId(1), &[TransferId([1; 16])]);

    /// Runs the three steps of each request, in the order of `schedule`. Requests 0 and 1 are in the
    /// lower region. Returns which requests may submit.
    fn run_requests(schedule: &[usize]) -> [bool; 4] {
        let mut regions = [PaymentClaims::default(), PaymentClaims::default()];
        let (mut tokens, mut step_counts, mut results) = ([None; 4], [0; 4], [false; 4]);
        for &request in schedule {
            let region = request / 2;
            match step_counts[request] {
                0 => tokens[request] = regions[region].open_claims(IDS, 1, 0),
                1 => {
                    let claimed_ids = regions[1 - region].yield_claims(IDS, region == 0, 0);
                    tokens[request].take_if(|_| !claimed_ids.is_empty());
                }
                2 => {
                    results[request] = tokens[request]
                        .is_some_and(|it| regions[region].confirm_claims(IDS, it, 0));
                }
                _ => {}
            }
            step_counts[request] += 1;
        }
        results
    }

    #[test]
    fn one_region_at_most_may_record_an_id_in_any_order_of_the_steps() {
        for number in 0..4_usize.pow(9) {
            let schedule = Vec::from_iter((0..9).map(|index| number / 4_usize.pow(index) % 4));
            let [first, second, third, fourth] = run_requests(&schedule);
            assert!(!((first || second) && (third || fourth)), "{schedule:?}");
        }
    }

    #[test]
    fn lower_region_wins_a_tie() {
        assert_eq!(run_requests(&[0, 2, 0, 2, 0, 2]), [true, false, false, false]);
        assert_eq!(run_requests(&[2, 0, 2, 0, 2, 0]), [true, false, false, false]);
    }

    #[test]
    fn confirmed_claim_ends_after_its_retention() {
        let mut claims = PaymentClaims::default();
        let token = claims.open_claims(IDS, 1, 0).unwrap();
        assert!(claims.confirm_claims(IDS, token, 0));
        assert_eq!(claims.yield_claims(IDS, true, 2 * CLAIM_VALIDITY_US), IDS.1);
        assert_eq!(claims.yield_claims(IDS, true, RETENTION_US), []);
    }
}
