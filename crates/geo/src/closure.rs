//! Ends the holds of a channel that an alarm has stopped.
//!
//! The source asks about its oldest open hold. The destination answers with a *final* head, after
//! which its chain decides no hold, and with its decisions from that hold on.
//!
//! - A hold ends as a decision says only if both have the same sequence number and transfer. A
//!   rolled-back source reuses numbers, so the outcome stream, which has only those, cannot serve.
//! - Once every decision is matched, the remaining holds were never credited, and are refunded.
//!
//! A destination with an alarm about itself has several chains. It answers only on the one that its
//! operator has selected, by resuming local writes. `tests/models/closure.rs` checks these rules.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    AlarmKind, CertifiedHead, Command, Cut, Event, EventRangeProof, Genesis, Head, HoldParcel,
    LATEST_HEIGHT, Lane, MAX_PARCEL_SIZE, Now, OutcomeParcel, ProtocolVersion, Refusal, RegionId,
    RegionView, ReplicaSignature, Signer, Stream, Transfer,
};

use crate::message::Message;
use crate::output::Outputs;
use crate::{GatewayOutput, GatewayStore};

/// The interval between queries that end no hold.
const QUERY_INTERVAL_MS: u64 = 2000;
/// The number of holds that one answer refunds.
const MAX_REFUND_COUNT: u64 = 128 * MAX_PARCEL_SIZE as u64;
/// The number of checkpoints that one poll searches for decisions.
const MAX_SEARCHED_CHECKPOINT_COUNT: usize = 64;

/// A region's statement that the head is on its surviving chain.
#[derive(Serialize)]
struct FinalHead<'a>(&'a Head);

impl Format for FinalHead<'_> {
    const TAG: Tag = Tag::FinalHead;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V3
    }
}

/// The destination's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FinalDecisions {
    certified: Arc<CertifiedHead>,
    /// Of the hash of [`FinalHead`], by a voter of the region's latest member set.
    signature: ReplicaSignature,
    decisions: Option<EventRangeProof>,
}

impl FinalDecisions {
    /// Returns the number of the holds of `source` that `destination` decided, if all is authentic.
    fn verify(&self, genesis: &Genesis, source: RegionId, destination: RegionId) -> Option<u64> {
        let head = &self.certified.head;
        let digest = FinalHead(head).compute_hash();
        genesis.verify_signature(destination, LATEST_HEIGHT, digest, &self.signature).ok()?;
        self.certified.verify(genesis).ok()?;
        let is_valid = head.region == destination
            && head.is_valid(genesis.regions().len())
            && self.decisions.as_ref().is_none_or(|proof| proof.is_included_in(&head.blocks));
        head.find_final_count(source).filter(|_| is_valid)
    }
}

pub(crate) struct ChannelClosure {
    genesis: Arc<Genesis>,
    /// A height at which protocol version 3 is active. A lower head may not be final.
    activated_height: Option<u64>,
    /// See [`GatewayConfig::restore_height`](crate::GatewayConfig::restore_height).
    restore_height: u64,
    /// Indexed by region.
    exchanges: Vec<Exchange>,
}

#[derive(Default)]
struct Exchange {
    /// The peer's last query, until the next poll.
    query: Option<Transfer>,
    /// The same for its last answer.
    answer: Option<Box<FinalDecisions>>,
    next_query_ms: u64,
    /// The sequence number after the last hold whose ending was proposed.
    proposed_count: u64,
    /// The last cause that was logged for an answer that ended no hold.
    logged_cause: Option<&'static str>,
    search: CheckpointSearch,
}

/// Finds the most holds that any checkpoint shows as decided. The latest one does not suffice,
/// because a higher head of a restored chain replaces the head that decided them.
#[derive(Default)]
struct CheckpointSearch {
    next_number: Option<u64>,
    decided_count: u64,
}

impl CheckpointSearch {
    /// Advances the search. Returns its result once no checkpoint with a head of `peer` is missing.
    fn poll_decided_count(
        &mut self,
        view: &RegionView,
        peer: RegionId,
        store: &impl GatewayStore,
    ) -> io::Result<Option<u64>> {
        let (region, latest_number) = (view.membership.region, view.global.get_checkpoint_number());
        if !has_alarm(view, peer) {
            return Ok(Some(0));
        }
        let first_number = match self.next_number {
            Some(number) => number,
            None => find_first_covering_checkpoint(view, peer, store)?,
        };
        let next_number = self.next_number.insert(first_number);
        for number in (first_number..=latest_number).take(MAX_SEARCHED_CHECKPOINT_COUNT) {
            let cut = store.read_checkpoint(number)?.cut;
            let count = cut.get_channel(peer, region).map_or(0, |side| side.decided_count);
            (self.decided_count, *next_number) = (self.decided_count.max(count), number + 1);
        }
        let empty_cut = Cut(vec![None; view.peers.len()]);
        let cut = view.global.latest_checkpoint.as_ref().map_or(&empty_cut, |it| &it.cut);
        let is_complete = *next_number > latest_number && have_others_stopped(view, cut, peer);
        Ok(is_complete.then_some(self.decided_count))
    }
}

