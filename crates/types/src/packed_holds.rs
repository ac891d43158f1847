//! The form in which the destination's log stores a large [`HoldBatch`], from protocol version 4 on.
//!
//! The destination's leader packs a batch after it has verified it, so the source's leaf, its mask
//! and its outbox do not depend on this layout. See `journal/batch-drain.md`.
//!
//! ```text
//! first_sequence, time_ms, mask, the count of transfers, the count of time changes
//! time changes     each index's and each offset's difference from its predecessor
//! ids              16 bytes each
//! payers, payees   repeats, then the distinct accounts
//! currencies       repeats, then the distinct numbers
//! amounts
//! optional fields  a flag for each transfer, then the reference and deadline of each flagged one
//! ```
//!
//! With details, those references and deadlines are a marker and a compressed frame.

use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zledger_merkle::hash_leaf;

use crate::encoding::append_encoding;
use crate::encoding::columns::{
    ByteString, EMPTY_COLUMN, Flags, read_accounts, read_count, read_integers, read_repeats,
    write_accounts, write_integers, write_repeats,
};
use crate::encoding::compression::{MIN_COMPRESSED_DETAILS_BYTES, read_frame, write_frame};
use crate::encoding::deliveries::{BorrowedOptionalFields, OptionalFields, read_value};
use crate::{
    AccountId, Amount, DecisionBatch, Hash, HoldBatch, MAX_CHANNEL_BATCH_SIZE, Refusal, TimeChange,
    Transfer, TransferId, TreeHead, compute_transfer_root,
};

/// What precedes the first time change.
const START: TimeChange = TimeChange { index: 0, offset_ms: 0 };
/// Precedes compressed optional fields. No variant of a reference has this index.
const COMPRESSED_MARKER: u8 = 0x7f;

/// A [`HoldBatch`] with its column encoding.
#[derive(Clone, Debug)]
pub struct PackedHolds {
    /// Decoded from `columns` on demand after [`Self::free_decoded_holds`].
    holds: OnceLock<HoldBatch>,
    transfer_count: usize,
    details_byte_count: usize,
    /// Always well-formed.
    columns: Box<[u8]>,
    transfer_root: Option<Hash>,
}

impl PartialEq for PackedHolds {
    fn eq(&self, other: &Self) -> bool {
        (self.transfer_root, &self.columns) == (other.transfer_root, &other.columns)
    }
}

impl Eq for PackedHolds {}

impl PackedHolds {
    /// Returns whether `holds` has 1 to [`MAX_CHANNEL_BATCH_SIZE`] transfers, and at most that many
    /// time changes.
    pub fn can_pack(holds: &HoldBatch) -> bool {
        (1..=MAX_CHANNEL_BATCH_SIZE).contains(&holds.transfers.len())
            && holds.time_changes.len() <= MAX_CHANNEL_BATCH_SIZE
    }

    /// Packs `holds`. Each of its decisions has a leaf of its own.
    ///
    /// # Panics
    /// Unless [`Self::can_pack`] accepts `holds`.
    pub fn new(holds: HoldBatch) -> Self {
        let counts = (holds.transfers.len(), holds.time_changes.len());
        assert!(Self::can_pack(&holds), "`holds` has {counts:?} transfers and time changes");
        let details_byte_count = holds.count_details_bytes();
        let columns = write_columns(&holds, details_byte_count);
        Self::from_parts(columns.into(), (holds, details_byte_count), None)
    }

    fn from_parts(
        columns: Box<[u8]>,
        (holds, details_byte_count): (HoldBatch, usize),
        transfer_root: Option<Hash>,
    ) -> Self {
        let transfer_count = holds.transfers.len();
        Self { transfer_count, details_byte_count, holds: holds.into(), columns, transfer_root }
    }

    /// Makes the decisions share one leaf, which hashes each transfer. Other replicas execute the
    /// batch without verifying the resulting root.
    pub fn with_shared_leaf(self) -> Self {
        Self { transfer_root: Some(compute_transfer_root(&self.get_holds().transfers)), ..self }
    }

