//! The keys, certificates and client files of a local cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use zledger_config::{
    Access, CertificateAuthority, ClusterFile, Credential, RegionEntry, ReplicaEntry,
    get_credential_name,
};
use zledger_types::{BankId, Genesis, MAX_REGION_COUNT, Principal, Region, SigningKey};

use crate::directory::{
    CA_CERTIFICATE_FILE, CA_KEY_FILE, ENDPOINTS_FILE, ReplicaPaths, TRUST_ROOT_FILE,
    get_client_credential,
};
use crate::options::Topology;
use crate::ports::PortRange;

const MAX_BANKS_PER_REGION: u16 = BankId::MAX.0 / MAX_REGION_COUNT as u16;
const API_HOSTS: [&str; 2] = ["127.0.0.1", "localhost"];

/// A validated ledger that is not yet on disk.
pub(crate) struct NewLedger {
    genesis: Genesis,
    /// In the order of [`Topology::list_replicas`].
    signing_keys: Vec<SigningKey>,
}

impl NewLedger {
    /// Generates the signing keys and the trust root. It fails if `topology` is invalid.
    pub(crate) fn generate(topology: &Topology) -> Result<Self> {
        let (region_count, bank_count) = (topology.regions.len(), topology.bank_count);
        ensure!(
            region_count <= MAX_REGION_COUNT,
            "the region count is {region_count}; expected 1 to {MAX_REGION_COUNT}"
        );
        ensure!(
            (1..=MAX_BANKS_PER_REGION).contains(&bank_count),
            "the bank count is {bank_count}; expected 1 to {MAX_BANKS_PER_REGION}"
        );
        let (mut regions, mut signing_keys) = (Vec::new(), Vec::new());
        for (index, name) in (0..).zip(&topology.regions) {
            let keys: Vec<_> = (0..topology.replica_count)
                .map(|_| zledger_config::generate_signing_key())
                .collect();
            let banks = topology.list_banks(index).into_iter().map(BankId).collect();
            regions.push(Region {
                name: name.clone(),
                banks,
                replica_keys: keys.iter().map(Into::into).collect(),
            });
            signing_keys.extend(keys);
        }
        Ok(Self { genesis: Genesis::new(regions)?, signing_keys })
    }

    /// Writes the trust root, the signing keys and every certificate under `root`.
    pub(crate) fn save(&self, root: &Path, topology: &Topology) -> Result<()> {
        let output =
            Credential { certificate: root.join(CA_CERTIFICATE_FILE), key: root.join(CA_KEY_FILE) };
        let authority = CertificateAuthority::create(&output)?;
        for principal in list_principals(topology) {
            authority.issue_client(
                principal,
                &get_client_credential(root, &get_credential_name(principal)),
            )?;
        }
        for (replica, signing_key) in topology.list_replicas().iter().zip(&self.signing_keys) {
            let paths = ReplicaPaths::new(root, replica);
            authority.issue_replica(
                &replica.region,
                replica.index,
                &API_HOSTS,
                &paths.credential,
            )?;
            zledger_config::save_signing_key(&paths.signing_key, signing_key)?;
        }
        Ok(zledger_config::write_json(&root.join(TRUST_ROOT_FILE), &self.genesis)?)
    }
}

/// Writes the URLs for shell scripts, and then `cluster.json`.
pub(crate) fn write_client_files(
    root: &Path,
    topology: &Topology,
    ports: &PortRange,
) -> Result<()> {
    let format_variable = |(index, name): (u8, &String)| {
        format!("{}_URL={}\n", name.to_uppercase(), ports.get_api_url(index, 0))
    };
    let variables: String = (0..).zip(&topology.regions).map(format_variable).collect();
    zledger_config::write_file(&root.join(ENDPOINTS_FILE), variables.as_bytes(), Access::Public)?;
    Ok(build_cluster_file(topology, ports).save(&root.join(ClusterFile::FILE_NAME))?)
}

fn build_cluster_file(topology: &Topology, ports: &PortRange) -> ClusterFile {
    let relative_root = Path::new("");
    let build_region = |(index, name): (u8, &String)| {
        let replicas =
            topology.list_region_replicas(name).into_iter().map(|replica| ReplicaEntry {
                url: ports.get_api_url(index, replica.index),
                data_directory: Some(ReplicaPaths::new(relative_root, &replica).data_directory),
            });
        (
            name.clone(),
            RegionEntry { banks: topology.list_banks(index), replicas: replicas.collect() },
        )
    };
    let credential_names = list_principals(topology).map(get_credential_name);
    ClusterFile {
        ca_certificate: CA_CERTIFICATE_FILE.into(),
        trust_root: TRUST_ROOT_FILE.into(),
        regions: (0..).zip(&topology.regions).map(build_region).collect(),
        credentials: credential_names
            .map(|name| (name.clone(), get_client_credential(relative_root, &name)))
            .collect(),
    }
}

fn list_principals(topology: &Topology) -> impl Iterator<Item = Principal> {
    let banks = (0..).zip(&topology.regions).flat_map(|(index, _)| topology.list_banks(index));
    banks.map(BankId).map(Principal::Bank).chain([
        Principal::Treasury,
        Principal::Operator,
        Principal::Auditor,
    ])
}
