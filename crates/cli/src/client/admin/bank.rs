//! `zledger admin bank`: the bank directory, of which each region has a copy.

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use zledger_client::Error;
use zledger_client::api::{
    Account, AccountId, AccountStatus, AdminAction, AdminRequest, Bank, Currency, DebitScope,
    DirectoryChange, OutcomeStatus, ProblemCode,
};

use super::administrator::{Administrator, RegionResult, is_final_refusal, require_responses};
use crate::client::output::{format_status, format_table, print_document, resolve_request_id};

#[derive(Subcommand)]
pub enum Command {
    /// List each region's banks with their BICs and settlement accounts
    List,
    #[command(flatten)]
    Change(ChangeCommand),
    /// Stop a bank from opening accounts, and from sending or receiving new transfers
    Suspend {
        /// The bank's number
        bank: u16,
    },
    /// End a bank's suspension
    Resume {
        /// The bank's number
        bank: u16,
    },
}

#[derive(Subcommand, Clone)]
pub enum ChangeCommand {
    /// Admit a new bank, which also needs a credential. Only the treasury may give it BICs and
    /// settlement accounts
    Add {
        #[command(flatten)]
        entries: Entries,
        /// The region of its settlement accounts, which never changes
        #[arg(long, value_name = "REGION")]
        home: String,
    },
    /// Change a bank's BICs, settlement accounts and debit scope, as the treasury
    Set {
        #[command(flatten)]
        entries: Entries,
        /// Remove this BIC or member id
        #[arg(long = "remove-bic", value_name = "BIC")]
        removed_identifiers: Vec<String>,
        /// Remove the default account for this currency
        #[arg(long = "remove-settlement-account", value_name = "CURRENCY")]
        removed_currencies: Vec<Currency>,
        /// The regions in which its ISO 20022 payments are debited: home, home_checked or any
        #[arg(long, value_name = "SCOPE", value_parser = parse_debit_scope)]
        debit_scope: Option<DebitScope>,
    },
}

#[derive(Args, Clone)]
pub struct Entries {
    /// The bank's number
    bank: u16,
    /// Add a BIC, or a member id in a clearing system, such as USABA:021000021
    #[arg(long = "bic", value_name = "BIC")]
    identifiers: Vec<String>,
    /// Set the account for messages that name none, such as EUR=fra:17:1001
    #[arg(long = "settlement-account", value_name = "CURRENCY=ACCOUNT")]
    #[arg(value_parser = parse_settlement_account)]
    settlement_accounts: Vec<(Currency, AccountId)>,
}

impl Command {
    /// Returns whether the command needs the treasury's credential.
    pub fn affects_routing(&self) -> bool {
        match self {
            Self::List | Self::Suspend { .. } | Self::Resume { .. } => false,
            Self::Change(ChangeCommand::Add {
                entries: Entries { identifiers, settlement_accounts, .. },
                ..
            }) => !identifiers.is_empty() || !settlement_accounts.is_empty(),
            Self::Change(ChangeCommand::Set { .. }) => true,
        }
    }
}

pub async fn run(mut administrator: Administrator, command: Command) -> Result<()> {
    let change = match command {
        Command::List => return list_banks(&administrator).await,
        Command::Suspend { bank } => {
            return administrator.apply_action(AdminAction::SuspendBank { bank }).await;
        }
        Command::Resume { bank } => {
            return administrator.apply_action(AdminAction::ResumeBank { bank }).await;
        }
        Command::Change(change) => change,
    };
    let (changes, confirmed_changes) = (change.list_changes(false)?, change.list_changes(true)?);
    let is_addition = matches!(change, ChangeCommand::Add { .. });
    let (is_new_bank, Entries { bank, settlement_accounts, .. }) = match change {
        ChangeCommand::Add { entries, home } => {
            (!check_home_region(&administrator, entries.bank, &home).await?, entries)
        }
        ChangeCommand::Set { entries, .. } => (false, entries),
    };
    // A new bank has no account yet.
    if !is_addition {
        for (currency, id) in &settlement_accounts {
            check_settlement_account(&administrator, bank, currency, id).await?;
        }
    }
    let action = AdminAction::ChangeDirectory { changes };
    if is_new_bank {
        let id = *administrator.id.insert(resolve_request_id(administrator.id));
        apply_in_first_region(&administrator, AdminRequest { id, action: action.clone() }).await?;
    }
    if is_addition {
        return administrator.apply_action(action).await;
    }
    // The accounts are checked above. Another region may not see them yet, or be cut off from theirs.
    let confirmed_action = AdminAction::ChangeDirectory { changes: confirmed_changes };
    let send_command = async |region: &str, id| {
        let send_action = async |action: &AdminAction| {
            let request = AdminRequest { id, action: action.clone() };
            administrator.session.client.send_admin_command(region, &request).await
        };
        match send_action(&confirmed_action).await {
            // A replica of release 0.3 has neither the check nor the field.
            Err(Error::Refused(problem)) if problem.detail.contains("skip_account_check") => {
                send_action(&action).await
            }
            result => result,
        }
    };
    administrator.apply_command(send_command).await
}

