//! Configuration files, certificates and TLS identities.
//!
//! A deployment has one certificate authority. Every connection uses mutual TLS, and the identity
//! of each end is a DNS name in its certificate: see [`identify_client`] and [`identify_replica`].
//! A replica reads a [`ServerConfig`]; a client reads a [`ClusterFile`].

mod address;
mod archive;
mod authority;
mod cluster_file;
mod cores;
mod deployment;
mod error;
mod expiry;
mod files;
mod host_address;
mod identity;
mod keys;
pub mod layout;
mod listing;
mod provision;
mod request;
mod server_config;
mod tls;

pub use address::is_family_compatible;
pub use archive::{ArchiveConfig, ArchiveLocation, DestinationConfig, S3Config, S3Keys};
pub use authority::{CertificateAuthority, MAX_VALIDITY_DAYS, Subject};
pub use cluster_file::{ClusterFile, Credential, RegionEntry, ReplicaEntry};
pub use cores::CoreSet;
pub use deployment::initialize_deployment;
pub use error::ConfigError;
pub use expiry::{check_authority_validity, compute_remaining_validity, read_certificate_expiry};
pub use files::{
    Access, create_directory, create_private_file, is_temporary_name, open_private_file, read_json,
    write_file, write_json,
};
pub use host_address::{HostAddress, parse_host};
pub use identity::{
    get_credential_name, get_replica_server_name, identify_client, identify_replica,
    read_client_identity, read_issuer_name,
};
pub use keys::{
    generate_signing_key, load_signing_key, load_signing_keys, load_trust_root, save_signing_key,
    save_signing_keys,
};
pub use listing::ListingRecord;
pub use provision::{NewLedger, NewRegion};
pub use request::{SigningRequest, create_client_request, create_replica_request};
pub use server_config::{
    DEFAULT_ELECTION_TIMEOUT_MS, DEFAULT_INDEX_CACHE_BYTES, PeerConfig, RemoteRegionConfig,
    ServerConfig,
};
pub use tls::{
    get_provider, load_certificates, load_client_tls, load_server_tls, verify_certificate,
};
