//! The steps of a readmission that need the backup: the request, and the rebuild blocks.
//!
//! Like a clearance, the blocks are a file in the backup, so every host restores the same ones.

mod peers;
mod preconditions;
mod stored_plan;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::Timestamp;
use serde::Serialize;
use zledger_client::{Client, api};
use zledger_config::{read_json, write_json};
use zledger_replica::decode_block;
use zledger_replica::readmission::{
    EvidenceCollector, RebuildOptions, list_indeterminate_holds, list_lost_writes, plan_readmission,
};
use zledger_state::Ledger;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, CredentialId, Event, Genesis, Hash, HoldVerdict, LostWrite,
    MAX_JUSTIFICATION_BYTES, NumberedHold, Outcome, ProtocolVersion, ReadmissionRequest, Receipt,
    Request, is_valid_justification,
};

use self::peers::Peers;
use self::preconditions::{check_order, check_preconditions, require_common_prefix};
use self::stored_plan::PlanInputs;
use crate::check::{compare_with_regions, require_no_answer};
use crate::verify::execute_backup;
use crate::{Archive, CheckOptions, Clearance, Progress};

const REQUEST_FILE: &str = "readmission-request.json";
const LOST_WRITES_FILE: &str = "lost-writes.json";
const INDETERMINATE_FILE: &str = "indeterminate-holds.json";

/// The operator's inputs to [`request_readmission`].
pub struct RequestOptions {
    /// See [`ReadmissionRequest::attestation`].
    pub attestation: String,
    /// See [`ReadmissionOptions::skipped_regions`].
    pub skipped_regions: Vec<String>,
    /// The backups from which skipped regions are to be readmitted afterwards.
    pub other_backups: Vec<Archive>,
}

/// The operator's inputs to [`prepare_readmission`].
#[derive(Clone, Debug)]
pub struct ReadmissionOptions {
    /// The client's credential.
    pub operator: CredentialId,
    /// See [`CheckOptions::stopped_replicas`].
    pub stopped_replicas: Vec<u8>,
    /// Regions whose evidence is not read. Every remaining one must have an alarm about each.
    pub skipped_regions: Vec<String>,
    /// See [`RebuildOptions::decision`].
    pub decision: Option<(HoldVerdict, String)>,
    /// [`RebuildOptions::receipts`], in Base64.
    pub receipts: Vec<String>,
}

/// What the restored region will have executed.
#[derive(Clone, Debug, Serialize)]
pub struct ReadmissionReport {
    /// The new epoch.
    pub epoch: u32,
    /// The number of holds for other regions that the backup lacked.
    pub rebuilt_hold_count: u64,
    /// The number of decisions that the backup lacked, and that other regions' chains prove.
    pub rebuilt_decision_count: u64,
    /// The number of holds that a receipt or the verdict decided.
    pub indeterminate_count: u64,
    /// The file that lists them.
    pub indeterminate_file: PathBuf,
    /// The number of transfers with a new shortfall.
    pub shortfall_count: usize,
    /// What the evidence shows of the writes that are not repeated.
    pub lost_writes: Vec<LostWrite>,
    /// The file that lists them.
    pub lost_writes_file: PathBuf,
    /// The number of distinct receipts that are of no lost block, and so were not used.
    pub unused_receipt_count: usize,
    /// The clearance for the restore.
    pub clearance: Clearance,
}

/// An item of [`INDETERMINATE_FILE`].
#[derive(Serialize)]
struct ListedHold {
    sequence: u64,
    id: String,
    debit_account: String,
    credit_account: String,
    amount: String,
    currency: &'static str,
}

impl ListedHold {
    fn new(genesis: &Genesis, NumberedHold { sequence, transfer }: &NumberedHold) -> Self {
        Self {
            sequence: *sequence,
            id: transfer.id.to_string(),
            debit_account: genesis.format_account_id(transfer.debit_account),
            credit_account: genesis.format_account_id(transfer.credit_account),
            amount: transfer.currency.format_amount(transfer.amount),
            currency: transfer.currency.code(),
        }
    }
}

