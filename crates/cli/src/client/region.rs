//! `zledger region recover`: starts a new epoch in a region that has no quorum.

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;
use zledger_backup::thresholds::{list_missing_thresholds, read_thresholds};
use zledger_backup::{RecoveryOptions, RecoveryReport, run_recovery};
use zledger_config::load_trust_root;

use super::output::print_document;
use super::{Options, run_to_completion};

/// The arguments of `zledger region`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    /// Restart a region that has no leader, from the newest log of its running replicas
    Recover(RecoverArguments),
}

#[derive(Args)]
struct RecoverArguments {
    /// The region
    region: String,
    /// Who recovers the region, and why. The chain records it. It also states that no replica's
    /// machine was restored from an image
    #[arg(long, value_name = "TEXT")]
    statement: String,
    /// Go on without these replicas, as in 4,5,6. Every other member must run
    #[arg(long = "without", value_name = "INDEX", value_delimiter = ',')]
    absent_replicas: Vec<u8>,
    /// Do not compare with this region. If it has seen more, its alarm follows later
    #[arg(long = "skip-region", value_name = "NAME", value_delimiter = ',')]
    skipped_regions: Vec<String>,
    /// Lose whatever the region acknowledged above this height, which a refusal names
    #[arg(long, value_name = "HEIGHT")]
    accept_loss_above: Option<u64>,
    /// Go on although another region has seen lost blocks. An alarm then stops the region's channels
    /// and its writes
    #[arg(long, requires = "accept_loss_above")]
    accept_alarm: bool,
    /// Accept local writes again after such an alarm. Money whose debit is lost can be spent twice,
    /// and other regions refund the holds that this copy of the region has not credited
    #[arg(long)]
    resume_local_writes: bool,
}

/// Runs `zledger region`.
pub fn run(Arguments { command: Command::Recover(arguments), options }: Arguments) -> Result<()> {
    let (session, name) = (options.open_session("operator")?, &arguments.region);
    let genesis = load_trust_root(&session.cluster.trust_root)?;
    let recovery = RecoveryOptions {
        absent_replicas: arguments.absent_replicas.into_iter().collect(),
        operator: session.read_credential_id()?,
        statement: arguments.statement,
        accepted_loss_height: arguments.accept_loss_above,
        accepts_alarm: arguments.accept_alarm,
        resumes_local_writes: arguments.resume_local_writes,
        random: rand::random(),
        ..RecoveryOptions::default()
    };
    let bar = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
    let report = run_to_completion(run_recovery(
        &genesis,
        &session.client,
        (name, session.list_replica_urls(name)?),
        &arguments.skipped_regions,
        recovery,
        &|block_count, total_count| {
            bar.set_length(total_count);
            bar.set_position(block_count);
        },
    ))?;
    bar.finish_and_clear();
    if report.may_have_lost_blocks {
        super::backup::warn_of_loss(report.base_height);
        let peers = report.seen_heights.keys().map(String::as_str);
        match run_to_completion(async {
            let own = read_thresholds(&session.client, name).await?;
            list_missing_thresholds(&session.client, peers, &own).await
        }) {
            Ok(writes) => writes.iter().for_each(|it| eprintln!("warning: {}", it.detail)),
            Err(error) => {
                eprintln!("warning: the approval thresholds were not compared: {error:#}")
            }
        }
    }
    if let Some(cause) = &report.refund_listing_error {
        eprintln!(
            "warning: the outgoing holds that the recovery refunds were not listed, so each bank \
             must check its own (docs/operators/recovery.md): {cause}"
        );
    }
    if arguments.resume_local_writes {
        eprintln!(
            "warning: money whose debit the region has lost can now be spent again, unless its \
             account is frozen. Other regions refund the holds that this copy of the region has not \
             credited, so no other copy may run again."
        );
    }
    print_document(options.json, &json!(report), &format_report(name, &report))
}

fn format_report(region: &str, report: &RecoveryReport) -> String {
    let RecoveryReport { epoch, base_height, source_replica, replicas, .. } = report;
    let summary = format!(
        "{region} runs in epoch {epoch} on replicas {replicas:?}, from the log of replica \
         {source_replica} up to height {base_height}"
    );
    let verdict = match report.may_have_lost_blocks {
        true => "later blocks may be lost",
        false => "no block is lost, unless a machine was restored from an image",
    };
    let peers = report.seen_heights.iter().map(|(name, it)| format!("{name} has seen height {it}"));
    let losses = report.losses.iter().map(|loss| format!("accepted loss: {loss}"));
    let commands = report.commands.iter().map(|command| format!("the first block {command}"));
    let lines = [summary, verdict.to_owned()].into_iter().chain(peers).chain(losses);
    let refunds = report.refunded_count.zip(report.refunded_file.as_deref());
    let refunds = refunds.map(|(count, path)| super::backup::format_refunds(count, path));
    Vec::from_iter(lines.chain(commands).chain(refunds)).join("\n")
}
