//! Progress output: a line for each stage, and a live progress bar on a terminal.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Where a run reports its stages.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    started_at: Instant,
    output: Output,
}

#[derive(Clone, Copy, Debug)]
enum Output {
    Stdout,
    Stderr,
    Captured,
}

impl Progress {
    /// Reports to stderr, which leaves stdout to the result.
    pub fn to_stderr() -> Self {
        Self { started_at: Instant::now(), output: Output::Stderr }
    }

    /// Reports to stdout, for a run whose stages are part of the result.
    pub fn to_stdout() -> Self {
        Self { started_at: Instant::now(), output: Output::Stdout }
    }

    /// Reports through `println!`, whose output a test harness shows only for a failing test.
    pub fn to_captured_output() -> Self {
        Self { started_at: Instant::now(), output: Output::Captured }
    }

    /// Prints `title`. The stage shows a bar once it has a length, and a spinner until then.
    pub(crate) fn start_stage(self, title: &str) -> Stage {
        self.print_notice(title);
        let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        bar.set_style(build_style("{spinner} {elapsed} {wide_msg}"));
        bar.enable_steady_tick(REDRAW_INTERVAL);
        Stage { progress: self, bar }
    }

    /// Prints `notice` with the time since the start.
    pub(crate) fn print_notice(self, notice: &str) {
        self.print_line(&format!("[{:6.1} s] {notice}", self.started_at.elapsed().as_secs_f64()));
    }

    fn print_line(self, line: &str) {
        // A closed pipe must not abort the run before it has stopped its cluster.
        match self.output {
            Output::Stdout => _ = writeln!(io::stdout(), "{line}"),
            Output::Stderr => _ = writeln!(io::stderr(), "{line}"),
            Output::Captured => println!("{line}"),
        }
    }
}

/// One stage of a run. Clones share the progress bar, which disappears with the last of them.
#[derive(Clone)]
pub(crate) struct Stage {
    progress: Progress,
    bar: ProgressBar,
}

impl Stage {
    pub fn set_length(&self, length: u64) {
        self.bar.set_length(length);
        self.bar.set_style(build_style("[{bar:30}] {human_pos} of {human_len} {wide_msg}"));
    }

    pub fn advance(&self, count: u64) {
        self.bar.inc(count);
    }

    pub fn set_position(&self, position: u64) {
        self.bar.set_position(position);
    }

    pub fn set_message(&self, message: String) {
        self.bar.set_message(message);
    }

    /// Prints `result` under the title.
    pub fn print_result(&self, result: &str) {
        self.bar.suspend(|| self.progress.print_line(&format!("{:11}{result}", "")));
    }
}

fn build_style(template: &str) -> ProgressStyle {
    let style = ProgressStyle::with_template(&format!("{:11}{template}", ""));
    style.expect("the templates are valid").progress_chars("=> ")
}
