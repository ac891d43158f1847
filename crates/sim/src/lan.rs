//! The network inside each region.
//!
//! It is weaker than the server's TCP connections: besides losing messages, it duplicates and
//! reorders them, and delivers them to a later process than the one that they were sent to.

use zledger_replica::{ConsensusInput, PeerMessage};
use zledger_types::MAX_REPLICA_COUNT;
use zledger_types::encoding::Format;

use crate::budget::{Network, WindowCounter};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, Scenario};
use crate::world::{Event, World};

/// The share of messages that pass through their wire format. The others are moved, which is faster.
const ENCODING_PROBABILITY: f64 = 0.125;

/// One direction between two replicas.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    pub cut_until_us: u64,
    last_arrival_us: u64,
}

pub(crate) struct Lan {
    /// Indexed by region, sender and recipient.
    paths: Vec<[[Path; MAX_REPLICA_COUNT]; MAX_REPLICA_COUNT]>,
    pub outage_messages: WindowCounter,
}

impl Lan {
    pub fn new(scenario: &Scenario) -> Self {
        let paths = vec![Default::default(); scenario.region_count.into()];
        Self { paths, outage_messages: WindowCounter::default() }
    }

    pub fn get_path(&mut self, from: Address, to: u8) -> &mut Path {
        &mut self.paths[from.region.index()][usize::from(from.replica)][usize::from(to)]
    }
}

impl World {
    pub fn send_on_lan(&mut self, from: Address, to: u8, mut message: PeerMessage) {
        self.inject_installation_fault(Address { replica: to, ..from }, &mut message);
        if self.random.draw_bool(ENCODING_PROBABILITY) {
            let bytes = message.encode();
            self.record_trace(&bytes);
            message = PeerMessage::decode(&bytes).expect("a replica decodes its own messages");
        }
        if self.draw_lan_fault(self.scenario.lan_loss_probability, Counter::LanLoss) {
            return;
        }
        if self.draw_lan_fault(self.scenario.lan_duplicate_probability, Counter::LanDuplicate) {
            self.schedule_arrival(from, to, message.clone(), true);
        }
        let is_late =
            self.draw_lan_fault(self.scenario.lan_reorder_probability, Counter::LanReorder);
        self.schedule_arrival(from, to, message, is_late);
    }

    fn schedule_arrival(&mut self, from: Address, to: u8, message: PeerMessage, is_late: bool) {
        let Some(mut arrival_us) = self.draw_arrival_time(from, to) else { return };
        if is_late {
            arrival_us += self.random.draw_logarithmic(MILLISECOND_US..=1000 * MILLISECOND_US);
        }
        let arrival_us = self.add_message_slack(Network::Lan, arrival_us);
        self.schedule_event(arrival_us, Event::Message(from, to, Box::new(message)));
    }

    /// The recipient's release counts as of the arrival, because it may have restarted since.
    pub fn deliver_on_lan(&mut self, from: Address, to: u8, message: PeerMessage) {
        let to = Address { replica: to, ..from };
        // A recovery needs the new release. The machines keep the older version regardless, so that a
        // partial upgrade still refuses every activation.
        let is_epoch_record =
            matches!(&message, PeerMessage::ConsensusActor(it) if it.is_epoch_record());
        match is_epoch_record || message.get_version() <= self.get_common_version(from, to) {
            true => self.route_effect(to, message.into_input(from.replica)),
            false => self.coverage.count(Counter::MessageAboveVersion),
        }
    }

    /// Tells the other replicas that their connections with `address` have closed.
    pub fn close_connections(&mut self, address: Address) {
        for peer in self.list_replicas(address.region).filter(|&peer| peer != address) {
            if let Some(arrival_us) = self.draw_arrival_time(address, peer.replica) {
                let input = Box::new(ConsensusInput::Disconnected(address.replica).into());
                self.schedule_event(arrival_us, Event::Input(peer, input));
            }
        }
    }

    fn draw_lan_fault(&mut self, probability: f64, counter: Counter) -> bool {
        let is_injected = self.is_safety_phase() && self.random.draw_bool(probability);
        self.coverage.count_if(is_injected, counter);
        is_injected
    }

    /// Returns a time after all earlier arrivals, or `None` if the path is cut.
    fn draw_arrival_time(&mut self, from: Address, to: u8) -> Option<u64> {
        let arrival_us = self.now_us + self.random.draw_uniform(20..=self.scenario.lan_delay_us);
        let path = self.lan.get_path(from, to);
        path.last_arrival_us = path.last_arrival_us.max(arrival_us);
        (path.cut_until_us <= self.now_us).then_some(path.last_arrival_us)
    }
}
