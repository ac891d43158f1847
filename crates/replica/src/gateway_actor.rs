//! The actor that certifies heads and, on the leader, runs the [`Gateway`] to the other regions.

mod backlog_cache;
mod debit_query;
mod head_schedule;
mod packer;
mod store;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogSource;
use zledger_geo::{Gateway, GatewayConfig, GatewayOutput};
use zledger_types::encoding::{Format, Tag};
use zledger_types::service::DetourStatus;
use zledger_types::view::RegionView;
use zledger_types::{
    Cut, Head, Now, NumberedHold, PriorityClass, ProtocolVersion, RegionId, Request,
    split_into_batches,
};

use self::debit_query::DebitQuery;
use self::head_schedule::HeadSchedule;
use self::packer::{Packer, PackingOptions, Proposal};
use self::store::HistoryStore;
use crate::ConsensusInput;
use crate::calls::CallMessage;
use crate::certifier::{Certifier, SignatureMessage};
use crate::consensus_actor::Submission;
use crate::consensus_actor::clock::{ClockMessage, RegionSampler};
use crate::consensus_actor::{HeadVerdict, Leadership};
use crate::context::Context;
use crate::epoch::find_last_loss;
use crate::history_loader::HistoryLoader;
use crate::restore::find_restore_height;
use crate::settings::TICK_US;
use crate::{Actor, CallInput, MirrorInput, PeerMessage, Ports, WanCommand};

/// An input of [`GatewayActor`].
pub enum GatewayInput {
    /// This replica's leadership began or ended.
    Leadership(Option<Leadership>),
    /// A block with commands was executed.
    View(Arc<RegionView>),
    /// A signing point, which a leader proposed in this term, was executed.
    Head(Box<Head>, Arc<RegionView>, u64),
    /// A message from another replica of the region.
    SigningPoint(SignatureMessage),
    /// An event of the session with the region.
    Wan(RegionId, WanInput),
    /// Sends a message to the region's leader, by any route. It may be lost.
    Route(RegionId, PriorityClass, RoutedMessage),
    /// Asks for a reply, which shows that the actor is not stalled.
    Ping(oneshot::Sender<()>),
    /// A reader thread has loaded data that the gateway asked for.
    HistoryLoaded,
    /// A worker thread has prepared proposals of the gateway.
    ProposalsPacked,
}

/// An event of the transport between regions.
#[derive(Clone, Debug)]
pub enum WanInput {
    /// A new session began. Messages of earlier ones may have been lost.
    Connected,
    /// The same, with a replica that its region has removed.
    RetiredConnected,
    /// Like `Connected`, over a detour through this region.
    DetourConnected(RegionId),
    /// The session ended.
    Disconnected,
    /// A message arrived.
    Message(Bytes),
    /// A probe of the direct link was answered after this round trip.
    ProbeReply(Duration),
    /// The same for a probe of the detour through this region.
    DetourReply(RegionId, Duration),
}

/// A message between regions that the gateway carries for another actor.
#[derive(Debug, Serialize, Deserialize)]
pub enum RoutedMessage {
    /// For the mirror.
    Mirror(Bytes),
    /// For the call host.
    Call(Box<CallMessage>),
    /// A sample of a region's time.
    Clock(ClockMessage),
}

impl Format for RoutedMessage {
    const TAG: Tag = Tag::RoutedMessage;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Mirror(payload) => ProtocolVersion::of_encoding(payload),
            Self::Call(message) => message.get_version(),
            Self::Clock(ClockMessage::TimeRequest(_) | ClockMessage::TimeReply(_)) => {
                ProtocolVersion::V4
            }
            Self::Clock(_) => ProtocolVersion::V2,
        }
    }
}

/// The actor that faces the other regions.
pub struct GatewayActor {
    context: Arc<Context>,
    certifier: Certifier,
    leadership: Option<Leadership>,
    /// Created at the first view that includes every block from before `leadership`.
    gateway: Option<Gateway<HistoryStore>>,
    loader: HistoryLoader,
    packer: Packer,
    /// While set, no other party could verify a new head, so none is published.
    has_pending_members: bool,
    /// What the leader has announced since its last `Certified`.
    announced_detours: BTreeMap<RegionId, DetourStatus>,
    sampler: RegionSampler,
    head_schedule: HeadSchedule,
    debit_query: DebitQuery,
    seed: u64,
    next_tick_us: u64,
}

