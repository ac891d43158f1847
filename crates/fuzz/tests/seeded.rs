//! Runs every target on seeded random inputs, without coverage feedback.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zledger_fuzz::{TARGETS, find_target};

/// Multiplies the number of inputs.
const SCALE_VARIABLE: &str = "ZLEDGER_FUZZ_SCALE";

fn run_inputs(name: &str, input_count: u64) {
    let scale = std::env::var(SCALE_VARIABLE).map_or(1, |text| text.parse().unwrap());
    let target = find_target(name).unwrap();
    for seed in 0..input_count * scale {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let max_length = if name.ends_with("messages") { 500 << (seed % 6) } else { 40 };
        let length = random.random_range(4..max_length);
        let input: Vec<u8> = (0..length).map(|_| random.random()).collect();
        let result = std::panic::catch_unwind(|| target(&input));
        assert!(result.is_ok(), "target {name} failed on seed {seed}");
    }
}

macro_rules! define_tests {
    ($($name:ident: $input_count:literal,)*) => {
        $(#[test]
        fn $name() {
            run_inputs(stringify!($name), $input_count);
        })*

        #[test]
        fn every_target_has_a_test() {
            assert!(TARGETS.iter().map(|(name, _)| *name).eq([$(stringify!($name)),*]));
        }
    };
}

define_tests! {
    log: 10_000,
    log_salvage: 5000,
    derived_files: 10_000,
    index: 25_000,
    snapshot_file: 5000,
    data_directory: 2000,
    mirror_files: 5000,
    state_snapshot: 10_000,
    blocks: 2000,
    formats: 20_000,
    wan_framing: 5000,
    wan_hello: 2000,
    peer_frames: 2000,
    wan_messages: 100,
    peer_messages: 60,
    http: 4000,
    proofs: 5000,
    receipts: 3000,
    evidence: 3000,
    audit_export: 300,
    iso20022: 30_000,
    scalars: 20_000,
}
