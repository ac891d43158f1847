//! Packs, encodes and hashes a drain's channel batches on worker threads.
//!
//! The gateway's proposals reach the consensus actor in their order, whichever job finishes first:
//! a head must be recorded before the batch that it covers, and a discard must follow the batches
//! that it drops. The gateway bounds its unapplied proposals, and so the jobs. See
//! `journal/batch-drain.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_types::{Command, MAX_CHANNEL_BATCH_SIZE, PackedHolds, ProtocolVersion, RegionId};

use super::GatewayInput;
use crate::consensus_actor::Leadership;
use crate::{ConsensusInput, Ports, ReadClass};

/// The transfers of one job. It then takes far longer than a thread's wake-up, and under 1 ms.
const JOB_WEIGHT: usize = 8 * MAX_CHANNEL_BATCH_SIZE;

/// An output of the gateway for the consensus actor.
pub(super) enum Proposal {
    Command(Command),
    DiscardDeliveries(RegionId),
}

/// What determines a proposal's input.
#[derive(Clone, Copy)]
pub(super) struct PackingOptions {
    pub leadership: Leadership,
    /// The region's active version.
    pub version: ProtocolVersion,
    /// A command with fewer transfers is live traffic. It is not packed, and starts no job.
    pub min_weight: usize,
}

/// The inputs of one job, once it has finished.
type JobResult = Arc<Mutex<Option<Vec<ConsensusInput>>>>;

/// The state of one leadership.
#[derive(Default)]
pub(super) struct Packer {
    /// In the order of their proposals.
    jobs: VecDeque<JobResult>,
}

impl Packer {
    /// Queues `proposals`, and sends the inputs that no unfinished job precedes.
    pub fn submit_proposals(
        &mut self,
        proposals: Vec<Proposal>,
        options: PackingOptions,
        ports: &impl Ports,
    ) {
        let (mut job, mut job_weight) = (Vec::new(), 0);
        for proposal in proposals {
            let weight = proposal.get_weight();
            if job.is_empty() && weight < options.min_weight.max(1) {
                self.push_input(proposal.into_input(options), ports);
                continue;
            }
            job.push(proposal);
            job_weight += weight;
            if job_weight >= JOB_WEIGHT {
                self.start_job(std::mem::take(&mut job), options, ports);
                job_weight = 0;
            }
        }
        if !job.is_empty() {
            self.start_job(job, options, ports);
        }
        self.send_finished_inputs(ports);
    }

    /// Sends the inputs that no unfinished job precedes.
    pub fn send_finished_inputs(&mut self, ports: &impl Ports) {
        while let Some(inputs) = self.jobs.front().and_then(|result| result.lock().take()) {
            self.jobs.pop_front();
            inputs.into_iter().for_each(|input| ports.send(input));
        }
    }

    fn push_input(&mut self, input: ConsensusInput, ports: &impl Ports) {
        if self.jobs.is_empty() {
            ports.send(input);
        } else {
            self.jobs.push_back(Arc::new(Mutex::new(Some(vec![input]))));
        }
    }

    fn start_job(&mut self, proposals: Vec<Proposal>, options: PackingOptions, ports: &impl Ports) {
        let result = JobResult::default();
        let destination = Arc::downgrade(&result);
        self.jobs.push_back(result);
        let job = move || {
            // The leadership may have ended.
            let destination = destination.upgrade()?;
            let inputs = proposals.into_iter().map(|it| it.into_input(options)).collect();
            *destination.lock() = Some(inputs);
            Some(GatewayInput::ProposalsPacked.into())
        };
        ports.spawn_read(ReadClass::Drain, Box::new(job));
    }
}

impl Proposal {
    /// Returns the number of transfers that its encoding lists or sums.
    fn get_weight(&self) -> usize {
        match self {
            Self::Command(
                command @ (Command::DeliverHolds(..) | Command::DeliverPlannedOutcomes(..)),
            ) => command.get_weight(),
            _ => 0,
        }
    }

