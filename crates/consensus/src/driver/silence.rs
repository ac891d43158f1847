//! Detects a leader that is paused or partitioned, whose connections therefore stay open.
//!
//! The timeout adapts to the heartbeats. On a host where they are punctual, it is half of the
//! election timeout. Where they are late, it grows until only the election timeout applies. See
//! `journal/failover.md`.

use crate::Config;

/// Each tick by which a heartbeat was late adds this many ticks to the timeout.
const LATENESS_FACTOR: u64 = 3;
/// The highest lateness applies for this many election timeouts.
const MEMORY_ELECTION_TIMEOUTS: u64 = 100;

/// A member, and the tick of its latest message.
#[derive(Clone, Copy)]
struct Watch {
    member: u8,
    heard_tick: u64,
}

pub(super) struct SilenceDetector {
    heartbeat_ticks: u64,
    election_ticks: u64,
    leader: Option<Watch>,
    /// The last leader that timed out. Its next message shows whether it was only late.
    suspect: Option<Watch>,
    lateness_ticks: u64,
    lateness_expiry_tick: u64,
}

impl SilenceDetector {
    pub fn new(config: &Config) -> Self {
        Self {
            heartbeat_ticks: config.heartbeat_ticks.into(),
            election_ticks: config.election_ticks.into(),
            leader: None,
            suspect: None,
            lateness_ticks: 0,
            lateness_expiry_tick: 0,
        }
    }

    pub fn record_message(&mut self, from: u8, tick: u64) {
        if let Some(suspect) = self.suspect.take_if(|suspect| suspect.member == from) {
            self.record_silence(suspect.heard_tick, tick);
        }
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.member == from) {
            let heard_tick = std::mem::replace(&mut leader.heard_tick, tick);
            self.record_silence(heard_tick, tick);
        }
    }

    /// Takes the member that this one follows, and returns it if it has just timed out.
    pub fn poll_timeout(&mut self, leader: Option<u8>, tick: u64) -> Option<u8> {
        if self.leader.map(|leader| leader.member) != leader {
            self.leader = leader.map(|member| Watch { member, heard_tick: tick });
        }
        if tick >= self.lateness_expiry_tick {
            self.lateness_ticks = 0;
        }
        let timeout_ticks = (self.election_ticks / 2).max(2 * self.heartbeat_ticks + 1)
            + LATENESS_FACTOR * self.lateness_ticks;
        let watch = self.leader.take_if(|leader| {
            timeout_ticks < self.election_ticks && tick - leader.heard_tick >= timeout_ticks
        })?;
        self.suspect = Some(watch);
        Some(watch.member)
    }

    fn record_silence(&mut self, start_tick: u64, end_tick: u64) {
        let lateness_ticks = (end_tick - start_tick).saturating_sub(self.heartbeat_ticks);
        // A longer silence exceeds every election timeout, so it was a failure.
        let is_delay = end_tick - start_tick < 2 * self.election_ticks;
        if is_delay && lateness_ticks >= self.lateness_ticks {
            self.lateness_ticks = lateness_ticks;
            self.lateness_expiry_tick = end_tick + MEMORY_ELECTION_TIMEOUTS * self.election_ticks;
        }
    }
}
