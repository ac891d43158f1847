//! The secondary keys in the id index, by which ISO 20022 payments are found.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::io;

use zledger_types::{
    AdminAction, BankId, Event, Outcome, PaymentAttribute, PaymentKey, PaymentLookup,
    PaymentRecords, Position, Precondition, ProtocolVersion, Request, RequestKey, TransferRecord,
    get_unix_ms,
};

use super::{History, HistoryReader, Side, unpack_position};

/// The largest number of records in one of [`PaymentRecords::listings`].
const MAX_LISTING_LENGTH: usize = 512;
/// The listings of one lookup may read one block for each of them, and this many more.
const EXTRA_LISTING_BLOCK_COUNT: usize = 4;

impl History {
    /// Returns the hashes of the secondary keys of `event`.
    pub(super) fn hash_payment_keys(&self, event: &Event<'_>) -> impl Iterator<Item = u64> {
        self.list_payment_keys(event)
            .into_iter()
            .map(|(bank, key)| self.hash_payment_key(bank, key))
    }

    fn list_payment_keys(&self, event: &Event<'_>) -> Vec<(BankId, PaymentKey)> {
        if let Event::Request { request, outcome: Outcome::Settled } = event
            && let Request::Administer(request) = &**request
            && let AdminAction::ActivateProtocolVersion(version) = request.action
            && version > ProtocolVersion::V1
        {
            return vec![(BankId::TREASURY, PaymentAttribute::Activation.compute_key())];
        }
        // A refund repeats the transfer of its hold.
        let Some(transfer) = Side::get_key(event).and(event.get_transfer()) else {
            return Vec::new();
        };
        let (sender, receiver) = (transfer.debit_account.bank(), transfer.credit_account.bank());
        let mut keys: Vec<_> =
            transfer.list_payment_keys().into_iter().map(|it| (sender, it)).collect();
        let payment = transfer.get_payment();
        let attribute = payment.as_ref().and_then(|it| it.get_attribute_without_origin(true));
        keys.extend(attribute.map(|attribute| (receiver, attribute.compute_key())));
        // Only the founding banks are certain to be in this region's directory.
        if matches!(event, Event::Decision { .. }) && !self.genesis.has_bank(sender) {
            let key = PaymentAttribute::UnlistedSender(transfer.id).compute_key();
            keys.push((receiver, key));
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
        let keys = Vec::from_iter(lookup.keys.iter().filter(|it| *it.1 > 0).map(|it| *it.0));
        let (mut read_cost, mut charged_height) = (0, None);
        for (position, key) in self.list_candidates(bank, &keys)? {
            let record_count = records.get_by_key(key).len();
            let is_charged = charged_height != Some(position.height)
                && lookup.budgeted_keys.get(&key).is_some_and(|&count| record_count >= count);
            if record_count >= lookup.keys[&key]
                || (is_charged && read_cost >= PaymentLookup::MAX_READ_COST)
            {
                records.unread_positions.entry(key).or_default().push(position);
                continue;
            }
            if is_charged {
                let event_count = self.read_block(position)?.record.header.events.size;
                read_cost += PaymentLookup::compute_read_cost(event_count);
                charged_height = Some(position.height);
            }
            if let Some(event) = self.read_candidate(position, bank, key)? {
                let record = self.create_record(position, &event)?;
                records.by_key.entry(key).or_default().extend(record);
            }
        }
        self.read_listings(bank, &Vec::from_iter(lookup.listed_keys.clone()), &mut records)?;
        let activation = lookup.needs_activation_time.then_some(PaymentAttribute::Activation);
        let key = activation.map(PaymentAttribute::compute_key);
        for (position, key) in self.list_candidates(BankId::TREASURY, key.as_slice())? {
            if self.read_candidate(position, BankId::TREASURY, key)?.is_some() {
                let time_ms = self.read_block(position)?.record.header.time_ms;
                records.activation_time_ms = Some(get_unix_ms(time_ms));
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

    /// Fills [`PaymentRecords::listings`]. A hash collision can add a transfer that lacks the key.
    fn read_listings(
        &mut self,
        bank: BankId,
        keys: &[PaymentKey],
        records: &mut PaymentRecords,
    ) -> io::Result<()> {
        let (mut counts, mut candidates) = (vec![0; keys.len()], Vec::new());
        let hashes = self.hash_keys(bank, keys);
        self.history.index.lookup_batch_with_limit(
            &hashes,
            MAX_LISTING_LENGTH + 1,
            |key_index, packed| {
                counts[key_index] += 1;
                candidates.push((unpack_position(packed), key_index));
            },
        )?;
        let create_listing =
            |&count: &usize| (1..=MAX_LISTING_LENGTH).contains(&count).then(Vec::new);
        let mut listings = Vec::from_iter(counts.iter().map(create_listing));
        candidates
            .retain(|&(it, key_index)| it.height <= self.height() && listings[key_index].is_some());
        candidates.sort_unstable();
        // Verifying a full block takes about as long as the lookups that replace one listing.
        let block_count =
            candidates.chunk_by(|left, right| left.0.height == right.0.height).count();
        if block_count > listings.iter().flatten().count() + EXTRA_LISTING_BLOCK_COUNT {
            listings.fill(None);
        }
        for (position, key_index) in candidates {
            let Some(listing) = &mut listings[key_index] else { continue };
            let block = self.read_block(position)?;
            let event = block.get_event(position.index)?;
            listing.extend(event.get_transfer().map(|transfer| (transfer.id, transfer.amount)));
        }
        let items = keys.iter().copied().zip(listings).zip(counts);
        records.listings.extend(items.filter(|&(_, count)| count > 0).map(|(item, _)| item));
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
