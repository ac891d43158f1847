//! The approval of a readmission by a majority of the other regions, and its adoption by the rest.
//!
//! Two requests compete for one epoch. Each operator approves either or neither at any step, and the
//! old chain can deliver a hold to any peer at any step. `readmission` models the rebuild itself.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const AUTHORIZED: &str = "a majority of the operators has approved each adopted or started request";
const DEBITED: &str = "the rebuilt region has debited each hold that a peer has credited";

const REQUEST_COUNT: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Complete,
    /// Half of the other regions suffice for an adoption.
    NoMajority,
    /// An adoption leaves the channel open.
    NoClosure,
    /// The rebuild needs only a majority's evidence.
    NoAbsentEvidence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    request: Option<u8>,
    is_approved: bool,
    is_closed: bool,
    has_credit: bool,
    /// Whether the rebuild has repeated the hold for this peer.
    has_debit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    peers: Vec<Peer>,
    started_request: Option<u8>,
}

impl State {
    fn count_records(&self, request: u8) -> usize {
        self.peers.iter().filter(|peer| peer.request == Some(request)).count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Credit(usize),
    Approve(usize, u8),
    Adopt(usize, u8),
    Rebuild(u8),
}

struct MajorityApproval {
    peer_count: usize,
    variant: Variant,
}

impl Model for MajorityApproval {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { peers: vec![Peer::default(); self.peer_count], started_request: None }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.peer_count).map(Action::Credit));
        for request in 0..REQUEST_COUNT {
            actions.push(Action::Rebuild(request));
            for index in 0..self.peer_count {
                actions.extend([Action::Approve(index, request), Action::Adopt(index, request)]);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, variant) = (previous.clone(), self.variant);
        // Like a head, the count does not distinguish an adoption from an approval.
        let has_majority = |request| {
            let extra_count = usize::from(variant == Variant::NoMajority);
            2 * previous.count_records(request) + extra_count > self.peer_count
        };
        match action {
            Action::Credit(index) => state.peers[index].has_credit |= !state.peers[index].is_closed,
            Action::Approve(index, request) => {
                let peer = &mut state.peers[index];
                (*peer.request.get_or_insert(request) == request).then_some(())?;
                (peer.is_approved, peer.is_closed) = (true, true);
            }
            Action::Adopt(index, request) => {
                let peer = &mut state.peers[index];
                (peer.request.is_none() && has_majority(request)).then_some(())?;
                (peer.request, peer.is_closed) = (Some(request), variant != Variant::NoClosure);
            }
            Action::Rebuild(request) => {
                let has_evidence = match variant {
                    Variant::NoAbsentEvidence => has_majority(request),
                    _ => previous.count_records(request) == self.peer_count,
                };
                (has_evidence && state.started_request.replace(request).is_none()).then_some(())?;
                for peer in state.peers.iter_mut().filter(|peer| peer.request == Some(request)) {
                    peer.has_debit = peer.has_credit;
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AUTHORIZED, |model, state| {
                let adopted = state.peers.iter().filter(|peer| !peer.is_approved);
                adopted.filter_map(|peer| peer.request).chain(state.started_request).all(
                    |request| {
                        let approvals = state.peers.iter().filter(|peer| peer.is_approved);
                        2 * approvals.filter(|peer| peer.request == Some(request)).count()
                            > model.peer_count
                    },
                )
            }),
            Property::<Self>::always(DEBITED, |_, state| {
                state.started_request.is_none()
                    || state.peers.iter().all(|peer| peer.has_credit == peer.has_debit)
            }),
            Property::<Self>::sometimes(
                "a credit of a region that never approved is rebuilt",
                |_, state| state.peers.iter().any(|peer| peer.has_debit && !peer.is_approved),
            ),
        ]
    }
}

#[test]
fn majority_readmits_a_region_of_four_to_six() {
    for peer_count in 3..=5 {
        assert_properties(MajorityApproval { peer_count, variant: Variant::Complete });
    }
}

#[test]
fn every_rule_is_necessary() {
    for (variant, property) in [
        (Variant::NoMajority, AUTHORIZED),
        (Variant::NoClosure, DEBITED),
        (Variant::NoAbsentEvidence, DEBITED),
    ] {
        assert_counterexample(MajorityApproval { peer_count: 4, variant }, property);
    }
}
