//! A set of connections to one region, which records every request that it sends.
//!
//! Each thread of the load has a session of its own, so its lock is never contended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use zledger_client::{Client, Error, Method, api};

use crate::accounts::Account;
use crate::check::{ViolationKind, Violations};
use crate::context::{Context, Traffic};
use crate::documents::{
    build_account_id, build_request, convert_account, convert_outcome, convert_transfer,
};
use crate::evidence::{Evidence, RequestKind};
use crate::history::{
    AccountRead, CANCELLED, ChunkedList, Observation, Outcome, RegionHistory, RemoteRead,
    Timestamp, Transfer, TransferRecord,
};
use crate::history_requests::{HistoryRequest, ProofRead};
use crate::report::RequestErrors;

/// The time from a request's scheduled arrival until some later event.
#[derive(Clone, Copy, Debug)]
pub struct TimedSample {
    pub scheduled_at: Timestamp,
    pub microseconds: u64,
}

/// What sessions with one region have recorded.
#[derive(Debug, Default)]
pub struct Recording {
    pub history: RegionHistory,
    pub evidence: Evidence,
    /// Until a poll showed a cross-region transfer final.
    pub finality_samples: ChunkedList<TimedSample>,
    /// Until the generator began to send the request.
    pub send_delays: ChunkedList<TimedSample>,
    pub proof_reads: ChunkedList<ProofRead>,
    pub history_requests: ChunkedList<HistoryRequest>,
    /// When each account read was [refused](is_refusal). None is retried.
    pub failed_account_reads: ChunkedList<Timestamp>,
    /// Replies that are wrong by themselves.
    pub violations: Violations,
    /// Requests without an answer, by kind of request.
    pub errors: BTreeMap<&'static str, RequestErrors>,
}

impl Recording {
    pub fn merge(&mut self, other: Self) {
        self.history.merge(other.history);
        self.evidence.merge(other.evidence);
        self.finality_samples.append(other.finality_samples);
        self.send_delays.append(other.send_delays);
        self.proof_reads.append(other.proof_reads);
        self.history_requests.append(other.history_requests);
        self.failed_account_reads.append(other.failed_account_reads);
        self.violations.merge(other.violations);
        for (kind, errors) in other.errors {
            self.errors.entry(kind).or_default().merge(errors);
        }
    }
}

pub struct Session {
    pub context: Arc<Context>,
    pub region: usize,
    pub recording: Mutex<Recording>,
    /// By bank index.
    pub banks: Vec<Client>,
    /// Account reads address every replica, because a stale follower is the likeliest to be wrong.
    replicas: Vec<Client>,
    traffic: Traffic,
}

impl Session {
    pub fn new(context: &Arc<Context>, region: usize, traffic: Traffic) -> Result<Arc<Self>> {
        let create_client = |bank| context.create_client(&format!("bank-{bank}"), traffic);
        Ok(Arc::new(Self {
            context: context.clone(),
            region,
            recording: Mutex::default(),
            banks: context.layout.banks[region].iter().map(create_client).collect::<Result<_>>()?,
            replicas: context.create_replica_clients(region)?,
            traffic,
        }))
    }

    pub fn take_recording(&self) -> Recording {
        std::mem::take(&mut self.recording.lock())
    }

    pub fn get_region_name(&self) -> &str {
        self.context.get_region_name(self.region)
    }

    /// Returns the client of the bank that owns `account`.
    pub fn get_owner(&self, account: Account) -> &Client {
        &self.banks[self.context.layout.get_bank_index(account)]
    }

