//! `zledger admin bank`: the bank directory, of which each region has a copy.

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use zledger_client::Error;
use zledger_client::api::{
    AccountId, AccountStatus, AdminAction, AdminRequest, Bank, Currency, DirectoryChange,
};

use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_table, print_document};

#[derive(Subcommand)]
pub enum Command {
    /// List each region's banks with their BICs and settlement accounts
    List,
    /// Admit a new bank, which also needs a credential. Only the treasury may give it BICs and
    /// settlement accounts
    Add {
        #[command(flatten)]
        entries: Entries,
        /// The region of its settlement accounts, which never changes
        #[arg(long, value_name = "REGION")]
        home: String,
    },
    /// Change a bank's BICs and settlement accounts, as the treasury
    Set {
        #[command(flatten)]
        entries: Entries,
        /// Remove this BIC or member id
        #[arg(long = "remove-bic", value_name = "BIC")]
        removed_identifiers: Vec<String>,
        /// Remove the default account for this currency
        #[arg(long = "remove-settlement-account", value_name = "CURRENCY")]
        removed_currencies: Vec<Currency>,
        /// Do not require the settlement accounts to exist, or their region to answer
        #[arg(long)]
        skip_account_check: bool,
    },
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
            Self::Add { entries: Entries { identifiers, settlement_accounts, .. }, .. } => {
                !identifiers.is_empty() || !settlement_accounts.is_empty()
            }
            Self::Set { .. } => true,
        }
    }
}

pub async fn run(administrator: &Administrator, command: Command) -> Result<()> {
    let is_addition = matches!(command, Command::Add { .. });
    let (changes, entries): (Vec<_>, _) = match command {
        Command::List => return list_banks(administrator).await,
        Command::Suspend { bank } => {
            return administrator.apply_action(AdminAction::SuspendBank { bank }).await;
        }
        Command::Resume { bank } => {
            return administrator.apply_action(AdminAction::ResumeBank { bank }).await;
        }
        Command::Add { entries, home } => {
            check_home_region(administrator, entries.bank, &home).await?;
            for (currency, account) in &entries.settlement_accounts {
                eprintln!(
                    "note: the bank must open {account} in {currency} before it can be paid there"
                );
            }
            (
                vec![DirectoryChange::AddBank { bank: entries.bank, home_region: home.into() }],
                entries,
            )
        }
        Command::Set { entries, removed_identifiers, removed_currencies, skip_account_check } => {
            if !skip_account_check {
                check_settlement_accounts(administrator, &entries).await?;
            }
            let bank = entries.bank;
            let identifiers = (removed_identifiers.into_iter())
                .map(|identifier| DirectoryChange::RemoveIdentifier { bank, identifier });
            let accounts = (removed_currencies.into_iter())
                .map(|currency| DirectoryChange::RemoveSettlementAccount { bank, currency });
            (identifiers.chain(accounts).collect(), entries)
        }
    };
    let [checked, unchecked] = [false, true].map(|skips_check| entries.list_changes(skips_check));
    let [checked, unchecked] =
        [checked?, unchecked?].map(|added| [changes.clone(), added].concat());
    ensure!(!checked.is_empty(), "nothing to change; pass --bic or --settlement-account");
    if is_addition {
        return administrator.apply_action(AdminAction::ChangeDirectory { changes: checked }).await;
    }
    // The home region has confirmed the accounts, which another region may not see yet.
    let send = async |region: &str, id| {
        let send_changes = async |changes| {
            let request = AdminRequest { id, action: AdminAction::ChangeDirectory { changes } };
            administrator.session.client.send_admin_command(region, &request).await
        };
        match send_changes(unchecked.clone()).await {
            // Release 0.1 has neither the check nor the field.
            Err(Error::Refused(problem)) if problem.detail.contains("skip_account_check") => {
                send_changes(checked.clone()).await
            }
            result => result,
        }
    };
    administrator.apply_command(send).await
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

fn parse_settlement_account(text: &str) -> Result<(Currency, AccountId), &'static str> {
    let (currency, account) = text.split_once('=').ok_or("expected CURRENCY=ACCOUNT")?;
    Ok((currency.into(), account.into()))
}

async fn check_settlement_accounts(administrator: &Administrator, entries: &Entries) -> Result<()> {
    for (currency, id) in &entries.settlement_accounts {
        let account = administrator.session.client.get_account(id).await.with_context(|| {
            format!(
                "cannot confirm that {id} exists, so nothing was changed; see --skip-account-check"
            )
        })?;
        ensure!(
            account.currency == *currency,
            "{id} is in {}, not {currency}; nothing was changed",
            account.currency
        );
        ensure!(account.status != AccountStatus::Closed, "{id} is closed; nothing was changed");
    }
    Ok(())
}

/// Keeps the regions from disagreeing about a bank that only some of them have added so far.
async fn check_home_region(administrator: &Administrator, bank: u16, home: &str) -> Result<()> {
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
    Ok(())
}

async fn list_banks(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.get_directory(region).await).await;
    // Equal entries share a row, so that a region which lacks a change stands out.
    let mut entries: Vec<(&Bank, Vec<&str>)> = Vec::new();
    for (&region, result) in &results {
        let RegionResult::Answered(directory) = result else { continue };
        for bank in &directory.banks {
            match entries.iter_mut().find(|(other, _)| *other == bank) {
                Some((_, regions)) => regions.push(region),
                None => entries.push((bank, vec![region])),
            }
        }
    }
    entries.sort_by_key(|(bank, _)| bank.bank);
    let rows = entries.iter().map(|(bank, regions)| format_row(bank, regions));
    let text = format_table(
        ["BANK", "HOME", "RECORDED IN", "BICS", "SETTLEMENT ACCOUNTS", "STATUS"],
        rows,
    );
    print_document(administrator.json, &results, &text)?;
    require_responses(&results)
}

fn format_row(bank: &Bank, regions: &[&str]) -> [String; 6] {
    let accounts = bank.settlement_accounts.iter().map(|(currency, id)| format!("{currency}={id}"));
    [
        bank.bank.to_string(),
        bank.home_region.to_string(),
        regions.join(","),
        bank.identifiers.join(","),
        accounts.collect::<Vec<_>>().join(","),
        if bank.is_suspended { "suspended" } else { "active" }.to_owned(),
    ]
}
