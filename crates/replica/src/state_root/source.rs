//! Serves a retained state and the history to a replica that installs them, or to an auditor.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use zledger_merkle::{MemoryTree, NodeSource, prove_range};
use zledger_types::encoding::Format;

use super::audit_pages::PageReply;
use super::capture::{Capture, build_summary_tree};
use super::message::{Offer, Part, PartRequest, PartTree, SnapshotMessage};
use super::summary::SUMMARY_PAGE_BYTES;
use crate::context::Context;
use crate::history::{HashedFile, History};
use crate::{PeerMessage, Ports};

/// Further requests are dropped, and their senders repeat them.
const MAX_REQUEST_COUNT: usize = 64;
/// What a reply counts as in the background budget, besides its data.
const REPLY_COST_BYTES: u64 = 1024;
/// The budget is sized for writes. A part is only read, so its size is divided by this.
const READ_COST_DIVISOR: u64 = 3;

enum Request {
    /// From the replica with the index.
    Part(u8, PartRequest),
    /// From an auditor, with the height and the index.
    Page(u64, u64, PageReply),
}

/// The requests that wait for the background budget.
#[derive(Default)]
pub(super) struct Source(VecDeque<Request>);

impl Source {
    pub fn push_request(&mut self, from: u8, request: PartRequest) {
        let is_same = |queued: &Request| matches!(*queued, Request::Part(peer, other) if (peer, other) == (from, request));
        if self.0.len() < MAX_REQUEST_COUNT && !self.0.iter().any(is_same) {
            self.0.push_back(Request::Part(from, request));
        }
    }

    /// Auditors get at most half of the queue.
    pub fn push_page_request(&mut self, height: u64, index: u64, reply: PageReply) {
        if self.0.len() < MAX_REQUEST_COUNT / 2 {
            self.0.push_back(Request::Page(height, index, reply));
        }
    }

