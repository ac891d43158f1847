//! The end of a replica's log, for error messages.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

const LOG_TAIL_BYTES: u64 = 256 << 10;
const LOG_TAIL_LINE_COUNT: usize = 20;

/// Returns the last lines of the log at `path`, or the reason why it cannot be read. It omits
/// backtrace frames, which would displace the message of the panic.
pub fn read_log_tail(path: &Path) -> String {
    let read_bytes = || -> io::Result<Vec<u8>> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut bytes = Vec::new();
        file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    match read_bytes() {
        Ok(bytes) => {
            let text = String::from_utf8_lossy(&bytes);
            let lines: Vec<_> = text.lines().filter(|line| !is_backtrace_frame(line)).collect();
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
        }
        Err(error) => format!("cannot read {}: {error}", path.display()),
    }
}

/// Matches the indented lines `12: function` and `at file:line`.
fn is_backtrace_frame(line: &str) -> bool {
    let is_frame_number =
        |word: &str| word.strip_suffix(':').is_some_and(|number| number.parse::<u32>().is_ok());
    line.starts_with(' ')
        && line.split_whitespace().next().is_some_and(|word| word == "at" || is_frame_number(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tail_keeps_the_panic_message_before_a_long_backtrace() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let frames = "  12: poll\n             at src/node.rs:7:1\n".repeat(100);
        std::fs::write(&log, format!("{}index out of range\n{frames}", "earlier\n".repeat(100)))
            .unwrap();
        assert_eq!(
            read_log_tail(log.path()),
            "earlier\n".repeat(LOG_TAIL_LINE_COUNT - 1) + "index out of range"
        );
    }
}
