//! The simulator's command line.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use zledger_sim::{Counter, Counts, InjectedBug, Options, describe_current_step, run_seeds};
use zledger_types::{MAX_REGION_COUNT, MAX_REPLICA_COUNT};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks their promises.
#[derive(Parser)]
struct Arguments {
    /// One seed, or a range A..B that excludes B.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The number of seeds that run at once [default: the core count].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// The cluster size as REGIONSxREPLICAS, such as 3x7 [default: drawn from the seed].
    #[arg(long, value_parser = parse_size)]
    size: Option<(u8, u8)>,
    /// The length of a long outage, or 0 for none [default: drawn from the seed].
    #[arg(long, value_parser = clap::value_parser!(u64).range(0..=8760))]
    outage_hours: Option<u64>,
    /// Fire the replicas' timers on time during a long outage too, which takes minutes.
    #[arg(long)]
    exact_timers: bool,
    /// Fail a seed after this many events [default: 20 million, more with --exact-timers].
    #[arg(long)]
    max_events: Option<u64>,
    /// Whether an operator changes replicas, keys and leaders [default: in every third seed].
    #[arg(long, value_name = "BOOL")]
    change_members: Option<bool>,
    /// Whether regions lose every disk and are readmitted [default: in every seventh seed].
    #[arg(long, value_name = "BOOL")]
    lose_regions: Option<bool>,
    /// Record a recovery quorum of 6, and end with a power cut and a dead host.
    #[arg(long)]
    recovery_quorum: bool,
    /// Plant a bug that the checker should find.
    #[arg(long)]
    inject: Option<InjectedBug>,
    /// Print the faults, the replicas' logs and each seed's trace hash.
    #[arg(long)]
    verbose: bool,
}

impl Arguments {
    fn to_options(&self) -> Options {
        Options {
            size: self.size,
            outage_hours: self.outage_hours,
            has_exact_timers: self.exact_timers,
            max_event_count: self.max_events,
            changes_members: self.change_members,
            omits_small_region_recovery: false,
            loses_regions: self.lose_regions,
            has_recovery_quorum: self.recovery_quorum,
            injected_bug: self.inject,
            is_verbose: self.verbose,
        }
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse = |part: &str| part.parse::<u64>().map_err(|error| format!("{part:?}: {error}"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse(start)?..parse(end)?,
        None => parse(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() { Err("the range is empty".to_owned()) } else { Ok(seeds) }
}

fn parse_size(text: &str) -> Result<(u8, u8), String> {
    let parse = |part: &str, maximum| {
        part.parse::<u8>().ok().filter(|&count| (1..=maximum).contains(&usize::from(count)))
    };
    let size = text.split_once('x').and_then(|(regions, replicas)| {
        parse(regions, MAX_REGION_COUNT).zip(parse(replicas, MAX_REPLICA_COUNT))
    });
    size.ok_or(format!("expected a size from 1x1 to {MAX_REGION_COUNT}x{MAX_REPLICA_COUNT}"))
}

/// A release build aborts on a panic, so only the hook can name the seed.
fn install_panic_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        eprintln!("{} panicked:", describe_current_step().unwrap_or_default());
        default_hook(panic);
    }));
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let options = arguments.to_options();
    let Arguments { seeds, threads, verbose, .. } = arguments;
    install_panic_hook();
    let thread_count =
        threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (start, seed_count) = (Instant::now(), seeds.end - seeds.start);
    let (mut counts, mut sizes, mut failure_count) = (Counts::default(), BTreeMap::new(), 0);
    let mut reaching_seed_counts = vec![0; Counter::ALL.len()];
    let ControlFlow::Continue(()) = run_seeds(seeds, &options, thread_count, |report| {
        let (seed, seconds) = (report.seed, report.elapsed_us as f64 / 1e6);
        counts += &report.counts;
        for (count, &counter) in reaching_seed_counts.iter_mut().zip(Counter::ALL) {
            *count += u64::from(report.counts[counter] > 0);
        }
        *sizes.entry(report.size).or_insert(0) += 1;
        if let Some(violation) = report.violation {
            failure_count += 1;
            println!("seed {seed} {:?} failed at {seconds:.6} s: {violation}", report.size);
        } else if verbose {
            println!("seed {seed} passed at {seconds:.6} s, trace hash {:016x}", report.trace_hash);
        }
        ControlFlow::<std::convert::Infallible>::Continue(())
    });
    for (&counter, seed_count) in Counter::ALL.iter().zip(reaching_seed_counts) {
        println!("{:>12} in {seed_count:>5} seeds {counter:?}", counts[counter]);
    }
    let seconds = start.elapsed().as_secs_f64();
    let seed_ms = 1000.0 * seconds * seed_count.min(thread_count as u64) as f64 / seed_count as f64;
    println!("seeds by (regions, replicas): {sizes:?}");
    println!(
        "{failure_count} of {seed_count} seeds failed in {seconds:.1} s, {seed_ms:.0} ms per seed and thread"
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
