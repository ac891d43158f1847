//! Ends the holds of a channel that an alarm has stopped.
//!
//! The source asks about its next holds by key, because a rolled-back source reuses sequence
//! numbers. The destination answers with a *final* head, after which its chain decides no hold. It
//! names the transfers that the chain has not decided, and proves its decisions on the next ones.
//!
//! A destination can have several chains, and only the surviving one may answer. Its operator
//! selects that after an alarm about the region itself. Otherwise a checkpoint does.
//!
//! Stopped regions record no heads of each other. So a destination that has refused transfers asks
//! the source whether it has refunded them. `tests/models/closure.rs` checks the rules for holds.
//!
//! A hold that no answer decides ends by an operator's verdict, or after a readmission.

mod checkpoints;
mod endings;
mod response;
mod verdicts;

use std::io;
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    AlarmKind, CertifiedHead, Command, Control, Cut, Genesis, Head, HoldBatch,
    MAX_CHANNEL_BATCH_SIZE, Now, PriorityClass, ProtocolVersion, RegionId, RequestKey, Signer,
    Stream, Transfer,
};

use self::checkpoints::CheckpointSearch;
use self::endings::{Evidence, Verdict, pack_endings};
use self::response::Claim;
pub(crate) use self::response::{ClosureAnswer, ClosureQuery};
use self::verdicts::VerdictProgress;
use crate::message::Message;
use crate::output::Outputs;
use crate::{GatewayOutput, GatewayStore};

/// The interval between queries that change nothing.
const QUERY_INTERVAL_MS: u64 = 2000;
/// The largest number of keys in one query, each of which costs the destination a lookup.
const MAX_KEY_COUNT: usize = 8 * MAX_CHANNEL_BATCH_SIZE;
/// A query has this many keys for each undecided transfer in the previous answer.
const KEY_COUNT_FACTOR: usize = 16;

pub(crate) struct ChannelClosure {
    genesis: Arc<Genesis>,
    /// A height at which protocol version 3 is active. A lower head may not be final.
    activated_height: Option<u64>,
    /// See [`GatewayConfig::restore_height`](crate::GatewayConfig::restore_height).
    restore_height: u64,
    /// Indexed by region.
    exchanges: Vec<Exchange>,
}

/// The messages in it are the peer's last of their kind, until the next poll.
#[derive(Default)]
struct Exchange {
    queried_keys: Option<Vec<RequestKey>>,
    has_refund_query: bool,
    decision_answer: Option<Box<ClosureAnswer>>,
    refund_answer: Option<Box<ClosureAnswer>>,
    next_query_ms: u64,
    next_refund_query_ms: u64,
    next_key_count: usize,
    /// The sequence number after the last hold whose ending was proposed.
    proposed_count: u64,
    /// The same for the last hold with a verdict. The log records a skipped hold only with a later
    /// ending, so the next leader judges the others again.
    judged_count: u64,
    /// The last cause that was logged for a hold that stays open.
    logged_cause: Option<&'static str>,
    search: CheckpointSearch,
    verdict: VerdictProgress,
}

/// The inputs of one poll, for the channels with `peer`.
struct Context<'a, S> {
    now: Now,
    genesis: &'a Genesis,
    view: &'a RegionView,
    store: &'a S,
    signer: &'a Signer,
    peer: RegionId,
}

impl ChannelClosure {
    pub fn new(genesis: Arc<Genesis>, restore_height: u64) -> Self {
        let exchanges = genesis.region_ids().map(|_| Exchange::default()).collect();
        Self { genesis, activated_height: None, restore_height, exchanges }
    }

    /// Forgets the closure of the channels with `peer`, whose readmission was approved.
    pub fn reset_exchange(&mut self, peer: RegionId) {
        self.exchanges[peer.index()] = Exchange::default();
    }

    pub fn handle_query(&mut self, from: RegionId, query: ClosureQuery) {
        let exchange = &mut self.exchanges[from.index()];
        match query {
            ClosureQuery::Decisions(keys) => exchange.queried_keys = Some(keys),
            ClosureQuery::Refunds => exchange.has_refund_query = true,
        }
    }

