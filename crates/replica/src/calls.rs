//! Reads that another replica must answer: a mirror replica, or the leader of another region.
//!
//! An answer that takes milliseconds, or waits for the disk, is made in the [read
//! queues](crate::read_queue), so that it delays no other call.

mod debit_keys;
mod payment_claims;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_storage::{LogRepair, run_without_waiting};
use zledger_types::encoding::Format;
use zledger_types::service::RemoteAccount;
use zledger_types::{
    AccountId, BankId, CertifiedHead, DebitScope, EventProof, PaymentLookup, PriorityClass,
    ProtocolVersion, RegionId, RequestKey, Transfer, TransferId,
};

use self::debit_keys::DebitKeyFetcher;
pub(crate) use self::debit_keys::{DebitCursor, DebitPage, SharedDebitKeys, compute_fingerprint};
use self::payment_claims::PaymentClaims;
pub(crate) use self::payment_claims::{CLAIM_VALIDITY_US, ClaimToken};
use crate::archive::{is_archive_error, needs_archive, run_without_archive};
use crate::consensus_actor::EXPIRY_INTERVAL_US;
use crate::context::Context;
use crate::gateway_actor::RoutedMessage;
use crate::history::{HistoryReader, Side};
use crate::peer_versions::MemberVersions;
use crate::read_queue::{ReadClass, Requester};
use crate::repair::{RepairActor, RepairMessage};
use crate::{Actor, ConsensusInput, GatewayInput, PeerMessage, Ports, ReadJob};

/// How many calls may wait for a read barrier.
const MAX_WAITING_CALL_COUNT: usize = 1024;
/// How often the read barriers of waiting calls are checked.
const BARRIER_POLL_INTERVAL_US: u64 = 2_000;

/// A replica, or a region's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The region.
    pub region: RegionId,
    /// The replica's index, or `None` for the leader.
    pub replica: Option<u8>,
}

/// A read of data that the caller lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Reads the mirror of an account at this readable checkpoint or a later one.
    ReadMirror(AccountId, u64),
    /// Reads the highest head that the callee certified as a leader.
    ReadCertifiedHead,
    /// Proves the callee's events of a transfer, which the caller has not received yet.
    ProveSteps {
        /// The callee's part in the transfer.
        side: Side,
        /// The region of the debit account.
        source: RegionId,
        /// The transfer's key.
        key: RequestKey,
        /// The callee's height in the checkpoint.
        height: u64,
    },
    /// Reads the protocol versions that the members of the callee's region support.
    ReadMemberVersions,
    /// Selects, linearizably, the ids under which the bank has sent a transfer from the callee's
    /// region. It is sent only before version 4.
    FindUsedIds(BankId, Vec<TransferId>),
    /// Reads, linearizably, the bank's transfers in the callee's region that match the lookup.
    FindPayments(BankId, PaymentLookup),
    /// Lists the banks whose ISO 20022 payments the callee's region has debited or may debit, once it
    /// has activated version 4.
    ListDebitedBanks,
    /// Makes the callee publish every head for a while, even if the ledger is idle. Its result is
    /// always [`CallResult::Unavailable`].
    RequestHeads,
    /// Like `ReadCertifiedHead`, with the heads that it depends on.
    ReadCertifiedCut,
    /// Claims the bank's ids at the leader of the caller's own region.
    OpenClaims(BankId, Vec<TransferId>),
    /// Makes those claims final, unless one was yielded.
    ConfirmClaims(BankId, Vec<TransferId>, ClaimToken),
    /// Asks the leader of another region to give up its claims on the ids.
    YieldClaims(BankId, Vec<TransferId>),
    /// Reads, linearizably, the debit scope that the callee's region has recorded for the bank.
    ReadDebitScope(BankId),
    /// Reads, linearizably, the next page of the bank's ISO 20022 payments in the callee's region.
    ListDebitKeys(BankId, Option<DebitCursor>),
    /// Reads the times at which the callee credited the bank's transfers from the region.
    ReadCreditTimes(BankId, RegionId, Vec<TransferId>),
}

