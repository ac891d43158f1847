//! Verifies the heads of all other regions, and proposes to record them.

use std::io;
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    Adoption, CertifiedHead, ChannelSummary, Control, Cut, Genesis, Head, Now, ProtocolVersion,
    RegionId, Stream, TreeHead, is_approval_majority,
};

use super::alarms::Alarms;
use super::certificates::CertificateCache;
use super::chain::Chain;
use crate::GatewayStore;
use crate::amounts::are_flows_supplied;
use crate::message::{ConsistencyProof, Epoch, HeadCursor, HeadUpdate, get_tree_sizes, list_trees};
use crate::output::Outputs;

/// The interval between records that no delivery needs, while the peer's accounts change. Each
/// head costs about 800 bytes of log.
const ACTIVE_RECORD_INTERVAL_MS: u64 = 250;
/// The same while they do not.
const IDLE_RECORD_INTERVAL_MS: u64 = 1000;
/// The interval between comparisons of unverified heads with this region's checkpoints.
const FORK_CHECK_INTERVAL_MS: u64 = 1000;
/// A region that was rolled back finds an honest peer's totals wrong too. One that has no sign of
/// that, as after a memory snapshot, waits this long for the peer's alarm before it raises its own.
const OVERSTATEMENT_DELAY_MS: u64 = 3000;
/// The interval at which an unverified session's peer is sent its own highest head.
const KNOWN_HEAD_INTERVAL_MS: u64 = 1000;

/// "Recorded" includes what is proposed and not yet committed, since no later command overtakes it.
pub(crate) struct HeadReceiver {
    region: RegionId,
    certificates: CertificateCache,
    /// Indexed by region. The region's own stays empty.
    origins: Vec<Origin>,
    /// The highest recorded head of each other region.
    recorded: Cut,
    /// The part of `recorded` that the latest view has.
    committed: Cut,
    next_fork_check_ms: u64,
    pub alarms: Alarms,
}

struct Origin {
    epoch: Epoch,
    chain: Chain,
    /// With `recorded`, covers the dependencies of the chain's latest head.
    dependencies: Cut,
    /// The highest recorded head that was verified.
    recorded_head: Option<Arc<CertifiedHead>>,
    next_record_ms: u64,
    session: SessionState,
    next_known_head_ms: u64,
    /// The last result of [`HeadReceiver::poll_committed_record`] in this session.
    reported_record: Option<TreeHead>,
    /// The highest epoch of the region whose adoption was proposed, or 0.
    adopted_epoch: u32,
    overstated: Option<Overstatement>,
    /// A third region's head that consumed more money than this origin supplied, until it is sent.
    disputed: Option<Arc<CertifiedHead>>,
}

/// A head that consumed more money than this region supplied.
struct Overstatement {
    certified: Arc<CertifiedHead>,
    /// The region that sent it.
    sender: RegionId,
    alarm_due_ms: Option<u64>,
}

/// The progress of the verification of the current session.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SessionState {
    Opened,
    /// The peer has shown the chain's latest head, which may still pass an unverified one.
    HeadReceived,
    Verified,
    /// The peer is a removed replica. Its session is never verified.
    Retired,
}

impl HeadReceiver {
    pub fn new(genesis: &Arc<Genesis>, region: RegionId, view: &RegionView, epoch: Epoch) -> Self {
        let origins = genesis.region_ids().map(|origin| Origin::new(view, origin, epoch));
        Self {
            region,
            certificates: CertificateCache::new(genesis.clone()),
            origins: origins.collect(),
            recorded: view.foreign_heads.clone(),
            committed: view.foreign_heads.clone(),
            next_fork_check_ms: 0,
            alarms: Alarms::new(genesis.clone(), region, view),
        }
    }

    pub fn handle_view(&mut self, view: &RegionView) {
        self.committed.0.clone_from(&view.foreign_heads.0);
    }

