//! Fills the gaps of a damaged log with entries from the other replicas.
//!
//! This needs no leader, and a replica under repair also serves its intact entries. So a region in
//! which every log is damaged recovers, provided that each entry is intact somewhere.
//!
//! A peer's entry equals the lost one if both replicas know it to be committed, or if the peer has
//! the intact entry after the gap, by Raft's log matching property.
//!
//! A read error may be transient, and affect every replica. So a repair that no peer helps repeats
//! the failed read, and starts over once it succeeds.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zledger_consensus::{DiskOrigin, Entry, LogSource};
use zledger_storage::{LogRepair, RepairStep, Salvage, TermEnds};
use zledger_types::ProtocolVersion;

use crate::context::Context;
use crate::message::find_entry_version;
use crate::{PeerMessage, Ports};

const MAX_REPLY_BYTES: u64 = 512 << 10;
/// The next peer is asked after this long. A late reply is still used.
const REQUEST_TIMEOUT_US: u64 = 50_000;
const READ_RETRY_INTERVAL_US: u64 = 1_000_000;
/// Without a leader, an unreadable end of the log counts as lost after this long.
const UNREADABLE_TAIL_TIMEOUT_US: u64 = 60_000_000;

/// A message about a gap in a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks for the missing entries.
    Request(Gap),
    /// The answer.
    Reply(Gap, Reply),
    /// The terms in the sender's damaged log. They can confirm entries that the recipient holds.
    Terms(Vec<TermEnds>),
    /// `Request`, with the creation time of the sender's cluster.
    ClusterRequest(u64, Gap),
}

impl RepairMessage {
    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Request(_) => ProtocolVersion::V1,
            Self::Reply(_, reply) => find_entry_version(&reply.entries),
            Self::Terms(_) | Self::ClusterRequest(..) => ProtocolVersion::V3,
        }
    }
}

/// Missing entries, and the term of the intact entry at `indexes.end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    indexes: Range<u64>,
    next_term: u64,
}

/// What one replica has of a [`Gap`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// A prefix of the gap, which may be empty.
    entries: Vec<Entry>,
    commit_index: u64,
    has_next_entry: bool,
    /// Whether the sender leads in `next_term` or later, and so has every entry committed before.
    is_leader: bool,
    /// Whether the sender has all that it ever acknowledged, and knows no leader.
    is_proven_without_leader: bool,
    /// The region's voters, unless the sender is under repair too.
    voters: Vec<u8>,
}

/// Answers other replicas' requests, and runs this replica's repair if it has one.
pub(crate) struct RepairHost {
    repair: Option<Box<LogRepair>>,
    gap: Option<Gap>,
    /// The proven peers without a leader that could not fill `gap`.
    lacking_peers: BTreeSet<u8>,
    /// The terms in this log, and in those of the peers that are under repair too.
    known_terms: Vec<TermEnds>,
    peer: u8,
    request_timeout_at_us: u64,
    next_read_retry_us: u64,
    /// The end of the wait for an unreadable end of the log, once it has begun.
    tail_timeout_at_us: Option<u64>,
}

impl RepairHost {
    pub fn new(repair: Option<Box<LogRepair>>) -> Self {
        Self {
            known_terms: repair.as_ref().map_or(Vec::new(), |it| it.get_salvage().list_term_ends()),
            repair,
            gap: None,
            lacking_peers: BTreeSet::new(),
            peer: 0,
            request_timeout_at_us: 0,
            next_read_retry_us: 0,
            tail_timeout_at_us: None,
        }
    }

