//! Wrong wall clocks on real processes, which `clocks/shim.c` steps from outside.

mod unconfirmed;

use std::ops::Deref;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use tempfile::TempDir;
use zledger_client::api::{
    Checkpoint, Clock, OutcomeStatus, ProblemCode, Reason, StatementPage, TimeSource,
    TransferRequest,
};
use zledger_client::{FeedQuery, StatementQuery};
use zledger_config::MAX_VALIDITY_DAYS;
use zledger_testbed::ReplicaName;

use crate::support::{
    TestCluster, assert_outcome, build_transfer, compile_shim, run_command, wait_for_value,
    wait_until,
};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
/// A certificate is valid from a day before its creation, so a clock may also be this far behind.
const STEP_SECONDS: i64 = 20 * 3600;
const STEP_MS: i64 = 1000 * STEP_SECONDS;
const TOLERANCE: SignedDuration = SignedDuration::from_secs(1);
const HOUR: SignedDuration = SignedDuration::from_hours(1);

struct SteppedCluster {
    cluster: TestCluster,
    _shim_directory: TempDir,
}

impl Deref for SteppedCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl SteppedCluster {
    /// Each region has the funded accounts `REGION:1:1` and `REGION:1:2`.
    async fn start(regions: &[&str], replica_count: u8) -> Self {
        let (shim_directory, library) = compile_shim("clocks");
        let cluster = TestCluster::start_with_options(regions, replica_count, |options| {
            options.environment.push(("LD_PRELOAD".into(), library.into()));
        })
        .await;
        for region in regions {
            let accounts = [1, 2].map(|number| format!("{region}:1:{number}").into());
            cluster.open_accounts(&accounts, 1000).await;
        }
        Self { cluster, _shim_directory: shim_directory }
    }

    fn set_clock_offset(&self, replica: &ReplicaName, offset_seconds: i64) {
        self.set_shim_value(replica, "clock-offset", offset_seconds);
    }

    fn set_shim_value(&self, replica: &ReplicaName, name: &str, seconds: i64) {
        let path = self.get_replica_files(replica).config.with_file_name(name);
        let temporary_path = path.with_extension("new");
        std::os::unix::fs::symlink(seconds.to_string(), &temporary_path).unwrap();
        std::fs::rename(temporary_path, path).unwrap();
    }

    fn set_region_offset(&self, region: &str, offset_seconds: i64) {
        for replica in self.topology.list_region_replicas(region) {
            self.set_clock_offset(&replica, offset_seconds);
        }
    }

    async fn wait_for_clock(&self, replica: &ReplicaName, is_expected: impl Fn(&Clock) -> bool) {
        let client = self.pin_client("operator", replica);
        wait_until(&format!("{replica} reports the expected clocks"), async || {
            let status = client.get_status(&replica.region).await;
            status.is_ok_and(|status| is_expected(&status.clock.unwrap()))
        })
        .await;
    }

    async fn wait_for_region_clocks(&self, region: &str, is_expected: impl Fn(&Clock) -> bool) {
        for replica in self.topology.list_region_replicas(region) {
            self.wait_for_clock(&replica, &is_expected).await;
        }
    }

    async fn read_statement(&self, account: &str, to: Option<Timestamp>) -> StatementPage {
        let query = StatementQuery { to, ..StatementQuery::default() };
        self.get_owner(account).get_account_statement(&account.into(), &query).await.unwrap()
    }

    /// Settles a transfer whose deadline is in an hour, and returns the time of its credit.
    async fn settle_before_deadline(&self, payer: &str, payee: &str) -> Timestamp {
        let request = build_transfer_with_deadline(payer, payee, HOUR);
        self.send_transfer(&request).await;
        assert_eq!(self.wait_until_final(&request).await, (OutcomeStatus::Settled, None));
        let entry = self.read_statement(payee, None).await.entries.pop().unwrap();
        assert_eq!(entry.id, request.id);
        assert!(entry.original_time <= Some(entry.time), "{entry:?}");
        entry.time
    }

