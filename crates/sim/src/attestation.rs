//! An operator who attests intact disks, in regions that may be too small to recover without that.
//!
//! With a corrupted disk and a power loss, 2 or 3 voters are no quorum. Larger regions, and those
//! whose members do not change, get no attestation and must recover by themselves.

use zledger_consensus::RecoveryState;
use zledger_replica::KeyStore;
use zledger_types::{DiskAttestation, DiskStatement, RegionId, Signer};

use crate::coverage::Counter;
use crate::machine::Address;
use crate::world::World;

const MAX_ATTESTED_VOTER_COUNT: u8 = 3;

impl World {
    /// Attests each intact, recovering disk whose replica knows no leader, if `region` has a
    /// corrupted disk.
    pub fn attest_intact_disks(&mut self, region: RegionId) {
        if !self.scenario.changes_members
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
        let Some(service) = machine.process.as_ref().map(|process| &process.replica.service) else {
            return;
        };
        let is_intact =
            machine.recovery_state == RecoveryState::Unverified && machine.disk_fault.is_none();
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
        self.coverage.count_if(is_accepted, Counter::Attestation);
    }
}
