//! An operator who attests intact disks, in regions that cannot recover without that.
//!
//! With a damaged disk and a power loss, 2 or 3 voters are no quorum. Nor is a region of any size
//! that lacks both a voter and a proven majority. All others must recover by themselves.

use zledger_consensus::RecoveryState;
use zledger_replica::KeyStore;
use zledger_types::{DiskAttestation, DiskStatement, RegionId, Signer};

use crate::coverage::Counter;
use crate::machine::Address;
use crate::world::World;

const MAX_ATTESTED_VOTER_COUNT: u8 = 3;

impl World {
    /// Attests each intact, unproven disk whose replica knows no leader, if `region` has a damaged
    /// disk or waits for a retired voter.
    pub fn attest_intact_disks(&mut self, region: RegionId) {
        let voters = self.list_voters(region);
        let live = Vec::from_iter(voters.iter().filter(|&&it| !self.machines[it].is_retired));
        let recovered_count = live
            .iter()
            .filter(|&&&it| self.machines[it].recovery_state == RecoveryState::Recovered)
            .count();
        if live.len() < voters.len() && 2 * recovered_count < voters.len() {
            live.into_iter().for_each(|&address| self.attest_intact_disk(address));
        }
        if !self.scenario.changes_members
            || self.scenario.omits_small_region_attestation
            || self.scenario.min_voter_count > MAX_ATTESTED_VOTER_COUNT
        {
            return;
        }
        if self
            .list_replicas(region)
            .any(|replica| self.machines[replica].recovery_state == RecoveryState::DataLost)
        {
            let next_index = self.checker.get_membership(region).history.get_next_index(region);
            let members = self
                .list_replicas(region)
                .filter(|replica| u16::from(replica.replica) < next_index);
            members.for_each(|address| self.attest_intact_disk(address));
        }
    }

    fn attest_intact_disk(&self, address: Address) {
        let machine = &self.machines[address];
        let Some(service) = machine.process.as_ref().map(|it| &it.replica.service) else { return };
        // A restart before the first commit withdraws an attestation, even of a replica that has led.
        let may_be_withdrawn = machine.recovery_state == RecoveryState::Recovered
            && machine.attested_height.get().is_some();
        let is_intact = (machine.recovery_state == RecoveryState::Unverified || may_be_withdrawn)
            && machine.disk_fault.is_none();
        if !is_intact || service.get_leader().is_some() {
            return;
        }
        let key = machine.keys.load_keys().expect("the key store has no faults").remove(0);
        let Address { region, replica } = address;
        let signer = Signer { ledger: self.genesis.id(), region, replica, key };
        let (incarnation, reason) = (service.get_incarnation(), "power loss".to_owned());
        let statement = DiskStatement { region, incarnation, time_ms: 0, reason };
        // A replica that is already recovered refuses.
        let is_accepted = service.attest_disk(DiskAttestation::new(statement, &signer)).is_ok();
        if is_accepted {
            machine.attested_height.set(Some(service.get_status().height));
        }
        self.coverage.count_if(is_accepted, Counter::Attestation);
    }
}
