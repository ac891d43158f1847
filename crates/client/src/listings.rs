//! Listings, the audit trail, and the records of issuances and redemptions.

use jiff::Timestamp;
use serde::de::DeserializeOwned;
use zledger_api::{
    AccountId, AuditKind, AuditRecord, BulkIssuanceRequest, Currency, HoldFilter, ListPage,
    ListedAccount, Outcome, SupplyProof, SupplyRequest, Transfer, Uuid,
};

use crate::activity::{format_query, format_value};
use crate::receipts::Sent;
use crate::replies::{Check, accept_reply, check_field};
use crate::{Client, Error};

/// Selects a page of a listing. A filter that the listing does not have is refused.
#[derive(Clone, Debug, Default)]
pub struct ListQuery {
    /// The bank that the items concern. A bank's default is itself.
    pub bank: Option<u16>,
    /// For transfers and the audit trail: an account of the region.
    pub account: Option<AccountId>,
    /// For transfers and the audit trail: the whole reference, or an ISO 20022 id.
    pub reference: Option<String>,
    /// For transfers: only those whose money the region, as their source, still holds.
    pub holds: Option<HoldFilter>,
    /// For transfers: only those that a readmission of the region has rebuilt.
    pub is_rebuilt: bool,
    /// For accounts.
    pub currency: Option<Currency>,
    /// For the audit trail.
    pub kind: Option<AuditKind>,
    /// The inclusive start of the period.
    pub from: Option<Timestamp>,
    /// The exclusive end of the period.
    pub to: Option<Timestamp>,
    /// The `next_cursor` of the previous page, which had the same filters.
    pub cursor: Option<String>,
    /// The most items in the page, from 1 to 8,192.
    pub limit: Option<usize>,
}

/// The direction in which a request changes the supply of money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupplyKind {
    /// An issuance or a bulk issuance.
    Issuance,
    /// A redemption.
    Redemption,
}

impl SupplyKind {
    fn format_path(self, id: Uuid) -> String {
        match self {
            Self::Issuance => format!("/v1/issuances/{id}"),
            Self::Redemption => format!("/v1/redemptions/{id}"),
        }
    }
}

/// Listings of one region, in the order of its chain. Their items have no receipts.
impl Client {
    /// Reads a page of the transfers that `region` sent or received.
    pub async fn list_transfers(
        &self,
        region: &str,
        query: &ListQuery,
    ) -> Result<ListPage<Transfer>, Error> {
        self.read_list_page(region, "transfers", query, |transfer: &Transfer| {
            &transfer.position.region
        })
        .await
    }

    /// Reads a page of the accounts of `region`.
    pub async fn list_accounts(
        &self,
        region: &str,
        query: &ListQuery,
    ) -> Result<ListPage<ListedAccount>, Error> {
        self.read_list_page(region, "accounts", query, |account: &ListedAccount| {
            account.id.get_region()
        })
        .await
    }

    /// Reads a page of the audit trail of `region`.
    pub async fn list_audit_trail(
        &self,
        region: &str,
        query: &ListQuery,
    ) -> Result<ListPage<AuditRecord>, Error> {
        self.read_list_page(region, "audit-trail", query, |record: &AuditRecord| {
            &record.position.region
        })
        .await
    }

    /// Reads an issuance or a redemption, and verifies its request and outcome against its receipt.
    pub async fn get_supply_record(
        &self,
        region: &str,
        kind: SupplyKind,
        id: Uuid,
    ) -> Result<AuditRecord, Error> {
        let record: AuditRecord = self.send_large_read(region, kind.format_path(id)).await?;
        let check = self.check_supply_record(region, kind, id, record.clone()).await;
        check.map(|()| record).map_err(Error::InvalidReply)
    }

    /// Fetches the proof of an issuance or a redemption against `checkpoint`, by default the latest.
    pub async fn get_supply_proof(
        &self,
        region: &str,
        kind: SupplyKind,
        id: Uuid,
        checkpoint: Option<u64>,
    ) -> Result<SupplyProof, Error> {
        let parameters = format_query([("checkpoint", format_value(&checkpoint))]);
        let path = format!("{}/proof?{parameters}", kind.format_path(id));
        accept_reply(self.send_large_read(region, path).await?, |proof: &SupplyProof| {
            check_field("id", proof.record.id, id)?;
            check_field("checkpoint", proof.checkpoint, checkpoint.unwrap_or(proof.checkpoint))
        })
    }

    async fn read_list_page<Item: DeserializeOwned>(
        &self,
        region: &str,
        collection: &str,
        query: &ListQuery,
        get_region: fn(&Item) -> &str,
    ) -> Result<ListPage<Item>, Error> {
        let parameters = format_query([
            ("bank", format_value(&query.bank)),
            ("account", format_value(&query.account)),
            ("reference", format_value(&query.reference)),
            ("holds", format_value(&query.holds)),
            ("rebuilt", format_value(&query.is_rebuilt.then_some(true))),
            ("currency", format_value(&query.currency)),
            ("kind", format_value(&query.kind)),
            ("from", format_value(&query.from)),
            ("to", format_value(&query.to)),
            ("cursor", format_value(&query.cursor)),
            ("limit", format_value(&query.limit)),
        ]);
        let page = self.send_large_read(region, format!("/v1/{collection}?{parameters}")).await?;
        accept_reply(page, |page: &ListPage<Item>| {
            page.items.iter().try_for_each(|item| self.check_region(get_region(item), region))
        })
    }

    async fn check_supply_record(
        &self,
        region: &str,
        kind: SupplyKind,
        id: Uuid,
        record: AuditRecord,
    ) -> Check {
        let AuditRecord { status, reason, position, receipt, reference, items, .. } = record;
        let outcome = Outcome { id: record.id, status, reason, position, receipt };
        let (amount, currency) =
            record.amount.zip(record.currency).ok_or("the record has no amount")?;
        let (single, bulk);
        let sent = match (record.account, kind) {
            (None, SupplyKind::Redemption) => return Err("the record has no account".to_owned()),
            (None, SupplyKind::Issuance) => {
                bulk = BulkIssuanceRequest { id, currency, items, reference };
                Sent::BulkIssuance(&bulk)
            }
            (Some(account), _) => {
                single = SupplyRequest { id, account, amount, currency, reference };
                match kind {
                    SupplyKind::Issuance => Sent::Issuance(&single),
                    SupplyKind::Redemption => Sent::Redemption(&single),
                }
            }
        };
        self.check_outcome(region, &outcome, (&id, sent)).await
    }
}
