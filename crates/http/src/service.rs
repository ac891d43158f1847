//! The state that handlers share, and the steps common to all writes.

use std::{fmt::Display, sync::Arc};

use axum::{http::HeaderValue, response::Response};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use zledger_api::{self as api, ProblemCode};
use zledger_types::service::{Acknowledgement, ReceiptMode, ReplicaStatus};
use zledger_types::{
    ClientIdentity, CredentialId, Directory, Genesis, Principal, ProtocolVersion, RegionId, Request,
};

use crate::{
    Backend,
    activity::{PageQueue, ReadAhead},
    admission::{Permit, Share},
    cpu_budget::{CpuBudgets, Meter},
    decode::decode_json,
    error::{Error, Result},
    fair_queue::FairQueue,
    guard::attach_permit,
    known_banks::KnownBanks,
    metrics::Metrics,
    pools::Pools,
    render::{Renderer, encode_json},
    throttle::Throttle,
    validate::{ValidateWrite, Validator, validate_list},
};

/// Work on more items than this leaves the async worker threads.
pub(crate) const MAX_INLINE_ITEMS: usize = 32;
/// The size of one transfer in JSON, to estimate the number of items in a body.
pub(crate) const TYPICAL_ITEM_BYTES: usize = 150;
/// The memory of one item's result in a reply: with its own receipt, and with a shared one.
pub(crate) const RESULT_BYTES: usize = 1024;
const SHARED_RESULT_BYTES: usize = 256;
/// The number of threads that may parse or render batches at once.
const MAX_BLOCKING_THREADS: usize = 4;

pub(crate) struct Service<B> {
    pub backend: Arc<B>,
    pub region: RegionId,
    pub api_urls: Vec<String>,
    pub renderer: Renderer,
    pub pools: Pools,
    pub cpu_budgets: CpuBudgets,
    pub metrics: Metrics,
    pub proof_throttle: Throttle,
    pub export_throttle: Throttle,
    pub read_queue: PageQueue,
    pub encode_queue: PageQueue,
    pub read_ahead: ReadAhead,
    genesis: Arc<Genesis>,
    banks: Arc<KnownBanks>,
    leader_headers: Vec<Option<HeaderValue>>,
    blocking_threads: FairQueue,
}

impl<B: Backend> Service<B> {
    pub fn new(backend: Arc<B>, genesis: Arc<Genesis>, api_urls: Vec<String>) -> Self {
        let ReplicaStatus { region, replica, .. } = backend.get_status();
        let metrics = Metrics::new(genesis.get_region_name(region), replica);
        Self {
            backend,
            region,
            leader_headers: api_urls.iter().map(|url| url.parse().ok()).collect(),
            api_urls,
            renderer: Renderer { genesis: genesis.clone(), region },
            pools: Pools::new(),
            cpu_budgets: CpuBudgets::new(metrics.delayed_requests.clone()),
            metrics,
            proof_throttle: Throttle::new(),
            export_throttle: Throttle::new(),
            banks: Arc::new(KnownBanks::new(genesis.clone())),
            read_queue: PageQueue::new(),
            encode_queue: PageQueue::new(),
            read_ahead: ReadAhead::new(),
            genesis,
            blocking_threads: FairQueue::new(MAX_BLOCKING_THREADS),
        }
    }

    pub fn get_leader_header(&self) -> Option<HeaderValue> {
        let leader = self.backend.get_leader()?;
        match self.leader_headers.get(usize::from(leader)) {
            Some(header) => header.clone(),
            None => self.get_api_url(leader)?.parse().ok(),
        }
    }

    /// Returns the configured URL of `replica`, or else the one in its member set.
    pub fn get_api_url(&self, replica: u8) -> Option<String> {
        self.api_urls.get(usize::from(replica)).cloned().or_else(|| {
            let membership = self.backend.get_membership();
            let member = membership.get_current().members.get(&replica)?;
            Some(member.endpoints.as_ref()?.api_url.clone())
        })
    }

