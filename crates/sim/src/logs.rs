//! Captures the product's log events, for the trace of a seed and for the checker.

use std::cell::{Cell, RefCell};
use std::fmt::{self, Write as _};
use std::sync::LazyLock;

use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Dispatch, Event, Level, Metadata, Subscriber};

use crate::machine::Address;

/// What the simulation on this thread is doing.
#[derive(Clone, Copy)]
struct Step {
    seed: u64,
    is_verbose: bool,
    time_us: u64,
    address: Option<Address>,
}

thread_local! {
    static STEP: Cell<Option<Step>> = const { Cell::new(None) };
    static WARNINGS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

static DISPATCH: LazyLock<Dispatch> = LazyLock::new(|| Dispatch::new(Capture));

/// Returns the seed, virtual time and replica of the simulation on this thread, for a panic hook.
pub fn describe_current_step() -> Option<String> {
    let Step { seed, time_us, address, .. } = STEP.get()?;
    let address = address.map(|address| format!(", replica {address}")).unwrap_or_default();
    Some(format!("seed {seed} at {:.6} s{address}", time_us as f64 / 1e6))
}

pub(crate) fn capture_logs<T>(seed: u64, is_verbose: bool, run: impl FnOnce() -> T) -> T {
    STEP.set(Some(Step { seed, is_verbose, time_us: 0, address: None }));
    WARNINGS.take();
    let result = tracing::dispatcher::with_default(&DISPATCH, run);
    STEP.set(None);
    result
}

pub(crate) fn set_current_step(time_us: u64, address: Option<Address>) {
    STEP.set(STEP.get().map(|step| Step { time_us, address, ..step }));
}

/// Returns the warnings and errors since the previous call.
pub(crate) fn take_warnings() -> Vec<String> {
    WARNINGS.take()
}

struct Capture;

impl Subscriber for Capture {
    fn enabled(&self, _metadata: &Metadata<'_>) -> bool {
        true
    }

    fn event(&self, event: &Event<'_>) {
        let is_verbose = STEP.get().is_some_and(|step| step.is_verbose);
        let is_warning = *event.metadata().level() <= Level::WARN;
        if !is_verbose && !is_warning {
            return;
        }
        let mut line = format!("{}:", event.metadata().target());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => _ = write!(line, " {value:?}"),
            name => _ = write!(line, " {name}={value:?}"),
        });
        if is_verbose {
            eprintln!("{}: {line}", describe_current_step().unwrap_or_default());
        }
        if is_warning {
            WARNINGS.with_borrow_mut(|warnings| warnings.push(line));
        }
    }

    fn new_span(&self, _attributes: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _span: &Id, _values: &Record<'_>) {}

    fn record_follows_from(&self, _span: &Id, _follows: &Id) {}

    fn enter(&self, _span: &Id) {}

    fn exit(&self, _span: &Id) {}
}
