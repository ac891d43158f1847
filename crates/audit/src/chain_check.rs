//! Compares receipts with the present chains. A region that does not answer stops no other's check.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::anyhow;
use futures_util::future::join_all;
use zledger_types::{Genesis, Receipt, RegionId};

use crate::remote::Remote;
use crate::{Cluster, Failure, Finding, SavedReply, Witness};

/// An unreachable region that has no receipt in the input delays the check by this long.
const MEMBER_SET_TIMEOUT: Duration = Duration::from_secs(3);

/// The check of one sequence of replies. It reads only headers and hashes, so any credential will do.
pub struct ChainCheck<'a> {
    cluster: &'a Cluster,
    /// The regions that have served their member sets.
    updated_regions: BTreeSet<RegionId>,
    /// The regions that did not answer or have a finding, with the cause. They are not asked again.
    unchecked_regions: BTreeMap<RegionId, String>,
    /// The first finding about member sets. It is permanent, so it ends only the check of its region.
    member_set_finding: Option<Box<Finding>>,
}

impl<'a> ChainCheck<'a> {
    /// Returns a check that has asked no region yet.
    pub fn new(cluster: &'a Cluster) -> Self {
        let (updated_regions, unchecked_regions) = Default::default();
        Self { cluster, updated_regions, unchecked_regions, member_set_finding: None }
    }

    /// Adds the member sets of every region that answers promptly to the cluster's trust root. One
    /// region can know a set that another has lost.
    pub async fn start(cluster: &'a Cluster) -> Self {
        let update_region = async |region| {
            let remote = cluster.get_region(region);
            let client =
                remote.client.with_timeout(remote.client.get_timeout().min(MEMBER_SET_TIMEOUT));
            (region, Remote { client, ..remote }.merge_member_sets().await)
        };
        let mut check = Self::new(cluster);
        for (region, result) in join_all(cluster.genesis.region_ids().map(update_region)).await {
            // `fetch_member_sets` asks again if the input has a receipt of the region.
            if !matches!(result, Err(Failure::Incomplete(_))) {
                check.record_member_sets(region, result);
            }
        }
        check
    }

    /// Waits for the member sets of the regions of `reply`, and returns whether they have arrived.
    /// Without them, its signatures are neither valid nor invalid.
    pub async fn fetch_member_sets(&mut self, reply: &SavedReply) -> bool {
        let genesis: &Genesis = &self.cluster.genesis;
        let regions =
            BTreeSet::from_iter(reply.list_regions().flat_map(|it| genesis.find_region(it)));
        for region in &regions - &self.updated_regions {
            if !self.unchecked_regions.contains_key(&region) {
                let result = self.cluster.get_region(region).merge_member_sets().await;
                self.record_member_sets(region, self.cluster.explain_failure(region, result).await);
            }
        }
        regions.iter().all(|it| !self.unchecked_regions.contains_key(it))
    }

    /// Checks that the present chain of each receipt's region contains the receipt's block, unless
    /// [`Self::is_checked`] is false for that region afterwards.
    pub async fn check_receipts(&mut self, receipts: Vec<Receipt>) -> Result<(), Failure> {
        let (cluster, mut by_region) = (self.cluster, BTreeMap::<_, Vec<_>>::new());
        for receipt in receipts {
            by_region.entry(receipt.header.region).or_default().push(Witness::Receipt(receipt));
        }
        by_region.retain(|region, _| !self.unchecked_regions.contains_key(region));
        let checks = by_region.iter().map(|(&region, it)| cluster.attest_region(region, it));
        let mut results = by_region.keys().zip(join_all(checks).await);
        results.try_for_each(|(&region, result)| self.record_result(region, result.map(drop)))
    }

    /// Returns whether the region `name` has answered all that was required of it.
    pub fn is_checked(&self, name: &str) -> bool {
        let region = self.cluster.genesis.find_region(name);
        region.is_some_and(|region| !self.unchecked_regions.contains_key(&region))
    }

    /// Fails if there is a finding about member sets, or the receipts of a region were not checked.
    pub fn require_completion(&self) -> Result<(), Failure> {
        if let Some(finding) = &self.member_set_finding {
            return Err(Failure::Finding(finding.clone()));
        }
        let causes = Vec::from_iter(self.unchecked_regions.values().map(String::as_str));
        match causes.is_empty() {
            true => Ok(()),
            false => Err(anyhow!("some receipts were not checked: {}", causes.join("; ")).into()),
        }
    }

    /// Iterates over the names of the regions whose receipts are not checked.
    pub fn list_unchecked(&self) -> impl Iterator<Item = &str> {
        self.unchecked_regions.keys().map(|it| self.cluster.genesis.get_region_name(*it))
    }

    /// `result` is that of [`Remote::merge_member_sets`] for `source`.
    fn record_member_sets(&mut self, source: RegionId, result: Result<Option<Finding>, Failure>) {
        let (region, finding) = match result {
            Ok(fork) => {
                self.updated_regions.insert(source);
                let Some(fork) = fork else { return };
                let region =
                    fork.region.as_ref().and_then(|it| self.cluster.genesis.find_region(it));
                (region.unwrap_or(source), Box::new(fork))
            }
            Err(Failure::Finding(finding)) => (source, finding),
            Err(Failure::Incomplete(cause)) => {
                self.unchecked_regions.insert(source, format!("{cause:#}"));
                return;
            }
        };
        self.unchecked_regions.insert(region, finding.to_string());
        self.member_set_finding.get_or_insert(finding);
    }

    fn record_result(
        &mut self,
        region: RegionId,
        result: Result<(), Failure>,
    ) -> Result<(), Failure> {
        let Err(Failure::Incomplete(cause)) = result else { return result };
        self.unchecked_regions.insert(region, format!("{cause:#}"));
        Ok(())
    }
}
