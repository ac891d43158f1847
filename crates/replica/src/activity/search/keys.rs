//! The one definition of the terms that an event has, shared by the indexer and the reader.

use siphasher::sip::SipHasher13;
use zledger_types::service::{AuditKind, ListQuery, ListSubject};
use zledger_types::{
    AccountId, AdminAction, ApprovalSubject, BankId, Currency, DirectoryChange, Event, Outcome,
    Principal, RegionId, Request, Transfer, TransferId,
};

use crate::history::ExecutedBlock;

/// A packed [`Term`]. It has the layout of an account id, with the term's type as the region.
pub(super) type Key = AccountId;

/// A set of events that can be listed. The numbers are part of the stored format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Transfers,
    Openings(Option<Currency>),
    Audit(AuditKind),
}

/// A property of an event by which a listing can select it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Term<'a> {
    /// The event is of the class, and concerns the bank if there is one.
    Class(Class, Option<BankId>),
    /// The event is of the class, and concerns the account.
    Account(Class, AccountId),
    /// A transfer of the bank, or a request of [`BankId::TREASURY`], has the text.
    Reference(BankId, &'a str),
}

impl Term<'_> {
    /// Different references may have the same key, but never those of different banks.
    #[inline]
    pub fn to_key(self) -> Key {
        let (tag, bank, number) = match self {
            Self::Class(class, bank) => {
                let number = match class {
                    Class::Transfers => 0,
                    Class::Audit(kind) => 1 + kind as u64,
                    Class::Openings(currency) => 16 + u64::from(currency.map_or(0, u16::from)),
                };
                (0, bank.unwrap_or(BankId::TREASURY), number)
            }
            Self::Reference(bank, text) => {
                (1, bank, SipHasher13::new().hash(text.as_bytes()) >> 32)
            }
            Self::Account(class, account) => {
                let tag = match class {
                    Class::Transfers => 2,
                    Class::Openings(_) => 3,
                    Class::Audit(kind) => 4 + kind as u8,
                };
                (tag, account.bank(), account.number())
            }
        };
        Key::new(RegionId(tag), bank, number).expect("every part is in range")
    }
}

/// Returns the conditions of `query`, the most selective first. An event meets a condition if it
/// has any of its terms.
pub(super) fn list_conditions(query: &ListQuery) -> Vec<Vec<Term<'_>>> {
    let (classes, owner) = match &query.subject {
        ListSubject::Transfers | ListSubject::OpenHolds { .. } => {
            (vec![Class::Transfers], query.bank)
        }
        ListSubject::Accounts(currency) => (vec![Class::Openings(*currency)], None),
        ListSubject::AuditTrail(kinds) => (kinds.iter().copied().map(Class::Audit).collect(), None),
    };
    let owner = owner.unwrap_or(BankId::TREASURY);
    let conditions = [
        query.reference.as_deref().map(|text| vec![Term::Reference(owner, text)]),
        query.account.map(|id| classes.iter().map(|&class| Term::Account(class, id)).collect()),
        Some(classes.iter().map(|&class| Term::Class(class, query.bank)).collect()),
    ];
    conditions.into_iter().flatten().collect()
}

/// Calls `visit` with each term of `event`, possibly more than once.
pub(super) fn visit_terms(event: &Event<'_>, visit: &mut impl FnMut(Term<'_>)) {
    match event {
        Event::Decision { transfer, .. } => visit_transfer(transfer, true, visit),
        Event::Request { request, outcome } => match **request {
            Request::Transfer(ref transfer) => {
                visit_transfer(transfer, !matches!(outcome, Outcome::Rejected(_)), visit);
            }
            Request::OpenAccount(account, currency) if *outcome == Outcome::Settled => {
                visit(Term::Account(Class::Openings(None), account));
                for class in [None, Some(currency)].map(Class::Openings) {
                    visit(Term::Class(class, None));
                    visit(Term::Class(class, Some(account.bank())));
                }
            }
            _ => visit_audited_request(request, visit),
        },
        _ => {}
    }
}

