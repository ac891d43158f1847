//! The exchange of member sets, without which a region's newer signatures cannot be verified.
//!
//! Every region passes on the sets of all regions, so they cross a dead link by a detour. A set is
//! sent as soon as it is known, on the priority class of the heads and ahead of any that needs it.
//! Each peer also repeats how far it knows each chain, which repairs losses and reveals a fork.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::{
    Alarm, AlarmKind, AlarmProof, Control, EndorsedMemberSet, Genesis, Hash, MemberHistory,
    MemberSetError, Membership, Now, PriorityClass, RegionId,
};

use crate::heads::HeadReceiver;
use crate::message::Message;
use crate::output::Outputs;

const CURSOR_INTERVAL_MS: u64 = 1000;
/// The most sets of one region that one cursor is answered with: about 200 kB.
const MAX_SETS_PER_CURSOR: usize = 256;

/// The latest set that a region knows of one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberCursor {
    number: u32,
    /// See [`MemberSet::compute_link`](zledger_types::MemberSet::compute_link).
    link: Hash,
}

#[derive(Clone, Default)]
struct Session {
    next_cursor_ms: u64,
    /// The number of messages with cursors that have arrived.
    cursor_count: usize,
    /// The number of the latest set that the peer knows of each region. Empty before a cursor.
    peer_numbers: Vec<u32>,
    /// For each region, the numbers of the sets that may still be sent. Empty before a cursor.
    unsent: Vec<std::ops::Range<usize>>,
}

pub(crate) struct MemberExchange {
    /// Shared with the parts of the gateway that verify signatures.
    genesis: Arc<Genesis>,
    region: RegionId,
    /// Indexed by region.
    sessions: Vec<Option<Session>>,
}

impl MemberExchange {
    pub fn new(genesis: Arc<Genesis>, region: RegionId) -> Self {
        let sessions = vec![None; genesis.regions().len()];
        Self { genesis, region, sessions }
    }

    pub fn open_session(&mut self, peer: RegionId) {
        self.sessions[peer.index()] = Some(Session::default());
    }

    pub fn close_session(&mut self, peer: RegionId) {
        self.sessions[peer.index()] = None;
    }

    /// Returns whether `peer`'s cursors have arrived, and every region's sets up to them.
    ///
    /// A gateway can send into a session before it knows of it, and then assumes that the sets which
    /// it sent into the previous one have arrived. Until this holds, a head or its dependencies may
    /// lack their sets, and a status would start heads without them. A stopped region is exempt,
    /// because the sets of its other fork can never be added.
    pub fn is_synchronized(&self, peer: RegionId, heads: &HeadReceiver) -> bool {
        let Some(Session { peer_numbers, .. }) = &self.sessions[peer.index()] else { return false };
        let history = self.genesis.get_member_history();
        !peer_numbers.is_empty()
            && self.genesis.region_ids().zip(peer_numbers).all(|(region, &number)| {
                number <= history.get_latest(region).number || heads.alarms.is_stopped(region)
            })
    }

    /// Takes this region's own sets, once its chain has recorded them.
    pub fn handle_membership(
        &mut self,
        membership: &Membership,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) {
        for endorsed in membership.history.get_chain(self.region) {
            self.handle_set(endorsed, heads, outputs);
        }
    }

    /// Verifies a set, and if it is new, passes it on and proposes to record it.
    pub fn handle_set(
        &mut self,
        endorsed: &Arc<EndorsedMemberSet>,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) {
        let region = endorsed.set.region;
        match self.genesis.add_member_set(endorsed) {
            Ok(false) => {}
            Ok(true) => {
                if region != self.region {
                    outputs.propose_control(Control::RecordMemberSet(endorsed.clone()));
                }
                self.send_sets(outputs);
            }
            Err(MemberSetError::Conflict(sets)) => {
                let proof = Some(AlarmProof::MemberSets(sets));
                let kind = AlarmKind::Fork;
                heads.alarms.raise_alarm(Alarm { region, kind, evidence: Vec::new(), proof });
            }
            // The next cursor has it sent again, after its predecessor.
            Err(MemberSetError::UnknownPredecessor { .. }) => {}
            Err(error) => tracing::warn!(%error, "dropped a member set"),
        }
    }

    pub fn handle_cursors(
        &mut self,
        from: RegionId,
        cursors: &[MemberCursor],
        outputs: &mut Outputs,
    ) {
        let Some(session) = &mut self.sessions[from.index()] else { return };
        let history = self.genesis.get_member_history();
        session.peer_numbers = cursors.iter().map(|cursor| cursor.number).collect();
        let regions = self.genesis.region_ids().zip(cursors);
        let attempt = session.cursor_count;
        session.cursor_count += 1;
        session.unsent = regions
            .map(|(region, cursor)| cursor.list_missing(&history, region, attempt))
            .collect();
        self.send_sets(outputs);
    }

    pub fn poll_cursors(&mut self, now: Now, outputs: &mut Outputs) {
        for (peer, session) in self.genesis.region_ids().zip(&mut self.sessions) {
            if let Some(session) = session
                && now.monotonic_ms() >= session.next_cursor_ms
            {
                session.next_cursor_ms = now.monotonic_ms() + CURSOR_INTERVAL_MS;
                let history = self.genesis.get_member_history();
                let latest = self.genesis.region_ids().map(|region| history.get_latest(region));
                let cursors =
                    latest.map(|set| MemberCursor { number: set.number, link: set.compute_link() });
                outputs.send(
                    peer,
                    PriorityClass::Control,
                    &Message::MemberCursors(cursors.collect()),
                );
            }
        }
    }

    fn send_sets(&mut self, outputs: &mut Outputs) {
        let history = self.genesis.get_member_history();
        for (peer, session) in self.genesis.region_ids().zip(&mut self.sessions) {
            let Some(session) = session else { continue };
            for (region, unsent) in self.genesis.region_ids().zip(&mut session.unsent) {
                for endorsed in history.get_chain(region).iter().take(unsent.end).skip(unsent.start)
                {
                    outputs.send(
                        peer,
                        PriorityClass::Control,
                        &Message::MemberSet(endorsed.clone()),
                    );
                    unsent.start += 1;
                }
            }
        }
    }
}

impl MemberCursor {
    /// Returns the numbers that follow the cursor or, if it is on another branch, that lead to it.
    /// Each `attempt` takes another part of those, so that the fork is found at any depth.
    fn list_missing(
        &self,
        history: &MemberHistory,
        region: RegionId,
        attempt: usize,
    ) -> std::ops::Range<usize> {
        let next_number = (self.number as usize).saturating_add(1);
        let known = history.get_chain(region).get(self.number as usize);
        if known.is_some_and(|known| known.set.compute_link() != self.link) {
            let part_count = next_number.div_ceil(MAX_SETS_PER_CURSOR);
            let end = next_number - attempt % part_count * MAX_SETS_PER_CURSOR;
            end.saturating_sub(MAX_SETS_PER_CURSOR).max(1)..end
        } else {
            next_number..next_number.saturating_add(MAX_SETS_PER_CURSOR)
        }
    }
}
