//! The gateway's inputs and outputs, and their dispatch to its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::service::DetourStatus;
use zledger_types::view::RegionView;
use zledger_types::{
    Cut, Genesis, LinkSettings, Now, PriorityClass, ProtocolVersion, RegionId, Signer,
};

use crate::closure::ChannelClosure;
use crate::global::{GlobalMember, LogState, RegionHistory};
use crate::heads::{HeadAcceptance, HeadReceiver};
use crate::lost_cancellations::LostCancellations;
use crate::members::MemberExchange;
use crate::message::{Content, Epoch, Message};
use crate::output::Outputs;
use crate::peer::Peer;
use crate::rollback::RollbackDetector;
use crate::routing::Router;
use crate::{GatewayOutput, GatewayStore};

/// The largest payload of [`Gateway::send_routed`].
pub const MAX_ROUTED_BYTES: usize = 4 << 20;

/// The parameters of a [`Gateway`].
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The trust root.
    pub genesis: Arc<Genesis>,
    /// This replica's identity, which also gives the gateway's region.
    pub signer: Arc<Signer>,
    /// The thresholds of the link modes.
    pub settings: LinkSettings,
    /// The regions to which no detour is taken, unless an operator's command allows it.
    pub disabled_detours: BTreeSet<RegionId>,
    /// Seeds the global election timeouts.
    pub seed: u64,
    /// The height of the first block after the region's last restore from a backup, or 0.
    pub restore_height: u64,
    /// The last loss of blocks that a recovery of the region has accepted.
    pub last_loss: Option<BlockLoss>,
    /// The Unix time of the region's first block that has one.
    pub creation_time_ms: u64,
    /// While a channel has at least this many unresolved holds, its outcomes are proposed with a
    /// [`ReleasePlan`](zledger_types::ReleasePlan).
    pub min_planned_backlog: u64,
}

/// The last block that a region has kept at a recovery which may have lost later ones.
#[derive(Clone, Copy, Debug)]
pub struct BlockLoss {
    /// The block's height.
    pub base_height: u64,
}

/// What the region's drain pacer needs to know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DrainDemand {
    /// A counter whose slope is the rate at which new deliveries become due: the holds that the
    /// peers create, and an outcome for each hold that this region creates.
    pub arrival_count: u64,
    /// Whether holds wait only for the [drain rate](Gateway::set_drain_rate).
    pub is_send_limited: bool,
}

/// A region's interface to the other regions, for one term of one regional leader.
///
/// The driver calls [`poll_output`](Self::poll_output) after each batch of inputs.
pub struct Gateway<S: GatewayStore> {
    genesis: Arc<Genesis>,
    region: RegionId,
    /// See [`GatewayConfig::restore_height`].
    restore_height: u64,
    store: S,
    view: Arc<RegionView>,
    /// This region's newest certified head, and the foreign heads that it depends on.
    cut: Cut,
    peers: BTreeMap<RegionId, Peer>,
    disabled_detours: BTreeSet<RegionId>,
    heads: HeadReceiver,
    acceptance: HeadAcceptance,
    members: MemberExchange,
    rollback: RollbackDetector,
    closure: ChannelClosure,
    router: Router,
    global: GlobalMember<S>,
    outputs: Outputs,
    /// See [`Self::set_drain_rate`].
    drain_rate: u64,
    /// The highest monotonic time so far.
    monotonic_us: u64,
}

