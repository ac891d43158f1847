//! The actor that certifies heads and, on the leader, runs the [`Gateway`] to the other regions.

mod debit_query;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogSource;
use zledger_geo::{Gateway, GatewayConfig, GatewayOutput, GatewayStore};
use zledger_merkle::prove_range;
use zledger_state::Outbox;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    Checkpoint, Cut, EventRangeProof, Hash, Head, Now, PrefixProof, PriorityClass, ProtocolVersion,
    RegionId, RegionView, RequestKey, Stream, Tree,
};

use self::debit_query::DebitQuery;
use crate::calls::CallMessage;
use crate::certifier::{Certifier, SignatureMessage};
use crate::consensus_actor::clock::{ClockMessage, RegionSampler};
use crate::consensus_actor::{HeadVerdict, Leadership};
use crate::context::Context;
use crate::history::HistoryReader;
use crate::restore::find_restore_height;
use crate::settings::TICK_US;
use crate::{Actor, CallInput, ConsensusInput, MirrorInput, PeerMessage, Ports, WanCommand};

/// An input of [`GatewayHost`].
pub enum GatewayInput {
    /// This replica's leadership began or ended.
    Leadership(Option<Leadership>),
    /// A block with commands was executed.
    View(Arc<RegionView>),
    /// A sealed block, which a leader proposed in this term, was executed.
    Head(Box<Head>, Arc<RegionView>, u64),
    /// A message from another replica of the region.
    SigningPoint(SignatureMessage),
    /// An event of the session with the region.
    Wan(RegionId, WanInput),
    /// Sends a message to the region's leader, by any route. It may be lost.
    Route(RegionId, PriorityClass, RoutedMessage),
    /// Asks for a reply, which shows that the actor is not stalled.
    Ping(oneshot::Sender<()>),
}

/// An event of the transport between regions.
#[derive(Clone, Debug)]
pub enum WanInput {
    /// A new session began. Messages of earlier ones may have been lost.
    Connected,
    /// The same, with a replica that its region has removed.
    RetiredConnected,
    /// The session ended.
    Disconnected,
    /// A message arrived.
    Message(Bytes),
    /// A probe was answered after this round trip.
    ProbeReply(Duration),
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

#[derive(Clone)]
struct HistoryStore(Arc<Context>);

impl GatewayStore for HistoryStore {
    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.0.history.files.read_channel_batch(peer, stream, index)
    }

    fn prove_channel_batches(
        &self,
        peer: RegionId,
        stream: Stream,
        range: Range<u64>,
        size: u64,
    ) -> io::Result<Vec<Hash>> {
        prove_range(&self.0.history.files.get_stream(peer, stream).tree, range, size)
    }

    fn prove_prefix(&self, tree: Tree, old_size: u64, new_size: u64) -> io::Result<PrefixProof> {
        let files = &self.0.history.files;
        let source = match tree {
            Tree::Blocks => &files.blocks.tree,
            Tree::Checkpoints => &files.checkpoints.tree,
            Tree::Stream(peer, stream) => &files.get_stream(peer, stream).tree,
        };
        PrefixProof::create(source, old_size, new_size)
    }

    fn read_checkpoint(&self, number: u64) -> io::Result<Checkpoint> {
        self.0.history.read_checkpoint(number)
    }

    fn prove_decisions(
        &self,
        source: RegionId,
        key: RequestKey,
        next_keys: &[RequestKey],
        height: u64,
    ) -> io::Result<Option<EventRangeProof>> {
        HistoryReader::new(&self.0.history).prove_decisions(source, key, next_keys, height)
    }
}

/// The actor that faces the other regions.
pub struct GatewayActor {
    context: Arc<Context>,
    certifier: Certifier,
    leadership: Option<Leadership>,
    /// Created at the first view that includes every block from before `leadership`.
    gateway: Option<Gateway<HistoryStore>>,
    /// While set, no other party could verify a new head, so none is published.
    has_pending_members: bool,
    sampler: RegionSampler,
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
            has_pending_members: false,
            sampler: RegionSampler::default(),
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
                let config = GatewayConfig {
                    restore_height: find_restore_height(log, leadership, &view)?,
                    genesis: self.context.genesis.clone(),
                    signer: self.context.signer.clone(),
                    settings: self.context.settings.link,
                    seed: self.seed.wrapping_add(leadership.start_height),
                };
                let store = HistoryStore(self.context.clone());
                let now = self.context.read_time(ports.now());
                self.gateway = Some(Gateway::new(config, store, view, now)?);
                self.sampler = RegionSampler::default();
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

