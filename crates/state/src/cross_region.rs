//! The replicated state other than balances, and the [`Control`] commands that change it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::view::GlobalState;
use zledger_types::{
    Administration, CertifiedHead, Checkpoint, Control, Cut, Genesis, GlobalEntry, Head,
    Membership, ProtocolVersion, RegionId,
};

use crate::channel::Channel;
use crate::rules::{record_member_set, restore_member_set};

/// What a region knows about, and owes to, the other regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CrossRegionState {
    pub region: RegionId,
    /// One per region. The region's own stays empty.
    pub channels: Vec<Channel>,
    pub foreign_heads: Cut,
    pub global: GlobalState,
    pub checkpoint_tree: Frontier,
    pub readable_checkpoint: u64,
    pub administration: Arc<Administration>,
    pub membership: Arc<Membership>,
}

impl CrossRegionState {
    pub fn new(genesis: &Genesis, region: RegionId) -> Self {
        Self {
            region,
            channels: genesis.region_ids().map(|peer| Channel::new(region, peer)).collect(),
            foreign_heads: Cut::new(genesis.regions().len()),
            global: GlobalState::default(),
            checkpoint_tree: Frontier::default(),
            readable_checkpoint: 0,
            administration: Arc::new(Administration::new(genesis)),
            membership: Arc::new(Membership::new(genesis, region)),
        }
    }

    /// Returns the channel with `peer`, unless that is this region or no region.
    pub fn get_channel(&mut self, peer: RegionId) -> Option<&mut Channel> {
        self.channels.get_mut(peer.index()).filter(|_| peer != self.region)
    }

    /// Returns whether only a final head can end the holds for `peer`, and none of its holds is
    /// decided any more. Before version 3, deliveries continue after an alarm about this region.
    pub fn is_channel_final(&self, peer: RegionId) -> bool {
        self.administration.protocol_version >= ProtocolVersion::V3
            && (self.has_alarm(peer) || self.has_alarm(self.region))
    }

    pub fn has_alarm(&self, region: RegionId) -> bool {
        self.channels.get(region.index()).is_some_and(|it| it.view.alarm.is_some())
    }

    /// Returns the channel with the region of `head`, and how many of its holds that has decided,
    /// if both regions have stopped the channel.
    pub fn get_final_channel(&mut self, head: &Head) -> Option<(&mut Channel, u64)> {
        let count =
            head.find_final_count(self.region).filter(|_| self.is_channel_final(head.region));
        self.get_channel(head.region).zip(count)
    }

    /// Returns whether holds that are not in their tree can be cancelled. A region that has lost or
    /// forked its history may have sent any hold.
    pub fn can_cancel(&self) -> bool {
        self.administration.protocol_version >= ProtocolVersion::V4
            && self.channels[self.region.index()].view.alarm.is_none()
    }

