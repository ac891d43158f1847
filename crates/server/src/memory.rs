//! The memory that is left to the process: the least of the machine's and of each of its cgroups'.

use std::path::{Path, PathBuf};
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use zledger_replica::{Ports, Service};
use zledger_types::service::MemoryStatus;

const INTERVAL: Duration = Duration::from_millis(200);
/// With less memory, transparent huge pages are disabled: under load, the allocator's partly used
/// ones add about 75 MiB. See `journal/bank-limits.md`.
const MIN_BYTES_FOR_HUGE_PAGES: u64 = 2 << 30;
/// With this much available memory, the allocator keeps freed pages for minutes instead of seconds.
/// On a virtual machine, faulting a huge page in again can stall a thread for 8 ms. See
/// `journal/drain-cost.md`.
const MIN_BYTES_FOR_RETENTION: u64 = 4 << 30;
const RETENTION_FACTOR: std::ffi::c_long = 150;

/// The names that differ between the two versions of cgroups.
struct Hierarchy {
    /// The second field of its line in `/proc/self/cgroup`.
    controller: &'static str,
    mount_point: &'static str,
    limit_files: &'static [&'static str],
    usage_file: &'static str,
    /// The fields of `memory.stat` that add up to the reclaimable page cache.
    cache_fields: [&'static str; 2],
}

const HIERARCHIES: [Hierarchy; 2] = [
    Hierarchy {
        controller: "",
        mount_point: "sys/fs/cgroup",
        limit_files: &["memory.max", "memory.high"],
        usage_file: "memory.current",
        cache_fields: ["active_file", "inactive_file"],
    },
    Hierarchy {
        controller: "memory",
        mount_point: "sys/fs/cgroup/memory",
        limit_files: &["memory.limit_in_bytes"],
        usage_file: "memory.usage_in_bytes",
        cache_fields: ["total_active_file", "total_inactive_file"],
    },
];

/// Reports the memory to `service` from a thread of its own, for as long as the process runs.
pub(crate) fn start_monitor(service: Service<impl Ports + Send + 'static>) -> std::io::Result<()> {
    if measure_memory(Path::new("/"))
        .is_some_and(|memory| memory.total_bytes < MIN_BYTES_FOR_HUGE_PAGES)
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
    let monitor = move || {
        let purge_delay_ms = mimalloc::option_get(mi_option_purge_delay);
        loop {
            if let Some(memory) = measure_memory(Path::new("/")) {
                // A shorter delay also applies to the pages that are already waiting.
                let is_ample = memory.available_bytes >= MIN_BYTES_FOR_RETENTION;
                let factor = if is_ample { RETENTION_FACTOR } else { 1 };
                mimalloc::option_set(mi_option_purge_delay, purge_delay_ms.saturating_mul(factor));
                service.record_memory(memory);
            }
            std::thread::sleep(INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(monitor).map(drop)
}

fn measure_memory(root: &Path) -> Option<MemoryStatus> {
    let text = read_file(root.join("proc/meminfo"))?;
    let machine = MemoryStatus {
        total_bytes: find_field(&text, "MemTotal:")? << 10,
        available_bytes: find_field(&text, "MemAvailable:")? << 10,
    };
    let memberships = read_file(root.join("proc/self/cgroup")).unwrap_or_default();
    let mut statuses = vec![machine];
    for line in memberships.lines() {
        let Some((controllers, path)) =
            line.split_once(':').and_then(|fields| fields.1.split_once(":/"))
        else {
            continue;
        };
        let is_listed = |hierarchy: &&Hierarchy| {
            controllers.split(',').any(|name| name == hierarchy.controller)
        };
        for hierarchy in HIERARCHIES.iter().filter(is_listed) {
            // In a container, the mount point may itself be the process's cgroup.
            let directories =
                Path::new(path).ancestors().map(|path| root.join(hierarchy.mount_point).join(path));
            statuses
                .extend(directories.filter_map(|path| hierarchy.measure_cgroup(&path, machine)));
        }
    }
    statuses.into_iter().min_by_key(|status| status.available_bytes)
}

impl Hierarchy {
    /// Returns `None` unless the cgroup has a limit below the size of the `machine`.
    fn measure_cgroup(&self, directory: &Path, machine: MemoryStatus) -> Option<MemoryStatus> {
        let read_number = |name| read_file(directory.join(name))?.trim().parse::<u64>().ok();
        let total_bytes = self.limit_files.iter().copied().filter_map(read_number).min();
        let total_bytes = total_bytes.filter(|&limit| limit < machine.total_bytes)?;
        let statistics = read_file(directory.join("memory.stat"))?;
        let cache_bytes = self
            .cache_fields
            .iter()
            .flat_map(|cache_field| find_field(&statistics, cache_field))
            .sum();
        let used_bytes = read_number(self.usage_file)?.saturating_sub(cache_bytes);
        Some(MemoryStatus { total_bytes, available_bytes: total_bytes.saturating_sub(used_bytes) })
    }
}

fn read_file(path: PathBuf) -> Option<String> {
    std::fs::read_to_string(path).ok()
}

/// Returns the number after `name` in lines of the form `name number`.
fn find_field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the total and available bytes on a machine of 8,192 bytes, of which half are free.
    fn measure_files(files: &[(&str, &str)]) -> (u64, u64) {
        let root = tempfile::tempdir().unwrap();
        let machine = ("proc/meminfo", "MemTotal: 8 kB\nMemFree: 1 kB\nMemAvailable: 4 kB\n");
        for (name, text) in files.iter().chain([&machine]) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let memory = measure_memory(root.path()).unwrap();
        (memory.total_bytes, memory.available_bytes)
    }

    #[test]
    fn limit_of_a_parent_cgroup_applies_and_page_cache_is_available() {
        let files = [
            ("proc/self/cgroup", "0::/slice/service\n"),
            ("sys/fs/cgroup/slice/service/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/memory.max", "1000\n"),
            ("sys/fs/cgroup/slice/memory.current", "990\n"),
            ("sys/fs/cgroup/slice/memory.stat", "anon 690\ninactive_file 200\nactive_file 100\n"),
        ];
        assert_eq!(measure_files(&files), (1000, 310));
        assert_eq!(measure_files(&files[..2]), (8192, 4096));
    }

    #[test]
    fn limit_of_a_container_with_cgroups_version_1_applies() {
        let files = [
            ("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/abc\n0::/\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n"),
            ("sys/fs/cgroup/memory/memory.usage_in_bytes", "1500\n"),
            ("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_active_file 100\n"),
        ];
        assert_eq!(measure_files(&files), (2000, 600));
    }
}
