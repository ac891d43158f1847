//! What the source needs from its outbox to apply one [`OutcomeBatch`], from protocol version 4 on.
//!
//! The leader reads the holds anyway, to compare the outcomes with the destination's totals. With
//! its plan in the log, no other replica reads them. A plan depends only on holds that are in the
//! channel's tree, which no cancellation can follow, so every leader derives the same one. See
//! `journal/batch-drain.md`.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::encoding::append_encoding;
use crate::encoding::columns::{
    ByteString, EMPTY_COLUMN, read_accounts, read_count, read_integers, write_accounts,
    write_integers,
};
use crate::{AccountId, HoldBatch, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, Transfer};

/// The holds that one [`OutcomeBatch`] decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasePlan {
    /// The credited holds, in strictly increasing order of payer.
    #[serde(serialize_with = "serialize_sums", deserialize_with = "deserialize_sums")]
    pub releases: Vec<PayerSum>,
    /// The transfer of each refusal, in order, including those of cancelled holds.
    pub refused: Vec<Transfer>,
    /// The hold after the last decided one.
    pub next_hold: HoldLocation,
}

/// One payer's credited holds. Their currency is that of the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayerSum {
    /// The debited account.
    pub payer: AccountId,
    /// The number of holds.
    pub count: u32,
    /// The sum of their amounts.
    pub amount: u64,
}

/// Where the outbox has a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldLocation {
    /// The index of its channel batch.
    pub channel_batch_index: u64,
    /// The `first_sequence` of that channel batch.
    pub first_sequence: u64,
    /// The time that the channel batch records for the hold.
    pub time_ms: u64,
}

impl HoldLocation {
    /// Returns the location of the hold `sequence` of `holds`, which are at `channel_batch_index`.
    pub fn new(channel_batch_index: u64, holds: &HoldBatch, sequence: u64) -> Self {
        let first_sequence = holds.first_sequence;
        let time_ms = holds.get_time_ms((sequence - first_sequence) as usize);
        Self { channel_batch_index, first_sequence, time_ms }
    }
}

impl ReleasePlan {
    /// Returns the plan of the valid `outcomes`, whose transfers are `holds`. Returns `None` if their
    /// number differs or a sum overflows.
    pub fn new<'a>(
        outcomes: &OutcomeBatch,
        holds: impl IntoIterator<Item = &'a Transfer>,
        next_hold: HoldLocation,
    ) -> Option<Self> {
        let mut refusals = outcomes.refusals.iter().peekable();
        let (mut credited, mut refused) = (Vec::with_capacity(MAX_CHANNEL_BATCH_SIZE), Vec::new());
        for (offset, transfer) in (0..).zip(holds) {
            match refusals.next_if(|refusal| refusal.offset == offset) {
                Some(_) => refused.push(transfer.clone()),
                None => credited.push((transfer.debit_account, transfer.amount.get())),
            }
        }
        credited.sort_unstable_by_key(|&(payer, _)| payer);
        let mut releases = Vec::with_capacity(credited.len());
        for group in credited.chunk_by(|first, next| first.0 == next.0) {
            let amount = group.iter().try_fold(0, |sum, &(_, it)| u64::checked_add(sum, it))?;
            releases.push(PayerSum { payer: group[0].0, count: group.len() as u32, amount });
        }
        Some(Self { releases, refused, next_hold }).filter(|plan| plan.is_valid(outcomes))
    }

    /// Returns whether the plan has the shape of `outcomes`: their counts, distinct payers, and a
    /// next hold that is in its channel batch. It says nothing about the balances.
    pub fn is_valid(&self, outcomes: &OutcomeBatch) -> bool {
        let credited_count: u64 = self.releases.iter().map(|sum| u64::from(sum.count)).sum();
        let next_offset = outcomes.get_end().checked_sub(self.next_hold.first_sequence);
        self.refused.len() == outcomes.refusals.len()
            && credited_count + self.refused.len() as u64 == u64::from(outcomes.count)
            && self.releases.is_sorted_by(|first, next| first.payer < next.payer)
            && self.releases.iter().all(|sum| (1..=sum.amount).contains(&sum.count.into()))
            && next_offset.is_some_and(|offset| offset < MAX_CHANNEL_BATCH_SIZE as u64)
    }
}

/// The encoded sums. The name selects their sample in the test of released formats.
#[derive(Deserialize)]
struct PayerColumns<'a>(&'a [u8]);

fn serialize_sums<S: Serializer>(sums: &[PayerSum], serializer: S) -> Result<S::Ok, S::Error> {
    let mut buffer = Vec::with_capacity(12 * sums.len() + 32);
    append_encoding(&sums.len(), &mut buffer);
    write_accounts(sums.iter().map(|sum| sum.payer.to_bits()), &mut buffer);
    write_integers(sums.iter().map(|sum| sum.count.into()), &mut buffer);
    write_integers(sums.iter().map(|sum| sum.amount), &mut buffer);
    ByteString(&buffer).serialize(serializer)
}

fn deserialize_sums<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<PayerSum>, D::Error> {
    read_sums(PayerColumns::deserialize(deserializer)?.0)
        .ok_or_else(|| de::Error::custom("the columns of the payers' sums are malformed"))
}

fn read_sums(mut columns: &[u8]) -> Option<Vec<PayerSum>> {
    let input = &mut columns;
    let payer_count = read_count(input)?;
    let [mut payers, mut counts, mut amounts] = [EMPTY_COLUMN; 3];
    read_accounts(payer_count, input, &mut payers)?;
    read_integers(payer_count, input, &mut counts)?;
    read_integers(payer_count, input, &mut amounts)?;
    counts[..payer_count].iter().all(|&count| u32::try_from(count).is_ok()).then_some(())?;
    let fields = payers[..payer_count].iter().zip(&counts).zip(&amounts);
    let sums = Vec::from_iter(fields.map(|((&payer, &count), &amount)| PayerSum {
        payer: AccountId::from_bits(payer),
        count: count as u32,
        amount,
    }));
    input.is_empty().then_some(sums)
}
