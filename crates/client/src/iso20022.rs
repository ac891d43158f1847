//! ISO 20022 messages and the bank directory.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use zledger_api::{Directory, MAX_SINGLE_BODY_BYTES, Outcome};
use zledger_iso20022::{ReportSummary, parse_message};

use crate::replies::{Check, check_field, create_unverified_write_error};
use crate::{
    Client, Error, client::parse_path, operations::append_query, region::ConnectionClass,
    retry::Call,
};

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
        self.send_iso20022_attempt(region, message, 1).await
    }

    /// Like [`Self::send_iso20022`], but makes attempt `number` of each payment whose earlier
    /// attempts were all rejected for lack of funds.
    pub async fn send_iso20022_attempt(
        &self,
        region: &str,
        message: impl Into<Bytes>,
        number: u8,
    ) -> Result<Bytes, Error> {
        // A replica of release 0.1 refuses the parameter.
        let query = [("attempt", (number != 1).then_some(number))];
        let (path, body) = (parse_path(append_query(ISO20022_PATH.into(), query))?, message.into());
        let connection_class = if body.len() > MAX_SINGLE_BODY_BYTES {
            ConnectionClass::Batch
        } else {
            ConnectionClass::Single
        };
        let call = Call { method: Method::POST, path, body, connection_class, is_write: true };
        let report = self.execute_call(region, &call).await?;
        let check = self.check_status_report(region, &report, &call.body).await;
        check.map(|()| report).map_err(create_unverified_write_error)
    }

    async fn check_status_report(&self, region: &str, report: &[u8], message: &[u8]) -> Check {
<<<<<<< HEAD
        let summary =
            ReportSummary::parse(report).map_err(|error| format!("not a pacs.002: {error}"))?;
||||||| 8c602e51
        let mut summary =
            ReportSummary::parse(report).map_err(|error| format!("not a pacs.002: {error}"))?;
=======
        let mut summary = ReportSummary::parse(report)
            .map_err(|error| format!("not a pacs.002 or camt.029: {error}"))?;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        let Some(verifier) = self.get_verifier() else {
            let header = parse_message(message).map_err(|error| error.to_string())?.header;
            return check_field("MsgId", summary.group.original_id, header.id);
        };
<<<<<<< HEAD
        let first_outcome = summary.transactions.iter().find_map(|it| it.outcome.as_ref());
||||||| 8c602e51
        if summary.receipts.is_empty() {
            self.fetch_receipts(region, &mut summary).await.map_err(|error| error.to_string())?;
        }
        let first_outcome = summary.transactions.iter().find_map(|it| it.outcome.as_ref());
=======
        if summary.receipts.is_empty() && !summary.is_resolution {
            self.fetch_receipts(region, &mut summary).await.map_err(|error| error.to_string())?;
        }
        let first_outcome =
            summary.transactions.iter().find_map(|summary| summary.outcome.as_ref());
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

<<<<<<< HEAD
||||||| 8c602e51
    /// Adds the outcomes and receipts that a replica of release 0.1 omits.
    async fn fetch_receipts(&self, region: &str, summary: &mut ReportSummary) -> Result<(), Error> {
        for item in
            summary.transactions.iter_mut().filter(|it| it.reason.as_deref() != Some("AM05"))
        {
            let Some(id) = item.transfer_id else { continue };
            let Transfer { status, reason, position, receipt, .. } =
                self.get_transfer(region, id, None).await?;
            // A hold can have ended since the report.
            let (status, reason) =
                if item.status == "PDNG" { (OutcomeStatus::Held, None) } else { (status, reason) };
            item.outcome = Some(Outcome { id, status, reason, position, receipt: None });
            summary.receipts.extend(receipt);
        }
        Ok(())
    }

=======
    /// Adds the outcomes and receipts that a replica of release 0.1 omits.
    async fn fetch_receipts(&self, region: &str, summary: &mut ReportSummary) -> Result<(), Error> {
        for item in summary
            .transactions
            .iter_mut()
            .filter(|summary| summary.reason.as_deref() != Some("AM05"))
        {
            let Some(id) = item.transfer_id else { continue };
            let Transfer { status, reason, position, receipt, .. } =
                self.get_transfer(region, id, None).await?;
            // A hold can have ended since the report.
            let (status, reason) =
                if item.status == "PDNG" { (OutcomeStatus::Held, None) } else { (status, reason) };
            item.outcome = Some(Outcome { id, status, reason, position, receipt: None });
            summary.receipts.extend(receipt);
        }
        Ok(())
    }

>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    /// Reads the copy of the bank directory in `region`.
    pub async fn get_directory(&self, region: &str) -> Result<Directory, Error> {
        let (path, body) = (PathAndQuery::from_static("/v1/directory"), Bytes::new());
        let call = Call {
            method: Method::GET,
            path,
            body,
            connection_class: ConnectionClass::Single,
            is_write: false,
        };
        self.send_call(region, call).await
    }
}
