//! Prometheus metrics. Each role gets those of the status that it may read.
//!
//! Every series has the labels `region` and `replica`, so that the alert rules depend on no label
//! of the scrape configuration. Apart from those of requests and of resource usage, each is a
//! field of the status.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use axum::http::StatusCode;
use prometheus::{
    CounterVec, GaugeVec, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts,
    Registry, TextEncoder, core::Collector, exponential_buckets,
};
use zledger_api::{LimitStatus, LimitUsage, Link, LinkMode, ReplicaRole, Status, TimeSource};

use crate::usage::Usage;

pub(crate) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A metric's name, its help text, and the function that reads its value, if it has one. A name
/// that ends in `_total` is a counter, and any other a gauge.
type Definition<Source> = (&'static str, &'static str, fn(&Source) -> Option<f64>);

#[rustfmt::skip]
const REPLICA_METRICS: &[Definition<Status>] = &[
    ("ready", "1 if the replica is caught up, knows a leader and can sync its log", |status| Some(status.ready.into())),
    ("leader", "1 if the replica leads", |status| Some((status.role == ReplicaRole::Leader).into())),
    ("listing_enforced", "1 if only listed credentials and replicas work", |status| Some(status.is_listing_enforced.into())),
    ("quorum_size", "Replicas that the region needs to commit", |status| Some(status.quorum_size.into())),
    ("epoch", "Recoveries of the region", |status| Some(status.epoch as f64)),
    ("term", "Regional consensus term", |status| Some(status.term as f64)),
    ("height", "Last applied block", |status| Some(status.height as f64)),
    ("head_age_seconds", "Age of the last applied seal", |status| status.head_age_ms.map(convert_ms)),
    ("checkpoint", "Latest checkpoint", |status| Some(status.checkpoint as f64)),
    ("checkpoint_age_seconds", "Age of the latest checkpoint", |status| status.checkpoint_age_ms.map(convert_ms)),
    ("readable_checkpoint", "Checkpoint of remote reads", |status| Some(status.readable_checkpoint as f64)),
    ("pacer_rate_per_second", "Incoming holds and outcomes that the leader's pacer allows", |status| Some(status.pacer_rate? as f64)),
    ("protocol_version", "Active protocol version", |status| Some(status.protocol_version.into())),
    ("max_protocol_version", "Highest supported protocol version", |status| Some(status.max_protocol_version.into())),
    ("alarms", "Active alarms", |status| Some(status.alarms.len() as f64)),
    ("clock_time_seconds", "The region's time", |status| Some(status.clock.as_ref()?.time.as_millisecond() as f64 / 1000.0)),
    ("clock_skew_seconds", "Own clock minus the voters' median", |status| Some(status.clock.as_ref()?.skew_ms? as f64 / 1000.0)),
    ("clock_region_skew_seconds", "The voters' median minus the other regions' time", |status| Some(status.clock.as_ref()?.region_skew_ms? as f64 / 1000.0)),
    ("clock_paused", "1 if no majority of the voters' clocks agrees", |status| Some((status.clock.as_ref()?.source == TimeSource::None).into())),
    ("clock_unconfirmed", "1 if the voters' clocks agree on a time that is not confirmed", |status| Some(status.clock.as_ref()?.is_unconfirmed.into())),
    ("clock_ledger_lead_seconds", "Ledger time minus the region's time, or 0", |status| Some(convert_ms(status.clock.as_ref()?.ledger_lead_ms))),
    ("clock_checkpoint_lead_seconds", "Checkpoint time minus the region's time, or 0", |status| Some(convert_ms(status.clock.as_ref()?.checkpoint_lead_ms))),
    ("log_sync_time_seconds", "Median of the last five syncs, or the age of a stalled one", |status| Some(status.log_syncs?.time_us as f64 / 1e6)),
    ("log_syncs_total", "Completed syncs of the log", |status| Some(status.log_syncs?.count as f64)),
    ("log_sync_seconds_total", "Their duration, with that of their writes", |status| Some(status.log_syncs?.total_us as f64 / 1e6)),
    ("writes_total", "Writes of the replica's own clients", |status| Some(status.writes?.total.count as f64)),
    ("writes_failed_total", "Writes that ended as unavailable or unknown although the replica was ready", |status| Some(status.writes?.total.failed_count as f64)),
    ("writes_unready_total", "Writes that did so while it was not ready", |status| Some(status.writes?.total.unready_count as f64)),
    ("writes_slow_total", "Other writes of up to 64 items that took over 250 ms", |status| Some(status.writes?.total.slow_count as f64)),
    ("disk_available_bytes", "Free disk space", |status| Some(status.storage.available_bytes as f64)),
    ("disk_headroom_bytes", "Free disk space above the limit", |status| Some(status.storage.get_headroom_bytes() as f64)),
    ("disk_low", "1 if free disk space is below the limit", |status| Some(status.storage.is_low_on_space.into())),
    ("memory_available_bytes", "Free or reclaimable memory of the machine or cgroup", |status| Some(status.memory?.available_bytes as f64)),
    ("memory_low", "1 if less than a fifth and less than 1 GiB is available", |status| Some(status.memory?.is_low.into())),
    ("scrub_passes_total", "Complete passes of the scrub", |status| Some(status.storage.scrub_pass_count as f64)),
    ("storage_damages_total", "Detections of damaged files", |status| Some(status.storage.damage_count as f64)),
    ("storage_damage_age_seconds", "Time since the latest damage, or since a later start", |status| status.storage.damage_age_ms.map(convert_ms)),
    ("key_on_data_volume", "1 if the signing key is on the data directory's volume", |status| Some(status.storage.is_key_on_data_volume?.into())),
    ("needs_key_volume", "1 if the signing key is on that volume, in a cluster of several machines", |status| Some(status.storage.needs_key_volume.into())),
    ("commit_record_failing", "1 if the commit index beside the signing key cannot be written", |status| Some(status.storage.commit_record_error.is_some().into())),
    ("wrong_release_plan", "1 if an executed release plan differs from the outbox", |status| Some(status.storage.wrong_release_plan.is_some().into())),
    ("quarantined", "1 if the replica is quarantined", |status| Some(status.storage.quarantine.is_some().into())),
    ("shortfalls", "Transfers with a shortfall from a readmission", |status| Some(status.shortfall_count as f64)),
    ("state_root_height", "Height of the latest certified state root, or 0", |status| Some(status.storage.state_root_height.unwrap_or(0) as f64)),
    ("first_local_height", "First block that is not only in the archive", |status| Some(status.storage.first_local_height as f64)),
    ("archived_height", "Last block that every archive destination is known to have", |status| Some(status.storage.archived_height as f64)),
    ("archive_problems", "Archive destinations that are down, and missing or altered objects", |status| Some(status.storage.archive_problems.len() as f64)),
    ("index_reads_total", "Pages that lookups read from the id index's files", |status| Some(status.storage.index_read_count as f64)),
];