    /// Submits new transfers of one bank in one request, and returns their outcomes.
    pub async fn submit_transfers(
        &self,
        transfers: &[Transfer],
        scheduled_at: Timestamp,
    ) -> Result<Vec<Outcome>> {
        let (completed_at, result) = self.send_transfers(transfers).await;
        if let Some(candidates) = self.context.history_samples.get(self.region) {
            candidates.offer_transfers(transfers, result.as_deref().unwrap_or_default());
        }
        let history = &mut self.recording.lock().history;
        let records = match self.traffic {
            Traffic::Live => &mut history.live_transfers,
            Traffic::Bulk => &mut history.backlog_transfers,
        };
        for (index, &transfer) in transfers.iter().enumerate() {
            let acknowledged = result.as_ref().ok().map(|outcomes| outcomes[index]);
            records.push(TransferRecord {
                transfer,
                scheduled_at,
                completed_at,
                acknowledged,
                final_outcome: None,
            });
        }
        result
    }

    /// Sends transfers of one bank again.
    pub async fn resend_transfers(&self, transfers: &[Transfer]) -> Result<()> {
        let invoked_at = self.context.clock.read_time();
        let (completed_at, result) = self.send_transfers(transfers).await;
        self.record_observations(
            transfers,
            invoked_at,
            completed_at,
            result?.into_iter().map(Some),
        );
        Ok(())
    }

    /// Cancels held transfers of one bank. One that is too late keeps its ordinary ending.
    pub async fn cancel_transfers(&self, transfers: &[Transfer]) -> Result<()> {
        let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
        let (client, clock) = (self.get_owner(transfers[0].debit), self.context.clock);
        let scheduled_at = clock.read_time();
        let reply = client.cancel_transfers(self.get_region_name(), &ids, api::ReceiptMode::Shared);
        let reply = reply.await.map_err(|error| self.record_error("cancellation", error))?;
        let completed_at = clock.read_time();
        let (mut cancelled, mut outcomes) = (Vec::new(), Vec::new());
        for (&transfer, result) in transfers.iter().zip(reply.results) {
            let outcome = match result.into_result() {
                Err(problem) if problem.code == api::ProblemCode::TooLate => continue,
                Err(problem) => Err(anyhow!("{problem}")),
                Ok(outcome) => convert_outcome(&self.context.layout, &transfer, &outcome),
            };
            let outcome = outcome.and_then(|outcome| {
                ensure!(outcome.status == CANCELLED, "a cancellation is {:?}", outcome.status);
                Ok(outcome)
            });
            let outcome = outcome.map_err(|error| self.record_invalid_reply(transfer.id, error))?;
            cancelled.push(transfer);
            outcomes.push(outcome);
            self.recording.lock().history.cancellations.push(TransferRecord {
                transfer,
                scheduled_at,
                completed_at,
                acknowledged: Some(outcome),
                final_outcome: Some(outcome),
            });
        }
        if !cancelled.is_empty() {
            let evidence = &mut self.recording.lock().evidence;
            evidence.offer_receipts(
                RequestKind::Cancellation,
                &cancelled,
                &outcomes,
                reply.receipts,
            );
        }
        Ok(())
    }

    /// Looks up transfers of one bank, without recording their outcomes.
    pub async fn lookup_transfers(&self, transfers: &[Transfer]) -> Result<Vec<Option<Outcome>>> {
        let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
        let client = self.get_owner(transfers[0].debit);
        // The finality probe polls with this, and must not measure a follower's lag.
        let client = client.with_spreading(false);
        let replies = client.lookup_transfers(self.get_region_name(), &ids, None).await;
        let replies = replies.map_err(|error| self.record_error("transfer_lookup", error))?;
        ensure!(
            replies.len() == ids.len(),
            "a lookup of {} ids has {} results",
            ids.len(),
            replies.len()
        );
        let convert = |(transfer, reply): (&Transfer, Option<api::Transfer>)| {
            let outcome = convert_transfer(&self.context.layout, transfer, &reply?);
            outcome.map_err(|error| self.record_invalid_reply(transfer.id, error)).ok()
        };
        Ok(transfers.iter().zip(replies).map(convert).collect())
    }

    pub fn record_observations(
        &self,
        transfers: &[Transfer],
        invoked_at: Timestamp,
        completed_at: Timestamp,
        outcomes: impl Iterator<Item = Option<Outcome>>,
    ) {
        let observations = &mut self.recording.lock().history.observations;
        for (transfer, outcome) in transfers.iter().zip(outcomes) {
            observations.push(Observation { id: transfer.id, invoked_at, completed_at, outcome });
        }
    }

