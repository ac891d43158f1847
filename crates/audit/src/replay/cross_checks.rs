//! The checks that compare regions, once each has passed by itself.
//!
//! Heads come first. Once all regions agree on each other's certified heads, a transfer that
//! differs between two of them is the fault of the one that received it.

use std::io;
use std::sync::Arc;

use serde::Serialize;
use zledger_types::{
    AuditTree, CertifiedHead, Checkpoint, Genesis, Reason, RegionId, Transfer, TreeHead,
};

use super::forks::prove_fork;
use super::incidents::IncidentReport;
use super::region::RegionReplay;
use crate::checkpoints::CheckpointChain;
use crate::readable::get_region_name;
use crate::record_file::flatten_lists;
use crate::{Evidence, Failure, Finding, FindingKind, SignedCommitment};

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
    /// The number of decisions and endings whose cause is outside the other region's export.
    pub unmatched_count: u64,
}

pub struct CrossChecks<'a> {
    pub genesis: &'a Genesis,
    pub regions: &'a [RegionReplay],
    pub incidents: &'a [IncidentReport],
}

impl CrossChecks<'_> {
    /// Checks the alarms and the heads of other regions that `recorder` recorded.
    pub fn check_records(&self, recorder: RegionId) -> Result<(), Failure> {
        let replay = &self.regions[recorder.index()];
        if let Some(alarm) = replay.state.machine.alarms.first() {
            let finding = Finding::from_evidence(self.genesis, &Evidence::Alarm(alarm.clone()))
                .or_else(|| Finding::from_unproven_alarm(self.genesis, recorder, alarm));
            let cause = "it recorded an alarm that proves nothing";
            return Err(finding.map_or_else(
                || self.report_fault(recorder, FindingKind::RuleViolation, cause),
                Into::into,
            ));
        }
        replay.spill.recorded_heads.read_values().try_for_each(|record| {
            let (height, certified) = record?;
            self.check_head(recorder, height, &certified)
        })
    }

    /// Checks every checkpoint, and returns the tree of them.
    pub fn check_checkpoints(&self) -> Result<TreeHead, Failure> {
        let files = self.regions.iter().map(|replay| &replay.spill.checkpoints);
        let mut readers: Vec<_> =
            files.map(|file| file.read_values::<(u64, Checkpoint)>()).collect();
        let starts =
            self.regions.iter().map(|replay| &replay.state.machine.roots.start_checkpoints);
        let starts: Vec<_> = starts.collect();
        let earliest = starts.iter().min_by_key(|start| start.tree.size());
        let mut chain = CheckpointChain::clone(earliest.expect("there is a region"));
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
            let copies =
                self.genesis.region_ids().zip(&mut readers).filter_map(|(region, reader)| {
                    (starts[region.index()].tree.size() <= size).then_some(())?;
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
            let new_heads = chain.append(self.genesis, *source, checkpoint.clone());
            for certified in new_heads.map_err(Failure::Finding)? {
                copies.iter().try_for_each(|copy| self.check_head(copy.0, copy.1, &certified))?;
            }
        }
    }

    /// Checks that each decision is on the hold of its number, and each ending follows the decision.
    pub fn check_channel(
        &self,
        source: RegionId,
        destination: RegionId,
    ) -> Result<ChannelReport, Failure> {
        let (sender, receiver) =
            (&self.regions[source.index()], &self.regions[destination.index()]);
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
            let is_masked = next_masked.take_if(|next_masked| *next_masked == sequence).is_some();
            if is_masked {
                next_masked = masked.next().transpose()?;
            }
            let refund = ending.map(|ending| ending.1);
            let cancellation = match sequence < channel.resolved_count {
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
            if sequence < channel.resolved_count && refund != refusal {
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
                + channel.resolved_count.saturating_sub(decided_count)
                + first.min(channel.resolved_count).saturating_sub(channel.first_hold)
                + first.min(decided_count).saturating_sub(incoming.first_decision),
        })
    }

    /// Checks a head that `recorder` has in its block `recorded_at`. A head that replay computed
    /// too is true whoever signed it, so signatures matter only to attribute a difference.
    fn check_head(
        &self,
        recorder: RegionId,
        recorded_at: u64,
        certified: &Arc<CertifiedHead>,
    ) -> Result<(), Failure> {
        let (origin, height) = (certified.head.region, certified.head.height());
        let replay = self.regions.get(origin.index());
        let start_height = replay.map_or(0, |replay| replay.state.machine.roots.start_height);
        let has_head = replay.map_or(Ok(Some(false)), |replay| {
            replay.spill.has_head(&certified.head, start_height)
        })?;
        if has_head == Some(true) {
            return Ok(());
        }
        // An honest `recorder` accepts retired keys until it knows the set that retires them.
        if let Err(cause) = certified.verify_as_evidence(self.genesis) {
            let detail = format!("block {recorded_at} has an uncertified head: {cause}");
            return Err(self.report_fault(recorder, FindingKind::RuleViolation, detail));
        }
        let commitment = SignedCommitment::Head(certified.clone());
        let is_lost = self
            .incidents
            .iter()
            .any(|incident| incident.incident.may_have_lost(self.genesis, &commitment));
        let (kind, cause) = match has_head {
            _ if is_lost || (1..=start_height).contains(&height) => return Ok(()),
            Some(_) => (FindingKind::Fork, "its exported blocks produce another"),
            None if recorded_at > self.regions[recorder.index()].state.export.start_height => {
                return Ok(());
            }
            None => (FindingKind::Rollback, "its chain ends before that"),
        };
        let recorder = get_region_name(self.genesis, recorder);
        let detail = format!(
            "block {recorded_at} of {recorder} has its certified head at height {height}, but {cause}"
        );
        // A rollback has no evidence, because the export's statement is not bound to the head.
        let replay = &self.regions[origin.index()];
        let evidence = prove_fork(self.genesis, replay, AuditTree::Blocks, commitment)?;
        Err(Finding { evidence, ..Finding::new(self.genesis, origin, kind, detail) }.into())
    }

    fn report_checkpoint_fork(
        &self,
        number: u64,
        region: RegionId,
        other: RegionId,
    ) -> io::Result<Finding> {
        let mut replays = [region, other].map(|region| &self.regions[region.index()]);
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
