//! A region that executes one transfer at a time, and keeps every hold and decision.

use std::collections::{BTreeMap, BTreeSet};

use zledger_state::{BlockResults, CommandResult};
use zledger_types::service::{BankFlows, OldestHold};
use zledger_types::*;

const MAX_SUPPLY: u64 = MAX_REGION_COUNT as u64 * Amount::MAX.get();

pub struct Hold {
    pub transfer: Transfer,
    pub time_ms: u64,
    pub has_ended: bool,
    /// The reason for its refund.
    pub reason: Option<Reason>,
}

#[derive(Default)]
pub struct RegionModel {
    pub accounts: BTreeMap<AccountId, Account>,
    pub holds: Vec<Hold>,
    /// The peer's transfers, each with its refusal.
    pub decisions: Vec<(Transfer, Option<Reason>)>,
    pub resolved_count: u64,
    /// The number of holds in the tree, which the caller copies from the ledger.
    pub sendable_count: u64,
    pub is_version_4: bool,
    is_stopped: bool,
    suspended_banks: BTreeSet<BankId>,
    /// The peer's side of the channel, in the recorded head.
    peer_summary: ChannelSummary,
    time_ms: u64,
}

impl RegionModel {
    pub fn execute_block(&mut self, region: RegionId, block: &Block) -> BlockResults {
        self.time_ms = block.time_ms;
        let execute = |request| self.execute_request(request).unwrap_or_else(Outcome::Rejected);
        let outcomes = block.requests.iter().map(execute).collect();
        let commands = block.commands.iter().map(|it| self.execute_command(region, it)).collect();
        BlockResults { outcomes, commands }
    }

    pub fn get_oldest_held_time_ms(&self) -> Option<u64> {
        self.holds.get(self.resolved_count as usize).map(|hold| hold.time_ms)
    }

    pub fn sum_flows(&self) -> BTreeMap<Currency, Flows> {
        let mut flows = BTreeMap::<_, Flows>::new();
        for Hold { transfer, has_ended, reason, .. } in &self.holds {
            let flows = flows.entry(transfer.currency).or_default();
            flows.sent.record(transfer.amount);
            match reason {
                Some(_) => flows.refunded.record(transfer.amount),
                None if *has_ended => flows.released.record(transfer.amount),
                None => {}
            }
        }
        for (transfer, refusal) in &self.decisions {
            let Flows { credited, refused, .. } = flows.entry(transfer.currency).or_default();
            if refusal.is_some() { refused } else { credited }.record(transfer.amount);
        }
        flows
    }

    /// Returns the rows of the bank report, with their refunds in the order of the reasons.
    pub fn list_bank_flows(&self) -> Vec<BankFlows> {
        let mut rows = BTreeMap::new();
        for &Hold { ref transfer, time_ms, has_ended, reason } in &self.holds {
            let (bank, currency) = (transfer.debit_account.bank(), transfer.currency);
            let row = rows.entry((bank, currency)).or_insert_with(|| BankFlows {
                destination: transfer.credit_account.region(),
                bank,
                currency,
                sent: Tally::default(),
                released: Tally::default(),
                refunds: Vec::new(),
                oldest_hold: None,
            });
            row.sent.record(transfer.amount);
            if let Some(reason) = reason {
                let index = row.refunds.partition_point(|it| (it.0 as u8) < reason as u8);
                if row.refunds.get(index).is_none_or(|it| it.0 != reason) {
                    row.refunds.insert(index, (reason, Tally::default()));
                }
                row.refunds[index].1.record(transfer.amount);
            } else if has_ended {
                row.released.record(transfer.amount);
            } else {
                let create_hold = || OldestHold { transfer: transfer.clone(), time_ms };
                row.oldest_hold.get_or_insert_with(create_hold);
            }
        }
        rows.into_values().collect()
    }

    fn execute_request(&mut self, request: &Request) -> Result<Outcome, Reason> {
        match request {
            Request::Transfer(transfer) => return self.hold_transfer(transfer),
            &Request::OpenAccount(id, currency) => {
                let status = AccountStatus::Open;
                self.accounts.insert(id, Account { id, currency, status, available: 0, held: 0 });
            }
            Request::Issue(change) => {
                self.find_open(change.account, change.currency)?.available += change.amount.get();
            }
            Request::ChangeAccount(change) => self.change_account(change)?,
            Request::Cancel(hold) => {
                self.cancel_hold(hold.sequence, Reason::Cancelled).ok_or(Reason::TooLate)?;
            }
            Request::Administer(request) => match request.action {
                AdminAction::SetSuspension { bank, is_suspended: true } => {
                    self.suspended_banks.insert(bank);
                }
                AdminAction::SetSuspension { bank, .. } => _ = self.suspended_banks.remove(&bank),
                AdminAction::ActivateProtocolVersion(_) => self.is_version_4 = true,
                _ => panic!("the model lacks {request:?}"),
            },
            _ => panic!("the model lacks {request:?}"),
        }
        Ok(Outcome::Settled)
    }

    fn execute_command(&mut self, region: RegionId, command: &Command) -> CommandResult {
        match command {
            Command::DeliverHolds(_, holds) => return self.decide_holds(holds),
            Command::DeliverOutcomes(_, outcomes)
                if self.is_stopped || outcomes.get_end() > self.peer_summary.decided_count =>
            {
                return CommandResult::Ignored;
            }
            Command::DeliverOutcomes(_, outcomes)
            | Command::DeliverFinalOutcomes(_, outcomes, _) => return self.resolve_holds(outcomes),
            Command::ExpireHolds(holds) => {
                let expire = |hold: &NumberedHold| {
                    hold.transfer.deadline_ms.is_some_and(|it| it < self.time_ms)
                        && self.cancel_hold(hold.sequence, Reason::DeadlineExpired).is_some()
                };
                return CommandResult::Expired(holds.iter().map(expire).collect());
            }
            Command::Control(Control::RecordHeads { head, .. }) => {
                self.peer_summary = head.head.channels[region.index()].clone();
            }
            Command::Control(Control::RaiseAlarm(_)) => self.is_stopped = true,
            Command::Control(Control::SetLinkState(..) | Control::SetHeadConfirmed(_, true)) => {}
            _ => panic!("the model lacks {command:?}"),
        }
        CommandResult::Applied
    }

