//! The transport between regions, modelled at the interface of `zledger-wan`.
//!
//! A session joins two active replicas. Within it each priority class is ordered and lossless, so
//! packet loss and short cuts appear as delay. Each end finds out by itself that the session is
//! over, and what was in flight is then lost. While a replica has a detour, that carries its
//! messages.

mod detour;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use zledger_replica::{WanCommand, WanInput};
use zledger_types::service::DetourPolicy;
use zledger_types::{MAX_REGION_COUNT, PriorityClass, ProtocolVersion, RegionId};

use crate::budget::{Network, WindowCounter};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::random::Random;
use crate::scenario::{MILLISECOND_US, SECOND_US, Scenario};
use crate::world::{Event, World};

/// The period of dialling, probes and retransmissions.
const TICK_US: u64 = 100 * MILLISECOND_US;
const SILENCE_TIMEOUT_US: u64 = 3 * SECOND_US;
const PRIORITY_CLASS_COUNT: usize = 3;

/// Ends `2n` and `2n + 1` form session `n`.
type EndId = u64;

pub(crate) enum WanEvent {
    Tick,
    /// A message for the end is due.
    Arrival(EndId),
    ProbeReply(EndId, u64),
    /// The reply to a probe for a detour.
    DetourReply {
        address: Address,
        peer: RegionId,
        via: RegionId,
        round_trip_us: u64,
    },
    /// The other end's close frame arrives.
    Close(EndId),
}

/// One direction between two regions.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    delay_us: u64,
    pub cut_until_us: u64,
    pub hover_until_us: u64,
    /// The half period of the square wave that the delay follows until `hover_until_us`.
    pub hover_period_us: u64,
}

/// What becomes of the messages for an end.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Inbox {
    Deliver,
    /// They wait for the end of the detour.
    Defer,
    /// A detour has replaced the session, which only carries probes.
    Discard,
}

/// An open end of a session.
struct End {
    address: Address,
    peer: RegionId,
    peer_term: u64,
    /// The relay, if the session is a detour.
    via: Option<RegionId>,
    inbox: Inbox,
    heard_at_us: u64,
    /// For each priority class, the incoming messages with their earliest arrival times.
    priority_classes: [VecDeque<(u64, Bytes)>; PRIORITY_CLASS_COUNT],
}

pub(crate) struct Wan {
    paths: [[Path; MAX_REGION_COUNT]; MAX_REGION_COUNT],
    /// Each active replica with its term. A deposed leader stays until it learns of that.
    endpoints: Vec<(Address, u64)>,
    ends: BTreeMap<EndId, End>,
    next_end: EndId,
    /// Of each active replica, for each other region.
    policies: Vec<(Address, RegionId, DetourPolicy)>,
    /// The messages in the current timer period of a long outage.
    pub outage_messages: WindowCounter,
}

impl Wan {
    pub fn new(scenario: &Scenario, random: &mut Random) -> Self {
        let mut paths = <[[Path; _]; _]>::default();
        let max_delay_us = random.choose_item(&[10, 125, 125, 125]) * MILLISECOND_US;
        for path in paths.iter_mut().take(scenario.region_count.into()).flatten() {
            path.delay_us = random.draw_uniform(max_delay_us * 3 / 5..=max_delay_us);
        }
        let (endpoints, ends, policies, outage_messages) = Default::default();
        Self { paths, endpoints, ends, next_end: 0, policies, outage_messages }
    }

    pub fn get_path(&mut self, from: RegionId, to: RegionId) -> &mut Path {
        &mut self.paths[from.index()][to.index()]
    }

    pub fn repair_paths(&mut self) {
        self.paths
            .iter_mut()
            .flatten()
            .for_each(|path| (path.cut_until_us, path.hover_until_us) = (0, 0));
    }

    fn find_end(&self, address: Address, peer: RegionId, is_detour: bool) -> Option<EndId> {
        let key = (address, peer, is_detour);
        self.ends
            .iter()
            .find(|(_, end)| (end.address, end.peer, end.via.is_some()) == key)
            .map(|(&id, _)| id)
    }

