//! The secondary keys in the id index, by which ISO 20022 payments are found.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::io;

use zledger_types::service::TransferRecord;
use zledger_types::{
    BankId, DebitScope, Event, Genesis, PaymentKey, PaymentLookup, PaymentRecords, Position,
    Precondition, ProtocolVersion, RegionId, RequestKey, Transfer, TransferId, get_unix_ms,
};

use super::{History, HistoryReader, Side, unpack_position};
use crate::calls::{DebitCursor, DebitPage, compute_fingerprint};

/// For each bank id up to the highest founding one, whether it is that of a founding bank. Execution
/// asks for each credit, which is too often for a search in the genesis.
pub(super) struct FoundingBanks(Vec<bool>);

impl FoundingBanks {
    pub fn new(genesis: &Genesis) -> Self {
        let banks = genesis.regions().iter().flat_map(|region| &region.banks);
        let max_id = banks.map(|bank| bank.0).max().unwrap_or(0);
        Self((0..=max_id).map(|id| genesis.has_bank(BankId(id))).collect())
    }

    fn contains(&self, bank: BankId) -> bool {
        self.0.get(usize::from(bank.0)) == Some(&true)
    }
}

impl History {
    /// Returns `false` only if no event of `transfer` has a secondary key.
    #[inline]
    pub(super) fn may_have_payment_keys(&self, transfer: &Transfer) -> bool {
        transfer.reference.is_some() || !self.founding_banks.contains(transfer.debit_account.bank())
    }

    /// Returns the hashes of the secondary keys of `event`.
    pub(super) fn hash_payment_keys(&self, event: &Event<'_>) -> impl Iterator<Item = u64> {
        self.list_payment_keys(event)
            .into_iter()
            .map(|(bank, key)| self.hash_payment_key(bank, key))
    }

    fn list_payment_keys(&self, event: &Event<'_>) -> Vec<(BankId, PaymentKey)> {
        // A refund or a cancellation repeats the transfer of its hold.
        let key = Side::get_key(event).filter(|(side, _)| *side != Side::Cancellation);
        let Some(transfer) = key.and(event.get_transfer()) else {
            return Vec::new();
        };
        let (sender, receiver) = (transfer.debit_account.bank(), transfer.credit_account.bank());
        let mut keys: Vec<_> =
            transfer.list_payment_keys().into_iter().map(|it| (sender, it)).collect();
        let is_received = matches!(event, Event::Decision { .. });
        // Only the founding banks are certain to be in this region's directory.
        if is_received && !self.founding_banks.contains(sender) {
            keys.push((receiver, PaymentKey::from_unlisted_sender(transfer.id)));
        }
        let is_upgraded = self.genesis.protocol_version() < ProtocolVersion::V4;
        if is_upgraded && !is_received && transfer.get_payment().is_some() {
            let source = self.genesis.regions().get(transfer.debit_account.region().index());
            if source.is_none_or(|region| !region.banks.contains(&sender)) {
                keys.push((sender, PaymentKey::REMOTE_DEBIT));
            }
        }
        keys
    }

