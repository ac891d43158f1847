//! The loss of a region's last blocks, and their rebuild.
//!
//! Unlike the product, the model keeps the lost blocks. It compares the rebuild with them, and
//! checks each checkpoint that has a lost head against them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use zledger_consensus::Entry;
use zledger_types::{
    Currency, Cut, EpochStart, HoldDecision, Membership, Outcome, OutcomeBatch, Position,
    ProtocolVersion, ReadmissionRequest, RebuildStep, RegionId, Request, RequestKey, Shortfall,
};

use super::chain::Chain;
use super::channels::{Channel, Hold};
use super::{Checker, Verdict, Violation, fail, require};
use crate::coverage::Counter;

/// The model's state of one region.
pub(crate) struct RegionBackup {
    pub region: RegionId,
    chain: Chain,
    membership: Membership,
    /// By destination.
    outgoing: Vec<Channel>,
}

impl RegionBackup {
    pub fn get_entries(&self) -> &[Entry] {
        &self.chain.entries
    }
}

/// A region's history as it was before a rebuild.
pub(super) struct LostHistory {
    region: RegionId,
    lost_heights: RangeInclusive<u64>,
    /// A region that was lost too, and its epoch that was rebuilt without this one's evidence.
    skipping_epoch: Option<(RegionId, u32)>,
    chain: Chain,
    /// Indexed by source, then by destination.
    channels: Vec<Vec<Channel>>,
}

/// What the steps of the rebuild that is being executed have stated.
#[derive(Default)]
pub(super) struct Rebuild {
    pub dictated_outcomes: Option<OutcomeBatch>,
    decisions: Vec<HoldDecision>,
    shortfalls: Vec<Shortfall>,
    is_complete: bool,
}

impl Checker {
    /// Returns `None` unless a loss of `region` could be readmitted from its present state.
    pub fn create_backup(&self, region: RegionId) -> Option<RegionBackup> {
        let (chain, membership) = (&self.chains[region.index()], self.get_membership(region));
        let is_active =
            self.genesis.region_ids().all(|region| self.get_version(region) >= ProtocolVersion::V4);
        (is_active && !chain.signing_points.is_empty()).then(|| RegionBackup {
            region,
            chain: chain.clone(),
            membership: membership.clone(),
            outgoing: self.channels[region.index()].clone(),
        })
    }

    /// A rebuild cannot repeat a change of the region's members.
    pub fn can_readmit(&self, backup: &RegionBackup) -> bool {
        let [old, new] = [&backup.membership, self.get_membership(backup.region)];
        old.get_current() == new.get_current() && old.pending == new.pending
    }

    /// Returns whether a surviving region, or the backup `first` that is readmitted before it, has
    /// committed each checkpoint of `backup`. The product refuses `backup` once it has skipped one.
    pub fn has_checkpoints_of(&self, backup: &RegionBackup, first: Option<&RegionBackup>) -> bool {
        let is_lost = |region| first.into_iter().chain([backup]).any(|it| it.region == region);
        let survivors = self.genesis.region_ids().filter(|&region| !is_lost(region));
        let chains = survivors.map(|region| &self.chains[region.index()]);
        (chains.chain(first.map(|first| &first.chain)))
            .any(|chain| chain.checkpoint_tree.size() >= backup.chain.checkpoint_tree.size())
    }

    /// Returns each log of `region` that a rebuild has replaced, with the height of its base.
    pub fn list_retired_logs(&self, region: RegionId) -> Vec<(&[Entry], u64)> {
        let histories = self.lost_histories.iter().filter(|history| history.region == region);
        histories.map(|it| (&it.chain.entries[..], it.lost_heights.start() - 1)).collect()
    }

    /// Returns whether each of `peers` has recorded `request`.
    pub fn have_recorded(&self, peers: &[RegionId], request: &ReadmissionRequest) -> bool {
        let get_epoch =
            |peer: &RegionId| self.chains[peer.index()].approved_epochs[request.region.index()];
        peers.iter().all(|peer| get_epoch(peer) >= request.epoch)
    }

    /// Returns the highest epoch of `region` that every other region has recorded.
    pub fn get_approved_epoch(&self, region: RegionId) -> u32 {
        let peers = self.genesis.region_ids().filter(|&peer| peer != region);
        let epochs = peers.map(|peer| self.chains[peer.index()].approved_epochs[region.index()]);
        epochs.min().unwrap_or(0)
    }