#[rustfmt::skip]
const LINK_METRICS: &[Definition<Link>] = &[
    ("link_rtt_seconds", "Median round trip of the direct link", |link| link.rtt_ms.map(|ms| convert_ms(ms.into()))),
    ("link_detour_rtt_seconds", "Median round trip of the detour in use", |link| link.detour_rtt_ms.map(|ms| convert_ms(ms.into()))),
    ("link_relayed_bytes_total", "Bytes of third regions' detours forwarded to the peer", |link| Some(link.relayed_bytes as f64)),
    ("link_receiving", "1 if the leader receives datagrams from the peer", |link| link.is_receiving.map(f64::from)),
    ("link_buffered_transfers", "Outgoing transfers not yet final", |link| Some(link.buffered_count as f64)),
    ("link_buffered_parcels", "Closed channel batches that store those transfers", |link| Some(link.buffered_parcel_count? as f64)),
    ("link_max_buffered_transfers", "Backlog at which new transfers are refused", |link| Some(link.max_buffered_count as f64)),
    ("link_oldest_held_age_seconds", "Age of the oldest hold, or 0", |link| Some(link.oldest_held_age_ms.map_or(0.0, convert_ms))),
    ("link_sent_transfers_total", "Outgoing transfers held", |link| Some(link.sent_count as f64)),
    ("link_resolved_transfers_total", "Outgoing transfers whose outcome has arrived", |link| Some(link.resolved_count as f64)),
    ("link_cancelled_transfers", "Cancelled or expired transfers whose outcome has not arrived", |link| Some(link.cancelled_count as f64)),
    ("link_refunded_transfers_total", "Outgoing transfers refunded", |link| Some(link.refunded_count as f64)),
    ("link_received_transfers_total", "Incoming transfers decided", |link| Some(link.received_count as f64)),
    ("link_autonomous_entries_total", "Entries into autonomous mode", |link| Some(link.autonomous_entries as f64)),
    ("link_drain_limit_transfers_per_second", "The operator's limit on incoming transfers", |link| Some(link.drain_limit?.transfers_per_second.into())),
];

