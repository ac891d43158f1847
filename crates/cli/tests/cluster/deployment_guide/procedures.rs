//! The operator's procedures on a ledger that the guide created. Unlike that of a local cluster, its
//! trust root lists no credential, and no machine has another's key.

use std::fs;
use std::net::SocketAddr;

use rustix::process::Signal;
use zledger_config::{ClusterFile, Credential, ReplicaEntry, ServerConfig};
use zledger_types::Endpoints;

use super::{
    Deployment, Machine, deploy_ledger, list_scripts, signal_services, stop_service,
    wait_until_ready,
};
use crate::support::{BINARY, assert_failure, reserve_processes, run_command, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

fn edit_cluster_file(client: &Machine, edit: impl FnOnce(&mut ClusterFile)) {
    let path = client.0.join(ClusterFile::FILE_NAME);
    let mut file = ClusterFile::load(&path).unwrap();
    edit(&mut file);
    file.save(&path).unwrap();
}

fn edit_config(host: &Machine, edit: impl FnOnce(&mut ServerConfig)) {
    let path = host.0.join("etc/server.toml");
    let mut config = ServerConfig::load(&path).unwrap();
    edit(&mut config);
    config.save(&path).unwrap();
}

/// Kills replica 2 or 1 of the region with `region_index`, and prepares `replica` 3 or 4 in its place
/// as `docs/operators/membership.md` says. Returns its URL. `sg-4` and `fra-3` have the same ports.
async fn prepare_replacement(
    deployment: &mut Deployment,
    region_index: usize,
    replica: u8,
) -> String {
    let Deployment { authority, hosts, services, port_claim, .. } = deployment;
    let [request_host, .., sign_host, _] = list_scripts();
    let (name, offset) = (format!("{}-{replica}", REGIONS[region_index]), usize::from(replica - 3));
    let host_index = 3 * region_index + 2 - offset;
    services[host_index].kill().await.unwrap();
    let host = Machine::create(authority.0.parent().unwrap(), &name);
    host.run_script(request_host, &name).await;
    host.send_file(&format!("{name}.csr"), authority, "");
    authority.run_script(sign_host, &name).await;
    for path in [&format!("{name}.pem"), "ledger/ca.pem", "ledger/trust-root.json"] {
        authority.send_file(path, &host, "etc");
    }
    fs::rename(host.0.join(format!("etc/{name}.pem")), host.0.join("etc/tls.pem")).unwrap();
    hosts[host_index].send_file("etc/server.toml", &host, "etc");

    let port = port_claim.local_addr().unwrap().port() + 13 + 2 * (region_index + offset) as u16;
    let [api, peer] = [port, port + 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let url = format!("https://{}:{port}", ["127.0.0.1", "localhost"][region_index]);
    edit_config(&host, |config| {
        config.replica = replica;
        config.data_directory.set_file_name(&name);
        config.runtime_directory.set_file_name(&name);
        (config.api_address, config.peer_address, config.wan_address) = (api, peer, peer);
        let [peer_address, wan_address] = [peer; 2].map(|address| address.to_string());
        config.advertise = Some(Endpoints { peer_address, wan_address, api_url: url.clone() });
    });
    host.run_script("zledger server --config etc/server.toml --format replacement", "").await;
    hosts[host_index] = host;
    url
}

/// Replaces replica 2 of the region with `region_index`, and makes the new replica its leader.
async fn replace_host(deployment: &mut Deployment, region_index: usize) {
    let url = prepare_replacement(deployment, region_index, 3).await;
    start_replacement(deployment, region_index, url).await;
}

/// Adds the prepared replica 3 with `url` in place of replica 2, and makes it the leader.
async fn start_replacement(deployment: &mut Deployment, region_index: usize, url: String) {
    let Deployment { hosts, clients: [operator, ..], services, .. } = deployment;
    let (region, host_index) = (REGIONS[region_index], 3 * region_index + 2);
    services[host_index] = hosts[host_index].start_service();
    run_admin(operator, &format!("replace-replica {region} 2 {url}")).await;
    edit_cluster_file(operator, |file| {
        let replicas = &mut file.regions.get_mut(region).unwrap().replicas;
        replicas.push(ReplicaEntry { url, data_directory: None });
    });
    run_admin(operator, &format!("transfer-leadership {region} 3")).await;
}

async fn run_admin(operator: &Machine, arguments: &str) -> String {
    operator.run_script(&format!("zledger admin {arguments} --timeout 60"), "").await
}

async fn settle_second_transfer([_, payer, payee, _]: &[Machine; 4]) {
    payer.run_script("zledger transfer send sg:1:1001 fra:3:2002 1 EUR --timeout 60", "").await;
    wait_until("the payee is credited again", async || {
        payee.run_script("zledger account show fra:3:2002", "").await.contains("126.50")
    })
    .await;
}

/// Each region is paused while the other changes, so neither knows the other's leader.
#[tokio::test]
async fn regions_reconnect_through_leaders_that_were_added_during_an_outage() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    signal_services(&deployment.services[3..], Signal::STOP);
    replace_host(&mut deployment, 0).await;
    signal_services(&deployment.services[..3], Signal::STOP);
    signal_services(&deployment.services[3..], Signal::CONT);
    replace_host(&mut deployment, 1).await;
    signal_services(&deployment.services[..3], Signal::CONT);
    settle_second_transfer(&deployment.clients).await;
}

/// Adds the prepared replica with `url` as a learner with a wrong `peer_address`, to replace replica
/// `old_index` of `sg`, and restarts it with the correct one.
async fn add_learner_and_correct_address(deployment: &mut Deployment, old_index: usize, url: &str) {
    let Deployment { hosts, clients: [operator, ..], services, port_claim, .. } = deployment;
    let set_address = |address: Option<SocketAddr>| {
        edit_config(&hosts[old_index], |config| {
            let address = address.unwrap_or(config.peer_address);
            config.advertise.as_mut().unwrap().peer_address = address.to_string();
        });
    };
    set_address(Some(port_claim.local_addr().unwrap()));
    services[old_index] = hosts[old_index].start_service();
    let mut command = tokio::process::Command::new(BINARY);
    command.args([
        "admin",
        "replace-replica",
        "sg",
        &old_index.to_string(),
        url,
        "--timeout",
        "60",
    ]);
    let mut interrupted = command.current_dir(&operator.0).kill_on_drop(true).spawn().unwrap();
    wait_until("the learner is recorded", async || {
        run_admin(operator, "members sg").await.contains("learner")
    })
    .await;
    interrupted.kill().await.unwrap();
    stop_service(&mut services[old_index]).await;
    set_address(None);
    services[old_index] = hosts[old_index].start_service();
}

#[tokio::test]
async fn replicas_with_corrected_addresses_form_a_majority() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    for (old_index, new_index) in [(2, 3), (1, 4)] {
        let url = prepare_replacement(&mut deployment, 0, new_index).await;
        add_learner_and_correct_address(&mut deployment, old_index, &url).await;
        run_admin(&deployment.clients[0], &format!("replace-replica sg {old_index} {url}")).await;
        for client in &deployment.clients[..2] {
            edit_cluster_file(client, |file| {
                let replicas = &mut file.regions.get_mut("sg").unwrap().replicas;
                replicas.push(ReplicaEntry { url: url.clone(), data_directory: None });
            });
        }
    }
    let Deployment { hosts, clients: [_, payer, ..], services, .. } = &mut deployment;
    services[0].kill().await.unwrap();
    payer.run_script("zledger account open sg:1:1002 EUR --timeout 60", "").await;

    for service in &mut services[1..3] {
        stop_service(service).await;
    }
    (1..3).for_each(|index| services[index] = hosts[index].start_service());
    payer.run_script("zledger account open sg:1:1003 EUR --timeout 60", "").await;
}

