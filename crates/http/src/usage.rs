//! The resource counters that Linux keeps in `/proc`. On other systems they are absent.

use std::fs::read_to_string;

/// `USER_HZ`, the unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The counters of this process and its host. Each is `None` if the kernel does not report it.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Usage {
    pub user_seconds: Option<f64>,
    pub system_seconds: Option<f64>,
    /// From the boot of the host to the start of the process.
    pub start_seconds: Option<f64>,
    pub peak_resident_bytes: Option<f64>,
    pub disk_read_bytes: Option<f64>,
    pub disk_written_bytes: Option<f64>,
    pub read_call_count: Option<f64>,
    pub write_call_count: Option<f64>,
    pub host: Option<HostCpuTime>,
}

impl Usage {
    pub fn read_counters() -> Self {
        let [stat, status, io] = ["stat", "status", "io"]
            .map(|name| read_to_string(format!("/proc/self/{name}")).unwrap_or_default());
        Self { host: HostCpuTime::read_counters(), ..Self::parse_files(&stat, &status, &io) }
    }

    fn parse_files(stat: &str, status: &str, io: &str) -> Self {
        // proc_pid_stat(5) numbers the fields from 1. Field 2 is a name that may contain spaces.
        let get_seconds = |number: usize| {
            let field = stat.rsplit_once(')')?.1.split_whitespace().nth(number - 3)?;
            Some(field.parse::<f64>().ok()? / TICKS_PER_SECOND)
        };
        let find_value = |text: &str, name: &str| -> Option<f64> {
            let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
            rest.split_whitespace().next()?.parse().ok()
        };
        Self {
            user_seconds: get_seconds(14),
            system_seconds: get_seconds(15),
            start_seconds: get_seconds(22),
            peak_resident_bytes: find_value(status, "VmHWM:").map(|kib| kib * 1024.0),
            disk_read_bytes: find_value(io, "read_bytes:"),
            disk_written_bytes: find_value(io, "write_bytes:"),
            read_call_count: find_value(io, "syscr:"),
            write_call_count: find_value(io, "syscw:"),
            host: None,
        }
    }
}

/// The time of all of a host's CPUs since its boot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HostCpuTime {
    /// The sum over all states, including idle and steal.
    pub total_seconds: f64,
    /// The time in which the hypervisor ran something else instead of a runnable CPU.
    pub steal_seconds: f64,
}

impl HostCpuTime {
    /// Reads `/proc/stat`. Returns `None` if the system has no such file.
    pub fn read_counters() -> Option<Self> {
        Self::parse_file(&read_to_string("/proc/stat").ok()?)
    }

    fn parse_file(text: &str) -> Option<Self> {
        // Steal is the eighth state. The guest times after it are already part of the first two.
        let fields = text.strip_prefix("cpu ")?.split_whitespace().take(8);
        let ticks: Vec<f64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        Some(Self {
            total_seconds: ticks.iter().sum::<f64>() / TICKS_PER_SECOND,
            steal_seconds: ticks.get(7)? / TICKS_PER_SECOND,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_come_from_their_own_fields_and_are_absent_without_the_files() {
        let stat = "7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 250 125 3 4 20 0 9 0 5000 1 2";
        let io =
            "rchar: 1\nsyscr: 3\nsyscw: 4\nread_bytes: 5\ncancelled_write_bytes: 7\nwrite_bytes: 6";
        let expected = Usage {
            user_seconds: Some(2.5),
            system_seconds: Some(1.25),
            start_seconds: Some(50.0),
            peak_resident_bytes: Some(2048.0),
            disk_read_bytes: Some(5.0),
            disk_written_bytes: Some(6.0),
            read_call_count: Some(3.0),
            write_call_count: Some(4.0),
            host: None,
        };
        assert_eq!(Usage::parse_files(stat, "VmPeak:\t 9 kB\nVmHWM:\t 2 kB\n", io), expected);
        assert_eq!(Usage::parse_files("", "", ""), Usage::default());
        assert_eq!(
            HostCpuTime::parse_file("cpu  100 0 100 700 0 0 50 50 30 0\ncpu0 1"),
            Some(HostCpuTime { total_seconds: 10.0, steal_seconds: 0.5 })
        );
    }
}
