//! A region that loses every disk at any point of its traffic, and the operators who readmit it.
//!
//! The backup lags by milliseconds or seconds, so the lost blocks have holds and outcomes that
//! other regions have seen. The operators follow the runbook while the other faults continue.

use zledger_consensus::Entry;
use zledger_replica::create_restore_entry;
use zledger_replica::readmission::{EvidenceCollector, RebuildOptions, list_lost_writes};
use zledger_types::service::EvidencePage;
use zledger_types::{
    AdminAction, CredentialId, HoldVerdict, LinkMode, ReadmissionRequest, RegionId,
    is_approval_majority,
};

use crate::check::{RegionBackup, Verdict, Violation, fail};
use crate::closure::RolledBackRegion;
use crate::coverage::Counter;
use crate::declared_loss::{DeclaredLoss, create_declaration};
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, START_UNIX_MS, World};
use crate::wrong_backups::{ExecutedLog, LogKind, TrialRequest};
use crate::wrong_restores::WrongRestore;

/// A run that loses a region has this much longer a safety phase.
const LOSS_DURATION_US: u64 = 12 * SECOND_US;
const POLL_INTERVAL_US: u64 = 10 * MILLISECOND_US;
/// A loss waits this long after a heal for the drain to start.
const DRAIN_TIMEOUT_US: u64 = 6 * SECOND_US;
/// Before some losses, the region decides holds for this long without any peer learning of it.
const ONE_WAY_CUT_US: u64 = 700 * MILLISECOND_US;
/// The probability that the backup of a second lost region catches up at a poll.
const OTHER_BACKUP_PROBABILITY: f64 = 0.004;

/// The progress of the one loss that a run has at a time.
#[derive(Default)]
pub(crate) enum Readmission {
    #[default]
    Idle,
    Running(Box<PlannedLoss>),
    RolledBack(Box<RolledBackRegion>),
    Declared(Box<DeclaredLoss>),
    Lost(Box<LostRegion>),
}

pub(crate) struct PlannedLoss {
    region: RegionId,
    backup: Option<RegionBackup>,
    /// The backup of a second region that is lost at the same time. It is not later than `backup`.
    other_backup: Option<RegionBackup>,
    /// The probability that the backup catches up at a poll.
    backup_probability: f64,
    /// The loss occurs at this time, or earlier during a drain.
    deadline_us: u64,
    /// Whether the region's outgoing links are yet to be cut, which postpones the loss.
    needs_one_way_cut: bool,
    /// The only region to which they are cut, before a rollback.
    cut_peer: Option<RegionId>,
}

pub(crate) struct LostRegion {
    request: ReadmissionRequest,
    backup: RegionBackup,
    /// The backup of a region that is lost too, and is readmitted next.
    skipped: Option<RegionBackup>,
    /// See [`RebuildOptions::missed_requests`].
    missed_requests: Vec<ReadmissionRequest>,
    /// Whether the other regions declare the loss after their approval.
    is_abandoned: bool,
    log: ExecutedLog,
    /// The evidence of each other region so far.
    collectors: Vec<EvidenceCollector>,
    pending_query_count: usize,
    /// The logs that the operator has yet to try, and the request that is running.
    trial_logs: Vec<LogKind>,
    trial: Option<TrialRequest>,
    /// The regions whose operators approve after those requests.
    approvers: Vec<RegionId>,
    /// The number of wrong restores that are still to come, and the one that is running.
    wrong_restore_count: u64,
    wrong_restore: Option<WrongRestore>,
}

impl Readmission {
    pub fn has_wrong_restore(&self, region: RegionId) -> bool {
        matches!(self, Self::Lost(it) if it.request.region == region && it.wrong_restore.is_some())
    }
}

impl World {
    /// Schedules the first loss, if the scenario has any. Returns whether it does.
    pub fn plan_region_loss(&mut self) -> bool {
        let scenario = &mut self.scenario;
        if !scenario.loses_regions || scenario.region_count == 1 || scenario.outage_us.is_some() {
            return false;
        }
        let time_us = self.random.draw_uniform(0..=scenario.safety_end_us);
        scenario.safety_end_us += LOSS_DURATION_US;
        self.schedule_event(time_us, Event::Readmission);
        true
    }

