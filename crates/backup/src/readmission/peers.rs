//! Reads what the other regions have recorded about a readmission.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use zledger_client::{Client, api};
use zledger_replica::readmission::{EvidenceCollector, require_confirmed_time};
use zledger_state::Ledger;
use zledger_types::service::EvidenceQuery;
use zledger_types::{
    BankId, Genesis, LostWrite, ReadmissionRequest, RegionId, is_approval_majority,
};

use super::parse_request;
use crate::Archive;

/// A region adopts a request within about two seconds of a majority's approval.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The regions whose evidence the readmission from `archive` reads.
pub(super) struct Peers<'a> {
    pub archive: &'a Archive,
    pub genesis: &'a Genesis,
    pub client: &'a Client,
    pub regions: Vec<RegionId>,
    pub skipped_names: Vec<String>,
}

impl<'a> Peers<'a> {
    pub fn new(
        archive: &'a Archive,
        genesis: &'a Genesis,
        client: &'a Client,
        skipped_names: &[String],
    ) -> Result<Self> {
        let mut regions = Vec::from_iter(genesis.region_ids().filter(|&it| it != archive.region));
        for name in skipped_names {
            let region = genesis.find_region(name).filter(|&region| region != archive.region);
            let region =
                region.with_context(|| format!("cannot skip {name:?}: it is no other region"))?;
            regions.retain(|&other| other != region);
        }
        ensure!(!regions.is_empty(), "a readmission needs a region that is not skipped");
        Ok(Self { archive, genesis, client, regions, skipped_names: skipped_names.to_vec() })
    }

