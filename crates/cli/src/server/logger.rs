//! The replica's log on standard error.
//!
//! A write to it blocks for as long as its reader does. So only one thread writes, and the others
//! queue their lines for it. Lines beyond the queue's capacity are dropped, and counted in the log.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::EnvFilter;

const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The time for which a process that ends waits for its log.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

static QUEUE: LogQueue = LogQueue::new();

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum LogFormat {
    /// For reading
    Text,
    /// One object per line
    Json,
}

pub(super) fn install_logger(format: LogFormat) -> io::Result<()> {
    std::thread::Builder::new().name("logger".into()).spawn(|| {
        loop {
            let dropped_count = QUEUE.write_queued_lines(&mut io::stderr());
            if dropped_count > 0 {
                tracing::warn!(dropped_count, "dropped log lines while standard error was blocked");
            }
        }
    })?;
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_env("ZLEDGER_LOG").unwrap_or("info".into()))
        .with_writer(|| &QUEUE)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Logs `text` without a time or a level.
pub(super) fn log_plain_line(text: &str) {
    QUEUE.push_line(format!("{text}\n").as_bytes());
}

/// Waits until every queued line is written, or for [`FLUSH_TIMEOUT`].
pub(super) fn flush_log() {
    let is_unwritten = |state: &mut State| state.is_writing || !state.lines.is_empty();
    QUEUE.change.wait_while_for(&mut QUEUE.state.lock(), is_unwritten, FLUSH_TIMEOUT);
}

struct LogQueue {
    state: Mutex<State>,
    change: Condvar,
}

struct State {
    lines: Vec<u8>,
    dropped_count: u64,
    is_writing: bool,
}

impl LogQueue {
    const fn new() -> Self {
        let state = State { lines: Vec::new(), dropped_count: 0, is_writing: false };
        Self { state: Mutex::new(state), change: Condvar::new() }
    }

    fn push_line(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() < MAX_QUEUED_BYTES {
            state.lines.extend_from_slice(line);
            self.change.notify_all();
        } else {
            state.dropped_count += 1;
        }
    }

    /// Waits for lines, and writes them. Returns how many were dropped since the last call.
    fn write_queued_lines(&self, output: &mut impl Write) -> u64 {
        let mut state = self.state.lock();
        self.change.wait_while(&mut state, |state| state.lines.is_empty());
        let empty = State { lines: Vec::new(), dropped_count: 0, is_writing: true };
        let State { lines, dropped_count, .. } = std::mem::replace(&mut *state, empty);
        drop(state);
        // A log on a full disk or a closed pipe must not stop the replica.
        _ = output.write_all(&lines);
        self.state.lock().is_writing = false;
        self.change.notify_all();
        dropped_count
    }
}

/// `tracing_subscriber` passes each event in one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_and_counts_whole_lines() {
        let (queue, line, mut output) = (LogQueue::new(), [b'\n'; 1024], Vec::new());
        (0..MAX_QUEUED_BYTES / line.len() + 7).for_each(|_| queue.push_line(&line));
        assert_eq!((queue.write_queued_lines(&mut output), output.len()), (7, MAX_QUEUED_BYTES));
        queue.push_line(b"next\n");
        assert_eq!(queue.write_queued_lines(&mut output), 0);
        assert!(output.ends_with(b"\nnext\n"));
    }
}