    /// Asserts that the time of `payee`'s region advances, and is not in the future.
    async fn check_time(&self, payer: &str, payee: &str) {
        let start = Timestamp::now();
        wait_until("the time passes that of the check's start", async || {
            let time = self.settle_before_deadline(payer, payee).await;
            assert!(time <= Timestamp::now() + TOLERANCE, "the credit is at {time}");
            time >= start
        })
        .await;
        let statement = self.read_statement(payee, Some(start + HOUR)).await;
        assert!(!statement.summary.is_closed, "{:?}", statement.summary);
    }

    /// Waits for a checkpoint whose time is after this call, and not in the future.
    async fn check_checkpoint_time(&self, region: &str) {
        let start = Timestamp::now();
        let checkpoint =
            self.wait_for_checkpoint(region, |checkpoint| checkpoint.time >= start).await;
        assert!(checkpoint.time <= Timestamp::now() + TOLERANCE, "{checkpoint:?}");
    }

    async fn wait_for_status_text(&self, expected: &str) {
        wait_until(&format!("status reports {expected:?}"), async || {
            let output = run_command(self.get_directory(), "status").await;
            String::from_utf8_lossy(&output.stdout).contains(expected)
        })
        .await;
    }
}

fn build_transfer_with_deadline(
    payer: &str,
    payee: &str,
    delay: SignedDuration,
) -> TransferRequest {
    TransferRequest { deadline: Some(Timestamp::now() + delay), ..build_transfer(payer, payee, 1) }
}

fn is_near(skew_ms: Option<i64>, expected_ms: i64) -> bool {
    skew_ms.is_some_and(|skew_ms| skew_ms.abs_diff(expected_ms) < 1000)
}

#[tokio::test]
async fn wrong_clock_of_the_leader_is_reported_and_moves_no_time() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    for sign in [1, -1] {
        let leader = cluster.wait_for_leader("sg", None).await;
        cluster.set_clock_offset(&leader, sign * STEP_SECONDS);
        cluster.check_time("sg:1:1", "sg:1:2").await;
        cluster.check_checkpoint_time("sg").await;
        cluster.wait_for_clock(&leader, |clock| is_near(clock.skew_ms, sign * STEP_MS)).await;
        cluster.wait_for_status_text("ClockSkewed").await;
        let status = cluster.pin_client("operator", &leader).get_status("sg").await.unwrap();
        assert!(status.head_age_ms < Some(HOUR.as_millis() as u64), "{status:?}");

        let late = build_transfer_with_deadline("sg:1:1", "sg:1:2", SignedDuration::ZERO);
        cluster.check_checkpoint_time("sg").await;
        wait_until("the deadline's period is closed", async || {
            let end = late.deadline.map(|deadline| deadline + TOLERANCE);
            cluster.read_statement("sg:1:1", end).await.summary.is_closed
        })
        .await;
        let outcome = cluster.send_transfer(&late).await;
        assert_outcome(&outcome, OutcomeStatus::Rejected, Some(Reason::DeadlineExpired));
        cluster.set_clock_offset(&leader, 0);
        cluster.wait_for_region_clocks("sg", |clock| is_near(clock.skew_ms, 0)).await;
    }
    cluster.check_time("sg:1:1", "sg:1:2").await;
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn feed_cursor_of_another_block_with_the_same_height_and_time_is_refused() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    cluster.set_clock_offset(&replicas[0], -STEP_SECONDS);
    cluster.set_clock_offset(&replicas[1], STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |it| it.source == TimeSource::None).await;
    let read_feed = async |cursor| {
        let query = FeedQuery { cursor, ..FeedQuery::default() };
        cluster.get_client("bank-1").get_events("sg", &query).await.map(|page| page.events)
    };
    let write_event = async || {
        cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
        read_feed(None).await.unwrap().pop().unwrap()
    };
    let [other, event] = wait_for_value("two blocks have one time", async || {
        Some([write_event().await, write_event().await]).filter(|it| it[0].time == it[1].time)
    })
    .await;
    let replace_block_tag = |tag| {
        let mut parts: Vec<_> = event.cursor.split('-').collect();
        parts[2] = tag;
        Some(parts.join("-"))
    };

    // The cursor that a bank would have if a restore had lost a block at the height of `event`.
    let lost_cursor = replace_block_tag(other.cursor.split('-').nth(2).unwrap());
    assert!(read_feed(lost_cursor).await.unwrap_err().has_code(ProblemCode::NotFound));
    let earlier_release_tag = format!("{:x}", event.time.as_millisecond());
    assert_eq!(read_feed(replace_block_tag(&earlier_release_tag)).await.unwrap(), []);
}

