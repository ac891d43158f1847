//! Tests of the public API against a transcription of RFC 6962 and the `ct-merkle` crate.

mod encoding;
mod fixtures;
mod large_trees;
mod oracle;
mod proofs;
mod reference;
mod trees;
