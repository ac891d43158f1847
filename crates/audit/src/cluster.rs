//! The connection to a cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use zledger_client::{Client, ClientConfig};
use zledger_types::{Genesis, Principal, RegionId};

use crate::incident::list_epoch_records;
use crate::readable::get_region_name;
use crate::remote::Remote;
<<<<<<< HEAD
use crate::{Failure, Finding};
||||||| 8c602e51
use crate::{Failure, Finding, SignedCommitment};
=======
use crate::{Failure, Finding, FindingKind, Incident, SignedCommitment};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

<<<<<<< HEAD
/// What the statuses of some replicas report.
#[derive(Default)]
pub(crate) struct Alarms {
    /// The faults, starting with those that have evidence.
    pub findings: Vec<Finding>,
    /// The replicas that answered. Nothing is known about the others.
    pub reporters: BTreeSet<(RegionId, u8)>,
}
||||||| 8c602e51
/// An unreachable region delays the verification of the others' receipts by this long.
const MEMBER_SET_TIMEOUT: Duration = Duration::from_secs(3);
=======
/// An unreachable region delays the verification of the others' receipts by this long.
const OPTIONAL_REGION_TIMEOUT: Duration = Duration::from_secs(3);
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

/// A cluster's replicas, and the trust root against which their replies are verified.
pub struct Cluster {
    pub(crate) genesis: Arc<Genesis>,
    client: Client,
    /// False for a bank's credential. A region's refusal must not decide what is verified.
    pub(crate) can_read_heads: bool,
    /// Each replica, by region and index.
    pub(crate) replicas: Vec<Vec<Remote>>,
}

impl Cluster {
    /// Fails unless `config` has every region of `genesis`. Connections open on demand.
    pub fn new(config: &ClientConfig, genesis: Genesis) -> Result<Self> {
        let (client, genesis) = (Client::new(config)?, Arc::new(genesis));
        let list_replicas = |region| {
            let name = get_region_name(&genesis, region);
            let urls = (config.regions.get(name)).with_context(|| {
                format!("the cluster file lacks region {name} of the trust root")
            })?;
            let pin_replica = |index| {
                let (genesis, client) = (genesis.clone(), client.pin_replica(name, index)?);
                Ok(Remote { genesis, other_keys: None, client, region, replica: Some(index) })
            };
            (0..urls.len()).map(pin_replica).collect::<Result<_>>()
        };
        let replicas = genesis.region_ids().map(list_replicas).collect::<Result<_>>()?;
        let principal = zledger_config::read_client_identity(&config.certificate)?.principal;
        let can_read_heads = !matches!(principal, Principal::Bank(_));
        Ok(Self { genesis, client, can_read_heads, replicas })
    }

