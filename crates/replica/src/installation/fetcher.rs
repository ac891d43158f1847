//! Fetches the parts of trees from several replicas at once, and delivers them verified and in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use zledger_merkle::{hash_leaf, verify_range};
use zledger_types::encoding::Format;
use zledger_types::{Hash, TreeHead};

use crate::history::Section;
use crate::state_root::{Part, PartRequest, PartTree, SnapshotMessage};
use crate::{PeerMessage, Ports};

/// The most parts that are requested or wait for an earlier one.
const WINDOW_PART_COUNT: usize = 32;
/// One part is on its way while the peer reads the next.
const REQUESTS_PER_PEER: usize = 2;
/// Another peer is asked after this long. A late reply is still used.
const REQUEST_TIMEOUT_US: u64 = 500_000;
/// A peer is not asked for this long after a timeout, or a reply without the part.
const UNAVAILABLE_DELAY_US: u64 = 300_000;
/// The same after a wrong part.
const INVALID_DELAY_US: u64 = 3_000_000;

/// A part whose leaves are in their tree, and whose blocks are those of its section.
pub(crate) struct VerifiedPart {
    pub request: PartRequest,
    pub part: Part,
    pub leaves: Vec<Hash>,
    pub section: Option<Section>,
}

struct Slot {
    request: PartRequest,
    head: TreeHead,
    /// The peer that was asked, and the time of the timeout.
    attempt: Option<(u8, u64)>,
    /// The peers that lacked the part, or sent a wrong one.
    refusing_peers: BTreeSet<u8>,
    result: Option<VerifiedPart>,
}

pub(crate) struct Fetcher {
    /// The leaves that have no slot yet.
    ranges: VecDeque<(PartTree, TreeHead, Range<u64>)>,
    slots: VecDeque<Slot>,
    /// The time from which each peer may be asked.
    peers: BTreeMap<u8, u64>,
    leader: Option<u8>,
    last_peer: u8,
    /// The size of the parts that were delivered.
    pub byte_count: u64,
}

impl Fetcher {
    pub fn new(peers: impl IntoIterator<Item = u8>, leader: Option<u8>) -> Self {
        let peers = peers.into_iter().map(|peer| (peer, 0)).collect();
        Self {
            ranges: VecDeque::new(),
            slots: VecDeque::new(),
            peers,
            leader,
            last_peer: 0,
            byte_count: 0,
        }
    }

    /// Queues the leaves at `indexes`.
    pub fn push_range(&mut self, tree: PartTree, head: TreeHead, indexes: Range<u64>) {
        if !indexes.is_empty() {
            self.ranges.push_back((tree, head, indexes));
        }
    }

    /// Queues the leaves from `first_index` on.
    pub fn push_tree(&mut self, tree: PartTree, head: TreeHead, first_index: u64) {
        self.push_range(tree, head, first_index..head.size);
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.slots.is_empty()
    }

    /// Returns the first part that was not delivered, once it has been requested.
    pub fn get_next_request(&self) -> Option<PartRequest> {
        self.slots.front().map(|slot| slot.request)
    }

    /// Returns whether at least half of the peers have answered without the next part.
    pub fn is_refused(&self) -> bool {
        self.slots.front().is_some_and(|slot| 2 * slot.refusing_peers.len() >= self.peers.len())
    }

    pub fn peek_part(&self) -> Option<&VerifiedPart> {
        self.slots.front()?.result.as_ref()
    }

    pub fn pop_part(&mut self) -> Option<VerifiedPart> {
        self.slots
            .pop_front_if(|slot| slot.result.is_some())?
            .result
            .inspect(|verified| self.byte_count += verified.part.count_bytes())
    }

    pub fn handle_reply(
        &mut self,
        from: u8,
        (request, part, leader): (PartRequest, Option<Part>, Option<u8>),
        now_us: u64,
    ) {
        self.leader = leader.or(self.leader);
        let is_awaited = |slot: &&mut Slot| slot.request == request && slot.result.is_none();
        let Some(slot) = self.slots.iter_mut().find(is_awaited) else { return };
        let delay_us = match part.map(|part| verify_part(request, &slot.head, part)) {
            Some(Ok(verified)) => {
                (slot.result, slot.attempt) = (Some(verified), None);
                return;
            }
            Some(Err(cause)) => {
                tracing::warn!(from, ?request, cause, "refused a part that its root contradicts");
                INVALID_DELAY_US
            }
            None => UNAVAILABLE_DELAY_US,
        };
        slot.attempt.take_if(|(peer, _)| *peer == from);
        slot.refusing_peers.insert(from);
        self.peers.insert(from, now_us + delay_us);
    }

