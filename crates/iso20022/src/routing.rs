//! Turns an instruction into a transfer: chooses its two ledger accounts and its deadline.
//!
//! The payer is always the authenticated bank; a message can only contradict that. A failure here
//! depends on the directory or the time, so it is recorded like any other
//! rejection: otherwise a resend could settle a payment that the bank already knows as rejected.
//! It is recorded as a transfer to the *null account*, `REGION:0:0`, which no bank can open.

use zledger_types::{
    AccountId, BankId, Directory, Genesis, ProtocolVersion, RegionId, Transfer, TransferDetails,
};

use crate::identity::Resolution;
use crate::party::{NamedAccount, Party};
use crate::terms::Terms;
use crate::{Instruction, Payment, PaymentStatus, ReasonCode, StatusReason};

const INVALID_DEBIT: ReasonCode = ReasonCode::InvalidDebtorAccountNumber;
const INVALID_CREDIT: ReasonCode = ReasonCode::InvalidCreditorAccountNumber;

/// The state of the region that routing depends on.
#[derive(Clone, Copy)]
pub struct RoutingContext<'a> {
    /// The trust root.
    pub genesis: &'a Genesis,
    /// The region's copy of the bank directory.
    pub directory: &'a Directory,
    /// The current Unix time.
    pub time_ms: u64,
}

/// Routes the payments of one bank.
#[derive(Clone, Copy)]
pub struct Router<'a> {
    context: RoutingContext<'a>,
    sender: BankId,
    home_region: RegionId,
}

/// The accounts of a payment, or the reason why it is rejected.
#[derive(Clone, Debug)]
pub struct Route {
    /// An account of the sender. Its number is 0 if neither the message nor the directory has one.
    debit_account: AccountId,
    credit_account: Result<AccountId, StatusReason>,
    deadline_ms: Option<u64>,
    details: Option<TransferDetails>,
}

impl<'a> Router<'a> {
    /// Returns `None` if `sender` is not a member.
    pub fn new(context: RoutingContext<'a>, sender: BankId) -> Option<Self> {
        Some(Self { context, sender, home_region: context.directory.get_home_region(sender)? })
    }

    /// Chooses the accounts and the deadline of `instruction`.
    pub fn route_payment(&self, instruction: &Instruction) -> Route {
        let named_account = instruction.debtor.ledger_account.as_deref();
        let named_account = named_account.and_then(|text| self.parse_account(text));
        let debit_account = (named_account.filter(|account| account.bank() == self.sender))
            .or(self.context.directory.get_settlement_account(self.sender, instruction.currency))
            .unwrap_or(create_zero_account(self.home_region, self.sender));
        let mut route = Route {
            debit_account,
            credit_account: Ok(debit_account),
            deadline_ms: None,
            details: None,
        };
        route.credit_account = self.complete_route(instruction, &mut route);
        route
    }

    /// Lets [`resolve_payments`](crate::resolve_payments) tell `payments` from the records of protocol
    /// version 1 by the bank that they credit. Without it, each can have any payee.
    pub fn set_payee_banks(&self, payments: &mut [Payment]) {
        if self.context.genesis.protocol_version() > ProtocolVersion::V1 {
            return;
        }
        for instruction in payments.iter_mut().flat_map(|payment| &mut payment.instruction) {
            let credit_account = self.route_payment(instruction).credit_account;
            instruction.payee_bank = credit_account.ok().map(|account| account.bank());
        }
    }

    /// Sets the deadline and the debit account of `route`, and returns the credit account.
    fn complete_route(
        &self,
        instruction: &Instruction,
        route: &mut Route,
    ) -> Result<AccountId, StatusReason> {
        // Any other code would tell the bank that a payment whose original may be paid has failed.
        if let Resolution::Rejected(reason) = &instruction.resolution {
            return Err(reason.clone());
        }
        let terms = instruction.terms.as_ref().map_err(Clone::clone)?;
        route.deadline_ms = terms.schedule.get_deadline_ms(self.context.time_ms)?;
        terms.method_rejection.clone().map_or(Ok(()), Err)?;
        let (debit_names, credit_names) = self.list_ledger_accounts(terms)?;
        let debit_account = self.find_debit_account(instruction, &debit_names)?;
        // Ids are unique per region, so each release must choose the same region for a message.
        if debit_account.region() != route.debit_account.region() {
            return Err(INVALID_DEBIT.with_detail(
                "a debit account outside the sender's home region must be in DbtrAcct/Id/Othr/Id",
            ));
        }
        route.debit_account = debit_account;
        self.find_credit_account(instruction, &credit_names, debit_account)
    }

