//! Checks that a reply answers its request.

use std::fmt::Display;

use zledger_api::{
    Account, AccountId, BatchReply, BatchResult, FeedPage, Outcome, Problem, ProblemCode,
    StatementPage, Transfer, Uuid,
};

use crate::{Client, Error, FeedQuery, Origin, StatementQuery, receipts::Sent};

/// The error describes the difference.
pub(crate) type Check = Result<(), String>;

/// Returns the reply to a read if it passes `check`.
pub(crate) fn accept_reply<Reply>(
    reply: Reply,
    check: impl FnOnce(&Reply) -> Check,
) -> Result<Reply, Error> {
    check(&reply).map(|()| reply).map_err(Error::InvalidReply)
}

/// A write whose reply is invalid may have taken effect.
pub(crate) fn create_unverified_write_error(cause: String) -> Error {
    Error::OutcomeUnknown(format!("cannot verify the reply: {cause}"))
}

pub(crate) fn check_field<T: PartialEq + Display>(name: &str, actual: T, expected: T) -> Check {
    if actual == expected {
        return Ok(());
    }
    Err(format!("the reply has {name} {actual}; the request has {expected}"))
}

/// Like [`check_field`], for a value that the request may leave open.
pub(crate) fn check_option<T: PartialEq + Display>(
    name: &str,
    actual: T,
    expected: Option<T>,
) -> Check {
    expected.map_or(Ok(()), |expected| check_field(name, actual, expected))
}

/// Checks each item of a lookup that was found against its id.
pub(crate) fn check_lookup<Id, Item>(
    items: &[Option<Item>],
    ids: &[Id],
    check_item: impl Fn(&Item, &Id) -> Check,
) -> Check {
    check_field("the item count", items.len(), ids.len())?;
    let mut pairs = items.iter().zip(ids);
    pairs.try_for_each(|(item, id)| item.as_ref().map_or(Ok(()), |item| check_item(item, id)))
}

pub(crate) fn check_transfer_key(
    (actual_id, debit_account): (Uuid, &AccountId),
    id: Uuid,
    origin: Origin,
) -> Check {
    check_field("id", actual_id, id)?;
    check_option("bank", get_bank(debit_account), origin.bank)?;
    check_option("source_region", debit_account.get_region(), origin.source_region)
}

/// The sequence numbers have no gap, and start at 1 if the query has no cursor.
pub(crate) fn check_feed_page(page: &FeedPage, region: Option<&str>, query: &FeedQuery) -> Check {
    let is_start = query.cursor.as_deref().is_none_or(str::is_empty);
    let first_sequence =
        page.events.first().filter(|_| !is_start).map_or(1, |event| event.sequence);
    for (sequence, event) in (first_sequence..=u64::MAX).zip(&page.events) {
        check_field("sequence", event.sequence, sequence)?;
        check_option("region", event.position.region.as_str(), region)?;
        query.bank.map_or(Ok(()), |bank| check_field("bank", get_bank(&event.account), bank))?;
    }
    Ok(())
}

pub(crate) fn check_statement_page(
    StatementPage { summary, .. }: &StatementPage,
    id: &AccountId,
    query: &StatementQuery,
) -> Check {
    check_field("account", &summary.account, id)?;
    for (name, actual, expected) in
        [("from", summary.from, query.from), ("to", summary.to, query.to)]
    {
        // The server rounds up to a millisecond since 1970.
        let Some(expected) = expected else { continue };
        let difference =
            actual.map(|actual| actual.as_millisecond() - expected.as_millisecond().max(0));
        if !matches!(difference, Some(0 | 1)) {
            return Err(format!("the reply has {name} {actual:?}; the request has {expected}"));
        }
    }
    match query.direction {
        Some(expected) if summary.direction != Some(expected) => {
            Err(format!("the reply lacks the direction {expected}"))
        }
        _ => Ok(()),
    }
}