    fn change_account(&mut self, change: &StatusChange) -> Result<(), Reason> {
        let account = self.accounts.get_mut(&change.account).ok_or(Reason::AccountNotFound)?;
        account.status = match change.action {
            AccountAction::Close if account.available + account.held > 0 => {
                return Err(Reason::AccountNotEmpty);
            }
            AccountAction::Close => AccountStatus::Closed,
            _ if account.status == AccountStatus::Closed => return Err(Reason::AccountClosed),
            AccountAction::Freeze => AccountStatus::Frozen,
            AccountAction::Unfreeze => AccountStatus::Open,
        };
        Ok(())
    }

    fn hold_transfer(&mut self, transfer: &Transfer) -> Result<Outcome, Reason> {
        self.check_bank(transfer.debit_account)?;
        let (payer, amount) =
            (self.find_open(transfer.debit_account, transfer.currency)?, transfer.amount.get());
        payer.available = payer.available.checked_sub(amount).ok_or(Reason::InsufficientFunds)?;
        payer.held += amount;
        let (transfer, time_ms) = (transfer.clone(), self.time_ms);
        self.holds.push(Hold { transfer, time_ms, has_ended: false, reason: None });
        Ok(Outcome::Held { sequence: self.holds.len() as u64 - 1 })
    }

    fn cancel_hold(&mut self, sequence: u64, reason: Reason) -> Option<()> {
        let is_open = !self.holds[sequence as usize].has_ended;
        (self.is_version_4 && is_open && sequence >= self.sendable_count)
            .then(|| self.end_hold(sequence, Some(reason)))
    }

    fn end_hold(&mut self, sequence: u64, reason: Option<Reason>) {
        let hold = &mut self.holds[sequence as usize];
        (hold.has_ended, hold.reason) = (true, reason);
        let payer = self.accounts.get_mut(&hold.transfer.debit_account).unwrap();
        payer.held -= hold.transfer.amount.get();
        if reason.is_some() {
            payer.available += hold.transfer.amount.get();
        }
    }

    fn decide_holds(&mut self, holds: &HoldBatch) -> CommandResult {
        let end = holds.first_sequence + holds.transfers.len() as u64;
        let is_next = holds.first_sequence == self.decisions.len() as u64;
        if self.is_stopped || !is_next || end > self.peer_summary.sent_count {
            return CommandResult::Ignored;
        }
        let mut refusals = Vec::new();
        for (offset, transfer) in (0..).zip(&holds.transfers) {
            let cancellation = holds.mask.as_ref().and_then(|it| it.get_reason(offset.into()));
            let refusal = cancellation.or_else(|| self.credit_transfer(transfer).err());
            refusals.extend(refusal.map(|reason| Refusal { offset, reason }));
            self.decisions.push((transfer.clone(), refusal));
        }
        CommandResult::Decided(refusals)
    }

    fn credit_transfer(&mut self, transfer: &Transfer) -> Result<(), Reason> {
        self.check_bank(transfer.credit_account)?;
        let accounts = self.accounts.values().filter(|it| it.currency == transfer.currency);
        let (supply, time_ms) = (accounts.map(|it| it.available).sum::<u64>(), self.time_ms);
        let payee = self.find_open(transfer.credit_account, transfer.currency)?;
        if transfer.deadline_ms.is_some_and(|deadline_ms| deadline_ms < time_ms) {
            return Err(Reason::DeadlineExpired);
        }
        if supply + transfer.amount.get() > MAX_SUPPLY {
            return Err(Reason::SupplyCapExceeded);
        }
        payee.available += transfer.amount.get();
        Ok(())
    }

    fn resolve_holds(&mut self, outcomes: &OutcomeBatch) -> CommandResult {
        if outcomes.first_sequence != self.resolved_count {
            return CommandResult::Ignored;
        }
        let (mut refunded, mut skips) = (Vec::new(), Vec::new());
        for (offset, sequence) in (0..).zip(outcomes.get_sequences()) {
            let (hold, reason) = (&self.holds[sequence as usize], outcomes.find_refusal(sequence));
            if hold.has_ended {
                skips.push(offset);
            } else {
                refunded.extend(reason.map(|_| hold.transfer.clone()));
                self.end_hold(sequence, reason);
            }
            self.resolved_count += 1;
        }
        match skips.is_empty() {
            true => CommandResult::Resolved(refunded),
            false => CommandResult::ResolvedWithSkips(refunded, skips),
        }
    }

    fn check_bank(&self, id: AccountId) -> Result<(), Reason> {
        (!self.suspended_banks.contains(&id.bank())).then_some(()).ok_or(Reason::BankSuspended)
    }

    fn find_open(&mut self, id: AccountId, currency: Currency) -> Result<&mut Account, Reason> {
        let account = self.accounts.get_mut(&id).ok_or(Reason::AccountNotFound)?;
        match account.status {
            AccountStatus::Open if account.currency == currency => Ok(account),
            AccountStatus::Open => Err(Reason::CurrencyMismatch),
            AccountStatus::Frozen => Err(Reason::AccountFrozen),
            AccountStatus::Closed => Err(Reason::AccountClosed),
        }
    }
}