    fn find_direct(&self, address: Address, peer: RegionId) -> Option<EndId> {
        self.find_end(address, peer, false)
    }

    fn find_detour(&self, address: Address, peer: RegionId) -> Option<EndId> {
        self.find_end(address, peer, true)
    }

    fn get_policy(&self, address: Address, peer: RegionId) -> DetourPolicy {
        let entry = self.policies.iter().find(|policy| (policy.0, policy.1) == (address, peer));
        entry.map_or_else(DetourPolicy::default, |entry| entry.2)
    }

    /// `address` must be active.
    fn get_term(&self, address: Address) -> u64 {
        self.endpoints
            .iter()
            .find(|endpoint| endpoint.0 == address)
            .expect("only an active replica has a session")
            .1
    }

    fn list_ends(&self, address: Address) -> Vec<EndId> {
        self.ends.iter().filter(|(_, end)| end.address == address).map(|(&id, _)| id).collect()
    }
}

impl World {
    pub fn execute_wan_command(&mut self, address: Address, command: WanCommand) {
        match command {
            WanCommand::Activate(term) => {
                self.deactivate_endpoint(address, true);
                self.wan.endpoints.push((address, term));
            }
            WanCommand::Deactivate => self.deactivate_endpoint(address, true),
            WanCommand::SetDetour(peer, policy) => self.set_detour_policy(address, peer, policy),
            WanCommand::Send(region, priority_class, payload) => {
                self.record_trace(&payload);
                let own_id = self
                    .wan
                    .find_detour(address, region)
                    .or_else(|| self.wan.find_direct(address, region));
                let Some(own_id) = own_id else { return };
                let (id, via) = (own_id ^ 1, self.wan.ends[&own_id].via);
                self.coverage.count_if(
                    via.is_some() && priority_class == PriorityClass::Bulk,
                    Counter::HoldsOverDetour,
                );
                let version =
                    self.wan.ends.get(&id).map(|end| self.get_common_version(address, end.address));
                if version.is_some_and(|version| ProtocolVersion::of_encoding(&payload) > version) {
                    return self.coverage.count(Counter::MessageAboveVersion);
                }
                let mut arrival_us =
                    self.now_us + self.draw_session_delay(address.region, region, via);
                while self.draw_session_loss(via) {
                    arrival_us += 2 * self.draw_session_delay(address.region, region, via);
                }
                let arrival_us = self.add_message_slack(Network::Wan, arrival_us);
                if let Some(end) = self.wan.ends.get_mut(&id) {
                    end.priority_classes[priority_class as usize].push_back((arrival_us, payload));
                    self.schedule_event(arrival_us, Event::Wan(WanEvent::Arrival(id)));
                }
            }
        }
    }

    pub fn deactivate_endpoint(&mut self, address: Address, sends_close: bool) {
        self.wan.endpoints.retain(|&(active, _)| active != address);
        self.wan.policies.retain(|policy| policy.0 != address);
        for id in self.wan.list_ends(address) {
            self.coverage.count_if(self.wan.ends[&id].via.is_some(), Counter::DetourLeaderChange);
            self.remove_end(id, sends_close);
        }
    }

    /// Ends the sessions of `address`, as a queue overflow does.
    pub fn reset_sessions(&mut self, address: Address) {
        self.wan.list_ends(address).into_iter().for_each(|id| self.close_end(id, true));
    }

    pub fn is_link_up(&self, first: RegionId, second: RegionId) -> bool {
        let is_up = |from: RegionId, to: RegionId| {
            self.wan.paths[from.index()][to.index()].cut_until_us <= self.now_us
        };
        first == second || is_up(first, second) && is_up(second, first)
    }

