//! Resource usage: reads each replica's `/metrics` at both ends of a phase, and subtracts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use zledger_client::{Client, Method};
use zledger_http::HostCpuTime;

use crate::context::Context;
use crate::history::{Clock, Timestamp, to_seconds};
use crate::report::RoleUsage;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel counts CPU time in ticks of 10 ms, so a shorter interval gives no usable figure.
pub const MIN_INTERVAL_SECONDS: f64 = 0.5;

/// The indexes of a region and of its replica.
type ReplicaKey = (usize, usize);

/// One replica's metrics at one time.
#[derive(Clone, Debug)]
struct Scrape {
    time: Timestamp,
    /// By name, without the prefix `zledger_`. Of several series with one name, the last.
    values: BTreeMap<String, f64>,
    refusal_count: f64,
}

impl Scrape {
    fn parse_text(time: Timestamp, text: &str) -> Self {
        let parse_line = |line: &str| {
            let (name, rest) = line.strip_prefix("zledger_")?.split_once('{')?;
            Some((name.to_owned(), rest.rsplit_once(' ')?.1.parse().ok()?))
        };
        // A feed's 503 asks for a retry while the replica indexes, and its delay has its own limit.
        // The clients count refused account reads, because only they know which had `min_checkpoint`.
        let refusals = text.lines().filter(|line| {
            line.starts_with("zledger_http_requests_total{")
                && (line.contains("status=\"429\"") || line.contains("status=\"503\""))
                && !line.contains("route=\"/v1/events\"")
                && !line.contains("route=\"/v1/accounts/{id}\"")
        });
        let refusal_count = refusals.filter_map(parse_line).map(|(_, count)| count).sum();
        Self { time, values: text.lines().filter_map(parse_line).collect(), refusal_count }
    }

    fn get_value(&self, name: &str) -> Option<f64> {
        self.values.get(name).copied()
    }

    fn get_host_time(&self) -> Option<HostCpuTime> {
        Some(HostCpuTime {
            total_seconds: self.get_value("host_cpu_seconds_total")?,
            steal_seconds: self.get_value("host_cpu_steal_seconds_total")?,
        })
    }
}

/// The counters of all replicas at one time. Clones share the replies, which arrive one by one.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    scrapes: Arc<Mutex<BTreeMap<ReplicaKey, Scrape>>>,
    /// The load generator's host.
    own_host: Option<HostCpuTime>,
}

impl Reading {
    /// Returns the highest peak of resident memory that a replica reported.
    pub fn get_peak_rss_bytes(&self) -> Option<u64> {
        let scrapes = self.scrapes.lock();
        let peaks =
            scrapes.values().filter_map(|scrape| scrape.get_value("process_peak_resident_bytes"));
        peaks.map(|bytes| bytes as u64).max()
    }
}

pub struct UsageReader {
    clock: Clock,
    /// Each with its region's name.
    replicas: Arc<Vec<(ReplicaKey, String, Client)>>,
}

impl UsageReader {
    pub fn new(context: &Context) -> Result<Self> {
        let mut replicas = Vec::new();
        for (region, name) in context.scenario.regions.iter().enumerate() {
            for (replica, client) in context.create_replica_clients(region)?.iter().enumerate() {
                replicas.push((
                    (region, replica),
                    name.clone(),
                    client.with_timeout(SCRAPE_TIMEOUT),
                ));
            }
        }
        Ok(Self { clock: context.clock, replicas: Arc::new(replicas) })
    }

    /// Returns at once, so that a paused replica delays no step. The task ends with the last reply.
    pub fn start_reading(&self) -> (Reading, JoinHandle<()>) {
        let reading = Reading { own_host: HostCpuTime::read_counters(), ..Reading::default() };
        let (clock, replicas, scrapes) =
            (self.clock, self.replicas.clone(), reading.scrapes.clone());
        let task = tokio::spawn(async move {
            let scrapes = &scrapes;
            let requests = replicas.iter().map(|(key, region, client)| async move {
                if let Ok(body) = client.send_raw_request(region, Method::GET, "/metrics", "").await
                {
                    let text = String::from_utf8_lossy(&body);
                    scrapes.lock().insert(*key, Scrape::parse_text(clock.read_time(), &text));
                }
            });
            join_all(requests).await;
        });
        (reading, task)
    }
}

/// The readings at the start and at the end of a phase.
#[derive(Clone, Debug, Default)]
pub struct UsageInterval {
    pub first: Reading,
    pub last: Reading,
}

impl UsageInterval {
    /// Returns the highest percentage of CPU time that was withheld from any host that reports it.
    pub fn measure_steal_percent(&self) -> Option<f64> {
        let replicas = self.list_pairs(None).into_iter();
        let replicas =
            replicas.map(|(first, last)| first.get_host_time().zip(last.get_host_time()));
        let hosts = replicas.chain([self.first.own_host.zip(self.last.own_host)]).flatten();
        let percentages = hosts.filter_map(|(first, last)| {
            let total_seconds = last.total_seconds - first.total_seconds;
            (total_seconds > 0.0)
                .then(|| 100.0 * (last.steal_seconds - first.steal_seconds) / total_seconds)
        });
        percentages.reduce(f64::max)
    }

    /// Returns the replies with status 429 or 503 of the replicas of `region`.
    pub fn count_refusals(&self, region: usize) -> Option<u64> {
        let pairs = self.list_pairs(Some(region)).into_iter();
        let counts = pairs.map(|(first, last)| (last.refusal_count - first.refusal_count) as u64);
        counts.reduce(u64::saturating_add)
    }

