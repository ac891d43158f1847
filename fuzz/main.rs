//! Runs the target that `ZLEDGER_FUZZ_TARGET` names under libFuzzer.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<zledger_fuzz::Target> = LazyLock::new(|| {
    let name = std::env::var("ZLEDGER_FUZZ_TARGET").expect("ZLEDGER_FUZZ_TARGET names a target");
    zledger_fuzz::find_target(&name).unwrap_or_else(|| panic!("no target is named {name:?}"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));
