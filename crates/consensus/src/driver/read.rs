//! Linearizable reads by ReadIndex (section 6.4 of Ongaro's dissertation), in constant memory.
//!
//! A reader sends its highest read id to the leader. The leader notes its commit index, confirms
//! with one round of heartbeats that a quorum still follows it, and grants that index to all the
//! requests that preceded the round. Requests that arrive meanwhile form the next batch.
//!
//! A heartbeat reply names its term and round, which are never reused, so it cannot confirm a later
//! request. A grant names the reader's incarnation and read id, so it cannot cover a later read,
//! and it stays valid however late it arrives and whichever retry caused it.

use std::collections::BTreeMap;

use super::{Consensus, Sender};
use crate::message::Body;
use crate::{LogSource, MemberMask, ReadGrant};

/// This member's own reads.
#[derive(Default)]
pub(super) struct Reader {
    requested_id: Option<u64>,
    granted_id: Option<u64>,
    inflight: Option<InflightRequest>,
    grant: Option<ReadGrant>,
}

struct InflightRequest {
    read_id: u64,
    term: u64,
    retry_tick: u64,
}

#[derive(Clone, Copy)]
struct Request {
    incarnation: u64,
    read_id: u64,
}

/// The latest request of each member.
type Batch = BTreeMap<u8, Request>;

/// The leader's side of reads. At most one round is in progress.
#[derive(Default)]
pub(super) struct ReadRounds {
    /// The latest round of heartbeats.
    round: u64,
    confirming_round: u64,
    /// The commit index at the start of `confirming_round`, and the requests that wait for it.
    confirming: Option<(u64, Batch)>,
    queued: Batch,
}

impl ReadRounds {
    pub fn get_round(&self) -> u64 {
        self.round
    }

    fn enqueue_request(&mut self, member: u8, request: Request) {
        let is_superseded = self.queued.get(&member).is_some_and(|queued| {
            queued.incarnation == request.incarnation && queued.read_id > request.read_id
        });
        if !is_superseded {
            self.queued.insert(member, request);
        }
    }
}

impl<L: LogSource> Consensus<L> {
    /// Requests a [`ReadGrant`] that covers `read_id`, which must exceed all earlier ids. The
    /// request is retried until it is granted, across leader changes. A recovering member waits
    /// until it is recovered.
    pub fn request_read(&mut self, read_id: u64) {
        self.reader.requested_id = self.reader.requested_id.max(Some(read_id));
    }

    pub(super) fn handle_read_request(&mut self, sender: Sender, read_id: u64) {
        if let Some(leadership) = &mut self.leadership {
            let request = Request { incarnation: sender.incarnation, read_id };
            leadership.reads.enqueue_request(sender.member, request);
        }
    }

    pub(super) fn handle_read_reply(&mut self, incarnation: u64, read_id: u64, index: u64) {
        let reader = &mut self.reader;
        let is_pending = reader.granted_id < Some(read_id) && Some(read_id) <= reader.requested_id;
        if is_pending && incarnation == self.rejoin.get_incarnation() {
            reader.granted_id = Some(read_id);
            reader.grant = Some(ReadGrant { read_id, index });
            reader.inflight.take_if(|request| request.read_id <= read_id);
        }
    }

    pub(super) fn poll_reads(&mut self) -> Option<ReadGrant> {
        self.finish_round();
        self.send_read_request();
        self.start_round();
        // A group of one confirms a round as soon as it starts.
        self.finish_round();
        self.reader.grant.take()
    }

    fn send_read_request(&mut self) {
        let Reader { requested_id, granted_id, inflight, .. } = &self.reader;
        let Some(read_id) = requested_id.filter(|_| requested_id > granted_id) else { return };
        let Some(leader) = self.get_leader().filter(|_| self.rejoin.is_recovered()) else { return };
        let term = self.raft.term;
        if inflight
            .as_ref()
            .is_some_and(|inflight| inflight.term == term && self.tick_count < inflight.retry_tick)
        {
            return;
        }
        let retry_tick = self.tick_count + 2 * u64::from(self.config.heartbeat_ticks);
        self.reader.inflight = Some(InflightRequest { read_id, term, retry_tick });
        if let Some(leadership) = &mut self.leadership {
            let incarnation = self.rejoin.get_incarnation();
            leadership.reads.enqueue_request(leader, Request { incarnation, read_id });
        } else {
            self.send(leader, Body::ReadRequest { read_id });
        }
    }

    /// Starts a round if requests are queued. The periodic heartbeats retransmit it.
    fn start_round(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let (reads, commit_index) = (&mut leadership.reads, self.raft.raft_log.committed);
        // Until it commits in its own term, a leader may not know of every committed entry.
        if commit_index < leadership.term_start_index
            || reads.confirming.is_some()
            || reads.queued.is_empty()
        {
            return;
        }
        reads.confirming = Some((commit_index, std::mem::take(&mut reads.queued)));
        reads.confirming_round = reads.round + 1;
        self.start_liveness_check();
    }

    /// Sends a new round of heartbeats, and returns its term and number if this member leads.
    pub fn start_liveness_check(&mut self) -> Option<(u64, u64)> {
        let reads = &mut self.leadership.as_mut()?.reads;
        reads.round += 1;
        let (round, commit_index) = (reads.round, self.raft.raft_log.committed);
        for peer in self.list_peers() {
            self.send(peer, Body::Heartbeat { commit_index, round });
        }
        Some((self.raft.term, round))
    }

    /// Returns the [current](Self::list_current) members once each has answered that round, which
    /// takes at most two heartbeat intervals. Returns no member if the leadership has ended.
    pub fn poll_liveness_check(&self, (term, round): (u64, u64)) -> Option<MemberMask> {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.raft.term == term) else {
            return Some(MemberMask::default());
        };
        let current = self.list_current();
        let mut peers = current.without(self.config.member).iter();
        peers.all(|peer| leadership.get_confirmed_round(peer) >= round).then_some(current)
    }

    /// Returns whether this member still leads that term, and no quorum has answered that round.
    pub fn is_awaiting_quorum(&self, (term, round): (u64, u64)) -> bool {
        self.leadership.is_some()
            && self.raft.term == term
            && self.find_quorum_value(round, |state, _| state.confirmed_round) < round
    }

    /// Grants the requests of the round in progress, if a quorum has confirmed it.
    fn finish_round(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let ReadRounds { confirming_round: round, confirming: Some(_), .. } = leadership.reads
        else {
            return;
        };
        if self.find_quorum_value(round, |state, _| state.confirmed_round) < round {
            return;
        }
        let confirmed = self.leadership.as_mut().and_then(|state| state.reads.confirming.take());
        let Some((index, batch)) = confirmed else { return };
        for (member, Request { incarnation, read_id }) in batch {
            if member == self.config.member {
                self.handle_read_reply(incarnation, read_id, index);
            } else {
                let reader_incarnation = incarnation;
                self.send(member, Body::ReadReply { reader_incarnation, read_id, index });
            }
        }
    }
}
