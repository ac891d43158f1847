//! The reads of a readmission. Its approval is an ordinary administration command.

use bytes::Bytes;
use http::Method;
use zledger_api::Readmissions;
use zledger_types::encoding::Format;
use zledger_types::service::{EvidencePage, EvidenceQuery};

use crate::{Client, Error, replies::accept_reply};

impl Client {
    /// Reads the readmissions that `region` has recorded, and its shortfalls.
    pub async fn get_readmissions(&self, region: &str) -> Result<Readmissions, Error> {
        let reply = self.read_admin_route(region, "/v1/admin/readmissions").await?;
        accept_reply(reply, |readmissions: &Readmissions| {
            self.check_region(&readmissions.region, region)
        })
    }

    /// Reads what `peer` knows of its channels with `lost_region`. The page is not verified.
    pub async fn read_channel_evidence(
        &self,
        peer: &str,
        lost_region: &str,
        query: EvidenceQuery,
    ) -> Result<EvidencePage, Error> {
        let selection = match query {
            EvidenceQuery::Statement => String::new(),
            EvidenceQuery::Preview => "&preview=true".to_owned(),
            EvidenceQuery::Blocks(height) => format!("&last_block={height}"),
            EvidenceQuery::Outcomes(index) => format!("&first_outcome={index}"),
        };
        let path = format!("/v1/admin/channel-evidence?region={lost_region}{selection}");
        let bytes = self.send_raw_request(peer, Method::GET, &path, Bytes::new()).await?;
        EvidencePage::decode(&bytes).map_err(|error| Error::InvalidReply(error.to_string()))
    }
}
