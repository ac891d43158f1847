//! Compares a backup with what the other regions have recorded of its region.
//!
//! Once the region is down, what the others know of it no longer grows. So one comparison holds for
//! all of its hosts, which then need no credential and cannot reach different verdicts.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join3};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use zledger_client::Client;
use zledger_config::{Access, read_json, write_file, write_json};
use zledger_consensus::Entry;
use zledger_merkle::hash_leaf;
use zledger_replica::{LogPage, create_restore_entry, decode_block};
use zledger_types::encoding::Format;
use zledger_types::{
    CredentialId, Genesis, Hash, Head, MemberSet, Outcome, ProtocolVersion, RegionId,
};

use crate::archive::{decode_head, decode_member_set};
use crate::credentials::PeerCredentials;
use crate::stopped::{list_added_urls, require_stopped};
use crate::verify::{ExecutedBackup, execute_backup};
use crate::{Archive, CredentialChanges, Progress, Verification};

const CLEARANCE_FILE: &str = "clearance.json";
const REMEDY: &str = "run `zledger backup check`";
const REBUILD_FILE: &str = "rebuild";
/// After this, the restored region may have run and failed again.
const CLEARANCE_LIFETIME: SignedDuration = SignedDuration::from_hours(1);
/// Between the machine that checks a backup and one that restores it.
const MAX_CLOCK_DIFFERENCE: SignedDuration = SignedDuration::from_mins(1);
/// A region records a head that it has received within about a second.
const RECORDING_DELAY: Duration = Duration::from_secs(2);
/// A comparison is repeated if a region has recorded another head meanwhile.
const MAX_COMPARISON_COUNT: usize = 4;

/// The operator, and the risks that it accepts explicitly.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The client's credential.
    pub operator: CredentialId,
    /// Regions that need not answer.
    pub skipped_regions: Vec<String>,
    /// Whether those are asked nevertheless, until the client's timeout.
    pub asks_skipped_regions: bool,
    /// The indexes of the replicas that it knows to be stopped. A check needs every one.
    pub stopped_replicas: Vec<u8>,
    /// Whether to clear a backup that contradicts another region's record, or is behind a disk.
    pub accepts_rollback: bool,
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

/// Permits the restore of a whole region from one backup. It is stored in the backup's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clearance {
    /// The height of the backup's last block.
    pub height: u64,
    /// The hash of that block's header.
    pub header_hash: Hash,
    /// When the clearance ends.
    pub expires_at: Timestamp,
    /// See [`CheckOptions::accepts_rollback`].
    pub accepts_rollback: bool,
    /// See [`CheckOptions::stopped_replicas`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped_replicas: Vec<u8>,
    /// By other region. The operator accepted each one that is not `Covered`.
    pub findings: BTreeMap<String, PeerFinding>,
    /// What the restored region records before it serves a client.
    pub credential_changes: CredentialChanges,
    /// The regions that must accept a new head before a hold for them can be cancelled.
    #[serde(default)]
    pub unconfirmed_regions: Vec<RegionId>,
    /// The hash of the file with the rebuild blocks of a readmission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rebuild_hash: Option<Hash>,
}

impl Clearance {
    /// Returns the unexpired clearance of `archive`.
    pub(crate) fn load(archive: &Archive) -> Result<Self> {
        let clearance @ Self { expires_at, .. } = read_json(&get_clearance_path(archive))
            .with_context(|| {
                format!("the backup was not checked with the other regions; {REMEDY}")
            })?;
        ensure!(
            Timestamp::now() < expires_at,
            "the backup's check expired at {expires_at:.0}; {REMEDY}"
        );
        // The clock of either machine may be wrong, and would then extend the lifetime.
        ensure!(
            expires_at < Timestamp::now() + CLEARANCE_LIFETIME + MAX_CLOCK_DIFFERENCE,
            "the backup's check is dated after this machine's time; correct the clocks, and {REMEDY}"
        );
        Ok(clearance)
    }

    /// Fails unless the check was of the blocks that `verification` describes.
    pub(crate) fn require_match(&self, verification: &Verification) -> Result<()> {
        ensure!(
            self.header_hash == verification.header_hash,
            "the backup changed after its check; {REMEDY}"
        );
        Ok(())
    }

    /// Returns the Unix time of the check.
    pub(crate) fn get_check_time_ms(&self) -> u64 {
        (self.expires_at - CLEARANCE_LIFETIME).as_millisecond() as u64
    }