#[rustfmt::skip]
const USAGE_METRICS: &[Definition<Usage>] = &[
    ("process_cpu_user_seconds_total", "CPU time in user mode", |usage| usage.user_seconds),
    ("process_cpu_system_seconds_total", "CPU time in kernel mode", |usage| usage.system_seconds),
    ("process_start_since_boot_seconds", "Start of the process after the host's boot", |usage| usage.start_seconds),
    ("process_peak_resident_bytes", "Highest resident set size", |usage| usage.peak_resident_bytes),
    ("process_disk_read_bytes_total", "Bytes read from a device, not from the page cache", |usage| usage.disk_read_bytes),
    ("process_disk_written_bytes_total", "Bytes written directly, or made dirty in the page cache", |usage| usage.disk_written_bytes),
    ("process_read_calls_total", "Calls of read, readv, pread and preadv", |usage| usage.read_call_count),
    ("process_write_calls_total", "Calls of write, writev, pwrite and pwritev", |usage| usage.write_call_count),
    ("host_cpu_seconds_total", "Time of all of the host's CPUs, in any state", |usage| Some(usage.host?.total_seconds)),
    ("host_cpu_steal_seconds_total", "The part of it that the hypervisor withheld", |usage| Some(usage.host?.steal_seconds)),
];

fn convert_ms(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}

/// The metrics of one replica.
pub struct Metrics {
    labels: HashMap<String, String>,
    requests: IntCounterVec,
    request_durations: HistogramVec,
    transfer_durations: Histogram,
    pub(crate) delayed_requests: IntCounter,
}

impl Metrics {
    /// Starts without any recorded request.
    pub fn new(region: &str, replica: u8) -> Self {
        Self::try_new(region, replica).expect("the definitions are valid")
    }

    fn try_new(region: &str, replica: u8) -> prometheus::Result<Self> {
        let labels = [("region".into(), region.into()), ("replica".into(), replica.to_string())];
        let labels = HashMap::from(labels);
        let describe = |name, help| Opts::new(name, help).const_labels(labels.clone());
        let requests = describe("http_requests_total", "Answered requests");
        let delayed_requests = describe(
            "http_delayed_requests_total",
            "Requests that waited for their bank's CPU budget",
        );
        let request_durations = HistogramOpts {
            common_opts: describe("http_request_duration_seconds", "Time to answer a request"),
            buckets: exponential_buckets(0.000_25, 2.0, 16)?,
        };
        // Steps of 19 percent from 0.25 ms to 8 s resolve a rise of the p99 by half.
        let transfer_durations = HistogramOpts {
            common_opts: describe("transfer_duration_seconds", "Time to commit a single transfer"),
            buckets: (0..=60)
                .map(|i| (250.0 * (f64::from(i) / 4.0).exp2()).round() / 1e6)
                .collect(),
        };
        Ok(Self {
            requests: IntCounterVec::new(requests, &["route", "status"])?,
            request_durations: HistogramVec::new(request_durations, &["route"])?,
            transfer_durations: Histogram::with_opts(transfer_durations)?,
            delayed_requests: IntCounter::with_opts(delayed_requests)?,
            labels,
        })
    }

    pub(crate) fn record_request(&self, route: &str, status: StatusCode, latency: Duration) {
        self.requests.with_label_values(&[route, status.as_str()]).inc();
        self.request_durations.with_label_values(&[route]).observe(latency.as_secs_f64());
        // A refused request never reaches the log, and would make the latency look better.
        if route == "/v1/transfers" && !status.is_client_error() {
            self.transfer_durations.observe(latency.as_secs_f64());
        }
    }

    /// Encodes the request metrics and the values of `status` in the Prometheus text format.
    pub fn encode_text(&self, status: &Status) -> String {
        self.encode_text_with_usage(status, &Usage::default())
    }

    pub(crate) fn encode_text_with_usage(&self, status: &Status, usage: &Usage) -> String {
        self.try_encode_text(status, usage).expect("the definitions are valid")
    }

    fn try_encode_text(&self, status: &Status, usage: &Usage) -> prometheus::Result<String> {
        let registry = Registry::new_custom(Some("zledger".into()), None)?;
        registry.register(Box::new(self.requests.clone()))?;
        registry.register(Box::new(self.request_durations.clone()))?;
        registry.register(Box::new(self.transfer_durations.clone()))?;
        registry.register(Box::new(self.delayed_requests.clone()))?;
        let families = [
            self.collect_scalars(REPLICA_METRICS, status)?,
            self.collect_scalars(USAGE_METRICS, usage)?,
            self.collect_status(status)?,
            self.collect_links(status)?,
            self.collect_limits(status)?,
        ];
        for family in families.into_iter().flatten() {
            registry.register(family)?;
        }
        TextEncoder::new().encode_to_string(&registry.gather())
    }

    fn collect_scalars<Source>(
        &self,
        definitions: &[Definition<Source>],
        source: &Source,
    ) -> prometheus::Result<Vec<Box<dyn Collector>>> {
        let scalars = definitions.iter().map(|&(name, help, get_value)| {
            self.build_family(name, help, [], get_value(source).map(|value| ([], value)))
        });
        scalars.collect()
    }

