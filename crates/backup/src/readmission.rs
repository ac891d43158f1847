//! The steps of a readmission that need the backup: the request, and the rebuild blocks.
//!
//! Like a clearance, the blocks are a file in the backup, so every host restores the same ones.

mod peers;
mod preconditions;
mod stored_plan;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use zledger_client::{Client, api};
use zledger_config::{read_json, write_json};
use zledger_consensus::Entry;
use zledger_replica::decode_block;
use zledger_replica::log_proof::{EpochEvidence, LogEnd};
use zledger_replica::readmission::{
    EvidenceCollector, RebuildOptions, list_indeterminate_holds, list_lost_writes,
    list_unrequested_refunds, plan_readmission, require_common_prefix,
};
use zledger_state::Ledger;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Command, Control, CredentialId, EndorsedMemberSet, EpochStart, Event, Genesis,
    Hash, HoldVerdict, LostWrite, MAX_JUSTIFICATION_BYTES, Outcome, ProtocolVersion,
    ReadmissionRequest, RebuildStep, Receipt, RegionId, Request, TreeHead, is_valid_justification,
};

use self::peers::{Peers, read_unix_ms};
use self::preconditions::{check_order, check_preconditions};
use self::stored_plan::PlanInputs;
use crate::check::{compare_with_regions, require_no_answer};
use crate::hold_lists::{ListedHold, ListedRefund};
use crate::verify::{ExecutedBackup, Selection, execute_backup};
use crate::{Archive, CheckOptions, Clearance, Progress};

const REQUEST_FILE: &str = "readmission-request.json";
const LOST_WRITES_FILE: &str = "lost-writes.json";
const INDETERMINATE_FILE: &str = "indeterminate-holds.json";
const REFUNDED_FILE: &str = "refunded-holds.json";

/// The operator's inputs to [`request_readmission`].
pub struct RequestOptions {
    /// The client's credential.
    pub operator: CredentialId,
    /// See [`ReadmissionRequest::attestation`].
    pub attestation: String,
    /// See [`ReadmissionOptions::skipped_regions`].
    pub skipped_regions: Vec<String>,
    /// See [`RebuildOptions::host_sets`].
    pub host_sets: Vec<Arc<EndorsedMemberSet>>,
    /// The backups from which skipped regions are to be readmitted afterwards.
    pub other_backups: Vec<Archive>,
}

