//! One round of watching all regions.
//!
//! A lower height is never a finding by itself, because a replica may be stale. Every comparison
//! is against a statement that was requested after the compared value was signed.
//!
//! A round reports at most one finding for each region. After one, the state keeps its checkpoint and
//! the pins of each region that failed a check, so each later run verifies all checkpoints since then.
//! The pins of an unavailable region stay, and its heads in new checkpoints are added, up to 256 in
//! all. A URL that leads to another region counts as unreachable. A statement that no key of the
//! trust root signs accuses no region. A compared state whose checkpoints no signature covers is invalid.

mod open_heads;
mod region;
mod state;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::{join, join_all};
use serde::Serialize;
use zledger_types::encoding::Format;
use zledger_types::{AuditTree, CheckpointPage, Hash, RegionId, TreeHead};

use self::region::{Observation, observe_region};
pub use self::state::WatchState;
use crate::checkpoints::{CheckpointChain, HeadFaults};
use crate::finding::merge_finding;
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
    /// Whether the credential is a bank's, which gets no heads. The checkpoints' contents are then
    /// not verified, and `root` is one that each region that answered has signed or extended.
    pub are_heads_withheld: bool,
    /// Each region by name.
    pub regions: BTreeMap<String, RegionReport>,
    /// Every approved loss of history. Its consequences are no findings.
    pub incidents: Vec<Incident>,
    /// Those of `incidents` that a compared state precedes, and above whose base it has pins. The
    /// pins may be of lost blocks, so they were not compared.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub uncompared: Vec<Incident>,
    /// The faults. If there is one, no new checkpoint was pinned.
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
    /// The members whose alarms or whose statement did not arrive, also for lack of a URL.
    pub unchecked_replicas: Vec<u8>,
    /// The reason why the region was not checked completely, which is not a finding.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unavailable: Option<String>,
}

/// Checks that every reachable replica extends `state` and the states of `other_watchers`, and
/// verifies the new checkpoints. After a finding, `state` keeps its checkpoint and the pins of
/// each region that failed a check. The other regions' pins advance, because a finding can be permanent.
pub async fn watch_once(
    cluster: &Cluster,
    state: &mut WatchState,
    other_watchers: &[WatchState],
) -> WatchReport {
    let genesis = cluster.genesis();
    let run_round = async |next| {
        let regions = genesis.region_ids().map(|_| RegionReport::default()).collect();
        let (findings, alarms, common_tree, uncompared) = Default::default();
        let mut round = Round { cluster, next, regions, findings, alarms, common_tree, uncompared };
        round.run(other_watchers).await;
        round
    };
    let mut round = run_round(state.clone()).await;
    let mut uncompared = Vec::new();
    if round.may_have_new_incident()
        && state.add_incidents(genesis, &cluster.read_incidents().await, &mut uncompared)
    {
        round = run_round(state.clone()).await;
    }
    round.uncompared.extend(uncompared);
    if round.findings.is_empty() && round.alarms.is_empty() {
        *state = WatchState { lacks_epochs: false, ..round.next };
    } else {
        for region in genesis.region_ids().filter(|it| !round.has_failed_check(*it)) {
            state.commitments[region.index()].clone_from(&round.next.commitments[region.index()]);
            state.epochs[region.index()] = round.next.epochs[region.index()];
        }
    }
    round.alarms.into_iter().for_each(|alarm| merge_finding(&mut round.findings, alarm));
    let regions = genesis.region_ids().zip(round.regions).map(|(region, report)| {
        let height = state.get_height(region.index());
        (get_region_name(genesis, region).to_owned(), RegionReport { height, ..report })
    });
    let tree = round.common_tree.filter(|_| round.findings.is_empty());
    let tree = tree.unwrap_or(state.checkpoints.tree.head());
    WatchReport {
        ledger: genesis.id(),
        checkpoint: tree.size,
        root: tree.root,
        are_heads_withheld: !cluster.can_read_heads,
        regions: regions.collect(),
        incidents: state.approved.incidents.clone(),
        uncompared: round.uncompared.into_iter().collect(),
        findings: round.findings,
    }
}

struct Round<'a> {
    cluster: &'a Cluster,
    next: WatchState,
    regions: Vec<RegionReport>,
    /// The faults that this round's checks found.
    findings: Vec<Finding>,
    /// The faults that the replicas report.
    alarms: Vec<Finding>,
    /// Without access to the heads, the smallest tree of checkpoints that a region has signed.
    common_tree: Option<TreeHead>,
    /// See [`WatchReport::uncompared`].
    uncompared: BTreeSet<Incident>,
}

