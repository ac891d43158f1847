//! The commands that call the HTTP API, and the options that they share.

pub mod account;
pub mod admin;
pub mod backup;
pub mod console;
pub mod events;
mod import;
pub mod iso20022;
pub mod listings;
mod output;
pub mod reconcile;
pub mod region;
mod statement;
pub mod status;
pub mod supply;
pub mod transfer;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::Timestamp;
use zledger_client::{Client, ClientConfig, api::AccountId};
use zledger_config::{ClusterFile, read_client_identity};
use zledger_types::{BankId, Principal};

use crate::credential::{find_sole_bank, parse_bank, select_credential};

/// How to reach the cluster, and how to print the result.
#[derive(Args)]
struct Options {
    /// The cluster file, or the directory that contains cluster.json
    #[arg(long, global = true, env = "ZLEDGER_CLUSTER", default_value = ClusterFile::FILE_NAME)]
    cluster: PathBuf,
    /// A credential of the cluster file, such as bank-17 [default: the one the command needs, that
    /// bank's reader, or the only one with a key file]
    #[arg(long, global = true, env = "ZLEDGER_CREDENTIAL", value_name = "NAME")]
    credential: Option<String>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// Stop retrying after this many seconds
    #[arg(long, global = true, default_value_t = 10, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

/// A client with the cluster file and credential that it was built from.
struct Session {
    client: Client,
    config: ClientConfig,
    cluster: ClusterFile,
    credential_name: String,
}

impl Session {
    /// The cluster file lists only the founding banks, so the regions are asked about any other.
    async fn find_home_region(&self, bank: u16) -> Result<String> {
        let regions = &self.cluster.regions;
        if let Some((name, _)) = regions.iter().find(|(_, region)| region.banks.contains(&bank)) {
            return Ok(name.clone());
        }
        let lookups = regions.keys().map(|region| {
            Box::pin(async move {
                let banks = self.client.get_directory(region).await?.banks;
                let entry = banks.into_iter().find(|entry| entry.bank == bank);
                entry.with_context(|| format!("bank {bank} has no home region; pass --region"))
            })
        });
        Ok(futures_util::future::select_ok(lookups).await?.0.home_region.to_string())
    }
}

impl Options {
    fn load_cluster_file(&self) -> Result<ClusterFile> {
        ClusterFile::load(&ClusterFile::resolve_path(&self.cluster))
            .context("cannot load the cluster file; pass it with --cluster")
    }

    /// Returns `--state-directory`, by default `client-state` next to the cluster file.
    fn get_state_directory(&self, argument: Option<PathBuf>) -> PathBuf {
        argument.unwrap_or_else(|| {
            ClusterFile::resolve_path(&self.cluster).with_file_name("client-state")
        })
    }

    /// Uses `default_credential` unless `--credential` is given.
    fn open_session(&self, default_credential: &str) -> Result<Session> {
        let cluster = self.load_cluster_file()?;
        let credential_name =
            select_credential(&cluster, self.credential.as_deref(), default_credential)?;
        let mut config = ClientConfig::from_cluster_file(&cluster, &credential_name)?;
        config.timeout = Duration::from_secs(self.timeout.into());
        let client = Client::new(&config)?;
        Ok(Session { client, config, cluster, credential_name })
    }

    /// Uses the credential `operator-REGION` if it has a key, unless `--credential` is given.
    fn open_operator_session(&self, region: &str) -> Result<Session> {
        let name = zledger_config::layout::format_operator_name(region);
        let credential = self.load_cluster_file()?.find_credential(&name);
        self.open_session(if credential.is_some_and(|it| it.key.exists()) {
            &name
        } else {
            "operator"
        })
    }

    /// Uses the credential of the bank that owns `account` unless `--credential` is given.
    fn open_owner_session(&self, account: &AccountId) -> Result<Session> {
        let bank = account.split(':').nth(1);
        let bank =
            bank.with_context(|| format!("account id {account:?} is not REGION:BANK:NUMBER"))?;
        self.open_session(&format!("bank-{bank}"))
    }

    /// Returns the bank of `--credential`, or without it the only bank that has a key file.
    fn parse_credential_bank(&self) -> Option<u16> {
        match &self.credential {
            Some(name) => parse_bank(name),
            None => find_sole_bank(&self.load_cluster_file().ok()?),
        }
    }

    /// Returns the session of the sending `bank`, by default the credential's, and `region`, by
    /// default that bank's home region.
    async fn open_sender_session(
        &self,
        bank: Option<u16>,
        region: Option<String>,
    ) -> Result<(Session, String)> {
        let bank = bank.or_else(|| self.parse_credential_bank());
        let bank = bank.context("name your bank with --bank or --credential bank-NUMBER")?;
        let session = self.open_session(&format!("bank-{bank}"))?;
        let region = match region {
            Some(region) => region,
            None => session.find_home_region(bank).await?,
        };
        Ok((session, region))
    }

    /// Like [`Self::open_sender_session`], for a caller that needs only the client.
    async fn open_sender_route(
        &self,
        bank: Option<u16>,
        region: Option<String>,
    ) -> Result<(Client, String)> {
        let (session, region) = self.open_sender_session(bank, region).await?;
        Ok((session.client, region))
    }

    /// Fails unless `--credential` belongs to `bank`, the `--bank` option, if both are given. A
    /// request that names no bank would otherwise act for the credential's.
    fn check_acting_bank(&self, bank: Option<u16>) -> Result<()> {
        let (Some(bank), Some(name)) = (bank, &self.credential) else { return Ok(()) };
        let principal =
            read_client_identity(&self.open_session(name)?.config.certificate)?.principal;
        ensure!(
            principal.get_read_scope() == Principal::Bank(BankId(bank)),
            "--bank is {bank}, but credential {name:?} of --credential or ZLEDGER_CREDENTIAL \
             belongs to {principal}"
        );
        Ok(())
    }
}

/// A date alone is refused, because each region's day starts at another time.
fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "expected a time with a UTC offset, such as 2027-01-08T00:00+08:00")
}

/// Runs `command` on a runtime with one thread.
pub fn run_to_completion<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