/// Returns the checkpoint of the reply to a read of `id`. `is_remote` is `None` if the answering
/// region is unknown.
pub(crate) fn check_account_read(
    result: &Result<Account, Error>,
    id: &AccountId,
    is_remote: Option<bool>,
    min_checkpoint: u64,
) -> Result<Option<u64>, String> {
    let (actual_id, checkpoint) = match result.as_ref().map_err(Error::get_problem) {
        Ok(account) => (account.id.as_str(), account.checkpoint),
        Err(Some(Problem { code: ProblemCode::NotFound, value: Some(id), checkpoint, .. })) => {
            (id.as_str(), *checkpoint)
        }
        Err(_) => return Ok(None),
    };
    check_field("account", actual_id, id)?;
    match (checkpoint, is_remote) {
        (Some(number), Some(false)) => {
            Err(format!("the reply to a local read is as of checkpoint {number}"))
        }
        (Some(number), _) if number < min_checkpoint => {
            Err(format!("the reply has checkpoint {number}; min_checkpoint is {min_checkpoint}"))
        }
        (None, Some(true)) => Err("the reply to a remote read has no checkpoint".into()),
        _ => Ok(checkpoint),
    }
}

/// Returns 0, which is no bank, for a malformed `account`.
fn get_bank(account: &AccountId) -> u16 {
    account.split(':').nth(1).and_then(|bank| bank.parse().ok()).unwrap_or(0)
}

impl Client {
    pub(crate) fn check_region(&self, actual: &str, region: &str) -> Check {
        check_option("region", actual, self.get_answering_region(region))
    }

    /// Checks an outcome of `region`, and its receipt.
    pub(crate) async fn check_outcome<Id: PartialEq + Display>(
        &self,
        region: &str,
        outcome: &Outcome<Id>,
        (id, sent): (&Id, Sent<'_>),
    ) -> Check {
        check_field("id", &outcome.id, id)?;
        self.check_region(&outcome.position.region, region)?;
        let Some(verifier) = self.get_verifier() else { return Ok(()) };
        let receipts = Vec::from_iter(outcome.receipt.as_deref());
        let events = verifier.verify_receipts(self, &outcome.position.region, receipts).await?;
        events.check_outcome(outcome, sent)
    }

    /// `describe_item` returns an item's id and request.
    pub(crate) async fn check_batch_reply<Item, Id: PartialEq + Display>(
        &self,
        region: &str,
        reply: &BatchReply<Id>,
        items: &[Item],
        describe_item: fn(&Item) -> (&Id, Sent<'_>),
    ) -> Check {
        check_field("the item count", reply.results.len(), items.len())?;
        for (result, item) in reply.results.iter().zip(items) {
            let (BatchResult::Recorded(Outcome { id, .. }) | BatchResult::Failed { id, .. }) =
                result;
            check_field("id", id, describe_item(item).0)?;
        }
        let Some(verifier) = self.get_verifier() else { return Ok(()) };
        let mut recorded = Vec::new();
        for (result, item) in reply.results.iter().zip(items) {
            if let BatchResult::Recorded(outcome) = result {
                recorded.push((outcome, describe_item(item).1));
            }
        }
        let individual = recorded.iter().filter_map(|(outcome, _)| outcome.receipt.as_ref());
        let receipts = reply.receipts.iter().chain(individual).map(String::as_str).collect();
        let events = verifier.verify_receipts(self, region, receipts).await?;
        recorded.into_iter().try_for_each(|(outcome, sent)| events.check_outcome(outcome, sent))
    }

    /// Checks that the receipt of `transfer` proves its content and status.
    pub(crate) async fn check_transfer(&self, region: &str, transfer: &Transfer) -> Check {
        let Transfer { id, status, reason, position, receipt, .. } = transfer.clone();
        let outcome = Outcome { id, status, reason, position, receipt };
        self.check_outcome(region, &outcome, (&id, Sent::Record(transfer))).await
    }
}
