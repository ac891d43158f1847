//! The consensus actor's part in changing the region's members: it gathers the endorsement of the
//! pending set, and proposes it in the entry that also changes the consensus group.
//!
//! One entry does both, so the voters of consensus are always those of the latest recorded set. And
//! the old voters stay in charge until a majority of them has signed, so a change needs no replica
//! that Raft would not have needed anyway. They also stay in charge while the new voters have no
//! majority that keeps up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures_channel::oneshot;
use zledger_consensus::{Configuration, MemberMask};
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Block, Command, Control, EndorsedMemberSet, MemberSet, Membership, Now, Position,
    ReplicaSignature, Request,
};

use super::{ConsensusActor, ConsensusActorMessage, Submission, TICK_US};
use crate::Ports;

/// How long a leader tries to transfer the leadership to a successor that has yet to be sent all
/// entries.
const TRANSFER_TIMEOUT_US: u64 = 1_000_000;
const ENDORSEMENT_OVERDUE_US: u64 = 2_000_000;

/// An operator's request to the consensus actor.
pub enum MembershipInput {
    /// Asks for the members that are recovered, keep up, can sign, and reply after this request.
    /// Only a leader that accepts writes answers.
    ListCurrent(oneshot::Sender<MemberMask>),
    /// Hands the leadership over to one of these replicas, as the command at the position asks.
    TransferLeadership(MemberMask, Position),
}

#[derive(Default)]
pub(super) struct MembershipState {
    next_poll_us: u64,
    /// The last time at which no set was pending.
    pending_since_us: u64,
    /// The number of the pending set, and the valid signatures of it by replica.
    endorsements: (u32, BTreeMap<u8, ReplicaSignature>),
    /// The candidates for the leadership, and the time at which to give up.
    transfer: Option<(MemberMask, u64)>,
    /// The last command that started a transfer.
    transfer_position: Option<Position>,
    /// The liveness check of each unanswered [`MembershipInput::ListCurrent`].
    requested_checks: Vec<((u64, u64), oneshot::Sender<MemberMask>)>,
    /// The liveness check that precedes the proposal of the endorsed set.
    proposal_check: Option<(u64, u64)>,
}

impl MembershipState {
    fn get_signatures(&mut self, pending: &MemberSet) -> &mut BTreeMap<u8, ReplicaSignature> {
        if self.endorsements.0 != pending.number {
            self.endorsements = (pending.number, BTreeMap::new());
        }
        &mut self.endorsements.1
    }
}

/// Returns the consensus group of `set`.
pub(crate) fn create_configuration(set: &MemberSet) -> Configuration {
    let learners = set.members.iter().filter(|(_, member)| !member.is_voter);
    Configuration {
        number: set.number,
        voters: set.list_voters().collect(),
        learners: learners.map(|(replica, _)| *replica).collect(),
    }
}

impl Submission {
    /// Returns whether it was checked against the members that keep up with the sender as leader.
    pub(super) fn is_member_command(&self) -> bool {
        matches!(
            Request::find_sole_action(&self.requests),
            Some(AdminAction::ChangeMembers(_) | AdminAction::TransferLeadership(_))
        )
    }
}

impl ConsensusActor {
    pub(super) fn handle_membership_input(&mut self, input: MembershipInput, now: Now) {
        match input {
            // A command would wait for the end of a resumption, and its check become outdated.
            MembershipInput::ListCurrent(reply)
                if self.consensus.get_status().is_leader && self.write_fence.is_none() =>
            {
                let check = self.consensus.start_liveness_check();
                self.membership.requested_checks.extend(check.map(|check| (check, reply)));
            }
            MembershipInput::ListCurrent(_) => {}
            // A command acts once, and only on the leadership that recorded it.
            MembershipInput::TransferLeadership(candidates, position) => {
                if position.height >= self.consensus.get_status().term_start_index
                    && Some(position) > self.membership.transfer_position
                {
                    self.membership.transfer_position = Some(position);
                    self.membership.transfer =
                        Some((candidates, now.monotonic_us + TRANSFER_TIMEOUT_US));
                }
            }
        }
    }