    /// Answers one request, and returns the cost in bytes.
    pub fn run_step(
        &mut self,
        captures: &mut VecDeque<Capture>,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<u64> {
        match self.0.pop_front() {
            None => Ok(0),
            Some(Request::Part(from, request)) => {
                Ok(respond_to_replica((from, request), captures, context, ports))
            }
            Some(Request::Page(height, index, reply)) => {
                let Some(capture) = captures.iter_mut().find(|capture| capture.height == height)
                else {
                    return Ok(0);
                };
                let page = capture.read_audit_page(
                    index,
                    &context.history.files,
                    ports.now().monotonic_us,
                )?;
                let cost = page.as_ref().map_or(0, |page| page.len() as u64);
                page.map(|page| reply.send(page));
                Ok(cost)
            }
        }
    }
}

/// Returns the cost in bytes.
fn respond_to_replica(
    (from, request): (u8, PartRequest),
    captures: &mut VecDeque<Capture>,
    context: &Context,
    ports: &impl Ports,
) -> u64 {
    let is_named =
        |capture: &&mut Capture| Some(capture.height) == request.tree.get_retained_height();
    let capture = captures.iter_mut().find(is_named).and_then(|capture| {
        capture.retention.as_mut()?.extend(request.tree, ports.now().monotonic_us);
        Some(&*capture)
    });
    let result = read_part(&request, capture, &context.history);
    let part = result.unwrap_or_else(|error| {
        tracing::warn!(%error, ?request, "cannot read a part for another replica");
        context.health.record_read_error(&error);
        None
    });
    let cost = REPLY_COST_BYTES + part.as_ref().map_or(0, Part::count_bytes) / READ_COST_DIVISOR;
    let reply = SnapshotMessage::PartReply { request, part, leader: context.get_leader() };
    ports.send((from, PeerMessage::Snapshot(reply.into())));
    cost
}

/// Returns the offer of `capture`, once its root is recorded and equals this replica's.
pub(super) fn create_offer(capture: &Capture, context: &Context) -> Option<Offer> {
    let certified = capture.certified.clone().filter(|_| capture.is_confirmed)?;
    let member_sets = context.get_membership().history.get_chain(context.region())[1..].to_vec();
    let compact_start = context.history.files.blocks.tree.get_omission_start();
    let removed_height = context.history.log.get_first_index() - 1;
    let archived_height = context.archive.find_object_end(removed_height).ok()?;
    Some(Offer {
        certified,
        member_sets,
        leader: context.get_leader(),
        compact_start,
        archived_height,
    })
}

impl Part {
    pub(crate) fn count_bytes(&self) -> u64 {
        let parts = self.items.iter().chain([&self.records, &self.entries]);
        parts.map(|bytes| bytes.len() as u64).sum()
    }
}

impl PartRequest {
    /// Returns the leaves' indexes, if the request is valid for a tree of `size` leaves.
    fn get_indexes(&self, size: u64) -> Option<Range<u64>> {
        let end_index = self.first_index.checked_add(self.count)?;
        let is_valid = (1..=self.tree.get_max_count()).contains(&self.count)
            && end_index <= self.tree_size
            && self.tree_size <= size;
        is_valid.then_some(self.first_index..end_index)
    }
}

/// Returns `None` if this replica lacks the part. `capture` is the one that the request names.
fn read_part(
    request: &PartRequest,
    capture: Option<&Capture>,
    history: &History,
) -> io::Result<Option<Part>> {
    let (files, index) = (&history.files, request.first_index);
    let get_peer = |region: zledger_types::RegionId| files.peers.get(region.index());
    match (request.tree, capture) {
        (PartTree::Summary(_), Some(Capture { result: Some((_, summary)), .. })) => {
            read_page(request, &build_summary_tree(summary), || {
                let page = summary.chunks(SUMMARY_PAGE_BYTES).nth(index as usize);
                Ok(page.unwrap_or_default().to_vec())
            })
        }
        (PartTree::Accounts(_), Some(Capture { state: Some(state), account_tree, .. })) => {
            read_page(request, account_tree, || Ok(state.get_account_page(index).encode()))
        }
        (PartTree::OpenChannelBatches(_, region), Some(capture))
            if let Some(peer) = get_peer(region) =>
        {
            let tree = &capture.outbox_trees[region.index()];
            let Some(indexes) = request.get_indexes(tree.head().size) else { return Ok(None) };
            let Ok(proof) = prove_range(tree, indexes, request.tree_size);
            let summary = &capture.summary.peers[region.index()];
            let mut items = summary.read_channel_batches(&peer.holds, index)?;
            items.truncate(request.count as usize);
            Ok(Some(Part { items, proof, ..Part::default() }))
        }
        (PartTree::HoldLeaves(_, region), _) if let Some(peer) = get_peer(region) => {
            read_leaf_hashes(request, &peer.holds)
        }
        (PartTree::Outcomes(region), _) if let Some(peer) = get_peer(region) => {
            read_records(request, &peer.outcomes)
        }
        (PartTree::Checkpoints, _) => read_records(request, &files.checkpoints),
        (PartTree::Sections(first_needed_index), _) => {
            let Some(part) = read_records(request, &files.sections)? else { return Ok(None) };
            let (records, entries) = history.read_section_blocks(index, first_needed_index)?;
            Ok(Some(Part { records: records.into(), entries: entries.into(), ..part }))
        }
        _ => Ok(None),
    }
}

fn read_page(
    request: &PartRequest,
    tree: &MemoryTree,
    read: impl FnOnce() -> io::Result<Vec<u8>>,
) -> io::Result<Option<Part>> {
    let Some(indexes) = request.get_indexes(tree.head().size) else { return Ok(None) };
    let Ok(proof) = prove_range(tree, indexes, request.tree_size);
    Ok(Some(Part { items: vec![read()?.into()], proof, ..Part::default() }))
}

fn read_records(request: &PartRequest, file: &HashedFile) -> io::Result<Option<Part>> {
    let Some(indexes) = request.get_indexes(file.records.len()) else { return Ok(None) };
    let proof = prove_range(&file.tree, indexes.clone(), request.tree_size)?;
    Ok(Some(Part { items: file.records.read_range(indexes)?, proof, ..Part::default() }))
}

fn read_leaf_hashes(request: &PartRequest, file: &HashedFile) -> io::Result<Option<Part>> {
    let Some(indexes) = request.get_indexes(file.tree.len()) else { return Ok(None) };
    let proof = prove_range(&file.tree, indexes.clone(), request.tree_size)?;
    let read_leaf = |index| Ok(Bytes::copy_from_slice(&file.tree.get_node(0, index)?.0));
    Ok(Some(Part {
        items: indexes.map(read_leaf).collect::<io::Result<_>>()?,
        proof,
        ..Part::default()
    }))
}
