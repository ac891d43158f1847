//! The operator's side of a recovery.
//!
//! The same checks run twice. The first run changes nothing, so that a refusal leaves the region
//! able to resume by itself. The second uses the reports of the sealed replicas, which are final.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use zledger_consensus::{
    BaseSelection, EpochStart, LogReport, create_epoch_id, is_loss_excluded, select_base,
};
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, AdminRequest, Administration, CredentialId, Credentials, MemberSet,
    ProtocolVersion, Request, TransferId, TreeHead,
};

use super::comparison::{Findings, compare_log, create_query};
use super::{EpochRecord, RecoveryStep, ReplicaReport, validate_statement};
use crate::log_proof::EpochEvidence;

/// The connections to the replicas of the region.
pub trait RecoveryTransport {
    /// Sends `step` to `replica` once. An error names its cause, such as a reply of another region.
    fn run_step(
        &self,
        replica: u8,
        step: RecoveryStep,
    ) -> impl Future<Output = Result<ReplicaReport, String>>;

    /// Returns the changes of credentials that the other regions have, and `state` lacks.
    fn list_lost_commands(&self, _state: &CredentialState) -> Result<Vec<AdminAction>, String> {
        Ok(Vec::new())
    }

    /// Called before the epoch of `record` starts with a possible loss, while its base is the end of
    /// the sealed log of `source`. Once it has started, the state no longer shows what it refunds.
    fn record_refunds(
        &self,
        _record: &EpochRecord,
        _source: (u8, &ReplicaReport),
    ) -> impl Future<Output = ()> {
        async {}
    }
}

/// The part of a region's settings that decides which credentials are valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CredentialState {
    /// The issued and the revoked credentials.
    pub credentials: Credentials,
    /// Whether an initial credential needs a record too.
    pub is_listing_enforced: bool,
    /// The active protocol version.
    pub protocol_version: ProtocolVersion,
}

impl From<&Administration> for CredentialState {
    fn from(administration: &Administration) -> Self {
        Self {
            credentials: administration.credentials.clone(),
            is_listing_enforced: administration.is_listing_enforced(),
            protocol_version: administration.protocol_version,
        }
    }
}

/// What one other region has recorded of the recovered one.
#[derive(Clone, Debug)]
pub struct PeerEvidence {
    /// The other region's name.
    pub region: String,
    /// The blocks of the highest head, or the empty tree.
    pub block_tree: TreeHead,
    /// The readmissions.
    pub epochs: EpochEvidence,
    /// The member sets.
    pub member_sets: Vec<MemberSet>,
}

/// The operator's inputs to [`recover_region`].
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// The replicas that the transport can address.
    pub replicas: BTreeSet<u8>,
    /// The replicas that the operator knows to be stopped. Every other member must take part.
    pub absent_replicas: BTreeSet<u8>,
    /// The records of the other regions that were not skipped.
    pub peers: Vec<PeerEvidence>,
    /// The credential in whose name the first block has its commands.
    pub operator: CredentialId,
    /// See [`EpochRecord::statement`].
    pub statement: String,
    /// The base's height, if the operator accepts the loss of the blocks above it.
    pub accepted_loss_height: Option<u64>,
    /// Whether the operator accepts that another region has seen such blocks.
    pub accepts_alarm: bool,
    /// Whether a region with an alarm about its own history accepts local writes again.
    pub resumes_local_writes: bool,
    /// The Unix time.
    pub time_ms: u64,
    /// A random number.
    pub random: u64,
}

/// An epoch that a majority has started.
#[derive(Clone, Debug)]
pub struct RecoveryOutcome {
    /// Its record.
    pub record: EpochRecord,
    /// The replica whose log it continues.
    pub source: u8,
    /// The replicas that have started it.
    pub replicas: Vec<u8>,
    /// The evidence of lost blocks, which the operator has accepted.
    pub losses: Vec<String>,
}

type Reports = BTreeMap<u8, ReplicaReport>;

/// The result of the checks.
struct Plan {
    selection: BaseSelection,
    source: ReplicaReport,
    participants: BTreeSet<u8>,
    /// The input of the selection.
    logs: BTreeMap<u8, LogReport>,
    findings: Findings,
}

