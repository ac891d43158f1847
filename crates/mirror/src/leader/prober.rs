//! Distinguishes a lost message from one that still waits in a slow link's queue.
//!
//! A timeout cannot, and each needless copy lengthens that queue. A priority class delivers in order, so the
//! reply to a probe shows that the earlier messages on the probe's priority class have arrived or are lost.
//! The same holds for their large replies, which share [`PriorityClass::Background`] with the probe's.
//!
//! A probe is a pull from above every height, which all protocol versions answer without deltas.
//! Its `since_height` contains its priority class and its time.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use crate::message::{Outbox, RegionMessage};

const PROBE_INTERVAL_MS: u64 = 100;
const TIME_BITS: u32 = 60;

/// Both are times at which a probe was sent.
#[derive(Default)]
struct PriorityClassState {
    last_sent_ms: u64,
    last_answered_ms: u64,
}

/// See the module documentation.
#[derive(Default)]
pub struct Prober {
    /// By region and by the bits of `since_height` above [`TIME_BITS`], which are never 0.
    priority_classes: BTreeMap<(RegionId, u64), PriorityClassState>,
}

impl Prober {
    /// Returns whether every message that was sent to `region` on `priority_class` until `sent_at_ms` has
    /// arrived or is lost. Otherwise sends a probe, if one is due.
    pub fn poll_is_drained(
        &mut self,
        now_ms: u64,
        (region, priority_class): (RegionId, PriorityClass),
        sent_at_ms: u64,
        outbox: &mut Outbox,
    ) -> bool {
        let priority_class_bits = priority_class as u64 + 1;
        let state = self.priority_classes.entry((region, priority_class_bits)).or_default();
        let is_drained = state.last_answered_ms > sent_at_ms;
        if !is_drained && now_ms >= state.last_sent_ms + PROBE_INTERVAL_MS {
            state.last_sent_ms = now_ms;
            let since_height = priority_class_bits << TIME_BITS | now_ms;
            let probe = RegionMessage::Pull { origin: region, since_height, max_height: 0 };
            outbox.send_to_region(region, priority_class, probe);
        }
        is_drained
    }

    /// Ignores a reply to anything but a probe.
    pub fn handle_pull_reply(&mut self, from: RegionId, since_height: u64) {
        let sent_at_ms = since_height % (1 << TIME_BITS);
        if let Some(state) = self.priority_classes.get_mut(&(from, since_height >> TIME_BITS))
            && (state.last_answered_ms..=state.last_sent_ms).contains(&sent_at_ms)
        {
            state.last_answered_ms = sent_at_ms;
        }
    }
}
