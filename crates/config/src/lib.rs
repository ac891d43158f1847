//! Configuration files, certificates and TLS identities.
