//! Guards the approval of a readmission, and serves what this region knows of its channels with the
//! lost region.

use std::io;

use zledger_merkle::compute_tree_head;
use zledger_state::{CommandResult, Outbox};
use zledger_types::encoding::Format;
use zledger_types::service::{
    ChannelStatement, ChannelTraffic, EvidencePage, EvidenceQuery, ServiceError,
};
use zledger_types::{
    AdminAction, AuditTree, BankId, Command, Control, Event, NumberedHold, Outcome, OutcomeBatch,
    ProtocolVersion, RegionId, Request, Stream, get_unix_ms,
};

use super::Service;
use crate::Ports;
use crate::activity::list_batch_seconds;
use crate::calls::{Address, Call, CallResult};
use crate::context::Context;
use crate::history::{ExecutedBlock, History};

const LEADER_TIMEOUT_US: u64 = 1_000_000;
/// A page of blocks ends once it has this weight, which is about 1 MB.
const MAX_PAGE_WEIGHT: usize = 32_768;
const DETAILS_BYTES_PER_WEIGHT: usize = 32;
const MAX_PAGE_CHANNEL_BATCH_COUNT: usize = 1024;

/// Returns the region that `requests` would cut off by an approval or a declared loss. The leader
/// orders them only while its gateway finds that region silent.
pub(crate) fn find_lost_region(context: &Context, requests: &[Request]) -> Option<RegionId> {
    let (action, view) = (Request::find_sole_action(requests)?, context.history.get_view());
    let region = match action {
        AdminAction::ApproveReadmission(request)
            if request.epoch > view.administration.readmissions.get_epoch(request.region) =>
        {
            request.region
        }
        &AdminAction::DeclareLoss { region, .. }
            if view.peers.get(region.index())?.alarm.is_none() =>
        {
            region
        }
        _ => return None,
    };
    // Execution rejects a command about any other.
    (region != context.region() && region.index() < view.peers.len()).then_some(region)
}

impl<P: Ports> Service<P> {
    /// Refuses an approval in a region that is stopped itself, and any command that would cut a region
    /// off if it would be forwarded to a leader that does not check the silence.
    pub(super) fn check_approval(&self, requests: &[Request]) -> Result<(), ServiceError> {
        let context = &self.context;
        if find_lost_region(context, requests).is_none() {
            return Ok(());
        }
        if matches!(Request::find_sole_action(requests), Some(AdminAction::ApproveReadmission(_)))
            && context.history.get_view().peers[context.region().index()].alarm.is_some()
        {
            return Err(ServiceError::Unsupported(format!(
                "an alarm has stopped {} too, so its records are no evidence; approve the request \
                 in the other regions",
                context.genesis.get_region_name(context.region())
            )));
        }
        let leader = context.get_leader().filter(|&leader| leader != context.replica());
        let version = leader.and_then(|leader| context.peer_versions.get_version(leader));
        if version.is_some_and(|version| version < ProtocolVersion::V5) {
            let cause = "the leader runs an earlier release, so only it takes this command";
            return Err(ServiceError::Unavailable(cause.to_owned()));
        }
        Ok(())
    }

    /// Reads evidence about `region`. The statement exists from the approval of that region's
    /// readmission until the first head of its new epoch, or a declared loss.
    pub async fn read_channel_evidence(
        &self,
        region: RegionId,
        query: EvidenceQuery,
    ) -> Result<EvidencePage, ServiceError> {
        self.wait_until_current().await?;
        match query {
            EvidenceQuery::Statement => {
                self.require_pending_approval(region)?;
                self.read_channel_statement(region, false).await
            }
            EvidenceQuery::Preview => self.read_channel_statement(region, true).await,
            EvidenceQuery::Blocks(height) => {
                self.wait_for_size(AuditTree::Blocks, height).await?;
                self.run_history_job(BankId::TREASURY, move |history| {
                    read_traffic(history, region, height)
                })
                .await
            }
            EvidenceQuery::Outcomes(index) => {
                self.run_history_job(BankId::TREASURY, move |history| {
                    read_outcomes(history, region, index)
                })
                .await
            }
        }
    }

    fn require_pending_approval(&self, region: RegionId) -> Result<(), ServiceError> {
        let view = self.context.history.get_view();
        let [own, name] =
            [self.context.region(), region].map(|it| self.context.genesis.get_region_name(it));
        let cause = if !view.is_channel_closed(region) {
            format!("{own} has approved no readmission of {name} that is still pending")
        } else if view.peers[region.index()].alarm.is_some() {
            format!("{own} has declared {name} lost since its approval; request a new epoch")
        } else {
            return Ok(());
        };
        Err(ServiceError::NotFound(cause))
    }

