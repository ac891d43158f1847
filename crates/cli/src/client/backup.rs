//! `zledger backup`: creates, follows, verifies, checks and restores a copy of one region's log.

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
    Archive, CheckOptions, CredentialChanges, HostFindings, Progress, RestoreOptions, Verification,
    check_backup, copy_from_cluster, copy_from_disk, restore_backup, verify_backup,
};
use zledger_config::{ServerConfig, load_trust_root, read_client_identity};
use zledger_server::RestoreScope;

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
    /// Compare the backup of a stopped region with what the other regions have seen of it
    Check {
        /// The backup's directory, which receives the clearance for `restore --whole-region`
        directory: PathBuf,
        /// Go on if this region does not answer. If it has seen more, its alarm follows later
        #[arg(long = "skip-region", value_name = "NAME")]
        skipped_regions: Vec<String>,
        /// State that these replicas are stopped and stay so. Every replica of the region must be
        /// named, as in 0,1,2. If one runs, the region's money can be spent twice
        #[arg(long = "stopped-replica", value_name = "INDEX", value_delimiter = ',')]
        stopped_replicas: Vec<u8>,
        /// Go on although another region has seen more, or a host has committed more. This loses
        /// acknowledged transfers. In the first case, an alarm stops the region's channels and
        /// its writes
        #[arg(long)]
        accept_rollback: bool,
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
        /// Every replica of the region is restored from this backup, after `check`
        #[arg(long)]
        whole_region: bool,
        /// Rename the present data directory if it is not empty
        #[arg(long)]
        move_aside: bool,
        /// Go on although this host has, or may have had, blocks that the backup lacks. This can
        /// lose acknowledged transfers
        #[arg(long, requires = "whole_region")]
        accept_rollback: bool,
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
            let mut archive =
                Archive::open_for_append(&directory, &config.load_trust_root()?, &config.region)?;
            let previous_height = archive.manifest().height;
            copy_from_disk(&mut archive, &config.data_directory, last_height, progress)?;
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
        Command::Check { directory, skipped_regions, stopped_replicas, accept_rollback } => check(
            &options,
            &directory,
            skipped_regions,
            stopped_replicas,
            accept_rollback,
            progress,
        )?,
        Command::RequestReadmission(arguments) => {
            readmission::write_request(&options, arguments, progress)?
        }
        Command::Readmit(arguments) => readmission::write_rebuild(&options, arguments, progress)?,
        Command::Restore { directory, config, whole_region, move_aside, accept_rollback } => {
            let scope = if whole_region { RestoreScope::Region } else { RestoreScope::Replica };
            restore(
                &directory,
                &ServerConfig::load(&config)?,
                scope,
                move_aside,
                accept_rollback,
                progress,
            )?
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
        let mut replicas = session.list_added_replicas(&archive.manifest().region)?;
        replicas.extend(list_replicas(&session, &archive.manifest().region)?);
        let certificate = &session.cluster.credentials[&session.credential_name].certificate;
        let operator = read_client_identity(certificate)?.credential;
        Ok(Self { session, genesis, archive, replicas, operator })
    }
}

fn check(
    options: &Options,
    directory: &Path,
    skipped_regions: Vec<String>,
    stopped_replicas: Vec<u8>,
    accepts_rollback: bool,
    progress: Progress<'_>,
) -> Result<Report> {
    let OperatorBackup { session, genesis, archive, replicas, operator } =
        OperatorBackup::open(options, directory)?;
    let clearance = run_to_completion(check_backup(
        &archive,
        &genesis,
        &session.client,
        &replicas,
        &CheckOptions {
            operator,
            skipped_regions,
            asks_skipped_regions: true,
            stopped_replicas,
            accepts_rollback,
        },
        progress,
    ))?;
    warn_of_loss(clearance.height);
    Ok((json!(clearance), format_clearance(&clearance)))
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
        "{}not checked: the blocks that reached no other region. Each host's restore compares its \
         own disks.\nThe backup may be restored with --whole-region until {:.0}.",
        findings.chain(revocations).chain(issuances).chain(commands).collect::<String>(),
        clearance.expires_at
    )
}

fn restore(
    directory: &Path,
    config: &ServerConfig,
    scope: RestoreScope,
    moves_aside: bool,
    accepts_rollback: bool,
    progress: Progress<'_>,
) -> Result<Report> {
    let (genesis, signer) = zledger_server::load_identity(config)?;
    let options = RestoreOptions {
        config,
        watermark_path: &zledger_server::get_watermark_path(&config.runtime_directory, &signer),
        scope,
        moves_aside,
        accepts_rollback,
        index_secret: rand::random(),
    };
    let report =
        restore_backup(&Archive::open(directory, &genesis)?, &genesis, &signer, options, progress)?;
    let mut text = format!("restored {}\n", format_verification(&report.verification));
    if let Some(path) = &report.previous_directory {
        text += &format!("the former data directory is now {}\n", path.display());
    }
    for path in &report.discarded_directories {
        text += &format!("the region loses the blocks that only {} has\n", path.display());
    }
    if let Some(findings) = &report.host {
        text += &format_host_findings(findings);
        warn_of_loss(report.verification.height);
    }
    Ok((json!(report), text))
}

fn format_host_findings(findings: &HostFindings) -> String {
    let losses = findings.accepted_losses.iter().map(|loss| format!("accepted loss: {loss}\n"));
    let sources = [
        (findings.log_height, "log"),
        (findings.committed_height, "commit index beside signing_key"),
    ];
    let comparisons = sources.map(|(height, source)| match height {
        Some(height) => format!("compared with this host's {source}, at height {height}\n"),
        None => format!("not checked: this host has no readable {source}\n"),
    });
    comparisons.into_iter().chain(losses).collect()
}

/// No check can exclude this loss, because the other regions know only the heads that reached them.
fn warn_of_loss(height: u64) {
    eprintln!(
        "warning: the restored region loses whatever it acknowledged above height {height}, possibly \
         without an alarm. Lost transfers are undone, and so are lost freezes and revocations that no \
         other region recorded. Repeat those commands, and have each bank check its receipts with \
         `zledger audit verify-receipt --cluster`."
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
