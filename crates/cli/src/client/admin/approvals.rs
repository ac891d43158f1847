//! `zledger admin approve` and `zledger admin threshold`.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use zledger_client::api::{
    AccountId, AdminAction, Amount, ApprovalRequest, ApprovalSubject, Approvals, BulkIssuanceItem,
    Currency, ThresholdChange,
};

use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_table, print_document};

/// The `AMOUNT` that removes a threshold.
const NO_THRESHOLD: &str = "none";

#[derive(Subcommand)]
pub enum ApproveCommand {
    /// Approve one `account issue` with these arguments
    Issuance(SupplyArguments),
    /// Approve one `account redeem` with these arguments
    Redemption(SupplyArguments),
    /// Approve one `admin threshold set` with these arguments
    Threshold(ThresholdArguments),
    /// Approve one `admin bank add` or `admin bank set` with these arguments
    #[command(subcommand)]
    Bank(super::bank::ChangeCommand),
}

#[derive(Subcommand)]
pub enum ThresholdCommand {
    /// Set the most that each region issues and redeems in one UTC day without approvals. Another
    /// treasury credential must have approved the change
    Set(ThresholdArguments),
    /// Show the thresholds, their usage and the open approvals
    Show,
}

#[derive(Args)]
pub struct SupplyArguments {
    /// REGION:BANK:NUMBER
    account: AccountId,
    /// A decimal amount, such as 125.50
    amount: Amount,
    /// An ISO 4217 code, such as EUR
    currency: Currency,
}

#[derive(Args)]
pub struct ThresholdArguments {
    /// A decimal amount, which may be 0, or `none` to remove the threshold
    amount: String,
    /// An ISO 4217 code, such as EUR
    currency: Currency,
}

impl From<ThresholdArguments> for ThresholdChange {
    fn from(ThresholdArguments { amount, currency }: ThresholdArguments) -> Self {
        Self { currency, amount: (amount != NO_THRESHOLD).then(|| amount.into()) }
    }
}

pub async fn send_approval(
    mut administrator: Administrator,
    command: ApproveCommand,
) -> Result<()> {
    if let ApproveCommand::Issuance(supply) | ApproveCommand::Redemption(supply) = &command {
        let region = supply.account.get_region().to_owned();
        let regions = &administrator.regions;
        ensure!(regions.contains(&region), "the account is in {region:?}, not in {regions:?}");
        administrator.regions = vec![region];
    }
    let subject = match command {
        ApproveCommand::Issuance(SupplyArguments { account, amount, currency }) => {
            ApprovalSubject::Issuance {
                currency,
                items: vec![BulkIssuanceItem { account, amount }],
            }
        }
        ApproveCommand::Redemption(SupplyArguments { account, amount, currency }) => {
            ApprovalSubject::Redemption { account, amount, currency }
        }
        ApproveCommand::Threshold(arguments) => ApprovalSubject::Threshold(arguments.into()),
        ApproveCommand::Bank(change) => {
            ApprovalSubject::Directory { changes: change.list_changes(false)? }
        }
    };
    let client = &administrator.session.client;
    administrator
        .apply_command(async |region, id| {
            client.send_approval(region, &ApprovalRequest { id, subject: subject.clone() }).await
        })
        .await
}

pub async fn run(administrator: &Administrator, command: ThresholdCommand) -> Result<()> {
    match command {
        ThresholdCommand::Set(arguments) => {
            administrator.apply_action(AdminAction::SetApprovalThreshold(arguments.into())).await
        }
        ThresholdCommand::Show => show_approvals(administrator).await,
    }
}

async fn show_approvals(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.get_approvals(region).await).await;
    let (mut threshold_rows, mut approval_rows) = (Vec::new(), Vec::new());
    for result in results.values() {
        let RegionResult::Answered(Approvals { region, thresholds, open }) = result else {
            continue;
        };
        threshold_rows.extend(
            thresholds.iter().map(|it| {
                [&**region, &it.currency, &it.amount, &it.used_amount].map(str::to_owned)
            }),
        );
        approval_rows.extend(open.iter().map(|it| {
            let (subject, expiry) = (format_subject(&it.subject), it.expires_at.to_string());
            [region.to_string(), subject, expiry, it.credential.clone()]
        }));
    }
    let text = format!(
        "{}\n{}",
        format_table(["REGION", "CURRENCY", "THRESHOLD", "USED TODAY"], threshold_rows),
        format_table(["REGION", "OPEN APPROVAL", "EXPIRES", "CREDENTIAL"], approval_rows),
    );
    print_document(administrator.json, &results, &text)?;
    require_responses(&results)
}

fn format_subject(subject: &ApprovalSubject) -> String {
    match subject {
        ApprovalSubject::Issuance { currency, items } => match &items[..] {
            [item] => format!("issuance {} {} {currency}", item.account, item.amount),
            _ => format!("issuance of {currency} to {} accounts", items.len()),
        },
        ApprovalSubject::Redemption { account, amount, currency } => {
            format!("redemption {account} {amount} {currency}")
        }
        ApprovalSubject::Threshold(ThresholdChange { currency, amount }) => {
            format!("threshold {} {currency}", amount.as_deref().unwrap_or(NO_THRESHOLD))
        }
        ApprovalSubject::Directory { changes } => {
            format!("directory {}", serde_json::json!(changes))
        }
    }
}