    /// Returns the elements that name the debit account, and those that name the credit account.
    fn list_ledger_accounts<'t>(
        &self,
        terms: &'t Terms,
    ) -> Result<(Vec<&'t NamedAccount>, Vec<&'t NamedAccount>), StatusReason> {
        let [mut debit_names, mut credit_names] = [&terms.debit_accounts, &terms.credit_accounts]
            .map(|names| {
                Vec::from_iter(
                    names.iter().filter(|name| name.has_ledger_notation(self.context.genesis)),
                )
            });
        for name in &terms.settlement_accounts {
            let account = self.parse_named_account(name, INVALID_DEBIT)?;
            match account.bank() != self.sender && terms.can_credit_settlement_account {
                true => credit_names.push(name),
                false => debit_names.push(name),
            }
        }
        Ok((debit_names, credit_names))
    }

    fn find_debit_account(
        &self,
        instruction: &Instruction,
        names: &[&NamedAccount],
    ) -> Result<AccountId, StatusReason> {
        let Instruction { debtor, currency, .. } = instruction;
        let describe = |code| describe_failure(code, debtor, names, instruction);
        let unknown_bank = || describe(ReasonCode::InvalidDebtorBankIdentifier);
        let banks = debtor.list_members(self.context.directory).ok_or_else(unknown_bank)?;
        if banks.first().is_some_and(|&bank| bank != self.sender) {
            return Err(describe(ReasonCode::TransactionForbidden));
        }
        let account = match self.resolve_names(names, instruction, INVALID_DEBIT)? {
            Some(account) => account,
            None if banks.is_empty() && debtor.list_identifiers().next().is_some() => {
                return Err(unknown_bank());
            }
            None => (self.context.directory.get_settlement_account(self.sender, *currency))
                .ok_or_else(|| describe(INVALID_DEBIT))?,
        };
        let is_own = account.bank() == self.sender;
        is_own.then_some(account).ok_or_else(|| describe(ReasonCode::TransactionForbidden))
    }

    fn find_credit_account(
        &self,
        instruction: &Instruction,
        names: &[&NamedAccount],
        debit_account: AccountId,
    ) -> Result<AccountId, StatusReason> {
        let Instruction { creditor, currency, .. } = instruction;
        let describe = |code| describe_failure(code, creditor, names, instruction);
        let unknown_bank = || describe(ReasonCode::InvalidCreditorBankIdentifier);
        let banks = creditor.list_members(self.context.directory).ok_or_else(unknown_bank)?;
        let account = match (self.resolve_names(names, instruction, INVALID_CREDIT)?, banks.first())
        {
            (Some(account), _) => {
                (banks.is_empty() || banks.contains(&account.bank())).then_some(account)
            }
            (None, Some(&bank)) => self.context.directory.get_settlement_account(bank, *currency),
            (None, None) => return Err(unknown_bank()),
        };
        account.filter(|&account| account != debit_account).ok_or_else(|| describe(INVALID_CREDIT))
    }

    /// Returns the one account that all of `names` stand for. `code` is that of their side.
    fn resolve_names(
        &self,
        names: &[&NamedAccount],
        instruction: &Instruction,
        code: ReasonCode,
    ) -> Result<Option<AccountId>, StatusReason> {
        let mut resolved = None;
        for name in names {
            let NamedAccount { element_name, id, currency } = name;
            let account = self.parse_named_account(name, code)?;
            if *resolved.get_or_insert(account) != account {
                let NamedAccount { element_name: first_name, id: first_id, .. } = names[0];
                let detail = format!("{first_name} is {first_id}, but {element_name} is {id}");
                return Err(code.with_detail(detail));
            }
            let expected = instruction.currency.code();
            if let Some(actual) = currency.as_ref().filter(|&currency| currency != expected) {
                let detail =
                    format!("{element_name}/Ccy is {actual:?}, but the amount is in {expected}");
                return Err(ReasonCode::NotAllowedCurrency.with_detail(detail));
            }
        }
        Ok(resolved)
    }

    fn parse_named_account(
        &self,
        NamedAccount { element_name, id, .. }: &NamedAccount,
        code: ReasonCode,
    ) -> Result<AccountId, StatusReason> {
        self.parse_account(id).ok_or_else(|| {
            code.with_detail(format!(
                "{element_name} is not a member's ledger account, REGION:BANK:NUMBER: {id:?}"
            ))
        })
    }

    fn parse_account(&self, text: &str) -> Option<AccountId> {
        self.context.directory.parse_account_id(self.context.genesis, text).ok()
    }
}