    /// If `is_preview`, it states what an approval at this moment would freeze.
    async fn read_channel_statement(
        &self,
        region: RegionId,
        is_preview: bool,
    ) -> Result<EvidencePage, ServiceError> {
        let (own_region, history) = (self.context.region(), &self.context.history);
        let leader = Address { region: own_region, replica: self.get_leader() };
        let result = self.send_call(leader, Call::ReadCertifiedCut, LEADER_TIMEOUT_US).await?;
        self.wait_until_current().await?;
        let view = history.get_view();
        let (readmissions, peer) = (&view.administration.readmissions, &view.peers[region.index()]);
        let approval_height = readmissions.find_latest(region).map_or(0, |record| record.height);
        let cancellations = &view.channels[region.index()].cancellations;
        let cut = match result {
            CallResult::CertifiedCut(cut)
                if approval_height <= cut.get_height(own_region)
                    && (0..).map(RegionId).zip(&view.peers).all(|(other, peer)| {
                        let channel = cut.get_channel(own_region, other);
                        channel.is_some_and(|channel| channel.is_stopped == peer.alarm.is_some())
                    })
                    && cut.get_channel(own_region, region).is_some_and(|channel| {
                        channel.holds.size == cancellations.unsent_channel_batches.start
                            && channel.decided_count == peer.decided_count
                            && channel.count_endings() == peer.resolved_count
                    }) =>
            {
                cut
            }
            _ => {
                let cause = "no certified head has the channel's final state yet";
                return Err(ServiceError::Unavailable(cause.to_owned()));
            }
        };
        let files = &history.files.peers[region.index()];
        let streamed_count = match peer.delivered_outcome_batches.checked_sub(1) {
            Some(index) => {
                self.read_history(1, |_| history.read_outcomes(region, index))?.get_end()
            }
            None => 0,
        };
        Ok(EvidencePage::Statement(Box::new(ChannelStatement {
            cut,
            members: view.membership.history.clone(),
            known_height: view.collect_known_heads().get_height(region),
            delivered_hold_batches: peer.delivered_hold_batches,
            received_outcomes: self.read_history(1, |_| {
                compute_tree_head(&files.received_outcomes.tree, peer.delivered_outcome_batches)
            })?,
            sendable_count: cancellations.sendable_count,
            streamed_count,
            final_count: peer.resolved_count - streamed_count,
            alarm_epoch: match is_preview && peer.alarm.is_some() {
                true => readmissions.get_epoch(region).saturating_add(1),
                false => readmissions.find_last_alarm_epoch(region),
            },
        })))
    }
}

fn read_outcomes(
    history: &History,
    region: RegionId,
    first_index: u64,
) -> io::Result<EvidencePage> {
    let files = &history.files;
    let indexes = first_index..files.get_stream(region, Stream::Outcomes).records.len();
    let read_channel_batch = |index| {
        Ok(OutcomeBatch::decode(&files.read_channel_batch(region, Stream::Outcomes, index)?)?)
    };
    indexes
        .take(MAX_PAGE_CHANNEL_BATCH_COUNT)
        .map(read_channel_batch)
        .collect::<io::Result<_>>()
        .map(EvidencePage::Outcomes)
}

pub(crate) fn read_traffic(
    history: &History,
    region: RegionId,
    last_height: u64,
) -> io::Result<EvidencePage> {
    let mut traffic = ChannelTraffic { first_height: last_height + 1, ..Default::default() };
    let (mut blocks, mut weight) = (Vec::new(), 0);
    while traffic.first_height > 1 && weight < MAX_PAGE_WEIGHT {
        traffic.first_height -= 1;
        let block = history.read_block(traffic.first_height)?;
        // It fails unless the stored events are those of the header.
        block.get_tree()?;
        weight += block.get_weight() + block.count_details_bytes() / DETAILS_BYTES_PER_WEIGHT;
        blocks.push(block);
    }
    blocks.iter().rev().for_each(|block| add_block(&mut traffic, block, region));
    // Both regions count a hold from before version 3 at the time of its channel batch.
    let seconds = list_batch_seconds(history, region, traffic.first_height..=last_height)?;
    for (hold, time_ms) in &mut traffic.sent_holds {
        if let Some(second) = seconds.get(&hold.sequence).filter(|&&it| it != *time_ms / 1000) {
            *time_ms = second * 1000;
        }
    }
    Ok(EvidencePage::Blocks(traffic))
}

fn add_block(traffic: &mut ChannelTraffic, block: &ExecutedBlock, region: RegionId) {
    let time_ms = get_unix_ms(block.record.header.time_ms);
    block.visit_events(|_, event| {
        let transfer = event.get_transfer().filter(|it| it.credit_account.region() == region);
        match (&event, transfer) {
            (&Event::Request { outcome: Outcome::Held { sequence }, .. }, Some(transfer)) => {
                let hold = NumberedHold { sequence, transfer: transfer.clone() };
                traffic.sent_holds.push((hold, time_ms));
            }
            (&Event::Cancellation { sequence, reason, .. }, Some(_)) => {
                traffic.cancellations.push((sequence, reason));
            }
            (Event::Control(control), _) => {
                if let Control::RecordFinalHead(certified) = &**control
                    && certified.head.region == region
                {
                    traffic.final_heads.push((certified.head.get_epoch(), certified.head.height()));
                }
            }
            _ => {}
        }
    });
    for (command, result) in block.block.commands.iter().zip(&block.record.results.commands) {
        match command {
            _ if *result == CommandResult::Ignored => {}
            _ if let Some((peer, channel_batch)) = command.get_holds()
                && peer == region =>
            {
                traffic.received_holds.push(channel_batch.clone())
            }
            Command::DeliverFinalOutcomes(certified, outcomes, _)
                if certified.head.region == region =>
            {
                traffic.final_outcomes.push(outcomes.clone())
            }
            Command::ApplyVerdict(peer, _) if *peer == region => {
                let runs = result.get_runs().iter();
                traffic.final_outcomes.extend(runs.map(|run| run.outcomes.clone()))
            }
            _ if let Some((peer, channel_batch)) = command.get_outcomes()
                && peer == region =>
            {
                traffic.received_outcomes.push(channel_batch.clone())
            }
            Command::Control(Control::RecordHeads { head, dependencies }) => {
                let heads = dependencies.iter().chain([head]).map(|certified| &certified.head);
                let heads = heads.filter(|head| head.region == region);
                traffic
                    .recorded_heads
                    .extend(heads.map(|head| (head.height(), head.compute_hash())));
            }
            _ => {}
        }
    }
}
