//! What a replica remembers, outside its data directory, about the listing of replicas.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::{Administration, EndorsedMemberSet, Genesis, Hash};

use crate::error::ConfigError;
use crate::files::{read_json, write_json};
use crate::layout::format_replica_name;
use crate::server_config::ServerConfig;

/// The contents of `listing-REGION-INDEX.json`, which is next to the signing key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListingRecord {
    ledger: Hash,
    /// Whether only listed replicas may connect. It never becomes false again.
    pub is_enforced: bool,
    /// The region's member sets from number 1 on.
    pub member_sets: Vec<Arc<EndorsedMemberSet>>,
}

impl ListingRecord {
    /// Reads the replica's record, or returns that of `genesis` if it has none of this ledger.
    pub fn load(config: &ServerConfig, genesis: &Genesis) -> Result<Self, ConfigError> {
        let path = get_record_path(config);
        let stored: Option<Self> = path.exists().then(|| read_json(&path)).transpose()?;
        Ok(stored.filter(|record| record.ledger == genesis.id()).unwrap_or_else(|| Self {
            ledger: genesis.id(),
            is_enforced: Administration::new(genesis).is_listing_enforced(),
            member_sets: Vec::new(),
        }))
    }

    /// Replaces the replica's record, atomically and durably.
    pub fn save(&self, config: &ServerConfig) -> Result<(), ConfigError> {
        write_json(&get_record_path(config), self)
    }
}

fn get_record_path(config: &ServerConfig) -> PathBuf {
    let name = format_replica_name(&config.region, config.replica);
    config.signing_key.with_file_name(format!("listing-{name}.json"))
}