/// Starts a new epoch from the newest log of the region's running replicas. An error says what the
/// operator must do. The call can be repeated after any error or interruption.
pub async fn recover_region(
    transport: &impl RecoveryTransport,
    options: &RecoveryOptions,
) -> Result<RecoveryOutcome, String> {
    validate_statement(&options.statement)?;
    let (mut reports, mut errors) =
        run_steps(transport, &options.replicas, &RecoveryStep::REPORT).await;
    require_needed(&reports, options)?;
    let participants = plan_recovery(transport, &reports, &errors, options).await?.participants;

    let list_terms = |report: &ReplicaReport| {
        [report.log.term, report.log.epoch.id, report.recorded_commit.map_or(0, |it| it.term)]
    };
    let max_term = reports.values().flat_map(list_terms).max().unwrap_or(0);
    let id = create_epoch_id(max_term, options.random);
    let add_remedy = |cause| format!("{cause}\nReplicas are sealed until a recovery succeeds");
    let (sealed, refusals) = run_steps(transport, &participants, &RecoveryStep::Seal(id)).await;
    errors.extend(refusals);
    reports.retain(|replica, _| !participants.contains(replica));
    reports.extend(sealed);
    let plan = plan_recovery(transport, &reports, &errors, options).await.map_err(add_remedy)?;
    if !plan.participants.is_subset(&participants) {
        return Err(add_remedy("the region's members have changed meanwhile".to_owned()));
    }

    let record = create_record(transport, id, &plan, &reports, options).map_err(add_remedy)?;
    if record.start.may_lack_commits {
        transport.record_refunds(&record, (plan.selection.source, &plan.source)).await;
    }
    let replicas = start_replicas(transport, &record, &plan).await.map_err(add_remedy)?;
    let losses = [plan.findings.host_losses, plan.findings.peer_losses].concat();
    Ok(RecoveryOutcome { record, source: plan.selection.source, replicas, losses })
}

/// Returns the participants that have started the epoch, which are enough for an election.
async fn start_replicas(
    transport: &impl RecoveryTransport,
    record: &EpochRecord,
    Plan { selection, source, participants, logs, .. }: &Plan,
) -> Result<Vec<u8>, String> {
    let step = RecoveryStep::Start(Box::new(record.clone()));
    let (first, deferred): (BTreeSet<u8>, BTreeSet<u8>) =
        participants.iter().partition(|it| selection.may_lack_commits || logs[it].is_intact());
    let (mut started, mut errors) = run_steps(transport, &first, &step).await;
    if selection.may_lack_commits || is_loss_excluded(logs, |it| started.contains_key(&it)) {
        let (reports, refusals) = run_steps(transport, &deferred, &step).await;
        started.extend(reports);
        errors.extend(refusals);
    }
    // The source may have joined the epoch instead, if an intact voter has the same log.
    let voter_groups = &source.log.voter_groups;
    let has_base = |voter: &u8| started.contains_key(voter) && logs[voter].last == selection.base;
    let is_majority = |voters: &Vec<u8>| {
        2 * voters.iter().filter(|voter| started.contains_key(voter)).count() > voters.len()
    };
    match voter_groups.iter().flatten().any(has_base) && voter_groups.iter().all(is_majority) {
        true => Ok(started.into_keys().collect()),
        false => Err(format!("too few replicas have started the epoch: {errors:?}")),
    }
}

/// Returns the replies of `replicas`, and the errors of the others.
async fn run_steps(
    transport: &impl RecoveryTransport,
    replicas: &BTreeSet<u8>,
    step: &RecoveryStep,
) -> (Reports, BTreeMap<u8, String>) {
    let results = join_all(replicas.iter().map(|&it| transport.run_step(it, step.clone()))).await;
    let (mut reports, mut errors) = (Reports::new(), BTreeMap::new());
    for (&replica, result) in replicas.iter().zip(results) {
        match result {
            Ok(report) => _ = reports.insert(replica, report),
            Err(cause) => _ = errors.insert(replica, cause),
        }
    }
    (reports, errors)
}

/// A region with a leader needs a recovery only if a replica has left the leader's epoch.
fn require_needed(reports: &Reports, options: &RecoveryOptions) -> Result<(), String> {
    let followers =
        reports.values().filter(|report| report.has_leader && !report.log.epoch.is_sealed());
    let Some(id) = followers.map(|report| report.log.epoch.id).max() else { return Ok(()) };
    if options.resumes_local_writes || reports.values().any(|report| report.log.epoch.id > id) {
        return Ok(());
    }
    Err("the region has a leader, and needs no recovery".to_owned())
}

