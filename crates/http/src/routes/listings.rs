//! Listings of transfers and accounts, and the audit trail.

use axum::{Extension, extract::State, response::Response};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use zledger_api::{self as api, ListPage, ProblemCode};
use zledger_types::service::{self, AuditKind, ListItem, ListQuery, ListSubject, ServiceError};
use zledger_types::{AuditTree, MAX_REFERENCE_BYTES, Position, Principal};

use super::statements::{check_period, round_up_to_ms};
use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, can_read_audit_kind, check_role},
    activity::{ListCursors, ListPosition, validate_limit},
    decode::Query,
    error::{Error, Result},
    guard::attach_permit,
    render::{Renderer, listing::convert_audit_kind},
    service::Service,
    validate::{Validator, parse_currency},
};

/// Defines the parameters of a listing: its own, and those that all listings have.
macro_rules! define_parameters {
    ($name:ident { $($fields:tt)* }) => {
        #[derive(Deserialize, IntoParams)]
        #[serde(deny_unknown_fields)]
        #[into_params(parameter_in = Query)]
        pub(crate) struct $name {
            /// Lists only what concerns this bank. A bank may name only itself, which is its default.
            #[param(minimum = 1, maximum = 16383)]
            bank: Option<u16>,
            $($fields)*
            /// The inclusive start of the period. Defaults to the start of the ledger.
            from: Option<Timestamp>,
            /// The exclusive end of the period. Defaults to now.
            to: Option<Timestamp>,
            /// The most items in a page, by default 1,000.
            #[param(minimum = 1, maximum = 8192)]
            limit: Option<usize>,
            /// The `next_cursor` of the previous page, which had the same filters.
            cursor: Option<String>,
        }

        impl $name {
            fn to_listing(&self) -> Listing<'_> {
                let Self { bank, from, to, limit, .. } = *self;
                let cursor = self.cursor.as_deref().filter(|text| !text.is_empty());
                Listing { bank, account: None, reference: None, holds: None, is_rebuilt: false, from, to, limit, cursor }
            }
        }
    };
}

define_parameters!(TransferParameters {
    /// Lists only the transfers from or to this account of the region.
    account: Option<api::AccountId>,
    /// The whole `reference`, or a payment's `EndToEndId`, `InstrId`, `TxId` or lower-case UETR.
    /// The operator and the auditor must also pass `bank` or `account`.
    #[param(min_length = 1, max_length = 140)]
    reference: Option<String>,
    /// Lists only the transfers whose money this region, as their source, still holds. With
    /// `incoming` or `outgoing`, the operator and the auditor must also pass `bank` or `account`.
    holds: Option<api::HoldFilter>,
    /// If true, lists only the transfers that a readmission of this region has rebuilt.
    rebuilt: Option<bool>,
});

define_parameters!(AccountParameters {
    /// Lists only the accounts in this currency.
    currency: Option<api::Currency>,
});

define_parameters!(AuditParameters {
    /// Defaults to every kind that the caller may read.
    kind: Option<api::AuditKind>,
    /// Lists only the requests that name this account of the region.
    account: Option<api::AccountId>,
    /// The whole `reference` of an issuance or a redemption.
    #[param(min_length = 1, max_length = 140)]
    reference: Option<String>,
});

/// Lists the transfers that this region sent or received, with their current statuses.
#[utoipa::path(
    get, path = "/v1/transfers", params(TransferParameters),
    responses((status = OK, description = "A page of transfers", body = ListPage<api::Transfer>))
)]
pub(crate) async fn list_transfers<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(parameters): Query<TransferParameters>,
) -> Result<Response> {
    check_role(principal, Operation::ReadTransfer)?;
    let (account, reference) = (parameters.account.as_deref(), parameters.reference.as_deref());
    let (holds, is_rebuilt) = (parameters.holds, parameters.rebuilt == Some(true));
    let listing = Listing { account, reference, holds, is_rebuilt, ..parameters.to_listing() };
    let render = |renderer: &Renderer, _: &ListQuery, item| {
        let ListItem::Transfer(record) = item else { return None };
        Some(renderer.render_transfer(&record, None))
    };
    listing.serve_page(&service, principal, ListSubject::Transfers, render).await
}

