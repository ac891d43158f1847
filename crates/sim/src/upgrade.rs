//! A rolling upgrade from the previous release, in the midst of the faults.
//!
//! A machine of the older release runs the same code, but its handshakes offer only version 3 or 4,
//! so it neither sends nor receives a later message. The operator is careless: it downgrades machines
//! again, and asks for the activation at any time.

use std::collections::{BTreeMap, BTreeSet};

use zledger_consensus::Entry;
use zledger_replica::{ConsensusInput, Effect, ExecutorInput};
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Block, Command, Control, Head, ProtocolVersion, RegionId, Request, TransferId,
};

use crate::check::{Verdict, require};
use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

const NEW_VERSION: ProtocolVersion = ProtocolVersion::LATEST;

/// How far a run's upgrade goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UpgradePlan {
    /// The ledger starts at the latest version.
    None,
    /// Region 0 keeps the older release, so every activation that asks it must be refused.
    Partial,
    /// Every machine is upgraded by the end, and every region then activates the version.
    Complete,
}

impl UpgradePlan {
    pub fn choose(seed: u64) -> Self {
        match seed % 8 {
            1 | 5 => Self::Complete,
            7 => Self::Partial,
            _ => Self::None,
        }
    }
}

/// Returns the version of the trust root. A ledger can reach the previous release without any
/// activation, so a third of the complete upgrades start below version 3.
pub(crate) fn choose_initial_version(seed: u64) -> ProtocolVersion {
    match (UpgradePlan::choose(seed), seed / 8 % 6) {
        (UpgradePlan::None, _) => NEW_VERSION,
        (UpgradePlan::Complete, 0) => ProtocolVersion::V1,
        (UpgradePlan::Complete, 3) => ProtocolVersion::V2,
        (_, 2 | 5) => ProtocolVersion::V4,
        _ => ProtocolVersion::V3,
    }
}

#[derive(Default)]
pub(crate) struct UpgradeState {
    /// The machines that run the new release, by region and replica.
    upgraded: BTreeMap<(RegionId, u8), UpgradedMachine>,
    is_finished: bool,
    /// The height of each region's first committed activation.
    activation_heights: BTreeMap<RegionId, u64>,
    /// When the operator created each activation.
    request_times_us: BTreeMap<TransferId, u64>,
    /// When each region's channel to region 0 last ceased to be stopped, or `u64::MAX` while it is.
    stop_end_times_us: BTreeMap<RegionId, u64>,
    /// The regions that have stored an activation without the support of region 0.
    exempt_regions: BTreeSet<RegionId>,
}

#[derive(Default)]
struct UpgradedMachine {
    /// The older release refuses to start on a directory that has a later entry.
    has_new_entry: bool,
}

impl World {
    /// Returns the highest version of the release that is installed at `address`.
    pub fn get_installed_version(&self, address: Address) -> ProtocolVersion {
        let is_upgraded = self.scenario.upgrade_plan == UpgradePlan::None
            || self.upgrade.is_finished
            || self.upgrade.upgraded.contains_key(&(address.region, address.replica));
        if is_upgraded { NEW_VERSION } else { self.get_old_version() }
    }

    /// Returns the highest version of the older release.
    fn get_old_version(&self) -> ProtocolVersion {
        self.scenario.initial_version.max(ProtocolVersion::MIN_PEER)
    }

    /// Returns the version that a handshake between two machines selects.
    pub fn get_common_version(&self, first: Address, second: Address) -> ProtocolVersion {
        self.get_installed_version(first).min(self.get_installed_version(second))
    }

    /// Reports the handshakes of the process at `address`, which has just started or ended.
    pub fn report_handshakes(&mut self, address: Address) {
        for peer in self.list_replicas(address.region) {
            let is_open =
                [address, peer].iter().all(|&address| self.machines[address].process.is_some());
            let version = is_open.then(|| self.get_common_version(address, peer));
            for (local, remote) in [(address, peer.replica), (peer, address.replica)] {
                self.route_effect(local, ConsensusInput::PeerVersion(remote, version).into());
                self.route_effect(local, ConsensusInput::PeerListening(remote, is_open).into());
            }
        }
    }

