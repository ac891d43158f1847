//! An operator who requests a readmission from other logs before the right one.
//!
//! Each request plans a rebuild from a preview of the evidence, and is never approved. A prefix of
//! the lost chain must be accepted, unless the manual lists its refusal. Any accepted log must have
//! the holds and the outcomes that the other regions have applied.

use std::io;
use std::sync::Arc;

use zledger_consensus::Entry;
use zledger_replica::decode_block;
use zledger_replica::readmission::{
    BackupHeads, EvidenceCollector, RebuildOptions, plan_readmission,
};
use zledger_state::{Ledger, MemoryOutbox};
use zledger_types::encoding::Format;
use zledger_types::{
    Command, Control, Genesis, HoldVerdict, ProtocolVersion, ReadmissionRequest, RebuildStep,
    RegionId, Request,
};

use crate::check::{AppliedTraffic, Verdict, fail};
use crate::client::Operation;
use crate::coverage::Counter;
use crate::world::{START_UNIX_MS, World};

/// The causes for which the manual refuses a prefix of the lost chain.
const PREFIX_REFUSALS: [&str; 5] = [
    "disagree on a final head",
    "ends within the rebuild blocks",
    "which loses its blocks above",
    "only at protocol version 5",
    "has ended holds after an alarm",
];

/// The product's state after the last block of a log.
#[derive(Clone)]
pub(crate) struct ExecutedLog {
    pub ledger: Ledger,
    outbox: MemoryOutbox,
    heads: Arc<BackupHeads>,
    last: Entry,
}

impl ExecutedLog {
    pub fn new(genesis: &Arc<Genesis>, region: RegionId, entries: &[Entry]) -> Self {
        let (mut ledger, mut outbox) =
            (Ledger::new(genesis.clone(), region), MemoryOutbox::default());
        let mut heads = BackupHeads::default();
        for entry in entries {
            let block = decode_block(entry).expect("the model has decoded the entry");
            let execution = ledger.execute(&block, &mut outbox).expect("the outbox is in memory");
            heads.record_block(&ledger, &execution);
        }
        let last = entries.last().expect("the log has a block").clone();
        Self { ledger, outbox, heads: heads.into(), last }
    }