/// Writes the request for a new epoch after the last block of `archive`. Returns it and its path.
pub async fn request_readmission(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    RequestOptions { attestation, skipped_regions, other_backups }: RequestOptions,
    report_progress: Progress<'_>,
) -> Result<(api::ReadmissionRequest, PathBuf)> {
    ensure!(
        is_valid_justification(&attestation),
        "the attestation must not be blank or exceed {MAX_JUSTIFICATION_BYTES} bytes"
    );
    ensure!(
        genesis.regions().len() > 1,
        "a ledger of one region has no other region to approve; run `zledger backup check`"
    );
    let region = &archive.manifest.region;
    let peers = Peers::new(archive, genesis, client, &skipped_regions)?;
    require_no_answer(client, region, replica_urls).await?;
    let backup = execute_backup(archive, genesis, &[], report_progress)?;
    let ledger = &backup.ledger;
    ensure!(
        ledger.administration().protocol_version >= ProtocolVersion::V4,
        "a readmission needs protocol version 4, which the backup has not activated"
    );
    let mut epoch = ledger.administration().readmissions.get_epoch(archive.region);
    for (_, request) in peers.read_latest_requests().await? {
        epoch = epoch.max(request.map_or(0, |request| request.epoch));
    }
    for other in &other_backups {
        let view = execute_backup(other, genesis, &[], report_progress)?.ledger.get_view();
        check_order(&peers, ledger, &view).await?;
    }
    check_preconditions(&peers, &backup).await?;
    let base = ledger.get_block_tree();
    let request = api::ReadmissionRequest {
        region: region.as_str().into(),
        epoch: epoch.checked_add(1).context("the highest epoch is already approved")?,
        base_height: base.size,
        base_root: base.root.to_string(),
        attestation,
    };
    let path = archive.directory.join(REQUEST_FILE);
    write_json(&path, &request)?;
    Ok((request, path))
}

