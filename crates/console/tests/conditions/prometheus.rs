//! Generates the alert rules, and runs them on the metrics of each example.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use serde_json::{Value, json};
use zledger_console::{Condition, Urgency, iter_conditions};
use zledger_http::Metrics;

use crate::examples::{Example, list_examples};
use crate::ledger::{LAST_MINUTE, iter_polls};

const RULES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
/// The recording rules and the backup's alert precede this line, and are not generated.
const MARKER: &str = "      # The other alerts are generated from crates/console/src/conditions.\n";

pub fn get_severity(condition: &Condition) -> &'static str {
    match condition.urgency {
        Urgency::Critical | Urgency::Page => "page",
        Urgency::Ticket => "ticket",
    }
}

fn format_rule(condition: &Condition) -> String {
    let Condition { name, threshold, expression, delay, summary, .. } = condition;
    assert_eq!(expression.contains("THRESHOLD"), *threshold != 0.0, "the threshold of {name}");
    let expression = expression.replace("THRESHOLD", &threshold.to_string());
    let (severity, anchor) = (get_severity(condition), name.to_lowercase());
    format!(
        "
      - alert: {name}
        expr: >-
          {expression}
        for: {delay}
        labels: {{ severity: {severity} }}
        annotations:
          summary: >-
            {summary}
          runbook: docs/operators/runbook.md#{anchor}
"
    )
}

/// Returns each series of `example` with its value at each minute, as `promtool` reads them.
fn scrape_series(example: &Example) -> BTreeMap<String, Vec<String>> {
    let mut series = BTreeMap::<_, Vec<_>>::new();
    for (minute, replies) in iter_polls(&example.edits).enumerate() {
        for (url, reply) in replies.into_values().flatten() {
            let mut text =
                format!("up{{job=\"zledger\",instance=\"{url}\"}} {}\n", u8::from(reply.is_ok()));
            if let Ok(status) = reply {
                text += &Metrics::new(&status.region, status.replica).encode_text(&status);
            }
            let lines =
                text.lines().filter(|line| !line.starts_with('#') && !line.contains("_bucket{"));
            for (name, value) in lines.map(|line| line.rsplit_once(' ').unwrap()) {
                let create_values = || vec!["stale".to_owned(); LAST_MINUTE as usize + 1];
                series.entry(name.to_owned()).or_insert_with(create_values)[minute] = value.into();
            }
        }
    }
    series
}

fn build_test(example: &Example) -> Value {
    let series = scrape_series(example).into_iter();
    let series = series.map(|(name, values)| json!({"series": name, "values": values.join(" ")}));
    let samples = (example.alerts.iter())
        .map(|name| json!({"labels": format!("{{alertname=\"{name}\"}}"), "value": 1}));
    json!({
        "name": example.text, "interval": "1m", "input_series": Vec::from_iter(series),
        "promql_expr_test": [{
            "expr": "group by (alertname) (ALERTS{alertstate=\"firing\"})",
            "eval_time": format!("{LAST_MINUTE}m"), "exp_samples": Vec::from_iter(samples),
        }],
    })
}

#[test]
fn shipped_rules_are_those_of_the_conditions() {
    let actual = std::fs::read_to_string(RULES_PATH).unwrap();
    let header = actual.split_once(MARKER).unwrap().0;
    let expected =
        [header, MARKER, &String::from_iter(iter_conditions().map(format_rule))].concat();
    if std::env::var_os("ZLEDGER_REWRITE").is_some() {
        return std::fs::write(RULES_PATH, expected).unwrap();
    }
    assert!(actual == expected, "{RULES_PATH} is outdated; run this test with ZLEDGER_REWRITE=1");
}

#[test]
fn rules_and_runbook_name_only_metrics_that_a_replica_serves() {
    let series = list_examples().iter().flat_map(scrape_series).collect::<BTreeMap<_, _>>();
    let served: BTreeSet<_> = series.keys().map(|key| key.split('{').next().unwrap()).collect();
    let text = std::fs::read_to_string(RULES_PATH).unwrap()
        + include_str!("../../../../docs/operators/runbook.md");
    let words = text.split(|text: char| !text.is_ascii_alphanumeric() && !"_:".contains(text));
    let names: BTreeSet<_> = words.filter(|word| word.starts_with("zledger_")).collect();
    assert!(names.len() > 15, "{names:?}");
    // `zledger backup follow` writes that one.
    assert_eq!(
        Vec::from_iter(names.difference(&served)),
        [&"zledger_backup_complete_until_seconds"]
    );
}

#[test]
#[ignore = "needs promtool; checks/monitoring/run runs it"]
fn each_example_fires_its_alerts() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("examples.yml");
    let tests = Vec::from_iter(list_examples().iter().map(build_test));
    let document = json!({"rule_files": [RULES_PATH], "evaluation_interval": "1m", "tests": tests});
    std::fs::write(&path, document.to_string()).unwrap();
    let status = Command::new("promtool").args(["test", "rules"]).arg(path).status().unwrap();
    assert!(status.success());
}
