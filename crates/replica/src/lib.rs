//! One replica, composed from the protocol and storage crates.
