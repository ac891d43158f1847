//! The connection to a cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use zledger_client::api::{ProblemCode, ReadmissionRecord};
use zledger_client::{Client, ClientConfig};
use zledger_types::{Genesis, Principal, RegionId};

use crate::incident::{ApprovedIncidents, lacks_distinct_approvers, list_epoch_records};
use crate::readable::get_region_name;
use crate::remote::Remote;
use crate::{Failure, Finding, FindingKind, Incident, SignedCommitment};

/// An unreachable region delays the search for incidents by this long.
const OPTIONAL_REGION_TIMEOUT: Duration = Duration::from_secs(3);

/// What the statuses of some replicas report.
#[derive(Default)]
pub(crate) struct Alarms {
    /// The faults, starting with those that have evidence.
    pub findings: Vec<Finding>,
    /// The replicas that answered. Nothing is known about the others.
    pub reporters: BTreeSet<(RegionId, u8)>,
}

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
        let can_read_heads = !matches!(principal.get_read_scope(), Principal::Bank(_));
        Ok(Self { genesis, client, can_read_heads, replicas })
    }

    /// The trust root.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// A region that has stopped answering because of an alarm about itself is at fault, and not
    /// merely unavailable.
    pub(crate) async fn explain_failure<T>(
        &self,
        region: RegionId,
        result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.explain_by_alarms(region, &self.replicas[region.index()], result).await
    }

    /// Names each incident that may have lost one of `commitments` in a fork or rollback of `result`.
    pub(crate) async fn explain_by_incidents<T>(
        &self,
        commitments: &[SignedCommitment],
        mut result: Result<T, Failure>,
    ) -> Result<T, Failure> {
        if let Err(Failure::Finding(finding)) = &mut result
            && matches!(finding.kind, FindingKind::Fork | FindingKind::Rollback)
        {
            for incident in self.read_incidents().await.incidents {
                if commitments.iter().any(|it| incident.may_have_lost(&self.genesis, it)) {
                    finding.detail += &format!(". A recorded incident may explain it: {incident}");
                }
            }
        }
        result
    }

    /// Returns the incidents that the certified heads of the regions that answer establish.
    pub(crate) async fn read_incidents(&self) -> ApprovedIncidents {
        let read_head = async |region| {
            self.get_optional_region(region).read_permitted_head(self.can_read_heads).await.ok()
        };
        let heads = join_all(self.genesis.region_ids().map(read_head)).await;
        let records = heads.iter().flatten().flat_map(|head| list_epoch_records(&head.head));
        let mut incidents = Incident::list_approved(&self.genesis, records);
        if !incidents.is_empty() && self.genesis.regions().len() > 2 {
            let reads =
                heads.iter().flatten().map(|it| self.read_readmission_records(it.head.region));
            let Some(records) = Option::<Vec<_>>::from_iter(join_all(reads).await) else {
                return ApprovedIncidents::default();
            };
            incidents.retain(|incident| {
                let approvals = records.iter().flatten().filter(|record| {
                    let request = &record.request;
                    (request.region.as_str(), request.epoch) == (&incident.region, incident.epoch)
                        && record.operator.is_some()
                        && record.start_height.is_none()
                });
                let approvals =
                    approvals.map(|it| it.operator.as_ref().filter(|_| it.is_exclusive));
                !lacks_distinct_approvers(&self.genesis, &Vec::from_iter(approvals))
            });
        }
        ApprovedIncidents { incidents, heads: heads.into_iter().flatten().collect() }
    }

    /// A head does not name the credentials of its approvals. Returns no record if this credential
    /// may not read them, and `None` if the region does not answer.
    async fn read_readmission_records(&self, region: RegionId) -> Option<Vec<ReadmissionRecord>> {
        match self.client.get_readmissions(get_region_name(&self.genesis, region)).await {
            Err(error) if error.has_code(ProblemCode::Forbidden) => Some(Vec::new()),
            result => result.ok().map(|it| it.records),
        }
    }

    fn get_optional_region(&self, region: RegionId) -> Remote {
        let timeout = self.client.get_timeout().min(OPTIONAL_REGION_TIMEOUT);
        Remote { client: self.client.with_timeout(timeout), ..self.get_region(region) }
    }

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
        let reads = replicas.into_iter().map(async |it| Some((it, it.read_alarms().await.ok()?)));
        // An alarm can need a member set that its region has lost, and that only another one serves.
        let responses = join_all(reads).await;
        let mut alarms = Alarms::default();
        for (remote, unverified) in responses.into_iter().flatten() {
            alarms.reporters.insert((remote.region, unverified.replica));
            alarms.findings.extend(remote.verify_alarms(unverified));
        }
        alarms.findings.sort_by_key(|alarm| alarm.evidence.is_none());
        alarms
    }

    /// Returns a remote that fails over between the replicas of `region`.
    pub(crate) fn get_region(&self, region: RegionId) -> Remote {
        let (genesis, client) = (self.genesis.clone(), self.client.clone());
        Remote { genesis, other_keys: None, client, region, replica: None }
    }
}
