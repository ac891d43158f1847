//! Clocks that nothing confirms move no time, and decide no request.

use std::time::Duration;

use uuid::Uuid;

use super::*;
use crate::iso20022::payment::send_message;

/// How long a request that must not be decided is resent.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a restarted region waits for the others before it accepts its clocks.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

impl SteppedCluster {
    /// Restarts the only replica of `sg` with its clock at `offset_seconds`.
    async fn restart_with_offset(&self, offset_seconds: i64) {
        let replica = ReplicaName::new("sg", 0);
        self.controller.kill(&replica).await.unwrap();
        self.set_clock_offset(&replica, offset_seconds);
        self.restart_replicas(&[replica]).await;
    }

    /// Like [`Self::restart_with_offset`], but the uptime no longer shows the downtime.
    async fn reboot_with_offset(&self, offset_seconds: i64) {
        let replica = ReplicaName::new("sg", 0);
        self.controller.kill(&replica).await.unwrap();
        self.remove_watermark(&replica);
        self.set_clock_offset(&replica, offset_seconds);
        self.restart_replicas(&[replica]).await;
    }

    /// Asserts that `request` gets no outcome from `replica`, and a refusal that names the cause.
    async fn check_undecided(&self, replica: &ReplicaName, request: &TransferRequest) {
        let client = self.pin_client("bank-1", replica).with_timeout(REFUSAL_TIMEOUT);
        wait_until("the refusal names the time", async || {
            let error = client.send_transfer(request).await.unwrap_err();
            format!("{error:?}").contains("time is paused or unconfirmed")
        })
        .await;
    }
}

#[tokio::test]
async fn suspension_of_a_cut_off_region_moves_no_booking_time() {
    const SUSPENSION_SECONDS: u64 = 3;
    let cluster = SteppedCluster::start(&REGIONS[..2], 1).await;
    let [replica, other] = [0, 1].map(|index| ReplicaName::new(REGIONS[index], 0));
    cluster.controller.kill(&other).await.unwrap();
    cluster.controller.pause(&replica).await.unwrap();
    // The monotonic clock must not decrease, so the pause lasts longer than the suspension.
    tokio::time::sleep(Duration::from_millis(1000 * SUSPENSION_SECONDS + 500)).await;
    cluster.set_shim_value(&replica, "suspension", SUSPENSION_SECONDS as i64);
    cluster.controller.resume(&replica).await.unwrap();
    let sent_time = Timestamp::now();
    let time = cluster.settle_before_deadline("sg:1:1", "sg:1:2").await;
    assert!(time + TOLERANCE >= sent_time, "sent at {sent_time}, booked at {time}");
}

#[tokio::test]
async fn successive_minorities_with_one_offset_move_no_time() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    for _ in 0..3 {
        let leader = cluster.wait_for_leader("sg", None).await;
        let replicas = cluster.topology.list_replicas();
        let follower = replicas.iter().find(|it| **it != leader).unwrap();
        for replica in [follower, &leader] {
            cluster.set_clock_offset(replica, STEP_SECONDS);
            cluster.check_time("sg:1:1", "sg:1:2").await;
            // The others sample this clock once a second.
            tokio::time::sleep(Duration::from_millis(1200)).await;
            cluster.set_clock_offset(replica, 0);
        }
    }
}

#[tokio::test]
async fn restart_with_a_small_lead_moves_no_time() {
    let cluster = SteppedCluster::start(&REGIONS, 1).await;
    cluster.restart_with_offset(30).await;
    cluster.check_time("sg:1:1", "sg:1:2").await;
    cluster.reboot_with_offset(30).await;
    cluster.check_time("sg:1:1", "sg:1:2").await;
}

#[tokio::test]
async fn restart_that_the_other_region_contradicts_decides_no_scheduled_payment() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 1).await;
    cluster.reboot_with_offset(STEP_SECONDS).await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    let (now, id) = (Timestamp::now(), Uuid::new_v4());
    let message = format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>M</MsgId><CreDtTm>{now:.0}</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>\
         <CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><UETR>{id}</UETR></PmtId>\
         <IntrBkSttlmAmt Ccy=\"JPY\">1</IntrBkSttlmAmt><XpryDtTm>{:.0}</XpryDtTm>\
         <DbtrAcct><Id><Othr><Id>sg:1:1</Id></Othr></Id></DbtrAcct>\
         <CdtrAcct><Id><Othr><Id>sg:1:2</Id></Othr></Id></CdtrAcct>\
         </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        now + HOUR
    );
    let client = cluster.pin_client("bank-1", &ReplicaName::new("sg", 0));
    send_message(&client.with_timeout(REFUSAL_TIMEOUT), message.clone()).await.unwrap_err();
    cluster.set_region_offset("sg", 0);
    assert_eq!(send_message(cluster.get_client("bank-1"), message).await.unwrap(), ["ACSC"]);
    cluster.check_time("sg:1:1", "sg:1:2").await;
}

