//! The link to one other region: its sessions, statuses, streams and mode.
//!
//! The receiver drives each session. It sends a status, and the sender sends no head or range
//! until the first one arrives, so every session resumes at the receiver's cursors.

use std::io;
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    CertifiedHead, Control, Cut, LinkSettings, LinkState, Now, PriorityClass, ProtocolVersion,
    RegionId, Stream, get_unix_ms,
};

use crate::arrivals::ArrivalCounter;
use crate::contact::ContactTracker;
use crate::detour::DetourMonitor;
use crate::expiry::Expirer;
use crate::flush::FlushExtent;
use crate::heads::{HeadReceiver, HeadSender, LinkLoad};
use crate::lag::LagDetector;
use crate::link::LinkMonitor;
use crate::lost_cancellations::LostCancellations;
use crate::message::{Advertisement, ChannelBatchRange, Epoch, Message, Report, Status};
use crate::narrow_link::NarrowLinkMonitor;
use crate::output::Outputs;
use crate::restart_limiter::RestartLimiter;
use crate::stream::{StreamReceiver, StreamSender};
use crate::throttle::DrainThrottle;
use crate::{GatewayOutput, GatewayStore};

/// The interval between statuses while the report does not change.
const MAX_STATUS_INTERVAL_MS: u64 = 250;
/// The interval while it does. Statuses are not on the path of a transfer.
const MIN_STATUS_INTERVAL_MS: u64 = 20;
/// The same while the link lags. The window of holds lasts longer than this at 1 Gbit/s.
const LAGGING_STATUS_INTERVAL_MS: u64 = 60;
/// A link lags by two round trips, which allow for one retransmission, and this.
const LAG_MARGIN_MS: u64 = 250;
/// Each such loss of probes delays a head that follows large messages by up to one round trip.
const LOSS_PERCENT_PER_ROUND_TRIP: u64 = 6;
/// An overloaded link loses probes too, so a longer delay counts as a queue at any loss.
const MAX_RETRANSMISSION_MS: u64 = 1500;

/// How long an answer on [`PriorityClass::Control`] takes.
pub(crate) struct LinkDelay {
    /// The round trip of probes.
    pub rtt_ms: u64,
    /// How much longer the acknowledgement of a head takes.
    pub queue_ms: u64,
    /// The percentage of recent probes that got no reply.
    pub loss_percent: u64,
}

impl LinkDelay {
    /// Returns the part of `queue_ms` that retransmissions do not explain.
    pub fn exclude_loss_ms(&self) -> u64 {
        let retransmission_ms = self.rtt_ms * self.loss_percent / LOSS_PERCENT_PER_ROUND_TRIP;
        self.queue_ms.saturating_sub(retransmission_ms.min(MAX_RETRANSMISSION_MS))
    }
}

pub(crate) struct Peer {
    region: RegionId,
    id: RegionId,
    incarnation: u64,
    /// The number of the last status sent.
    status_number: u64,
    pub link: LinkMonitor,
    pub detour: DetourMonitor,
    narrow_link: NarrowLinkMonitor,
    pub arrivals: ArrivalCounter,
    holds: StreamReceiver,
    outcomes: StreamReceiver,
    throttle: DrainThrottle,
    flush_extent: FlushExtent,
    expirer: Expirer,
    /// Present until no unsent hold is left from before the region's last loss of blocks.
    pub lost_cancellations: Option<LostCancellations>,
    /// The last state of the link that was committed or proposed.
    proposed_link: LinkState,
    pub contact: ContactTracker,
    is_confirmation_proposed: bool,
    session: Option<Session>,
}

#[derive(Default)]
struct Session {
    /// The last report sent, and its time.
    last_report: Option<(Report, u64)>,
    /// Present once the peer's first status has arrived.
    senders: Option<Senders>,
    restarts: RestartLimiter,
    /// For outgoing holds, incoming holds and outgoing heads.
    lag_detectors: [LagDetector; 3],
    is_lagging: bool,
    /// Whether the peer is a removed replica, which only gets statuses.
    is_retired: bool,
}

struct Senders {
    /// The incarnation and number of the last status received.
    status_id: (u64, u64),
    /// The epochs of its heads, holds and outcomes.
    epochs: [Epoch; 3],
    heads: HeadSender,
    holds: StreamSender,
    outcomes: StreamSender,
}

