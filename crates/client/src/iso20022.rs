//! ISO 20022 messages and the bank directory.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use zledger_api::{Directory, MAX_SINGLE_BODY_BYTES, Outcome};
use zledger_iso20022::{ReportSummary, parse_message};

use crate::replies::{Check, check_field, create_unverified_write_error};
use crate::{Client, Error, region::ConnectionClass, retry::Call};

/// The only route whose body is not JSON.
pub(crate) const ISO20022_PATH: &str = "/v1/iso20022";

impl Client {
    /// Sends a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056 to `region`, and returns the
    /// pacs.002 or camt.029, whose receipts are verified. Resending the same message is safe.
    pub async fn send_iso20022(
        &self,
        region: &str,
        message: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        let (path, body) = (PathAndQuery::from_static(ISO20022_PATH), message.into());
        let connection_class = if body.len() > MAX_SINGLE_BODY_BYTES {
            ConnectionClass::Batch
        } else {
            ConnectionClass::Single
        };
        let call = Call {
            method: Method::POST,
            path,
            body,
            connection_class,
            is_write: true,
            is_coalesced: false,
        };
        let report = self.execute_call(region, &call).await?;
        let check = self.check_status_report(region, &report, &call.body).await;
        check.map(|()| report).map_err(create_unverified_write_error)
    }

    async fn check_status_report(&self, region: &str, report: &[u8], message: &[u8]) -> Check {
        let summary = ReportSummary::parse(report)
            .map_err(|error| format!("not a pacs.002 or camt.029: {error}"))?;
        let Some(verifier) = self.get_verifier() else {
            let header = parse_message(message).map_err(|error| error.to_string())?.header;
            return check_field("MsgId", summary.group.original_id, header.id);
        };
        let first_outcome = summary.transactions.iter().find_map(|it| it.outcome.as_ref());
        let mut events = None;
        if let Some(Outcome { position, .. }) = first_outcome {
            self.check_region(&position.region, region)?;
            let receipts = summary.receipts.iter().map(String::as_str).collect();
            events = Some(verifier.verify_receipts(self, &position.region, receipts).await?);
        }
        let result = summary.check_message(message, |outcome| {
            events.as_ref()?.find_transfer(outcome, summary.is_resolution)
        });
        result.map_err(|error| error.to_string())
    }

    /// Reads the copy of the bank directory in `region`.
    pub async fn get_directory(&self, region: &str) -> Result<Directory, Error> {
        let (path, body) = (PathAndQuery::from_static("/v1/directory"), Bytes::new());
        let call = Call {
            method: Method::GET,
            path,
            body,
            connection_class: ConnectionClass::Single,
            is_write: false,
            is_coalesced: false,
        };
        self.send_call(region, call).await
    }
}
