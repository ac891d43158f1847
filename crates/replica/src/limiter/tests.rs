//! The limits against a real ledger, on a virtual clock.

use zledger_state::MemoryOutbox;
use zledger_types::{
    AccountId, AdminAction, AdminRequest, Amount, Block, CredentialId, Genesis, LimitChange,
    Region, RegionId, SigningKey, Transfer, TransferId,
};

use super::*;

const HEAVY: u16 = 1;
const LIGHT: u16 = 2;

pub(crate) fn build_openings(bank: u16, numbers: std::ops::Range<u64>) -> Vec<Request> {
    let create_id = |number| AccountId::new(RegionId(0), BankId(bank), number).unwrap();
    numbers.map(|number| Request::OpenAccount(create_id(number), "EUR".parse().unwrap())).collect()
}

/// Returns transfers to the region with the index `destination`. Execution rejects them.
pub(crate) fn build_transfers(bank: u16, destination: u8, count: usize) -> Vec<Request> {
    let create_id = |region| AccountId::new(RegionId(region), BankId(bank), 0).unwrap();
    let build = |number: usize| {
        Request::Transfer(Transfer {
            id: TransferId((number as u128).to_le_bytes()),
            debit_account: create_id(0),
            credit_account: create_id(destination),
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        })
    };
    (0..count).map(build).collect()
}

fn build_command(limit: Limit, value: u64) -> Request {
    let action =
        AdminAction::SetLimits(LimitChange { bank: None, values: vec![(limit, Some(value))] });
    let (id, operator) = (TransferId([0; 16]), CredentialId::default());
    Request::Administer(Box::new(AdminRequest { id, operator, action }))
}

pub(crate) struct TestLedger {
    ledger: Ledger,
    pub limiter: Arc<Limiter>,
    now: Now,
}

impl TestLedger {
    pub fn new() -> Self {
        let region = Region {
            name: "sg".to_owned(),
            banks: vec![BankId(HEAVY), BankId(LIGHT)],
            replica_keys: vec![(&SigningKey::from_bytes(&[1; 32])).into()],
        };
        let ledger = Ledger::new(Arc::new(Genesis::new(vec![region]).unwrap()), RegionId(0));
        let now = Now { monotonic_us: 0, unix_ms: 1 << 40 };
        Self { limiter: Arc::new(Limiter::new(&ledger)), ledger, now }
    }

    pub fn set_limit(&mut self, limit: Limit, value: u64) {
        self.execute(vec![build_command(limit, value)]);
    }

    pub fn execute(&mut self, requests: Vec<Request>) {
        self.execute_at(self.now.unix_ms, requests);
    }

    fn execute_at(&mut self, time_ms: u64, requests: Vec<Request>) {
        let block = Block { time_ms, requests, ..Block::default() };
        let results = self.ledger.execute(&block, &mut MemoryOutbox::default()).unwrap().results;
        let events = (&block.requests[..], &results.outcomes[..]);
        self.limiter.record_block(&self.ledger, events, time_ms, self.now);
    }

    fn advance_seconds(&mut self, seconds: u64) {
        self.now.monotonic_us += seconds * 1_000_000;
        self.now.unix_ms += seconds * 1000;
    }

    fn find_refusal(&self, requests: &[Request]) -> Option<(Limit, u32)> {
        let refusal = self.limiter.check_requests(requests, self.now).err()?;
        assert!(refusal.detail.contains(refusal.limit.get_name()), "{refusal:?}");
        Some((refusal.limit, refusal.retry_after_seconds))
    }

    /// Returns the limit that refuses a transfer of each of the two banks.
    fn list_limits(&self) -> [Option<Limit>; 2] {
        [HEAVY, LIGHT].map(|bank| Some(self.find_refusal(&build_transfers(bank, 0, 1))?.0))
    }
}

#[test]
fn default_rejection_burst_refuses_only_its_bank_until_the_stated_time() {
    let (mut ledger, transfer) = (TestLedger::new(), build_transfers(HEAVY, 0, 1));
    ledger.execute(build_transfers(HEAVY, 0, 99_999));
    assert_eq!(ledger.list_limits(), [None, None]);
    ledger.execute(build_transfers(HEAVY, 0, 2501));
    assert_eq!(ledger.find_refusal(&transfer), Some((Limit::RejectionBurst, 3)));
    ledger.advance_seconds(2);
    assert_eq!(ledger.list_limits(), [Some(Limit::RejectionBurst), None]);
    ledger.advance_seconds(1);
    assert_eq!(ledger.list_limits(), [None, None]);
}

