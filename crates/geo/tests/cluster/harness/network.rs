//! Links, sessions and probes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::Random;

const PROBE_INTERVAL_MS: u64 = 100;
const IDLE_TIMEOUT_MS: u64 = 3000;

/// Faults of single messages, beyond what a real session allows.
#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability of an extra delay of up to 1 s, which can outlast the session.
    pub delay_probability: f64,
}

pub enum NetworkEvent {
    Connected,
    Disconnected,
    ProbeReply(Duration),
    Message(Bytes),
}

/// An event for the first region about the second.
type Delivery = (usize, usize, NetworkEvent);

pub struct Network {
    pub faults: Faults,
    /// While present, a delayed message also delays the later ones, as on one stream. It holds the
    /// last arrival time by sender and recipient.
    pub ordered_arrivals_ms: Option<BTreeMap<(usize, usize), u64>>,
    /// The rate of each direction of each link. Messages wait in an unbounded queue, and probes
    /// bypass it.
    pub bytes_per_ms: u64,
    /// A path whose background messages have a queue of their own, and its bytes per millisecond.
    pub narrow_path: Option<((usize, usize), u64)>,
    narrow_path_drained_at_ms: u64,
    /// Unless it is 0, packets are lost: every message takes this much longer, and every third probe
    /// gets no reply.
    pub retransmission_delay_ms: u64,
    /// The time at which each queue is empty, by sender and recipient.
    drained_at_us: BTreeMap<(usize, usize), u64>,
    pub sent_byte_count: u64,
    pub largest_message_bytes: usize,
    /// While present, receives a copy of each message, with its sender and recipient.
    pub capture: Option<Vec<(usize, usize, Bytes)>>,
    /// While present, the messages to the region that contain the bytes are lost.
    pub lost_pattern: Option<(usize, Vec<u8>)>,
    /// The number of messages that matched `lost_pattern`.
    pub lost_count: u64,
    /// Keyed by the lower and the higher region.
    links: BTreeMap<(usize, usize), Link>,
    /// Keyed by arrival time and order of sending.
    queue: BTreeMap<(u64, u64), Delivery>,
    scheduled_count: u64,
    next_probe_ms: u64,
}

struct Link {
    rtt_ms: u64,
    is_up: bool,
    has_session: bool,
    /// The last time at which `has_session` matched `is_up`, or the session was closed.
    settled_at_ms: u64,
}

impl Network {
    pub fn new(region_count: usize, rtt_ms: u64) -> Self {
        let pairs = (0..region_count).flat_map(|high| (0..high).map(move |low| (low, high)));
        let create_link = || Link { rtt_ms, is_up: true, has_session: false, settled_at_ms: 0 };
        Self {
            faults: Faults::default(),
            ordered_arrivals_ms: None,
            bytes_per_ms: u64::MAX,
            narrow_path: None,
            narrow_path_drained_at_ms: 0,
            retransmission_delay_ms: 0,
            drained_at_us: BTreeMap::new(),
            sent_byte_count: 0,
            largest_message_bytes: 0,
            capture: None,
            lost_pattern: None,
            lost_count: 0,
            links: pairs.map(|pair| (pair, create_link())).collect(),
            queue: BTreeMap::new(),
            scheduled_count: 0,
            next_probe_ms: 0,
        }
    }

    /// Cuts exactly the links for which `is_cut` holds. It takes the lower region first.
    pub fn cut_links(&mut self, is_cut: impl Fn(usize, usize) -> bool) {
        self.links.iter_mut().for_each(|(&(low, high), link)| link.is_up = !is_cut(low, high));
    }

    pub fn isolate_region(&mut self, region: usize) {
        self.cut_links(|low, high| low == region || high == region);
    }

    pub fn heal_links(&mut self) {
        self.cut_links(|_, _| false);
    }

    pub fn set_rtt(&mut self, low: usize, high: usize, rtt_ms: u64) {
        self.links.get_mut(&(low, high)).unwrap().rtt_ms = rtt_ms;
    }

    pub fn close_sessions(&mut self, region: usize, time_ms: u64) {
        let mut peers = Vec::new();
        for (&(low, high), link) in &mut self.links {
            if low == region || high == region {
                (link.has_session, link.settled_at_ms) = (false, time_ms);
                peers.push(low + high - region);
            }
        }
        for peer in peers {
            self.schedule(time_ms, (peer, region, NetworkEvent::Disconnected));
        }
    }

