//! Counts the id index's reads per lookup and bytes per insert as it grows.
//!
//! Usage: `measure_index_age DIRECTORY KEY_COUNT SCALE [MAX_SINGLE_LAYER_FACTOR]`. Memory is divided
//! by `SCALE`, so the counts stand for `KEY_COUNT * SCALE` keys. Every read is counted, as with an
//! empty page cache. Syncs are skipped, and the directory may be in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_storage::{Disk, File, FileSystemDisk, Index, IndexOptions};

const REPORT_COUNT: u64 = 10;
const BLOCK_SIZE: u64 = 100;

static READ_COUNT: AtomicU64 = AtomicU64::new(0);
static WRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Debug)]
struct Metered<T>(T);

impl Disk for Metered<FileSystemDisk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Metered(self.0.create(name)?)))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Metered(self.0.open(name)?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename(old_name, new_name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Metered<Arc<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        READ_COUNT.fetch_add(1, Ordering::Relaxed);
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        WRITTEN_BYTES.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.0.write_at(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }
}

/// The lookups of one kind since the last report.
#[derive(Default)]
struct Lookups {
    count: u64,
    read_count: u64,
    max_read_count: u64,
    duration: Duration,
}

impl Lookups {
    fn look_up(&mut self, index: &Index, key: u64, expected: &[u64]) -> io::Result<()> {
        let (start, start_count) = (Instant::now(), READ_COUNT.load(Ordering::Relaxed));
        assert_eq!(index.lookup(key)?, expected, "values of key {key}");
        let read_count = READ_COUNT.load(Ordering::Relaxed) - start_count;
        self.duration += start.elapsed();
        self.count += 1;
        self.read_count += read_count;
        self.max_read_count = self.max_read_count.max(read_count);
        Ok(())
    }

    fn take_summary(&mut self) -> String {
        let Self { count, read_count, max_read_count, duration } = std::mem::take(self);
        let (mean, duration) = (read_count as f64 / count as f64, duration / count as u32);
        format!("{mean:.3} reads (at most {max_read_count}) in {duration:.1?}")
    }
}

fn main() -> io::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let parse_number = |index: usize| arguments.get(index).and_then(|text| text.parse().ok());
    let (Some(key_count), Some(scale @ 1..)): (Option<u64>, _) = (parse_number(1), parse_number(2))
    else {
        return Err(io::Error::other(
            "expected DIRECTORY KEY_COUNT SCALE [MAX_SINGLE_LAYER_FACTOR]",
        ));
    };
    let mut options = IndexOptions::default();
    options.memtable_entries /= scale as usize;
    options.filter_cache_bytes /= scale;
    options.max_single_layer_factor = parse_number(3).unwrap_or(options.max_single_layer_factor);
    let directory = tempfile::tempdir_in(&arguments[0])?;
    let disk = Arc::new(Metered(FileSystemDisk::new(directory.path())?));
    let index = Index::open(disk.clone(), "ids", options)?;

    let (mut rng, mut samples) = (SmallRng::seed_from_u64(0), Vec::new());
    let (mut new_keys, mut old_keys) = (Lookups::default(), Lookups::default());
    let (interval, mut maintenance) = (key_count / BLOCK_SIZE / REPORT_COUNT, Duration::ZERO);
    for height in 1..=interval * REPORT_COUNT {
        let pairs: Vec<_> =
            (0..BLOCK_SIZE).map(|slot| (rng.random(), (height * scale) << 17 | slot)).collect();
        index.insert(height, &pairs);
        if index.has_urgent_work() {
            let start = Instant::now();
            while index.get_maintainer().run_step(|height| Ok(Some(height)))? {}
            maintenance += start.elapsed();
        }
        samples.push(pairs[0]);
        let (old_key, value) = samples[rng.random_range(0..samples.len())];
        new_keys.look_up(&index, rng.random(), &[])?;
        old_keys.look_up(&index, old_key, &[value])?;
        if height % interval == 0 {
            let (total, added) = (height * BLOCK_SIZE, interval * BLOCK_SIZE);
            let sizes = directory.path().read_dir()?.map(|entry| Ok(entry?.metadata()?.len()));
            println!(
                "{} million keys: new key {}; old key {}; per insert {} B written in {:.0?}; \
                 {:.1} B per key in {} files",
                total * scale / 1_000_000,
                new_keys.take_summary(),
                old_keys.take_summary(),
                WRITTEN_BYTES.swap(0, Ordering::Relaxed) / added,
                std::mem::take(&mut maintenance).div_f64(added as f64),
                sizes.sum::<io::Result<u64>>()? as f64 / total as f64,
                disk.list()?.len(),
            );
        }
    }
    let start = Instant::now();
    Index::open(disk, "ids", options)?;
    println!("open: {:.1?}", start.elapsed());
    Ok(())
}
