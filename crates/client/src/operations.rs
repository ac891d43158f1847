//! One method for each route of the API.

use std::fmt::Display;

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use serde::{Serialize, de::DeserializeOwned};
use zledger_api::{
    Account, AccountAction, AccountId, BatchReply, BulkIssuanceRequest, CancellationRequest,
    Checkpoint, LookupReply, OpenAccountRequest, Outcome, Proof, ReceiptMode, Status,
    StatusChangeRequest, SupplyRequest, Transfer, TransferRequest, Uuid,
};

use crate::replies::{
    accept_reply, check_account_read, check_field, check_lookup, check_option, check_transfer_key,
    create_unverified_write_error,
};
use crate::spreading::{PROOF_HEDGE_DELAY, READ_HEDGE_DELAY, Spreading};
use crate::{
    Client, Error, client::parse_path, receipts::Sent, region::ConnectionClass, retry::Call,
};

/// A follower may get a lookup of up to this many transfers. A larger one would outlast its hedge delay.
const MAX_SPREAD_LOOKUP_IDS: usize = 64;

/// Writes. A batch goes to the region of its first item, and all its items must belong there.
impl Client {
    /// Opens an account.
    pub async fn open_account(
        &self,
        request: &OpenAccountRequest,
    ) -> Result<Outcome<AccountId>, Error> {
        let call = build_json_write("/v1/accounts", request, ConnectionClass::Single);
        self.send_write(request.id.get_region(), call, (&request.id, Sent::Opening(request))).await
    }

