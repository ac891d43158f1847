//! What a watcher has pinned, and its file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::{AuditTree, Checkpoint, Genesis, Hash};

use crate::checkpoints::CheckpointChain;
use crate::members::{add_member_sets, encode_member_sets, find_fork};
use crate::readable::{decode_evidence, encode_base64, get_region_name};
use crate::{Finding, Incident, SignedCommitment};

const VERSION: u8 = 1;

/// The history that every later one must extend.
#[derive(Clone, Debug)]
pub struct WatchState {
    pub(super) checkpoints: CheckpointChain,
    /// The verified signed commitments of each region.
    pub(super) commitments: Vec<Vec<SignedCommitment>>,
    /// The incidents whose lost blocks were removed from `commitments`.
    pub(super) incidents: Vec<Incident>,
    /// Present if the file has a member set that conflicts with a known one. Nothing else is loaded.
    pub(super) fork: Option<Finding>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StateDocument {
    version: u8,
    ledger: Hash,
    checkpoint_tree: Frontier,
    last_checkpoint: Option<String>,
    #[serde(rename = "witnesses")]
    commitments: BTreeMap<String, Vec<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    member_sets: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    incidents: Vec<Incident>,
}

impl WatchState {
    /// Returns the state of a watcher that has seen nothing.
    pub fn new(genesis: &Genesis) -> Self {
        let commitments = vec![Vec::new(); genesis.regions().len()];
        Self {
            checkpoints: CheckpointChain::default(),
            commitments,
            incidents: Vec::new(),
            fork: None,
        }
    }

    /// Unpins what each new one of `incidents` has lost. Returns whether any was new.
    pub(super) fn add_incidents(&mut self, genesis: &Genesis, incidents: &[Incident]) -> bool {
        let known_count = self.incidents.len();
        for incident in incidents {
            if !self.incidents.contains(incident) {
                let is_kept =
                    |commitment: &SignedCommitment| !incident.may_have_lost(genesis, commitment);
                self.commitments.iter_mut().for_each(|pins| pins.retain(is_kept));
                self.incidents.push(incident.clone());
            }
        }
        self.incidents.len() > known_count
    }

    /// Reads the file at `path` and verifies its signatures, so it may be another party's.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self> {
        Self::verify_document(zledger_config::read_json(path)?, genesis)
            .with_context(|| format!("the watch state in {} is invalid", path.display()))
    }

    /// Replaces the file at `path` atomically.
    pub fn save(&self, path: &Path, genesis: &Genesis) -> Result<()> {
        let commitments =
            genesis.region_ids().zip(&self.commitments).map(|(region, commitments)| {
                let name = get_region_name(genesis, region).to_owned();
                (name, commitments.iter().map(encode_base64).collect())
            });
        let document = StateDocument {
            version: VERSION,
            ledger: genesis.id(),
            checkpoint_tree: self.checkpoints.tree.clone(),
            last_checkpoint: self.checkpoints.last.as_ref().map(encode_base64),
            commitments: commitments.collect(),
            member_sets: encode_member_sets(genesis),
            incidents: self.incidents.clone(),
        };
        Ok(zledger_config::write_json(path, &document)?)
    }

    /// Returns the highest pinned height of the region with index `region_index`.
    pub(super) fn get_height(&self, region_index: usize) -> u64 {
        let heights = self.commitments[region_index]
            .iter()
            .map(|commitment| commitment.get_min_size(AuditTree::Blocks));
        heights.max().unwrap_or(0)
    }

    fn verify_document(document: StateDocument, genesis: &Genesis) -> Result<Self> {
        let StateDocument { version, ledger, checkpoint_tree: tree, .. } = document;
        ensure!(version == VERSION, "`version` is {version}; expected {VERSION}");
        ensure!(
            ledger == genesis.id(),
            "`ledger` is {ledger}; the trust root's id is {}",
            genesis.id()
        );
        if let Err(error) = add_member_sets(genesis, &document.member_sets) {
            let fork = Finding::from_evidence(genesis, &find_fork(&error).ok_or(error)?);
            return Ok(Self { fork, ..Self::new(genesis) });
        }
        let last =
            document.last_checkpoint.as_deref().map(decode_evidence::<Checkpoint>).transpose()?;
        let is_last = |last: &Checkpoint| {
            (last.number, last.cut.0.len()) == (tree.size(), genesis.regions().len())
        };
        ensure!(
            last.as_ref().map_or(tree.size() == 0, is_last),
            "`last_checkpoint` is not the last leaf of `checkpoint_tree`"
        );
        let checkpoints = CheckpointChain { tree, last };
        let mut state = Self { checkpoints, incidents: document.incidents, ..Self::new(genesis) };
        for base64 in document.commitments.values().flatten() {
            let commitment: SignedCommitment = decode_evidence(base64)?;
            commitment.verify(genesis)?;
            state.commitments[commitment.get_region().index()].push(commitment);
        }
        Ok(state)
    }
}
