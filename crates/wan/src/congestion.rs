//! Rate-based congestion control for provisioned links.
//!
//! A loss-based controller carries under 1 Mbit/s at a round trip of 250 ms and 1% loss. This one
//! starts at the configured rate and ignores moderate loss. [`RateEstimator`] chooses the rate, and
//! this module converts it into the only thing that quinn accepts, a window.

mod estimator;
mod round;

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use crate::endpoint::{KEEP_ALIVE_INTERVAL, MAX_DATAGRAM_BYTES};
use estimator::RateEstimator;
use round::RoundRecorder;

const PACKET_BYTES: u64 = MAX_DATAGRAM_BYTES as u64;
const MIN_WINDOW: u64 = 16 * PACKET_BYTES;
/// The share of the configured rate that is left after IP and UDP headers.
const PAYLOAD_SHARE: f64 = 0.98;
/// quinn derives its pace from the window, in bursts of 2 ms, and millisecond timers make each
/// burst late. Until the real window is full, this multiple of it is reported to compensate.
const PACING_GAIN: f64 = 1.2;

pub(crate) struct RateControllerFactory {
    pub bandwidth_mbit: u32,
}

impl ControllerFactory for RateControllerFactory {
    fn build(self: Arc<Self>, now: Instant, _current_mtu: u16) -> Box<dyn Controller> {
        let bytes_per_second = f64::from(self.bandwidth_mbit) * 125_000.0 * PAYLOAD_SHARE;
        Box::new(RateController {
            estimator: RateEstimator::new(bytes_per_second),
            recorder: RoundRecorder::new(now),
            in_flight: 0,
            last_sent: now,
        })
    }
}

#[derive(Clone)]
struct RateController {
    estimator: RateEstimator,
    recorder: RoundRecorder,
    /// Exact after each acknowledgement, and an overestimate in between.
    in_flight: u64,
    last_sent: Instant,
}

impl Controller for RateController {
    fn on_sent(&mut self, now: Instant, bytes: u64, _last_packet_number: u64) {
        self.in_flight += bytes;
        self.last_sent = now;
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_app_limited: bool,
        _: &RttEstimator,
    ) {
        self.estimator.record_rtt(now - sent);
        if let Some(round) = self.recorder.record_acknowledgement(now, sent, bytes, is_app_limited)
        {
            self.estimator.record_round(&round);
        }
    }

    fn on_end_acks(&mut self, _now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight = in_flight;
    }

    fn on_congestion_event(&mut self, now: Instant, _sent: Instant, _: bool, lost_bytes: u64) {
        self.in_flight = self.in_flight.saturating_sub(lost_bytes);
        self.recorder.record_loss(now, lost_bytes);
    }

    fn on_mtu_update(&mut self, _new_mtu: u16) {}

    fn window(&self) -> u64 {
        let limit = (self.estimator.get_window() as u64).max(MIN_WINDOW);
        let keep_alive_window = self.in_flight + 3 * PACKET_BYTES;
        // If an outage loses a whole window, quinn waits for a timeout that backs off to seconds.
        // Letting keep-alives exceed the window detects the end of the outage at once.
        if keep_alive_window > limit && self.last_sent.elapsed() >= KEEP_ALIVE_INTERVAL / 2 {
            return keep_alive_window;
        }
        if keep_alive_window < limit { (limit as f64 * PACING_GAIN) as u64 } else { limit }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        MIN_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