    /// Opens up to 8,192 accounts.
    pub async fn open_accounts(
        &self,
        items: &[OpenAccountRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<AccountId>, Error> {
        let account = &get_first(items)?.id;
        self.send_batch(account.get_region(), "accounts", items, receipts, |request| {
            (&request.id, Sent::Opening(request))
        })
        .await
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
        let call = build_write(path, body, ConnectionClass::Single);
        let result = self
            .send_write(id.get_region(), call, (id, Sent::StatusChange(change_id, id, action)))
            .await;
        result.map_err(|error| match error {
            Error::OutcomeUnknown(cause) => {
                Error::OutcomeUnknown(format!("status change {change_id}: {cause}"))
            }
            error => error,
        })
    }

    /// Issues money into an account.
    pub async fn issue_money(&self, request: &SupplyRequest) -> Result<Outcome<Uuid>, Error> {
        let call = build_json_write("/v1/issuances", request, ConnectionClass::Single);
        self.send_write(request.account.get_region(), call, (&request.id, Sent::Issuance(request)))
            .await
    }

    /// Sends up to 8,192 independent issuances.
    pub async fn issue_batch(
        &self,
        items: &[SupplyRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<Uuid>, Error> {
        let account = &get_first(items)?.account;
        self.send_batch(account.get_region(), "issuances", items, receipts, |request| {
            (&request.id, Sent::Issuance(request))
        })
        .await
    }

    /// Funds up to 8,192 accounts atomically under one id.
    pub async fn issue_bulk(&self, request: &BulkIssuanceRequest) -> Result<Outcome<Uuid>, Error> {
        let region = get_first(&request.items)?.account.get_region();
        let call = build_json_write("/v1/issuances/bulk", request, ConnectionClass::Batch);
        self.send_write(region, call, (&request.id, Sent::BulkIssuance(request))).await
    }

    /// Redeems money from an account.
    pub async fn redeem_money(&self, request: &SupplyRequest) -> Result<Outcome<Uuid>, Error> {
        let call = build_json_write("/v1/redemptions", request, ConnectionClass::Single);
        self.send_write(
            request.account.get_region(),
            call,
            (&request.id, Sent::Redemption(request)),
        )
        .await
    }

    /// Sends a transfer. A resend returns its current status with its original position.
    ///
    /// Concurrent calls [can share a request](Self::with_coalescing). A dropped call is then still
    /// resent for as long as another call of that request is.
    pub async fn send_transfer(&self, request: &TransferRequest) -> Result<Outcome<Uuid>, Error> {
        let call = build_json_write("/v1/transfers", request, ConnectionClass::Single);
        let region = request.debit_account.get_region();
        let outcome = self.send_coalesced_transfer(region, call, request.id).await?;
        let check =
            self.check_outcome(region, &outcome, (&request.id, Sent::Transfer(request))).await;
        check.map(|()| outcome).map_err(create_unverified_write_error)
    }

    /// Sends up to 8,192 independent transfers.
    pub async fn send_transfers(
        &self,
        items: &[TransferRequest],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<Uuid>, Error> {
        let account = &get_first(items)?.debit_account;
        self.send_batch(account.get_region(), "transfers", items, receipts, |request| {
            (&request.id, Sent::Transfer(request))
        })
        .await
    }

    /// Cancels the caller's transfer `id`, whose debit account is in `region`. The outcome is
    /// `refunded`. A transfer that may have been sent, or has ended, fails with `too_late`.
    pub async fn cancel_transfer(&self, region: &str, id: Uuid) -> Result<Outcome<Uuid>, Error> {
        let path = parse_path(format!("/v1/transfers/{id}/cancel"))?;
        let call = build_write(path, Bytes::new(), ConnectionClass::Single);
        self.send_write(region, call, (&id, Sent::Cancellation(id))).await
    }

    /// Cancels up to 8,192 transfers independently.
    pub async fn cancel_transfers(
        &self,
        region: &str,
        ids: &[Uuid],
        receipts: ReceiptMode,
    ) -> Result<BatchReply<Uuid>, Error> {
        let items: Vec<_> = ids.iter().map(|&id| CancellationRequest { id }).collect();
        self.send_batch(region, "cancellations", &items, receipts, |request| {
            (&request.id, Sent::Cancellation(request.id))
        })
        .await
    }

    /// `expected` has the id of the reply, and the request that its receipt must contain.
    pub(crate) async fn send_write<Id: DeserializeOwned + PartialEq + Display>(
        &self,
        region: &str,
        call: Call,
        expected: (&Id, Sent<'_>),
    ) -> Result<Outcome<Id>, Error> {
        let outcome = self.send_call(region, call).await?;
        let check = self.check_outcome(region, &outcome, expected).await;
        check.map(|()| outcome).map_err(create_unverified_write_error)
    }

    async fn send_batch<Item: Serialize, Id: DeserializeOwned + PartialEq + Display>(
        &self,
        region: &str,
        collection: &str,
        items: &[Item],
        receipts: ReceiptMode,
        describe_item: fn(&Item) -> (&Id, Sent<'_>),
    ) -> Result<BatchReply<Id>, Error> {
        #[derive(Serialize)]
        struct BorrowedBatch<'a, Item> {
            items: &'a [Item],
        }

        let query = if receipts == ReceiptMode::Shared { "?receipts=shared" } else { "" };
        let path = parse_path(format!("/v1/{collection}/batch{query}"))?;
        let call = build_write(path, encode_json(&BorrowedBatch { items }), ConnectionClass::Batch);
        let reply = self.send_call(region, call).await?;
        let check = self.check_batch_reply(region, &reply, items, describe_item).await;
        check.map(|()| reply).map_err(create_unverified_write_error)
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
    pub(crate) fn list_parameters(self) -> [(&'static str, Option<String>); 2] {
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
        let is_remote = self
            .get_answering_region(region)
            .map(|answering_region| answering_region != id.get_region());
        let min_checkpoint = if is_remote == Some(false) { 0 } else { self.load_min_checkpoint()? };
        let parameters = [("min_checkpoint", Some(min_checkpoint).filter(|&number| number > 0))];
        let result =
            self.send_read(region, append_query(format_account_path(id)?, parameters)).await;
        let checkpoint = check_account_read(&result, id, is_remote, min_checkpoint);
        // The number is durable before the caller sees the state that it belongs to.
        if let Some(checkpoint) = checkpoint.map_err(Error::InvalidReply)? {
            self.store_min_checkpoint(checkpoint).await?;
        }
        result
    }

    /// Reads up to 8,192 accounts of one region in one linearizable read.
    pub async fn lookup_accounts(&self, ids: &[AccountId]) -> Result<Vec<Option<Account>>, Error> {
        let region = get_first(ids)?.get_region();
        let call = build_lookup("/v1/accounts/lookup", ids, Origin::default());
        let reply: LookupReply<Account> = self.send_call(region, call).await?;
        accept_reply(reply.results, |accounts| {
            check_lookup(accounts, ids, |account: &Account, id| {
                check_field("account", &account.id, id)
            })
        })
    }

    /// Reads a transfer with its current status and its receipt.
    pub async fn get_transfer(
        &self,
        region: &str,
        id: Uuid,
        origin: impl Into<Origin<'_>>,
    ) -> Result<Transfer, Error> {
        let origin = origin.into();
        let path = append_query(format!("/v1/transfers/{id}"), origin.list_parameters());
        let call = Call::build_read(parse_path(path)?);
        let transfer =
            self.send_spread_read(region, call, Spreading::Excess, READ_HEDGE_DELAY).await?;
        let transfer = accept_reply(transfer, |transfer: &Transfer| {
            check_transfer_key((transfer.id, &transfer.debit_account), id, origin)
        })?;
        self.check_transfer(region, &transfer).await.map_err(Error::InvalidReply)?;
        Ok(transfer)
    }

    /// Reads up to 8,192 transfers with their current statuses, without receipts.
    pub async fn lookup_transfers(
        &self,
        region: &str,
        ids: &[Uuid],
        origin: impl Into<Origin<'_>>,
    ) -> Result<Vec<Option<Transfer>>, Error> {
        let origin = origin.into();
        let call = build_lookup("/v1/transfers/lookup", ids, origin);
        let reply: LookupReply<Transfer> = if ids.len() <= MAX_SPREAD_LOOKUP_IDS {
            self.send_spread_read(region, call, Spreading::Excess, READ_HEDGE_DELAY).await?
        } else {
            self.send_call(region, call).await?
        };
        let check_transfer = |transfer: &Transfer, &id: &Uuid| {
            check_transfer_key((transfer.id, &transfer.debit_account), id, origin)?;
            self.check_region(&transfer.position.region, region)
        };
        accept_reply(reply.results, |transfers| check_lookup(transfers, ids, check_transfer))
    }

    /// Fetches a transfer's proof against `checkpoint`, by default the latest.
    pub async fn get_proof(
        &self,
        region: &str,
        id: Uuid,
        origin: impl Into<Origin<'_>>,
        checkpoint: Option<u64>,
    ) -> Result<Proof, Error> {
        let origin = origin.into();
        let [bank, source_region] = origin.list_parameters();
        let parameters = [
            bank,
            source_region,
            ("checkpoint", checkpoint.map(|checkpoint| checkpoint.to_string())),
        ];
        let path = append_query(format!("/v1/transfers/{id}/proof"), parameters);
        let call = Call::build_read(parse_path(path)?);
        let proof =
            self.send_spread_read(region, call, Spreading::Excess, PROOF_HEDGE_DELAY).await?;
        accept_reply(proof, |proof: &Proof| {
            check_transfer_key((proof.transfer.id, &proof.transfer.debit_account), id, origin)?;
            check_option("checkpoint", proof.checkpoint, checkpoint)
        })
    }

    /// Reads the checkpoint with `number`, by default the latest that `region` knows.
    pub async fn get_checkpoint(
        &self,
        region: &str,
        number: Option<u64>,
    ) -> Result<Checkpoint, Error> {
        let name = number.map_or("latest".into(), |number| number.to_string());
        let checkpoint = self.send_read(region, format!("/v1/checkpoints/{name}")).await?;
        accept_reply(checkpoint, |checkpoint: &Checkpoint| {
            check_option("number", checkpoint.number, number)
        })
    }

    /// Reads the status of one replica of `region`, usually the leader.
    pub async fn get_status(&self, region: &str) -> Result<Status, Error> {
        let status = self.send_read(region, "/v1/status".into()).await?;
        accept_reply(status, |status: &Status| self.check_region(&status.region, region))
    }

    /// Like [`Self::get_status`], but not of a replica that is isolated, removed or catching up.
    pub async fn get_current_status(&self, region: &str) -> Result<Status, Error> {
        // A linearizable read makes the client prefer a replica that can answer one.
        self.get_directory(region).await?;
        let status = self.get_status(region).await?;
        let cause = || format!("replica {} of {region} has just lost its leader", status.replica);
        status.leader.ok_or_else(|| Error::Unavailable(cause()))?;
        Ok(status)
    }

    pub(crate) async fn send_read<Reply: DeserializeOwned>(
        &self,
        region: &str,
        path: String,
    ) -> Result<Reply, Error> {
        self.send_call(region, Call::build_read(parse_path(path)?)).await
    }
}

fn build_lookup<Id: Serialize>(path: &'static str, ids: &[Id], origin: Origin<'_>) -> Call {
    #[derive(Serialize)]
    struct BorrowedLookup<'a, Id> {
        ids: &'a [Id],
        #[serde(flatten)]
        origin: Origin<'a>,
    }

    let write = build_json_write(path, &BorrowedLookup { ids, origin }, ConnectionClass::Batch);
    Call { is_write: false, ..write }
}

pub(crate) fn build_write(
    path: PathAndQuery,
    body: Bytes,
    connection_class: ConnectionClass,
) -> Call {
    Call { method: Method::POST, path, body, connection_class, is_write: true, is_coalesced: false }
}

pub(crate) fn build_json_write(
    path: &'static str,
    request: &impl Serialize,
    connection_class: ConnectionClass,
) -> Call {
    build_write(PathAndQuery::from_static(path), encode_json(request), connection_class)
}

pub(crate) fn encode_json(document: &impl Serialize) -> Bytes {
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

pub(crate) fn append_query<const N: usize>(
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
