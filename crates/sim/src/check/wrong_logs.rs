//! The model's judgement of a rebuild that is planned from any log, and never runs.

use zledger_consensus::Entry;
use zledger_state::MemoryOutbox;
use zledger_types::encoding::Format;
use zledger_types::{HoldBatch, OutcomeBatch, Reason, RegionId, Stream, Transfer};

use super::{Checker, Verdict, require};

/// What `peer` has applied of a lost region's two streams, by sequence number.
pub(crate) struct AppliedTraffic {
    peer: RegionId,
    holds: Vec<Transfer>,
    refusals: Vec<Option<Reason>>,
}

impl Checker {
    pub fn get_entries(&self, region: RegionId) -> &[Entry] {
        &self.chains[region.index()].entries
    }

    pub fn copy_applied_traffic(&self, region: RegionId, peer: RegionId) -> AppliedTraffic {
        let [outgoing, incoming] = [(region, peer), (peer, region)]
            .map(|(from, to)| self.channels[from.index()][to.index()].holds.iter());
        let decided = outgoing.take_while(|hold| hold.decision.is_some());
        let streamed =
            incoming.take_while(|hold| hold.resolution.is_some() && hold.final_outcome.is_none());
        AppliedTraffic {
            peer,
            holds: decided.map(|hold| hold.transfer.clone()).collect(),
            refusals: streamed.map(|hold| hold.refusal).collect(),
        }
    }
}

impl AppliedTraffic {
    /// Fails unless the streams in `outbox` start with this traffic.
    pub fn check_outbox(&self, outbox: &MemoryOutbox) -> Verdict {
        let peer = self.peer;
        let holds = outbox.get_channel_batches(peer, Stream::Holds).iter();
        let mut holds = holds.flat_map(|it| HoldBatch::decode(it).expect("it is valid").transfers);
        for (sequence, expected) in self.holds.iter().enumerate() {
            let actual = holds.next();
            require!(
                actual.as_ref() == Some(expected),
                ExactlyOnce,
                "a plan has {actual:?} as hold {sequence} for region {peer}; expected {expected:?}"
            );
        }
        let outcomes = outbox.get_channel_batches(peer, Stream::Outcomes).iter();
        let mut refusals = outcomes.flat_map(|bytes| {
            let outcomes = OutcomeBatch::decode(bytes).expect("it is valid");
            outcomes.get_sequences().map(move |sequence| outcomes.find_refusal(sequence))
        });
        for (sequence, &expected) in self.refusals.iter().enumerate() {
            let actual = refusals.next();
            require!(
                actual == Some(expected),
                ExactlyOnce,
                "a plan has the refusal {actual:?} for hold {sequence} of region {peer}; expected \
                 {expected:?}"
            );
        }
        Ok(())
    }
}
