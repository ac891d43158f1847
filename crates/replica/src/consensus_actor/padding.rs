//! Experiment: the leader pads its log with commands that execute nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use zledger_storage::floor::{PADDING_BYTES_PER_SECOND, start_control_thread};

use super::Delivery;

/// The size of a column-coded batch of 4,096 holds.
const PADDING_BYTES: usize = 100_000;

/// Starts a thread that generates and hashes padding, as the gateway would a channel batch.
/// It blocks on a follower, which takes nothing from the receiver.
pub fn start_generator() -> Receiver<Delivery> {
    start_control_thread();
    let (sender, receiver) = sync_channel(4);
    std::thread::spawn(move || {
        let (mut state, mut due_at) = (u64::from(std::process::id()) | 1 << 40, Instant::now());
        loop {
            let rate = PADDING_BYTES_PER_SECOND.load(Relaxed);
            if rate == 0 {
                std::thread::sleep(Duration::from_millis(10));
                due_at = Instant::now();
                continue;
            }
            let mut bytes = vec![0x7f];
            bytes.extend((PADDING_BYTES as u32).to_le_bytes());
            for _ in 0..PADDING_BYTES / 8 {
                state ^= state << 13;
                state ^= state >> 7;
                state ^= state << 17;
                bytes.extend(state.to_le_bytes());
            }
            if sender.send(Delivery::create_padding(bytes)).is_err() {
                return;
            }
            due_at += Duration::from_secs_f64(PADDING_BYTES as f64 / rate as f64);
            due_at = due_at.max(Instant::now() - Duration::from_millis(20));
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        }
    });
    receiver
}
