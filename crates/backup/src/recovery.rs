//! Runs a [recovery](zledger_replica::epoch) through the API of a region and of the other regions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use http::Method;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use zledger_client::api::ProblemCode;
use zledger_client::{Client, Error};
use zledger_config::write_json;
use zledger_replica::epoch::{
    CredentialState, EpochRecord, PeerEvidence, RecoveryOptions, RecoveryOutcome, RecoveryStep,
    RecoveryTransport, ReplicaReport, UnsentHoldPage, UnsentHoldQuery, recover_region,
};
use zledger_replica::log_proof::EpochEvidence;
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Genesis, MemberSet, ReadmissionRequest, Reason, RegionId, Request,
};

use crate::check::PeerRecords;
use crate::hold_lists::ListedRefund;
use crate::readmission::parse_request;
use crate::{CredentialChanges, Progress};

const RECOVERY_PATH: &str = "/v1/admin/recovery";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The wait for a replica that the operator has named as stopped.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The command fails once the started replicas have executed no block of the base for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// The result of [`run_recovery`].
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The number of the new epoch.
    pub epoch: u64,
    /// The height of the last block that it has kept.
    pub base_height: u64,
    /// The replica that had that block.
    pub source_replica: u8,
    /// The replicas that have started the epoch.
    pub replicas: Vec<u8>,
    /// Whether the region may have acknowledged blocks above `base_height`.
    pub may_have_lost_blocks: bool,
    /// The evidence of such blocks.
    pub losses: Vec<String>,
    /// The height that each other region has seen, unless it was skipped.
    pub seen_heights: BTreeMap<String, u64>,
    /// The commands of the epoch's first block.
    pub commands: Vec<String>,
    /// The number of outgoing holds that are refunded although no known request cancelled them, or
    /// `None` if they could not be listed.
    pub refunded_count: Option<usize>,
    /// The file that lists them, if there are any.
    pub refunded_file: Option<PathBuf>,
    /// The cause for which they could not be listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund_listing_error: Option<String>,
}

/// [`RecoveryReport::refunded_count`] and [`RecoveryReport::refunded_file`].
type RefundList = (usize, Option<PathBuf>);

struct ApiTransport<'a> {
    genesis: &'a Genesis,
    region: &'a str,
    region_id: RegionId,
    clients: BTreeMap<u8, Client>,
    /// The replicas that are not asked again, with the cause.
    errors: BTreeMap<u8, String>,
    peers: Vec<PeerRecords>,
    options: &'a RecoveryOptions,
    /// Empty unless the epoch starts with a possible loss.
    refunds: OnceLock<Result<RefundList>>,
}

impl RecoveryTransport for ApiTransport<'_> {
    async fn run_step(&self, replica: u8, step: RecoveryStep) -> Result<ReplicaReport, String> {
        match self.errors.get(&replica) {
            Some(cause) => Err(cause.clone()),
            None => self.send_step(replica, &step).await.map_err(|error| error.to_string()),
        }
    }

    fn list_lost_commands(&self, state: &CredentialState) -> Result<Vec<AdminAction>, String> {
        let lists = Vec::from_iter(self.peers.iter().map(|peer| &peer.credentials));
        let changes = CredentialChanges::find_missing(self.options.operator, state, &lists);
        Ok(changes.map_err(|error| format!("{error:#}"))?.list_actions())
    }

    /// A failure does not stop the recovery, because the region is unavailable until that ends.
    async fn record_refunds(&self, record: &EpochRecord, source: (u8, &ReplicaReport)) {
        _ = self.refunds.set(self.store_refunds(record, source).await);
    }
}