impl Peer {
    pub fn new(
        (region, id): (RegionId, RegionId),
        incarnation: u64,
        (settings, min_planned_backlog): (LinkSettings, u64),
        view: &RegionView,
        now: Now,
    ) -> Self {
        let create_receiver = |stream| {
            StreamReceiver::new(
                (region, id),
                stream,
                view,
                incarnation as Epoch,
                min_planned_backlog,
            )
        };
        let state = view.peers[id.index()].link;
        Self {
            region,
            id,
            incarnation,
            status_number: 0,
            link: LinkMonitor::new(settings, state, now),
            detour: DetourMonitor::new(
                state.is_flushing_continuously().then(|| now.monotonic_ms()),
            ),
            narrow_link: NarrowLinkMonitor::default(),
            arrivals: ArrivalCounter::default(),
            holds: create_receiver(Stream::Holds),
            outcomes: create_receiver(Stream::Outcomes),
            throttle: DrainThrottle::new(
                view.administration.get_drain_idle_ms(id, view.peers[id.index()].decided_count),
            ),
            flush_extent: FlushExtent::default(),
            expirer: Expirer::default(),
            lost_cancellations: None,
            proposed_link: state,
            contact: ContactTracker::new(now),
            is_confirmation_proposed: false,
            session: None,
        }
    }

    /// Starts again from the cursors in `view`, which has approved a new epoch of the peer. The
    /// replicas of that epoch open a new session.
    pub fn start_epoch(&mut self, view: &RegionView) {
        let ends = (self.region, self.id);
        for (receiver, stream) in
            [(&mut self.holds, Stream::Holds), (&mut self.outcomes, Stream::Outcomes)]
        {
            *receiver = StreamReceiver::new(
                ends,
                stream,
                view,
                receiver.get_cursor().epoch.wrapping_add(1),
                receiver.min_planned_backlog,
            );
        }
        self.close_session();
    }

    /// `via` is the relay, if the session takes a detour.
    pub fn open_session(&mut self, now: Now, via: Option<RegionId>) {
        self.session = Some(Session::default());
        self.holds.open_session();
        self.outcomes.open_session();
        self.detour.set_session(via);
        self.narrow_link.close_session();
        if via.is_none() {
            self.link.handle_connected(now);
        }
    }

    /// The statuses make a rolled-back region send its heads. The link stays silent.
    pub fn open_retired_session(&mut self) {
        self.session = Some(Session { is_retired: true, ..Session::default() });
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn has_retired_session(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_retired)
    }

    /// Returns `None` unless the link works.
    pub fn get_delay(&self, now: Now) -> Option<LinkDelay> {
        let senders = self.session.as_ref()?.senders.as_ref();
        let latency_ms = senders.map_or(0, |it| it.heads.window.get_latency_ms(now.monotonic_ms()));
        let rtt_ms = self.link.get_rtt_ms()?;
        let loss_percent = self.link.compute_loss_percent();
        Some(LinkDelay { rtt_ms, queue_ms: latency_ms.saturating_sub(rtt_ms), loss_percent })
    }

    pub fn close_session(&mut self) {
        self.session = None;
        self.detour.set_session(None);
        self.narrow_link.close_session();
    }

    /// Returns the round trip of the path that the session takes, or 0 if it is unknown.
    fn get_session_rtt_ms(&self) -> u64 {
        match self.detour.get_status() {
            Some(detour) => detour.rtt_ms.unwrap_or(0).into(),
            None => self.link.get_rtt_ms().unwrap_or(0),
        }
    }

    /// Tells the transport which detour to have, and the link monitor what that can carry.
    pub fn poll_detour(
        &mut self,
        now: Now,
        view: &RegionView,
        is_allowed: bool,
        outputs: &mut Outputs,
    ) {
        let direct = self.link.get_direct_condition(now, &view.peers[self.id.index()]);
        let (direct, settings) =
            (self.narrow_link.adjust_condition(direct), self.link.get_settings());
        if let Some(policy) =
            self.detour.poll_policy(now.monotonic_ms(), settings, is_allowed, direct)
        {
            outputs.push(GatewayOutput::SetDetour(self.id, policy));
        }
        self.link.set_detour(self.detour.get_condition());
    }

