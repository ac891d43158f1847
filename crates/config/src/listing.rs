//! What a replica remembers, outside its data directory, about the listing of replicas.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::{
    Administration, EndorsedMemberSet, Genesis, Hash, PublicKey, ReplicaSignature,
};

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
    /// The hashes of the sets that a restore gave up. `member_sets` keeps those only while nothing
    /// else lists this replica's key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub discarded_sets: Vec<Hash>,
    /// The listed key's signature of the TLS certificate, which identifies the replica even if the
    /// key is lost.
    pub certificate_signature: Option<ReplicaSignature>,
    /// The last such signature of each key. A restore can return the region to a key that is erased.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures_by_key: Vec<(PublicKey, ReplicaSignature)>,
    /// The last known advertised address of each added replica, by index.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<u8, SocketAddr>,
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
            discarded_sets: Vec::new(),
            certificate_signature: None,
            signatures_by_key: Vec::new(),
            peer_addresses: BTreeMap::new(),
        }))
    }

    /// Returns `member_sets` up to the first that a restore gave up.
    pub fn get_surviving_sets(&self) -> &[Arc<EndorsedMemberSet>] {
        let mut sets = self.member_sets.iter();
        let count = sets.position(|it| self.discarded_sets.contains(&it.set.compute_hash()));
        &self.member_sets[..count.unwrap_or(self.member_sets.len())]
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
