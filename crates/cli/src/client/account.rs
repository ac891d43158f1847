//! `zledger account`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use zledger_client::api::{
    AccountAction, AccountId, Amount, Currency, OpenAccountRequest, SupplyRequest, Uuid,
};
use zledger_client::{Client, ClientConfig};

use super::{
    Options, import,
    output::{format_fields, print_document, print_outcome, resolve_request_id},
    run_to_completion, statement,
};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Open an account
    Open {
        /// REGION:BANK:NUMBER
        account: AccountId,
        /// An ISO 4217 code, such as EUR
        currency: Currency,
    },
    /// Open the accounts in a CSV file with the columns id and currency
    Import(import::accounts::Arguments),
    /// List accounts in the order of their opening, whose time --from and --to select
    List(super::listings::AccountArguments),
    /// Show an account's status and balances
    Show(ShowArguments),
    /// Print an account's entries and balances for a period
    Statement(statement::Arguments),
    /// Block new debits and credits
    Freeze(StatusArguments),
    /// Allow debits and credits again
    Unfreeze(StatusArguments),
    /// Close an empty account
    Close(StatusArguments),
    /// Issue money into an account, as the treasury
    Issue(SupplyArguments),
    /// Redeem money from an account, as the treasury
    Redeem(SupplyArguments),
}

#[derive(Args)]
struct ShowArguments {
    /// REGION:BANK:NUMBER
    account: AccountId,
    /// The region to ask. Any but the account's own answers as of a checkpoint
    #[arg(long)]
    region: Option<String>,
    /// Where to keep min_checkpoint [default: client-state, next to the cluster file]
    #[arg(long, env = "ZLEDGER_STATE_DIRECTORY")]
    state_directory: Option<PathBuf>,
}

#[derive(Args)]
struct StatusArguments {
    /// REGION:BANK:NUMBER
    account: AccountId,
    /// The idempotency key. Pass the same one to resend: without it, each run is a new request
    /// [default: random]
    #[arg(long)]
    id: Option<Uuid>,
}

#[derive(Args)]
struct SupplyArguments {
    /// REGION:BANK:NUMBER
    account: AccountId,
    /// A decimal amount, such as 125.50
    #[arg(allow_negative_numbers = true)]
    amount: Amount,
    /// The account's currency
    currency: Currency,
    /// Free text for the audit trail and the account's statement
    #[arg(long)]
    reference: Option<String>,
    /// The idempotency key. Pass the same one to resend: without it, each run is a new request
    /// [default: random]
    #[arg(long)]
    id: Option<Uuid>,
}

pub fn run(Arguments { command, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        match command {
            Command::Open { account, currency } => {
                let client = options.open_owner_session(&account)?.client;
                let request = OpenAccountRequest { id: account, currency };
                print_outcome(options.json, &client.open_account(&request).await?)
            }
            Command::Import(arguments) => import::accounts::run(&options, arguments).await,
            Command::List(arguments) => super::listings::print_accounts(&options, arguments).await,
            Command::Show(arguments) => show_account(&options, arguments).await,
            Command::Statement(arguments) => statement::print_statement(&options, arguments).await,
            Command::Freeze(target) => change_status(&options, target, AccountAction::Freeze).await,
            Command::Unfreeze(target) => {
                change_status(&options, target, AccountAction::Unfreeze).await
            }
            Command::Close(target) => change_status(&options, target, AccountAction::Close).await,
            Command::Issue(arguments) => {
                let request = arguments.into_request();
                let result = options.open_session("treasury")?.client.issue_money(&request).await;
                print_outcome(options.json, &result.context(format!("issuance {}", request.id))?)
            }
            Command::Redeem(arguments) => {
                let request = arguments.into_request();
                let result = options.open_session("treasury")?.client.redeem_money(&request).await;
                print_outcome(options.json, &result.context(format!("redemption {}", request.id))?)
            }
        }
    })
}

impl SupplyArguments {
    fn into_request(self) -> SupplyRequest {
        let Self { account, amount, currency, reference, id } = self;
        SupplyRequest { id: resolve_request_id(id), account, amount, currency, reference }
    }
}

async fn change_status(
    options: &Options,
    StatusArguments { account, id }: StatusArguments,
    action: AccountAction,
) -> Result<()> {
    let client = options.open_owner_session(&account)?.client;
    let id = resolve_request_id(id);
    print_outcome(options.json, &client.send_status_change(&account, action, id).await?)
}

async fn show_account(options: &Options, arguments: ShowArguments) -> Result<()> {
    let ShowArguments { account: id, region, state_directory } = arguments;
    let state_directory = Some(options.get_state_directory(state_directory));
    let config = ClientConfig { state_directory, ..options.open_owner_session(&id)?.config };
    let region = region.as_deref().unwrap_or(id.get_region());
    let result = Client::new(&config)?.get_account_via(region, &id).await;
    // That an account is absent at a checkpoint is the answer of a remote read too.
    let problem = result.as_ref().err().and_then(|error| error.get_problem());
    if let Some(problem) = problem.filter(|it| options.json && it.checkpoint.is_some()) {
        print_document(true, problem, "")?;
    }
    let account = result?;
    let fields = [
        ("id", Some(account.id.to_string())),
        ("status", Some(account.status.to_string())),
        ("available", Some(format!("{} {}", account.available, account.currency))),
        ("held", Some(format!("{} {}", account.held, account.currency))),
        ("checkpoint", account.checkpoint.map(|number| number.to_string())),
        ("as_of", account.as_of.map(|time| time.to_string())),
    ];
    print_document(options.json, &account, &format_fields(fields))
}
