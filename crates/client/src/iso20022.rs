//! ISO 20022 messages and the bank directory.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use zledger_api::{Directory, MAX_SINGLE_BODY_BYTES};
use zledger_iso20022::{ReportSummary, parse_message};

use crate::replies::{Check, check_field, report_unverified_write};
use crate::{Client, Error, region::Lane, retry::Call};

/// The only route whose body is not JSON.
pub(crate) const ISO20022_PATH: &str = "/v1/iso20022";

impl Client {
    /// Sends a pacs.008, pacs.009 or pacs.028 to `region`, and returns the pacs.002. Resending the
    /// same message is safe.
    pub async fn send_iso20022(
        &self,
        region: &str,
        message: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        let (path, body) = (PathAndQuery::from_static(ISO20022_PATH), message.into());
        let lane = if body.len() > MAX_SINGLE_BODY_BYTES { Lane::Batch } else { Lane::Single };
        let call = Call { method: Method::POST, path, body, lane, is_write: true };
        let report = self.execute_call(region, &call).await?;
        check_status_report(&report, &call.body).map(|()| report).map_err(report_unverified_write)
    }

    /// Reads the copy of the bank directory in `region`.
    pub async fn get_directory(&self, region: &str) -> Result<Directory, Error> {
        let (path, body) = (PathAndQuery::from_static("/v1/directory"), Bytes::new());
        let call = Call { method: Method::GET, path, body, lane: Lane::Single, is_write: false };
        self.send_call(region, call).await
    }
}

fn check_status_report(report: &[u8], message: &[u8]) -> Check {
    let summary =
        ReportSummary::parse(report).map_err(|error| format!("not a pacs.002: {error}"))?;
    // A message that only a later release can parse has no known id.
    let Ok(message) = parse_message(message) else { return Ok(()) };
    check_field("MsgId", summary.group.original_id, message.header.id)
}
