//! Conditions of the signed and stored history.

use zledger_client::api::{Alarm, ReplicaRole, Status};

use super::{Check, Condition, Urgency, name_replica};

pub(super) const CONDITIONS: &[Condition] = &[TAMPER_ALARM, SHORTFALL];

pub(crate) const TAMPER_ALARM: Condition = Condition {
    name: "ZledgerTamperAlarm",
    urgency: Urgency::Critical,
    threshold: 0.0,
    // An alarm about a region can last for days, so each alarm and quarantine is its own alert.
    expression: "max by (region, subject, kind) (zledger_alarm{kind=~\"fork|rollback|invalid_head|lost\"}) > 0 \
        or max by (region, replica, subject, kind) (zledger_alarm{kind!~\"fork|rollback|invalid_head|lost\"}) > 0",
    delay: "0s",
    summary: "{{ $labels.region }} reports the alarm {{ $labels.kind }} about {{ $labels.subject }}",
    check: Check::Ledger(|overview, _| {
        (overview.iter_statuses())
            .flat_map(|status| status.alarms.iter().map(|alarm| describe_alarm(status, alarm)))
            .collect()
    }),
};

const SHORTFALL: Condition = Condition {
    name: "ZledgerShortfall",
    urgency: Urgency::Ticket,
    threshold: 0.0,
    expression: "max by (region) (zledger_shortfalls \
        and on (region, replica) zledger_leader == 1) > 0",
    delay: "0s",
    summary: "{{ $labels.region }} has {{ $value }} shortfall(s) from a readmission",
    check: Check::Ledger(|overview, _| {
        (overview.iter_statuses())
            .filter(|status| status.role == ReplicaRole::Leader && status.shortfall_count > 0)
            .map(|Status { region, shortfall_count, .. }| {
                format!(
                    "{region} has {shortfall_count} shortfall(s) from a readmission; \
                     `zledger admin readmissions` lists them."
                )
            })
            .collect()
    }),
};

fn describe_alarm(status: &Status, alarm: &Alarm) -> String {
    let Alarm { region, kind, .. } = alarm;
    let effect = match alarm.stops_region() {
        true => format!("No transfer passes to or from {region}."),
        false => format!("{} is quarantined.", name_replica(status)),
    };
    format!("ALARM in {}: {kind} of {region}. {effect}", status.region)
}
