//! The ledger and the client files of a local cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use zledger_config::{
    Access, CertificateAuthority, ClusterFile, MAX_VALIDITY_DAYS, NewLedger, NewRegion,
    RegionEntry, ReplicaEntry, layout,
};
use zledger_types::{BankId, MAX_REGION_COUNT, MAX_REPLICA_COUNT};

use crate::directory::{ENDPOINTS_FILE, ReplicaPaths};
use crate::options::Topology;
use crate::ports::PortRange;

const MAX_BANKS_PER_REGION: u16 = BankId::MAX.0 / MAX_REGION_COUNT as u16;
const API_HOSTS: [&str; 2] = ["127.0.0.1", "localhost"];

/// Generates the signing keys and the trust root. It fails if `topology` is invalid.
pub(crate) fn generate_ledger(topology: &Topology) -> Result<NewLedger> {
    let (region_count, bank_count) = (topology.regions.len(), topology.bank_count);
    ensure!(
        region_count <= MAX_REGION_COUNT,
        "the region count is {region_count}; expected 1 to {MAX_REGION_COUNT}"
    );
    ensure!(
        (1..=MAX_BANKS_PER_REGION).contains(&bank_count),
        "the bank count is {bank_count}; expected 1 to {MAX_BANKS_PER_REGION}"
    );
    ensure!(
        topology.spare_count == 0 || usize::from(topology.count_hosts()) <= MAX_REPLICA_COUNT,
        "a region has {} replicas and spares; expected at most {MAX_REPLICA_COUNT}",
        topology.count_hosts()
    );
    let regions = (0..).zip(&topology.regions).map(|(index, name)| NewRegion {
        name: name.clone(),
        banks: topology.list_banks(index),
        replica_hosts: vec![API_HOSTS.map(String::from).into(); topology.replica_count.into()],
    });
    Ok(NewLedger::generate(regions.collect())?)
}

/// Writes the certificates and keys of the standbys, of which the trust root knows nothing.
pub(crate) fn provision_standbys(root: &Path, topology: &Topology) -> Result<()> {
    let authority = CertificateAuthority::load(&layout::get_authority(root), MAX_VALIDITY_DAYS)?;
    for standby in
        topology.list_replicas().iter().filter(|replica| replica.index >= topology.replica_count)
    {
        let paths = ReplicaPaths::new(root, standby);
        authority.issue_replica(&standby.region, standby.index, &API_HOSTS, &paths.credential)?;
        zledger_config::save_signing_key(
            &paths.signing_key,
            &zledger_config::generate_signing_key(),
        )?;
    }
    Ok(())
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
    let build_region = |(index, name): (u8, &String)| {
        let replicas =
            topology.list_region_replicas(name).into_iter().map(|replica| ReplicaEntry {
                url: ports.get_api_url(index, replica.index),
                data_directory: Some(ReplicaPaths::new(Path::new(""), &replica).data_directory),
            });
        (
            name.clone(),
            RegionEntry { banks: topology.list_banks(index), replicas: replicas.collect() },
        )
    };
    ClusterFile::new((0..).zip(&topology.regions).map(build_region).collect())
}
