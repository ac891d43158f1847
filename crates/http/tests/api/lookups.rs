//! The id lookups that a request makes before it is submitted.

use std::sync::Arc;

use zledger_types::{
    CredentialId, Hash, ReadmissionRecord, ReadmissionRequest, RegionId, TreeHead,
};

use crate::support::Cluster;

const PAYMENT: &str = include_str!("../../../../examples/pacs.008.xml");

#[tokio::test]
async fn first_attempt_looks_up_later_ones_only_after_a_rebuild_of_its_region() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let message = PAYMENT.replace("fra:17:3003", "sg:2:1");
    for (readmitted_region, expected_count) in [(None, 0), (Some(1), 0), (Some(0), 10)] {
        let records = readmitted_region.map(|region| ReadmissionRecord {
            request: ReadmissionRequest {
                region: RegionId(region),
                epoch: 1,
                base: TreeHead { size: 0, root: Hash([0; 32]) },
                attestation: String::new(),
            },
            operator: CredentialId([0; 32]),
            height: 1,
            start_height: 0,
            decisions: Vec::new(),
        });
        Arc::make_mut(&mut cluster.lock_state("sg").administration)
            .readmissions
            .records
            .extend(records);
        client.send_iso20022("sg", message.clone()).await.unwrap();
        assert_eq!(cluster.lock_state("sg").looked_up_id_count, expected_count);
    }
}