    /// Returns the batch.
    pub fn get_holds(&self) -> &HoldBatch {
        self.holds.get_or_init(|| read_columns(&self.columns).expect("`columns` is well-formed").0)
    }

    /// Returns the number of holds, without decoding them.
    pub fn get_transfer_count(&self) -> usize {
        self.transfer_count
    }

    /// Returns the total length of the holds' details, without decoding them.
    pub fn get_details_byte_count(&self) -> usize {
        self.details_byte_count
    }

    /// Frees three quarters of the memory, until the next [`Self::get_holds`].
    pub fn free_decoded_holds(&mut self) {
        self.holds.take();
    }

    /// Returns whether the decisions share one leaf.
    pub fn has_shared_leaf(&self) -> bool {
        self.transfer_root.is_some()
    }

    /// Returns whether the root from the leader, if any, is that of the transfers.
    pub fn has_valid_root(&self) -> bool {
        self.transfer_root
            .is_none_or(|root| root == compute_transfer_root(&self.get_holds().transfers))
    }

    /// Returns the shared leaf's content, if the decisions share one. The first of them is event
    /// `first_index` of its block.
    pub fn create_decision_batch(
        &self,
        first_index: u32,
        refusals: &[Refusal],
    ) -> Option<DecisionBatch> {
        Some(DecisionBatch {
            first_index,
            first_sequence: self.get_holds().first_sequence,
            transfers: TreeHead { size: self.transfer_count as u64, root: self.transfer_root? },
            refusals: refusals.to_vec(),
            record_hash: hash_leaf(&self.columns),
        })
    }
}

/// The encoded columns. The name selects their sample in the test of released formats.
#[derive(Deserialize)]
struct HoldColumns<'a>(&'a [u8]);

impl Serialize for PackedHolds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.transfer_root, ByteString(&self.columns)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PackedHolds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (transfer_root, HoldColumns(columns)) = Deserialize::deserialize(deserializer)?;
        let holds = read_columns(columns)
            .ok_or_else(|| de::Error::custom("the columns of the holds are malformed"))?;
        Ok(Self::from_parts(columns.into(), holds, transfer_root))
    }
}

fn write_columns(holds: &HoldBatch, details_byte_count: usize) -> Vec<u8> {
    let HoldBatch { first_sequence, time_ms, transfers, time_changes, mask } = holds;
    let mut columns = Vec::with_capacity(32 * transfers.len() + 128);
    let buffer = &mut columns;
    append_encoding(&(first_sequence, time_ms, mask, transfers.len(), time_changes.len()), buffer);
    write_time_changes(time_changes, buffer);
    transfers.iter().for_each(|transfer| buffer.extend_from_slice(&transfer.id.0));
    let write_distinct =
        |bits: &[u64], buffer: &mut _| write_accounts(bits.iter().copied(), buffer);
    write_repeats(transfers.iter().map(|it| it.debit_account.to_bits()), buffer, write_distinct);
    write_repeats(transfers.iter().map(|it| it.credit_account.to_bits()), buffer, write_distinct);
    let currencies = transfers.iter().map(|transfer| u16::from(transfer.currency).into());
    write_repeats(currencies, buffer, |it, buffer| write_integers(it.iter().copied(), buffer));
    write_integers(transfers.iter().map(|transfer| transfer.amount.get()), buffer);
    let has_optional_field = |it: &Transfer| it.reference.is_some() || it.deadline_ms.is_some();
    write_integers(transfers.iter().map(|transfer| has_optional_field(transfer).into()), buffer);
    let start = buffer.len();
    for transfer in transfers.iter().filter(|transfer| has_optional_field(transfer)) {
        append_encoding(&BorrowedOptionalFields(&transfer.reference, transfer.deadline_ms), buffer);
    }
    if details_byte_count >= MIN_COMPRESSED_DETAILS_BYTES {
        let optional_fields = buffer.split_off(start);
        buffer.push(COMPRESSED_MARKER);
        write_frame(&optional_fields, buffer);
    }
    columns
}