    fn into_input(self, options: PackingOptions) -> ConsensusInput {
        let PackingOptions { leadership, version, min_weight } = options;
        let command = match self {
            Self::DiscardDeliveries(source) => {
                return ConsensusInput::DiscardDeliveries(leadership, source);
            }
            Self::Command(Command::DeliverHolds(source, holds))
                if version >= ProtocolVersion::V4
                    && holds.transfers.len() >= min_weight
                    && PackedHolds::can_pack(&holds) =>
            {
                Command::DeliverPackedHolds(
                    source,
                    PackedHolds::new(holds).with_shared_leaf().into(),
                )
            }
            Self::Command(command) => command,
        };
        ConsensusInput::create_proposal(leadership, command, min_weight)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{AccountId, Amount, BankId, Control, HoldBatch, Transfer, TransferId};

    use super::super::tests::RecordingPorts;
    use super::*;
    use crate::{CallInput, Effect, ReadJob};

    const SOURCE: RegionId = RegionId(1);

    fn create_options(term: u64, version: ProtocolVersion) -> PackingOptions {
        PackingOptions { leadership: Leadership { term, start_height: 1 }, version, min_weight: 32 }
    }

    fn create_holds(first_sequence: u64, count: usize) -> HoldBatch {
        let create_account = |region| AccountId::new(region, BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: create_account(SOURCE),
            credit_account: create_account(RegionId(0)),
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        HoldBatch { first_sequence, transfers: vec![transfer; count], ..HoldBatch::default() }
    }

    fn create_delivery(first_sequence: u64, count: usize) -> Proposal {
        Proposal::Command(Command::DeliverHolds(SOURCE, create_holds(first_sequence, count)))
    }

    fn create_control() -> Proposal {
        Proposal::Command(Command::Control(Control::SetHeadConfirmed(SOURCE, true)))
    }

    /// Returns the started jobs, and the term and kind of each input, since the last call.
    fn take_effects(ports: &RecordingPorts) -> (Vec<ReadJob>, Vec<String>) {
        let (mut jobs, mut inputs) = (Vec::new(), Vec::new());
        for effect in ports.0.take() {
            match effect {
                Effect::Call(CallInput::Run(job)) => jobs.push(job),
                Effect::ConsensusActor(ConsensusInput::Propose(it, _)) => {
                    inputs.push(format!("{} control", it.term));
                }
                Effect::ConsensusActor(ConsensusInput::DiscardDeliveries(it, SOURCE)) => {
                    inputs.push(format!("{} discard", it.term));
                }
                Effect::ConsensusActor(ConsensusInput::Deliver(it, delivery)) => {
                    let command = delivery.decode_command();
                    let (_, holds) = command.get_holds().unwrap();
                    assert_eq!(*holds, create_holds(holds.first_sequence, holds.transfers.len()));
                    let is_plain = matches!(command, Command::DeliverHolds(..));
                    let form = if is_plain { "plain" } else { "packed" };
                    inputs.push(format!("{} {form} {}", it.term, holds.first_sequence));
                }
                _ => panic!("the packer sent an unexpected effect"),
            }
        }
        (jobs, inputs)
    }

    #[test]
    fn inputs_keep_their_order_if_jobs_finish_in_reverse() {
        let (mut packer, ports) = (Packer::default(), RecordingPorts::default());
        let options = create_options(3, ProtocolVersion::V4);
        let mut proposals = vec![create_control()];
        proposals.extend((0..17).map(|sequence| create_delivery(sequence, 256)));
        proposals.push(Proposal::DiscardDeliveries(SOURCE));
        packer.submit_proposals(proposals, options, &ports);
        packer.submit_proposals(vec![create_delivery(17, 31), create_control()], options, &ports);
        let (jobs, inputs) = take_effects(&ports);
        assert_eq!((jobs.len(), inputs), (3, vec!["3 control".to_owned()]));

        for job in jobs.into_iter().rev() {
            assert_eq!(take_effects(&ports).1, [""; 0]);
            assert!(matches!(job(), Some(Effect::Gateway(GatewayInput::ProposalsPacked))));
            packer.send_finished_inputs(&ports);
        }
        let mut expected = Vec::from_iter((0..17).map(|sequence| format!("3 packed {sequence}")));
        expected.extend(["3 discard", "3 plain 17", "3 control"].map(String::from));
        assert_eq!(take_effects(&ports).1, expected);
    }

    #[test]
    fn job_of_an_ended_leadership_sends_and_delays_nothing() {
        let (mut packer, ports) = (Packer::default(), RecordingPorts::default());
        let [old, new] = [3, 4].map(|term| create_options(term, ProtocolVersion::V4));
        packer.submit_proposals(vec![create_delivery(0, 256)], old, &ports);
        packer = Packer::default();
        packer.submit_proposals(vec![create_delivery(0, 1)], new, &ports);
        let (jobs, inputs) = take_effects(&ports);
        assert_eq!((jobs.len(), inputs), (1, vec!["4 plain 0".to_owned()]));
        assert!(jobs.into_iter().all(|job| job().is_none()));
    }

    #[test]
    fn only_large_batches_are_packed_and_only_from_version_4() {
        for (version, count, expected) in [
            (ProtocolVersion::V3, 256, "1 plain 0"),
            (ProtocolVersion::V4, 31, "1 plain 0"),
            (ProtocolVersion::V4, 32, "1 packed 0"),
            (ProtocolVersion::V4, 257, "1 plain 0"),
        ] {
            let (mut packer, ports) = (Packer::default(), RecordingPorts::default());
            let options = create_options(1, version);
            packer.submit_proposals(vec![create_delivery(0, count)], options, &ports);
            let (jobs, mut inputs) = take_effects(&ports);
            assert_eq!(jobs.len(), usize::from(count >= options.min_weight));
            jobs.into_iter().for_each(|job| _ = job());
            packer.send_finished_inputs(&ports);
            inputs.extend(take_effects(&ports).1);
            assert_eq!(inputs, [expected], "{version:?} {count}");
        }
    }
}
