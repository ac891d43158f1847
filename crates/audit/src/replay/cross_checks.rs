//! The checks that compare the regions whose blocks have passed by themselves.
//!
//! Heads come first. Once all regions agree on each other's certified heads, a transfer that
//! differs between two of them is the fault of the one that received it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;
use zledger_types::encoding::Format;
use zledger_types::{
    AuditTree, CertifiedHead, Checkpoint, Genesis, Reason, RegionId, Transfer, TreeHead,
};

use super::forks::prove_fork;
use super::incidents::IncidentReport;
use super::region::RegionReplay;
use crate::checkpoints::{CheckpointChain, HeadFaults};
use crate::export::StartStatements;
use crate::finding::merge_finding;
use crate::readable::get_region_name;
use crate::record_file::flatten_lists;
use crate::{Evidence, Failure, Finding, FindingKind, Manifest, SignedCommitment};

/// The transfers from one region to another: `sent = released + refunded + open`.
#[derive(Clone, Debug, Serialize)]
pub struct ChannelReport {
    /// The payers' region.
    pub source: String,
    /// The payees' region.
    pub destination: String,
    /// The number of holds.
    pub sent_count: u64,
    /// The number of holds that were credited and released.
    pub released_count: u64,
    /// The number of holds that were refunded, after a refusal or a cancellation.
    pub refunded_count: u64,
    /// The number of holds that have not ended at the source.
    pub open_count: u64,
    /// The number of decisions and endings whose cause is after the other region's export.
    pub unmatched_count: u64,
    /// The number of those whose cause precedes the other region's start root.
    pub before_start_count: u64,
}

pub struct CrossChecks<'a> {
    pub genesis: &'a Genesis,
    pub manifest: &'a Manifest,
    pub starts: StartStatements,
    /// The regions whose blocks have passed by themselves.
    pub regions: &'a [RegionReplay],
    /// The regions with two chains of member sets, of which `genesis` has one.
    pub forked_regions: BTreeSet<RegionId>,
    pub incidents: &'a [IncidentReport],
    /// Gets the height of each region's highest recorded head that is above its export, or stays 0.
    pub unverified_head_heights: &'a [AtomicU64],
}

