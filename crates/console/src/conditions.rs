//! The one definition of what needs attention, for `zledger status`, the console and Prometheus.
//!
//! A [`Condition`] has a check of the [`Overview`] and an alert rule, which share its name, urgency
//! and threshold. A notice shows the present; the rule's `delay` only keeps brief ones from paging.
//! `tests/conditions` generates `deploy/alerts.yml` from the rules, and requires that an example of
//! each condition gives the same names as notices and as alerts.

mod clocks;
mod hosts;
mod integrity;
mod limits;
mod links;
mod performance;
mod replicas;

use std::collections::BTreeSet;

use serde::Serialize;
use zledger_client::api::Status;

pub(crate) use self::integrity::TAMPER_ALARM;
pub(crate) use self::replicas::MAX_HEAD_AGE_SECONDS;
use crate::{LinkSummary, Overview, RegionSummary};

/// Iterates over all conditions, in the order of `docs/operators/runbook.md`.
pub fn iter_conditions() -> impl Iterator<Item = &'static Condition> {
    [
        replicas::CONDITIONS,
        performance::CONDITIONS,
        links::CONDITIONS,
        hosts::CONDITIONS,
        limits::CONDITIONS,
        clocks::CONDITIONS,
        integrity::CONDITIONS,
    ]
    .into_iter()
    .flatten()
}

/// Something that needs attention.
pub struct Condition {
    /// The name of the alert, and of its entry in `docs/operators/runbook.md`.
    pub name: &'static str,
    /// Gives the notice's and the alert's severity.
    pub urgency: Urgency,
    /// The argument of `check`, and the value of `THRESHOLD` in `expression`. It is 0 if unused.
    pub threshold: f64,
    /// The rule's PromQL expression.
    pub expression: &'static str,
    /// How long `expression` must hold before the alert fires, as a Prometheus duration.
    pub delay: &'static str,
    /// The template of the alert's summary.
    pub summary: &'static str,
    check: Check,
}

/// How soon a condition needs a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Now, because requests fail or are about to, or history was rewritten.
    Critical,
    /// Now, although the ledger serves.
    Page,
    /// It can wait.
    Ticket,
}

/// Returns the text of a notice if the condition holds. The last argument is the threshold.
enum Check {
    /// Runs for each member that answered. The text continues "Replica 1 of sg".
    Replica(fn(&Status, f64) -> Option<String>),
    /// Runs for each region, with its name.
    Region(fn(&str, &RegionSummary, f64) -> Option<String>),
    /// Runs for each direction of each link whose source has a leader.
    Link(fn(&LinkSummary, f64) -> Option<String>),
    /// Runs once. Equal texts give one notice.
    Ledger(fn(&Overview, f64) -> Vec<String>),
}

/// A condition that holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Notice {
    /// How urgent it is.
    pub severity: Severity,
    /// The name of its alert, and so of its entry in `docs/operators/runbook.md`.
    pub alert: &'static str,
    /// One or two sentences.
    pub text: String,
}

/// The urgency of a [`Notice`], most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Requests fail, or history was rewritten.
    Critical,
    /// The ledger serves, with a delay or with less redundancy.
    Warning,
}

impl Condition {
    pub(crate) fn create_notice(&self, text: String) -> Notice {
        let severity = match self.urgency {
            Urgency::Critical => Severity::Critical,
            Urgency::Page | Urgency::Ticket => Severity::Warning,
        };
        Notice { severity, alert: self.name, text }
    }

    fn list_texts(&self, overview: &Overview) -> Vec<String> {
        let threshold = self.threshold;
        match self.check {
            Check::Replica(check) => (overview.iter_member_statuses())
                .filter_map(|status| {
                    Some(format!("{} {}", name_replica(status), check(status, threshold)?))
                })
                .collect(),
            Check::Region(check) => (overview.summaries.iter())
                .filter_map(|(name, summary)| check(name, summary, threshold))
                .collect(),
            Check::Link(check) => {
                overview.iter_current_links().filter_map(|link| check(link, threshold)).collect()
            }
            Check::Ledger(check) => check(overview, threshold),
        }
    }
}

/// Lists the conditions that hold, most severe first.
pub(crate) fn list_notices(overview: &Overview) -> Vec<Notice> {
    let notices = iter_conditions().flat_map(|condition| {
        condition.list_texts(overview).into_iter().map(|text| condition.create_notice(text))
    });
    BTreeSet::from_iter(notices).into_iter().collect()
}

fn name_replica(status: &Status) -> String {
    format!("Replica {} of {}", status.replica, status.region)
}

fn convert_ms(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}
