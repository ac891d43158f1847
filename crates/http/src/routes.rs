//! The routes. Each handler's documentation is also its OpenAPI description.

pub(crate) mod accounts;
pub(crate) mod admin;
pub(crate) mod approvals;
pub(crate) mod audit;
pub(crate) mod backup;
pub(crate) mod cancellations;
pub(crate) mod checkpoints;
pub(crate) mod credentials;
pub(crate) mod directory;
pub(crate) mod feed;
pub(crate) mod flows;
pub(crate) mod iso20022;
pub(crate) mod listings;
pub(crate) mod members;
pub(crate) mod monitoring;
pub(crate) mod readmission;
pub(crate) mod reconciliation;
pub(crate) mod recovery;
pub(crate) mod returns;
pub(crate) mod statements;
pub(crate) mod supply;
pub(crate) mod supply_records;
pub(crate) mod table;
pub(crate) mod transfers;

use std::{ops::RangeInclusive, sync::Arc};

use axum::{
    Extension, Router,
    extract::{DefaultBodyLimit, State},
    http::{Method, Uri},
    middleware,
};
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api::{ProblemCode, ReceiptMode};
use zledger_types::{ClientIdentity, Principal};

use self::table::RouteTable;
use crate::{
    Backend,
    error::{Error, Result},
    guard::guard_request,
    pools::RouteClass,
    service::Service,
};

