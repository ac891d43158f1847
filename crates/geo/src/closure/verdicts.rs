//! Applies an operator's recorded verdict to the holds that the destination's answers leave open.

use zledger_types::{AlarmKind, Command, MAX_CHANNEL_BATCH_SIZE};

use super::{Context, Exchange, QUERY_INTERVAL_MS, has_alarm, have_others_stopped, is_closable};
use crate::output::Outputs;
use crate::{GatewayOutput, GatewayStore};

/// After this long without a valid answer, the verdict also covers the holds that none has judged.
const ANSWER_TIMEOUT_MS: u64 = 5 * QUERY_INTERVAL_MS;

#[derive(Default)]
pub(super) struct VerdictProgress {
    /// The time of the last valid answer, or else of the first poll with a verdict.
    answer_time_ms: Option<u64>,
    has_answer: bool,
    /// The sequence number after the last hold to which the verdict was proposed to apply.
    proposed_end: u64,
}

impl VerdictProgress {
    pub fn record_answer(&mut self, time_ms: u64) {
        (self.answer_time_ms, self.has_answer) = (Some(time_ms), true);
    }
}

impl Exchange {
    pub(super) fn poll_verdict(
        &mut self,
        context: &Context<impl GatewayStore>,
        outputs: &mut Outputs,
    ) {
        let &Context { now, view, peer, .. } = context;
        let (region, channel) = (view.membership.region, &view.channels[peer.index()]);
        let Some(record) = view.administration.readmissions.find_verdict(region, peer) else {
            return;
        };
        let prefix = channel.closure.get_resolved_prefix(view.peers[peer.index()].resolved_count);
        let is_pending =
            prefix < self.verdict.proposed_end || context.get_cursor() < self.proposed_count;
        if is_pending || !self.can_apply_verdict(context) {
            return;
        }
        let answer_time_ms = *self.verdict.answer_time_ms.get_or_insert(now.monotonic_ms());
        let expects_answer =
            is_closable(view, peer) && now.monotonic_ms() < answer_time_ms + ANSWER_TIMEOUT_MS;
        let end_sequence = match expects_answer {
            true => self.judged_count.max(context.get_cursor()),
            false => channel.closed_count,
        };
        let end_sequence =
            end_sequence.min(record.end_sequence).min(prefix + MAX_CHANNEL_BATCH_SIZE as u64);
        if prefix < end_sequence {
            self.verdict.proposed_end = end_sequence;
            self.proposed_count = self.proposed_count.max(end_sequence);
            outputs.push(GatewayOutput::Propose(Command::ApplyVerdict(peer, end_sequence)));
        }
    }

    /// The other regions accept a head with the verdict's endings only once they have stopped the
    /// peer. A region with an alarm about itself needs a sign that another one has an alarm too,
    /// because its readmission would otherwise deliver the holds that the verdict refunds.
    fn can_apply_verdict(&self, context: &Context<impl GatewayStore>) -> bool {
        let &Context { view, peer, .. } = context;
        match &view.peers[view.membership.region.index()].alarm {
            Some(alarm) => {
                self.verdict.has_answer
                    || has_alarm(view, peer)
                    || !alarm.evidence.is_empty()
                    || alarm.kind == AlarmKind::Lost
            }
            None => has_alarm(view, peer) && have_others_stopped(view, &view.foreign_heads, peer),
        }
    }
}