    pub fn handle_response(&mut self, from: RegionId, response: Box<ClosureAnswer>) {
        let exchange = &mut self.exchanges[from.index()];
        match response.claim {
            Claim::Undecided(_) => exchange.decision_answer = Some(response),
            Claim::Closed => exchange.refund_answer = Some(response),
        }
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
        let own_head = cut.0[signer.region.index()].as_ref();
        let own_head = own_head.filter(|it| it.head.height() >= activated_height);
        for (peer, exchange) in self.genesis.region_ids().zip(&mut self.exchanges) {
            let context = Context { now, genesis: &self.genesis, view, store, signer, peer };
            let final_head = own_head
                .filter(|it| it.head.find_final_count(peer).is_some())
                .filter(|it| has_current_epochs(view, &it.head, peer));
            if let Some((keys, certified)) = exchange.queried_keys.take().zip(final_head)
                && is_selected(view, peer, self.restore_height)
            {
                let result = context.send_decisions(keys, certified, outputs);
                ignore_error(result, io::ErrorKind::WouldBlock)?;
            }
            // Only a deposed leader finds a hold that it has not resolved discarded.
            ignore_error(exchange.poll_holds(&context, outputs), io::ErrorKind::NotFound)?;
            exchange.poll_verdict(&context, outputs);
            exchange.answer_refund_query(&context, final_head, outputs);
            exchange.poll_refusals(&context, outputs);
        }
        Ok(())
    }
}

impl<S: GatewayStore> Context<'_, S> {
    fn send_decisions(
        &self,
        keys: Vec<RequestKey>,
        certified: &Arc<CertifiedHead>,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let (mut undecided, mut decisions) = (Vec::new(), None);
        let height = certified.head.height();
        for (index, &key) in keys.iter().enumerate().take(MAX_KEY_COUNT) {
            decisions = self.store.prove_decisions(self.peer, key, &keys[index + 1..], height)?;
            if decisions.is_some() {
                break;
            }
            undecided.push(key);
        }
        let claim = (self.peer, Claim::Undecided(undecided));
        let signer = (self.signer, &self.view.membership.history);
        self.send_response(ClosureAnswer::new(certified, claim, decisions, signer), outputs);
        Ok(())
    }

    /// A stopped peer's leader can have a key that only a fork of its member sets lists. It then has
    /// the session of a removed replica, which carries only the control priority class.
    fn send_response(&self, response: ClosureAnswer, outputs: &mut Outputs) {
        let priority_class = if has_alarm(self.view, self.peer) {
            PriorityClass::Control
        } else {
            PriorityClass::Bulk
        };
        outputs.send(self.peer, priority_class, &Message::ClosureAnswer(response.into()));
    }

    /// Returns the number of this region's holds that the peer has decided, if `response` is valid.
    fn verify_response(&self, response: &ClosureAnswer) -> Option<u64> {
        has_current_epochs(self.view, &response.certified.head, self.peer).then_some(())?;
        response.verify(self.genesis, self.peer, self.view.membership.region)
    }

    /// Returns up to `max_count` holds in closed parcels, from `first_sequence` on.
    fn read_holds(&self, first_sequence: u64, max_count: usize) -> io::Result<Vec<Transfer>> {
        let channel = &self.view.channels[self.peer.index()];
        HoldBatch::read_holds(
            first_sequence..channel.closed_count.min(first_sequence + max_count as u64),
            channel.resolving_index..channel.closed_parcel_count,
            |index| self.store.read_channel_batch_blocking(self.peer, Stream::Holds, index),
        )
    }

    /// Returns the sequence number after the last hold whose ending is committed.
    fn get_cursor(&self) -> u64 {
        let index = self.peer.index();
        self.view.channels[index].closure.get_cursor(self.view.peers[index].resolved_count)
    }
}