    /// Returns the mean usage of the replicas of `region` that had the role for the whole phase.
    pub fn measure_role(
        &self,
        region: usize,
        is_leader: bool,
        transfer_count: u64,
    ) -> Option<RoleUsage> {
        let mut pairs = self.list_pairs(Some(region));
        let role = Some(f64::from(is_leader));
        pairs.retain(|(first, last)| {
            first.get_value("leader") == role
                && last.get_value("leader") == role
                && (!is_leader || first.get_value("term") == last.get_value("term"))
        });
        if pairs.is_empty() {
            return None;
        }
        let replica_count = pairs.len();
        let get_mean = |name: &str| {
            let increases = pairs
                .iter()
                .map(|(first, last)| Some(last.get_value(name)? - first.get_value(name)?));
            Some(increases.sum::<Option<f64>>()? / replica_count as f64)
        };
        let divide = |value: Option<f64>| {
            value.filter(|_| transfer_count > 0).map(|value| value / transfer_count as f64)
        };
        let system_seconds = get_mean("process_cpu_system_seconds_total")?;
        let cpu_seconds = get_mean("process_cpu_user_seconds_total")? + system_seconds;
        let durations = pairs.iter().map(|(first, last)| to_seconds(last.time - first.time));
        Some(RoleUsage {
            replica_count,
            cpu_seconds,
            system_cpu_seconds: system_seconds,
            cpu_cores: cpu_seconds * replica_count as f64 / durations.sum::<f64>(),
            cpu_us_per_transfer: divide(Some(cpu_seconds * 1e6)),
            disk_read_bytes_per_transfer: divide(get_mean("process_disk_read_bytes_total")),
            index_reads_per_transfer: divide(get_mean("index_reads_total")),
            disk_written_bytes_per_transfer: divide(get_mean("process_disk_written_bytes_total")),
            read_calls_per_transfer: divide(get_mean("process_read_calls_total")),
            write_calls_per_transfer: divide(get_mean("process_write_calls_total")),
        })
    }

    /// Returns both scrapes of each replica, of `region` or of all, that was one process throughout.
    fn list_pairs(&self, region: Option<usize>) -> Vec<(Scrape, Scrape)> {
        let first_scrapes = self.first.scrapes.lock().clone();
        let pairs = first_scrapes.into_iter().filter_map(|(key, first)| {
            let last = self.last.scrapes.lock().get(&key)?.clone();
            let get_start = |scrape: &Scrape| scrape.get_value("process_start_since_boot_seconds");
            let is_usable = region.is_none_or(|region| region == key.0)
                && get_start(&first)? == get_start(&last)?
                && to_seconds(last.time.checked_sub(first.time)?) >= MIN_INTERVAL_SECONDS;
            is_usable.then_some((first, last))
        });
        pairs.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row has `leader`, the start of the process, and a value for all of its counters.
    fn build_reading(seconds: u64, rows: &[[u64; 3]]) -> Reading {
        let reading = Reading::default();
        for (replica, &[leader, start, counter]) in rows.iter().enumerate() {
            let values = [
                ("leader", leader),
                ("process_start_since_boot_seconds", start),
                ("process_cpu_user_seconds_total", 2 * counter),
                ("process_cpu_system_seconds_total", counter),
                ("process_write_calls_total", 1000 * counter),
                ("host_cpu_seconds_total", 10 * seconds),
                ("host_cpu_steal_seconds_total", counter),
            ];
            let lines = values.map(|(name, value)| format!("zledger_{name}{{a=\"b\"}} {value}\n"));
            let requests = [("a", 200), ("a", 429), ("{id}", 503), ("events", 503), ("accounts/{id}", 503)].map(|(route, status)| {
                format!("zledger_http_requests_total{{route=\"/v1/{route}\",status=\"{status}\"}} {counter}\n")
            });
            let scrape =
                Scrape::parse_text(seconds * 1_000_000, &(lines.concat() + &requests.concat()));
            reading.scrapes.lock().insert((0, replica), scrape);
        }
        reading
    }

    #[test]
    fn usage_omits_replicas_that_restarted_or_changed_role_and_counters_that_are_absent() {
        let interval = UsageInterval {
            first: build_reading(10, &[[1, 5, 1], [0, 5, 1], [0, 5, 1], [0, 5, 1], [1, 5, 1]]),
            last: build_reading(20, &[[1, 5, 7], [0, 5, 2], [0, 5, 4], [0, 9, 50], [0, 5, 5]]),
        };
        let leader = interval.measure_role(0, true, 1000).unwrap();
        assert_eq!((leader.replica_count, leader.cpu_seconds, leader.cpu_cores), (1, 18.0, 1.8));
        assert_eq!(leader.cpu_us_per_transfer, Some(18_000.0));
        assert_eq!(leader.write_calls_per_transfer, Some(6.0));
        assert_eq!(leader.read_calls_per_transfer, None);
        let followers = interval.measure_role(0, false, 0).unwrap();
        assert_eq!((followers.replica_count, followers.cpu_seconds), (2, 6.0));
        assert_eq!(followers.cpu_us_per_transfer, None);
        assert!(interval.measure_role(1, true, 1000).is_none());
        assert_eq!((interval.count_refusals(0), interval.count_refusals(1)), (Some(28), None));
        assert_eq!(interval.measure_steal_percent(), Some(6.0));
    }
}
