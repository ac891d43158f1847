//! The chains of member sets that a region leaves behind if it loses a change of its members.
//!
//! A [`Genesis`] has one chain for each region. A value that only another chain verifies is neither
//! forged nor trustworthy: the region has signed it, and is at fault. That concerns no other region.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_types::{EndorsedMemberSet, Genesis, Membership, RegionId};

use crate::members::find_fork;
use crate::readable::decode_evidence;
use crate::{AuditError, Finding};

/// The chains of member sets that differ from those of a [`Genesis`].
#[derive(Default)]
pub struct MemberBranches {
    branches: Mutex<Vec<Branch>>,
    findings: Mutex<BTreeMap<RegionId, Finding>>,
}

struct Branch {
    region: RegionId,
    keys: Arc<Genesis>,
    /// It has evidence for a fork, and none for a chain that is only shorter.
    finding: Finding,
}

impl MemberBranches {
    /// Like [`add_member_sets`](crate::add_member_sets), but keeps a conflicting chain as a branch.
    pub fn add_member_sets(&self, genesis: &Genesis, sets: &[String]) -> Result<(), AuditError> {
        let sets = sets.iter().map(|base64| decode_evidence(base64).map(Arc::new));
        self.merge_sets(genesis, &sets.collect::<Result<Vec<_>, _>>()?).map(drop)
    }

    /// Returns a finding for each region whose signatures a branch has affected so far.
    pub fn list_findings(&self) -> BTreeMap<RegionId, Finding> {
        self.findings.lock().clone()
    }

    /// Returns the keys of each region whose `sets` conflict with `genesis`.
    pub(crate) fn merge_sets(
        &self,
        genesis: &Genesis,
        sets: &[Arc<EndorsedMemberSet>],
    ) -> Result<BTreeMap<RegionId, Arc<Genesis>>, AuditError> {
        let mut forks = BTreeMap::new();
        for endorsed in sets {
            let region = endorsed.set.region;
            if !forks.contains_key(&region)
                && let Err(error) = genesis.add_member_set(endorsed)
            {
                let error = AuditError::from(error);
                let fork = find_fork(&error).and_then(|it| Finding::from_evidence(genesis, &it));
                forks.insert(region, self.add_branch(genesis, region, sets, fork.ok_or(error)?)?);
            }
        }
        Ok(forks)
    }

    /// Adds the chain of `region` in `sets`, whose existence is `finding`, and returns its keys.
    pub(crate) fn add_branch(
        &self,
        genesis: &Genesis,
        region: RegionId,
        sets: &[Arc<EndorsedMemberSet>],
        finding: Finding,
    ) -> Result<Arc<Genesis>, AuditError> {
        let mut history = Membership::new(genesis, region).history;
        let mut own_sets = sets.iter().filter(|it| it.set.region == region);
        own_sets.try_for_each(|it| history.insert(it).map(drop))?;
        let keys = Arc::new(genesis.with_member_history(history));
        self.branches.lock().push(Branch { region, keys: keys.clone(), finding });
        Ok(keys)
    }

    /// Returns whether only a branch verifies a value of `region`, by `is_signed`. Records a finding
    /// in that case, and for any value of a region whose sets have forked.
    pub(crate) fn check_signature(
        &self,
        genesis: &Genesis,
        region: RegionId,
        is_signed: impl Fn(&Genesis) -> bool,
    ) -> bool {
        let mut is_on_branch = false;
        for Branch { keys, finding, .. } in
            self.branches.lock().iter().filter(|it| it.region == region)
        {
            let is_needed = is_signed(keys) && !is_signed(genesis);
            if is_needed || finding.evidence.is_some() {
                self.record_finding(region, finding.clone());
            }
            is_on_branch |= is_needed;
        }
        is_on_branch
    }

    /// Records that `finding` prevents the verification of the signatures of `region`.
    pub(crate) fn record_finding(&self, region: RegionId, finding: Finding) {
        self.findings.lock().entry(region).or_insert(finding);
    }
}
