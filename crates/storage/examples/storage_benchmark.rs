//! Measures the log, the derived files and the index on a real file system.
//!
//! `cargo run --release -p zledger-storage --example storage_benchmark -- sync|rounds|read|derived|index`
//!
//! The files go into `TMPDIR` and take at most 3 GB.

use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use zledger_consensus::{Entry, HardState, LogSource};
use zledger_storage::{Disk, FileSystemDisk, Index, IndexOptions, Log, LogOptions, RecordFile};

const REPLICA_COUNT: usize = 21;
const READER_COUNT: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    match env::args().nth(1).as_deref() {
        Some("sync") => measure_log_syncs()?,
        Some("rounds") => measure_rounds()?,
        Some("read") => measure_log_reads()?,
        Some("derived") => measure_record_file()?,
        Some("index") => measure_index()?,
        other => {
            return Err(format!("{other:?} is not sync, rounds, read, derived or index").into());
        }
    }
    Ok(())
}

fn create_disk() -> io::Result<(TempDir, Arc<dyn Disk>)> {
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(FileSystemDisk::new(directory.path())?);
    Ok((directory, disk))
}

fn time_call(
    latencies: &mut Vec<Duration>,
    call: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let start = Instant::now();
    call()?;
    latencies.push(start.elapsed());
    Ok(())
}

fn print_latencies(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let mean = latencies.iter().sum::<Duration>() / latencies.len() as u32;
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|rank| latencies[(latencies.len() - 1) * rank / 1000]);
    println!("{label}: mean {mean:.2?} p50 {p50:.2?} p99 {p99:.2?} p99.9 {p999:.2?} max {max:.2?}");
}

/// Runs `work` on `thread_count` threads, and joins the latencies that they return.
fn run_parallel(
    thread_count: usize,
    work: impl Fn(u64) -> io::Result<Vec<Duration>> + Sync,
) -> io::Result<Vec<Duration>> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count as u64).map(|index| scope.spawn(move || work(index))).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
        Ok(results.collect::<io::Result<Vec<_>>>()?.concat())
    })
}

/// Runs `work` while another thread calls `run_step`, and sleeps `interval` when that is idle.
fn run_with_background<T>(
    interval: Duration,
    run_step: impl Fn() -> io::Result<bool> + Sync,
    work: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let background = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                if !run_step()? {
                    thread::sleep(interval);
                }
            }
            io::Result::Ok(())
        });
        let result = work();
        is_done.store(true, Ordering::Relaxed);
        background.join().expect("the background thread does not panic").and(result)
    })
}

fn measure_log_syncs() -> io::Result<()> {
    for (entry_size, rate, batch_count) in
        [(500, 500, 1500), (4000, 500, 2500), (40_000, 1000, 2000)]
    {
        // Without the preallocator, every segment but the first is only reserved.
        for is_zero_filled in [false, true] {
            let disks =
                (0..REPLICA_COUNT).map(|_| create_disk()).collect::<io::Result<Vec<_>>>()?;
            let barrier = Barrier::new(REPLICA_COUNT);
            let latencies = run_parallel(REPLICA_COUNT, |index| {
                let disk = &disks[index as usize].1;
                run_log_writer(disk, entry_size, rate, batch_count, is_zero_filled, &barrier)
            })?;
            print_latencies(
                &format!("{entry_size} B at {rate}/s, zero-filled {is_zero_filled}"),
                latencies,
            );
        }
    }
    Ok(())
}

