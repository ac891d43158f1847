//! Random histories of two regions against a naive model.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_types::*;

use crate::region::*;

const ACCOUNT_COUNT: usize = 6;

#[derive(Default)]
struct Model {
    /// `available` and `held`, by region and account number.
    balances: [[(u64, u64); ACCOUNT_COUNT]; 2],
    /// Payer, payee and amount, by source region.
    undecided: [VecDeque<(usize, usize, u64)>; 2],
    unresolved: [VecDeque<(usize, usize, u64)>; 2],
}

impl Model {
    /// Returns whether the transfer is accepted. The payee `ACCOUNT_COUNT` does not exist.
    fn transfer(&mut self, source: usize, is_remote: bool, payment: (usize, usize, u64)) -> bool {
        let ((payer, payee, amount), balances) = (payment, &mut self.balances[source]);
        if balances[payer].0 < amount || !is_remote && payee == ACCOUNT_COUNT {
            return false;
        }
        balances[payer].0 -= amount;
        if is_remote {
            balances[payer].1 += amount;
            self.undecided[source].push_back(payment);
        } else {
            balances[payee].0 += amount;
        }
        true
    }

    fn decide(&mut self, source: usize) {
        for payment @ (_, payee, amount) in self.undecided[source].drain(..) {
            if let Some(balance) = self.balances[1 - source].get_mut(payee) {
                balance.0 += amount;
            }
            self.unresolved[source].push_back(payment);
        }
    }

    fn resolve(&mut self, source: usize) {
        for (payer, payee, amount) in self.unresolved[source].drain(..) {
            self.balances[source][payer].1 -= amount;
            self.balances[source][payer].0 += if payee == ACCOUNT_COUNT { amount } else { 0 };
        }
    }
}

fn check_history(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut regions = [A, B].map(|id| TestRegion::new(id, &[5000; ACCOUNT_COUNT]));
    let mut model = Model { balances: [[(5000, 0); ACCOUNT_COUNT]; 2], ..Model::default() };
    for _ in 0..40 {
        let index = random.random_range(0..2);
        let [region, peer] = regions.get_disjoint_mut([index, 1 - index]).unwrap();
        match random.random_range(0..4) {
            0 => {
                region.receive(peer, Stream::Holds);
                model.decide(1 - index);
            }
            1 => {
                region.receive(peer, Stream::Outcomes);
                model.resolve(index);
            }
            // Enough transfers to fill several channel batches.
            _ => (0..random.random_range(0..700)).for_each(|_| {
                let payer = random.random_range(0..ACCOUNT_COUNT);
                let payee = random.random_range(0..=ACCOUNT_COUNT);
                let (amount, is_remote) = (random.random_range(1..60), random.random_bool(0.8));
                let payee_id = create_id(if is_remote { peer.id } else { region.id }, payee as u64);
                let transfer =
                    create_transfer(create_id(region.id, payer as u64), payee_id, amount);
                let is_rejected =
                    matches!(region.submit(Request::Transfer(transfer)), Outcome::Rejected(_));
                assert_ne!(is_rejected, model.transfer(index, is_remote, (payer, payee, amount)));
            }),
        }
        let actual = regions.each_ref().map(|r| std::array::from_fn(|n| r.get_balance(n as u64)));
        assert_eq!(actual, model.balances, "seed {seed}");
        let reconciliation =
            Cut(regions.iter_mut().map(|region| Some(region.add_signing_point())).collect())
                .reconcile();
        let available: u64 = model.balances.as_flattened().iter().map(|balance| balance.0).sum();
        assert_eq!(
            reconciliation.unwrap().totals[&get_euro()].available,
            available.into(),
            "seed {seed}"
        );
    }
}

#[test]
fn balances_match_a_naive_model_and_every_cut_conserves_money() {
    (0..20).for_each(check_history);
}
