//! Fuzz targets for the parsers of network and disk bytes.
//!
//! Random bytes would stop at the first tag, checksum or signature. So a target reads its input as
//! a list of edits, applies them to valid data that real replicas produced, and restores the
//! checksums and signatures. It fails by a panic, which includes an allocation above the limit.
//!
//! `fuzz/run` drives a target with libFuzzer, and this crate's tests drive all with seeded inputs.

mod audit;
mod cluster;
mod disk_edit;
mod documents;
mod edit;
mod fixture;
mod formats;
mod iso20022;
mod messages;
mod storage;

use std::alloc::System;

use arbitrary::{Arbitrary, Unstructured};

/// Without a sanitizer, libFuzzer does not notice a huge allocation that stays untouched.
#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, 1 << 30);

/// Runs one input.
pub type Target = fn(&[u8]);

macro_rules! define_targets {
    ($($name:ident => $function:path,)*) => {
        /// Every target, with its name.
        pub const TARGETS: &[(&str, Target)] =
            &[$((stringify!($name), |input| run_target(input, $function))),*];
    };
}

define_targets! {
    log => storage::read_log,
    log_salvage => storage::salvage_log,
    derived_files => storage::read_derived_files,
    index => storage::read_index,
    snapshot_file => storage::read_snapshot_file,
    data_directory => storage::open_data_directory,
    mirror_files => storage::read_mirror_files,
    state_snapshot => formats::load_state_snapshot,
    blocks => formats::execute_blocks,
    formats => formats::decode_formats,
    wan_framing => messages::reassemble_segments,
    wan_hello => messages::decode_hello,
    peer_frames => messages::read_peer_frames,
    wan_messages => messages::inject_wan_messages,
    peer_messages => messages::inject_peer_messages,
    http => documents::send_http_request,
    proofs => documents::verify_proof,
    receipts => documents::verify_receipts,
    evidence => audit::verify_evidence,
    audit_export => audit::replay_edited_export,
    iso20022 => iso20022::translate_message,
    scalars => documents::parse_scalars,
}

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<Target> {
    TARGETS.iter().find(|(other, _)| *other == name).map(|(_, target)| *target)
}

fn run_target<'a, Input: Arbitrary<'a>>(input: &'a [u8], function: fn(Input)) {
    if let Ok(input) = Input::arbitrary_take_rest(Unstructured::new(input)) {
        function(input);
    }
}
