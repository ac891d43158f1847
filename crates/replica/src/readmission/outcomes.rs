//! What the surviving evidence proves about the incoming holds whose outcome no peer has applied.

use std::collections::BTreeMap;
use std::io;

use zledger_types::service::{ReturnCursor, Status, TransferRecord};
use zledger_types::{
    Event, Head, NumberedHold, Position, Reason, Receipt, RegionId, Transfer, TransferId,
};

use super::{EvidenceCollector, require};

/// The ids of returns, by the id of their original. Only a credited transfer has a return.
#[derive(Default)]
struct ReturnIds(BTreeMap<TransferId, Vec<TransferId>>);

impl ReturnIds {
    fn collect<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> Self {
        let mut ids = Self::default();
        for transfer in transfers {
            if let Some(details) = transfer.get_return() {
                ids.0.entry(details.original_id).or_default().push(transfer.id);
            }
        }
        ids
    }

    /// Two banks can use one transfer id, and the derived id of a return distinguishes them.
    fn has_return_of(&self, original: &Transfer) -> bool {
        self.0.get(&original.id).is_some_and(|ids| {
            let record = TransferRecord {
                transfer: original.clone(),
                status: Status::Settled,
                position: Position { height: 0, index: 0 },
                time_ms: 0,
            };
            let cursor = ReturnCursor::new(record).expect("the record is settled");
            cursor.list_next_ids().any(|id| ids.contains(&id))
        })
    }
}

/// The holds of one source that the peers' chains prove to be credited.
pub(super) struct ProvenCredits<'a> {
    evidence: &'a EvidenceCollector,
    /// A certified head shows that each hold below this is credited, unless it was cancelled.
    certified_end: u64,
    returns: ReturnIds,
}

impl<'a> ProvenCredits<'a> {
    /// `evidence` is that of the source. Any of `peers` can have the lost region's highest head.
    pub fn new(evidence: &'a EvidenceCollector, peers: &[EvidenceCollector]) -> Self {
        let heads = peers.iter().filter_map(EvidenceCollector::find_lost_head);
        let ends = heads.filter_map(|head| find_certified_end(evidence, &head.head));
        let received =
            evidence.received_holds.iter().flat_map(|channel_batch| &channel_batch.transfers);
        let returns = ReturnIds::collect(received);
        Self { evidence, certified_end: ends.max().unwrap_or(0), returns }
    }

    /// Returns whether the outcome of `hold` needs no receipt and no verdict.
    pub fn has_outcome(&self, hold: &NumberedHold) -> bool {
        self.find_outcome(hold).is_some()
    }

    /// Returns the refusal of `hold`, if the chains imply its outcome. The source's own ending comes
    /// first, because its bank has acted on it.
    pub fn find_outcome(&self, hold: &NumberedHold) -> Option<Option<Reason>> {
        self.evidence.find_final_outcome(hold.sequence).or_else(|| {
            (hold.sequence < self.certified_end || self.returns.has_return_of(&hold.transfer))
                .then(|| self.evidence.find_cancellation(hold.sequence))
        })
    }

    pub fn list_indeterminate_holds(self) -> impl Iterator<Item = &'a NumberedHold> {
        let holds = self.evidence.list_sent_holds(self.evidence.get_unapplied_sequences());
        holds.map(|(hold, _)| hold).filter(move |hold| !self.has_outcome(hold))
    }
}

/// Returns the number of the source's holds that `head` has decided, if its tallies show that it
/// credited each one without an applied outcome or a cancellation.
fn find_certified_end(evidence: &EvidenceCollector, head: &Head) -> Option<u64> {
    let (side, sequences) =
        (head.channels.get(evidence.peer.index())?, evidence.get_unapplied_sequences());
    // The head's tallies can include holds that the source has lost since.
    let source_epoch = head.find_epoch_start(evidence.peer).map_or(0, |start| start.epoch);
    (source_epoch == evidence.get_head().get_epoch()).then_some(())?;
    (sequences.start < side.decided_count && side.decided_count <= sequences.end).then_some(())?;
    let mut expected = evidence.sum_known_credits()?;
    for (hold, _) in evidence.list_sent_holds(sequences.start..side.decided_count) {
        if evidence.find_cancellation(hold.sequence).is_none() {
            expected.entry(hold.transfer.currency).or_default().record(hold.transfer.amount);
        }
    }
    let get_actual =
        |currency| side.flows.get(currency).map(|flow| flow.credited).unwrap_or_default();
    let has_tallies = expected.iter().all(|(currency, tally)| get_actual(currency) == *tally);
    has_tallies.then_some(side.decided_count)
}

/// Returns whether a source's `ending` of a hold agrees with its destination's `decision`. A verdict
/// or a final head refunds as [`Reason::ChannelStopped`], whatever the destination's reason was.
pub(super) fn is_same_ending(ending: Option<Reason>, decision: Option<Reason>) -> bool {
    ending == decision || (ending == Some(Reason::ChannelStopped) && decision.is_some())
}

/// The outcomes that verified receipts of lost blocks state or imply.
pub(super) struct ReceiptOutcomes<'a> {
    /// By source and sequence number.
    decisions: BTreeMap<(RegionId, u64), (&'a Transfer, Option<Reason>)>,
    returns: ReturnIds,
}

impl<'a> ReceiptOutcomes<'a> {
    pub fn new(receipts: &'a [Receipt]) -> io::Result<Self> {
        let events = || receipts.iter().flat_map(|receipt| &receipt.events);
        let mut decisions = BTreeMap::new();
        for event in events() {
            if let Event::Decision { sequence, transfer, refusal, .. } = event {
                let (key, outcome) =
                    ((transfer.debit_account.region(), *sequence), (&**transfer, *refusal));
                require(*decisions.entry(key).or_insert(outcome) == outcome, || {
                    format!("two receipts contradict each other about transfer {}", transfer.id)
                })?;
            }
        }
        // The return in a `Decision` is of a credit in another region.
        let sent = events().filter(|event| !matches!(event, Event::Decision { .. }));
        Ok(Self { decisions, returns: ReturnIds::collect(sent.filter_map(Event::get_transfer)) })
    }

    /// Returns the refusal of `hold`, or `None` if it is unknown. It fails unless the receipts agree
    /// with each other, and with the refusal that the chains have, which is `known`.
    pub fn find_outcome(
        &self,
        NumberedHold { sequence, transfer }: &NumberedHold,
        known: Option<Option<Reason>>,
    ) -> io::Result<Option<Option<Reason>>> {
        let decision = self.decisions.get(&(transfer.debit_account.region(), *sequence));
        let implied = self.returns.has_return_of(transfer).then_some(None);
        let mut outcomes =
            [known, decision.map(|decision| decision.1), implied].into_iter().flatten();
        let outcome = outcomes.next();
        let is_consistent = outcomes
            .all(|other| outcome.is_some_and(|it| is_same_ending(it, other)))
            && decision.is_none_or(|decision| decision.0 == transfer);
        require(is_consistent, || {
            let id = transfer.id;
            format!("a receipt contradicts other evidence about transfer {id}, as after a fork")
        })?;
        Ok(outcome)
    }
}