impl GatewayActor {
    pub(crate) fn new(context: Arc<Context>, seed: u64) -> Self {
        let certifier = Certifier::default();
        Self {
            context,
            certifier,
            leadership: None,
            gateway: None,
            loader: HistoryLoader::default(),
            packer: Packer::default(),
            has_pending_members: false,
            announced_detours: BTreeMap::new(),
            sampler: RegionSampler::default(),
            head_schedule: HeadSchedule::default(),
            debit_query: DebitQuery::default(),
            seed,
            next_tick_us: 0,
        }
    }

    fn handle_view(&mut self, view: Arc<RegionView>, ports: &impl Ports) -> io::Result<()> {
        let membership = view.membership.clone();
        self.has_pending_members = membership.pending.is_some();
        match (&mut self.gateway, self.leadership) {
            (Some(gateway), _) => gateway.handle_view(view),
            (None, Some(leadership)) if view.height >= leadership.start_height => {
                let log = &self.context.history.log;
                // Followers can commit the mark of an unproven election before the leader stores it.
                if log.get_last_index() < leadership.start_height
                    || log.get_term(leadership.start_height)? != leadership.term
                {
                    return Ok(());
                }
                let restore_height = find_restore_height(&self.context.history, leadership, &view)?;
                let config = GatewayConfig {
                    restore_height,
                    last_loss: find_last_loss(&self.context, 0)?,
                    creation_time_ms: (self.context.cluster_id.find_creation_time())
                        .map_or(ports.now().unix_ms, zledger_types::get_unix_ms),
                    min_planned_backlog: self.context.settings.min_planned_backlog,
                    genesis: self.context.genesis.clone(),
                    signer: self.context.signer.clone(),
                    settings: self.context.settings.link,
                    disabled_detours: self.context.settings.disabled_detours.clone(),
                    seed: self.seed.wrapping_add(leadership.start_height),
                };
                let store = HistoryStore::new(self.context.clone(), self.loader.clone());
                let now = self.context.read_time(ports.now());
                self.gateway = Some(Gateway::new(config, store, view, now)?);
                self.sampler = RegionSampler::default();
                self.head_schedule = HeadSchedule::default();
                ports.send(WanCommand::Activate(leadership.term));
            }
            (None, _) => {}
        }
        if let Some(gateway) = &mut self.gateway
            && let Some(signer) = self.context.keys.find_in_set(membership.get_current())
        {
            gateway.set_signer(signer);
        }
        Ok(())
    }

    /// Only the leader that proposed a signing point uses its certificate. After a restart of the
    /// whole region, certifying every replayed signing point would keep the new leader from its
    /// links for several times the duration of the log replay (`journal/power-loss.md`).
    fn is_past_term(&self, term: u64) -> bool {
        term < self.context.consensus_actor.get().consensus.term
    }

    fn handle_head(
        &mut self,
        head: Head,
        view: Arc<RegionView>,
        ports: &impl Ports,
    ) -> io::Result<()> {
        self.context.gateway.update(|status| status.executed_head = Some(head.clone().into()));
        let signer = self.context.keys.find_in_set(view.membership.get_signing_set(view.height));
        let (signed, cut) = self.certifier.sign(head, view.clone(), signer.as_deref())?;
        if let Some(signed) = signed
            && let Some(leader) =
                self.context.get_leader().filter(|&leader| leader != self.context.replica())
        {
            ports.send((leader, PeerMessage::SigningPoint(SignatureMessage::Signed(signed))));
        }
        self.handle_view(view, ports)?;
        self.publish_cut(cut, ports);
        Ok(())
    }

    fn handle_signature_message(
        &mut self,
        message: SignatureMessage,
        ports: &impl Ports,
    ) -> io::Result<()> {
        match message {
            SignatureMessage::Signed(signed) => {
                let cut = self.certifier.add_signature(signed)?;
                self.publish_cut(cut, ports);
            }
            SignatureMessage::Detours(detours) => self.announced_detours = detours,
            SignatureMessage::Certified { height, digest, round_trips_ms } => {
                let detours = std::mem::take(&mut self.announced_detours);
                publish_paths(&self.context, &round_trips_ms, detours, ports.now());
                self.certifier.confirm(height, digest)?;
            }
        }
        Ok(())
    }