    /// Executes an adoption, which a majority's records must precede. Returns whether it is new.
    pub(super) fn adopt_epoch(
        &mut self,
        region: RegionId,
        start: &EpochStart,
    ) -> Result<bool, Violation> {
        let is_recorded =
            |chain: &&Chain| chain.approved_epochs[start.region.index()] >= start.epoch;
        let count = self.chains.iter().filter(is_recorded).count();
        require!(
            2 * count > self.chains.len() - 1,
            Stability,
            "region {region} adopted {start:?}, which only {count} regions have recorded"
        );
        let is_new = self.chains[region.index()].record_epoch(start.region, start.epoch);
        self.coverage.count_if(is_new, Counter::ReadmissionAdopted);
        Ok(is_new)
    }

    /// Rolls the region back to `backup`, and executes the rest of `entries`, which start `epoch`.
    /// `skipped` is the backup of a region that is lost too, and is rebuilt next.
    pub fn check_rebuild(
        &mut self,
        (backup, epoch): (RegionBackup, u32),
        skipped: Option<&RegionBackup>,
        entries: &[Entry],
    ) -> Verdict {
        let region = backup.region;
        let initial_supply = compute_supply(&backup.chain);
        let lost = self.roll_back(backup);
        if let Some(skipped) = skipped {
            self.skip_lost_region(skipped, (region, epoch), &lost);
        }
        self.chains[region.index()].decided_regions.clear();
        self.rebuild = Some(Rebuild::default());
        entries.iter().try_for_each(|entry| self.check_entry(region, entry))?;
        let rebuild = self.rebuild.take().expect("no step removes it");
        require!(rebuild.is_complete, Liveness, "the rebuild of region {region} has no end");
        for peer in
            self.genesis.region_ids().filter(|&peer| skipped.is_none_or(|it| it.region != peer))
        {
            self.check_rebuilt_holds(&lost, peer)?;
            self.check_rebuilt_decisions(&lost, peer, &rebuild.decisions)?;
        }
        self.check_shortfalls(region, initial_supply, &rebuild.shortfalls)?;
        self.coverage.count(Counter::Readmission);
        self.coverage.count_if(!self.lost_histories.is_empty(), Counter::SecondReadmission);
        let last_height = (self.get_height(region) - 1).min(*lost.lost_heights.end());
        let lost_heights = *lost.lost_heights.start()..=last_height;
        let is_same = |it: &&mut LostHistory| {
            (it.region, &it.lost_heights) == (region, &lost.lost_heights)
                && it.skipping_epoch.is_some()
        };
        match self.lost_histories.iter_mut().find(is_same) {
            Some(skipped) => skipped.lost_heights = lost_heights,
            None => self.lost_histories.push(LostHistory { lost_heights, ..lost }),
        }
        Ok(())
    }

    /// Removes what only the lost blocks of two regions knew: their traffic with each other, and
    /// the checkpoints that no other region has committed. `first` is rolled back already.
    fn skip_lost_region(
        &mut self,
        skipped: &RegionBackup,
        first: (RegionId, u32),
        lost: &LostHistory,
    ) {
        let (region, base_height) = (skipped.region, skipped.chain.balances.height);
        self.lost_histories.push(LostHistory {
            region,
            lost_heights: base_height + 1..=self.get_height(region),
            skipping_epoch: Some(first),
            chain: self.chains[region.index()].clone(),
            channels: lost.channels.clone(),
        });
        let channel = &mut self.channels[first.0.index()][region.index()];
        channel.awaiting_rebuild.clear();
        for hold in channel.holds.iter_mut().filter(|hold| hold.resolution.is_none()) {
            hold.decision.take_if(|position| position.height > base_height);
        }
        let others = self.genesis.region_ids().filter(|&other| other != region);
        let chains = others.map(|other| &self.chains[other.index()]).chain([&skipped.chain]);
        let count = chains.map(|chain| chain.checkpoint_tree.size()).max().unwrap_or(0);
        // In a larger ledger, each majority has a region that survives.
        if self.chains.len() == 3 {
            self.give_up_checkpoints(count.min(self.checkpoints.len() as u64));
        }
        self.coverage.count(Counter::RegionSkipped);
    }

    /// Returns whether `cut` has a lost head, and a head of an epoch that was rebuilt without it.
    pub(super) fn has_skipped_lost_head(&self, cut: &Cut) -> bool {
        let histories = self.genesis.region_ids().filter_map(|it| self.find_lost_history(cut, it));
        (histories.filter_map(|history| history.skipping_epoch)).any(|(region, epoch)| {
            cut.get_head(region).is_some_and(|head| head.get_epoch() >= epoch)
        })
    }