#[test]
fn old_blocks_are_charged_at_their_own_times() {
    let mut ledger = TestLedger::new();
    ledger.set_limit(Limit::RejectionBurst, 2000);
    for age_seconds in (0..20).rev() {
        ledger.execute_at(ledger.now.unix_ms - age_seconds * 1000, build_transfers(HEAVY, 0, 900));
    }
    assert_eq!(ledger.list_limits(), [None, None]);
}

#[test]
fn replay_with_a_clock_that_is_behind_is_no_burst() {
    let mut ledger = TestLedger::new();
    ledger.set_limit(Limit::RejectionBurst, 2000);
    let start_ms = ledger.now.unix_ms + 3_600_000;
    for index in 0..20 {
        ledger.execute_at(start_ms + index * 1000, build_transfers(HEAVY, 0, 900));
    }
    assert_eq!(ledger.list_limits(), [None, None]);
    ledger.execute_at(start_ms + 20_000, build_transfers(HEAVY, 0, 2500));
    assert_eq!(ledger.list_limits(), [Some(Limit::RejectionBurst), None]);
}

#[test]
fn catch_up_after_a_replay_with_a_clock_that_is_behind_is_no_burst() {
    let mut ledger = TestLedger::new();
    ledger.set_limit(Limit::RejectionBurst, 2000);
    let start_ms = ledger.now.unix_ms + 3_600_000;
    ledger.execute_at(start_ms, build_transfers(HEAVY, 0, 900));
    // The voters' samples correct the estimate.
    ledger.now.unix_ms = start_ms + 20_000;
    for index in 1..=20 {
        ledger.execute_at(start_ms + index * 1000, build_transfers(HEAVY, 0, 900));
    }
    assert_eq!(ledger.list_limits(), [None, None]);
}

#[test]
fn operator_is_never_refused() {
    let mut ledger = TestLedger::new();
    ledger.set_limit(Limit::WriteBurst, 0);
    assert_eq!(ledger.list_limits(), [Some(Limit::WriteBurst); 2]);
    assert_eq!(ledger.find_refusal(&[build_command(Limit::WriteBurst, 1)]), None);
}

#[test]
fn heaviest_writer_is_refused_first_as_the_disk_fills() {
    let mut ledger = TestLedger::new();
    ledger.execute([build_transfers(HEAVY, 0, 10_000), build_transfers(LIGHT, 0, 100)].concat());
    let list_limits = |available_bytes| {
        let min_available_bytes = 4_000_000;
        let storage = StorageStatus { available_bytes, min_available_bytes, ..Default::default() };
        ledger.limiter.record_storage(&storage);
        ledger.list_limits()
    };
    assert_eq!(list_limits(6_000_000), [None, None]);
    assert_eq!(list_limits(5_000_000), [Some(Limit::DiskSpace), None]);
    assert_eq!(list_limits(1_000_000), [Some(Limit::DiskSpace), None]);
    assert_eq!(list_limits(50_000), [Some(Limit::DiskSpace); 2]);
}

#[test]
fn light_writer_continues_while_the_endings_may_need_all_of_the_free_space() {
    let mut ledger = TestLedger::new();
    ledger.execute([build_transfers(HEAVY, 0, 10_000), build_transfers(LIGHT, 0, 100)].concat());
    let (available_bytes, min_available_bytes) = (100_000_000, 4_000_000);
    let storage = StorageStatus { available_bytes, min_available_bytes, ..Default::default() };
    ledger.limiter.record_storage(&storage);
    assert_eq!(ledger.list_limits(), [None, None]);
    ledger.limiter.record_ending_bytes(2 * available_bytes);
    assert_eq!(ledger.list_limits(), [Some(Limit::DiskSpace), None]);
}

#[test]
fn openings_and_then_transfers_of_the_heaviest_writer_are_refused_as_memory_fills() {
    let mut ledger = TestLedger::new();
    ledger.execute([build_openings(HEAVY, 0..10_000), build_openings(LIGHT, 0..100)].concat());
    let list_limits = |available_bytes| {
        ledger.limiter.record_memory(MemoryStatus { total_bytes: 5_000_000, available_bytes });
        let find_limit = |bank| Some(ledger.find_refusal(&build_openings(bank, 0..1))?.0);
        ([HEAVY, LIGHT].map(find_limit), ledger.list_limits())
    };
    let only_heavy = [Some(Limit::Memory), None];
    assert_eq!(list_limits(3_000_000), ([None, None], [None, None]));
    assert_eq!(list_limits(2_000_000), (only_heavy, [None, None]));
    assert_eq!(list_limits(900_000), (only_heavy, only_heavy));
}