    fn publish_cut(&mut self, cut: Option<Cut>, ports: &impl Ports) {
        let (Some(cut), Some(gateway)) = (cut, &mut self.gateway) else { return };
        let context = &self.context;
        let head = cut.get_head(context.region()).expect("the certifier adds this region's head");
        let round_trips_ms: Vec<_> =
            context.genesis.region_ids().map(|region| gateway.get_rtt_ms(region)).collect();
        let detours = gateway.list_detours();
        publish_paths(context, &round_trips_ms, detours.clone(), ports.now());
        let (height, digest) = (head.height(), head.compute_hash());
        let message = SignatureMessage::Certified { height, digest, round_trips_ms };
        let membership = context.get_membership();
        for &replica in
            membership.get_current().members.keys().filter(|&&key| key != context.replica())
        {
            if !detours.is_empty() {
                ports.send((
                    replica,
                    PeerMessage::SigningPoint(SignatureMessage::Detours(detours.clone())),
                ));
            }
            ports.send((replica, PeerMessage::SigningPoint(message.clone())));
        }
        if !self.has_pending_members {
            context.gateway.update(|status| status.certified_cut = Some(cut.clone().into()));
            let activity_count = context.activity_count.load(Ordering::Relaxed);
            // A replica cannot request heads before version 4.
            if context.history.get_view().administration.protocol_version < ProtocolVersion::V4
                || self.head_schedule.should_publish(&cut, context.region(), activity_count)
            {
                gateway.handle_head(cut);
            }
        }
    }

    fn handle_wan(&mut self, region: RegionId, input: WanInput, now: Now) {
        let Some(gateway) = &mut self.gateway else { return };
        if matches!(input, WanInput::Connected | WanInput::DetourConnected(_)) {
            self.head_schedule = HeadSchedule::default();
        }
        match input {
            WanInput::Connected => gateway.handle_connected(now, region, None),
            WanInput::DetourConnected(via) => gateway.handle_connected(now, region, Some(via)),
            WanInput::DetourReply(via, round_trip) => {
                gateway.handle_detour_reply(now, region, via, round_trip)
            }
            WanInput::RetiredConnected => gateway.handle_retired_connected(region),
            WanInput::Disconnected => gateway.handle_disconnected(region),
            WanInput::Message(payload) => gateway.handle_message(now, region, payload),
            WanInput::ProbeReply(round_trip) => gateway.handle_probe_reply(now, region, round_trip),
        }
    }
}

/// Publishes the leader's report of its paths to the other regions.
fn publish_paths(
    context: &Context,
    round_trips_ms: &[Option<u32>],
    detours: BTreeMap<RegionId, DetourStatus>,
    now: Now,
) {
    let term = context.consensus_actor.get().consensus.term;
    let timeout_ms = context.get_link_settings(&context.history.get_view()).silence_timeout_ms;
    context.gateway.update(|status| {
        let silences = context.genesis.region_ids().zip(round_trips_ms).map(|(region, rtt_ms)| {
            let mut silence = status.link_silences.get(region.index()).copied().unwrap_or_default();
            let has_path = rtt_ms.is_some() || detours.contains_key(&region);
            silence.record_report(term, has_path, now.monotonic_us, timeout_ms);
            silence
        });
        status.link_silences = silences.collect();
        status.round_trips_ms = round_trips_ms.into();
        status.detours = detours.into();
    });
}

fn submit_cancellations(context: &Context, holds: Vec<NumberedHold>, ports: &impl Ports) {
    tracing::warn!(count = holds.len(), "refunding holds that the lost blocks may have cancelled");
    let requests = Vec::from_iter(holds.into_iter().map(|hold| Request::Cancel(hold.into())));
    let deadline_us = ports.now().monotonic_us + context.settings.get_request_timeout_us();
    for batch in split_into_batches(&requests) {
        let submission = Submission::new(context.history.get_height(), batch.to_vec());
        ports.send(ConsensusInput::Submit { submission, deadline_us, reply: oneshot::channel().0 });
    }
}

fn deliver_routed(context: &Context, from: RegionId, payload: &[u8], ports: &impl Ports) {
    match RoutedMessage::decode(payload) {
        Ok(RoutedMessage::Clock(message)) => {
            if let Some(reply) = RegionSampler::handle_message(context, from, message, ports.now())
            {
                ports.send(GatewayInput::Route(
                    from,
                    PriorityClass::Control,
                    RoutedMessage::Clock(reply),
                ));
            }
        }
        Ok(RoutedMessage::Mirror(payload)) => ports.send(MirrorInput::RegionMessage(from, payload)),
        Ok(RoutedMessage::Call(message)) if message.from.region == from => {
            ports.send(CallInput::Message(message));
        }
        Ok(RoutedMessage::Call(_)) => {
            tracing::warn!(%from, "dropped a call in another region's name")
        }
        Err(error) => tracing::warn!(%from, %error, "dropped a routed message"),
    }
}

impl Actor for GatewayActor {
    type Input = GatewayInput;

