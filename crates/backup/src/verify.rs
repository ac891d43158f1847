//! Executes a backup, and compares the result with heads that a majority of the region signed.
//!
//! A head commits to every event before it, so one valid signature set covers the whole prefix. The
//! heads come from the manifest and from the checkpoints in the blocks themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use zledger_consensus::Configuration;
use zledger_merkle::Frontier;
use zledger_replica::readmission::BackupHeads;
use zledger_replica::{decode_block, require_open_details};
use zledger_state::{Execution, Ledger, OpenHolds};
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, Genesis, Hash, MemberSet, Membership};

use crate::archive::decode_head;
use crate::{Archive, Progress};

/// What a valid backup contains.
#[derive(Clone, Debug, Serialize)]
pub struct Verification {
    /// The region's name.
    pub region: String,
    /// The height of the last block.
    pub height: u64,
    /// The hash of that block's header.
    pub header_hash: Hash,
    /// The root of the tree of all headers, which is the `base_root` of a readmission request.
    pub tree_root: Hash,
    /// The height up to which signatures cover the blocks. It is below `height` in a copy of a disk.
    pub certified_height: u64,
    /// The number of accounts.
    pub account_count: usize,
}

/// Verifies every block of `archive` against the trust root. A key that a member set in `genesis`
/// has retired is not valid for later blocks, even if the backup lacks that set.
pub fn verify_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    report_progress: Progress<'_>,
) -> Result<Verification> {
    Ok(execute_backup(archive, genesis, &Selection::default(), report_progress)?.verification)
}

pub(crate) struct ExecutedBackup {
    pub verification: Verification,
    /// The hash of the head at each of the selected heights that has one.
    pub head_hashes: BTreeMap<u64, Hash>,
    pub heads: BackupHeads,
    /// The last block that changes the voters and is known to be committed, or 0.
    pub configuration_height: u64,
    /// The root of the tree of checkpoints, by each selected size.
    pub checkpoint_roots: BTreeMap<u64, Hash>,
    pub ledger: Ledger,
    pub outbox: OpenHolds,
}

impl ExecutedBackup {
    /// Returns the region's own member sets, with the one that is not endorsed yet.
    pub fn list_member_sets(&self) -> Vec<MemberSet> {
        let membership = self.ledger.get_view().membership;
        let chain = membership.history.get_chain(membership.region);
        chain.iter().map(|it| &it.set).chain(&membership.pending).cloned().collect()
    }
}

/// What [`execute_backup`] keeps for a comparison with other regions.
#[derive(Default)]
pub(crate) struct Selection {
    pub head_heights: Vec<u64>,
    /// Selects the checkpoints from this number on.
    pub first_checkpoint: Option<u64>,
}

/// Like [`verify_backup`], and keeps what `selection` names.
pub(crate) fn execute_backup(
    archive: &Archive,
    genesis: &Arc<Genesis>,
    selection: &Selection,
    report_progress: Progress<'_>,
) -> Result<ExecutedBackup> {
    let (manifest, region) = (&archive.manifest, archive.region);
    let final_head = manifest.head.as_deref().map(decode_head).transpose()?.map(Arc::new);
    let (mut ledger, mut outbox) =
        (Ledger::new(genesis.clone(), region), OpenHolds::with_outcomes());
    let (mut matcher, mut selected) = (HeadMatcher::default(), BTreeMap::new());
    let (mut backup_heads, mut checkpoint_tree) = (BackupHeads::default(), Frontier::default());
    let mut checkpoint_roots = BTreeMap::new();
    let (mut header_hash, mut configuration_height) = (genesis.id(), 0);
    for entries in archive.read_files() {
        for entry in entries? {
            let block = decode_block(&entry)?;
            require_open_details(&block, entry.index, ledger.administration())?;
            let execution = ledger.execute(&block, &mut outbox)?;
            backup_heads.record_block(&ledger, &execution);
            let Execution { header_hash: hash, checkpoints, signing_point, .. } = execution;
            for checkpoint in &checkpoints {
                checkpoint_tree.push(checkpoint.compute_hash());
                if selection.first_checkpoint.is_some_and(|it| it <= checkpoint_tree.size()) {
                    checkpoint_roots.insert(checkpoint_tree.size(), checkpoint_tree.head().root);
                }
            }
            header_hash = hash;
            if entry.index <= manifest.get_committed_height()
                && Configuration::from_entry(&entry).is_some()
            {
                configuration_height = entry.index;
            }
            if let Some(hash) = signing_point.map(|signing_point| signing_point.head.compute_hash())
            {
                matcher.unmatched.insert(entry.index, hash);
                selected.extend(
                    selection.head_heights.contains(&entry.index).then_some((entry.index, hash)),
                );
                outbox.discard_resolved(&ledger.get_first_unresolved_channel_batches());
            }
            let heads = checkpoints
                .iter()
                .filter_map(|checkpoint| checkpoint.cut.0[region.index()].as_ref());
            let readmissions = &ledger.administration().readmissions;
            let heads =
                heads.filter(|certified| !readmissions.is_lost_height(certified.head.height()));
            let final_head =
                final_head.iter().filter(|certified| certified.head.height() == entry.index);
            for certified in heads.chain(final_head) {
                matcher.match_head(certified, &ledger.get_view().membership)?;
            }
        }
        outbox.discard_applied_outcomes(&ledger.get_view());
        report_progress(ledger.height(), manifest.height);
    }
    let certified = matcher.highest.context("no signed head covers any block of the backup")?;
    let known = Genesis::clone(genesis);
    for endorsed in ledger.get_view().membership.history.list_endorsed() {
        known.add_member_set(endorsed).context("the backup contradicts a known member set")?;
    }
    certified.verify(&known).context("the backup is not signed by the trust root's replicas")?;
    let final_height = final_head.map_or(0, |certified| certified.head.height());
    ensure!(final_height <= matcher.matched_height, "the backup ends before its manifest's head");
    let verification = Verification {
        region: manifest.region.clone(),
        height: ledger.height(),
        header_hash,
        tree_root: ledger.get_block_tree().root,
        certified_height: certified.head.height(),
        account_count: ledger.account_count(),
    };
    Ok(ExecutedBackup {
        verification,
        head_hashes: selected,
        heads: backup_heads,
        configuration_height,
        checkpoint_roots,
        ledger,
        outbox,
    })
}

#[derive(Default)]
struct HeadMatcher {
    /// The hashes of the computed heads above `matched_height`, by height.
    unmatched: BTreeMap<u64, Hash>,
    matched_height: u64,
    /// The highest matched head whose signatures can be checked.
    highest: Option<Arc<CertifiedHead>>,
}

impl HeadMatcher {
    fn match_head(
        &mut self,
        certified: &Arc<CertifiedHead>,
        membership: &Membership,
    ) -> Result<()> {
        let height = certified.head.height();
        if self.matched_height < height {
            ensure!(
                self.unmatched.get(&height) == Some(&certified.head.compute_hash()),
                "the blocks up to height {height} are not the ones that the region signed"
            );
            self.unmatched = self.unmatched.split_off(&height);
            self.matched_height = height;
            // The trust root does not vouch for the keys of a member set until it is endorsed.
            if membership.pending.as_ref().is_none_or(|pending| height <= pending.height) {
                self.highest = Some(certified.clone());
            }
        }
        Ok(())
    }
}