impl<'a> Round<'a> {
    /// A fault of one region stops no check of another, because it can be permanent.
    async fn run(&mut self, other_watchers: &[WatchState]) {
        let mut commitments = self.next.commitments.clone();
        for mut other in other_watchers.iter().cloned() {
            for incident in &self.next.approved.incidents {
                if other.remove_lost_pins(&self.cluster.genesis, incident) {
                    self.uncompared.insert(incident.clone());
                }
            }
            self.findings.extend(other.fork.clone());
            commitments
                .iter_mut()
                .zip(&other.commitments)
                .for_each(|(all, added)| all.extend_from_slice(added));
        }
        let alarms = Cluster::read_alarms(self.cluster.replicas.iter().flatten());
        let (observations, alarms) = join(self.observe_regions(&commitments), alarms).await;
        self.record_unchecked_replicas(&observations, &alarms.reporters);
        self.alarms = alarms.findings;
        self.check_checkpoints(&observations, commitments).await;
    }

    fn has_failed_check(&self, region: RegionId) -> bool {
        self.findings.iter().any(|it| it.accuses_region(&self.cluster.genesis, region))
    }

    fn has_proven_fault(&self, region: RegionId) -> bool {
        let mut proven =
            self.findings.iter().chain(&self.alarms).filter(|it| it.evidence.is_some());
        proven.any(|it| it.accuses_region(&self.cluster.genesis, region))
    }

