//! Conditions of clocks and recorded times. Only a leader's view decides what is recorded.

use zledger_client::api::{Clock, ReplicaRole, TimeSource};

use super::{Check, Condition, Urgency, convert_ms};
use crate::Overview;

pub(super) const CONDITIONS: &[Condition] = &[
    Condition {
        name: "ZledgerClockSkewed",
        urgency: Urgency::Ticket,
        threshold: 0.5,
        expression: "abs(zledger_clock_skew_seconds) > THRESHOLD",
        delay: "1m",
        summary: "The clock of replica {{ $labels.replica }} of {{ $labels.region }} is \
            {{ $value | humanizeDuration }} from its region's",
        check: Check::Replica(|status, max_seconds| {
            let skew = describe_skew(status.clock.as_ref()?.skew_ms?, max_seconds)?;
            Some(format!("has a clock that is {skew} its region's."))
        }),
    },
    Condition {
        name: "ZledgerLedgerTimePaused",
        urgency: Urgency::Page,
        threshold: 0.0,
        // A replica has no skew unless it samples a majority, which a lost quorum prevents.
        expression: "max by (region) \
            (zledger_clock_paused and on (region, replica) zledger_clock_skew_seconds \
            and on (region, replica) replica:zledger_reporting:bool == 1) == 1",
        delay: "30s",
        summary: "No majority of the clocks of {{ $labels.region }} agrees, so its time is paused",
        check: Check::Ledger(|overview, _| {
            check_leaders(overview, |region, clock| {
                (clock.source == TimeSource::None).then(|| {
                    format!("No majority of the clocks of {region} agrees, so its time is paused.")
                })
            })
        }),
    },
    Condition {
        name: "ZledgerTimeUnconfirmed",
        urgency: Urgency::Page,
        threshold: 0.0,
        expression: "max by (region) \
            (zledger_clock_unconfirmed and on (region, replica) replica:zledger_reporting:bool == 1) == 1",
        delay: "30s",
        summary: "The clocks of {{ $labels.region }} agree on a time that is not confirmed",
        check: Check::Ledger(|overview, _| {
            check_leaders(overview, |region, clock| {
                let text = format!("The clocks of {region} agree on a time that is not confirmed.");
                clock.is_unconfirmed.then_some(text)
            })
        }),
    },
    Condition {
        name: "ZledgerRegionClocksSkewed",
        urgency: Urgency::Page,
        threshold: 1.0,
        expression: "max by (region) (abs(zledger_clock_region_skew_seconds) \
            and on (region, replica) replica:zledger_reporting:bool == 1) > THRESHOLD",
        delay: "30s",
        summary: "Most clocks of {{ $labels.region }} are {{ $value | humanizeDuration }} from \
            those of the other regions",
        check: Check::Ledger(|overview, max_seconds| {
            check_leaders(overview, |region, clock| {
                let skew = describe_skew(clock.region_skew_ms?, max_seconds)?;
                Some(format!("Most clocks of {region} are {skew} those of the other regions."))
            })
        }),
    },
    // The observer is the only witness if a region is alone, or if all regions are wrong.
    Condition {
        name: "ZledgerTimeDiffersFromObserver",
        urgency: Urgency::Page,
        threshold: 60.0,
        expression: "max by (region) \
            (abs(zledger_clock_time_seconds - timestamp(zledger_clock_time_seconds)) \
            and on (region, replica) replica:zledger_reporting:bool == 1) > THRESHOLD",
        delay: "1m",
        summary: "The time of {{ $labels.region }} is {{ $value | humanizeDuration }} from that \
            of Prometheus",
        check: Check::Ledger(|overview, max_seconds| {
            check_leaders(overview, |region, clock| {
                let skew_ms = clock.time.as_millisecond() - overview.time.as_millisecond();
                let skew = describe_skew(skew_ms, max_seconds)?;
                Some(format!("The time of {region} is {skew} this machine's."))
            })
        }),
    },
    Condition {
        name: "ZledgerLedgerTimeAhead",
        urgency: Urgency::Page,
        threshold: 5.0,
        expression: "max by (region) ((zledger_clock_ledger_lead_seconds > THRESHOLD \
            or zledger_clock_checkpoint_lead_seconds > THRESHOLD) \
            and on (region, replica) replica:zledger_reporting:bool == 1)",
        delay: "30s",
        summary: "The recorded time in {{ $labels.region }} is {{ $value | humanizeDuration }} \
            ahead of its clocks",
        check: Check::Ledger(|overview, max_seconds| {
            check_leaders(overview, |region, clock| {
                let leads =
                    [("ledger", clock.ledger_lead_ms), ("checkpoint", clock.checkpoint_lead_ms)];
                let (kind, lead_ms) =
                    leads.into_iter().find(|lead| convert_ms(lead.1) > max_seconds)?;
                Some(format!(
                    "The {kind} time in {region} is {:.0} s ahead of its clocks. Once they are \
                     correct, run `zledger admin time reset --region {region}`.",
                    convert_ms(lead_ms)
                ))
            })
        }),
    },
];

/// Calls `check` with the region and the clock of each leader.
fn check_leaders(
    overview: &Overview,
    check: impl Fn(&str, &Clock) -> Option<String>,
) -> Vec<String> {
    let leaders =
        overview.iter_member_statuses().filter(|status| status.role == ReplicaRole::Leader);
    leaders.filter_map(|leader| check(leader.region.as_str(), leader.clock.as_ref()?)).collect()
}

fn describe_skew(skew_ms: i64, max_seconds: f64) -> Option<String> {
    let seconds = convert_ms(skew_ms.unsigned_abs());
    let direction = if skew_ms > 0 { "ahead of" } else { "behind" };
    (seconds > max_seconds).then(|| format!("{seconds:.1} s {direction}"))
}
