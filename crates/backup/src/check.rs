//! Compares the backup of a readmission with what the other regions have recorded of its region.
//!
//! Once the region is down, what the others know of it no longer grows. So one comparison holds for
//! all of its hosts, which then need no credential and restore the same blocks.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join3};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use zledger_client::Client;
use zledger_client::api::Status;
use zledger_config::{Access, read_json, write_file, write_json};
use zledger_consensus::Entry;
use zledger_merkle::hash_leaf;
use zledger_replica::{LogPage, create_restore_entry};
use zledger_types::encoding::Format;
use zledger_types::{Block, CredentialId, Genesis, Hash, Head, MemberSet, Outcome, RegionId};

use crate::archive::{decode_head, decode_member_set};
use crate::credentials::PeerCredentials;
use crate::verify::{ExecutedBackup, Selection, execute_backup};
use crate::{Archive, CredentialChanges, Progress, Verification};

const CLEARANCE_FILE: &str = "clearance.json";
const REBUILD_FILE: &str = "rebuild";
/// A region records a head that it has received within about a second.
const RECORDING_DELAY: Duration = Duration::from_secs(2);
/// A comparison is repeated if a region has recorded another head meanwhile.
const MAX_COMPARISON_COUNT: usize = 4;

/// The operator, and the risks that it accepts explicitly.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The client's credential.
    pub operator: CredentialId,
    /// Regions that are not asked.
    pub skipped_regions: Vec<String>,
}

/// How a backup relates to the highest head and the member sets of its region that one other
/// region has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerFinding {
    /// The backup contains the head at this height, which is 0 if none is recorded.
    Covered(u64),
    /// The head or member set at this height is above the backup's last block.
    Behind(u64),
    /// The backup has another head or member set at this height.
    Diverged(u64),
    /// The region gave no answer, for this reason.
    Unchecked(String),
}

impl fmt::Display for PeerFinding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Covered(height) => {
                write!(formatter, "has seen height {height}, which the backup contains")
            }
            Self::Behind(height) => {
                write!(formatter, "has seen height {height}, which is beyond the backup")
            }
            Self::Diverged(height) => {
                write!(formatter, "has seen other blocks up to height {height}")
            }
            Self::Unchecked(cause) => write!(formatter, "was not checked: {cause}"),
        }
    }
}

/// Names the blocks of a readmission that a restore appends. It is stored in the backup's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clearance {
    /// The height of the backup's last block.
    pub height: u64,
    /// The hash of that block's header.
    pub header_hash: Hash,
    /// The time of the comparison.
    pub checked_at: Timestamp,
    /// By other region.
    pub findings: BTreeMap<String, PeerFinding>,
    /// What the restored region records before it serves a client.
    pub credential_changes: CredentialChanges,
    /// The hash of the file with the rebuild blocks of a readmission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rebuild_hash: Option<Hash>,
}

impl Clearance {
    /// Returns the clearance of the readmission that was planned in `archive`, if there is one.
    pub(crate) fn load(archive: &Archive) -> Result<Option<Self>> {
        if !archive.directory.join(REBUILD_FILE).try_exists()? {
            return Ok(None);
        }
        read_json(&get_clearance_path(archive)).map(Some).with_context(|| {
            format!("repeat `zledger backup readmit`, or remove the backup's file {REBUILD_FILE:?}")
        })
    }

    /// Returns the number that distinguishes this restore from others of the same backup.
    pub(crate) fn get_serial(&self) -> u32 {
        // Two checks are at least `RECORDING_DELAY` apart.
        self.checked_at.as_second() as u32
    }

    /// Returns the entries that every host appends to `archive`: any rebuild blocks, and then the
    /// restore's own.
    pub(crate) fn create_entries(&self, archive: &Archive) -> Result<Vec<Entry>> {
        let entries = self.rebuild_hash.map(|hash| read_rebuild(archive, hash));
        let mut entries = entries.transpose()?.unwrap_or_default();
        let last = archive.read_last_entry()?.context("the backup is empty")?;
        let requests = self.credential_changes.build_requests(self.header_hash);
        let last = entries.last().unwrap_or(&last);
        entries.push(create_restore_entry(last, self.get_serial(), requests));
        Ok(entries)
    }