    /// Follows the largest of each group of consistent trees. Omits the findings that another
    /// region's proven fault explains.
    async fn check_checkpoints(
        &mut self,
        observations: &[Observation<'_>],
        commitments: Vec<Vec<SignedCommitment>>,
    ) {
        let disagreements = self.compare_checkpoint_trees(observations, commitments).await;
        if !disagreements.is_empty() && self.findings.is_empty() && self.alarms.is_empty() {
            self.findings.extend(disagreements.into_values());
            return self.record_unchecked_heads("the regions' checkpoints differ");
        }
        let mut sources = Vec::from_iter(observations);
        sources.sort_by_key(|it| it.statement.statement.checkpoints.size);
        if !self.cluster.can_read_heads {
            self.common_tree = sources.first().map(|it| it.statement.statement.checkpoints);
            sources.clear();
        }
        let (pinned, mut head_faults) = (self.next.checkpoints.clone(), HeadFaults::new());
        while let Some(source) = sources.pop() {
            let region = source.remote.region;
            sources.retain(|it| disagreements.contains_key(&order_pair(region, it.remote.region)));
            self.next.checkpoints.clone_from(&pinned);
            let result = self.follow_checkpoints(source, observations, &mut head_faults).await;
            if self.record_result(region, result).is_none() {
                let name = source.remote.get_region_name();
                self.record_unchecked_heads(&format!("those of {name} could not be verified"));
            }
        }
        for (region, finding) in head_faults {
            if !self.has_proven_fault(region) {
                merge_finding(&mut self.findings, finding);
            }
        }
        for ((first, second), finding) in disagreements {
            if !self.has_proven_fault(first) && !self.has_proven_fault(second) {
                self.findings.push(finding);
            }
        }
    }

    fn record_unchecked_heads(&mut self, cause: &str) {
        for (region, report) in self.cluster.genesis.regions().iter().zip(&mut self.regions) {
            let name = &region.name;
            report
                .unavailable
                .get_or_insert(format!("the heads of {name} in new checkpoints: {cause}"));
        }
    }

    fn record_unchecked_replicas(
        &mut self,
        observations: &[Observation<'_>],
        reporters: &BTreeSet<(RegionId, u8)>,
    ) {
        let (genesis, history) = (&self.cluster.genesis, self.cluster.genesis.get_member_history());
        for (region, report) in genesis.region_ids().zip(&mut self.regions) {
            let observation = observations.iter().find(|it| it.remote.region == region);
            for (&index, member) in &history.get_latest(region).members {
                let has_signed = observation.is_some_and(|it| it.signer_indexes.contains(&index));
                if !reporters.contains(&(region, index)) || (member.is_voter && !has_signed) {
                    report.unchecked_replicas.push(index);
                }
            }
            if reporters.iter().all(|it| it.0 != region) {
                let name = get_region_name(genesis, region);
                let cause = format!("region {name} did not answer the request for its alarms");
                report.unavailable.get_or_insert(cause);
            }
        }
    }

    fn may_have_new_incident(&self) -> bool {
        let heads = self.next.list_heads().map(|certified| &certified.head);
        let approved =
            Incident::list_approved(&self.cluster.genesis, heads.flat_map(list_epoch_records));
        let (genesis, known) = (&self.cluster.genesis, &self.next.approved.incidents);
        let is_epoch_unknown = |(region, &epoch): (RegionId, &u32)| {
            let name = get_region_name(genesis, region);
            epoch > 0 && !known.iter().any(|it| it.region == name && it.epoch == epoch)
        };
        !self.findings.is_empty()
            || approved.iter().any(|incident| !known.contains(incident))
            || genesis.region_ids().zip(&self.next.epochs).any(is_epoch_unknown)
    }

    fn record_result<T>(&mut self, region: RegionId, result: Result<T, Failure>) -> Option<T> {
        match result {
            Ok(value) => return Some(value),
            Err(Failure::Finding(finding)) => {
                if !finding.accuses_region(&self.cluster.genesis, region) {
                    let name = get_region_name(&self.cluster.genesis, region);
                    let cause = format!("a finding ended the check of region {name}");
                    self.regions[region.index()].unavailable.get_or_insert(cause);
                }
                merge_finding(&mut self.findings, *finding);
            }
            Err(failure) => self.regions[region.index()].unavailable = Some(format!("{failure:#}")),
        }
        None
    }

    async fn observe_regions(
        &mut self,
        commitments: &[Vec<SignedCommitment>],
    ) -> Vec<Observation<'a>> {
        let regions = self.cluster.replicas.iter().zip(commitments);
        let can_read_heads = self.cluster.can_read_heads;
        let reads =
            regions.map(|(replicas, known)| observe_region(replicas, known, can_read_heads));
        let results = join_all(reads).await;
        let mut observations = Vec::new();
        for (region, result) in self.cluster.genesis.region_ids().zip(results) {
            let result = result.and_then(|result| result.check_current_keys().map(|()| result));
            let Some(observation) = self.record_result(region, result) else { continue };
            let report = &mut self.regions[region.index()];
            report.replica_count = observation.signer_indexes.len();
            report.certified_height = observation.head.as_ref().map(|it| it.head.height());
            self.next.commitments[region.index()] = observation.list_pins(observation.statement);
            if let Some(epoch) = observation.epoch {
                self.next.epochs[region.index()] = epoch;
            }
            if let Some(finding) = observation.member_set_fork.clone() {
                merge_finding(&mut self.findings, finding);
            }
            observations.push(observation);
        }
        observations
    }

    /// Returns each pair of regions whose trees differ. The region that disagrees with all others
    /// need not be at fault: it is the honest one if a third region voted on both sides.
    async fn compare_checkpoint_trees(
        &mut self,
        observations: &[Observation<'_>],
        mut commitments: Vec<Vec<SignedCommitment>>,
    ) -> BTreeMap<(RegionId, RegionId), Finding> {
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
                    Err(Failure::Finding(it)) if it.kind == FindingKind::DivergedCheckpoints => {
                        disagreements.entry(order_pair(other, remote.region)).or_insert(*it);
                    }
                    result => _ = self.record_result(remote.region, result),
                }
            }
        }
        disagreements
    }

    async fn follow_checkpoints(
        &mut self,
        source: &Observation<'_>,
        observations: &[Observation<'_>],
        head_faults: &mut HeadFaults,
    ) -> Result<(), Failure> {
        let signed_tree = source.statement.statement.checkpoints;
        let pinned_tree = self.next.checkpoints.tree.head();
        // The pinned tree can be that of a region from which `source` has diverged.
        if (1..signed_tree.size).contains(&pinned_tree.size) {
            let sizes = [pinned_tree.size];
            let prefixes = source.remote.read_prefixes(AuditTree::Checkpoints, &sizes, signed_tree);
            if prefixes.await?[0].root != pinned_tree.root {
                self.next.checkpoints = CheckpointChain::default();
            }
        }
        while self.next.checkpoints.tree.size() < signed_tree.size {
            let heads = self.append_checkpoint_page(source, head_faults).await?;
            for (region, heads) in self.cluster.genesis.region_ids().zip(heads) {
                if !heads.is_empty() && !self.has_proven_fault(region) {
                    let observation = observations.iter().find(|it| it.remote.region == region);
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
        head_faults: &mut HeadFaults,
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
            let (genesis, incidents) = (&remote.genesis, &self.next.approved.incidents);
            let new_heads =
                chain.append(genesis, incidents, remote.region, checkpoint, head_faults);
            for certified in new_heads.map_err(Failure::Finding)? {
                let head = SignedCommitment::Head(certified);
                if !incidents.iter().any(|incident| incident.may_have_lost(genesis, &head)) {
                    heads[head.get_region().index()].push(head);
                }
            }
        }
        let prefixes =
            remote.read_prefixes(AuditTree::Checkpoints, &[chain.tree.size()], signed_tree).await?;
        if prefixes[0].root != chain.tree.head().root {
            return Err(reject_page("the signed tree has other checkpoints".into()));
        }
        if chain.tree.head() == signed_tree {
            self.next.signed_checkpoints = Some((chain.clone(), source.statement));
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
            // A round with a finding pins no checkpoint, so the next one has the same heads.
            pinned.retain(|it| *it != head);
            pinned.truncate(MAX_COMMITMENT_COUNT - 1);
            pinned.push(head);
        }
    }
}

fn order_pair(first: RegionId, second: RegionId) -> (RegionId, RegionId) {
    (first.min(second), first.max(second))
}