/// Every new bank is added first in the region with the lowest name. Its chain orders concurrent
/// commands, and only the first home region reaches any other region.
async fn apply_in_first_region(administrator: &Administrator, request: AdminRequest) -> Result<()> {
    let session = &administrator.session;
    let region = session.cluster.regions.keys().min().context("the cluster file has no region")?;
    let outcome = session.client.send_admin_command(region, &request).await.map_err(|error| {
        let id = request.id;
        let summary = match is_final_refusal(&error) {
            true => format!("the command {id} was refused in {region}"),
            false => format!(
                "the command is not confirmed in {region}; repeating it with --id {id} is safe"
            ),
        };
        anyhow::Error::new(error).context(summary)
    })?;
    ensure!(
        outcome.status == OutcomeStatus::Settled,
        "{region} answered \"{}\", so no other region got the command",
        format_status(outcome.status, outcome.reason)
    );
    Ok(())
}

impl ChangeCommand {
    /// Returns the changes of the command, which its approval must repeat.
    pub fn list_changes(&self, skip_account_check: bool) -> Result<Vec<DirectoryChange>> {
        let (mut changes, entries): (Vec<_>, _) = match self.clone() {
            Self::Add { entries, home } => (
                vec![DirectoryChange::AddBank { bank: entries.bank, home_region: home.into() }],
                entries,
            ),
            Self::Set { entries, removed_identifiers, removed_currencies, debit_scope } => {
                let bank = entries.bank;
                let identifiers = (removed_identifiers.into_iter())
                    .map(|identifier| DirectoryChange::RemoveIdentifier { bank, identifier });
                let accounts = (removed_currencies.into_iter())
                    .map(|currency| DirectoryChange::RemoveSettlementAccount { bank, currency });
                let scope = debit_scope.map(|scope| DirectoryChange::SetDebitScope { bank, scope });
                (identifiers.chain(accounts).chain(scope).collect(), entries)
            }
        };
        changes.extend(entries.list_changes(skip_account_check)?);
        ensure!(
            !changes.is_empty(),
            "nothing to change; pass --bic, --settlement-account or --debit-scope"
        );
        Ok(changes)
    }
}

impl Entries {
    fn list_changes(&self, skip_account_check: bool) -> Result<Vec<DirectoryChange>> {
        let Self { bank, identifiers, settlement_accounts } = self.clone();
        let add_identifier = |identifier| DirectoryChange::AddIdentifier { bank, identifier };
        let mut changes: Vec<_> = identifiers.into_iter().map(add_identifier).collect();
        for (currency, account) in settlement_accounts {
            let is_own = account.split(':').nth(1) == Some(&bank.to_string());
            ensure!(is_own, "{account:?} is not an account of bank {bank}");
            changes.push(DirectoryChange::SetSettlementAccount {
                account,
                currency,
                skip_account_check,
            });
        }
        Ok(changes)
    }
}