#[tokio::test]
async fn time_pauses_without_agreement_while_writes_and_elections_continue() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    cluster.set_clock_offset(&replicas[0], -STEP_SECONDS);
    cluster.set_clock_offset(&replicas[1], STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |clock| clock.source == TimeSource::None).await;
    cluster.wait_for_status_text("LedgerTimePaused").await;
    let paused_time = cluster.settle_before_deadline("sg:1:1", "sg:1:2").await;
    cluster.replace_leader("sg").await;
    assert_eq!(cluster.settle_before_deadline("sg:1:1", "sg:1:2").await, paused_time);
    let output = cluster.run_failing("admin time reset").await;
    assert!(output.contains("no majority of the clocks of sg agrees"), "{output}");

    cluster.set_clock_offset(&replicas[0], 0);
    cluster.check_time("sg:1:1", "sg:1:2").await;
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn deadline_that_passes_while_time_is_paused_is_never_credited() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.set_clock_offset(&replicas[0], -STEP_SECONDS);
    cluster.set_clock_offset(&replicas[1], STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |clock| clock.source == TimeSource::None).await;
    let [local, remote] = ["sg:1:1", "fra:1:1"]
        .map(|payer| build_transfer_with_deadline(payer, "sg:1:2", SignedDuration::ZERO));
    tokio::time::sleep(3 * TOLERANCE.unsigned_abs()).await;
    assert_outcome(&cluster.send_transfer(&remote).await, OutcomeStatus::Held, None);
    let client = cluster.pin_client("bank-1", &replicas[2]);
    let error = client.send_transfer(&local).await.unwrap_err().to_string();
    assert!(error.contains("time is paused"), "{error}");
    cluster
        .wait_for_checkpoint("fra", |checkpoint| {
            checkpoint.heads["fra"].time > remote.deadline.unwrap() + 5 * TOLERANCE
        })
        .await;

    // The outcome of this transfer does not wait behind that hold.
    cluster.settle_transfer("sg:1:1", "fra:1:2", 1).await;

    cluster.set_clock_offset(&replicas[0], 0);
    let expired = Some(Reason::DeadlineExpired);
    assert_eq!(cluster.wait_until_final(&remote).await, (OutcomeStatus::Refunded, expired));
    assert_outcome(&cluster.send_transfer(&local).await, OutcomeStatus::Rejected, expired);
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn undecidable_deadline_delays_no_transfer_from_another_source() {
    let cluster = SteppedCluster::start(&REGIONS, 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.set_clock_offset(&replicas[0], -STEP_SECONDS);
    cluster.set_clock_offset(&replicas[1], STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |clock| clock.source == TimeSource::None).await;
    let overdue = build_transfer_with_deadline("fra:1:1", "sg:1:2", SignedDuration::ZERO);
    let successor = build_transfer("fra:1:1", "sg:1:2", 10);
    tokio::time::sleep(3 * TOLERANCE.unsigned_abs()).await;
    for request in [&overdue, &successor] {
        assert_outcome(&cluster.send_transfer(request).await, OutcomeStatus::Held, None);
    }
    cluster
        .wait_for_checkpoint("sg", |checkpoint| &*checkpoint.totals["JPY"].in_flight == "11")
        .await;

    cluster.settle_transfer("va:1:1", "sg:1:2", 100).await;
    cluster.replace_leader("sg").await;
    cluster.settle_transfer("va:1:1", "sg:1:2", 100).await;
    cluster.settle_transfer("sg:1:1", "va:1:2", 100).await;
    assert_eq!(cluster.get_balances("sg:1:2").await, (1200, 0));

    cluster.set_region_offset("sg", 0);
    let refund = (OutcomeStatus::Refunded, Some(Reason::DeadlineExpired));
    assert_eq!(cluster.wait_until_final(&overdue).await, refund);
    assert_eq!(cluster.wait_until_final(&successor).await, (OutcomeStatus::Settled, None));
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn replica_whose_clock_is_behind_refuses_an_expired_credential() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    cluster.wait_for_region_clocks("sg", |clock| clock.source == TimeSource::Majority).await;
    let after_expiry_seconds = (i64::from(MAX_VALIDITY_DAYS) + 1) * 86_400;
    for (offset_seconds, is_served) in [(0, true), (after_expiry_seconds, false), (0, true)] {
        replicas[1..].iter().for_each(|replica| cluster.set_clock_offset(replica, offset_seconds));
        wait_until(&format!("the credential is served: {is_served}"), async || {
            let output = run_command(cluster.get_directory(), "status --timeout 2 --json").await;
            let overview: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            overview["regions"]["sg"][0]["clock"].is_object() == is_served
        })
        .await;
    }
}

#[tokio::test]
async fn wrong_majority_is_reported_and_overruled_by_the_other_regions() {
    let cluster = SteppedCluster::start(&REGIONS, 3).await;
    // A follower can lead at any time, so each must know of both other regions.
    cluster.check_time("fra:1:1", "sg:1:1").await;
    cluster.check_time("va:1:1", "sg:1:1").await;
    cluster.wait_for_region_clocks("sg", |clock| clock.sampled_region_count == 2).await;
    cluster.set_region_offset("sg", STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |clock| clock.source == TimeSource::OtherRegions).await;
    cluster.wait_for_status_text("RegionClocksSkewed").await;
    cluster.check_time("fra:1:1", "sg:1:1").await;
    cluster.replace_leader("sg").await;
    cluster.check_time("fra:1:1", "sg:1:1").await;
    cluster.check_time("sg:1:1", "fra:1:1").await;
    cluster.check_checkpoint_time("fra").await;
    cluster.wait_for_region_clocks("fra", |clock| is_near(clock.region_skew_ms, 0)).await;
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn isolated_wrong_majority_does_not_spread_and_is_reset() {
    let cluster = SteppedCluster::start(&REGIONS, 1).await;
    let replica = ReplicaName::new("sg", 0);
    cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    cluster.controller.kill(&replica).await.unwrap();
    cluster.set_clock_offset(&replica, STEP_SECONDS);
    // Only after a reboot does the uptime not contradict the clock.
    cluster.remove_watermark(&replica);
    cluster.restart_replicas(std::slice::from_ref(&replica)).await;
    let held = build_transfer_with_deadline("sg:1:1", "fra:1:1", HOUR);
    assert_outcome(&cluster.send_transfer(&held).await, OutcomeStatus::Held, None);
    let output = cluster.run_failing("admin time reset --region sg").await;
    assert!(output.contains("correct the wrong ones first"), "{output}");
    cluster.set_clock_offset(&replica, 0);
    cluster.controller.heal(None, false).await.unwrap();

    assert_eq!(cluster.wait_until_final(&held).await, (OutcomeStatus::Settled, None));
    let credit = cluster.read_statement("fra:1:1", None).await.entries.pop().unwrap();
    assert!(credit.original_time.unwrap() <= Timestamp::now(), "{credit:?}");
    cluster
        .wait_for_checkpoint("fra", |checkpoint| {
            checkpoint.heads["sg"].time > Timestamp::now() + HOUR
        })
        .await;
    cluster.check_checkpoint_time("fra").await;
    cluster.wait_for_status_text("LedgerTimeAhead").await;

    cluster.run_text("admin time reset --region sg").await;
    cluster.wait_for_clock(&replica, |clock| clock.ledger_lead_ms == 0).await;
    cluster.check_time("fra:1:1", "sg:1:1").await;
    cluster.cluster.check_invariants().await;
}

/// This is also the state in which release 0.1.0 leaves a ledger after one leader's wrong clock.
#[tokio::test]
async fn reset_brings_all_times_back_and_the_auditor_accepts_it() {
    let cluster = SteppedCluster::start(&REGIONS, 1).await;
    let run_audit = async |arguments: &str| {
        wait_for_value(arguments, async || {
            let output = run_command(cluster.get_directory(), &format!("audit {arguments}")).await;
            let stderr = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || stderr.contains("answer"), "{output:?}");
            output.status.success().then_some(())
        })
        .await;
    };
    let watch = "watch --cluster cluster.json --state watch.json --once";
    cluster.check_time("sg:1:1", "sg:1:2").await;
    let (closed_end, future) = (Timestamp::now(), Timestamp::now() + HOUR);
    REGIONS.iter().for_each(|region| cluster.set_region_offset(region, STEP_SECONDS));
    cluster.wait_for_checkpoint("sg", |it| it.time > future).await;
    wait_until("the statement closes early", async || {
        cluster.read_statement("sg:1:2", Some(future)).await.summary.is_closed
    })
    .await;
    REGIONS.iter().for_each(|region| cluster.set_region_offset(region, 0));
    let closed_statement = cluster.read_statement("sg:1:2", Some(closed_end)).await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 7).await;
    run_audit(watch).await;

    for region in REGIONS {
        let is_reported =
            |clock: &Clock| clock.checkpoint_lead_ms > 0 && is_near(clock.region_skew_ms, 0);
        cluster.wait_for_region_clocks(region, is_reported).await;
    }
    cluster.run_text("admin drain pause --region fra").await;
    cluster.run_text("admin time reset").await;
    for region in REGIONS {
        let is_current = |clock: &Clock| clock.ledger_lead_ms.max(clock.checkpoint_lead_ms) <= 1000;
        cluster.wait_for_region_clocks(region, is_current).await;
    }
    cluster.check_time("sg:1:1", "fra:1:1").await;
    cluster.check_checkpoint_time("va").await;

    // The transfer that was recorded in the future is booked at the time of the reset.
    cluster.restart_replicas(&[ReplicaName::new("sg", 0)]).await;
    assert_eq!(cluster.read_statement("sg:1:2", Some(closed_end)).await, closed_statement);
    let statement = cluster.read_statement("sg:1:2", Some(future)).await;
    let entry = statement.entries.last().unwrap();
    assert_eq!((entry.amount.as_str(), statement.summary.is_closed), ("7", false));
    assert!((closed_end..Timestamp::now()).contains(&entry.time), "{entry:?}");
    run_audit(watch).await;
    run_audit("export --cluster cluster.json --output export").await;
    run_audit("replay export --trust-root trust-root.json").await;
    cluster.cluster.check_invariants().await;
}

