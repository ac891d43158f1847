//! Lookups and proofs over the history.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::prove_range;
use zledger_storage::check_may_wait;
use zledger_types::service::{Status, TransferRecord};
use zledger_types::view::RegionView;
use zledger_types::{
    CredentialId, Event, EventProof, EventRangeProof, MAX_CHANNEL_BATCH_SIZE, MAX_REGION_COUNT,
    Outcome, Position, Reason, Receipt, RegionId, RequestKey, Signer, Transfer,
};

use super::event_source::{SourceKey, get_source_key};
use super::resolutions::{Resolution, ResolutionKind};
use super::{EventSource, ExecutedBlock, History, unpack_position};

/// The number of blocks that one reader keeps, which suits lookups in about the order of the chain.
const RECENT_BLOCK_COUNT: usize = 8;
/// The same for excerpts.
const RECENT_EXCERPT_COUNT: usize = 8;
/// After this many recent excerpts of one block, a reader that may load blocks loads that one.
const MAX_EXCERPTS_PER_BLOCK: usize = 4;

/// The part that this region has in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// It ordered the request.
    Source,
    /// It decided on the transfer, which another region holds.
    Destination,
    /// It cancelled the hold, or the hold expired.
    Cancellation,
}

impl Side {
    /// Returns the key under which `event` is indexed.
    pub(super) fn get_key(event: &Event<'_>) -> Option<(Self, RequestKey)> {
        match event {
            Event::Request { request, .. } => request.get_key().map(|key| (Self::Source, key)),
            Event::Decision { transfer, .. } => Some((Self::Destination, transfer.get_key())),
            Event::Cancellation { transfer, .. } => Some((Self::Cancellation, transfer.get_key())),
            _ => None,
        }
    }
}

/// An old block that one request has read from disk.
#[derive(Clone)]
pub(crate) struct LoadedBlock {
    /// The event that it was loaded for.
    position: Position,
    /// Its event at `position` matches the header. `None` if only its outline was loaded.
    block: Option<Arc<ExecutedBlock>>,
}

impl LoadedBlock {
    /// Loads the outline of the block of `position`, or else the block, and verifies that event. A
    /// block that is already among `loaded_blocks` is verified as a whole instead, so no block is
    /// loaded a third time.
    pub fn load(history: &History, position: Position, loaded_blocks: &[Self]) -> io::Result<Self> {
        let block = match loaded_blocks.iter().rfind(|it| it.position.height == position.height) {
            Some(Self { block: Some(block), .. }) => Some(block.get_tree().map(|_| block.clone())?),
            Some(_) => Some(history.read_block(position.height)?),
            None => history.read_block_or_outline(position.height)?,
        };
        block.as_ref().map(|block| block.prove_event(position.index)).transpose()?;
        Ok(Self { position, block })
    }

    /// Returns the block if its event at `position` is verified.
    fn get_verified_block(&self, position: Position) -> Option<&Arc<ExecutedBlock>> {
        self.block.as_ref().filter(|block| {
            block.height() == position.height && (position == self.position || block.has_tree())
        })
    }
}

/// A short-lived view of the history up to one height.
pub(crate) struct HistoryReader<'a> {
    pub(super) history: &'a History,
    pub(super) view: Arc<RegionView>,
    executed_height: u64,
    height: u64,
    recent_blocks: Vec<Arc<ExecutedBlock>>,
    recent_excerpts: Vec<(SourceKey, EventSource)>,
    resolution_hints: [u64; MAX_REGION_COUNT],
    /// If present, the only large stored blocks that may be read as a whole.
    loaded_blocks: Option<&'a [LoadedBlock]>,
    create_missing_position_error: Option<Position>,
    needs_stored_block: bool,
    is_cancelled: fn() -> bool,
}

