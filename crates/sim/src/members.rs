//! An operator who changes replicas, keys and leaders in the midst of the faults.
//!
//! The operator is careless: commands overlap, and none waits for a replica to catch up, so only
//! the leader's own checks protect the region. Removed replicas keep running and are never cut off.

use std::io;
use std::sync::{Arc, Mutex};

use zledger_consensus::{RecoveryState, Tally};
use zledger_replica::{DiskOrigin, KeyStore};
use zledger_types::service::ReceiptMode;
use zledger_types::{
    AdminAction, AdminRequest, Endpoints, Enrollment, MAX_REPLICA_COUNT, MemberChange, RegionId,
    Request, Signer, SigningKey, TransferId,
};

use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::faults::FaultStep;
use crate::machine::{Address, Machine};
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, World};

/// A machine's key file, which no disk fault affects.
#[derive(Clone)]
pub(crate) struct MemoryKeyStore(Arc<Mutex<Vec<SigningKey>>>);

impl MemoryKeyStore {
    pub fn new(key: SigningKey) -> Self {
        Self(Arc::new(Mutex::new(vec![key])))
    }
}

impl KeyStore for MemoryKeyStore {
    fn load_keys(&self) -> io::Result<Vec<SigningKey>> {
        Ok(self.0.lock().expect("no holder panics").clone())
    }

    fn save_keys(&self, keys: &[SigningKey]) -> io::Result<()> {
        *self.0.lock().expect("no holder panics") = keys.to_vec();
        Ok(())
    }

    fn generate_key(&self) -> SigningKey {
        let keys = self.0.lock().expect("no holder panics");
        let newest = keys.last().expect("there is a key");
        SigningKey::from_bytes(&zledger_merkle::hash_leaf(newest.as_bytes()).0)
    }

    fn get_endpoints(&self) -> Option<Endpoints> {
        let (address, api_url) = ("127.0.0.1:1".to_owned(), "https://127.0.0.1:1".to_owned());
        Some(Endpoints { peer_address: address.clone(), wan_address: address, api_url })
    }
}

impl World {
    /// Sends a random command to a region's leader, and schedules the next.
    pub fn administer_members(&mut self) {
        let delay_us = self.random.draw_logarithmic(16 * MILLISECOND_US..=SECOND_US);
        self.schedule_timer(delay_us, Event::Fault(FaultStep::AdministerMembers));
        let target = self.draw_target();
        let region = target.region;
        self.recover_if_needed(region);
        let Some(process) = &self.machines[target].process else { return };
        process.replica.service.erase_retired_keys().expect("the key store has no faults");
        let replica = process.replica.service.get_leader();
        let Some(action) = self.draw_member_action(target) else { return };
        tracing::info!(%region, ?action, "administering the members");
        let tally: Tally = self
            .list_replicas(region)
            .map(|replica| self.machines[replica].recovery_state)
            .collect();
        let has_both_faults = tally.data_lost_count > 0 && tally.unverified_count > 0;
        self.coverage.count_if(has_both_faults, Counter::MemberCommandAfterCorruptionAndPowerLoss);
        let has_one_voter = self.list_voters(region).len() == 1;
        self.coverage.count_if(has_one_voter, Counter::MemberCommandToOnlyVoter);
        let id = TransferId(self.random.draw_bytes());
        let request = AdminRequest { id, operator: Default::default(), action };
        let requests = vec![Request::Administer(Box::new(request))];
        let operation = Operation::Submit(requests, ReceiptMode::Individual);
        self.start_job(Job { region, replica, operation, is_required: false });
        if self.random.draw_bool(0.3) {
            let time_us = self.now_us + self.random.draw_logarithmic(64..=64 * MILLISECOND_US);
            let address = Address { region, replica: replica.unwrap_or(target.replica) };
            self.schedule_event(time_us, Event::Fault(FaultStep::Inject(address)));
        }
    }

    pub fn list_voters(&self, region: RegionId) -> Vec<Address> {
        let voters = self.checker.get_membership(region).get_current().list_voters();
        voters.map(|replica| Address { region, replica }).collect()
    }

    fn draw_member_action(&mut self, target: Address) -> Option<AdminAction> {
        let set = self.checker.get_membership(target.region).get_current();
        let learner =
            set.members.iter().find(|(_, member)| !member.is_voter).map(|(replica, _)| *replica);
        let is_staying =
            |voter: &Address| *voter != target && !self.machines[*voter].may_be_removed;
        let can_remove = self.list_voters(target.region).into_iter().filter(is_staying).count()
            >= usize::from(self.scenario.min_voter_count);
        let change = match (self.random.draw_index(10), learner) {
            (0, _) => return Some(AdminAction::TransferLeadership(Some(target.replica))),
            (1..4, _) => MemberChange::RotateKey(self.enroll_key(target)?),
            (4..6, _) if can_remove => {
                self.machines[target].may_be_removed = true;
                MemberChange::Remove(target.replica)
            }
            (_, Some(learner)) => MemberChange::Promote(learner),
            (_, None) => {
                let address = self.provision_machine(target.region)?;
                MemberChange::AddLearner(self.enroll_key(address)?)
            }
        };
        Some(AdminAction::ChangeMembers(change))
    }

    fn enroll_key(&self, address: Address) -> Option<Box<Enrollment>> {
        self.machines[address].process.as_ref()?.replica.service.enroll_key().ok().map(Box::new)
    }

    /// Returns the machine with the region's next index. A new one has yet to start.
    pub fn provision_machine(&mut self, region: RegionId) -> Option<Address> {
        let index = self.checker.get_membership(region).history.get_next_index(region);
        let replica = (usize::from(index) < MAX_REPLICA_COUNT).then_some(index as u8)?;
        let address = Address { region, replica };
        if self.machines.0[region.index()].len() == usize::from(replica) {
            let key = SigningKey::from_bytes(&self.random.draw_bytes());
            let signer = Signer { ledger: self.genesis.id(), region, replica, key };
            let mut machine = Machine::new(signer, self.random.draw_bytes());
            machine.format_disk(DiskOrigin::Replaced, self.random.draw_bytes());
            // It is counted only after a promotion, which needs it to be recovered.
            machine.recovery_state = RecoveryState::Recovered;
            self.machines.0[region.index()].push(machine);
            self.schedule_event(self.now_us, Event::Start(address));
        }
        Some(address)
    }
}