/// Names the values of `party` and `instruction` that the failure is about.
fn describe_failure(
    code: ReasonCode,
    party: &Party,
    names: &[&NamedAccount],
    instruction: &Instruction,
) -> StatusReason {
    let values = names.iter().map(|name| name.id.as_str()).chain(party.list_identifiers());
    let mut values: Vec<_> = values.chain([instruction.currency.code()]).collect();
    values.dedup();
    code.with_detail(format!("{}: {}", code.describe_rejection(), values.join(", ")))
}

impl Route {
    /// The sender's account. Its region, which must record the payment, is the same for every
    /// state of the directory.
    pub fn debit_account(&self) -> AccountId {
        self.debit_account
    }

    /// Makes the transfer of a new payment carry its message, or rejects a payment that is too large
    /// for that, which leaves its id unused. It needs protocol version 4, and a random `salt`.
    pub fn add_details(&mut self, instruction: &mut Instruction, salt: [u8; 16]) {
        if self.credit_account.is_err() || !matches!(instruction.resolution, Resolution::New) {
            return;
        }
        let document = &instruction.document;
        match document.check_length() {
            Ok(_) => self.details = Some(TransferDetails::Open { salt, text: document.to_text() }),
            Err(reason) => {
                instruction.resolution = Resolution::Unrecorded(PaymentStatus::Rejected(reason))
            }
        }
    }

    /// Returns the transfer to submit for `instruction`. The ledger has one reason for both missing
    /// accounts, and `has_debit_account` lets the record tell them apart.
    pub fn create_transfer(&self, instruction: &Instruction, has_debit_account: bool) -> Transfer {
        if let Resolution::Resend(transfer) = &instruction.resolution {
            return Transfer::clone(transfer);
        }
        let credit_account = (self.credit_account.as_ref().map_err(|reason| reason.code))
            .and_then(|&account| has_debit_account.then_some(account).ok_or(INVALID_DEBIT));
        let null_account = create_zero_account(self.debit_account.region(), BankId::TREASURY);
        let reference = instruction.create_reference(credit_account.err());
        let transfer = Transfer {
            id: instruction.id,
            debit_account: self.debit_account,
            credit_account: credit_account.unwrap_or(null_account),
            amount: instruction.amount,
            currency: instruction.currency,
            reference: Some(reference.into()),
            deadline_ms: self.deadline_ms,
        };
        match &self.details {
            Some(details) if credit_account.is_ok() => transfer.with_details(details.clone()),
            _ => transfer,
        }
    }

    /// The chain keeps only the code of a rejection. This adds the explanation to a recorded
    /// `status` whose code the route still has.
    pub(crate) fn explain_status(&self, status: PaymentStatus) -> PaymentStatus {
        match (&status, &self.credit_account) {
            (PaymentStatus::Rejected(recorded), Err(reason)) if recorded.code == reason.code => {
                PaymentStatus::Rejected(reason.clone())
            }
            _ => status,
        }
    }
}

fn create_zero_account(region: RegionId, bank: BankId) -> AccountId {
    AccountId::new(region, bank, 0).expect("the region and the bank exist")
}
