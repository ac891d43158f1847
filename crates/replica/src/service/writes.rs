//! A write: look up its keys, have the leader order the new ones, and answer from the history.
//!
//! No write is recorded after the revocation of its credential. The lookup finds any revocation up
//! to its `covered_height`, and the leader refuses the submission if there is one above that. The
//! same holds for alarms and member changes, so every check is repeated with each lookup.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_types::service::{
    Acknowledgement, LimitRefusal, ReceiptMode, RequestResult, ServiceError,
};
use zledger_types::{
    BankId, CredentialId, LATEST_HEIGHT, MAX_BATCH_DETAILS_BYTES, PaymentKey, Position,
    Precondition, Request, Signer,
};

use super::Service;
use super::write_monitor::WriteTimer;
use crate::consensus_actor::{Submission, SubmitError, is_small};
use crate::history::{EventSource, HistoryReader, LoadedBlock, Side};
use crate::{ConsensusInput, Ports};

/// What a write has learned about the log's records of its requests.
#[derive(Default)]
struct Records {
    /// Whether a lookup has found the key of one.
    has_earlier: bool,
    /// Whether a leader may have proposed one for this write.
    may_have_new: bool,
}

impl<P: Ports> Service<P> {
    /// Records `requests`, whose total weight is at most `MAX_BATCH_SIZE`, in order, and before
    /// any revocation of `credential`.
    pub async fn submit(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        mode: ReceiptMode,
    ) -> Result<Acknowledgement, ServiceError> {
        self.submit_conditionally(credential, requests, mode, Precondition::default()).await
    }

