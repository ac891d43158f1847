//! Compares the log that a recovery has selected with what hosts and other regions have recorded.

use std::collections::{BTreeMap, BTreeSet};

use zledger_consensus::LogPosition;
use zledger_types::{MemberSet, TreeHead};

use super::{PeerEvidence, RecoveryStep, ReplicaReport};
use crate::log_proof::LogEnd;

/// The evidence against a log, as texts for the operator.
#[derive(Default)]
pub(super) struct Findings {
    /// The replicas that have executed blocks which the log lacks, and so cannot follow it.
    pub conflicting_replicas: Vec<u8>,
    /// What the region's hosts know of blocks that the log lacks.
    pub host_losses: Vec<String>,
    /// What other regions know of such blocks.
    pub peer_losses: Vec<String>,
    /// The reasons why no option makes the log usable.
    pub refusals: Vec<String>,
    pub lost_sets: Vec<MemberSet>,
}

fn find_recorded_position(report: &ReplicaReport) -> Option<LogPosition> {
    report.recorded_commit.map(|it| LogPosition { term: it.term, index: it.index })
}

/// Returns the question to the replica with the selected log, which [`compare_log`] needs answered.
pub(super) fn create_query(
    reports: &BTreeMap<u8, ReplicaReport>,
    peers: &[PeerEvidence],
) -> RecoveryStep {
    let list_heights = |report: &ReplicaReport| {
        [report.log.committed.index, find_recorded_position(report).unwrap_or_default().index]
    };
    RecoveryStep::Report {
        heights: reports.values().flat_map(list_heights).collect(),
        block_trees: list_trees(reports, peers).collect(),
    }
}

/// Iterates over the peers' trees, their approved bases, and a tree with the height of each recent
/// member set. Those make the selected replica execute its uncommitted blocks that far.
fn list_trees(
    reports: &BTreeMap<u8, ReplicaReport>,
    peers: &[PeerEvidence],
) -> impl Iterator<Item = TreeHead> {
    let hosts = reports.values().flat_map(|it| it.recorded_sets.iter().chain(&it.member_sets));
    let sets = hosts.chain(peers.iter().flat_map(|peer| &peer.member_sets));
    let executed_height = reports.values().map(|it| it.executed_height).min().unwrap_or(0);
    let heights = sets.map(|set| set.height).filter(|&height| height > executed_height);
    let set_trees = BTreeSet::from_iter(heights)
        .into_iter()
        .map(|size| TreeHead { size, ..Default::default() });
    let bases = peers.iter().filter_map(|peer| Some(peer.epochs.approved?.base));
    peers.iter().map(|peer| peer.block_tree).chain(bases).chain(set_trees)
}

