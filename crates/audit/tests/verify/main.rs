//! Verifies valid and tampered documents from a small ledger.

mod ledger;
mod proofs;
mod receipts;
