use super::*;

const HEADER: &str = r#"
regions = ["sg", "fra"]
replica_count = 3
bank_count = 2
account_count = 100
currencies = ["SGD", "JPY"]
[load]
transfers_per_second = 10
"#;

fn parse_step(step: &str) -> Result<Scenario> {
    Scenario::parse(&format!("{HEADER}[[step]]\n{}", step.replace("; ", "\n")))
}

#[test]
fn every_project_scenario_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| !path.ends_with("README.md")).collect();
    assert!(paths.len() >= 8);
    for path in paths {
        assert!(!Scenario::read_file(&path).unwrap().steps.is_empty());
    }
}

#[test]
fn set_load_replaces_only_its_keys() {
    let step = r#"action = "set_load"; region = "fra"; transfers_per_second = "max"; max_amount = "2.50"; destination_weights = { sg = 3 }"#;
    let scenario = parse_step(step).unwrap();
    let changed = &scenario.list_loads().unwrap()[1];
    assert_eq!(changed.transfers_per_second, Rate::ClosedLoop);
    assert_eq!(changed.max_amount.unwrap().to_minor_units(2), 250);
    assert_eq!(changed.get_destination_weights(&scenario.regions), [3.0, 0.0]);
    assert_eq!(changed.opening_balance, scenario.load.opening_balance);
    assert_eq!(&changed.apply_changes(&toml::Table::new()).unwrap(), changed);
}

#[test]
fn repeat_copies_the_preceding_steps_and_numbers_their_labels() {
    let steps = r#"action = "run"; seconds = 1; label = "baseline"; [[step]]; action = "cut"
        [[step]]; action = "drain"; label = "drain"
        [[step]]; action = "repeat"; steps = 2; count = 2; [[step]]; action = "heal""#;
    let steps = parse_step(steps).unwrap().steps;
    let names: Vec<_> =
        steps.iter().map(|step| step.label.as_ref().unwrap_or(&step.name)).collect();
    assert_eq!(names, ["baseline", "cut", "drain", "cut", "drain_2", "cut", "drain_3", "heal"]);
}

#[test]
fn target_is_a_role_or_an_index() {
    for (text, expected) in
        [("\"leader\"", Target::Leader), ("\"all\"", Target::All), ("2", Target::Index(2))]
    {
        let scenario =
            parse_step(&format!("action = \"kill\"; region = \"sg\"; target = {text}")).unwrap();
        assert!(
            matches!(&scenario.steps[0].action, Action::Kill(selection) if selection.target == expected)
        );
    }
}

#[test]
fn errors_name_the_cause() {
    for (step, expected) in [
        (r#"action = "run"; seconds = 1; second = 2"#, "unknown field `second`"),
        (r#"action = "run"; seconds = -1"#, "seconds is -1"),
        (r#"action = "run"; seconds = nan"#, "seconds is NaN"),
        (
            r#"action = "run"; seconds = 1; expect = { max_p98_ms = 1 }"#,
            "unknown field `max_p98_ms`",
        ),
        (r#"action = "run"; seconds = 1; expect = { max_p99_ratio = 2 }"#, "labelled \"baseline\""),
        (r#"action = "repeat"; steps = 1; count = 1"#, "steps of repeat is 1"),
        (r#"action = "repeat"; steps = 1; count = 1; label = "a""#, "unknown field `label`"),
        (r#"action = "run"; seconds = 1; expect = { max_worst_5s_p99_ratio = 2 }"#, "baseline"),
        (r#"action = "run"; seconds = 1; expect = { max_refusals = 0 }"#, "needs a label"),
        (r#"action = "backlog"; transfers = 1; batch_size = 0"#, "batch_size is 0"),
        (r#"action = "fly""#, "unknown variant `fly`"),
        (r#"action = "tamper"; region = "sg"; target = 0; alteration = "x""#, "`reorder`"),
        (r#"action = "audit"; region = "ny""#, "region \"ny\" is not in regions"),
        (r#"action = "cut"; between = ["sg", "ny"]"#, "region \"ny\" is not in regions"),
        (r#"action = "cut"; oneway = true"#, "unknown field `oneway`"),
        (r#"action = "cut"; one_way = true"#, "one_way needs between"),
        (r#"action = "kill"; region = "sg"; target = 3"#, "target is 3, expected 0 to 2"),
        (r#"action = "kill"; region = "sg"; target = "boss""#, "\"follower\""),
        (r#"action = "throttle"; region = "sg"; target = 0; cpu_percent = 0"#, "cpu_percent is 0"),
        (r#"action = "throttle"; region = "sg"; target = 3"#, "target is 3"),
        (r#"action = "set_load"; batch = 2"#, "unknown field `batch`"),
        (r#"action = "set_load"; retry_percent = 101"#, "retry_percent is 101"),
        (r#"action = "set_load"; opening_balance = 5"#, "opening_balance cannot change"),
        (r#"action = "set_link"; between = ["sg", "fra"]; rtt = 1"#, "unknown field `rtt`"),
    ] {
        let message = format!("{:#}", parse_step(step).unwrap_err());
        assert!(message.contains(expected), "{step}: {message}");
    }
}
