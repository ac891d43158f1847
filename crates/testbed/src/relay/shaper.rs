//! The model of one direction of a link: which datagrams survive, and when they arrive.

use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{DirectionStatistics, LinkConditions};

const MTU: usize = 1500;
/// IPv4 and UDP headers.
const HEADER_BYTES: usize = 28;
/// The bottleneck queue holds this much transmission time.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Bounds the memory of a direction whose bandwidth is unlimited.
const MAX_IN_FLIGHT_BYTES: usize = 256 << 20;

/// Datagrams stored back to back. All but the last are exactly `stride` bytes long.
#[derive(Debug)]
pub(super) struct Batch {
    pub bytes: Vec<u8>,
    pub stride: usize,
}

impl Batch {
    fn count_datagrams(&self) -> u64 {
        self.bytes.len().div_ceil(self.stride) as u64
    }
}

#[derive(Debug)]
pub(super) struct Shaper {
    pub conditions: LinkConditions,
    pub is_cut: bool,
    pub statistics: DirectionStatistics,
    rng: Xoshiro256PlusPlus,
    was_previous_lost: bool,
    /// When the bottleneck finishes transmitting everything admitted so far.
    busy_until: Instant,
    /// Arrival times never decrease, which prevents reordering.
    last_arrival: Instant,
    in_flight_bytes: usize,
}

impl Shaper {
    pub fn new(source_region: u8, destination_region: u8, seed: u64) -> Self {
        let direction = u64::from(u16::from_be_bytes([source_region, destination_region]));
        let now = Instant::now();
        Self {
            conditions: LinkConditions::default(),
            is_cut: false,
            statistics: DirectionStatistics {
                source_region,
                destination_region,
                ..Default::default()
            },
            rng: Xoshiro256PlusPlus::seed_from_u64(seed ^ (direction << 48)),
            was_previous_lost: false,
            busy_until: now,
            last_arrival: now,
            in_flight_bytes: 0,
        }
    }

    /// Returns the surviving datagrams of `bytes` and their arrival time. The caller must pass the
    /// batch to [`Self::record_outcome`] later.
    pub fn admit(&mut self, now: Instant, bytes: &[u8], stride: usize) -> Option<(Instant, Batch)> {
        let mut survivors = Vec::with_capacity(bytes.len());
        for datagram in bytes.chunks(stride) {
            if self.admit_datagram(now, datagram.len()) {
                survivors.extend_from_slice(datagram);
            } else {
                self.statistics.dropped_datagrams += 1;
                self.statistics.dropped_bytes += datagram.len() as u64;
            }
        }
        if survivors.is_empty() {
            return None;
        }
        let jitter_ms = self.conditions.jitter_ms * self.rng.random::<f64>();
        let delay = Duration::from_secs_f64((self.conditions.rtt_ms + jitter_ms) / 2e3);
        self.last_arrival = self.last_arrival.max(self.busy_until + delay);
        Some((self.last_arrival, Batch { bytes: survivors, stride }))
    }

    /// Records that an admitted batch has left the link.
    pub fn record_outcome(&mut self, batch: &Batch, was_forwarded: bool) {
        self.in_flight_bytes -= batch.bytes.len();
        if was_forwarded {
            self.statistics.forwarded_datagrams += batch.count_datagrams();
            self.statistics.forwarded_bytes += batch.bytes.len() as u64;
        } else {
            self.statistics.dropped_datagrams += batch.count_datagrams();
            self.statistics.dropped_bytes += batch.bytes.len() as u64;
        }
    }

    fn admit_datagram(&mut self, now: Instant, length: usize) -> bool {
        let packet_length = length + HEADER_BYTES;
        if self.is_cut || packet_length > MTU || self.draw_loss() {
            return false;
        }
        if self.busy_until > now + MAX_QUEUE_DELAY || self.in_flight_bytes > MAX_IN_FLIGHT_BYTES {
            self.statistics.overflow_datagrams += 1;
            return false;
        }
        self.busy_until = self.busy_until.max(now);
        if self.conditions.bandwidth_mbit > 0.0 {
            let nanoseconds = packet_length as f64 * 8e3 / self.conditions.bandwidth_mbit;
            self.busy_until += Duration::from_nanos(nanoseconds as u64);
        }
        self.in_flight_bytes += length;
        true
    }