#[tokio::test]
async fn idle_ledger_stops_its_checkpoints_until_a_reconciliation_needs_one() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 3).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
    // Heads are 4 s apart after 66 idle seconds. A step of the clocks would count as activity.
    tokio::time::sleep(Duration::from_secs(60)).await;
    let latest = std::cell::Cell::new((0, Instant::now()));
    wait_until("there is no checkpoint for 3 s", async || {
        let asked_at = Instant::now();
        let number = cluster.wait_for_checkpoint("sg", |_| true).await.number;
        if number != latest.get().0 {
            latest.set((number, Instant::now()));
        }
        asked_at >= latest.get().1 + Duration::from_secs(3)
    })
    .await;
    let output = run_command(cluster.get_directory(), "reconcile --require-final").await;
    assert!(output.status.success(), "{output:?}");

    // Heads that are 4 s apart also arrive within the command's timeout, so its success does not
    // show that it ended the idle schedule.
    for region in &REGIONS[..2] {
        wait_until(&format!("two heads of {region} are under 1.5 s apart"), async || {
            let get_time = |checkpoint: &Checkpoint| checkpoint.heads[*region].time;
            let first_time = get_time(&cluster.wait_for_checkpoint("sg", |_| true).await);
            let next = cluster.wait_for_checkpoint("sg", |next| get_time(next) > first_time).await;
            get_time(&next).duration_since(first_time) < SignedDuration::from_millis(1500)
        })
        .await;
    }
}
