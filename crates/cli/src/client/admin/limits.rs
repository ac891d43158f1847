//! `zledger admin limits`.

use anyhow::Result;
use clap::{Args, Subcommand};
use zledger_client::api::{AdminAction, LimitSettings, LimitStatus};
use zledger_types::Limit;

use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_table, print_document};

#[derive(Subcommand)]
pub enum Command {
    /// Change limits. Those that the command omits keep their values
    Set {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        values: Values,
    },
    /// Remove the values that were set for the bank, or for all banks
    Reset(Target),
    /// Show how much of its limits each bank has used. `admin show` lists the limits
    Usage,
}

#[derive(Args)]
pub struct Target {
    /// The bank, or 0 for the treasury [default: every bank that has no value of its own]
    #[arg(long)]
    bank: Option<u16>,
}

/// Declares one optional flag for each adjustable limit.
macro_rules! declare_values {
    ($($name:ident: $help:literal,)*) => {
        #[derive(Args)]
        #[group(id = "limits", required = true)]
        pub struct Values {
            $(#[arg(long, value_name = "N", help = $help)] $name: Option<u64>,)*
        }

        impl Values {
            fn list_values(self) -> Vec<(&'static str, Option<u64>)> {
                let values = [$((stringify!($name), self.$name),)*];
                values.into_iter().filter(|(_, value)| value.is_some()).collect()
            }
        }
    };
}

declare_values! {
    writes_per_second: "The sustained rate of transfers and other writes",
    write_burst: "The writes that pass beyond that rate",
    peak_writes_per_second: "The rate at which a burst is ordered",
    rejections_per_second: "The sustained rate of writes that are recorded as rejected",
    rejection_burst: "The rejected writes that pass beyond that rate",
    max_accounts: "The number of accounts, closed ones included",
}

pub async fn run(administrator: &Administrator, command: Command) -> Result<()> {
    let (Target { bank }, values) = match command {
        Command::Set { target, values } => (target, values.list_values()),
        Command::Reset(target) => {
            (target, Limit::ADJUSTABLE.map(|limit| (limit.get_name(), None)).into())
        }
        Command::Usage => return show_usage(administrator).await,
    };
    let limits = values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    administrator.apply_action(AdminAction::SetLimits { bank, limits }).await
}

/// Returns the name and value of each limit, for `admin show`.
pub fn list_settings(settings: &LimitSettings) -> impl Iterator<Item = (String, String)> {
    let banks = settings.banks.iter().map(|(bank, values)| (format!("limits.bank-{bank}"), values));
    [("limits".to_owned(), &settings.all_banks)].into_iter().chain(banks).flat_map(
        |(prefix, values)| {
            values.iter().map(move |(name, value)| (format!("{prefix}.{name}"), value.to_string()))
        },
    )
}

async fn show_usage(administrator: &Administrator) -> Result<()> {
    const NAMES: [&str; 5] =
        ["write_burst", "rejection_burst", "max_accounts", "disk_space", "memory"];
    let client = &administrator.session.client;
    let read_usage = async |region: &str| Ok(client.get_current_status(region).await?.limits);
    let results = administrator.call_regions(read_usage).await;
    let mut rows = Vec::new();
    for (&region, result) in &results {
        let RegionResult::Answered(LimitStatus { banks, .. }) = result else { continue };
        let mut banks = Vec::from_iter(banks);
        banks.sort_by_key(|(number, _)| number.len());
        for (bank, usage) in banks {
            let format_usage = |name| {
                usage
                    .get(name)
                    .map_or("-".into(), |usage| format!("{}/{}", usage.used, usage.capacity))
            };
            let [writes, rejections, accounts, disk, memory] = NAMES.map(format_usage);
            rows.push([
                region.to_owned(),
                bank.clone(),
                writes,
                rejections,
                accounts,
                disk,
                memory,
            ]);
        }
    }
    let header = [
        "REGION",
        "BANK",
        "WRITE_BURST",
        "REJECTION_BURST",
        "MAX_ACCOUNTS",
        "DISK_SPACE",
        "MEMORY",
    ];
    print_document(administrator.json, &results, &format_table(header, rows))?;
    require_responses(&results)
}
