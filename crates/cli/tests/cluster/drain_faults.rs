//! Leader and link faults while a backlog drains from `sg` to `fra`.
//!
//! The link is narrow, so that the drain lasts for seconds on a machine of any speed. Each test
//! reads the channel's counters before and after a fault, to confirm that it hit the drain.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::api::{LinkMode, MAX_BATCH_ITEMS, OutcomeStatus, ReceiptMode};
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{ReplicaAction, ReplicaName};
use zledger_types::LinkSettings;

use crate::support::{Phases, TestCluster, assert_outcome, build_transfer, wait_until};

const LINK: Option<[&str; 2]> = Some(["sg", "fra"]);
const PAYER: &str = "sg:1:1";
const PAYEE: &str = "fra:1:1";
/// Receives a transfer that is sent after the backlog.
const LATE_PAYEE: &str = "fra:1:2";
const LARGE_BACKLOG_COUNT: u64 = 100_000;
/// A leader fault gets a new backlog once more than this share of the current one is final.
const MAX_FAULT_PERCENT: u64 = 60;
const FLAP_INTERVAL: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_leaders_do_not_lose_or_repeat_any_part_of_a_drain() {
    check_leader_faults(ReplicaAction::Kill, ReplicaAction::Restart, 4.0, 120_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_leaders_do_not_lose_or_repeat_any_part_of_a_drain() {
    check_leader_faults(ReplicaAction::Pause, ReplicaAction::Resume, 4.0, 120_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_leaders_do_not_stall_a_drain_at_one_megabit() {
    check_leader_faults(ReplicaAction::Kill, ReplicaAction::Restart, 1.0, 40_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_leaders_do_not_stall_a_drain_at_one_megabit() {
    check_leader_faults(ReplicaAction::Pause, ReplicaAction::Resume, 1.0, 40_000).await;
}

/// Applies `fault` to the leader of the source, the destination and both. Each former leader
/// returns while its successor continues the drain.
async fn check_leader_faults(
    fault: ReplicaAction,
    recovery: ReplicaAction,
    bandwidth_mbit: f64,
    backlog_count: u64,
) {
    let cluster = TestCluster::start_two_regions(build_link(bandwidth_mbit), |options| {
        options.snapshot_interval = Some(20_000)
    })
    .await;
    open_accounts(&cluster).await;
    let mut buffered_count = backlog_count;
    let script = async |phases: &Phases| {
        let mut backlog = Backlog::buffer_transfers(&cluster, backlog_count).await;
        phases.start_next().await;
        cluster.controller.heal(LINK, false).await.unwrap();
        backlog.wait_for_percent(5).await;
        for regions in [&["sg"][..], &["fra"], &["sg", "fra"]] {
            // The drain continues while the test is descheduled, and could end before the fault.
            if backlog.get_final_percent().await > MAX_FAULT_PERCENT {
                backlog.wait_for_percent(100).await;
                backlog = Backlog::buffer_transfers(&cluster, backlog_count).await;
                buffered_count += backlog_count;
                cluster.controller.heal(LINK, false).await.unwrap();
                backlog.wait_for_percent(5).await;
            }
            let (leaders, percent) = backlog.stop_leaders(regions, fault).await;
            backlog.wait_for_percent(percent + 5).await;
            apply_action(&cluster, &leaders, recovery).await;
            backlog.wait_for_percent(percent + 8).await;
        }
        backlog.wait_for_percent(100).await;
    };
    cluster.run_under_load(&["outage", "drain"], script).await;
    assert_eq!(cluster.get_balances(PAYEE).await, (buffered_count, 0));
    cluster.check_invariants().await;
}

/// The report of this test has the p99 ratios of the phases. They are not asserted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_backlog_drains_in_order_under_load_through_crashes_and_a_flapping_link() {
    let cluster = start_large_backlog_cluster().await;
    let script = async |phases: &Phases| {
        let backlog = Backlog::buffer_transfers(&cluster, LARGE_BACKLOG_COUNT).await;
        phases.start_next().await;
        cluster.controller.heal(LINK, false).await.unwrap();
        backlog.wait_for_percent(5).await;
        let drain_with_faults = async {
            backlog.wait_for_percent(50).await;
            phases.start_next().await;
            backlog.finish_with_faults().await;
        };
        tokio::join!(drain_with_faults, check_first_in_first_out(&cluster));
    };
    cluster.run_under_load(&["outage", "drain", "faults"], script).await;
    assert_eq!(cluster.get_balances(PAYEE).await, (LARGE_BACKLOG_COUNT, 0));
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_backlog_drains_without_new_traffic_through_crashes_and_a_flapping_link() {
    let cluster = start_large_backlog_cluster().await;
    let backlog = Backlog::buffer_transfers(&cluster, LARGE_BACKLOG_COUNT).await;
    cluster.controller.heal(LINK, false).await.unwrap();
    backlog.wait_for_percent(50).await;
    backlog.finish_with_faults().await;
    assert_eq!(cluster.get_balances(PAYEE).await, (LARGE_BACKLOG_COUNT, 0));
    cluster.check_invariants().await;
}

async fn start_large_backlog_cluster() -> TestCluster {
    let cluster = TestCluster::start_two_regions(build_link(4.0), |options| {
        // A flapping link never completes its hold-down, so only flushes advance the drain.
        options.link_settings = LinkSettings { flush_age_ms: 15_000, ..LinkSettings::default() };
        options.snapshot_interval = None;
    })
    .await;
    open_accounts(&cluster).await;
    cluster
}

/// Sends a transfer during the drain. Its wait must be visible, and it must not overtake the backlog.
async fn check_first_in_first_out(cluster: &TestCluster) {
    let request = build_transfer(PAYER, LATE_PAYEE, 1);
    assert_outcome(&cluster.send_transfer(&request).await, OutcomeStatus::Held, None);
    let link = cluster.get_link("sg", "fra").await;
    assert!(link.buffered_count > 1 && link.oldest_held_age_ms > Some(0), "{link:?}");
    wait_until("the late transfer is credited", async || {
        cluster.get_balances(LATE_PAYEE).await.0 == 1
    })
    .await;
    assert_eq!(cluster.get_balances(PAYEE).await, (LARGE_BACKLOG_COUNT, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_way_cut_that_loses_outcomes_keeps_credited_transfers_held_until_the_heal() {
    // The load always has transfers within this round trip, whose outcomes the cut then drops.
    let conditions = LinkConditions { rtt_ms: 300.0, ..build_link(100.0) };
    let cluster = TestCluster::start_two_regions(conditions, |_| {}).await;
    open_accounts(&cluster).await;
    let get_link = async |region, remote_region| {
        cluster.get_newest_status(region).await.links[remote_region].clone()
    };
    let script = async |_: &Phases| {
        wait_until("holds are flowing", async || {
            let link = get_link("sg", "fra").await;
            link.mode == LinkMode::Connected && link.resolved_count > 0
        })
        .await;
        cluster.controller.cut(Some(["fra", "sg"]), true).await.unwrap();
        wait_until("sg is autonomous", async || {
            get_link("sg", "fra").await.mode == LinkMode::Autonomous
        })
        .await;
        let (source, destination) = (get_link("sg", "fra").await, get_link("fra", "sg").await);
        let lost_count = destination.received_count - source.resolved_count;
        println!("fra decided {lost_count} transfers whose outcomes were lost");
        assert!(lost_count > 0);

        tokio::join!(cluster.wait_for_progress("sg"), cluster.wait_for_progress("fra"));
        let later = get_link("sg", "fra").await;
        assert!(later.sent_count > source.sent_count);
        assert_eq!(later.resolved_count, source.resolved_count);

        cluster.controller.heal(LINK, false).await.unwrap();
        wait_until("the held transfers are final", async || {
            get_link("sg", "fra").await.resolved_count >= later.sent_count
        })
        .await;
    };
    cluster.run_under_load(&["one_way_cut"], script).await;
    cluster.check_invariants().await;
}

fn build_link(bandwidth_mbit: f64) -> LinkConditions {
    LinkConditions { rtt_ms: 60.0, bandwidth_mbit, ..LinkConditions::default() }
}

async fn open_accounts(cluster: &TestCluster) {
    cluster.open_account(PAYER, 1_000_000).await;
    cluster.open_accounts(&[PAYEE.into(), LATE_PAYEE.into()], 0).await;
}

async fn apply_action(cluster: &TestCluster, replicas: &[ReplicaName], action: ReplicaAction) {
    let actions = replicas.iter().map(|replica| cluster.controller.apply_action(replica, action));
    join_all(actions).await.into_iter().for_each(Result::unwrap);
}

/// Transfers of 1 from [`PAYER`] to [`PAYEE`], buffered behind a cut link.
struct Backlog<'a> {
    cluster: &'a TestCluster,
    /// Their sequence numbers in the channel, with those of any load in between.
    sequences: Range<u64>,
    /// The bytes that the link had carried to `fra` before the drain.
    initial_bytes: u64,
}

impl<'a> Backlog<'a> {
    /// Cuts the link, and buffers `count` transfers.
    async fn buffer_transfers(cluster: &'a TestCluster, count: u64) -> Self {
        cluster.controller.cut(LINK, false).await.unwrap();
        let get_link = async || cluster.get_newest_status("sg").await.links["fra"].clone();
        wait_until("sg is autonomous", async || get_link().await.mode == LinkMode::Autonomous)
            .await;
        let start = get_link().await.sent_count;
        let requests: Vec<_> = (0..count).map(|_| build_transfer(PAYER, PAYEE, 1)).collect();
        for batch in requests.chunks(MAX_BATCH_ITEMS) {
            let reply = cluster.get_owner(PAYER).send_transfers(batch, ReceiptMode::Shared).await;
            for result in reply.unwrap().results {
                assert_outcome(&result.into_result().unwrap(), OutcomeStatus::Held, None);
            }
        }
        let sequences = start..get_link().await.sent_count;
        Self { cluster, sequences, initial_bytes: count_forwarded_bytes(cluster).await }
    }

    fn to_percent(&self, sequence: u64) -> u64 {
        let Range { start, end } = self.sequences;
        (sequence.clamp(start, end) - start) * 100 / (end - start)
    }

    /// Returns the share of the backlog that is final at the source.
    async fn get_final_percent(&self) -> u64 {
        self.to_percent(self.cluster.get_newest_status("sg").await.links["fra"].resolved_count)
    }

    async fn wait_for_percent(&self, percent: u64) {
        wait_until(&format!("{percent}% of the backlog is final"), async || {
            self.get_final_percent().await >= percent.min(100)
        })
        .await;
    }

    /// Applies `fault` to the leaders of `regions` at once, and checks that the drain had started
    /// before it and is incomplete after it. Returns them, and the share that `fra` has decided.
    async fn stop_leaders(
        &self,
        regions: &[&str],
        fault: ReplicaAction,
    ) -> (Vec<ReplicaName>, u64) {
        let cluster = self.cluster;
        let leaders =
            join_all(regions.iter().map(|region| cluster.wait_for_leader(region, None))).await;
        let final_percent = self.get_final_percent().await;
        apply_action(cluster, &leaders, fault).await;
        let received_count = cluster.get_newest_status("fra").await.links["sg"].received_count;
        let decided_percent = self.to_percent(received_count);
        println!("{fault:?} in {regions:?}: {final_percent}% final, {decided_percent}% decided");
        assert!(final_percent > 0 && decided_percent < 100, "the fault missed the drain");
        (leaders, decided_percent)
    }

    /// Kills both leaders, flaps the link until the backlog is final, and checks that the drain
    /// resumed near the point at which it stopped.
    async fn finish_with_faults(&self) {
        let (cluster, controller) = (self.cluster, &self.cluster.controller);
        let (leaders, percent) = self.stop_leaders(&["sg", "fra"], ReplicaAction::Kill).await;
        let first_bytes = count_forwarded_bytes(cluster).await - self.initial_bytes;
        controller.cut(LINK, false).await.unwrap();
        let flap_link = async {
            loop {
                tokio::time::sleep(FLAP_INTERVAL).await;
                controller.heal(LINK, false).await.unwrap();
                tokio::time::sleep(FLAP_INTERVAL).await;
                println!("cut at {}% final", self.get_final_percent().await);
                controller.cut(LINK, false).await.unwrap();
            }
        };
        tokio::select! {
            () = flap_link => {}
            () = self.wait_for_percent(100) => {}
        }
        controller.heal(LINK, false).await.unwrap();

        // A single restart from the beginning would send `percent` of the backlog again.
        let total_bytes = count_forwarded_bytes(cluster).await - self.initial_bytes;
        let sent_percent = total_bytes * percent / first_bytes;
        println!("the link carried {sent_percent}% of the backlog's size: {total_bytes} bytes");
        assert!(sent_percent < 100 + percent);
        apply_action(cluster, &leaders, ReplicaAction::Restart).await;
    }
}

async fn count_forwarded_bytes(cluster: &TestCluster) -> u64 {
    let links = cluster.controller.get_status().await.unwrap().links;
    links.iter().find(|link| link.source == "sg").unwrap().statistics.forwarded_bytes
}
