//! Replies to writes, and their receipts.

use zledger_types::service::{Acknowledgement, RequestResult, ServiceError, Status};
use zledger_types::{Event, Outcome, Position, Receipt, RegionId, Request, RequestKey};

use super::chain::Record;
use super::{Checker, Invocation, Verdict, fail, require};
use crate::coverage::Counter;

impl Checker {
    pub(super) fn record_attempts(&mut self, requests: &[Request]) {
        for (key, request) in list_keyed(requests) {
            self.attempts.entry(key).or_default().push(request.clone());
        }
    }

    /// Checks that the chain has `key` only if an attempt to write it may have succeeded.
    pub(super) fn check_attempted(&self, region: RegionId, key: RequestKey) -> Verdict {
        let Some(Record { request, .. }) = self.chains[region.index()].records.get(&key) else {
            return Ok(());
        };
        require!(
            self.attempts.get(&key).is_some_and(|attempts| attempts.contains(request)),
            Acknowledgement,
            "{request:?} is in the chain, but every reply said that nothing was changed"
        );
        Ok(())
    }

    /// Returns the outcome that the chain of `region` has for `key`.
    #[cfg(test)]
    pub fn find_outcome(
        &self,
        region: RegionId,
        key: &RequestKey,
    ) -> Option<zledger_types::Outcome> {
        self.chains[region.index()].records.get(key).map(|record| record.outcome)
    }

    pub(super) fn check_write_error(
        &mut self,
        at: Invocation,
        requests: &[Request],
        error: &ServiceError,
    ) -> Verdict {
        if matches!(error, ServiceError::UnknownOutcome(_)) {
            self.coverage.count(Counter::UnknownOutcome);
            return Ok(());
        }
        let is_overloaded = matches!(error, ServiceError::Overloaded(_) | ServiceError::Limited(_));
        self.coverage.count(if is_overloaded { Counter::Overloaded } else { Counter::Unavailable });
        for (key, request) in list_keyed(requests) {
            let attempts = self.attempts.entry(key).or_default();
            let index = attempts.iter().position(|attempt| attempt == request);
            attempts.swap_remove(index.expect("the invocation was recorded"));
            self.check_attempted(at.region, key)?;
        }
        Ok(())
    }

    pub(super) fn check_acknowledgement(
        &self,
        at: Invocation,
        requests: &[Request],
        Acknowledgement { results, receipts, .. }: &Acknowledgement,
    ) -> Verdict {
        require!(results.len() == requests.len(), Acknowledgement, "{results:?} for {requests:?}");
        receipts.iter().try_for_each(|receipt| self.check_receipt(at.region, receipt))?;
        let records = &self.chains[at.region.index()].records;
        for (request, &result) in requests.iter().zip(results) {
            let record = request.get_key().and_then(|key| records.get(&key));
            let RequestResult::Recorded { status, position, receipt_index } = result else {
                let has_conflict = record.is_some_and(|record| record.request != *request);
                require!(has_conflict, Acknowledgement, "{request:?} conflicts with nothing");
                self.coverage.count(Counter::Conflict);
                continue;
            };
            let receipt = receipts.get(receipt_index);
            let Some(outcome) =
                receipt.and_then(|receipt| find_outcome(receipt, request, position))
            else {
                fail!(Acknowledgement, "{receipt:?} lacks {request:?} at {position:?}");
            };
            let expected = match (record, outcome) {
                (Some(record), _) => {
                    [at.height, u64::MAX].map(|height| self.get_status(record, height))
                }
                (None, Outcome::Rejected(reason)) => [Status::Rejected(reason); 2],
                (None, _) => [Status::Settled; 2],
            };
            require!(
                expected.contains(&status),
                Linearizability,
                "{request:?} was acknowledged as {status:?}; expected one of {expected:?}"
            );
            self.coverage.count(Counter::Acknowledgement);
            self.coverage.count_if(position.height <= at.height, Counter::DuplicateRequest);
        }
        Ok(())
    }

    /// The header commits to the model's events, so a valid receipt has the model's outcomes.
    pub(super) fn check_receipt(&self, region: RegionId, receipt: &Receipt) -> Verdict {
        let actual = receipt.header;
        let expected = self.chains[region.index()].headers.get(actual.height as usize - 1);
        require!(Some(&actual) == expected, Accounting, "{actual:?}; expected {expected:?}");
        match receipt.verify(&self.genesis) {
            Ok(()) => Ok(()),
            Err(_) if self.is_signed_with_pending_key(receipt) => Ok(()),
            Err(error) => fail!(Verifiability, "{receipt:?} is invalid: {error}"),
        }
    }
}

fn list_keyed(requests: &[Request]) -> impl Iterator<Item = (RequestKey, &Request)> {
    requests.iter().filter_map(|request| Some((request.get_key()?, request)))
}

fn find_outcome(receipt: &Receipt, expected: &Request, position: Position) -> Option<Outcome> {
    let offset = position.index.checked_sub(receipt.first_index)?;
    let Event::Request { request, outcome } = receipt.events.get(offset as usize)? else {
        return None;
    };
    (receipt.header.height == position.height && **request == *expected).then_some(*outcome)
}