#[tokio::test]
async fn step_of_one_region_of_two_moves_no_time() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 1).await;
    cluster.set_region_offset("sg", STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |it| is_near(it.region_skew_ms, STEP_MS)).await;
    cluster.check_time("fra:1:1", "sg:1:1").await;
}

#[tokio::test]
async fn step_during_an_outage_moves_no_time_even_after_a_rolling_restart() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    // This restart discards the samples of the other region.
    cluster.kill_replicas(&cluster.topology.list_replicas()).await;
    cluster.restart_replicas(&replicas).await;
    cluster.check_time("sg:1:1", "sg:1:2").await;
    let is_confirmed = |it: &Clock| it.source == TimeSource::Majority && !it.is_unconfirmed;
    cluster.wait_for_region_clocks("sg", is_confirmed).await;
    cluster.set_region_offset("sg", STEP_SECONDS);
    for replica in &replicas {
        cluster.restart_replicas(std::slice::from_ref(replica)).await;
        cluster.wait_for_clock(replica, |it| it.skew_ms.is_some()).await;
    }
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
    let statement = cluster.read_statement("sg:1:2", Some(Timestamp::now() + HOUR)).await;
    assert!(!statement.summary.is_closed, "{statement:?}");
    let request = build_transfer_with_deadline("sg:1:1", "sg:1:2", HOUR);
    cluster.check_undecided(&replicas[0], &request).await;
    cluster.set_region_offset("sg", 0);
    assert_outcome(&cluster.send_transfer(&request).await, OutcomeStatus::Settled, None);
}

/// Kills `fra` once it has contradicted the clock of `sg`, and restarts `sg` with that clock.
async fn check_contradiction_after_restart(offset_seconds: i64, deadline_delay: SignedDuration) {
    let cluster = SteppedCluster::start(&REGIONS[..2], 1).await;
    let [replica, other] = [0, 1].map(|index| ReplicaName::new(REGIONS[index], 0));
    cluster.reboot_with_offset(offset_seconds).await;
    cluster.wait_for_clock(&replica, |it| is_near(it.region_skew_ms, 1000 * offset_seconds)).await;
    cluster.controller.kill(&other).await.unwrap();
    let request = build_transfer_with_deadline("sg:1:1", "sg:1:2", deadline_delay);
    tokio::time::sleep(REFUSAL_TIMEOUT).await;
    cluster.check_undecided(&replica, &request).await;
    cluster.restart_with_offset(offset_seconds).await;
    tokio::time::sleep(CONFIRMATION_TIMEOUT + 2 * REFUSAL_TIMEOUT).await;
    cluster.check_undecided(&replica, &request).await;
    cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;

    cluster.set_region_offset("sg", 0);
    let status = cluster.send_transfer(&request).await.status;
    assert_eq!(status == OutcomeStatus::Settled, deadline_delay.is_positive(), "{status:?}");
}

#[tokio::test]
async fn contradicted_clock_expires_no_deadline_after_a_restart_in_an_outage() {
    check_contradiction_after_restart(STEP_SECONDS, HOUR).await;
}

#[tokio::test]
async fn contradicted_clock_settles_no_expired_transfer_after_a_restart_in_an_outage() {
    check_contradiction_after_restart(-STEP_SECONDS, SignedDuration::ZERO).await;
}

#[tokio::test]
async fn deadline_that_passes_while_time_is_paused_settles_nothing() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    // First no majority agrees, and then a majority is behind.
    for offset_seconds in [STEP_SECONDS, -STEP_SECONDS] {
        cluster.check_time("fra:1:1", "sg:1:2").await;
        cluster.set_clock_offset(&replicas[0], -STEP_SECONDS);
        cluster.set_clock_offset(&replicas[1], offset_seconds);
        wait_until("ledger time is paused", async || {
            let end = Timestamp::now() - 7 * TOLERANCE;
            cluster.settle_transfer("sg:1:1", "sg:1:2", 1).await;
            !cluster.read_statement("sg:1:2", Some(end)).await.summary.is_closed
        })
        .await;
        let [local, remote] =
            ["sg:1:1", "fra:1:1"].map(|it| build_transfer_with_deadline(it, "sg:1:2", -TOLERANCE));
        cluster.send_transfer(&remote).await;
        cluster.check_undecided(&replicas[2], &local).await;
        cluster.settle_transfer("sg:1:1", "fra:1:2", 1).await;

        cluster.set_region_offset("sg", 0);
        let reason = Some(Reason::DeadlineExpired);
        assert_outcome(&cluster.send_transfer(&local).await, OutcomeStatus::Rejected, reason);
        assert_eq!(cluster.wait_until_final(&remote).await, (OutcomeStatus::Refunded, reason));
    }
}