impl CrossChecks<'_> {
    pub fn list_replayed(&self) -> impl Iterator<Item = RegionId> {
        self.regions.iter().map(|it| it.state.machine.region)
    }

    /// Returns whether `region` was replayed up to the same export as the others.
    pub fn is_current(&self, region: RegionId) -> bool {
        self.find_replay(region).is_some() && !self.manifest.is_omitted(region)
    }

    /// Describes what is not checked of a `region` that is accused or not current.
    pub fn describe_unchecked(&self, region: RegionId) -> String {
        let name = get_region_name(self.genesis, region);
        match self.find_replay(region).map(|it| it.state.export.height) {
            None => format!("the blocks, heads and channels of {name}"),
            Some(height) if !self.is_current(region) => {
                format!("the blocks and heads of {name} above height {height}, and its channels")
            }
            Some(_) if self.forked_regions.contains(&region) => {
                format!("the heads and channels of {name}")
            }
            Some(_) => format!("the channels of {name}"),
        }
    }

    /// Returns a finding for each alarm that `recorder` recorded.
    pub fn check_alarms(&self, recorder: RegionId) -> impl Iterator<Item = Finding> {
        let alarms = self.get_replay(recorder).state.machine.alarms.iter();
        // Evidence with the keys of the other side of a fork cannot be verified.
        alarms.filter(|it| !self.forked_regions.contains(&it.region)).map(move |alarm| {
            let cause = "it recorded an alarm that proves nothing";
            Finding::from_evidence(self.genesis, &Evidence::Alarm(alarm.clone()))
                .or_else(|| Finding::from_unproven_alarm(self.genesis, recorder, alarm))
                .unwrap_or_else(|| {
                    Finding::new(self.genesis, recorder, FindingKind::RuleViolation, cause)
                })
        })
    }

    /// Checks the heads of other regions that `recorder` recorded, and adds to `findings`.
    pub fn check_records(&self, recorder: RegionId, findings: &mut Vec<Finding>) -> io::Result<()> {
        self.get_replay(recorder).spill.recorded_heads.read_values().try_for_each(|record| {
            let (height, certified) = record?;
            self.check_new_head(recorder, height, &certified, findings)
        })
    }

    /// Checks every checkpoint of `regions`, and returns the tree of them. A fault of a head goes
    /// to `findings`, and does not end the check.
    pub fn check_checkpoints(
        &self,
        regions: &[RegionId],
        findings: &mut Vec<Finding>,
    ) -> Result<TreeHead, Failure> {
        let mut head_faults = HeadFaults::new();
        let result = self.follow_checkpoints(regions, findings, &mut head_faults);
        for (region, finding) in head_faults {
            // The keys of a region that is not current may be unknown.
            let is_certain = self.is_current(region) || finding.evidence.is_some();
            if is_certain && !self.is_accused(region, findings) {
                merge_finding(findings, finding);
            }
        }
        result
    }

    /// Removes the region from a rollback that rests on nothing but the manifest's `start_height`s.
    /// A part of an earlier export looks the same.
    pub fn withdraw_unproven_rollback(&self, finding: &mut Finding) -> io::Result<()> {
        let region = finding.region.as_deref().and_then(|it| self.genesis.find_region(it));
        if let Some(replay) = region.and_then(|it| self.find_replay(it))
            && finding.kind == FindingKind::Rollback
            && finding.evidence.is_none()
        {
            *finding = self.find_proven_rollback(replay)?.unwrap_or_else(|| {
                let name = &replay.state.export.region;
                let detail = format!(
                    "the export of {name} may be older than the others, because no signature \
                     shows their order; export again. {}",
                    finding.detail
                );
                Finding::unattributed(FindingKind::Rollback, detail)
            });
        }
        Ok(())
    }

    /// Returns a rollback of `origin` whose head was recorded before `origin` signed its statement.
    /// Only the order with that recorder matters; an omitted region's copy has no provable order.
    /// A head whose time precedes that of the last exported block needs none.
    fn find_proven_rollback(&self, origin: &RegionReplay) -> io::Result<Option<Finding>> {
        let region = origin.state.machine.region;
        for recorder in self.regions {
            let is_ordered = self.is_signed_after_start(origin, recorder)?;
            let checkpoints = recorder.spill.checkpoints.read_values::<(u64, Checkpoint)>();
            let checkpoint_heads = checkpoints.filter_map(|record| {
                let get_head = |(height, checkpoint): (u64, Checkpoint)| {
                    Some((height, checkpoint.cut.0.get(region.index())?.clone()?))
                };
                record.map(get_head).transpose()
            });
            for record in recorder.spill.recorded_heads.read_values().chain(checkpoint_heads) {
                let (height, certified) = record?;
                if certified.head.region == region
                    && certified.head.height() > origin.state.export.height
                    && (is_ordered || certified.head.time_ms < origin.state.machine.time_ms)
                    && let Some(finding) =
                        self.check_head(recorder.state.machine.region, height, &certified)?
                    && finding.kind == FindingKind::Rollback
                {
                    return Ok(Some(finding));
                }
            }
        }
        Ok(None)
    }

    /// Returns whether the nonce of the statement of `origin` is a hash over the blocks of
    /// `recorder` up to its `start_height`, which therefore existed before.
    fn is_signed_after_start(
        &self,
        origin: &RegionReplay,
        RegionReplay { state, spill, .. }: &RegionReplay,
    ) -> io::Result<bool> {
        if origin.statement.statement.nonce != self.starts.create_challenge().compute_hash() {
            return Ok(false);
        }
        let mut headers = state.machine.roots.start_headers.clone();
        let last_height = state.export.start_height.min(state.export.height);
        for index in 0..last_height.saturating_sub(headers.size()) {
            headers.push(spill.read_block_hashes(index)?.header);
        }
        Ok(self.starts.contains_tree(headers.head()))
    }

    /// Describes each recorded head above an export, unless the start statements show that it was
    /// recorded after the export began. The manifest's `start_height`s are not signed.
    pub fn list_unordered_heads(&self) -> Vec<String> {
        let mut current = self.regions.iter().filter(|it| self.is_current(it.state.machine.region));
        if current.all(|replay| self.starts.find_start(&replay.statement).is_some()) {
            return Vec::new();
        }
        let describe_head = |region: RegionId| {
            let height = self.unverified_head_heights[region.index()].load(Ordering::Relaxed);
            let name = get_region_name(self.genesis, region);
            (height > 0).then(|| {
                format!(
                    "whether {name} has lost its head at height {height}, which is above its export: \
                     start-statements.json is missing, damaged or of another export; export again"
                )
            })
        };
        self.genesis.region_ids().filter_map(describe_head).collect()
    }

    pub fn is_accused(&self, region: RegionId, findings: &[Finding]) -> bool {
        self.is_known(region) && findings.iter().any(|it| it.accuses_region(self.genesis, region))
    }

    fn is_known(&self, region: RegionId) -> bool {
        region.index() < self.genesis.regions().len()
    }

    fn find_replay(&self, region: RegionId) -> Option<&RegionReplay> {
        self.regions.iter().find(|it| it.state.machine.region == region)
    }

    pub(super) fn get_replay(&self, region: RegionId) -> &RegionReplay {
        self.find_replay(region).expect("only a replayed region is checked")
    }

    fn follow_checkpoints(
        &self,
        regions: &[RegionId],
        findings: &mut Vec<Finding>,
        head_faults: &mut HeadFaults,
    ) -> Result<TreeHead, Failure> {
        let files = regions.iter().map(|region| &self.get_replay(*region).spill.checkpoints);
        let mut readers: Vec<_> =
            files.map(|file| file.read_values::<(u64, Checkpoint)>()).collect();
        let starts = regions
            .iter()
            .map(|region| &self.get_replay(*region).state.machine.roots.start_checkpoints);
        let starts: Vec<_> = starts.collect();
        let earliest = starts.iter().min_by_key(|start| start.tree.size());
        let incidents = Vec::from_iter(self.incidents.iter().map(|it| it.incident.clone()));
        let mut chain = earliest.map(|&start| start.clone()).unwrap_or_default();
        loop {
            let size = chain.tree.size();
            let is_other = |checkpoint_chain: &&CheckpointChain| {
                checkpoint_chain.tree.size() == size
                    && checkpoint_chain.tree.head() != chain.tree.head()
            };
            if starts.iter().any(is_other) {
                let detail = format!("the regions' checkpoints up to {size} differ");
                return Err(Finding::unattributed(FindingKind::DivergedCheckpoints, detail).into());
            }
            let copies = regions.iter().zip(&starts).zip(&mut readers);
            let copies = copies.filter_map(|((&region, start), reader)| {
                (start.tree.size() <= size).then_some(())?;
                Some(reader.next()?.map(|(height, checkpoint)| (region, height, checkpoint)))
            });
            let copies = copies.collect::<io::Result<Vec<_>>>()?;
            let count_equal = |checkpoint: &Checkpoint| {
                copies.iter().filter(|copy| copy.2 == *checkpoint).count()
            };
            let Some((source, _, checkpoint)) =
                copies.iter().min_by_key(|copy| count_equal(&copy.2))
            else {
                // A region may start after the last checkpoint that any earlier one has.
                match starts
                    .iter()
                    .filter(|start| start.tree.size() > size)
                    .min_by_key(|start| start.tree.size())
                {
                    Some(&later) => chain = later.clone(),
                    None => return Ok(chain.tree.head()),
                }
                continue;
            };
            if let Some((other, ..)) = copies.iter().find(|copy| copy.2 != *checkpoint) {
                return Err(self
                    .report_checkpoint_fork(checkpoint.number, *source, *other)?
                    .into());
            }
            let new_heads =
                chain.append(self.genesis, &incidents, *source, checkpoint.clone(), head_faults);
            for certified in new_heads.map_err(Failure::Finding)? {
                copies
                    .iter()
                    .try_for_each(|it| self.check_new_head(it.0, it.1, &certified, findings))?;
            }
        }
    }

    /// Checks that each decision is on the hold of its number, and each ending follows the decision.
    pub fn check_channel(
        &self,
        source: RegionId,
        destination: RegionId,
    ) -> Result<ChannelReport, Failure> {
        let (sender, receiver) = (self.get_replay(source), self.get_replay(destination));
        let (channel, files) = (
            &sender.state.machine.channels[destination.index()],
            &sender.spill.channels[destination.index()],
        );
        let incoming = &receiver.state.machine.channels[source.index()];
        let decided_count = incoming.decided_count;
        // Two state roots are not taken at one instant.
        let first = channel.first_hold.max(incoming.first_decision);
        let holds = flatten_lists::<Transfer>(files.holds.read_values());
        let holds = holds.skip((first - channel.first_hold) as usize);
        let decisions = receiver.spill.channels[source.index()].decisions.read_values();
        let decisions = flatten_lists::<(Transfer, Option<Reason>)>(decisions);
        let decisions = decisions.skip((first - incoming.first_decision) as usize);
        let mut refunds = files
            .refunds
            .read_values::<(u64, Reason, bool)>()
            .skip_while(|result| result.as_ref().is_ok_and(|refusal| refusal.0 < first));
        let mut next_refund = refunds.next().transpose()?;
        let mut masked = receiver.spill.channels[source.index()]
            .masked
            .read_values::<u64>()
            .skip_while(|result| result.as_ref().is_ok_and(|sequence| *sequence < first));
        let mut next_masked = masked.next().transpose()?;
        for (sequence, (hold, decision)) in (first..).zip(holds.zip(decisions)) {
            let (hold, (decided, refusal)) = (hold?, decision?);
            let reject = |region, cause: String| {
                let source = get_region_name(self.genesis, source);
                let detail =
                    format!("transfer {}, hold {sequence} from {source}: {cause}", hold.id);
                Err(self.report_fault(region, FindingKind::RuleViolation, detail))
            };
            if decided != hold {
                return reject(destination, "the decision is on another transfer".into());
            }
            let ending = next_refund.take_if(|next_refund| next_refund.0 == sequence);
            if ending.is_some() {
                next_refund = refunds.next().transpose()?;
            }
            let late_refund = channel.skipped_holds.refunds.get(&sequence);
            let ending = ending.or(late_refund.map(|refund| (sequence, refund.0, refund.1)));
            let is_resolved = channel.closure.is_resolved(sequence, channel.resolved_count);
            let is_masked = next_masked.take_if(|next_masked| *next_masked == sequence).is_some();
            if is_masked {
                next_masked = masked.next().transpose()?;
            }
            let refund = ending.map(|ending| ending.1);
            let cancellation = match is_resolved {
                true => ending.filter(|ending| ending.2).map(|ending| ending.1),
                false => channel.find_cancellation(sequence),
            };
            // The source may have cancelled the hold after its export ends.
            let is_expected = cancellation
                .map_or(!is_masked || channel.is_unsent(sequence), |reason| {
                    refusal == Some(reason)
                });
            if !is_expected {
                let cause =
                    format!("its refusal is {refusal:?}, but its cancellation is {cancellation:?}");
                return reject(destination, cause);
            }
            // A verdict's refund has one reason, whatever that of the unknown refusal was.
            let is_refund_by_verdict = refund == Some(Reason::ChannelStopped)
                && refusal.is_some()
                && (sender.state.machine.administration.readmissions.verdicts.iter())
                    .any(|it| it.verdict.destination == destination && sequence < it.end_sequence);
            if is_resolved && refund != refusal && !is_refund_by_verdict {
                return reject(
                    source,
                    format!("its refund is {refund:?}, but its refusal is {refusal:?}"),
                );
            }
        }
        let flows = channel.summarize().flows;
        let refunded_count: u64 = flows.values().map(|flow| flow.refunded.count).sum();
        let released_count: u64 = flows.values().map(|flow| flow.released.count).sum();
        Ok(ChannelReport {
            source: get_region_name(self.genesis, source).into(),
            destination: get_region_name(self.genesis, destination).into(),
            sent_count: channel.sent_count,
            released_count,
            refunded_count,
            open_count: channel.sent_count - released_count - refunded_count,
            unmatched_count: decided_count.saturating_sub(channel.sent_count)
                + channel.resolved_count.saturating_sub(decided_count),
            before_start_count: first
                .min(channel.resolved_count)
                .saturating_sub(channel.first_hold)
                + first.min(decided_count).saturating_sub(incoming.first_decision),
        })
    }

    /// Adds the result of [`Self::check_head`] to `findings`, unless they name the head's region.
    fn check_new_head(
        &self,
        recorder: RegionId,
        recorded_at: u64,
        certified: &Arc<CertifiedHead>,
        findings: &mut Vec<Finding>,
    ) -> io::Result<()> {
        if !self.is_accused(certified.head.region, findings)
            && let Some(finding) = self.check_head(recorder, recorded_at, certified)?
        {
            merge_finding(findings, finding);
        }
        Ok(())
    }

    /// Checks a head that `recorder` has in its block `recorded_at`. A head that replay computed
    /// too is true whoever signed it, so signatures matter only to attribute a difference.
    fn check_head(
        &self,
        recorder: RegionId,
        recorded_at: u64,
        certified: &Arc<CertifiedHead>,
    ) -> io::Result<Option<Finding>> {
        let (origin, height) = (certified.head.region, certified.head.height());
        let replay = self.find_replay(origin);
        let start_height = replay.map_or(0, |replay| replay.state.machine.roots.start_height);
        let has_head = match replay {
            Some(replay) => replay.spill.has_head(&certified.head, start_height)?,
            None => None,
        };
        // The export lacks the later blocks of such a region, and may lack its keys.
        let is_partial = self.is_known(origin) && !self.is_current(origin);
        if has_head == Some(true) || (is_partial && has_head.is_none()) {
            return Ok(None);
        }
        // An honest `recorder` accepts retired keys until it knows the set that retires them.
        if let Err(cause) = certified.verify_as_evidence(self.genesis) {
            if is_partial {
                return Ok(None);
            }
            let detail = format!("block {recorded_at} has an uncertified head: {cause}");
            return Ok(Some(Finding::new(
                self.genesis,
                recorder,
                FindingKind::RuleViolation,
                detail,
            )));
        }
        let commitment = SignedCommitment::Head(certified.clone());
        let is_lost = self
            .incidents
            .iter()
            .any(|incident| incident.incident.may_have_lost(self.genesis, &commitment));
        let (kind, cause) = match has_head {
            _ if is_lost || (1..=start_height).contains(&height) => return Ok(None),
            Some(_) => (FindingKind::Fork, "its exported blocks produce another"),
            None if replay.is_some_and(|it| certified.head.time_ms < it.state.machine.time_ms) => {
                (FindingKind::Rollback, "its chain ends before that, at a later time")
            }
            None if recorded_at > self.get_replay(recorder).state.export.start_height => {
                self.unverified_head_heights[origin.index()].fetch_max(height, Ordering::Relaxed);
                return Ok(None);
            }
            None => (FindingKind::Rollback, "its chain ends before that"),
        };
        let recorder = get_region_name(self.genesis, recorder);
        let detail = format!(
            "block {recorded_at} of {recorder} has its certified head at height {height}, but {cause}"
        );
        // A rollback has no evidence, because the export's statement is not bound to the head.
        let replay = self.get_replay(origin);
        let evidence = prove_fork(self.genesis, replay, AuditTree::Blocks, commitment)?;
        Ok(Some(Finding { evidence, ..Finding::new(self.genesis, origin, kind, detail) }))
    }

    fn report_checkpoint_fork(
        &self,
        number: u64,
        region: RegionId,
        other: RegionId,
    ) -> io::Result<Finding> {
        let mut replays = [region, other].map(|region| self.get_replay(region));
        replays.sort_by_key(|replay| replay.statement.statement.checkpoints.size);
        let commitment = SignedCommitment::Statement(replays[0].statement);
        let evidence = prove_fork(self.genesis, replays[1], AuditTree::Checkpoints, commitment)?;
        let [region, other] = [region, other].map(|region| get_region_name(self.genesis, region));
        let detail = format!("checkpoint {number} of {region} differs from that of {other}");
        Ok(Finding { evidence, ..Finding::unattributed(FindingKind::DivergedCheckpoints, detail) })
    }

    fn report_fault(
        &self,
        region: RegionId,
        kind: FindingKind,
        detail: impl std::fmt::Display,
    ) -> Failure {
        Finding::new(self.genesis, region, kind, detail).into()
    }
}