    /// Returns the number that distinguishes this restore from others of the same backup.
    pub(crate) fn get_serial(&self) -> u32 {
        // Two checks are at least `RECORDING_DELAY` apart.
        self.expires_at.as_second() as u32
    }

    /// Returns the entries that every host appends to `archive`: any rebuild blocks, and then the
    /// restore's own.
    pub(crate) fn create_entries(&self, archive: &Archive) -> Result<Vec<Entry>> {
        let entries = self.rebuild_hash.map(|hash| read_rebuild(archive, hash));
        let mut entries = entries.transpose()?.unwrap_or_default();
        let last = archive.read_last_entry()?.context("the backup is empty")?;
        let requests = self.credential_changes.build_requests(self.header_hash);
        let last = entries.last().unwrap_or(&last);
        entries.push(create_restore_entry(
            last,
            self.get_serial(),
            requests,
            &self.unconfirmed_regions,
        ));
        Ok(entries)
    }

    /// Stores the rebuild blocks in `entries`. They end every hold that a lost block may have sent.
    pub(crate) fn store_rebuild(&mut self, archive: &Archive, entries: Vec<Entry>) -> Result<()> {
        let bytes = LogPage(entries).encode();
        self.rebuild_hash = Some(hash_leaf(&bytes));
        self.unconfirmed_regions.clear();
        Ok(write_file(&archive.directory.join(REBUILD_FILE), &bytes, Access::OwnerOnly)?)
    }

    /// Stores the clearance if the restore's own block takes effect on `backup`.
    pub(crate) fn store(&self, archive: &Archive, backup: &mut ExecutedBackup) -> Result<()> {
        let block =
            decode_block(self.create_entries(archive)?.last().expect("the restore has an entry"))?;
        let outcomes = backup.ledger.execute(&block, &mut backup.outbox)?.results.outcomes;
        if let Some(outcome) = outcomes.iter().find(|outcome| **outcome != Outcome::Settled) {
            bail!(
                "the restored region could not repeat the other regions' changes of credentials in the \
             name of operator {}: {outcome:?}; use another operator's credential",
                CredentialId(self.credential_changes.operator.0)
            );
        }
        Ok(write_json(&get_clearance_path(archive), self)?)
    }
}

/// Verifies `archive` and compares it with every other region. Stores a clearance if `options`
/// accepts every finding, and otherwise fails with all of them. `replica_urls` are those that the
/// client knows of the backup's region, by index.
pub async fn check_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    options: &CheckOptions,
    report_progress: Progress<'_>,
) -> Result<Clearance> {
    let (clearance, mut backup) =
        compare_with_regions(archive, genesis, client, replica_urls, options, report_progress)
            .await?;
    clearance.store(archive, &mut backup).map(|()| clearance)
}

/// Like [`check_backup`], but it only removes the previous clearance.
pub(crate) async fn compare_with_regions(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_urls: &BTreeMap<u8, String>,
    options: &CheckOptions,
    report_progress: Progress<'_>,
) -> Result<(Clearance, ExecutedBackup)> {
    let (path, region) = (get_clearance_path(archive), &archive.manifest.region);
    match fs::remove_file(&path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            bail!("cannot remove {path:?}: {error}")
        }
        _ => {}
    }
    let names = genesis.regions().iter().map(|region| &region.name);
    let mut peers: Vec<_> = names.filter(|name| *name != region).collect();
    if let Some(name) = options.skipped_regions.iter().find(|name| !peers.contains(name)) {
        bail!("cannot skip {name:?}; expected one of {peers:?}");
    }
    peers.retain(|name| options.asks_skipped_regions || !options.skipped_regions.contains(name));
    let (records, backup) = read_final_records(
        archive,
        genesis,
        client,
        &peers,
        replica_urls,
        options,
        report_progress,
    )
    .await?;
    let responses = || records.iter().flatten();
    let Verification { height, header_hash, .. } = backup.verification;
    let findings = records.iter().map(|records| match records {
        Ok(records) => records.compare_backup(&backup),
        Err(error) => PeerFinding::Unchecked(format!("{error:#}")),
    });
    let findings = peers.into_iter().cloned().zip(findings).collect();
    options.require_accepted(&findings).with_context(|| {
        format!("the backup of {region} at height {height} must not be restored as a whole region")
    })?;
    let expires_at = Timestamp::now() + CLEARANCE_LIFETIME;
    let accepts_rollback = options.accepts_rollback;
    let credential_changes = CredentialChanges::find_missing(
        options.operator,
        backup.ledger.administration(),
        &responses().map(|it| &it.credentials).collect::<Vec<_>>(),
    )?;
    let can_cancel = backup.ledger.administration().protocol_version >= ProtocolVersion::V4;
    let unconfirmed_regions =
        genesis.region_ids().filter(|&region| can_cancel && region != archive.region);
    let clearance = Clearance {
        height,
        header_hash,
        expires_at,
        accepts_rollback,
        stopped_replicas: options.stopped_replicas.clone(),
        findings,
        credential_changes,
        unconfirmed_regions: unconfirmed_regions.collect(),
        rebuild_hash: None,
    };
    Ok((clearance, backup))
}