    /// Takes one step of the operator, and schedules the next.
    pub fn continue_upgrade(&mut self) {
        let delay_us = self.random.draw_logarithmic(16 * MILLISECOND_US..=SECOND_US / 2);
        self.schedule_timer(delay_us, Event::Fault(FaultStep::Upgrade));
        let target = self.draw_target();
        let key = (target.region, target.replica);
        match self.random.draw_index(20) {
            0 if self.upgrade.upgraded.get(&key).is_some_and(|machine| !machine.has_new_entry) => {
                self.coverage.count(Counter::Downgrade);
                self.upgrade.upgraded.remove(&key);
                self.restart_with_other_release(target);
            }
            0..6 => {
                let (region, operation) = (target.region, self.create_activation());
                self.start_job(Job { region, replica: None, operation, is_required: false });
            }
            _ => {
                let is_partial = self.scenario.upgrade_plan == UpgradePlan::Partial;
                let mut candidates = self.list_old_machines();
                candidates.retain(|address| !is_partial || address.region != RegionId(0));
                if !candidates.is_empty() {
                    let address = self.random.choose_item(&candidates);
                    self.upgrade.upgraded.insert((address.region, address.replica), <_>::default());
                    self.restart_with_other_release(address);
                }
            }
        }
    }

    /// Installs the new release on the remaining machines.
    pub fn finish_upgrade(&mut self) {
        let addresses = self.list_old_machines();
        self.upgrade.is_finished = true;
        addresses.into_iter().for_each(|address| self.restart_with_other_release(address));
    }

    /// Upgrades `address` for good if its restore has `entries` that the older release cannot read.
    /// That release would refuse both the backup and the restored directory.
    pub fn install_release_for(&mut self, address: Address, entries: &[Entry]) {
        if entries
            .iter()
            .any(|it| ProtocolVersion::of_encoding(&it.payload) > self.get_old_version())
        {
            let machine = UpgradedMachine { has_new_entry: true };
            self.upgrade.upgraded.insert((address.region, address.replica), machine);
        }
    }

    /// Sends the activation to every region until it succeeds.
    pub fn require_activation(&mut self) {
        for region in self.genesis.region_ids() {
            let operation = self.create_activation();
            self.require_operation(region, None, operation);
        }
    }

