//! Experiment: the switches of `checks/floor/run`, read from the file `$ZLEDGER_FLOOR_FILE`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The leader's padding rate.
pub static PADDING_BYTES_PER_SECOND: AtomicU64 = AtomicU64::new(0);
/// If 1, a large batch is not copied to a slot. That is unsafe, and only emulates the cost.
pub static WRITES_ONCE: AtomicU64 = AtomicU64::new(0);
/// The zero-filled log space to prepare.
pub static RESERVE_BYTES: AtomicU64 = AtomicU64::new(0);

/// Copies the file's three numbers to the switches every 10 ms.
pub fn start_control_thread() {
    let Some(path) = std::env::var_os("ZLEDGER_FLOOR_FILE") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            let switches = [&PADDING_BYTES_PER_SECOND, &WRITES_ONCE, &RESERVE_BYTES];
            for (switch, word) in switches.into_iter().zip(text.split_whitespace()) {
                switch.store(word.parse().expect("the file has three numbers"), Relaxed);
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}
