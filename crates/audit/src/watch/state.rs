//! What a watcher has pinned, and its file, which has no sums and so may go to any party.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_merkle::Frontier;
use zledger_types::{AuditTree, CertifiedHead, Checkpoint, Genesis, Hash, SignedTreeHead};

use super::open_heads::OpenHeads;
use crate::checkpoints::CheckpointChain;
use crate::incident::{ApprovedIncidents, list_epoch_records};
use crate::members::{add_member_sets, encode_member_sets, find_fork};
use crate::readable::{decode_evidence, encode_base64, get_region_name};
use crate::{Finding, Incident, SignedCommitment};

const VERSION: u8 = 3;

/// The history that every later one must extend.
#[derive(Clone, Debug)]
pub struct WatchState {
    pub(super) checkpoints: CheckpointChain,
    /// The latest value of `checkpoints` whose tree a statement has. Only that can be verified when
    /// it is loaded, so only that is saved.
    pub(super) signed_checkpoints: Option<(CheckpointChain, SignedTreeHead)>,
    /// The verified signed commitments of each region.
    pub(super) commitments: Vec<Vec<SignedCommitment>>,
    /// For each region, an epoch whose chain has the statements in `commitments`.
    pub(super) epochs: Vec<u32>,
    /// Whether the file had no `epochs`, so that a statement may be of any epoch.
    pub(super) lacks_epochs: bool,
    /// The incidents whose lost blocks were removed from `commitments`.
    pub(super) approved: ApprovedIncidents,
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
    /// The heads that approve `incidents`. Before version 3, only `witnesses` has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    approvals: Vec<String>,
    /// It omits epoch 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    epochs: BTreeMap<String, u32>,
}

impl WatchState {
    /// Returns the state of a watcher that has seen nothing.
    pub fn new(genesis: &Genesis) -> Self {
        let commitments = vec![Vec::new(); genesis.regions().len()];
        Self {
            checkpoints: CheckpointChain::default(),
            signed_checkpoints: None,
            commitments,
            epochs: vec![0; genesis.regions().len()],
            lacks_epochs: false,
            approved: ApprovedIncidents::default(),
            fork: None,
        }
    }

    /// Adds the incidents of `approved`, and unpins what they have lost. Returns whether any was new.
    /// `uncompared` gets each that has unpinned a statement which may be of its own or a later epoch.
    pub(super) fn add_incidents(
        &mut self,
        genesis: &Genesis,
        approved: &ApprovedIncidents,
        uncompared: &mut Vec<Incident>,
    ) -> bool {
        let known_count = self.approved.incidents.len();
        for incident in &approved.incidents {
            if !self.approved.incidents.contains(incident) {
                if self.remove_lost_pins(genesis, incident) && self.lacks_epochs {
                    uncompared.push(incident.clone());
                }
                self.approved.incidents.push(incident.clone());
            }
        }
        let has_new_incident = self.approved.incidents.len() > known_count;
        if has_new_incident {
            self.approved.heads.extend_from_slice(&approved.heads);
        }
        has_new_incident
    }

    /// Unpins what `incident` may have lost, unless that is done. Returns whether it found any.
    pub(super) fn remove_lost_pins(&mut self, genesis: &Genesis, incident: &Incident) -> bool {
        if self.approved.incidents.contains(incident) {
            return false;
        }
        let is_kept = |commitment: &SignedCommitment| {
            let is_of_later_epoch = matches!(commitment, SignedCommitment::Statement(_))
                && self.epochs[commitment.get_region().index()] >= incident.epoch;
            is_of_later_epoch || !incident.may_have_lost(genesis, commitment)
        };
        let has_lost_pin = !self.commitments.iter().flatten().all(is_kept);
        self.commitments.iter_mut().for_each(|pins| pins.retain(is_kept));
        self.signed_checkpoints
            .take_if(|(_, signed)| !is_kept(&SignedCommitment::Statement(*signed)));
        has_lost_pin
    }

