//! Converts request documents to ledger types, and refuses values that no ledger state could
//! make valid.

mod admin;
mod approvals;

use std::sync::Arc;

use jiff::Timestamp;
use zledger_api::{self as api, ProblemCode, Uuid};
use zledger_types::{
    AccountId, AccountIdError, Amount, BankId, BulkIssuance, Currency, Genesis, MAX_BATCH_SIZE,
    MAX_REFERENCE_BYTES, Principal, Reference, RegionId, Request, SupplyChange, Transfer,
};

use crate::{
    access::{can_access_account, get_default_sender},
    error::{Error, Result},
    known_banks::KnownBanks,
};

const _: () = assert!(api::MAX_BATCH_ITEMS == MAX_BATCH_SIZE);

/// Validates one write, and returns the id for its reply with the ledger's form of it.
pub(crate) type ValidateWrite<Document, Id> = fn(&Validator, Document) -> Result<(Id, Request)>;

/// Validates the requests of one principal in one region.
pub(crate) struct Validator {
    pub genesis: Arc<Genesis>,
    pub banks: Arc<KnownBanks>,
    pub region: RegionId,
    pub principal: Principal,
}

impl Validator {
    pub fn validate_opening(
        &self,
        document: api::OpenAccountRequest,
    ) -> Result<(api::AccountId, Request)> {
        let account = self.parse_local_account("id", &document.id)?;
        Ok((document.id, Request::OpenAccount(account, parse_currency(&document.currency)?)))
    }

    pub fn validate_transfer(&self, document: api::TransferRequest) -> Result<(Uuid, Request)> {
        let debit_account = self.parse_local_account("debit_account", &document.debit_account)?;
        let credit_account = self.parse_account("credit_account", &document.credit_account)?;
        if credit_account == debit_account {
            let detail = "credit_account must differ from debit_account";
            return Err(Error::for_invalid_field(
                "credit_account",
                document.credit_account,
                detail,
            ));
        }
        let currency = parse_currency(&document.currency)?;
        let transfer = Transfer {
            id: document.id.into(),
            debit_account,
            credit_account,
            amount: parse_amount(&document.amount, currency)?,
            currency,
            reference: (document.reference.map(validate_reference).transpose()?)
                .map(|text| Reference::from_text(document.id.into(), text).into()),
            deadline_ms: document
                .deadline
                .map(|time| convert_timestamp("deadline", time))
                .transpose()?,
        };
        Ok((document.id, Request::Transfer(transfer)))
    }

    pub fn validate_issuance(&self, document: api::SupplyRequest) -> Result<(Uuid, Request)> {
        let request = Request::Issue(self.validate_supply_change(&document)?);
        Ok((document.id, add_reference(request, document.reference)?))
    }

    pub fn validate_redemption(&self, document: api::SupplyRequest) -> Result<(Uuid, Request)> {
        let request = Request::Redeem(self.validate_supply_change(&document)?);
        Ok((document.id, add_reference(request, document.reference)?))
    }

    pub fn validate_bulk_issuance(
        &self,
        document: api::BulkIssuanceRequest,
    ) -> Result<(Uuid, Request)> {
        let currency = parse_currency(&document.currency)?;
        let items = self.validate_issuance_items(currency, document.items)?;
        let issuance = BulkIssuance { id: document.id.into(), currency, items };
        Ok((document.id, add_reference(Request::IssueBulk(issuance), document.reference)?))
    }

    fn validate_issuance_items(
        &self,
        currency: Currency,
        items: Vec<api::BulkIssuanceItem>,
    ) -> Result<Vec<(AccountId, Amount)>> {
        validate_list("items", items, |item| {
            let account = self.parse_local_account("account", &item.account)?;
            Ok((account, parse_amount(&item.amount, currency)?))
        })
    }

    /// Resolves the optional `bank` parameter of a transfer read.
    pub fn resolve_sender(&self, bank: Option<u16>) -> Result<BankId> {
        match bank.map(BankId) {
            None => get_default_sender(self.principal),
            Some(bank) if self.banks.contains(bank) => Ok(bank),
            Some(bank) => Err(Error::for_invalid_field("bank", bank, AccountIdError::UnknownBank)),
        }
    }