/// The answer to a [`Call`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CallResult {
    /// The callee lacks the data too.
    Unavailable,
    /// See [`Call::ReadMirror`].
    Account(RemoteAccount),
    /// See [`Call::ReadCertifiedHead`].
    CertifiedHead(Arc<CertifiedHead>),
    /// See [`Call::ProveSteps`].
    Steps(Vec<EventProof>),
    /// See [`Call::ReadMemberVersions`].
    MemberVersions(MemberVersions),
    /// See [`Call::FindUsedIds`].
    UsedIds(Vec<TransferId>),
    /// See [`Call::FindPayments`].
    Payments(Vec<Transfer>),
    /// See [`Call::ListDebitedBanks`].
    DebitedBanks(Vec<BankId>),
    /// See [`Call::ReadCertifiedCut`].
    CertifiedCut(zledger_types::Cut),
    /// See [`Call::OpenClaims`] and [`Call::ConfirmClaims`]. It is `None` if a claim was yielded.
    Claims(Option<ClaimToken>),
    /// See [`Call::YieldClaims`]: the ids that stay claimed.
    ClaimedIds(Vec<TransferId>),
    /// See [`Call::ReadDebitScope`].
    DebitScope(Option<DebitScope>),
    /// See [`Call::ListDebitKeys`].
    DebitKeys(DebitPage),
    /// See [`Call::ReadCreditTimes`].
    CreditTimes(Vec<(TransferId, u64)>),
}

impl Call {
    /// Returns whether the answer must include every block that was committed before the call.
    fn needs_read_barrier(&self) -> bool {
        matches!(
            self,
            Self::FindUsedIds(..)
                | Self::FindPayments(..)
                | Self::YieldClaims(..)
                | Self::ReadDebitScope(_)
                | Self::ListDebitKeys(..)
        )
    }

