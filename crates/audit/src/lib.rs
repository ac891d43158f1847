//! Offline verification of proofs and receipts.
