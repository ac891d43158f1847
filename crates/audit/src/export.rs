//! Copies every region's blocks to a directory.
//!
//! Pages are stored as they arrive, and [`replay_export`](crate::replay_export) verifies them. The
//! checkpoints need no file, because each region's events contain the global log.
//!
//! A finding can be permanent, so it ends only the export of its own region.
//!
//! So does an alarm about a region that does not answer. The region's earlier copy stays and is still
//! replayed, and the next export tries it again.
//!
//! | File | Contents |
//! |---|---|
//! | `manifest.json` | For each region, the signed statement at which the export ends, and its progress. `omissions` has the findings that ended one |
//! | `extension.json` | The same for an unfinished extension. Until that ends, a replay verifies the earlier export |
//! | `start-statements.json` | Each region's statement when the export began. Their hashes form the nonce of the manifest's statements |
//! | `previous-start-statements.json` | The same before the last extension, in case that stopped before it replaced the manifest |
//! | `REGION.blocks` | Records of a little-endian `u32` length and a `BlockPage` |
//! | `REGION.state` | The state at which an export with `--from-state` begins |

mod manifest;
mod start_statements;

use std::cell::RefCell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures_util::future::{join_all, select_ok};
use zledger_types::encoding::Format;
use zledger_types::{
    AuditState, AuditTree, CertifiedStateRoot, RegionId, SignedTreeHead, StateRoot,
};

pub use self::manifest::{Manifest, Omission, RegionExport};
pub(crate) use self::manifest::{get_blocks_path, get_state_path, verify_state_root};
pub(crate) use self::start_statements::StartStatements;
use crate::finding::merge_finding;
use crate::readable::encode_base64;
use crate::record_file::{RecordFile, lock_directory};
use crate::remote::Remote;
use crate::{Challenge, Cluster, Failure, Finding, SignedCommitment};

/// An interrupted export repeats at most this much work.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// A follower that takes longer to report its status is not preferred as a source.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The next replica is asked for a page of the state after this long. All replicas of a minority
/// must be passed within the 15 s for which the others retain a state.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// The result of an export.
#[derive(Debug)]
pub struct ExportReport {
    /// What the directory has, or the reason why the export must be repeated.
    pub manifest: Result<Manifest>,
    /// The faults, for each of which the manifest omits a region.
    pub findings: Vec<Finding>,
}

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
) -> ExportReport {
    let manifest = RefCell::new(Manifest::new(cluster.genesis()));
    let sources = Sources { cluster, replica };
    let exporter = Exporter { cluster, sources, directory, manifest, findings: RefCell::default() };
    let manifest = exporter.export_regions(is_from_state, report_progress).await;
    ExportReport { manifest, findings: exporter.findings.into_inner() }
}

struct Exporter<'a> {
    cluster: &'a Cluster,
    sources: Sources<'a>,
    directory: &'a Path,
    manifest: RefCell<Manifest>,
    findings: RefCell<Vec<Finding>>,
}