/// Also returns the total length of the details.
fn read_columns(mut columns: &[u8]) -> Option<(HoldBatch, usize)> {
    let input = &mut columns;
    let (first_sequence, time_ms, mask) = read_value(input)?;
    let (count, time_change_count) = (read_count(input)?, read_count(input)?);
    let time_changes = read_time_changes(time_change_count, input)?;
    let ids = input.split_off(..count * size_of::<TransferId>())?.as_chunks().0;
    let [mut payers, mut payees, mut currencies, mut amounts] = [EMPTY_COLUMN; 4];
    read_repeats(count, input, &mut payers, read_accounts)?;
    read_repeats(count, input, &mut payees, read_accounts)?;
    read_repeats(count, input, &mut currencies, read_integers)?;
    read_integers(count, input, &mut amounts)?;
    let flags = Flags::read(count, input)?;
    let mut transfers = Vec::with_capacity(count);
    let fields = ids.iter().zip(&payers).zip(&payees).zip(&amounts).zip(&currencies);
    for ((((&id, &payer), &payee), &amount), &currency) in fields {
        transfers.push(Transfer {
            id: TransferId(id),
            debit_account: AccountId::from_bits(payer),
            credit_account: AccountId::from_bits(payee),
            amount: Amount::new(amount)?,
            currency: u16::try_from(currency).ok()?.try_into().ok()?,
            reference: None,
            // The undefined payload of `None` would be copied with the id through the stack,
            // where that load stalls.
            deadline_ms: Some(0),
        });
    }
    transfers.iter_mut().for_each(|transfer| transfer.deadline_ms = None);
    let expanded = match input.strip_prefix(&[COMPRESSED_MARKER]) {
        Some(mut frame) => Some(read_frame(&mut frame).filter(|_| frame.is_empty())?),
        None => None,
    };
    let (input, mut details_byte_count) = (&mut expanded.as_deref().unwrap_or(input), 0);
    flags.visit_set(|index| {
        let transfer = transfers.get_mut(index)?;
        OptionalFields(transfer.reference, transfer.deadline_ms) = read_value(input)?;
        details_byte_count += transfer.count_details_bytes();
        Some(())
    })?;
    let holds = HoldBatch { first_sequence, time_ms, transfers, time_changes, mask };
    (count > 0 && input.is_empty()).then_some((holds, details_byte_count))
}

/// A negative difference, which takes a time reset, wraps around and is an outlier of its column.
fn write_time_changes(changes: &[TimeChange], buffer: &mut Vec<u8>) {
    let get_predecessor = |index: usize| index.checked_sub(1).map_or(START, |it| changes[it]);
    let pairs = changes.iter().enumerate().map(|(index, new)| (new, get_predecessor(index)));
    write_integers(
        pairs.clone().map(|(new, old)| new.index.wrapping_sub(old.index).into()),
        buffer,
    );
    write_integers(
        pairs.map(|(new, old)| new.offset_ms.wrapping_sub(old.offset_ms) as u64),
        buffer,
    );
}

fn read_time_changes(count: usize, input: &mut &[u8]) -> Option<Vec<TimeChange>> {
    let [mut indexes, mut offsets_ms] = [EMPTY_COLUMN; 2];
    read_integers(count, input, &mut indexes)?;
    read_integers(count, input, &mut offsets_ms)?;
    let (differences, mut change) = (indexes.iter().zip(&offsets_ms).take(count), START);
    let add_difference = |(&index, &offset_ms): (&u64, &u64)| {
        change.index = change.index.wrapping_add(index as u8);
        change.offset_ms = change.offset_ms.wrapping_add_unsigned(offset_ms);
        change
    };
    Some(differences.map(add_difference).collect())
}