impl Exchange {
    fn poll_holds(
        &mut self,
        context: &Context<impl GatewayStore>,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let &Context { now, view, store, peer, .. } = context;
        let (response, cursor) = (self.decision_answer.take(), context.get_cursor());
        if !can_close(view, peer) || cursor < self.proposed_count {
            return Ok(());
        }
        (self.proposed_count, self.judged_count) = (cursor, self.judged_count.max(cursor));
        if self.judged_count == view.channels[peer.index()].closed_count {
            return Ok(());
        }
        let checkpointed_count = self.search.poll_decided_count(view, peer, store)?;
        if let Some(response) = response {
            self.apply_answer(context, &response, checkpointed_count, outputs)?;
        } else if now.monotonic_ms() >= self.next_query_ms {
            self.next_query_ms = now.monotonic_ms() + QUERY_INTERVAL_MS;
            let key_count = std::mem::take(&mut self.next_key_count)
                .clamp(MAX_CHANNEL_BATCH_SIZE, MAX_KEY_COUNT);
            let holds = context.read_holds(self.judged_count, key_count)?;
            let query = ClosureQuery::Decisions(holds.iter().map(Transfer::get_key).collect());
            // A session with a replica that only a fork of the member sets lists has no other priority class.
            outputs.send(peer, PriorityClass::Control, &Message::ClosureQuery(query));
        }
        Ok(())
    }

    fn apply_answer(
        &mut self,
        context: &Context<impl GatewayStore>,
        response: &ClosureAnswer,
        checkpointed_count: Option<u64>,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let (&Context { view, peer, .. }, first_sequence) = (context, self.judged_count);
        let final_count = context.verify_response(response);
        let (Some(final_count), Claim::Undecided(undecided)) = (final_count, &response.claim)
        else {
            self.log_cause(peer, first_sequence, "the final head does not verify");
            return Ok(());
        };
        self.verdict.record_answer(context.now.monotonic_ms());
        let (head, events) = (
            &response.certified.head,
            response.decisions.as_ref().map_or(&[][..], |it| &it.events),
        );
        let hold_count =
            (undecided.len() + events.len()).min(MAX_KEY_COUNT + MAX_CHANNEL_BATCH_SIZE);
        let verdicts = Evidence { view, head, final_count, undecided, events, checkpointed_count }
            .evaluate_holds(first_sequence, &context.read_holds(first_sequence, hold_count)?);
        for (sequence, verdict) in (first_sequence..).zip(&verdicts) {
            if let Verdict::Skip(cause) = verdict {
                self.log_cause(peer, sequence, cause);
            }
        }
        for channel_batch in pack_endings(first_sequence, &verdicts, final_count) {
            let skipped_count = channel_batch.first_sequence - self.proposed_count;
            self.proposed_count = channel_batch.get_end();
            let head = response.certified.clone();
            let command = Command::DeliverFinalOutcomes(head, channel_batch, skipped_count);
            outputs.push(GatewayOutput::Propose(command));
        }
        if !verdicts.is_empty() {
            self.judged_count += verdicts.len() as u64;
            (self.next_query_ms, self.next_key_count) = (0, KEY_COUNT_FACTOR * undecided.len());
        }
        Ok(())
    }

    fn log_cause(&mut self, peer: RegionId, sequence: u64, cause: &'static str) {
        if self.logged_cause.replace(cause) != Some(cause) {
            tracing::error!(%peer, sequence, cause, "a stopped channel's hold stays open");
        }
    }

    /// Answers once every hold has a verdict, and `final_head` has all endings.
    fn answer_refund_query(
        &mut self,
        context: &Context<impl GatewayStore>,
        final_head: Option<&Arc<CertifiedHead>>,
        outputs: &mut Outputs,
    ) {
        let &Context { view, signer, peer, .. } = context;
        let counts = &view.peers[peer.index()];
        if std::mem::take(&mut self.has_refund_query)
            && let Some(certified) = final_head
            && can_close(view, peer)
            && (self.judged_count, self.proposed_count) == (counts.sent_count, context.get_cursor())
            && certified.head.channels[peer.index()].count_endings() == counts.resolved_count
        {
            let signer = (signer, &view.membership.history);
            let response = ClosureAnswer::new(certified, (peer, Claim::Closed), None, signer);
            context.send_response(response, outputs);
        }
    }