    /// Without `shows_transfers`, the status has no evidence that contains a transfer.
    pub fn get_status(&self, shows_transfers: bool) -> api::Status {
        let (status, host) = (self.backend.get_status(), self.backend.get_host_status());
        let leader_url = status.leader.and_then(|leader| self.get_api_url(leader));
        let administration = self.backend.get_administration();
        self.renderer.render_status(status, host, &administration, leader_url, shows_transfers)
    }

    pub fn create_validator(&self, principal: Principal) -> Validator {
        let (genesis, banks) = (self.genesis.clone(), self.banks.clone());
        Validator { genesis, banks, region: self.region, principal }
    }

    /// Reads the bank directory, linearizably.
    pub async fn read_directory(&self) -> Result<Arc<Directory>> {
        let settings = self.backend.read_settings().await?;
        let directory = settings.administration.get_directory(&self.genesis);
        self.banks.update(&directory);
        Ok(directory)
    }

    /// Returns once the replica has executed every confirmed revocation. Data that was read ahead
    /// may be sent only after that.
    pub async fn wait_for_revocations(&self) -> Result<()> {
        Ok(self.backend.read_settings().await.map(drop)?)
    }

    /// Validates parameters that can name a bank.
    pub async fn validate<Output>(
        &self,
        principal: Principal,
        validate: impl Fn(&Validator) -> Result<Output>,
    ) -> Result<Output> {
        let attempt = || std::future::ready(validate(&self.create_validator(principal)));
        self.retry_for_new_bank(attempt).await
    }

    /// Repeats a validation that refused a bank once more, with the current directory.
    async fn retry_for_new_bank<Output, Attempt: Future<Output = Result<Output>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> Result<Output> {
        match attempt().await {
            Err(error) if error.is_unknown_bank() => {}
            result => return result,
        }
        self.read_directory().await?;
        attempt().await
    }

    /// Handles a body that holds one write.
    pub async fn handle_write<Document, Id>(
        &self,
        ClientIdentity { principal, credential, .. }: ClientIdentity,
        body: Bytes,
        validate: ValidateWrite<Document, Id>,
    ) -> Result<Response>
    where
        Document: DeserializeOwned + 'static,
        Id: Display + Serialize + Send + 'static,
    {
        let (id, request) = self.parse_body(principal, body, validate).await?;
        self.submit_request(credential, id, request).await
    }

    /// Handles a body that holds a batch of writes.
    pub async fn handle_batch<Document, Id>(
        &self,
        ClientIdentity { principal, credential, .. }: ClientIdentity,
        body: Bytes,
        mode: api::ReceiptMode,
        validate: ValidateWrite<Document, Id>,
    ) -> Result<Response>
    where
        Document: DeserializeOwned + 'static,
        Id: Display + Serialize + Send + 'static,
    {
        let validate_batch = move |validator: &Validator, batch: api::Batch<Document>| {
            let items = validate_list("items", batch.items, |item| validate(validator, item))?;
            Ok(items.into_iter().unzip())
        };
        let (ids, requests): (Vec<_>, _) = self.parse_body(principal, body, validate_batch).await?;
        let (mode, permit) = self.reserve_batch_reply(principal, ids.len(), mode)?;
        let requests = self.attribute_requests(credential, requests);
        let acknowledgement = self.backend.submit(credential, requests, mode).await?;
        exempt_new_writes(&acknowledgement);
        let reply = self.render_reply(ids.len(), move |renderer| {
            Ok(renderer.render_batch(ids, &acknowledgement, mode))
        });
        Ok(attach_permit(reply.await?, permit).await)
    }

    /// Reserves the memory of `item_count` results, before the batch has any effect.
    pub fn reserve_batch_reply(
        &self,
        principal: Principal,
        item_count: usize,
        mode: api::ReceiptMode,
    ) -> Result<(ReceiptMode, Permit<Share>)> {
        let (mode, result_bytes) = match mode {
            api::ReceiptMode::Individual => (ReceiptMode::Individual, RESULT_BYTES),
            api::ReceiptMode::Shared => (ReceiptMode::Shared, SHARED_RESULT_BYTES),
        };
        Ok((mode, self.pools.reserve_reply(Share::Role(principal), item_count * result_bytes)?))
    }

