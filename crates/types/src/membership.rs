//! The operator's changes to a region's replicas, and the replicated state that they act on.
//!
//! A change takes two blocks. The first derives the successor set, which is then *pending*: it
//! cannot be withdrawn, because replicas endorse it as soon as they execute that block. The second
//! records the endorsement, and changes who votes.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    AdminAction, EndorsedMemberSet, Endpoints, Genesis, MAX_REPLICA_COUNT, Member, MemberHistory,
    MemberSet, PublicKey, Reason, RegionId, ReplicaSignature, Signer,
};

const MAX_API_URL_BYTES: usize = 256;

/// What a replica says about itself in an [`Enrollment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// Its region.
    pub region: RegionId,
    /// A key that was generated on its host.
    pub key: PublicKey,
    /// Absent for a replica of the trust root.
    pub endpoints: Option<Endpoints>,
}

impl Format for Applicant {
    const TAG: Tag = Tag::Applicant;
}

/// Proves that a replica has the private part of a key, so that no set lists an unusable one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    /// The signed value.
    pub applicant: Applicant,
    /// By `applicant.key`. It names the replica.
    pub signature: ReplicaSignature,
}

impl Format for Enrollment {
    const TAG: Tag = Tag::Enrollment;
}

impl Enrollment {
    /// Enrolls the key of `signer`.
    pub fn new(signer: &Signer, endpoints: Option<Endpoints>) -> Self {
        let applicant = Applicant { region: signer.region, key: (&signer.key).into(), endpoints };
        Self { signature: signer.sign(applicant.compute_hash()), applicant }
    }
}

/// One step from a set to its successor. Repeating it is an error, and so changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChange {
    /// Adds a replica with an unused index as the region's only learner.
    AddLearner(Box<Enrollment>),
    /// Makes the learner with the index a voter.
    Promote(u8),
    /// Removes the voter or learner with the index.
    Remove(u8),
    /// Replaces a member's key.
    RotateKey(Box<Enrollment>),
}

/// The reason why a [`MemberChange`] does not apply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum MemberChangeError {
    #[error("member set {0} is not endorsed yet")]
    Pending(u32),
    #[error("replica {0} is no member of the region")]
    NotMember(u8),
    #[error("replica {0} is a voter already")]
    AlreadyVoter(u8),
    #[error("the replica index is {actual}; expected {expected}, the first that was never used")]
    WrongIndex { actual: u8, expected: u16 },
    #[error("replica {0} is a learner; promote or remove it first")]
    SecondLearner(u8),
    #[error("the region would have {0} voters; expected 1 to {MAX_REPLICA_COUNT}")]
    VoterCount(usize),
    #[error(
        "the removal would leave 2 voters, and the loss of either would stop the region; add a \
         replica first"
    )]
    TwoVoters,
    #[error("the enrollment is not signed with its own key, for this ledger and region")]
    InvalidEnrollment,
    #[error("the enrolled key is or was in use in the region")]
    UsedKey,
    #[error(
        "the endpoints are {0:?}; expected two addresses of the form IP:PORT, and an https URL of \
         at most {MAX_API_URL_BYTES} bytes"
    )]
    InvalidEndpoints(Option<Endpoints>),
}

/// What one region's chain says about the replicas of all regions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The region whose chain this is.
    pub region: RegionId,
    /// The recorded sets.
    pub history: MemberHistory,
    /// The successor of the region's latest recorded set, until its endorsement is recorded.
    pub pending: Option<MemberSet>,
}

impl Membership {
    /// Returns the state of `region` before its first block.
    pub fn new(genesis: &Genesis, region: RegionId) -> Self {
        Self { region, history: MemberHistory::new(genesis.id(), genesis.regions()), pending: None }
    }

    /// Returns the region's latest endorsed set, whose voters are those of its consensus group.
    pub fn get_current(&self) -> &MemberSet {
        self.history.get_latest(self.region)
    }

    /// Returns the region's set whose keys sign for the block at `height`.
    pub fn get_signing_set(&self, height: u64) -> &MemberSet {
        let pending = self.pending.as_ref().filter(|pending| pending.height < height);
        pending.or_else(|| self.history.find_set(self.region, height)).expect("the region exists")
    }

    /// Returns whether any of the region's sets, the pending one included, lists `key`.
    pub fn is_key_used(&self, key: PublicKey) -> bool {
        let sets = self.history.get_chain(self.region).iter().map(|endorsed| &endorsed.set);
        sets.chain(&self.pending).flat_map(|set| set.members.values()).any(|it| it.key == key)
    }

