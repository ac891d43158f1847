//! Checks that the notices, `deploy/alerts.yml` and the runbook have the same conditions.
//!
//! `ZLEDGER_REWRITE=1 cargo test -p zledger-console` regenerates `deploy/alerts.yml`.
//! `checks/monitoring/run` runs the test that needs `promtool`.

mod examples;
mod ledger;
mod overview;
mod prometheus;

use std::collections::BTreeSet;

use zledger_console::iter_conditions;

use crate::examples::list_examples;

#[test]
fn each_example_gives_its_notices() {
    for example in list_examples() {
        let notices = ledger::observe_ledger(&example.edits).notices;
        let alerts: BTreeSet<_> = notices.iter().map(|notice| notice.alert).collect();
        assert_eq!(alerts, example.alerts, "{:?}: {notices:?}", example.text);
        let count = notices.iter().filter(|notice| notice.text.contains(example.text)).count();
        assert_eq!(count, usize::from(!alerts.is_empty()), "{:?}: {notices:?}", example.text);
    }
}

#[test]
fn each_condition_has_an_example_and_a_runbook_entry() {
    let names: BTreeSet<_> = iter_conditions().map(|condition| condition.name).collect();
    assert_eq!(
        list_examples().into_iter().flat_map(|example| example.alerts).collect::<BTreeSet<_>>(),
        names
    );
    let runbook = include_str!("../../../../docs/operators/runbook.md");
    let headings = runbook.lines().filter_map(|line| line.strip_prefix("### "));
    let rules = include_str!("../../../../deploy/alerts.yml");
    let alerts = rules.lines().filter_map(|line| line.trim_start().strip_prefix("- alert: "));
    assert_eq!(
        headings.filter(|heading| heading.starts_with("Zledger")).collect::<BTreeSet<_>>(),
        BTreeSet::from_iter(alerts)
    );
    for condition in iter_conditions() {
        let (name, severity) = (condition.name, prometheus::get_severity(condition));
        let start = format!("### {name}\n\n**{severity}.**").to_lowercase();
        assert!(runbook.to_lowercase().contains(&start), "{name} is a {severity}");
    }
}