    /// Returns the status's advertisement, unless the status is outdated. A restart that comes too
    /// soon is ignored, and a later status repeats it.
    pub fn handle_status(&mut self, now: Now, status: Status) -> Option<Advertisement> {
        let Status { incarnation, number, report } = status;
        let (rtt_ms, is_detour) = (self.get_session_rtt_ms(), self.detour.get_status().is_some());
        let Session { senders, restarts, .. } = self.session.as_mut()?;
        let epochs = [report.heads.epoch, report.holds.epoch, report.outcomes.epoch];
        let current = senders.as_mut().filter(|senders| senders.status_id.0 == incarnation);
        if current.as_ref().is_some_and(|senders| number <= senders.status_id.1) {
            return None;
        }
        let is_restart = current.as_ref().is_none_or(|senders| senders.epochs != epochs);
        match current {
            _ if is_restart && !restarts.try_acquire(now.monotonic_ms()) => {}
            Some(senders) => {
                (senders.status_id.1, senders.epochs) = (number, epochs);
                senders.heads.handle_cursor(&report.heads);
                senders.outcomes.handle_cursor(now, report.outcomes);
                let progress = senders.holds.handle_cursor(now, report.holds);
                if let Some(bytes_per_second) =
                    self.narrow_link.handle_status(now.monotonic_ms(), progress, rtt_ms, is_detour)
                {
                    tracing::warn!(peer = %self.id, bytes_per_second, "the direct link is narrow");
                }
            }
            None => {
                *senders = Some(Senders {
                    status_id: (incarnation, number),
                    epochs,
                    heads: HeadSender::new(self.region, self.id, &report.heads),
                    holds: StreamSender::new(self.id, Stream::Holds, report.holds),
                    outcomes: StreamSender::new(self.id, Stream::Outcomes, report.outcomes),
                });
            }
        }
        Some(report.routes)
    }

    pub fn handle_verified_head(&mut self, certified: &Arc<CertifiedHead>) {
        self.arrivals.handle_head(&certified.head, self.region);
        self.holds.handle_verified_head(certified);
        self.outcomes.handle_verified_head(certified);
    }

    pub fn handle_range(&mut self, range: ChannelBatchRange) {
        match range.stream {
            Stream::Holds => self.holds.handle_range(range),
            Stream::Outcomes => self.outcomes.handle_range(range),
        }
    }

    /// Proposes the link's new state and the channel batches that are ready.
    pub fn poll_commands(
        &mut self,
        now: Now,
        view: &RegionView,
        cut: &Cut,
        store: &impl GatewayStore,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        if let Some(settings) = view.administration.link {
            self.link.set_settings(settings);
        }
        if view.administration.protocol_version >= ProtocolVersion::V4 {
            self.link.enable_send_window();
        }
        let own_head = cut.get_head(self.region);
        // Before protocol version 4, clocks that step back must not revive a limit.
        let time_ms = own_head.map_or(0, |head| get_unix_ms(head.time_ms)).max(now.unix_ms);
        let drain_limit = view.administration.get_drain_limit(self.id, time_ms);
        let (region_view, view) = (view, &view.peers[self.id.index()]);
        let cancellations = &region_view.channels[self.id.index()].cancellations;
        // The leader's first head follows the epoch's first block.
        if let Some(refunds) = self.lost_cancellations.as_mut().filter(|_| own_head.is_some())
            && refunds.poll_cancellations(now, self.id, cancellations, store, outputs)?
        {
            self.lost_cancellations = None;
        }
        let changed_state = self.link.poll_state(now, view);
        let state = match self.lost_cancellations {
            Some(_) => changed_state.map(|it| it.with_send_limit(cancellations.sendable_count)),
            None => Some(self.link.state()),
        };
        if let Some(state) = state.filter(|state| *state != self.proposed_link) {
            self.proposed_link = state;
            tracing::info!(peer = %self.id, ?state, "link state changed");
            outputs.propose_control(Control::SetLinkState(self.id, state));
        }
        self.flush_extent.handle_state(self.link.state(), region_view, self.id);
        // The state machine ignores an outcome of a hold that is not in the tree.
        let sealed_count = own_head.map_or(0, |head| head.channels[self.id.index()].sent_count);
        let sendable_count = sealed_count.min(cancellations.sendable_count);
        self.outcomes.poll_deliveries(now, region_view, sendable_count, store, heads, outputs)?;
        // The next signing points add the holds of a link that sends to the tree, and the peer
        // decides them.
        if view.link.get_send_limit().is_some() {
            self.expirer.poll_commands(now, self.id, cancellations, store, outputs)?;
        }
        let max_sequence = self.throttle.poll_max_sequence(now, drain_limit, view.decided_count);
        self.holds.poll_deliveries(now, region_view, max_sequence, store, heads, outputs)
    }

