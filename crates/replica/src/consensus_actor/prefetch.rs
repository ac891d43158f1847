//! Takes the bytes of large channel batches off the leader, and off the path of a commit.
//!
//! The leader sends each such channel batch once, ahead of its block, to a follower that commits do
//! not need. That follower relays it to the others, and all of them cache it. An append then
//! carries the channel batch's SHA-256 hash, and the follower restores the entry before consensus
//! sees it.
//!
//! This only compresses messages: the log has whole entries, and an append that a follower cannot
//! restore counts as lost. Its retransmission has the bytes. See `journal/parcel-prefetch.md`.

mod cache;
mod distributor;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_consensus::{MemberMask, Message};
use zledger_types::{Hash, ProtocolVersion};

pub(super) use self::cache::PrefetchCache;
pub(super) use self::distributor::{Distributor, Followers};
use super::{ConsensusActor, ConsensusActorMessage};
use crate::Ports;

/// A follower keeps an unused channel batch for this long, and the leader refers to it for half of
/// that.
const RETENTION_US: u64 = 10_000_000;

/// A message about prefetched channel batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrefetchMessage {
    /// Channel batches to cache.
    Batch {
        /// What to cache.
        batch: PrefetchBatch,
        /// The followers to relay the batch to.
        recipients: Vec<u8>,
    },
    /// The sender has cached the batches with these numbers.
    Acknowledgement(Vec<u64>),
    /// An append whose payloads lack the referenced channel batches, in ascending order. It
    /// starts with the creation time of the sender's cluster.
    Append(Option<u64>, Message, Vec<Reference>),
}

/// Channel batches with the leader's hashes, which a follower need not compute again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchBatch {
    /// Identifies the batch at the leader.
    number: u64,
    /// The hash of each channel batch, and its bytes as a block encodes them.
    channel_batches: Vec<(Hash, Bytes)>,
    /// The CRC-32 of those, so that a relay's faulty memory cannot reach the other logs.
    checksum: u32,
}

impl PrefetchBatch {
    fn new(number: u64, channel_batches: Vec<(Hash, Bytes)>) -> Self {
        Self { number, checksum: compute_checksum(&channel_batches), channel_batches }
    }
}

fn compute_checksum(channel_batches: &[(Hash, Bytes)]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for (hash, bytes) in channel_batches {
        hasher.update(&hash.0);
        hasher.update(bytes);
    }
    hasher.finalize()
}

/// A channel batch that was removed from a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    entry_index: u64,
    /// In the payload without its channel batches.
    offset: usize,
    hash: Hash,
}

impl ConsensusActor {
    pub(super) fn handle_prefetch_message(
        &mut self,
        from: u8,
        message: PrefetchMessage,
        ports: &impl Ports,
    ) {
        match message {
            PrefetchMessage::Batch { batch, recipients } => {
                let own_replica = self.context.replica();
                let recipients: MemberMask = recipients.into_iter().collect();
                for recipient in recipients.iter().filter(|&recipient| recipient != own_replica) {
                    let message =
                        PrefetchMessage::Batch { batch: batch.clone(), recipients: Vec::new() };
                    self.send_message(recipient, ConsensusActorMessage::Prefetch(message), ports);
                }
                self.prefetch_cache.insert_batch(batch, ports.now().monotonic_us);
            }
            PrefetchMessage::Acknowledgement(numbers) => {
                self.distributor.record_acknowledgement(from, &numbers);
            }
            PrefetchMessage::Append(creation_time_ms, message, references) => {
                match self.prefetch_cache.restore_append(message, &references) {
                    Some(message) => self.handle_consensus_message(from, creation_time_ms, message),
                    None => {
                        tracing::debug!(from, "dropped an append with an unknown channel batch")
                    }
                }
            }
        }
    }

    /// Sends the next batch, and passes the deliveries that need not wait any longer to the batcher.
    pub(super) fn distribute_channel_batches(&mut self, now_us: u64, ports: &impl Ports) {
        if self.distributor.has_due_batch(now_us)
            && let Some((relay, message)) =
                self.distributor.create_batch(&self.find_followers(), now_us)
        {
            self.send_message(relay, ConsensusActorMessage::Prefetch(message), ports);
        }
        let Some((_, batcher)) = &mut self.leader_state else { return };
        while let Some(delivery) = self.distributor.take_ready_delivery(now_us) {
            batcher.push_delivery(delivery);
        }
    }

    /// `is_writing` says that the acknowledgement can share the packet of another message.
    pub(super) fn acknowledge_channel_batches(
        &mut self,
        is_writing: bool,
        now_us: u64,
        ports: &impl Ports,
    ) {
        if let Some(numbers) = self.prefetch_cache.poll_acknowledgement(is_writing, now_us)
            && let Some(leader) = self.epoch.1
        {
            let message = PrefetchMessage::Acknowledgement(numbers);
            self.send_message(leader, ConsensusActorMessage::Prefetch(message), ports);
        }
    }

    fn find_followers(&self) -> Followers {
        let membership = self.context.get_membership();
        let versions = self.context.peer_versions.list_members(membership.get_current());
        let mut current: Vec<u8> = self.consensus.list_current().iter().collect();
        current.retain(|replica| {
            *replica != self.context.replica()
                && versions.get(replica).copied().flatten() >= Some(ProtocolVersion::V4)
        });
        Followers { current, non_quorum: self.consensus.list_non_quorum_followers() }
    }
}

#[cfg(test)]
mod tests;
