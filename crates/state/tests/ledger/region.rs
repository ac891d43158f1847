//! A ledger with its outbox, and constructors of requests.

use std::sync::Arc;

use zledger_state::{Execution, Ledger, MemoryOutbox};
use zledger_types::encoding::Format;
use zledger_types::*;

pub const A: RegionId = RegionId(0);
pub const B: RegionId = RegionId(1);

pub fn get_euro() -> Currency {
    "EUR".parse().unwrap()
}

pub fn create_genesis() -> Arc<Genesis> {
    let regions = [("a", 1), ("b", 2)].map(|(name, bank)| zledger_types::Region {
        name: name.to_owned(),
        banks: vec![BankId(bank)],
        replica_keys: vec![(&SigningKey::from_bytes(&[bank as u8; 32])).into()],
    });
    Arc::new(Genesis::new(regions.into()).unwrap())
}

pub fn create_id(region: RegionId, number: u64) -> AccountId {
    AccountId::new(region, BankId(1), number).unwrap()
}

pub fn create_transfer(
    debit_account: AccountId,
    credit_account: AccountId,
    amount: u64,
) -> Transfer {
    Transfer {
        id: TransferId([0; 16]),
        debit_account,
        credit_account,
        amount: Amount::new(amount).unwrap(),
        currency: get_euro(),
        reference: None,
        deadline_ms: None,
    }
}

pub fn create_supply_change(account: AccountId, amount: u64) -> SupplyChange {
    let amount = Amount::new(amount).unwrap();
    SupplyChange { id: TransferId([0; 16]), account, amount, currency: get_euro() }
}

pub struct TestRegion {
    pub id: RegionId,
    pub ledger: Ledger,
    pub outbox: MemoryOutbox,
    pub time_ms: u64,
}

impl TestRegion {
    /// Opens the euro accounts 0, 1 and so on with `balances`.
    pub fn new(id: RegionId, balances: &[u64]) -> Self {
        let ledger = Ledger::new(create_genesis(), id);
        let mut region = Self { id, ledger, outbox: MemoryOutbox::default(), time_ms: 1000 };
        for (number, &balance) in (0..).zip(balances) {
            let account = create_id(id, number);
            region.submit(Request::OpenAccount(account, get_euro()));
            if balance > 0 {
                region.submit(Request::Issue(create_supply_change(account, balance)));
            }
        }
        region
    }

    /// Also checks that each event can be read by its index.
    pub fn execute(&mut self, block: Block) -> Execution {
        let block = Block { time_ms: self.time_ms, ..block };
        let execution = self.ledger.execute(&block, &mut self.outbox).unwrap();
        let mut event_count = 0;
        execution.results.visit_events(&block, |event| {
            assert_eq!(execution.results.get_event(&block, event_count), Some(event));
            event_count += 1;
        });
        assert_eq!(execution.results.get_event(&block, event_count), None);
        execution
    }

    pub fn submit(&mut self, request: Request) -> Outcome {
        self.execute(Block { requests: vec![request], ..Block::default() }).results.outcomes[0]
    }

    pub fn apply(&mut self, command: Command) -> Execution {
        self.execute(Block { commands: vec![command], ..Block::default() })
    }

    /// The state machine leaves signatures to the gateway, so the head has none.
    pub fn add_signing_point(&mut self) -> Arc<CertifiedHead> {
        let head = self
            .execute(Block { is_signing_point: true, ..Block::default() })
            .signing_point
            .unwrap()
            .head;
        Arc::new(CertifiedHead { head, signatures: Vec::new() })
    }

    /// Adds a signing point to `peer` and records its head.
    pub fn record_head(&mut self, peer: &mut Self) {
        self.apply(Command::Control(Control::RecordHeads {
            head: peer.add_signing_point(),
            dependencies: vec![],
        }));
    }

    /// Returns the delivery of every closed channel batch of `stream` for `peer`.
    pub fn list_deliveries(&self, peer: RegionId, stream: Stream) -> Vec<Command> {
        let channel_batches = self.outbox.get_channel_batches(peer, stream).iter();
        channel_batches
            .map(|bytes| match stream {
                Stream::Holds => Command::DeliverHolds(self.id, Format::decode(bytes).unwrap()),
                Stream::Outcomes => {
                    Command::DeliverOutcomes(self.id, Format::decode(bytes).unwrap())
                }
            })
            .collect()
    }

    /// Records the head of `peer`, and delivers all of its `stream` from the start.
    pub fn receive(&mut self, peer: &mut Self, stream: Stream) {
        self.record_head(peer);
        self.execute(Block { commands: peer.list_deliveries(self.id, stream), ..Block::default() });
    }

    /// Returns `available` and `held`.
    pub fn get_balance(&self, number: u64) -> (u64, u64) {
        let account = self.ledger.get_account(create_id(self.id, number)).unwrap();
        (account.available, account.held)
    }
}

/// Returns a request of the bank that owns `account`. The state machine does not check ids.
pub fn create_status_change(account: AccountId, action: AccountAction) -> Request {
    let id = TransferId([0; 16]);
    Request::ChangeAccount(StatusChange { id, account, action, is_by_operator: false })
}
