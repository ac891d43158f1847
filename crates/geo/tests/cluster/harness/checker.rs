//! Checks every block against expectations that are derived from the submitted transfers alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_state::{CommandResult, Execution};
use zledger_types::encoding::Format;
use zledger_types::{Amount, Event, Genesis, Hash, Transfer, TransferId};

use super::Region;
use super::region::{OPENING_BALANCE, get_account_id, get_currency};

pub struct Checker {
    genesis: Arc<Genesis>,
    /// For each source and destination, the transfers in sequence order.
    corridors: BTreeMap<(usize, usize), Vec<Progress>>,
    expected_balances: Vec<u64>,
    transfer_count: u128,
    checkpoint_hashes: BTreeMap<u64, Hash>,
    /// A region whose history was rewritten.
    excluded_region: Option<usize>,
    pub is_divergence_allowed: bool,
}

struct Progress {
    is_creditable: bool,
    is_decided: bool,
    is_final: bool,
}

impl Checker {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            expected_balances: vec![OPENING_BALANCE; genesis.regions().len()],
            genesis,
            corridors: BTreeMap::new(),
            transfer_count: 0,
            checkpoint_hashes: BTreeMap::new(),
            excluded_region: None,
            is_divergence_allowed: false,
        }
    }

    pub fn exclude_region(&mut self, region: usize) {
        self.excluded_region = Some(region);
    }

    pub fn create_transfer(&mut self, source: usize, destination: usize, amount: u64) -> Transfer {
        self.transfer_count += 1;
        let is_creditable = !self.transfer_count.is_multiple_of(10);
        if is_creditable {
            self.expected_balances[source] -= amount;
            self.expected_balances[destination] += amount;
        }
        let progress = Progress { is_creditable, is_decided: false, is_final: false };
        self.corridors.entry((source, destination)).or_default().push(progress);
        Transfer {
            id: TransferId(self.transfer_count.to_le_bytes()),
            debit_account: get_account_id(source, 1),
            credit_account: get_account_id(destination, if is_creditable { 1 } else { 2 }),
            amount: Amount::new(amount).unwrap(),
            currency: get_currency(),
            reference: None,
            deadline_ms: None,
        }
    }

    /// Checks the block that `region` executed last.
    pub fn check_block(&mut self, region: &Region, execution: &Execution) {
        let index = execution.header.region.index();
        if self.excluded_region == Some(index) {
            return;
        }
        assert!(!execution.results.commands.contains(&CommandResult::Ignored));
        let block = region.log.last().unwrap();
        execution.results.visit_events(block, |event| self.check_event(index, &event));
        // After an alarm, a recorded head can depend on another fork of the faulty region.
        if execution.signing_point.is_some()
            && region.view.peers.iter().all(|peer| peer.alarm.is_none())
        {
            region.cut.reconcile().expect("recorded heads are closed under dependencies");
        }
        for checkpoint in &execution.checkpoints {
            let hash = checkpoint.compute_hash();
            checkpoint.cut.reconcile().expect("a checkpoint is a consistent cut");
            let first_hash = self.checkpoint_hashes.entry(checkpoint.number).or_insert_with(|| {
                let genesis =
                    self.genesis.with_member_history(region.view.membership.history.clone());
                checkpoint.cut.iter().for_each(|head| head.verify(&genesis).unwrap());
                hash
            });
            let is_expected = *first_hash == hash || self.is_divergence_allowed;
            assert!(is_expected, "regions disagree on checkpoint {}", checkpoint.number);
        }
    }

    pub fn check_final_state(&self, regions: &[Region]) {
        assert!(self.corridors.values().flatten().all(|progress| progress.is_final));
        for (index, region) in regions.iter().enumerate() {
            let account = region.ledger.get_account(get_account_id(index, 1)).unwrap();
            assert_eq!((account.available, account.held), (self.expected_balances[index], 0));
            assert!(region.view.peers.iter().all(|peer| peer.alarm.is_none()), "false alarm");
        }
    }

    fn check_event(&mut self, region: usize, event: &Event) {
        match event {
            // The sequence numbers of a rewritten region do not match the submitted transfers.
            Event::Decision { transfer, .. }
                if self.excluded_region == Some(transfer.debit_account.region().index()) => {}
            Event::Decision { sequence, transfer, refusal } => {
                let corridor = (transfer.debit_account.region().index(), region);
                let progress = self.get_progress(corridor, *sequence);
                assert!(!std::mem::replace(&mut progress.is_decided, true), "decided twice");
                assert_eq!(refusal.is_none(), progress.is_creditable);
            }
            Event::Release { destination, first_sequence, count } => {
                for sequence in (*first_sequence..).take(*count as usize) {
                    self.check_ending((region, destination.index()), sequence, true);
                }
            }
            Event::Refund { sequence, transfer, .. } => {
                let corridor = (region, transfer.credit_account.region().index());
                self.check_ending(corridor, *sequence, false);
            }
            _ => {}
        }
    }

    fn check_ending(&mut self, corridor: (usize, usize), sequence: u64, is_release: bool) {
        let progress = self.get_progress(corridor, sequence);
        assert!(progress.is_decided, "resolved before the destination decided");
        assert!(!std::mem::replace(&mut progress.is_final, true), "resolved twice");
        assert_eq!(is_release, progress.is_creditable);
    }

    fn get_progress(&mut self, corridor: (usize, usize), sequence: u64) -> &mut Progress {
        &mut self.corridors.get_mut(&corridor).unwrap()[sequence as usize]
    }
}
