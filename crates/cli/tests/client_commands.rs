//! The `account`, `transfer`, `status` and `reconcile` commands, against in-memory API servers.

#[allow(dead_code, reason = "the HTTP crate's tests use the rest")]
#[path = "../../http/tests/api/support/mod.rs"]
mod support;

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use serde_json::Value;
use support::Cluster;
use zledger_types::service::{ServiceError, Status};
use zledger_types::{BankId, Head, Reason, RegionId, Request, Totals, TreeHead};

const ID: &str = "0c9f6d1e-5a53-4b0a-9d55-1f2e3d4c5b6a";

fn build_command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_zledger"));
    command.env_clear().current_dir(&cluster.directory).args(arguments.split(' '));
    command
}

fn run_command(cluster: &Cluster, arguments: &str) -> Output {
    build_command(cluster, arguments).output().unwrap()
}

fn get_stdout(cluster: &Cluster, arguments: &str) -> String {
    let output = run_command(cluster, arguments);
    assert!(output.status.success(), "{arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn get_json(cluster: &Cluster, arguments: &str) -> Value {
    serde_json::from_str(&get_stdout(cluster, &format!("{arguments} --json"))).unwrap()
}

fn assert_failure(cluster: &Cluster, arguments: &str, expected: &str) {
    let output = run_command(cluster, arguments);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{arguments}: {output:?}");
}

#[test]
fn account_commands_select_their_credential() {
    let cluster = Cluster::start();
    for arguments in ["open fra:1:7 EUR", "issue fra:1:7 5 EUR", "redeem fra:1:7 5 EUR"] {
        assert_eq!(get_json(&cluster, &format!("account {arguments}"))["status"], "settled");
    }
    for action in ["freeze", "unfreeze", "close"] {
        get_stdout(&cluster, &format!("account {action} fra:1:7"));
        let (request, _) = cluster.lock_state("fra").log.last().unwrap().clone();
        let Request::ChangeAccount(change) = request else { panic!("{request:?}") };
        assert_eq!(format!("{:?}", change.action).to_lowercase(), action);
    }
    assert_failure(
        &cluster,
        "account issue fra:1:7 5 EUR --credential bank-1",
        "only the treasury",
    );
    assert_failure(&cluster, "account issue fra:1:7 -5 EUR", r#"amount = "-5""#);
    assert_failure(&cluster, "account show fra:9:7", r#"no credential "bank-9""#);
    assert_failure(&cluster, "account show 7", "REGION:BANK:NUMBER");
    assert_failure(&cluster, "account show sg:1:1 --cluster missing.json", "missing.json");
}

#[test]
fn generated_id_is_shown_before_the_reply_and_repeats_the_write() {
    for (arguments, sender) in [
        ("transfer send sg:1:1 sg:2:1 1 EUR", BankId(1)),
        ("account freeze sg:1:1", BankId(1)),
        ("account issue sg:1:1 1 EUR", BankId::TREASURY),
        ("account redeem sg:1:1 1 EUR", BankId::TREASURY),
        ("admin drain pause --region sg", BankId::TREASURY),
    ] {
        let cluster = Cluster::start();
        cluster.lock_state("sg").blocked_bank.send_replace(Some(sender));
        let mut child = build_command(&cluster, arguments)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let line = BufReader::new(child.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let option = line.strip_prefix("Sending with ").unwrap_or_else(|| panic!("{line}"));
        cluster.lock_state("sg").blocked_bank.send_replace(None);
        assert!(child.wait().unwrap().success(), "{arguments}");
        get_stdout(&cluster, &format!("{arguments} {option}"));
        assert_eq!(cluster.lock_state("sg").log.len(), 1, "{arguments}");
    }
}

#[test]
fn remote_read_of_an_absent_account_names_its_checkpoint() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").checkpoint = 7;
    assert_failure(&cluster, "account show fra:1:1 --region sg", "as of checkpoint 7");
    let output = run_command(&cluster, "account show fra:1:1 --region sg --json");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["checkpoint"], 7);
}

#[test]
fn min_checkpoint_is_kept_across_invocations() {
    let cluster = Cluster::start();
    cluster.insert_account("sg", "fra:1:1", 150);
    cluster.insert_account("fra", "sg:1:1", 0);
    assert_eq!(get_json(&cluster, "account show sg:1:1 --region fra")["checkpoint"], 1);
    cluster.lock_state("sg").checkpoint = 7;
    assert!(get_stdout(&cluster, "account show fra:1:1 --region sg").contains("1.50 EUR"));
    assert_failure(&cluster, "account show sg:1:1 --region fra --timeout 3", "behind checkpoint 7");
    cluster.lock_state("fra").checkpoint = 8;
    assert_eq!(get_json(&cluster, "account show sg:1:1 --region fra")["checkpoint"], 8);
}

#[test]
fn transfer_commands_report_each_outcome() {
    let cluster = Cluster::start();
    let send = format!("transfer send sg:1:1 fra:3:1 12.5 EUR --id {ID}");
    assert_eq!(get_json(&cluster, &send)["status"], "held");
    assert_eq!(get_json(&cluster, &format!("transfer show {ID} --bank 1"))["amount"], "12.50");
    assert_failure(&cluster, &format!("{send} --deadline 2027-01-08"), "with a UTC offset");
    let proof_command = format!("transfer proof {ID} --credential bank-1");
    assert!(
        get_stdout(&cluster, &format!("{proof_command} --output p.json")).contains("hold in sg")
    );
    let saved = std::fs::read_to_string(cluster.directory.path().join("p.json")).unwrap();
    assert_eq!(saved, get_stdout(&cluster, &proof_command));

    cluster.lock_state("sg").log[0].1 = Status::Rejected(Reason::InsufficientFunds);
    assert_failure(&cluster, &send, "rejected (insufficient_funds)");
    cluster.lock_state("sg").failures.extend(vec![ServiceError::UnknownOutcome("x".into()); 1000]);
    assert_failure(&cluster, &format!("{send} --timeout 3"), &format!("{ID}: outcome unknown"));
}

#[test]
fn status_reports_reachable_and_unreachable_replicas() {
    let mut cluster = Cluster::start();
    cluster.kill_replica("fra", 2);
    let report = get_json(&cluster, "status");
    assert_eq!(report["regions"]["sg"][0]["role"], "leader");
    assert!(report["regions"]["fra"][2]["error"].as_str().unwrap().contains("cannot connect"));
    assert!(get_stdout(&cluster, "status").contains("autonomous"));
}

#[test]
fn reconcile_prints_the_newest_report_and_fails_without_one() {
    let cluster = Cluster::start();
    cluster.lock_state("fra").checkpoint = 4;
    assert_eq!(get_json(&cluster, "reconcile")["checkpoint"], 4);
    assert!(get_stdout(&cluster, "reconcile --region sg").contains("All equations hold."));
    cluster.lock_state("sg").checkpoint = 0;
    assert_failure(&cluster, "reconcile --region sg", "no region returned");
}

#[test]
fn reconcile_fails_if_one_region_has_a_checkpoint_that_creates_money() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").heads.push(Head {
        region: RegionId(0),
        blocks: TreeHead { size: 1, ..TreeHead::default() },
        time_ms: 0,
        accounts_height: 1,
        readmissions: None,
        concealment: None,
        totals: [("EUR".parse().unwrap(), Totals { available: 1, ..Totals::default() })].into(),
        channels: vec![Default::default(); 2],
        checkpoints: TreeHead::default(),
    });
    assert_failure(&cluster, "reconcile", "EUR violates available + in_flight = issued - redeemed");
}
