//! `STATE.private`: the open forms of the heads that a state file has concealed.
//!
//! The state file goes to other parties, and one transfer's amount can follow from a head's sums.
//! Its owner needs them, because only an open head is evidence of a fault.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use zledger_config::{Access, read_json, write_file};
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, Hash};

use crate::readable::{decode_evidence, encode_base64};

/// By the hash of the head, which both of its forms have.
#[derive(Default)]
pub(super) struct OpenHeads(BTreeMap<Hash, Arc<CertifiedHead>>);

impl OpenHeads {
    /// Reads the file beside `state_path`, if there is one. A head is used only for its own hash.
    pub fn load(state_path: &Path) -> Result<Self> {
        let (path, mut heads) = (get_path(state_path), Self::default());
        if path.try_exists()? {
            let describe_damage = || format!("{} is damaged; remove it", path.display());
            for text in read_json::<Vec<String>>(&path).with_context(describe_damage)? {
                heads
                    .conceal_head(&Arc::new(decode_evidence(&text).with_context(describe_damage)?));
            }
        }
        Ok(heads)
    }

    /// Replaces the file beside `state_path`, unless there is no head.
    pub fn save(&self, state_path: &Path) -> Result<()> {
        if !self.0.is_empty() {
            let texts = Vec::from_iter(self.0.values().map(|it| encode_base64(&**it)));
            write_file(&get_path(state_path), &serde_json::to_vec(&texts)?, Access::OwnerOnly)?;
        }
        Ok(())
    }

    /// Keeps `certified`, and returns its concealed form. A head without a salt has none.
    pub fn conceal_head(&mut self, certified: &Arc<CertifiedHead>) -> Arc<CertifiedHead> {
        let Some(concealed) = certified.to_concealed() else { return certified.clone() };
        self.0.insert(concealed.head.compute_hash(), certified.clone());
        concealed
    }

    /// Returns the open form of `certified`, if that is known.
    pub fn find_open_head(&self, certified: &Arc<CertifiedHead>) -> Option<Arc<CertifiedHead>> {
        if !certified.head.is_concealed() {
            return Some(certified.clone());
        }
        let head = self.0.get(&certified.head.compute_hash())?.head.clone();
        Some(Arc::new(CertifiedHead { head, signatures: certified.signatures.clone() }))
    }
}

fn get_path(state_path: &Path) -> PathBuf {
    state_path.with_added_extension("private")
}
