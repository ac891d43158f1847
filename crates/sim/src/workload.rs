//! What the clients send, and when they send it again.

use zledger_types::service::{ReceiptMode, ServiceError};
use zledger_types::{
    AccountAction, AccountId, AdminAction, AdminRequest, Amount, BalanceFloor, BankId,
    BulkIssuance, Currency, MAX_CHANNEL_BATCH_SIZE, ProtocolVersion, Reference, RegionId, Request,
    StatusChange, SupplyChange, Transfer, TransferDetails, TransferId,
};

use crate::check::{Invocation, Verdict};
use crate::client::{Job, Operation, Reply};
use crate::machine::Address;
use crate::process::Thread;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, START_UNIX_MS, World};

/// The accounts below this number are funded at the start. The next four are opened at random.
const FUNDED_ACCOUNT_COUNT: u64 = 8;
const ACCOUNT_COUNT: u64 = FUNDED_ACCOUNT_COUNT + 4;
/// A lookup of this many accounts takes the executor's path for large queries.
const LARGE_LOOKUP_SIZE: u64 = 80;
const OPENING_BALANCE: u64 = 10_000;

/// What the clients remember.
#[derive(Default)]
pub(crate) struct Workload {
    /// Every transfer that was sent by itself or in a small batch.
    pub transfers: Vec<Transfer>,
    /// The number of required jobs that have not succeeded.
    pub required_count: usize,
    /// The last checkpoint that a remote read returned, in any region.
    remote_checkpoint: u64,
}

pub(crate) fn list_account_ids(region: RegionId) -> impl Iterator<Item = AccountId> {
    (0..ACCOUNT_COUNT).map(move |number| create_account_id(region, number))
}

pub(crate) fn get_bank(region: RegionId) -> BankId {
    BankId(u16::from(region.0) + 1)
}

fn create_account_id(region: RegionId, number: u64) -> AccountId {
    AccountId::new(region, get_bank(region), number).expect("the parts are small")
}

fn get_currency(account: AccountId) -> Currency {
    let code = if account.number() % 6 == 5 { "JPY" } else { "EUR" };
    code.parse().expect("the code is in ISO 4217")
}

fn create_amount(minor_units: u64) -> Amount {
    Amount::new(minor_units).expect("the workload's amounts are small and positive")
}

impl World {
    /// Opens and funds the accounts of `region`.
    pub fn start_setup(&mut self, region: RegionId) {
        let ids: Vec<_> = list_account_ids(region).take(FUNDED_ACCOUNT_COUNT as usize).collect();
        let mut requests: Vec<_> =
            ids.iter().map(|&id| Request::OpenAccount(id, get_currency(id))).collect();
        for accounts in ids.chunk_by(|&first, &second| get_currency(first) == get_currency(second))
        {
            requests.push(Request::IssueBulk(BulkIssuance {
                id: TransferId(self.random.draw_bytes()),
                currency: get_currency(accounts[0]),
                items: accounts.iter().map(|&id| (id, create_amount(OPENING_BALANCE))).collect(),
            }));
        }
        self.require_operation(region, None, Operation::Submit(requests, ReceiptMode::Shared));
    }

    /// Repeats `operation` until it succeeds.
    pub fn require_operation(
        &mut self,
        region: RegionId,
        replica: Option<u8>,
        operation: Operation,
    ) {
        self.workload.required_count += 1;
        self.start_job(Job { region, replica, operation, is_required: true });
    }

    /// Returns an operator's command with a new id.
    pub fn create_command(&mut self, action: AdminAction) -> Operation {
        let id = TransferId(self.random.draw_bytes());
        let request = AdminRequest { id, operator: Default::default(), action };
        Operation::Submit(vec![Request::Administer(Box::new(request))], ReceiptMode::Individual)
    }

