//! The certificate authority that issues replica and client certificates.
//!
//! Certificates carry the key identifiers and key usages that OpenSSL's strict mode, the default of
//! Python 3.13, requires.

use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use zledger_types::Principal;

use crate::cluster_file::Credential;
use crate::error::{ConfigError, PathContext};
use crate::expiry::check_validity;
use crate::files::{Access, create_empty_directory, read_file, write_file};
use crate::identity::{INITIAL_CREDENTIAL_NAME, get_client_name, get_replica_server_name};
use crate::layout::{CA_BUNDLE_FILE, TRUST_ROOT_FILE, get_authority};
use crate::request::{SigningRequest, generate_tls_key, load_tls_key};
use crate::tls::load_certificates;

/// The longest validity that Apple's TLS stack accepts for a server certificate, less a day of
/// backdating.
pub const MAX_VALIDITY_DAYS: u16 = 824;

const DAY: Duration = Duration::from_hours(24);
const AUTHORITY_NAME: &str = "zledger certificate authority";
const AUTHORITY_VALIDITY_DAYS: u16 = 3650;

/// The identity that a certificate states.
#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    /// A client, which is valid once an operator has recorded it.
    Client(Principal),
    /// A client that is generated together with the ledger.
    InitialClient(Principal),
    /// A replica.
    Replica {
        /// The name of its region.
        region_name: &'a str,
        /// Its index.
        index: u8,
        /// The IP addresses and DNS names of its API URL.
        hosts: &'a [&'a str],
    },
}

/// Signs certificates. Only the owner can read a key file that it writes.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    validity_days: u16,
}

impl CertificateAuthority {
    /// Creates an authority, and writes its certificate and key to `output`.
    pub fn create(output: &Credential) -> Result<Self, ConfigError> {
        Self::create_with_name(AUTHORITY_NAME, output)
    }

    /// Creates the successor of the authority in `directory`, and returns its name. Besides its own
    /// files, `output_directory` gets the trust root, and a bundle of both authorities.
    pub fn create_successor(
        directory: &Path,
        output_directory: &Path,
    ) -> Result<String, ConfigError> {
        let [predecessor, successor] = [directory, output_directory].map(get_authority);
        load_certificates(&predecessor.certificate)?;
        let trust_root = read_file(&directory.join(TRUST_ROOT_FILE))?;
        create_empty_directory(output_directory)?;
        // Some TLS stacks try only the first authority that has the issuer's name.
        let name = format!("{AUTHORITY_NAME} {:08x}", rand::random::<u32>());
        Self::create_with_name(&name, &successor)?;
        let bundle = [read_file(&successor.certificate)?, read_file(&predecessor.certificate)?];
        write_file(&output_directory.join(CA_BUNDLE_FILE), &bundle.concat(), Access::Public)?;
        write_file(&output_directory.join(TRUST_ROOT_FILE), &trust_root, Access::Public)?;
        Ok(name)
    }

    fn create_with_name(name: &str, output: &Credential) -> Result<Self, ConfigError> {
        let mut parameters = build_parameters(name, AUTHORITY_VALIDITY_DAYS);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = generate_tls_key(&output.key)?;
        write_certificate(&output.certificate, parameters.self_signed(&key))?;
        Ok(Self { issuer: Issuer::new(parameters, key), validity_days: MAX_VALIDITY_DAYS })
    }

    /// Reads the authority in `files`, which must be valid now, to sign certificates that last
    /// `validity_days`. The certificate file may be a bundle.
    pub fn load(files: &Credential, validity_days: u16) -> Result<Self, ConfigError> {
        let (key, path) = (load_tls_key(&files.key)?, &files.certificate);
        for certificate in load_certificates(path)? {
            let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).with_path(path)?;
            if parsed.public_key().raw == key.subject_public_key_info() {
                check_validity(&parsed, path).with_path(path)?;
                let issuer = Issuer::from_ca_cert_der(&certificate, key).with_path(path)?;
                return Ok(Self { issuer, validity_days });
            }
        }
        Err(format!("file has no certificate for the key {}", files.key.display())).with_path(path)
    }

    /// Generates the key and certificate of a [`Subject::InitialClient`].
    pub fn issue_client(
        &self,
        principal: Principal,
        output: &Credential,
    ) -> Result<(), ConfigError> {
        let key = generate_tls_key(&output.key)?;
        self.sign_key(Subject::InitialClient(principal), &key, &output.certificate)
    }

    /// Generates the key and certificate of a [`Subject::Replica`].
    pub fn issue_replica(
        &self,
        region_name: &str,
        index: u8,
        hosts: &[&str],
        output: &Credential,
    ) -> Result<(), ConfigError> {
        let key = generate_tls_key(&output.key)?;
        self.sign_key(Subject::Replica { region_name, index, hosts }, &key, &output.certificate)
    }

    /// Writes a certificate for the key of `request` to `output`.
    pub fn sign_request(
        &self,
        subject: Subject<'_>,
        request: &SigningRequest,
        output: &Path,
    ) -> Result<(), ConfigError> {
        self.sign_key(subject, &request.tls_key, output)
    }

    fn sign_key(
        &self,
        subject: Subject<'_>,
        key: &impl PublicKeyData,
        output: &Path,
    ) -> Result<(), ConfigError> {
        let names = subject.list_names();
        let mut parameters = build_parameters(&names[0], self.validity_days);
        parameters.subject_alt_names =
            CertificateParams::new(names).with_path(output)?.subject_alt_names;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        if matches!(subject, Subject::Replica { .. }) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        parameters.use_authority_key_identifier_extension = true;
        // The default derives from the key, and so would repeat in a renewal.
        parameters.serial_number = Some(rand::random::<u64>().into());
        write_certificate(output, parameters.signed_by(key, &self.issuer))
    }
}

impl Subject<'_> {
    /// The first name is the identity.
    fn list_names(self) -> Vec<String> {
        match self {
            Self::Client(principal) => vec![get_client_name(principal)],
            Self::InitialClient(principal) => {
                vec![get_client_name(principal), INITIAL_CREDENTIAL_NAME.to_owned()]
            }
            Self::Replica { region_name, index, hosts } => {
                let hosts = hosts.iter().map(|&host| host.to_owned());
                [get_replica_server_name(region_name, index)].into_iter().chain(hosts).collect()
            }
        }
    }
}

/// The validity starts a day ago, to allow for clock skew.
fn build_parameters(common_name: &str, validity_days: u16) -> CertificateParams {
    let (now, mut parameters) = (SystemTime::now(), CertificateParams::default());
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = (now - DAY).into();
    parameters.not_after = (now + DAY * validity_days.into()).into();
    parameters
}

fn write_certificate(
    path: &Path,
    certificate: Result<rcgen::Certificate, rcgen::Error>,
) -> Result<(), ConfigError> {
    write_file(path, certificate.with_path(path)?.pem().as_bytes(), Access::Public)
}