/// Returns the number of the first checkpoint that covers the oldest open hold for `peer`. No
/// earlier cut can have decided it.
fn find_first_covering_checkpoint(
    view: &RegionView,
    peer: RegionId,
    store: &impl GatewayStore,
) -> io::Result<u64> {
    let mut numbers = 1..view.global.get_checkpoint_number() + 1;
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        let cut = store.read_checkpoint(middle)?.cut;
        let side = cut.get_channel(view.membership.region, peer);
        match side.is_some_and(|it| it.sent_count > view.peers[peer.index()].resolved_count) {
            true => numbers.end = middle,
            false => numbers.start = middle + 1,
        }
    }
    Ok(numbers.start)
}

impl ChannelClosure {
    pub fn new(genesis: Arc<Genesis>, restore_height: u64) -> Self {
        let exchanges = genesis.region_ids().map(|_| Exchange::default()).collect();
        Self { genesis, activated_height: None, restore_height, exchanges }
    }

    pub fn handle_query(&mut self, from: RegionId, transfer: Transfer) {
        if transfer.debit_account.region() == from {
            self.exchanges[from.index()].query = Some(transfer);
        }
    }

    pub fn handle_answer(&mut self, from: RegionId, answer: Box<FinalDecisions>) {
        self.exchanges[from.index()].answer = Some(answer);
    }

