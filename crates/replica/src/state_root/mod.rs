//! Computes, certifies and compares [state roots](zledger_types::StateRoot), as a part of the
//! maintenance actor. Execution only shares its pages at a capture. See
//! `journal/verified-snapshots.md`.

mod audit_pages;
mod capture;
mod certifier;
mod message;
mod retention;
mod sections;
mod source;
mod summary;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::service::StateQuery;
use zledger_types::{CertifiedStateRoot, ProtocolVersion};

use self::audit_pages::PageReply;
pub use self::capture::Capture;
use self::certifier::RootCertifier;
pub use self::message::SnapshotMessage;
pub(crate) use self::message::{Offer, Part, PartRequest, PartTree};
use self::retention::Retention;
use self::sections::SectionMaintainer;
use self::source::{Source, create_offer};
pub(crate) use self::summary::ReplicaSummary;
use crate::context::Context;
use crate::{PeerMessage, Ports};

/// What hashing one page of accounts counts as in the background budget. It does no I/O, and the
/// pages should be released within seconds.
const ACCOUNT_PAGE_COST_BYTES: u64 = 16 << 10;
const SIGNATURE_INTERVAL_US: u64 = 500_000;
/// The most captures that wait for their sections or their record.
const MAX_CAPTURE_COUNT: usize = 8;

/// An input from the executor or from another replica.
pub enum StateRootInput {
    /// A block has captured the state.
    Capture(Box<Capture>),
    /// A block has recorded the root.
    Record(Arc<CertifiedStateRoot>),
    /// An auditor's read.
    Query(StateQuery, PageReply),
    /// A message from the replica with the index.
    Message(u8, Box<SnapshotMessage>),
}

#[derive(Default)]
pub(crate) struct StateRootActor {
    sections: SectionMaintainer,
    /// Oldest first. Only the last can have accounts or channel batches to hash.
    captures: VecDeque<Capture>,
    next_signature_us: u64,
    certifier: RootCertifier,
    source: Source,
}

impl StateRootActor {
    pub fn handle_input(&mut self, input: StateRootInput, context: &Context, ports: &impl Ports) {
        match input {
            StateRootInput::Capture(mut capture) => {
                let now_us = ports.now().monotonic_us;
                capture.retention = capture.is_retained.then(|| Retention::new(now_us));
                self.captures.pop_back_if(|last| !last.is_hashed());
                if capture.is_retained {
                    let superseded =
                        self.captures.iter_mut().filter(|capture| capture.certified.is_none());
                    superseded.for_each(|capture| capture.retention = None);
                }
                if self.captures.len() == MAX_CAPTURE_COUNT {
                    self.captures.pop_front();
                }
                self.captures.push_back(*capture);
                self.certifier.captured_at_us = now_us;
                self.next_signature_us = 0;
            }
            StateRootInput::Record(certified) => {
                self.certifier.handle_record();
                if let Some(capture) =
                    self.captures.iter_mut().find(|capture| capture.height == certified.root.height)
                {
                    capture.certified = Some(certified);
                }
            }
            StateRootInput::Query(StateQuery::Page { height, index }, reply) => {
                self.source.push_page_request(height, index, reply);
            }
            StateRootInput::Query(StateQuery::Root, reply) => {
                if let Some(offer) = self.request_offer(context, ports) {
                    _ = reply.send(offer.certified.encode());
                } else if let Some(leader) =
                    context.get_leader().filter(|&leader| leader != context.replica())
                {
                    ports.send((
                        leader,
                        PeerMessage::Snapshot(SnapshotMessage::CaptureRequest.into()),
                    ));
                }
            }
            StateRootInput::Message(from, message) => match *message {
                SnapshotMessage::Signature(root, signature) => {
                    self.certifier.add_signature(root, signature, context, ports);
                }
                SnapshotMessage::CaptureRequest => _ = self.request_offer(context, ports),
                SnapshotMessage::OfferRequest => {
                    self.respond_to_offer_request(from, context, ports)
                }
                SnapshotMessage::PartRequest(request) => self.source.push_request(from, request),
                _ => {}
            },
        }
    }

    /// Returns the state that is on offer. If none is captured, the leader orders a capture.
    fn request_offer(&mut self, context: &Context, ports: &impl Ports) -> Option<Offer> {
        let now_us = ports.now().monotonic_us;
        let is_offered = |capture: &&Capture| {
            capture.retention.as_ref().is_some_and(|retention| now_us < retention.offer_end_us)
        };
        let capture = self.captures.iter().rfind(is_offered);
        if capture.is_none() {
            self.certifier.propose_capture(true, context, ports);
        }
        create_offer(capture?, context)
    }

    /// Only the leader answers. A history without a root is short, or its sections are incomplete.
    fn respond_to_offer_request(&mut self, from: u8, context: &Context, ports: &impl Ports) {
        if context.get_leader() == Some(context.replica()) {
            let response = match context.history.get_state_root() {
                None => SnapshotMessage::NoRoot,
                Some(_) => self
                    .request_offer(context, ports)
                    .map_or(SnapshotMessage::OfferPending, SnapshotMessage::Offer),
            };
            ports.send((from, PeerMessage::Snapshot(response.into())));
        }
    }