impl<'a> HistoryReader<'a> {
    pub fn new(history: &'a History) -> Self {
        let (executed_height, view) = history.get_height_and_view();
        let is_indexed = history.index_recovery.covers_height(executed_height);
        let height = if is_indexed { executed_height } else { 0 };
        Self {
            history,
            view,
            executed_height,
            height,
            recent_blocks: Vec::new(),
            recent_excerpts: Vec::new(),
            resolution_hints: Default::default(),
            loaded_blocks: None,
            create_missing_position_error: None,
            needs_stored_block: false,
            is_cancelled: || false,
        }
    }

    /// Returns a reader that fails instead of loading a large block, which takes milliseconds.
    pub fn without_loading(history: &'a History, loaded_blocks: &'a [LoadedBlock]) -> Self {
        Self { loaded_blocks: Some(loaded_blocks), ..Self::new(history) }
    }

    /// Returns a reader that fails with `ConnectionAborted` instead of reading a further block once
    /// `is_cancelled` holds.
    pub fn with_cancellation(history: &'a History, is_cancelled: fn() -> bool) -> Self {
        Self { is_cancelled, ..Self::new(history) }
    }

    pub fn get_history(&self) -> &'a History {
        self.history
    }

    /// Returns the height as of which the reader gives statuses, and the view at that height.
    pub fn get_height_and_view(&self) -> (u64, &RegionView) {
        (self.executed_height, &self.view)
    }

    /// The event at which a reader [`Self::without_loading`] failed.
    pub fn create_missing_position_error(&self) -> Option<Position> {
        self.create_missing_position_error
    }

    /// Returns whether the reader has read, or could not wait for, a part of a stored block.
    pub fn needs_stored_block(&self) -> bool {
        self.needs_stored_block
    }

    /// Lookups find every event up to this height, and none above it.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns whether a block up to [`Self::height`] revokes `credential`, or starts the
    /// enforcement of the listing without it.
    pub fn is_revoked(&self, credential: CredentialId) -> bool {
        self.view.administration.is_credential_withdrawn(credential)
    }

    /// Returns whether the signing point at `height` can be proven against.
    pub fn covers_height(&self, height: u64) -> bool {
        height <= self.view.height && !self.view.administration.readmissions.is_lost_height(height)
    }

    /// Returns what has the event at `position`. Of a large old block it reads only an excerpt.
    pub fn read_event(&mut self, position: Position) -> io::Result<EventSource> {
        match self.read_stored_source(position)? {
            Some(source) => Ok(source),
            None => self.read_block(position).map(EventSource::Block),
        }
    }

    /// Creates a receipt for each of `ranges` in the block of `position`.
    pub fn create_receipts(
        &mut self,
        position: Position,
        ranges: &[Range<u32>],
        signer: &Signer,
    ) -> io::Result<Vec<Receipt>> {
        let mut receipts = Vec::new();
        for range in ranges.iter().take_while(|range| range.len() == 1) {
            let source = self.read_stored_source(Position { index: range.start, ..position })?;
            let Some(EventSource::Excerpt(excerpt)) = source else { break };
            let (event, proof) = excerpt.prove_event(range.start)?;
            let (header, signature) = (*excerpt.get_header(), excerpt.sign_header(signer));
            let (first_index, events) = (range.start, vec![event]);
            receipts.push(Receipt { header, proof, signature, first_index, events });
        }
        let remaining = &ranges[receipts.len()..];
        if !remaining.is_empty() {
            receipts.extend(self.read_block(position)?.create_receipts(remaining, signer)?);
        }
        Ok(receipts)
    }

    /// Returns `None` if the event at `position` is to be read by [`Self::read_block`].
    fn read_stored_source(&mut self, position: Position) -> io::Result<Option<EventSource>> {
        let (history, height, key) = (self.history, position.height, get_source_key(position));
        if let Some((_, source)) = self.recent_excerpts.iter().find(|recent| recent.0 == key) {
            return Ok(Some(source.clone()));
        }
        if self.recent_blocks.iter().any(|block| block.height() == height) {
            return Ok(None);
        }
        if let Some(block) = history.get_cached_block(height) {
            push_recent(&mut self.recent_blocks, block, RECENT_BLOCK_COUNT);
            return Ok(None);
        }
        let mut source = history.sources.get(key);
        if source.is_none() && self.should_read_source(height) {
            self.needs_stored_block = true;
            // Even with cached pages, the hashing would delay the thread's other requests.
            check_may_wait()?;
            source = history.read_source(position)?;
        }
        match source.clone() {
            Some(EventSource::Block(block)) => {
                push_recent(&mut self.recent_blocks, block, RECENT_BLOCK_COUNT);
            }
            Some(excerpt) => {
                push_recent(&mut self.recent_excerpts, (key, excerpt), RECENT_EXCERPT_COUNT);
            }
            None => {}
        }
        Ok(source)
    }

    fn should_read_source(&self, height: u64) -> bool {
        if self.loaded_blocks.is_some() {
            return self.history.has_small_sources(height);
        }
        let of_block = self.recent_excerpts.iter().filter(|((other, _), _)| *other == height);
        of_block.count() < MAX_EXCERPTS_PER_BLOCK && !(self.is_cancelled)()
    }

    /// Returns the whole block for reading the event at `position`.
    fn read_block(&mut self, position: Position) -> io::Result<Arc<ExecutedBlock>> {
        let height = position.height;
        if let Some(block) = self.recent_blocks.iter().rfind(|block| block.height() == height) {
            return Ok(block.clone());
        }
        let block = match self.loaded_blocks {
            None if (self.is_cancelled)() => return Err(io::ErrorKind::ConnectionAborted.into()),
            None => self.history.read_block(height)?,
            Some(blocks) => {
                let Some(block) = self.history.get_cached_block(height) else {
                    let loaded = blocks.iter().find_map(|block| block.get_verified_block(position));
                    self.create_missing_position_error = loaded.is_none().then_some(position);
                    return Ok(loaded.ok_or(io::ErrorKind::WouldBlock)?.clone());
                };
                block
            }
        };
        push_recent(&mut self.recent_blocks, block.clone(), RECENT_BLOCK_COUNT);
        Ok(block)
    }

    /// Calls `on_match`, in the order of the chain, with the index in `keys`, the position and the
    /// event of each match. A key has at most one match as `Source`, and one per source region as
    /// `Destination`.
    pub fn find_events(
        &mut self,
        side: Side,
        keys: &[RequestKey],
        mut on_match: impl FnMut(usize, Position, Event<'_>),
    ) -> io::Result<()> {
        self.find_timed_events(side, keys, |index, position, _, event| {
            on_match(index, position, event)
        })
    }

    /// Like [`Self::find_events`], with the time of each event's block after its position.
    fn find_timed_events(
        &mut self,
        side: Side,
        keys: &[RequestKey],
        mut on_match: impl FnMut(usize, Position, u64, Event<'_>),
    ) -> io::Result<()> {
        let hashes: Vec<_> = keys.iter().map(|&key| self.history.hash_key(side, key)).collect();
        let mut candidates = Vec::new();
        self.history.index.lookup_batch(&hashes, |key_index, packed| {
            candidates.push((unpack_position(packed), key_index));
        })?;
        candidates.retain(|(position, _)| position.height <= self.height);
        candidates.sort_unstable();
        for (position, key_index) in candidates {
            let source = self.read_event(position)?;
            let event = source.get_event(position.index)?;
            if Side::get_key(&event) == Some((side, keys[key_index])) {
                on_match(key_index, position, source.get_header().time_ms, event);
            }
        }
        Ok(())
    }

    /// Returns the index in `keys`, the position, the time and this region's first event of every
    /// transfer that has one of `keys`: those that it sent, and then those that it received.
    pub fn find_transfer_events(
        &mut self,
        keys: &[RequestKey],
    ) -> io::Result<Vec<(usize, Position, u64, Event<'static>)>> {
        let mut matches = Vec::new();
        for side in [Side::Source, Side::Destination] {
            self.find_timed_events(side, keys, |key_index, position, time_ms, event| {
                if event.get_transfer().is_some() {
                    matches.push((key_index, position, time_ms, event.into_owned()));
                }
            })?;
        }
        Ok(matches)
    }

    /// Returns the record of the transfer whose first `event` is at `position` and `time_ms`.
    pub fn describe_transfer(
        &mut self,
        position: Position,
        time_ms: u64,
        event: &Event<'_>,
    ) -> io::Result<TransferRecord> {
        let transfer = event.get_transfer().expect("the event is a transfer's").clone();
        Ok(TransferRecord { transfer, status: self.get_status(event)?, position, time_ms })
    }

    /// Returns the current status of the request or decision `event`.
    pub fn get_status(&mut self, event: &Event<'_>) -> io::Result<Status> {
        Ok(match *event {
            Event::Request { outcome: Outcome::Rejected(reason), .. } => Status::Rejected(reason),
            Event::Request { outcome: Outcome::Held { sequence }, .. } => {
                let transfer = event.get_transfer().expect("only a transfer is held");
                self.get_hold_status(transfer, sequence)?
            }
            Event::Decision { sequence, ref transfer, refusal: Some(reason), .. } => {
                let source = transfer.debit_account.region();
                // An operator's verdict has the same reason, but precedes the source's refund.
                let is_cancelled =
                    reason == Reason::Cancelled && !self.was_indeterminate(transfer, sequence);
                let is_refunded = is_cancelled || self.view.is_refusal_refunded(source, sequence);
                if is_refunded { Status::Refunded(reason) } else { Status::Held }
            }
            _ => Status::Settled,
        })
    }

    fn was_indeterminate(&self, transfer: &Transfer, sequence: u64) -> bool {
        let records = self.view.administration.readmissions.records.iter();
        records.flat_map(|record| &record.decisions).any(|decision| {
            decision.source == transfer.debit_account.region()
                && decision.sequences.contains(&sequence)
        })
    }

    fn get_hold_status(&mut self, transfer: &Transfer, sequence: u64) -> io::Result<Status> {
        let position = match self.find_resolution(transfer, sequence)? {
            None => {
                let reason = self.get_cancellations(transfer).masks.find_reason(sequence);
                return Ok(reason.map_or(Status::Held, Status::Refunded));
            }
            Some(Resolution { kind: ResolutionKind::Release, .. }) => return Ok(Status::Settled),
            Some(Resolution { kind: ResolutionKind::Refund, position }) => position,
            Some(Resolution { kind: ResolutionKind::Skip, .. }) => {
                self.locate_cancellation(transfer)?
            }
        };
        match self.read_event(position)?.get_event(position.index)? {
            Event::Refund { reason, .. } | Event::Cancellation { reason, .. } => {
                Ok(Status::Refunded(reason))
            }
            other => unreachable!("{other:?} is indexed as a refund"),
        }
    }

    /// Returns the state of the cancellations in the channel of `transfer`, which this region holds.
    pub fn get_cancellations(&self, transfer: &Transfer) -> &zledger_types::view::CancellationView {
        &self.view.channels[transfer.credit_account.region().index()].cancellations
    }

    /// Returns the position of the cancellation or expiry of the hold `sequence`, if it has one.
    pub fn find_cancellation(
        &mut self,
        transfer: &Transfer,
        sequence: u64,
    ) -> io::Result<Option<Position>> {
        let is_cancelled = self.has_cancellation(transfer, sequence)?;
        is_cancelled.then(|| self.locate_cancellation(transfer)).transpose()
    }

    /// Returns whether a block up to `height` has the cancellation or expiry of the hold `sequence`.
    /// It reads no block unless a hash collision puts candidates on both sides of `height`.
    pub fn is_cancelled_at(
        &mut self,
        transfer: &Transfer,
        sequence: u64,
        height: u64,
    ) -> io::Result<bool> {
        if !self.has_cancellation(transfer, sequence)? {
            return Ok(false);
        }
        let hash = self.history.hash_key(Side::Cancellation, transfer.get_key());
        let (mut has_earlier, mut has_later) = (false, false);
        self.history.index.lookup_batch(&[hash], |_, packed| {
            let candidate_height = unpack_position(packed).height;
            has_earlier |= candidate_height <= height;
            has_later |= candidate_height > height;
        })?;
        // Only a verified index is known to have the cancellation among the candidates.
        match has_earlier != has_later && self.height >= self.view.height {
            true => Ok(has_earlier),
            false => Ok(self.locate_cancellation(transfer)?.height <= height),
        }
    }

    fn has_cancellation(&mut self, transfer: &Transfer, sequence: u64) -> io::Result<bool> {
        Ok(match self.find_resolution(transfer, sequence)? {
            None => self.get_cancellations(transfer).masks.find_reason(sequence).is_some(),
            Some(resolution) => resolution.kind == ResolutionKind::Skip,
        })
    }

    fn locate_cancellation(&mut self, transfer: &Transfer) -> io::Result<Position> {
        // Until a start has verified the index, lookups find nothing.
        if self.height < self.view.height {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let found = self.find_first_event(Side::Cancellation, None, transfer.get_key())?;
        found.map(|(position, _)| position).ok_or_else(|| {
            let message =
                format!("the id index lacks the cancellation of transfer {}", transfer.id);
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }

    /// Returns this region's first event of the transfer `key`, which is from `source` if present.
    pub fn find_first_event(
        &mut self,
        side: Side,
        source: Option<RegionId>,
        key: RequestKey,
    ) -> io::Result<Option<(Position, Event<'static>)>> {
        let mut first = None;
        self.find_events(side, &[key], |_, position, event| {
            let found = event.get_transfer().map(|transfer| transfer.debit_account.region());
            if found.is_some() && (source.is_none() || source == found) {
                first.get_or_insert_with(|| (position, event.into_owned()));
            }
        })?;
        Ok(first)
    }

    /// See [`GatewayStore::is_ordered_after`](zledger_geo::GatewayStore::is_ordered_after). It reads
    /// an event, which may be archived, only if the hash of `key` occurs on both sides of `height`.
    pub fn is_ordered_after(&mut self, key: RequestKey, height: u64) -> io::Result<bool> {
        // Until a start has verified the index, lookups find nothing.
        if self.height < self.view.height {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let (mut has_earlier, mut has_later) = (false, false);
        let hash = self.history.hash_key(Side::Source, key);
        self.history.index.lookup_batch(&[hash], |_, packed| {
            let is_later = unpack_position(packed).height > height;
            has_later |= is_later;
            has_earlier |= !is_later;
        })?;
        if has_earlier && has_later {
            self.find_events(Side::Source, &[key], |_, position, _| {
                has_later = position.height > height;
            })?;
        }
        Ok(has_later)
    }

    /// Proves a transfer's first `event`, which is at `position`, and the end of its hold, as far
    /// as the header tree of `height` covers them. The reader must cover `height`.
    pub fn prove_steps(
        &mut self,
        (position, event): &(Position, Event<'_>),
        height: u64,
    ) -> io::Result<Vec<EventProof>> {
        let ending = match (event, event.get_transfer()) {
            (&Event::Request { outcome: Outcome::Held { sequence }, .. }, Some(transfer)) => {
                let resolution = self.find_resolution(transfer, sequence)?;
                self.find_cancellation(transfer, sequence)?
                    .or(resolution.map(|resolution| resolution.position))
            }
            _ => None,
        };
        (std::iter::once(*position).chain(ending))
            .filter(|position| position.height <= height)
            .map(|position| self.prove_event(position, height))
            .collect()
    }

    /// See [`GatewayStore::prove_decisions`](zledger_geo::GatewayStore::prove_decisions).
    pub fn prove_decisions(
        &mut self,
        source: RegionId,
        key: RequestKey,
        next_keys: &[RequestKey],
        height: u64,
    ) -> io::Result<Option<EventRangeProof>> {
        if self.height < height {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let found = self.find_first_event(Side::Destination, Some(source), key)?;
        let Some((position, _)) = found.filter(|(position, _)| position.height <= height) else {
            return Ok(None);
        };
        let block = self.read_block(position)?;
        let (header, mut end) = (block.record.header, position.index);
        let keys = std::iter::once(&key).chain(next_keys).take(MAX_CHANNEL_BATCH_SIZE);
        for (index, &key) in (position.index..header.events.size as u32).zip(keys) {
            let event = block.get_event(index)?;
            if !matches!(&event, Event::Decision { transfer, .. }
                if transfer.get_key() == key && transfer.debit_account.region() == source)
            {
                break;
            }
            end += 1;
        }
        // The source verifies the proof. An error for a wrong transfer root would stop the gateway.
        let events = block.list_proven_events(position.index..end)?;
        let (start, headers) = (u64::from(position.index), &self.history.files.blocks.tree);
        let Ok(event_hashes) =
            prove_range(block.get_tree()?, start..start + events.len() as u64, header.events.size);
        let header_hashes = prove_range(headers, position.height - 1..position.height, height)?;
        Ok(Some(EventRangeProof {
            events,
            first_index: position.index,
            event_hashes,
            header,
            header_hashes,
        }))
    }

    fn prove_event(&mut self, position: Position, height: u64) -> io::Result<EventProof> {
        let source = self.read_event(position)?;
        let (event, event_path) = source.prove_event(position.index)?;
        Ok(EventProof {
            event,
            index: position.index,
            event_path,
            header: *source.get_header(),
            header_path: self.history.prove_header(position.height, height)?,
        })
    }

    /// Returns the event that resolved the hold `sequence`, if its outcome has arrived. The result
    /// comes from execution, or from the verified event at the stored position.
    fn find_resolution(
        &mut self,
        transfer: &Transfer,
        sequence: u64,
    ) -> io::Result<Option<Resolution>> {
        let peer = transfer.credit_account.region().index();
        let resolutions = &self.history.files.peers[peer].resolutions;
        let recent = &self.history.recent_resolutions[peer];
        if !self.view.is_resolved(transfer.credit_account.region(), sequence) {
            return Ok(None);
        }
        let create_mismatch_error = || {
            let message =
                format!("derived-resolutions-{peer} has a wrong position for hold {sequence}");
            io::Error::new(io::ErrorKind::InvalidData, message)
        };
        let destination = transfer.credit_account.region();
        let position =
            match self.view.administration.readmissions.find_late_height(destination, sequence) {
                Some(height) => {
                    let block = self.read_block(Position { height, index: 0 })?;
                    block
                        .locate_resolution(destination, sequence)
                        .ok_or_else(create_mismatch_error)?
                }
                None if let Some(packed) = recent.find_value(sequence) => {
                    return Ok(Some(Resolution::unpack(packed)));
                }
                None => resolutions.find(sequence, &mut self.resolution_hints[peer])?.position,
            };
        if !(1..=self.history.get_height()).contains(&position.height) {
            return Err(create_mismatch_error());
        }
        let has_hold = |destination: RegionId, first: u64, count: u32| {
            destination.index() == peer && (first..first + u64::from(count)).contains(&sequence)
        };
        let kind = match self.read_event(position)?.get_event(position.index)? {
            Event::Release { destination, first_sequence, count }
                if has_hold(destination, first_sequence, count) =>
            {
                ResolutionKind::Release
            }
            Event::Skip { destination, first_sequence, count }
                if has_hold(destination, first_sequence, count) =>
            {
                ResolutionKind::Skip
            }
            Event::Refund { transfer: refunded, .. }
                if refunded.get_key() == transfer.get_key() =>
            {
                ResolutionKind::Refund
            }
            _ => return Err(create_mismatch_error()),
        };
        Ok(Some(Resolution { position, kind }))
    }
}

fn push_recent<T>(items: &mut Vec<T>, item: T, max_count: usize) {
    if items.len() == max_count {
        items.remove(0);
    }
    items.push(item);
}