    /// Like [`Self::submit`], but records a new request only while `precondition` holds.
    pub async fn submit_conditionally(
        &self,
        credential: CredentialId,
        requests: Vec<Request>,
        mode: ReceiptMode,
        precondition: Precondition,
    ) -> Result<Acknowledgement, ServiceError> {
        // No replica would accept the frame of a much larger block, so the region would stop.
        let byte_count: usize = requests.iter().map(Request::count_details_bytes).sum();
        if byte_count > MAX_BATCH_DETAILS_BYTES {
            return Err(ServiceError::Unsupported(format!(
                "the requests have {byte_count} bytes of details, expected at most {MAX_BATCH_DETAILS_BYTES}"
            )));
        }
        let requests = Arc::new(requests);
        let timer = WriteTimer::start(self, &requests);
        let (mut records, mut loaded_blocks) = (Records::default(), Vec::new());
        let bank = requests.first().map_or(BankId::TREASURY, Request::get_sender);
        let start_us = self.ports.now().monotonic_us;
        let result = async {
            self.get_signer(LATEST_HEIGHT)?;
            let (positions, has_resends) = self
                .record_requests(
                    credential,
                    bank,
                    &requests,
                    &precondition,
                    &mut loaded_blocks,
                    &mut records,
                )
                .await?;
            let signer = self
                .get_signer(positions.iter().map(|position| position.height).max().unwrap_or(0))?;
            let (item_count, own_requests) = (requests.len(), requests.clone());
            let acknowledge = move |reader: &mut HistoryReader<'_>| {
                acknowledge_requests(
                    &own_requests,
                    (&positions, has_resends),
                    mode,
                    &signer,
                    reader,
                )
            };
            let acknowledgement =
                self.read_blocks(bank, item_count, &mut loaded_blocks, acknowledge).await?;
            self.start_leadership_transfer(&requests, &acknowledgement.results);
            Ok(acknowledgement)
        }
        .await;
        // A resend's latency is that of reading the history, and must not slow a drain.
        if result.as_ref().is_ok_and(|acknowledgement| !acknowledgement.has_resends)
            && is_small(&requests)
            && self.context.consensus_actor.get().consensus.is_leader
        {
            let latency_us = self.ports.now().monotonic_us - start_us;
            self.context.write_latencies_us.lock().push(latency_us);
        }
        let result = result.map_err(|error| self.qualify_error(error, &records, &requests));
        timer.finish(result.as_ref().err());
        result
    }

    /// Replaces an `error` that denies any effect with an unknown outcome, if the log may have a
    /// record of `requests`.
    fn qualify_error(
        &self,
        error: ServiceError,
        records: &Records,
        requests: &[Request],
    ) -> ServiceError {
        match error {
            ServiceError::Unavailable(cause)
            | ServiceError::Overloaded(cause)
            | ServiceError::Limited(LimitRefusal { detail: cause, .. })
            | ServiceError::Stopped(cause)
            | ServiceError::Unsupported(cause)
            | ServiceError::PreconditionFailed(cause)
            | ServiceError::Revoked(cause)
                if records.may_have_new =>
            {
                ServiceError::UnknownOutcome(cause)
            }
            // The sender must not conclude that the payment is unpaid.
            ServiceError::Unavailable(cause) if records.has_earlier => {
                ServiceError::UnknownOutcome(format!("an earlier request has this id, and {cause}"))
            }
            ServiceError::Unavailable(cause) if self.may_be_leaderless_resend(requests) => {
                let message = format!("an earlier request may have this id, and {cause}");
                ServiceError::UnknownOutcome(message)
            }
            error => error,
        }
    }

    /// Returns whether the replica has no leader, and its log may have a key of `requests`. A
    /// lookup covers only executed blocks, and after a restart it needs a leader.
    fn may_be_leaderless_resend(&self, requests: &[Request]) -> bool {
        if self.context.consensus_actor.get().consensus.leader.is_some() {
            return false;
        }
        let keys: HashSet<_> = requests.iter().filter_map(Request::get_key).collect();
        // A failed read is not reported as damage, because a new leader may truncate the log.
        !keys.is_empty()
            && self.ports.run_blocking(|| self.context.history.may_have_key(&keys)).unwrap_or(true)
    }

    /// Returns, for each request, the executed position of the first request with its key, and
    /// whether the lookup found any key.
    async fn record_requests(
        &self,
        credential: CredentialId,
        bank: BankId,
        requests: &Arc<Vec<Request>>,
        precondition: &Precondition,
        loaded_blocks: &mut Vec<LoadedBlock>,
        records: &mut Records,
    ) -> Result<(Vec<Position>, bool), ServiceError> {
        let deadline_us = self.get_deadline_us();
        // Its sender is not listed yet. Execution rejects it if that credential is revoked.
        let is_self_issuance =
            Request::find_sole_command(requests).is_some_and(|request| request.is_self_issuance());
        let (mut limit_refusal, mut is_lookup_current) = (None, false);
        loop {
            let requests = requests.clone();
            let lookup = self.read_blocks(bank, requests.len(), loaded_blocks, move |reader| {
                (is_self_issuance || !reader.is_revoked(credential))
                    .then(|| look_up_requests(&requests, reader))
                    .transpose()
            });
            let Some((known, mut submission)) = lookup.await? else {
                return Err(ServiceError::Revoked(format!("credential {credential} is revoked")));
            };
            records.has_earlier |= known.iter().any(Option::is_some);
            // The records of an earlier attempt would fail the precondition.
            if !(records.may_have_new && submission.requests.is_empty()) {
                self.apply_precondition(bank, precondition, &mut submission)?;
            }
            self.check_versions(&submission.requests).await?;
            self.check_member_command(&submission.requests).await?;
            self.check_debit_scope_command(&submission.requests).await?;
            let admission = self.check_admission(bank, &submission.requests);
            // An older lookup can have missed a resend, or the end of the refusal's cause.
            if admission.is_err() && !std::mem::replace(&mut is_lookup_current, true) {
                self.read_state(deadline_us, |_| ()).await?;
                continue;
            }
            admission?;
            if let Some(refusal) = limit_refusal.take()
                && !submission.requests.is_empty()
            {
                let positions = self.find_recorded_openings(bank, &submission.requests).await?;
                return (positions.filter(|positions| positions.len() == known.len()))
                    .map(|positions| (positions, true))
                    .ok_or_else(|| self.create_limit_error(refusal));
            }
            let result =
                if let Some(refusal) = self.find_limit_refusal(bank, &submission.requests).await? {
                    Err(SubmitError::Limited(refusal))
                } else if submission.requests.is_empty() {
                    // The status of a resent transfer must be current, like any other read.
                    self.read_state(deadline_us, |_| Ok(Vec::new())).await?
                } else {
                    let (reply, receiver) = oneshot::channel();
                    submission.queued_at_us = Some(self.ports.now().monotonic_us);
                    self.ports.send(ConsensusInput::Submit { submission, deadline_us, reply });
                    let result = receiver.await.unwrap_or(Err(SubmitError::Unknown));
                    records.may_have_new |= matches!(result, Ok(_) | Err(SubmitError::Unknown));
                    result
                };
            match result {
                Ok(assigned) => {
                    let mut assigned = assigned.into_iter();
                    let positions =
                        known.iter().filter_map(|position| position.or_else(|| assigned.next()));
                    return Ok((positions.collect(), known.iter().any(Option::is_some)));
                }
                Err(SubmitError::Overloaded) => {
                    return Err(ServiceError::Overloaded(
                        "this sender's share of the leader's queue is full".to_owned(),
                    ));
                }
                // A resend has no limit, and only a current lookup recognises every resend.
                Err(SubmitError::Limited(refusal)) => {
                    limit_refusal = Some(refusal);
                    self.read_state(deadline_us, |_| ()).await?;
                }
                Err(SubmitError::UndecidableDeadline) => {
                    if std::mem::replace(&mut is_lookup_current, true) {
                        return Err(ServiceError::Unavailable(
                            "the region's time is paused or unconfirmed, so it cannot tell whether \
                             a transfer's deadline, an approval's expiry or a drain limit's end has \
                             passed, or on which day to book the request. A time reset is \
                             also refused while the clocks are behind the other regions'"
                                .to_owned(),
                        ));
                    }
                    self.read_state(deadline_us, |_| ()).await?;
                }
                // The lookup may have missed an earlier copy of the command.
                Err(SubmitError::RegionNotSilent(region)) => {
                    if std::mem::replace(&mut is_lookup_current, true) {
                        return Err(ServiceError::Unavailable(format!(
                            "{} has answered within silence_timeout_ms, another region reaches it, \
                             or the leader is too new to tell; stop every replica of that region first",
                            self.context.genesis.get_region_name(region)
                        )));
                    }
                    self.read_state(deadline_us, |_| ()).await?;
                }
                Err(SubmitError::NoLeader) => return Err(self.describe_unavailability()),
                Err(SubmitError::StaleLookup)
                    if precondition.keys.contains(&PaymentKey::RETURN_REFUND) =>
                {
                    let cause = "an earlier return may have been refunded meanwhile";
                    return Err(ServiceError::PreconditionFailed(cause.to_owned()));
                }
                Err(SubmitError::Unknown | SubmitError::StaleLookup) => {
                    if self.ports.now().monotonic_us >= deadline_us {
                        return Err(self.describe_unavailability());
                    }
                    self.read_state(deadline_us, |_| ()).await?;
                }
            }
        }
    }

    /// Checks `precondition` up to at least the lookup of `submission`. The leader checks the rest.
    fn apply_precondition(
        &self,
        bank: BankId,
        precondition: &Precondition,
        submission: &mut Submission,
    ) -> Result<(), ServiceError> {
        submission.guarded_keys = precondition.keys.clone();
        // The index has no key of a refund, so the leader checks every block above the lookup.
        if precondition.keys.contains(&PaymentKey::RETURN_REFUND) {
            submission.covered_height = submission.covered_height.min(precondition.height);
        }
        submission.required_term = precondition.claim.map(|claim| claim.term);
        if precondition.claim.is_some_and(|claim| {
            claim.term != self.context.consensus_actor.get().consensus.term
                || claim.expiry_us <= self.ports.now().monotonic_us
        }) {
            let cause = "the claim on the payments' ids against the other regions has ended";
            return Err(ServiceError::PreconditionFailed(cause.to_owned()));
        }
        let is_met = precondition.keys.is_empty()
            || self.read_history(precondition.keys.len(), |reader| {
                reader.meets_precondition(bank, precondition)
            })?;
        let cause =
            "payments with the same ids, or a debit scope, may have been recorded meanwhile";
        is_met.then_some(()).ok_or_else(|| ServiceError::PreconditionFailed(cause.to_owned()))
    }
}