/// Returns the records of `peers`, which were still current once every replica of the backup's region
/// had been seen stopped, and the backup with its heads at their heights.
async fn read_final_records(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    peers: &[&String],
    replica_urls: &BTreeMap<u8, String>,
    options: &CheckOptions,
    report_progress: Progress<'_>,
) -> Result<(Vec<Result<PeerRecords>>, ExecutedBackup)> {
    let region = &archive.manifest.region;
    require_no_answer(client, region, replica_urls).await?;
    tokio::time::sleep(RECORDING_DELAY).await;
    for _ in 0..MAX_COMPARISON_COUNT {
        let records = join_all(peers.iter().map(|it| PeerRecords::read(client, it, archive))).await;
        let responses = || records.iter().flatten();
        let heights: Vec<_> = responses().filter_map(PeerRecords::get_height).collect();
        let backup = execute_backup(archive, genesis, &heights, report_progress)?;

        let membership = backup.ledger.get_view().membership;
        let own_sets = backup.list_member_sets();
        let mut urls = list_added_urls(responses().flat_map(|it| &it.member_sets).chain(&own_sets));
        urls.extend(replica_urls.clone());
        urls.retain(|&index, _| !membership.history.is_retired(archive.region, index));
        require_no_answer(client, region, &urls).await?;
        // A client need not reach any `peer_address`, so each host's restore probes those.
        require_stopped(region, &urls, &BTreeMap::new(), &options.stopped_replicas)?;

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
        let (mut message, mut is_rollback) = (String::new(), false);
        for (peer, finding) in findings {
            match finding {
                PeerFinding::Unchecked(_) if !self.skipped_regions.contains(peer) => {
                    message += &format!(
                        "\n  {peer} {finding}. To go on without it, pass --skip-region {peer}"
                    );
                }
                PeerFinding::Behind(_) | PeerFinding::Diverged(_) if !self.accepts_rollback => {
                    message += &format!("\n  {peer} {finding}");
                    is_rollback = true;
                }
                _ => {}
            }
        }
        if is_rollback {
            message += "\nExtend the backup from a surviving disk with `zledger backup create \
                        --from-disk`. With --accept-rollback, acknowledged transfers are lost, and \
                        the other regions raise an alarm that stops this region's channels and \
                        writes";
        }
        ensure!(message.is_empty(), message);
        Ok(())
    }
}

/// What one other region knows that concerns the backup's region.
struct PeerRecords {
    head: Option<Head>,
    member_sets: Vec<MemberSet>,
    credentials: PeerCredentials,
}

impl PeerRecords {
    async fn read(client: &Client, peer: &str, archive: &Archive) -> Result<Self> {
        let (heads, sets, list) = try_join3(
            client.list_recorded_heads(peer),
            client.get_member_sets(peer),
            client.list_credentials(peer),
        )
        .await?;
        let is_listing_enforced = client.get_status(peer).await?.is_listing_enforced;
        let credentials = PeerCredentials { list, is_listing_enforced };
        let head = heads.iter().find(|head| head.region.as_str() == archive.manifest.region);
        let head =
            head.map(|head| decode_head(&head.head)).transpose()?.map(|certified| certified.head);
        let sets = sets.sets.iter().map(|base64| Ok(decode_member_set(base64)?.set));
        let mut member_sets = sets.collect::<Result<Vec<_>>>()?;
        member_sets.retain(|set| set.region == archive.region);
        Ok(Self { head, member_sets, credentials })
    }

    fn get_height(&self) -> Option<u64> {
        self.head.as_ref().map(Head::height)
    }

    async fn is_current(&self, client: &Client, peer: &str, archive: &Archive) -> bool {
        let current = Self::read(client, peer, archive).await;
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
    let check_replica = async |(index, url): (_, &String)| match client
        .pin_url(url)?
        .get_status(region)
        .await
    {
        Err(zledger_client::Error::Unavailable(_)) => Ok(()),
        _ => bail!(
            "replica {region}-{index} is running; stop every replica before restoring the whole \
             region. While the region has a majority, restore single replicas instead"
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
