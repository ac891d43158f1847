//! `zledger backup`: creates, follows, verifies and restores a copy of one region's log.

mod added_replicas;
mod follow;
mod readmission;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;
use zledger_backup::{
    Archive, CredentialChanges, Progress, RestoreOptions, Verification, copy_from_cluster,
    copy_from_disk, restore_backup, verify_backup,
};
use zledger_config::{ServerConfig, load_trust_root, read_client_identity};
use zledger_server::build_archive_settings;

use super::output::print_document;
use super::{Options, Session, run_to_completion};
use crate::audit::load_genesis;

/// The arguments of `zledger backup`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Copy one region's log while it runs, or add the new blocks to an existing backup
    Create {
        /// The backup's directory
        directory: PathBuf,
        /// The region to copy
        #[arg(long, value_name = "NAME", required_unless_present = "from_disk")]
        region: Option<String>,
        /// Read the data directory of the stopped replica with this configuration file
        #[arg(long, value_name = "CONFIG", conflicts_with = "region")]
        from_disk: Option<PathBuf>,
        /// Copy no block above this height, to leave out what follows a rollback or a fork
        #[arg(long, value_name = "HEIGHT", requires = "from_disk", conflicts_with = "region")]
        last_height: Option<u64>,
        /// The limit on reads from the running region
        #[arg(long, default_value_t = 16, value_name = "N", value_parser = value_parser!(u32).range(1..))]
        mib_per_second: u32,
    },
    /// Keep a backup within about a second of its region, until the process is stopped
    Follow {
        /// The backup's directory
        directory: PathBuf,
        /// The region to copy
        #[arg(long, value_name = "NAME")]
        region: String,
        /// The limit on reads from the region. The backup lags while the log grows faster
        #[arg(long, default_value_t = 64, value_name = "N", value_parser = value_parser!(u32).range(1..))]
        mib_per_second: u32,
        /// Replace this file every second with metrics in Prometheus's text format
        #[arg(long, value_name = "FILE")]
        metrics_file: Option<PathBuf>,
    },
    /// Print the lag of a backup that `follow` extends, offline
    Status {
        /// The backup's directory
        directory: PathBuf,
        /// Fail if the lag exceeds this
        #[arg(long, default_value_t = 5, value_name = "SECONDS")]
        max_lag: u32,
    },
    /// Execute a backup and check its signatures, offline
    Verify {
        /// The backup's directory
        directory: PathBuf,
        /// The ledger's trust-root.json
        #[arg(long, value_name = "FILE")]
        trust_root: PathBuf,
        /// A saved reply of GET /v1/member-sets, whose retired keys are then refused
        #[arg(long, value_name = "FILE")]
        member_sets: Vec<PathBuf>,
    },
    /// Write the request to continue a stopped region from a backup that lacks its last blocks
    RequestReadmission(readmission::RequestArguments),
    /// Rebuild what the other regions have seen beyond a backup, once they have approved its request
    Readmit(readmission::Arguments),
    /// Write a stopped replica's data directory from a backup
    Restore {
        /// The backup's directory
        directory: PathBuf,
        /// The replica's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Rename the present data directory if it is not empty
        #[arg(long)]
        move_aside: bool,
    },
}

/// Runs `zledger backup`.
pub fn run(Arguments { command, options }: Arguments) -> Result<()> {
    let bar = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
    let progress: Progress<'_> = &|block_count, total_count| {
        bar.set_length(total_count);
        bar.set_position(block_count);
    };
    let (document, text) = match command {
        Command::Create { directory, from_disk: Some(config), last_height, .. } => {
            let config = ServerConfig::load(&config)?;
            let genesis = config.load_trust_root()?;
            let settings = build_archive_settings(config.archive.as_ref())?;
            let mut archive = Archive::open_for_append(&directory, &genesis, &config.region)?;
            let previous_height = archive.manifest().height;
            copy_from_disk(
                &mut archive,
                &config.data_directory,
                (&genesis, &settings),
                last_height,
                progress,
            )?;
            describe_copy(&archive, previous_height)
        }
        Command::Create { directory, region, mib_per_second, .. } => {
            let region = region.context("--region is missing")?;
            create_online(&options, &directory, &region, u64::from(mib_per_second) << 20, progress)?
        }
        Command::Follow { directory, region, mib_per_second, metrics_file } => {
            let (bytes_per_second, metrics_file) =
                (u64::from(mib_per_second) << 20, metrics_file.as_deref());
            follow::run_follower(&options, &directory, &region, bytes_per_second, metrics_file)?
        }
        Command::Status { directory, max_lag } => follow::describe_lag(&directory, max_lag)?,
        Command::Verify { directory, trust_root, member_sets } => {
            let genesis = Arc::new(load_genesis(&trust_root, &member_sets)?);
            let verification =
                verify_backup(&Archive::open(&directory, &genesis)?, &genesis, progress)?;
            (json!(verification), format!("verified {}", format_verification(&verification)))
        }
        Command::RequestReadmission(arguments) => {
            readmission::write_request(&options, arguments, progress)?
        }
        Command::Readmit(arguments) => readmission::write_rebuild(&options, arguments, progress)?,
        Command::Restore { directory, config, move_aside } => {
            restore(&directory, &ServerConfig::load(&config)?, move_aside, progress)?
        }
    };
    bar.finish_and_clear();
    print_document(options.json, &document, &text)
}

/// A result as JSON and as text.
type Report = (serde_json::Value, String);