/// Either leader's attempt gives a session, so both recorded addresses are wrong.
#[tokio::test]
async fn configured_wan_address_overrides_a_wrongly_recorded_one() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    let wrong_address = deployment.port_claim.local_addr().unwrap().to_string();
    for region_index in 0..2 {
        let url = prepare_replacement(&mut deployment, region_index, 3).await;
        edit_config(&deployment.hosts[3 * region_index + 2], |config| {
            config.advertise.as_mut().unwrap().wan_address = wrong_address.clone();
        });
        start_replacement(&mut deployment, region_index, url).await;
    }
    let Deployment { hosts, clients, services, .. } = &mut deployment;
    let address = ServerConfig::load(&hosts[5].0.join("etc/server.toml")).unwrap().wan_address;
    for (service, host) in services.iter_mut().zip(&hosts[..3]) {
        edit_config(host, |config| config.remote_regions[0].wan_addresses.push(address.into()));
        stop_service(service).await;
        *service = host.start_service();
        wait_until_ready(&clients[0]).await;
    }
    for region in REGIONS {
        run_admin(&clients[0], &format!("transfer-leadership {region} 3")).await;
    }
    settle_second_transfer(clients).await;
}

#[tokio::test]
async fn replacement_survives_a_mistyped_url_and_a_corrected_address() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    let url = prepare_replacement(&mut deployment, 0, 3).await;
    let Deployment { clients: [operator, ..], port_claim, .. } = &deployment;
    let voter_url = format!("https://127.0.0.1:{}", port_claim.local_addr().unwrap().port() + 1);
    let mistyped = format!("admin replace-replica sg 2 {voter_url} --timeout 60");
    assert_failure(&run_command(&operator.0, &mistyped).await, "is a voter already");

    add_learner_and_correct_address(&mut deployment, 2, &url).await;
    let operator = &deployment.clients[0];
    // The second run finds every step done.
    for _ in 0..2 {
        let report = run_admin(operator, &format!("replace-replica sg 2 {url}")).await;
        assert!(report.contains("member set 3"), "{report}");
    }
}

