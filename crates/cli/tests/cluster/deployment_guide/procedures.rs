//! The operator's procedures on a ledger that the guide created. Unlike that of a local cluster, its
//! trust root lists no credential, and no machine has another's key.

use std::fs;
use std::net::SocketAddr;

use zledger_config::{ClusterFile, Credential, ReplicaEntry, ServerConfig};
use zledger_types::Endpoints;

use super::{Deployment, Machine, deploy_ledger, list_scripts, stop_service, wait_until_ready};
use crate::support::{assert_failure, reserve_processes, run_command, wait_until};

fn edit_cluster_file(client: &Machine, edit: impl FnOnce(&mut ClusterFile)) {
    let path = client.0.join(ClusterFile::FILE_NAME);
    let mut file = ClusterFile::load(&path).unwrap();
    edit(&mut file);
    file.save(&path).unwrap();
}

/// Follows `docs/membership.md`, with `sg-3` in place of the dead `sg-2`.
async fn replace_host(deployment: &mut Deployment) {
    let Deployment { authority, hosts, clients: [operator, ..], services, port_claim } = deployment;
    let [request_host, .., sign_host, _] = list_scripts();
    services[2].kill().await.unwrap();
    let host = Machine::create(authority.0.parent().unwrap(), "sg-3");
    host.run_script(request_host, "sg-3").await;
    host.send_file("sg-3.csr", authority, "");
    authority.run_script(sign_host, "sg-3").await;
    for name in ["sg-3.pem", "ledger/ca.pem", "ledger/trust-root.json"] {
        authority.send_file(name, &host, "etc");
    }
    fs::rename(host.0.join("etc/sg-3.pem"), host.0.join("etc/tls.pem")).unwrap();
    hosts[0].send_file("etc/server.toml", &host, "etc");

    let path = host.0.join("etc/server.toml");
    let mut config = ServerConfig::load(&path).unwrap();
    let port = port_claim.local_addr().unwrap().port() + 13;
    let [api, peer] = [port, port + 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let url = format!("https://{api}");
    config.replica = 3;
    config.data_directory.set_file_name("sg-3");
    config.runtime_directory.set_file_name("sg-3");
    (config.api_address, config.peer_address, config.wan_address) = (api, peer, peer);
    let [peer_address, wan_address] = [peer; 2].map(|address| address.to_string());
    config.advertise = Some(Endpoints { peer_address, wan_address, api_url: url.clone() });
    config.save(&path).unwrap();
    host.run_script("zledger server --config etc/server.toml --format replacement", "").await;
    services[2] = host.start_service();
    hosts[2] = host;
    operator
        .run_script(&format!("zledger admin replace-replica sg 2 {url} --timeout 60"), "")
        .await;
    edit_cluster_file(operator, |file| {
        let replicas = &mut file.regions.get_mut("sg").unwrap().replicas;
        replicas.push(ReplicaEntry { url, data_directory: None });
    });
}

#[tokio::test]
async fn host_is_replaced_and_its_region_restored() {
    let (_permit, directory) = (reserve_processes(6).await, tempfile::tempdir().unwrap());
    let mut deployment = deploy_ledger(directory.path()).await;
    let create = "zledger backup create ../backup";
    deployment.clients[0].run_script(&format!("{create} --region sg --timeout 60"), "").await;
    replace_host(&mut deployment).await;

    let Deployment { hosts, clients: [operator, payer, payee, _], services, .. } = &mut deployment;
    operator.run_script("zledger admin transfer-leadership sg 3 --timeout 60", "").await;
    for service in &mut services[..3] {
        service.kill().await.unwrap();
    }
    fs::remove_dir_all(directory.path().join("data/sg-0")).unwrap();
    for host in hosts[1..3].iter().rev() {
        host.run_script(&format!("{create} --from-disk etc/server.toml"), "").await;
    }
    operator.run_script("zledger backup check ../backup --timeout 60", "").await;
    for host in &hosts[..3] {
        let options = "--config etc/server.toml --whole-region --move-aside";
        host.run_script(&format!("zledger backup restore ../backup {options}"), "").await;
    }
    for (service, host) in services.iter_mut().zip(&hosts[..3]) {
        *service = host.start_service();
    }
    wait_until_ready(operator).await;
    payer.run_script("zledger transfer send sg:1:1001 fra:3:2002 1 EUR --timeout 60", "").await;
    wait_until("the payee is credited again", async || {
        payee.run_script("zledger account show fra:3:2002", "").await.contains("126.50")
    })
    .await;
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
