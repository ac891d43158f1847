//! The rules by which the destination's answer ends a hold, or leaves it open.

use zledger_types::view::RegionView;
use zledger_types::{
    Event, Head, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, Reason, Refusal, RequestKey, Transfer,
};

use super::has_alarm;

#[derive(Clone, Copy)]
pub(super) enum Verdict {
    /// A release, or a refund for the reason.
    End(Option<Reason>),
    /// No evidence can decide the hold, for this cause.
    Skip(&'static str),
}

/// A verified answer, and what the source knows besides.
pub(super) struct Evidence<'a> {
    pub view: &'a RegionView,
    pub head: &'a Head,
    pub final_count: u64,
    pub undecided: &'a [RequestKey],
    pub events: &'a [Event<'static>],
    /// The result of the [search](super::checkpoints), once it is complete.
    pub checkpointed_count: Option<u64>,
}

impl Evidence<'_> {
    /// Returns the verdicts on the longest prefix of `holds` that has any.
    pub fn evaluate_holds(&self, first_sequence: u64, holds: &[Transfer]) -> Vec<Verdict> {
        let (mut undecided, mut events) = (self.undecided.iter().peekable(), self.events.iter());
        let evaluate_hold =
            |(sequence, hold): (u64, &Transfer)| match undecided.next_if_eq(&&hold.get_key()) {
                Some(_) => self.evaluate_undecided(sequence),
                None => self.evaluate_decided(sequence, hold, events.next()?),
            };
        (first_sequence..).zip(holds).map_while(evaluate_hold).collect()
    }

    /// Returns `None` unless `event` is the decision on the key of `hold`.
    fn evaluate_decided(&self, sequence: u64, hold: &Transfer, event: &Event) -> Option<Verdict> {
        let Event::Decision { sequence: decided_sequence, transfer, refusal, .. } = event else {
            return None;
        };
        let identify = |it: &Transfer| (it.debit_account.region(), it.get_key());
        (identify(transfer) == identify(hold)).then(|| {
            let masks = &self.view.channels[self.head.region.index()].cancellations.masks;
            if **transfer != *hold {
                Verdict::Skip("the destination decided another transfer with this id")
            } else if *decided_sequence != sequence && !self.is_source_stopped() {
                Verdict::Skip("both regions have lost history")
            } else if refusal.is_none() && masks.find_reason(sequence).is_some() {
                Verdict::Skip(
                    "the destination credited this cancelled hold, which a lost block sent",
                )
            } else {
                Verdict::End(*refusal)
            }
        })
    }

    /// Judges a hold on which the surviving chain has no decision, and a lost one may have.
    fn evaluate_undecided(&self, sequence: u64) -> Option<Verdict> {
        let peer = self.head.region;
        // A stopped source misses later checkpoints. Any other has not reused a number.
        let is_double_loss = match self.is_source_stopped() {
            true => has_alarm(self.view, peer) || self.head.channels[peer.index()].is_stopped,
            false => sequence < self.final_count,
        };
        Some(if is_double_loss {
            Verdict::Skip("both regions have lost history")
        } else if sequence.max(self.final_count) < self.count_recorded_decisions() {
            Verdict::Skip("a recorded head of the destination decided this hold in a lost block")
        } else if sequence < self.checkpointed_count? {
            Verdict::Skip("a checkpoint shows that the destination decided it in a lost block")
        } else {
            Verdict::End(Some(Reason::ChannelStopped))
        })
    }

    fn is_source_stopped(&self) -> bool {
        has_alarm(self.view, self.view.membership.region)
    }

    /// Returns the most holds that a recorded head has decided. The heads can be of several forks.
    fn count_recorded_decisions(&self) -> u64 {
        let (view, peer) = (self.view, self.head.region);
        let recorded_head = view.peers[peer.index()].recorded_head.as_ref().map(|it| &it.head);
        let heads = view.foreign_heads.get_head(peer).into_iter().chain(recorded_head);
        let sides = heads.filter_map(|head| head.channels.get(view.membership.region.index()));
        sides.map(|side| side.decided_count).max().unwrap_or(0)
    }
}

/// Packs the endings among `verdicts`. No parcel has holds on both sides of `final_count`.
pub(super) fn pack_endings(
    first_sequence: u64,
    verdicts: &[Verdict],
    final_count: u64,
) -> Vec<OutcomeBatch> {
    let mut channel_batches: Vec<OutcomeBatch> = Vec::new();
    for (sequence, &verdict) in (first_sequence..).zip(verdicts) {
        let Verdict::End(reason) = verdict else { continue };
        let can_extend = |channel_batch: &&mut OutcomeBatch| {
            channel_batch.get_end() == sequence
                && sequence != final_count
                && (channel_batch.count as usize) < MAX_CHANNEL_BATCH_SIZE
        };
        let channel_batch = match channel_batches.last_mut().filter(can_extend) {
            Some(channel_batch) => channel_batch,
            None => channel_batches
                .push_mut(OutcomeBatch { first_sequence: sequence, ..Default::default() }),
        };
        channel_batch
            .refusals
            .extend(reason.map(|reason| Refusal { offset: channel_batch.count, reason }));
        channel_batch.count += 1;
    }
    channel_batches
}