    /// Asks whether the peer has refunded what this region refused, until that is recorded.
    fn poll_refusals(&mut self, context: &Context<impl GatewayStore>, outputs: &mut Outputs) {
        let &Context { now, view, peer, .. } = context;
        let (response, channel) = (self.refund_answer.take(), &view.channels[peer.index()]);
        if !is_closable(view, peer)
            || channel.closure.has_peer_closed
            || channel.flows.values().all(|flows| flows.refused.count == 0)
        {
            return;
        }
        if let Some(response) = response.filter(|it| context.verify_response(it).is_some()) {
            outputs.propose_control(Control::RecordFinalHead(response.certified));
        } else if now.monotonic_ms() >= self.next_refund_query_ms {
            self.next_refund_query_ms = now.monotonic_ms() + QUERY_INTERVAL_MS;
            outputs.send(
                peer,
                PriorityClass::Control,
                &Message::ClosureQuery(ClosureQuery::Refunds),
            );
        }
    }
}

fn ignore_error(result: io::Result<()>, kind: io::ErrorKind) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

/// A head is final only until the next readmission of this region or of `peer`.
pub(crate) fn has_current_epochs(view: &RegionView, head: &Head, peer: RegionId) -> bool {
    [view.membership.region, peer].into_iter().all(|region| {
        let epoch = head.find_epoch_start(region).map_or(0, |start| start.epoch);
        epoch >= view.administration.readmissions.get_epoch(region)
    })
}

fn has_alarm(view: &RegionView, region: RegionId) -> bool {
    view.peers[region.index()].alarm.is_some()
}

/// Returns whether this chain is the one that survives, for the holds of `source`.
///
/// A stopped source raises no alarm, so another region must have accepted the chain with its stop.
/// Once too few regions are left for a checkpoint, only a known restore prevents an answer.
fn is_selected(view: &RegionView, source: RegionId, restore_height: u64) -> bool {
    let region = view.membership.region;
    if has_alarm(view, region) {
        return view.administration.has_resumed_local_writes;
    }
    let head = view.get_checkpointed_head();
    let is_final = |head: &Head| {
        head.find_final_count(source).is_some() && has_current_epochs(view, head, source)
    };
    let has_majority =
        2 * view.peers.iter().filter(|it| it.alarm.is_none()).count() > view.peers.len();
    head.map_or(0, |head| head.height()) >= restore_height
        && (!has_majority || head.is_some_and(is_final))
}

/// Returns whether an alarm has stopped the channels with `peer`, and none is an `invalid_head`.
/// The heads of a region that miscalculates prove nothing.
fn is_closable(view: &RegionView, peer: RegionId) -> bool {
    let kinds = [view.membership.region, peer]
        .map(|it| view.peers[it.index()].alarm.as_ref().map(|alarm| alarm.kind));
    kinds != [None, None] && !kinds.contains(&Some(AlarmKind::InvalidHead))
}

/// Returns whether this region may end its holds for `peer` by a final head.
///
/// A region that still takes part in checkpoints waits until all others have stopped `peer`: it
/// then has their last heads of `peer`, and they accept its own, which will resolve more holds than
/// those heads decided.
fn can_close(view: &RegionView, peer: RegionId) -> bool {
    is_closable(view, peer)
        && (has_alarm(view, view.membership.region)
            || have_others_stopped(view, &view.foreign_heads, peer))
}

/// Returns whether `cut` shows that every other region without an alarm has stopped `peer`.
fn have_others_stopped(view: &RegionView, cut: &Cut, peer: RegionId) -> bool {
    (0..view.peers.len() as u8).map(RegionId).all(|other| {
        other == view.membership.region
            || has_alarm(view, other)
            || cut.get_channel(other, peer).is_some_and(|side| side.is_stopped)
                && cut.get_head(other).is_some_and(|head| has_current_epochs(view, head, peer))
    })
}
