//! Which member set a change derives, and which endorsed set a region may record.

use std::net::SocketAddr;
use std::sync::Arc;

use zledger_types::encoding::Format;
use zledger_types::{
    Administration, EndorsedMemberSet, Endpoints, Enrollment, Member, MemberChange, MemberSet,
    Membership, ProtocolVersion,
};

const MAX_VOTER_COUNT: usize = 9;
const MAX_URL_BYTES: usize = 256;

/// Executes a `RecordMemberSet` command, and returns whether it took effect.
pub fn accept_member_set(
    membership: &mut Membership,
    administration: &Administration,
    endorsed: &Arc<EndorsedMemberSet>,
) -> bool {
    let may_repeat_lost_set = administration.readmissions.is_rebuilding
        && administration.protocol_version >= ProtocolVersion::V5
        && membership.pending.is_none();
    if endorsed.set.region != membership.region || may_repeat_lost_set {
        return membership.history.insert(endorsed) == Ok(true);
    }
    let Membership { pending, history, .. } = membership;
    pending.take_if(|set| *set == endorsed.set && history.insert(endorsed) == Ok(true)).is_some()
}

/// Returns the region's set at `height`, which can be the pending one.
pub fn find_signing_set(membership: &Membership, height: u64) -> &MemberSet {
    let sets = list_recorded_sets(membership).chain(&membership.pending);
    sets.reduce(|earlier, set| if set.height < height { set } else { earlier })
        .expect("set 0 exists")
}

pub fn is_voter(membership: &Membership, replica: u8) -> bool {
    let latest = list_recorded_sets(membership).last();
    latest.and_then(|set| set.members.get(&replica)).is_some_and(|member| member.is_voter)
}

/// Returns the set that `change` derives in the block at `height`, or `None` if it is rejected.
pub fn derive_set(
    membership: &Membership,
    change: &MemberChange,
    height: u64,
) -> Option<MemberSet> {
    let latest = list_recorded_sets(membership).last().filter(|_| membership.pending.is_none())?;
    let mut members = latest.members.clone();
    let is_valid = match change {
        MemberChange::AddLearner(enrollment) => {
            let Enrollment { applicant, signature } = &**enrollment;
            let used_indexes = list_recorded_sets(membership).flat_map(|set| set.members.keys());
            let learner = Member {
                key: applicant.key,
                is_voter: false,
                endpoints: applicant.endpoints.clone(),
            };
            members.insert(signature.replica, learner);
            used_indexes.max()?.checked_add(1) == Some(signature.replica)
                && latest.members.values().all(|member| member.is_voter)
                && applicant.endpoints.as_ref().is_some_and(are_endpoints_valid)
                && proves_new_key(membership, enrollment)
        }
        MemberChange::Promote(replica) => {
            members.get_mut(replica)?.is_voter = true;
            members != latest.members
        }
        MemberChange::Remove(replica) => members.remove(replica).is_some(),
        MemberChange::RotateKey(enrollment) => {
            members.get_mut(&enrollment.signature.replica)?.key = enrollment.applicant.key;
            proves_new_key(membership, enrollment)
        }
    };
    let voter_count = members.values().filter(|member| member.is_voter).count();
    (is_valid && voter_count > 0 && voter_count <= MAX_VOTER_COUNT).then(|| MemberSet {
        region: membership.region,
        number: latest.number + 1,
        previous: match latest.number {
            0 => membership.history.ledger(),
            _ => latest.compute_hash(),
        },
        height,
        members,
    })
}

fn list_recorded_sets(membership: &Membership) -> impl Iterator<Item = &MemberSet> {
    membership.history.get_chain(membership.region).iter().map(|endorsed| &endorsed.set)
}

fn proves_new_key(
    membership: &Membership,
    Enrollment { applicant, signature }: &Enrollment,
) -> bool {
    let mut members = list_recorded_sets(membership).flat_map(|set| set.members.values());
    members.all(|member| member.key != applicant.key)
        && applicant.region == membership.region
        && applicant.key.verify(membership.history.ledger(), applicant.compute_hash(), signature)
}

fn are_endpoints_valid(Endpoints { peer_address, wan_address, api_url }: &Endpoints) -> bool {
    let are_addresses_valid = [peer_address, wan_address].iter().all(|text| {
        matches!(text.parse::<SocketAddr>(), Ok(address) if address.port() > 0 && !address.ip().is_unspecified())
    });
    let host_and_path = api_url.strip_prefix("https://").filter(|_| api_url.len() <= MAX_URL_BYTES);
    are_addresses_valid
        && host_and_path.is_some_and(|text| text.chars().all(|symbol| matches!(symbol, '!'..='~')))
}
