//! The URLs of the replicas that this client has added, which its cluster file may lack.
//!
//! If their region was cut off at the time, neither another region nor an earlier backup lists them,
//! and `region recover` must still ask them.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use zledger_config::{Access, read_json, write_file};

use crate::client::Session;

impl Session {
    /// Returns the recorded URLs of `region`, by replica index.
    pub(super) fn list_added_replicas(&self, region: &str) -> Result<BTreeMap<u8, String>> {
        let path = self.get_added_replicas_path(region);
        Ok(path.try_exists()?.then(|| read_json(&path)).transpose()?.unwrap_or_default())
    }

    pub fn record_added_replica(&self, region: &str, index: u8, url: &str) -> Result<()> {
        let mut urls = self.list_added_replicas(region)?;
        urls.insert(index, url.to_owned());
        let contents = serde_json::to_vec_pretty(&urls)?;
        Ok(write_file(&self.get_added_replicas_path(region), &contents, Access::OwnerOnly)?)
    }

    fn get_added_replicas_path(&self, region: &str) -> PathBuf {
        self.cluster.trust_root.with_file_name(format!("added-replicas-{region}.json"))
    }
}