    /// Forgets the heads and the alarm of `region` if `view` has approved a new epoch of it, and
    /// returns whether it did.
    pub fn start_approved_epoch(&mut self, view: &RegionView, region: RegionId) -> bool {
        let origin = &mut self.origins[region.index()];
        let is_new = origin.chain.epoch != view.administration.readmissions.get_epoch(region);
        if is_new {
            *origin = Origin::new(view, region, origin.epoch.wrapping_add(1));
            // The state machine ignores the region's records that are still being proposed.
            self.recorded = view.foreign_heads.clone();
            self.alarms.resolve_alarm(region);
        }
        is_new
    }

    pub fn open_session(&mut self, region: RegionId, is_retired: bool) {
        let origin = &mut self.origins[region.index()];
        origin.session = if is_retired { SessionState::Retired } else { SessionState::Opened };
        origin.next_known_head_ms = 0;
        origin.reported_record = None;
        self.alarms.schedule_broadcast();
    }

    /// Returns whether the session with `region` may carry channel batches and routed messages.
    pub fn is_session_verified(&self, region: RegionId) -> bool {
        self.origins[region.index()].session == SessionState::Verified
            && !self.alarms.is_stopped(region)
    }

    /// Returns 0 for this region.
    pub fn get_highest_height(&self, region: RegionId) -> u64 {
        self.origins[region.index()].chain.get_highest().map_or(0, |it| it.head.height())
    }

    /// Returns the packed time of the highest head of `region`.
    pub fn get_highest_time_ms(&self, region: RegionId) -> Option<u64> {
        Some(self.origins[region.index()].chain.get_highest()?.head.time_ms)
    }

    pub fn get_cursor(&self, region: RegionId) -> HeadCursor {
        let Origin { epoch, chain, .. } = &self.origins[region.index()];
        let latest = chain.get_latest();
        HeadCursor {
            epoch: *epoch,
            verified_sizes: latest.map_or([chain.get_verified_height(), 0, 0], |certified| {
                get_tree_sizes(&certified.head, self.region)
            }),
            unverified_heights: chain.list_unverified_heights(),
        }
    }

    /// Returns the highest known head of `region` if it is due to be shown to that region, which
    /// has yet to extend it in this session.
    pub fn poll_known_head(&mut self, now: Now, region: RegionId) -> Option<Arc<CertifiedHead>> {
        let origin = &mut self.origins[region.index()];
        if origin.session >= SessionState::Verified
            || now.monotonic_ms() < origin.next_known_head_ms
        {
            return None;
        }
        origin.next_known_head_ms = now.monotonic_ms() + KNOWN_HEAD_INTERVAL_MS;
        origin.chain.get_highest().cloned()
    }

    /// Returns the block tree of the head of `region` that `view` has recorded, once for each head and
    /// verified session.
    pub fn poll_committed_record(
        &mut self,
        view: &RegionView,
        region: RegionId,
    ) -> Option<TreeHead> {
        let blocks = view.peers[region.index()].recorded_head.as_ref()?.head.blocks;
        let is_due = self.is_session_verified(region)
            && self.origins[region.index()].reported_record.replace(blocks) != Some(blocks);
        is_due.then_some(blocks)
    }

    /// Returns a head whose totals contradict those of `region`, which alone can tell who is wrong.
    pub fn take_disputed_head(&mut self, region: RegionId) -> Option<Arc<CertifiedHead>> {
        self.origins[region.index()].disputed.take()
    }

    /// Checks the totals of a head that a peer took from [`Self::take_disputed_head`].
    pub fn handle_disputed_head(
        &mut self,
        view: &RegionView,
        from: RegionId,
        certified: &Arc<CertifiedHead>,
    ) {
        if self.admit_head(certified) && !self.alarms.is_stopped(certified.head.region) {
            self.check_closure(view, from, certified, &view.foreign_heads);
        }
    }

    /// Returns whether `certified` is a head that a majority of this region signed.
    pub fn verify_own_head(&mut self, certified: &Arc<CertifiedHead>) -> bool {
        certified.head.region == self.region && self.certificates.verify_certificate(certified)
    }

    /// Notes a head of this region, whose certificate needs no check when a checkpoint repeats it.
    pub fn handle_own_head(&mut self, certified: &Arc<CertifiedHead>) {
        self.certificates.insert_verified(certified);
    }