impl Exporter<'_> {
    async fn export_regions(
        &self,
        is_from_state: bool,
        report_progress: impl Fn(u64, u64),
    ) -> Result<Manifest> {
        let (genesis, _lock) = (self.cluster.genesis(), lock_directory(self.directory)?);
        let (path, extension_path) =
            (Manifest::get_path(self.directory), Manifest::get_extension_path(self.directory));
        let progress_path = if path.try_exists()? { &extension_path } else { &path };
        let (mut previous, mut complete_rows) = (vec![None; genesis.regions().len()], Vec::new());
        for saved_path in [&path, &extension_path] {
            if saved_path.try_exists()? {
                let (saved, statements) = Manifest::load(saved_path, genesis)?;
                if *saved_path == path {
                    let signed = Vec::from_iter(statements.iter().flatten().copied());
                    let starts = StartStatements::load(self.directory, &signed);
                    starts.save_as_previous(self.directory)?;
                    let rows = saved.regions.iter().cloned().zip(&statements);
                    complete_rows.extend(rows.filter_map(|(row, signed)| {
                        let statement = signed.as_ref()?.statement;
                        (row.height == statement.blocks.size).then_some((statement.region, row))
                    }));
                }
                let Manifest { regions: rows, start_roots, .. } = &mut *self.manifest.borrow_mut();
                *start_roots = saved.start_roots;
                if saved.regions.iter().zip(&*rows).all(|(new, old)| new.height >= old.height) {
                    (*rows, previous) = (saved.regions, statements);
                }
            }
        }
        if is_from_state && self.manifest.borrow().start_roots.is_empty() {
            let directory = self.directory.display();
            ensure!(
                *progress_path == path,
                "{directory} has an export that starts at the first blocks"
            );
            self.export_states().await?;
        }
        let (starts, statements) = self.attest_regions(&previous).await?;
        // A wrong trust root causes this, and must not leave a manifest of its ledger.
        ensure!(!statements.is_empty(), "no region was exported");
        // The start statements belong to `manifest.json`, which an extension replaces at its end.
        let save_manifest = |manifest: &Manifest| {
            starts.save(self.directory)?;
            manifest.save(&path)
        };
        if *progress_path == path {
            save_manifest(&self.manifest.borrow())?;
        } else {
            self.manifest.borrow().save(&extension_path)?;
        }
        let heights = Vec::from_iter(self.manifest.borrow().regions.iter().map(|it| it.height));
        let count_missing = |it: &SignedTreeHead| {
            it.statement.blocks.size.saturating_sub(heights[it.statement.region.index()])
        };
        let total_count = statements.iter().map(count_missing).chain(heights.clone()).sum();
        let heights = RefCell::new(heights);
        let report_height = |region: RegionId, height| {
            heights.borrow_mut()[region.index()] = height;
            report_progress(heights.borrow().iter().sum(), total_count);
        };
        self.run_step(async |region| {
            let signed = statements.iter().find(|it| it.statement.region == region);
            let signed = signed.expect("a region without a statement is omitted");
            self.export_region(signed, progress_path, &report_height).await
        })
        .await?;

        // The earlier copy of an omitted region stays usable, and its extension stays unfinished.
        let progress = self.manifest.borrow().clone();
        let mut manifest = progress.clone();
        for (region, row) in complete_rows.into_iter().filter(|it| progress.is_omitted(it.0)) {
            manifest.regions[region.index()] = row;
        }
        let is_finished = manifest.regions == progress.regions;
        if !is_finished {
            progress.save(&extension_path)?;
        }
        save_manifest(&manifest)?;
        if is_finished && extension_path.try_exists()? {
            std::fs::remove_file(&extension_path)?;
        }
        Ok(manifest)
    }

    /// Copies each region's present state, and starts its blocks after that.
    async fn export_states(&self) -> Result<()> {
        let export_state = async |region| self.sources.export_state(region, self.directory).await;
        let roots = self.run_step(export_state).await?;
        let Manifest { regions, start_roots, .. } = &mut *self.manifest.borrow_mut();
        for (export, certified) in regions.iter_mut().zip(roots) {
            let certified = certified
                .ok_or_else(|| anyhow!("the state of {} was not exported", export.region))?;
            export.height = certified.root.height;
            start_roots.push(encode_base64(&certified));
        }
        Ok(())
    }

    /// Runs `step` for each region that is not omitted, and omits those that have a finding.
    /// Returns the outputs by region, or the cause of each region that did not complete.
    async fn run_step<T>(
        &self,
        step: impl AsyncFn(RegionId) -> Result<T, Failure>,
    ) -> Result<Vec<Option<T>>> {
        let run_region = async |region| {
            if self.manifest.borrow().is_omitted(region) {
                return Ok(None);
            }
            match step(region).await {
                Ok(output) => Ok(Some(output)),
                Err(Failure::Finding(finding)) => {
                    self.omit_region(region, *finding);
                    Ok(None)
                }
                Err(Failure::Incomplete(error)) => Err(error),
            }
        };
        let results = join_all(self.cluster.genesis().region_ids().map(run_region)).await;
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        let causes = Vec::from_iter(errors.map(|error| format!("{error:#}")));
        ensure!(causes.is_empty(), "{}", causes.join("; "));
        results.into_iter().collect()
    }

    fn omit_region(&self, region: RegionId, finding: Finding) {
        self.manifest.borrow_mut().omit_region(region, &finding);
        merge_finding(&mut self.findings.borrow_mut(), finding);
    }

    /// A region about which any replica has an alarm may never answer again.
    async fn explain_failure<T>(
        &self,
        region: RegionId,
        result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.cluster.explain_by_alarms(region, self.cluster.replicas.iter().flatten(), result).await
    }

    /// Returns a statement of each region that is not omitted, and puts them in the manifest. Each
    /// extends the region's `previous` one, if there is one, and is signed after the start statements.
    async fn attest_regions(
        &self,
        previous: &[Option<SignedTreeHead>],
    ) -> Result<(StartStatements, Vec<SignedTreeHead>)> {
        let genesis = self.cluster.genesis();
        let attest_region = async |region: RegionId,
                                   known: &[Option<SignedTreeHead>],
                                   challenge: Option<Challenge>| {
            let commitment = known[region.index()].map(SignedCommitment::Statement);
            let challenge = challenge.unwrap_or_else(|| Challenge::new(commitment.as_slice()));
            let remote = self.cluster.get_region(region);
            let result = remote.attest_with(challenge, commitment.as_slice()).await;
            let result = self.cluster.explain_by_incidents(commitment.as_slice(), result).await;
            self.explain_failure(region, result).await
        };
        let starts = self.run_step(async |it| attest_region(it, previous, None).await).await?;
        let all_starts = StartStatements(starts.iter().flatten().copied().collect());
        let challenge = Some(all_starts.create_challenge());
        let statements =
            self.run_step(async |it| attest_region(it, &starts, challenge.clone()).await).await?;
        let merge_member_sets = async |region| {
            let result = self.cluster.get_region(region).merge_member_sets().await;
            self.explain_failure(region, result).await
        };
        for fork in self.run_step(merge_member_sets).await?.into_iter().flatten().flatten() {
            if let Some(region) = genesis.region_ids().find(|it| fork.accuses_region(genesis, *it))
            {
                self.omit_region(region, fork);
            }
        }
        let record_statement = async |region: RegionId| {
            let both = starts[region.index()].zip(statements[region.index()]);
            let (start, signed) = both.expect("a region without a statement is omitted");
            self.cluster
                .get_region(region)
                .check_current_key(&SignedCommitment::Statement(signed))?;
            let export = &mut self.manifest.borrow_mut().regions[region.index()];
            (export.statement, export.start_height) =
                (encode_base64(&signed), start.statement.blocks.size);
            Ok(signed)
        };
        let statements = self.run_step(record_statement).await?;
        self.manifest.borrow_mut().member_sets = crate::members::encode_member_sets(genesis);
        Ok((all_starts, statements.into_iter().flatten().collect()))
    }

    async fn export_region(
        &self,
        SignedTreeHead { statement, .. }: &SignedTreeHead,
        progress_path: &Path,
        report_height: impl Fn(RegionId, u64),
    ) -> Result<(), Failure> {
        let (region, last_height) = (statement.region, statement.blocks.size);
        let RegionExport { mut height, byte_count, .. } =
            self.manifest.borrow().regions[region.index()];
        let path = get_blocks_path(self.directory, self.cluster.genesis(), region);
        let mut file = RecordFile::open_for_append(&path, byte_count)?;
        let (mut sources, mut save_time) =
            (self.sources.list_remotes(region).await?, Instant::now());
        let mut is_attested = false;
        while height < last_height {
            let result = read_page(&mut sources, &mut is_attested, height + 1, last_height).await;
            let (page, block_count) = self.explain_failure(region, result).await?;
            file.append(&page)?;
            height += block_count;
            report_height(region, height);
            if height == last_height || save_time.elapsed() >= SAVE_INTERVAL {
                let mut manifest = self.manifest.borrow_mut();
                let export = &mut manifest.regions[region.index()];
                (export.height, export.byte_count) = (height, file.sync()?);
                manifest.save(progress_path)?;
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
        let mut sources = self.list_remotes(region).await?;
        if self.replica.is_none() {
            // Each replica retains the state by itself, so each is asked, the followers first.
            let replicas = &self.cluster.replicas[region.index()];
            sources.retain(|source| source.replica.is_some());
            let is_listed = |it: &&Remote| sources.iter().any(|other| other.replica == it.replica);
            let others = replicas.iter().filter(|it| !is_listed(it));
            sources = sources.iter().chain(others).map(enable_retries).collect();
        }
        let mut certified = self.cluster.get_region(region).capture_state().await?;
        let mut result = self.copy_state(&certified.root, &mut sources, directory).await;
        if let Err(Failure::Incomplete(_)) = result {
            // The other replicas drop a state that nobody reads, so it is lost with its source.
            certified = self.cluster.get_region(region).capture_state().await?;
            result = self.copy_state(&certified.root, &mut sources, directory).await;
        }
        result.map(|()| certified)
    }

    async fn copy_state(
        &self,
        root: &StateRoot,
        sources: &mut [Remote],
        directory: &Path,
    ) -> Result<(), Failure> {
        let path = get_state_path(directory, self.cluster.genesis(), root.region);
        let mut file = RecordFile::open_for_append(&path, 0)?;
        let (mut index, mut page_count) = (0, 1);
        while index < page_count {
            let page = read_state_page(sources, root.height, index).await?;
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
        Ok(())
    }

    /// Lists the followers that answer, then a remote that retries on all replicas until its timeout.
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
        let find_follower = async |remote: &Remote| {
            let client = remote.client.with_timeout(remote.client.get_timeout().min(PROBE_TIMEOUT));
            let status = client.get_status(name).await.ok()?;
            (status.leader != Some(status.replica)).then(|| remote.clone())
        };
        let followers = join_all(replicas.iter().rev().map(find_follower)).await;
        Ok(followers.into_iter().flatten().chain([any_replica]).collect())
    }
}

/// Asks one more of `sources` after each [`HEDGE_DELAY`], and moves the first that answers to the front.
async fn read_state_page(
    sources: &mut [Remote],
    height: u64,
    page_index: u64,
) -> Result<Vec<u8>, Failure> {
    let reads = sources.iter().enumerate().map(|(index, remote)| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(HEDGE_DELAY * index as u32).await;
            }
            remote.read_state_page(height, page_index).await.map(|page| (index, page))
        })
    });
    let (index, page) = select_ok(reads).await?.0;
    sources.rotate_left(index);
    Ok(page)
}

fn enable_retries(remote: &Remote) -> Remote {
    Remote { client: remote.client.with_retries(true), ..remote.clone() }
}

/// Returns a page and its block count. Drops each of `sources` that fails, except the last. Pages are
/// not signed, so a source first shows by a statement that its URL leads to this region and ledger.
async fn read_page(
    sources: &mut Vec<Remote>,
    is_attested: &mut bool,
    first: u64,
    last: u64,
) -> Result<(Vec<u8>, u64), Failure> {
    let page = loop {
        let read_attested_page = async {
            if !*is_attested {
                sources[0].attest(&[]).await?;
            }
            sources[0].read_page(AuditTree::Blocks, first, last).await
        };
        let result = read_attested_page.await;
        *is_attested = result.is_ok();
        match result {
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
