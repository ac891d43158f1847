//! A bank's cancellation of its holds.
//!
//! The lookup only spares the log the requests that cannot succeed. Execution decides each of the
//! others, and the answer is read from the history afterwards, so a resend gets the same one.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use zledger_types::service::{Acknowledgement, ReceiptMode, RequestResult, ServiceError};
use zledger_types::{
    BankId, CredentialId, Event, NumberedHold, Outcome, Position, ProtocolVersion, Receipt,
    Request, RequestKey, Signer, TransferId, split_into_batches,
};

use super::Service;
use crate::Ports;
use crate::history::{HistoryReader, Side};

impl<P: Ports> Service<P> {
    /// Refunds each of the transfers `ids` of `bank` that is held here and never left the region.
    /// The result is [`RequestResult::Recorded`] if it was cancelled or has expired, now or before.
    pub async fn cancel_transfers(
        &self,
        credential: CredentialId,
        bank: BankId,
        ids: Vec<TransferId>,
        mode: ReceiptMode,
    ) -> Result<Acknowledgement, ServiceError> {
        self.wait_until_current().await?;
        self.require_version(ProtocolVersion::V4).await?;
        let keys: Arc<[_]> = ids.into_iter().map(|id| RequestKey { bank, id }).collect();
        let mut loaded_blocks = Vec::new();
        let lookup = self.read_blocks(bank, keys.len(), &mut loaded_blocks, move |reader| {
            let events = find_requests(&keys, reader)?;
            let mut listed_ids = HashSet::new();
            let holds = (events.iter().flatten().filter_map(get_hold))
                .filter(|hold| listed_ids.insert(hold.transfer.id));
            let is_open = |hold: &NumberedHold| {
                reader.get_cancellations(&hold.transfer).can_cancel(hold.sequence)
            };
            let requests: Vec<_> =
                holds.filter(is_open).map(|hold| Request::Cancel(Box::new(hold))).collect();
            Ok((Arc::<[_]>::from(events), requests))
        });
        let (events, requests) = lookup.await?;
        let mut is_write = false;
        let response = async {
            // Each request has its whole transfer, so their details can exceed one batch.
            for batch in split_into_batches(&requests) {
                self.submit(credential, batch.to_vec(), ReceiptMode::Shared).await?;
                is_write = true;
            }
            let signer = self.get_signer(zledger_types::LATEST_HEIGHT)?;
            let item_count = events.len();
            let work =
                move |reader: &mut HistoryReader<'_>| acknowledge(&events, mode, &signer, reader);
            self.read_blocks(bank, item_count, &mut loaded_blocks, work).await
        };
        let result = response.await;
        result.map_err(|error| match is_write {
            true => ServiceError::UnknownOutcome(error.to_string()),
            false => error,
        })
    }
}

/// Returns the event of each key's request, if that is a transfer.
fn find_requests(
    keys: &[RequestKey],
    reader: &mut HistoryReader<'_>,
) -> io::Result<Vec<Option<Event<'static>>>> {
    let mut events = vec![None; keys.len()];
    reader.find_events(Side::Source, keys, |index, _, event| {
        events[index] = event.get_transfer().is_some().then(|| event.into_owned());
    })?;
    Ok(events)
}

fn get_hold(event: &Event<'_>) -> Option<NumberedHold> {
    let &Event::Request { outcome: Outcome::Held { sequence }, .. } = event else { return None };
    Some(NumberedHold { sequence, transfer: event.get_transfer()?.clone() })
}

fn acknowledge(
    events: &[Option<Event<'_>>],
    mode: ReceiptMode,
    signer: &Signer,
    reader: &mut HistoryReader<'_>,
) -> io::Result<Acknowledgement> {
    let (mut results, mut cancellations) =
        (vec![RequestResult::NotFound; events.len()], Vec::new());
    for (index, event) in events.iter().enumerate() {
        let Some(event) = event else { continue };
        let status = reader.get_status(event)?;
        results[index] = RequestResult::TooLate(status);
        let Some(hold) = get_hold(event) else { continue };
        if let Some(position) = reader.find_cancellation(&hold.transfer, hold.sequence)? {
            cancellations.push((position, index, status));
            continue;
        }
        let channel = reader.get_cancellations(&hold.transfer);
        if channel.needs_confirmation && hold.sequence >= channel.sendable_count {
            results[index] = RequestResult::HeadUnconfirmed;
        }
    }
    cancellations.sort_unstable_by_key(|&(position, index, _)| (position, index));
    let mut receipts: Vec<Receipt> = Vec::new();
    for group in cancellations.chunk_by(|left, right| left.0.height == right.0.height) {
        let is_run = |left: Position, right: Position| right.index <= left.index + 1;
        let mut ranges = Vec::new();
        for run in
            group.chunk_by(|left, right| mode == ReceiptMode::Shared && is_run(left.0, right.0))
        {
            let receipt_index = receipts.len() + ranges.len();
            for &(position, index, status) in run {
                results[index] = RequestResult::Recorded { status, position, receipt_index };
            }
            ranges.push(run[0].0.index..run[run.len() - 1].0.index + 1);
        }
        receipts.extend(reader.create_receipts(group[0].0, &ranges, signer)?);
    }
    Ok(Acknowledgement { results, receipts, has_resends: false })
}
