//! A build with the released features refuses the unfinished ones.

use zledger_config::{ArchiveConfig, DestinationConfig};
use zledger_testbed::ReplicaName;

use crate::support::TestCluster;

#[tokio::test]
async fn archive_is_refused() {
    let cluster = TestCluster::start(&["sg"], 1).await;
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
