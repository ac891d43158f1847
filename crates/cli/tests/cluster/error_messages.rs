//! Errors that must name their cause.

use std::fs;

use zledger_testbed::ReplicaName;

use crate::support::TestCluster;

#[tokio::test]
async fn commands_name_a_refused_certificate_and_the_backup_follower_exits() {
    let (cluster, other) =
        tokio::join!(TestCluster::start(&["sg"], 1), TestCluster::start(&["sg"], 1));
    cluster.run_json("backup create backup --region sg").await;
    for path in ["credentials/operator.pem", "credentials/operator.key"] {
        fs::copy(other.get_directory().join(path), cluster.get_directory().join(path)).unwrap();
    }
    for command in ["account show sg:1:1", "status", "backup follow backup --region sg"] {
        let text =
            cluster.run_failing(&format!("{command} --credential operator --timeout 3")).await;
        assert!(text.contains("refused this client's certificate"), "{command}: {text}");
        assert!(!text.contains("ZledgerQuorumLost"), "{command}: {text}");
    }
}

#[tokio::test]
async fn administrative_errors_name_every_region_and_advise_no_repetition_of_a_refusal() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    let text = cluster.run_failing("admin detour off --credential auditor").await;
    assert!(text.contains("refused in fra,sg,va") && !text.contains("is safe"), "{text}");
    cluster.kill_replicas(&["fra", "va"].map(|region| ReplicaName::new(region, 0))).await;
    let text = cluster.run_failing("admin bank list --timeout 2").await;
    assert!(text.contains("read from fra") && text.contains("read from va"), "{text}");
}
