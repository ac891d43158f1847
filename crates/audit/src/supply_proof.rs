//! Verifies the proof of an issuance or a redemption against a checkpoint root.

use zledger_api::{self as api, OutcomeStatus};
use zledger_types::{Event, EventProof, Hash, Outcome, TransferProof, get_unix_ms};

use crate::AuditError;
use crate::proof::{verify_checkpoint, verify_step};
use crate::readable::{RegionNames, check_field, convert_reason, convert_time, decode_evidence};

/// Verifies that `document` proves all of its readable fields against `root`, which the caller must
/// have obtained from a source that it trusts, and not from `document`.
pub fn verify_supply_proof(document: &api::SupplyProof, root: Hash) -> Result<(), AuditError> {
    check_field("version", &document.version, &api::Proof::VERSION)?;
    let proof: TransferProof = decode_evidence(&document.proof)?;
    verify_checkpoint(&proof, root)?;
    let ([step], None) = (&proof.steps[..], &proof.outcome) else {
        return Err(create_unexpected_step_error());
    };
    verify_step(0, step, &proof.checkpoint.cut)?;
    let names = RegionNames(proof.checkpoint.region_names.iter().map(String::as_str).collect());
    check_field("checkpoint", &document.checkpoint, &proof.checkpoint.number)?;
    check_field("root", &document.root, &root.to_string())?;
    check_field("record", &document.record, &describe_step(step, &names)?)
}

fn describe_step(step: &EventProof, names: &RegionNames) -> Result<api::AuditRecord, AuditError> {
    let EventProof { event, header, index, .. } = step;
    let (request, reason) = match event {
        Event::Request { request, outcome: Outcome::Settled } => (request, None),
        Event::Request { request, outcome: Outcome::Rejected(reason) } => (request, Some(*reason)),
        _ => return Err(create_unexpected_step_error()),
    };
    let postings = request.get_supply_postings().ok_or_else(create_unexpected_step_error)?;
    let currency = postings.currency;
    let items = postings.get_bulk_items().iter().map(|&(account, amount)| {
        let amount = currency.format_amount(amount).into();
        Ok(api::BulkIssuanceItem { account: names.format_account_id(account)?, amount })
    });
    let region = names.get_name(header.region)?;
    Ok(api::AuditRecord {
        id: postings.id.into(),
        kind: api::AuditKind::Supply,
        operation: postings.name.to_owned(),
        status: reason.map_or(OutcomeStatus::Settled, |_| OutcomeStatus::Rejected),
        reason: reason.map(convert_reason),
        position: api::Position { region, height: header.height, index: *index },
        time: convert_time(get_unix_ms(header.time_ms)),
        role: None,
        credential: request.get_credential().map(|credential| credential.to_string()),
        account: postings
            .get_sole_account()
            .map(|account| names.format_account_id(account))
            .transpose()?,
        amount: Some(currency.format_amount(postings.sum_amounts()).into()),
        currency: Some(currency.code().into()),
        reference: request.get_attributed_reference().map(str::to_owned),
        items: items.collect::<Result<_, AuditError>>()?,
        command: None,
        receipt: None,
    })
}

fn create_unexpected_step_error() -> AuditError {
    let expected = "one issuance or redemption, and no other step".to_owned();
    AuditError::IllegalStep { step: 0, expected }
}