    /// Executes the rebuild blocks, and returns their entries.
    pub fn plan_rebuild(
        &mut self,
        genesis: &Genesis,
        peers: &[EvidenceCollector],
        options: &RebuildOptions,
    ) -> io::Result<Vec<Entry>> {
        let Self { ledger, outbox, heads, last } = self;
        plan_readmission(genesis, ledger, outbox, (last, heads), peers, options)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogKind {
    /// The lost chain up to any height, as in an old backup or with `--last-height`.
    Prefix,
    /// Such a prefix, whose last block has another hold than the committed one.
    DeposedLeader,
    /// A chain that an earlier readmission has replaced.
    RetiredEpoch,
}

/// One `request-readmission`.
pub(crate) struct TrialRequest {
    kind: LogKind,
    log: ExecutedLog,
    /// What each other region had applied before the first query.
    applied: Vec<AppliedTraffic>,
    pub collectors: Vec<EvidenceCollector>,
}

impl World {
    /// Returns whether the operators of this run's readmissions make mistakes.
    pub fn has_operator_errors(&self) -> bool {
        (self.seed / 3).is_multiple_of(2)
    }

    /// Returns a request from a log of `kind`, if `region` has one at protocol version 4 or later.
    pub fn create_trial_request(
        &mut self,
        region: RegionId,
        kind: LogKind,
    ) -> Option<TrialRequest> {
        let logs = match kind {
            LogKind::RetiredEpoch => self.checker.list_retired_logs(region),
            _ => vec![(self.checker.get_entries(region), 0)],
        };
        let &(entries, base_height) = logs.get(self.random.draw_index(logs.len().max(1)))?;
        let ends = (base_height as usize..entries.len()).filter_map(|index| match kind {
            LogKind::DeposedLeader => Some((index, replace_hold(&entries[index], region)?)),
            _ => Some((index, entries[index].clone())),
        });
        // The last blocks are those that no recorded head covers.
        let max_count = self.random.choose_item(&[2, 50, usize::MAX]);
        let mut ends = Vec::from_iter(ends.rev().take(max_count));
        let index = self.random.draw_index(ends.len().max(1));
        let (index, last) = (index < ends.len()).then(|| ends.swap_remove(index))?;
        let log = ExecutedLog::new(&self.genesis, region, &[&entries[..index], &[last]].concat());
        (log.ledger.administration().protocol_version >= ProtocolVersion::V4).then_some(())?;
        let peers = || self.genesis.region_ids().filter(|&peer| peer != region);
        Some(TrialRequest {
            kind,
            applied: peers().map(|peer| self.checker.copy_applied_traffic(region, peer)).collect(),
            collectors: peers()
                .map(|peer| EvidenceCollector::create_preview(&log.ledger, peer))
                .collect(),
            log,
        })
    }

    /// Sends the next query to each region whose evidence about `region` is incomplete. Returns
    /// their number.
    pub fn send_evidence_queries(
        &mut self,
        region: RegionId,
        collectors: &[EvidenceCollector],
    ) -> usize {
        let queries = collectors.iter().filter_map(|it| Some((it.peer, it.get_next_query()?)));
        let queries = Vec::from_iter(queries);
        for &(peer, query) in &queries {
            self.require_operation(peer, None, Operation::ReadEvidence(region, query));
        }
        queries.len()
    }

    /// Plans the rebuild of `trial`, whose evidence is complete, for the epoch of `request`.
    pub fn check_trial_request(
        &mut self,
        trial: TrialRequest,
        request: &ReadmissionRequest,
    ) -> Verdict {
        let TrialRequest { kind, mut log, applied, collectors } = trial;
        let (region, base) = (request.region, log.ledger.get_block_tree());
        let readmissions = &log.ledger.administration().readmissions;
        let entries = collectors.iter().flat_map(|it| self.checker.get_entries(it.peer));
        let missed_requests = (entries.filter_map(find_begun_request))
            .filter(|it| it.epoch > readmissions.get_epoch(it.region));
        let options = RebuildOptions {
            request: ReadmissionRequest { base, ..request.clone() },
            operator: Default::default(),
            decision: Some((HoldVerdict::Deliver, "a trial".into())),
            receipts: Vec::new(),
            lost_writes: Vec::new(),
            time_ms: START_UNIX_MS + self.now_us / 1000,
            missed_requests: missed_requests.collect(),
            host_sets: Vec::new(),
        };
        let result = log.plan_rebuild(&self.genesis, &collectors, &options);
        let (height, cause) = (base.size, result.err().map(|error| error.to_string()));
        tracing::info!(%region, ?kind, height, cause, "planned a rebuild without an approval");
        let Some(cause) = cause else {
            let follows_readmission = !options.missed_requests.is_empty();
            self.coverage.count_if(follows_readmission, Counter::BackupBeforeOtherReadmission);
            return applied.iter().try_for_each(|traffic| traffic.check_outbox(&log.outbox));
        };
        match kind {
            LogKind::DeposedLeader => self.coverage.count(Counter::DeposedLeaderRefused),
            LogKind::RetiredEpoch => self.coverage.count(Counter::RetiredEpochRefused),
            LogKind::Prefix if PREFIX_REFUSALS.iter().any(|it| cause.contains(it)) => {}
            LogKind::Prefix if self.is_refusal_after_verdict(region, &cause) => {}
            LogKind::Prefix => {
                fail!(Liveness, "region {region} cannot be rebuilt from height {height}: {cause}")
            }
        }
        Ok(())
    }

    /// Returns whether `cause` names the outcome of a hold to `region` that a modelled verdict has
    /// ended. No other outcome can differ from the decision in a prefix of the lost chain.
    fn is_refusal_after_verdict(&self, region: RegionId, cause: &str) -> bool {
        self.genesis.region_ids().any(|peer| {
            let prefix = format!("region {peer} disagree on the outcome of its hold ");
            let sequence =
                cause.split_once(&prefix).and_then(|it| it.1.split_once(';')?.0.parse().ok());
            sequence.is_some_and(|it| self.checker.is_ended_by_verdict(peer, region, it))
        })
    }
}

/// Returns `entry` with another id in its last transfer from `region` to another, if it has one.
fn replace_hold(entry: &Entry, region: RegionId) -> Option<Entry> {
    let mut block = decode_block(entry).ok()?;
    let transfer = block.requests.iter_mut().rev().find_map(|request| match request {
        Request::Transfer(transfer) if transfer.credit_account.region() != region => Some(transfer),
        _ => None,
    })?;
    transfer.id.0.iter_mut().for_each(|byte| *byte = !*byte);
    Some(Entry { payload: block.encode().into(), ..entry.clone() })
}

fn find_begun_request(entry: &Entry) -> Option<ReadmissionRequest> {
    match decode_block(entry).ok()?.commands.pop()? {
        Command::Control(Control::Rebuild(RebuildStep::Begin(request, _))) => Some(request),
        _ => None,
    }
}