    /// Stores the rebuild blocks in `entries`.
    pub(crate) fn store_rebuild(&mut self, archive: &Archive, entries: Vec<Entry>) -> Result<()> {
        let bytes = LogPage(entries).encode();
        self.rebuild_hash = Some(hash_leaf(&bytes));
        Ok(write_file(&archive.directory.join(REBUILD_FILE), &bytes, Access::OwnerOnly)?)
    }

    /// Fails unless the restore's own block takes effect on `backup`, which has the rebuild.
    pub(crate) fn execute_restore_block(&self, backup: &mut ExecutedBackup) -> Result<()> {
        let requests = self.credential_changes.build_requests(self.header_hash);
        let block = Block { requests, ..Block::default() };
        let outcomes = backup.ledger.execute(&block, &mut backup.outbox)?.results.outcomes;
        if let Some(outcome) = outcomes.iter().find(|outcome| **outcome != Outcome::Settled) {
            bail!(
                "the restored region could not repeat the other regions' changes of credentials in the \
             name of operator {}: {outcome:?}; use another operator's credential",
                CredentialId(self.credential_changes.operator.0)
            );
        }
        Ok(())
    }

    pub(crate) fn store(&self, archive: &Archive) -> Result<()> {
        Ok(write_json(&get_clearance_path(archive), self)?)
    }
}

/// Verifies `archive`, and compares it with every other region.
/// `replica_urls` are those that the client knows of the backup's region, by index.
pub(crate) async fn compare_with_regions(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    options: &CheckOptions,
    report_progress: Progress<'_>,
) -> Result<(Clearance, ExecutedBackup)> {
    let region = &archive.manifest.region;
    let names = genesis.regions().iter().map(|region| &region.name);
    let mut peers: Vec<_> = names.filter(|name| *name != region).collect();
    if let Some(name) = options.skipped_regions.iter().find(|name| !peers.contains(name)) {
        bail!("cannot skip {name:?}; expected one of {peers:?}");
    }
    peers.retain(|name| !options.skipped_regions.contains(name));
    let (records, backup) =
        read_final_records(archive, genesis, client, &peers, replica_urls, report_progress).await?;
    let responses = || records.iter().flatten();
    let Verification { height, header_hash, .. } = backup.verification;
    let findings = records.iter().map(|records| match records {
        Ok(records) => records.compare_backup(&backup),
        Err(error) => PeerFinding::Unchecked(format!("{error:#}")),
    });
    let findings = peers.into_iter().cloned().zip(findings).collect();
    options.require_accepted(&findings).with_context(|| {
        format!("the backup of {region} at height {height} cannot be readmitted")
    })?;
    let credential_changes = CredentialChanges::find_missing(
        options.operator,
        &(&**backup.ledger.administration()).into(),
        &responses().map(|it| &it.credentials).collect::<Vec<_>>(),
    )?;
    let clearance = Clearance {
        height,
        header_hash,
        checked_at: Timestamp::now(),
        findings,
        credential_changes,
        rebuild_hash: None,
    };
    Ok((clearance, backup))
}

/// Returns the records of `peers`, which were still current after the backup's execution, and the
/// backup with its heads at their heights.
async fn read_final_records(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    peers: &[&String],
    replica_urls: &BTreeMap<u8, String>,
    report_progress: Progress<'_>,
) -> Result<(Vec<Result<PeerRecords>>, ExecutedBackup)> {
    let region = &archive.manifest.region;
    require_no_answer(client, region, replica_urls).await?;
    tokio::time::sleep(RECORDING_DELAY).await;
    for _ in 0..MAX_COMPARISON_COUNT {
        let records = join_all(
            peers.iter().map(|it| PeerRecords::read(client, it, (archive.region, region))),
        )
        .await;
        let responses = || records.iter().flatten();
        let selection = Selection {
            head_heights: responses().filter_map(PeerRecords::get_height).collect(),
            first_checkpoint: responses().map(|it| it.checkpoint_number).min(),
        };
        let backup = execute_backup(archive, genesis, &selection, report_progress)?;

        let pairs = peers.iter().zip(&records);
        let answered = pairs.filter_map(|(peer, records)| Some((peer, records.as_ref().ok()?)));
        let checks = answered.map(|(peer, records)| records.is_current(client, peer, archive));
        if !join_all(checks).await.contains(&false) {
            return Ok((records, backup));
        }
    }
    bail!("the other regions' records of {region} keep changing, so it may be running")
}