    fn hash_payment_key(&self, bank: BankId, key: PaymentKey) -> u64 {
        // The length differs from that of a request key.
        let mut bytes = [0; 18];
        bytes[..16].copy_from_slice(&key.0);
        bytes[16..].copy_from_slice(&bank.0.to_le_bytes());
        self.index_hasher.hash_bytes(&bytes)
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
        for (index, position, _, event) in self.find_transfer_events(&keys)? {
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

    /// Returns the banks whose ISO 20022 payments `region`, which is this one, has recorded or may
    /// record. Any height from the activation of version 4 on gives a complete result, because a
    /// payment is recorded only under the debit scope of its [`Precondition`].
    pub fn list_debited_banks(&self, region: RegionId) -> io::Result<Option<Vec<BankId>>> {
        let (administration, genesis) = (&self.view.administration, &*self.history.genesis);
        // An index that is not verified yet covers no block.
        if self.height() == 0 || administration.protocol_version < ProtocolVersion::V4 {
            return Ok(None);
        }
        let (mut banks, mut candidates, mut hashes) = (BTreeSet::new(), Vec::new(), Vec::new());
        for (bank, home_region) in administration.get_directory(genesis).list_banks() {
            if home_region == region
                || administration.get_debit_scope(genesis, bank) == DebitScope::Any
            {
                banks.insert(bank);
            } else {
                candidates.push(bank);
                hashes.push(self.history.hash_payment_key(bank, PaymentKey::REMOTE_DEBIT));
            }
        }
        // A hash collision can only add a bank, which is safe.
        self.history.index.lookup_batch_with_limit(&hashes, 1, |index, _| {
            banks.insert(candidates[index]);
        })?;
        Ok(Some(Vec::from_iter(banks)))
    }

    /// Returns the next ISO 20022 payments after `cursor` that this region has recorded for `bank`, whose
    /// home is another region. It is `None` while this region may record more of them.
    pub fn list_debit_keys(
        &mut self,
        bank: BankId,
        cursor: Option<DebitCursor>,
    ) -> io::Result<Option<DebitPage>> {
        const PAGE_PAYMENT_COUNT: usize = 256;
        let (administration, genesis) = (&self.view.administration, &*self.history.genesis);
        // Only an upgraded ledger has the key, and an index that is not verified yet covers no block.
        if self.height() == 0
            || genesis.protocol_version() >= ProtocolVersion::V4
            || administration.get_debit_scope(genesis, bank) == DebitScope::Any
        {
            return Ok(None);
        }
        let readmission_count = administration.readmissions.records.len();
        let cursor = cursor.filter(|it| it.readmission_count == readmission_count);
        let mut candidates = self.list_candidates(bank, &[PaymentKey::REMOTE_DEBIT])?;
        candidates.retain(|&(position, _)| cursor.is_none_or(|it| position > it.position));
        let is_last = candidates.len() <= PAGE_PAYMENT_COUNT;
        let mut page = DebitPage { fingerprints: Vec::new(), cursor, is_last };
        for (position, key) in candidates.into_iter().rev().take(PAGE_PAYMENT_COUNT) {
            let event = self.read_candidate(position, bank, key)?;
            if let Some(transfer) = event.as_ref().and_then(Event::get_transfer) {
                let keys = transfer.list_payment_keys().into_iter().map(|key| key.0);
                page.fingerprints.extend(keys.chain([transfer.id.0]).map(compute_fingerprint));
            }
            page.cursor = Some(DebitCursor { readmission_count, position });
        }
        Ok(Some(page))
    }

    /// Returns the time of each credit among the transfers `ids` that `bank` has sent from `source`.
    pub fn find_credit_times(
        &mut self,
        (bank, source): (BankId, RegionId),
        ids: &[TransferId],
    ) -> io::Result<Vec<(TransferId, u64)>> {
        let keys = Vec::from_iter(ids.iter().map(|&id| RequestKey { bank, id }));
        let events = self.find_transfer_events(&keys)?.into_iter();
        let times_ms = events.filter_map(|(_, _, time_ms, event)| match event {
            Event::Decision { transfer, refusal: None, .. } => {
                (transfer.debit_account.region() == source).then_some((transfer.id, time_ms))
            }
            _ => None,
        });
        Ok(times_ms.collect())
    }

    fn read_block_time(
        &mut self,
        position: Position,
        records: &mut PaymentRecords,
    ) -> io::Result<()> {
        if let Entry::Vacant(entry) = records.block_times_ms.entry(position.height) {
            entry.insert(get_unix_ms(self.read_event(position)?.get_header().time_ms));
        }
        Ok(())
    }

    /// Returns whether `precondition` of `bank` holds up to [`Self::height`].
    pub fn meets_precondition(
        &self,
        bank: BankId,
        precondition: &Precondition,
    ) -> io::Result<bool> {
        let scope = self.view.administration.get_debit_scope(&self.history.genesis, bank);
        if precondition.debit_scope.is_some_and(|expected| expected != scope) {
            return Ok(false);
        }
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
        let time_ms = self.read_event(position)?.get_header().time_ms;
        Ok(event.get_transfer().map(|it| TransferRecord {
            transfer: it.clone(),
            status,
            position,
            time_ms,
        }))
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
        let source = self.read_event(position)?;
        let event = source.get_event(position.index)?;
        let has_key = self.history.list_payment_keys(&event).contains(&(bank, key));
        Ok(has_key.then(|| event.into_owned()))
    }
}
