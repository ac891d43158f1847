//! The DNS names by which certificates identify clients and replicas.
//!
//! A client is `PRINCIPAL.client.zledger`, such as `bank-17.client.zledger`, and a replica is
//! `replica-INDEX.REGION.zledger`. No principal starts with `replica-`, so the two never overlap.
//! The functions here read names only: the TLS handshake must have verified the certificate.

use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;
use zledger_types::{BankId, Genesis, Principal};

const IDENTITY_SUFFIX: &str = ".zledger";
const CLIENT_SUFFIX: &str = ".client.zledger";

/// Returns the TLS server name of replica `index` of the region called `region_name`.
pub fn get_replica_server_name(region_name: &str, index: u8) -> String {
    format!("replica-{index}.{region_name}{IDENTITY_SUFFIX}")
}

/// Returns the key of `principal` in [`ClusterFile::credentials`](crate::ClusterFile::credentials).
pub fn get_credential_name(principal: Principal) -> String {
    match principal {
        Principal::Bank(bank) => format!("bank-{bank}"),
        Principal::Treasury => "treasury".to_owned(),
        Principal::Operator => "operator".to_owned(),
        Principal::Auditor => "auditor".to_owned(),
    }
}

/// Returns the principal of a client's certificate, or `None` for any other certificate.
pub fn identify_client(certificate: &CertificateDer<'_>) -> Option<Principal> {
    parse_client_name(&read_identity(certificate)?)
}

/// Returns the region index and replica index of a certificate that names a replica in `genesis`.
pub fn identify_replica(genesis: &Genesis, certificate: &CertificateDer<'_>) -> Option<(u8, u8)> {
    let name = read_identity(certificate)?;
    let (index, region_name) =
        name.strip_prefix("replica-")?.strip_suffix(IDENTITY_SUFFIX)?.split_once('.')?;
    let (region, index) = (genesis.find_region(region_name)?, index.parse::<u8>().ok()?);
    let is_member = usize::from(index) < genesis.regions()[region.index()].replica_keys.len();
    (is_member && name == get_replica_server_name(region_name, index)).then_some((region.0, index))
}

pub(crate) fn get_client_name(principal: Principal) -> String {
    get_credential_name(principal) + CLIENT_SUFFIX
}

fn parse_client_name(name: &str) -> Option<Principal> {
    let principal = match name.strip_suffix(CLIENT_SUFFIX)? {
        "treasury" => Principal::Treasury,
        "operator" => Principal::Operator,
        "auditor" => Principal::Auditor,
        label => {
            let bank = BankId(label.strip_prefix("bank-")?.parse().ok()?);
            (bank != BankId::TREASURY && bank <= BankId::MAX).then_some(Principal::Bank(bank))?
        }
    };
    // A principal has one spelling: `bank-017` is not `bank-17`.
    (name == get_client_name(principal)).then_some(principal)
}

/// Returns the certificate's only DNS name under `.zledger`. Two such names are ambiguous.
fn read_identity(certificate: &CertificateDer<'_>) -> Option<String> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    let mut names = certificate.valid_dns_names().filter(|name| name.ends_with(IDENTITY_SUFFIX));
    let name = names.next()?;
    names.next().is_none().then(|| name.to_owned())
}
