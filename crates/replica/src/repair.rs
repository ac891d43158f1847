//! Fills the gaps of a corrupted log with entries from the other replicas.
//!
//! This needs no leader, and a replica under repair also serves its intact entries. So a region in
//! which every log is corrupted recovers, provided that each entry is intact somewhere.
//!
//! A peer's entry equals the lost one if both replicas know it to be committed, or if the peer has
//! the intact entry after the gap, by Raft's log matching property.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{DiskOrigin, Entry, LogSource};
use zledger_storage::{LogRepair, RepairStep, Salvage};
use zledger_types::ProtocolVersion;

use crate::archive::is_archive_error;
use crate::context::Context;
use crate::message::find_entry_version;
use crate::read_queue::{ReadClass, Requester};
use crate::{PeerMessage, Ports};

const MAX_REPLY_BYTES: u64 = 512 << 10;
/// The next peer is asked after this long. A late reply is still used.
const REQUEST_TIMEOUT_US: u64 = 50_000;

/// A message about a gap in a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks for the missing entries.
    Request(Gap),
    /// The answer.
    Reply(Gap, Reply),
}

impl RepairMessage {
    pub(crate) fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Request(_) => ProtocolVersion::V1,
            Self::Reply(_, reply) => find_entry_version(&reply.entries),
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
    is_recovered_without_leader: bool,
    /// The region's voters, unless the sender is under repair too.
    voters: Vec<u8>,
}

/// Answers other replicas' requests, and runs this replica's repair if it has one.
pub(crate) struct RepairActor {
    repair: Option<Box<LogRepair>>,
    gap: Option<Gap>,
    /// The recovered peers without a leader that could not fill `gap`.
    lacking_peers: BTreeSet<u8>,
    peer: u8,
    request_timeout_at_us: u64,
}

impl RepairActor {
    pub fn new(repair: Option<Box<LogRepair>>) -> Self {
        Self {
            repair,
            gap: None,
            lacking_peers: BTreeSet::new(),
            peer: 0,
            request_timeout_at_us: 0,
        }
    }

    pub fn handle_message(
        &mut self,
        from: u8,
        message: RepairMessage,
        context: &Arc<Context>,
        ports: &impl Ports,
    ) -> io::Result<()> {
        match message {
            RepairMessage::Request(gap) if gap.indexes.start > 0 && !gap.indexes.is_empty() => {
                match &self.repair {
                    Some(repair) => {
                        let reply = read_from_salvage(repair.get_salvage(), &gap)?;
                        ports.send((from, PeerMessage::Repair(RepairMessage::Reply(gap, reply))));
                    }
                    None => start_log_read(from, gap, context, ports),
                }
                Ok(())
            }
            RepairMessage::Reply(gap, reply) if self.gap.as_ref() == Some(&gap) => {
                self.handle_reply(from, &gap, reply, context)
            }
            _ => Ok(()),
        }
    }

    /// Returns the time of the next call. Fails with `Interrupted` when the repair is finished.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> io::Result<Option<u64>> {
        let Some(repair) = &mut self.repair else { return Ok(None) };
        let now_us = ports.now().monotonic_us;
        let gap = match repair.run_step()? {
            RepairStep::Copied => return Ok(Some(now_us)),
            RepairStep::Complete => {
                let is_behind = repair.get_salvage().has_lost_tail();
                return self.finish_repair(is_behind, context).map(|()| None);
            }
            RepairStep::Missing { indexes, next_term } => Gap { indexes, next_term },
        };
        if self.gap.as_ref() != Some(&gap) {
            let reason = format!("the repair of its log: entries {:?} from a peer", gap.indexes);
            *context.suspension_reason.lock() = Some(reason);
            self.lacking_peers.clear();
        } else if now_us >= self.request_timeout_at_us {
            self.peer = self.peer.wrapping_add(1);
        } else {
            return Ok(Some(self.request_timeout_at_us));
        }
        let peers = context.list_known_peers();
        if let Some(&peer) = peers.range(self.peer..).next().or(peers.first()) {
            self.peer = peer;
            ports.send((self.peer, PeerMessage::Repair(RepairMessage::Request(gap.clone()))));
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
            is_recovered_without_leader,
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
            repair.append_missing(&entries)
        } else if is_leader && !has_next_entry && gap.indexes.start > own_commit_index {
            // The entries after the gap were not committed when that leader was elected, and may
            // exist nowhere else. The replica gives them up, and rejoins as one that is behind.
            self.finish_repair(true, context)
        } else if is_recovered_without_leader && !has_next_entry && !is_next_committed {
            // Half of an even region has every committed entry, but cannot elect a leader without
            // this replica. So the replica must give up the entries without one.
            self.lacking_peers.insert(from);
            let lacking_count =
                voters.iter().filter(|voter| self.lacking_peers.contains(voter)).count();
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
        context.health.update_identity(|identity| identity.is_corrupted = false)?;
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
        is_recovered_without_leader: false,
        voters: Vec::new(),
    })
}

/// Answers `peer` from a reader thread. Without an answer, it asks another replica.
fn start_log_read(peer: u8, gap: Gap, context: &Arc<Context>, ports: &impl Ports) {
    let class = ReadClass::select_for_log(&context.history.log, gap.indexes.start);
    let job_context = context.clone();
    let job = move || match read_from_log(&job_context, &gap) {
        Ok(reply) => Some((peer, PeerMessage::Repair(RepairMessage::Reply(gap, reply))).into()),
        // A leader has replaced the entries with fewer ones during the read.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => None,
        Err(error) if is_archive_error(&error) => None,
        Err(error) => {
            job_context.health.record_failure(&error);
            None
        }
    };
    context.reads.try_start((class, Requester::Consensus), ports, job);
}

fn read_from_log(context: &Context, gap: &Gap) -> io::Result<Reply> {
    let (status, history) = (context.consensus_actor.get().consensus, &context.history);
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
        is_recovered_without_leader: status.is_recovered && status.leader.is_none(),
        voters: context.get_membership().get_current().list_voters().collect(),
    })
}
