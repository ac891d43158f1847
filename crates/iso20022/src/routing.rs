//! Chooses the two ledger accounts of a payment.
//!
//! The payer is always the authenticated bank; a message can only contradict that. A failure here
//! depends on the directory, so it is recorded like any other rejection: otherwise a resend could
//! settle a payment that the bank already knows as rejected. It is recorded as a transfer to the
//! *null account*, `REGION:0:0`, which no bank can open.

use zledger_types::{AccountId, BankId, Directory, Genesis, RegionId, Transfer};

use crate::reference::Reference;
use crate::xml::Element;
use crate::{Instruction, ReasonCode, StatusReason};

/// One side of a payment, as the message names it.
#[derive(Debug)]
pub(crate) struct Party {
    /// An account id in the ledger's notation. Any other account is in a bank's own books.
    ledger_account: Option<String>,
    /// BICs and member ids, from the bank nearest to the ledger to the farthest.
    identifiers: Vec<String>,
}

impl Party {
    pub fn read_debtor(
        transaction: &Element,
        agent: Option<&Element>,
    ) -> Result<Self, StatusReason> {
        Self::read(transaction, agent, &["DbtrAgt", "Dbtr"], ["DbtrAcct", "DbtrAgtAcct"])
    }

    pub fn read_creditor(
        transaction: &Element,
        agent: Option<&Element>,
    ) -> Result<Self, StatusReason> {
        let agent_names = ["IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt", "Cdtr"];
        Self::read(transaction, agent, &agent_names, ["CdtrAcct", "CdtrAgtAcct"])
    }

    fn read(
        transaction: &Element,
        first_agent: Option<&Element>,
        agent_names: &[&str],
        account_names: [&str; 2],
    ) -> Result<Self, StatusReason> {
        let mut party = Self { ledger_account: None, identifiers: Vec::new() };
        party.add_identifiers(first_agent)?;
        for name in agent_names {
            party.add_identifiers(transaction.find_element(name)?)?;
        }
        for name in account_names {
            let Some(account) = transaction.find_element(name)? else { continue };
            // A mistyped ledger account must fail, and not select the default account.
            let id = account.find_text("Id/Othr/Id")?.filter(|id| id.matches(':').count() == 2);
            party.ledger_account = party.ledger_account.or(id.map(str::to_owned));
        }
        Ok(party)
    }

    fn add_identifiers(&mut self, agent: Option<&Element>) -> Result<(), StatusReason> {
        let Some(agent) = agent else { return Ok(()) };
        let Some(institution) = agent.find_element("FinInstnId")? else { return Ok(()) };
        let bic = institution.find_text("BICFI")?.or(institution.find_text("BIC")?);
        self.identifiers.extend(bic.map(str::to_owned));
        if let Some(member) = institution.find_text("ClrSysMmbId/MmbId")? {
            let system = institution.find_text("ClrSysMmbId/ClrSysId/Cd")?;
            let system = system.or(institution.find_text("ClrSysMmbId/ClrSysId/Prtry")?);
            self.identifiers.push(format!("{}:{member}", system.unwrap_or_default()));
        }
        Ok(())
    }

    fn list_members(&self, directory: &Directory) -> impl Iterator<Item = BankId> {
        self.identifiers.iter().filter_map(|text| directory.find_bank(&text.parse().ok()?))
    }
}

/// The reason why a payment has no accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RoutingFailure {
    #[error("no bank on the debtor's side is in the directory")]
    UnknownDebtorBank,
    #[error("no bank on the creditor's side is in the directory")]
    UnknownCreditorBank,
    #[error("the paying bank or account is not the sender's")]
    ForeignDebtor,
    #[error("the debit account does not exist, or the bank has no default for the currency")]
    NoDebitAccount,
    #[error(
        "the credit account is malformed, another bank's or the debit account, or the bank has no \
         default for the currency"
    )]
    NoCreditAccount,
}

impl RoutingFailure {
    pub fn get_code(self) -> ReasonCode {
        match self {
            Self::UnknownDebtorBank => ReasonCode::InvalidDebtorBankIdentifier,
            Self::UnknownCreditorBank => ReasonCode::InvalidCreditorBankIdentifier,
            Self::ForeignDebtor => ReasonCode::TransactionForbidden,
            Self::NoDebitAccount => ReasonCode::InvalidDebtorAccountNumber,
            Self::NoCreditAccount => ReasonCode::InvalidCreditorAccountNumber,
        }
    }

    pub fn from_code(code: &str) -> Option<Self> {
        let failures = [
            Self::UnknownDebtorBank,
            Self::UnknownCreditorBank,
            Self::ForeignDebtor,
            Self::NoDebitAccount,
            Self::NoCreditAccount,
        ];
        failures.into_iter().find(|failure| failure.get_code().as_str() == code)
    }