    /// Returns the head if it extends the verified chain of `from`.
    pub fn handle_update(
        &mut self,
        view: &RegionView,
        from: RegionId,
        update: HeadUpdate,
    ) -> Option<Arc<CertifiedHead>> {
        let (epoch, certified) = (update.epoch, update.head.clone());
        // A head for an earlier session can cross into this one, ahead of the member set that
        // verifies it. The sender repeats it in the current epoch.
        let origin = &self.origins[from.index()];
        if origin.session == SessionState::Opened && epoch != origin.epoch {
            return None;
        }
        if certified.head.region != from || certified.head.get_epoch() != origin.chain.epoch {
            return None;
        }
        // Removed hosts that start from old disks sign a chain of their own, although their region
        // has lost nothing. Only the signature of a remaining member implicates the region.
        if self.certificates.has_only_removed_signers(&certified) {
            return None;
        }
        if !self.admit_head(&certified) {
            self.check_retired_extension(update);
            return None;
        }
        let verified_height = self.origins[from.index()].chain.get_verified_height();
        if self.alarms.is_stopped(from) || certified.head.height() < verified_height {
            return None;
        }
        let is_new = certified.head.height() > verified_height;
        let is_recovered = !is_new || self.extend_chain(view, update);
        let origin = &mut self.origins[from.index()];
        if is_recovered {
            origin.advance_session(SessionState::HeadReceived);
        } else {
            origin.restart_sender(epoch);
        }
        (is_new && is_recovered).then_some(certified)
    }

    /// Raises an alarm if the update's head has retired keys, and its proofs show a fork from the
    /// verified chain. Such a head never joins that chain.
    fn check_retired_extension(&mut self, update: HeadUpdate) {
        let HeadUpdate { epoch, head: certified, base_height, proofs, .. } = update;
        if !self.certificates.has_retired_certificate(&certified) {
            return;
        }
        let origin = &mut self.origins[certified.head.region.index()];
        let proofs = list_trees(self.region).into_iter().zip(proofs);
        if base_height != origin.chain.get_verified_height() {
            origin.restart_sender(epoch);
        } else if let Err(alarm) = origin.chain.check_extension(&certified, proofs) {
            self.alarms.raise_alarm(alarm);
        }
    }

    /// Returns whether the update's head, which is above the verified chain, was appended to it.
    fn extend_chain(&mut self, view: &RegionView, update: HeadUpdate) -> bool {
        let HeadUpdate { head: certified, base_height, proofs, dependencies, .. } = update;
        let index = certified.head.region.index();
        let chain = &mut self.origins[index].chain;
        if base_height != chain.get_verified_height() {
            return false;
        }
        match chain.check_extension(&certified, list_trees(self.region).into_iter().zip(proofs)) {
            Ok(true) if self.admit_dependencies(view, &certified, &dependencies) => {
                self.origins[index].chain.push_verified(&certified);
                return true;
            }
            Ok(true) => {}
            // The head is certified, so later ones must be proven to extend it.
            Ok(false) => self.origins[index].chain.insert_relayed(&certified),
            Err(alarm) => self.alarms.raise_alarm(alarm),
        }
        false
    }

    pub fn handle_proof(&mut self, from: RegionId, message: &ConsistencyProof) {
        let ConsistencyProof { old_height, new_height, proof } = message;
        let chain = &mut self.origins[from.index()].chain;
        if let Err(alarm) = chain.prove_relayed(*old_height, *new_height, proof) {
            self.alarms.raise_alarm(alarm);
        }
        self.origins[from.index()].advance_session(SessionState::Opened);
    }

    /// Returns whether a head that came through another region is certified and valid. If it is
    /// unknown, its origin will be asked for a proof.
    pub fn admit_relayed(&mut self, certified: &Arc<CertifiedHead>) -> bool {
        let is_admitted = self.admit_head(certified);
        let region = certified.head.region;
        if is_admitted && region != self.region {
            self.origins[region.index()].chain.insert_relayed(certified);
        }
        is_admitted
    }