    pub fn continue_readmission(&mut self) -> Verdict {
        let mut delay_us = POLL_INTERVAL_US;
        self.readmission = match std::mem::take(&mut self.readmission) {
            Readmission::Lost(mut lost) => match self.continue_trial_requests(&mut lost)?
                || self.request_evidence(&mut lost)
                || self.continue_wrong_restores(&mut lost)?
            {
                true => Readmission::Lost(lost),
                false if lost.is_abandoned => {
                    Readmission::Declared(Box::new(self.declare_loss(lost.backup)))
                }
                false => match self.rebuild_region(*lost)? {
                    Some(next) => Readmission::Lost(Box::new(next)),
                    None => {
                        delay_us = self.random.draw_uniform(0..=16 * SECOND_US);
                        Readmission::Idle
                    }
                },
            },
            Readmission::Declared(loss) => match self.continue_declared_loss(&loss) {
                true => Readmission::Declared(loss),
                false => Readmission::Lost(Box::new(self.request_readmission(loss.backup, None))),
            },
            Readmission::RolledBack(rollback) => match self.continue_rollback(&rollback) {
                true => Readmission::RolledBack(rollback),
                false => {
                    Readmission::Lost(Box::new(self.request_readmission(rollback.backup, None)))
                }
            },
            _ if !self.is_safety_phase() => return Ok(()),
            Readmission::Idle => Readmission::Running(Box::new(self.draw_loss())),
            Readmission::Running(loss) => self.try_lose_region(loss),
        };
        self.schedule_event(self.now_us + delay_us, Event::Readmission);
        Ok(())
    }

    /// Completes a readmission that the end of the faults has interrupted.
    pub fn finish_readmission(&mut self) -> Verdict {
        for address in self.list_addresses() {
            self.schedule_event(self.now_us, Event::Start(address));
        }
        self.wait_until("the lost region is rebuilt", |world| {
            matches!(world.readmission, Readmission::Idle | Readmission::Running(_))
        })
    }

    pub fn add_evidence(&mut self, peer: RegionId, page: EvidencePage) -> Verdict {
        let Readmission::Lost(lost) = &mut self.readmission else {
            unreachable!("a rebuild waits for its queries");
        };
        lost.pending_query_count -= 1;
        let collectors = lost.trial.as_mut().map_or(&mut lost.collectors, |it| &mut it.collectors);
        let collector = collectors.iter_mut().find(|collector| collector.peer == peer);
        match collector.expect("each other region has a collector").add_page(page) {
            Ok(()) => Ok(()),
            Err(error) => fail!(Verifiability, "the evidence of region {peer} is refused: {error}"),
        }
    }

    fn draw_loss(&mut self) -> PlannedLoss {
        // Only a region that is lost again has the log of a retired epoch.
        let mut regions = self.genesis.region_ids();
        let readmitted = regions.find(|&it| !self.checker.list_retired_logs(it).is_empty());
        let readmitted =
            readmitted.filter(|_| self.has_operator_errors() && self.random.draw_bool(0.7));
        let region = readmitted.unwrap_or_else(|| self.draw_region());
        let mut deadline_us = self.now_us + self.random.draw_uniform(0..=4 * SECOND_US);
        if self.random.draw_bool(0.5) {
            self.isolate_region(region, deadline_us.min(self.scenario.safety_end_us));
            deadline_us += self.random.choose_item(&[0, DRAIN_TIMEOUT_US, DRAIN_TIMEOUT_US]);
        }
        let backup_probability = self.random.choose_item(&[0.0, 0.01, 0.05]);
        let needs_one_way_cut = self.random.draw_bool(0.4) || self.has_rollbacks();
        PlannedLoss {
            region,
            backup: None,
            other_backup: None,
            backup_probability,
            deadline_us,
            needs_one_way_cut,
            cut_peer: None,
        }
    }

