//! Compares receipts with the present chains. A region that fails stops no other's check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use zledger_types::{Genesis, Receipt, RegionId};

use crate::remote::Remote;
use crate::{Cluster, Failure, Finding, FindingKind, MemberBranches, SavedReply, SignedCommitment};

/// An unreachable region that has no receipt in the input delays the check by this long.
const MEMBER_SET_TIMEOUT: Duration = Duration::from_secs(3);

/// The check of one sequence of replies. It reads only headers and hashes, so any credential will do.
pub struct ChainCheck<'a> {
    cluster: &'a Cluster,
    branches: &'a MemberBranches,
    /// The regions that have served their member sets, each with the keys that it now claims.
    updated_regions: BTreeMap<RegionId, Remote>,
    /// The regions that did not answer, with the cause. They are not asked again.
    unchecked_regions: BTreeMap<RegionId, String>,
    /// The first finding of each region's check. Such a region is not asked again either.
    findings: BTreeMap<RegionId, Finding>,
}

impl<'a> ChainCheck<'a> {
    /// Returns a check that has asked no region yet. Findings about member sets go to `branches`.
    pub fn new(cluster: &'a Cluster, branches: &'a MemberBranches) -> Self {
        let (updated_regions, unchecked_regions, findings) = Default::default();
        Self { cluster, branches, updated_regions, unchecked_regions, findings }
    }

    /// Adds the member sets of every region that answers promptly to the cluster's trust root. One
    /// region can know a set that another has lost.
    pub async fn start(cluster: &'a Cluster, branches: &'a MemberBranches) -> Self {
        let update_region = async |region| {
            let remote = cluster.get_region(region);
            let client =
                remote.client.with_timeout(remote.client.get_timeout().min(MEMBER_SET_TIMEOUT));
            // A failure matters only if the input has a receipt of the region, which repeats it.
            if let Ok(sets) = (Remote { client, ..remote }).read_member_sets().await {
                _ = branches.merge_sets(&cluster.genesis, &sets);
            }
        };
        join_all(cluster.genesis.region_ids().map(update_region)).await;
        Self::new(cluster, branches)
    }

    /// Waits for the member sets of the regions of `reply`, and returns whether they have arrived.
    /// Without them, its signatures are neither valid nor invalid.
    pub async fn fetch_member_sets(&mut self, reply: &SavedReply) -> bool {
        let genesis: &Genesis = &self.cluster.genesis;
        let regions =
            BTreeSet::from_iter(reply.list_regions().flat_map(|it| genesis.find_region(it)));
        for &region in &regions {
            if self.updated_regions.contains_key(&region)
                || self.unchecked_regions.contains_key(&region)
            {
                continue;
            }
            match self.cluster.explain_failure(region, self.update_region(region).await).await {
                Ok(remote) => _ = self.updated_regions.insert(region, remote),
                Err(failure) => {
                    self.unchecked_regions.insert(region, format!("{failure:#}"));
                    if let Failure::Finding(finding) = failure {
                        self.branches.record_finding(region, *finding);
                    }
                }
            }
        }
        regions.iter().all(|it| self.updated_regions.contains_key(it))
    }

    /// Checks that the present chain of each receipt's region contains the receipt's block, unless
    /// [`Self::is_checked`] is false for that region afterwards.
    pub async fn check_receipts(&mut self, receipts: Vec<Receipt>) {
        let mut by_region = BTreeMap::<_, Vec<_>>::new();
        for receipt in receipts {
            by_region
                .entry(receipt.header.region)
                .or_default()
                .push(SignedCommitment::Receipt(receipt));
        }
        by_region.retain(|region, _| !self.has_failed(*region));
        let checks = by_region.iter().map(|(&region, it)| self.attest_region(region, it));
        for (&region, result) in by_region.keys().zip(join_all(checks).await) {
            match result {
                Ok(()) => {}
                Err(Failure::Finding(finding)) => _ = self.findings.insert(region, *finding),
                Err(cause) => _ = self.unchecked_regions.insert(region, format!("{cause:#}")),
            }
        }
    }

    /// Returns the findings of [`Self::check_receipts`], by the region whose check they ended.
    pub fn list_findings(&self) -> BTreeMap<RegionId, Finding> {
        self.findings.clone()
    }

    /// Returns whether the check of a region of `reply` has ended in a finding.
    pub fn has_finding_for(&self, reply: &SavedReply) -> bool {
        let mut regions = reply.list_regions().flat_map(|it| self.cluster.genesis.find_region(it));
        regions.any(|it| self.findings.contains_key(&it))
    }

    /// Returns whether the region `name` has passed every check so far.
    pub fn is_checked(&self, name: &str) -> bool {
        let region = self.cluster.genesis.find_region(name);
        region.is_some_and(|region| !self.has_failed(region))
    }

    /// Fails if a region did not answer.
    pub fn require_completion(&self) -> anyhow::Result<()> {
        let causes = Vec::from_iter(self.unchecked_regions.values().map(String::as_str));
        ensure!(causes.is_empty(), "some receipts were not checked: {}", causes.join("; "));
        Ok(())
    }

    /// Reads the member sets of `region`, and returns a remote that verifies with those.
    async fn update_region(&self, region: RegionId) -> Result<Remote, Failure> {
        let (genesis, remote) = (&self.cluster.genesis, self.cluster.get_region(region));
        let known_number = genesis.get_member_history().get_latest(region).number;
        let sets = remote.read_member_sets().await?;
        let reject = |error| remote.describe_foreign_reply("a member set", error);
        let mut keys = self.branches.merge_sets(genesis, &sets).map_err(reject)?.remove(&region);
        let number = sets.iter().filter(|it| it.set.region == region).count();
        if keys.is_none() && number < known_number as usize {
            let detail = format!(
                "it has lost member set {}, and signs with a key that it had retired",
                number + 1
            );
            let finding = Finding::new(genesis, region, FindingKind::Rollback, detail);
            keys = Some(self.branches.add_branch(genesis, region, &sets, finding).map_err(reject)?);
        }
        Ok(match keys {
            Some(keys) => Remote { genesis: keys, other_keys: Some(Arc::clone(genesis)), ..remote },
            None => remote,
        })
    }

    async fn attest_region(
        &self,
        region: RegionId,
        commitments: &[SignedCommitment],
    ) -> Result<(), Failure> {
        let remote = self.updated_regions.get(&region).cloned();
        let mut remote = remote.unwrap_or_else(|| self.cluster.get_region(region));
        let genesis = &self.cluster.genesis;
        if self.branches.list_findings().contains_key(&region) {
            remote.other_keys = Some(genesis.clone());
        }
        let result =
            self.cluster.explain_by_incidents(commitments, remote.attest(commitments).await);
        let signed = self.cluster.explain_failure(region, result.await).await?;
        self.branches.check_signature(genesis, region, |it| signed.verify(it).is_ok());
        Ok(())
    }

    fn has_failed(&self, region: RegionId) -> bool {
        self.unchecked_regions.contains_key(&region) || self.findings.contains_key(&region)
    }
}
