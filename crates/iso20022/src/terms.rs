//! The elements that say when and through which accounts a payment settles.
//!
//! A failure here rejects one payment. An earlier outcome under the payment's id takes precedence,
//! whichever release or time produced it.

use crate::canonical_form::list_names;
use crate::envelope::Envelope;
use crate::party::NamedAccount;
use crate::schedule::Schedule;
use crate::xml::Element;
use crate::{ReasonCode, StatusReason};

pub(crate) const DEBIT_ACCOUNT_NAMES: [&str; 5] =
    ["DbtrAcct", "DbtrAgtAcct", "PrvsInstgAgt1Acct", "PrvsInstgAgt2Acct", "PrvsInstgAgt3Acct"];
pub(crate) const CREDIT_ACCOUNT_NAMES: [&str; 5] =
    ["CdtrAcct", "CdtrAgtAcct", "IntrmyAgt1Acct", "IntrmyAgt2Acct", "IntrmyAgt3Acct"];

#[derive(Clone, Debug, Default)]
pub(crate) struct Terms {
    pub schedule: Schedule,
    /// Set if the message asks for a way of settling that the ledger does not have.
    pub method_rejection: Option<StatusReason>,
    /// Whether a separate cover payment moves the money.
    pub has_cover: bool,
    pub settlement_accounts: Vec<NamedAccount>,
    /// Whether `SttlmMtd` is `INGA`, with which `SttlmAcct` can be the instructed agent's.
    pub can_credit_settlement_account: bool,
    /// The accounts of each side that may be in the ledger's notation.
    pub debit_accounts: Vec<NamedAccount>,
    pub credit_accounts: Vec<NamedAccount>,
}

impl Terms {
    /// Reads what applies to every transaction of a message.
    pub fn read_group(header: &Element, envelope: &Envelope<'_>) -> Result<Self, StatusReason> {
        let schedule = Schedule::read_group(header, &envelope.processing_dates)?;
        Self { schedule, ..Self::default() }.add_settlement_information(header)
    }

    /// Returns the terms of `transaction`, of which these are the group's.
    pub fn add_transaction(&self, transaction: &Element) -> Result<Self, StatusReason> {
        let terms = self.clone();
        let terms = Self {
            schedule: terms.schedule.add_limits(transaction)?,
            debit_accounts: read_accounts(transaction, DEBIT_ACCOUNT_NAMES)?,
            credit_accounts: read_accounts(transaction, CREDIT_ACCOUNT_NAMES)?,
            ..terms
        };
        terms.add_settlement_information(transaction)
    }

    fn add_settlement_information(mut self, parent: &Element) -> Result<Self, StatusReason> {
        let Some(information) = parent.find_element("SttlmInf")? else { return Ok(self) };
        let method = information.find_text("SttlmMtd")?;
        let cover_agent = information.children.iter().find(|it| it.name.contains("RmbrsmntAgt"));
        self.has_cover |= method == Some("COVE") || cover_agent.is_some();
        self.method_rejection = self.method_rejection.or(check_method(method, cover_agent).err());
        self.can_credit_settlement_account |= method == Some("INGA");
        self.settlement_accounts.extend(NamedAccount::read(information, "SttlmAcct")?);
        Ok(self)
    }
}

fn check_method(method: Option<&str>, cover_agent: Option<&Element>) -> Result<(), StatusReason> {
    let detail = match (method, cover_agent) {
        (Some("COVE"), _) | (_, Some(_)) => format!(
            "{} says that a separate cover payment moves the money; send that pacs.009",
            cover_agent.map_or("SttlmMtd COVE", |agent| &agent.name)
        ),
        (None | Some("CLRG" | "INDA" | "INGA"), None) => return Ok(()),
        (Some(method), None) => format!("SttlmMtd must be CLRG, INDA or INGA: {method:?}"),
    };
    Err(ReasonCode::TransactionNotSupported.with_detail(detail))
}

pub(crate) fn read_accounts(
    transaction: &Element,
    names: [&'static str; 5],
) -> Result<Vec<NamedAccount>, StatusReason> {
    let mut accounts = Vec::new();
    for name in names.into_iter().flat_map(list_names) {
        let named = NamedAccount::read(transaction, name)?.into_iter();
        accounts.extend(named.filter(|account| account.id.contains(':')));
    }
    Ok(accounts)
}
