//! Checks returns against the earlier event that each names.
//!
//! It sums what the events moved, and relies on no derived id or stated total. The originals are
//! read from the export again, so no other transfer needs a record.
//!
//! Release 0.4 recorded two concurrent returns under different numbers if the bank used an id between
//! them for another request. An excess of that form before protocol version 5 is an incident, and any
//! other is a violation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::{
    AccountId, BlockPage, Event, ExportedBlock, Outcome, Position, ProtocolVersion, Transfer,
    TransferId,
};

use super::spill::Spill;
use super::{Fault, require_rule};
use crate::record_file::RecordFile;

/// About this much of [`Spill::links`] is in memory at once.
const PARTITION_BYTES: u64 = 32 << 20;

/// Returns of release 0.4 that together exceed their original. It is no finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcessReturn {
    /// The original's transfer id.
    pub original_id: String,
    /// The bank that sent the original, and received the excess.
    pub sender: u16,
    /// The bank that sent the returns.
    pub receiver: u16,
    /// The amount by which the settled and held returns exceed the original at the export's end.
    pub amount: String,
    /// The currency of `amount`.
    pub currency: String,
}

/// What one event did to a return.
#[derive(Serialize, Deserialize)]
struct LinkedEvent {
    transfer: Transfer,
    /// Whether it refunded the transfer. Otherwise it settled or held it.
    is_refund: bool,
    /// Whether a rebuild repeated it, so that the block which it names can be lost.
    is_rebuilt: bool,
    /// The lowest protocol version under which the return can have been created.
    version: ProtocolVersion,
}

/// A record of [`Spill::links`].
#[derive(Serialize, Deserialize)]
enum LinkRecord {
    /// An event, and the position that it names.
    Link(Position, LinkedEvent),
    /// A credit that a rebuild repeated, and its new position.
    RebuiltCredit(Position, CreditKey),
}

/// The id, debit account and credit account of a credited transfer.
type CreditKey = (TransferId, AccountId, AccountId);

impl LinkedEvent {
    /// Returns the original of a return that a rebuild repeated.
    fn get_rebuilt_original(&self) -> Option<CreditKey> {
        let Transfer { debit_account, credit_account, .. } = self.transfer;
        let details = self.transfer.get_return().filter(|_| self.is_rebuilt)?;
        Some((details.original_id, credit_account, debit_account))
    }
}

/// Records the returns of `block`, which were created under `version` or a later one, and the credits
/// of a rebuild.
pub fn record_links(
    block: &ExportedBlock,
    is_rebuilt: bool,
    version: ProtocolVersion,
    spill: &mut Spill,
) -> io::Result<()> {
    for (index, event) in (0..).zip(&block.events) {
        let is_refund = match event {
            Event::Request { outcome: Outcome::Settled | Outcome::Held { .. }, .. } => false,
            Event::Refund { .. } | Event::Cancellation { .. } => true,
            Event::Decision { transfer, refusal: None, .. } if is_rebuilt => {
                let position = Position { height: block.header.height, index };
                let key = (transfer.id, transfer.debit_account, transfer.credit_account);
                spill.links.append_value(&LinkRecord::RebuiltCredit(position, key))?;
                continue;
            }
            _ => continue,
        };
        let Some(transfer) = event.get_transfer() else { continue };
        if let Some(position) = transfer.get_return().map(|details| details.original_position) {
            let event = LinkedEvent { transfer: transfer.clone(), is_refund, is_rebuilt, version };
            spill.links.append_value(&LinkRecord::Link(position, event))?;
        }
    }
    Ok(())
}

/// Returns, for the original of each rebuilt return, the position at which a rebuild credited it.
fn find_rebuilt_originals(spill: &Spill) -> io::Result<BTreeMap<CreditKey, Option<Position>>> {
    let mut positions = BTreeMap::new();
    for record in spill.links.read_values() {
        if let LinkRecord::Link(_, event) = record? {
            positions.extend(event.get_rebuilt_original().map(|key| (key, None)));
        }
    }
    if !positions.is_empty() {
        for record in spill.links.read_values() {
            if let LinkRecord::RebuiltCredit(position, key) = record? {
                positions.entry(key).and_modify(|slot| *slot = Some(position));
            }
        }
    }
    Ok(positions)
}

/// Records the page of `blocks`, which is at `offset` of the export.
pub fn record_page(blocks: &[ExportedBlock], offset: u64, spill: &mut Spill) -> io::Result<()> {
    blocks.last().map_or(Ok(()), |last| spill.pages.append_value(&(last.header.height, offset)))
}