    pub fn handle_wan_event(&mut self, event: WanEvent) {
        match event {
            WanEvent::Tick => {
                let next_tick = Event::Wan(WanEvent::Tick);
                match self.scenario.has_exact_timers {
                    true => self.schedule_event(self.now_us + TICK_US, next_tick),
                    false => self.schedule_timer(TICK_US, next_tick),
                }
                let ids: Vec<_> = self.wan.ends.keys().copied().collect();
                ids.into_iter().for_each(|id| self.tick_end(id));
                self.dial_endpoints();
                self.tick_detours();
            }
            WanEvent::Arrival(id) => self.deliver_messages(id),
            WanEvent::ProbeReply(id, round_trip_us) if self.can_receive(id) => {
                let End { address, peer, via, .. } = self.wan.ends[&id];
                let round_trip = Duration::from_micros(round_trip_us);
                let input = via.map_or(WanInput::ProbeReply(round_trip), |via| {
                    WanInput::DetourReply(via, round_trip)
                });
                self.send_wan_input(address, peer, input);
            }
            WanEvent::DetourReply { address, peer, via, round_trip_us } => {
                self.deliver_detour_reply(address, peer, via, round_trip_us)
            }
            WanEvent::Close(id) if self.can_receive(id) => self.close_end(id, false),
            WanEvent::ProbeReply(..) | WanEvent::Close(_) => {}
        }
    }

    fn tick_end(&mut self, id: EndId) {
        self.deliver_messages(id);
        let Some(&End { address, peer, via, heard_at_us, .. }) = self.wan.ends.get(&id) else {
            return;
        };
        let is_peer_running =
            self.wan.ends.get(&(id ^ 1)).is_some_and(|end| self.is_running(end.address));
        if is_peer_running && self.can_receive(id) {
            self.wan.ends.entry(id).and_modify(|end| end.heard_at_us = self.now_us);
            if self.is_unused(id) {
                self.close_end(id, true);
            } else if self.can_receive(id ^ 1) && !self.draw_session_loss(via) {
                let round_trip_us = self.draw_round_trip(address.region, peer, via);
                let event = Event::Wan(WanEvent::ProbeReply(id, round_trip_us));
                self.schedule_event(self.now_us + round_trip_us, event);
            }
        } else if self.now_us - heard_at_us >= SILENCE_TIMEOUT_US {
            self.coverage.count(Counter::WanSessionTimeout);
            self.close_end(id, true);
        }
    }

    /// Connects active replicas if one has no session and the other has none with a newer leader.
    fn dial_endpoints(&mut self) {
        let endpoints = self.wan.endpoints.clone();
        let pairs = endpoints.iter().flat_map(|&a| endpoints.iter().map(move |&b| (a, b)));
        for ((dialer, dialer_term), (listener, _)) in pairs {
            let replaced = self.wan.find_direct(listener, dialer.region);
            let is_possible = dialer.region != listener.region
                && self.wan.find_direct(dialer, listener.region).is_none()
                && replaced.is_none_or(|id| self.wan.ends[&id].peer_term <= dialer_term)
                && self.is_reachable(dialer.region, listener)
                && self.is_reachable(listener.region, dialer);
            // The draw stands for the round trips of the handshake.
            if !is_possible || !self.random.draw_bool(0.25) {
                continue;
            }
            replaced.into_iter().for_each(|id| self.close_end(id, true));
            self.open_end(dialer, listener, None);
            self.open_end(listener, dialer, None);
        }
    }

    fn open_end(&mut self, address: Address, remote: Address, via: Option<RegionId>) {
        let (peer, peer_term) = (remote.region, self.wan.get_term(remote));
        if let Some(id) = self.wan.find_detour(address, peer)
            && self.wan.ends[&id].peer_term < peer_term
        {
            self.remove_end(id, true);
        }
        let has_detour = self.wan.find_detour(address, peer).is_some();
        let inbox = if has_detour { Inbox::Defer } else { Inbox::Deliver };
        let (heard_at_us, priority_classes) = (self.now_us, <_>::default());
        self.wan.ends.insert(
            self.wan.next_end,
            End { address, peer, peer_term, via, inbox, heard_at_us, priority_classes },
        );
        self.wan.next_end += 1;
        if !has_detour {
            self.send_wan_input(
                address,
                peer,
                via.map_or(WanInput::Connected, WanInput::DetourConnected),
            );
        }
    }

