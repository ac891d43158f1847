//! The exchange of time between the leaders of the regions.

use zledger_types::{Now, ProtocolVersion, RegionId};

use super::{CONFIRMATION_TIMEOUT_US, ClockMessage, RETRY_INTERVAL_US, SAMPLE_INTERVAL_US};
use crate::context::Context;

/// Schedules one leader's requests.
#[derive(Default)]
pub(crate) struct RegionSampler {
    first_request_us: Option<u64>,
    next_request_us: u64,
}

impl RegionSampler {
    /// Returns the request to send to every other region, if one is due.
    pub fn poll_request(&mut self, context: &Context, now: Now) -> Option<ClockMessage> {
        if now.monotonic_us < self.next_request_us {
            return None;
        }
        // Transfers may be waiting for the first samples, while the sessions are still starting.
        let first_request_us = *self.first_request_us.get_or_insert(now.monotonic_us);
        let is_urgent = now.monotonic_us < first_request_us + CONFIRMATION_TIMEOUT_US
            && !context.clock.lock().has_sampled_all_regions(now);
        self.next_request_us =
            now.monotonic_us + if is_urgent { RETRY_INTERVAL_US } else { SAMPLE_INTERVAL_US };
        let version = context.history.get_view().administration.protocol_version;
        (version > ProtocolVersion::V1).then(|| ClockMessage::Request(now.monotonic_ms()))
    }

    /// Returns the reply to send to `from`, if any.
    pub fn handle_message(
        context: &Context,
        from: RegionId,
        message: ClockMessage,
        now: Now,
    ) -> Option<ClockMessage> {
        let mut clock = context.clock.lock();
        match message {
            ClockMessage::Request(requested_at_ms) => clock
                .create_region_reply(context.region(), requested_at_ms, now)
                .map(ClockMessage::Reply),
            ClockMessage::Reply(reply) => {
                clock.handle_region_reply(from, reply, now);
                None
            }
            _ => None,
        }
    }
}