/// Fails for an account that can never be paid in `currency`, and for a missing one that would replace
/// another. The directory must stay changeable while the account's region is cut off.
async fn check_settlement_account(
    administrator: &Administrator,
    bank: u16,
    currency: &Currency,
    id: &AccountId,
) -> Result<()> {
    match administrator.session.client.get_account(id).await {
        Ok(Account { currency: actual, status, .. }) => {
            ensure!(
                actual == *currency,
                "{id} is in {actual}, not {currency}; nothing was changed"
            );
            ensure!(status != AccountStatus::Closed, "{id} is closed; nothing was changed");
        }
        Err(error) if error.has_code(ProblemCode::NotFound) => {
            // A first default rejects no payment that would settle without it.
            let region = id.split(':').next().unwrap_or_default();
            let banks = administrator.session.client.get_directory(region).await?.banks;
            let entry = banks.iter().find(|entry| entry.bank == bank);
            let current = entry.and_then(|entry| entry.settlement_accounts.get(currency));
            if let Some(current) = current.filter(|&current| current != id) {
                bail!(
                    "{id} does not exist, so open it before it replaces {current}; nothing was changed"
                );
            }
            eprintln!(
                "warning: {id} does not exist yet; payments that use it are rejected until then"
            );
        }
        Err(error) => eprintln!("warning: cannot check that {id} is open in {currency}: {error}"),
    }
    Ok(())
}

fn parse_settlement_account(text: &str) -> Result<(Currency, AccountId), &'static str> {
    let (currency, account) = text.split_once('=').ok_or("expected CURRENCY=ACCOUNT")?;
    Ok((currency.into(), account.into()))
}

fn parse_debit_scope(text: &str) -> serde_json::Result<DebitScope> {
    serde_json::from_value(text.into())
}

/// Keeps the regions from disagreeing about a bank that only some of them have added so far.
/// Returns whether any has.
async fn check_home_region(administrator: &Administrator, bank: u16, home: &str) -> Result<bool> {
    let session = &administrator.session;
    let reads = session.cluster.regions.keys().map(|region| session.client.get_directory(region));
    let results = futures_util::future::join_all(reads).await;
    let entries = results.iter().flatten().flat_map(|directory| &directory.banks);
    if let Some(entry) =
        entries.clone().find(|entry| entry.bank == bank && entry.home_region != home)
    {
        bail!("bank {bank} already has the home region {}, not {home}", entry.home_region);
    }
    // The command that first added the bank has made this check in every region.
    let is_added = entries.clone().any(|entry| entry.bank == bank);
    for (region, result) in session.cluster.regions.keys().zip(&results) {
        if let (false, Err(error)) = (is_added, result) {
            bail!("cannot check whether {region} has another home region for bank {bank}: {error}");
        }
    }
    Ok(is_added)
}

async fn list_banks(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.get_directory(region).await).await;
    // Equal entries share a row, so that a region which lacks a change stands out.
    let mut entries: Vec<(Bank, Vec<&str>)> = Vec::new();
    for (&region, result) in &results {
        let RegionResult::Answered(directory) = result else { continue };
        for bank in &directory.banks {
            match entries.iter_mut().find(|(other, _)| other == bank) {
                Some((_, regions)) => regions.push(region),
                None => entries.push((bank.clone(), vec![region])),
            }
        }
    }
    entries.sort_by_key(|(bank, _)| bank.bank);
    let rows = entries.iter().map(|(bank, regions)| format_row(bank, regions));
    let mut text = format_table(
        ["BANK", "HOME", "RECORDED IN", "BICS", "SETTLEMENT ACCOUNTS", "DEBIT SCOPE", "STATUS"],
        rows,
    );
    for result in results.values() {
        let RegionResult::Answered(directory) = result else { continue };
        for (bank, regions) in &directory.checked_regions {
            let names = Vec::from_iter(regions.iter().map(ToString::to_string)).join(" and ");
            text +=
                &format!("New ISO 20022 payments of bank {bank} need an answer from {names}.\n");
        }
    }
    print_document(administrator.json, &results, &text)?;
    require_responses(&results)
}

fn format_row(bank: &Bank, regions: &[&str]) -> [String; 7] {
    let accounts = bank.settlement_accounts.iter().map(|(currency, id)| format!("{currency}={id}"));
    [
        bank.bank.to_string(),
        bank.home_region.to_string(),
        regions.join(","),
        bank.identifiers.join(","),
        accounts.collect::<Vec<_>>().join(","),
        serde_json::json!(bank.debit_scope).as_str().unwrap_or_default().to_owned(),
        if bank.is_suspended { "suspended" } else { "active" }.to_owned(),
    ]
}
