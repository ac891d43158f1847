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
use futures_util::future::join_all;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use zledger_client::Client;
use zledger_config::{read_json, write_json};
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, Genesis, Hash};

use crate::archive::decode_head;
use crate::verify::execute_backup;
use crate::{Archive, Progress, Verification};

const CLEARANCE_FILE: &str = "clearance.json";
/// After this, the restored region may have run and failed again.
const CLEARANCE_LIFETIME: SignedDuration = SignedDuration::from_hours(1);
/// A region records a head that it has received within about a second.
const RECORDING_DELAY: Duration = Duration::from_secs(2);

/// The risks that the operator accepts explicitly.
#[derive(Clone, Debug, Default)]
pub struct CheckOptions {
    /// Regions that need not answer.
    pub skipped_regions: Vec<String>,
    /// Whether to clear a backup that contradicts another region's record, or is behind a disk.
    pub accepts_rollback: bool,
}

/// How a backup relates to the highest head of its region that one other region has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerFinding {
    /// The backup contains the head at this height, which is 0 if none is recorded.
    Covered(u64),
    /// The head at this height is above the backup's last block.
    Behind(u64),
    /// The backup has another head at this height.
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
    /// By other region. The operator accepted each one that is not `Covered`.
    pub findings: BTreeMap<String, PeerFinding>,
}

impl Clearance {
    /// Returns the unexpired clearance of `archive`, whose contents are `verification`.
    pub(crate) fn load(archive: &Archive, verification: &Verification) -> Result<Self> {
        const REMEDY: &str = "run `zledger backup check`";
        let clearance @ Self { header_hash, expires_at, .. } =
            read_json(&get_clearance_path(archive)).with_context(|| {
                format!("the backup was not checked with the other regions; {REMEDY}")
            })?;
        ensure!(
            header_hash == verification.header_hash,
            "the backup changed after its check; {REMEDY}"
        );
        ensure!(
            Timestamp::now() < expires_at,
            "the backup's check expired at {expires_at:.0}; {REMEDY}"
        );
        Ok(clearance)
    }
}

/// Verifies `archive` and compares it with every other region. Stores a clearance if `options`
/// accepts every finding, and otherwise fails with all of them.
pub async fn check_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    client: &Client,
    replica_indexes: impl Iterator<Item = usize>,
    options: &CheckOptions,
    report_progress: Progress<'_>,
) -> Result<Clearance> {
    let (path, region) = (get_clearance_path(archive), &archive.manifest.region);
    match fs::remove_file(&path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            bail!("cannot remove {path:?}: {error}")
        }
        _ => {}
    }
    let names = genesis.regions().iter().map(|it| &it.name);
    let peers: Vec<_> = names.filter(|name| *name != region).collect();
    if let Some(name) = options.skipped_regions.iter().find(|name| !peers.contains(name)) {
        bail!("cannot skip {name:?}; expected one of {peers:?}");
    }
    require_stopped(client, region, replica_indexes).await?;
    tokio::time::sleep(RECORDING_DELAY).await;
    let heads = join_all(peers.iter().map(|peer| read_recorded_head(client, peer, region))).await;
    let heights: Vec<_> = heads.iter().flatten().flatten().map(|it| it.head.height()).collect();
    let (Verification { height, header_hash, .. }, hashes) =
        execute_backup(archive, genesis, &heights, report_progress)?;
    let findings = heads.into_iter().map(|head| compare_head(head, height, &hashes));
    let findings = peers.into_iter().cloned().zip(findings).collect();
    options.require_accepted(&findings).with_context(|| {
        format!("the backup of {region} at height {height} must not be restored as a whole region")
    })?;
    let expires_at = Timestamp::now() + CLEARANCE_LIFETIME;
    let accepts_rollback = options.accepts_rollback;
    let clearance = Clearance { height, header_hash, expires_at, accepts_rollback, findings };
    Ok(write_json(&path, &clearance).map(|()| clearance)?)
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
                        the other regions raise an alarm that stops this region's channels";
        }
        ensure!(message.is_empty(), message);
        Ok(())
    }
}

fn compare_head(
    head: Result<Option<CertifiedHead>>,
    backup_height: u64,
    hashes: &BTreeMap<u64, Hash>,
) -> PeerFinding {
    match head.map(|it| it.map(|CertifiedHead { head, .. }| (head.height(), head.compute_hash()))) {
        Err(error) => PeerFinding::Unchecked(format!("{error:#}")),
        Ok(None) => PeerFinding::Covered(0),
        Ok(Some((height, _))) if height > backup_height => PeerFinding::Behind(height),
        Ok(Some((height, hash))) if hashes.get(&height) == Some(&hash) => {
            PeerFinding::Covered(height)
        }
        Ok(Some((height, _))) => PeerFinding::Diverged(height),
    }
}

/// A replica that still runs could show the other regions a later head after the check.
async fn require_stopped(
    client: &Client,
    region: &str,
    replica_indexes: impl Iterator<Item = usize>,
) -> Result<()> {
    let check_replica = async |index| match client
        .pin_replica(region, index)?
        .get_status(region)
        .await
    {
        Err(zledger_client::Error::Unavailable(_)) => Ok(()),
        _ => bail!(
            "replica {region}-{index} is running; stop every replica before restoring the whole \
             region. While the region has a majority, restore single replicas instead"
        ),
    };
    join_all(replica_indexes.map(check_replica)).await.into_iter().collect()
}

async fn read_recorded_head(
    client: &Client,
    peer: &str,
    region: &str,
) -> Result<Option<CertifiedHead>> {
    let heads = client.list_recorded_heads(peer).await?;
    let head = heads.iter().find(|head| head.region.as_str() == region);
    head.map(|head| decode_head(&head.head)).transpose()
}

fn get_clearance_path(archive: &Archive) -> PathBuf {
    archive.directory.join(CLEARANCE_FILE)
}
