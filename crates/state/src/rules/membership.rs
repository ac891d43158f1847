//! The two steps of a change of members: deriving the successor set, and recording its endorsement.

use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, EndorsedMemberSet, Endpoints, Enrollment, InvalidEndpoints, MAX_REPLICA_COUNT,
    Member, MemberChange, MemberSet, Membership, PublicKey, Reason,
};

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
    #[error(transparent)]
    InvalidEndpoints(#[from] InvalidEndpoints),
}

/// Returns the set that results if the block at `height` makes `change`.
pub fn derive_successor(
    membership: &Membership,
    change: &MemberChange,
    height: u64,
) -> Result<MemberSet, MemberChangeError> {
    if let Some(pending) = &membership.pending {
        return Err(MemberChangeError::Pending(pending.number));
    }
    let current = membership.get_current();
    let (number, previous) = (current.number + 1, current.compute_link());
    let mut set = MemberSet { number, previous, height, ..current.clone() };
    match change {
        MemberChange::AddLearner(enrollment) => add_learner(membership, &mut set, enrollment)?,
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
            member.key = verify_enrollment(membership, enrollment)?;
        }
    }
    match set.list_voters().count() {
        1..=MAX_REPLICA_COUNT => Ok(set),
        voter_count => Err(MemberChangeError::VoterCount(voter_count)),
    }
}

/// Executes the part of `action` that concerns members, in the block at `height`.
pub fn execute_member_action(
    membership: &mut Membership,
    action: &AdminAction,
    height: u64,
) -> Result<(), Reason> {
    match action {
        AdminAction::ChangeMembers(change) => {
            let successor = derive_successor(membership, change, height);
            membership.pending = Some(successor.map_err(|_| Reason::InvalidCommand)?);
            Ok(())
        }
        AdminAction::TransferLeadership(Some(successor)) => membership
            .get_current()
            .get_voter_key(*successor)
            .map(drop)
            .ok_or(Reason::InvalidCommand),
        _ => Ok(()),
    }
}

/// Executes [`Control::RecordMemberSet`](zledger_types::Control::RecordMemberSet). Returns `None`, and
/// changes nothing, unless `endorsed` is the next set of another region, or the pending one.
pub fn record_member_set(
    membership: &mut Membership,
    endorsed: &Arc<EndorsedMemberSet>,
) -> Option<()> {
    let is_own = endorsed.set.region == membership.region;
    (!is_own || membership.pending.as_ref() == Some(&endorsed.set)).then_some(())?;
    membership.history.insert(endorsed).ok()?.then_some(())?;
    membership.pending.take_if(|_| is_own);
    Some(())
}

/// Like [`record_member_set`], in a rebuild, whose lost blocks may have derived the region's next set.
pub fn restore_member_set(
    membership: &mut Membership,
    endorsed: &Arc<EndorsedMemberSet>,
) -> Option<()> {
    match membership.pending {
        Some(_) => record_member_set(membership, endorsed),
        None => membership.history.insert(endorsed).ok()?.then_some(()),
    }
}

fn add_learner(
    membership: &Membership,
    set: &mut MemberSet,
    enrollment: &Enrollment,
) -> Result<(), MemberChangeError> {
    let (actual, expected) =
        (enrollment.signature.replica, membership.history.get_next_index(membership.region));
    if u16::from(actual) != expected {
        return Err(MemberChangeError::WrongIndex { actual, expected });
    }
    if let Some((&learner, _)) = set.members.iter().find(|(_, member)| !member.is_voter) {
        return Err(MemberChangeError::SecondLearner(learner));
    }
    let endpoints = enrollment.applicant.endpoints.clone();
    if !endpoints.as_ref().is_some_and(Endpoints::is_valid) {
        return Err(InvalidEndpoints(endpoints).into());
    }
    let key = verify_enrollment(membership, enrollment)?;
    set.members.insert(actual, Member { key, is_voter: false, endpoints });
    Ok(())
}

/// Returns the enrolled key if it is new.
fn verify_enrollment(
    membership: &Membership,
    enrollment: &Enrollment,
) -> Result<PublicKey, MemberChangeError> {
    let Enrollment { applicant, signature } = enrollment;
    let (key, digest) = (applicant.key, applicant.compute_hash());
    if applicant.region != membership.region
        || !key.verify(membership.history.ledger(), digest, signature)
    {
        return Err(MemberChangeError::InvalidEnrollment);
    }
    if membership.is_key_used(key) { Err(MemberChangeError::UsedKey) } else { Ok(key) }
}

fn find_member(set: &mut MemberSet, replica: u8) -> Result<&mut Member, MemberChangeError> {
    set.members.get_mut(&replica).ok_or(MemberChangeError::NotMember(replica))
}

#[cfg(test)]
mod tests {
    use zledger_types::{Genesis, Region, RegionId, Signer, SigningKey};

    use super::*;

    fn create_key(byte: u8) -> SigningKey {
        SigningKey::from_bytes(&[byte; 32])
    }

    /// Replica `i` has key `i`.
    fn create_membership(replica_count: u8) -> Membership {
        let replica_keys =
            (0..replica_count).map(|replica| (&create_key(replica)).into()).collect();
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
                let error = derive_successor(membership, &change, 5).unwrap_err().to_string();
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
        execute_member_action(&mut membership, &action, 1).unwrap();
        require_errors(&membership, vec![(Remove(0), "set 1 is not endorsed yet")]);
        let endorsed = endorse(&membership, membership.pending.clone().unwrap());
        record_member_set(&mut membership, &endorsed).unwrap();
        let second = AddLearner(enroll(&membership, 10, 10, address));
        require_errors(&membership, vec![(Promote(9), "have 10 voters"), (second, "is a learner")]);
    }

    #[test]
    fn region_records_only_the_own_set_that_its_chain_derived() {
        let mut membership = create_membership(3);
        let set = derive_successor(&membership, &MemberChange::Remove(2), 1).unwrap();
        let endorsed = endorse(&membership, set);
        assert_eq!(record_member_set(&mut membership, &endorsed), None);
        execute_member_action(
            &mut membership,
            &AdminAction::ChangeMembers(MemberChange::Remove(2)),
            1,
        )
        .unwrap();
        assert_eq!(record_member_set(&mut membership, &endorsed), Some(()));
        assert_eq!(record_member_set(&mut membership, &endorsed), None);
        let is_retired = |replica| membership.history.is_retired(RegionId(0), replica);
        assert_eq!([1, 2, 3].map(is_retired), [false, true, false]);
    }
}