fn visit_transfer(transfer: &Transfer, concerns_payee: bool, visit: &mut impl FnMut(Term<'_>)) {
    let accounts = [transfer.debit_account, transfer.credit_account];
    let accounts = &accounts[..1 + usize::from(concerns_payee)];
    visit(Term::Class(Class::Transfers, None));
    for &account in accounts {
        visit(Term::Class(Class::Transfers, Some(account.bank())));
        visit(Term::Account(Class::Transfers, account));
    }
    let mut visit_text = |text: &str| {
        accounts.iter().for_each(|account| visit(Term::Reference(account.bank(), text)))
    };
    transfer.get_reference_text().into_iter().for_each(&mut visit_text);
    if let Some(payment) = transfer.get_payment_or_return() {
        let uetr = payment.uetr.map(|bytes| TransferId(bytes).to_string());
        let ids = [&payment.instruction_id, &payment.transaction_id, &uetr].into_iter().flatten();
        ids.chain([&payment.end_to_end_id]).for_each(|id| visit_text(id));
    }
}

fn visit_audited_request(request: &Request, visit: &mut impl FnMut(Term<'_>)) {
    let Some(class) = AuditKind::classify_request(request).map(Class::Audit) else { return };
    visit(Term::Class(class, None));
    if let Some(text) = request.get_attributed_reference() {
        visit(Term::Reference(BankId::TREASURY, text));
    }
    let mut visit_subject = |bank: BankId, account: Option<AccountId>| {
        // A rejected command may name any number.
        if bank.is_valid_member() {
            visit(Term::Class(class, Some(bank)));
            account.into_iter().for_each(|account| visit(Term::Account(class, account)));
        }
    };
    let mut visit_account = |account: AccountId| visit_subject(account.bank(), Some(account));
    match request.get_operation() {
        Request::ChangeAccount(change) => visit_account(change.account),
        Request::Administer(command) => visit_command_subjects(&command.action, visit_subject),
        other => {
            if let Some(postings) = other.get_supply_postings() {
                postings.items.iter().for_each(|item| visit_account(item.0));
            }
        }
    }
}

fn visit_command_subjects(action: &AdminAction, mut visit: impl FnMut(BankId, Option<AccountId>)) {
    match action {
        AdminAction::SetSuspension { bank, .. } => visit(*bank, None),
        AdminAction::SetLimits(change) => {
            change.bank.into_iter().for_each(|bank| visit(bank, None))
        }
        AdminAction::IssueCredential { record, .. } => {
            if let Principal::Bank(bank) = record.principal.get_read_scope() {
                visit(bank, None);
            }
        }
        AdminAction::ChangeDirectory(changes)
        | AdminAction::Approve(ApprovalSubject::Directory(changes)) => {
            changes.iter().for_each(|change| match *change {
                DirectoryChange::SetSettlementAccount(account, _) => {
                    visit(account.bank(), Some(account))
                }
                DirectoryChange::AddBank { bank, .. }
                | DirectoryChange::SetDebitScope(bank, _)
                | DirectoryChange::AddIdentifier(bank, _)
                | DirectoryChange::RemoveIdentifier(bank, _)
                | DirectoryChange::RemoveSettlementAccount(bank, _) => visit(bank, None),
            })
        }
        AdminAction::Approve(subject) => {
            subject.get_items().iter().for_each(|item| visit(item.0.bank(), Some(item.0)))
        }
        _ => {}
    }
}

const RECENT_KEY_COUNT: usize = 251;

/// The keys of one segment.
pub(super) struct KeyCollector {
    keys: Vec<Key>,
    /// A direct-mapped cache of `keys`, because nearly every event repeats those of its banks.
    recent_keys: [Option<Key>; RECENT_KEY_COUNT],
}

impl Default for KeyCollector {
    fn default() -> Self {
        Self { keys: Vec::new(), recent_keys: [None; RECENT_KEY_COUNT] }
    }
}

impl KeyCollector {
    /// Omits the accounts of a transfer that moved money, which the tree of balances has.
    pub fn add_block(&mut self, block: &ExecutedBlock) {
        let region = block.record.header.region;
        block.visit_events(|_, event| {
            let has_failed = matches!(
                event,
                Event::Request { outcome: Outcome::Rejected(_), .. }
                    | Event::Decision { refusal: Some(_), .. }
            );
            visit_terms(&event, &mut |term| match term {
                Term::Account(Class::Transfers, _) if !has_failed => {}
                Term::Account(_, account) if account.region() != region => {}
                _ => self.add_key(term.to_key()),
            });
        });
    }

    /// Returns each key once, in order.
    pub fn sort_keys(&mut self) -> &[Key] {
        self.keys.sort();
        self.keys.dedup();
        &self.keys
    }

    #[inline]
    fn add_key(&mut self, key: Key) {
        let slot = &mut self.recent_keys[(key.to_bits() % RECENT_KEY_COUNT as u64) as usize];
        if slot.replace(key) != Some(key) {
            self.keys.push(key);
        }
    }
}
