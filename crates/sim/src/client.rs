//! Client requests: the [`Service`] futures of one process, polled by hand.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use zledger_replica::Service;
use zledger_types::service::{
    Acknowledgement, EvidencePage, EvidenceQuery, PublishedCheckpoint, PublishedProof, ReceiptMode,
    RemoteAccount, ServiceError, TransferRecord,
};
use zledger_types::{Account, AccountId, CredentialId, RegionId, Request, RequestKey};

use crate::check::Invocation;
use crate::process::VirtualPorts;

#[derive(Clone, Debug)]
pub(crate) enum Operation {
    Submit(Vec<Request>, ReceiptMode),
    /// The keys are of one bank.
    Cancel(Vec<RequestKey>, ReceiptMode),
    ReadAccounts(Vec<AccountId>),
    ReadTransfer(RequestKey),
    /// With the lowest acceptable checkpoint.
    ReadRemote(AccountId, u64),
    ReadCheckpoint,
    Prove(RequestKey),
    /// With the lost region.
    ReadEvidence(RegionId, EvidenceQuery),
}

#[derive(Debug)]
pub(crate) enum Reply {
    Acknowledgement(Acknowledgement),
    Accounts(Vec<Option<Account>>),
    Transfer(Option<TransferRecord>),
    Remote(RemoteAccount),
    Checkpoint(PublishedCheckpoint),
    Proof(Box<PublishedProof>),
    Evidence(EvidencePage),
    Error(ServiceError),
}

/// An operation, and where to send it.
#[derive(Clone, Debug)]
pub(crate) struct Job {
    pub region: RegionId,
    /// By default each attempt goes to a random replica.
    pub replica: Option<u8>,
    pub operation: Operation,
    /// Whether the run goes on until the operation has succeeded.
    pub is_required: bool,
}

struct PendingRequest {
    job: Job,
    invocation: Invocation,
    reply: Pin<Box<dyn Future<Output = Reply>>>,
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    pending: Vec<PendingRequest>,
    pub completed: Vec<(Job, Invocation, Reply)>,
    wake_flag: Arc<WakeFlag>,
}

impl Clients {
    pub fn start_request(&mut self, service: Service<VirtualPorts>, job: Job, at: Invocation) {
        let operation = job.operation.clone();
        let reply =
            async move { execute_job(&service, operation).await.unwrap_or_else(Reply::Error) };
        self.pending.push(PendingRequest { job, invocation: at, reply: Box::pin(reply) });
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether a future was woken since the previous call.
    pub fn take_wake_flag(&self) -> bool {
        self.wake_flag.0.swap(false, Ordering::Relaxed)
    }

    pub fn poll_requests(&mut self) {
        let waker = Waker::from(self.wake_flag.clone());
        for mut request in std::mem::take(&mut self.pending) {
            match request.reply.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(reply) => self.completed.push((request.job, request.invocation, reply)),
                Poll::Pending => self.pending.push(request),
            }
        }
    }

    /// Returns the jobs that get no reply, because the process has ended.
    pub fn into_pending_jobs(self) -> impl Iterator<Item = Job> {
        self.pending.into_iter().map(|request| request.job)
    }
}

async fn execute_job(
    service: &Service<VirtualPorts>,
    operation: Operation,
) -> Result<Reply, ServiceError> {
    Ok(match operation {
        Operation::Submit(requests, mode) => {
            Reply::Acknowledgement(service.submit(CredentialId::default(), requests, mode).await?)
        }
        Operation::Cancel(keys, mode) => {
            let ids = keys.iter().map(|key| key.id).collect();
            let reply = service.cancel_transfers(CredentialId::default(), keys[0].bank, ids, mode);
            Reply::Acknowledgement(reply.await?)
        }
        Operation::ReadAccounts(ids) => Reply::Accounts(service.read_accounts(ids).await?),
        Operation::ReadTransfer(key) => {
            let records = service.read_transfers(key.bank, vec![key.id]).await?.remove(0);
            Reply::Transfer(records.into_iter().next())
        }
        Operation::ReadRemote(id, min_checkpoint) => {
            Reply::Remote(service.read_remote_account(id, min_checkpoint).await?)
        }
        Operation::ReadCheckpoint => Reply::Checkpoint(service.read_checkpoint(None).await?),
        Operation::ReadEvidence(region, query) => {
            Reply::Evidence(service.read_channel_evidence(region, query).await?)
        }
        Operation::Prove(key) => {
            Reply::Proof(Box::new(service.prove_transfer(key.bank, key.id, None, None).await?))
        }
    })
}