async fn plan_recovery(
    transport: &impl RecoveryTransport,
    reports: &Reports,
    errors: &BTreeMap<u8, String>,
    options: &RecoveryOptions,
) -> Result<Plan, String> {
    let usable = reports.iter().filter(|(_, report)| report.suspension.is_none());
    let logs = usable.map(|(&replica, report)| (replica, report.log.clone())).collect();
    let Some(mut selection) = select_base(&logs) else {
        let causes = options.replicas.iter().map(|&it| describe_absence(it, reports, errors));
        return Err(format!("no replica has a usable log:\n{}", Vec::from_iter(causes).join("\n")));
    };
    let query = create_query(reports, &options.peers);
    let source = (transport.run_step(selection.source, query).await)
        .map_err(|cause| format!("replica {} did not answer: {cause}", selection.source))?;
    let mut findings = compare_log(&source, reports, &options.peers);
    // The other regions keep the heads of the loss that the alarm is about.
    if source.has_history_alarm && !selection.may_lack_commits {
        findings.peer_losses.clear();
    }
    let known_sets = (source.member_sets.last().into_iter())
        .chain(source.member_sets.iter().rev().filter(|it| it.height > source.log.committed.index))
        .chain(&findings.lost_sets)
        .chain(reports.values().filter_map(|report| report.recorded_sets.last()))
        .filter(|set| {
            findings.lost_sets.contains(set)
                || source.member_sets.last().is_none_or(|last| set.number >= last.number)
        });
    let known_sets = Vec::from_iter(known_sets);
    let members = known_sets.iter().flat_map(|set| set.members.keys());
    let members = members.chain(source.log.voter_groups.iter().flatten()).copied();
    let members = BTreeSet::from_iter(members.chain([selection.source]));

    let mut problems = findings.refusals.clone();
    if source.has_partial_rebuild {
        problems.push(format!(
            "the log of replica {} ends within the rebuild blocks of a readmission. Repeat the \
             command if it is still executing them; otherwise restore it from the backup again",
            selection.source
        ));
    }
    for &replica in &members {
        let is_absent = options.absent_replicas.contains(&replica);
        match reports.get(&replica).filter(|report| report.suspension.is_none()) {
            None if is_absent => {}
            None if reports.contains_key(&replica) => problems.push(format!(
                "{}. Repeat the command when that has ended, or pass --without {replica} if the \
                 others are a majority",
                describe_absence(replica, reports, errors)
            )),
            None => problems.push(format!(
                "{}. Start it, or pass --without {replica} once it is certain to stay out",
                describe_absence(replica, reports, errors)
            )),
            Some(_) if is_absent => {
                problems
                    .push(format!("replica {replica} is running, so --without must not name it"));
            }
            Some(report) if is_other_cluster(report, &source) => problems.push(format!(
                "replicas {replica} and {} have logs of different clusters; replace the data \
                 directory of one",
                selection.source
            )),
            Some(_) if findings.conflicting_replicas.contains(&replica) => problems.push(format!(
                "replica {replica} has committed blocks that the selected log of replica {} lacks; \
                 replace the data directory of one, with a backup from the other's disk. If they \
                 have different rebuilds of a readmission, restore each host from the last one",
                selection.source
            )),
            Some(_) => {}
        }
    }
    let participants = BTreeSet::from_iter(members.into_iter().filter(|it| logs.contains_key(it)));
    if problems.is_empty() {
        let kept_sets = known_sets.into_iter().filter(|set| !findings.lost_sets.contains(set));
        problems.extend(check_majority(&selection, &source, reports, &Vec::from_iter(kept_sets)));
    }
    if problems.is_empty() {
        problems.extend(check_losses(&selection, &findings, options));
    }
    if options.resumes_local_writes && !reports.values().any(|report| report.has_history_alarm) {
        problems
            .push("the region has no alarm about its own history, and so accepts writes".into());
    }
    selection.may_lack_commits |=
        !findings.host_losses.is_empty() || !findings.peer_losses.is_empty();
    (problems.is_empty().then_some(Plan { selection, source, participants, logs, findings }))
        .ok_or_else(|| problems.join("\n"))
}

fn describe_absence(replica: u8, reports: &Reports, errors: &BTreeMap<u8, String>) -> String {
    match (reports.get(&replica).and_then(|it| it.suspension.as_ref()), errors.get(&replica)) {
        (Some(reason), _) => format!("replica {replica} is waiting for {reason}"),
        (None, Some(cause)) => format!("replica {replica} did not answer: {cause}"),
        (None, None) if reports.contains_key(&replica) => format!("replica {replica} is no voter"),
        (None, None) => format!("replica {replica} has no known URL"),
    }
}

