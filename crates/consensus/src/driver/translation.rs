//! Converts between the wire format and raft-rs's messages.

use raft::eraftpb::{self, MessageType};

use super::{Consensus, Sender};
use crate::message::{Body, Position, VoteKind};
use crate::send_queue::Outgoing;
use crate::store::convert_from_raft;
use crate::{LogSource, RecoveryState};

/// raft-rs reserves the id 0 for "no member".
pub(super) fn convert_to_id(member: u8) -> u64 {
    u64::from(member) + 1
}

pub(super) fn convert_from_id(id: u64) -> Option<u8> {
    u8::try_from(id.checked_sub(1)?).ok()
}

impl Sender {
    /// Returns a raft-rs message from this sender, with no other field set.
    pub(super) fn create_message(&self, msg_type: MessageType) -> eraftpb::Message {
        let from = convert_to_id(self.member);
        eraftpb::Message { msg_type, from, term: self.term, ..Default::default() }
    }
}

impl<L: LogSource> Consensus<L> {
    pub(super) fn step_raft(&mut self, message: eraftpb::Message) {
        self.run_raft(|raft| raft.step(message).expect("only proposals can be refused"));
    }

    pub(super) fn collect_raft_messages(&mut self) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let recipient = convert_from_id(message.to).expect("recipient is a member");
            let term = message.term;
            if let Some(body) = self.translate_message(recipient, message) {
                self.observe_outgoing(recipient, &body);
                self.send_queue.push(Outgoing { recipient, term, body });
            }
        }
        self.raft.msgs = messages;
    }

    fn translate_message(&self, recipient: u8, message: eraftpb::Message) -> Option<Body> {
        let position = Position { index: message.index, term: message.log_term };
        let commit_index = self.raft.raft_log.committed;
        let create_vote_reply = |is_pre_vote| Body::VoteReply {
            is_pre_vote,
            is_granted: !message.reject,
            // The request is the latest message from its sender.
            candidate_incarnation: self.peer_liveness.get_incarnation(recipient),
        };
        let create_vote_request = |kind| Body::VoteRequest {
            kind,
            last: position,
            counts_data_lost: self.is_counted(RecoveryState::DataLost),
        };
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.into_iter().map(convert_from_raft).collect();
                Body::Append { previous: position, entries, commit_index }
            }
            MessageType::MsgAppendResponse if message.reject => Body::AppendRejected {
                index: message.index,
                hint: Position { index: message.reject_hint, term: message.log_term },
            },
            MessageType::MsgAppendResponse => Body::AppendAccepted { index: message.index },
            MessageType::MsgHeartbeat => {
                Body::Heartbeat { commit_index, round: self.leadership.as_ref()?.reads.get_round() }
            }
            MessageType::MsgRequestPreVote => create_vote_request(VoteKind::PreVote),
            MessageType::MsgRequestVote if message.context == raft::CAMPAIGN_TRANSFER => {
                create_vote_request(VoteKind::Transfer)
            }
            MessageType::MsgRequestVote => create_vote_request(VoteKind::Vote),
            MessageType::MsgRequestPreVoteResponse => create_vote_reply(true),
            MessageType::MsgRequestVoteResponse => create_vote_reply(false),
            // The driver answers heartbeats itself, to echo their round.
            _ => return None,
        })
    }

    /// Learns raft-rs's decisions from the messages that report them.
    fn observe_outgoing(&mut self, recipient: u8, body: &Body) {
        match body {
            Body::AppendAccepted { index } => self.follower_state.record_match(*index),
            Body::Heartbeat { .. } => self.allow_retransmission(recipient),
            Body::VoteRequest { kind: VoteKind::Vote | VoteKind::Transfer, .. } => {
                self.open_ballot(true);
            }
            Body::VoteReply { is_pre_vote, is_granted: true, .. } => {
                self.election.postpone_failover();
                if !is_pre_vote {
                    self.open_ballot(false);
                }
            }
            _ => {}
        }
    }
}
