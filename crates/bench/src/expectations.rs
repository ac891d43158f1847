//! Compares measurements with the limits of a scenario.

use crate::metrics::Phase;
use crate::report::{PhaseReport, RegionReport, Report};
use crate::scenario::{RunExpectations, Scenario, StepExpectations};

const GIB: f64 = (1u64 << 30) as f64;

/// Adds a message to `run` for each limit of the phase's step that does not hold or has no figure.
pub fn check_step_expectations(
    scenario: &Scenario,
    phase: &Phase,
    measured: &PhaseReport,
    run: &mut Report,
) {
    let step = &scenario.steps[phase.step_index];
    let expect = &step.expect;
    let name = step.label.clone().unwrap_or_else(|| format!("step {}", phase.step_index + 1));
    check_maximum(&name, "max_seconds", expect.max_seconds, Some(measured.seconds), run);
    for (source, region) in scenario.regions.iter().enumerate() {
        let (subject, report) = (format!("{name} in {region}"), &measured.regions[region]);
        let failures = &mut run.failed_expectations;
        if expect.alarm.contains(region)
            && !phase.alarms.iter().any(|alarm| alarm.region == region.as_str())
        {
            failures.push(format!("{subject}: no alarm names the region"));
        }
        if expect.writes_refused.contains(region) {
            if report.acknowledged_count > 0 {
                failures.push(format!(
                    "{subject}: {} writes were acknowledged, expected 0",
                    report.acknowledged_count
                ));
            }
            continue;
        }
        check_region_limits(&subject, expect, report, run);
        check_autonomous_entries(
            &subject,
            scenario,
            phase,
            source,
            report,
            &mut run.failed_expectations,
        );
    }
}

fn check_region_limits(
    subject: &str,
    expect: &StepExpectations,
    report: &RegionReport,
    run: &mut Report,
) {
    for (key, limit, actual) in [
        ("max_p99_ratio", expect.max_p99_ratio, report.local_p99_ratio),
        ("max_worst_5s_p99_ratio", expect.max_worst_5s_p99_ratio, report.worst_5s_p99_ratio),
        (
            "max_send_delay_p99_ms",
            expect.max_send_delay_p99_ms,
            report
                .send_delay_p99_ms
                .into_iter()
                .chain(report.history_send_delay_p99_ms)
                .reduce(f64::max),
        ),
        ("max_p99_ms", expect.max_p99_ms, report.local_p99_ms),
        (
            "max_cross_region_p99_ms",
            expect.max_cross_region_p99_ms,
            report.cross_region_final_p99_ms,
        ),
        ("max_proof_p99_ms", expect.max_proof_p99_ms, report.proof_p99_ms),
        ("max_commit_gap_ms", expect.max_commit_gap_ms, Some(report.max_commit_gap_ms)),
        ("max_held_age_seconds", expect.max_held_age_seconds, Some(report.max_held_age_seconds)),
    ] {
        check_maximum(subject, key, limit, actual, run);
    }
    let count = report.leader_changes;
    for (key, limit, actual) in [
        ("max_leader_changes", expect.max_leader_changes, Some(count)),
        ("max_errors", expect.max_errors, Some(report.error_count + report.history_error_count)),
        ("max_refusals", expect.max_refusals, report.refusal_count),
    ] {
        let [limit, actual] = [limit, actual].map(|count| count.map(|count| count as f64));
        check_maximum(subject, key, limit, actual, run);
    }
    if let Some(limit) = expect.min_leader_changes.filter(|&limit| count < limit) {
        run.failed_expectations
            .push(format!("{subject}: {count} is below min_leader_changes = {limit}"));
    }
    if expect.max_proof_p99_ms.is_some() && report.proof_count == 0 {
        run.failed_expectations
            .push(format!("{subject}: max_proof_p99_ms is set, but no proof was fetched"));
    }
}

fn check_autonomous_entries(
    subject: &str,
    scenario: &Scenario,
    phase: &Phase,
    source: usize,
    report: &RegionReport,
    failures: &mut Vec<String>,
) {
    let expect = &scenario.steps[phase.step_index].expect;
    // Without an oscillation, the limits on autonomous entries apply to every link.
    let is_counted = |other| {
        phase.oscillating_links.is_empty() || phase.oscillating_links.contains(&(source, other))
    };
    let allowed = expect.min_autonomous_entries.unwrap_or(0)
        ..=expect.max_autonomous_entries.unwrap_or(u64::MAX);
    for (other, other_name) in scenario.regions.iter().enumerate() {
        if let Some(entries) = report.autonomous_entries_by_link.get(other_name)
            && is_counted(other)
            && !allowed.contains(entries)
        {
            let actual = format!("the link to {other_name} has {entries} autonomous entries");
            failures.push(format!("{subject}: {actual}, expected {allowed:?}"));
        }
    }
}