fn run_log_writer(
    disk: &Arc<dyn Disk>,
    entry_size: usize,
    rate: u32,
    batch_count: u32,
    is_zero_filled: bool,
    barrier: &Barrier,
) -> io::Result<Vec<Duration>> {
    Log::format(disk)?;
    let (mut writer, reader) = Log::open(disk.clone(), LogOptions::default())?;
    let preallocator = reader.get_preallocator();
    let run_step = || Ok(is_zero_filled && preallocator.run_step(0)?);
    // The first segment is always zero-filled, so the measurement starts after it.
    let mut entry = Entry { term: 1, payload: vec![1; 256 << 10].into(), ..Entry::default() };
    while entry.index < 16 {
        entry.index += 1;
        writer.append(&HardState::default(), std::slice::from_ref(&entry))?;
        writer.sync()?;
        while run_step()? {}
    }
    entry.payload.truncate(entry_size);
    barrier.wait();
    run_with_background(Duration::from_millis(4), run_step, || {
        let (start, mut latencies) = (Instant::now(), Vec::new());
        for batch_index in 0..batch_count {
            thread::sleep(
                (Duration::from_secs(1) * batch_index / rate).saturating_sub(start.elapsed()),
            );
            entry.index += 1;
            writer.append(&HardState::default(), std::slice::from_ref(&entry))?;
            time_call(&mut latencies, || writer.sync())?;
        }
        Ok(latencies)
    })
}

/// Times the commits of three quorums of four logs in zero-filled segments. Each quorum starts a
/// round when the previous one is durable on all four.
fn measure_rounds() -> io::Result<()> {
    const ROUND_COUNT: u64 = 1500;
    for (entry_size, max_copy_bytes) in [(400, u64::MAX), (60_000, u64::MAX), (60_000, 24 << 10)] {
        let (start, quorums) = (Barrier::new(12), [(); 3].map(|()| Barrier::new(4)));
        let cpu_time_ns = AtomicU64::new(0);
        let latencies = run_parallel(12, |index| {
            let (_directory, disk) = create_disk()?;
            Log::format(&disk)?;
            let options = LogOptions { initial_segment_bytes: 32 << 20, ..LogOptions::default() };
            let (mut writer, reader) = Log::open(disk, options)?;
            writer.set_max_copy_bytes(max_copy_bytes);
            while reader.get_preallocator().run_step(ROUND_COUNT * entry_size)? {}
            let payload = vec![1; entry_size as usize].into();
            let (mut entry, mut latencies) = (Entry { payload, ..Entry::default() }, Vec::new());
            start.wait();
            let start_ns = get_thread_time_ns();
            for _ in 0..ROUND_COUNT {
                thread::sleep(Duration::from_micros(300));
                quorums[index as usize / 4].wait();
                entry.index += 1;
                writer.append(&HardState::default(), std::slice::from_ref(&entry))?;
                time_call(&mut latencies, || writer.sync())?;
            }
            cpu_time_ns.fetch_add(get_thread_time_ns() - start_ns, Ordering::Relaxed);
            start.wait();
            Ok(latencies)
        })?;
        let cpu_time = Duration::from_nanos(cpu_time_ns.into_inner() / latencies.len() as u64);
        let is_copied = entry_size <= max_copy_bytes;
        print_latencies(
            &format!("{entry_size} B, copied {is_copied}, CPU {cpu_time:.1?}"),
            latencies,
        );
    }
    Ok(())
}

fn get_thread_time_ns() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn measure_log_reads() -> io::Result<()> {
    const ENTRY_COUNT: u64 = 600_000;
    let (_directory, disk) = create_disk()?;
    Log::format(&disk)?;
    let (mut writer, _) = Log::open(disk.clone(), LogOptions::default())?;
    let entry = Entry { term: 1, payload: vec![1; 1700].into(), ..Entry::default() };
    for index in 1..=ENTRY_COUNT {
        writer.append(&HardState::default(), &[Entry { index, ..entry.clone() }])?;
        if index % 1000 == 0 {
            writer.sync()?;
        }
    }
    let start = Instant::now();
    let (_, reader) = Log::open(disk, LogOptions::default())?;
    println!("open: {:.2?}", start.elapsed());
    let (mut rng, mut reads, mut terms) = (SmallRng::seed_from_u64(0), Vec::new(), Vec::new());
    for _ in 0..100_000 {
        let index = rng.random_range(1..=ENTRY_COUNT);
        time_call(&mut terms, || reader.get_term(index).map(drop))?;
        time_call(&mut reads, || reader.read_entries(index, index + 1, 0).map(drop))?;
    }
    print_latencies("random get_term", terms);
    print_latencies("random read", reads);
    let (start, mut index) = (Instant::now(), 1);
    while index <= ENTRY_COUNT {
        index += reader.read_entries(index, ENTRY_COUNT + 1, 1 << 20)?.len() as u64;
    }
    println!("sequential read of 1.02 GB: {:.2?}", start.elapsed());
    Ok(())
}