    /// Applies `control`, and appends the checkpoints that it commits to `checkpoints`. Returns
    /// `None`, and changes nothing, if it names no peer region or a global entry that is not
    /// stored. A panic would stop every replica at this block, also after each restart.
    pub fn apply(
        &mut self,
        genesis: &Genesis,
        control: &Control,
        checkpoints: &mut Vec<Arc<Checkpoint>>,
    ) -> Option<()> {
        match control {
            Control::RecordHeads { head, dependencies } => self.record_heads(head, dependencies)?,
            Control::SetLinkState(peer, state) => self.get_channel(*peer)?.view.link = *state,
            Control::WriteGlobalLog { term, vote, first_index, entries } => {
                self.write_global_entries(*first_index, entries)?;
                (self.global.term, self.global.vote) = (*term, *vote);
                self.global.write_count += 1;
            }
            Control::CommitGlobalLog(index) => self.commit_global(genesis, *index, checkpoints)?,
            Control::SetHeadConfirmed(peer, is_confirmed) => {
                self.get_channel(*peer)?.set_head_confirmed(*is_confirmed);
            }
            Control::SetGlobalBase(base) => self.global.base = self.global.base.max(*base),
            Control::SetReadableCheckpoint(number) => {
                self.readable_checkpoint = self.readable_checkpoint.max(*number);
            }
            Control::RecordAttestation(attestation) => {
                (attestation.statement.region == self.region).then_some(())?;
                attestation.verify(&self.membership.history).ok()?;
            }
            Control::RecordMemberSet(endorsed) => {
                let is_rebuilding = self.administration.readmissions.is_rebuilding;
                let membership = Arc::make_mut(&mut self.membership);
                match is_rebuilding && self.administration.protocol_version >= ProtocolVersion::V5 {
                    true => restore_member_set(membership, endorsed)?,
                    false => record_member_set(membership, endorsed)?,
                }
            }
            Control::CaptureState { .. } => {
                (control.get_version() <= self.administration.protocol_version).then_some(())?;
            }
            Control::StopLocalWrites => {
                (control.get_version() <= self.administration.protocol_version).then_some(())?;
                Arc::make_mut(&mut self.administration).has_resumed_local_writes = false;
            }
            Control::RecordStateRoot(certified) => {
                let set = self.membership.get_signing_set(certified.root.height);
                certified.verify(genesis.id(), set).ok()?;
            }
            Control::RecordFinalHead(certified) => {
                self.get_final_channel(&certified.head)?.0.closure.has_peer_closed = true;
            }
            &Control::CountDownDrainLimits(elapsed_ms) => {
                let get_count = |source: RegionId| self.channels[source.index()].view.decided_count;
                Arc::make_mut(&mut self.administration)
                    .count_down_drain_limits(elapsed_ms, get_count);
            }
            Control::RecordDebitedBanks(peer, banks) => {
                self.get_channel(*peer)?;
                Arc::make_mut(&mut self.administration).record_debited_banks(*peer, banks);
            }
            &Control::SetHeadSecret(secret) => {
                let is_active = control.get_version() <= self.administration.protocol_version;
                (is_active && self.administration.head_secret.is_none()).then_some(())?;
                Arc::make_mut(&mut self.administration).head_secret = Some(secret);
            }
            Control::RaiseAlarm(alarm) => {
                let channel = self.channels.get_mut(alarm.region.index())?;
                let epoch = self.administration.readmissions.get_epoch(alarm.region);
                let is_closed = epoch > 0
                    && alarm.region != self.region
                    && channel.view.recorded_head.is_none();
                (!is_closed && !alarm.precedes_epoch(epoch)).then_some(())?;
                channel.view.alarm.get_or_insert_with(|| alarm.clone());
            }
            // The ledger executes these, because they need the outbox or the height.
            Control::Rebuild(_) | Control::AdoptReadmission(_) => return None,
            Control::CiteVerdict(_) => return None,
        }
        Some(())
    }

    fn record_heads(
        &mut self,
        head: &Arc<CertifiedHead>,
        dependencies: &[Arc<CertifiedHead>],
    ) -> Option<()> {
        let epoch = self.administration.readmissions.get_epoch(head.head.region);
        (head.head.get_epoch() == epoch).then_some(())?;
        if self.get_channel(head.head.region)?.view.recorded_head.is_none() && epoch > 0 {
            self.reopen_channel(&head.head);
        }
        let recorded_head = &mut self.channels[head.head.region.index()].view.recorded_head;
        if recorded_head
            .as_ref()
            .is_none_or(|recorded_head| recorded_head.head.height() < head.head.height())
        {
            *recorded_head = Some(head.clone());
        }
        for certified in dependencies.iter().chain([head]) {
            if certified.head.region != self.region {
                self.foreign_heads.raise_head(certified);
            }
        }
        Some(())
    }

    fn write_global_entries(&mut self, first_index: u64, entries: &[GlobalEntry]) -> Option<()> {
        let first_uncommitted = self.global.get_checkpoint_number() + 1;
        let committed_count = first_uncommitted.saturating_sub(first_index) as usize;
        if committed_count < entries.len() {
            let kept_count = first_index.saturating_sub(first_uncommitted) as usize;
            let uncommitted = &mut self.global.uncommitted;
            (kept_count <= uncommitted.len()).then_some(())?;
            uncommitted.truncate(kept_count);
            uncommitted.extend_from_slice(&entries[committed_count..]);
        }
        Some(())
    }

    fn commit_global(
        &mut self,
        genesis: &Genesis,
        index: u64,
        output: &mut Vec<Arc<Checkpoint>>,
    ) -> Option<()> {
        let global = &mut self.global;
        let count = index.saturating_sub(global.get_checkpoint_number()) as usize;
        (count <= global.uncommitted.len()).then_some(())?;
        for entry in global.uncommitted.drain(..count) {
            let previous = global.latest_checkpoint.as_deref();
            let checkpoint = Arc::new(Checkpoint::derive(genesis, previous, &entry));
            self.checkpoint_tree.push(checkpoint.compute_hash());
            global.latest_checkpoint = Some(checkpoint.clone());
            output.push(checkpoint);
        }
        Some(())
    }
}
