//! Which credential a command uses.

use std::fs;

use zledger_config::ClusterFile;

use crate::support::{TestCluster, build_transfer};

#[tokio::test]
async fn client_with_one_key_uses_it_but_never_for_another_bank() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.wait_for_checkpoint("sg", |_| true).await;
    let directory = cluster.get_directory();
    for role in ["operator", "bank-2"] {
        let mut file = ClusterFile::load(&directory.join(ClusterFile::FILE_NAME)).unwrap();
        for (_, credential) in file.credentials.iter_mut().filter(|(name, _)| *name != role) {
            credential.key.set_extension("missing");
        }
        file.save(&directory.join("client.json")).unwrap();
        for command in ["status", "reconcile", "audit watch --once --state watch.json"] {
            cluster.run_text(&format!("{command} --cluster client.json --timeout 60")).await;
        }
        for command in ["account freeze sg:1:1", "status --credential auditor"] {
            let text = cluster.run_failing(&format!("{command} --cluster client.json")).await;
            assert!(text.contains(&format!("--credential selects one of [{role}]")), "{text}");
        }
    }
}

#[tokio::test]
async fn write_is_refused_if_bank_and_credential_differ() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let request = build_transfer("sg:1:1", "sg:2:1", 10);
    cluster.send_transfer(&request).await;
    let message = include_str!("../../../../../examples/pacs.008.xml");
    fs::write(cluster.get_directory().join("message.xml"), message).unwrap();

    let id = request.id;
    let return_command = format!("transfer return {id} 10 JPY --sender 1 --return-id case-1");
    for command in
        [&return_command, &format!("transfer cancel {id}"), "iso20022 submit message.xml"]
    {
        let text = cluster.run_failing(&format!("{command} --bank 1 --credential bank-2")).await;
        assert!(text.contains("--bank is 1") && text.contains("belongs to bank-2"), "{text}");
    }
    let account = cluster.get_client("bank-2").get_account(&"sg:2:1".into()).await.unwrap();
    assert_eq!(account.available.as_str(), "10");
    cluster.run_text(&format!("{return_command} --bank 2 --credential bank-2")).await;
    // A receiver reads the sender's transfer with its own credential.
    cluster.run_text(&format!("transfer show {id} --bank 1 --credential bank-2")).await;
}