    /// Checks that no machine stores, and no region originates, what its version lacks.
    pub fn check_versions(&mut self, address: Address, effect: &Effect) -> Verdict {
        let initial_version = self.scenario.initial_version;
        let is_new =
            |entry: &&Entry| ProtocolVersion::of_encoding(&entry.payload) > initial_version;
        self.update_stop_end_time(address.region);
        match effect {
            _ if self.scenario.upgrade_plan == UpgradePlan::None => {}
            Effect::Log(batch) if batch.entries.iter().any(|entry| is_new(&entry)) => {
                require!(
                    self.get_installed_version(address) == NEW_VERSION,
                    Stability,
                    "replica {address} stores an entry that its release cannot decode"
                );
                if self.scenario.upgrade_plan == UpgradePlan::Partial {
                    for entry in batch.entries.iter().filter(is_new) {
                        self.check_partial_upgrade(address, entry)?;
                    }
                }
                let key = (address.region, address.replica);
                self.upgrade.upgraded.entry(key).or_default().has_new_entry = true;
            }
            Effect::Executor(ExecutorInput::Execute { entries, .. }) => {
                for entry in entries.iter().filter(is_new) {
                    self.check_new_entry(address.region, entry)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn update_stop_end_time(&mut self, region: RegionId) {
        if self.checker.have_stopped(&[region], RegionId(0)) || self.checker.is_rolled_back(region)
        {
            self.upgrade.stop_end_times_us.insert(region, u64::MAX);
        } else if let Some(end_us) = self.upgrade.stop_end_times_us.get_mut(&region) {
            *end_us = self.now_us.min(*end_us);
        }
    }

    /// Checks an `entry` in a version that region 0 lacks. An activation does not ask across a channel
    /// that an alarm has stopped, so the channel must have been stopped while its request was pending.
    fn check_partial_upgrade(&mut self, address: Address, entry: &Entry) -> Verdict {
        let UpgradeState { request_times_us, stop_end_times_us, exempt_regions, .. } =
            &mut self.upgrade;
        let region = address.region;
        if exempt_regions.contains(&region) {
            return Ok(());
        }
        let block = Block::decode(&entry.payload).expect("the checker has decoded the entry");
        let request_time_us = block.requests.iter().find_map(|request| match request {
            Request::Administer(request) => request_times_us.get(&request.id),
            _ => None,
        });
        let is_exempt = match (request_time_us, stop_end_times_us.get(&region)) {
            (Some(request_time_us), end_us) => end_us.is_some_and(|it| request_time_us <= it),
            // The entry records the heads or the holds of a region that has activated the version.
            (None, _) => {
                let is_relevant = |accused| [RegionId(0), region].contains(&accused);
                !exempt_regions.is_empty() && self.checker.list_accused_regions().any(is_relevant)
            }
        };
        require!(
            is_exempt,
            Stability,
            "replica {address} stores a version that region 0 does not support"
        );
        exempt_regions.extend(request_time_us.map(|_| region));
        Ok(())
    }

    /// Before its activation, a region may record in a later version only other regions' holds,
    /// and heads that follow their own region's activation.
    fn check_new_entry(&mut self, region: RegionId, entry: &Entry) -> Verdict {
        if self
            .upgrade
            .activation_heights
            .get(&region)
            .is_some_and(|&activation_height| activation_height <= entry.index)
        {
            return Ok(());
        }
        let block = Block::decode(&entry.payload).expect("the checker has decoded the entry");
        let initial_version = self.scenario.initial_version;
        let is_new = |request: &&Request| request.get_version() > initial_version;
        let is_activation = |request: &Request| {
            matches!(request, Request::Administer(request)
                if request.action == AdminAction::ActivateProtocolVersion(NEW_VERSION))
        };
        let first_new_request = block.requests.iter().find(is_new);
        if first_new_request.is_some_and(is_activation) {
            self.coverage.count_if(self.is_safety_phase(), Counter::ActivationDuringFaults);
            self.upgrade.activation_heights.insert(region, entry.index);
            return Ok(());
        }
        let is_activated = |head: &Head| {
            let activation_height = self.upgrade.activation_heights.get(&head.region);
            head.get_version() <= initial_version
                || activation_height
                    .is_some_and(|&activation_height| activation_height <= head.blocks.size)
        };
        let is_allowed = |command: &Command| match command {
            Command::DeliverHolds(..) => true,
            Command::Control(Control::RecordHeads { head, dependencies }) => {
                dependencies.iter().chain([head]).all(|certified| is_activated(&certified.head))
            }
            Command::Control(Control::WriteGlobalLog { entries, .. }) => {
                entries.iter().flat_map(|entry| &entry.proposal).all(|proposal| {
                    let regions = self.genesis.region_ids();
                    let heads =
                        Vec::from_iter(regions.filter_map(|region| proposal.cut.get_head(region)));
                    let has_new_head =
                        heads.iter().any(|head| head.get_version() > initial_version);
                    heads.iter().all(|head| is_activated(head))
                        && (has_new_head || proposal.get_version() <= initial_version)
                })
            }
            _ => command.get_version() <= initial_version,
        };
        require!(
            first_new_request.is_none() && block.commands.iter().all(is_allowed),
            Stability,
            "region {region} committed {block:?} before the activation of its version"
        );
        Ok(())
    }

    fn list_old_machines(&self) -> Vec<Address> {
        let mut addresses = self.list_addresses();
        addresses.retain(|&address| self.get_installed_version(address) != NEW_VERSION);
        addresses
    }

    fn restart_with_other_release(&mut self, address: Address) {
        self.kill_process(address);
        let delay_us = self.random.draw_logarithmic(MILLISECOND_US..=SECOND_US / 4);
        self.schedule_event(self.now_us + delay_us, Event::Start(address));
    }

    pub fn create_activation(&mut self) -> Operation {
        let operation = self.create_command(AdminAction::ActivateProtocolVersion(NEW_VERSION));
        if let Operation::Submit(requests, _) = &operation
            && let [Request::Administer(request)] = &requests[..]
        {
            self.upgrade.request_times_us.insert(request.id, self.now_us);
        }
        operation
    }
}
