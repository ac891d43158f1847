//! The records of bank 1 in one region, in memory.

use zledger_iso20022::{
    IdentityContext, Router, RoutingContext, TransactionReport, apply_remote_lookup, create_lookup,
    needs_remote_lookup, resolve_payments,
};
use zledger_types::service::{ServiceError, Status, TransferRecord};
use zledger_types::{
    BankId, DebitScope, PaymentLookup, PaymentRecords, Position, Reason, RegionId, Transfer,
};

use crate::status::parse_query;
use crate::support::{Ledger, format_status, parse_payments};

#[derive(Default)]
pub struct Chain {
    /// Newest first.
    pub records: Vec<TransferRecord>,
    /// The number of payments for which there are funds.
    pub max_settled_count: Option<usize>,
    /// The home region of bank 1 is 0.
    pub region_index: u8,
    /// `None` stands for [`DebitScope::Home`].
    pub debit_scope: Option<DebitScope>,
    /// The records of the other regions, or `None` if one of them is cut off.
    pub remote_records: Option<Vec<TransferRecord>>,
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
        let record = TransferRecord { transfer, status, position, time_ms: 0 };
        self.records.insert(0, record.clone());
        record
    }

    /// Records each valid payment of `message` as the release of `ledger.version` did.
    pub fn record_message(&mut self, ledger: &Ledger, message: &str) {
        for instruction in parse_payments(message).unwrap().iter().flat_map(|it| &it.instruction) {
            self.record_transfer(ledger.create_transfer(instruction));
        }
    }

    pub fn count_settled(&self) -> usize {
        self.records.iter().filter(|record| record.status == Status::Settled).count()
    }

    pub fn find_payments(&self, lookup: &PaymentLookup) -> PaymentRecords {
        let mut found = PaymentRecords { height: self.records.len() as u64, ..Default::default() };
        let time_ms = Ledger::new().time.as_millisecond() as u64;
        for record in &self.records {
            if lookup.ids.contains(&record.transfer.id) {
                found.by_id.insert(record.transfer.id, vec![record.clone()]);
                found.block_times_ms.insert(record.position.height, time_ms);
            }
            for key in record.transfer.list_payment_keys() {
                if lookup.keys.get(&key).is_some_and(|&limit| found.get_by_key(key).len() < limit) {
                    found.by_key.entry(key).or_default().push(record.clone());
                }
            }
        }
        found
    }

    /// Returns the status for a `TxInf` with `content`.
    pub fn respond_to_query(&self, ledger: &Ledger, content: &str) -> String {
        let mut query = parse_query(content);
        let keys = query.list_keys().map(|key| (key, usize::MAX)).collect();
        let ids = query.list_transfer_ids().collect();
        let found = self.find_payments(&PaymentLookup { ids, keys });
        query.add_block_times(&found);
        let mut records =
            Vec::from_iter(found.by_id.values().chain(found.by_key.values()).flatten());
        records.sort_by_key(|record| record.position);
        records.dedup_by_key(|record| record.position);
        format_status(&query.create_report(&records, ledger.get_query_context()).status)
    }

    /// Returns the statuses of the payments in `message`.
    pub fn submit_message(&mut self, ledger: &Ledger, message: &str) -> String {
        let reports = self.create_reports(ledger, message);
        Vec::from_iter(reports.iter().map(|report| format_status(&report.status))).join(", ")
    }

    pub fn create_reports(&mut self, ledger: &Ledger, message: &str) -> Vec<TransactionReport> {
        let context = IdentityContext {
            region: RegionId(self.region_index),
            is_home_region: self.region_index == 0,
            debit_scope: self.debit_scope.unwrap_or(DebitScope::Home),
            has_recorded_scope: self.debit_scope.is_some(),
            version: ledger.version,
            initial_version: ledger.genesis.protocol_version(),
        };
        let mut payments = parse_payments(message).unwrap();
        let Ledger { genesis, directory, time, .. } = ledger;
        let time_ms = time.as_millisecond() as u64;
        let router = Router::new(RoutingContext { genesis, directory, time_ms }, BankId(1));
        router.unwrap().set_payee_banks(&mut payments);
        let lookup = create_lookup(&payments);
        let found = self.find_payments(&lookup);
        resolve_payments(&mut payments, &found, context);
        if needs_remote_lookup(&payments, context) {
            let remote =
                self.remote_records.clone().map(|records| Self { records, ..Self::default() });
            let transfers = remote.map(|it| it.find_payments(&lookup).into_transfers());
            // As in a replica, only these payments wait for a region that is cut off.
            let is_flagged =
                payments.iter().flat_map(|it| &it.instruction).any(|it| it.is_flagged());
            let is_required = context.debit_scope.requires_remote_answer(is_flagged);
            let transfers = transfers.or((!is_required).then(Vec::new));
            let transfers = transfers.ok_or(ServiceError::Unavailable(String::new()));
            apply_remote_lookup(&mut payments, &found, context, transfers);
        }
        let reports = payments.into_iter().map(|payment| {
            let instruction = payment.instruction.as_ref().ok().filter(|it| it.is_recorded());
            let transfer = instruction.map(|it| Ledger::new().create_transfer(it));
            payment.create_report(None, transfer.map(|it| self.record_transfer(it)))
        });
        reports.collect()
    }
}
