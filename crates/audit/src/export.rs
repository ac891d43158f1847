//! Copies every region's blocks to a directory.
//!
//! Pages are stored as they arrive, and [`replay_export`](crate::replay_export) verifies them. The
//! checkpoints need no file, because each region's events contain the global log.

mod manifest;

use std::cell::RefCell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures_util::future::try_join_all;
use zledger_types::{AuditTree, RegionId, SignedTreeHead};

pub(crate) use self::manifest::get_blocks_path;
pub use self::manifest::{Manifest, RegionExport};
use crate::readable::encode_base64;
use crate::record_file::{RecordFile, lock_directory};
use crate::remote::Remote;
use crate::{Cluster, Failure, SignedCommitment};

/// An interrupted export repeats at most this much work.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// Exports all that each region has committed by now, after what `directory` already has. Blocks
/// come from the replica with index `replica` in each region, or by default from followers.
/// `report_progress` gets the number of exported blocks and the total.
pub async fn export_history(
    cluster: &Cluster,
    directory: &Path,
    replica: Option<usize>,
    report_progress: impl Fn(u64, u64),
) -> Result<Manifest, Failure> {
    let (genesis, _lock) = (cluster.genesis(), lock_directory(directory)?);
    let (mut manifest, previous) = match Manifest::get_path(directory).try_exists()? {
        true => Manifest::load(directory, genesis)?,
        false => (Manifest::new(genesis), Vec::new()),
    };
    let starts = attest_regions(cluster, &previous).await?;
    let statements = attest_regions(cluster, &starts).await?;
    for ((export, start), statement) in manifest.regions.iter_mut().zip(starts).zip(&statements) {
        (export.statement, export.start_height) =
            (encode_base64(statement), start.statement.blocks.size);
    }
    for region in genesis.region_ids() {
        cluster.get_region(region).update_member_sets().await?;
    }
    manifest.member_sets = crate::members::encode_member_sets(genesis);
    manifest.save(directory)?;
    let total_count = statements.iter().map(|signed| signed.statement.blocks.size).sum();
    let heights = RefCell::new(manifest.regions.iter().map(|it| it.height).collect::<Vec<_>>());
    let report_height = |region: RegionId, height| {
        heights.borrow_mut()[region.index()] = height;
        report_progress(heights.borrow().iter().sum(), total_count);
    };
    let exporter = Exporter { cluster, directory, replica, manifest: RefCell::new(manifest) };
    try_join_all(statements.iter().map(|it| exporter.export_region(it, &report_height))).await?;
    Ok(exporter.manifest.into_inner())
}

/// Returns a statement of each region that extends its `previous` one, if there is one.
async fn attest_regions(
    cluster: &Cluster,
    previous: &[SignedTreeHead],
) -> Result<Vec<SignedTreeHead>, Failure> {
    let attest_region = async |region: RegionId| {
        let commitment = previous.get(region.index()).copied().map(SignedCommitment::Statement);
        cluster.attest_region(region, commitment.as_slice()).await
    };
    try_join_all(cluster.genesis().region_ids().map(attest_region)).await
}

struct Exporter<'a> {
    cluster: &'a Cluster,
    directory: &'a Path,
    replica: Option<usize>,
    manifest: RefCell<Manifest>,
}

impl Exporter<'_> {
    async fn export_region(
        &self,
        SignedTreeHead { statement, .. }: &SignedTreeHead,
        report_height: impl Fn(RegionId, u64),
    ) -> Result<(), Failure> {
        let (region, last_height) = (statement.region, statement.blocks.size);
        let RegionExport { mut height, byte_count, .. } =
            self.manifest.borrow().regions[region.index()];
        let path = get_blocks_path(self.directory, self.cluster.genesis(), region);
        let mut file = RecordFile::open_for_append(&path, byte_count)?;
        let (mut sources, mut save_time) = (self.list_sources(region).await?, Instant::now());
        while height < last_height {
            let (page, block_count) = read_page(&mut sources, height + 1, last_height).await?;
            file.append(&page)?;
            height += block_count;
            report_height(region, height);
            if height == last_height || save_time.elapsed() >= SAVE_INTERVAL {
                let mut manifest = self.manifest.borrow_mut();
                let export = &mut manifest.regions[region.index()];
                (export.height, export.byte_count) = (height, file.sync()?);
                manifest.save(self.directory)?;
                save_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Lists the followers, then a remote that retries on all replicas until its timeout.
    async fn list_sources(&self, region: RegionId) -> Result<Vec<Remote>, Failure> {
        let (replicas, any_replica) =
            (&self.cluster.replicas[region.index()], self.cluster.get_region(region));
        let name = any_replica.get_region_name();
        if let Some(index) = self.replica {
            let remote = replicas
                .get(index)
                .ok_or_else(|| anyhow!("region {name} has no replica {index}"))?;
            return Ok(vec![Remote { client: remote.client.with_retries(true), ..remote.clone() }]);
        }
        let leader =
            any_replica.client.get_status(name).await.ok().and_then(|status| status.leader);
        let followers = replicas.iter().rev().filter(|it| it.replica != leader.map(usize::from));
        Ok(followers.cloned().chain([any_replica]).collect())
    }
}

/// Returns a page and its block count. Drops each of `sources` that fails, except the last.
async fn read_page(
    sources: &mut Vec<Remote>,
    first: u64,
    last: u64,
) -> Result<(Vec<u8>, u64), Failure> {
    let page = loop {
        match sources[0].read_page(AuditTree::Blocks, first, last).await {
            Err(_) if sources.len() > 1 => _ = sources.remove(0),
            result => break result?,
        }
    };
    // The count follows the tag and the version.
    match postcard::from_bytes(page.get(2..).unwrap_or_default()) {
        Ok(count) if (1..=last - first + 1).contains(&count) => Ok((page, count)),
        _ => Err(sources[0].reject_reply(
            format!("the page at height {first}"),
            "its block count is out of range",
        )),
    }
}