/// Checks the top-level `[expect]`, and that every alarm is one that some step expects.
pub fn check_run_expectations(scenario: &Scenario, report: &mut Report) {
    let expect = &scenario.expect;
    for (key, limit, actual) in [
        (
            "max_replica_rss_gib",
            expect.max_replica_rss_gib,
            report.peak_replica_rss_bytes.map(|bytes| bytes as f64 / GIB),
        ),
        ("max_disk_gb", expect.max_disk_gb, report.disk_bytes.map(|bytes| bytes as f64 / 1e9)),
        ("max_restart_seconds", expect.max_restart_seconds, report.restart_seconds),
        (
            "max_checkpoint_covering_backlog_seconds",
            expect.max_checkpoint_covering_backlog_seconds,
            report.checkpoint_covering_backlog_seconds,
        ),
    ] {
        check_maximum("run", key, limit, actual, report);
    }
    check_drain_limits(expect, report);
    let goodput_mbit = report.find_busiest_link().map(|(_, _, link)| link.goodput_mbit);
    if let Some(limit) = expect.min_drain_goodput_mbit.filter(|&limit| goodput_mbit < Some(limit)) {
        let goodput = goodput_mbit.map_or("no drain".into(), |mbit| format!("{mbit:.2}"));
        report
            .failed_expectations
            .push(format!("run: min_drain_goodput_mbit is {limit}, measured {goodput}"));
    }
    for alarm in &report.alarms {
        if !scenario
            .steps
            .iter()
            .flat_map(|step| &step.expect.alarm)
            .any(|region| alarm.region == region.as_str())
        {
            report
                .failed_expectations
                .push(format!("run: unexpected alarm {:?} about {}", alarm.kind, alarm.region));
        }
    }
}

fn check_drain_limits(expect: &RunExpectations, report: &mut Report) {
    let mut drains: Vec<_> = report.drains.iter().cloned().map(Some).collect();
    // Without any drain, each limit is listed as unchecked.
    drains.resize(drains.len().max(1), None);
    for (number, drain) in (1..).zip(drains) {
        let (subject, seconds) = (format!("drain {number}"), drain.as_ref().map(|it| it.seconds));
        let work = drain.map(|drain| drain.deferred_work).unwrap_or_default();
        for (key, limit, actual) in [
            ("max_drain_seconds", expect.max_drain_seconds, seconds),
            (
                "max_checkpoint_delay_seconds",
                expect.max_checkpoint_delay_seconds,
                work.checkpoint_seconds,
            ),
            (
                "max_credit_reads_delay_seconds",
                expect.max_credit_reads_delay_seconds,
                work.credit_reads_seconds,
            ),
            ("max_feeds_delay_seconds", expect.max_feeds_delay_seconds, work.feeds_seconds),
            (
                "max_remote_reads_delay_seconds",
                expect.max_remote_reads_delay_seconds,
                work.remote_reads_current_seconds,
            ),
            (
                "max_background_work_seconds",
                expect.max_background_work_seconds,
                work.background_work_seconds,
            ),
        ] {
            let observed_seconds = work.observed_seconds;
            match limit {
                Some(limit) if actual.is_none() && observed_seconds > limit => {
                    report.failed_expectations.push(format!(
                        "{subject}: not finished after {observed_seconds:.2} s, which exceeds {key} = {limit}"
                    ));
                }
                _ => check_maximum(&subject, key, limit, actual, report),
            }
        }
    }
}