/// Lists this region's accounts in the order of their opening. The period selects by that time.
#[utoipa::path(
    get, path = "/v1/accounts", params(AccountParameters),
    responses((status = OK, description = "A page of accounts", body = ListPage<api::ListedAccount>))
)]
pub(crate) async fn list_accounts<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(parameters): Query<AccountParameters>,
) -> Result<Response> {
    let currency = parameters.currency.as_deref().map(parse_currency).transpose()?;
    let render = |renderer: &Renderer, _: &ListQuery, item| {
        let ListItem::Account(account, time_ms) = item else { return None };
        Some(renderer.render_listed_account(account, time_ms))
    };
    let listing = parameters.to_listing();
    listing.serve_page(&service, principal, ListSubject::Accounts(currency), render).await
}

/// Lists who issued or redeemed money, changed an account's status, or sent a command in this region.
///
/// A bank reads the kind `account_status` of its own accounts, and the treasury `supply` and
/// `directory`. The operator and the auditor read all.
#[utoipa::path(
    get, path = "/v1/audit-trail", params(AuditParameters),
    responses((status = OK, description = "A page of records", body = ListPage<api::AuditRecord>))
)]
pub(crate) async fn list_audit_trail<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(parameters): Query<AuditParameters>,
) -> Result<Response> {
    let (account, reference) = (parameters.account.as_deref(), parameters.reference.as_deref());
    if reference.is_some() {
        check_role(principal, Operation::ReadSupply)?;
    }
    let mut kinds = Vec::from(AuditKind::ALL);
    kinds.retain(|&kind| {
        can_read_audit_kind(principal, kind)
            && parameters.kind.is_none_or(|selected| selected == convert_audit_kind(kind))
    });
    if let (Some(kind), true) = (parameters.kind, kinds.is_empty()) {
        let detail = format!("the credential is {principal}, which may not read this kind");
        return Err(Error::for_field(ProblemCode::Forbidden, "kind", kind, detail));
    }
    let backend = service.backend.clone();
    let render = move |renderer: &Renderer, query: &ListQuery, item| {
        let ListItem::Audit(record) = item else { return None };
        let administration = backend.get_administration();
        let mut document = renderer.render_audit_record(&record, &administration, |account| {
            Some(account) == query.account
        });
        if matches!(principal, Principal::Bank(bank) if bank != record.request.get_sender()) {
            document.credential = None;
        }
        Some(document)
    };
    let listing = Listing { account, reference, ..parameters.to_listing() };
    listing.serve_page(&service, principal, ListSubject::AuditTrail(kinds), render).await
}

/// Reads a page of the transfers in this region's rebuild blocks, from the position `start` on.
async fn list_rebuilt_transfers<B: Backend>(
    service: &Service<B>,
    query: ListQuery,
    start: Option<Position>,
    limit: usize,
) -> std::result::Result<service::ListPage, ServiceError> {
    let settings = service.backend.read_settings().await?;
    let readmissions = &settings.administration.readmissions;
    let find_rebuilt_position = |position: Position| {
        let record = readmissions.records.iter().find(|it| position.height < it.start_height)?;
        Some(position.max(Position { height: record.request.base.size + 1, index: 0 }))
    };
    let Some(start) = find_rebuilt_position(start.unwrap_or(Position { height: 0, index: 0 }))
    else {
        return Ok(service::ListPage { items: Vec::new(), next_position: None });
    };
    let mut page = service.backend.list_items(query, Some(start), limit).await?;
    page.items.retain(|item| {
        matches!(item, ListItem::Transfer(it) if readmissions.is_lost_height(it.position.height))
    });
    page.next_position = page.next_position.and_then(find_rebuilt_position);
    Ok(page)
}

async fn read_list_position<B: Backend>(
    service: &Service<B>,
    position: Position,
) -> Result<ListPosition> {
    let read =
        service.backend.prove_prefixes(AuditTree::Blocks, vec![position.height], position.height);
    Ok(ListPosition::new(position, &service.read_queue.run_in_turn(read).await?[0].root))
}

/// The parameters of any listing, before their validation.
struct Listing<'a> {
    bank: Option<u16>,
    account: Option<&'a str>,
    reference: Option<&'a str>,
    holds: Option<api::HoldFilter>,
    is_rebuilt: bool,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
    limit: Option<usize>,
    cursor: Option<&'a str>,
}