    /// Names the values in `instruction` that the failure is about.
    pub fn to_status_reason(self, instruction: &Instruction) -> StatusReason {
        let is_creditor = matches!(self, Self::UnknownCreditorBank | Self::NoCreditAccount);
        let party = if is_creditor { &instruction.creditor } else { &instruction.debtor };
        let names = party.ledger_account.iter().chain(&party.identifiers).map(String::as_str);
        let mut values: Vec<_> = names.chain([instruction.currency.code()]).collect();
        values.dedup();
        self.get_code().with_detail(format!("{self}: {}", values.join(", ")))
    }
}

/// Routes the payments of one bank.
#[derive(Clone, Copy)]
pub struct Router<'a> {
    genesis: &'a Genesis,
    directory: &'a Directory,
    sender: BankId,
    home_region: RegionId,
}

/// The accounts of a payment, or the reason why it has none.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// An account of the sender. Its number is 0 if the message yields none.
    debit_account: AccountId,
    credit_account: Result<AccountId, RoutingFailure>,
}

impl<'a> Router<'a> {
    /// Returns `None` if `sender` is not a member.
    pub fn new(genesis: &'a Genesis, directory: &'a Directory, sender: BankId) -> Option<Self> {
        Some(Self { genesis, directory, sender, home_region: directory.get_home_region(sender)? })
    }

    /// Chooses the accounts of `instruction`.
    pub fn route_payment(&self, instruction: &Instruction) -> Route {
        let named_account = instruction.debtor.ledger_account.as_deref();
        let named_account = named_account.and_then(|text| self.parse_account(text));
        let own_account = named_account.filter(|account| account.bank() == self.sender);
        match self.find_debit_account(instruction) {
            Ok(debit_account) => {
                let credit_account = self.find_credit_account(instruction, debit_account);
                Route { debit_account, credit_account }
            }
            Err(failure) => {
                let placeholder = create_zero_account(self.home_region, self.sender);
                Route {
                    debit_account: own_account.unwrap_or(placeholder),
                    credit_account: Err(failure),
                }
            }
        }
    }

    fn find_debit_account(&self, instruction: &Instruction) -> Result<AccountId, RoutingFailure> {
        let Instruction { debtor, currency, .. } = instruction;
        let named_bank = debtor.list_members(self.directory).next();
        let account = match (&debtor.ledger_account, named_bank) {
            (_, Some(bank)) if bank != self.sender => return Err(RoutingFailure::ForeignDebtor),
            (Some(text), _) => self.parse_account(text),
            (None, None) if !debtor.identifiers.is_empty() => {
                return Err(RoutingFailure::UnknownDebtorBank);
            }
            (None, _) => self.directory.get_settlement_account(self.sender, *currency),
        };
        let account = account.ok_or(RoutingFailure::NoDebitAccount)?;
        (account.bank() == self.sender).then_some(account).ok_or(RoutingFailure::ForeignDebtor)
    }

    fn find_credit_account(
        &self,
        instruction: &Instruction,
        debit_account: AccountId,
    ) -> Result<AccountId, RoutingFailure> {
        let Instruction { creditor, currency, .. } = instruction;
        let banks: Vec<_> = creditor.list_members(self.directory).collect();
        let account = match (&creditor.ledger_account, banks.first()) {
            (Some(text), _) => (self.parse_account(text))
                .filter(|account| banks.is_empty() || banks.contains(&account.bank())),
            (None, Some(&bank)) => self.directory.get_settlement_account(bank, *currency),
            (None, None) => return Err(RoutingFailure::UnknownCreditorBank),
        };
        account.filter(|&account| account != debit_account).ok_or(RoutingFailure::NoCreditAccount)
    }

    fn parse_account(&self, text: &str) -> Option<AccountId> {
        self.directory.parse_account_id(self.genesis, text).ok()
    }
}

impl Route {
    /// The sender's account. Its region, which must record the payment, is the same for every
    /// state of the directory.
    pub fn debit_account(&self) -> AccountId {
        self.debit_account
    }

    /// Returns the transfer to submit for `instruction`. The ledger has one reason for both missing
    /// accounts, and `has_debit_account` lets the record tell them apart.
    pub fn create_transfer(&self, instruction: &Instruction, has_debit_account: bool) -> Transfer {
        let credit_account = (self.credit_account)
            .and_then(|it| has_debit_account.then_some(it).ok_or(RoutingFailure::NoDebitAccount));
        let null_account = create_zero_account(self.debit_account.region(), BankId::TREASURY);
        let reference =
            Reference { routing_failure: credit_account.err(), ..instruction.get_reference() };
        Transfer {
            id: instruction.id,
            debit_account: self.debit_account,
            credit_account: credit_account.unwrap_or(null_account),
            amount: instruction.amount,
            currency: instruction.currency,
            reference: Some(reference.to_string().into()),
            deadline_ms: None,
        }
    }
}

fn create_zero_account(region: RegionId, bank: BankId) -> AccountId {
    AccountId::new(region, bank, 0).expect("the region and the bank exist")
}