    /// Returns the recorded head if it covers `transfer_count` transfers of the region's `stream`,
    /// after recording a new one if necessary.
    pub fn acquire_recorded_head(
        &mut self,
        now: Now,
        (region, stream): (RegionId, Stream),
        (channel_batch_count, transfer_count): (u64, u64),
        outputs: &mut Outputs,
    ) -> Option<Arc<CertifiedHead>> {
        let own_index = self.region.index();
        let is_covering = |certified: &&Arc<CertifiedHead>| {
            // A source that is restored to a head whose tree lacks a channel batch could cancel its
            // holds.
            let side = &certified.head.channels[own_index];
            side.get_count(stream) >= transfer_count
                && side.get_tree(stream).size >= channel_batch_count
        };
        let origin = &self.origins[region.index()];
        if let Some(recorded_head) = origin.recorded_head.as_ref().filter(is_covering) {
            return Some(recorded_head.clone());
        }
        let latest = origin.chain.get_recordable().filter(is_covering).cloned();
        latest.inspect(|latest| self.record_head(now, latest.clone(), outputs))
    }

    /// Raises an alarm about each region whose heads commit to two chains of checkpoints.
    pub fn poll_checkpoint_forks(
        &mut self,
        now: Now,
        checkpoint_count: u64,
        store: &impl GatewayStore,
    ) -> io::Result<()> {
        if now.monotonic_ms() < self.next_fork_check_ms {
            return Ok(());
        }
        self.next_fork_check_ms = now.monotonic_ms() + FORK_CHECK_INTERVAL_MS;
        for (region, Origin { chain, .. }) in (0..).map(RegionId).zip(&self.origins) {
            if !self.alarms.is_stopped(region)
                && let Some(alarm) = chain.find_checkpoint_fork(checkpoint_count, store)?
            {
                self.alarms.raise_alarm(alarm);
            }
        }
        Ok(())
    }

    /// Proposes, once, each later epoch that the recorded heads of a majority have approved.
    pub fn poll_adoptions(&mut self, view: &RegionView, outputs: &mut Outputs) {
        if view.administration.protocol_version < ProtocolVersion::V4 {
            return;
        }
        let region_count = self.origins.len();
        for (region, origin) in (0..).map(RegionId).zip(&mut self.origins) {
            let approvals = || {
                let heads =
                    self.recorded.iter().filter(move |certified| certified.head.region != region);
                heads.filter_map(move |head| Some((*head.head.find_epoch_start(region)?, head)))
            };
            let known_epoch = origin.chain.epoch.max(origin.adopted_epoch);
            for (start, _) in approvals().filter(|approval| approval.0.epoch > known_epoch) {
                let heads = Vec::from_iter(
                    approvals()
                        .filter(|approval| approval.0 == start)
                        .map(|approval| approval.1.clone()),
                );
                if region != self.region && is_approval_majority(heads.len(), region_count) {
                    origin.adopted_epoch = start.epoch;
                    outputs.propose_control(Control::AdoptReadmission(
                        Adoption { start, heads }.into(),
                    ));
                    break;
                }
            }
        }
    }

    /// Raises the alarms about overstated totals that are due. This region's own totals are the
    /// reference, so its chain must be one that the head's sender `has_confirmed`.
    pub fn poll_overstatements(&mut self, now: Now, has_confirmed: impl Fn(RegionId) -> bool) {
        for overstatement in self.origins.iter_mut().filter_map(|it| it.overstated.as_mut()) {
            let Overstatement { certified, sender, alarm_due_ms } = overstatement;
            let due_ms = *alarm_due_ms.get_or_insert(now.monotonic_ms() + OVERSTATEMENT_DELAY_MS);
            if now.monotonic_ms() >= due_ms
                && has_confirmed(*sender)
                && !self.alarms.is_stopped(certified.head.region)
            {
                self.alarms.raise_invalid_head(certified.clone());
            }
        }
    }

    /// Proposes the heads whose record interval has passed.
    pub fn poll_records(&mut self, now: Now, outputs: &mut Outputs) {
        for region in (0..self.origins.len() as u8).map(RegionId) {
            if !self.alarms.is_stopped(region)
                && let Some(latest) = self.origins[region.index()].get_due_head(now)
            {
                self.record_head(now, latest, outputs);
            }
        }
    }

