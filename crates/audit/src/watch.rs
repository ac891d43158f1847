//! One round of watching all regions.
//!
//! A lower height is never a finding by itself, because a replica may be stale. Every comparison
//! is against a statement that was requested after the compared value was signed.

mod region;
mod state;

use std::collections::BTreeMap;

use futures_util::future::{join, join_all};
use serde::Serialize;
use zledger_types::encoding::Format;
use zledger_types::{AuditTree, CheckpointPage, Hash, RegionId};

use self::region::{Observation, observe_region};
pub use self::state::WatchState;
use crate::incident::list_epoch_records;
use crate::readable::get_region_name;
use crate::{Cluster, Failure, Finding, FindingKind, Incident, SignedCommitment};

/// While a region is unreachable, its heads in new checkpoints are pinned without a proof. Beyond
/// this count, each replaces the one before it.
const MAX_COMMITMENT_COUNT: usize = 256;

/// The result of one round.
#[derive(Debug, Serialize)]
pub struct WatchReport {
    /// The ledger id.
    pub ledger: Hash,
    /// The number of the pinned checkpoint.
    pub checkpoint: u64,
    /// The root of the global tree at that checkpoint.
    pub root: Hash,
    /// Each region by name.
    pub regions: BTreeMap<String, RegionReport>,
    /// Every approved loss of history. Its consequences are no findings.
    pub incidents: Vec<Incident>,
    /// The faults. If there is one, nothing new was pinned.
    pub findings: Vec<Finding>,
}

/// What one round established about a region.
#[derive(Debug, Default, Serialize)]
pub struct RegionReport {
    /// The pinned height.
    pub height: u64,
    /// The height of the certified head that the region showed in this round.
    pub certified_height: Option<u64>,
    /// The number of replicas that signed the pinned chain in this round.
    pub replica_count: usize,
    /// The reason why the region was not checked completely, which is not a finding.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unavailable: Option<String>,
}

/// Checks that every reachable replica extends `state` and the states of `other_watchers`, and
/// verifies the new checkpoints. `state` advances only if there is no finding.
pub async fn watch_once(
    cluster: &Cluster,
    state: &mut WatchState,
    other_watchers: &[WatchState],
) -> WatchReport {
    let genesis = cluster.genesis();
    let run_round = async |next| {
        let regions = genesis.region_ids().map(|_| RegionReport::default()).collect();
        let mut round = Round { cluster, next, regions, findings: Vec::new() };
        round.run(other_watchers).await;
        round
    };
    let mut round = run_round(state.clone()).await;
    if round.may_have_new_incident() {
        let mut adjusted = state.clone();
        if adjusted.add_incidents(genesis, &cluster.read_incidents().await) {
            round = run_round(adjusted).await;
        }
    }
    if round.findings.is_empty() {
        *state = round.next;
    }
    let regions = genesis.region_ids().zip(round.regions).map(|(region, report)| {
        let height = state.get_height(region.index());
        (get_region_name(genesis, region).to_owned(), RegionReport { height, ..report })
    });
    let tree = state.checkpoints.tree.head();
    WatchReport {
        ledger: genesis.id(),
        checkpoint: tree.size,
        root: tree.root,
        regions: regions.collect(),
        incidents: state.incidents.clone(),
        findings: round.findings,
    }
}

struct Round<'a> {
    cluster: &'a Cluster,
    next: WatchState,
    regions: Vec<RegionReport>,
    findings: Vec<Finding>,
}

impl<'a> Round<'a> {
    /// Each step runs only if the earlier ones found nothing, so that the consequences of one
    /// region's fault are not attributed to the others.
    async fn run(&mut self, other_watchers: &[WatchState]) {
        let mut commitments = self.next.commitments.clone();
        for mut other in other_watchers.iter().cloned() {
            other.add_incidents(&self.cluster.genesis, &self.next.incidents);
            self.findings.extend(other.fork.clone());
            commitments
                .iter_mut()
                .zip(&other.commitments)
                .for_each(|(all, added)| all.extend_from_slice(added));
        }
        let alarms = Cluster::read_alarms(self.cluster.replicas.iter().flatten());
        let (observations, alarms) = join(self.observe_regions(&commitments), alarms).await;
        for alarm in alarms {
            match self.findings.iter_mut().find(|finding| finding.region == alarm.region) {
                Some(known) if known.evidence.is_none() && alarm.evidence.is_some() => {
                    *known = alarm
                }
                Some(_) => {}
                None => self.findings.push(alarm),
            }
        }
        if self.findings.is_empty() {
            self.compare_checkpoint_trees(&observations, commitments).await;
        }
        let source = observations
            .iter()
            .max_by_key(|observation| observation.statement.statement.checkpoints.size);
        if let Some(source) = source.filter(|_| self.findings.is_empty()) {
            let result = self.follow_checkpoints(source, &observations).await;
            self.record_result(source.remote.region, result);
        }
    }

    fn may_have_new_incident(&self) -> bool {
        let heads =
            self.next.commitments.iter().flatten().filter_map(|commitment| match commitment {
                SignedCommitment::Head(certified) => Some(&certified.head),
                _ => None,
            });
        let approved =
            Incident::list_approved(&self.cluster.genesis, heads.flat_map(list_epoch_records));
        !self.findings.is_empty()
            || approved.iter().any(|incident| !self.next.incidents.contains(incident))
    }

