//! One captured state, and the computation of its root.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_merkle::{MemoryTree, compute_tree_head, hash_leaf};
use zledger_state::{Ledger, Snapshot};
use zledger_types::encoding::Format;
use zledger_types::{AuditState, CertifiedStateRoot, Head, QuarantineKind, StateRoot, TreeHead};

use super::retention::Retention;
use super::summary::{PeerSummary, ReplicaSummary, SUMMARY_PAGE_BYTES};
use crate::health::create_quarantine_error;
use crate::history::{Files, SnapshotLayout};

/// One step hashes this many pages of accounts, in about 4 ms.
const STEP_PAGE_COUNT: u64 = 8;

/// The state after a block with [`Control::CaptureState`](zledger_types::Control::CaptureState).
pub struct Capture {
    pub(super) height: u64,
    head: Head,
    /// Present after the first step. Its `open_channel_batches` are set with the root.
    pub(super) audit_state: Option<AuditState>,
    /// Dropped as soon as possible, because execution copies what it changes meanwhile.
    pub(super) state: Option<Snapshot>,
    account_page_count: u64,
    pub(super) account_tree: MemoryTree,
    pub(super) summary: ReplicaSummary,
    /// The trees of [`PeerSummary::open_tree`], as far as they are hashed.
    pub(super) outbox_trees: Vec<MemoryTree>,
    /// This replica's root, and the encoding of `summary` that it commits to.
    pub(super) result: Option<(StateRoot, Bytes)>,
    /// The root that a block has recorded.
    pub(super) certified: Option<Arc<CertifiedStateRoot>>,
    /// Whether the two roots are known to be equal.
    pub(super) is_confirmed: bool,
    /// Whether the state is to be kept for another replica.
    pub(crate) is_retained: bool,
    /// Present while it is.
    pub(super) retention: Option<Retention>,
}

impl Capture {
    /// Copies no account. `head` and `term` are those of the last executed block.
    pub(crate) fn new(ledger: &mut Ledger, head: &Head, term: u64, files: &Files) -> Self {
        let peers = files.peers.iter().zip(ledger.get_first_unresolved_channel_batches());
        let peers = peers.map(|(peer, first_index)| PeerSummary {
            holds: peer.holds.tree.head(),
            outcomes: peer.outcomes.tree.head(),
            open_channel_batches: first_index..peer.holds.records.len(),
            open_tree: TreeHead::default(),
        });
        let layout =
            SnapshotLayout { term, lengths: files.get_executed_lengths(), state_root: None };
        let summary = ReplicaSummary {
            layout: layout.encode_chunk().into(),
            state: Bytes::new(),
            checkpoints: files.checkpoints.tree.head(),
            peers: peers.collect(),
        };
        let state = ledger.create_snapshot();
        Self {
            height: head.height(),
            head: head.clone(),
            audit_state: None,
            account_page_count: state.get_account_page_count(),
            state: Some(state),
            account_tree: MemoryTree::default(),
            outbox_trees: vec![MemoryTree::default(); summary.peers.len()],
            summary,
            result: None,
            certified: None,
            is_confirmed: false,
            is_retained: false,
            retention: None,
        }
    }

    /// Returns whether the accounts and the open channel batches are hashed.
    pub(super) fn is_hashed(&self) -> bool {
        !self.has_unhashed_accounts() && self.find_unhashed_outbox().is_none()
    }

    /// Drops whatever is hashed, and no longer retained.
    pub(super) fn release_state(&mut self, now_us: u64) {
        self.retention.take_if(|retention| retention.end_us <= now_us);
        let are_retained =
            self.retention.as_ref().is_some_and(|retention| now_us < retention.accounts_end_us);
        if !self.has_unhashed_accounts() && !are_retained {
            self.state = None;
        }
    }

    fn has_unhashed_accounts(&self) -> bool {
        self.summary.state.is_empty() || self.account_tree.head().size < self.account_page_count
    }

