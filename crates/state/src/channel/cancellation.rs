//! Refunds holds that are not in the channel's tree, and so never left the region.

use zledger_types::view::CancellationView;
use zledger_types::{HoldBatch, NumberedHold, OutcomeBatch, Reason, Tally, Transfer, get_unix_ms};

use super::Channel;
use crate::balances::Balances;

impl Channel {
    /// Returns the number of holds in the tree.
    pub(super) fn get_sendable_count(&self) -> u64 {
        self.unsent
            .channel_batches
            .front()
            .map_or(self.open_holds.first_sequence, |channel_batch| channel_batch.0)
    }

    pub fn get_open_hold_batch(&self) -> &HoldBatch {
        &self.open_holds
    }

    pub fn set_head_confirmed(&mut self, is_confirmed: bool) {
        self.unsent.needs_confirmation = !is_confirmed;
    }

    /// Applies the activation of version 4. An earlier version cannot record that blocks may be lost,
    /// so the channel starts unconfirmed. It also records no deadline, and has all holds but those
    /// of the open channel batch in the tree.
    pub fn activate_cancellation(&mut self) {
        self.unsent.needs_confirmation = self.peer != self.region;
        let open = &self.open_holds;
        let index = open.transfers.iter().rposition(|transfer| transfer.deadline_ms.is_some());
        self.unsent.last_deadline_sequence = index.map(|index| open.first_sequence + index as u64);
    }

    /// Returns the money of `hold` to the payer, or `None` if the hold has ended or may have been sent.
    ///
    /// The leader vouches for `hold.transfer`, as it does for a key's being new, because comparing it
    /// with the outbox would block execution on a disk read. The auditor compares them.
    pub fn cancel(
        &mut self,
        hold: &NumberedHold,
        reason: Reason,
        balances: &mut Balances,
    ) -> Option<()> {
        let &NumberedHold { sequence, ref transfer } = hold;
        let first_sequence = match self.open_holds.first_sequence {
            open_sequence if open_sequence <= sequence => open_sequence,
            _ => self.unsent.find_channel_batch(sequence)?,
        };
        let offset = u8::try_from(sequence - first_sequence).ok()?;
        let payer = balances.find_payer_with_hold(transfer)?;
        let tally = Tally { count: 1, amount: transfer.amount.into() };
        let is_allowed = sequence < self.view.sent_count
            && !self.unsent.needs_confirmation
            && self.unsent.masks.find_reason(sequence).is_none()
            && self.banks.has_open_holds(transfer.debit_account.bank(), transfer.currency, tally);
        is_allowed.then(|| {
            balances.resolve(payer, transfer, true);
            self.flows.entry(transfer.currency).or_default().refunded.record(transfer.amount);
            self.banks.record_resolution(transfer, Some(reason));
            self.view.refunded_count += 1;
            self.unsent.record_cancellation((first_sequence, offset), transfer, reason);
        })
    }

    /// Returns the offsets of the cancelled holds in `channel_batch`, or `None` unless it refuses
    /// each for the reason of its cancellation.
    pub(super) fn list_skips(&self, channel_batch: &OutcomeBatch) -> Option<Vec<u32>> {
        match self.unsent.masks.is_empty() {
            true => Some(Vec::new()),
            false => self.unsent.masks.list_refused_offsets(channel_batch),
        }
    }

    /// Like [`Self::list_skips`], for final outcomes, which may refuse a cancelled hold for any
    /// reason, since the destination may never have received its mask.
    pub(super) fn list_final_skips(&self, channel_batch: &OutcomeBatch) -> Option<Vec<u32>> {
        let get_sequence = |offset: u32| channel_batch.first_sequence + u64::from(offset);
        (0..channel_batch.count)
            .filter(|&offset| self.unsent.masks.find_reason(get_sequence(offset)).is_some())
            .map(|offset| channel_batch.find_refusal(get_sequence(offset)).map(|_| offset))
            .collect()
    }

    /// `is_enabled` is the region's part of [`CancellationView::is_enabled`].
    pub(super) fn get_cancellation_view(&self, is_enabled: bool, time_ms: u64) -> CancellationView {
        let (unsent, open) = (&self.unsent, &self.open_holds);
        let has_deadlines = unsent.last_deadline_sequence.is_some();
        let candidates = if has_deadlines { &open.transfers[..] } else { &[] };
        let is_overdue = |&(sequence, transfer): &(u64, &Transfer)| {
            transfer.is_overdue(get_unix_ms(time_ms))
                && unsent.masks.find_reason(sequence).is_none()
        };
        let overdue_holds = (open.first_sequence..).zip(candidates).filter(is_overdue);
        CancellationView {
            sendable_count: self.get_sendable_count(),
            unsent_channel_batches: self.hold_tree.size()..self.count_closed_channel_batches(),
            is_enabled: is_enabled && !unsent.needs_confirmation,
            needs_confirmation: unsent.needs_confirmation,
            masks: unsent.masks.clone(),
            tallies: unsent.tallies.clone(),
            has_deadlines,
            overdue_holds: overdue_holds
                .map(|(sequence, transfer)| NumberedHold { sequence, transfer: transfer.clone() })
                .collect(),
            withheld_batch: (self.view.link.get_send_limit() == Some(self.get_sendable_count()))
                .then(|| open.clone()),
            time_ms,
        }
    }
}