    /// Returns the set that results if the block at `height` makes `change`.
    pub fn derive_successor(
        &self,
        change: &MemberChange,
        height: u64,
    ) -> Result<MemberSet, MemberChangeError> {
        if let Some(pending) = &self.pending {
            return Err(MemberChangeError::Pending(pending.number));
        }
        let current = self.get_current();
        let (number, previous) = (current.number + 1, current.compute_link());
        let mut set = MemberSet { number, previous, height, ..current.clone() };
        match change {
            MemberChange::AddLearner(enrollment) => self.add_learner(&mut set, enrollment)?,
            MemberChange::Promote(replica) => {
                if std::mem::replace(&mut find_member(&mut set, *replica)?.is_voter, true) {
                    return Err(MemberChangeError::AlreadyVoter(*replica));
                }
            }
            MemberChange::Remove(replica) => {
                set.members.remove(replica).ok_or(MemberChangeError::NotMember(*replica))?;
            }
            MemberChange::RotateKey(enrollment) => {
                let member = find_member(&mut set, enrollment.signature.replica)?;
                member.key = self.verify_enrollment(enrollment)?;
            }
        }
        match set.list_voters().count() {
            1..=MAX_REPLICA_COUNT => Ok(set),
            voter_count => Err(MemberChangeError::VoterCount(voter_count)),
        }
    }

    /// Executes the part of `action` that concerns members, in the block at `height`.
    pub fn execute_action(&mut self, action: &AdminAction, height: u64) -> Result<(), Reason> {
        match action {
            AdminAction::ChangeMembers(change) => {
                let successor = self.derive_successor(change, height);
                self.pending = Some(successor.map_err(|_| Reason::InvalidCommand)?);
                Ok(())
            }
            AdminAction::TransferLeadership(Some(successor)) => {
                self.get_current().get_voter_key(*successor).map(drop).ok_or(Reason::InvalidCommand)
            }
            _ => Ok(()),
        }
    }

    /// Executes [`Control::RecordMemberSet`](crate::Control::RecordMemberSet). Returns `None`, and
    /// changes nothing, unless `endorsed` is the next set of another region, or the pending one.
    pub fn record_set(&mut self, endorsed: &Arc<EndorsedMemberSet>) -> Option<()> {
        let is_own = endorsed.set.region == self.region;
        (!is_own || self.pending.as_ref() == Some(&endorsed.set)).then_some(())?;
        self.history.insert(endorsed).ok()?.then_some(())?;
        self.pending.take_if(|_| is_own);
        Some(())
    }

    fn add_learner(
        &self,
        set: &mut MemberSet,
        enrollment: &Enrollment,
    ) -> Result<(), MemberChangeError> {
        let (actual, expected) =
            (enrollment.signature.replica, self.history.get_next_index(self.region));
        if u16::from(actual) != expected {
            return Err(MemberChangeError::WrongIndex { actual, expected });
        }
        if let Some((&learner, _)) = set.members.iter().find(|(_, member)| !member.is_voter) {
            return Err(MemberChangeError::SecondLearner(learner));
        }
        let endpoints = enrollment.applicant.endpoints.clone();
        if !endpoints.as_ref().is_some_and(Endpoints::is_valid) {
            return Err(MemberChangeError::InvalidEndpoints(endpoints));
        }
        let key = self.verify_enrollment(enrollment)?;
        set.members.insert(actual, Member { key, is_voter: false, endpoints });
        Ok(())
    }

    /// Returns the enrolled key if it is new.
    fn verify_enrollment(&self, enrollment: &Enrollment) -> Result<PublicKey, MemberChangeError> {
        let Enrollment { applicant, signature } = enrollment;
        let (key, digest) = (applicant.key, applicant.compute_hash());
        if applicant.region != self.region || !key.verify(self.history.ledger(), digest, signature)
        {
            return Err(MemberChangeError::InvalidEnrollment);
        }
        if self.is_key_used(key) { Err(MemberChangeError::UsedKey) } else { Ok(key) }
    }
}

