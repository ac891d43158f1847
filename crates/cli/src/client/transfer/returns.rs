//! `zledger transfer return` and `zledger transfer returns`.

use anyhow::{Context, Result};
use clap::Args;
use zledger_client::Origin;
use zledger_client::api::{Amount, Currency, ReturnRequest, Uuid};

use crate::client::Options;
use crate::client::output::{format_status, format_table, print_document, print_outcome};

#[derive(Args)]
pub struct OriginalKey {
    /// The id of the original transfer
    id: Uuid,
    /// The bank that sent the original
    #[arg(long, value_name = "BANK")]
    sender: u16,
    /// The bank that received it [default: the credential's]
    #[arg(long)]
    bank: Option<u16>,
    /// The region of the account that received it [default: that bank's home region]
    #[arg(long)]
    region: Option<String>,
    /// The region that it came from. Required if the sender has used the id in several regions
    #[arg(long)]
    source_region: Option<String>,
}

#[derive(Args)]
pub struct ReturnArguments {
    #[command(flatten)]
    original: OriginalKey,
    /// The decimal amount to pay back, such as 125.50
    #[arg(allow_negative_numbers = true)]
    amount: Amount,
    /// The original's currency
    currency: Currency,
    /// The idempotency key among the original's returns. Pass the same one to resend
    #[arg(long, value_name = "TEXT")]
    return_id: String,
    /// An ISO 20022 return reason, such as AC04
    #[arg(long, value_name = "CODE")]
    reason_code: Option<String>,
    /// Free text for the original's sender
    #[arg(long)]
    reference: Option<String>,
}

impl OriginalKey {
    fn get_origin(&self) -> Origin<'_> {
        Origin { bank: Some(self.sender), source_region: self.source_region.as_deref() }
    }
}

pub async fn return_transfer(options: &Options, arguments: ReturnArguments) -> Result<()> {
    let ReturnArguments { original, amount, currency, return_id, reason_code, reference } =
        arguments;
    options.check_acting_bank(original.bank)?;
    let (client, region) =
        options.open_sender_route(original.bank, original.region.clone()).await?;
    let request = ReturnRequest { return_id, amount, currency, reason_code, reference };
    let result =
        client.return_transfer(&region, original.id, original.get_origin(), &request).await;
    let context = format!("return {:?} of transfer {}", request.return_id, original.id);
    print_outcome(options.json, &result.context(context)?)
}

pub async fn list_returns(options: &Options, original: OriginalKey) -> Result<()> {
    let (client, region) =
        options.open_sender_route(original.bank, original.region.clone()).await?;
    let list = client.list_returns(&region, original.id, original.get_origin()).await?;
    let rows = list.returns.iter().filter_map(|transfer| {
        let link = transfer.return_of.as_ref()?;
        Some([
            link.return_id.clone(),
            transfer.id.to_string(),
            transfer.amount.to_string(),
            link.reason_code.clone().unwrap_or_default(),
            format_status(transfer.status, transfer.reason),
        ])
    });
    let table = format_table(["RETURN ID", "TRANSFER", "AMOUNT", "REASON CODE", "STATUS"], rows);
    let text =
        format!("{}\nreturnable: {} {}", table.trim_end(), list.returnable_amount, list.currency);
    print_document(options.json, &list, &text)
}