/// Visits `positions` in the order of the chain, so that each old block is loaded once.
fn acknowledge_requests(
    requests: &[Request],
    (positions, has_resends): (&[Position], bool),
    mode: ReceiptMode,
    signer: &Signer,
    reader: &mut HistoryReader<'_>,
) -> io::Result<Acknowledgement> {
    if positions.len() != requests.len() {
        return Err(create_mismatch_error());
    }
    let mut sorted: Vec<_> = positions.iter().copied().zip(0..).collect();
    sorted.sort_unstable();
    let (mut results, mut receipts) = (vec![RequestResult::Conflict; requests.len()], Vec::new());
    for group in sorted.chunk_by(|(left, _), (right, _)| left.height == right.height) {
        // The event indexes of each of this block's receipts.
        let mut ranges: Vec<Range<u32>> = Vec::new();
        for &(position, request_index) in group {
            let source = reader.read_event(position)?;
            if is_conflict(&requests[request_index], &source, position.index)? {
                continue;
            }
            let end = position.index + 1;
            match ranges.last_mut() {
                Some(range) if mode == ReceiptMode::Shared && range.end >= position.index => {
                    range.end = end;
                }
                _ => ranges.push(position.index..end),
            }
            let status = reader.get_status(&source.get_event(position.index)?)?;
            let receipt_index = receipts.len() + ranges.len() - 1;
            results[request_index] = RequestResult::Recorded { status, position, receipt_index };
        }
        receipts.extend(reader.create_receipts(group[0].0, &ranges, signer)?);
    }
    Ok(Acknowledgement { results, receipts, has_resends })
}