    /// Lets a restored region cancel holds again. The peer must have accepted this gateway's heads.
    pub fn poll_confirmation(&mut self, view: &RegionView, outputs: &mut Outputs) {
        if view.channels[self.id.index()].cancellations.needs_confirmation
            && !std::mem::replace(&mut self.is_confirmation_proposed, true)
        {
            outputs.propose_control(Control::SetHeadConfirmed(self.id, true));
        }
    }

    /// Sends this region's head in `cut`.
    pub fn poll_heads(
        &mut self,
        now: Now,
        cut: &Cut,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let rtt_ms = self.get_session_rtt_ms();
        let max_lag_ms = 2 * rtt_ms + LAG_MARGIN_MS;
        let Some(Session { senders: Some(senders), lag_detectors, is_lagging, .. }) =
            &mut self.session
        else {
            return Ok(());
        };
        let summary = cut.get_head(self.region).map(|head| &head.channels[self.id.index()]);
        let outgoing =
            summary.map_or((0, 0), |summary| (summary.sent_count, summary.resolved_count));
        let progress = [outgoing, self.holds.get_progress(), senders.heads.get_progress()];
        *is_lagging = false;
        for (detector, counts) in lag_detectors.iter_mut().zip(progress) {
            *is_lagging |= detector.poll_is_lagging(now.monotonic_ms(), counts, max_lag_ms);
        }
        let can_send_holds =
            self.link.state().get_send_limit().is_none_or(|limit| limit > outgoing.1)
                && !senders.holds.is_backlogged();
        let load = LinkLoad { can_send_holds, is_lagging: *is_lagging, rtt_ms };
        senders.heads.poll_messages(now, cut, load, store, outputs)
    }

    /// Sends the channel batches that the last head sent covers.
    pub fn poll_ranges(
        &mut self,
        now: Now,
        max_holds_per_second: u64,
        view: &RegionView,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let rtt_ms = self.get_session_rtt_ms();
        let Some(Session { senders: Some(senders), .. }) = &mut self.session else { return Ok(()) };
        let Some(head) = senders.heads.get_shared_head() else { return Ok(()) };
        let summary = &head.channels[self.id.index()];
        let outcome_count = summary.outcomes.size;
        let masks = &view.channels[self.id.index()].cancellations.masks;
        senders.outcomes.poll_ranges(
            now,
            (outcome_count, outcome_count),
            masks,
            (rtt_ms, u64::MAX),
            store,
            outputs,
        )?;
        let end_index = self.flush_extent.poll_end_index(head, self.id);
        senders.holds.poll_ranges(
            now,
            (end_index, summary.holds.size),
            masks,
            (rtt_ms, max_holds_per_second),
            store,
            outputs,
        )
    }

    /// Returns the session's sender of holds.
    pub fn get_hold_sender(&self) -> Option<&StreamSender> {
        Some(&self.session.as_ref()?.senders.as_ref()?.holds)
    }

    /// Sends a status if one is due.
    pub fn poll_status(
        &mut self,
        now: Now,
        heads: &HeadReceiver,
        create_advertisement: impl FnOnce() -> Advertisement,
        outputs: &mut Outputs,
    ) {
        let Some(Session { last_report, is_lagging, .. }) = &mut self.session else { return };
        let age_ms = last_report.as_ref().map_or(u64::MAX, |(_, time)| now.monotonic_ms() - time);
        if age_ms < if *is_lagging { LAGGING_STATUS_INTERVAL_MS } else { MIN_STATUS_INTERVAL_MS } {
            return;
        }
        let report = Report {
            heads: heads.get_cursor(self.id),
            holds: self.holds.get_cursor(),
            outcomes: self.outcomes.get_cursor(),
            routes: create_advertisement(),
        };
        let is_changed = last_report.as_ref().is_none_or(|(last, _)| *last != report);
        if is_changed || age_ms >= MAX_STATUS_INTERVAL_MS {
            *last_report = Some((report.clone(), now.monotonic_ms()));
            self.status_number += 1;
            let status =
                Status { incarnation: self.incarnation, number: self.status_number, report };
            outputs.send(self.id, PriorityClass::Control, &Message::Status(status));
        }
    }
}
