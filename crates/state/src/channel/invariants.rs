//! The relations between a channel's cursors, channel batches and flows, which hold after every
//! block.

use zledger_types::Flows;
use zledger_types::view::PeerView;

use super::Channel;

impl Channel {
    /// Returns the first relation that does not hold. The cost follows the number of currencies.
    pub fn find_violated_invariant(&self) -> Option<&'static str> {
        let PeerView { sent_count, resolved_count, refunded_count, decided_count, .. } = self.view;
        let sum_counts = |get_count: fn(&Flows) -> u64| -> u128 {
            self.flows.values().map(|flows| u128::from(get_count(flows))).sum()
        };
        let (released, refunded) =
            (sum_counts(|flows| flows.released.count), sum_counts(|flows| flows.refunded.count));
        let decided =
            sum_counts(|flows| flows.credited.count) + sum_counts(|flows| flows.refused.count);
        let cancelled: u128 =
            self.unsent.tallies.values().map(|tally| u128::from(tally.count)).sum();
        let (holds, outcomes) = (&self.open_holds, &self.open_outcomes);
        let cross_region = [
            (
                "the cursor <= sendable_count <= the open channel batch's first_sequence",
                [
                    self.closure.get_cursor(resolved_count),
                    self.get_sendable_count(),
                    holds.first_sequence,
                ]
                .is_sorted(),
            ),
            (
                "the open batch of holds ends at sent_count",
                sent_count.checked_sub(holds.first_sequence) == Some(holds.transfers.len() as u64),
            ),
            (
                "the open batch of outcomes ends at decided_count",
                decided_count.checked_sub(outcomes.first_sequence) == Some(outcomes.count.into()),
            ),
            (
                "resolving_index is a closed channel batch's exactly while one has an unresolved hold",
                self.resolving_index.cmp(&self.count_closed_channel_batches())
                    == self.get_resolved_prefix().cmp(&holds.first_sequence),
            ),
            ("sent = sent_count", sum_counts(|flows| flows.sent.count) == sent_count.into()),
            ("refunded = refunded_count", refunded == refunded_count.into()),
            ("credited + refused = decided_count", decided == decided_count.into()),
            (
                "released + refunded = resolved_count + cancelled",
                released + refunded == u128::from(resolved_count) + cancelled,
            ),
        ];
        cross_region.into_iter().find(|(_, is_true)| !is_true).map(|(relation, _)| relation)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::RegionId;

    use super::*;

    #[test]
    fn change_of_any_one_counter_is_a_violation() {
        let counters: [fn(&mut Channel) -> &mut u64; 7] = [
            |channel| &mut channel.view.sent_count,
            |channel| &mut channel.view.resolved_count,
            |channel| &mut channel.view.refunded_count,
            |channel| &mut channel.view.decided_count,
            |channel| &mut channel.open_holds.first_sequence,
            |channel| &mut channel.open_outcomes.first_sequence,
            |channel| &mut channel.resolving_index,
        ];
        for (index, get_counter) in counters.into_iter().enumerate() {
            let mut channel = Channel::new(RegionId(0), RegionId(1));
            assert_eq!(channel.find_violated_invariant(), None);
            *get_counter(&mut channel) += 1;
            assert!(channel.find_violated_invariant().is_some(), "counter {index}");
        }
    }
}