    /// Returns the number of pages that it hashed.
    pub(super) fn hash_accounts(&mut self) -> u64 {
        let Some(state) = &self.state else { return 0 };
        if self.summary.state.is_empty() {
            self.summary.state = state.encode_summary().into();
            self.audit_state = Some(state.describe_state(self.head.clone()));
        }
        let first_index = self.account_tree.head().size;
        let indexes = first_index..self.account_page_count.min(first_index + STEP_PAGE_COUNT);
        let mut buffer = Vec::new();
        for index in indexes.clone() {
            buffer.clear();
            state.get_account_page(index).encode_into(&mut buffer);
            self.account_tree.push(hash_leaf(&buffer));
        }
        indexes.end - indexes.start
    }

    /// Returns the first region whose open channel batches are not all hashed.
    fn find_unhashed_outbox(&self) -> Option<usize> {
        self.summary
            .peers
            .iter()
            .position(|peer| peer.open_tree.size < peer.count_open_channel_batches())
    }

    /// Hashes one page of open channel batches, and returns its size.
    pub(super) fn hash_outbox(&mut self, files: &Files) -> io::Result<u64> {
        let Some(region) = self.find_unhashed_outbox() else { return Ok(0) };
        let (peer, tree) = (&mut self.summary.peers[region], &mut self.outbox_trees[region]);
        let channel_batches =
            peer.read_channel_batches(&files.peers[region].holds, peer.open_tree.size)?;
        channel_batches.iter().for_each(|channel_batch| tree.push(hash_leaf(channel_batch)));
        peer.open_tree = tree.head();
        Ok(channel_batches.iter().map(|channel_batch| channel_batch.len() as u64).sum())
    }

    /// The accounts and the outboxes must be hashed, and the sections must reach the height.
    pub(super) fn compute_root(&mut self, files: &Files) -> io::Result<()> {
        let (last_index, summary) = (files.find_section(self.height)?, self.summary.encode());
        let audit_state = self.audit_state.as_mut().expect("the accounts are hashed");
        for (channel, tree) in audit_state.channels.iter_mut().zip(&self.outbox_trees) {
            channel.open_channel_batches = tree.head();
        }
        let root = StateRoot {
            region: self.head.region,
            height: self.height,
            state: audit_state.compute_hash(),
            accounts: self.account_tree.head(),
            summary: build_summary_tree(&summary).head(),
            sections: compute_tree_head(&files.sections.tree, last_index + 1)?,
        };
        self.result = Some((root, summary.into()));
        Ok(())
    }

    /// Returns whether both roots are known. Fails with a quarantine if they differ.
    pub(super) fn compare_roots(&self) -> io::Result<bool> {
        let (Some((own, _)), Some(CertifiedStateRoot { root, .. })) =
            (&self.result, self.certified.as_deref())
        else {
            return Ok(false);
        };
        verify_root(own, root).map(|()| true)
    }
}

/// Fails with a quarantine unless `own` equals the certified `root`.
fn verify_root(own: &StateRoot, root: &StateRoot) -> io::Result<()> {
    let parts = [
        ("state", own.state == root.state),
        ("accounts", own.accounts == root.accounts),
        ("summary", own.summary == root.summary),
        ("sections", own.sections == root.sections),
    ];
    let names: Vec<_> = parts.iter().filter(|part| !part.1).map(|part| part.0).collect();
    if names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "this replica's state diverged: its root at height {} differs from the certified one \
             in {}",
        own.height,
        names.join(", ")
    );
    Err(create_quarantine_error(QuarantineKind::Divergence, cause))
}

pub(super) fn build_summary_tree(summary: &[u8]) -> MemoryTree {
    MemoryTree::from_leaves(summary.chunks(SUMMARY_PAGE_BYTES).map(hash_leaf).collect())
}

#[cfg(test)]
mod tests {
    use zledger_types::{Hash, RegionId, TreeHead};

    use super::*;

    #[test]
    fn root_with_other_accounts_is_a_divergence() {
        let (hash, tree) = (Hash::default(), TreeHead::default());
        let certified = StateRoot {
            region: RegionId(0),
            height: 1,
            state: hash,
            accounts: tree,
            summary: tree,
            sections: tree,
        };
        verify_root(&certified, &certified).unwrap();
        let own = StateRoot { accounts: TreeHead { size: 1, root: Hash([1; 32]) }, ..certified };
        let error = verify_root(&own, &certified).unwrap_err();
        assert!(format!("{error:?}").contains("Divergence"), "{error:?}");
        assert!(error.to_string().ends_with("in accounts"), "{error}");
    }
}