    /// Returns whether the sections or a root have a backlog.
    pub fn is_busy(&self) -> bool {
        self.sections.has_backlog || self.captures.iter().any(|capture| capture.result.is_none())
    }

    /// Lowers each region's index in `first_needed_channel_batches` to the first that a capture
    /// needs.
    pub fn limit_discard(&self, first_needed_channel_batches: &[u64]) -> Vec<u64> {
        let limit_index = |(region, &index): (usize, &u64)| {
            let captures = self
                .captures
                .iter()
                .filter(|capture| !capture.is_hashed() || capture.retention.is_some());
            captures
                .map(|capture| capture.summary.peers[region].open_channel_batches.start)
                .fold(index, u64::min)
        };
        first_needed_channel_batches.iter().enumerate().map(limit_index).collect()
    }

    /// Returns the cost in bytes of the background budget. While `is_paused`, it reads files only
    /// for a replica that waits.
    pub fn run_step(
        &mut self,
        is_paused: bool,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<u64> {
        let source_cost = self.source.run_step(&mut self.captures, context, ports)?;
        let version = context.history.get_view().administration.protocol_version;
        if context.participation.is_suspended() || version < ProtocolVersion::V4 {
            return Ok(source_cost);
        }
        let page_count = self.captures.back_mut().map_or(0, Capture::hash_accounts);
        let is_awaited = self
            .captures
            .iter()
            .any(|capture| capture.retention.is_some() && capture.result.is_none());
        let file_cost = if is_paused && !is_awaited { 0 } else { self.hash_files(context, ports)? };
        self.complete_roots(context, ports.now().monotonic_us)?;
        self.send_signature(context, ports);
        Ok(page_count * ACCOUNT_PAGE_COST_BYTES + file_cost + source_cost)
    }

    /// Returns the cost in bytes. The leader proposes a capture only when its sections are current,
    /// so never during a burst of work.
    fn hash_files(&mut self, context: &Context, ports: &impl Ports) -> io::Result<u64> {
        let (now_us, mut last) = (ports.now().monotonic_us, self.captures.back_mut());
        let outbox_cost =
            last.as_mut().map_or(Ok(0), |capture| capture.hash_outbox(&context.history.files))?;
        let awaited_height = last.filter(|last| last.result.is_none()).map(|last| last.height);
        let section_cost = self.sections.run_step(context, awaited_height.unwrap_or(0), now_us)?;
        let weight = self.sections.get_totals().uncaptured_weight;
        // A later capture would end the signing of one that a replica waits for.
        let is_awaited = self
            .captures
            .iter()
            .any(|capture| capture.retention.is_some() && !capture.is_confirmed);
        if !self.is_busy() && !is_awaited && self.certifier.is_capture_due(weight, context, now_us)
        {
            self.certifier.propose_capture(false, context, ports);
        }
        Ok(outbox_cost + section_cost)
    }

    fn complete_roots(&mut self, context: &Context, now_us: u64) -> io::Result<()> {
        let (read_height, mut compared_height) = (self.sections.get_totals().height, 0);
        for capture in &mut self.captures {
            capture.release_state(now_us);
            if capture.result.is_none() && capture.is_hashed() && capture.height <= read_height {
                capture.compute_root(&context.history.files)?;
                capture.retention.iter_mut().for_each(|retention| retention.start_signing(now_us));
            }
            if !capture.is_confirmed && capture.compare_roots()? {
                capture.is_confirmed = true;
                capture.retention.iter_mut().for_each(|retention| retention.start_offer(now_us));
            }
            compared_height = if capture.is_confirmed { capture.height } else { compared_height };
        }
        self.captures
            .retain(|capture| capture.height > compared_height || capture.retention.is_some());
        Ok(())
    }

    /// Signs the latest root, until a block has recorded it.
    fn send_signature(&mut self, context: &Context, ports: &impl Ports) {
        let now_us = ports.now().monotonic_us;
        let is_due =
            |capture: &&Capture| capture.certified.is_none() && now_us >= self.next_signature_us;
        let Some(&(root, _)) =
            self.captures.back().filter(is_due).and_then(|capture| capture.result.as_ref())
        else {
            return;
        };
        self.next_signature_us = now_us + SIGNATURE_INTERVAL_US;
        let signer =
            context.keys.find_in_set(context.get_membership().get_signing_set(root.height));
        let (Some(leader), Some(signer)) = (context.get_leader(), signer) else { return };
        let signature = signer.sign(root.compute_hash());
        if leader == context.replica() {
            self.certifier.add_signature(root, signature, context, ports);
        } else {
            let message = SnapshotMessage::Signature(root, signature);
            ports.send((leader, PeerMessage::Snapshot(message.into())));
        }
    }
}
