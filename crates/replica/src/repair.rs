//! Fills the gaps of a corrupted log with entries from the other replicas.
//!
//! This needs no leader, and a replica under repair also serves its intact entries. So a region in
//! which every log is corrupted recovers, provided that each entry is intact somewhere.
//!
//! A peer's entry equals the lost one if both replicas know it to be committed, or if the peer has
//! the intact entry after the gap, by Raft's log matching property.
//!
//! A read error may be transient, and affect every replica. So a repair that no peer helps repeats
//! the failed read, and starts over once it succeeds. The same [wait](crate::read_wait) applies to an
//! unreadable identity.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_consensus::{DiskOrigin, Entry, LogSource};
use zledger_storage::{LogRepair, RepairStep, Salvage, TermEnds};
use zledger_types::ProtocolVersion;

use crate::archive::is_archive_error;
use crate::context::Context;
use crate::message::find_entry_version;
use crate::read_queue::{ReadClass, Requester};
use crate::read_wait::ReadWait;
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

impl Gap {
    /// Stands for whatever follows `last_index`. No entry has term 0, so no peer fills this gap, but
    /// the replies show whether the region continues.
    fn create_unknown_end(last_index: u64) -> Self {
        Self { indexes: last_index + 1..last_index + 2, next_term: 0 }
    }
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
    /// The terms in this log, and in those of the peers that are under repair too.
    known_terms: Vec<TermEnds>,
    peer: u8,
    request_timeout_at_us: u64,
    /// Present once a gap is reached, if the device has failed a read.
    read_wait: Option<ReadWait>,
}

impl RepairActor {
    pub fn new(repair: Option<Box<LogRepair>>) -> Self {
        Self {
            known_terms: repair.as_ref().map_or(Vec::new(), |it| it.get_salvage().list_term_ends()),
            repair,
            gap: None,
            lacking_peers: BTreeSet::new(),
            peer: 0,
            request_timeout_at_us: 0,
            read_wait: None,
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
            RepairMessage::ClusterRequest(time_ms, gap) => {
                self.identify_cluster(context)?;
                if !context.cluster_id.admit_cluster(from, Some(time_ms)) {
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
                self.handle_reply(from, &gap, reply, context, ports)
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
        context: &Arc<Context>,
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
            None => {
                start_log_read(from, gap, context, ports);
                return Ok(());
            }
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
        let (health, now_us) = (&context.health, ports.now().monotonic_us);
        let (gap, has_read_error) = match &mut self.repair {
            // A quarantined replica has no commit index, and gives up nothing.
            None if health.is_identity_unreadable()
                && context.participation.repair_commit_index.is_some() =>
            {
                (Gap::create_unknown_end(0), true)
            }
            None => return Ok(None),
            Some(repair) => {
                let (step, salvage) = (repair.run_step()?, repair.get_salvage());
                let (is_behind, has_read_error) =
                    (salvage.has_lost_tail(), salvage.has_read_error());
                let gap = match step {
                    RepairStep::Copied => return Ok(Some(now_us)),
                    RepairStep::Missing { indexes, next_term } => Gap { indexes, next_term },
                    RepairStep::Complete if is_behind && has_read_error => {
                        Gap::create_unknown_end(salvage.get_last_index())
                    }
                    RepairStep::Complete => {
                        return self.finish_repair(is_behind, context).map(|()| None);
                    }
                };
                (gap, has_read_error)
            }
        };
        if self.gap.as_ref() != Some(&gap) {
            let timeout_ms = context.settings.election_timeout_ms;
            self.read_wait = has_read_error.then(|| ReadWait::new(now_us, timeout_ms));
            context.participation.set_suspension_reason(self.describe_wait(&gap));
            self.lacking_peers.clear();
        } else if now_us >= self.request_timeout_at_us {
            self.peer = self.peer.wrapping_add(1);
            self.retry_read(context, ports)?;
        } else {
            return Ok(Some(self.request_timeout_at_us));
        }
        let peers = context.list_known_peers();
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

    fn describe_wait(&self, gap: &Gap) -> String {
        let subject = match (&self.repair, gap.next_term) {
            (None, _) => "a successful read of its identity".to_owned(),
            (Some(_), 0) => format!(
                "the repair of its log: a successful read from entry {} on",
                gap.indexes.start
            ),
            _ => return format!("the repair of its log: entries {:?} from a peer", gap.indexes),
        };
        format!(
            "{subject}, or a leader that commits without it (docs/operators/disk-faults.md, Read \
             errors)"
        )
    }

    /// Fails with `Interrupted` if a read that has failed now succeeds.
    fn retry_read(&mut self, context: &Context, ports: &impl Ports) -> io::Result<()> {
        let read = |attempt_count| match &self.repair {
            Some(repair) => repair.get_salvage().retry_failed_reads(attempt_count),
            None => context.health.retry_identity_read(&context.signer),
        };
        let get_time_us = || ports.now().monotonic_us;
        if !self.read_wait.as_mut().is_some_and(|wait| wait.retry_read(get_time_us, read)) {
            return Ok(());
        }
        (self.repair, self.gap) = (None, None);
        Err(io::Error::new(io::ErrorKind::Interrupted, "the data directory is readable again"))
    }

    fn handle_reply(
        &mut self,
        from: u8,
        gap: &Gap,
        reply: Reply,
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<()> {
        let Reply {
            mut entries,
            commit_index,
            has_next_entry,
            is_leader,
            is_recovered_without_leader,
            voters,
        } = reply;
        let own_commit_index = context.participation.repair_commit_index.unwrap_or(0);
        // A region that has lost history continues in later terms, and lacks entries that are
        // committed here. Its logs must neither fill nor shorten this one.
        let is_next_committed = gap.indexes.end <= own_commit_index;
        entries.retain(|entry| entry.term <= gap.next_term);
        entries.retain(|entry| has_next_entry || entry.index <= commit_index.min(own_commit_index));
        let expected_indexes = gap.indexes.clone().take(entries.len());
        if let Some(repair) = &mut self.repair
            && !entries.is_empty()
            && entries.iter().map(|entry| entry.index).eq(expected_indexes)
        {
            (self.gap, self.peer) = (None, from);
            context.call_actor.update(|status| status.peers_lacking_gap.clear());
            return repair.append_missing(&entries);
        }
        if !has_next_entry {
            context.call_actor.update(|status| _ = status.peers_lacking_gap.insert(from));
        }
        if is_leader && !has_next_entry && gap.indexes.start > own_commit_index {
            // The entries after the gap were not committed when that leader was elected, and may
            // exist nowhere else. The replica gives them up, and rejoins as one that is behind.
            let now_us = ports.now().monotonic_us;
            let is_decided =
                self.read_wait.as_mut().is_none_or(|it| it.observe_leader(commit_index, now_us));
            if is_decided { self.finish_repair(true, context) } else { Ok(()) }
        } else if gap.next_term == 0 {
            // `voters` may be outdated, so only a leader's commit shows that unknown data is unneeded.
            Ok(())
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
        self.gap = None;
        let Some(mut repair) = self.repair.take() else {
            context.health.give_up_identity()?;
            return Err(io::Error::new(io::ErrorKind::Interrupted, "the identity is replaced"));
        };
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
