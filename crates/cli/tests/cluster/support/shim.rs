//! Libraries that a test preloads into replicas.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

/// Compiles `MODULE/shim.c`. Returns the library's path, and the directory that keeps it alive.
pub fn compile_shim(module: &str) -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let library = directory.path().join("shim.so");
    let source = format!("{}/tests/cluster/{module}/shim.c", env!("CARGO_MANIFEST_DIR"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-O2", "-o"]).arg(&library).args([&source, "-ldl"]);
    assert!(compiler.status().unwrap().success());
    (directory, library)
}
