//! `zledger admin approve-readmission`, `readmissions`, `clear-shortfalls`, `declare-loss` and
//! `decide-holds`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Subcommand, ValueEnum};
use futures_util::future::{join_all, try_join_all};
use zledger_backup::approvers::{read_approver, require_distinct_approvers};
use zledger_client::Origin;
use zledger_client::api::{
    AdminAction, AdminRequest, ChannelVerdict, HoldEnding, OutcomeStatus, ReadmissionRequest,
    Readmissions, TransferKey,
};

use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_section, format_table, print_document};
use crate::client::{Options, Session};

/// A replica of the lost region that is silent for this long counts as stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum Command {
    /// Approve a lost region's request in the other regions. Each then accepts nothing more from
    /// that region's old chain, for good. Once a majority of them has approved, the rest adopt it.
    /// Each region needs a credential of its own, by default operator-REGION if that has a key
    ApproveReadmission {
        /// The file that `backup request-readmission` wrote
        file: PathBuf,
    },
    /// Show the recorded readmissions, the verdicts on holds, and the shortfalls
    Readmissions,
    /// Record that shortfalls of the one --region are repaid or written off. It moves no money
    ClearShortfalls {
        /// The transfers, as `readmissions` lists them
        #[arg(required = true, value_name = "BANK/ID", value_parser = parse_key)]
        transfers: Vec<TransferKey>,
        /// The reason, such as the id of the redemption that repaid them
        #[arg(long, value_name = "TEXT")]
        justification: String,
    },
    /// Stop the channels with a lost region in the other regions, so that `decide-holds` can end
    /// their holds. It withdraws an approved readmission, and only a new one reopens the channels.
    /// Checkpoints that only the lost region has are given up
    DeclareLoss {
        /// The lost region
        #[arg(value_name = "REGION")]
        lost_region: String,
        /// The reason, which the chains record
        #[arg(long, value_name = "TEXT")]
        justification: String,
    },
    /// End the open holds of the one --region on a channel that an alarm has stopped, where no
    /// evidence decides them. This cannot be undone, so prefer a readmission
    DecideHolds {
        /// The region that the holds are for
        destination: String,
        /// How each hold ends
        #[arg(long)]
        verdict: Ending,
        /// Transfers that get the other ending
        #[arg(long = "except", value_name = "BANK/ID", value_delimiter = ',', value_parser = parse_key)]
        exceptions: Vec<TransferKey>,
        /// The reason, which the chain records
        #[arg(long, value_name = "TEXT")]
        justification: String,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Ending {
    /// Return it to its payer
    Refund,
    /// Report it as settled. No account is credited
    Release,
}

pub async fn run(
    mut administrator: Administrator,
    options: &Options,
    command: Command,
) -> Result<()> {
    match command {
        Command::ApproveReadmission { file } => {
            let request: ReadmissionRequest = zledger_config::read_json(&file)?;
            select_other_regions(&mut administrator, request.region.as_str()).await?;
            send_approvals(&administrator, options, request).await
        }
        Command::DeclareLoss { lost_region, justification } => {
            let region = lost_region.as_str().into();
            let action = AdminAction::DeclareLoss { region, justification };
            select_other_regions(&mut administrator, &lost_region).await?;
            administrator.apply_action(action).await
        }
        Command::Readmissions => print_readmissions(&administrator).await,
        Command::ClearShortfalls { transfers, justification } => {
            ensure!(administrator.regions.len() == 1, "name one region with --region");
            let action = AdminAction::ClearShortfalls { transfers, justification };
            administrator.apply_action(action).await
        }
        Command::DecideHolds { destination, verdict, exceptions, justification } => {
            let ending = match verdict {
                Ending::Refund => HoldEnding::Refund,
                Ending::Release => HoldEnding::Release,
            };
            let destination = destination.as_str().into();
            let verdict = ChannelVerdict { destination, ending, exceptions, justification };
            record_verdict(&administrator, verdict).await
        }
    }
}

async fn record_verdict(administrator: &Administrator, verdict: ChannelVerdict) -> Result<()> {
    ensure!(administrator.regions.len() == 1, "name the holds' region with --region");
    let (client, source) = (&administrator.session.client, &administrator.regions[0]);
    let destination = verdict.destination.as_str();
    // A mistyped id would give the intended transfer the opposite ending.
    for &TransferKey { bank, id } in &verdict.exceptions {
        let origin = Origin { bank: Some(bank), source_region: Some(source) };
        let transfer = client.get_transfer(source, id, origin).await;
        let transfer =
            transfer.with_context(|| format!("cannot read the exception {bank}/{id}"))?;
        // With --id, the command can be the repetition of one that has ended the hold.
        let is_open = transfer.status == OutcomeStatus::Held || administrator.id.is_some();
        ensure!(
            is_open && transfer.credit_account.get_region() == destination,
            "the exception {bank}/{id} is no open hold from {source} to {destination}"
        );
    }
    administrator.apply_action(AdminAction::DecideHolds(verdict)).await
}

fn parse_key(text: &str) -> Result<TransferKey> {
    let (bank, id) = text.split_once('/').context("expected BANK/ID")?;
    Ok(TransferKey { bank: bank.parse()?, id: id.parse()? })
}

/// Approves `request` in each selected region with that region's credential, or in none.
async fn send_approvals(
    administrator: &Administrator,
    options: &Options,
    request: ReadmissionRequest,
) -> Result<()> {
    // An unreachable region must not prevent an approval. `backup readmit` repeats the check.
    let Session { client, cluster, .. } = &administrator.session;
    let probe = client.with_timeout(PROBE_TIMEOUT);
    let peers = cluster.regions.keys().map(String::as_str).filter(|it| request.region != *it);
    let read_peer = async |peer| Some((peer, read_approver(&probe, peer, &request).await.ok()??));
    let mut approvers =
        BTreeMap::from_iter(join_all(peers.map(read_peer)).await.into_iter().flatten());
    let mut clients = BTreeMap::new();
    for region in administrator.regions.iter().map(String::as_str) {
        let session = options.open_operator_session(region)?;
        approvers.entry(region).or_insert(session.read_credential_id()?.to_string());
        clients.insert(region, session.client);
    }
    require_distinct_approvers(client, &approvers).await.context("nothing was sent")?;
    let action = AdminAction::ApproveReadmission(request);
    administrator
        .apply_command(async |region, id| {
            clients[region]
                .send_admin_command(region, &AdminRequest { id, action: action.clone() })
                .await
        })
        .await
}

/// Deselects `lost_region` for a command that cuts it off. Fails if one of its replicas answers.
async fn select_other_regions(administrator: &mut Administrator, lost_region: &str) -> Result<()> {
    let session = &administrator.session;
    let urls = (session.config.regions.get(lost_region))
        .with_context(|| format!("the cluster file lacks the region {lost_region:?}"))?;
    administrator.regions.retain(|region| region != lost_region);
    ensure!(
        !administrator.regions.is_empty(),
        "the command is for the regions other than {lost_region}"
    );
    // Another region sees only a leader. This also finds a minority that is running.
    let client = session.client.with_timeout(PROBE_TIMEOUT).with_retries(false);
    let require_stopped = async |index| {
        ensure!(
            client.pin_replica(lost_region, index)?.get_status(lost_region).await.is_err(),
            "{} of {lost_region} is running; stop every replica of that region first",
            urls[index]
        );
        Ok(())
    };
    try_join_all((0..urls.len()).map(require_stopped)).await.map(drop)
}

async fn print_readmissions(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.get_readmissions(region).await).await;
    let responses = results.values().filter_map(|result| match result {
        RegionResult::Answered(response) => Some(response),
        RegionResult::Failed { .. } => None,
    });
    print_document(administrator.json, &results, &format_responses(&Vec::from_iter(responses)))?;
    require_responses(&results)
}

