//! What a watcher has pinned, and its file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::{AuditTree, Checkpoint, Genesis, Hash, SignedTreeHead};

use crate::checkpoints::CheckpointChain;
use crate::members::{add_member_sets, encode_member_sets, find_fork};
use crate::readable::{decode_evidence, encode_base64, get_region_name};
use crate::{Finding, Incident, SignedCommitment};

const VERSION: u8 = 2;

/// The history that every later one must extend.
#[derive(Clone, Debug)]
pub struct WatchState {
    pub(super) checkpoints: CheckpointChain,
    /// The latest value of `checkpoints` whose tree a statement has. Only that can be verified when
    /// it is loaded, so only that is saved.
    pub(super) signed_checkpoints: Option<(CheckpointChain, SignedTreeHead)>,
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
    /// `checkpoint_tree` without `last_checkpoint`. Version 1 lacks it.
    #[serde(default)]
    previous_checkpoint_tree: Frontier,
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
            signed_checkpoints: None,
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
                self.signed_checkpoints
                    .take_if(|(_, signed)| !is_kept(&SignedCommitment::Statement(*signed)));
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
        let (chain, statement) = self.signed_checkpoints.clone().unzip();
        let (chain, mut commitments) = (chain.unwrap_or_default(), self.commitments.clone());
        if let Some(commitment) = statement.map(SignedCommitment::Statement) {
            let pinned = &mut commitments[commitment.get_region().index()];
            pinned.extend((!pinned.contains(&commitment)).then_some(commitment));
        }
        let commitments = genesis.region_ids().zip(&commitments).map(|(region, commitments)| {
            let name = get_region_name(genesis, region).to_owned();
            (name, commitments.iter().map(encode_base64).collect())
        });
        let document = StateDocument {
            version: VERSION,
            ledger: genesis.id(),
            checkpoint_tree: chain.tree,
            previous_checkpoint_tree: chain.previous_tree,
            last_checkpoint: chain.last.as_ref().map(encode_base64),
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
        let StateDocument { version, ledger, .. } = document;
        ensure!(
            (1..=VERSION).contains(&version),
            "`version` is {version}; expected 1 to {VERSION}"
        );
        ensure!(
            ledger == genesis.id(),
            "`ledger` is {ledger}; the trust root's id is {}",
            genesis.id()
        );
        if let Err(error) = add_member_sets(genesis, &document.member_sets) {
            let fork = Finding::from_evidence(genesis, &find_fork(&error).ok_or(error)?);
            return Ok(Self { fork, ..Self::new(genesis) });
        }
        let mut state = Self { incidents: document.incidents.clone(), ..Self::new(genesis) };
        for base64 in document.commitments.values().flatten() {
            let commitment: SignedCommitment = decode_evidence(base64)?;
            commitment.verify_as_evidence(genesis)?;
            state.commitments[commitment.get_region().index()].push(commitment);
        }
        state.signed_checkpoints = state.verify_checkpoints(document)?;
        if let Some((chain, _)) = &state.signed_checkpoints {
            state.checkpoints = chain.clone();
        }
        Ok(state)
    }

    /// Returns the checkpoints of `document` with the witness that signs them. Nothing proves the
    /// last checkpoint of version 1, so the watcher then verifies all again, against its witnesses.
    fn verify_checkpoints(
        &self,
        document: StateDocument,
    ) -> Result<Option<(CheckpointChain, SignedTreeHead)>> {
        let tree = document.checkpoint_tree.head();
        let statements =
            self.commitments.iter().flatten().filter_map(|commitment| match commitment {
                SignedCommitment::Statement(it) if it.statement.checkpoints.size == tree.size => {
                    Some(*it)
                }
                _ => None,
            });
        let statement = statements.clone().find(|it| it.statement.checkpoints == tree);
        let is_signature_optional =
            tree.size == 0 || (document.version == 1 && statements.count() == 0);
        ensure!(
            statement.is_some() || is_signature_optional,
            "no statement in `witnesses` signs `checkpoint_tree`, whose root is {}",
            tree.root
        );
        if document.version == 1 || tree.size == 0 {
            return Ok(None);
        }
        let mut chain =
            CheckpointChain { tree: document.previous_checkpoint_tree, ..Default::default() };
        let is_last = tree.size - 1 == chain.tree.size();
        let last = (document.last_checkpoint.filter(|_| is_last)).with_context(|| {
            format!("`last_checkpoint` is not leaf {} of `checkpoint_tree`", tree.size)
        })?;
        chain.push_checkpoint(decode_evidence(&last)?);
        let has_all_heads = |last: &Checkpoint| {
            last.cut.0.len() == self.commitments.len()
                && last.cut.iter().all(|certified| !certified.head.is_concealed())
        };
        ensure!(
            chain.tree == document.checkpoint_tree && chain.last.as_ref().is_none_or(has_all_heads),
            "`last_checkpoint` is not the last leaf of `checkpoint_tree`"
        );
        Ok(statement.map(|statement| (chain, statement)))
    }
}