impl<S: GatewayStore> Gateway<S> {
    /// Starts from `view`, which must include the blocks of all earlier regional terms.
    pub fn new(
        config: GatewayConfig,
        store: S,
        view: Arc<RegionView>,
        now: Now,
    ) -> io::Result<Self> {
        let GatewayConfig {
            genesis,
            signer,
            settings,
            disabled_detours,
            seed,
            restore_height,
            last_loss,
            creation_time_ms,
            min_planned_backlog,
        } = config;
        let loss_height = last_loss.map_or(0, |loss| loss.base_height + 1);
        let region = signer.region;
        let genesis = Arc::new(genesis.with_member_history(view.membership.history.clone()));
        let incarnation = derive_incarnation([seed, view.height, now.unix_ms, now.monotonic_us]);
        let peers = (genesis.region_ids().filter(|id| *id != region)).map(|id| {
            let mut peer =
                Peer::new((region, id), incarnation, (settings, min_planned_backlog), &view, now);
            peer.lost_cancellations = (last_loss.map(|it| LostCancellations::new(it.base_height)))
                .filter(|_| view.administration.protocol_version >= ProtocolVersion::V4);
            (id, peer)
        });
        Ok(Self {
            region,
            restore_height,
            cut: Cut::new(genesis.regions().len()),
            peers: peers.collect(),
            disabled_detours,
            heads: HeadReceiver::new(&genesis, region, &view, incarnation as Epoch),
            global: GlobalMember::new(
                region,
                incarnation,
                RegionHistory { restore_height, loss_height, creation_time_ms },
                store.clone(),
                view.clone(),
            )?,
            members: MemberExchange::new(genesis.clone(), region),
            acceptance: HeadAcceptance::default(),
            rollback: RollbackDetector::default(),
            closure: ChannelClosure::new(genesis.clone(), restore_height),
            router: Router::new(genesis.clone(), signer),
            genesis,
            outputs: Outputs::default(),
            drain_rate: u64::MAX,
            monotonic_us: now.monotonic_us,
            store,
            view,
        })
    }

    /// Takes the state after a block that has a command or a signing point.
    pub fn handle_view(&mut self, view: Arc<RegionView>) {
        self.global.handle_view(view.clone());
        self.heads.handle_view(&view);
        if !Arc::ptr_eq(&self.view.membership, &view.membership) {
            self.members.handle_membership(&view.membership, &mut self.heads, &mut self.outputs);
        }
        for (&id, peer) in &mut self.peers {
            if self.heads.start_approved_epoch(&view, id) {
                tracing::warn!(region = %id, "closed the channels until the region's next epoch");
                peer.start_epoch(&view);
                self.closure.reset_exchange(id);
                self.outputs.push(GatewayOutput::DiscardDeliveries(id));
            }
        }
        self.heads.alarms.adopt_recorded(&view);
        self.view = view;
    }

    /// Limits the holds per second that all links send together. Sending them takes the leader's
    /// time too, and a faster peer would otherwise set that rate.
    pub fn set_drain_rate(&mut self, drain_rate: u64) {
        self.drain_rate = drain_rate;
    }

    /// Replaces the key that signs relayed messages.
    pub fn set_signer(&mut self, signer: Arc<Signer>) {
        self.router.signer = signer;
    }

    /// Takes this region's newest certified head, with [`RegionView::foreign_heads`] as of its
    /// signing point. The view at that height must have come first.
    pub fn handle_head(&mut self, cut: Cut) {
        if let Some(own_head) = &cut.0[self.region.index()] {
            self.heads.handle_own_head(own_head);
            self.acceptance.handle_own_head(own_head.head.blocks);
        }
        self.cut = cut;
    }

    /// Reports a new session with `region`, directly or through `via`. It replaces any earlier one.
    pub fn handle_connected(&mut self, now: Now, region: RegionId, via: Option<RegionId>) {
        let now = self.advance_clock(now);
        if let Some(peer) = self.peers.get_mut(&region) {
            peer.contact.record_contact(now);
            peer.open_session(now, via);
            self.heads.open_session(region, false);
            self.members.open_session(region);
        }
    }

    /// Like [`Self::handle_connected`], for a replica that `region` has removed. It leads again if
    /// the region was rolled back, so its session carries the evidence of that, and nothing else.
    pub fn handle_retired_connected(&mut self, region: RegionId) {
        if let Some(peer) = self.peers.get_mut(&region) {
            peer.open_retired_session();
            self.heads.open_session(region, true);
            self.members.open_session(region);
        }
    }

    /// Reports the end of the session with `region`.
    pub fn handle_disconnected(&mut self, region: RegionId) {
        if let Some(peer) = self.peers.get_mut(&region) {
            peer.close_session();
            self.router.remove_neighbor(region);
            self.members.close_session(region);
        }
    }

    /// Reports a measurement of the direct link to `region`.
    pub fn handle_probe_reply(&mut self, now: Now, region: RegionId, round_trip: Duration) {
        let now = self.advance_clock(now);
        if let Some(peer) = self.peers.get_mut(&region).filter(|peer| !peer.has_retired_session()) {
            peer.contact.record_contact(now);
            peer.link.handle_probe_reply(now, round_trip.as_millis() as u64);
        }
    }