impl Endpoints {
    /// Returns whether both addresses can be dialled, and the URL is one of bounded length.
    pub fn is_valid(&self) -> bool {
        let is_dialable = |address: &str| {
            address.parse().is_ok_and(|it: SocketAddr| !it.ip().is_unspecified() && it.port() != 0)
        };
        is_dialable(&self.peer_address)
            && is_dialable(&self.wan_address)
            && self.api_url.len() <= MAX_API_URL_BYTES
            && self.api_url.starts_with("https://")
            && self.api_url.bytes().all(|byte| byte.is_ascii_graphic())
    }
}

fn find_member(set: &mut MemberSet, replica: u8) -> Result<&mut Member, MemberChangeError> {
    set.members.get_mut(&replica).ok_or(MemberChangeError::NotMember(replica))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Region, SigningKey};

    fn create_key(byte: u8) -> SigningKey {
        SigningKey::from_bytes(&[byte; 32])
    }

    /// Replica `i` has key `i`.
    fn create_membership(replica_count: u8) -> Membership {
        let replica_keys = (0..replica_count).map(|it| (&create_key(it)).into()).collect();
        let region = Region { name: "sg".into(), banks: Vec::new(), replica_keys };
        Membership::new(&Genesis::new(vec![region]).unwrap(), RegionId(0))
    }

    fn create_signer(membership: &Membership, replica: u8, key: u8) -> Signer {
        let (ledger, region) = (membership.history.ledger(), membership.region);
        Signer { ledger, region, replica, key: create_key(key) }
    }

    fn enroll(membership: &Membership, replica: u8, key: u8, address: &str) -> Box<Enrollment> {
        let (peer_address, wan_address) = (address.to_owned(), address.to_owned());
        let endpoints = Endpoints { peer_address, wan_address, api_url: "https://host".into() };
        Box::new(Enrollment::new(&create_signer(membership, replica, key), Some(endpoints)))
    }

    fn endorse(membership: &Membership, set: MemberSet) -> Arc<EndorsedMemberSet> {
        let sign = |replica| create_signer(membership, replica, replica).sign(set.compute_hash());
        let signatures = membership.get_current().list_voters().map(sign).collect();
        Arc::new(EndorsedMemberSet { set, signatures })
    }

    #[test]
    fn invalid_change_is_refused_with_its_cause() {
        use MemberChange::*;

        let mut membership = create_membership(9);
        let address = "10.0.0.1:1";
        let mut forged = enroll(&membership, 0, 20, address);
        forged.applicant.key = (&create_key(21)).into();
        let require_errors = |membership: &Membership, cases: Vec<(MemberChange, &str)>| {
            for (change, expected) in cases {
                let error = membership.derive_successor(&change, 5).unwrap_err().to_string();
                assert!(error.contains(expected), "{error}");
            }
        };
        let cases = vec![
            (Remove(9), "replica 9 is no member"),
            (Promote(0), "is a voter already"),
            (AddLearner(enroll(&membership, 10, 10, address)), "index is 10; expected 9"),
            (AddLearner(enroll(&membership, 9, 9, "0.0.0.0:1")), "expected two addresses"),
            (RotateKey(enroll(&membership, 0, 1, address)), "is or was in use"),
            (RotateKey(forged), "not signed with its own key"),
        ];
        require_errors(&membership, cases);
        require_errors(&create_membership(1), vec![(Remove(0), "would have 0 voters")]);

        let action = AdminAction::ChangeMembers(AddLearner(enroll(&membership, 9, 9, address)));
        membership.execute_action(&action, 1).unwrap();
        require_errors(&membership, vec![(Remove(0), "set 1 is not endorsed yet")]);
        membership.record_set(&endorse(&membership, membership.pending.clone().unwrap())).unwrap();
        let second = AddLearner(enroll(&membership, 10, 10, address));
        require_errors(&membership, vec![(Promote(9), "have 10 voters"), (second, "is a learner")]);
    }

    #[test]
    fn region_records_only_the_own_set_that_its_chain_derived() {
        let mut membership = create_membership(3);
        let set = membership.derive_successor(&MemberChange::Remove(2), 1).unwrap();
        let endorsed = endorse(&membership, set);
        assert_eq!(membership.record_set(&endorsed), None);
        membership.execute_action(&AdminAction::ChangeMembers(MemberChange::Remove(2)), 1).unwrap();
        assert_eq!(membership.record_set(&endorsed), Some(()));
        assert_eq!(membership.record_set(&endorsed), None);
        let is_retired = |replica| membership.history.is_retired(RegionId(0), replica);
        assert_eq!([1, 2, 3].map(is_retired), [false, true, false]);
    }
}
