//! Decides how much log space is zero-filled in advance, and how fast. See `journal/log-store.md`.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use zledger_storage::Preallocator;
use zledger_types::LinkMode;
use zledger_types::view::PeerView;

use crate::context::Context;
use crate::{Actor, Ports};

const IDLE_INTERVAL_US: u64 = 50_000;
const STEP_INTERVAL_US: u64 = 5_000;
/// A delivered hold without a reference, with its share of the outcomes and the framing.
const LOG_BYTES_PER_HOLD: u64 = 36;
/// The drain of about a day at 3,000 transfers/s.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// Added to both counts of a channel, so that a short history implies equal traffic.
const PRIOR_HOLD_COUNT: u64 = 10_000;
/// The rate of filling during a drain, and the least rate otherwise: 1 MB/s.
const BASE_BYTES_PER_US: u64 = 1;
/// One replaces the appended byte, and the others build the reserve as the backlog grows.
const FILLED_BYTES_PER_APPENDED_BYTE: u64 = 3;

/// Prepares log segments ahead of [`LogActor`](super::LogActor).
pub struct Preallocation {
    context: Arc<Context>,
    preallocator: Preallocator,
    budget: FillBudget,
}

impl Preallocation {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        let preallocator = context.history.log.get_preallocator();
        Self { preallocator, context, budget: FillBudget::default() }
    }

    /// Returns whether more work is due now.
    fn run_step(&mut self, now_us: u64) -> io::Result<bool> {
        if !self.context.settings.reserves_log_space {
            return self.preallocator.run_step(0);
        }
        let view = self.context.history.get_view();
        let is_draining =
            view.is_reconciling() || view.is_draining_large_backlog(view.membership.region);
        let totals = Totals {
            time_us: now_us,
            appended_bytes: self.preallocator.get_appended_bytes(),
            zeroed_bytes: self.preallocator.get_zeroed_bytes(),
        };
        if !self.budget.allows_step(totals, is_draining) {
            return self.preallocator.create_next_segment().map(|()| false);
        }
        // A drain uses the reserve without replacing it.
        let has_reserve = !is_draining && !self.context.health.is_low_on_space();
        self.preallocator.run_step(if has_reserve { estimate_drain_bytes(&view.peers) } else { 0 })
    }
}

impl Actor for Preallocation {
    type Input = Infallible;

    fn handle(&mut self, input: Infallible, _ports: &impl Ports) -> io::Result<()> {
        match input {}
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let is_more_due = self.run_step(ports.now().monotonic_us)?;
        let delay_us = if is_more_due { STEP_INTERVAL_US } else { IDLE_INTERVAL_US };
        Ok(Some(ports.now().monotonic_us + delay_us))
    }
}

/// Returns the log space for the drain that follows the current outages. A peer is assumed to buffer
/// as many holds as this region does, or more if it has sent more in the past.
fn estimate_drain_bytes(peers: &[PeerView]) -> u64 {
    let estimate_hold_count = |peer: &PeerView| {
        let [incoming_count, outgoing_count] =
            [peer.decided_count, peer.resolved_count].map(|it| (it + PRIOR_HOLD_COUNT) as f64);
        (peer.sent_count - peer.resolved_count) as f64 * (incoming_count / outgoing_count).max(1.0)
    };
    let autonomous = peers.iter().filter(|peer| peer.link.mode == LinkMode::Autonomous);
    let hold_count: f64 = autonomous.map(estimate_hold_count).sum();
    (hold_count as u64).saturating_mul(LOG_BYTES_PER_HOLD).min(MAX_RESERVE_BYTES)
}

#[derive(Clone, Copy, Default)]
struct Totals {
    time_us: u64,
    appended_bytes: u64,
    zeroed_bytes: u64,
}

/// A token bucket of zero bytes. A drain's appends add no tokens, because on a shared device its
/// syncs are faster in space that is not filled than beside the filling. It also empties the bucket,
/// so that no burst follows it.
#[derive(Default)]
struct FillBudget {
    previous: Option<Totals>,
    available_bytes: i64,
}

impl FillBudget {
    fn allows_step(&mut self, totals: Totals, is_draining: bool) -> bool {
        let previous = self.previous.replace(totals).unwrap_or(totals);
        let (factor, max_bytes) =
            if is_draining { (0, 0) } else { (FILLED_BYTES_PER_APPENDED_BYTE, MAX_RESERVE_BYTES) };
        let added_bytes = (totals.time_us - previous.time_us) * BASE_BYTES_PER_US
            + (totals.appended_bytes - previous.appended_bytes) * factor;
        let spent_bytes = totals.zeroed_bytes - previous.zeroed_bytes;
        self.available_bytes =
            (self.available_bytes + added_bytes as i64 - spent_bytes as i64).min(max_bytes as i64);
        self.available_bytes >= 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the megabytes that are filled in 10 s if a step is always due.
    fn measure_filled_mb(appended_bytes_per_us: u64, is_draining: bool) -> u64 {
        let (mut budget, mut totals) = (FillBudget::default(), Totals::default());
        while totals.time_us < 10_000_000 {
            let is_allowed = budget.allows_step(totals, is_draining);
            let delay_us = if is_allowed { STEP_INTERVAL_US } else { IDLE_INTERVAL_US };
            totals.zeroed_bytes += u64::from(is_allowed) * (256 << 10);
            totals.time_us += delay_us;
            totals.appended_bytes += delay_us * appended_bytes_per_us;
        }
        totals.zeroed_bytes / 1_000_000
    }

    #[test]
    fn filling_follows_appends_except_during_a_drain() {
        assert!((9..=10).contains(&measure_filled_mb(0, false)));
        assert!((305..=310).contains(&measure_filled_mb(10, false)));
        assert!((8..=10).contains(&measure_filled_mb(50, true)));
    }

    #[test]
    fn tokens_accumulate_until_a_drain() {
        let mut budget = FillBudget::default();
        let mut allows_step = |appended_bytes, zeroed_bytes, is_draining| {
            budget
                .allows_step(Totals { time_us: 1 << 40, appended_bytes, zeroed_bytes }, is_draining)
        };
        assert!(allows_step(0, 0, false) && !allows_step(0, 1, false));
        assert!(allows_step(100 << 20, 1, false) && allows_step(100 << 20, 200 << 20, false));
        assert!(allows_step(200 << 20, 200 << 20, true));
        assert!(!allows_step(200 << 20, 201 << 20, false));
    }

    #[test]
    fn reserve_follows_the_backlog_and_the_ratio_of_past_traffic() {
        let estimate_mb = |mode, decided_count, buffered_count: u64| {
            let (resolved_count, sent_count) = (90_000, 90_000 + buffered_count);
            let mut peer =
                PeerView { sent_count, resolved_count, decided_count, ..PeerView::default() };
            peer.link.mode = mode;
            estimate_drain_bytes(&[peer.clone(), peer]) / 1_000_000
        };
        assert_eq!(estimate_mb(LinkMode::Connected, 90_000, 1_000_000), 0);
        assert_eq!(estimate_mb(LinkMode::Autonomous, 0, 1_000_000), 72);
        assert_eq!(estimate_mb(LinkMode::Autonomous, 490_000, 1_000_000), 360);
        assert_eq!(estimate_mb(LinkMode::Autonomous, 90_000, 50_000_000), 1073);
    }
}
