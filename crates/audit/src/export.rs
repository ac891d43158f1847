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
use zledger_types::encoding::Format;
use zledger_types::{AuditState, AuditTree, CertifiedStateRoot, RegionId, SignedTreeHead};

pub use self::manifest::{Manifest, RegionExport};
pub(crate) use self::manifest::{get_blocks_path, get_state_path, verify_state_root};
use crate::readable::encode_base64;
use crate::record_file::{RecordFile, lock_directory};
use crate::remote::Remote;
use crate::{Cluster, Failure, SignedCommitment};

/// An interrupted export repeats at most this much work.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// What an export reads, and where.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExportOptions {
    /// The index of the replica to read from in each region. The default is any follower.
    pub replica: Option<usize>,
    /// Whether a new export starts at each region's present state instead of its first block.
    pub is_from_state: bool,
}

/// Exports all that each region has committed by now, after what `directory` already has.
/// `report_progress` gets the number of exported blocks and the total.
pub async fn export_history(
    cluster: &Cluster,
    directory: &Path,
    ExportOptions { replica, is_from_state }: ExportOptions,
    report_progress: impl Fn(u64, u64),
) -> Result<Manifest, Failure> {
    let (genesis, _lock) = (cluster.genesis(), lock_directory(directory)?);
    let (mut manifest, previous) = match Manifest::get_path(directory).try_exists()? {
        true => Manifest::load(directory, genesis)?,
        false => (Manifest::new(genesis), Vec::new()),
    };
    let sources = Sources { cluster, replica };
    if is_from_state && manifest.start_roots.is_empty() {
        if !previous.is_empty() {
            return Err(anyhow!(
                "{} has an export that starts at the first blocks",
                directory.display()
            )
            .into());
        }
        let roots = try_join_all(
            genesis.region_ids().map(|region| sources.export_state(region, directory)),
        )
        .await?;
        for (export, certified) in manifest.regions.iter_mut().zip(&roots) {
            export.height = certified.root.height;
            manifest.start_roots.push(encode_base64(certified));
        }
    }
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
    let heights =
        RefCell::new(manifest.regions.iter().map(|region| region.height).collect::<Vec<_>>());
    let report_height = |region: RegionId, height| {
        heights.borrow_mut()[region.index()] = height;
        report_progress(heights.borrow().iter().sum(), total_count);
    };
    let exporter = Exporter { sources, directory, manifest: RefCell::new(manifest) };
    try_join_all(statements.iter().map(|head| exporter.export_region(head, &report_height)))
        .await?;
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
    sources: Sources<'a>,
    directory: &'a Path,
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
        let path = get_blocks_path(self.directory, self.sources.cluster.genesis(), region);
        let mut file = RecordFile::open_for_append(&path, byte_count)?;
        let (mut sources, mut save_time) =
            (self.sources.list_remotes(region).await?, Instant::now());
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
}

struct Sources<'a> {
    cluster: &'a Cluster,
    replica: Option<usize>,
}

impl Sources<'_> {
    /// Writes `REGION.state`, and returns its root. The replay verifies the pages against that.
    async fn export_state(
        &self,
        region: RegionId,
        directory: &Path,
    ) -> Result<CertifiedStateRoot, Failure> {
        let certified = self.cluster.get_region(region).capture_state().await?;
        let (root, mut sources) = (&certified.root, self.list_remotes(region).await?);
        let path = get_state_path(directory, self.cluster.genesis(), region);
        let mut file = RecordFile::open_for_append(&path, 0)?;
        let (mut index, mut page_count) = (0, 1);
        while index < page_count {
            let read_page =
                async |remote: &Remote| remote.read_state_page(root.height, index).await;
            let mut result = read_from_any(&mut sources, read_page).await;
            if result.is_err() && self.replica.is_none() {
                // A replica that failed once may be the only one that still retains the state.
                sources =
                    self.cluster.replicas[region.index()].iter().map(enable_retries).collect();
                result = read_from_any(&mut sources, read_page).await;
            }
            let page = result?;
            if index == 0 {
                let state = AuditState::decode(&page)
                    .ok()
                    .filter(|audit_state| audit_state.compute_hash() == root.state);
                let reject = || sources[0].reject_reply("the state", "it is not that of its root");
                page_count = state.ok_or_else(reject)?.count_pages(root);
            }
            file.append(&page)?;
            index += 1;
        }
        file.sync()?;
        Ok(certified)
    }

    /// Lists the followers, then a remote that retries on all replicas until its timeout.
    async fn list_remotes(&self, region: RegionId) -> Result<Vec<Remote>, Failure> {
        let (replicas, any_replica) =
            (&self.cluster.replicas[region.index()], self.cluster.get_region(region));
        let name = any_replica.get_region_name();
        if let Some(index) = self.replica {
            let remote = replicas
                .get(index)
                .ok_or_else(|| anyhow!("region {name} has no replica {index}"))?;
            return Ok(vec![enable_retries(remote)]);
        }
        let leader =
            any_replica.client.get_status(name).await.ok().and_then(|status| status.leader);
        let followers =
            replicas.iter().rev().filter(|replica| replica.replica != leader.map(usize::from));
        Ok(followers.cloned().chain([any_replica]).collect())
    }
}

/// Drops each of `sources` that fails, except the last.
async fn read_from_any(
    sources: &mut Vec<Remote>,
    read: impl AsyncFn(&Remote) -> Result<Vec<u8>, Failure>,
) -> Result<Vec<u8>, Failure> {
    loop {
        match read(&sources[0]).await {
            Err(_) if sources.len() > 1 => _ = sources.remove(0),
            result => return result,
        }
    }
}

fn enable_retries(remote: &Remote) -> Remote {
    Remote { client: remote.client.with_retries(true), ..remote.clone() }
}

/// Returns a page and its block count.
async fn read_page(
    sources: &mut Vec<Remote>,
    first: u64,
    last: u64,
) -> Result<(Vec<u8>, u64), Failure> {
    let page = read_from_any(sources, async |source| {
        source.read_page(AuditTree::Blocks, first, last).await
    })
    .await?;
    // The count follows the tag and the version.
    match postcard::from_bytes(page.get(2..).unwrap_or_default()) {
        Ok(count) if (1..=last - first + 1).contains(&count) => Ok((page, count)),
        _ => Err(sources[0].reject_reply(
            format!("the page at height {first}"),
            "its block count is out of range",
        )),
    }
}
