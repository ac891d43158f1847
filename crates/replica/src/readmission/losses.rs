//! Lists the lost writes of which evidence survives, and that the rebuild does not repeat.

use std::collections::{BTreeMap, BTreeSet};

use zledger_state::Ledger;
use zledger_types::{
    AccountAction, AccountId, AccountStatus, AdminAction, Amount, Currency, Event, Genesis, Head,
    LedgerTime, LostWrite, Outcome, Position, Reason, Receipt, Request, Transfer,
};

use super::EvidenceCollector;

/// Returns what `peers` and `receipts` show of the blocks after `backup`. It does not verify them.
pub fn list_lost_writes(
    genesis: &Genesis,
    backup: &Ledger,
    peers: &[EvidenceCollector],
    receipts: &[Receipt],
) -> Vec<LostWrite> {
    let mut list = LostWriteList { genesis, backup, items: Vec::new() };
    let heads = peers.iter().filter_map(EvidenceCollector::find_lost_head);
    if let Some(certified) = heads.max_by_key(|head| head.head.height()) {
        list.add_head(&certified.head, peers);
    }
    let mut events = BTreeMap::new();
    for Receipt { header, first_index, events: receipt_events, .. } in receipts {
        for (index, event) in (*first_index..=u32::MAX).zip(receipt_events) {
            // Two forks can have different events at one position.
            events.insert((Position { height: header.height, index }, header.events.root), event);
        }
    }
    let stated = events.values().filter_map(|event| match event {
        Event::Decision { transfer, refusal, .. } => Some((transfer.credit_account, (*refusal)?)),
        _ => None,
    });
    let applied = peers.iter().flat_map(EvidenceCollector::list_applied_refusals);
    for (account, reason) in BTreeSet::from_iter(applied.chain(stated)) {
        list.add_refusal(account, reason);
    }
    let rebuilt =
        peers.iter().flat_map(|peer| &peer.received_holds).flat_map(|batch| &batch.transfers);
    let cancelled = events.values().filter(|event| matches!(event, Event::Cancellation { .. }));
    let ended = rebuilt.chain(cancelled.filter_map(|event| event.get_transfer()));
    let ended_keys = BTreeSet::from_iter(ended.map(Transfer::get_key));
    for ((position, _), event) in events {
        if let Event::Request { request, outcome: Outcome::Settled | Outcome::Held { .. } } = event
            && event.get_transfer().is_none_or(|transfer| !ended_keys.contains(&transfer.get_key()))
        {
            list.add_request(position.height, request);
        }
    }
    list.items
}

struct LostWriteList<'a> {
    genesis: &'a Genesis,
    backup: &'a Ledger,
    items: Vec<LostWrite>,
}

impl LostWriteList<'_> {
    fn push(&mut self, kind: &str, detail: String) {
        self.items.push(LostWrite { kind: kind.to_owned(), detail });
    }

    fn add_head(&mut self, head: &Head, peers: &[EvidenceCollector]) {
        let source = format!("the certified head at height {}", head.height());
        for (&currency, lost) in &head.totals {
            let kept = self.backup.get_totals(currency);
            for (kind, lost_amount, kept_amount) in [
                ("issuance", lost.issued, kept.issued),
                ("redemption", lost.redeemed, kept.redeemed),
            ] {
                if lost_amount > kept_amount {
                    let amount = currency.format_amount(lost_amount - kept_amount);
                    self.push(
                        kind,
                        format!("{source} has {amount} {} more in total", currency.code()),
                    );
                }
            }
        }
        for evidence in peers {
            let sent_count =
                head.channels.get(evidence.peer.index()).map_or(0, |channel| channel.sent_count);
            let kept_count = evidence.base.sent_count.max(evidence.get_summary().decided_count);
            if sent_count > kept_count {
                let (count, name) =
                    (sent_count - kept_count, self.genesis.get_region_name(evidence.peer));
                self.push(
                    "transfer",
                    format!("{source} has {count} holds that {name} never decided"),
                );
            }
        }
        let time_epoch = LedgerTime::unpack(head.time_ms).epoch;
        if let count @ 1.. = time_epoch.saturating_sub(self.backup.administration().time_epoch) {
            self.push("reset_time", format!("{source} follows {count} more time resets"));
        }
    }

    /// Adds the restriction that `reason` implies for the payee `account`, if the backup lacks it.
    fn add_refusal(&mut self, account: AccountId, reason: Reason) {
        let status = self.backup.get_account(account).map(|account| account.status);
        let suspended_banks = &self.backup.administration().suspended_banks;
        let kind = match reason {
            Reason::AccountFrozen if status.is_none_or(|status| status == AccountStatus::Open) => {
                "freeze"
            }
            Reason::AccountClosed if status != Some(AccountStatus::Closed) => "close",
            Reason::BankSuspended if !suspended_banks.contains(&account.bank()) => "suspend_bank",
            _ => return,
        };
        let (account, reason) = (self.genesis.format_account_id(account), reason.as_str());
        self.push(kind, format!("a credit of {account} was refused with {reason}"));
    }

    fn add_request(&mut self, height: u64, request: &Request) {
        let genesis = self.genesis;
        let format_account = |account| genesis.format_account_id(account);
        let format_money = |account, amount: Amount, currency: Currency| {
            let (amount, account) = (currency.format_amount(amount), format_account(account));
            format!("{amount} {} of {account}", currency.code())
        };
        let (kind, subject) = match request.get_operation() {
            Request::Transfer(transfer) => {
                let money =
                    format_money(transfer.debit_account, transfer.amount, transfer.currency);
                ("transfer", format!("{money} to {}", format_account(transfer.credit_account)))
            }
            Request::OpenAccount(account, _) => ("open", format_account(*account)),
            Request::ChangeAccount(change) => {
                let kind = match change.action {
                    AccountAction::Freeze => "freeze",
                    AccountAction::Unfreeze => "unfreeze",
                    AccountAction::Close => "close",
                };
                let sender = if change.is_by_operator { "an operator" } else { "its bank" };
                (kind, format!("{}, by {sender}", format_account(change.account)))
            }
            Request::Issue(issuance) => {
                ("issuance", format_money(issuance.account, issuance.amount, issuance.currency))
            }
            Request::Redeem(redemption) => (
                "redemption",
                format_money(redemption.account, redemption.amount, redemption.currency),
            ),
            Request::IssueBulk(bulk) => {
                let sum: u128 = bulk.items.iter().map(|&(_, amount)| u128::from(amount)).sum();
                let (amount, code) = (bulk.currency.format_amount(sum), bulk.currency.code());
                ("issuance", format!("{amount} {code} of {} accounts", bulk.items.len()))
            }
            Request::Administer(command) => (
                command.action.get_name(),
                match &command.action {
                    AdminAction::SetSuspension { bank, .. } => format!("bank {}", bank.0),
                    AdminAction::RevokeCredential(credential)
                    | AdminAction::IssueCredential { credential, .. } => {
                        format!("credential {credential}")
                    }
                    _ => format!("a command of operator {}", command.operator),
                },
            ),
            // A cancellation that took effect has another event, and an operation has no attribution.
            Request::Cancel(_) | Request::Attributed(_) => return,
        };
        let id = request.get_key().map(|key| format!(", with id {}", key.id)).unwrap_or_default();
        self.push(kind, format!("a receipt of block {height} has {subject}{id}"));
    }
}
