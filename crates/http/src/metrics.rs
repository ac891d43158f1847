//! Prometheus metrics. No label names a bank or an account, because every role can read them.

use std::{sync::atomic::AtomicU64, time::Duration};

use axum::http::StatusCode;
use prometheus_client::{
    encoding::{EncodeLabelSet, text},
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use zledger_api::{Link, LinkMode, ReplicaRole, Status};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    route: String,
    status: u16,
}

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge<u64, AtomicU64>>;
type LinkGauge = (&'static str, &'static str, fn(&Link) -> Option<u64>);

const LINK_GAUGES: [LinkGauge; 8] = [
    ("rtt_milliseconds", "Median round trip", |link| link.rtt_ms.map(u64::from)),
    ("buffered_transfers", "Outgoing transfers not yet final", |link| Some(link.buffered_count)),
    ("sent_transfers", "Outgoing transfers held", |link| Some(link.sent_count)),
    ("resolved_transfers", "Outgoing transfers now final", |link| Some(link.resolved_count)),
    ("refunded_transfers", "Outgoing transfers refunded", |link| Some(link.refunded_count)),
    ("received_transfers", "Incoming transfers decided", |link| Some(link.received_count)),
    ("oldest_held_age_milliseconds", "Age of the oldest hold", |link| link.oldest_held_age_ms),
    ("autonomous_entries", "Entries into autonomous mode", |link| Some(link.autonomous_entries)),
];

pub(crate) struct Metrics {
    requests: Family<RequestLabels, Counter>,
    latencies: Family<RequestLabels, Histogram>,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        Self {
            requests: Family::default(),
            latencies: Family::new_with_constructor(create_histogram),
        }
    }

    pub fn record_request(&self, route: &str, status: StatusCode, latency: Duration) {
        let labels = RequestLabels { route: route.to_owned(), status: status.as_u16() };
        self.requests.get_or_create(&labels).inc();
        self.latencies.get_or_create(&labels).observe(latency.as_secs_f64());
    }

    /// Encodes the request metrics and the gauges of `status` in the OpenMetrics text format.
    pub fn encode_text(&self, status: &Status) -> String {
        let mut registry = Registry::with_prefix("zledger");
        registry.register("http_requests", "Answered requests", self.requests.clone());
        let help = "Time from a request's headers to its reply";
        registry.register("http_request_duration_seconds", help, self.latencies.clone());
        register_replica_gauges(&mut registry, status);
        register_alarm_gauges(&mut registry, status);
        register_link_gauges(registry.sub_registry_with_prefix("link"), status);
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a string cannot fail");
        output
    }
}

fn register_replica_gauges(registry: &mut Registry, status: &Status) {
    let gauges = [
        ("ready", "1 if the replica is ready", status.ready.into()),
        ("leader", "1 if the replica leads", (status.role == ReplicaRole::Leader).into()),
        ("term", "Regional consensus term", status.term),
        ("height", "Last applied block", status.height),
        ("checkpoint", "Latest checkpoint", status.checkpoint),
        ("readable_checkpoint", "Checkpoint of remote reads", status.readable_checkpoint),
        ("alarms", "Active alarms", status.alarms.len() as u64),
        ("disk_available_bytes", "Free disk space", status.storage.available_bytes),
        (
            "disk_low",
            "1 if free disk space is below the limit",
            status.storage.is_low_on_space.into(),
        ),
        ("scrub_passes", "Complete passes of the scrub", status.storage.scrub_pass_count),
        ("storage_damages", "Detections of damaged files", status.storage.damage_count),
        (
            "quarantined",
            "1 if the replica is quarantined",
            status.storage.quarantine.is_some().into(),
        ),
    ];
    for (name, help, value) in gauges {
        let gauge = Gauge::<u64, AtomicU64>::default();
        gauge.set(value);
        registry.register(name, help, gauge);
    }
}

fn register_alarm_gauges(registry: &mut Registry, status: &Status) {
    let family = GaugeFamily::default();
    for alarm in &status.alarms {
        let labels = vec![("region", alarm.region.to_string()), ("kind", alarm.kind.clone())];
        family.get_or_create(&labels).set(1);
    }
    registry.register("alarm", "1 for each region that an alarm names", family);
}

fn register_link_gauges(registry: &mut Registry, status: &Status) {
    for (name, help, get_value) in LINK_GAUGES {
        let family = GaugeFamily::default();
        for (region, link) in &status.links {
            if let Some(value) = get_value(link) {
                family.get_or_create(&vec![("region", region.to_string())]).set(value);
            }
        }
        registry.register(name, help, family);
    }
    let family = GaugeFamily::default();
    for (region, link) in &status.links {
        for mode in [LinkMode::Connected, LinkMode::Autonomous, LinkMode::Reconciling] {
            let labels = vec![("region", region.to_string()), ("mode", mode.to_string())];
            family.get_or_create(&labels).set((link.mode == mode).into());
        }
    }
    registry.register("mode", "1 for the link's current mode", family);
}
