//! The OpenAPI description, generated from the handlers and documents.

mod generators;

use utoipa::{
    Modify, OpenApi,
    openapi::{
        self, Content, KnownFormat, Ref, RefOr, ResponseBuilder, Schema, SchemaFormat,
        path::Parameter, schema::AdditionalProperties, security::SecurityScheme,
    },
};
use zledger_api as api;

use crate::routes::{
    accounts, admin, approvals, audit, backup, cancellations, checkpoints, credentials, directory,
    feed, flows, iso20022, listings, members, monitoring, readmission, reconciliation, recovery,
    returns, statements, supply, supply_records, transfers,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "zledger",
        description = "A settlement ledger across regions. A recorded outcome, a rejection too, is \
                       HTTP 200. Resending a write with the same id is always safe."
    ),
    paths(
        accounts::open_account,
        accounts::open_accounts,
        accounts::lookup_accounts,
        accounts::get_account,
        accounts::freeze_account,
        accounts::unfreeze_account,
        accounts::close_account,
        supply::issue_money,
        supply::issue_batch,
        supply::issue_bulk,
        supply::redeem_money,
        approvals::send_approval,
        approvals::get_approvals,
        supply_records::get_issuance,
        supply_records::get_issuance_proof,
        supply_records::get_redemption,
        supply_records::get_redemption_proof,
        listings::list_accounts,
        listings::list_transfers,
        listings::list_audit_trail,
        transfers::send_transfer,
        transfers::send_transfers,
        transfers::lookup_transfers,
        transfers::get_transfer,
        transfers::get_proof,
        cancellations::cancel_transfer,
        cancellations::cancel_transfers,
        returns::return_transfer,
        returns::list_returns,
        feed::get_events,
        statements::get_account_statement,
        iso20022::send_message,
        directory::get_directory,
        checkpoints::get_latest_checkpoint,
        checkpoints::get_checkpoint,
        reconciliation::get_reconciliation,
        flows::get_flows,
        audit::get_head,
        audit::get_statement,
        audit::get_headers,
        audit::get_consistency,
        audit::export_checkpoints,
        audit::export_blocks,
        audit::capture_state,
        audit::export_state,
        admin::send_command,
        admin::get_link_command,
        admin::get_settings,
        backup::read_log,
        backup::list_recorded_heads,
        readmission::read_channel_evidence,
        readmission::get_readmissions,
        recovery::run_recovery_step,
        credentials::list_credentials,
        members::get_member_sets,
        members::enroll_key,
        monitoring::get_status,
        monitoring::get_metrics,
        monitoring::check_health,
        monitoring::check_readiness,
        monitoring::get_openapi,
    ),
    components(schemas(api::AuditKind, api::Direction, api::FeedFormat, api::Problem, api::StatementFormat, api::StatementLine, api::ReceiptMode, api::TreeName)),
    security(("mutual_tls" = [])),
    modifiers(&CommonParts)
)]
struct Description;

/// Returns the document at `/openapi.json`.
pub(crate) fn build_description() -> serde_json::Value {
    let mut description = serde_json::json!(Description::openapi());
    generators::adapt_to_generators(&mut description);
    description
}

/// Adds what all operations share: the security scheme and the error reply.
struct CommonParts;

impl Modify for CommonParts {
    fn modify(&self, description: &mut openapi::OpenApi) {
        let scheme = SecurityScheme::MutualTls {
            description: Some("The client certificate determines the role.".into()),
            deprecated: None,
            extensions: None,
        };
        let components = description.components.get_or_insert_default();
        components.add_security_scheme("mutual_tls", scheme);
        for name in ["AdminAction", "DirectoryChange"] {
            components.schemas.get_mut(name).into_iter().for_each(deny_unknown_keys);
        }
        let problem = ResponseBuilder::new()
            .description("An RFC 9457 problem document; `code` identifies the cause.")
            .content(
                "application/problem+json",
                Content::new(Some(Ref::from_schema_name("Problem"))),
            )
            .build();
        for item in description.paths.paths.values_mut() {
            for operation in item.get.iter_mut().chain(&mut item.post) {
                operation.responses.responses.insert("default".into(), problem.clone().into());
                operation.parameters.iter_mut().flatten().for_each(describe_unsigned_parameter);
            }
        }
    }
}

/// utoipa ignores `deny_unknown_fields` on an enum, and allows keys beside a variant's name.
fn deny_unknown_keys(schema: &mut RefOr<Schema>) {
    match schema {
        RefOr::T(Schema::OneOf(variants)) => variants.items.iter_mut().for_each(deny_unknown_keys),
        RefOr::T(Schema::Object(object)) if object.schema_type == openapi::Type::Object.into() => {
            // A map already describes its values.
            let closed = || Box::new(AdditionalProperties::FreeForm(false));
            object.additional_properties.get_or_insert_with(closed);
            object.properties.values_mut().for_each(deny_unknown_keys);
        }
        _ => {}
    }
}

/// utoipa describes a `u64` as `int64`, although the server accepts its whole range.
fn describe_unsigned_parameter(parameter: &mut RefOr<Parameter>) {
    if let RefOr::T(Parameter { schema: Some(RefOr::T(Schema::Object(schema))), .. }) = parameter
        && schema.format == Some(SchemaFormat::KnownFormat(KnownFormat::Int64))
    {
        schema.format = Some(SchemaFormat::Custom("uint64".into()));
        schema.maximum.get_or_insert(u64::MAX.into());
    }
}