    fn collect_status(&self, status: &Status) -> prometheus::Result<Vec<Box<dyn Collector>>> {
        let alarms =
            status.alarms.iter().map(|alarm| ([alarm.kind.as_str(), alarm.region.as_str()], 1.0));
        let help = "1 for each alarm, with the region that it is about";
        let alarms = self.build_family("alarm", help, ["kind", "subject"], alarms);
        let expiries = status.certificate_expiries.iter();
        let expiries = expiries.map(|(name, time)| ([name.as_str()], time.as_second() as f64));
        let (name, help) =
            ("certificate_expiry_timestamp_seconds", "End of a certificate's validity");
        Ok(vec![alarms?, self.build_family(name, help, ["certificate"], expiries)?])
    }

    fn collect_limits(&self, status: &Status) -> prometheus::Result<Vec<Box<dyn Collector>>> {
        let LimitStatus { banks, near_limit_counts, refusal_counts } = &status.limits;
        let build_counts = |name, help, counts: &BTreeMap<String, u64>| {
            let series = counts.iter().map(|(limit, &count)| ([limit.as_str()], count as f64));
            self.build_family(name, help, ["limit"], series)
        };
        let build_usage = |name, help, get_value: fn(&LimitUsage) -> u64| {
            let series = banks.iter().flat_map(|(bank, limits)| {
                limits
                    .iter()
                    .map(move |(limit, usage)| ([bank.as_str(), limit], get_value(usage) as f64))
            });
            self.build_family(name, help, ["bank", "limit"], series)
        };
        Ok(vec![
            build_counts(
                "banks_near_limit",
                "Banks that have used 80% of a limit",
                near_limit_counts,
            )?,
            build_counts("limit_refusals_total", "Requests refused at a limit", refusal_counts)?,
            build_usage("bank_limit_used", "The used part of a bank's limit", |usage| usage.used)?,
            build_usage("bank_limit_capacity", "The value of a bank's limit", |usage| {
                usage.capacity
            })?,
        ])
    }

    fn collect_links(&self, status: &Status) -> prometheus::Result<Vec<Box<dyn Collector>>> {
        let links = || status.links.iter().map(|(peer, link)| (peer.as_str(), link));
        let scalars = LINK_METRICS.iter().map(|&(name, help, get_value)| {
            let series = links().filter_map(|(peer, link)| Some(([peer], get_value(link)?)));
            self.build_family(name, help, ["peer"], series)
        });
        let modes = [LinkMode::Connected, LinkMode::Autonomous, LinkMode::Reconciling];
        let modes = modes.map(|mode| (mode, mode.to_string()));
        let modes = links().flat_map(|(peer, link)| {
            modes.iter().map(move |(mode, name)| ([peer, name], f64::from(link.mode == *mode)))
        });
        let modes =
            self.build_family("link_mode", "1 for the current mode", ["peer", "mode"], modes);
        let amounts = links().flat_map(|(peer, link)| {
            link.buffered_amounts.iter().filter_map(move |(currency, amount)| {
                Some(([peer, currency.as_str()], amount.parse().ok()?))
            })
        });
        let help = "Sum of the outgoing transfers not yet final, in major units";
        let amounts = self.build_family("link_buffered_value", help, ["peer", "currency"], amounts);
        let causes: Vec<_> =
            links().filter_map(|(peer, link)| Some((peer, link.blocked_by?.to_string()))).collect();
        let causes = causes.iter().map(|(peer, cause)| ([*peer, cause], 1.0));
        let help = "1 while no transfer can pass, however well the network works";
        let causes = self.build_family("link_blocked", help, ["peer", "cause"], causes);
        let routes: Vec<_> = links()
            .filter_map(|(peer, link)| Some((peer, link.route?.to_string(), link.via.as_deref())))
            .collect();
        let routes =
            routes.iter().map(|(peer, route, via)| ([*peer, route, via.unwrap_or("")], 1.0));
        let help = "1 for the path that transfers take";
        let routes = self.build_family("link_route", help, ["peer", "route", "via"], routes);
        scalars.chain([modes, amounts, causes, routes]).collect()
    }

    fn build_family<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        label_names: [&str; N],
        series: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) -> prometheus::Result<Box<dyn Collector>> {
        let options = Opts::new(name, help).const_labels(self.labels.clone());
        let series = series.into_iter();
        if name.ends_with("_total") {
            let family = CounterVec::new(options, &label_names)?;
            series.for_each(|(labels, value)| family.with_label_values(&labels).inc_by(value));
            return Ok(Box::new(family));
        }
        let family = GaugeVec::new(options, &label_names)?;
        series.for_each(|(labels, value)| family.with_label_values(&labels).set(value));
        Ok(Box::new(family))
    }
}
