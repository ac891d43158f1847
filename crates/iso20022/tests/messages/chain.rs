//! The records of bank 1 in memory, to which messages are submitted under any protocol version.

use std::collections::HashSet;

use zledger_iso20022::{
    Payment, Search, SearchResults, TransactionReport, create_lookup, create_query_search,
    create_search, extend_lookup, extend_summary_lookup, resolve_payments,
};
use zledger_types::{
    BankId, PaymentKey, PaymentLookup, PaymentRecords, Position, Reason, RegionId, Status,
    Transfer, TransferRecord,
};

use crate::status::parse_query;
use crate::support::{Ledger, format_status, parse_payments};

/// A key with more records has no listing.
const MAX_LISTING_LENGTH: usize = 16;

#[derive(Default)]
pub struct Chain {
    pub records: Vec<TransferRecord>,
    pub activation_time_ms: Option<u64>,
    pub has_earlier_leader: bool,
    /// The number of payments for which there are funds.
    pub max_settled_count: Option<usize>,
    /// The number of records of a budgeted key after which the read budget is exhausted.
    pub max_budgeted_count: Option<usize>,
}

impl Chain {
    /// Returns the record under the id of `transfer`, which is added if there is none.
    pub fn record_transfer(&mut self, transfer: Transfer) -> TransferRecord {
        if let Some(record) = self.records.iter().find(|it| it.transfer.id == transfer.id) {
            return record.clone();
        }
        let status = match transfer.credit_account.bank() {
            BankId::TREASURY => Status::Rejected(Reason::AccountNotFound),
            _ if self.max_settled_count == Some(self.count_settled()) => {
                Status::Rejected(Reason::InsufficientFunds)
            }
            _ => Status::Settled,
        };
        let position = Position { height: self.records.len() as u64 + 1, index: 0 };
        let record = TransferRecord { transfer, status, position };
        self.records.insert(0, record.clone());
        record
    }

    pub fn count_settled(&self) -> usize {
        self.records.iter().filter(|record| record.status == Status::Settled).count()
    }

    pub fn find_payments(&self, lookup: &PaymentLookup) -> PaymentRecords {
        let mut found = PaymentRecords {
            height: self.records.len() as u64,
            activation_time_ms: self.activation_time_ms,
            has_earlier_leader: self.has_earlier_leader,
            ..PaymentRecords::default()
        };
        let ids = HashSet::<_>::from_iter(&lookup.ids);
        let time_ms = Ledger::new().time.as_millisecond() as u64;
        for record in &self.records {
            if ids.contains(&record.transfer.id) {
                found.by_id.insert(record.transfer.id, vec![record.clone()]);
                found.block_times_ms.insert(record.position.height, time_ms);
            }
            if lookup.keys.is_empty() && lookup.listed_keys.is_empty() {
                continue;
            }
            for key in record.transfer.list_payment_keys() {
                if lookup.listed_keys.contains(&key) {
                    let listing = found.listings.entry(key).or_insert(Some(Vec::new()));
                    listing.take_if(|it| it.len() == MAX_LISTING_LENGTH);
                    let item = (record.transfer.id, record.transfer.amount);
                    listing.iter_mut().for_each(|it| it.push(item));
                }
                let Some(&limit) = lookup.keys.get(&key) else { continue };
                let budget = lookup.budgeted_keys.get(&key).and(self.max_budgeted_count);
                if found.get_by_key(key).len() >= budget.unwrap_or(limit).min(limit) {
                    found.unread_positions.entry(key).or_default().push(record.position);
                } else {
                    found.by_key.entry(key).or_default().push(record.clone());
                }
            }
        }
        found
    }

    fn run_search(&self, search: Search, scan_budget: usize) -> SearchResults {
        let found = self.find_payments(&search.create_lookup());
        let mut all_results = SearchResults::default();
        for step in search.create_steps(&found, scan_budget) {
            let (mut results, lookup) = step.derive_ids();
            results.retain_recorded(&self.find_payments(&lookup));
            all_results.extend([results]);
        }
        all_results
    }

    /// Returns the status for a `TxInf` with `content`.
    pub fn answer_query(&self, content: &str) -> String {
        self.answer_query_with_limit(content, usize::MAX)
    }

    /// The search for records from before protocol version 3 may look up `max_id_count` ids.
    pub fn answer_query_with_limit(&self, content: &str, max_id_count: usize) -> String {
        let mut query = parse_query(content);
        let search = create_query_search([&query].into_iter(), false);
        query.add_search_results(&self.run_search(search, max_id_count));
        let ids = query.list_transfer_ids().collect();
        query.add_block_times(&self.find_payments(&PaymentLookup { ids, ..Default::default() }));
        let records = Vec::from_iter(self.records.iter().filter(|record| {
            query.list_transfer_ids().any(|id| id == record.transfer.id)
                || query
                    .list_keys(None)
                    .any(|key| record.transfer.list_payment_keys().contains(&key))
        }));
        format_status(&query.create_report(&records, Ledger::new().get_query_context()).status)
    }

    /// Returns the statuses of the payments in `message`, or `503` if it is refused.
    pub fn submit_message(&mut self, ledger: &Ledger, message: &str) -> String {
        let Some(reports) = self.create_reports(ledger, message) else { return "503".to_owned() };
        Vec::from_iter(reports.iter().map(|report| format_status(&report.status))).join(", ")
    }

    /// Returns the payments of `message`, and the records with which they are compared.
    pub fn run_lookups(&self, message: &str) -> (Vec<Payment>, PaymentRecords) {
        let mut payments = parse_payments(message).unwrap();
        let results = self.run_search(create_search(&payments), usize::MAX);
        extend_lookup(&mut payments, &results);
        let mut found = self.find_payments(&create_lookup(&payments));
        if extend_summary_lookup(&mut payments, &found) {
            found = self.find_payments(&create_lookup(&payments));
        }
        (payments, found)
    }

    /// Returns the keys of the precondition under which `message` would be submitted.
    pub fn list_precondition_keys(&self, message: &str) -> HashSet<PaymentKey> {
        create_lookup(&self.run_lookups(message).0).keys.into_keys().collect()
    }

    /// Submits `message`, and returns `None` if it is refused.
    pub fn create_reports(
        &mut self,
        ledger: &Ledger,
        message: &str,
    ) -> Option<Vec<TransactionReport>> {
        let (mut payments, found) = self.run_lookups(message);
        resolve_payments(&mut payments, &found, RegionId(0), ledger.version);
        if payments
            .iter()
            .flat_map(|it| &it.instruction)
            .any(|it| it.needs_later_version(ledger.version))
        {
            return None;
        }
        let reports = payments.into_iter().map(|payment| {
            let instruction = payment.instruction.as_ref().ok().filter(|it| it.is_recorded());
            let record = instruction.map(|it| self.record_transfer(ledger.create_transfer(it)));
            payment.create_report(None, record)
        });
        Some(reports.collect())
    }
}