    pub fn handle_message(
        &mut self,
        from: u8,
        message: RepairMessage,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<()> {
        match message {
            RepairMessage::ClusterRequest(time_ms, gap) => {
                self.identify_cluster(context)?;
                if !context.cluster_id.admit_message(from, Some(time_ms)) {
                    return Ok(());
                }
                self.answer_request(from, gap, context, ports)
            }
            // The sender's cluster is unknown. Of two, it is taken to be the one that has a leader.
            RepairMessage::Request(gap)
                if !context.cluster_id.has_foreign_peer() || context.get_leader().is_some() =>
            {
                self.answer_request(from, gap, context, ports)
            }
            RepairMessage::Reply(gap, reply) if self.gap.as_ref() == Some(&gap) => {
                self.handle_reply(from, &gap, reply, context)
            }
            RepairMessage::Terms(mut terms) => {
                terms.retain(|ends| !self.known_terms.contains(ends));
                if let Some(repair) = self.repair.as_mut().filter(|_| !terms.is_empty()) {
                    self.known_terms.append(&mut terms);
                    repair.confirm_entries(&self.known_terms);
                    self.gap = None;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn answer_request(
        &self,
        from: u8,
        gap: Gap,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<()> {
        if gap.indexes.start == 0 || gap.indexes.is_empty() {
            return Ok(());
        }
        let reply = match &self.repair {
            Some(repair) => {
                let terms = RepairMessage::Terms(self.known_terms.clone());
                ports.send((from, PeerMessage::Repair(terms)));
                read_from_salvage(repair.get_salvage(), &gap)?
            }
            None => match read_from_log(context, &gap) {
                // A leader has replaced the entries with fewer ones during the read.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return Ok(()),
                result => result?,
            },
        };
        ports.send((from, PeerMessage::Repair(RepairMessage::Reply(gap, reply))));
        Ok(())
    }

    /// Finds the cluster's creation time in the start of the damaged log, or else in its file.
    fn identify_cluster(&self, context: &Context) -> io::Result<()> {
        let is_unknown = context.cluster_id.get_creation_time_ms().is_none();
        let Some(repair) = self.repair.as_ref().filter(|_| is_unknown) else { return Ok(()) };
        let salvage = repair.get_salvage();
        let committed = 1..salvage.get_hard_state().commit_index.saturating_add(1);
        context.cluster_id.observe_entries(&salvage.read_entries(committed, MAX_REPLY_BYTES)?)?;
        context.cluster_id.adopt_stored_time();
        Ok(())
    }

    /// Returns the time of the next call. Fails with `Interrupted` when the repair is finished, or
    /// must start over.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> io::Result<Option<u64>> {
        let Some(repair) = &mut self.repair else { return Ok(None) };
        let now_us = ports.now().monotonic_us;
        let gap = match repair.run_step()? {
            RepairStep::Copied => return Ok(Some(now_us)),
            RepairStep::Complete => {
                let salvage = repair.get_salvage();
                let is_behind = salvage.has_lost_tail();
                let timeout_at_us =
                    *self.tail_timeout_at_us.get_or_insert(now_us + UNREADABLE_TAIL_TIMEOUT_US);
                if !is_behind || !salvage.has_read_error() || now_us >= timeout_at_us {
                    return self.finish_repair(is_behind, context).map(|()| None);
                }
                // No entry has term 0, so no peer fills this gap, and a leader's reply ends it.
                let next_index = salvage.get_last_index() + 1;
                Gap { indexes: next_index..next_index + 1, next_term: 0 }
            }
            RepairStep::Missing { indexes, next_term } => Gap { indexes, next_term },
        };
        if self.gap.as_ref() != Some(&gap) {
            let reason = match self.tail_timeout_at_us {
                None => format!("the repair of its log: entries {:?} from a peer", gap.indexes),
                Some(_) => format!(
                    "the repair of its log: a successful read from entry {} on, or a leader, for \
                     at most {} s",
                    gap.indexes.start,
                    UNREADABLE_TAIL_TIMEOUT_US / 1_000_000
                ),
            };
            self.next_read_retry_us = now_us + READ_RETRY_INTERVAL_US;
            *context.suspension_reason.lock() = Some(reason);
            self.lacking_peers.clear();
        } else if now_us >= self.request_timeout_at_us {
            self.peer = self.peer.wrapping_add(1);
            if now_us >= self.next_read_retry_us {
                if repair.get_salvage().retry_failed_read() {
                    self.repair = None;
                    let message = "the log is readable again, and its repair starts over";
                    return Err(io::Error::new(io::ErrorKind::Interrupted, message));
                }
                self.next_read_retry_us = ports.now().monotonic_us + READ_RETRY_INTERVAL_US;
            }
        } else {
            return Ok(Some(self.request_timeout_at_us));
        }
        let mut peers = context.heard_replicas.lock().clone();
        peers.extend(0..context.replica_count().max(context.replica()));
        peers.extend(context.peer_versions.list_replicas());
        peers.remove(&context.replica());
        if let Some(&peer) = peers.range(self.peer..).next().or(peers.first()) {
            self.peer = peer;
            self.identify_cluster(context)?;
            let request = match context.cluster_id.get_creation_time_ms() {
                Some(time_ms) => RepairMessage::ClusterRequest(time_ms, gap.clone()),
                None => RepairMessage::Request(gap.clone()),
            };
            ports.send((peer, PeerMessage::Repair(request)));
        }
        (self.gap, self.request_timeout_at_us) = (Some(gap), now_us + REQUEST_TIMEOUT_US);
        Ok(Some(self.request_timeout_at_us))
    }

    fn handle_reply(
        &mut self,
        from: u8,
        gap: &Gap,
        reply: Reply,
        context: &Context,
    ) -> io::Result<()> {
        let Some(repair) = &mut self.repair else { return Ok(()) };
        let Reply {
            mut entries,
            commit_index,
            has_next_entry,
            is_leader,
            is_proven_without_leader,
            voters,
        } = reply;
        let own_commit_index = repair.get_salvage().get_hard_state().commit_index;
        // A region that has lost history continues in later terms, and lacks entries that are
        // committed here. Its logs must neither fill nor shorten this one.
        let is_next_committed = gap.indexes.end <= own_commit_index;
        entries.retain(|entry| entry.term <= gap.next_term);
        entries.retain(|entry| has_next_entry || entry.index <= commit_index.min(own_commit_index));
        let expected_indexes = gap.indexes.clone().take(entries.len());
        if !entries.is_empty() && entries.iter().map(|entry| entry.index).eq(expected_indexes) {
            (self.gap, self.peer) = (None, from);
            context.peers_lacking_gap.lock().clear();
            return repair.append_missing(&entries);
        }
        if !has_next_entry {
            context.peers_lacking_gap.lock().insert(from);
        }
        if is_leader && !has_next_entry && gap.indexes.start > own_commit_index {
            // The entries after the gap were not committed when that leader was elected, and may
            // exist nowhere else. The replica gives them up, and rejoins as one that is behind.
            self.finish_repair(true, context)
        } else if is_proven_without_leader && !has_next_entry && !is_next_committed {
            // Half of an even region has every committed entry, but cannot elect a leader without
            // this replica. So the replica must give up the entries without one.
            self.lacking_peers.insert(from);
            let lacking_count = voters.iter().filter(|it| self.lacking_peers.contains(it)).count();
            let is_half = 2 * lacking_count >= voters.len().max(1);
            if is_half { self.finish_repair(true, context) } else { Ok(()) }
        } else {
            Ok(())
        }
    }

    fn finish_repair(&mut self, is_behind: bool, context: &Context) -> io::Result<()> {
        let Some(mut repair) = self.repair.take() else { return Ok(()) };
        if is_behind {
            context.health.update_identity(|identity| identity.origin = DiskOrigin::RolledBack)?;
        }
        repair.finish()?;
        context.health.update_identity(|identity| identity.is_damaged = false)?;
        Err(io::Error::new(io::ErrorKind::Interrupted, "the log is repaired"))
    }
}

fn read_from_salvage(salvage: &Salvage, gap: &Gap) -> io::Result<Reply> {
    let next_entry = (gap.indexes.end, gap.next_term);
    Ok(Reply {
        entries: salvage.read_entries(gap.indexes.clone(), MAX_REPLY_BYTES)?,
        commit_index: salvage.get_hard_state().commit_index,
        has_next_entry: salvage.find_intact_entry(gap.indexes.end) == Some(next_entry),
        is_leader: false,
        is_proven_without_leader: false,
        voters: Vec::new(),
    })
}

fn read_from_log(context: &Context, gap: &Gap) -> io::Result<Reply> {
    let (status, history) = (*context.consensus_status.lock(), &context.history);
    let Range { start, end } = gap.indexes;
    // The log may change during the read, so the next entry is checked before and after it.
    let had_next_entry = history.is_durable(end, gap.next_term)?;
    let end_index = end.min(history.log.get_last_index() + 1);
    Ok(Reply {
        entries: history.log.read_entries(start, end_index, MAX_REPLY_BYTES)?,
        commit_index: status.commit_index.min(status.durable_index),
        has_next_entry: had_next_entry && history.is_durable(end, gap.next_term)?,
        is_leader: status.is_leader
            && status.term >= gap.next_term
            && status.durable_index >= status.term_start_index,
        is_proven_without_leader: status.is_proven && status.leader.is_none(),
        voters: context.get_membership().get_current().list_voters().collect(),
    })
}
