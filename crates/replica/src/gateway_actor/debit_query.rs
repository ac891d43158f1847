//! The leader of an upgraded ledger asks each other region which banks it has debited for ISO 20022
//! payments, until its chain has the answer.

use futures_channel::oneshot;
use zledger_types::{Control, ProtocolVersion, RegionId};

use crate::consensus_actor::Leadership;
use crate::context::Context;
use crate::{Address, Call, CallInput, CallResult, ConsensusInput, Ports};

/// Calls overlap, so that one that an outage has lost does not delay the next.
const CALL_INTERVAL_US: u64 = 500_000;
const CALL_TIMEOUT_US: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct DebitQuery {
    next_call_us: u64,
    calls: Vec<(RegionId, oneshot::Receiver<CallResult>)>,
}

impl DebitQuery {
    /// Proposes the answers that have arrived, and starts the calls that are due.
    pub fn poll_calls(&mut self, context: &Context, leadership: Leadership, ports: &impl Ports) {
        if context.genesis.protocol_version() >= ProtocolVersion::V4 {
            return;
        }
        let view = context.history.get_view();
        let needs_answer =
            |region: RegionId| !view.administration.debited_banks.contains_key(&region);
        let record_banks = |region, banks| {
            let control = Control::RecordDebitedBanks(region, banks);
            ports.send(ConsensusInput::Propose(leadership, control));
        };
        self.calls.retain_mut(|(region, receiver)| match receiver.try_recv() {
            Ok(Some(CallResult::DebitedBanks(banks))) if needs_answer(*region) => {
                record_banks(*region, banks);
                false
            }
            result => matches!(result, Ok(None)),
        });
        let now_us = ports.now().monotonic_us;
        if now_us < self.next_call_us || view.administration.protocol_version < ProtocolVersion::V4
        {
            return;
        }
        self.next_call_us = now_us + CALL_INTERVAL_US;
        let regions = context.genesis.region_ids().filter(|&it| it != context.region());
        for region in regions.filter(|&it| needs_answer(it)) {
            // No answer can arrive before a readmission, which removes the empty list. Flagged
            // payments ignore the list.
            if [region, context.region()].iter().any(|it| view.peers[it.index()].alarm.is_some()) {
                record_banks(region, Vec::new());
                continue;
            }
            let (to, (reply, receiver)) = (Address { region, replica: None }, oneshot::channel());
            let call = Call::ListDebitedBanks;
            ports.send(CallInput::Start { to, call, timeout_us: CALL_TIMEOUT_US, reply });
            self.calls.push((region, receiver));
        }
    }
}
