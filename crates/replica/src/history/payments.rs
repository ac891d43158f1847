//! The secondary keys in the id index, by which ISO 20022 payments are found.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::io;

use zledger_types::{
    BankId, Event, PaymentKey, PaymentLookup, PaymentRecords, Position, Precondition, RequestKey,
    TransferRecord, get_unix_ms,
};

use super::{History, HistoryReader, Side, unpack_position};

impl History {
    /// Returns the hashes of the secondary keys of `event`.
    pub(super) fn hash_payment_keys(&self, event: &Event<'_>) -> impl Iterator<Item = u64> {
        self.list_payment_keys(event)
            .into_iter()
            .map(|(bank, key)| self.hash_payment_key(bank, key))
    }

    fn list_payment_keys(&self, event: &Event<'_>) -> Vec<(BankId, PaymentKey)> {
        // A refund repeats the transfer of its hold.
        let Some(transfer) = Side::get_key(event).and(event.get_transfer()) else {
            return Vec::new();
        };
        let (sender, receiver) = (transfer.debit_account.bank(), transfer.credit_account.bank());
        let mut keys: Vec<_> =
            transfer.list_payment_keys().into_iter().map(|it| (sender, it)).collect();
        let is_received = matches!(event, Event::Decision { .. });
        // Only the founding banks are certain to be in this region's directory.
        if is_received && !self.genesis.has_bank(sender) {
            keys.push((receiver, PaymentKey::from_unlisted_sender(transfer.id)));
        }
        keys
    }

    fn hash_payment_key(&self, bank: BankId, key: PaymentKey) -> u64 {
        // The length differs from that of a request key.
        let mut bytes = [0; 18];
        bytes[..16].copy_from_slice(&key.0);
        bytes[16..].copy_from_slice(&bank.0.to_le_bytes());
        self.index_hasher.hash(&bytes)
    }
}

impl HistoryReader<'_> {
    /// Reads the records of `lookup` whose sender is `bank`.
    pub fn find_payments(
        &mut self,
        bank: BankId,
        lookup: &PaymentLookup,
    ) -> io::Result<PaymentRecords> {
        let mut records = PaymentRecords { height: self.height(), ..PaymentRecords::default() };
        let keys: Vec<_> = lookup.ids.iter().map(|&id| RequestKey { bank, id }).collect();
        for (index, position, event) in self.find_transfer_events(&keys)? {
            let record = self.create_record(position, &event)?;
            records.by_id.entry(keys[index].id).or_default().extend(record);
            let payment = event.get_transfer().and_then(|transfer| transfer.get_payment());
            if payment.is_some_and(|it| it.may_lack_date()) {
                self.read_block_time(position, &mut records)?;
            }
        }
        let keys = Vec::from_iter(lookup.keys.keys().copied());
        for (position, key) in self.list_candidates(bank, &keys)? {
            if records.get_by_key(key).len() < lookup.keys[&key]
                && let Some(event) = self.read_candidate(position, bank, key)?
            {
                let record = self.create_record(position, &event)?;
                records.by_key.entry(key).or_default().extend(record);
            }
        }
        Ok(records)
    }

    fn read_block_time(
        &mut self,
        position: Position,
        records: &mut PaymentRecords,
    ) -> io::Result<()> {
        if let Entry::Vacant(entry) = records.block_times_ms.entry(position.height) {
            entry.insert(get_unix_ms(self.read_block(position)?.record.header.time_ms));
        }
        Ok(())
    }

    /// Returns whether `precondition` of `bank` holds up to [`Self::height`].
    pub fn meets_precondition(
        &self,
        bank: BankId,
        precondition: &Precondition,
    ) -> io::Result<bool> {
        if precondition.keys.is_empty() || precondition.height == self.height() {
            return Ok(true);
        }
        let (heights, mut is_met) = (precondition.height + 1..=self.height(), true);
        self.history.index.lookup_batch(
            &self.hash_keys(bank, &precondition.keys),
            |_, packed| {
                is_met &= !heights.contains(&unpack_position(packed).height);
            },
        )?;
        Ok(is_met)
    }

    /// Returns the record of `event`, if that is a transfer's first.
    pub fn create_record(
        &mut self,
        position: Position,
        event: &Event<'_>,
    ) -> io::Result<Option<TransferRecord>> {
        let status = self.get_status(event)?;
        Ok(event.get_transfer().map(|it| TransferRecord { transfer: it.clone(), status, position }))
    }

    /// Returns the positions that have the hash of any of `keys`, newest first.
    fn list_candidates(
        &self,
        bank: BankId,
        keys: &[PaymentKey],
    ) -> io::Result<Vec<(Position, PaymentKey)>> {
        let mut candidates = Vec::new();
        self.history.index.lookup_batch(&self.hash_keys(bank, keys), |key_index, packed| {
            candidates.push((unpack_position(packed), keys[key_index]));
        })?;
        candidates.retain(|(position, _)| position.height <= self.height());
        candidates.sort_unstable_by_key(|&candidate| Reverse(candidate));
        Ok(candidates)
    }

    fn hash_keys(&self, bank: BankId, keys: &[PaymentKey]) -> Vec<u64> {
        keys.iter().map(|&key| self.history.hash_payment_key(bank, key)).collect()
    }

    fn read_candidate(
        &mut self,
        position: Position,
        bank: BankId,
        key: PaymentKey,
    ) -> io::Result<Option<Event<'static>>> {
        let block = self.read_block(position)?;
        let event = block.get_event(position.index)?;
        let has_key = self.history.list_payment_keys(&event).contains(&(bank, key));
        Ok(has_key.then(|| event.into_owned()))
    }
}
