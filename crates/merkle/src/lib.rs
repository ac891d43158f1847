//! RFC 6962 Merkle trees and proofs.