    /// Starts one random operation, and schedules the next.
    pub fn generate_operation(&mut self) {
        let delay_us = self.random.draw_uniform(0..=2 * self.scenario.operation_interval_us);
        self.schedule_timer(delay_us, Event::Operation);
        let (region, operation) = self.draw_repeated_operation().unwrap_or_else(|| {
            let region = self.draw_region();
            (region, self.draw_new_operation(region))
        });
        let job = Job { region, replica: None, operation, is_required: false };
        if self.random.draw_bool(0.05) {
            self.start_job(job.clone());
        }
        self.start_job(job);
    }

    pub fn start_job(&mut self, job: Job) {
        let random_replica = self.random.draw_index(self.list_replicas(job.region).count()) as u8;
        let mut address =
            Address { region: job.region, replica: job.replica.unwrap_or(random_replica) };
        // Most machines may have been removed, and a required job must find a member in time.
        if job.is_required && job.replica.is_none() {
            let voters = self.list_voters(job.region);
            if !voters.contains(&address) && self.random.draw_bool(0.5) {
                address = self.random.choose_item(&voters);
            }
        }
        let is_deferred = self.is_job_deferred(&job);
        let Some(process) = self.machines[address].process.as_mut().filter(|_| !is_deferred) else {
            return self.retry_job(job);
        };
        let invocation = self.checker.record_invocation(job.region, &job.operation);
        process.clients.start_request(process.replica.service.clone(), job, invocation);
        self.wake_thread(address, Thread::Service);
    }

    pub fn finish_job(&mut self, job: Job, invocation: Invocation, reply: &Reply) -> Verdict {
        self.checker.check_reply(invocation, &job.operation, reply)?;
        self.record_trace(std::mem::discriminant(reply));
        match reply {
            Reply::Evidence(page) => self.add_evidence(job.region, page.clone())?,
            Reply::Remote(remote) => self.workload.remote_checkpoint = remote.checkpoint,
            Reply::Error(ServiceError::Overloaded(_))
                if job.is_required && self.is_outbox_stuck(&job.operation) => {}
            Reply::Error(error) => {
                tracing::debug!(job.is_required, %error, "an operation failed");
                self.retry_job(job);
                return Ok(());
            }
            Reply::Proof(proof)
                if proof
                    .unavailable_regions
                    .iter()
                    .any(|&region| self.can_supply_event(region, job.region)) =>
            {
                self.retry_job(job);
                return Ok(());
            }
            _ => {}
        }
        self.workload.required_count -= usize::from(job.is_required);
        Ok(())
    }

    /// Returns whether `source` must eventually get an event from `destination`. Under protocol
    /// version 2 it takes only a session, so that no relay reads it.
    fn can_supply_event(&self, destination: RegionId, source: RegionId) -> bool {
        self.is_link_up(source, destination)
            || [source, destination]
                .iter()
                .all(|end| !self.scenario.settings.disabled_detours.contains(end))
    }

    /// Returns whether `operation` is a transfer over a dead link whose outbox, according to the
    /// model, has no room for it. Its refusal is then final.
    fn is_outbox_stuck(&self, operation: &Operation) -> bool {
        let Operation::Submit(requests, _) = operation else { return false };
        let [Request::Transfer(transfer)] = &requests[..] else { return false };
        let link = (transfer.debit_account.region(), transfer.credit_account.region());
        let open_count = self.checker.count_open_holds(|from, to| (from, to) == link);
        // A region has one bank, whose share is half of the outbox.
        (!self.is_link_up(link.0, link.1) || self.is_waiting_for_time(link.0, link.1))
            && 2 * (open_count + 1) > self.scenario.settings.link.max_buffered_count
    }

    pub fn retry_job(&mut self, job: Job) {
        let is_write = matches!(job.operation, Operation::Submit(..) | Operation::Cancel(..));
        if job.is_required || is_write && self.random.draw_bool(0.6) {
            let delay_us = self.random.draw_uniform(MILLISECOND_US..=SECOND_US / 2);
            self.schedule_timer(delay_us, Event::Retry(Box::new(job)));
        }
    }