    /// Only the leader that proposed a seal uses its certificate. After a restart of the whole
    /// region, certifying every replayed seal would keep the new leader from its links for several
    /// times the duration of the replay (`journal/power-loss.md`).
    fn is_past_term(&self, term: u64) -> bool {
        term < self.context.consensus_status.lock().term
    }

    fn handle_head(
        &mut self,
        head: Head,
        view: Arc<RegionView>,
        ports: &impl Ports,
    ) -> io::Result<()> {
        *self.context.executed_head.lock() = Some(head.clone());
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
            SignatureMessage::Certified { height, digest, round_trips_ms } => {
                *self.context.round_trips_ms.lock() = round_trips_ms;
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
        context.round_trips_ms.lock().clone_from(&round_trips_ms);
        let (height, digest) = (head.height(), head.compute_hash());
        let message = SignatureMessage::Certified { height, digest, round_trips_ms };
        let membership = context.get_membership();
        for &replica in
            membership.get_current().members.keys().filter(|&&it| it != context.replica())
        {
            ports.send((replica, PeerMessage::SigningPoint(message.clone())));
        }
        if !self.has_pending_members {
            context.certified_head.lock().clone_from(&cut.0[context.region().index()]);
            gateway.handle_head(cut);
        }
    }

    fn handle_wan(&mut self, region: RegionId, input: WanInput, now: Now) {
        let Some(gateway) = &mut self.gateway else { return };
        match input {
            WanInput::Connected => gateway.handle_connected(now, region),
            WanInput::RetiredConnected => gateway.handle_retired_connected(region),
            WanInput::Disconnected => gateway.handle_disconnected(region),
            WanInput::Message(payload) => gateway.handle_message(now, region, payload),
            WanInput::ProbeReply(round_trip) => gateway.handle_probe_reply(now, region, round_trip),
        }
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
                self.leadership = leadership;
                if self.gateway.take().is_some() {
                    ports.send(WanCommand::Deactivate);
                }
            }
            GatewayInput::View(view) => self.handle_view(view, ports)?,
            GatewayInput::Head(_, view, term) if self.is_past_term(term) => {
                self.handle_view(view, ports)?;
            }
            GatewayInput::Head(head, view, _) => self.handle_head(*head, view, ports)?,
            GatewayInput::Ping(reply) => _ = reply.send(()),
            GatewayInput::SigningPoint(message) => self.handle_signature_message(message, ports)?,
            GatewayInput::Wan(region, input) => self.handle_wan(region, input, ports.now()),
            GatewayInput::Route(region, lane, message) => {
                if let Some(gateway) = &mut self.gateway {
                    gateway.send_routed(region, lane, message.encode().into());
                }
            }
        }
        self.context.confirmed_height.store(self.certifier.confirmed_height(), Ordering::Relaxed);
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
            self.debit_query.poll_calls(&self.context, leadership, ports);
        }
        if let Some(request) = self.sampler.poll_request(&self.context, now) {
            let payload = Bytes::from(RoutedMessage::Clock(request).encode());
            for region in
                self.context.genesis.region_ids().filter(|&it| it != self.context.region())
            {
                gateway.send_routed(region, PriorityClass::Control, payload.clone());
            }
        }
        let outputs = gateway.poll_output(self.context.read_time(now))?;
        let verdict = if gateway.has_lost_history() || gateway.is_stopped() {
            HeadVerdict::Contradicted
        } else if gateway.is_head_accepted_by_peers() {
            HeadVerdict::Verified
        } else {
            HeadVerdict::Pending
        };
        *self.context.head_verdict.lock() = Some((leadership, verdict));
        *self.context.arrival_count.lock() = Some((leadership, gateway.count_arrivals()));
        // The gateway bounds its work per call, so it may have more.
        let wake_time_us = if outputs.is_empty() { self.next_tick_us } else { now.monotonic_us };
        for output in outputs {
            match output {
                GatewayOutput::Send(region, lane, payload) => {
                    ports.send(WanCommand::Send(region, lane, payload));
                }
                GatewayOutput::Propose(command) => {
                    ports.send(ConsensusInput::Propose(leadership, command))
                }
                GatewayOutput::Routed { from, payload } => {
                    deliver_routed(&self.context, from, &payload, ports)
                }
            }
        }
        Ok(Some(wake_time_us))
    }
}

#[cfg(test)]
mod tests;
