//! The keys, certificates and trust root of a new ledger.

use std::collections::BTreeMap;
use std::path::Path;

use zledger_types::{BankId, Genesis, GenesisError, Principal, Region, SigningKey};

use crate::authority::CertificateAuthority;
use crate::cluster_file::{ClusterFile, Credential, RegionEntry};
use crate::error::ConfigError;
use crate::files::write_json;
use crate::identity::get_credential_name;
use crate::keys::{generate_signing_key, save_signing_key};
use crate::layout::{
    CA_CERTIFICATE_FILE, CA_KEY_FILE, ReplicaFiles, TRUST_ROOT_FILE, get_client_credential,
    get_replica_directory,
};

/// One region of a [`NewLedger`].
pub struct NewRegion {
    /// The region's name.
    pub name: String,
    /// The numbers of the banks that are based in the region.
    pub banks: Vec<u16>,
    /// For each replica in index order, the IP addresses and DNS names of its API URL.
    pub replica_hosts: Vec<Vec<String>>,
}

/// A validated ledger that is not yet on disk.
pub struct NewLedger {
    genesis: Genesis,
    regions: Vec<NewRegion>,
    /// By region, then replica.
    signing_keys: Vec<Vec<SigningKey>>,
}

impl NewLedger {
    /// Generates the signing keys and the trust root. It fails if `regions` is invalid.
    pub fn generate(regions: Vec<NewRegion>) -> Result<Self, GenesisError> {
        let signing_keys: Vec<Vec<_>> = (regions.iter())
            .map(|region| region.replica_hosts.iter().map(|_| generate_signing_key()).collect())
            .collect();
        let members = regions.iter().zip(&signing_keys).map(|(region, keys)| Region {
            name: region.name.clone(),
            banks: region.banks.iter().copied().map(BankId).collect(),
            replica_keys: keys.iter().map(Into::into).collect(),
        });
        Ok(Self { genesis: Genesis::new(members.collect())?, regions, signing_keys })
    }

    /// Writes every key and certificate under `root`, and then the trust root.
    pub fn save(&self, root: &Path) -> Result<(), ConfigError> {
        let output =
            Credential { certificate: root.join(CA_CERTIFICATE_FILE), key: root.join(CA_KEY_FILE) };
        let authority = CertificateAuthority::create(&output)?;
        for principal in list_principals(self.regions.iter().flat_map(|region| &region.banks)) {
            let output = get_client_credential(root, &get_credential_name(principal));
            authority.issue_client(principal, &output)?;
        }
        for (region, keys) in self.regions.iter().zip(&self.signing_keys) {
            for ((index, hosts), key) in (0..).zip(&region.replica_hosts).zip(keys) {
                let files = ReplicaFiles::new(&get_replica_directory(root, &region.name, index));
                let hosts: Vec<_> = hosts.iter().map(String::as_str).collect();
                authority.issue_replica(&region.name, index, &hosts, &files.credential)?;
                save_signing_key(&files.signing_key, key)?;
            }
        }
        write_json(&root.join(TRUST_ROOT_FILE), &self.genesis)
    }
}

impl ClusterFile {
    /// Returns the file for the directory in which [`NewLedger::save`] wrote these `regions`.
    pub fn new(regions: BTreeMap<String, RegionEntry>) -> Self {
        let credentials = list_principals(regions.values().flat_map(|region| &region.banks))
            .map(get_credential_name)
            .map(|name| (name.clone(), get_client_credential(Path::new(""), &name)))
            .collect();
        Self {
            ca_certificate: CA_CERTIFICATE_FILE.into(),
            trust_root: TRUST_ROOT_FILE.into(),
            regions,
            credentials,
        }
    }
}

fn list_principals<'a>(banks: impl Iterator<Item = &'a u16>) -> impl Iterator<Item = Principal> {
    let roles = [Principal::Treasury, Principal::Operator, Principal::Auditor];
    banks.map(|&bank| Principal::Bank(BankId(bank))).chain(roles)
}