fn create_online(
    options: &Options,
    directory: &Path,
    region: &str,
    bytes_per_second: u64,
    progress: Progress<'_>,
) -> Result<Report> {
    let session = options.open_session("operator")?;
    let (genesis, replicas) =
        (load_trust_root(&session.cluster.trust_root)?, list_replicas(&session, region)?);
    let mut archive = Archive::open_for_append(directory, &genesis, region)?;
    let previous_height = archive.manifest().height;
    run_to_completion(copy_from_cluster(
        &mut archive,
        &session.client,
        0..replicas.len(),
        bytes_per_second,
        progress,
    ))?;
    Ok(describe_copy(&archive, previous_height))
}

impl Session {
    /// Returns the URLs of the cluster file and of the replicas that this client has added, by index.
    pub(super) fn list_replica_urls(&self, region: &str) -> Result<BTreeMap<u8, String>> {
        let mut urls = self.list_added_replicas(region)?;
        urls.extend(list_replicas(self, region)?);
        Ok(urls)
    }

    pub(super) fn read_credential_id(&self) -> Result<zledger_types::CredentialId> {
        let certificate = &self.config.certificate;
        Ok(read_client_identity(certificate)?.credential)
    }
}

/// A backup, and an operator's session with its ledger.
struct OperatorBackup {
    session: Session,
    genesis: Arc<zledger_types::Genesis>,
    archive: Archive,
    replicas: BTreeMap<u8, String>,
    operator: zledger_types::CredentialId,
}

impl OperatorBackup {
    fn open(options: &Options, directory: &Path) -> Result<Self> {
        let session = options.open_session("operator")?;
        let genesis = Arc::new(load_trust_root(&session.cluster.trust_root)?);
        let archive = Archive::open(directory, &genesis)?;
        let replicas = session.list_replica_urls(&archive.manifest().region)?;
        let operator = session.read_credential_id()?;
        Ok(Self { session, genesis, archive, replicas, operator })
    }
}

/// Returns the line of a report about the `count` refunds that the file at `path` lists.
pub(super) fn format_refunds(count: usize, path: &Path) -> String {
    format!(
        "it refunds {count} outgoing holds without their banks' request; give each bank its part \
         of {}, so that it can pay them again under new ids once they are refunded",
        path.display()
    )
}

fn format_clearance(clearance: &zledger_backup::Clearance) -> String {
    let findings = clearance.findings.iter().map(|(peer, finding)| format!("{peer} {finding}\n"));
    let CredentialChanges { revoked, issued, enforces_listing, activates_version_2, .. } =
        &clearance.credential_changes;
    let revocations = revoked.iter().map(|id| format!("the restore revokes credential {id}\n"));
    let issuances = issued.keys().map(|id| format!("the restore records credential {id}\n"));
    let commands = [
        activates_version_2.then_some("the restore activates protocol version 2\n"),
        enforces_listing
            .then_some("the restore ends every initial credential that is not recorded\n"),
    ];
    let commands = commands.into_iter().flatten().map(str::to_owned);
    format!(
        "{}Restore the backup on the region's hosts, start them, and run `zledger region recover`.",
        findings.chain(revocations).chain(issuances).chain(commands).collect::<String>(),
    )
}

fn restore(
    directory: &Path,
    config: &ServerConfig,
    moves_aside: bool,
    progress: Progress<'_>,
) -> Result<Report> {
    let (genesis, signer) = zledger_server::load_identity(config)?;
    let options = RestoreOptions { config, moves_aside, index_secret: rand::random() };
    let report =
        restore_backup(Archive::open(directory, &genesis)?, &genesis, &signer, options, progress)?;
    let mut text = format!("restored {}\n", format_verification(&report.verification));
    if let Some(path) = &report.previous_directory {
        text += &format!("the former data directory is now {}\n", path.display());
    }
    if report.last_height > report.verification.height {
        text += &format!("a readmission continues the log to height {}\n", report.last_height);
    }
    Ok((json!(report), text))
}

/// No check can exclude this loss, because the other regions know only the heads that reached them.
pub(super) fn warn_of_loss(height: u64) {
    eprintln!(
        "warning: the region loses whatever it acknowledged above height {height}, possibly \
         without an alarm. Lost transfers are undone, and so are lost freezes and revocations that no \
         other region recorded. Repeat those commands, and have each bank check its receipts with \
         `zledger audit verify-receipt --cluster`. Holds that were unsent at that height are refunded as \
         `cancelled`, and their banks must pay again under new ids."
    );
}

/// Returns the URLs of the cluster file, by replica index.
fn list_replicas(session: &Session, region: &str) -> Result<BTreeMap<u8, String>> {
    let entry = session.cluster.regions.get(region);
    let entry = entry.with_context(|| format!("the cluster file has no region {region:?}"))?;
    Ok((0..=u8::MAX).zip(entry.replicas.iter().map(|replica| replica.url.clone())).collect())
}

fn describe_copy(archive: &Archive, previous_height: u64) -> Report {
    let (region, height) = (&archive.manifest().region, archive.manifest().height);
    let copied_count = height - previous_height;
    let document = json!({"region": region, "height": height, "copied_block_count": copied_count});
    (
        document,
        format!("copied {copied_count} blocks; the backup of {region} ends at height {height}"),
    )
}

fn format_verification(verification: &Verification) -> String {
    let Verification { region, height, certified_height, account_count, .. } = verification;
    format!(
        "{height} blocks of {region} with {account_count} accounts, signed up to height {certified_height}"
    )
}