    /// Takes a signature of set `number`. Its sender repeats it until the set is recorded.
    pub(super) fn handle_endorsement(&mut self, number: u32, signature: ReplicaSignature) {
        let membership = self.context.get_membership();
        let Some(pending) = membership.pending.as_ref().filter(|set| set.number == number) else {
            return;
        };
        let signatures = self.membership.get_signatures(pending);
        if let Entry::Vacant(entry) = signatures.entry(signature.replica) {
            let (ledger, digest) = (self.context.genesis.id(), pending.compute_hash());
            match membership.get_current().verify_signature(ledger, digest, &signature) {
                Ok(()) => _ = entry.insert(signature),
                Err(error) => tracing::warn!(number, %error, "dropped an endorsement"),
            }
        }
    }

    /// Answers the finished liveness checks, and does its other work once in each tick.
    pub(super) fn poll_membership(&mut self, now: Now, ports: &impl Ports) {
        for (check, reply) in std::mem::take(&mut self.membership.requested_checks) {
            match self.consensus.poll_liveness_check(check) {
                Some(current) => _ = reply.send(self.leadership_transfer.filter_signers(current)),
                None => self.membership.requested_checks.push((check, reply)),
            }
        }
        if now.monotonic_us < self.membership.next_poll_us {
            return;
        }
        self.membership.next_poll_us = now.monotonic_us + TICK_US;
        let is_leader = self.consensus.get_status().is_leader;
        self.membership.transfer.take_if(|(_, end_us)| !is_leader || now.monotonic_us >= *end_us);
        if let Some((candidates, _)) = self.membership.transfer {
            self.consensus.transfer_leadership_to(candidates);
        }
        let membership = self.context.get_membership();
        if let Some(pending) = &membership.pending {
            self.send_endorsement(&membership, pending, ports);
            self.propose_endorsed_set(&membership, pending, now);
        } else {
            (self.membership.pending_since_us, self.membership.proposal_check) =
                (now.monotonic_us, None);
        }
        let is_overdue =
            now.monotonic_us - self.membership.pending_since_us >= ENDORSEMENT_OVERDUE_US;
        self.context.consensus_actor.update(|status| status.is_endorsement_overdue = is_overdue);
    }

    /// Signing needs no check beyond execution: the block that derived `pending` is committed.
    fn send_endorsement(
        &mut self,
        membership: &Membership,
        pending: &MemberSet,
        ports: &impl Ports,
    ) {
        if let Some(leader) = self.consensus.get_status().leader
            && self.consensus.get_configuration().number < pending.number
            && let Some(signer) = self.context.keys.find_in_set(membership.get_current())
        {
            let signature = *(self.membership.get_signatures(pending).entry(signer.replica))
                .or_insert_with(|| signer.sign(pending.compute_hash()));
            self.send_message(
                leader,
                ConsensusActorMessage::Endorsement(pending.number, Box::new(signature)),
                ports,
            );
        }
    }

    /// Returns whether a majority of `set` has answered a heartbeat that an earlier call sent.
    fn confirm_majority(&mut self, set: &MemberSet) -> bool {
        let has_majority = |current: MemberMask| {
            let current = self.leadership_transfer.filter_signers(current);
            set.list_voters().filter(|&it| current.contains(it)).count() >= set.get_majority()
        };
        let check = &mut self.membership.proposal_check;
        if check.is_none() && has_majority(self.consensus.list_current()) {
            *check = self.consensus.start_liveness_check();
        }
        let current = check.and_then(|check| self.consensus.poll_liveness_check(check));
        check.take_if(|_| current.is_some());
        current.is_some_and(has_majority)
    }

    fn propose_endorsed_set(&mut self, membership: &Membership, pending: &MemberSet, now: Now) {
        let signatures = self.membership.get_signatures(pending);
        if signatures.len() < membership.get_current().get_majority()
            || self.consensus.get_configuration().number >= pending.number
        {
            return;
        }
        // Replicas may have failed since the command's check. The entry takes effect at once, and
        // would then stop a region that the old voters can still run.
        let signatures = signatures.values().copied().collect();
        if !self.poll_write_stop() || !self.confirm_majority(pending) {
            return;
        }
        let endorsed = Arc::new(EndorsedMemberSet { set: pending.clone(), signatures });
        let commands = vec![Command::Control(Control::RecordMemberSet(endorsed))];
        // The signing point replaces the heads that the gateway withheld while the set was pending.
        let time_ms = self.choose_block_time(now).unwrap_or(0);
        let block = Block { time_ms, is_signing_point: true, requests: Vec::new(), commands };
        let configuration = create_configuration(pending);
        if let Some(height) =
            self.consensus.propose_configuration(configuration, block.encode().into())
        {
            tracing::info!(height, pending.number, "proposed a member set");
        }
    }
}
