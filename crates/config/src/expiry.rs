//! The end of a certificate's validity.

use std::path::Path;
use std::time::{Duration, SystemTime};

use x509_parser::pem::Pem;

use crate::error::{ConfigError, PathContext};
use crate::files::read_file;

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
