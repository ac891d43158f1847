//! Verifies the chain of checkpoints, one at a time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::encoding::Format;
use zledger_types::{Alarm, AlarmKind, CertifiedHead, Checkpoint, CutError, Genesis, RegionId};

use crate::incident::{find_unapproved_epoch, list_epoch_records};
use crate::readable::get_region_name;
use crate::{Evidence, Finding, FindingKind};

/// The end of a verified chain of checkpoints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointChain {
    pub tree: Frontier,
    pub last: Option<Checkpoint>,
}

impl CheckpointChain {
    /// Appends `checkpoint`, which the region `source` committed, and returns its new heads.
    pub fn append(
        &mut self,
        genesis: &Genesis,
        source: RegionId,
        checkpoint: Checkpoint,
    ) -> Result<Vec<Arc<CertifiedHead>>, Box<Finding>> {
        let number = self.tree.size() + 1;
        let reject = |region, cause: String| {
            let detail = format!("checkpoint {number} {cause}");
            Box::new(Finding::new(genesis, region, FindingKind::InvalidCheckpoint, detail))
        };
        self.check_link(genesis, &checkpoint).map_err(|cause| reject(source, cause))?;
        let mut new_heads = Vec::new();
        for (region, certified) in genesis.region_ids().zip(&checkpoint.cut.0) {
            let previous = self.last.as_ref().and_then(|last| last.cut.0[region.index()].as_ref());
            let Some(certified) =
                certified.as_ref().filter(|&certified| Some(certified) != previous)
            else {
                continue;
            };
            certified.verify(genesis).map_err(|cause| {
                let name = get_region_name(genesis, region);
                let finding = reject(source, format!("has an uncertified head of {name}: {cause}"));
                // An honest `source` accepts retired keys until it knows the set that retires them.
                let has_retired_keys = certified.verify_as_evidence(genesis).is_ok();
                Box::new(Finding {
                    region: finding.region.filter(|_| !has_retired_keys),
                    ..*finding
                })
            })?;
            find_head_fault(genesis, certified, previous)
                .map_or(Ok(()), |finding| Err(Box::new(finding)))?;
            new_heads.push(certified.clone());
        }
        // A rebuild records the heads that approve it, so a consistent cut has them too.
        let epochs =
            checkpoint.cut.iter().flat_map(|certified| list_epoch_records(&certified.head));
        if let Some(start) = find_unapproved_epoch(genesis, &Vec::from_iter(epochs)) {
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
        self.tree.push(checkpoint.compute_hash());
        self.last = Some(checkpoint);
        Ok(new_heads)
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