/// `source` is the reply to the result of [`create_query`].
pub(super) fn compare_log(
    source: &ReplicaReport,
    reports: &BTreeMap<u8, ReplicaReport>,
    peers: &[PeerEvidence],
) -> Findings {
    let (mut findings, base_height) = (Findings::default(), source.log.last.index);
    let describe_absence = |height| match height > base_height {
        true => format!("the log lacks at least heights {} to {height}", base_height + 1),
        false => "the log has other blocks up to there".to_owned(),
    };
    for ((&replica, report), &[committed_term, recorded_term]) in
        reports.iter().zip(source.terms.as_chunks().0)
    {
        if committed_term != report.log.committed.term {
            findings.conflicting_replicas.push(replica);
        }
        let is_other_cluster =
            |time_ms| time_ms != 0 && Some(time_ms) != source.first_block_time_ms;
        let lost_entry = (report.recorded_commit)
            .filter(|it| it.term != recorded_term || is_other_cluster(it.creation_time_ms));
        let lost_height = lost_entry.map(|it| it.index);
        if let Some(height) =
            lost_height.max(Some(report.recorded_height.0).filter(|&it| it > base_height))
        {
            findings.host_losses.push(format!(
                "replica {replica} has recorded height {height} as committed; {}",
                describe_absence(height)
            ));
        }
        for set in report.recorded_sets.iter().chain(&report.member_sets) {
            if !source.member_sets.contains(set) && !findings.lost_sets.contains(set) {
                findings.host_losses.push(format!("replica {replica} has {}", describe_set(set)));
                findings.lost_sets.push(set.clone());
            }
        }
    }
    let mut answers = list_trees(reports, peers).zip(&source.are_trees_contained);
    if let Some((tree, _)) =
        answers.find(|(tree, answer)| tree.size <= base_height && answer.is_none())
    {
        findings.refusals.push(format!(
            "replica {} has not compared its uncommitted blocks up to height {}. Repeat the \
             command, with this release on the replica",
            source.address.1, tree.size
        ));
    }
    let log = LogEnd { height: base_height, epoch_start: source.recorded_height.1 };
    for (peer, is_contained) in peers.iter().zip(&source.are_trees_contained) {
        let (name, height) = (&peer.region, peer.block_tree.size);
        findings.refusals.extend(verify_epochs(peer, *is_contained, log, source.address.1).err());
        match is_contained {
            // The other regions keep the heads that a readmission has given up.
            _ if peer.epochs.get_head_epoch() < log.epoch_start.map_or(0, |it| it.epoch) => {}
            Some(true) => {}
            None if height <= base_height => {}
            _ => {
                let absence = describe_absence(height);
                findings.peer_losses.push(format!("{name} has seen height {height}; {absence}"));
            }
        }
        for set in peer.member_sets.iter().filter(|set| !source.member_sets.contains(set)) {
            findings.peer_losses.push(format!("{name} has {}", describe_set(set)));
            if !findings.lost_sets.contains(set) {
                findings.lost_sets.push(set.clone());
            }
        }
    }
    findings
}

/// Compares the `log` of `replica` with the readmissions that `peer` has recorded. `is_contained` is
/// the replica's answer about the peer's head. Release 0.4 reports no readmission, and its answer
/// proves none, because it accepts any tree at a height that a readmission has given up.
fn verify_epochs(
    peer: &PeerEvidence,
    is_contained: Option<bool>,
    log: LogEnd,
    replica: u8,
) -> Result<(), String> {
    peer.epochs.verify_log(log, &peer.region).map_err(|cause| {
        let may_have_rebuild = peer.epochs.approved.is_some_and(|it| it.base.size < log.height);
        if log.epoch_start.is_some() || !may_have_rebuild {
            cause
        } else if is_contained == Some(true) && peer.epochs.get_head_epoch() > 0 {
            format!(
                "replica {replica} runs release 0.4, which cannot show the readmission that {} has \
                 recorded. Upgrade the replicas, and repeat the command",
                peer.region
            )
        } else {
            format!(
                "if replica {replica} runs release 0.4, which reports no readmission, upgrade the \
                 replicas and repeat the command. Otherwise {cause}"
            )
        }
    })
}

fn describe_set(MemberSet { number, height, members, .. }: &MemberSet) -> String {
    let replicas = members.keys();
    format!(
        "member set {number} of height {height}, with replicas {replicas:?}, which the log lacks"
    )
}

#[cfg(test)]
mod tests {
    use zledger_types::{EpochStart, RegionId};

    use super::*;
    use crate::log_proof::EpochEvidence;

    #[test]
    fn report_without_a_readmission_is_refused_and_blames_the_log_only_if_the_release_is_no_cause()
    {
        let base = TreeHead { size: 100, ..Default::default() };
        let start = EpochStart { region: RegionId(0), epoch: 1, base, start_height: 1124 };
        for (started, is_contained, height, expected) in [
            (vec![start], Some(true), 2000, (true, false)),
            (vec![start], None, 2000, (true, true)),
            (vec![], Some(true), 2000, (true, true)),
            (vec![start], None, 100, (false, true)),
        ] {
            let peer = PeerEvidence {
                region: "fra".into(),
                block_tree: TreeHead::default(),
                epochs: EpochEvidence { started, approved: Some(start) },
                member_sets: Vec::new(),
            };
            let log = LogEnd { height, epoch_start: None };
            let error = verify_epochs(&peer, is_contained, log, 0).unwrap_err();
            let causes = (error.contains("release 0.4"), error.contains("lacks its rebuild"));
            assert_eq!(causes, expected, "{error}");
        }
    }
}
