//! What all parts of a run share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_client::{Client, ClientConfig, api};
use zledger_config::ClusterFile;

use crate::accounts::AccountLayout;
use crate::history::Clock;
use crate::history_requests::HistorySample;
use crate::parallel::count_cores;
use crate::saved_receipts::SavedReceipts;
use crate::scenario::{Load, Scenario};
use crate::workload::Workload;

/// How long a request of the load may take, retries included.
pub const LIVE_TIMEOUT: Duration = Duration::from_secs(10);
const BULK_TIMEOUT: Duration = Duration::from_secs(120);
/// Replaces the client's default where a healthy replica may wait that long for a core.
const RELAXED_LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The kind of traffic that a client carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    /// The measured load.
    Live,
    /// Set-up, backlog and final lookups, which saturate the cluster on purpose.
    Bulk,
}

pub struct Context {
    pub scenario: Scenario,
    pub layout: Arc<AccountLayout>,
    pub clock: Clock,
    pub cluster_file: ClusterFile,
    /// The highest checkpoint that a remote read has returned, in any region.
    pub highest_checkpoint: AtomicU64,
    /// By region.
    pub saved_receipts: Vec<SavedReceipts>,
    /// By region. Empty unless the scenario has history requests.
    pub history_samples: Vec<HistorySample>,
    id_seed: u64,
    stream_count: AtomicU64,
}

impl Context {
    /// Unless the ledger `is_new`, account numbers and ids are random, to miss its earlier ones.
    pub fn new(scenario: Scenario, cluster_file: ClusterFile, is_new: bool) -> Result<Self> {
        let nonce = if is_new { 0 } else { rand::random_range(1..100_000) };
        let list_banks =
            |name| cluster_file.regions[name].banks[..scenario.bank_count.into()].to_vec();
        let banks = scenario.regions.iter().map(list_banks).collect();
        let has_history_requests =
            scenario.list_loads()?.iter().any(|load| load.get_history_request_rate() > 0.0);
        let sampled_regions = scenario.regions.iter().filter(|_| has_history_requests);
        Ok(Self {
            layout: Arc::new(AccountLayout::new(&scenario, banks, nonce * 1_000_000_000 + 1)?),
            clock: Clock::start(),
            cluster_file,
            highest_checkpoint: AtomicU64::new(0),
            saved_receipts: scenario.regions.iter().map(|_| SavedReceipts::default()).collect(),
            history_samples: sampled_regions.map(|_| HistorySample::default()).collect(),
            id_seed: SmallRng::seed_from_u64(scenario.seed ^ nonce << 32).random(),
            stream_count: AtomicU64::new(0),
            scenario,
        })
    }

    pub fn get_region_name(&self, region: usize) -> &str {
        &self.scenario.regions[region]
    }

    /// Returns a stream whose ids differ from those of every other stream of the run.
    pub fn create_workload(&self, load: &Load, region: usize) -> Workload {
        let stream_seed = self.id_seed.wrapping_add(self.stream_count.fetch_add(1, Relaxed));
        Workload::new(self.layout.clone(), load, region, self.scenario.seed, stream_seed)
    }

    /// Returns a client, with connections of its own, for `credential` of `cluster.json`.
    pub fn create_client(&self, credential: &str, traffic: Traffic) -> Result<Client> {
        let client = Client::new(&self.create_client_config(credential, traffic)?)?;
        // Only a scenario's `batch_size` decides how many transfers a request has.
        Ok(client.with_coalescing(false).with_spreading(!self.scenario.reads_from_leader))
    }

    /// Records `action` in `region` as the operator, and fails unless it takes effect.
    pub async fn apply_admin_action(&self, region: &str, action: api::AdminAction) -> Result<()> {
        let request = api::AdminRequest { id: api::Uuid::new_v4(), action };
        let operator = self.create_client("operator", Traffic::Live)?;
        let outcome = operator.send_admin_command(region, &request).await?;
        ensure!(outcome.status == api::OutcomeStatus::Settled, "{:?}", outcome.reason);
        Ok(())
    }

    pub fn create_client_config(&self, credential: &str, traffic: Traffic) -> Result<ClientConfig> {
        let file = &self.cluster_file;
        let files = file.credentials.get(credential);
        let files =
            files.with_context(|| format!("cluster.json has no credential {credential:?}"))?;
        let regions = file.regions.iter().map(|(name, region)| {
            (name.clone(), region.replicas.iter().map(|replica| replica.url.clone()).collect())
        });
        let mut config = ClientConfig::new(
            &file.ca_certificate,
            &files.certificate,
            &files.key,
            regions.collect(),
        );
        // The checker verifies receipts and checkpoint numbers itself, off the measured path.
        (config.verifies_receipts, config.state_directory) = (false, None);
        config.timeout = if traffic == Traffic::Live { LIVE_TIMEOUT } else { BULK_TIMEOUT };
        let process_count = self.scenario.regions.len() * usize::from(self.scenario.replica_count);
        if traffic == Traffic::Bulk || 2 * count_cores() < process_count {
            config.liveness_timeout = RELAXED_LIVENESS_TIMEOUT;
        }
        Ok(config)
    }

    /// Returns an auditor's client for each replica of `region`; none fails over or retries.
    pub fn create_replica_clients(&self, region: usize) -> Result<Vec<Client>> {
        let auditor = self.create_client("auditor", Traffic::Live)?;
        let pin_replica = |index| Ok(auditor.pin_replica(self.get_region_name(region), index)?);
        (0..self.scenario.replica_count.into()).map(pin_replica).collect()
    }
}