impl Listing<'_> {
    /// `render` returns `None` for an item of another subject.
    async fn serve_page<B: Backend, Document: Serialize>(
        &self,
        service: &Service<B>,
        principal: Principal,
        subject: ListSubject,
        render: impl Fn(&Renderer, &ListQuery, ListItem) -> Option<Document> + Send + 'static,
    ) -> Result<Response> {
        let query =
            service.validate(principal, |service| self.to_query(service, subject.clone())).await?;
        let cursors = ListCursors {
            genesis: &service.renderer.genesis,
            region: service.region,
            query: &query,
        };
        let start = self.cursor.map(|text| cursors.decode(text)).transpose()?;
        let limit = validate_limit(self.limit, true, 0)?;
        let permit = service.pools.reserve_pages(principal, limit, true)?;
        let read = async {
            let start = start.map(|start| start.position);
            match self.is_rebuilt {
                true => list_rebuilt_transfers(service, query.clone(), start, limit).await,
                false => service.backend.list_items(query.clone(), start, limit).await,
            }
        };
        let page = service.read_queue.run_in_turn(read).await?;
        if let Some(start) = start
            && read_list_position(service, start.position).await? != start
        {
            let detail = format!(
                "the region's chain lacks the cursor's block at height {}, as after a restore from \
                 a backup; read the listing from its start",
                start.position.height
            );
            return Err(Error::new(ProblemCode::NotFound, detail));
        }
        let next_cursor = match page.next_position {
            Some(position) => Some(cursors.encode(read_list_position(service, position).await?)),
            None => None,
        };
        let response = service.render_reply(page.items.len(), move |renderer| {
            let items = page.items.into_iter().map(|item| render(renderer, &query, item));
            let items = items.collect::<Option<_>>().ok_or_else(|| {
                Error::new(ProblemCode::InternalError, "an item is not of the listing's type")
            })?;
            Ok(ListPage { items, next_cursor })
        });
        Ok(attach_permit(response.await?, permit).await)
    }

    /// A bank's query always has that bank as a filter.
    fn to_query(&self, validator: &Validator, subject: ListSubject) -> Result<ListQuery> {
        let account = self
            .account
            .map(|account| validator.parse_local_account("account", account))
            .transpose()?;
        let bank = match (validator.principal, self.bank) {
            (Principal::Bank(own), Some(other)) if own.0 != other => {
                let detail =
                    format!("a bank lists only its own items; the credential is bank-{own}");
                return Err(Error::for_field(ProblemCode::Forbidden, "bank", other, detail));
            }
            (Principal::Bank(_), _) | (_, Some(_)) => Some(validator.resolve_sender(self.bank)?),
            (_, None) => account.map(|account| account.bank()),
        };
        if let Some((account, bank)) =
            account.zip(bank).filter(|(account_id, bank)| account_id.bank() != *bank)
        {
            let detail = format!("the account belongs to bank {}", account.bank());
            return Err(Error::for_invalid_field("bank", bank, detail));
        }
        if let Some(text) =
            self.reference.filter(|reference| !(1..=MAX_REFERENCE_BYTES).contains(&reference.len()))
        {
            let detail = format!("expected 1 to {MAX_REFERENCE_BYTES} bytes");
            return Err(Error::for_invalid_field("reference", text, detail));
        }
        let has_direction = self.holds.is_some_and(|filter| filter != api::HoldFilter::All);
        let needs_bank = self.reference.is_some() || has_direction;
        if subject == ListSubject::Transfers && needs_bank && bank.is_none() {
            let filter = if has_direction { "the direction of holds" } else { "reference" };
            let detail = format!("a search of transfers by {filter} needs bank or account");
            return Err(api::Problem::new(ProblemCode::InvalidRequest, detail)
                .with_field("bank")
                .into());
        }
        check_period(self.from, self.to)?;
        let [from_ms, to_ms] = [self.from, self.to].map(|time| time.map(round_up_to_ms));
        let reference = self.reference.map(str::to_owned);
        let subject = self.holds.map_or(subject, |filter| ListSubject::OpenHolds {
            sender: bank.filter(|_| filter == api::HoldFilter::Outgoing),
            receiver: bank.filter(|_| filter == api::HoldFilter::Incoming),
        });
        Ok(ListQuery { subject, bank, account, reference, from_ms, to_ms })
    }
}