    fn try_lose_region(&mut self, mut loss: Box<PlannedLoss>) -> Readmission {
        let region = loss.region;
        let is_other_usable =
            loss.other_backup.as_ref().is_some_and(|it| self.checker.can_readmit(it));
        if self.loses_two_regions()
            && (!is_other_usable || self.random.draw_bool(OTHER_BACKUP_PROBABILITY))
        {
            let other = self.draw_other_region(region);
            (loss.other_backup, loss.backup) = (self.checker.create_backup(other), None);
            return Readmission::Running(loss);
        }
        let is_usable = loss.backup.as_ref().is_some_and(|backup| self.checker.can_readmit(backup));
        if !is_usable || self.random.draw_bool(loss.backup_probability) && !self.has_rollbacks() {
            loss.backup = self.checker.create_backup(region);
            return Readmission::Running(loss);
        }
        if self.random.draw_bool(0.01) {
            self.send_issued_money(region);
        }
        let is_draining = self.is_draining(region);
        if self.now_us < loss.deadline_us
            && !(is_draining && loss.cut_peer.is_none() && self.random.draw_bool(0.05))
        {
            return Readmission::Running(loss);
        }
        let can_roll_back = loss.backup.as_ref().is_some_and(|it| self.checker.can_roll_back(it));
        if self.has_rollbacks() && !can_roll_back {
            return Readmission::Running(loss);
        }
        if std::mem::take(&mut loss.needs_one_way_cut) {
            // One peer then learns of credits only through the others, and must skip those holds.
            let (peers, duration_us) = match self.has_rollbacks() {
                true => {
                    let peer = *loss.cut_peer.insert(self.draw_other_region(region));
                    self.send_small_transfers(peer, region);
                    (vec![peer], 3 * ONE_WAY_CUT_US)
                }
                false => (self.genesis.region_ids().collect(), ONE_WAY_CUT_US),
            };
            loss.deadline_us = self.scenario.safety_end_us.min(self.now_us + duration_us);
            for peer in peers {
                self.cut_link(region, peer, true, loss.deadline_us);
            }
            return Readmission::Running(loss);
        }
        // The operator has one backup of each region, so it must be one that the product accepts.
        // Checkpoints after the backups are lost regardless.
        let backup = loss.backup.as_ref().expect("the backup is usable");
        if loss
            .other_backup
            .as_ref()
            .is_some_and(|it| !self.checker.has_checkpoints_of(it, Some(backup)))
        {
            return Readmission::Running(loss);
        }
        let can_declare = self.declares_losses() && self.checker.has_checkpoints_of(backup, None);
        tracing::info!(%region, is_draining, "a region loses every disk");
        self.coverage.count_if(is_draining, Counter::RegionLostInDrain);
        self.erase_disks(region);
        if let Some(peer) = loss.cut_peer {
            self.send_small_transfers(peer, region);
        }
        let backup = loss.backup.expect("the backup is usable");
        if self.has_rollbacks() {
            return Readmission::RolledBack(Box::new(self.restore_with_rollback(backup)));
        }
        if can_declare && self.random.draw_bool(0.3) {
            return Readmission::Declared(Box::new(self.declare_loss(backup)));
        }
        loss.other_backup.iter().for_each(|other| self.erase_disks(other.region));
        let lost = self.request_readmission(backup, loss.other_backup);
        Readmission::Lost(Box::new(LostRegion { is_abandoned: can_declare, ..lost }))
    }

    /// Erases the disks of the backups' regions, and begins to readmit the first.
    #[cfg(test)]
    pub fn lose_regions(&mut self, backup: RegionBackup, other_backup: Option<RegionBackup>) {
        other_backup.iter().chain([&backup]).for_each(|it| self.erase_disks(it.region));
        let lost = self.request_readmission(backup, other_backup);
        self.readmission = Readmission::Lost(Box::new(lost));
        self.schedule_event(self.now_us, Event::Readmission);
    }

    /// Returns whether a link from or to `region` is reconciling a backlog.
    fn is_draining(&self, region: RegionId) -> bool {
        self.list_processes().map(|process| process.replica.service.get_status()).any(|status| {
            status.links.iter().any(|link| {
                [status.region, link.region].contains(&region)
                    && link.state.mode == LinkMode::Reconciling
                    && link.resolved_count < link.sent_count
            })
        })
    }

    fn request_readmission(
        &mut self,
        backup: RegionBackup,
        skipped: Option<RegionBackup>,
    ) -> LostRegion {
        let region = backup.region;
        let log = ExecutedLog::new(&self.genesis, region, backup.get_entries());
        let request = ReadmissionRequest {
            region,
            epoch: self.checker.get_approved_epoch(region) + 1,
            base: log.ledger.get_block_tree(),
            attestation: "every old replica has stopped".into(),
        };
        let mut peers = Vec::from_iter(self.genesis.region_ids().filter(|&peer| peer != region));
        if let Some(skipped) = &skipped {
            peers.retain(|&peer| peer != skipped.region);
            peers.iter().for_each(|&peer| self.require_command(peer, create_declaration(skipped)));
        }
        let collectors =
            peers.iter().map(|&peer| EvidenceCollector::new(&log.ledger, peer)).collect();
        // The regions that are left out must adopt the request.
        while is_approval_majority(peers.len() - 1, self.genesis.regions().len())
            && self.random.draw_bool(0.75)
        {
            peers.remove(self.random.draw_uniform(0..=peers.len() as u64 - 1) as usize);
        }
        let (mut trial_logs, mut wrong_restore_count) = (Vec::new(), 0);
        if self.has_operator_errors() {
            let kinds = [LogKind::Prefix, LogKind::DeposedLeader];
            // A region that is lost too would not answer.
            let count = if skipped.is_none() { self.random.draw_uniform(1..=3) } else { 0 };
            trial_logs = (0..count).map(|_| self.random.choose_item(&kinds)).collect();
            trial_logs.extend(skipped.is_none().then_some(LogKind::RetiredEpoch));
            wrong_restore_count = self.random.draw_uniform(1..=2);
        }
        LostRegion {
            request,
            backup,
            skipped,
            missed_requests: Vec::new(),
            is_abandoned: false,
            log,
            collectors,
            pending_query_count: 0,
            trial_logs,
            trial: None,
            approvers: peers,
            wrong_restore_count,
            wrong_restore: None,
        }
    }