    pub(super) fn apply_rebuild_step(&mut self, region: RegionId, step: &RebuildStep) -> Verdict {
        let Some(rebuild) = self.rebuild.as_mut().filter(|rebuild| !rebuild.is_complete) else {
            fail!(Accounting, "region {region} has {step:?} outside of a rebuild");
        };
        match step {
            RebuildStep::DictateOutcomes(outcomes) => {
                rebuild.dictated_outcomes = Some(outcomes.clone())
            }
            RebuildStep::CloseChannelBatch(peer, zledger_types::Stream::Holds) => self.channels
                [region.index()][peer.index()]
            .unsent
            .close_channel_batch(ProtocolVersion::V4),
            RebuildStep::DecideHolds(decision) => rebuild.decisions.push(decision.clone()),
            RebuildStep::RecordShortfalls(shortfalls) => {
                rebuild.shortfalls.extend_from_slice(shortfalls)
            }
            &RebuildStep::AbandonHolds(peer, count) => {
                self.channels[region.index()][peer.index()].abandoned_count = count
            }
            RebuildStep::Complete(_) => rebuild.is_complete = true,
            _ => {}
        }
        Ok(())
    }

    /// Returns the chain of which `cut` has a head of `region`.
    pub(super) fn get_chain_at(&self, cut: &Cut, region: RegionId) -> &Chain {
        self.find_lost_history(cut, region)
            .map_or(&self.chains[region.index()], |history| &history.chain)
    }