    /// Parses the id of an account that the principal may access, in the serving region.
    pub fn parse_local_account(&self, field: &str, text: &str) -> Result<AccountId> {
        let account = self.parse_accessible_account(field, text)?;
        self.check_region(account.region(), field, text).map(|()| account)
    }

    /// Refuses a request that belongs to `region`, because `field` has the value `text`, unless
    /// that is the serving region.
    pub fn check_region(&self, region: RegionId, field: &str, text: &str) -> Result<()> {
        if region == self.region {
            return Ok(());
        }
        let [expected, actual] =
            [region, self.region].map(|region| self.genesis.get_region_name(region));
        let detail = format!("send this request to region {expected}; this replica is in {actual}");
        Err(Error::for_field(ProblemCode::WrongRegion, field, text, detail))
    }

    /// Parses the id of an account that the principal may access, in any region.
    pub fn parse_accessible_account(&self, field: &str, text: &str) -> Result<AccountId> {
        let account = self.parse_account(field, text)?;
        if can_access_account(self.principal, account) {
            return Ok(account);
        }
        let (owner, caller) = (account.bank(), self.principal);
        let detail = format!("the account belongs to bank {owner}; the credential is {caller}");
        Err(Error::for_field(ProblemCode::Forbidden, field, text, detail))
    }

    fn parse_account(&self, field: &str, text: &str) -> Result<AccountId> {
        let result = self.genesis.parse_account_id_with(text, |bank| self.banks.contains(bank));
        result.map_err(|error| Error::for_invalid_field(field, text, error))
    }

    fn validate_supply_change(&self, document: &api::SupplyRequest) -> Result<SupplyChange> {
        let account = self.parse_local_account("account", &document.account)?;
        let currency = parse_currency(&document.currency)?;
        let amount = parse_amount(&document.amount, currency)?;
        Ok(SupplyChange { id: document.id.into(), account, amount, currency })
    }
}

/// Checks the length of the list in `field` and validates each item. An item's error gets the
/// item's path as a prefix of its field, which is empty if the item is a scalar.
pub(crate) fn validate_list<Item, Output>(
    field: &str,
    items: Vec<Item>,
    mut validate_item: impl FnMut(Item) -> Result<Output>,
) -> Result<Vec<Output>> {
    let count = items.len();
    if !(1..=MAX_BATCH_SIZE).contains(&count) {
        let code = if count == 0 { ProblemCode::InvalidRequest } else { ProblemCode::TooLarge };
        let detail = format!("expected 1 to {MAX_BATCH_SIZE} items");
        return Err(Error::for_field(code, field, format!("{count} items"), detail));
    }
    let mut outputs = Vec::with_capacity(count);
    for (index, item) in items.into_iter().enumerate() {
        outputs.push(validate_item(item).map_err(|Error(problem)| {
            let path = match problem.field.as_deref().unwrap_or_default() {
                "" => format!("{field}[{index}]"),
                name => format!("{field}[{index}].{name}"),
            };
            problem.with_field(path)
        })?);
    }
    Ok(outputs)
}

pub(crate) fn parse_currency(text: &str) -> Result<Currency> {
    text.parse().map_err(|error| Error::for_invalid_field("currency", text, error))
}

pub(crate) fn parse_amount(text: &str, currency: Currency) -> Result<Amount> {
    currency.parse_amount(text).map_err(|error| Error::for_invalid_field("amount", text, error))
}

pub(crate) fn validate_reference(text: String) -> Result<Box<str>> {
    if text.len() > MAX_REFERENCE_BYTES || text.contains(char::is_control) {
        let detail =
            format!("expected at most {MAX_REFERENCE_BYTES} bytes and no control character");
        return Err(Error::for_invalid_field("reference", text, detail));
    }
    Ok(text.into())
}

fn add_reference(request: Request, reference: Option<String>) -> Result<Request> {
    Ok(request.with_reference(reference.map(validate_reference).transpose()?))
}

/// Returns the Unix time in milliseconds.
fn convert_timestamp(field: &str, time: Timestamp) -> Result<u64> {
    let result = u64::try_from(time.as_millisecond());
    result.map_err(|_| Error::for_invalid_field(field, time, "expected 1970 or later"))
}