    /// Like [`Self::send`], but a message on [`Self::narrow_path`] delays no other class.
    pub fn send_background(
        &mut self,
        path: (usize, usize),
        bytes: Bytes,
        time_ms: u64,
        random: &mut Random,
    ) {
        let Some(((from, to), bytes_per_ms)) = self.narrow_path.filter(|it| it.0 == path) else {
            return self.send(path, bytes, time_ms, random);
        };
        let start_ms = self.narrow_path_drained_at_ms.max(time_ms);
        self.narrow_path_drained_at_ms = start_ms + bytes.len() as u64 / bytes_per_ms;
        self.schedule(self.narrow_path_drained_at_ms, (to, from, NetworkEvent::Message(bytes)));
    }

    pub fn send(&mut self, path: (usize, usize), bytes: Bytes, time_ms: u64, random: &mut Random) {
        let (from, to) = path;
        let Link { rtt_ms, is_up, has_session, .. } = self.links[&(from.min(to), from.max(to))];
        if !is_up || !has_session || random.random_bool(self.faults.loss_probability) {
            return;
        }
        if let Some((recipient, pattern)) = &self.lost_pattern
            && *recipient == to
            && bytes.windows(pattern.len()).any(|window| window == pattern)
        {
            self.lost_count += 1;
            return;
        }
        self.sent_byte_count += bytes.len() as u64;
        self.largest_message_bytes = self.largest_message_bytes.max(bytes.len());
        self.capture.iter_mut().for_each(|capture| capture.push((from, to, bytes.clone())));
        let drained_at_us = self.drained_at_us.entry(path).or_default();
        let duration_us = bytes.len() as u64 * 1000 / self.bytes_per_ms;
        *drained_at_us = (time_ms * 1000).max(*drained_at_us) + duration_us;
        let time_ms = *drained_at_us / 1000 + self.retransmission_delay_ms;
        for _ in 0..=u8::from(random.random_bool(self.faults.duplicate_probability)) {
            let is_delayed = random.random_bool(self.faults.delay_probability);
            let delay_ms = rtt_ms / 2 + if is_delayed { random.random_range(0..1000) } else { 0 };
            let mut arrival_ms = time_ms + delay_ms;
            if let Some(arrivals_ms) = &mut self.ordered_arrivals_ms {
                arrival_ms = arrival_ms.max(arrivals_ms.get(&path).copied().unwrap_or(0));
                arrivals_ms.insert(path, arrival_ms);
            }
            self.schedule(arrival_ms, (to, from, NetworkEvent::Message(bytes.clone())));
        }
    }

    pub fn poll_events(&mut self, time_ms: u64) -> Vec<Delivery> {
        let is_probe_due = time_ms >= self.next_probe_ms;
        if is_probe_due {
            self.next_probe_ms = time_ms + PROBE_INTERVAL_MS;
        }
        let is_probe_lost =
            self.retransmission_delay_ms > 0 && (time_ms / PROBE_INTERVAL_MS).is_multiple_of(3);
        let mut new_events = Vec::new();
        for (&(low, high), link) in &mut self.links {
            for (region, peer) in [(low, high), (high, low)] {
                let event = link.get_event(time_ms, is_probe_due && !is_probe_lost);
                new_events.extend(event.map(|(due_ms, event)| (due_ms, (region, peer, event))));
            }
            if link.is_up == link.has_session || link.is_session_changing(time_ms) {
                (link.has_session, link.settled_at_ms) = (link.is_up, time_ms);
            }
        }
        new_events.into_iter().for_each(|(due_ms, delivery)| self.schedule(due_ms, delivery));
        let later = self.queue.split_off(&(time_ms + 1, 0));
        std::mem::replace(&mut self.queue, later).into_values().collect()
    }

    fn schedule(&mut self, due_ms: u64, delivery: Delivery) {
        self.scheduled_count += 1;
        self.queue.insert((due_ms, self.scheduled_count), delivery);
    }
}

impl Link {
    /// A handshake takes two round trips.
    fn is_session_changing(&self, time_ms: u64) -> bool {
        let delay_ms = if self.is_up { 2 * self.rtt_ms } else { IDLE_TIMEOUT_MS };
        self.is_up != self.has_session && time_ms - self.settled_at_ms >= delay_ms
    }

    fn get_event(&self, time_ms: u64, is_probe_due: bool) -> Option<(u64, NetworkEvent)> {
        if self.is_session_changing(time_ms) {
            let event =
                if self.is_up { NetworkEvent::Connected } else { NetworkEvent::Disconnected };
            return Some((time_ms, event));
        }
        let is_probed = self.is_up && self.has_session && is_probe_due;
        let reply = NetworkEvent::ProbeReply(Duration::from_millis(self.rtt_ms));
        is_probed.then_some((time_ms + self.rtt_ms, reply))
    }
}