/// Reads the evidence of the other regions, each of which must have recorded the request in
/// `archive`. Stores the rebuild blocks, and a clearance that covers them.
pub async fn prepare_readmission(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    options: ReadmissionOptions,
    report_progress: Progress<'_>,
) -> Result<ReadmissionReport> {
    let ReadmissionOptions { operator, stopped_replicas, skipped_regions, decision, receipts } =
        options;
    let sources = Peers::new(archive, genesis, client, &skipped_regions)?;
    let document: api::ReadmissionRequest = read_json(&archive.directory.join(REQUEST_FILE))
        .context("the backup has no request; run `zledger backup request-readmission`")?;
    let decode_receipt = |text| Ok(Receipt::decode_canonical(&BASE64_STANDARD.decode(text)?)?);
    let receipts = BTreeSet::from_iter(receipts);
    let receipts = receipts.iter().map(decode_receipt).collect::<Result<Vec<_>>>();
    let (receipts, unused): (Vec<_>, Vec<_>) =
        receipts.context("a receipt is malformed")?.into_iter().partition(|receipt| {
            receipt.header.region == archive.region && receipt.header.height > document.base_height
        });
    sources.wait_until_recorded(&document).await?;
    let check = CheckOptions {
        operator,
        skipped_regions,
        asks_skipped_regions: false,
        stopped_replicas,
        accepts_rollback: true,
    };
    let (mut clearance, mut backup) =
        compare_with_regions(archive, genesis, client, replica_urls, &check, report_progress)
            .await?;
    let (region, epoch, base) = (archive.region, document.epoch, backup.ledger.get_block_tree());
    ensure!(
        (document.base_height, document.base_root) == (base.size, base.root.to_string()),
        "the backup changed after its request; run `zledger backup request-readmission` again"
    );
    let peers = sources.collect_evidence(&backup.ledger).await?;
    require_common_prefix(&backup, peers.iter().flat_map(EvidenceCollector::get_base_heads))?;
    let holds = list_indeterminate_holds(&peers);
    let holds: Vec<_> = holds.map(|hold| ListedHold::new(genesis, hold)).collect();
    let (indeterminate_file, indeterminate_count) =
        (archive.directory.join(INDETERMINATE_FILE), holds.len() as u64);
    write_json(&indeterminate_file, &holds)?;
    drop(holds);
    ensure!(
        indeterminate_count == 0 || decision.is_some(),
        "{indeterminate_file:?} lists {indeterminate_count} holds that the lost blocks may have \
         decided; pass --indeterminate and --justification, and any --receipts"
    );

    let mut lost_writes = list_lost_writes(genesis, &backup.ledger, &peers, &receipts);
    lost_writes.extend(sources.list_missing_suspensions(&backup.ledger).await?);
    let credentials = &backup.ledger.administration().credentials;
    let revoked = list_revocations(&receipts).filter(|id| !credentials.revoked.contains_key(id));
    clearance.credential_changes.revoked.extend(revoked.map(|id| Hash(id.0)));

    let count_items = |ledger: &Ledger| {
        let peers = ledger.get_view().peers;
        let sum = |get_count: fn(&zledger_types::view::PeerView) -> u64| {
            peers.iter().map(get_count).sum::<u64>()
        };
        let shortfall_count = ledger.administration().readmissions.shortfalls.len();
        (sum(|peer| peer.sent_count), sum(|peer| peer.decided_count), shortfall_count)
    };
    let before = count_items(&backup.ledger);
    let options = RebuildOptions {
        request: ReadmissionRequest { region, epoch, base, attestation: document.attestation },
        operator,
        decision,
        receipts,
        lost_writes,
        time_ms: Timestamp::now().as_millisecond().try_into()?,
        missed_requests: sources.list_missed_requests(&backup.ledger).await?,
    };
    let last = archive.read_last_entry()?.context("the backup is empty")?;
    let (inputs, ledger) =
        (PlanInputs::new(&options, &sources.regions, indeterminate_count), &mut backup.ledger);
    let entries = match inputs.load_entries(archive)? {
        Some(entries) => {
            for entry in &entries {
                ledger.execute(&decode_block(entry)?, &mut backup.outbox)?;
            }
            entries
        }
        None => plan_readmission(genesis, ledger, &mut backup.outbox, &last, &peers, &options)?,
    };
    let after = count_items(&backup.ledger);
    let lost_writes_file = archive.directory.join(LOST_WRITES_FILE);
    write_json(&lost_writes_file, &options.lost_writes)?;
    clearance.store_rebuild(archive, entries)?;
    inputs.store_plan(archive, clearance.rebuild_hash.expect("`store_rebuild` sets the hash"))?;
    clearance.store(archive, &mut backup)?;
    Ok(ReadmissionReport {
        epoch,
        rebuilt_hold_count: after.0 - before.0,
        rebuilt_decision_count: after.1 - before.1 - indeterminate_count,
        indeterminate_count,
        indeterminate_file,
        shortfall_count: after.2 - before.2,
        lost_writes: options.lost_writes,
        lost_writes_file,
        unused_receipt_count: unused.len(),
        clearance,
    })
}

/// Iterates over the credentials that `receipts` show to be revoked, which is irreversible.
fn list_revocations(receipts: &[Receipt]) -> impl Iterator<Item = CredentialId> {
    receipts.iter().flat_map(|receipt| &receipt.events).filter_map(|event| {
        let Event::Request { request, outcome: Outcome::Settled } = event else { return None };
        match Request::find_sole_action(std::slice::from_ref(request))? {
            AdminAction::RevokeCredential(credential) => Some(*credential),
            AdminAction::IssueCredential { replaces, .. } => *replaces,
            _ => None,
        }
    })
}