/// The operator's inputs to [`prepare_readmission`].
#[derive(Clone, Debug)]
pub struct ReadmissionOptions {
    /// The client's credential.
    pub operator: CredentialId,
    /// Regions whose evidence is not read. Every remaining one must have an alarm about each.
    pub skipped_regions: Vec<String>,
    /// See [`RebuildOptions::decision`].
    pub decision: Option<(HoldVerdict, String)>,
    /// See [`RebuildOptions::host_sets`].
    pub host_sets: Vec<Arc<EndorsedMemberSet>>,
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
    /// The number of outgoing holds that are refunded although no known request cancelled them.
    pub refunded_count: usize,
    /// The file that lists them.
    pub refunded_file: PathBuf,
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

/// Writes the request for a new epoch after the last block of `archive`. Returns it and its path.
///
/// An approval ends the region's epoch for good, so this first plans the whole rebuild from the
/// other regions' present evidence, and discards it.
pub async fn request_readmission(
    mut archive: Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    RequestOptions { operator, attestation, skipped_regions, host_sets, other_backups }: RequestOptions,
    report_progress: Progress<'_>,
) -> Result<(api::ReadmissionRequest, PathBuf)> {
    ensure!(
        is_valid_justification(&attestation),
        "the attestation must not be blank or exceed {MAX_JUSTIFICATION_BYTES} bytes"
    );
    ensure!(
        genesis.regions().len() > 1,
        "a ledger of one region has no other region to approve; run `zledger region recover`"
    );
    require_no_answer(client, &archive.manifest.region, replica_urls).await?;
    let sources = Peers::new(&archive, genesis, client, &skipped_regions)?;
    let recorded = sources.read_latest_requests().await?;
    let recorded_epoch = recorded.iter().flat_map(|it| &it.1).map(|it| it.epoch).max();
    // The chain has gone on, possibly under a leader that replaced the uncommitted blocks.
    if sources.read_seen_height().await? > archive.manifest.height {
        archive.omit_uncommitted_blocks(archive.manifest.get_committed_height());
    }
    let archive = &archive;
    let sources = Peers::new(archive, genesis, client, &skipped_regions)?;
    let check = CheckOptions { operator, skipped_regions };
    let (clearance, mut backup) =
        compare_with_regions(archive, genesis, client, replica_urls, &check, report_progress)
            .await?;
    ensure!(
        backup.ledger.administration().protocol_version >= ProtocolVersion::V4,
        "a readmission needs protocol version 4, which the backup has not activated"
    );
    for other in &other_backups {
        let other = execute_backup(other, genesis, &Selection::default(), report_progress)?;
        check_order(&sources, &backup.ledger, &other.ledger.get_view()).await?;
    }
    check_preconditions(&sources, &backup).await?;

    let (region, base) = (archive.region, backup.ledger.get_block_tree());
    let epoch = backup.ledger.administration().readmissions.get_epoch(region);
    let epoch = epoch.max(recorded_epoch.unwrap_or(0)).checked_add(1);
    let epoch = epoch.context("the highest epoch is already approved")?;
    let peers = sources.collect_evidence(&backup.ledger, EvidenceCollector::create_preview).await?;
    let options = RebuildOptions {
        request: ReadmissionRequest { region, epoch, base, attestation: attestation.clone() },
        operator,
        decision: Some((HoldVerdict::Deliver, attestation.clone())),
        receipts: Vec::new(),
        lost_writes: Vec::new(),
        time_ms: read_unix_ms()?,
        missed_requests: sources.list_missed_requests(&backup.ledger).await?,
        host_sets,
    };
    plan_rebuild(archive, genesis, &mut backup, &peers, &options)?;
    clearance.execute_restore_block(&mut backup)?;

    let request = api::ReadmissionRequest {
        region: archive.manifest.region.as_str().into(),
        epoch,
        base_height: base.size,
        base_root: base.root.to_string(),
        attestation,
    };
    let path = archive.directory.join(REQUEST_FILE);
    write_json(&path, &request)?;
    Ok((request, path))
}

/// Executes the rebuild blocks on `backup`, and returns their entries.
fn plan_rebuild(
    archive: &Archive,
    genesis: &Genesis,
    ExecutedBackup { ledger, outbox, heads, .. }: &mut ExecutedBackup,
    peers: &[EvidenceCollector],
    options: &RebuildOptions,
) -> Result<Vec<Entry>> {
    let last = archive.read_last_entry()?.context("the backup is empty")?;
    Ok(plan_readmission(genesis, ledger, outbox, (&last, heads), peers, options)?)
}

/// Fails if a later request in `archive` has superseded the one of the blocks in `rebuild`.
pub(crate) fn require_requested_rebuild(archive: &Archive, rebuild: &[Entry]) -> Result<()> {
    let path = archive.directory.join(REQUEST_FILE);
    if !path.try_exists()? {
        return Ok(());
    }
    let request = parse_request(archive.region, read_json(&path)?)?;
    let block = decode_block(rebuild.first().context("the rebuild is empty")?)?;
    let [Command::Control(Control::Rebuild(RebuildStep::Begin(begun, _)))] = &block.commands[..]
    else {
        bail!("the rebuild does not start with its request");
    };
    let &ReadmissionRequest { region, epoch, base, .. } = begun;
    let epoch_start = Some(EpochStart { region, epoch, base, start_height: 0 });
    let log = LogEnd { height: base.size + rebuild.len() as u64, epoch_start };
    let evidence = EpochEvidence::default().require_rebuild(Some(&request));
    evidence.verify_log(log, &format!("{path:?}")).map_err(|cause| {
        anyhow!("{cause}. If no region has approved that request, delete its file instead")
    })
}

/// Converts `request`, which is about `region`.
pub(crate) fn parse_request(
    region: RegionId,
    api::ReadmissionRequest { epoch, base_height, base_root, attestation, .. }: api::ReadmissionRequest,
) -> Result<ReadmissionRequest> {
    let base = TreeHead { size: base_height, root: base_root.parse()? };
    Ok(ReadmissionRequest { region, epoch, base, attestation })
}

/// Reads the evidence of the other regions, each of which must have recorded the request in
/// `archive`. Stores the rebuild blocks, and a clearance that covers them.
pub async fn prepare_readmission(
    mut archive: Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    options: ReadmissionOptions,
    report_progress: Progress<'_>,
) -> Result<ReadmissionReport> {
    let ReadmissionOptions { operator, skipped_regions, decision, host_sets, receipts } = options;
    let document: api::ReadmissionRequest = read_json(&archive.directory.join(REQUEST_FILE))
        .context("the backup has no request; run `zledger backup request-readmission`")?;
    archive.omit_uncommitted_blocks(document.base_height);
    let archive = &archive;
    let sources = Peers::new(archive, genesis, client, &skipped_regions)?;
    let decode_receipt = |text| Ok(Receipt::decode_canonical(&BASE64_STANDARD.decode(text)?)?);
    let receipts = BTreeSet::from_iter(receipts);
    let receipts = receipts.iter().map(decode_receipt).collect::<Result<Vec<_>>>();
    let (receipts, unused): (Vec<_>, Vec<_>) =
        receipts.context("a receipt is malformed")?.into_iter().partition(|receipt| {
            receipt.header.region == archive.region && receipt.header.height > document.base_height
        });
    sources.wait_until_recorded(&document).await?;
    let names = Vec::from_iter(sources.list_names());
    crate::approvers::check_approvers(client, &names, genesis.regions().len(), &document).await?;
    let check = CheckOptions { operator, skipped_regions };
    let (mut clearance, mut backup) =
        compare_with_regions(archive, genesis, client, replica_urls, &check, report_progress)
            .await?;
    let (region, epoch, base) = (archive.region, document.epoch, backup.ledger.get_block_tree());
    ensure!(
        (document.base_height, document.base_root) == (base.size, base.root.to_string()),
        "the backup changed after its request; run `zledger backup request-readmission` again"
    );
    check_preconditions(&sources, &backup).await?;
    let peers = sources.collect_evidence(&backup.ledger, EvidenceCollector::new).await?;
    // The plan repeats this, but only after the operator has been asked for a verdict.
    require_common_prefix(genesis, (&backup.ledger, &backup.heads), &peers)?;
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
    lost_writes.extend(sources.list_missing_thresholds(&backup.ledger).await?);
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
    let (before, base_view) = (count_items(&backup.ledger), backup.ledger.get_view());
    let options = RebuildOptions {
        request: ReadmissionRequest { region, epoch, base, attestation: document.attestation },
        operator,
        decision,
        receipts,
        lost_writes,
        time_ms: read_unix_ms()?,
        missed_requests: sources.list_missed_requests(&backup.ledger).await?,
        host_sets,
    };
    let inputs = PlanInputs::new(&options, &sources.regions, indeterminate_count);
    let entries = match inputs.load_entries(archive)? {
        Some(entries) => {
            for entry in &entries {
                backup.ledger.execute(&decode_block(entry)?, &mut backup.outbox)?;
            }
            entries
        }
        None => plan_rebuild(archive, genesis, &mut backup, &peers, &options)?,
    };
    let after = count_items(&backup.ledger);
    let refunds = list_unrequested_refunds(&base_view, &backup.ledger, &backup.outbox)?;
    let refunds = Vec::from_iter(
        refunds.into_iter().map(|(hold, reason)| ListedRefund::new(genesis, &hold, reason)),
    );
    let refunded_file = archive.directory.join(REFUNDED_FILE);
    write_json(&refunded_file, &refunds)?;
    clearance.execute_restore_block(&mut backup)?;
    let lost_writes_file = archive.directory.join(LOST_WRITES_FILE);
    write_json(&lost_writes_file, &options.lost_writes)?;
    clearance.store_rebuild(archive, entries)?;
    inputs.store_plan(archive, clearance.rebuild_hash.expect("`store_rebuild` sets the hash"))?;
    clearance.store(archive)?;
    Ok(ReadmissionReport {
        epoch,
        rebuilt_hold_count: after.0 - before.0,
        rebuilt_decision_count: after.1 - before.1 - indeterminate_count,
        indeterminate_count,
        indeterminate_file,
        refunded_count: refunds.len(),
        refunded_file,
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