    /// Reports a measurement of the detour to `region` through `via`.
    pub fn handle_detour_reply(
        &mut self,
        now: Now,
        region: RegionId,
        via: RegionId,
        round_trip: Duration,
    ) {
        let time_ms = self.advance_clock(now).monotonic_ms();
        if let Some(Peer { detour, link, contact, .. }) = self.peers.get_mut(&region) {
            contact.record_contact(now);
            detour.handle_probe_reply(
                time_ms,
                via,
                round_trip.as_millis() as u64,
                link.get_settings(),
            );
        }
    }

    /// Processes a message from the session with `from`. A malformed message is dropped,
    /// and so is every message of a stopped region, other than an alarm, an admission, the
    /// closure of its channels and the member sets that verify those.
    pub fn handle_message(&mut self, now: Now, from: RegionId, payload: Bytes) {
        let now = self.advance_clock(now);
        let Some(peer) = self.peers.get_mut(&from) else { return };
        if !peer.has_retired_session() {
            peer.contact.record_contact(now);
        }
        match Message::decode(&payload) {
            Ok(Message::Alarm(alarm)) => self.heads.alarms.handle_alarm(from, alarm),
            Ok(Message::RollbackAdmission(admission)) => {
                self.heads.alarms.handle_admission(admission)
            }
            Ok(Message::LossDeclaration(declaration)) => {
                self.heads.alarms.handle_loss_declaration(from, &declaration)
            }
            Ok(Message::MemberCursors(cursors)) => {
                self.members.handle_cursors(from, &cursors, &mut self.outputs);
            }
            Ok(Message::MemberSet(endorsed)) => {
                self.members.handle_set(&endorsed, &mut self.heads, &mut self.outputs);
            }
            Ok(Message::ClosureQuery(query)) => self.closure.handle_query(from, query),
            Ok(Message::ClosureAnswer(response)) => self.closure.handle_response(from, response),
            _ if self.heads.alarms.is_stopped(from) => {}
            Ok(Message::Status(_) | Message::Range(_) | Message::RecordedHead(_))
                if peer.has_retired_session() => {}
            Ok(Message::Status(_) | Message::Head(_) | Message::KnownHead(_))
                if !self.members.is_synchronized(from, &self.heads) => {}
            Ok(Message::Status(status)) => {
                self.acceptance.handle_cursor(from, &status.report.heads);
                if let Some(advertisement) = peer.handle_status(now, status) {
                    self.router.handle_advertisement(now, from, advertisement);
                }
            }
            Ok(Message::Head(update)) => {
                if let Some(certified) = self.heads.handle_update(&self.view, from, update) {
                    peer.handle_verified_head(&certified);
                }
            }
            Ok(Message::KnownHead(certified)) if certified.head.region != self.region => {
                self.heads.handle_disputed_head(&self.view, from, &certified);
            }
            Ok(Message::KnownHead(certified)) => {
                if self.heads.verify_own_head(&certified) {
                    self.rollback.handle_own_height(certified.head.height(), &self.view);
                }
            }
            Ok(Message::RecordedHead(blocks)) => self.acceptance.handle_record(from, blocks),
            Ok(Message::Consistency(proof)) => self.heads.handle_proof(from, &proof),
            Ok(Message::Range(range)) => peer.handle_range(range),
            Ok(Message::Direct(_) | Message::Relayed(_))
                if !self.heads.is_session_verified(from) => {}
            Ok(Message::Direct(content)) => self.handle_content(from, content),
            Ok(Message::Relayed(signed)) => {
                if let Some(envelope) = self.router.handle_relayed(signed, &mut self.outputs) {
                    self.handle_content(envelope.origin, envelope.content);
                }
            }
            Err(error) => tracing::warn!(%from, %error, "dropped a message"),
        }
    }