    /// Reads the current status of `transfer`.
    pub async fn read_status(&self, transfer: Transfer) -> Result<()> {
        let invoked_at = self.context.clock.read_time();
        let reply = self
            .get_owner(transfer.debit)
            .get_transfer(self.get_region_name(), transfer.id, None)
            .await;
        let completed_at = self.context.clock.read_time();
        let reply = self.allow_not_found("status_read", reply)?;
        let outcome = reply.map(|reply| convert_transfer(&self.context.layout, &transfer, &reply));
        let outcome =
            outcome.transpose().map_err(|error| self.record_invalid_reply(transfer.id, error))?;
        self.record_observations(&[transfer], invoked_at, completed_at, [outcome].into_iter());
        Ok(())
    }

    /// Fetches the proof of `transfer`, which does not exist until a checkpoint covers it.
    pub async fn read_proof(&self, transfer: Transfer) -> Result<Option<api::Proof>> {
        let reply = self
            .get_owner(transfer.debit)
            .get_proof(self.get_region_name(), transfer.id, None, None)
            .await;
        self.allow_not_found("proof_read", reply)
    }

    /// Reads an account of this region from the replica at index `replica`.
    pub async fn read_local_account(&self, replica: usize, account: Account) -> Result<()> {
        let (read, _) = self.read_account("local_read", replica, account, 0).await?;
        self.recording.lock().history.local_reads.push(read);
        Ok(())
    }

    /// Reads an account of another region. With `carries_checkpoint`, it acts as a client that
    /// comes from whichever region has served the highest checkpoint.
    pub async fn read_remote_account(
        &self,
        replica: usize,
        account: Account,
        carries_checkpoint: bool,
    ) -> Result<()> {
        let highest = &self.context.highest_checkpoint;
        let (kind, min_checkpoint) = match carries_checkpoint {
            true => ("remote_read_with_min_checkpoint", highest.load(Relaxed)),
            false => ("remote_read", 0),
        };
        let (read, checkpoint) = self.read_account(kind, replica, account, min_checkpoint).await?;
        highest.fetch_max(checkpoint, Relaxed);
        self.recording.lock().history.remote_reads.push(RemoteRead {
            read,
            min_checkpoint,
            checkpoint,
        });
        Ok(())
    }

    /// Bypasses the client's automatic `min_checkpoint`, which would hide a regression.
    async fn read_account(
        &self,
        kind: &'static str,
        replica: usize,
        account: Account,
        min_checkpoint: u64,
    ) -> Result<(AccountRead, u64)> {
        let id = build_account_id(&self.context.layout, account);
        let path = match min_checkpoint {
            0 => format!("/v1/accounts/{id}"),
            number => format!("/v1/accounts/{id}?min_checkpoint={number}"),
        };
        let invoked_at = self.context.clock.read_time();
        let body = self.replicas[replica]
            .send_raw_request(self.get_region_name(), Method::GET, &path, "")
            .await;
        let read = AccountRead {
            account,
            invoked_at,
            completed_at: self.context.clock.read_time(),
            balance: None,
        };
        if body.as_ref().is_err_and(|error| is_refusal(error, min_checkpoint)) {
            self.recording.lock().failed_account_reads.push(read.completed_at);
        }
        let Some(body) = self.allow_not_found(kind, body)? else {
            return Ok((read, 0));
        };
        let convert = || {
            let reply: api::Account = serde_json::from_slice(&body)?;
            let balance = Some(convert_account(&self.context.layout, account, &reply)?);
            Ok((AccountRead { balance, ..read }, reply.checkpoint.unwrap_or(0)))
        };
        convert().map_err(|error| self.record_invalid_reply(id, error))
    }

