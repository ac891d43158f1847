//! Recomputes each recorded state root, and starts a replay at one.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{
    AccountPage, AuditState, CHANNEL_BATCHES_PER_PAGE, ChannelBatchPage, ChannelState, Control,
    Event, ExportedBlock, Genesis, Hash, Head, HoldBatch, StateRoot, TreeHead,
};

use super::Machine;
use crate::checkpoints::CheckpointChain;
use crate::record_file::RecordFile;
use crate::replay::channel::Channel;
use crate::replay::global_log::GlobalLog;
use crate::replay::spill::Spill;
use crate::replay::{Fault, require_rule};

/// The parts of a [`StateRoot`] that follow from the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Digests {
    state: Hash,
    accounts: TreeHead,
}

impl From<&StateRoot> for Digests {
    fn from(root: &StateRoot) -> Self {
        Self { state: root.state, accounts: root.accounts }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct StateRoots {
    /// The height of the state at which the replay started, or 0.
    pub start_height: u64,
    /// The tree of the headers up to that state.
    pub start_headers: Frontier,
    /// The checkpoints that the region knew then.
    pub start_checkpoints: CheckpointChain,
    /// The number of later roots that were recorded and recomputed, and the height of the last.
    pub verified_count: u64,
    pub verified_height: Option<u64>,
    /// By the height of each capture.
    captures: BTreeMap<u64, Digests>,
}

impl StateRoots {
    pub fn check_record(&mut self, root: &StateRoot) -> Result<(), Fault> {
        let (height, recorded) = (root.height, Digests::from(root));
        let computed = self.captures.get(&height);
        require_rule(height < self.start_height || computed == Some(&recorded), || {
            format!("the state root of block {height} has {recorded:?}; expected {computed:?}")
        })?;
        if height > self.verified_height.unwrap_or(self.start_height) {
            (self.verified_count, self.verified_height) = (self.verified_count + 1, Some(height));
        }
        Ok(())
    }
}

impl Machine {
    /// Returns the state in the pages of `file`, if it is that of `root` and is consistent.
    pub fn load(
        genesis: &Genesis,
        root: &StateRoot,
        file: &RecordFile,
        spill: &mut Spill,
    ) -> Result<Self, Fault> {
        let (mut pages, mut machine) = (Pages { file, offset: 0 }, Self::new(genesis, root.region));
        let state: AuditState = pages.read_next()?;
        let reject = || {
            Fault::Hash(format!("the exported state is not that of block {}'s root", root.height))
        };
        let AuditState { head, channels, .. } = &state;
        let counts = [head.channels.len(), channels.len()];
        if state.compute_hash() != root.state || counts != [genesis.regions().len(); 2] {
            return Err(reject());
        }
        // The state lacks the alarm, which is a finding, and the holds that final heads have ended.
        // An approved readmission clears `is_stopped` before the holds that they skipped have ended.
        if head.channels.iter().any(|summary| summary.is_stopped)
            || channels.iter().any(|channel| !channel.closure.skipped.is_empty())
        {
            let message = format!(
                "an alarm has stopped a channel in the state of block {}; export from the first block",
                root.height
            );
            return Err(std::io::Error::other(message).into());
        }
        // No rule may judge a page before that is known to be the region's.
        if !pages.clone().have_trees(root, channels)? {
            return Err(reject());
        }
        for _ in 0..root.accounts.size {
            machine.accounts.add_page(pages.read_next()?);
        }
        let mut held_amounts = HashMap::new();
        for (index, (summary, state)) in head.channels.iter().zip(channels).enumerate() {
            let pages = pages.read_channel_pages(state);
            machine.channels[index] =
                Channel::load((summary, state), pages, &mut spill.channels[index], |transfer| {
                    *held_amounts
                        .entry((transfer.debit_account, transfer.currency))
                        .or_default() += u128::from(transfer.amount);
                })?;
        }
        machine.accounts.totals = head.totals.clone();
        (machine.time_ms, machine.accounts_height) = (head.time_ms, head.accounts_height);
        (machine.headers, machine.last_hash) = (state.headers, state.last_header);
        (machine.administration, machine.membership) = (state.administration, state.membership);
        machine.has_global_base = state.has_global_base;
        let start_checkpoints = CheckpointChain {
            tree: state.checkpoints,
            last: state.latest_checkpoint,
            ..Default::default()
        };
        machine.global_log = GlobalLog {
            tree: start_checkpoints.tree.clone(),
            latest: start_checkpoints.last.clone(),
            uncommitted: state.uncommitted,
        };
        machine.roots = StateRoots {
            start_height: root.height,
            start_headers: machine.headers.clone(),
            start_checkpoints,
            captures: [(root.height, root.into())].into(),
            ..StateRoots::default()
        };
        let head = machine.compute_head();
        if head.height() != root.height || machine.compute_digests(head.clone()) != root.into() {
            return Err(reject());
        }
        let is_consistent = head.is_valid(genesis.regions().len())
            && machine.membership.history.ledger() == genesis.id()
            && !machine.membership.history.get_chain(root.region).is_empty()
            && machine.membership.region == root.region
            && machine.accounts.has_correct_totals()
            && machine.accounts.has_held_amounts(&held_amounts);
        require_rule(is_consistent, || {
            format!("the accounts, holds and totals of block {}'s state root disagree", root.height)
        })?;
        Ok(machine)
    }

    /// Computes the root if the replayed `block` has a capture.
    pub(super) fn extend_roots(&mut self, block: &ExportedBlock, head: Option<&Head>) {
        let is_capture = |event: &Event| matches!(event, Event::Control(control) if matches!(**control, Control::CaptureState { .. }));
        if let Some(head) = head.filter(|_| block.events.iter().any(is_capture)) {
            let digests = self.compute_digests(head.clone());
            self.roots.captures.insert(block.header.height, digests);
        }
    }

    fn compute_digests(&self, head: Head) -> Digests {
        let state = AuditState {
            head,
            last_header: self.last_hash,
            headers: self.headers.clone(),
            checkpoints: self.global_log.tree.clone(),
            latest_checkpoint: self.global_log.latest.clone(),
            uncommitted: self.global_log.uncommitted.clone(),
            has_global_base: self.has_global_base,
            administration: self.administration.clone(),
            membership: self.membership.clone(),
            channels: self.channels.iter().map(Channel::describe_state).collect(),
        };
        let mut accounts = Frontier::default();
        self.accounts.list_pages().for_each(|page| accounts.push(page.compute_hash()));
        Digests { state: state.compute_hash(), accounts: accounts.head() }
    }
}

#[derive(Clone)]
struct Pages<'a> {
    file: &'a RecordFile,
    offset: u64,
}

impl Pages<'_> {
    /// Returns whether the next pages have the accounts of `root` and the open batches of `channels`.
    fn have_trees(mut self, root: &StateRoot, channels: &[ChannelState]) -> Result<bool, Fault> {
        let mut accounts = Frontier::default();
        for _ in 0..root.accounts.size {
            accounts.push(self.read_next::<AccountPage>()?.compute_hash());
        }
        let mut is_equal = accounts.head() == root.accounts;
        for channel in channels {
            let mut batches = Frontier::default();
            for page in self.read_channel_pages(channel) {
                page?.iter().for_each(|batch| batches.push(batch.compute_hash()));
            }
            is_equal &= batches.head() == channel.open_channel_batches;
        }
        Ok(is_equal)
    }

    fn read_channel_pages(
        &mut self,
        channel: &ChannelState,
    ) -> impl Iterator<Item = Result<Vec<HoldBatch>, Fault>> {
        let page_count = channel.open_channel_batches.size.div_ceil(CHANNEL_BATCHES_PER_PAGE);
        (0..page_count).map(|_| self.read_next().map(|ChannelBatchPage(batches)| batches))
    }

    fn read_next<T: Format + DeserializeOwned>(&mut self) -> Result<T, Fault> {
        let start = self.offset;
        T::decode(&self.file.read_record(&mut self.offset)?).map_err(|cause| {
            Fault::Hash(format!("the state's page at offset {start} is invalid: {cause}"))
        })
    }
}
