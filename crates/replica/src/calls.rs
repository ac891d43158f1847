//! Reads that another replica must answer: a mirror holder, or the leader of another region.
//!
//! The same actor does the work that takes milliseconds, which is proving and loading old blocks.
//! It does one job at a time, fairly among banks, and handles all other inputs between jobs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures_channel::oneshot;
use serde::{Deserialize, Serialize};
use zledger_storage::LogRepair;
use zledger_types::encoding::Format;
use zledger_types::{
    AccountId, BankId, CertifiedHead, EventProof, PaymentLookup, PriorityClass, ProtocolVersion,
    RegionId, RemoteAccount, RequestKey, Transfer, TransferId,
};

use crate::consensus_actor::EXPIRY_INTERVAL_US;
use crate::context::Context;
use crate::fair_queue::FairQueue;
use crate::gateway_actor::RoutedMessage;
use crate::history::{HistoryReader, Side};
use crate::peer_versions::MemberVersions;
use crate::repair::{RepairActor, RepairMessage};
use crate::{Actor, ConsensusInput, GatewayInput, PeerMessage, Ports};

/// The capacity of the job queue, of which one bank in one region gets at most half.
const MAX_JOB_COUNT: usize = 1024;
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
    /// region. Only release 0.3 sends it.
    FindUsedIds(BankId, Vec<TransferId>),
    /// Reads, linearizably, the bank's transfers in the callee's region that match the lookup.
    FindPayments(BankId, PaymentLookup),
    /// Lists the banks whose ISO 20022 payments the callee's region has debited or may debit, once it
    /// has activated version 4.
    ListDebitedBanks,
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
}

impl Call {
    /// Answers from this replica's own data.
    pub(crate) fn response(&self, context: &Context) -> io::Result<CallResult> {
        Ok(match *self {
            Self::ReadMirror(id, checkpoint) => context
                .mirror
                .read(id, checkpoint)?
                .map_or(CallResult::Unavailable, CallResult::Account),
            Self::ReadCertifiedHead => (context.certified_head.lock().clone())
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
                    records => CallResult::Payments(records.into_transfers()),
                }
            }
            Self::ListDebitedBanks => HistoryReader::new(&context.history)
                .list_debited_banks(context.region())?
                .map_or(CallResult::Unavailable, CallResult::DebitedBanks),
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
    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match &self.body {
            Body::Call(
                Call::ReadMirror(..) | Call::ReadCertifiedHead | Call::ProveSteps { .. },
            )
            | Body::Result(
                CallResult::Unavailable | CallResult::Account(_) | CallResult::CertifiedHead(_),
            ) => ProtocolVersion::V1,
            Body::Result(CallResult::Steps(steps)) => {
                ProtocolVersion::find_highest(steps.iter().map(|step| step.event.get_version()))
            }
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

/// An input of [`CallHost`].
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
    /// A message about a damaged log, from the replica with the index.
    Repair(u8, RepairMessage),
    /// Runs slow work for the bank, or drops it if the bank has too much waiting.
    Run(BankId, Box<dyn FnOnce() + Send>),
    /// Asks for a reply, which shows that the actor is not blocked.
    Ping(oneshot::Sender<()>),
}

enum Job {
    Answer { caller: Address, id: u64, call: Call },
    Run(Box<dyn FnOnce() + Send>),
}

/// A call that is answered once the history includes every block that was committed before it.
struct WaitingCall {
    caller: Address,
    id: u64,
    call: Call,
    bank: BankId,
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
    /// By the requesting region and the bank.
    jobs: FairQueue<(RegionId, BankId), Job>,
    /// At most [`MAX_JOB_COUNT`].
    waiting_calls: Vec<WaitingCall>,
    repair: RepairActor,
}

impl CallActor {
    pub(crate) fn new(context: Arc<Context>, seed: u64, repair: Option<Box<LogRepair>>) -> Self {
        Self {
            context,
            pending: BTreeMap::new(),
            next_id: seed >> 1,
            next_expiry_us: 0,
            jobs: FairQueue::new(MAX_JOB_COUNT),
            waiting_calls: Vec::new(),
            repair: RepairActor::new(repair),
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

    fn respond_to_call(&mut self, caller: Address, id: u64, call: Call, ports: &impl Ports) {
        let result = call.response(&self.context).unwrap_or_else(|error| {
            tracing::error!(%error, ?call, "cannot answer a call");
            self.context.health.record_read_error(&error);
            CallResult::Unavailable
        });
        self.send_result(caller, id, result, ports);
    }

    fn queue_call(
        &mut self,
        caller: Address,
        id: u64,
        call: Call,
        bank: BankId,
        ports: &impl Ports,
    ) {
        if self.jobs.push((caller.region, bank), Job::Answer { caller, id, call }, 1).is_err() {
            self.send_result(caller, id, CallResult::Unavailable, ports);
        }
    }

    fn poll_waiting_calls(&mut self, ports: &impl Ports) {
        for mut waiting in std::mem::take(&mut self.waiting_calls) {
            let WaitingCall { caller, id, bank, .. } = waiting;
            match waiting.barrier.try_recv() {
                Ok(None) => self.waiting_calls.push(waiting),
                Ok(Some(())) => self.queue_call(caller, id, waiting.call, bank, ports),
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
            Body::Call(call @ Call::ProveSteps { key: RequestKey { bank, .. }, .. }) => {
                self.queue_call(from, id, call, bank, ports);
            }
            Body::Call(Call::FindUsedIds(..) | Call::FindPayments(..))
                if self.waiting_calls.len() >= MAX_JOB_COUNT =>
            {
                self.send_result(from, id, CallResult::Unavailable, ports);
            }
            Body::Call(call @ (Call::FindUsedIds(bank, _) | Call::FindPayments(bank, _))) => {
                let (sender, barrier) = oneshot::channel();
                let timeout_us = self.context.settings.get_request_timeout_us();
                ports.send(ConsensusInput::Read {
                    query: Box::new(move |_| _ = sender.send(())),
                    deadline_us: ports.now().monotonic_us + timeout_us,
                });
                self.waiting_calls.push(WaitingCall { caller: from, id, call, bank, barrier });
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
            CallInput::Run(bank, work) => {
                _ = self.jobs.push((self.context.region(), bank), Job::Run(work), 1);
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
        match self.jobs.pop() {
            Some(Job::Answer { caller, id, call }) => self.respond_to_call(caller, id, call, ports),
            Some(Job::Run(work)) => work(),
            None => {}
        }
        let now_us = ports.now().monotonic_us;
        if now_us >= self.next_expiry_us {
            self.next_expiry_us = now_us + EXPIRY_INTERVAL_US;
            self.pending.retain(|_, call| call.deadline_us > now_us);
        }
        let expiry_us = (!self.pending.is_empty()).then_some(self.next_expiry_us);
        let barrier_us =
            (!self.waiting_calls.is_empty()).then_some(now_us + BARRIER_POLL_INTERVAL_US);
        let repair_us = self.repair.poll(&self.context, ports)?;
        let wake_time_us = [repair_us, expiry_us, barrier_us].into_iter().flatten().min();
        Ok(if self.jobs.is_empty() { wake_time_us } else { Some(now_us) })
    }
}
