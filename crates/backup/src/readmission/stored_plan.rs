//! Gives a request one sequence of rebuild blocks, however often `backup readmit` runs.
//!
//! Two plans differ, because the peers' heads advance. If hosts are restored from different plans,
//! `region recover` selects any one, which may not have the operator's last decision. A plan stays
//! valid while the peers serve evidence, because the approval has frozen their cursors.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_config::{read_json, write_json};
use zledger_consensus::Entry;
use zledger_replica::readmission::RebuildOptions;
use zledger_types::encoding::Format;
use zledger_types::{Hash, HoldVerdict, RegionId};

use crate::Archive;
use crate::check::read_rebuild;

const PLAN_FILE: &str = "rebuild-plan.json";

/// The operator's inputs that determine the rebuild blocks.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct PlanInputs {
    epoch: u32,
    base_root: Hash,
    peers: Vec<RegionId>,
    decision: Option<(HoldVerdict, String)>,
    receipt_hashes: BTreeSet<Hash>,
    #[serde(default)]
    host_set_hashes: BTreeSet<Hash>,
}

#[derive(Serialize, Deserialize)]
struct StoredPlan {
    inputs: PlanInputs,
    rebuild_hash: Hash,
}

impl PlanInputs {
    /// The decision in `options` has no effect if `indeterminate_count` is 0.
    pub fn new(options: &RebuildOptions, peers: &[RegionId], indeterminate_count: u64) -> Self {
        Self {
            epoch: options.request.epoch,
            base_root: options.request.base.root,
            peers: peers.to_vec(),
            decision: options.decision.clone().filter(|_| indeterminate_count > 0),
            receipt_hashes: options.receipts.iter().map(Format::compute_hash).collect(),
            host_set_hashes: options.host_sets.iter().map(|it| it.set.compute_hash()).collect(),
        }
    }

    /// Returns the blocks of an earlier run for this request. Fails if that had other inputs.
    pub fn load_entries(&self, archive: &Archive) -> Result<Option<Vec<Entry>>> {
        let path = archive.directory.join(PLAN_FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        let remedy = || format!("to plan again, delete {path:?}, and restore every host again");
        let StoredPlan { inputs, rebuild_hash } = read_json(&path).with_context(remedy)?;
        if (inputs.epoch, inputs.base_root) != (self.epoch, self.base_root) {
            return Ok(None);
        }
        ensure!(
            inputs == *self,
            "an earlier run had another --indeterminate, --justification, --receipts or --listing, \
             and a host may have its blocks. Repeat its arguments; or {}",
            remedy()
        );
        read_rebuild(archive, rebuild_hash).map(Some).with_context(remedy)
    }

    /// Records that these inputs produced the rebuild blocks with `rebuild_hash`.
    pub fn store_plan(self, archive: &Archive, rebuild_hash: Hash) -> Result<()> {
        let plan = StoredPlan { inputs: self, rebuild_hash };
        Ok(write_json(&archive.directory.join(PLAN_FILE), &plan)?)
    }
}