    fn record_head(&mut self, now: Now, head: Arc<CertifiedHead>, outputs: &mut Outputs) {
        let index = head.head.region.index();
        let dependencies = self.origins[index].dependencies.iter();
        // A proposed record has no effect if the approval of a readmission overtakes it.
        let is_needed = |certified: &&Arc<CertifiedHead>| {
            certified.head.region != head.head.region
                && certified.head.height() > self.committed.get_height(certified.head.region)
        };
        let dependencies: Vec<_> = dependencies.filter(is_needed).cloned().collect();
        dependencies
            .iter()
            .chain([&head])
            .for_each(|certified| self.recorded.raise_head(certified));
        let origin = &mut self.origins[index];
        origin.recorded_head = Some(head.clone());
        origin.next_record_ms = now.monotonic_ms() + ACTIVE_RECORD_INTERVAL_MS;
        // `adopt_total_alarm` at the peers relies on this order.
        self.alarms.propose_alarms(outputs);
        outputs.propose_control(Control::RecordHeads { head, dependencies });
    }

    /// Returns whether the head is certified and valid. One that contradicts a known head raises
    /// an alarm but is admitted, since an honest region may already depend on it. One with retired
    /// keys can raise that alarm too, and is admitted only of a stopped region: that may have
    /// retired them below a lost head, which other regions' cuts keep.
    fn admit_head(&mut self, certified: &Arc<CertifiedHead>) -> bool {
        let is_certified = self.certificates.verify_certificate(certified);
        if !is_certified && !self.certificates.has_retired_certificate(certified) {
            return false;
        }
        let region = certified.head.region;
        if certified.head.get_epoch() > self.origins[region.index()].chain.epoch {
            tracing::warn!(%region, "dropped a head of an epoch that is not approved");
            return false;
        }
        if !certified.head.is_valid(self.origins.len()) {
            self.alarms.raise_invalid_head(certified.clone());
            return false;
        }
        if let Err(alarm) = self.origins[region.index()].chain.check_head(certified) {
            self.alarms.raise_alarm(alarm);
        }
        let is_admitted = is_certified || self.alarms.is_stopped(region);
        if is_admitted && !is_certified {
            self.certificates.insert_verified(certified);
        }
        is_admitted
    }

    /// Stores `dependencies` if they are certified and complete for `head`.
    fn admit_dependencies(
        &mut self,
        view: &RegionView,
        dependent: &Arc<CertifiedHead>,
        dependencies: &[Arc<CertifiedHead>],
    ) -> bool {
        let head = &dependent.head;
        if dependencies.len() >= self.origins.len() {
            return false;
        }
        let mut cut = self.origins[head.region.index()].dependencies.clone();
        self.recorded.iter().for_each(|recorded| cut.raise_head(recorded));
        for certified in dependencies {
            let region = certified.head.region;
            if region == self.region || region == head.region {
                return false;
            }
            if self.admit_relayed(certified) {
                cut.raise_head(certified);
            } else if region.index() >= self.origins.len() || !self.alarms.is_stopped(region) {
                // Only a stopped region can have signed with keys of another fork of its members.
                return false;
            }
        }
        let is_closed = self.check_closure(view, head.region, dependent, &cut);
        if is_closed {
            self.origins[head.region.index()].dependencies = cut;
        } else {
            dependencies.iter().for_each(|it| self.adopt_total_alarm(dependent, &it.head, &cut));
        }
        is_closed
    }

    /// Stops the region of `certified` if that consumed more money than `dependency` supplied, and
    /// the supplier has stopped it. The supplier's word alone would let it stop an honest region.
    ///
    /// `dependency` is the head that the consumer itself presented. An honest one checks each parcel
    /// against such a head, and records an alarm before any later head with lower totals.
    fn adopt_total_alarm(&mut self, certified: &Arc<CertifiedHead>, dependency: &Head, cut: &Cut) {
        let (consumer, supplier) = (certified.head.region, dependency.region);
        if self.alarms.is_stopped(supplier) {
            return;
        }
        let side = &certified.head.channels[supplier.index()];
        if !side.is_stopped
            && !are_flows_supplied(side, &dependency.channels[consumer.index()].flows)
            && cut.get_channel(supplier, consumer).is_some_and(|it| it.is_stopped)
        {
            self.alarms.raise_invalid_head(certified.clone());
        }
    }