    pub fn send_requests(&mut self, ports: &impl Ports) {
        let now_us = ports.now().monotonic_us;
        self.fill_window();
        for slot in &mut self.slots {
            if let Some((peer, _)) = slot.attempt.take_if(|(_, timeout_us)| *timeout_us <= now_us) {
                self.peers.insert(peer, now_us + UNAVAILABLE_DELAY_US);
            }
        }
        for index in 0..self.slots.len() {
            let Slot { request, attempt: None, result: None, .. } = self.slots[index] else {
                continue;
            };
            let Some(peer) = self.choose_peer(now_us) else { return };
            self.last_peer = peer;
            self.slots[index].attempt = Some((peer, now_us + REQUEST_TIMEOUT_US));
            ports.send((peer, PeerMessage::Snapshot(SnapshotMessage::PartRequest(request).into())));
        }
    }

    fn fill_window(&mut self) {
        while self.slots.len() < WINDOW_PART_COUNT
            && let Some((tree, head, indexes)) = self.ranges.front_mut()
        {
            let (first_index, count) =
                (indexes.start, tree.get_max_count().min(indexes.end - indexes.start));
            let request = PartRequest { tree: *tree, tree_size: head.size, first_index, count };
            let refusing_peers = BTreeSet::new();
            self.slots.push_back(Slot {
                request,
                head: *head,
                attempt: None,
                refusing_peers,
                result: None,
            });
            indexes.start += count;
            self.ranges.pop_front_if(|(_, _, indexes)| indexes.is_empty());
        }
    }

    /// Takes the followers in turn, and the leader only while no follower is available.
    fn choose_peer(&self, now_us: u64) -> Option<u8> {
        let in_turn = self.peers.iter().filter(|(peer, _)| **peer > self.last_peer);
        let in_turn = in_turn.chain(self.peers.range(..=self.last_peer));
        let available = in_turn.filter(|(_, from_us)| **from_us <= now_us).map(|(peer, _)| *peer);
        let (leader, followers): (Vec<_>, Vec<_>) =
            available.partition(|&peer| Some(peer) == self.leader);
        let has_room = |&peer: &u8| {
            let attempts = self.slots.iter().filter_map(|slot| slot.attempt);
            attempts.filter(|attempt| attempt.0 == peer).count() < REQUESTS_PER_PEER
        };
        if followers.is_empty() { leader } else { followers }.into_iter().find(has_room)
    }
}

fn verify_part(request: PartRequest, head: &TreeHead, part: Part) -> Result<VerifiedPart, String> {
    let get_leaf = |item: &bytes::Bytes| match request.tree {
        PartTree::HoldLeaves(..) => item[..].try_into().map(Hash).ok(),
        PartTree::Checkpoints => Some(zledger_types::Checkpoint::hash_encoding(item)),
        _ => Some(hash_leaf(item)),
    };
    let leaves: Vec<_> = part.items.iter().map_while(get_leaf).collect();
    if [leaves.len(), part.items.len()] != [request.count as usize; 2] {
        return Err(format!("it has {} leaves; expected {}", leaves.len(), request.count));
    }
    verify_range(&leaves, request.first_index, &part.proof, head)
        .map_err(|error| error.to_string())?;
    let PartTree::Sections(first_needed_index) = request.tree else {
        return Ok(VerifiedPart { request, part, leaves, section: None });
    };
    let section = Section::decode(&part.items[0]).map_err(|error| error.to_string())?;
    if hash_leaf(&part.records) != section.records {
        return Err("its block records are not those of the section".to_owned());
    }
    let has_entries = section.totals.height >= first_needed_index || !part.entries.is_empty();
    if has_entries && hash_leaf(&part.entries) != section.entries {
        return Err("its log entries are not those of the section".to_owned());
    }
    Ok(VerifiedPart { request, part, leaves, section: Some(section) })
}