fn format_responses(responses: &[&Readmissions]) -> String {
    let (mut requests, mut decisions, mut shortfalls) = (Vec::new(), Vec::new(), Vec::new());
    let mut verdicts = Vec::new();
    for response in responses {
        verdicts.extend(response.verdicts.iter().map(|record| {
            [
                response.region.to_string(),
                record.verdict.destination.to_string(),
                record.height.to_string(),
                record.verdict.ending.to_string(),
                record.verdict.exceptions.len().to_string(),
                record.verdict.justification.clone(),
            ]
        }));
        for record in &response.records {
            let request = &record.request;
            requests.push([
                response.region.to_string(),
                request.region.to_string(),
                request.epoch.to_string(),
                request.base_height.to_string(),
                match record.start_height {
                    Some(height) => format!("started at height {height}"),
                    None if record.operator.is_none() => {
                        format!("adopted at height {}", record.height)
                    }
                    None => format!("approved at height {}", record.height),
                },
                request.attestation.clone(),
            ]);
            decisions.extend(record.decisions.iter().map(|decision| {
                [
                    decision.source.to_string(),
                    request.region.to_string(),
                    request.epoch.to_string(),
                    decision.first_sequence.to_string(),
                    decision.count.to_string(),
                    decision.verdict.to_string(),
                    decision.justification.clone(),
                ]
            }));
        }
        shortfalls.extend(response.shortfalls.iter().map(|shortfall| {
            let transfer = &shortfall.transfer;
            [
                format!("{}/{}", shortfall.bank, transfer.id),
                transfer.debit_account.to_string(),
                transfer.credit_account.to_string(),
                transfer.currency.to_string(),
                transfer.amount.to_string(),
                shortfall.amount.to_string(),
            ]
        }));
    }
    let request_header = ["RECORDED IN", "REGION", "EPOCH", "BASE", "STATE", "ATTESTATION"];
    let decision_header = ["FROM", "TO", "EPOCH", "FIRST", "COUNT", "VERDICT", "JUSTIFICATION"];
    let shortfall_header = ["TRANSFER", "DEBIT", "CREDIT", "CURRENCY", "AMOUNT", "SHORTFALL"];
    let verdict_header = ["FROM", "TO", "HEIGHT", "VERDICT", "EXCEPTIONS", "JUSTIFICATION"];
    format_table(request_header, requests)
        + &format_section("Indeterminate holds", format_table(decision_header, decisions))
        + &format_section("Verdicts on stopped channels", format_table(verdict_header, verdicts))
        + &format_section("Shortfalls", format_table(shortfall_header, shortfalls))
}
