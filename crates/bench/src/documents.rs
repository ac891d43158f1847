//! Converts between the history's compact types and the API's documents.
//!
//! Amounts are formatted and parsed here, not by the ledger's own code, which is under test.

use anyhow::{Context, Result, ensure};
use zledger_client::api;

use crate::accounts::{Account, AccountLayout};
use crate::history::{Balance, Checkpoint, Outcome, Position, Reason, Status, Totals, Transfer};
use crate::payment_details::generate_details;

pub fn format_amount(minor_units: u64, decimals: u32) -> api::Amount {
    if decimals == 0 {
        return api::Amount::from_display(minor_units);
    }
    let (scale, width) = (10u64.pow(decimals), decimals as usize);
    api::Amount::from_display(format_args!(
        "{}.{:0width$}",
        minor_units / scale,
        minor_units % scale
    ))
}

/// Parses a reply's amount, which must have exactly `decimals` decimals.
fn parse_amount(text: &str, decimals: u32) -> Result<i128> {
    let parse = || {
        let digits = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        (!whole.is_empty() && fraction.len() == decimals as usize).then_some(())?;
        let magnitude = whole.chars().chain(fraction.chars()).try_fold(0i128, |value, digit| {
            value.checked_mul(10)?.checked_add(digit.to_digit(10)?.into())
        })?;
        Some(if digits.len() < text.len() { -magnitude } else { magnitude })
    };
    parse().with_context(|| format!("{text:?} is not an amount with {decimals} decimals"))
}

pub fn build_account_id(layout: &AccountLayout, account: Account) -> api::AccountId {
    let region = &layout.region_names[account.get_region()];
    api::AccountId::new(region, layout.get_bank(account), layout.get_number(account))
}

pub fn build_request(layout: &AccountLayout, transfer: &Transfer) -> api::TransferRequest {
    let currency = &layout.currencies[layout.get_currency(transfer.debit)];
    let request = api::TransferRequest {
        id: transfer.id,
        debit_account: build_account_id(layout, transfer.debit),
        credit_account: build_account_id(layout, transfer.credit),
        amount: format_amount(transfer.amount, currency.decimals),
        currency: currency.code.as_str().into(),
        reference: None,
        details: None,
        min_available: None,
        deadline: None,
    };
    let details = layout.has_payment_details.then(|| generate_details(&request));
    api::TransferRequest { details, ..request }
}

/// Converts the reply to a submission of `transfer`.
pub fn convert_outcome(
    layout: &AccountLayout,
    transfer: &Transfer,
    reply: &api::Outcome<api::Uuid>,
) -> Result<Outcome> {
    ensure!(reply.id == transfer.id, "the reply has id {}", reply.id);
    build_outcome(layout, transfer, reply.status, reply.reason, &reply.position)
}

/// Converts the reply to a lookup of `transfer`, whose content must be what was sent.
pub fn convert_transfer(
    layout: &AccountLayout,
    transfer: &Transfer,
    reply: &api::Transfer,
) -> Result<Outcome> {
    check_content(layout, transfer, reply)?;
    build_outcome(layout, transfer, reply.status, reply.reason, &reply.position)
}

/// Fails unless `reply` has the id, the accounts, the amount and the details of `transfer`.
pub fn check_content(
    layout: &AccountLayout,
    transfer: &Transfer,
    reply: &api::Transfer,
) -> Result<()> {
    let sent = build_request(layout, transfer);
    ensure!(
        (reply.id, &reply.debit_account, &reply.credit_account, &reply.amount, &reply.currency)
            == (sent.id, &sent.debit_account, &sent.credit_account, &sent.amount, &sent.currency)
            && reply.details == sent.details,
        "the ledger has {reply:?}, but {sent:?} was sent"
    );
    Ok(())
}

fn build_outcome(
    layout: &AccountLayout,
    transfer: &Transfer,
    status: api::OutcomeStatus,
    reason: Option<api::Reason>,
    position: &api::Position,
) -> Result<Outcome> {
    let region = layout.region_names[transfer.debit.get_region()].as_str();
    ensure!(position.region == region, "the position is in {}, expected {region}", position.region);
    let reason = match reason {
        Some(api::Reason::InsufficientFunds) => Reason::InsufficientFunds,
        Some(api::Reason::AccountNotFound) => Reason::AccountNotFound,
        Some(api::Reason::AccountClosed) => Reason::AccountClosed,
        Some(api::Reason::Cancelled) => Reason::Cancelled,
        _ => Reason::Other,
    };
    let status = match status {
        api::OutcomeStatus::Settled => Status::Settled,
        api::OutcomeStatus::Held => Status::Held,
        api::OutcomeStatus::Refunded => Status::Refunded(reason),
        api::OutcomeStatus::Rejected => Status::Rejected(reason),
    };
    let height = position.height.try_into().context("the height exceeds 32 bits")?;
    Ok(Outcome { position: Position { height, index: position.index }, status })
}

/// Converts the reply to a read of the funded `account`.
pub fn convert_account(
    layout: &AccountLayout,
    account: Account,
    reply: &api::Account,
) -> Result<Balance> {
    let currency = &layout.currencies[layout.get_currency(account)];
    ensure!(
        reply.id == build_account_id(layout, account)
            && reply.currency == currency.code.as_str()
            && reply.status == api::AccountStatus::Open,
        "the reply is {reply:?}, expected an open {} account",
        currency.code
    );
    let parse =
        |amount: &api::Amount| anyhow::Ok(parse_amount(amount, currency.decimals)?.try_into()?);
    Ok(Balance { available: parse(&reply.available)?, held: parse(&reply.held)? })
}

/// Converts a checkpoint. A region without a head has height 0, and an absent currency no money.
pub fn convert_checkpoint(layout: &AccountLayout, reply: &api::Checkpoint) -> Result<Checkpoint> {
    let totals = layout.currencies.iter().map(|currency| {
        let Some(totals) = reply.totals.get(currency.code.as_str()) else {
            return Ok(Totals::default());
        };
        let parse = |amount: &api::Amount| parse_amount(amount, currency.decimals);
        Ok(Totals {
            issued: parse(&totals.issued)?,
            redeemed: parse(&totals.redeemed)?,
            available: parse(&totals.available)?,
            held: parse(&totals.held)?,
            in_flight: parse(&totals.in_flight)?,
        })
    });
    let get_height = |name: &String| reply.heads.get(name.as_str()).map_or(0, |head| head.height);
    Ok(Checkpoint {
        number: reply.number,
        root: reply.root.clone(),
        heights: layout.region_names.iter().map(get_height).collect(),
        totals: totals.collect::<Result<_>>()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_have_exactly_the_decimals_of_their_currency() {
        for (minor_units, decimals, text) in [(12_550, 2, "125.50"), (5, 3, "0.005"), (7, 0, "7")] {
            assert_eq!(format_amount(minor_units, decimals), text);
            assert_eq!(parse_amount(text, decimals).unwrap(), minor_units.into());
        }
        assert_eq!(parse_amount("-0.01", 2).unwrap(), -1);
        for text in ["1.5", "1", ".50", "1.5x", ""] {
            assert!(parse_amount(text, 2).is_err(), "{text}");
        }
    }
}