    /// Steps a two-state Gilbert model whose stationary loss rate is `loss_percent`.
    fn draw_loss(&mut self) -> bool {
        let loss_rate = self.conditions.loss_percent / 100.0;
        let burst_length = self.conditions.loss_burst_length;
        // Independent losses already have a mean burst length of 1 / (1 - loss_rate).
        let probability = if loss_rate == 0.0 || burst_length * (1.0 - loss_rate) <= 1.0 {
            loss_rate
        } else if self.was_previous_lost {
            1.0 - 1.0 / burst_length
        } else {
            loss_rate / (burst_length * (1.0 - loss_rate))
        };
        self.was_previous_lost = self.rng.random::<f64>() < probability;
        self.was_previous_lost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_shaper(conditions: LinkConditions) -> Shaper {
        Shaper { conditions, ..Shaper::new(0, 1, 7) }
    }

    #[test]
    fn loss_has_the_configured_rate_and_burst_length() {
        for (loss_burst_length, expected_length) in [(0.0, 1.0 / 0.95), (8.0, 8.0)] {
            let conditions =
                LinkConditions { loss_percent: 5.0, loss_burst_length, ..Default::default() };
            let mut shaper = create_shaper(conditions);
            let losses: Vec<bool> = (0..1_000_000).map(|_| shaper.draw_loss()).collect();
            let loss_count = losses.iter().filter(|is_lost| **is_lost).count() as f64;
            let burst_count = losses.windows(2).filter(|pair| pair == &[false, true]).count();
            assert!((loss_count / 50_000.0 - 1.0).abs() < 0.05, "{loss_count}");
            assert!((loss_count / burst_count as f64 / expected_length - 1.0).abs() < 0.05);
        }
    }

    #[test]
    fn loss_applies_to_each_datagram_of_a_batch() {
        let mut shaper = create_shaper(LinkConditions { loss_percent: 50.0, ..Default::default() });
        let bytes: Vec<u8> = (0..64).flat_map(|index| [index; 100]).collect();
        let (_, batch) = shaper.admit(Instant::now(), &bytes, 100).unwrap();
        assert!((16..48).contains(&batch.count_datagrams()));
        assert_eq!(batch.count_datagrams() + shaper.statistics.dropped_datagrams, 64);
        assert!(batch.bytes.is_sorted());
        assert!(batch.bytes.chunks(100).all(|datagram| datagram == [datagram[0]; 100]));
    }

    #[test]
    fn bandwidth_spaces_arrivals_and_bounds_the_queue() {
        let mut shaper =
            create_shaper(LinkConditions { bandwidth_mbit: 12.0, ..Default::default() });
        let now = Instant::now();
        let arrivals: Vec<_> =
            (0..200).filter_map(|_| Some(shaper.admit(now, &[0; 1472], 1472)?.0 - now)).collect();
        assert_eq!(arrivals, (1..=101).map(Duration::from_millis).collect::<Vec<_>>());
        assert_eq!(shaper.statistics.overflow_datagrams, 99);
    }

    #[test]
    fn jitter_is_bounded_and_never_reorders() {
        let mut shaper =
            create_shaper(LinkConditions { rtt_ms: 100.0, jitter_ms: 20.0, ..Default::default() });
        let start = Instant::now();
        let mut arrivals = Vec::new();
        for now in (0..1000).map(|index| start + Duration::from_millis(index)) {
            let (arrival, _) = shaper.admit(now, &[0], 1).unwrap();
            assert!((50..60).contains(&(arrival - now).as_millis()));
            arrivals.push(arrival);
        }
        assert!(arrivals.is_sorted());
    }

    #[test]
    fn datagram_above_the_mtu_is_dropped() {
        let mut shaper = create_shaper(LinkConditions::default());
        assert!(shaper.admit(Instant::now(), &[0; 1473], 1473).is_none());
    }
}