    fn handle(&mut self, input: GatewayInput, ports: &impl Ports) -> io::Result<()> {
        match input {
            GatewayInput::Leadership(leadership) => {
                (self.leadership, self.loader) = (leadership, HistoryLoader::default());
                self.packer = Packer::default();
                if self.gateway.take().is_some() {
                    ports.send(WanCommand::Deactivate);
                }
            }
            GatewayInput::HistoryLoaded => {}
            GatewayInput::ProposalsPacked => self.packer.send_finished_inputs(ports),
            GatewayInput::View(view) => self.handle_view(view, ports)?,
            GatewayInput::Head(_, view, term) if self.is_past_term(term) => {
                self.handle_view(view, ports)?;
            }
            GatewayInput::Head(head, view, _) => self.handle_head(*head, view, ports)?,
            GatewayInput::Ping(reply) => _ = reply.send(()),
            GatewayInput::SigningPoint(message) => self.handle_signature_message(message, ports)?,
            GatewayInput::Wan(region, input) => self.handle_wan(region, input, ports.now()),
            GatewayInput::Route(region, priority_class, message) => {
                if let Some(gateway) = &mut self.gateway {
                    let payload = message.encode().into();
                    match message {
                        RoutedMessage::Call(call) if call.contains_transfer() => {
                            gateway.send_confidential(region, priority_class, payload)
                        }
                        _ => gateway.send_routed(region, priority_class, payload),
                    }
                }
            }
        }
        self.context
            .gateway
            .update(|status| status.confirmed_height = self.certifier.confirmed_height());
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let (Some(gateway), Some(leadership)) = (&mut self.gateway, self.leadership) else {
            return Ok(None);
        };
        let now = ports.now();
        if now.monotonic_us >= self.next_tick_us {
            self.next_tick_us = now.monotonic_us + TICK_US;
            gateway.tick(now);
            let is_silent = |peer| gateway.get_rtt_ms(peer).is_none();
            gateway.get_store().update_backlog_cache(now, is_silent)?;
            self.debit_query.poll_calls(&self.context, leadership, ports);
        }
        if let Some(request) = self.sampler.poll_request(&self.context, now) {
            let payload = Bytes::from(RoutedMessage::Clock(request).encode());
            for region in
                self.context.genesis.region_ids().filter(|&region| region != self.context.region())
            {
                gateway.send_routed(region, PriorityClass::Control, payload.clone());
            }
        }
        gateway.set_drain_rate(self.context.consensus_actor.get().pacer_rate);
        let outputs = gateway.poll_output(self.context.read_time(now))?;
        let create_effect = || Some(GatewayInput::HistoryLoaded.into());
        self.loader.start_loads(&self.context.reads, ports, create_effect);
        let verdict = if gateway.has_lost_history() || gateway.is_stopped() {
            HeadVerdict::Contradicted
        } else if gateway.is_head_accepted_by_peers() {
            HeadVerdict::Verified
        } else {
            HeadVerdict::Pending
        };
        let regions = self.context.genesis.region_ids();
        let silent_regions =
            regions.filter(|&it| gateway.is_silent(now, it)).map(|it| it.0).collect();
        self.context.gateway.update(|status| {
            status.silent_regions = Some((leadership, silent_regions));
            status.head_verdict = Some((leadership, verdict));
            status.drain_demand = Some((leadership, gateway.get_drain_demand()));
        });
        // The gateway bounds its work per call, so it may have more.
        let wake_time_us = if outputs.is_empty() { self.next_tick_us } else { now.monotonic_us };
        let mut proposals = Vec::new();
        for output in outputs {
            match output {
                GatewayOutput::Send(region, priority_class, payload) => {
                    ports.send(WanCommand::Send(region, priority_class, payload));
                }
                GatewayOutput::DiscardDeliveries(region) => {
                    proposals.push(Proposal::DiscardDeliveries(region))
                }
                GatewayOutput::CancelHolds(holds) => {
                    submit_cancellations(&self.context, holds, ports)
                }
                GatewayOutput::SetDetour(region, policy) => {
                    ports.send(WanCommand::SetDetour(region, policy))
                }
                GatewayOutput::Propose(command) => proposals.push(Proposal::Command(command)),
                GatewayOutput::Routed { from, payload } => {
                    deliver_routed(&self.context, from, &payload, ports)
                }
            }
        }
        let options = PackingOptions {
            leadership,
            version: self.context.history.get_view().administration.protocol_version,
            min_weight: self.context.settings.min_prefetch_count,
        };
        self.packer.submit_proposals(proposals, options, ports);
        Ok(Some(wake_time_us))
    }
}

#[cfg(test)]
mod tests;