    /// Returns the completion time and one outcome per transfer, without recording the transfers.
    pub async fn send_transfers(
        &self,
        transfers: &[Transfer],
    ) -> (Timestamp, Result<Vec<Outcome>>) {
        let (layout, client) = (&self.context.layout, self.get_owner(transfers[0].debit));
        let reply = if let [transfer] = transfers {
            client.send_transfer(&build_request(layout, transfer)).await.map(|mut outcome| {
                api::BatchReply {
                    receipts: Vec::from_iter(outcome.receipt.take()),
                    results: vec![api::BatchResult::Recorded(outcome)],
                }
            })
        } else {
            let requests: Vec<_> =
                transfers.iter().map(|transfer| build_request(layout, transfer)).collect();
            client.send_transfers(&requests, api::ReceiptMode::Shared).await
        };
        let completed_at = self.context.clock.read_time();
        let result = match reply {
            Ok(reply) => self.convert_reply(transfers, reply),
            Err(error) if error.has_code(api::ProblemCode::IdConflict) => Err(error.into()),
            Err(error) => return (completed_at, Err(self.record_error("transfer", error))),
        };
        (completed_at, result.map_err(|error| self.record_invalid_reply(transfers[0].id, error)))
    }

    fn convert_reply(
        &self,
        transfers: &[Transfer],
        reply: api::BatchReply<api::Uuid>,
    ) -> Result<Vec<Outcome>> {
        let (item_count, result_count) = (transfers.len(), reply.results.len());
        ensure!(item_count == result_count, "{item_count} items have {result_count} results");
        ensure!(!reply.receipts.is_empty(), "the acknowledgement has no receipt");
        let outcomes = transfers.iter().zip(reply.results).map(|(transfer, result)| {
            let outcome = result.into_result().map_err(|problem| anyhow!("{problem}"))?;
            convert_outcome(&self.context.layout, transfer, &outcome)
        });
        let outcomes: Vec<_> = outcomes.collect::<Result<_>>()?;
        let saved = &self.context.saved_receipts[transfers[0].debit.get_region()];
        saved.offer_receipt(&reply.receipts[0], self.context.clock.read_time() / 1000);
        self.recording.lock().evidence.offer_receipts(
            RequestKind::Submission,
            transfers,
            &outcomes,
            reply.receipts,
        );
        Ok(outcomes)
    }

    fn allow_not_found<T>(&self, kind: &'static str, reply: Result<T, Error>) -> Result<Option<T>> {
        match reply {
            Ok(reply) => Ok(Some(reply)),
            Err(error) if error.has_code(api::ProblemCode::NotFound) => Ok(None),
            Err(error) => Err(self.record_error(kind, error)),
        }
    }

    fn record_error(&self, kind: &'static str, error: Error) -> anyhow::Error {
        let errors = RequestErrors { count: 1, example: error.to_string() };
        self.recording.lock().errors.entry(kind).or_default().merge(errors);
        error.into()
    }

    pub fn record_invalid_reply(
        &self,
        subject: impl std::fmt::Display,
        error: anyhow::Error,
    ) -> anyhow::Error {
        let description = format_args!("reply about {subject}: {error:#}");
        self.recording.lock().violations.add(ViolationKind::InvalidReply, description);
        error
    }
}

/// Returns whether the `error` of an account read counts toward `max_refusals`. The API must refuse
/// a `min_checkpoint` that the region does not have yet, so only that cause is exempt.
fn is_refusal(error: &Error, min_checkpoint: u64) -> bool {
    let is_behind = error.to_string().contains("remote accounts are readable at checkpoint");
    !(error.has_code(api::ProblemCode::NotFound) || (min_checkpoint > 0 && is_behind))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_ahead_of_the_readable_checkpoint_is_no_refusal() {
        let behind = "remote accounts are readable at checkpoint 0, which is below 7";
        let cases = [(behind, 7, false), (behind, 0, true), ("too many reads in flight", 7, true)];
        for (cause, min_checkpoint, expected) in cases {
            let error = Error::Unavailable(cause.to_owned());
            assert_eq!(is_refusal(&error, min_checkpoint), expected, "{cause}, {min_checkpoint}");
        }
    }
}