/// Returns whether the request at `index` of `source` has the key of `request`, but other content.
fn is_conflict(request: &Request, source: &EventSource, index: u32) -> io::Result<bool> {
    let recorded = source.get_request(index).ok_or_else(create_mismatch_error)?;
    if request.is_resend_of(recorded) {
        return Ok(false);
    }
    let has_same_key = request.get_key().is_some_and(|key| recorded.get_key() == Some(key));
    has_same_key.then_some(true).ok_or_else(create_mismatch_error)
}

fn create_mismatch_error() -> io::Error {
    io::Error::other("the assigned positions do not match their requests")
}

/// Returns the position of each request whose key is recorded, and a submission of the others.
fn look_up_requests(
    requests: &[Request],
    reader: &mut HistoryReader<'_>,
) -> io::Result<(Vec<Option<Position>>, Submission)> {
    let keyed = requests
        .iter()
        .enumerate()
        .filter_map(|(index, request)| Some((index, request.get_key()?)));
    let (indexes, keys): (Vec<_>, Vec<_>) = keyed.unzip();
    let mut known = vec![None; requests.len()];
    reader.find_events(Side::Source, &keys, |key_index, position, _| {
        known[indexes[key_index]] = Some(position);
    })?;
    let unknown = requests.iter().zip(&known).filter(|(_, position)| position.is_none());
    let requests = unknown.map(|(request, _)| request.clone()).collect();
    Ok((known, Submission::new(reader.height(), requests)))
}
