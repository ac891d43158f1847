//! Signed statements, proofs and pages of the history, for auditors and banks.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_merkle::{compute_tree_head, prove_inclusion};
use zledger_storage::TreeFile;
use zledger_types::encoding::Format;
use zledger_types::service::{ServiceError, StateQuery};
use zledger_types::{
    AuditTree, BlockPage, CertifiedHead, CheckpointPage, ExportedBlock, Hash, HeaderProof,
    PrefixProof, ProtocolVersion, SignedTreeHead, TreeHeadClaim,
};

use super::Service;
use crate::calls::{Address, Call, CallResult};
use crate::history::{BlockRecord, ExecutedBlock, History};
use crate::{Ports, StateRootInput};

const LEADER_TIMEOUT_US: u64 = 1_000_000;
/// A page of blocks ends once it has this weight, which is about 1 MB and 10 ms of work.
const MAX_PAGE_WEIGHT: usize = 32_768;
/// About 1 MB with three regions.
const MAX_PAGE_CHECKPOINT_COUNT: usize = 256;
/// A page also ends once it has this size. Heads grow with the counts of regions and currencies.
const MAX_PAGE_BYTES: usize = 1 << 20;

impl<P: Ports> Service<P> {
    /// Reads the highest head that the region's leader has certified. It needs no other region.
    pub async fn read_certified_head(&self) -> Result<Arc<CertifiedHead>, ServiceError> {
        // A former leader that was removed or cut off would return its last head forever.
        self.wait_until_current().await?;
        let leader = Address { region: self.context.region(), replica: self.get_leader() };
        match self.send_call(leader, Call::ReadCertifiedHead, LEADER_TIMEOUT_US).await? {
            CallResult::CertifiedHead(certified) => Ok(certified),
            _ => Err(ServiceError::Unavailable("no reachable leader has certified a head".into())),
        }
    }

    /// Signs the region's trees, as of a ReadIndex that starts after `nonce` was received. Without
    /// that order, a stale replica would sign evidence of a rollback against its own region.
    pub async fn sign_statement(&self, nonce: Hash) -> Result<SignedTreeHead, ServiceError> {
        let (height, checkpoint_count) = self
            .read_state(self.get_deadline_us(), |ledger| {
                (ledger.height(), ledger.get_view().global.get_checkpoint_number())
            })
            .await?;
        let compute_head = |tree, size| {
            self.read_history(1, |_| compute_tree_head(self.get_tree_file(tree), size))
        };
        let statement = TreeHeadClaim {
            region: self.context.region(),
            nonce,
            blocks: compute_head(AuditTree::Blocks, height)?,
            checkpoints: compute_head(AuditTree::Checkpoints, checkpoint_count)?,
        };
        let signature = self.get_signer(height)?.sign(statement.compute_hash());
        Ok(SignedTreeHead { statement, signature })
    }

    /// Proves the headers at `heights`, each from 1 to `size`, in the tree of `size` blocks.
    pub async fn prove_headers(
        &self,
        heights: Vec<u64>,
        size: u64,
    ) -> Result<Vec<HeaderProof>, ServiceError> {
        self.wait_for_size(AuditTree::Blocks, size).await?;
        let blocks = &self.context.history.files.blocks;
        let prove_header = |&height: &u64| {
            let header = BlockRecord::decode(&blocks.records.read(height - 1)?)?.header;
            Ok(HeaderProof { header, path: prove_inclusion(&blocks.tree, height - 1, size)? })
        };
        self.read_history(heights.len(), |_| heights.iter().map(prove_header).collect())
    }

    /// Proves the prefixes of `old_sizes`, each at most `new_size`, in `tree` of `new_size` leaves.
    pub async fn prove_prefixes(
        &self,
        tree: AuditTree,
        old_sizes: Vec<u64>,
        new_size: u64,
    ) -> Result<Vec<PrefixProof>, ServiceError> {
        self.wait_for_size(tree, new_size).await?;
        let file = self.get_tree_file(tree);
        let prove_prefix = |&old_size: &u64| PrefixProof::create(file, old_size, new_size);
        self.read_history(old_sizes.len(), |_| old_sizes.iter().map(prove_prefix).collect())
    }

