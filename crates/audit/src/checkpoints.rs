//! Verifies the chain of checkpoints, one at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{Alarm, AlarmKind, CertifiedHead, Checkpoint, CutError, Genesis, RegionId};

use crate::incident::{is_approved_by_survivors, list_epoch_records, list_unapproved_epochs};
use crate::readable::get_region_name;
use crate::{Evidence, Finding, FindingKind, Incident, SignedCommitment};

/// The first finding about the heads of each region in a chain of checkpoints. A region that lost
/// or forked its member sets causes one that does not name it, because honest regions accept its
/// heads with the keys that they know. So callers omit those of a region with a proven fault.
pub(crate) type HeadFaults = BTreeMap<RegionId, Finding>;

/// The end of a verified chain of checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointChain {
    pub tree: Frontier,
    pub last: Option<Checkpoint>,
    /// The tree without `last`, which proves that `last` is the last leaf of `tree`.
    pub previous_tree: Frontier,
}

impl CheckpointChain {
    /// Appends `checkpoint`, which the region `source` committed, and returns its new heads. A
    /// head that is uncertified or contradicts the previous one goes to `head_faults`: it stays in
    /// the chain for good, and must not prevent the verification of the later checkpoints.
    /// A head that one of `incidents` has given up contradicts none, and may have retired keys.
    pub fn append(
        &mut self,
        genesis: &Genesis,
        incidents: &[Incident],
        source: RegionId,
        checkpoint: Checkpoint,
        head_faults: &mut HeadFaults,
    ) -> Result<Vec<Arc<CertifiedHead>>, Box<Finding>> {
        let number = self.tree.size() + 1;
        let reject = |region, cause: String| {
            let detail = format!("checkpoint {number} {cause}");
            Box::new(Finding::new(genesis, region, FindingKind::InvalidCheckpoint, detail))
        };
        self.check_link(genesis, &checkpoint).map_err(|cause| reject(source, cause))?;
        let is_lost = |certified: &Arc<CertifiedHead>| {
            let head = SignedCommitment::Head(certified.clone());
            incidents.iter().any(|incident| incident.may_have_lost(genesis, &head))
        };
        let mut new_heads = Vec::new();
        for (region, certified) in genesis.region_ids().zip(&checkpoint.cut.0) {
            let previous = self.last.as_ref().and_then(|last| last.cut.0[region.index()].as_ref());
            let Some(certified) =
                certified.as_ref().filter(|&certified| Some(certified) != previous)
            else {
                continue;
            };
            let result = match is_lost(certified) {
                true => certified.verify_as_evidence(genesis),
                false => certified.verify(genesis),
            };
            if let Err(cause) = result {
                let name = get_region_name(genesis, region);
                let finding = reject(source, format!("has an uncertified head of {name}: {cause}"));
                // An honest `source` accepts retired keys until it knows the set that retires them.
                let has_retired_keys = certified.verify_as_evidence(genesis).is_ok();
                let accused = finding.region.filter(|_| !has_retired_keys);
                head_faults.entry(region).or_insert(Finding { region: accused, ..*finding });
                if !has_retired_keys {
                    continue;
                }
            }
            let previous = previous.filter(|previous| !is_lost(previous) && !is_lost(certified));
            match find_head_fault(genesis, certified, previous) {
                Some(finding) if finding.kind == FindingKind::InvalidHead => {
                    return Err(finding.into());
                }
                Some(finding) => _ = head_faults.entry(region).or_insert(finding),
                None => {}
            }
            new_heads.push(certified.clone());
        }
        // A rebuild records the heads that approve it, so a consistent cut has them too.
        let epochs =
            checkpoint.cut.iter().flat_map(|certified| list_epoch_records(&certified.head));
        if let Some(start) = list_unapproved_epochs(genesis, &Vec::from_iter(epochs))
            .find(|start| !is_approved_by_survivors(&checkpoint.cut, start))
        {
            let cause = format!("has its epoch {}, which no majority has approved", start.epoch);
            return Err(reject(start.region, cause));
        }
        checkpoint.cut.reconcile().map_err(|cause| {
            let region = match cause {
                CutError::Held { region, .. } => region,
                _ => source,
            };
            reject(region, format!("is not a valid cut: {cause}"))
        })?;
        self.push_checkpoint(checkpoint);
        Ok(new_heads)
    }

    /// Appends `checkpoint` without verifying it.
    pub fn push_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.previous_tree.clone_from(&self.tree);
        self.tree.push(checkpoint.compute_hash());
        self.last = Some(checkpoint);
    }

    fn check_link(&self, genesis: &Genesis, checkpoint: &Checkpoint) -> Result<(), String> {
        let names = genesis.regions().iter().map(|region| &region.name);
        let has_own_heads = genesis
            .region_ids()
            .all(|region| checkpoint.cut.get_head(region).is_none_or(|head| head.region == region));
        if checkpoint.ledger != genesis.id() {
            return Err(format!("is of ledger {}; expected {}", checkpoint.ledger, genesis.id()));
        }
        if checkpoint.cut.0.len() != names.len()
            || !names.eq(&checkpoint.region_names)
            || !has_own_heads
        {
            return Err("does not have the trust root's regions".into());
        }
        let previous = self.last.as_ref().map_or(genesis.id(), Format::compute_hash);
        if (checkpoint.number, checkpoint.previous) != (self.tree.size() + 1, previous) {
            return Err("does not link to the previous one".into());
        }
        let is_after = |last: &Checkpoint| {
            let is_higher =
                |region| last.cut.get_height(region) <= checkpoint.cut.get_height(region);
            last.time_ms <= checkpoint.time_ms && genesis.region_ids().all(is_higher)
        };
        match self.last.as_ref().is_none_or(is_after) {
            true => Ok(()),
            false => Err("has an earlier time or a lower head than the previous one".into()),
        }
    }
}

/// Returns a fault that a certified head shows by itself, or with `other` heads of its region.
pub(crate) fn find_head_fault<'a>(
    genesis: &Genesis,
    certified: &Arc<CertifiedHead>,
    others: impl IntoIterator<Item = &'a Arc<CertifiedHead>>,
) -> Option<Finding> {
    let create_alarm =
        |kind, evidence| Alarm { region: certified.head.region, kind, evidence, proof: None };
    let alarm = match certified.head.is_valid(genesis.regions().len()) {
        true => others.into_iter().find_map(|other| {
            let kind = AlarmKind::find_contradiction(&other.head, &certified.head)?;
            Some(create_alarm(kind, vec![other.clone(), certified.clone()]))
        })?,
        false => create_alarm(AlarmKind::InvalidHead, vec![certified.clone()]),
    };
    Finding::from_evidence(genesis, &Evidence::Alarm(alarm))
}
