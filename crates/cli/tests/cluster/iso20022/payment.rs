//! Builds messages and sends them.

use zledger_client::api::Uuid;
use zledger_client::{Client, Error};
use zledger_iso20022::ReportSummary;

use crate::support::{CURRENCY, TestCluster};

pub const CUSTOMER_NAME: &str = "Erika Mustermann";

/// One transaction of a pacs.008.
#[derive(Clone)]
pub struct Payment {
    pub uetr: Uuid,
    pub debtor: String,
    pub creditor: String,
    pub amount: u64,
}

impl Payment {
    /// `debtor` and `creditor` are each a BIC or a ledger account.
    pub fn new(debtor: &str, creditor: &str, amount: u64) -> Self {
        Self { uetr: Uuid::new_v4(), debtor: debtor.into(), creditor: creditor.into(), amount }
    }

    pub fn format_status_request(&self) -> String {
        format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03'><FIToFIPmtStsReq>\
             <GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><OrgnlUETR>{}</OrgnlUETR></TxInf>\
             </FIToFIPmtStsReq></Document>",
            self.uetr
        )
    }

    fn format_transaction(&self) -> String {
        let format_party = |role, id: &str| match id.contains(':') {
            true => format!("<{role}Acct><Id><Othr><Id>{id}</Id></Othr></Id></{role}Acct>"),
            false => format!("<{role}Agt><FinInstnId><BICFI>{id}</BICFI></FinInstnId></{role}Agt>"),
        };
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><UETR>{}</UETR></PmtId>\
             <IntrBkSttlmAmt Ccy='{CURRENCY}'>{}</IntrBkSttlmAmt>\
             <Dbtr><Nm>{CUSTOMER_NAME}</Nm></Dbtr>{}{}</CdtTrfTxInf>",
            self.uetr,
            self.amount,
            format_party("Dbtr", &self.debtor),
            format_party("Cdtr", &self.creditor),
        )
    }
}

pub fn format_message(payments: &[&Payment]) -> String {
    let transactions: String =
        payments.iter().map(|payment| payment.format_transaction()).collect();
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>M</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>{transactions}\
         </FIToFICstmrCdtTrf></Document>",
        payments.len()
    )
}

/// Sends `message` to `sg`, and returns each transaction's codes, such as `RJCT AM04`.
pub async fn send_message(client: &Client, message: String) -> Result<Vec<String>, Error> {
    Ok(list_statuses(&client.send_iso20022("sg", message).await?))
}

pub fn list_statuses(report: &[u8]) -> Vec<String> {
    let summary = ReportSummary::parse(report).unwrap();
    let statuses = summary.transactions.into_iter().map(|summary| match summary.reason {
        Some(reason) => format!("{} {reason}", summary.status),
        None => summary.status,
    });
    statuses.collect()
}

impl TestCluster {
    /// Sends `payments` in one message from bank 1.
    pub async fn send_payments(&self, payments: &[&Payment]) -> Vec<String> {
        send_message(self.get_client("bank-1"), format_message(payments)).await.unwrap()
    }

    pub async fn query_status(&self, credential: &str, payment: &Payment) -> String {
        let statuses = send_message(self.get_client(credential), payment.format_status_request());
        statuses.await.unwrap().remove(0)
    }
}
