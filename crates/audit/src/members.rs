//! Member sets in documents. They are verified against the trust root, so any source will do.

use std::sync::Arc;

use zledger_types::{Alarm, AlarmKind, AlarmProof, EndorsedMemberSet, Genesis, MemberSetError};

use crate::readable::{decode_evidence, encode_base64};
use crate::{AuditError, Evidence};

/// Verifies `sets`, each of which is base64 and follows its predecessor, and adds them to `genesis`.
pub fn add_member_sets(genesis: &Genesis, sets: &[String]) -> Result<(), AuditError> {
    sets.iter().try_for_each(|base64| {
        let endorsed: EndorsedMemberSet = decode_evidence(base64)?;
        Ok(genesis.add_member_set(&Arc::new(endorsed)).map(drop)?)
    })
}

/// Returns the sets that `genesis` knows, in the form that [`add_member_sets`] takes.
pub(crate) fn encode_member_sets(genesis: &Genesis) -> Vec<String> {
    genesis.get_member_history().list_endorsed().map(|set| encode_base64(&**set)).collect()
}

/// Returns the evidence of a fork if `error` is about two successors of one set.
pub(crate) fn find_fork(error: &AuditError) -> Option<Evidence> {
    let AuditError::MemberSet(MemberSetError::Conflict(sets)) = error else { return None };
    let (region, proof) = (sets[0].set.region, Some(AlarmProof::MemberSets(sets.clone())));
    Some(Evidence::Alarm(Alarm { region, kind: AlarmKind::Fork, evidence: Vec::new(), proof }))
}