    /// Answers from this replica's own data.
    pub(crate) fn response(&self, context: &Context) -> io::Result<CallResult> {
        Ok(match *self {
            Self::ReadMirror(id, checkpoint) => context
                .mirror
                .read(id, checkpoint)?
                .map_or(CallResult::Unavailable, CallResult::Account),
            Self::ReadCertifiedCut => (context.gateway.get().certified_cut.as_deref().cloned())
                .map_or(CallResult::Unavailable, CallResult::CertifiedCut),
            Self::ReadCertifiedHead => (context.gateway.get().certified_cut.as_ref())
                .and_then(|cut| cut.0[context.region().index()].clone())
                .map_or(CallResult::Unavailable, CallResult::CertifiedHead),
            Self::ReadMemberVersions => CallResult::MemberVersions(
                context.peer_versions.list_members(context.get_membership().get_current()),
            ),
            Self::FindUsedIds(bank, ref ids) => {
                let keys: Vec<_> = ids.iter().map(|&id| RequestKey { bank, id }).collect();
                let (mut reader, mut used_ids) = (HistoryReader::new(&context.history), Vec::new());
                // An index that is not verified yet covers no block.
                if reader.height() == 0 {
                    return Ok(CallResult::Unavailable);
                }
                reader.find_events(Side::Source, &keys, |_, _, event| {
                    used_ids.extend(event.get_transfer().map(|transfer| transfer.id));
                })?;
                CallResult::UsedIds(used_ids)
            }
            Self::FindPayments(bank, ref lookup) => {
                match HistoryReader::new(&context.history).find_payments(bank, lookup)? {
                    // An index that is not verified yet covers no block.
                    records if records.height == 0 => CallResult::Unavailable,
                    records => {
                        // The caller compares only ids and digests, and a result's size is limited.
                        let mut transfers = records.into_transfers();
                        transfers.iter_mut().for_each(Transfer::conceal_details);
                        CallResult::Payments(transfers)
                    }
                }
            }
            Self::ListDebitedBanks => HistoryReader::new(&context.history)
                .list_debited_banks(context.region())?
                .map_or(CallResult::Unavailable, CallResult::DebitedBanks),
            // Only the actor has the claims.
            Self::OpenClaims(..) | Self::ConfirmClaims(..) | Self::YieldClaims(..) => {
                CallResult::Unavailable
            }
            Self::ReadDebitScope(bank) => CallResult::DebitScope(
                context.history.get_view().administration.debit_scopes.get(&bank).copied(),
            ),
            Self::ListDebitKeys(bank, cursor) => HistoryReader::new(&context.history)
                .list_debit_keys(bank, cursor)?
                .map_or(CallResult::Unavailable, CallResult::DebitKeys),
            Self::ReadCreditTimes(bank, source, ref ids) => CallResult::CreditTimes(
                HistoryReader::new(&context.history).find_credit_times((bank, source), ids)?,
            ),
            Self::RequestHeads => {
                context.activity_count.fetch_add(1, Ordering::Relaxed);
                CallResult::Unavailable
            }
            Self::ProveSteps { side, source, key, height } => {
                let mut reader = HistoryReader::new(&context.history);
                match reader.find_first_event(side, Some(source), key)? {
                    Some(first) if reader.covers_height(height) => {
                        CallResult::Steps(reader.prove_steps(&first, height)?)
                    }
                    _ => CallResult::Unavailable,
                }
            }
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Body {
    Call(Call),
    Result(CallResult),
}

/// A call or its result, on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallMessage {
    pub(crate) from: Address,
    to: Address,
    id: u64,
    body: Body,
}

impl CallMessage {
    /// Returns whether the message shows a payment to whoever reads it.
    pub(crate) fn contains_transfer(&self) -> bool {
        matches!(
            self.body,
            Body::Result(
                CallResult::Steps(_)
                    | CallResult::Payments(_)
                    | CallResult::DebitKeys(_)
                    | CallResult::CreditTimes(_)
            )
        )
    }

    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match &self.body {
            Body::Call(Call::ProveSteps { side: Side::Cancellation, .. }) => ProtocolVersion::V4,
            Body::Call(
                Call::ReadMirror(..) | Call::ReadCertifiedHead | Call::ProveSteps { .. },
            )
            | Body::Result(CallResult::Unavailable | CallResult::Account(_)) => ProtocolVersion::V1,
            Body::Result(CallResult::CertifiedHead(certified)) => {
                CertifiedHead::find_version([certified])
            }
            Body::Call(Call::RequestHeads | Call::ReadCertifiedCut)
            | Body::Result(CallResult::CertifiedCut(_)) => ProtocolVersion::V4,
            Body::Result(CallResult::Steps(steps)) => {
                ProtocolVersion::find_highest(steps.iter().map(|step| step.event.get_version()))
            }
            Body::Call(
                Call::OpenClaims(..)
                | Call::ConfirmClaims(..)
                | Call::YieldClaims(..)
                | Call::ReadDebitScope(_)
                | Call::ListDebitKeys(..)
                | Call::ReadCreditTimes(..),
            )
            | Body::Result(
                CallResult::Claims(_)
                | CallResult::ClaimedIds(_)
                | CallResult::DebitScope(_)
                | CallResult::DebitKeys(_)
                | CallResult::CreditTimes(_),
            ) => ProtocolVersion::V5,
            Body::Call(Call::ReadMemberVersions) | Body::Result(CallResult::MemberVersions(_)) => {
                ProtocolVersion::V2
            }
            Body::Call(Call::FindUsedIds(..)) | Body::Result(CallResult::UsedIds(_)) => {
                ProtocolVersion::V3
            }
            Body::Call(Call::FindPayments(..) | Call::ListDebitedBanks)
            | Body::Result(CallResult::Payments(_) | CallResult::DebitedBanks(_)) => {
                ProtocolVersion::V4
            }
        }
    }
}

/// An input of [`CallActor`].
pub enum CallInput {
    /// Starts a call. The reply is dropped after `timeout_us`.
    Start {
        /// The callee.
        to: Address,
        /// The call.
        call: Call,
        /// How long to wait.
        timeout_us: u64,
        /// Receives the result.
        reply: oneshot::Sender<CallResult>,
    },
    /// A message to answer, complete or pass on.
    Message(Box<CallMessage>),
    /// Answers a call that has turned out to need archived blocks.
    ReadArchive(Box<ArchiveCall>),
    /// A message about a corrupted log, from the replica with the index.
    Repair(u8, RepairMessage),
    /// Runs a job of [`Ports::spawn_read`] for a driver that has no threads.
    Run(ReadJob),
    /// Asks for a reply, which shows that the actor is not blocked.
    Ping(oneshot::Sender<()>),
}

/// A call that moves to the threads that may wait for the archive.
pub struct ArchiveCall {
    caller: Address,
    id: u64,
    call: Call,
    requester: Requester,
}

/// A call that is answered once the history includes every block that was committed before it.
struct WaitingCall {
    caller: Address,
    id: u64,
    call: Call,
    barrier: oneshot::Receiver<()>,
}

struct PendingCall {
    callee: RegionId,
    deadline_us: u64,
    reply: oneshot::Sender<CallResult>,
}

/// The actor that makes, routes and answers calls.
pub struct CallActor {
    context: Arc<Context>,
    pending: BTreeMap<u64, PendingCall>,
    /// Starts at a random value, so that no result for an earlier process matches a call.
    next_id: u64,
    next_expiry_us: u64,
    /// At most [`MAX_WAITING_CALL_COUNT`].
    waiting_calls: Vec<WaitingCall>,
    repair: RepairActor,
    claims: PaymentClaims,
    debit_key_fetcher: DebitKeyFetcher,
}

impl CallActor {
    pub(crate) fn new(context: Arc<Context>, seed: u64, repair: Option<Box<LogRepair>>) -> Self {
        Self {
            context,
            pending: BTreeMap::new(),
            next_id: seed >> 1,
            next_expiry_us: 0,
            waiting_calls: Vec::new(),
            repair: RepairActor::new(repair),
            claims: PaymentClaims::default(),
            debit_key_fetcher: DebitKeyFetcher::default(),
        }
    }

    fn get_own_address(&self) -> Address {
        Address { region: self.context.region(), replica: Some(self.context.replica()) }
    }

    fn route_message(&mut self, message: Box<CallMessage>, ports: &impl Ports) {
        let (own, to) = (self.get_own_address(), message.to);
        let next_hop = if to.region == own.region { to.replica } else { self.context.get_leader() };
        match next_hop.filter(|&replica| Some(replica) != own.replica) {
            None if to.region == own.region => self.deliver_message(*message, ports),
            None => ports.send(GatewayInput::Route(
                to.region,
                PriorityClass::Control,
                RoutedMessage::Call(message),
            )),
            // A message takes at most one hop within a region, so it cannot loop.
            Some(replica)
                if message.from == own
                    || message.from.region != own.region && to.region == own.region =>
            {
                ports.send((replica, PeerMessage::Call(message)));
            }
            Some(_) => {}
        }
    }

    /// Answers a call about the leader's claims.
    fn apply_claim_call(&mut self, caller: RegionId, call: Call, now_us: u64) -> CallResult {
        let (status, region) =
            (self.context.consensus_actor.get().consensus, self.context.region());
        match call {
            _ if !status.is_leader => CallResult::Unavailable,
            Call::OpenClaims(bank, ids) if caller == region => {
                let token = self.claims.open_claims((bank, &ids), status.term, now_us);
                token.map_or(CallResult::Unavailable, |it| CallResult::Claims(Some(it)))
            }
            Call::ConfirmClaims(bank, ids, token)
                if caller == region && token.term == status.term =>
            {
                CallResult::Claims(
                    self.claims.confirm_claims((bank, &ids), token, now_us).then_some(token),
                )
            }
            Call::YieldClaims(bank, ids) => CallResult::ClaimedIds(self.claims.yield_claims(
                (bank, &ids),
                caller < region,
                now_us,
            )),
            _ => CallResult::Unavailable,
        }
    }

    fn respond_to_call(&mut self, caller: Address, id: u64, call: Call, ports: &impl Ports) {
        let queue = match call {
            Call::OpenClaims(..) | Call::ConfirmClaims(..) | Call::YieldClaims(..) => {
                let result = self.apply_claim_call(caller.region, call, ports.now().monotonic_us);
                return self.send_result(caller, id, result, ports);
            }
            Call::ProveSteps { key: RequestKey { bank, .. }, .. }
            | Call::FindUsedIds(bank, _)
            | Call::ListDebitKeys(bank, _)
            | Call::ReadCreditTimes(bank, ..)
            | Call::FindPayments(bank, _) => {
                (ReadClass::Processor, Requester::Bank(caller.region, bank))
            }
            _ => match run_without_waiting(|| call.response(&self.context)) {
                Ok(result) => return self.send_result(caller, id, result, ports),
                Err(_) => (ReadClass::Device, Requester::Mirror),
            },
        };
        self.start_read((caller, id, call), queue, ports);
    }

    fn start_read(
        &mut self,
        (caller, id, call): (Address, u64, Call),
        queue @ (class, requester): (ReadClass, Requester),
        ports: &impl Ports,
    ) {
        let (context, from) = (self.context.clone(), self.get_own_address());
        let job = move || {
            let result = match class {
                ReadClass::Archive => call.response(&context),
                _ => run_without_archive(|| call.response(&context)),
            };
            if needs_archive(&result) {
                let call = ArchiveCall { caller, id, call, requester };
                return Some(CallInput::ReadArchive(call.into()).into());
            }
            let result = result.unwrap_or_else(|error| {
                if !is_archive_error(&error) {
                    tracing::error!(%error, ?call, "cannot answer a call");
                    context.health.record_read_error(&error);
                }
                CallResult::Unavailable
            });
            let message = CallMessage { from, to: caller, id, body: Body::Result(result) };
            Some(CallInput::Message(Box::new(message)).into())
        };
        if !self.context.reads.try_start(queue, ports, job) {
            self.send_result(caller, id, CallResult::Unavailable, ports);
        }
    }

    fn poll_waiting_calls(&mut self, ports: &impl Ports) {
        for mut waiting in std::mem::take(&mut self.waiting_calls) {
            let WaitingCall { caller, id, .. } = waiting;
            match waiting.barrier.try_recv() {
                Ok(None) => self.waiting_calls.push(waiting),
                Ok(Some(())) => self.respond_to_call(caller, id, waiting.call, ports),
                Err(oneshot::Canceled) => {
                    self.send_result(caller, id, CallResult::Unavailable, ports)
                }
            }
        }
    }

    fn send_result(&mut self, to: Address, id: u64, result: CallResult, ports: &impl Ports) {
        let (from, body) = (self.get_own_address(), Body::Result(result));
        self.route_message(Box::new(CallMessage { from, to, id, body }), ports);
    }

    fn deliver_message(
        &mut self,
        CallMessage { from, id, body, .. }: CallMessage,
        ports: &impl Ports,
    ) {
        match body {
            Body::Call(call)
                if call.needs_read_barrier()
                    && self.waiting_calls.len() >= MAX_WAITING_CALL_COUNT =>
            {
                self.send_result(from, id, CallResult::Unavailable, ports);
            }
            Body::Call(call) if call.needs_read_barrier() => {
                let (sender, barrier) = oneshot::channel();
                let timeout_us = self.context.settings.get_request_timeout_us();
                ports.send(ConsensusInput::Read {
                    query: Box::new(move |_| _ = sender.send(())),
                    deadline_us: ports.now().monotonic_us + timeout_us,
                });
                self.waiting_calls.push(WaitingCall { caller: from, id, call, barrier });
            }
            Body::Call(call) => self.respond_to_call(from, id, call, ports),
            Body::Result(result) => {
                let is_callee = |_: &u64, call: &mut PendingCall| call.callee == from.region;
                if let Some((_, call)) = self.pending.extract_if(id..=id, is_callee).next() {
                    _ = call.reply.send(result);
                }
            }
        }
    }
}

impl Actor for CallActor {
    type Input = CallInput;

    fn handle(&mut self, input: CallInput, ports: &impl Ports) -> io::Result<()> {
        let message = match input {
            CallInput::Message(message) => message,
            CallInput::Run(job) => {
                job().into_iter().for_each(|effect| ports.send(effect));
                return Ok(());
            }
            CallInput::ReadArchive(call) => {
                let ArchiveCall { caller, id, call, requester } = *call;
                self.start_read((caller, id, call), (ReadClass::Archive, requester), ports);
                return Ok(());
            }
            CallInput::Ping(reply) => {
                _ = reply.send(());
                return Ok(());
            }
            CallInput::Repair(from, message) => {
                return self.repair.handle_message(from, message, &self.context, ports);
            }
            CallInput::Start { to, call, timeout_us, reply } => {
                let (id, deadline_us) = (self.next_id, ports.now().monotonic_us + timeout_us);
                self.next_id += 1;
                self.pending.insert(id, PendingCall { callee: to.region, deadline_us, reply });
                Box::new(CallMessage {
                    from: self.get_own_address(),
                    to,
                    id,
                    body: Body::Call(call),
                })
            }
        };
        self.route_message(message, ports);
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        self.poll_waiting_calls(ports);
        let now_us = ports.now().monotonic_us;
        if now_us >= self.next_expiry_us {
            self.next_expiry_us = now_us + EXPIRY_INTERVAL_US;
            self.pending.retain(|_, call| call.deadline_us > now_us);
        }
        let expiry_us = (!self.pending.is_empty()).then_some(self.next_expiry_us);
        let barrier_us =
            (!self.waiting_calls.is_empty()).then_some(now_us + BARRIER_POLL_INTERVAL_US);
        let repair_us = self.repair.poll(&self.context, ports)?;
        let fetch_us = self.debit_key_fetcher.poll_calls(&self.context, ports);
        Ok([repair_us, fetch_us, expiry_us, barrier_us].into_iter().flatten().min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_results_with_transfers_are_hidden_from_a_relay() {
        let address = Address { region: RegionId(0), replica: None };
        let results = [
            CallResult::Steps(Vec::new()),
            CallResult::Payments(Vec::new()),
            CallResult::DebitedBanks(Vec::new()),
        ];
        let create_message =
            |result| CallMessage { from: address, to: address, id: 0, body: Body::Result(result) };
        let are_hidden = results.map(|result| create_message(result).contains_transfer());
        assert_eq!(are_hidden, [true, true, false]);
    }
}
