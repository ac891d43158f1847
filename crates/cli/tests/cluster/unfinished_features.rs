//! A build with the released features refuses the unfinished ones.

use zledger_config::{ArchiveConfig, DestinationConfig};
use zledger_testbed::ReplicaName;

use crate::support::TestCluster;

#[tokio::test]
async fn readmission_and_the_archive_are_refused() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    for command in [
        "admin readmissions",
        "admin approve-readmission request.json",
        "backup request-readmission backup --attestation destroyed",
        "backup readmit backup --stopped-replica 0",
        "backup create backup --from-disk replicas/sg-0/server.toml --last-height 1",
    ] {
        let output = cluster.run_failing(command).await;
        assert!(output.contains("is not available in this release"), "{command}: {output}");
    }

    let replica = ReplicaName::new("sg", 0);
    cluster.controller.kill(&replica).await.unwrap();
    let directory = Some(cluster.get_directory().to_owned());
    let destinations = vec![DestinationConfig { directory, s3: None, replicated: true }];
    let mut config = cluster.load_config(&replica);
    config.archive = Some(ArchiveConfig { local_log_bytes: None, destinations });
    config.save(&cluster.get_replica_files(&replica).config).unwrap();
    let output = cluster.run_failing("server --config replicas/sg-0/server.toml").await;
    assert!(output.contains("this release has no archive"), "{output}");
}
