//! What release 0.3 cannot read is written only from protocol version 4.

use std::sync::Arc;

use serde_json::json;
use zledger_client::{Method, api::Uuid};
use zledger_types::ProtocolVersion;

use crate::support::{Cluster, build_transfer};

const VERSIONS: [(ProtocolVersion, bool); 3] =
    [(ProtocolVersion::V2, false), (ProtocolVersion::V3, false), (ProtocolVersion::V4, true)];

fn start_cluster(version: ProtocolVersion) -> Cluster {
    let cluster = Cluster::start();
    Arc::make_mut(&mut cluster.lock_state("sg").administration).protocol_version = version;
    cluster
}

#[tokio::test]
async fn issuance_names_its_credential_only_from_version_4() {
    for (version, is_attributed) in VERSIONS {
        let cluster = start_cluster(version);
        let create_item =
            || json!({"id": Uuid::new_v4(), "account": "sg:1:1", "amount": "1", "currency": "EUR"});
        let treasury = cluster.create_client("treasury");
        for (path, body) in [
            ("/v1/issuances", create_item()),
            ("/v1/issuances/batch", json!({"items": [create_item()]})),
        ] {
            treasury.send_raw_request("sg", Method::POST, path, body.to_string()).await.unwrap();
            let (request, _) = cluster.lock_state("sg").log.last().unwrap().clone();
            assert_eq!(request.get_credential().is_some(), is_attributed, "{version} {path}");
        }
    }
}

#[tokio::test]
async fn report_has_a_settlement_time_only_from_version_4() {
    for (version, has_time) in VERSIONS {
        let (cluster, transfer) = (start_cluster(version), build_transfer("sg:1:1", "sg:2:1"));
        let client = cluster.create_client("bank-1");
        client.send_transfer(&transfer).await.unwrap();
        let query = format!(
            "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr>\
             <TxInf><ClrSysRef>{}</ClrSysRef></TxInf></FIToFIPmtStsReq>",
            transfer.id
        );
        let report = client.send_iso20022("sg", query).await.unwrap();
        let report = String::from_utf8_lossy(&report);
        assert!(report.contains("<TxSts>ACSC<"), "{report}");
        assert_eq!(report.contains("FctvIntrBkSttlmDt"), has_time, "{version}");
    }
}