    /// Returns whether a request from another log is running. Sends the approvals after the last.
    fn continue_trial_requests(&mut self, lost: &mut LostRegion) -> Result<bool, Violation> {
        let region = lost.request.region;
        while lost.trial.is_none()
            && let Some(kind) = lost.trial_logs.pop()
        {
            lost.trial = self.create_trial_request(region, kind);
        }
        let Some(trial) = &lost.trial else {
            for peer in std::mem::take(&mut lost.approvers) {
                self.require_command(peer, AdminAction::ApproveReadmission(lost.request.clone()));
            }
            return Ok(false);
        };
        if lost.pending_query_count == 0 {
            lost.pending_query_count = self.send_evidence_queries(region, &trial.collectors);
        }
        if let Some(trial) = lost.trial.take_if(|_| lost.pending_query_count == 0) {
            self.check_trial_request(trial, &lost.request)?;
        }
        Ok(true)
    }

    /// Returns whether the hosts have the wrong blocks. The evidence must be complete.
    fn continue_wrong_restores(&mut self, lost: &mut LostRegion) -> Result<bool, Violation> {
        if let Some(restore) = &mut lost.wrong_restore {
            if !self.continue_wrong_restore(restore)? {
                lost.wrong_restore = None;
            }
        } else if lost.wrong_restore_count > 0
            && !self.recoveries.contains_key(&lost.request.region)
        {
            lost.wrong_restore_count -= 1;
            let mut rebuilds = [Vec::new(), Vec::new()];
            for (index, rebuild) in (0..).zip(&mut rebuilds) {
                let operator = CredentialId([index; 32]);
                *rebuild = self.plan_rebuild(lost, HoldVerdict::Deliver, operator)?;
            }
            let request = lost.request.clone();
            lost.wrong_restore =
                Some(self.restore_wrong_blocks(&lost.backup, request, rebuilds)?);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn plan_rebuild(
        &self,
        lost: &LostRegion,
        verdict: HoldVerdict,
        operator: CredentialId,
    ) -> Result<Vec<Entry>, Violation> {
        let options = RebuildOptions {
            request: lost.request.clone(),
            operator,
            decision: Some((verdict, "drawn at random".into())),
            receipts: Vec::new(),
            lost_writes: list_lost_writes(&self.genesis, &lost.log.ledger, &lost.collectors, &[]),
            time_ms: START_UNIX_MS + self.now_us / 1000,
            missed_requests: lost.missed_requests.clone(),
            host_sets: Vec::new(),
        };
        match lost.log.clone().plan_rebuild(&self.genesis, &lost.collectors, &options) {
            Ok(rebuild) => Ok(rebuild),
            Err(error) => {
                fail!(Liveness, "region {} cannot be rebuilt: {error}", lost.request.region)
            }
        }
    }

    /// Sends the next queries. Returns whether the rebuild must still wait.
    fn request_evidence(&mut self, lost: &mut LostRegion) -> bool {
        let (region, peers) =
            (lost.request.region, Vec::from_iter(lost.collectors.iter().map(|it| it.peer)));
        if lost.pending_query_count > 0
            || !self.checker.have_recorded(&peers, &lost.request)
            || lost.skipped.as_ref().is_some_and(|it| !self.checker.have_stopped(&peers, it.region))
        {
            return true;
        }
        lost.pending_query_count = self.send_evidence_queries(region, &lost.collectors);
        lost.pending_query_count > 0
    }

    /// Returns the readmission of the skipped region, which follows.
    fn rebuild_region(&mut self, lost: LostRegion) -> Result<Option<LostRegion>, Violation> {
        let verdict = self.random.choose_item(&[HoldVerdict::Refund, HoldVerdict::Deliver]);
        let rebuild = self.plan_rebuild(&lost, verdict, Default::default())?;
        let LostRegion { request, backup, skipped, .. } = lost;
        let (region, serial) = (request.region, request.epoch);
        let mut entries = [backup.get_entries(), &rebuild].concat();
        self.check_rebuild_times(region, &entries)?;
        self.checker.check_rebuild((backup, request.epoch), skipped.as_ref(), &entries)?;
        let last = entries.last().expect("the backup has a signing point");
        let commit_index = last.index;
        tracing::info!(%region, commit_index, "rebuilt a region");
        entries.push(create_restore_entry(last, serial, Vec::new()));
        self.write_disks(region, &entries, commit_index);
        self.start_region(region);
        let missed_requests = vec![request];
        Ok(skipped
            .map(|backup| LostRegion { missed_requests, ..self.request_readmission(backup, None) }))
    }
}