    /// The trust root.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

<<<<<<< HEAD
    /// A region that has stopped answering because of an alarm about itself is at fault, and not
    /// merely unavailable.
    pub(crate) async fn explain_failure<T>(
||||||| 8c602e51
    /// Adds the member sets of every region that answers to [`Self::genesis`].
    pub async fn update_member_sets(&self) -> Result<(), Failure> {
        let update_region = async |region| {
            let remote = self.get_region(region);
            let client =
                remote.client.with_timeout(remote.client.get_timeout().min(MEMBER_SET_TIMEOUT));
            Remote { client, ..remote }.update_member_sets().await
        };
        let results = join_all(self.genesis.region_ids().map(update_region)).await;
        results
            .into_iter()
            .find(|result| matches!(result, Err(Failure::Finding(_))))
            .unwrap_or(Ok(()))
    }

    /// Checks that the present chain of each receipt's region contains the receipt's block. The
    /// receipts must be verified. It reads only headers and hashes, so any credential will do.
    pub async fn check_receipts(&self, receipts: Vec<Receipt>) -> Result<(), Failure> {
        let mut by_region = vec![Vec::new(); self.replicas.len()];
        for receipt in receipts {
            by_region[receipt.header.region.index()].push(SignedCommitment::Receipt(receipt));
        }
        for (region, commitments) in self.genesis.region_ids().zip(by_region) {
            if !commitments.is_empty() {
                self.attest_region(region, &commitments).await?;
            }
        }
        Ok(())
    }

    /// See [`Remote::attest`]. A region that has stopped answering because of an alarm about itself
    /// is at fault, and not merely unavailable.
    pub(crate) async fn attest_region(
=======
    /// Adds the member sets of every region that answers to [`Self::genesis`].
    pub async fn update_member_sets(&self) -> Result<(), Failure> {
        let update_region =
            async |region| self.get_optional_region(region).update_member_sets().await;
        let results = join_all(self.genesis.region_ids().map(update_region)).await;
        results
            .into_iter()
            .find(|result| matches!(result, Err(Failure::Finding(_))))
            .unwrap_or(Ok(()))
    }

    /// Checks that the present chain of each receipt's region contains the receipt's block. The
    /// receipts must be verified. It reads only headers and hashes, so any credential will do.
    pub async fn check_receipts(&self, receipts: Vec<Receipt>) -> Result<(), Failure> {
        let mut by_region = vec![Vec::new(); self.replicas.len()];
        for receipt in receipts {
            by_region[receipt.header.region.index()].push(SignedCommitment::Receipt(receipt));
        }
        for (region, commitments) in self.genesis.region_ids().zip(by_region) {
            if !commitments.is_empty() {
                self.attest_region(region, &commitments).await?;
            }
        }
        Ok(())
    }

    /// See [`Remote::attest`]. A region that has stopped answering because of an alarm about itself
    /// is at fault, and not merely unavailable.
    pub(crate) async fn attest_region(
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        &self,
        region: RegionId,
<<<<<<< HEAD
        result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.explain_by_alarms(region, &self.replicas[region.index()], result).await
||||||| 8c602e51
        commitments: &[SignedCommitment],
    ) -> Result<SignedTreeHead, Failure> {
        let remote = self.get_region(region);
        match remote.attest(commitments).await {
            Err(failure @ Failure::Incomplete(_)) => {
                let alarms = Self::read_alarms(&self.replicas[region.index()]).await;
                let alarm = alarms
                    .into_iter()
                    .find(|it| it.region.as_deref() == Some(remote.get_region_name()));
                Err(alarm.map_or(failure, Failure::from))
            }
            result => result,
        }
=======
        commitments: &[SignedCommitment],
    ) -> Result<SignedTreeHead, Failure> {
        let remote = self.get_region(region);
        match remote.attest(commitments).await {
            Err(failure @ Failure::Incomplete(_)) => {
                let alarms = Self::read_alarms(&self.replicas[region.index()]).await;
                let alarm = alarms
                    .into_iter()
                    .find(|alarm| alarm.region.as_deref() == Some(remote.get_region_name()));
                Err(alarm.map_or(failure, Failure::from))
            }
            Err(Failure::Finding(mut finding))
                if matches!(finding.kind, FindingKind::Fork | FindingKind::Rollback) =>
            {
                for incident in self.read_incidents().await {
                    if commitments
                        .iter()
                        .any(|commitment| incident.may_have_lost(&self.genesis, commitment))
                    {
                        finding.detail +=
                            &format!(". A recorded incident may explain it: {incident}");
                    }
                }
                Err(Failure::Finding(finding))
            }
            result => result,
        }
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }

<<<<<<< HEAD
    /// Replaces an incomplete `result` by an alarm of `reporters` about `region`, if there is one.
    pub(crate) async fn explain_by_alarms<T>(
        &self,
        region: RegionId,
        reporters: impl IntoIterator<Item = &Remote>,
        result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        let Err(failure @ Failure::Incomplete(_)) = result else { return result };
        let alarms = Self::read_alarms(reporters).await.findings;
        let name = get_region_name(&self.genesis, region);
        let alarm = alarms.into_iter().find(|it| it.region.as_deref() == Some(name));
        Err(alarm.map_or(failure, Failure::from))
    }

    pub(crate) async fn read_alarms(replicas: impl IntoIterator<Item = &Remote>) -> Alarms {
        let read_replica = async |it: &Remote| Some((it.region, it.read_alarms().await.ok()?));
        let responses = join_all(replicas.into_iter().map(read_replica)).await;
        let mut alarms = Alarms::default();
        for (region, (replica, findings)) in responses.into_iter().flatten() {
            alarms.reporters.insert((region, replica));
            alarms.findings.extend(findings);
        }
        alarms.findings.sort_by_key(|alarm| alarm.evidence.is_none());
||||||| 8c602e51
    /// Returns the faults that `replicas` report, starting with those that have evidence.
    pub(crate) async fn read_alarms(replicas: impl IntoIterator<Item = &Remote>) -> Vec<Finding> {
        let mut alarms = join_all(replicas.into_iter().map(Remote::read_alarms)).await.concat();
        alarms.sort_by_key(|alarm| alarm.evidence.is_none());
=======
    /// Returns the incidents that the certified heads of the regions that answer establish.
    pub(crate) async fn read_incidents(&self) -> Vec<Incident> {
        let read_head =
            async |region| self.get_optional_region(region).read_certified_head().await.ok();
        let heads = join_all(self.genesis.region_ids().map(read_head)).await;
        let records = heads.iter().flatten().flat_map(|head| list_epoch_records(&head.head));
        Incident::list_approved(&self.genesis, records)
    }

    fn get_optional_region(&self, region: RegionId) -> Remote {
        let timeout = self.client.get_timeout().min(OPTIONAL_REGION_TIMEOUT);
        Remote { client: self.client.with_timeout(timeout), ..self.get_region(region) }
    }

    /// Returns the faults that `replicas` report, starting with those that have evidence.
    pub(crate) async fn read_alarms(replicas: impl IntoIterator<Item = &Remote>) -> Vec<Finding> {
        let mut alarms = join_all(replicas.into_iter().map(Remote::read_alarms)).await.concat();
        alarms.sort_by_key(|alarm| alarm.evidence.is_none());
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        alarms
    }

    /// Returns a remote that fails over between the replicas of `region`.
    pub(crate) fn get_region(&self, region: RegionId) -> Remote {
        let (genesis, client) = (self.genesis.clone(), self.client.clone());
        Remote { genesis, other_keys: None, client, region, replica: None }
    }
}