    pub fn list_names(&self) -> impl Iterator<Item = &'a str> {
        self.regions.iter().map(|&region| self.genesis.get_region_name(region))
    }

    /// Returns each peer's name, and all requests that it has recorded.
    async fn read_requests(&self) -> Result<Vec<(&'a str, Vec<api::ReadmissionRequest>)>> {
        let read_peer = async |name: &'a str| {
            let reply = self.client.get_readmissions(name).await.with_context(|| {
                format!(
                    "region {name} must answer, because only it knows what it has credited; if it \
                     is lost too, pass --skip-region {name}"
                )
            })?;
            Ok((name, reply.records.into_iter().map(|record| record.request).collect()))
        };
        try_join_all(self.list_names().map(read_peer)).await
    }

    /// Returns each peer's name, and the latest request of the backup's region that it has recorded.
    pub async fn read_latest_requests(
        &self,
    ) -> Result<Vec<(&'a str, Option<api::ReadmissionRequest>)>> {
        let region = self.archive.manifest.region.as_str();
        let peers = self.read_requests().await?.into_iter();
        Ok(peers
            .map(|(name, all)| (name, all.into_iter().rfind(|it| it.region == region)))
            .collect())
    }

    /// Returns the requests that `backup` lacks: those that have readmitted a peer, and those of a
    /// skipped region that an operator has approved.
    pub async fn list_missed_requests(&self, backup: &Ledger) -> Result<Vec<ReadmissionRequest>> {
        let mut missed = BTreeMap::new();
        for (name, requests) in self.read_requests().await? {
            for request in requests {
                let is_relevant = request.region == name
                    || !request.attestation.is_empty()
                        && self.skipped_names.iter().any(|it| request.region == it.as_str());
                let region = self.genesis.find_region(&request.region);
                let region = region.context("a request names no region")?;
                let known_epoch = backup.administration().readmissions.get_epoch(region);
                if is_relevant && request.epoch > known_epoch {
                    missed.insert((region, request.epoch), parse_request(region, request)?);
                }
            }
        }
        Ok(missed.into_values().collect())
    }

    /// Waits until every peer has recorded `request`. Fails if too few have for the rest to adopt it.
    pub async fn wait_until_recorded(&self, request: &api::ReadmissionRequest) -> Result<()> {
        let deadline = Instant::now() + ADOPTION_TIMEOUT;
        loop {
            let (mut recorded, mut missing) = (Vec::new(), Vec::new());
            for (name, latest) in self.read_latest_requests().await? {
                let Some(latest) = latest.filter(|latest| latest.epoch >= request.epoch) else {
                    missing.push(name);
                    continue;
                };
                ensure!(
                    (latest.epoch, latest.base_height, &latest.base_root)
                        == (request.epoch, request.base_height, &request.base_root),
                    "{name} has recorded another request, for epoch {} after height {}; run \
                     `zledger backup request-readmission` again",
                    latest.epoch,
                    latest.base_height
                );
                recorded.push(name);
            }
            if missing.is_empty() {
                return Ok(());
            }
            ensure!(
                is_approval_majority(recorded.len(), self.genesis.regions().len()),
                "a majority of the other regions must approve the request; {recorded:?} have, and \
                 {missing:?} have not"
            );
            ensure!(
                Instant::now() < deadline,
                "{missing:?} have not adopted the approval of {recorded:?} within \
                 {ADOPTION_TIMEOUT:?}; repair their links, or approve the request there too"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the height of the highest head of the backup's region that any peer has.
    pub async fn read_seen_height(&self) -> Result<u64> {
        let heads = try_join_all(self.list_names().map(|it| self.client.list_recorded_heads(it)));
        let heads = heads.await?.into_iter().flatten();
        let own = heads.filter(|head| head.region == self.archive.manifest.region.as_str());
        Ok(own.map(|head| head.blocks.size).max().unwrap_or(0))
    }

    /// Reads all that each peer has consumed beyond `backup`, into a result of `create_collector`.
    pub async fn collect_evidence(
        &self,
        backup: &Ledger,
        create_collector: fn(&Ledger, RegionId) -> EvidenceCollector,
    ) -> Result<Vec<EvidenceCollector>> {
        let read_peer = async |&peer: &RegionId| {
            let (mut collector, name) =
                (create_collector(backup, peer), self.genesis.get_region_name(peer));
            while let Some(query) = collector.get_next_query() {
                let region = &self.archive.manifest.region;
                let page = self.client.read_channel_evidence(name, region, query).await;
                collector.add_page(page.map_err(|error| {
                    let is_unsupported = query == EvidenceQuery::Preview
                        && error.get_problem().is_some_and(|problem| problem.status == 400);
                    let remedy = if is_unsupported { "; upgrade its replicas first" } else { "" };
                    anyhow!("cannot read the evidence of {name}: {error}{remedy}")
                })?)?;
            }
            anyhow::Ok(collector)
        };
        let start_ms = read_unix_ms()?;
        let peers = try_join_all(self.regions.iter().map(read_peer)).await?;
        require_confirmed_time(&peers, [start_ms, read_unix_ms()?])?;
        Ok(peers)
    }

    /// Lists the thresholds of peers for which `backup` has a higher one or none.
    pub async fn list_missing_thresholds(&self, backup: &Ledger) -> Result<Vec<LostWrite>> {
        let own = backup.administration().approvals.thresholds.iter();
        let own = own.map(|(&currency, threshold)| (currency, threshold.amount)).collect();
        crate::thresholds::list_missing_thresholds(self.client, self.list_names(), &own).await
    }

    /// Lists the banks that peers have suspended, and `backup` has not.
    pub async fn list_missing_suspensions(&self, backup: &Ledger) -> Result<Vec<LostWrite>> {
        let mut regions_by_bank = BTreeMap::<_, Vec<_>>::new();
        for name in self.list_names() {
            for bank in self.client.get_directory(name).await?.banks {
                if bank.is_suspended
                    && !backup.administration().suspended_banks.contains(&BankId(bank.bank))
                {
                    regions_by_bank.entry(bank.bank).or_default().push(name);
                }
            }
        }
        let writes = regions_by_bank.into_iter().map(|(bank, regions)| LostWrite {
            kind: "suspend_bank".to_owned(),
            detail: format!(
                "bank {bank} is suspended in {}, and not in the backup",
                regions.join(", ")
            ),
        });
        Ok(writes.collect())
    }
}

pub(super) fn read_unix_ms() -> Result<u64> {
    Ok(jiff::Timestamp::now().as_millisecond().try_into()?)
}
