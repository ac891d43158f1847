//! Bugs that show that the checker can fail.
//!
//! Each one changes what passes between a replica and its driver, so the product contains no code
//! for any of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_consensus::WriteFence;
use zledger_replica::{ConsensusInput, Effect, ExecutorInput, GatewayInput};
use zledger_types::view::RegionView;
use zledger_types::{Command, Control, OutcomeBatch, Reason, Refusal, RegionId, Transfer};

use crate::machine::Address;
use crate::world::World;

const REFUND_TIMEOUT_MS: u64 = 2000;
/// The terms that [`PlantedBug::VoteWithRestoredRegion`] skips: too few to mark a restore.
pub(crate) const HIDDEN_RESTORE_TERM_COUNT: u64 = 1 << 24;

/// A deliberate defect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum InjectedBug {
    /// The log reports a batch as durable, and syncs it only before the next write.
    AcknowledgeBeforeSync,
    /// A new leader delivers the last transfer of the previous one again, under the next number.
    DoubleCredit,
    /// The destination's leader drops the masks of cancelled holds.
    CreditCancelledHold,
    /// A source refunds its oldest hold after 2 s, without the destination's decision.
    RefundOnTimer,
    /// The watermark is restored with the disk, so a replica that has forgotten entries votes.
    VoteWithRestoredDisk,
    /// A region's restore leaves no trace in its log, so it votes in the global consensus at once.
    VoteWithRestoredRegion,
    /// A replica reads its own state without confirming that it is current.
    StaleRead,
    /// Checkpoints omit the head of region 0, on which the other heads depend.
    InconsistentCut,
    /// A third machine returns from an image, one more than a recovery quorum of 6 tolerates.
    ThirdMachineImage,
}

pub(crate) struct Injected {
    pub bug: Option<InjectedBug>,
    /// Each region's latest view.
    views: BTreeMap<RegionId, Arc<RegionView>>,
    /// By source and destination, the last delivered transfer and the term of that delivery.
    deliveries: BTreeMap<(RegionId, RegionId), (Transfer, u64)>,
}

impl Injected {
    pub fn new(bug: Option<InjectedBug>) -> Self {
        Self { bug, views: BTreeMap::new(), deliveries: BTreeMap::new() }
    }
}

/// Returns `command` in the form whose holds can be edited.
fn unpack_holds(command: Command) -> Command {
    match command.get_holds() {
        Some((source, holds)) => Command::DeliverHolds(source, holds.clone()),
        None => command,
    }
}

impl World {
    /// Returns what the replica at `address` would send instead of `effect` if it had the bug.
    pub fn intercept_effect(&mut self, address: Address, mut effect: Effect) -> Effect {
        let Some(bug) = self.injected.bug else { return effect };
        match (bug, &mut effect) {
            (
                InjectedBug::StaleRead,
                Effect::ConsensusActor(ConsensusInput::Read { query, .. }),
            ) => {
                let queries = vec![std::mem::replace(query, Box::new(|_| ()))];
                return ExecutorInput::Execute { entries: vec![], queries, needs_reply: false }
                    .into();
            }
            (
                InjectedBug::DoubleCredit,
                Effect::ConsensusActor(ConsensusInput::Deliver(leadership, delivery)),
            ) => {
                let mut command = unpack_holds(delivery.decode_command());
                self.repeat_delivery(address.region, leadership.term, &mut command);
                return ConsensusInput::create_proposal(*leadership, command, usize::MAX).into();
            }
            (
                InjectedBug::CreditCancelledHold,
                Effect::ConsensusActor(ConsensusInput::Deliver(leadership, delivery)),
            ) => {
                let mut command = unpack_holds(delivery.decode_command());
                if let Command::DeliverHolds(_, channel_batch) = &mut command {
                    channel_batch.mask = None;
                }
                return ConsensusInput::create_proposal(*leadership, command, usize::MAX).into();
            }
            (InjectedBug::VoteWithRestoredRegion, Effect::Log(batch)) => {
                for entry in &mut batch.entries {
                    if entry.term >= HIDDEN_RESTORE_TERM_COUNT
                        && WriteFence::from_entry(entry) == Some(WriteFence::Start)
                    {
                        entry.context.clear();
                    }
                }
            }
            (
                InjectedBug::InconsistentCut,
                Effect::ConsensusActor(ConsensusInput::Propose(_, control)),
            ) => {
                omit_first_head(control);
            }
            (InjectedBug::RefundOnTimer, Effect::Gateway(GatewayInput::Head(_, view, _))) => {
                self.injected.views.insert(address.region, view.clone());
            }
            (
                InjectedBug::RefundOnTimer,
                Effect::ConsensusActor(
                    ConsensusInput::Propose(leadership, _) | ConsensusInput::Deliver(leadership, _),
                ),
            ) => {
                for command in self.create_refund(address).into_iter().flatten() {
                    let input = ConsensusInput::create_proposal(*leadership, command, usize::MAX);
                    self.route_effect(address, input.into());
                }
            }
            _ => {}
        }
        effect
    }

    fn repeat_delivery(&mut self, destination: RegionId, term: u64, command: &mut Command) {
        let Command::DeliverHolds(source, channel_batch) = command else { return };
        let last = channel_batch.transfers[channel_batch.transfers.len() - 1].clone();
        let previous = self.injected.deliveries.insert((*source, destination), (last, term));
        if let Some((transfer, _)) = previous.filter(|&(_, previous_term)| previous_term < term) {
            channel_batch.transfers[0] = transfer;
        }
    }

    /// The state machine accepts only outcomes that a recorded head covers, so this forges one.
    fn create_refund(&self, address: Address) -> Option<[Command; 2]> {
        let now_ms = self.machines[address].ports.0.now.get().unix_ms;
        let peers = self.genesis.region_ids().zip(&self.injected.views.get(&address.region)?.peers);
        let (destination, peer) = peers.into_iter().find(|(_, peer)| {
            peer.oldest_held_time_ms.is_some_and(|time_ms| time_ms + REFUND_TIMEOUT_MS < now_ms)
        })?;
        let mut head = peer.recorded_head.clone()?;
        let forged = &mut Arc::make_mut(&mut head).head;
        forged.blocks.size += 1;
        forged.channels[address.region.index()].decided_count = peer.resolved_count + 1;
        let refusals = vec![Refusal { offset: 0, reason: Reason::DeadlineExpired }];
        let channel_batch =
            OutcomeBatch { first_sequence: peer.resolved_count, count: 1, refusals };
        Some([
            Command::Control(Control::RecordHeads { head, dependencies: Vec::new() }),
            Command::DeliverOutcomes(destination, channel_batch),
        ])
    }
}

fn omit_first_head(control: &mut Control) {
    if let Control::WriteGlobalLog { entries, .. } = control {
        let proposals = entries.iter_mut().filter_map(|entry| entry.proposal.as_mut());
        proposals.for_each(|proposal| proposal.cut.0[0] = None);
    }
}