    /// Sends `payload` to the leader of region `to`, through other regions if necessary. It may be
    /// lost, duplicated or reordered, and is dropped if it exceeds [`MAX_ROUTED_BYTES`].
    pub fn send_routed(&mut self, to: RegionId, priority_class: PriorityClass, payload: Bytes) {
        if payload.len() > MAX_ROUTED_BYTES {
            tracing::warn!(%to, length = payload.len(), "dropped an oversized routed payload");
        } else if to == self.region {
            self.outputs.push(GatewayOutput::Routed { from: to, payload });
        } else if self.peers.contains_key(&to) {
            self.router.send(to, priority_class, Content::Application(payload), &mut self.outputs);
        }
    }

    /// Like [`Self::send_routed`], for a payload that a third region must not read. It takes the
    /// session with `to`, which may be a detour, or is dropped.
    pub fn send_confidential(
        &mut self,
        to: RegionId,
        priority_class: PriorityClass,
        payload: Bytes,
    ) {
        if self.peers.contains_key(&to) && payload.len() <= MAX_ROUTED_BYTES {
            self.outputs.send(to, priority_class, &Message::Direct(Content::Application(payload)));
        } else {
            // It drops an oversized payload, and delivers one for this region.
            self.send_routed(to, priority_class, payload);
        }
    }

    /// Advances the timers. Call it about every 10 ms.
    pub fn tick(&mut self, now: Now) {
        let now = self.advance_clock(now);
        self.router.expire_neighbors(now);
        if !self.heads.alarms.is_stopped(self.region) {
            let delays: Vec<_> = self.peers.values().filter_map(|it| it.get_delay(now)).collect();
            self.global.tick(now, &delays);
        }
    }

    /// Does a bounded amount of work, and returns the effects of all inputs so far. After an error
    /// from the store, the gateway must be dropped.
    pub fn poll_output(&mut self, now: Now) -> io::Result<Vec<GatewayOutput>> {
        let now = self.advance_clock(now);
        self.members.poll_cursors(now, &mut self.outputs);
        if !self.heads.alarms.is_stopped(self.region) {
            self.rollback.poll_alarm(now, &self.genesis, &self.view, &mut self.outputs);
        }
        let senders = self.peers.values().filter_map(Peer::get_hold_sender);
        let sender_count =
            senders.filter(|sender| sender.has_unsent_channel_batches).count().max(1);
        let max_holds_per_second = self.drain_rate / sender_count as u64;
        let Self { store, view, cut, peers, heads, router, global, outputs, .. } = self;
        for (&id, peer) in peers {
            // A leader of release 0.3 would never complete a continuous flush, nor start another.
            let is_detour_allowed = view.administration.protocol_version >= ProtocolVersion::V4
                && view.administration.is_detour_allowed(id, &self.disabled_detours)
                && !heads.alarms.is_stopped(id)
                && !heads.alarms.is_stopped(self.region);
            peer.contact.record_head_height(now, heads.get_highest_height(id));
            peer.poll_detour(now, view, is_detour_allowed, outputs);
            peer.poll_commands(now, view, cut, store, heads, outputs)?;
            if heads.alarms.is_stopped(id) {
                peer.close_session();
            }
            let is_verified = heads.is_session_verified(id);
            router.set_verified(id, is_verified);
            if peer.has_session()
                && let Some(certified) =
                    heads.poll_known_head(now, id).or_else(|| heads.take_disputed_head(id))
            {
                outputs.send(id, PriorityClass::Control, &Message::KnownHead(certified));
            }
            peer.poll_status(now, heads, || router.create_advertisement(id), outputs);
            peer.poll_heads(now, cut, store, outputs)?;
            if is_verified {
                peer.poll_ranges(now, max_holds_per_second, view, store, outputs)?;
            }
            if peer.has_session()
                && let Some(blocks) = heads.poll_committed_record(view, id)
            {
                outputs.send(id, PriorityClass::Control, &Message::RecordedHead(blocks));
            }
            if self.acceptance.is_accepted_by(id) && self.acceptance.is_recorded_by(id) {
                peer.poll_confirmation(view, outputs);
            }
        }
        if !heads.alarms.is_stopped(self.region) {
            global.poll_output(now, cut, heads, router, outputs)?;
        }
        heads.poll_checkpoint_forks(now, view.global.get_checkpoint_number(), store)?;
        let checkpointed_height = view.get_checkpointed_head().map_or(0, |head| head.height());
        let may_have_lost_history =
            self.rollback.has_lost_history() || checkpointed_height < self.restore_height;
        heads.poll_overstatements(now, |peer| {
            !may_have_lost_history && self.acceptance.is_accepted_by(peer)
        });
        heads.poll_records(now, outputs);
        heads.poll_adoptions(view, outputs);
        heads.alarms.poll_output(now, &router.signer, outputs);
        self.closure.poll_output(now, view, cut, store, &router.signer, outputs)?;
        Ok(outputs.take_all())
    }

