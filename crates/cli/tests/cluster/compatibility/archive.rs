//! A set as a `.tar.gz` file.
//!
//! It has the replicas' signing keys and the clients' keys that its trust root lists, which protect
//! nothing. It has no certificate, because those expire: each run issues new ones.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use zledger_config::layout::{self, ReplicaFiles};
use zledger_config::{
    CertificateAuthority, ServerConfig, SigningRequest, Subject, create_client_request,
    get_credential_name,
};
use zledger_types::{BankId, Principal};

use super::REGIONS;

/// The banks in the trust root of every set.
const BANK_COUNT: u16 = 4;

pub fn get_set_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{name}.tar.gz"))
}

fn list_principals() -> impl Iterator<Item = Principal> {
    let banks = (1..=BANK_COUNT).map(|bank| Principal::Bank(BankId(bank)));
    banks.chain([Principal::Treasury, Principal::Operator, Principal::Auditor])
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
    paths.extend(
        list_principals().map(|principal| {
            layout::get_client_credential(root, &get_credential_name(principal)).key
        }),
    );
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
pub fn unpack_set(name: &str, root: &Path) {
    let file = File::open(get_set_path(name)).unwrap();
    tar::Archive::new(GzDecoder::new(file)).unpack(root).unwrap();

    let authority = CertificateAuthority::create(&layout::get_authority(root)).unwrap();
    for principal in list_principals() {
        let output = layout::get_client_credential(root, &get_credential_name(principal));
        // It keeps a key that the set has.
        let request =
            create_client_request(&root.join(layout::CREDENTIALS_DIRECTORY), principal).unwrap();
        let (subject, request) =
            (Subject::InitialClient(principal), SigningRequest::load(&request).unwrap());
        authority.sign_request(subject, &request, &output.certificate).unwrap();
    }
    for region in REGIONS {
        let files = ReplicaFiles::new(&layout::get_replica_directory(root, region, 0));
        authority.issue_replica(region, 0, &["127.0.0.1"], &files.credential).unwrap();
    }
}