#[tokio::test]
async fn replica_with_a_lost_signing_key_votes_until_its_key_is_rotated() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let Deployment { hosts, clients, services, .. } = &mut deploy_ledger(directory.path()).await;
    let [operator, payer, ..] = &*clients;
    run_admin(operator, "transfer-leadership sg 0").await;
    stop_service(&mut services[1]).await;
    fs::write(hosts[1].0.join("etc/signing.key"), [7; 32]).unwrap();
    services[1] = hosts[1].start_service();
    stop_service(&mut services[2]).await;
    payer.run_script("zledger account open sg:1:1002 EUR --timeout 60", "").await;

    // Only the replica without a key has that block, so it wins the election, and must hand over.
    services[0].kill().await.unwrap();
    services[2] = hosts[2].start_service();
    wait_until("the leader without a key hands over", async || {
        fs::read_to_string(hosts[1].0.join("log")).unwrap().contains(r#""cause":"SigningKey""#)
    })
    .await;
    services[0] = hosts[0].start_service();
    run_admin(operator, "transfer-leadership sg 0").await;
    run_admin(operator, "rotate-key sg 1").await;
    wait_until_ready(operator).await;
    settle_second_transfer(clients).await;
}

#[tokio::test]
async fn replica_that_lost_its_disk_and_its_key_gets_a_new_key() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let Deployment { hosts, clients, services, .. } = &mut deploy_ledger(directory.path()).await;
    stop_service(&mut services[1]).await;
    fs::write(hosts[1].0.join("etc/signing.key"), [7; 32]).unwrap();
    fs::remove_file(hosts[1].0.join("etc/listing-sg-1.json")).unwrap();
    fs::remove_dir_all(directory.path().join("data/sg-1")).unwrap();
    hosts[1].run_script("zledger server --config etc/server.toml --format replacement", "").await;
    services[1] = hosts[1].start_service();
    run_admin(&clients[0], "rotate-key sg 1").await;
    wait_until_ready(&clients[0]).await;
}

#[tokio::test]
async fn second_host_with_the_index_of_a_member_is_not_reported_as_added() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    let url = prepare_replacement(&mut deployment, 0, 3).await;
    let Deployment { hosts, clients: [operator, ..], services, .. } = &mut deployment;
    services[2] = hosts[2].start_service();
    run_admin(operator, &format!("replace-replica sg 2 {url}")).await;
    let record_path = operator.0.join("added-replicas-sg.json");
    fs::remove_file(&record_path).unwrap();

    stop_service(&mut services[2]).await;
    fs::write(hosts[2].0.join("etc/signing.key"), [7; 32]).unwrap();
    fs::remove_file(hosts[2].0.join("etc/listing-sg-3.json")).unwrap();
    fs::remove_dir_all(directory.path().join("data/sg-3")).unwrap();
    hosts[2].run_script("zledger server --config etc/server.toml --format replacement", "").await;
    services[2] = hosts[2].start_service();
    let command = format!("admin add-replica sg {url} --timeout 10");
    assert_failure(&run_command(&operator.0, &command).await, "has index 3, which a member");
    assert!(!record_path.exists(), "the host is recorded as replica 3");
}

#[tokio::test]
async fn host_is_replaced_and_its_region_restored() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    let create = "zledger backup create ../backup";
    deployment.clients[0].run_script(&format!("{create} --region sg --timeout 60"), "").await;
    replace_host(&mut deployment, 0).await;

    let Deployment { hosts, clients, services, .. } = &mut deployment;
    let operator = &clients[0];
    for service in &mut services[..3] {
        service.kill().await.unwrap();
    }
    fs::remove_dir_all(directory.path().join("data/sg-0")).unwrap();
    let restore = "zledger backup restore ../backup --config etc/server.toml";
    hosts[0].run_script(restore, "").await;
    services[0] = hosts[0].start_service();
    services[1] = hosts[1].start_service();
    services[2] = hosts[2].start_service();
    wait_until_ready(operator).await;
    settle_second_transfer(clients).await;
    for service in services {
        stop_service(service).await;
    }
}

#[tokio::test]
async fn operator_rotates_its_own_credential_with_the_new_or_the_old_one() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let Deployment { authority, clients: [operator, ..], .. } =
        &deploy_ledger(directory.path()).await;
    let [_, _, _, _, sign_role, ..] = list_scripts();
    for (old, new) in [("credentials", "second"), ("second", "third")] {
        let request = format!("zledger certificate request --client operator --directory {new}");
        operator.run_script(&request, "").await;
        operator.send_file(&format!("{new}/operator.csr"), authority, "");
        authority.run_script(sign_role, "operator").await;
        authority.send_file("operator.pem", operator, new);
        edit_cluster_file(operator, |file| {
            let [certificate, key] = ["pem", "key"].map(|it| format!("{new}/operator.{it}").into());
            file.credentials.insert(new.to_owned(), Credential { certificate, key });
        });
        let rotate = format!(
            "zledger admin credential rotate {new}/operator.pem --holder {new} \
             --replaces {old}/operator.pem --credential second --timeout 60"
        );
        operator.run_script(&rotate, "").await;
    }
    operator.run_script("zledger admin show --credential third --timeout 60", "").await;
    for name in ["operator", "second"] {
        let command = format!("admin show --credential {name} --timeout 60");
        assert_failure(&run_command(&operator.0, &command).await, "is revoked");
    }
}