    fn close_end(&mut self, id: EndId, sends_close: bool) {
        let Some(&End { address, peer, via, .. }) = self.wan.ends.get(&id) else { return };
        self.remove_end(id, sends_close);
        if via.is_some() {
            self.return_to_direct(address, peer);
        }
    }

    /// Like [`Self::close_end`], but no other session takes over.
    fn remove_end(&mut self, id: EndId, sends_close: bool) {
        let Some(End { address, peer, via, inbox, .. }) = self.wan.ends.remove(&id) else { return };
        if inbox == Inbox::Deliver {
            self.send_wan_input(address, peer, WanInput::Disconnected);
        }
        if sends_close {
            let arrival_us = self.now_us + self.draw_session_delay(address.region, peer, via);
            self.schedule_event(arrival_us, Event::Wan(WanEvent::Close(id ^ 1)));
        }
    }

    fn deliver_messages(&mut self, id: EndId) {
        for priority_class in 0..PRIORITY_CLASS_COUNT {
            while self.can_receive(id)
                && let Some(end) =
                    self.wan.ends.get_mut(&id).filter(|end| end.inbox != Inbox::Defer)
                && let Some((_, payload)) = end.priority_classes[priority_class]
                    .pop_front_if(|message| message.0 <= self.now_us)
            {
                let End { address, peer, inbox, .. } = *end;
                match inbox {
                    Inbox::Deliver => {
                        self.send_wan_input(address, peer, WanInput::Message(payload))
                    }
                    Inbox::Defer | Inbox::Discard => {
                        self.coverage.count(Counter::MessageLostAtPathChange)
                    }
                }
            }
        }
    }

    fn can_receive(&self, id: EndId) -> bool {
        self.wan.ends.get(&id).is_some_and(|&End { address, peer, via, .. }| match via {
            None => self.is_reachable(peer, address),
            Some(via) => self.find_relayed_sender(peer, via, address).is_some_and(|sender| {
                self.wan.ends.get(&(id ^ 1)).is_none_or(|other| other.address == sender)
            }),
        })
    }

    fn is_reachable(&self, from: RegionId, to: Address) -> bool {
        self.wan.paths[from.index()][to.region.index()].cut_until_us <= self.now_us
            && self.is_running(to)
    }

    fn is_running(&self, address: Address) -> bool {
        let process = self.machines[address].process.as_ref();
        process.is_some_and(|process| process.paused_until_us <= self.now_us)
    }

    fn draw_session_loss(&mut self, via: Option<RegionId>) -> bool {
        self.draw_wan_loss() || via.is_some() && self.draw_wan_loss()
    }

    fn draw_session_delay(&mut self, from: RegionId, to: RegionId, via: Option<RegionId>) -> u64 {
        match via {
            None => self.draw_wan_delay(from, to),
            Some(via) => self.draw_wan_delay(from, via) + self.draw_wan_delay(via, to),
        }
    }

    fn draw_round_trip(&mut self, from: RegionId, to: RegionId, via: Option<RegionId>) -> u64 {
        self.draw_session_delay(from, to, via) + self.draw_session_delay(to, from, via)
    }

    fn draw_wan_loss(&mut self) -> bool {
        self.is_safety_phase() && self.random.draw_bool(self.scenario.wan_loss_probability)
    }

    /// While a path hovers, the round trip swings across both default thresholds, 400 and 500 ms.
    fn draw_wan_delay(&mut self, from: RegionId, to: RegionId) -> u64 {
        let path = *self.wan.get_path(from, to);
        let delay_us = match self.now_us < path.hover_until_us {
            true if (self.now_us / path.hover_period_us).is_multiple_of(2) => 260 * MILLISECOND_US,
            true => 180 * MILLISECOND_US,
            false => path.delay_us,
        };
        delay_us + self.random.draw_uniform(0..=delay_us / 8)
    }
}