    /// Returns a channel with each side as in the chain of which `cut` has a head.
    pub(super) fn get_channel_at(
        &self,
        cut: &Cut,
        source: RegionId,
        destination: RegionId,
    ) -> Cow<'_, Channel> {
        let [sender, receiver] = [source, destination].map(|region| {
            let channels = self
                .find_lost_history(cut, region)
                .map_or(&self.channels, |history| &history.channels);
            &channels[source.index()][destination.index()]
        });
        if std::ptr::eq(sender, receiver) {
            return Cow::Borrowed(sender);
        }
        let mut merged = sender.clone();
        for (index, hold) in merged.holds.iter_mut().enumerate() {
            let received = receiver.holds.get(index);
            (hold.decision, hold.refusal) =
                received.map_or((None, None), |hold| (hold.decision, hold.refusal));
        }
        Cow::Owned(merged)
    }

    /// Returns the region, position and hold of the request `key` in the chains of `cut`.
    pub(super) fn find_steps_at(
        &self,
        cut: &Cut,
        key: RequestKey,
    ) -> Option<(RegionId, Position, Option<Hold>)> {
        self.genesis.region_ids().find_map(|source| {
            let record = self.get_chain_at(cut, source).records.get(&key)?;
            let hold = match (&record.request, record.outcome) {
                (Request::Transfer(transfer), Outcome::Held { sequence }) => {
                    let channel =
                        self.get_channel_at(cut, source, transfer.credit_account.region());
                    Some(channel.holds[sequence as usize].clone())
                }
                _ => None,
            };
            Some((source, record.position, hold))
        })
    }

    pub(super) fn find_lost_history(&self, cut: &Cut, region: RegionId) -> Option<&LostHistory> {
        let height = cut.get_height(region);
        (self.lost_histories.iter())
            .find(|history| history.region == region && history.lost_heights.contains(&height))
    }

    /// Removes the lost blocks' side of each channel. The other regions keep theirs.
    fn roll_back(&mut self, backup: RegionBackup) -> LostHistory {
        let RegionBackup { region, chain, membership, outgoing } = backup;
        let (index, base_height) = (region.index(), chain.balances.height);
        let lost = LostHistory {
            region,
            lost_heights: base_height + 1..=self.get_height(region),
            skipping_epoch: None,
            chain: std::mem::replace(
                &mut self.chains[index],
                Chain { was_restored: true, ..chain },
            ),
            channels: self.channels.clone(),
        };
        let is_lost = |position: &mut Position| position.height > base_height;
        for (peer, saved) in outgoing.into_iter().enumerate() {
            let channel = &mut self.channels[index][peer];
            channel.holds.truncate(saved.holds.len());
            (channel.unsent, channel.signed_unsent) = (saved.unsent, saved.signed_unsent);
            (channel.abandoned_count, channel.outcome_batch_count) =
                (saved.abandoned_count, saved.outcome_batch_count);
            for hold in &mut channel.holds {
                hold.resolution.take_if(is_lost);
                hold.cancellation.take_if(|(position, _)| is_lost(position));
            }
            for hold in &mut self.channels[peer][index].holds {
                hold.decision.take_if(is_lost);
            }
            let lost_holds = &lost.channels[index][peer].holds[saved.holds.len()..];
            let decided = lost_holds.iter().take_while(|hold| hold.decision.is_some());
            self.channels[index][peer].awaiting_rebuild = decided.cloned().collect();
        }
        self.memberships[index] = membership;
        lost
    }

    /// Each hold that `peer` has decided must exist again, and be cancelled only if it was refused.
    fn check_rebuilt_holds(&self, lost: &LostHistory, peer: RegionId) -> Verdict {
        let [old, new] = [&lost.channels, &self.channels]
            .map(|channels| &channels[lost.region.index()][peer.index()]);
        for (sequence, hold) in
            old.holds.iter().take_while(|hold| hold.decision.is_some()).enumerate()
        {
            let get_content =
                |hold: &Hold| (hold.transfer.clone(), hold.cancellation.map(|lead| lead.1));
            let (actual, expected) = (new.holds.get(sequence).map(get_content), get_content(hold));
            require!(
                actual.as_ref() == Some(&expected),
                ExactlyOnce,
                "hold {sequence} for region {peer} is rebuilt as {actual:?}; expected {expected:?}"
            );
            self.coverage
                .count_if(lost.lost_heights.contains(&hold.position.height), Counter::HoldRebuilt);
        }
        Ok(())
    }

    /// A lost decision must recur, unless `peer` has not acted on it and an operator's replaces it.
    fn check_rebuilt_decisions(
        &self,
        lost: &LostHistory,
        peer: RegionId,
        decisions: &[HoldDecision],
    ) -> Verdict {
        let [old, new] = [&lost.channels, &self.channels]
            .map(|channels| &channels[peer.index()][lost.region.index()]);
        for (sequence, (old, new)) in (0..).zip(old.holds.iter().zip(&new.holds)) {
            let is_listed = decisions
                .iter()
                .any(|decision| decision.source == peer && decision.sequences.contains(&sequence));
            // Its delivery has compared the decision with that outcome.
            if old.final_outcome.is_some() {
                require!(
                    new.decision.is_some(),
                    ExactlyOnce,
                    "the ended hold {sequence} is undecided"
                );
                continue;
            }
            require!(
                old.decision.is_some() || new.decision.is_none() || is_listed,
                ExactlyOnce,
                "hold {sequence} from region {peer} was undecided, and is rebuilt without a verdict"
            );
            if old.decision.is_none_or(|position| !lost.lost_heights.contains(&position.height)) {
                continue;
            }
            let (is_valid, counter) = match old.resolution {
                Some(_) => (new.refusal == old.refusal && !is_listed, Counter::DecisionRebuilt),
                None if is_listed => (true, Counter::IndeterminateHold),
                None => (new.refusal == old.refusal, Counter::DecisionRebuilt),
            };
            require!(
                is_valid && new.decision.is_some(),
                ExactlyOnce,
                "hold {sequence} from region {peer} had refusal {:?} and resolution {:?}, but is \
                 rebuilt at {:?} with refusal {:?}; listed as indeterminate: {is_listed}",
                old.refusal,
                old.resolution,
                new.decision,
                new.refusal
            );
            self.coverage.count(counter);
        }
        Ok(())
    }

    /// The supply may grow only by the listed parts of transfers that another region has credited.
    fn check_shortfalls(
        &self,
        region: RegionId,
        mut expected: BTreeMap<Currency, i128>,
        shortfalls: &[Shortfall],
    ) -> Verdict {
        let chain = &self.chains[region.index()];
        for Shortfall { transfer, amount } in shortfalls {
            let hold =
                chain.records.get(&transfer.get_key()).and_then(|record| self.get_hold(record));
            let is_credited = hold.is_some_and(|hold| {
                hold.transfer == *transfer && hold.decision.is_some() && hold.refusal.is_none()
            });
            let payer = chain.balances.get_account(transfer.debit_account, u64::MAX);
            require!(
                is_credited
                    && *amount <= transfer.amount
                    && payer.is_some_and(|payer| payer.available == 0),
                Conservation,
                "{transfer:?} has a shortfall of {amount:?}; credited: {is_credited}; payer: {payer:?}"
            );
            *expected.entry(transfer.currency).or_default() += i128::from(amount.get());
            self.coverage.count(Counter::Shortfall);
        }
        expected.retain(|_, supply| *supply != 0);
        let actual = compute_supply(chain);
        require!(
            actual == expected,
            Conservation,
            "a rebuild issued {actual:?}; expected {expected:?}"
        );
        Ok(())
    }
}

/// Returns `issued - redeemed` of each currency for which that is not 0.
fn compute_supply(chain: &Chain) -> BTreeMap<Currency, i128> {
    let totals = chain.balances.compute_totals().into_iter();
    let supplies = totals
        .map(|(currency, totals)| (currency, totals.issued as i128 - totals.redeemed as i128));
    supplies.filter(|&(_, supply)| supply != 0).collect()
}