    fn record_result<T>(&mut self, region: RegionId, result: Result<T, Failure>) -> Option<T> {
        match result {
            Ok(value) => return Some(value),
            Err(Failure::Finding(finding)) => self.findings.push(*finding),
            Err(failure) => self.regions[region.index()].unavailable = Some(format!("{failure:#}")),
        }
        None
    }

    async fn observe_regions(
        &mut self,
        commitments: &[Vec<SignedCommitment>],
    ) -> Vec<Observation<'a>> {
        let regions = self.cluster.replicas.iter().zip(commitments);
        let results =
            join_all(regions.map(|(replicas, known)| observe_region(replicas, known))).await;
        let mut observations = Vec::new();
        for (region, result) in self.cluster.genesis.region_ids().zip(results) {
            let result = result.and_then(|result| result.check_current_keys().map(|()| result));
            let Some(observation) = self.record_result(region, result) else { continue };
            let report = &mut self.regions[region.index()];
            report.replica_count = observation.replica_count;
            report.certified_height = observation.head.as_ref().map(|head| head.head.height());
            self.next.commitments[region.index()] = observation.list_pins(observation.statement);
            observations.push(observation);
        }
        observations
    }

    /// Reports each pair of regions whose trees differ. The region that disagrees with all others
    /// need not be at fault: it is the honest one if a third region voted on both sides.
    async fn compare_checkpoint_trees(
        &mut self,
        observations: &[Observation<'_>],
        mut commitments: Vec<Vec<SignedCommitment>>,
    ) {
        for observation in observations {
            commitments[observation.remote.region.index()] =
                vec![SignedCommitment::Statement(observation.statement)];
        }
        let mut disagreements = BTreeMap::new();
        for Observation { remote, statement, .. } in observations {
            let regions = self.cluster.genesis.region_ids();
            for other in regions.filter(|other| *other != remote.region) {
                let claims = &commitments[other.index()];
                match remote.check_prefixes(AuditTree::Checkpoints, claims, *statement).await {
                    Err(Failure::Finding(finding))
                        if finding.kind == FindingKind::DivergedCheckpoints =>
                    {
                        let pair = (other.min(remote.region), other.max(remote.region));
                        disagreements.entry(pair).or_insert(*finding);
                    }
                    result => _ = self.record_result(remote.region, result),
                }
            }
        }
        self.findings.extend(disagreements.into_values());
    }

    async fn follow_checkpoints(
        &mut self,
        source: &Observation<'_>,
        observations: &[Observation<'_>],
    ) -> Result<(), Failure> {
        let last_number = source.statement.statement.checkpoints.size;
        while self.next.checkpoints.tree.size() < last_number && self.findings.is_empty() {
            let heads = self.append_checkpoint_page(source).await?;
            for (region, heads) in self.cluster.genesis.region_ids().zip(heads) {
                if !heads.is_empty() {
                    let observation =
                        observations.iter().find(|observation| observation.remote.region == region);
                    self.pin_heads(region, observation, heads).await;
                }
            }
        }
        Ok(())
    }

    /// Returns the page's new heads, by region.
    async fn append_checkpoint_page(
        &mut self,
        source: &Observation<'_>,
    ) -> Result<Vec<Vec<SignedCommitment>>, Failure> {
        let (remote, signed_tree) = (source.remote, source.statement.statement.checkpoints);
        let mut chain = self.next.checkpoints.clone();
        let page = remote
            .read_page(AuditTree::Checkpoints, chain.tree.size() + 1, signed_tree.size)
            .await?;
        let reject_page = |cause: String| remote.reject_reply("a page of checkpoints", cause);
        let CheckpointPage(checkpoints) =
            Format::decode(&page).map_err(|error| reject_page(error.to_string()))?;
        if !(1..=signed_tree.size - chain.tree.size()).contains(&(checkpoints.len() as u64)) {
            return Err(reject_page(format!("it has {} checkpoints", checkpoints.len())));
        }
        let mut heads = vec![Vec::new(); self.regions.len()];
        for checkpoint in checkpoints {
            let new_heads = chain.append(&remote.genesis, remote.region, checkpoint);
            for certified in new_heads.map_err(Failure::Finding)? {
                let head = SignedCommitment::Head(certified);
                if !self
                    .next
                    .incidents
                    .iter()
                    .any(|incident| incident.may_have_lost(&remote.genesis, &head))
                {
                    heads[head.get_region().index()].push(head);
                }
            }
        }
        let prefixes =
            remote.read_prefixes(AuditTree::Checkpoints, &[chain.tree.size()], signed_tree).await?;
        if prefixes[0].root != chain.tree.head().root {
            return Err(reject_page("the signed tree has other checkpoints".into()));
        }
        self.next.checkpoints = chain;
        Ok(heads)
    }

    /// Proves that `heads` are on the region's chain, or keeps them for a later round.
    async fn pin_heads(
        &mut self,
        region: RegionId,
        observation: Option<&Observation<'_>>,
        heads: Vec<SignedCommitment>,
    ) {
        if let Some(observation) = observation {
            let commitments = [&self.next.commitments[region.index()][..], &heads].concat();
            let result = observation.remote.attest(&commitments).await;
            if let Some(statement) = self.record_result(region, result) {
                self.next.commitments[region.index()] = observation.list_pins(statement);
                return;
            }
        }
        let pinned = &mut self.next.commitments[region.index()];
        for head in heads {
            pinned.truncate(MAX_COMMITMENT_COUNT - 1);
            pinned.push(head);
        }
    }
}
