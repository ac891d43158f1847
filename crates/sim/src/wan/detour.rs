//! Detours: sessions whose packets cross two direct sessions, and the probes that find them.

use std::time::Duration;

use zledger_replica::WanInput;
use zledger_types::service::DetourPolicy;
use zledger_types::{ProtocolVersion, RegionId};

use super::{End, EndId, Inbox, WanEvent};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::world::{Event, World};

impl World {
    /// Returns whether the ends and some relay must carry the holds between `first` and `second`.
    pub fn has_usable_detour(&self, first: RegionId, second: RegionId) -> bool {
        let settings = &self.scenario.settings;
        let supports_detours = |region| {
            let mut replicas = self.list_replicas(region);
            replicas.all(|replica| self.get_installed_version(replica) >= ProtocolVersion::V4)
        };
        let is_active = |region| {
            supports_detours(region) && self.checker.get_version(region) >= ProtocolVersion::V4
        };
        let is_usable = |via: RegionId| {
            self.is_link_up(first, via) && self.is_link_up(via, second) && supports_detours(via)
        };
        [first, second]
            .iter()
            .all(|&region| is_active(region) && !settings.disabled_detours.contains(&region))
            && self.genesis.region_ids().any(|via| via != first && via != second && is_usable(via))
    }

    pub(super) fn set_detour_policy(
        &mut self,
        address: Address,
        peer: RegionId,
        policy: DetourPolicy,
    ) {
        self.wan.policies.retain(|policy| (policy.0, policy.1) != (address, peer));
        self.wan.policies.push((address, peer, policy));
        if policy == DetourPolicy::Forbidden
            && let Some(id) = self.wan.find_detour(address, peer)
        {
            self.close_end(id, true);
        }
    }

    /// Returns the replica of `from` whose frames reach `to` through `via` now.
    pub(super) fn find_relayed_sender(
        &self,
        from: RegionId,
        via: RegionId,
        to: Address,
    ) -> Option<Address> {
        let find_sender = |receiver: Address, region| {
            let id = self.wan.find_direct(receiver, region)?;
            let sender = self.wan.ends.get(&(id ^ 1))?.address;
            let has_tunnel = self.get_common_version(sender, receiver) >= ProtocolVersion::V4;
            (has_tunnel && self.is_reachable(region, receiver)).then_some(sender)
        };
        find_sender(find_sender(to, via)?, from)
    }

    /// Returns whether the end is a detour that neither side uses.
    pub(super) fn is_unused(&self, id: EndId) -> bool {
        let is_unused = |End { address, peer, via, .. }: &End| {
            via.is_some_and(|via| self.wan.get_policy(*address, *peer) != DetourPolicy::Use(via))
        };
        [id, id ^ 1].iter().all(|id| self.wan.ends.get(id).is_some_and(is_unused))
    }

    /// Sends the probes and makes the attempts that the policies ask for.
    pub(super) fn tick_detours(&mut self) {
        for (address, peer, policy) in self.wan.policies.clone() {
            let session_via =
                self.wan.find_detour(address, peer).and_then(|id| self.wan.ends[&id].via);
            if !matches!(policy, DetourPolicy::Probe | DetourPolicy::Use(_)) {
                continue;
            }
            for via in self
                .genesis
                .region_ids()
                .filter(|&region| region != peer && Some(region) != session_via)
            {
                let Some(listener) = self.find_relayed_sender(peer, via, address) else { continue };
                if self.find_relayed_sender(address.region, via, listener) != Some(address)
                    || self.wan.get_policy(listener, address.region) == DetourPolicy::Forbidden
                    || self.draw_session_loss(Some(via))
                {
                    continue;
                }
                let round_trip_us = self.draw_round_trip(address.region, peer, Some(via));
                let event = WanEvent::DetourReply { address, peer, via, round_trip_us };
                self.schedule_event(self.now_us + round_trip_us, Event::Wan(event));
                // The draw stands for the round trips of the handshake.
                if policy == DetourPolicy::Use(via)
                    && session_via.is_none()
                    && self.random.draw_bool(0.15)
                {
                    self.connect_detour(address, via, listener);
                }
            }
        }
    }

    pub(super) fn deliver_detour_reply(
        &mut self,
        address: Address,
        peer: RegionId,
        via: RegionId,
        round_trip_us: u64,
    ) {
        if self.find_relayed_sender(peer, via, address).is_some() {
            let input = WanInput::DetourReply(via, Duration::from_micros(round_trip_us));
            self.send_wan_input(address, peer, input);
        }
    }

    /// Opens a detour, unless either end has a session with a newer leader.
    fn connect_detour(&mut self, dialer: Address, via: RegionId, listener: Address) {
        let sides = [(dialer, listener), (listener, dialer)];
        let has_newer_leader = |(address, remote): (Address, Address)| {
            let mut ends = self
                .wan
                .ends
                .values()
                .filter(|end| (end.address, end.peer) == (address, remote.region));
            ends.any(|end| end.peer_term > self.wan.get_term(remote))
        };
        if sides.into_iter().any(has_newer_leader) {
            return;
        }
        let is_cut = |(from, to): (Address, Address)| !self.is_reachable(from.region, to);
        self.coverage.count(match sides.map(is_cut) {
            [true, true] => Counter::DetourAroundCut,
            [false, false] => Counter::DetourAroundWorkingLink,
            _ => Counter::DetourAroundOneWayCut,
        });
        for (address, remote) in sides {
            if let Some(id) = self.wan.find_detour(address, remote.region) {
                self.remove_end(id, true);
            } else if let Some(id) = self.wan.find_direct(address, remote.region) {
                self.wan.ends.entry(id).and_modify(|end| end.inbox = Inbox::Discard);
                self.send_wan_input(address, remote.region, WanInput::Disconnected);
            }
        }
        for (address, remote) in sides {
            self.open_end(address, remote, Some(via));
        }
    }

    /// Continues on the direct session after the end of a detour, unless that was in use before.
    pub(super) fn return_to_direct(&mut self, address: Address, peer: RegionId) {
        let Some(id) = self.wan.find_direct(address, peer) else { return };
        if self.wan.ends[&id].inbox == Inbox::Discard {
            return self.remove_end(id, true);
        }
        self.coverage.count(Counter::DetourReturn);
        self.wan.ends.entry(id).and_modify(|end| end.inbox = Inbox::Deliver);
        self.send_wan_input(address, peer, WanInput::Connected);
    }
}
