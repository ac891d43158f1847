//! Global checkpoints and remote reads while links are cut.

use std::time::Duration;

use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_client::api::{Account, Checkpoint, LinkMode, Position};
use zledger_client::{Client, Error, Method};
use zledger_testbed::ReplicaName;

use crate::support::{
    CURRENCY, TIMEOUT, TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until,
};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];

#[tokio::test]
async fn two_regions_keep_checkpointing_whichever_region_is_cut_off() {
    let cluster = start_funded_cluster(1).await;
    // One of the three rounds cuts off the leader of the global group.
    for isolated_region in REGIONS {
        let connected_regions: Vec<_> =
            REGIONS.into_iter().filter(|&region| region != isolated_region).collect();
        for region in &connected_regions {
            cluster.controller.cut(Some([isolated_region, region]), false).await.unwrap();
        }
        let isolated_position = send_local_transfer(&cluster, isolated_region).await;
        for _ in 0..2 {
            let checkpoint = write_and_wait_for_checkpoint(&cluster, &connected_regions).await;
            assert!(!is_covered(&isolated_position, &checkpoint), "{checkpoint:?}");
        }
        cluster.controller.heal(None, false).await.unwrap();
        write_and_wait_for_checkpoint(&cluster, &REGIONS).await;
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn all_regions_keep_checkpointing_and_reading_each_other_with_one_link_cut() {
    check_each_cut_link(false).await;
}

#[tokio::test]
async fn all_regions_keep_checkpointing_and_reading_each_other_beside_a_detour() {
    check_each_cut_link(true).await;
}

async fn check_each_cut_link(allows_detours: bool) {
    let cluster = TestCluster::start_with_options(&REGIONS, 1, |options| {
        options.allows_detours = allows_detours
    });
    let cluster = open_accounts(cluster.await).await;
    for (round, link @ [first, second]) in (1..).zip([["sg", "fra"], ["fra", "va"], ["va", "sg"]]) {
        cluster.controller.cut(Some(link), false).await.unwrap();
        let request = build_transfer(&format!("{first}:1:1"), &format!("{second}:1:1"), 7);
        assert_outcome(&cluster.send_transfer(&request).await, Held, None);
        if allows_detours {
            assert_eq!(cluster.wait_until_final(&request).await, (Settled, None));
        }

        let checkpoint = write_and_wait_for_checkpoint(&cluster, &REGIONS).await;
        assert_eq!(checkpoint.totals[CURRENCY].in_flight, if allows_detours { "0" } else { "7" });
        for (reader_region, account_region) in [(first, second), (second, first)] {
            let id = format!("{account_region}:1:2");
            let is_current = |account: &Account| account.checkpoint >= Some(checkpoint.number);
            let account = wait_for_remote_read(&cluster, reader_region, &id, is_current).await;
            assert_eq!(account.available, round.to_string().as_str());
        }

        cluster.controller.heal(None, false).await.unwrap();
        assert_eq!(cluster.wait_until_final(&request).await, (Settled, None));
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn remote_reads_work_during_an_outage_and_their_checkpoint_never_decreases() {
    let cluster = start_funded_cluster(3).await;
    write_and_wait_for_checkpoint(&cluster, &REGIONS).await;
    for account in ["fra:1:2", "va:1:2"] {
        wait_for_remote_read(&cluster, "sg", account, |account| account.available == "1").await;
    }
    let replicas = cluster.topology.list_region_replicas("sg");
    let clients = replicas.iter().map(|replica| cluster.pin_client("bank-1", replica)).collect();
    let mut reader = RemoteReader { clients, highest_checkpoint: 0 };
    assert_eq!(reader.read_everywhere().await, [1; 6]);

    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
    let checkpoint = write_and_wait_for_checkpoint(&cluster, &["fra", "va"]).await;
    assert_eq!(reader.read_everywhere().await, [1; 6]);
    cluster.replace_leader("sg").await;
    assert_eq!(reader.read_everywhere().await, [1; 6]);
    cluster.restart_replicas(&replicas).await;
    assert_eq!(reader.read_everywhere().await, [1; 6]);

    // A client that has seen a newer checkpoint elsewhere gets no answer rather than an older one.
    let path = format!("/v1/accounts/fra:1:2?min_checkpoint={}", checkpoint.number);
    let error = reader.clients[0].send_raw_request("sg", Method::GET, &path, "").await.unwrap_err();
    assert!(error.to_string().contains("HTTP 503"), "{error}");

    cluster.controller.heal(None, false).await.unwrap();
    wait_until("the remote reads are current", async || reader.read_everywhere().await == [2; 6])
        .await;
    assert!(reader.highest_checkpoint > 0);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn remote_reads_advance_while_two_mirror_replicas_stay_down() {
    let cluster = start_funded_cluster(5).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    let (mirror_replicas, survivors) = replicas.split_at(2);
    let clients = survivors.iter().map(|replica| cluster.pin_client("bank-1", replica)).collect();
    let mut reader = RemoteReader { clients, highest_checkpoint: 0 };
    write_and_wait_for_checkpoint(&cluster, &REGIONS).await;
    for account in ["fra:1:2", "va:1:2"] {
        wait_for_remote_read(&cluster, "sg", account, |account| account.available == "1").await;
    }

    cluster.kill_replicas(mirror_replicas).await;
    write_and_wait_for_checkpoint(&cluster, &["fra", "va"]).await;
    wait_until("the remote reads advance", async || reader.read_everywhere().await == [2; 6]).await;

    cluster.restart_replicas(mirror_replicas).await;
    write_and_wait_for_checkpoint(&cluster, &["fra", "va"]).await;
    wait_until("they advance again", async || reader.read_everywhere().await == [3; 6]).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn replaced_disk_is_not_ready_before_it_has_the_accounts_of_a_cut_off_region() {
    let cluster = start_funded_cluster(3).await;
    write_and_wait_for_checkpoint(&cluster, &REGIONS).await;
    for account in ["fra:1:2", "va:1:2"] {
        wait_for_remote_read(&cluster, "sg", account, |account| account.available == "1").await;
    }
    for peer in ["fra", "va"] {
        cluster.controller.cut(Some(["sg", peer]), false).await.unwrap();
    }
    wait_until("both links of sg are autonomous", async || {
        let links = cluster.get_newest_status("sg").await.links;
        links.values().all(|link| link.mode == LinkMode::Autonomous)
    })
    .await;
    // A new leader has no changes in its memory, so only the stored mirrors have the accounts.
    let replicas = cluster.list_leader_first("sg").await;
    for replica in &replicas {
        cluster.controller.wipe(replica).await.unwrap();
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }
    let clients = replicas.iter().map(|replica| cluster.pin_client("bank-1", replica)).collect();
    assert_eq!(RemoteReader { clients, highest_checkpoint: 0 }.read_everywhere().await, [1; 6]);
}

#[tokio::test]
async fn remote_reads_continue_in_an_outage_after_three_mirror_replicas_crash() {
    let cluster = TestCluster::start(&["sg", "fra"], 7).await;
    cluster.open_account("fra:1:1", 7).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    let read_account = async |replica| {
        let client = cluster.pin_client("bank-1", replica);
        let body = client.send_raw_request("sg", Method::GET, "/v1/accounts/fra:1:1", "").await;
        serde_json::from_slice::<Account>(&body.ok()?)
            .ok()
            .filter(|account| account.available == "7")
    };
    let first = wait_for_value("sg answers", async || read_account(&replicas[3]).await).await;
    // A later checkpoint shows that the first load has ended on every mirror replica.
    let mut checkpoint = first.checkpoint.map(|number| number + 2);
    let is_later = |account: &Account| account.checkpoint >= checkpoint;
    wait_for_remote_read(&cluster, "sg", "fra:1:1", is_later).await;

    cluster.controller.cut(None, false).await.unwrap();
    cluster.kill_replicas(&replicas[..3]).await;
    for replica in &replicas[3..] {
        let account = wait_for_value("sg answers", async || read_account(replica).await).await;
        assert!(account.checkpoint >= checkpoint, "{account:?} after {checkpoint:?}");
        checkpoint = account.checkpoint;
    }
}

/// Reads through the replicas of sg without `min_checkpoint`, so that only the region itself
/// keeps the checkpoint number from decreasing.
struct RemoteReader {
    clients: Vec<Client>,
    highest_checkpoint: u64,
}

impl RemoteReader {
    /// Returns the `available` balance of one account in fra and one in va, from each replica.
    async fn read_everywhere(&mut self) -> Vec<u64> {
        let mut balances = Vec::new();
        for client in &self.clients {
            for path in ["/v1/accounts/fra:1:2", "/v1/accounts/va:1:2"] {
                let read = async || match client.send_raw_request("sg", Method::GET, path, "").await
                {
                    Err(Error::Unavailable(_)) => None,
                    response => Some(response.unwrap()),
                };
                let account: Account =
                    serde_json::from_slice(&wait_for_value("the read is answered", read).await)
                        .unwrap();
                let checkpoint = account.checkpoint.expect("a remote account has a checkpoint");
                assert!(
                    checkpoint >= self.highest_checkpoint,
                    "{account:?} after {}",
                    self.highest_checkpoint
                );
                self.highest_checkpoint = checkpoint;
                balances.push(account.available.parse().unwrap());
            }
        }
        balances
    }
}

/// Starts three regions, each with a funded account `REGION:1:1` and an empty `REGION:1:2`.
async fn start_funded_cluster(replica_count: u8) -> TestCluster {
    open_accounts(TestCluster::start(&REGIONS, replica_count).await).await
}

async fn open_accounts(cluster: TestCluster) -> TestCluster {
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
        cluster.open_account(&format!("{region}:1:2"), 0).await;
    }
    cluster
}

/// Moves 1 from `REGION:1:1` to `REGION:1:2`.
async fn send_local_transfer(cluster: &TestCluster, region: &str) -> Position {
    let outcome = cluster
        .send_transfer(&build_transfer(&format!("{region}:1:1"), &format!("{region}:1:2"), 1))
        .await;
    assert_outcome(&outcome, Settled, None);
    outcome.position
}

/// Sends a local transfer in each of `regions`, waits for a checkpoint that covers all of them,
/// and checks that each of `regions` gets the same checkpoint.
async fn write_and_wait_for_checkpoint(cluster: &TestCluster, regions: &[&str]) -> Checkpoint {
    let mut positions = Vec::new();
    for region in regions {
        positions.push(send_local_transfer(cluster, region).await);
    }
    let covers_all =
        |checkpoint: &Checkpoint| positions.iter().all(|position| is_covered(position, checkpoint));
    let checkpoint = cluster.wait_for_checkpoint(regions[0], covers_all).await;
    for region in &regions[1..] {
        cluster.wait_for_checkpoint(region, |latest| latest.number >= checkpoint.number).await;
        let copy = cluster
            .get_client("auditor")
            .get_checkpoint(region, Some(checkpoint.number))
            .await
            .unwrap();
        assert_eq!(copy.root, checkpoint.root);
    }
    checkpoint
}

fn is_covered(position: &Position, checkpoint: &Checkpoint) -> bool {
    checkpoint.heads.get(&position.region).is_some_and(|head| head.height >= position.height)
}

async fn wait_for_remote_read(
    cluster: &TestCluster,
    region: &str,
    id: &str,
    condition: impl Fn(&Account) -> bool,
) -> Account {
    wait_for_value(&format!("region {region} has the expected state of {id}"), async || {
        cluster.get_owner(id).get_account_via(region, &id.into()).await.ok().filter(&condition)
    })
    .await
}

/// Nothing shows that its disk is not an old copy, which lacks a vote that `fra` has counted.
#[tokio::test]
async fn rebooted_region_is_no_part_of_a_global_majority_until_the_others_meet() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("va:2:1", 0).await;
    let get_number = async |region| cluster.get_newest_status(region).await.checkpoint;
    for region in ["sg", "fra"] {
        cluster.controller.cut(Some([region, "va"]), false).await.unwrap();
    }
    let number = get_number("va").await;
    cluster.wait_for_checkpoint("fra", |it| it.number > number + 2).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;
    cluster.remove_watermark(&replicas[0]);
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    cluster.restart_replicas(&replicas).await;

    let (number, height) = (get_number("va").await, cluster.get_newest_status("sg").await.height);
    cluster.controller.heal(Some(["sg", "va"]), false).await.unwrap();
    for leader in ["the unproven leader", "its proven successor"] {
        cluster.settle_transfer("sg:1:1", "va:2:1", 5).await;
        // This exceeds the longest global election timeout.
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(get_number("va").await, number, "{leader} voted");
        cluster.kill_replicas(&replicas).await;
        cluster.restart_replicas(&replicas).await;
    }
    cluster.controller.heal(Some(["sg", "fra"]), false).await.unwrap();
    let has_new_head = |it: &Checkpoint| it.heads.get("sg").is_some_and(|it| it.height > height);
    cluster.wait_for_checkpoint("va", has_new_head).await;
    cluster.run_json("audit watch --state watch.json --once").await;
}
