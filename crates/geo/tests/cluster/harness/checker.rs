//! Checks every block against expectations that are derived from the submitted transfers alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zledger_state::{CommandResult, Execution};
use zledger_types::encoding::Format;
use zledger_types::{Amount, Event, Genesis, Hash, Reason, Transfer, TransferId};

use super::Region;
use super::region::{OPENING_BALANCE, get_account_id, get_currency};

pub struct Checker {
    genesis: Arc<Genesis>,
    /// For each source and destination, the transfers in sequence order.
    corridors: BTreeMap<(usize, usize), Vec<Progress>>,
    expected_balances: Vec<u64>,
    transfer_count: u128,
    checkpoint_hashes: BTreeMap<u64, Hash>,
    /// The regions whose history was rewritten.
    excluded_regions: BTreeSet<usize>,
    /// Without it, an exclusion ends the previous one.
    pub are_several_exclusions_allowed: bool,
    /// A region that has retired its keys below a head that it lost.
    pub region_with_retired_head: Option<usize>,
    pub is_divergence_allowed: bool,
    /// By region, also for an excluded one.
    chains: Vec<ChainOutcomes>,
}

/// The credits and refunds on a region's present chain, each with the height of its block.
#[derive(Clone, Default)]
struct ChainOutcomes {
    height: u64,
    credits: BTreeMap<TransferId, u64>,
    refunds: BTreeMap<TransferId, u64>,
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
            chains: vec![ChainOutcomes::default(); genesis.regions().len()],
            genesis,
            corridors: BTreeMap::new(),
            transfer_count: 0,
            checkpoint_hashes: BTreeMap::new(),
            excluded_regions: BTreeSet::new(),
            are_several_exclusions_allowed: false,
            region_with_retired_head: None,
            is_divergence_allowed: false,
        }
    }

    pub fn exclude_region(&mut self, region: usize) {
        if !self.are_several_exclusions_allowed {
            self.excluded_regions.clear();
        }
        self.excluded_regions.insert(region);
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
        self.check_credits_and_refunds(region, execution);
        if self.excluded_regions.contains(&index) {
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
                for certified in checkpoint.cut.iter() {
                    match self.region_with_retired_head == Some(certified.head.region.index()) {
                        true => certified.verify_as_evidence(&genesis).unwrap(),
                        false => certified.verify(&genesis).unwrap(),
                    }
                }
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

    /// Requires that no transfer is both credited and refunded on the present chains. It compares
    /// ids, which a rewrite keeps, unlike sequence numbers.
    fn check_credits_and_refunds(&mut self, region: &Region, execution: &Execution) {
        let (index, height) = (execution.header.region.index(), execution.header.height);
        let chain = &mut self.chains[index];
        if std::mem::replace(&mut chain.height, height) >= height {
            chain.credits.retain(|_, &mut it| it < height);
            chain.refunds.retain(|_, &mut it| it < height);
        }
        execution.results.visit_events(region.log.last().unwrap(), |event| {
            let (heights, id) = match &event {
                Event::Decision { transfer, refusal: None, .. } => {
                    (&mut self.chains[index].credits, transfer.id)
                }
                Event::Refund { transfer, .. } => (&mut self.chains[index].refunds, transfer.id),
                _ => return,
            };
            heights.insert(id, height);
            let is_credited = self.chains.iter().any(|it| it.credits.contains_key(&id));
            let is_refunded = self.chains.iter().any(|it| it.refunds.contains_key(&id));
            assert!(!(is_credited && is_refunded), "transfer {id} is credited and refunded");
        });
    }

    fn check_event(&mut self, region: usize, event: &Event) {
        match event {
            // The sequence numbers of a rewritten region do not match the submitted transfers.
            Event::Decision { transfer, .. }
                if self.excluded_regions.contains(&transfer.debit_account.region().index()) => {}
            Event::Decision { sequence, transfer, refusal, .. } => {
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
            Event::Refund { sequence, transfer, reason: Reason::ChannelStopped } => {
                let destination = transfer.credit_account.region().index();
                let is_rewritten = self.excluded_regions.contains(&destination);
                let progress = self.get_progress((region, destination), *sequence);
                assert!(is_rewritten || !progress.is_decided, "refunded a decided hold");
                assert!(!std::mem::replace(&mut progress.is_final, true), "resolved twice");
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
