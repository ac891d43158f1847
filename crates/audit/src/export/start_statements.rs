//! `start-statements.json`: the proof of the order in which an export's statements were signed.
//!
//! An export first asks each region for a statement. The nonce of each statement in its manifest is
//! a hash over all of those, so the file needs no signature and can come from anyone.

use std::path::Path;

use anyhow::Result;
use zledger_types::encoding::Format;
use zledger_types::{Hash, SignedTreeHead, TreeHead};

use crate::readable::{decode_evidence, encode_base64};
use crate::{Challenge, Manifest, SignedCommitment};

const FILE_NAME: &str = "start-statements.json";
const PREVIOUS_FILE_NAME: &str = "previous-start-statements.json";

/// The statements with which an export began.
pub(crate) struct StartStatements(pub Vec<SignedTreeHead>);

impl StartStatements {
    /// Loads the statements whose hash is the nonce of one of `manifest_statements`. A missing or
    /// invalid file proves no order, and gives no statement.
    pub fn load(directory: &Path, manifest_statements: &[SignedTreeHead]) -> Self {
        let read_file = |name: &str| {
            let texts: Vec<String> =
                zledger_config::read_json(&directory.join(name)).unwrap_or_default();
            Self(texts.iter().flat_map(|text| decode_evidence(text)).collect())
        };
        let is_matching = |starts: &Self| {
            let nonce = starts.create_challenge().compute_hash();
            manifest_statements.iter().any(|it| it.statement.nonce == nonce)
        };
        let mut candidates = [FILE_NAME, PREVIOUS_FILE_NAME].into_iter().map(read_file);
        candidates.find(is_matching).unwrap_or(Self(Vec::new()))
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        self.write_file(&directory.join(FILE_NAME))
    }

    /// Keeps the earlier manifest's proof, because an extension can stop after it has replaced the
    /// start statements and before it has replaced the manifest.
    pub fn save_as_previous(&self, directory: &Path) -> Result<()> {
        self.write_file(&directory.join(PREVIOUS_FILE_NAME))
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        let texts = Vec::from_iter(self.0.iter().map(encode_base64));
        Ok(zledger_config::write_json(path, &texts)?)
    }

    /// Needs no salt, because the nonce of each statement is random.
    pub fn create_challenge(&self) -> Challenge {
        let commitments =
            self.0.iter().map(|it| SignedCommitment::Statement(*it).compute_hash()).collect();
        Challenge { salt: Hash::default(), commitments }
    }

    /// Raises the unsigned `start_height` in `manifest` to the height of the region's start statement,
    /// for each of `manifest_statements` whose nonce covers these statements.
    pub fn raise_start_heights(
        &self,
        manifest: &mut Manifest,
        manifest_statements: &[SignedTreeHead],
    ) {
        for start in manifest_statements.iter().filter_map(|signed| self.find_start(signed)) {
            let export = &mut manifest.regions[start.statement.region.index()];
            export.start_height = export.start_height.max(start.statement.blocks.size);
        }
    }

    /// Returns the start statement of the region of `signed`, if the nonce of `signed` covers it.
    pub fn find_start(&self, signed: &SignedTreeHead) -> Option<&SignedTreeHead> {
        let is_covered = signed.statement.nonce == self.create_challenge().compute_hash();
        self.0.iter().find(|it| is_covered && it.statement.region == signed.statement.region)
    }

    pub fn contains_tree(&self, blocks: TreeHead) -> bool {
        self.0.iter().any(|it| it.statement.blocks == blocks)
    }
}