    /// Returns whether `cut` and `view` include every hold and outcome that `certified` consumed,
    /// by count and by amount. It is false on a deposed leader, whose view is behind its region.
    fn check_closure(
        &mut self,
        view: &RegionView,
        sender: RegionId,
        certified: &Arc<CertifiedHead>,
        cut: &Cut,
    ) -> bool {
        let (index, empty) = (certified.head.region.index(), ChannelSummary::default());
        let mut is_closed = true;
        for (region, side) in (0..).map(RegionId).zip(&certified.head.channels) {
            let (sent_count, decided_count, flows) = if region == self.region {
                let peer = &view.peers[index];
                (peer.sent_count, peer.decided_count, &view.channels[index].flows)
            } else {
                let other = cut.get_head(region).map_or(&empty, |head| &head.channels[index]);
                (other.sent_count, other.decided_count, &other.flows)
            };
            let has_counts =
                side.decided_count <= sent_count && side.resolved_count <= decided_count;
            let has_amounts = are_flows_supplied(side, flows);
            // Holds can have ended under the alarm that an approval has resolved. Only the heads of
            // the new epoch decide them.
            let alarm_epoch = view.administration.readmissions.find_last_alarm_epoch(region);
            let is_stopped = self.alarms.is_stopped(region)
                || cut.get_head(region).map_or(0, Head::get_epoch) < alarm_epoch;
            // Of two other regions, either may be the one with the wrong totals.
            if has_counts && !has_amounts && region == self.region {
                self.origins[index].overstated.get_or_insert_with(|| Overstatement {
                    certified: certified.clone(),
                    sender,
                    alarm_due_ms: None,
                });
            } else if has_counts && !has_amounts && !is_stopped {
                self.origins[region.index()].disputed = Some(certified.clone());
            }
            is_closed &= is_stopped || (has_counts && has_amounts);
        }
        is_closed
    }
}

impl Origin {
    fn new(view: &RegionView, region: RegionId, epoch: Epoch) -> Self {
        let (mut chain, recorded_head) =
            (Chain::new(view, region), view.peers[region.index()].recorded_head.clone());
        recorded_head.iter().for_each(|recorded_head| chain.push_verified(recorded_head));
        for cut in [&view.foreign_heads, &view.collect_known_heads()] {
            cut.0[region.index()].iter().for_each(|certified| chain.insert_relayed(certified));
        }
        Self {
            epoch,
            chain,
            dependencies: Cut::new(view.peers.len()),
            recorded_head,
            next_record_ms: 0,
            session: SessionState::Opened,
            next_known_head_ms: 0,
            reported_record: None,
            adopted_epoch: 0,
            overstated: None,
            disputed: None,
        }
    }

    /// Makes the sender start again from the verified chain, unless `failed_epoch` has already
    /// ended.
    fn restart_sender(&mut self, failed_epoch: Epoch) {
        if failed_epoch == self.epoch {
            self.epoch = failed_epoch.wrapping_add(1);
        }
    }

    /// Raises the session's state to `state`, and to `Verified` once no head blocks the latest.
    fn advance_session(&mut self, state: SessionState) {
        self.session = self.session.max(state);
        if self.session == SessionState::HeadReceived && self.chain.get_recordable().is_some() {
            self.session = SessionState::Verified;
        }
    }

    fn get_due_head(&self, now: Now) -> Option<Arc<CertifiedHead>> {
        let latest = self.chain.get_recordable()?;
        let due_ms = match self.recorded_head.as_ref().map(|recorded_head| &recorded_head.head) {
            Some(recorded_head) if recorded_head.height() == latest.head.height() => return None,
            Some(recorded_head) if recorded_head.accounts_height == latest.head.accounts_height => {
                self.next_record_ms + (IDLE_RECORD_INTERVAL_MS - ACTIVE_RECORD_INTERVAL_MS)
            }
            _ => self.next_record_ms,
        };
        (now.monotonic_ms() >= due_ms).then(|| latest.clone())
    }
}
