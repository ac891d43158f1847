//! Crashes, reboots and lost disks in a region of seven replicas, under load.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use zledger_bench::Report;
use zledger_client::Error;
use zledger_client::api::OutcomeStatus::Settled;
use zledger_client::api::{Position, TransferRequest};
use zledger_testbed::{Isolation, ReplicaName, get_default_link_conditions};

use crate::support::{
    Phases, TIMEOUT, TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until,
};

const PAYER: &str = "sg:1:1";
const PAYEE: &str = "sg:1:2";
/// Longer than the longest election timeout of a test cluster, which is 3 s.
const REFUSAL_DURATION: Duration = Duration::from_secs(5);
const TRANSFERS_PER_STAGE: usize = 50;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_continue_without_three_replicas_and_stop_without_four() {
    let cluster = TestCluster::start_one_region().await;
    let mut record = Record::open(&cluster).await;
    let script = async |phases: &Phases| {
        let replicas = cluster.list_leader_first("sg").await;
        cluster.kill_replicas(&replicas[..3]).await;
        phases.start_next().await;
        record.commit_transfers().await;

        // The surviving leader, if any, keeps receiving writes that it cannot commit.
        let leader = cluster.wait_for_leader("sg", None).await;
        let mut survivors = replicas[3..].to_vec();
        survivors.sort_by_key(|replica| *replica == leader);
        cluster.kill_replicas(&survivors[..1]).await;
        phases.start_next().await;
        assert_unavailable(&cluster, &survivors[1..]).await;
        phases.start_next().await;

        // This replica missed every write since the first fault.
        cluster.restart_replicas(&replicas[..1]).await;
        record.commit_transfers().await;
        record.check_replica(&replicas[0]).await;
    };
    let labels = ["kill", "four_alive", "three_alive", "resumed"];
    let report = cluster.run_under_load(&labels, script).await;
    assert!(count_acknowledged(&report, "four_alive", "sg") > 0);
    assert_eq!(count_acknowledged(&report, "three_alive", "sg"), 0);
    assert!(count_acknowledged(&report, "resumed", "sg") > 0);
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_region_resumes_with_four_replicas() {
    check_region_failure(false, 4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn region_that_lost_its_watermarks_resumes_with_all_replicas_and_no_operator() {
    check_region_failure(true, 7).await;
}

/// Kills all of `sg`, which must resume with `quorum_size` replicas and not with fewer. The former
/// leader is among the last to return.
async fn check_region_failure(loses_watermarks: bool, quorum_size: usize) {
    let conditions = get_default_link_conditions("sg", "fra");
    let cluster = TestCluster::start_two_regions(conditions, |_| {}).await;
    let mut record = Record::open(&cluster).await;
    let script = async |phases: &Phases| {
        record.commit_transfers().await;
        let mut replicas = cluster.list_leader_first("sg").await;
        replicas.reverse();
        let kills = replicas.iter().map(|replica| cluster.controller.kill(replica));
        join_all(kills).await.into_iter().for_each(Result::unwrap);
        if loses_watermarks {
            replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
        }
        phases.start_next().await;
        for replica in &replicas[..quorum_size - 1] {
            cluster.controller.restart(replica).await.unwrap();
        }
        assert_unavailable(&cluster, &replicas[..quorum_size - 1]).await;
        cluster.wait_for_progress("fra").await;
        phases.start_next().await;

        cluster.restart_replicas(&replicas[quorum_size - 1..quorum_size]).await;
        record.commit_transfers().await;
        cluster.restart_replicas(&replicas[quorum_size..]).await;
        join_all(replicas.iter().map(|replica| record.check_replica(replica))).await;
    };
    let report = cluster.run_under_load(&["before", "down", "resumed"], script).await;
    assert_eq!(count_acknowledged(&report, "down", "sg"), 0);
    assert!(count_acknowledged(&report, "down", "fra") > 0);
    assert!(count_acknowledged(&report, "resumed", "sg") > 0);
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_and_restored_replicas_catch_up_and_serve_the_full_history() {
    let cluster = TestCluster::start_one_region().await;
    let mut record = Record::open(&cluster).await;
    let script = async |_: &Phases| {
        let replicas = cluster.list_leader_first("sg").await;
        let (wiped, restored) = (&replicas[0], &replicas[1]);
        record.commit_transfers().await;
        cluster.controller.save_disk(restored).await.unwrap();
        record.commit_transfers().await;
        // The peers have snapshots past this history, so a snapshot alone would omit it.
        let height = record.get_last_height();
        wait_until("every replica has a snapshot", async || cluster.has_snapshots("sg", height))
            .await;

        cluster.controller.wipe(wiped).await.unwrap();
        cluster.controller.restore_disk(restored).await.unwrap();
        for replica in [wiped, restored] {
            cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
        }
        // From here on, no write commits and no read is confirmed without both of them.
        cluster.kill_replicas(&replicas[4..]).await;
        record.commit_transfers().await;
        for replica in [wiped, restored] {
            record.check_replica(replica).await;
            record.check_evidence(replica, &replicas[2]).await;
        }
    };
    cluster.run_under_load(&["catch_up"], script).await;
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_disk_and_three_stale_replicas_do_not_form_a_majority() {
    check_restored_disk(WatermarkState::Current, RecordState::Current).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_disk_without_its_watermark_and_three_stale_replicas_do_not_form_a_majority() {
    check_restored_disk(WatermarkState::Removed, RecordState::Current).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_restored_with_its_watermark_and_three_stale_replicas_do_not_form_a_majority() {
    check_restored_disk(WatermarkState::Restored, RecordState::Current).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_machine_without_its_watermark_and_three_stale_replicas_do_not_form_a_majority() {
    check_restored_disk(WatermarkState::Removed, RecordState::Removed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machine_restored_with_its_watermark_and_three_stale_replicas_do_not_form_a_majority() {
    check_restored_disk(WatermarkState::Restored, RecordState::Removed).await;
}

/// The state of the commit index beside the key.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordState {
    Current,
    Removed,
}

#[derive(Clone, Copy)]
enum WatermarkState {
    Current,
    Removed,
    Restored,
}

/// Plain Raft elects one of the four replicas that lack the later writes, and so loses them.
async fn check_restored_disk(watermark_state: WatermarkState, record_state: RecordState) {
    let cluster = TestCluster::start_one_region().await;
    let (controller, mut record) = (&cluster.controller, Record::open(&cluster).await);
    let script = async |phases: &Phases| {
        let replicas = cluster.list_leader_first("sg").await;
        let (majority, stale, restored) = (&replicas[..4], &replicas[4..], &replicas[3]);
        for replica in stale {
            controller.isolate(replica, Isolation::Full).await.unwrap();
        }
        let entries = std::fs::read_dir(cluster.load_config(restored).runtime_directory).unwrap();
        let watermark_path = (entries.map(|entry| entry.unwrap().path()))
            .find(|path| path.file_name().unwrap().to_str().unwrap().starts_with("marker-"))
            .unwrap();
        let watermark = std::fs::read(&watermark_path).unwrap();
        controller.save_disk(restored).await.unwrap();
        // A copy cannot be told from the original within the tolerance of file timestamps.
        tokio::time::sleep(Duration::from_millis(300)).await;
        record.commit_transfers().await;
        cluster.kill_replicas(majority).await;
        phases.start_next().await;
        if record_state == RecordState::Removed {
            cluster.remove_commit_record(restored);
        }
        match watermark_state {
            WatermarkState::Current => {}
            WatermarkState::Removed => cluster.remove_watermark(restored),
            WatermarkState::Restored => std::fs::write(watermark_path, watermark).unwrap(),
        }
        controller.restore_disk(restored).await.unwrap();
        for replica in stale {
            controller.rejoin(replica).await.unwrap();
        }
        assert_unavailable(&cluster, &replicas[3..]).await;
        for replica in &replicas[3..] {
            let height = cluster.get_replica_status(replica).await.unwrap().height;
            assert!(height < record.get_last_height(), "{replica} has the later writes");
        }
        phases.start_next().await;

        // One replica that has the later writes is enough.
        cluster.restart_replicas(&replicas[1..2]).await;
        record.commit_transfers().await;
        join_all(replicas[3..].iter().map(|replica| record.check_replica(replica))).await;
    };
    let report = cluster.run_under_load(&["minority_cut", "restored", "resumed"], script).await;
    assert!(count_acknowledged(&report, "minority_cut", "sg") > 0);
    assert_eq!(count_acknowledged(&report, "restored", "sg"), 0);
    cluster.check_invariants().await;
}

fn count_acknowledged(report: &Report, label: &str, region: &str) -> u64 {
    report.phases[label].regions[region].acknowledged_count
}

/// Checks that `replicas` run, and answer neither a write nor a read for longer than an election.
async fn assert_unavailable(cluster: &TestCluster, replicas: &[ReplicaName]) {
    let check_replica = async |replica: &ReplicaName| {
        wait_for_value("the replica runs", async || cluster.get_replica_status(replica).await)
            .await;
        let client =
            cluster.pin_client("bank-1", replica).with_retries(true).with_timeout(REFUSAL_DURATION);
        // It may commit later, and is then rejected, so it changes no balance.
        let (request, account) = (build_transfer(PAYER, PAYEE, 1_000_000_000), PAYER.into());
        let (write, read) =
            tokio::join!(client.send_transfer(&request), client.get_account(&account));
        assert!(
            matches!(write, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_))),
            "{write:?}"
        );
        assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
    };
    join_all(replicas.iter().map(check_replica)).await;
}

/// Acknowledged transfers of 1 from [`PAYER`] to [`PAYEE`], with their positions.
struct Record<'a> {
    cluster: &'a TestCluster,
    requests: Vec<TransferRequest>,
    positions: Vec<Position>,
}

impl<'a> Record<'a> {
    async fn open(cluster: &'a TestCluster) -> Self {
        cluster.open_account(PAYER, 1_000_000).await;
        cluster.open_account(PAYEE, 0).await;
        Self { cluster, requests: Vec::new(), positions: Vec::new() }
    }

    /// Waits until the load has made progress, and then adds transfers to the record.
    async fn commit_transfers(&mut self) {
        self.cluster.wait_for_progress("sg").await;
        for _ in 0..TRANSFERS_PER_STAGE {
            let request = build_transfer(PAYER, PAYEE, 1);
            let outcome = self.cluster.send_transfer(&request).await;
            assert_outcome(&outcome, Settled, None);
            self.requests.push(request);
            self.positions.push(outcome.position);
        }
    }

    fn get_last_height(&self) -> u64 {
        self.positions.last().unwrap().height
    }

    /// Checks that `replica` has every transfer at its position, and the resulting balance.
    async fn check_replica(&self, replica: &ReplicaName) {
        let transfers = self.cluster.lookup_transfers(replica, &self.requests).await;
        for (transfer, position) in transfers.iter().zip(&self.positions) {
            assert_eq!((transfer.status, &transfer.position), (Settled, position), "{replica}");
        }
        let client = self.cluster.pin_client("bank-1", replica).with_retries(true);
        let account = client.get_account(&PAYEE.into()).await.unwrap();
        assert_eq!(account.available, self.requests.len().to_string().as_str(), "{replica}");
    }

    /// Checks that `replica` serves the same checkpoints and proofs as `reference`.
    async fn check_evidence(&self, replica: &ReplicaName, reference: &ReplicaName) {
        let height = self.get_last_height();
        let covering = self
            .cluster
            .wait_for_checkpoint("sg", |checkpoint| checkpoint.heads["sg"].height >= height);
        let latest = covering.await.number;
        let fetch_evidence = async |replica| {
            let client = self.cluster.pin_client("auditor", replica).with_retries(true);
            let checkpoints = (1..=latest).map(|number| client.get_checkpoint("sg", Some(number)));
            let proofs = (self.requests.iter())
                .map(|request| client.get_proof("sg", request.id, Some(1), Some(latest)));
            let mut checkpoints = try_join_all(checkpoints).await.unwrap();
            // Each replica signs the note itself.
            checkpoints.iter_mut().for_each(|checkpoint| checkpoint.note.clear());
            (checkpoints, try_join_all(proofs).await.unwrap())
        };
        assert_eq!(fetch_evidence(replica).await, fetch_evidence(reference).await);
    }
}
