//! Verifies that a reply's receipts are signed by the ledger, and prove its results and requests.

use std::{
    collections::HashMap,
    sync::{Arc, MutexGuard, PoisonError},
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::de::DeserializeOwned;
use tokio::{sync::Mutex, time::Instant};
use zledger_api::{self as api, OutcomeStatus, Uuid};
use zledger_iso20022::{convert_payment, convert_return};
use zledger_types::{
    AccountAction, AccountId, Amount, Currency, EndorsedMemberSet, Event, Genesis, MemberSetError,
    Outcome, Receipt, ReceiptError, RegionId, Request, SupplyChange, encoding::Format,
};

use crate::{Client, Error, replies::Check};

/// A receipt is verified against member sets of at most this age. So no client accepts a key's
/// signature once this time has passed since its retirement.
pub const MAX_MEMBER_SET_AGE: Duration = Duration::from_secs(2);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// The request that a receipt must contain.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sent<'a> {
    Transfer(&'a api::TransferRequest),
    /// A transfer as a reply shows it.
    Record(&'a api::Transfer),
    /// A return, to which the reply gives the transfer `id`.
    Return {
        id: Uuid,
        original_id: Uuid,
        origin: crate::Origin<'a>,
        request: &'a api::ReturnRequest,
    },
    /// The event is the end of that transfer's hold.
    Cancellation(Uuid),
    Opening(&'a api::OpenAccountRequest),
    StatusChange(Uuid, &'a api::AccountId, api::AccountAction),
    Issuance(&'a api::SupplyRequest),
    Redemption(&'a api::SupplyRequest),
    BulkIssuance(&'a api::BulkIssuanceRequest),
    /// Only the id is compared, because the replica derives the recorded form of the action.
    AdminCommand(Uuid),
}

/// The trust root, and the member sets that the client has learned since.
pub(crate) struct Verifier {
    genesis: Genesis,
    /// By region index: `genesis` with the sets that the region itself has served. A restored region
    /// can have lost sets, which the other regions serve for good.
    keys: Vec<std::sync::Mutex<Arc<Genesis>>>,
    /// By region index: when its member sets were last asked for.
    refresh_times: Vec<Mutex<Option<Instant>>>,
}

/// The events of one reply's verified receipts, by height and index.
pub(crate) struct ProvenEvents<'a> {
    genesis: &'a Genesis,
    region: RegionId,
    events: HashMap<(u64, u32), Event<'static>>,
}

impl Verifier {
    pub fn new(genesis: Genesis) -> Self {
        let keys = genesis.region_ids().map(|_| Arc::new(genesis.clone()).into()).collect();
        let refresh_times = genesis.region_ids().map(|_| Mutex::default()).collect();
        Self { genesis, keys, refresh_times }
    }

    /// Verifies receipts of the region `name`. `client` fetches its member sets when needed.
    pub async fn verify_receipts(
        &self,
        client: &Client,
        name: &str,
        texts: Vec<&str>,
    ) -> Result<ProvenEvents<'_>, String> {
        let genesis = &self.genesis;
        let region = genesis.find_region(name);
        let region = region.ok_or_else(|| format!("the trust root has no region {name:?}"))?;
        let receipts: Vec<Receipt> =
            texts.into_iter().map(decode_base64).collect::<Result<_, _>>()?;
        if receipts.iter().any(|receipt| receipt.header.region != region) {
            return Err(format!("a receipt is not of region {name}"));
        }
        if receipts.iter().flat_map(|it| &it.events).any(|it| it.is_foreign_to(region)) {
            return Err(format!("a receipt of {name} is about an account of another region"));
        }
        self.refresh_member_sets(client, region).await;
        let mut result = self.verify_signatures(region, &receipts);
        if let Err(ReceiptError::Signature(_)) = result {
            let reply = client.with_retries(true).get_member_sets(name).await;
            self.add_member_sets(region, reply)?;
            result = self.verify_signatures(region, &receipts);
        }
        result.map_err(|error| format!("a receipt is invalid: {error}"))?;
        let events =
            receipts.into_iter().flat_map(|Receipt { header, first_index, events, .. }| {
                (first_index..).map(move |index| (header.height, index)).zip(events)
            });
        Ok(ProvenEvents { genesis, region, events: events.collect() })
    }

    /// Verifies the signature of consecutive receipts of one block only once.
    fn verify_signatures(
        &self,
        region: RegionId,
        receipts: &[Receipt],
    ) -> Result<(), ReceiptError> {
        let keys = self.lock_keys(region).clone();
        for run in receipts.chunk_by(|a, b| (a.header, &a.signature) == (b.header, &b.signature)) {
            run[0].verify(&keys)?;
            run[1..].iter().try_for_each(Receipt::verify_events)?;
        }
        Ok(())
    }

    /// Asks a follower if possible, because a host that signs with a retired key can hide that.
    async fn refresh_member_sets(&self, client: &Client, region: RegionId) {
        let reply_time = Instant::now();
        let mut refresh_time = self.refresh_times[region.index()].lock().await;
        if refresh_time.is_some_and(|time| reply_time < time + MAX_MEMBER_SET_AGE) {
            return;
        }
        let (name, start_time) = (self.genesis.get_region_name(region), Instant::now());
        let client = client.with_timeout(client.get_timeout().min(REFRESH_TIMEOUT));
        let reply = match *refresh_time {
            // A client that makes only one call opens only one connection.
            None => client.get_member_sets(name).await,
            Some(_) => client.get_member_sets_from_follower(name).await,
        };
        // A region that has just lost its quorum must not make a recorded outcome unknown.
        _ = self.add_member_sets(region, reply);
        *refresh_time = Some(start_time);
    }

    fn add_member_sets(&self, region: RegionId, reply: Result<api::MemberSets, Error>) -> Check {
        let reply = reply.map_err(|error| format!("cannot read the member sets: {error}"))?;
        let sets = reply.sets.iter().map(|text| decode_base64(text).map(Arc::new));
        let mut sets: Vec<Arc<EndorsedMemberSet>> = sets.collect::<Result<_, _>>()?;
        sets.retain(|it| it.set.region == region);
        let add_sets =
            |keys: &Genesis| sets.iter().try_for_each(|it| keys.add_member_set(it).map(drop));
        let mut keys = self.lock_keys(region);
        let result = match add_sets(&keys) {
            // A current key gains no power by this, since it can sign any receipt itself.
            Err(MemberSetError::Conflict([_, new])) if has_current_signer(&new, &keys) => {
                let new_keys = self.genesis.clone();
                add_sets(&new_keys).map(|()| *keys = Arc::new(new_keys))
            }
            Err(MemberSetError::Conflict([_, new])) => {
                return Err(format!(
                    "member set {} of {} differs from the known one, and only retired keys endorse \
                     it; if the region was restored from a backup, restart the client",
                    new.set.number, reply.region
                ));
            }
            result => result,
        };
        result.map_err(|error| format!("a member set is invalid: {error}"))
    }

    fn lock_keys(&self, region: RegionId) -> MutexGuard<'_, Arc<Genesis>> {
        self.keys[region.index()].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns whether a voter of the latest set that `keys` has is among the signers of `endorsed`.
fn has_current_signer(endorsed: &EndorsedMemberSet, keys: &Genesis) -> bool {
    let (history, digest) = (keys.get_member_history(), endorsed.set.compute_hash());
    let latest = history.get_latest(endorsed.set.region);
    endorsed.signatures.iter().any(|it| latest.verify_signature(keys.id(), digest, it).is_ok())
}

impl ProvenEvents<'_> {
    /// Checks that the event at the position of `outcome` has its status and the request `sent`.
    pub fn check_outcome<Id>(&self, outcome: &api::Outcome<Id>, sent: Sent) -> Check {
        let api::Position { region, height, index } = &outcome.position;
        let event = self.events.get(&(*height, *index));
        let event = event.filter(|_| *region == self.genesis.get_region_name(self.region));
        let event = event.ok_or_else(|| format!("no receipt covers {:?}", outcome.position))?;
        if !self.is_event_of(event, sent) {
            return Err(format!("the receipt is of another request than {sent:?}"));
        }
        if !is_status_consistent(event, outcome) {
            return Err(format!("the receipt contradicts the status {}", outcome.status));
        }
        Ok(())
    }

    /// Returns the transfer whose event has the position, the id and the status of `outcome`.
    pub fn find_transfer(
        &self,
        outcome: &api::Outcome<Uuid>,
        is_cancellation: bool,
    ) -> Option<&zledger_types::Transfer> {
        let api::Position { region, height, index } = &outcome.position;
        let event = self.events.get(&(*height, *index))?;
        let is_recovered = *region == self.genesis.get_region_name(self.region)
            && matches!(event, Event::Cancellation { .. }) == is_cancellation
            && is_status_consistent(event, outcome);
        event.get_transfer().filter(|transfer| is_recovered && transfer.id == outcome.id.into())
    }

    fn is_event_of(&self, event: &Event, sent: Sent) -> bool {
        let request = match (event, sent) {
            (Event::Cancellation { transfer, .. }, sent) => {
                return matches!(sent, Sent::Cancellation(id) if transfer.id == id.into());
            }
            (_, Sent::Record(shown)) => {
                let reference =
                    event.get_transfer().and_then(|transfer| transfer.reference.as_deref());
                // A reply of release 0.1 has no `iso20022`.
                let payment = convert_payment(shown.id.into(), reference);
                return (shown.iso20022.is_none() || shown.iso20022 == payment)
                    && shown.return_of == convert_return(reference)
                    && self.is_event_of(event, Sent::Transfer(&shown.clone().into()));
            }
            (_, Sent::Return { id, original_id, origin, request }) => {
                let Some(transfer) = event.get_transfer() else { return false };
                let Some(details) = transfer.get_return() else { return false };
                let (content, payee) = (&details.content, transfer.credit_account);
                // A rejected return can credit the null account.
                let has_origin = payee.bank() == zledger_types::BankId::TREASURY
                    || origin.bank.is_none_or(|bank| bank == payee.bank().0)
                        && origin.source_region.is_none_or(|name| {
                            self.genesis.find_region(name) == Some(payee.region())
                        });
                return has_origin
                    && (transfer.id, details.original_id) == (id.into(), original_id.into())
                    && is_money(
                        transfer.amount,
                        transfer.currency,
                        &request.amount,
                        &request.currency,
                    )
                    && content.return_id == request.return_id
                    && content.reason_code == request.reason_code
                    && content.text.as_deref() == request.reference.as_deref();
            }
            (_, Sent::Transfer(sent)) => {
                return event.get_transfer().is_some_and(|transfer| {
                    transfer.id == sent.id.into()
                        && self.is_account(transfer.debit_account, &sent.debit_account)
                        && self.is_account(transfer.credit_account, &sent.credit_account)
                        && is_money(
                            transfer.amount,
                            transfer.currency,
                            &sent.amount,
                            &sent.currency,
                        )
                        && transfer.get_reference_text() == sent.reference.as_deref()
                        && transfer.get_details() == sent.details.as_deref()
                        && transfer.get_min_available().map(Ok)
                            == sent
                                .min_available
                                .as_ref()
                                .map(|text| transfer.currency.parse_amount(text))
                        && transfer.deadline_ms
                            == sent.deadline.map(|time| time.as_millisecond() as u64)
                });
            }
            (Event::Request { request, .. }, _) => &**request,
            _ => return false,
        };
        let reference = request.get_attributed_reference();
        match (request.get_operation(), sent) {
            (Request::OpenAccount(account, currency), Sent::Opening(sent)) => {
                self.is_account(*account, &sent.id) && sent.currency == currency.code()
            }
            (Request::ChangeAccount(change), Sent::StatusChange(id, account, action)) => {
                let action = match action {
                    api::AccountAction::Freeze => AccountAction::Freeze,
                    api::AccountAction::Unfreeze => AccountAction::Unfreeze,
                    api::AccountAction::Close => AccountAction::Close,
                };
                (change.id, change.action) == (id.into(), action)
                    && self.is_account(change.account, account)
            }
            (Request::Issue(change), Sent::Issuance(sent))
            | (Request::Redeem(change), Sent::Redemption(sent)) => {
                let SupplyChange { id, account, amount, currency } = *change;
                id == sent.id.into()
                    && reference == sent.reference.as_deref()
                    && self.is_account(account, &sent.account)
                    && is_money(amount, currency, &sent.amount, &sent.currency)
            }
            (Request::IssueBulk(bulk), Sent::BulkIssuance(sent)) => {
                (bulk.id, bulk.items.len()) == (sent.id.into(), sent.items.len())
                    && reference == sent.reference.as_deref()
                    && bulk.items.iter().zip(&sent.items).all(|(&(account, amount), item)| {
                        self.is_account(account, &item.account)
                            && is_money(amount, bulk.currency, &item.amount, &sent.currency)
                    })
            }
            (Request::Administer(request), Sent::AdminCommand(id)) => request.id == id.into(),
            _ => false,
        }
    }

    fn is_account(&self, account: AccountId, text: &str) -> bool {
        self.genesis.parse_account_id_with(text, |_| true).is_ok_and(|parsed| parsed == account)
    }
}

fn is_money(amount: Amount, currency: Currency, amount_text: &str, code: &str) -> bool {
    currency.code() == code && currency.parse_amount(amount_text) == Ok(amount)
}

/// A receipt covers only a transfer's first event. The end of a hold needs an inclusion proof.
fn is_status_consistent<Id>(event: &Event, reply: &api::Outcome<Id>) -> bool {
    let (status, reason) = match *event {
        Event::Request { outcome: Outcome::Held { .. }, .. } => {
            return reply.status != OutcomeStatus::Rejected;
        }
        // The destination reports its refusal as `held` until it learns of the refund.
        Event::Decision { refusal: Some(_), .. } if reply.status == OutcomeStatus::Held => {
            return true;
        }
        Event::Request { outcome: Outcome::Settled, .. }
        | Event::Decision { refusal: None, .. } => (OutcomeStatus::Settled, None),
        Event::Request { outcome: Outcome::Rejected(reason), .. } => {
            (OutcomeStatus::Rejected, Some(reason))
        }
        Event::Decision { refusal, .. } => (OutcomeStatus::Refunded, refusal),
        Event::Cancellation { reason, .. } => (OutcomeStatus::Refunded, Some(reason)),
        _ => return false,
    };
    reply.status == status
        && reply.reason.map(|reason| reason.to_string()).as_deref()
            == reason.map(|reason| reason.as_str())
}

fn decode_base64<T: Format + DeserializeOwned>(text: &str) -> Result<T, String> {
    let bytes = BASE64_STANDARD.decode(text).map_err(|error| format!("invalid base64: {error}"))?;
    T::decode_canonical(&bytes).map_err(|error| format!("cannot decode the evidence: {error}"))
}