impl ApiTransport<'_> {
    async fn send_request(
        &self,
        replica: u8,
        body: Vec<u8>,
    ) -> Result<impl Deref<Target = [u8]>, Error> {
        self.clients[&replica]
            .send_raw_request(self.region, Method::POST, RECOVERY_PATH, body)
            .await
    }

    /// Returns the number of holds that the epoch of `record` refunds, and the file that it has
    /// written if there are any.
    async fn store_refunds(
        &self,
        record: &EpochRecord,
        (source, _): (u8, &ReplicaReport),
    ) -> Result<RefundList> {
        let (height, mut refunds) = (record.start.base.index, Vec::new());
        for peer in self.genesis.region_ids().filter(|&peer| peer != self.region_id) {
            let mut next_index = Some(0);
            while let Some(first_index) = next_index {
                let query = UnsentHoldQuery { height, peer, first_index };
                let page =
                    UnsentHoldPage::decode(&self.send_request(source, query.encode()).await?)?;
                refunds.extend(
                    page.holds
                        .iter()
                        .map(|hold| ListedRefund::new(self.genesis, hold, Reason::Cancelled)),
                );
                next_index = page.next_index;
            }
        }
        if refunds.is_empty() {
            return Ok((0, None));
        }
        let name = format!("refunded-holds-{}-{}.json", self.region, record.get_number());
        let write_list = |directory: &Path| {
            let path = std::path::absolute(directory.join(&name))?;
            write_json(&path, &refunds)?;
            anyhow::Ok(path)
        };
        let path = write_list(Path::new(".")).or_else(|_| write_list(&std::env::temp_dir()))?;
        Ok((refunds.len(), Some(path)))
    }

    async fn send_step(&self, replica: u8, step: &RecoveryStep) -> Result<ReplicaReport, Error> {
        let reply = self.send_request(replica, step.encode()).await?;
        match ReplicaReport::decode(&reply) {
            Ok(report) if report.address == (self.region_id, replica) => Ok(report),
            Ok(_) => Err(Error::InvalidReply("its URL leads to another replica".to_owned())),
            Err(error) => Err(Error::InvalidReply(error.to_string())),
        }
    }

    /// Waits for a replica that is starting, and then until it has executed its committed blocks.
    async fn wait_for_report(
        &self,
        replica: u8,
        report_progress: Progress<'_>,
    ) -> Result<ReplicaReport, String> {
        let step = RecoveryStep::REPORT;
        let read_report = || self.send_step(replica, &step);
        if self.options.absent_replicas.contains(&replica) {
            let result = timeout(ABSENCE_TIMEOUT, read_report()).await;
            return result.map_err(|it| it.to_string())?.map_err(|it| it.to_string());
        }
        let request_timeout = self.clients[&replica].get_timeout();
        let (mut deadline, mut heights) = (Instant::now() + request_timeout, None);
        loop {
            match read_report().await {
                Ok(report) => {
                    let (executed, committed) =
                        heights.get_or_insert((0, report.log.committed.index));
                    if report.executed_height >= *committed {
                        return Ok(report);
                    }
                    if std::mem::replace(executed, report.executed_height) < *executed {
                        deadline = Instant::now() + PROGRESS_TIMEOUT;
                    }
                    report_progress(*executed, *committed);
                    if Instant::now() >= deadline {
                        return Err(format!("it executes no block above height {executed}"));
                    }
                }
                Err(error)
                    if Instant::now() >= deadline
                        || error.get_problem().is_some_and(|it| it.status < 500) =>
                {
                    return Err(describe_error(&error));
                }
                Err(_) => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Contacts the replicas at `urls`, and those that any member set adds.
    async fn find_replicas(
        &mut self,
        client: &Client,
        mut urls: BTreeMap<u8, String>,
        report_progress: Progress<'_>,
    ) -> Result<()> {
        let mut sets = Vec::from_iter(self.peers.iter().flat_map(|it| &it.member_sets).cloned());
        loop {
            for (index, url) in list_added_urls(&sets) {
                urls.entry(index).or_insert(url);
            }
            urls.retain(|index, _| !self.clients.contains_key(index));
            if urls.is_empty() {
                return Ok(());
            }
            for (&index, url) in &urls {
                self.clients.insert(index, client.pin_url(url)?);
            }
            let reports = urls.keys().map(|&index| self.wait_for_report(index, report_progress));
            for (&index, result) in urls.keys().zip(join_all(reports).await) {
                match result {
                    Ok(report) => sets.extend([report.member_sets, report.recorded_sets].concat()),
                    Err(cause) => _ = self.errors.insert(index, cause),
                }
            }
        }
    }

    /// Returns the median of the running replicas' clocks, or 0. The time orders two recoveries that
    /// know nothing of each other, so it must not be that of the operator's machine.
    async fn read_median_time_ms(&self) -> u64 {
        let clients = self.clients.iter().filter(|(index, _)| !self.errors.contains_key(index));
        let statuses = join_all(clients.map(|(_, client)| client.get_status(self.region))).await;
        let times = statuses.into_iter().filter_map(|status| Some(status.ok()?.clock?.time));
        let mut times_ms =
            Vec::from_iter(times.filter_map(|it| it.as_millisecond().try_into().ok()));
        times_ms.sort_unstable();
        times_ms.get(times_ms.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }

    /// Returns a client of a replica that is ready in the epoch, and the number of its alarms about
    /// its own region.
    async fn wait_until_ready(&self, outcome: &RecoveryOutcome) -> Result<(&Client, usize)> {
        let (mut deadline, mut total_height) = (Instant::now() + PROGRESS_TIMEOUT, 0);
        let number = outcome.record.get_number();
        loop {
            let clients = outcome.replicas.iter().map(|replica| &self.clients[replica]);
            let statuses = join_all(clients.clone().map(|it| it.get_status(self.region))).await;
            let statuses =
                clients.zip(statuses).filter_map(|(it, status)| Some((it, status.ok()?)));
            let statuses = Vec::from_iter(statuses);
            for (client, status) in &statuses {
                ensure!(
                    status.epoch <= number,
                    "a concurrent recovery has replaced epoch {number} with epoch {}",
                    status.epoch
                );
                if status.epoch == number && status.waiting_for.is_none() {
                    let alarms = status.alarms.iter().filter(|it| it.region == status.region);
                    return Ok((client, alarms.count()));
                }
            }
            let base_height = outcome.record.start.base.index;
            let height = statuses.iter().map(|(_, it)| it.height.min(base_height)).sum();
            if std::mem::replace(&mut total_height, height) < height {
                deadline = Instant::now() + PROGRESS_TIMEOUT;
            }
            let reasons = statuses.iter().map(|(_, it)| (it.replica, it.waiting_for.as_deref()));
            ensure!(
                Instant::now() < deadline,
                "epoch {number} has started, but no replica is ready. They wait for {:#?}",
                BTreeMap::from_iter(reasons)
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// A replica checks a credential that it has no record of with a leader, and so times out.
fn describe_error(error: &Error) -> String {
    let may_lack_record = error.to_string().contains("timed out waiting for");
    let remedy = ". If its log lacks the record of this credential, install the certificate as \
                  recovery-operator.pem beside its signing key";
    format!("{error}{}", if may_lack_record { remedy } else { "" })
}

fn list_added_urls(sets: &[MemberSet]) -> BTreeMap<u8, String> {
    let members = sets.iter().flat_map(|set| &set.members);
    members.filter_map(|(&index, it)| Some((index, it.endpoints.clone()?.api_url))).collect()
}

/// Recovers `region`, and waits until it serves. It fills in `options.replicas` from
/// `replica_urls`, `options.time_ms` from their clocks, and `options.peers` from the regions other than `skipped_regions`.
pub async fn run_recovery(
    genesis: &Genesis,
    client: &Client,
    (region, replica_urls): (&str, BTreeMap<u8, String>),
    skipped_regions: &[String],
    options: RecoveryOptions,
    report_progress: Progress<'_>,
) -> Result<RecoveryReport> {
    let region_id =
        genesis.find_region(region).with_context(|| format!("unknown region {region:?}"))?;
    let names = genesis.regions().iter().map(|it| &it.name).filter(|name| *name != region);
    let mut names = Vec::from_iter(names);
    if let Some(name) = skipped_regions.iter().find(|name| !names.contains(name)) {
        bail!("cannot skip {name:?}; expected one of {names:?}");
    }
    names.retain(|name| !skipped_regions.contains(name));
    let read_peer = async |name: &String| {
        let records = PeerRecords::read(client, name, (region_id, region)).await;
        records.with_context(|| {
            format!("{name} was not checked. To go on without it, pass --skip-region {name}")
        })
    };
    let peers = join_all(names.iter().map(|name| read_peer(name))).await;
    let peers = peers.into_iter().collect::<Result<Vec<_>>>()?;
    let mut evidence = Vec::new();
    for (name, records) in names.iter().zip(&peers) {
        let request = read_approved_request(client, name, (region_id, region)).await?;
        evidence.push(PeerEvidence {
            region: name.to_string(),
            block_tree: records.head.as_ref().map(|head| head.blocks).unwrap_or_default(),
            epochs: EpochEvidence::from_head(region_id, records.head.as_ref())
                .require_rebuild(request.as_ref()),
            member_sets: records.member_sets.clone(),
        });
    }
    let seen_heights = evidence.iter().map(|it| (it.region.clone(), it.block_tree.size)).collect();

    let (clients, errors, refunds) = Default::default();
    let mut transport = ApiTransport {
        genesis,
        region,
        region_id,
        clients,
        errors,
        peers,
        options: &options,
        refunds,
    };
    transport.find_replicas(client, replica_urls, report_progress).await?;
    let replicas = BTreeSet::from_iter(transport.clients.keys().copied());
    let time_ms = transport.read_median_time_ms().await;
    let complete_options =
        RecoveryOptions { replicas, peers: evidence, time_ms, ..options.clone() };
    let outcome = recover_region(&transport, &complete_options).await.map_err(|it| anyhow!(it))?;

    let (replica, alarm_count) = transport.wait_until_ready(&outcome).await?;
    let RecoveryOutcome { record, source, replicas, losses } = outcome;
    let epoch = record.get_number();
    ensure!(
        alarm_count == 0 || options.accepts_alarm || options.resumes_local_writes,
        "epoch {epoch} has started, but the region has an alarm about its own history \
         (docs/operators/alarms.md)"
    );
    let actions =
        record.requests.iter().filter_map(|it| Request::find_sole_action(std::slice::from_ref(it)));
    let actions = Vec::from_iter(actions);
    require_revocations(&replica.with_retries(true), region, &actions).await?;
    let (refunded_count, refunded_file, refund_listing_error) = match transport.refunds.get() {
        None => (Some(0), None, None),
        Some(Ok((count, path))) => (Some(*count), path.clone(), None),
        Some(Err(error)) => (None, None, Some(format!("{error:#}"))),
    };
    Ok(RecoveryReport {
        refunded_count,
        refunded_file,
        refund_listing_error,
        epoch,
        base_height: record.start.base.index,
        source_replica: source,
        replicas,
        may_have_lost_blocks: record.start.may_lack_commits,
        losses,
        seen_heights,
        commands: actions.into_iter().map(describe_action).collect(),
    })
}

/// Returns the last readmission of `region` that `peer` has approved or adopted.
async fn read_approved_request(
    client: &Client,
    peer: &str,
    (region, name): (RegionId, &str),
) -> Result<Option<ReadmissionRequest>> {
    let records = match client.get_readmissions(peer).await {
        // A release without that route cannot record a readmission.
        Err(error) if error.has_code(ProblemCode::NotFound) => Vec::new(),
        reply => reply.with_context(|| format!("cannot read the readmissions of {peer}"))?.records,
    };
    let request = records.into_iter().map(|record| record.request).rfind(|it| it.region == name);
    request.map(|request| parse_request(region, request)).transpose()
}

/// The ledger's rules can reject a command of the first block, as any other.
async fn require_revocations(
    client: &Client,
    region: &str,
    actions: &[&AdminAction],
) -> Result<()> {
    let revoked = actions.iter().filter_map(|action| match action {
        AdminAction::RevokeCredential(id) => Some(id.to_string()),
        _ => None,
    });
    let mut missing = BTreeSet::from_iter(revoked);
    if !missing.is_empty() {
        let credentials = client.list_credentials(region).await?;
        let revoked = credentials.iter().filter(|it| it.revoked_height.is_some());
        revoked.for_each(|credential| _ = missing.remove(credential.id.as_str()));
    }
    ensure!(
        missing.is_empty(),
        "the region runs, but could not revoke the credentials {missing:?}"
    );
    Ok(())
}

fn describe_action(action: &AdminAction) -> String {
    match action {
        AdminAction::RevokeCredential(id) => format!("revokes credential {id}"),
        AdminAction::IssueCredential { credential, .. } => {
            format!("records credential {credential}")
        }
        action => format!("runs {}", action.get_name()),
    }
}