    /// Submits one valid write, and replies with its outcome under `id`.
    pub async fn submit_request<Id: Display + Serialize + Send + 'static>(
        &self,
        credential: CredentialId,
        id: Id,
        request: Request,
    ) -> Result<Response> {
        let (item_count, mode) = (request.get_weight(), ReceiptMode::Individual);
        let requests = self.attribute_requests(credential, vec![request]);
        let acknowledgement = self.backend.submit(credential, requests, mode).await?;
        self.render_reply(item_count, move |renderer| {
            renderer.render_result(id, &acknowledgement, 0, mode).into_result().map_err(Error)
        })
        .await
    }

    /// Names `credential` in `requests`, which have one type, if the audit trail lists that type.
    /// Below protocol version 4, only a request with a reference gets it, and the replica refuses it.
    fn attribute_requests(&self, credential: CredentialId, requests: Vec<Request>) -> Vec<Request> {
        if !requests.first().is_some_and(|request| request.get_operation().is_attributable()) {
            return requests;
        }
        let active = self.backend.get_administration().protocol_version;
        let attribute =
            |request: Request| match active.max(request.get_version()) < ProtocolVersion::V4 {
                true => request,
                false => request.with_credential(credential),
            };
        requests.into_iter().map(attribute).collect()
    }

    /// Decodes and validates a body of any size.
    pub async fn parse_body<Document: DeserializeOwned, Output: Send + 'static>(
        &self,
        principal: Principal,
        body: Bytes,
        validate: impl Fn(&Validator, Document) -> Result<Output> + Copy + Send + Sync + 'static,
    ) -> Result<Output> {
        let item_count = body.len() / TYPICAL_ITEM_BYTES;
        let attempt = || {
            let (validator, body) = (self.create_validator(principal), body.clone());
            self.run_job(item_count, move || validate(&validator, decode_json(&body)?))
        };
        self.retry_for_new_bank(attempt).await
    }

    /// Renders and encodes a document with `item_count` items.
    pub async fn render_reply<Document: Serialize>(
        &self,
        item_count: usize,
        render: impl FnOnce(&Renderer) -> Result<Document> + Send + 'static,
    ) -> Result<Response> {
        let renderer = self.renderer.clone();
        self.run_job(item_count, move || Ok(encode_json(&render(&renderer)?))).await
    }

    /// Classifies the `error` of a write that must read the history to recognize a resend. Without
    /// a leader it cannot, and the sender must not conclude that an earlier copy had no effect.
    pub fn mark_possible_resend(&self, error: impl Into<Error>) -> Error {
        let Error(problem) = error.into();
        if problem.code != ProblemCode::Unavailable || self.backend.get_leader().is_some() {
            return Error(problem);
        }
        let detail = format!("an earlier copy may have taken effect, and {}", problem.detail);
        Error::new(ProblemCode::OutcomeUnknown, detail)
    }

    /// Runs a large job on a blocking thread. A full batch takes milliseconds, for which it would
    /// otherwise delay every request that shares its worker thread.
    pub async fn run_job<Output: Send + 'static>(
        &self,
        item_count: usize,
        job: impl FnOnce() -> Result<Output> + Send + 'static,
    ) -> Result<Output> {
        if item_count <= MAX_INLINE_ITEMS {
            return job();
        }
        let slot = self.blocking_threads.acquire_slot().await;
        let meter = Meter::get_current();
        let task = tokio::task::spawn_blocking(move || {
            let _slot = slot;
            match meter {
                Some(meter) => meter.measure_work(job),
                None => job(),
            }
        });
        task.await.map_err(|error| Error::new(ProblemCode::InternalError, error))?
    }
}

/// A bank's CPU budget is not charged for a batch or message whose writes are all new.
pub(crate) fn exempt_new_writes(acknowledgement: &Acknowledgement) {
    if let (Some(meter), false) = (Meter::get_current(), acknowledgement.has_resends) {
        meter.exempt_writes(acknowledgement.results.len());
    }
}