fn measure_record_file() -> io::Result<()> {
    let (_directory, disk) = create_disk()?;
    let records = RecordFile::open(disk, "records", 0, 1)?;
    let mut latencies = Vec::new();
    run_with_background(
        Duration::from_secs(1),
        || records.sync().map(|()| false),
        || {
            for _ in 0..3000 {
                thread::sleep(Duration::from_millis(1));
                (0..20)
                    .try_for_each(|_| time_call(&mut latencies, || records.append(&[1; 500])))?;
            }
            Ok(())
        },
    )?;
    print_latencies("append of 500 B", latencies);
    Ok(())
}

fn measure_index() -> io::Result<()> {
    const BLOCK_COUNT: u64 = 14_000;
    let (directory, disk) = create_disk()?;
    let index = Index::open(disk.clone(), "ids", IndexOptions::default())?;
    let (maintainer, mut rng) = (index.get_maintainer(), SmallRng::seed_from_u64(0));
    let (mut inserts, mut steps, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    for height in 1..=BLOCK_COUNT {
        let pairs: Vec<_> =
            (0..1000).map(|slot| (rng.random(), (height * 43) << 20 | slot)).collect();
        keys.push(pairs[0].0);
        time_call(&mut inserts, || {
            index.insert(height, &pairs);
            Ok(())
        })?;
        let start = Instant::now();
        if maintainer.run_step(|height| Ok(Some(height)))?
            || start.elapsed() > Duration::from_micros(100)
        {
            steps.push(start.elapsed());
        }
    }
    print_latencies("insert of 1,000 pairs", inserts);
    println!("maintenance: {:.2?}", steps.iter().sum::<Duration>());
    print_latencies("maintenance step", steps);
    let sizes = directory.path().read_dir()?.map(|entry| Ok(entry?.metadata()?.len()));
    let bytes_per_entry = sizes.sum::<io::Result<u64>>()? as f64 / (BLOCK_COUNT * 1000) as f64;
    println!("{} runs, {bytes_per_entry:.1} B per entry", disk.list()?.len() - 1);
    measure_lookups("cached filters", &index, &keys)?;
    index.request_flush(BLOCK_COUNT);
    while maintainer.run_step(|height| Ok(Some(height)))? {}
    let options = IndexOptions { filter_cache_bytes: 0, ..IndexOptions::default() };
    measure_lookups("no filter cache", &Index::open(disk, "ids", options)?, &keys)
}

fn measure_lookups(label: &str, index: &Index, present_keys: &[u64]) -> io::Result<()> {
    let mut hits = Vec::new();
    for &key in present_keys {
        time_call(&mut hits, || index.lookup(key).map(|values| assert!(!values.is_empty())))?;
    }
    print_latencies(&format!("{label}, positive lookup"), hits);
    let misses = run_parallel(READER_COUNT, |thread_index| {
        let (mut rng, mut latencies) = (SmallRng::seed_from_u64(thread_index + 1), Vec::new());
        for _ in 0..200_000 {
            time_call(&mut latencies, || index.lookup(rng.random()).map(drop))?;
        }
        Ok(latencies)
    })?;
    print_latencies(&format!("{label}, negative lookup on {READER_COUNT} threads"), misses);
    Ok(())
}