    /// Returns the encoded page of the first leaves of `tree` in `range`, which is not empty and
    /// counts from 1: a [`BlockPage`] or a [`CheckpointPage`].
    pub async fn read_page(
        &self,
        tree: AuditTree,
        range: RangeInclusive<u64>,
    ) -> Result<Vec<u8>, ServiceError> {
        if tree == AuditTree::Blocks {
            self.wait_for_revocations().await?;
        }
        self.wait_for_size(tree, *range.end()).await?;
        let history = &self.context.history;
        let page = self.ports.run_at_low_priority(|| match tree {
            AuditTree::Blocks => encode_blocks(history, range),
            AuditTree::Checkpoints => encode_checkpoints(history, range),
        });
        page.map_err(|error| self.create_storage_error(error))
    }

    /// Returns the encoding that `query` names, at the pace of the background budget.
    pub async fn read_retained_state(&self, query: StateQuery) -> Result<Vec<u8>, ServiceError> {
        self.wait_for_revocations().await?;
        if self.context.history.get_view().administration.protocol_version < ProtocolVersion::V4 {
            let message = "the region has no state roots until protocol version 4 is active";
            return Err(ServiceError::NotFound(message.to_owned()));
        }
        let (sender, receiver) = oneshot::channel();
        self.ports.send(StateRootInput::Query(query, sender));
        receiver.await.map_err(|_| match query {
            StateQuery::Root => {
                ServiceError::Overloaded("the region is capturing its state; ask again".to_owned())
            }
            StateQuery::Page { height, index } => ServiceError::NotFound(format!(
                "this replica does not retain page {index} of a state at height {height}"
            )),
        })
    }

    fn get_tree_file(&self, tree: AuditTree) -> &TreeFile {
        let files = &self.context.history.files;
        match tree {
            AuditTree::Blocks => &files.blocks.tree,
            AuditTree::Checkpoints => &files.checkpoints.tree,
        }
    }

    /// Must precede a reply with transfers, even if this replica has them already. The caller's
    /// credential is checked against this replica's state, which can lack its revocation.
    pub(super) async fn wait_for_revocations(&self) -> Result<(), ServiceError> {
        self.wait_until_current().await
    }

    /// Catches up if `tree` has fewer than `size` leaves here.
    pub(super) async fn wait_for_size(
        &self,
        tree: AuditTree,
        size: u64,
    ) -> Result<(), ServiceError> {
        let get_size = || match tree {
            AuditTree::Blocks => self.context.history.get_height(),
            AuditTree::Checkpoints => {
                self.context.history.get_view().global.get_checkpoint_number()
            }
        };
        if size > get_size() {
            self.wait_until_current().await?;
        }
        match get_size() {
            actual if actual < size => Err(ServiceError::NotFound(format!(
                "the region's tree has {actual} leaves, which is fewer than {size}"
            ))),
            _ => Ok(()),
        }
    }
}

fn encode_blocks(history: &History, heights: RangeInclusive<u64>) -> io::Result<Vec<u8>> {
    let (mut blocks, mut weight, mut byte_count) = (Vec::new(), 0, 0);
    for height in heights {
        let block = history.read_block(height)?;
        weight += block.get_weight();
        byte_count += BlockPage(vec![export_block(&block)]).encode().len();
        blocks.push(block);
        if weight >= MAX_PAGE_WEIGHT || byte_count >= MAX_PAGE_BYTES {
            break;
        }
    }
    Ok(BlockPage(blocks.iter().map(|block| export_block(block)).collect()).encode())
}

fn encode_checkpoints(history: &History, numbers: RangeInclusive<u64>) -> io::Result<Vec<u8>> {
    let (mut checkpoints, mut byte_count) = (Vec::new(), 0);
    for number in numbers.take(MAX_PAGE_CHECKPOINT_COUNT) {
        let checkpoint = history.read_checkpoint(number)?;
        byte_count += checkpoint.encode().len();
        checkpoints.push(checkpoint);
        if byte_count >= MAX_PAGE_BYTES {
            break;
        }
    }
    Ok(CheckpointPage(checkpoints).encode())
}

fn export_block(block: &ExecutedBlock) -> ExportedBlock<'_> {
    let events = block.record.results.list_proven_events(&block.block, 0..u32::MAX);
    ExportedBlock { header: block.record.header, events }
}
