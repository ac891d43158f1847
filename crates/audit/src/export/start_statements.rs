//! `start-statements.json`: the proof of the order in which an export's statements were signed.
//!
//! An export first asks each region for a statement. The nonce of each statement in its manifest is
//! a hash over all of those, so the file needs no signature and can come from anyone.

use std::path::Path;

use anyhow::Result;
use zledger_types::encoding::Format;
use zledger_types::{Hash, SignedStatement, TreeHead};

use crate::readable::{decode_evidence, encode_base64};
use crate::{Challenge, Witness};

const FILE_NAME: &str = "start-statements.json";

/// The statements with which an export began.
pub(crate) struct StartStatements(pub Vec<SignedStatement>);

impl StartStatements {
    /// A missing or invalid file proves no order, and gives no statement.
    pub fn load(directory: &Path) -> Self {
        let texts: Vec<String> =
            zledger_config::read_json(&directory.join(FILE_NAME)).unwrap_or_default();
        Self(texts.iter().flat_map(|text| decode_evidence(text)).collect())
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        let texts = Vec::from_iter(self.0.iter().map(encode_base64));
        Ok(zledger_config::write_json(&directory.join(FILE_NAME), &texts)?)
    }

    /// Needs no salt, because the nonce of each statement is random.
    pub fn create_challenge(&self) -> Challenge {
        let witnesses = self.0.iter().map(|it| Witness::Statement(*it).compute_hash()).collect();
        Challenge { salt: Hash::default(), witnesses }
    }

    pub fn contains_tree(&self, blocks: TreeHead) -> bool {
        self.0.iter().any(|it| it.statement.blocks == blocks)
    }
}