fn is_other_cluster(first: &ReplicaReport, second: &ReplicaReport) -> bool {
    first
        .creation_time_ms
        .zip(second.creation_time_ms)
        .is_some_and(|(first, second)| first != second)
}

/// Without a majority of the keys in `kept_sets`, the region could certify no head.
fn check_majority(
    selection: &BaseSelection,
    source: &ReplicaReport,
    reports: &Reports,
    kept_sets: &[&MemberSet],
) -> Option<String> {
    if !selection.has_majority {
        return Some(format!(
            "a recovery needs a majority of the voters {:?}. Start more of them; a host whose disk \
             is lost needs `zledger backup restore` or `--format replacement` first",
            source.log.voter_groups
        ));
    }
    let has_listed_key = |voter: &u8| {
        let get_key = |set: &MemberSet| Some(set.members.get(voter)?.key);
        // A voter whose removal is pending is only in an earlier set, and must still endorse it.
        let earlier_key = source.member_sets.iter().rev().find_map(get_key);
        let keys = kept_sets.iter().filter_map(|set| get_key(set)).chain(earlier_key);
        reports.get(voter).is_some_and(|it| keys.into_iter().any(|key| it.keys.contains(&key)))
    };
    let voters = source.log.voter_groups.first()?;
    let unlisted = Vec::from_iter(voters.iter().filter(|voter| !has_listed_key(voter)));
    (2 * unlisted.len() >= voters.len()).then(|| {
        format!(
            "replicas {unlisted:?} are absent or lack the keys that the log lists, so no majority \
             could sign. If the keys were rotated, restore a backup from after that, or readmit the \
             region with --listing (docs/operators/readmission.md)"
        )
    })
}

fn check_losses(
    &BaseSelection { source, base, may_lack_commits, .. }: &BaseSelection,
    Findings { host_losses, peer_losses, .. }: &Findings,
    options: &RecoveryOptions,
) -> Option<String> {
    let mut lines = [&host_losses[..], peer_losses].concat();
    if may_lack_commits {
        lines.push("too few disks are intact to show that no later block was committed".to_owned());
    }
    let is_accepted = options.accepted_loss_height == Some(base.index);
    if lines.is_empty() || (is_accepted && (peer_losses.is_empty() || options.accepts_alarm)) {
        return None;
    }
    let height = base.index;
    let remedy = match peer_losses.is_empty() {
        true => format!("To lose what is above it instead, pass --accept-loss-above {height}"),
        false => format!(
            "Without one, readmit the region (docs/operators/readmission.md). With \
             --accept-loss-above {height} --accept-alarm, an alarm stops its channels and writes"
        ),
    };
    Some(format!(
        "the newest log is that of replica {source}, and ends at height {height}:\n  {}\nStart a \
         replica from each disk that survives, or from a later backup. {remedy}",
        lines.join("\n  ")
    ))
}

fn create_record(
    transport: &impl RecoveryTransport,
    id: u64,
    Plan { selection, source, findings, .. }: &Plan,
    reports: &Reports,
    options: &RecoveryOptions,
) -> Result<EpochRecord, String> {
    let &BaseSelection { base, may_lack_commits, .. } = selection;
    let mut actions = Vec::new();
    if may_lack_commits {
        actions = transport.list_lost_commands(&source.credentials)?;
    }
    actions.extend(options.resumes_local_writes.then_some(AdminAction::ResumeLocalWrites));
    let create_request = |(index, action): (u64, AdminAction)| {
        let hash = hash_leaf(&[id, options.random, index].map(u64::to_le_bytes).concat());
        let id = TransferId(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        Request::Administer(Box::new(AdminRequest { id, operator: options.operator, action }))
    };
    let earlier_times_ms = reports.values().map(|report| report.epoch_time_ms + 1);
    Ok(EpochRecord {
        start: EpochStart { id, base, may_lack_commits },
        creation_time_ms: source.creation_time_ms,
        time_ms: earlier_times_ms.fold(options.time_ms, u64::max),
        statement: options.statement.clone(),
        lost_sets: findings.lost_sets.iter().map(Format::compute_hash).collect(),
        requests: (0..).zip(actions).map(create_request).collect(),
    })
}