#[tokio::test]
async fn paused_ledger_time_in_the_future_expires_no_deadline_and_closes_no_statement() {
    let cluster = SteppedCluster::start(&["sg"], 3).await;
    let (replicas, end) = (cluster.topology.list_replicas(), Timestamp::now() + HOUR);
    for offset_seconds in [STEP_SECONDS, 0] {
        cluster.kill_replicas(&replicas).await;
        replicas.iter().for_each(|it| cluster.remove_watermark(it));
        cluster.set_region_offset("sg", offset_seconds);
        cluster.restart_replicas(&replicas).await;
        wait_until("the period is closed only by clocks that are ahead", async || {
            let is_closed = cluster.read_statement("sg:1:2", Some(end)).await.summary.is_closed;
            is_closed == (offset_seconds > 0)
        })
        .await;
    }
    cluster.set_clock_offset(&replicas[0], -60);
    cluster.set_clock_offset(&replicas[1], 60);
    cluster.wait_for_region_clocks("sg", |it| it.source == TimeSource::None).await;
    let request = build_transfer_with_deadline("sg:1:1", "sg:1:2", HOUR);
    cluster.check_undecided(&replicas[2], &request).await;
    let query = StatementQuery { to: Some(end), ..StatementQuery::default() };
    let client = cluster.pin_client("bank-1", &replicas[2]).with_timeout(REFUSAL_TIMEOUT);
    let statement = client.get_account_statement(&"sg:1:2".into(), &query).await;
    assert!(!statement.is_ok_and(|it| it.summary.is_closed));
}

#[tokio::test]
async fn clocks_that_are_behind_do_not_revive_a_drain_pause() {
    let cluster = SteppedCluster::start(&REGIONS[..2], 1).await;
    cluster.run_text("admin drain pause --region sg --seconds 1").await;
    let end = Timestamp::now() + 3 * TOLERANCE;
    cluster.wait_for_checkpoint("sg", |it| it.time >= end).await;
    cluster.set_region_offset("sg", -STEP_SECONDS);
    cluster.wait_for_region_clocks("sg", |it| it.is_unconfirmed).await;
    let request = build_transfer("fra:1:1", "sg:1:2", 1);
    cluster.send_transfer(&request).await;
    assert_eq!(cluster.wait_until_final(&request).await, (OutcomeStatus::Settled, None));
}

#[tokio::test]
async fn reset_is_refused_while_the_other_regions_are_ahead() {
    let cluster = SteppedCluster::start(&REGIONS, 1).await;
    REGIONS.iter().for_each(|region| cluster.set_region_offset(region, STEP_SECONDS));
    let future = Timestamp::now() + HOUR;
    cluster
        .wait_for_checkpoint("sg", |it| it.heads.get("sg").is_some_and(|it| it.time > future))
        .await;
    cluster.set_region_offset("sg", 0);
    cluster.wait_for_region_clocks("sg", |it| is_near(it.region_skew_ms, -STEP_MS)).await;
    wait_until("the refusal names the other regions", async || {
        let output = cluster.run_failing("admin time reset --region sg --timeout 3").await;
        output.contains("behind the other regions'")
    })
    .await;

    REGIONS.iter().for_each(|region| cluster.set_region_offset(region, 0));
    cluster.wait_for_region_clocks("sg", |it| is_near(it.region_skew_ms, 0)).await;
    cluster.run_text("admin time reset --region sg").await;
    cluster.check_time("sg:1:1", "sg:1:2").await;
}

/// Returns the closed camt.053 of one period before and after a reset. The ledger has one region, so
/// nothing contradicts the clock with which it reboots.
async fn fetch_statements_around_reset() -> [String; 2] {
    let cluster = SteppedCluster::start(&["sg"], 1).await;
    let end = Timestamp::now() + HOUR;
    let is_closed = async || cluster.read_statement("sg:1:2", Some(end)).await.summary.is_closed;
    let fetch_statement = async || {
        cluster.reboot_with_offset(STEP_SECONDS).await;
        wait_until("the period is closed", is_closed).await;
        cluster.run_text(&format!("account statement sg:1:2 --format camt053 --to {end:.0}")).await
    };
    let first = fetch_statement().await;
    cluster.reboot_with_offset(0).await;
    wait_until("the period is known not to have ended", async || !is_closed().await).await;
    cluster.run_text("admin time reset").await;
    cluster.check_time("sg:1:1", "sg:1:2").await;
    // `region-time` keeps the contradiction for up to 1 s, which can delay the next clock by 60 s.
    tokio::time::sleep(REFUSAL_TIMEOUT).await;
    [first, fetch_statement().await]
}

#[tokio::test]
async fn statement_that_a_reset_reopened_has_another_id() {
    let statements = fetch_statements_around_reset().await;
    let [first, second] = statements.each_ref().map(|it| it.split("MsgId>").nth(1).unwrap());
    assert_ne!(first, second);
}

#[tokio::test]
#[should_panic(expected = "a closed statement changed")]
async fn statement_that_closed_after_an_unwitnessed_restart_never_changes() {
    let statements = fetch_statements_around_reset().await;
    // The ids differ by design, so only the entries are compared.
    let [first, second] = statements.each_ref().map(|it| it.split("<Ntry>").skip(1));
    assert!(first.eq(second), "a closed statement changed");
}
