//! Limits on the work of one seed, so that a message storm or a busy loop is reported as a failure
//! instead of running until memory is exhausted.

use std::collections::BTreeMap;

use zledger_types::RegionId;

use crate::check::{Verdict, require};
use crate::coverage::Counter;
use crate::scenario::{SECOND_US, Scenario};
use crate::world::World;

const MAX_EVENT_COUNT: u64 = 20_000_000;
/// Added for each second of a long outage whose timers are exact.
const MAX_EVENTS_PER_EXACT_SECOND: u64 = 100_000;
/// For each direction of each link.
const MAX_MESSAGES_PER_SECOND: u64 = 2000;

/// Counts occurrences in fixed windows of virtual time.
#[derive(Default)]
pub(crate) struct WindowCounter {
    window_index: u64,
    count: u64,
}

impl WindowCounter {
    /// Returns the count in the window of `now_us`, this occurrence included.
    pub fn increment(&mut self, now_us: u64, window_us: u64) -> u64 {
        let window_index = now_us / window_us;
        let count = if window_index == self.window_index { self.count + 1 } else { 1 };
        *self = Self { window_index, count };
        count
    }
}

pub(crate) struct Budget {
    event_count: u64,
    max_event_count: u64,
    messages: BTreeMap<(RegionId, RegionId), WindowCounter>,
}

impl Budget {
    pub fn new(scenario: &Scenario, max_event_count: Option<u64>) -> Self {
        let exact_us = scenario.outage_us.as_ref().filter(|_| scenario.has_exact_timers);
        let exact_seconds = exact_us.map_or(0, |range| (range.end - range.start) / SECOND_US);
        let default_count = MAX_EVENT_COUNT + exact_seconds * MAX_EVENTS_PER_EXACT_SECOND;
        Self {
            event_count: 0,
            max_event_count: max_event_count.unwrap_or(default_count),
            messages: BTreeMap::new(),
        }
    }

    pub fn charge_event(&mut self) -> Verdict {
        self.event_count += 1;
        let limit = self.max_event_count;
        require!(self.event_count <= limit, Termination, "the run exceeds {limit} events");
        Ok(())
    }

    pub fn charge_message(&mut self, now_us: u64, from: RegionId, to: RegionId) -> Verdict {
        let count = self.messages.entry((from, to)).or_default().increment(now_us, SECOND_US);
        require!(
            count <= MAX_MESSAGES_PER_SECOND,
            Termination,
            "region {from} sent region {to} over {MAX_MESSAGES_PER_SECOND} messages in one second"
        );
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Network {
    Wan,
    Lan,
}

impl World {
    /// During a long outage, delays the messages beyond each period's quota to the period's end.
    ///
    /// A message wakes its recipient, which then runs its overdue timers and sends to every peer.
    /// Among enough connected regions, or replicas whose messages are reordered, that sustains
    /// itself, and would simulate every tick. So would messages that are late by random amounts,
    /// since each would be a wake-up of its own.
    pub fn add_message_slack(&mut self, network: Network, arrival_us: u64) -> u64 {
        let (period_us, range_us) = (self.scenario.timer_slack_us, self.scenario.get_slack_range());
        let (messages, max_prompt_count) = match network {
            Network::Wan => (&mut self.wan.outage_messages, 500),
            Network::Lan => (&mut self.lan.outage_messages, 20_000),
        };
        let is_late = !self.scenario.has_exact_timers
            && range_us.contains(&self.now_us)
            && messages.increment(self.now_us, period_us) > max_prompt_count;
        self.coverage.count_if(is_late, Counter::MessageDelayedInOutage);
        match is_late {
            true => arrival_us.next_multiple_of(period_us).min(range_us.end).max(arrival_us),
            false => arrival_us,
        }
    }
}