fn check_maximum(
    subject: &str,
    key: &str,
    limit: Option<f64>,
    actual: Option<f64>,
    run: &mut Report,
) {
    match (limit, actual) {
        (Some(limit), Some(actual)) if actual > limit => {
            run.failed_expectations.push(format!("{subject}: {actual:.2} exceeds {key} = {limit}"));
        }
        (Some(limit), None) => {
            run.unchecked_expectations.push(format!("{subject}: {key} = {limit}"))
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::tests::build_scenario;
    use crate::report::{DeferredWork, DrainReport};

    fn list_failures(expect: &str) -> Vec<String> {
        let (scenario, _) = build_scenario(&format!(
            "[[step]]; action = \"run\"; seconds = 2; label = \"step 1\"; expect = {{ {expect} }}; \
             [[step]]; action = \"run\"; seconds = 2; label = \"baseline\""
        ));
        let phase = Phase { oscillating_links: [(0, 1), (1, 0)].into(), ..Phase::default() };
        let build_region = |other: &str, local_p99_ms, acknowledged_count, entries| RegionReport {
            local_p99_ms: Some(local_p99_ms),
            local_p99_ratio: Some(11.0),
            cross_region_final_p99_ms: Some(12.0),
            max_commit_gap_ms: 13.0,
            max_held_age_seconds: 14.0,
            proof_p99_ms: Some(15.0),
            proof_count: 1,
            leader_changes: 16,
            worst_5s_p99_ratio: Some(17.0),
            send_delay_p99_ms: Some(1.0),
            history_send_delay_p99_ms: Some(18.0),
            error_count: 9,
            history_error_count: 10,
            refusal_count: Some(20),
            acknowledged_count,
            autonomous_entries_by_link: [(other.to_owned(), entries)].into(),
            ..RegionReport::default()
        };
        let regions = [
            ("sg".into(), build_region("fra", 5.0, 100, 1)),
            ("fra".into(), build_region("sg", 10_000.0, 0, 3)),
        ];
        let measured = PhaseReport { seconds: 2.0, regions: regions.into(), ..Default::default() };
        let mut report = Report::default();
        check_step_expectations(&scenario, &phase, &measured, &mut report);
        report.failed_expectations
    }

    #[test]
    fn limits_apply_to_each_region() {
        assert_eq!(
            list_failures("max_p99_ms = 6"),
            ["step 1 in fra: 10000.00 exceeds max_p99_ms = 6"]
        );
        assert!(list_failures("min_leader_changes = 16").is_empty());
        assert_eq!(list_failures("min_leader_changes = 17").len(), 2);
        assert_eq!(list_failures("max_seconds = 1"), ["step 1: 2.00 exceeds max_seconds = 1"]);
        assert_eq!(list_failures("alarm = [\"sg\"]"), ["step 1 in sg: no alarm names the region"]);
        assert_eq!(
            list_failures("min_autonomous_entries = 1, max_autonomous_entries = 2"),
            ["step 1 in fra: the link to sg has 3 autonomous entries, expected 1..=2"]
        );
    }

    #[test]
    fn each_step_limit_applies_to_its_own_metric() {
        let keys = [
            "max_p99_ratio",
            "max_cross_region_p99_ms",
            "max_commit_gap_ms",
            "max_held_age_seconds",
            "max_proof_p99_ms",
            "max_leader_changes",
            "max_worst_5s_p99_ratio",
            "max_send_delay_p99_ms",
            "max_errors",
            "max_refusals",
        ];
        for (metric, key) in (11..).zip(keys) {
            assert!(list_failures(&format!("{key} = {metric}")).is_empty(), "{key}");
            assert_eq!(list_failures(&format!("{key} = {}", metric - 1)).len(), 2, "{key}");
        }
    }

    #[test]
    fn each_run_limit_applies_to_its_own_metric() {
        let keys = [
            "max_replica_rss_gib",
            "max_disk_gb",
            "max_restart_seconds",
            "max_checkpoint_covering_backlog_seconds",
        ];
        for (metric, key) in (1..).zip(keys) {
            for (limit, failure_count) in [(metric, 0), (metric - 1, 1)] {
                let (scenario, _) = build_scenario(&format!("[expect]; {key} = {limit}"));
                let mut report = Report {
                    peak_replica_rss_bytes: Some(1 << 30),
                    disk_bytes: Some(2_000_000_000),
                    restart_seconds: Some(3.0),
                    checkpoint_covering_backlog_seconds: Some(4.0),
                    ..Report::default()
                };
                check_run_expectations(&scenario, &mut report);
                assert_eq!(report.failed_expectations.len(), failure_count, "{key} = {limit}");
                let mut unmeasured = Report::default();
                check_run_expectations(&scenario, &mut unmeasured);
                assert_eq!(unmeasured.unchecked_expectations, [format!("run: {key} = {limit}")]);
            }
        }
    }

    #[test]
    fn each_drain_limit_applies_to_every_drain_and_fails_on_work_that_outlasts_it() {
        let keys = [
            "max_drain_seconds",
            "max_checkpoint_delay_seconds",
            "max_credit_reads_delay_seconds",
            "max_feeds_delay_seconds",
            "max_remote_reads_delay_seconds",
            "max_background_work_seconds",
        ];
        let count_findings = |key: &str, limit: u32, works: &[DeferredWork]| {
            let (scenario, _) = build_scenario(&format!("[expect]; {key} = {limit}"));
            let build_drain = |work: &DeferredWork| DrainReport {
                seconds: 1.0,
                deferred_work: work.clone(),
                ..DrainReport::default()
            };
            let drains = works.iter().map(build_drain).collect();
            let mut report = Report { drains, ..Report::default() };
            check_run_expectations(&scenario, &mut report);
            (report.failed_expectations.len(), report.unchecked_expectations.len())
        };
        let work = DeferredWork {
            observed_seconds: 9.0,
            checkpoint_seconds: Some(2.0),
            credit_reads_seconds: Some(3.0),
            feeds_seconds: Some(4.0),
            remote_reads_current_seconds: Some(5.0),
            background_work_seconds: Some(6.0),
        };
        let works = [work.clone(), work];
        for (metric, key) in (1..).zip(keys) {
            assert_eq!(count_findings(key, metric, &works), (0, 0), "{key}");
            assert_eq!(count_findings(key, metric - 1, &works), (2, 0), "{key}");
            assert_eq!(count_findings(key, metric, &[]), (0, 1), "{key}");
        }
        let unfinished = [DeferredWork { observed_seconds: 9.0, ..DeferredWork::default() }];
        assert_eq!(count_findings(keys[4], 8, &unfinished), (1, 0));
        assert_eq!(count_findings(keys[4], 10, &unfinished), (0, 1));
    }

    #[test]
    fn a_refusing_region_must_acknowledge_nothing_and_has_no_latency_limit() {
        assert!(list_failures("max_p99_ms = 6, writes_refused = [\"fra\"]").is_empty());
        assert_eq!(
            list_failures("writes_refused = [\"sg\"]"),
            ["step 1 in sg: 100 writes were acknowledged, expected 0"]
        );
    }
}