    /// Reads the file at `path` and verifies its signatures, so it may be another party's. Without
    /// `PATH.private`, it keeps only the statements, and the watcher verifies all checkpoints again.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self> {
        Self::verify_document(zledger_config::read_json(path)?, &OpenHeads::load(path)?, genesis)
            .with_context(|| format!("the watch state in {} is invalid", path.display()))
    }

    /// Replaces `PATH.private` and then the file at `path`, each atomically.
    pub fn save(&self, path: &Path, genesis: &Genesis) -> Result<()> {
        let (chain, statement) = self.signed_checkpoints.clone().unzip();
        let (mut chain, mut commitments) = (chain.unwrap_or_default(), self.commitments.clone());
        if let Some(commitment) = statement.map(SignedCommitment::Statement) {
            let pinned = &mut commitments[commitment.get_region().index()];
            pinned.extend((!pinned.contains(&commitment)).then_some(commitment));
        }
        let mut open_heads = OpenHeads::default();
        let pinned_heads =
            commitments.iter_mut().flatten().filter_map(|commitment| match commitment {
                SignedCommitment::Head(certified) => Some(certified),
                _ => None,
            });
        let cut = chain.last.iter_mut().flat_map(|last| last.cut.0.iter_mut().flatten());
        pinned_heads
            .chain(cut)
            .for_each(|certified| *certified = open_heads.conceal_head(certified));
        open_heads.save(path)?;
        let approvals = (self.approved.heads.iter())
            .map(|it| encode_base64(&**it.to_concealed().as_ref().unwrap_or(it)));
        let epochs = genesis.regions().iter().zip(&self.epochs).filter(|(_, epoch)| **epoch > 0);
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
            incidents: self.approved.incidents.clone(),
            approvals: approvals.collect(),
            epochs: epochs.map(|(region, &epoch)| (region.name.clone(), epoch)).collect(),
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

    fn verify_document(
        document: StateDocument,
        open_heads: &OpenHeads,
        genesis: &Genesis,
    ) -> Result<Self> {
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
        let mut state = Self { lacks_epochs: version < 3, ..Self::new(genesis) };
        for base64 in document.commitments.values().flatten() {
            let commitment = match decode_evidence(base64)? {
                SignedCommitment::Head(certified) => {
                    certified.verify_past_signatures(genesis)?;
                    // A statement covers it: its own region's, or that of the checkpoints.
                    let Some(open) = open_heads.find_open_head(&certified) else { continue };
                    SignedCommitment::Head(open)
                }
                commitment => commitment.verify_as_evidence(genesis).map(|()| commitment)?,
            };
            state.commitments[commitment.get_region().index()].push(commitment);
        }
        for (name, &epoch) in &document.epochs {
            let region = genesis.find_region(name);
            let region =
                region.with_context(|| format!("`epochs` has the unknown region {name:?}"))?;
            state.epochs[region.index()] = epoch;
        }
        state.approved = state.verify_incidents(&document, genesis)?;
        state.signed_checkpoints = state.verify_checkpoints(document, open_heads)?;
        if let Some((chain, _)) = &state.signed_checkpoints {
            state.checkpoints = chain.clone();
        }
        Ok(state)
    }

    /// An incident exempts heads from the checks, so the file must prove it. Before version 3, one
    /// that the pinned heads do not approve is read from the regions again.
    fn verify_incidents(
        &self,
        document: &StateDocument,
        genesis: &Genesis,
    ) -> Result<ApprovedIncidents> {
        let mut heads = Vec::new();
        for base64 in &document.approvals {
            let certified: CertifiedHead = decode_evidence(base64)?;
            certified.verify_past_signatures(genesis)?;
            heads.push(Arc::new(certified));
        }
        if document.version < 3 && !document.incidents.is_empty() {
            heads.extend(self.list_heads().cloned());
        }
        let records = heads.iter().flat_map(|certified| list_epoch_records(&certified.head));
        let approved = Incident::list_approved(genesis, records);
        let (incidents, unapproved): (Vec<_>, Vec<_>) =
            document.incidents.iter().cloned().partition(|it| approved.contains(it));
        if let Some(Incident { region, epoch, .. }) = unapproved.first() {
            ensure!(
                document.version < 3,
                "`incidents` has epoch {epoch} of {region:?}, which no majority in `approvals` approves"
            );
        }
        Ok(ApprovedIncidents { incidents, heads })
    }

    /// Iterates over the pinned heads of all regions.
    pub(super) fn list_heads(&self) -> impl Iterator<Item = &Arc<CertifiedHead>> {
        self.commitments.iter().flatten().filter_map(|commitment| match commitment {
            SignedCommitment::Head(certified) => Some(certified),
            _ => None,
        })
    }

    /// Returns the checkpoints of `document` with the witness that signs them. Nothing proves the
    /// last checkpoint of version 1, so the watcher then verifies all again, against its witnesses.
    fn verify_checkpoints(
        &self,
        document: StateDocument,
        open_heads: &OpenHeads,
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
        let has_all_heads = |last: &Checkpoint| last.cut.0.len() == self.commitments.len();
        ensure!(
            chain.tree == document.checkpoint_tree && chain.last.as_ref().is_none_or(has_all_heads),
            "`last_checkpoint` is not the last leaf of `checkpoint_tree`"
        );
        for certified in chain.last.iter_mut().flat_map(|last| last.cut.0.iter_mut().flatten()) {
            let Some(open) = open_heads.find_open_head(certified) else { return Ok(None) };
            *certified = open;
        }
        Ok(statement.map(|statement| (chain, statement)))
    }
}
