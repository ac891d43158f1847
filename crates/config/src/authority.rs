//! The certificate authority that issues replica and client certificates.
//!
//! Keys are ECDSA P-256, which every TLS stack accepts. Certificates carry the key identifiers and
//! key usages that OpenSSL's strict mode, the default of Python 3.13, requires.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use zledger_types::Principal;

use crate::cluster_file::Credential;
use crate::error::{ConfigError, PathContext};
use crate::files::{Access, write_file};
use crate::identity::{get_client_name, get_replica_server_name};

/// Certificates are valid from this long before their creation, to allow for clock skew.
const BACKDATING: Duration = Duration::from_hours(24);
/// The longest validity that Apple's TLS stack accepts for a server certificate.
const LEAF_VALIDITY: Duration = Duration::from_hours(825 * 24);
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(3650 * 24);

/// Issues certificates and writes them with their keys. Only the owner can read a key file.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Creates an authority, and writes its certificate and key to `output`.
    pub fn create(output: &Credential) -> Result<Self, ConfigError> {
        let mut parameters = build_parameters("zledger certificate authority", AUTHORITY_VALIDITY);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate().with_path(&output.key)?;
        let certificate = parameters.self_signed(&key).with_path(&output.certificate)?;
        write_credential(output, &certificate, &key)?;
        Ok(Self { issuer: Issuer::new(parameters, key) })
    }

    /// Issues a client certificate for `principal`.
    pub fn issue_client(
        &self,
        principal: Principal,
        output: &Credential,
    ) -> Result<(), ConfigError> {
        self.issue_certificate(
            vec![get_client_name(principal)],
            vec![ExtendedKeyUsagePurpose::ClientAuth],
            output,
        )
    }

    /// Issues a replica's certificate. `hosts` are the IP addresses and DNS names of its API URL.
    pub fn issue_replica(
        &self,
        region_name: &str,
        index: u8,
        hosts: &[&str],
        output: &Credential,
    ) -> Result<(), ConfigError> {
        let mut names = vec![get_replica_server_name(region_name, index)];
        names.extend(hosts.iter().map(|&host| host.to_owned()));
        let usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        self.issue_certificate(names, usages, output)
    }

    /// Issues a leaf certificate for `names`, the first of which is the identity.
    fn issue_certificate(
        &self,
        names: Vec<String>,
        usages: Vec<ExtendedKeyUsagePurpose>,
        output: &Credential,
    ) -> Result<(), ConfigError> {
        let mut parameters = build_parameters(&names[0], LEAF_VALIDITY);
        parameters.subject_alt_names =
            CertificateParams::new(names).with_path(&output.certificate)?.subject_alt_names;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().with_path(&output.key)?;
        let certificate =
            parameters.signed_by(&key, &self.issuer).with_path(&output.certificate)?;
        write_credential(output, &certificate, &key)
    }
}

fn build_parameters(common_name: &str, validity: Duration) -> CertificateParams {
    let not_before = SystemTime::now() - BACKDATING;
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = not_before.into();
    parameters.not_after = (not_before + validity).into();
    parameters
}

fn write_credential(
    output: &Credential,
    certificate: &rcgen::Certificate,
    key: &KeyPair,
) -> Result<(), ConfigError> {
    write_file(&output.key, key.serialize_pem().as_bytes(), Access::OwnerOnly)?;
    write_file(&output.certificate, certificate.pem().as_bytes(), Access::Public)
}