/// Checks each link to a block of `export` after `start_height`.
pub fn check_links(
    export: &RecordFile,
    spill: &Spill,
    start_height: u64,
) -> Result<Vec<ExcessReturn>, Fault> {
    let mut excess_returns = Vec::new();
    let partition_count = spill.links.get_length().div_ceil(PARTITION_BYTES);
    let rebuilt_originals = find_rebuilt_originals(spill)?;
    for partition in 0..partition_count {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for record in spill.links.read_values() {
            let LinkRecord::Link(position, event) = record? else { continue };
            let new_position = event.get_rebuilt_original().and_then(|key| rebuilt_originals[&key]);
            let position = new_position.unwrap_or(position);
            let is_skipped = (1..=start_height).contains(&position.height);
            if !is_skipped && position.height % partition_count == partition {
                groups.entry(position).or_default().push(event);
            }
        }
        let (mut pages, mut blocks) = (spill.pages.read_values::<(u64, u64)>(), Vec::new());
        for (Position { height, index }, events) in groups {
            if blocks.last().is_none_or(|last: &ExportedBlock| last.header.height < height)
                && let Some(page) =
                    pages.find(|result| !result.as_ref().is_ok_and(|page| page.0 < height))
            {
                let record = export.read_record(&mut page?.1)?;
                BlockPage(blocks) = Format::decode(&record).map_err(io::Error::from)?;
            }
            let block = blocks.iter().find(|block| block.header.height == height);
            let target = block.and_then(|block| block.events.get(index as usize));
            excess_returns.extend(check_group(target, &events)?);
        }
    }
    Ok(excess_returns)
}

/// Checks the `events`, in the order of the chain, that name the event `target`.
fn check_group(
    target: Option<&Event>,
    events: &[LinkedEvent],
) -> Result<Option<ExcessReturn>, Fault> {
    let is_credit = matches!(
        target,
        Some(
            Event::Request { outcome: Outcome::Settled, .. }
                | Event::Decision { refusal: None, .. }
        )
    );
    let (mut returned_amount, mut incident) = (0_i128, None);
    for (index, event) in events.iter().enumerate() {
        let LinkedEvent { transfer, is_refund, is_rebuilt, version } = event;
        let id = transfer.id;
        let original = target.and_then(Event::get_transfer).filter(|original| {
            is_credit
                && original.currency == transfer.currency
                && transfer.get_return().is_some_and(|details| original.id == details.original_id)
                && original.credit_account == transfer.debit_account
                && original.debit_account == transfer.credit_account
        });
        // A refund repeats its hold, whose link was checked.
        if original.is_none() && *is_refund {
            continue;
        }
        let original = original.ok_or_else(|| {
            Fault::Rule(format!("the event that transfer {id} names is not its original"))
        })?;
        let amount = i128::from(transfer.amount.get());
        returned_amount += if *is_refund { -amount } else { amount };
        // A rebuild repeats all holds before any refund.
        let is_interim = *is_rebuilt && events.get(index + 1).is_some_and(|event| event.is_rebuilt);
        let excess =
            u64::try_from(returned_amount - i128::from(original.amount.get())).unwrap_or(0);
        if is_interim || (excess == 0 && incident.is_none()) {
            continue;
        }
        let is_explained = excess == 0
            || (*is_refund && incident.is_some())
            || (*version < ProtocolVersion::V5 && has_skipped_number(&events[..=index]));
        require_rule(is_explained, || {
            format!("with return {id}, the returns of transfer {} exceed it", original.id)
        })?;
        incident = Some(ExcessReturn {
            original_id: original.id.to_string(),
            sender: original.debit_account.bank().0,
            receiver: original.credit_account.bank().0,
            amount: original.currency.format_amount(excess).to_string(),
            currency: original.currency.code().to_owned(),
        });
    }
    Ok(incident)
}

/// Returns whether a number between those of the returns in `events` is missing, and each return is
/// within the amount that its sender took for returnable.
fn has_skipped_number(events: &[LinkedEvent]) -> bool {
    let returns = events.iter().filter_map(|it| Some((it.transfer.get_return()?, &it.transfer)));
    let numbers = BTreeSet::from_iter(returns.clone().map(|(details, _)| details.number));
    numbers.iter().zip(numbers.iter().skip(1)).any(|(lower, upper)| upper - lower > 1)
        && returns.into_iter().all(|(details, it)| it.amount.get() <= details.returnable_amount)
}

#[cfg(test)]
mod tests;
