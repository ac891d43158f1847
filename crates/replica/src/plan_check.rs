//! Compares each release plan that this replica has executed with its own outbox.
//!
//! Execution takes the leader's word for the payers of released holds, so that a drain reads no
//! outbox. The comparison follows in the background. A snapshot is published only once the plans up
//! to its height are compared. So the outbox, which is discarded up to a snapshot, still has their
//! holds, and a restart executes every plan again that was not compared.
//!
//! Every replica has the same wrong plan, and no peer has a better one. A finding therefore stops
//! nothing. See `journal/batch-drain.md`.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};
use std::io;

use parking_lot::Mutex;
use zledger_state::{BlockResults, CommandResult, Outbox};
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    Block, Command, HoldWindow, MAX_REGION_COUNT, OutcomeBatch, RegionId, ReleasePlan, Stream,
};

use crate::context::Context;

/// One step ends once it has read this much.
const STEP_BYTES: u64 = 128 << 10;
/// The least cost of one plan, in the same unit.
const PLAN_COST_BYTES: u64 = 256;

#[derive(Clone)]
struct AppliedPlan {
    height: u64,
    destination: RegionId,
    outcomes: OutcomeBatch,
    /// The channel's oldest unresolved hold batch before the block.
    resolving_index: u64,
    digest: u64,
}

/// The plans that were executed and not yet compared, in order: 64 bytes each, and 8 for a refusal.
#[derive(Default)]
pub(crate) struct PlanQueue(Mutex<VecDeque<AppliedPlan>>);

impl PlanQueue {
    /// Adds the plans that the block after `view` has applied.
    pub fn record_block(
        &self,
        view: &RegionView,
        height: u64,
        block: &Block,
        results: &BlockResults,
    ) {
        for (command, result) in block.commands.iter().zip(&results.commands) {
            let &Command::DeliverPlannedOutcomes(destination, ref outcomes, ref plan) = command
            else {
                continue;
            };
            if let CommandResult::ResolvedWithoutPlan(..) = result {
                let first_sequence = outcomes.first_sequence;
                tracing::error!(
                    height, %destination, first_sequence,
                    "the leader's release plan contradicts the state; read the outbox instead"
                );
            } else if result.is_resolution() {
                let resolving_index = view.channels[destination.index()].resolving_index;
                let (outcomes, digest) = (outcomes.clone(), compute_digest(plan));
                let plan = AppliedPlan { height, destination, outcomes, resolving_index, digest };
                self.0.lock().push_back(plan);
            }
        }
    }

    /// Returns whether a plan at or below `height` is not yet compared.
    pub fn has_plan_up_to(&self, height: u64) -> bool {
        self.0.lock().front().is_some_and(|plan| plan.height <= height)
    }
}

/// Only the thread that discards the outbox may run it.
#[derive(Default)]
pub(crate) struct PlanChecker {
    /// By destination.
    windows: [HoldWindow; MAX_REGION_COUNT],
}

impl PlanChecker {
    /// Compares the next plans up to `max_height`, and returns the cost in bytes.
    pub fn run_step(&mut self, context: &Context, max_height: u64) -> io::Result<u64> {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES {
            let next = context.plans.0.lock().front().cloned();
            let Some(applied) = next.filter(|plan| plan.height <= max_height) else { break };
            let AppliedPlan { height, destination, outcomes, resolving_index, digest } = applied;
            let window = &mut self.windows[destination.index()];
            window.skip_to_index(resolving_index);
            window.load_holds(outcomes.first_sequence..outcomes.get_end() + 1, |index| {
                let result =
                    context.history.files.read_channel_batch(destination, Stream::Holds, index);
                result.inspect(|bytes| byte_count += bytes.len() as u64)
            })?;
            if window.create_plan(&outcomes).is_none_or(|plan| compute_digest(&plan) != digest) {
                let (first, last) = (outcomes.first_sequence, outcomes.get_end() - 1);
                let name = &context.genesis.regions()[destination.index()].name;
                context.health.record_wrong_plan(format!(
                    "the release plan in block {height} differs from the outbox for the holds \
                     {first} to {last} to region {name}"
                ))?;
            }
            context.plans.0.lock().pop_front();
            byte_count += PLAN_COST_BYTES;
        }
        Ok(byte_count)
    }
}

/// It detects a fault, and need not resist a leader, which could forge any request instead.
fn compute_digest(plan: &ReleasePlan) -> u64 {
    let ReleasePlan { releases, refused, next_hold } = plan;
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    for sum in releases {
        [sum.payer.to_bits(), sum.count.into(), sum.amount]
            .into_iter()
            .for_each(|it| hasher.write_u64(it));
    }
    refused.iter().for_each(|transfer| hasher.write(&transfer.encode()));
    let location = [next_hold.channel_batch_index, next_hold.first_sequence, next_hold.time_ms];
    location.into_iter().for_each(|word| hasher.write_u64(word));
    hasher.finish()
}
