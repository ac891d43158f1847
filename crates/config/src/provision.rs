//! The keys, certificates and trust root of a new ledger.

use std::collections::BTreeMap;
use std::path::Path;

use zledger_types::{
    BankId, Genesis, GenesisError, Principal, ProtocolVersion, PublicKey, Region, SigningKey,
};

use crate::authority::{CertificateAuthority, Subject};
use crate::cluster_file::{ClusterFile, RegionEntry};
use crate::error::{ConfigError, PathContext};
use crate::files::write_json;
use crate::identity::{get_credential_name, read_client_identity};
use crate::keys::{generate_signing_key, save_signing_key};
use crate::layout::{
    CA_CERTIFICATE_FILE, ReplicaFiles, TRUST_ROOT_FILE, format_operator_name, get_authority,
    get_client_credential, get_replica_directory,
};
use crate::request::SigningRequest;

/// One region of a [`NewLedger`].
pub struct NewRegion {
    /// The region's name.
    pub name: String,
    /// The numbers of the banks that are based in the region.
    pub banks: Vec<u16>,
    /// For each replica in index order, the IP addresses and DNS names of its API URL.
    pub replica_hosts: Vec<Vec<String>>,
}

/// Where a replica's private keys come from.
pub(crate) enum ReplicaKeys {
    /// They are generated here, with this signing key.
    Generated(SigningKey),
    /// They are on the replica's host, which sent this request and public signing key.
    Requested(SigningRequest, PublicKey),
}

/// A validated ledger that is not yet on disk.
pub struct NewLedger {
    /// Without the credentials, which [`Self::save`] generates.
    genesis: Genesis,
    regions: Vec<NewRegion>,
    /// By region, then replica.
    keys: Vec<Vec<ReplicaKeys>>,
}

impl NewLedger {
    /// Generates the signing keys and the trust root. It fails if `regions` is invalid.
    pub fn generate(regions: Vec<NewRegion>) -> Result<Self, GenesisError> {
        let generate_keys = |_| ReplicaKeys::Generated(generate_signing_key());
        let keys =
            regions.iter().map(|region| region.replica_hosts.iter().map(generate_keys).collect());
        let keys = keys.collect();
        Self::new(regions, keys)
    }

    pub(crate) fn new(
        regions: Vec<NewRegion>,
        keys: Vec<Vec<ReplicaKeys>>,
    ) -> Result<Self, GenesisError> {
        let get_public_key = |keys: &ReplicaKeys| match keys {
            ReplicaKeys::Generated(key) => key.into(),
            ReplicaKeys::Requested(_, key) => *key,
        };
        let members = regions.iter().zip(&keys).map(|(region, keys)| Region {
            name: region.name.clone(),
            banks: region.banks.iter().copied().map(BankId).collect(),
            replica_keys: keys.iter().map(get_public_key).collect(),
        });
        Ok(Self { genesis: Genesis::new(members.collect())?, regions, keys })
    }

    /// Makes the ledger start at `version` instead of the latest protocol version.
    pub fn with_protocol_version(self, version: ProtocolVersion) -> Result<Self, GenesisError> {
        let genesis = Genesis::with_protocol_version(self.genesis.regions().to_vec(), version)?;
        Ok(Self { genesis, ..self })
    }

    /// Writes every key and certificate under `root`, and then the trust root. Client credentials
    /// are generated, and listed in the trust root, only if the replicas' keys are.
    pub fn save(&self, root: &Path) -> Result<(), ConfigError> {
        let authority = CertificateAuthority::create(&get_authority(root))?;
        let mut credentials = Vec::new();
        if self.keys.iter().flatten().all(|keys| matches!(keys, ReplicaKeys::Generated(_))) {
            let principals = list_principals(self.regions.iter().flat_map(|region| &region.banks));
            // From three regions on, a readmission needs the approvals of several credentials.
            let operators = (self.regions.iter().filter(|_| self.regions.len() > 2))
                .map(|region| (Principal::Operator, format_operator_name(&region.name)));
            for (principal, name) in
                principals.map(|it| (it, get_credential_name(it))).chain(operators)
            {
                let output = get_client_credential(root, &name);
                authority.issue_client(principal, &output)?;
                credentials.push(read_client_identity(&output.certificate)?.into());
            }
        }
        for (NewRegion { name, replica_hosts, .. }, keys) in self.regions.iter().zip(&self.keys) {
            for ((index, hosts), keys) in (0..).zip(replica_hosts).zip(keys) {
                let files = ReplicaFiles::new(&get_replica_directory(root, name, index));
                let hosts = &hosts.iter().map(String::as_str).collect::<Vec<_>>();
                match keys {
                    ReplicaKeys::Generated(key) => {
                        authority.issue_replica(name, index, hosts, &files.credential)?;
                        save_signing_key(&files.signing_key, key)?;
                    }
                    ReplicaKeys::Requested(request, _) => {
                        let subject = Subject::Replica { region_name: name, index, hosts };
                        authority.sign_request(subject, request, &files.credential.certificate)?;
                    }
                }
            }
        }
        let path = root.join(TRUST_ROOT_FILE);
        write_json(&path, &self.genesis.clone().with_credentials(credentials).with_path(&path)?)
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
