//! Identifiers, commands, events, heads, checkpoints and their canonical encoding.
//!
//! A leader orders client [`Request`]s and gateway [`Command`]s into a [`Block`]. Executing the
//! block yields [`Event`]s, which are the leaves under its [`BlockHeader`]. Headers are the leaves
//! under a region's [`Head`], and one [`CertifiedHead`] per region forms a [`Checkpoint`].
//!
//! The order of fields and enum variants is part of the stored, signed and wire formats.

mod account;
mod activity;
mod admin;
mod admin_encoding;
mod alarm;
mod audit;
mod bank_flows;
mod block;
mod channel;
mod checkpoint;
mod credential;
mod directory;
mod disk;
mod drain_timer;
pub mod encoding;
mod event;
mod genesis;
mod head;
mod ids;
mod limits;
mod link;
mod members;
mod membership;
mod money;
mod note;
mod payment_key;
mod performance;
mod proof;
mod receipt;
mod reference;
mod replica_proof;
mod reply;
mod request;
mod signing;
mod time;
mod version;
mod view;

pub use account::*;
pub use activity::*;
pub use admin::*;
pub use alarm::*;
pub use audit::*;
pub use bank_flows::*;
pub use block::*;
pub use channel::*;
pub use checkpoint::*;
pub use credential::*;
pub use directory::*;
pub use disk::{
    DiskAttestation, DiskStatement, MAX_ATTESTATION_REASON_BYTES, Quarantine, QuarantineKind,
    StorageStatus,
};
pub use drain_timer::*;
pub use event::*;
pub use genesis::*;
pub use head::*;
pub use ids::*;
pub use limits::*;
pub use link::*;
pub use members::*;
pub use membership::*;
pub use money::*;
pub use note::*;
pub use payment_key::*;
pub use performance::*;
pub use proof::*;
pub use receipt::*;
pub use reference::{MAX_PAYMENT_ID_LENGTH, MAX_TRANSFER_BYTES};
pub use reference::{PaymentDetails, PaymentOrigin, PaymentSummary, PaymentType, Reference};
pub use replica_proof::{Listing, ReplicaProof};
pub use reply::*;
pub use request::*;
pub use signing::*;
pub use time::*;
pub use version::ProtocolVersion;
pub use view::*;
pub use zledger_merkle::{Hash, TreeHead};