    pub fn draw_transfer(&mut self, source: RegionId) -> Transfer {
        let is_remote = self.random.draw_bool(self.scenario.cross_region_probability);
        let destination = if is_remote { self.draw_other_region(source) } else { source };
        let debit_account = self.draw_account(source);
        let deadline_ms = START_UNIX_MS + self.now_us / 1000 + self.random.draw_uniform(0..=3000);
        let mut transfer = Transfer {
            id: TransferId(self.random.draw_bytes()),
            debit_account,
            credit_account: self.draw_account(destination),
            amount: create_amount(self.random.draw_logarithmic(1..=OPENING_BALANCE)),
            currency: get_currency(debit_account),
            reference: self.random.draw_bool(0.1).then(|| "invoice".into()),
            deadline_ms: self.random.draw_bool(0.1).then_some(deadline_ms),
        };
        if self.scenario.initial_version < ProtocolVersion::V4 {
            return transfer;
        }
        // An eighth have a floor, and an eighth details. The id decides, without a random draw.
        let [selector, length, floor_selector, exponent, ..] = transfer.id.0;
        if floor_selector % 8 == 0 {
            let min_available = Amount::new(1 << (exponent % 24)).expect("it is in range");
            let text = transfer.get_reference_text().map(Into::into);
            let floor = BalanceFloor { min_available, text };
            transfer.reference = Some(Reference::Floor(floor.into()).into());
        }
        if selector % 8 > 0 {
            return transfer;
        }
        // Long details are compressed, and close the channel batches of a large batch early.
        let scale = if selector % 32 == 0 { 16 } else { 2 };
        let (salt, text) = (transfer.id.0, "d".repeat(1 + scale * usize::from(length)).into());
        transfer.with_details(TransferDetails::Open { salt, text })
    }

    /// Issues more than an opening balance, and sends all of it to another region. If `source` loses
    /// that block, its rebuild has a shortfall.
    pub fn send_issued_money(&mut self, source: RegionId) {
        let (destination, amount) =
            (self.draw_other_region(source), create_amount(3 * OPENING_BALANCE));
        let credit_account = self.draw_account(destination);
        let transfer = Transfer { credit_account, amount, ..self.draw_transfer(source) };
        let Transfer { debit_account: account, currency, .. } = transfer;
        let id = TransferId(self.random.draw_bytes());
        let issuance = Request::Issue(SupplyChange { id, account, amount, currency });
        let operation =
            Operation::Submit(vec![issuance, Request::Transfer(transfer)], ReceiptMode::Shared);
        self.start_job(Job { region: source, replica: None, operation, is_required: false });
    }

    /// Sends some transfers of 1 from `source` to `destination`.
    pub fn send_small_transfers(&mut self, source: RegionId, destination: RegionId) {
        let mut requests = Vec::new();
        for _ in 0..4 {
            let (credit_account, amount) = (self.draw_account(destination), create_amount(1));
            let transfer = Transfer { credit_account, amount, ..self.draw_transfer(source) };
            self.workload.transfers.push(transfer.clone());
            requests.push(Request::Transfer(transfer));
        }
        let operation = Operation::Submit(requests, ReceiptMode::Shared);
        self.start_job(Job { region: source, replica: None, operation, is_required: false });
    }

    /// Returns an operation on an earlier transfer, with a preference for recent ones.
    fn draw_repeated_operation(&mut self) -> Option<(RegionId, Operation)> {
        let count = self.workload.transfers.len();
        if count == 0 || !self.random.draw_bool(0.3) {
            return None;
        }
        let age = self.random.draw_logarithmic(1..=count as u64) as usize;
        let mut transfer = self.workload.transfers[count - age].clone();
        let (source, key) = (transfer.debit_account.region(), transfer.get_key());
        let either = self.random.choose_item(&[source, source, transfer.credit_account.region()]);
        Some(match self.random.draw_index(10) {
            0 => (source, Operation::Cancel(vec![key], ReceiptMode::Individual)),
            1..4 => (either, Operation::ReadTransfer(key)),
            // Only these proofs can need the other region.
            6 if let Some(held) = self.checker.find_undelivered_outcome(source) => {
                (source, Operation::Prove(held.get_key()))
            }
            // The channel's first transfer then needs the outcome tree of an earlier checkpoint.
            5 if let Some(held) = self.checker.find_undelivered_outcome(source) => {
                (source, Operation::Prove(self.checker.get_first_hold(held).get_key()))
            }
            4..7 => (either, Operation::Prove(key)),
            variant => {
                transfer.amount = create_amount(transfer.amount.get() + u64::from(variant == 9));
                (source, Operation::Submit(vec![Request::Transfer(transfer)], ReceiptMode::Shared))
            }
        })
    }

