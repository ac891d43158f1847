//! The validity periods of certificates.

use std::path::Path;
use std::time::{Duration, SystemTime};

use x509_parser::prelude::{ASN1Time, Pem, X509Certificate, parse_x509_certificate};

use crate::error::{ConfigError, PathContext};
use crate::files::read_file;
use crate::tls::load_certificates;

/// Fails if an authority in the PEM file at `path` is not valid now. rustls ignores the validity of
/// a trust anchor, but OpenSSL and Go enforce it.
pub fn check_authority_validity(path: &Path) -> Result<(), ConfigError> {
    load_certificates(path)?.iter().try_for_each(|certificate| {
        let authority = parse_x509_certificate(certificate).with_path(path)?.1;
        check_validity(&authority, path).with_path(path)
    })
}

pub(crate) fn check_validity(authority: &X509Certificate<'_>, path: &Path) -> Result<(), String> {
    let (name, validity, now) = (authority.subject(), authority.validity(), ASN1Time::now());
    let file_name = path.file_name().unwrap_or_default().display();
    if now > validity.not_after {
        return Err(format!(
            "the certificate authority \"{name}\" in {file_name} expired at {}, so clients that \
             use OpenSSL refuse its certificates; replace it as in docs/operators/certificate-authority.md",
            validity.not_after
        ));
    }
    if now < validity.not_before {
        return Err(format!(
            "the certificate authority \"{name}\" is not valid before {}; check this host's clock",
            validity.not_before
        ));
    }
    Ok(())
}

/// Returns the Unix time in milliseconds at which the first certificate to expire in the PEM file
/// at `path` does so.
pub fn read_certificate_expiry(path: &Path) -> Result<u64, ConfigError> {
    let mut expiries = Vec::new();
    for pem in Pem::iter_from_buffer(&read_file(path)?) {
        let pem = pem.with_path(path)?;
        if pem.label == "CERTIFICATE" {
            let seconds = pem.parse_x509().with_path(path)?.validity().not_after.timestamp();
            expiries.push(u64::try_from(seconds).unwrap_or(0) * 1000);
        }
    }
    expiries.into_iter().min().ok_or("file contains no PEM certificate").with_path(path)
}

/// Returns the time until TLS refuses the DER-encoded `certificate`, or zero if it is malformed.
pub fn compute_remaining_validity(certificate: &[u8]) -> Duration {
    let parsed = x509_parser::parse_x509_certificate(certificate);
    // The validity includes the second of `not_after`.
    let end_seconds = parsed.map_or(0, |(_, it)| it.validity().not_after.timestamp() + 1);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Duration::from_secs(end_seconds.try_into().unwrap_or(0)).saturating_sub(now)
}