impl CheckOptions {
    fn require_accepted(&self, findings: &BTreeMap<String, PeerFinding>) -> Result<()> {
        let mut message = String::new();
        for (peer, finding) in findings {
            if matches!(finding, PeerFinding::Unchecked(_)) && !self.skipped_regions.contains(peer)
            {
                message += &format!("\n  {peer} {finding}");
            }
        }
        ensure!(message.is_empty(), message);
        Ok(())
    }
}

/// What one other region knows that concerns the backup's region.
pub(crate) struct PeerRecords {
    pub head: Option<Head>,
    pub member_sets: Vec<MemberSet>,
    pub credentials: PeerCredentials,
    /// The number of its latest checkpoint.
    pub checkpoint_number: u64,
}

impl PeerRecords {
    pub async fn read(
        client: &Client,
        peer: &str,
        (region, name): (RegionId, &str),
    ) -> Result<Self> {
        let (heads, sets, list) = try_join3(
            client.list_recorded_heads(peer),
            client.get_member_sets(peer),
            client.list_credentials(peer),
        )
        .await?;
        let Status { is_listing_enforced, checkpoint, .. } = client.get_status(peer).await?;
        let credentials = PeerCredentials { list, is_listing_enforced };
        let head = heads.iter().find(|head| head.region.as_str() == name);
        let head =
            head.map(|head| decode_head(&head.head)).transpose()?.map(|certified| certified.head);
        let sets = sets.sets.iter().map(|base64| Ok(decode_member_set(base64)?.set));
        let mut member_sets = sets.collect::<Result<Vec<_>>>()?;
        member_sets.retain(|set| set.region == region);
        Ok(Self { head, member_sets, credentials, checkpoint_number: checkpoint })
    }

    fn get_height(&self) -> Option<u64> {
        self.head.as_ref().map(Head::height)
    }

    async fn is_current(&self, client: &Client, peer: &str, archive: &Archive) -> bool {
        let current = Self::read(client, peer, (archive.region, &archive.manifest.region)).await;
        current.is_ok_and(|it| it.head == self.head && it.member_sets == self.member_sets)
    }

    fn compare_backup(&self, backup: &ExecutedBackup) -> PeerFinding {
        let own_sets = backup.list_member_sets();
        let lost_set = self.member_sets.iter().find(|set| !own_sets.contains(set));
        let is_lost =
            |head: &&Head| backup.head_hashes.get(&head.height()) != Some(&head.compute_hash());
        let lost_head = self.head.as_ref().filter(is_lost);
        match lost_head.map(Head::height).max(lost_set.map(|set| set.height)) {
            None => PeerFinding::Covered(self.head.as_ref().map_or(0, Head::height)),
            Some(height) if height > backup.verification.height => PeerFinding::Behind(height),
            Some(height) => PeerFinding::Diverged(height),
        }
    }
}

/// A replica that still runs could show the other regions a later head after the check.
pub(crate) async fn require_no_answer(
    client: &Client,
    region: &str,
    urls: &BTreeMap<u8, String>,
) -> Result<()> {
    let check_replica =
        async |(index, url): (_, &String)| match client.pin_url(url)?.get_status(region).await {
            Err(zledger_client::Error::Unavailable(_)) => Ok(()),
            _ => bail!(
                "replica {region}-{index} is running; stop every replica before a readmission"
            ),
        };
    join_all(urls.iter().map(check_replica)).await.into_iter().collect()
}

/// Returns the rebuild blocks in `archive`, whose file must have the hash `hash`.
pub(crate) fn read_rebuild(archive: &Archive, hash: Hash) -> Result<Vec<Entry>> {
    let path = archive.directory.join(REBUILD_FILE);
    let bytes = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(hash_leaf(&bytes) == hash, "{path:?} is not the file that the clearance names");
    Ok(LogPage::decode(&bytes)?.0)
}

fn get_clearance_path(archive: &Archive) -> PathBuf {
    archive.directory.join(CLEARANCE_FILE)
}