    fn draw_new_operation(&mut self, region: RegionId) -> Operation {
        let remote_region = self.draw_other_region(region);
        let requests = match self.random.draw_index(1000) {
            0..170 => return Operation::ReadAccounts(list_account_ids(region).collect()),
            170..200 => {
                return Operation::ReadAccounts(
                    (0..LARGE_LOOKUP_SIZE)
                        .map(|number| create_account_id(region, number))
                        .collect(),
                );
            }
            200..350 if remote_region != region => {
                let min_checkpoint = self.random.choose_item(&[0, self.workload.remote_checkpoint]);
                return Operation::ReadRemote(self.draw_account(remote_region), min_checkpoint);
            }
            500..520 if let Some(operation) = self.draw_cancellation(region, remote_region) => {
                return operation;
            }
            350..370 => return Operation::ReadCheckpoint,
            370..372 => self.draw_large_batch(region),
            372..500 => {
                (0..self.random.draw_uniform(2..=8)).map(|_| self.draw_request(region)).collect()
            }
            _ => vec![self.draw_request(region)],
        };
        let mode = self.random.choose_item(&[ReceiptMode::Individual, ReceiptMode::Shared]);
        let is_small = requests.len() < MAX_CHANNEL_BATCH_SIZE;
        Operation::Submit(requests, if is_small { mode } else { ReceiptMode::Shared })
    }

    /// Returns more than one channel batch of transfers on one channel.
    fn draw_large_batch(&mut self, region: RegionId) -> Vec<Request> {
        let template = Transfer { amount: create_amount(1), ..self.draw_transfer(region) };
        let ids = (0..MAX_CHANNEL_BATCH_SIZE + 20).map(|_| TransferId(self.random.draw_bytes()));
        ids.map(|id| Request::Transfer(Transfer { id, ..template.clone() })).collect()
    }

    fn draw_request(&mut self, region: RegionId) -> Request {
        let account = self.draw_account(region);
        let number = self.random.draw_uniform(FUNDED_ACCOUNT_COUNT - 2..=ACCOUNT_COUNT - 1);
        let rare_account = create_account_id(region, number);
        let change = SupplyChange {
            id: TransferId(self.random.draw_bytes()),
            account,
            amount: create_amount(self.random.draw_logarithmic(1..=OPENING_BALANCE)),
            currency: get_currency(account),
        };
        match self.random.draw_index(100) {
            0..4 => Request::OpenAccount(rare_account, get_currency(rare_account)),
            4..10 => Request::ChangeAccount(StatusChange {
                id: change.id,
                account: rare_account,
                action: self.random.choose_item(&[
                    AccountAction::Freeze,
                    AccountAction::Unfreeze,
                    AccountAction::Close,
                ]),
                is_by_operator: self.random.draw_bool(0.3),
            }),
            10..14 => Request::Issue(change),
            14..16 => Request::Redeem(change),
            _ => {
                let transfer = self.draw_transfer(region);
                self.workload.transfers.push(transfer.clone());
                Request::Transfer(transfer)
            }
        }
    }

    /// Low numbers are the hot accounts.
    pub fn draw_account(&mut self, region: RegionId) -> AccountId {
        create_account_id(region, self.random.draw_logarithmic(1..=ACCOUNT_COUNT) - 1)
    }
}
