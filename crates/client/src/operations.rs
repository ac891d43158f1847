//! One method for each route of the API.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use serde::{Serialize, de::DeserializeOwned};
use zledger_api::{
    Account, AccountAction, AccountId, BatchReply, BulkIssuanceRequest, Checkpoint, LookupReply,
    OpenAccountRequest, Outcome, Proof, ReceiptMode, Reconciliation, Status, StatusChangeRequest,
    SupplyRequest, Transfer, TransferRequest, Uuid,
};

use crate::{Client, Error, client::parse_path, region::Lane, retry::Call};

/// Writes. A batch goes to the region of its first item, and all its items must belong there.
impl Client {
    /// Opens an account.
    pub async fn open_account(
        &self,
        request: &OpenAccountRequest,
    ) -> Result<Outcome<AccountId>, Error> {
        self.send_write(&request.id, "/v1/accounts", request, Lane::Single).await
    }

    /// Opens up to 8,192 accounts.
    pub async fn open_accounts(
        &self,
        items: &[OpenAccountRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<AccountId>, Error> {
        self.send_batch(&get_first(items)?.id, "accounts", items, receipts).await
    }

    /// Freezes, unfreezes or closes an account, under a random id that all attempts share.
    /// [`Error::OutcomeUnknown`] names that id, for [`Self::send_status_change`].
    pub async fn change_account_status(
        &self,
        id: &AccountId,
        action: AccountAction,
    ) -> Result<Outcome<AccountId>, Error> {
        self.send_status_change(id, action, Uuid::new_v4()).await
    }

    /// Freezes, unfreezes or closes an account. A resend with the same `change_id` returns the
    /// original outcome and changes nothing.
    pub async fn send_status_change(
        &self,
        id: &AccountId,
        action: AccountAction,
        change_id: Uuid,
    ) -> Result<Outcome<AccountId>, Error> {
        let path = parse_path(format!("{}/{}", format_account_path(id)?, action.as_str()))?;
        let body = encode_json(&StatusChangeRequest { id: Some(change_id) });
        let result = self.send_call(id.get_region(), build_write(path, body, Lane::Single)).await;
        result.map_err(|error| match error {
            Error::OutcomeUnknown(cause) => {
                Error::OutcomeUnknown(format!("status change {change_id}: {cause}"))
            }
            error => error,
        })
    }

    /// Issues money into an account.
    pub async fn issue_money(&self, request: &SupplyRequest) -> Result<Outcome<Uuid>, Error> {
        self.send_write(&request.account, "/v1/issuances", request, Lane::Single).await
    }

    /// Sends up to 8,192 independent issuances.
    pub async fn issue_batch(
        &self,
        items: &[SupplyRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<Uuid>, Error> {
        self.send_batch(&get_first(items)?.account, "issuances", items, receipts).await
    }

    /// Funds up to 8,192 accounts atomically under one id.
    pub async fn issue_bulk(&self, request: &BulkIssuanceRequest) -> Result<Outcome<Uuid>, Error> {
        let account = &get_first(&request.items)?.account;
        self.send_write(account, "/v1/issuances/bulk", request, Lane::Batch).await
    }

    /// Redeems money from an account.
    pub async fn redeem_money(&self, request: &SupplyRequest) -> Result<Outcome<Uuid>, Error> {
        self.send_write(&request.account, "/v1/redemptions", request, Lane::Single).await
    }

    /// Sends a transfer. A resend returns its current status with its original position.
    pub async fn send_transfer(&self, request: &TransferRequest) -> Result<Outcome<Uuid>, Error> {
        self.send_write(&request.debit_account, "/v1/transfers", request, Lane::Single).await
    }

    /// Sends up to 8,192 independent transfers.
    pub async fn send_transfers(
        &self,
        items: &[TransferRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<Uuid>, Error> {
        self.send_batch(&get_first(items)?.debit_account, "transfers", items, receipts).await
    }

    async fn send_write<Reply: DeserializeOwned>(
        &self,
        account: &AccountId,
        path: &'static str,
        request: &impl Serialize,
        lane: Lane,
    ) -> Result<Reply, Error> {
        let call = build_write(PathAndQuery::from_static(path), encode_json(request), lane);
        self.send_call(account.get_region(), call).await
    }

    async fn send_batch<Item: Serialize, Reply: DeserializeOwned>(
        &self,
        account: &AccountId,
        collection: &str,
        items: &[Item],
        receipts: ReceiptMode,
    ) -> Result<Reply, Error> {
        #[derive(Serialize)]
        struct BorrowedBatch<'a, Item> {
            items: &'a [Item],
        }

        let query = if receipts == ReceiptMode::Shared { "?receipts=shared" } else { "" };
        let path = parse_path(format!("/v1/{collection}/batch{query}"))?;
        let call = build_write(path, encode_json(&BorrowedBatch { items }), Lane::Batch);
        self.send_call(account.get_region(), call).await
    }
}

/// Who sent a transfer, and from where. With the id, these identify it. An `Option<u16>` converts
/// to the `bank` alone.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Origin<'a> {
    /// The sending bank. Defaults to the caller.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bank: Option<u16>,
    /// The debit account's region. Without it, a read fails with `ambiguous_id` if it matches
    /// transfers from several regions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_region: Option<&'a str>,
}

impl From<Option<u16>> for Origin<'_> {
    fn from(bank: Option<u16>) -> Self {
        Self { bank, source_region: None }
    }
}

impl Origin<'_> {
    fn list_parameters(self) -> [(&'static str, Option<String>); 2] {
        let bank = self.bank.map(|bank| bank.to_string());
        [("bank", bank), ("source_region", self.source_region.map(str::to_owned))]
    }
}

/// Reads. For transfers, `region` is the one to ask: the debit or the credit account's.
impl Client {
    /// Reads an account in its own region, linearizably.
    pub async fn get_account(&self, id: &AccountId) -> Result<Account, Error> {
        self.get_account_via(id.get_region(), id).await
    }

    /// Reads an account through `region`. If the account belongs to another region, the reply is
    /// as of a checkpoint that is no older than any that this client has read before.
    pub async fn get_account_via(&self, region: &str, id: &AccountId) -> Result<Account, Error> {
        let min_checkpoint = Some(self.get_min_checkpoint()).filter(|&number| number > 0);
        let path = append_query(format_account_path(id)?, [("min_checkpoint", min_checkpoint)]);
        let result: Result<Account, Error> = self.send_read(region, path).await;
        let checkpoint = match &result {
            Ok(account) => account.checkpoint,
            Err(error) => error.get_problem().and_then(|problem| problem.checkpoint),
        };
        self.raise_min_checkpoint(checkpoint.unwrap_or(0));
        result
    }

    /// Reads up to 8,192 accounts of one region in one linearizable read.
    pub async fn lookup_accounts(&self, ids: &[AccountId]) -> Result<Vec<Option<Account>>, Error> {
        self.send_lookup(
            get_first(ids)?.get_region(),
            "/v1/accounts/lookup",
            ids,
            Origin::default(),
        )
        .await
    }

    /// Reads a transfer with its current status and its receipt.
    pub async fn get_transfer(
        &self,
        region: &str,
        id: Uuid,
        origin: impl Into<Origin<'_>>,
    ) -> Result<Transfer, Error> {
        let path = append_query(format!("/v1/transfers/{id}"), origin.into().list_parameters());
        self.send_read(region, path).await
    }

    /// Reads up to 8,192 transfers with their current statuses, without receipts.
    pub async fn lookup_transfers(
        &self,
        region: &str,
        ids: &[Uuid],
        origin: impl Into<Origin<'_>>,
    ) -> Result<Vec<Option<Transfer>>, Error> {
        self.send_lookup(region, "/v1/transfers/lookup", ids, origin.into()).await
    }

    /// Fetches a transfer's proof against `checkpoint`, by default the latest.
    pub async fn get_proof(
        &self,
        region: &str,
        id: Uuid,
        origin: impl Into<Origin<'_>>,
        checkpoint: Option<u64>,
    ) -> Result<Proof, Error> {
        let [bank, source_region] = origin.into().list_parameters();
        let parameters = [bank, source_region, ("checkpoint", checkpoint.map(|it| it.to_string()))];
        self.send_read(region, append_query(format!("/v1/transfers/{id}/proof"), parameters)).await
    }

    /// Reads the checkpoint with `number`, by default the latest that `region` knows.
    pub async fn get_checkpoint(
        &self,
        region: &str,
        number: Option<u64>,
    ) -> Result<Checkpoint, Error> {
        let number = number.map_or("latest".into(), |number| number.to_string());
        self.send_read(region, format!("/v1/checkpoints/{number}")).await
    }

    /// Reads the reconciliation report of `bank`, or all that the credential may see, once a
    /// checkpoint covers it. `region` waits a few seconds at most, and not at all while cut off.
    pub async fn wait_for_reconciliation(
        &self,
        region: &str,
        bank: Option<u16>,
    ) -> Result<Reconciliation, Error> {
        let filter = bank.map(|bank| format!("&bank={bank}")).unwrap_or_default();
        self.send_read(region, format!("/v1/reconciliation?wait_for_checkpoint=true{filter}")).await
    }

    /// Reads the reconciliation report with the latest checkpoint that `region` knows.
    pub async fn get_reconciliation(&self, region: &str) -> Result<Reconciliation, Error> {
        self.send_read(region, "/v1/reconciliation".into()).await
    }

    /// Reads the status of one replica of `region`, usually the leader.
    pub async fn get_status(&self, region: &str) -> Result<Status, Error> {
        self.send_read(region, "/v1/status".into()).await
    }

    async fn send_read<Reply: DeserializeOwned>(
        &self,
        region: &str,
        path: String,
    ) -> Result<Reply, Error> {
        let write = build_write(parse_path(path)?, Bytes::new(), Lane::Single);
        self.send_call(region, Call { method: Method::GET, is_write: false, ..write }).await
    }

    async fn send_lookup<Id: Serialize, Item: DeserializeOwned>(
        &self,
        region: &str,
        path: &'static str,
        ids: &[Id],
        origin: Origin<'_>,
    ) -> Result<Vec<Option<Item>>, Error> {
        #[derive(Serialize)]
        struct BorrowedLookup<'a, Id> {
            ids: &'a [Id],
            #[serde(flatten)]
            origin: Origin<'a>,
        }

        let body = encode_json(&BorrowedLookup { ids, origin });
        let write = build_write(PathAndQuery::from_static(path), body, Lane::Batch);
        let reply: LookupReply<Item> =
            self.send_call(region, Call { is_write: false, ..write }).await?;
        Ok(reply.results)
    }
}

fn build_write(path: PathAndQuery, body: Bytes, lane: Lane) -> Call {
    Call { method: Method::POST, path, body, lane, is_write: true }
}

fn encode_json(document: &impl Serialize) -> Bytes {
    let mut buffer = Vec::with_capacity(256);
    serde_json::to_writer(&mut buffer, document).expect("request documents are serializable");
    buffer.into()
}

fn get_first<Item>(items: &[Item]) -> Result<&Item, Error> {
    items.first().ok_or_else(|| Error::InvalidArgument("the list of items is empty".into()))
}

/// Refuses characters that would make the id address another route.
pub(crate) fn format_account_path(id: &AccountId) -> Result<String, Error> {
    if id.contains(['/', '?', '#', '%']) {
        return Err(Error::InvalidArgument(format!("account id {id:?} is not REGION:BANK:NUMBER")));
    }
    Ok(format!("/v1/accounts/{id}"))
}

fn append_query<const N: usize>(
    mut path: String,
    parameters: [(&str, Option<impl ToString>); N],
) -> String {
    let mut separator = '?';
    for (name, value) in parameters {
        if let Some(value) = value {
            path += &format!("{separator}{name}=");
            path.extend(form_urlencoded::byte_serialize(value.to_string().as_bytes()));
            separator = '&';
        }
    }
    path
}