    /// Answers the peers' queries, and advances this region's own. `cut` has its newest head.
    pub fn poll_output(
        &mut self,
        now: Now,
        view: &RegionView,
        cut: &Cut,
        store: &impl GatewayStore,
        signer: &Signer,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        if view.administration.protocol_version < ProtocolVersion::V3 {
            return Ok(());
        }
        let activated_height = *self.activated_height.get_or_insert(view.height);
        let checkpoint = view.global.latest_checkpoint.as_ref();
        let is_selected = match has_alarm(view, signer.region) {
            true => view.administration.has_resumed_local_writes,
            // A stopped source raises no alarm, so another region must have seen a restored chain.
            false => {
                checkpoint.map_or(0, |it| it.cut.get_height(signer.region)) >= self.restore_height
            }
        };
        let own_head = cut.0[signer.region.index()].as_ref();
        let own_head = own_head.filter(|it| is_selected && it.head.height() >= activated_height);
        for (peer, exchange) in self.genesis.region_ids().zip(&mut self.exchanges) {
            if let Some(transfer) = exchange.query.take()
                && let Some(certified) =
                    own_head.filter(|it| it.head.find_final_count(peer).is_some())
            {
                let answer = FinalDecisions {
                    certified: certified.clone(),
                    signature: signer.sign(FinalHead(&certified.head).compute_hash()),
                    decisions: store.prove_decisions(&transfer, certified.head.height())?,
                };
                outputs.send(peer, Lane::Bulk, &Message::FinalDecisions(answer.into()));
            }
            match exchange.poll_holds(now, &self.genesis, view, peer, store, outputs) {
                // Only a deposed leader finds a hold that it has not resolved discarded.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }
}

impl Exchange {
    fn poll_holds(
        &mut self,
        now: Now,
        genesis: &Genesis,
        view: &RegionView,
        peer: RegionId,
        store: &impl GatewayStore,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let (answer, sequence) = (self.answer.take(), view.peers[peer.index()].resolved_count);
        if !(self.proposed_count..view.channels[peer.index()].closed_count).contains(&sequence)
            || !can_close(view, peer)
        {
            return Ok(());
        }
        let checkpointed_count = self.search.poll_decided_count(view, peer, store)?;
        if let Some(answer) = answer {
            let holds = read_open_holds(view, peer, MAX_PARCEL_SIZE, store)?;
            match derive_outcomes(genesis, view, peer, &answer, &holds, checkpointed_count) {
                Ok(parcels) => {
                    for parcel in parcels {
                        (self.proposed_count, self.next_query_ms) = (parcel.get_end(), 0);
                        let command =
                            Command::DeliverFinalOutcomes(answer.certified.clone(), parcel);
                        outputs.push(GatewayOutput::Propose(command));
                    }
                }
                Err(cause) => {
                    if self.logged_cause.replace(cause) != Some(cause) {
                        tracing::error!(%peer, sequence, cause, "a stopped channel's holds stay open");
                    }
                }
            }
        } else if now.monotonic_ms() >= self.next_query_ms {
            self.next_query_ms = now.monotonic_ms() + QUERY_INTERVAL_MS;
            if let Some(oldest) = read_open_holds(view, peer, 1, store)?.pop() {
                outputs.send(peer, Lane::Control, &Message::DecisionQuery(oldest));
            }
        }
        Ok(())
    }
}

fn has_alarm(view: &RegionView, region: RegionId) -> bool {
    view.peers[region.index()].alarm.is_some()
}

/// Returns whether this region may end its holds for `peer` by a final head.
///
/// The heads of a region that miscalculates prove nothing. A region that still takes part in
/// checkpoints waits until all others have stopped `peer`: it then has their last heads of `peer`,
/// and they accept its own, which will resolve more holds than those heads decided.
fn can_close(view: &RegionView, peer: RegionId) -> bool {
    let region = view.membership.region;
    let kinds =
        [region, peer].map(|it| view.peers[it.index()].alarm.as_ref().map(|alarm| alarm.kind));
    match kinds {
        [None, None] | [Some(AlarmKind::InvalidHead), _] | [_, Some(AlarmKind::InvalidHead)] => {
            false
        }
        [Some(_), _] => true,
        [None, Some(_)] => have_others_stopped(view, &view.foreign_heads, peer),
    }
}

/// Returns whether `cut` shows that every other region without an alarm has stopped `peer`.
fn have_others_stopped(view: &RegionView, cut: &Cut, peer: RegionId) -> bool {
    (0..view.peers.len() as u8).map(RegionId).all(|other| {
        other == view.membership.region
            || has_alarm(view, other)
            || cut.get_channel(other, peer).is_some_and(|side| side.is_stopped)
    })
}

/// Returns the endings that `answer` proves, or the cause why the first of the open `holds` has none.
fn derive_outcomes(
    genesis: &Genesis,
    view: &RegionView,
    peer: RegionId,
    answer: &FinalDecisions,
    holds: &[Transfer],
    checkpointed_count: Option<u64>,
) -> Result<Vec<OutcomeParcel>, &'static str> {
    let (region, first_sequence) =
        (view.membership.region, view.peers[peer.index()].resolved_count);
    let final_count =
        answer.verify(genesis, region, peer).ok_or("the final head does not verify")?;
    if first_sequence < final_count {
        let events = answer.decisions.as_ref().map_or(&[][..], |proof| &proof.events);
        let parcel = match_decisions(first_sequence, holds, events);
        let cause = "the destination shows no decision on this transfer under this sequence number";
        return (parcel.count > 0).then(|| vec![parcel]).ok_or(cause);
    }
    if first_sequence < count_recorded_decisions(view, peer) {
        return Err("a recorded head of the destination decided this hold in a lost block");
    }
    // The endings so far may then be of other transfers than the final head's decisions.
    if has_alarm(view, region) && answer.certified.head.channels[peer.index()].is_stopped {
        return Err("both regions have lost history");
    }
    if first_sequence < checkpointed_count.ok_or("not all checkpoints have been searched yet")? {
        return Err("a checkpoint shows that the destination decided this hold in a lost block");
    }
    let end = view.channels[peer.index()].closed_count.min(first_sequence + MAX_REFUND_COUNT);
    let create_parcel = |start| {
        OutcomeParcel::refuse_undecided(start, (end - start).min(MAX_PARCEL_SIZE as u64) as u32)
    };
    Ok((first_sequence..end).step_by(MAX_PARCEL_SIZE).map(create_parcel).collect())
}

/// Returns the outcomes of the longest prefix of `holds` that `events` decide in the same order.
fn match_decisions(first_sequence: u64, holds: &[Transfer], events: &[Event]) -> OutcomeParcel {
    let mut parcel = OutcomeParcel { first_sequence, ..OutcomeParcel::default() };
    for (hold, event) in holds.iter().zip(events) {
        let Event::Decision { sequence, transfer, refusal } = event else { break };
        if *sequence != parcel.get_end() || **transfer != *hold {
            break;
        }
        parcel.refusals.extend(refusal.map(|reason| Refusal { offset: parcel.count, reason }));
        parcel.count += 1;
    }
    parcel
}

/// Returns the most holds that a head of `peer` in `view` has decided. They can be of several forks.
fn count_recorded_decisions(view: &RegionView, peer: RegionId) -> u64 {
    let proposals = view.global.uncommitted.iter().filter_map(|entry| entry.proposal.as_ref());
    let cuts =
        view.global.latest_checkpoint.iter().map(|it| &it.cut).chain(proposals.map(|it| &it.cut));
    let anchor = view.peers[peer.index()].anchor.as_ref().map(|it| &it.head);
    let heads =
        cuts.chain([&view.foreign_heads]).filter_map(|cut| cut.get_head(peer)).chain(anchor);
    let sides = heads.filter_map(|head| head.channels.get(view.membership.region.index()));
    sides.map(|side| side.decided_count).max().unwrap_or(0)
}

/// Returns up to `max_count` of the oldest open holds for `peer` that are in closed parcels.
fn read_open_holds(
    view: &RegionView,
    peer: RegionId,
    max_count: usize,
    store: &impl GatewayStore,
) -> io::Result<Vec<Transfer>> {
    let (channel, first_sequence) =
        (&view.channels[peer.index()], view.peers[peer.index()].resolved_count);
    let count = max_count.min((channel.closed_count - first_sequence) as usize);
    let (mut holds, mut index) = (Vec::new(), channel.resolving_index);
    while holds.len() < count {
        let parcel = HoldParcel::decode(&store.read_parcel(peer, Stream::Holds, index)?)?;
        let resolved_count = first_sequence.saturating_sub(parcel.first_sequence) as usize;
        holds.extend(parcel.transfers.into_iter().skip(resolved_count).take(count - holds.len()));
        index += 1;
    }
    Ok(holds)
}