type Shared<B> = State<Arc<Service<B>>>;
type Caller = Extension<Principal>;
/// The caller of a write, which the replica refuses if the credential is revoked.
type Writer = Extension<ClientIdentity>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct BatchQuery {
    /// Where the reply holds its receipts.
    #[serde(default)]
    receipts: ReceiptMode,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct PageQuery {
    /// The height or number at which the page starts, from 1.
    #[param(minimum = 1)]
    first: u64,
    /// The page ends here, or earlier if it is full.
    #[param(minimum = 1)]
    last: u64,
}

impl PageQuery {
    fn to_range(&self) -> Result<RangeInclusive<u64>> {
        let Self { first, last } = *self;
        if !(1..=last).contains(&first) {
            return Err(Error::for_invalid_field("first", first, format!("expected 1 to {last}")));
        }
        Ok(first..=last)
    }
}

pub(crate) fn build_router<B: Backend>(service: Arc<Service<B>>) -> Router {
    use RouteClass::{Activity, Batch, LargeRead, Lookup, Read, Single};

    let RouteTable { router, classes } = RouteTable::new()
        .add_post("/v1/accounts", Single, accounts::open_account)
        .add_get("/v1/accounts", Activity, listings::list_accounts)
        .add_post("/v1/accounts/batch", Batch, accounts::open_accounts)
        .add_post("/v1/accounts/lookup", Lookup, accounts::lookup_accounts)
        .add_get("/v1/accounts/{id}", Read, accounts::get_account)
        .add_post("/v1/accounts/{id}/freeze", Single, accounts::freeze_account)
        .add_post("/v1/accounts/{id}/unfreeze", Single, accounts::unfreeze_account)
        .add_post("/v1/accounts/{id}/close", Single, accounts::close_account)
        .add_get("/v1/accounts/{id}/statement", Activity, statements::get_account_statement)
        .add_get("/v1/events", Activity, feed::get_events)
        .add_post("/v1/issuances", Single, supply::issue_money)
        .add_post("/v1/issuances/batch", Batch, supply::issue_batch)
        .add_post("/v1/issuances/bulk", Batch, supply::issue_bulk)
        .add_post("/v1/redemptions", Single, supply::redeem_money)
        .add_post("/v1/approvals", Batch, approvals::send_approval)
        .add_get("/v1/approvals", LargeRead, approvals::get_approvals)
        .add_get("/v1/issuances/{id}", LargeRead, supply_records::get_issuance)
        .add_get("/v1/issuances/{id}/proof", LargeRead, supply_records::get_issuance_proof)
        .add_get("/v1/redemptions/{id}", LargeRead, supply_records::get_redemption)
        .add_get("/v1/redemptions/{id}/proof", LargeRead, supply_records::get_redemption_proof)
        .add_get("/v1/audit-trail", LargeRead, listings::list_audit_trail)
        .add_post("/v1/transfers", Single, transfers::send_transfer)
        .add_get("/v1/transfers", Activity, listings::list_transfers)
        .add_post("/v1/transfers/batch", Batch, transfers::send_transfers)
        .add_post("/v1/transfers/lookup", Lookup, transfers::lookup_transfers)
        .add_get("/v1/transfers/{id}", Read, transfers::get_transfer)
        .add_get("/v1/transfers/{id}/proof", Read, transfers::get_proof)
        .add_post("/v1/transfers/{id}/cancel", Single, cancellations::cancel_transfer)
        .add_post("/v1/transfers/{id}/returns", Single, returns::return_transfer)
        .add_get("/v1/transfers/{id}/returns", Read, returns::list_returns)
        .add_post("/v1/cancellations/batch", Batch, cancellations::cancel_transfers)
        .add_post("/v1/iso20022", Batch, iso20022::send_message)
        .add_get("/v1/directory", Read, directory::get_directory)
        .add_get("/v1/checkpoints/latest", Read, checkpoints::get_latest_checkpoint)
        .add_get("/v1/checkpoints/{number}", Read, checkpoints::get_checkpoint)
        .add_get("/v1/reconciliation", LargeRead, reconciliation::get_reconciliation)
        .add_get("/v1/reconciliation/flows", LargeRead, flows::get_flows)
        .add_get("/v1/audit/head", LargeRead, audit::get_head)
        .add_get("/v1/audit/statement", LargeRead, audit::get_statement)
        .add_get("/v1/audit/headers", LargeRead, audit::get_headers)
        .add_get("/v1/audit/consistency", LargeRead, audit::get_consistency)
        .add_get("/v1/audit/checkpoints", LargeRead, audit::export_checkpoints)
        .add_get("/v1/audit/blocks", LargeRead, audit::export_blocks)
        .add_post("/v1/audit/state", LargeRead, audit::capture_state)
        .add_get("/v1/audit/state", LargeRead, audit::export_state)
        .add_post("/v1/admin/commands", Single, admin::send_command)
        .add_get("/v1/admin/commands/{id}/link", Read, admin::get_link_command)
        .add_get("/v1/admin/credentials", Read, credentials::list_credentials)
        .add_get("/v1/admin/log", LargeRead, backup::read_log)
        .add_get("/v1/admin/recorded-heads", Read, backup::list_recorded_heads)
        .add_get("/v1/admin/channel-evidence", LargeRead, readmission::read_channel_evidence)
        .add_get("/v1/admin/readmissions", Read, readmission::get_readmissions)
        .add_post("/v1/admin/recovery", Batch, recovery::run_recovery_step)
        .add_get("/v1/admin/settings", Read, admin::get_settings)
        .add_get("/v1/member-sets", Read, members::get_member_sets)
        .add_post("/v1/admin/enrollments", Single, members::enroll_key)
        .add_get("/v1/status", Read, monitoring::get_status)
        .add_get("/metrics", Read, monitoring::get_metrics)
        .add_get("/healthz", Read, monitoring::check_health)
        .add_get("/readyz", Read, monitoring::check_readiness)
        .add_get("/openapi.json", Read, monitoring::get_openapi);
    let guard_state = (service.clone(), Arc::new(classes));
    router
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_method)
        // The guard applies each route's own limit.
        .layer(DefaultBodyLimit::disable())
        .layer(middleware::from_fn_with_state(guard_state, guard_request::<B>))
        .with_state(service)
}

async fn refuse_route(uri: Uri) -> Error {
    let detail = "no such route; /openapi.json lists the routes";
    Error::for_field(ProblemCode::NotFound, "path", uri.path(), detail)
}

async fn refuse_method(method: Method, uri: Uri) -> Error {
    let detail = format!("{} does not accept this method; see the Allow header", uri.path());
    Error::for_field(ProblemCode::MethodNotAllowed, "method", method, detail)
}
