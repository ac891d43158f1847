//! A set as a `.tar.gz` file.
//!
//! It has the replicas' signing keys, which protect nothing. It has no certificate, because those
//! expire: each run issues new ones.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use zledger_config::layout::{self, ReplicaFiles};
use zledger_config::{CertificateAuthority, ServerConfig, get_credential_name};
use zledger_testbed::Topology;
use zledger_types::{BankId, Principal};

use super::REGIONS;

pub fn get_set_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{name}.tar.gz"))
}

/// Packs the stopped cluster in `root`. It fails if the set exists.
pub fn pack_set(name: &str, root: &Path) {
    let mut archive = tar::Builder::new(Vec::new());
    archive.sparse(false);
    let mut paths = vec![root.join(layout::TRUST_ROOT_FILE), root.join("saved")];
    for region in REGIONS {
        let directory = layout::get_replica_directory(root, region, 0);
        // The testbed replaces `server.toml` on each start.
        let config = fs::read_to_string(directory.join("server.toml")).unwrap();
        let runtime_directory =
            ServerConfig::load(&directory.join("server.toml")).unwrap().runtime_directory;
        let config = config.replace(runtime_directory.to_str().unwrap(), "runtime");
        fs::write(directory.join("stored.toml"), config).unwrap();
        paths.extend(["data", "signing.key", "stored.toml"].map(|name| directory.join(name)));
    }
    for path in paths {
        let name = path.strip_prefix(root).unwrap();
        match path.is_dir() {
            true => archive.append_dir_all(name, &path).unwrap(),
            false => archive.append_path_with_name(&path, name).unwrap(),
        }
    }
    let file = File::create_new(get_set_path(name)).unwrap();
    let mut encoder = GzEncoder::new(file, Compression::best());
    std::io::copy(&mut &archive.into_inner().unwrap()[..], &mut encoder).unwrap();
    encoder.finish().unwrap();
}

/// Unpacks a set into `root`, as a cluster that the testbed resumes.
pub fn unpack_set(name: &str, root: &Path, topology: &Topology) {
    let file = File::open(get_set_path(name)).unwrap();
    tar::Archive::new(GzDecoder::new(file)).unpack(root).unwrap();

    let authority = CertificateAuthority::create(&layout::get_authority(root)).unwrap();
    let bank_count = topology.bank_count * REGIONS.len() as u16;
    let banks = (1..=bank_count).map(|bank| Principal::Bank(BankId(bank)));
    for principal in banks.chain([Principal::Treasury, Principal::Operator, Principal::Auditor]) {
        let output = layout::get_client_credential(root, &get_credential_name(principal));
        authority.issue_client(principal, &output).unwrap();
    }
    for region in REGIONS {
        let files = ReplicaFiles::new(&layout::get_replica_directory(root, region, 0));
        authority.issue_replica(region, 0, &["127.0.0.1"], &files.credential).unwrap();
    }
}