    /// Returns whether a peer has shown a head or a member set of this region that its chain lacks.
    /// The region was then rolled back, unless this leader is deposed.
    pub fn has_lost_history(&self) -> bool {
        self.rollback.has_lost_history()
    }

    /// Returns whether an alarm names this region. It may not be recorded yet.
    pub fn is_stopped(&self) -> bool {
        self.heads.alarms.is_stopped(self.region)
    }

    /// Returns whether each region that is not stopped has proven that a head of this gateway
    /// extends all heads that it knew of this region. From version 4 on it must also have committed
    /// a record of one, because its gateway may be deposed. Release 0.3 reports no record.
    pub fn is_head_accepted_by_peers(&self) -> bool {
        let needs_record = self.view.administration.protocol_version >= ProtocolVersion::V4;
        let is_accepted_by = |peer| {
            self.acceptance.is_accepted_by(peer)
                && (!needs_record || self.acceptance.is_recorded_by(peer))
        };
        self.peers.keys().all(|&peer| is_accepted_by(peer) || self.heads.alarms.is_stopped(peer))
    }

    /// Returns the figures for the pacer.
    pub fn get_drain_demand(&self) -> DrainDemand {
        let counts = self.peers.iter().flat_map(|(id, peer)| {
            [peer.arrivals.get_count(), self.view.peers[id.index()].sent_count]
        });
        let arrival_count = counts.fold(0, u64::saturating_add);
        let mut senders = self.peers.values().filter_map(Peer::get_hold_sender);
        DrainDemand { arrival_count, is_send_limited: senders.any(|sender| sender.is_rate_limited) }
    }

    /// Returns the store that the gateway reads.
    pub fn get_store(&self) -> &S {
        &self.store
    }

    /// Returns the recent median round trip to `region`, or `None` if the link is silent.
    pub fn get_rtt_ms(&self, region: RegionId) -> Option<u32> {
        let rtt_ms = self.peers.get(&region)?.link.get_rtt_ms()?;
        Some(rtt_ms.try_into().unwrap_or(u32::MAX))
    }

    /// Returns whether this gateway has listened long enough to tell that `region` sends nothing, over
    /// any path, and no other region reports a route to it.
    pub fn is_silent(&self, now: Now, region: RegionId) -> bool {
        self.peers.get(&region).is_some_and(|peer| {
            peer.contact.is_silent(now, peer.link.get_settings().silence_timeout_ms)
                && !self.router.is_reachable(region)
        })
    }

    /// Returns the detour of each link whose session takes one.
    pub fn list_detours(&self) -> BTreeMap<RegionId, DetourStatus> {
        let peers = self.peers.iter();
        peers.filter_map(|(&id, peer)| Some((id, peer.detour.get_status()?))).collect()
    }

    /// Keeps time from decreasing, since inputs that different threads stamped can be out of order.
    fn advance_clock(&mut self, now: Now) -> Now {
        self.monotonic_us = self.monotonic_us.max(now.monotonic_us);
        Now { monotonic_us: self.monotonic_us, ..now }
    }

    fn handle_content(&mut self, from: RegionId, content: Content) {
        match content {
            _ if self.heads.alarms.is_stopped(from) => {}
            Content::Consensus(summary, message) => {
                self.global.handle_message(from, summary, message, LogState::Intact);
            }
            Content::ProvisionalPromise(summary, message) => {
                self.global.handle_message(from, summary, message, LogState::Unverified);
            }
            Content::PromiseAfterLoss(summary, message) => {
                self.global.handle_message(from, summary, message, LogState::Truncated);
            }
            Content::Application(payload) => {
                self.outputs.push(GatewayOutput::Routed { from, payload });
            }
        }
    }
}

/// Returns a number that differs between a region's gateways, even if they share a seed.
fn derive_incarnation(inputs: [u64; 4]) -> u64 {
    let hash = hash_leaf(inputs.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}
