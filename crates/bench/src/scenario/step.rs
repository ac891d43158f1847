//! The `[[step]]` tables.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use tokio::sync::Barrier;
use zledger_testbed::{Alteration, Throttle};

use super::{MAX_SECONDS, Scenario, ensure_range};

/// One action, optionally measured and checked.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Step {
    /// The value of the `action` key.
    pub name: String,
    /// What the step does.
    pub action: Action,
    /// Makes the step a phase of the report. `baseline` is the reference for ratios.
    pub label: Option<String>,
    /// Limits on the step.
    pub expect: StepExpectations,
    /// Replaces the generated description in progress output. It has no key in the file format.
    pub caption: Option<String>,
}

/// What a step does. `scenarios/README.md` describes the keys.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the documented keys of the file format")]
pub enum Action {
    /// Waits while the load runs.
    Run { seconds: f64 },
    /// Waits while the load runs and the caller of [`run_scenario`](crate::run_scenario) acts. The
    /// step waits at this barrier of two when it starts, and again to end. No file can name it.
    #[serde(skip)]
    External(Arc<Barrier>),
    /// Changes `[load]` keys in one region or in all.
    SetLoad {
        region: Option<String>,
        #[serde(skip)]
        changes: toml::Table,
    },
    /// Changes `[[link]]` keys of one link.
    SetLink {
        between: [String; 2],
        #[serde(skip)]
        changes: toml::Table,
    },
    /// Drops all datagrams.
    Cut(LinkSelection),
    /// Stops dropping all datagrams.
    Heal(LinkSelection),
    /// Swings a round trip in the background.
    Oscillate(Oscillation),
    /// Submits cross-region transfers over the cut links as fast as they are accepted, and
    /// cancels a share of them.
    Backlog {
        transfers: u64,
        regions: Option<Vec<String>>,
        cancel_percent: Option<f64>,
        batch_size: Option<u64>,
    },
    /// Waits until buffered transfers are final at their source.
    Drain { until_percent: Option<f64>, between: Option<[String; 2]>, timeout_seconds: Option<f64> },
    /// Sends SIGKILL.
    Kill(ReplicaSelection),
    /// Sends SIGSTOP.
    Pause(ReplicaSelection),
    /// Cuts replicas off from other replicas but not from clients.
    Isolate(ReplicaSelection),
    /// Sets the sync delay and the CPU share of replicas.
    Throttle(ThrottleSelection),
    /// Starts killed replicas.
    Restart(ReplicaSelection),
    /// Sends SIGCONT to paused replicas.
    Resume(ReplicaSelection),
    /// Reconnects isolated replicas.
    Rejoin(ReplicaSelection),
    /// Restarts replicas with empty data directories.
    Wipe(ReplicaSelection),
    /// Rewrites the region's first transfer in the replicas' logs, with valid checksums.
    Tamper(Tamper),
    /// Runs the auditor.
    Audit(AuditSelection),
    /// Copies data directories aside.
    SaveDisk(ReplicaSelection),
    /// Restarts replicas with their saved data directories.
    RestoreDisk(ReplicaSelection),
    /// Flips bits in data directories.
    CorruptDisk(ReplicaSelection),
    /// Waits until replicas are ready.
    WaitUntilReady(ReplicaSelection),
}

/// The links that a `cut` or `heal` applies to.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSelection {
    /// One link; all links if absent.
    pub between: Option<[String; 2]>,
    /// Selects only the direction from the first region to the second.
    #[serde(default)]
    pub one_way: bool,
}

/// A square wave on a link's round-trip time, starting with the low half.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Oscillation {
    /// The link.
    pub between: [String; 2],
    /// Round trip during the first half of each period.
    pub low_rtt_ms: f64,
    /// Round trip during the second half.
    pub high_rtt_ms: f64,
    /// Length of a full period.
    pub period_seconds: f64,
    /// Time until the configured round trip is restored.
    pub seconds: f64,
}

/// The replicas that a process action applies to.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaSelection {
    /// Their region.
    pub region: String,
    /// Their role or index.
    pub target: Target,
    /// How many; by default 1, or every replica for [`Target::All`].
    pub count: Option<usize>,
}

/// The keys of `throttle`. An omitted limit is removed.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ThrottleSelection {
    region: String,
    target: Target,
    count: Option<usize>,
    sync_delay_ms: Option<u64>,
    cpu_percent: Option<u32>,
}

impl ThrottleSelection {
    /// Returns the replicas to throttle.
    pub fn get_selection(&self) -> ReplicaSelection {
        ReplicaSelection { region: self.region.clone(), target: self.target, count: self.count }
    }

    /// Returns their new limits.
    pub fn get_throttle(&self) -> Throttle {
        Throttle {
            sync_delay_ms: self.sync_delay_ms.unwrap_or(Throttle::NONE.sync_delay_ms),
            cpu_percent: self.cpu_percent.unwrap_or(Throttle::NONE.cpu_percent),
        }
    }
}

/// The keys of `tamper`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tamper {
    region: String,
    target: Target,
    count: Option<usize>,
    /// The change to the transfer.
    #[serde(default)]
    pub alteration: Alteration,
    /// Removes the derived files, so that the replicas rehash and re-sign the history.
    #[serde(default)]
    pub rehash: bool,
}

impl Tamper {
    /// Returns the replicas to tamper with.
    pub fn get_selection(&self) -> ReplicaSelection {
        ReplicaSelection { region: self.region.clone(), target: self.target, count: self.count }
    }
}

/// The optional keys of `audit`, which it shares with the process actions. They are validated but
/// narrow nothing, because a fork shows only in a comparison with other replicas and regions.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditSelection {
    region: Option<String>,
    target: Option<Target>,
    count: Option<usize>,
}

/// The `target` key.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(
    rename_all = "snake_case",
    expecting = "\"leader\", \"follower\", \"all\" or a replica index"
)]
pub enum Target {
    /// The current leader, then followers if `count` exceeds 1.
    Leader,
    /// Replicas other than the leader.
    Follower,
    /// Every replica.
    All,
    /// The replica with this index, then the following ones if `count` exceeds 1.
    #[serde(untagged)]
    Index(usize),
}

/// The `expect` table of a step. Limits apply to each region.
#[derive(Clone, Debug, Default, Deserialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
pub struct StepExpectations {
    /// Limit on local p99 divided by that of the baseline.
    pub max_p99_ratio: Option<f64>,
    /// The same for the worst 5-second window.
    pub max_worst_5s_p99_ratio: Option<f64>,
    /// Limit on the p99 of the load generator's delay in sending a transfer or a history request.
    pub max_send_delay_p99_ms: Option<f64>,
    /// Limit on the transfers and history requests that got no answer.
    pub max_errors: Option<u64>,
    /// Limit on the replies with status 429 or 503. The step must have a label.
    pub max_refusals: Option<u64>,
    /// Limit on local p99.
    pub max_p99_ms: Option<f64>,
    /// Limit on the p99 of the time until a cross-region transfer is final at its source.
    pub max_cross_region_p99_ms: Option<f64>,
    /// Limit on the p99 latency of proofs. The step must fetch at least one in each region.
    pub max_proof_p99_ms: Option<f64>,
    /// Limit on the duration of the step.
    pub max_seconds: Option<f64>,
    /// Limit on the longest interval without an acknowledgement.
    pub max_commit_gap_ms: Option<f64>,
    /// Lower limit on entries into autonomous mode, at each end of each oscillating link.
    pub min_autonomous_entries: Option<u64>,
    /// Upper limit on the same.
    pub max_autonomous_entries: Option<u64>,
    /// Lower limit on the terms that get a leader.
    pub min_leader_changes: Option<u64>,
    /// Upper limit on the same.
    pub max_leader_changes: Option<u64>,
    /// Limit on the age of the oldest hold, counted from the last `heal` at the earliest.
    pub max_held_age_seconds: Option<f64>,
    /// Regions that must acknowledge no write.
    pub writes_refused: Vec<String>,
    /// Regions that an alarm must name by the end of the step.
    pub alarm: Vec<String>,
}

impl TryFrom<toml::Table> for Step {
    type Error = String;

    fn try_from(table: toml::Table) -> Result<Self, String> {
        Self::from_table(table).map_err(|error| format!("{error:#}"))
    }
}

impl Step {
    fn from_table(mut table: toml::Table) -> Result<Self> {
        let label = table.remove("label").map(toml::Value::try_into).transpose()?;
        let expect =
            table.remove("expect").map(toml::Value::try_into).transpose()?.unwrap_or_default();
        let Some(name) = table.get("action").and_then(toml::Value::as_str).map(str::to_owned)
        else {
            bail!("a step needs the string key `action`");
        };

        // The other keys of these two actions are validated against the table that they change.
        let (own_keys, changed_keys): (toml::Table, toml::Table) =
            table.into_iter().partition(|(key, _)| match name.as_str() {
                "set_load" => key == "action" || key == "region",
                "set_link" => key == "action" || key == "between",
                _ => true,
            });
        let mut action: Action = own_keys.try_into()?;
        if let Action::SetLoad { changes, .. } | Action::SetLink { changes, .. } = &mut action {
            *changes = changed_keys;
        }
        Ok(Self { name, action, label, expect, caption: None })
    }

    /// Returns whether the step is the reference for ratios.
    pub(crate) fn is_baseline(&self) -> bool {
        self.label.as_deref() == Some("baseline")
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        for region in self.expect.writes_refused.iter().chain(&self.expect.alarm) {
            scenario.find_region(region)?;
        }
        let has_baseline = scenario.steps.iter().any(Self::is_baseline);
        ensure!(
            has_baseline
                || self.expect.max_p99_ratio.or(self.expect.max_worst_5s_p99_ratio).is_none(),
            "max_p99_ratio and max_worst_5s_p99_ratio need a step labelled \"baseline\""
        );
        ensure!(
            self.label.is_some() || self.expect.max_refusals.is_none(),
            "max_refusals needs a label"
        );
        self.action.validate(scenario)
    }
}

impl Action {
    /// Returns whether only the supervisor of a local cluster can perform the action.
    pub(crate) fn needs_supervisor(&self) -> bool {
        !matches!(
            self,
            Self::Run { .. }
                | Self::SetLoad { .. }
                | Self::Cut(_)
                | Self::Heal(_)
                | Self::Backlog { .. }
                | Self::Drain { .. }
                | Self::Audit(_)
        )
    }

    /// Returns whether a replica may rightly report corruption after the action.
    pub(crate) fn can_damage_disk(&self) -> bool {
        matches!(
            self,
            Self::External(_)
                | Self::Kill(_)
                | Self::Wipe(_)
                | Self::Tamper(_)
                | Self::SaveDisk(_)
                | Self::RestoreDisk(_)
                | Self::CorruptDisk(_)
        )
    }

    fn validate(&self, scenario: &Scenario) -> Result<()> {
        match self {
            Self::Run { seconds } => ensure_range("seconds", *seconds, 0.0, MAX_SECONDS),
            Self::External(_) => Ok(()),
            Self::SetLoad { region, .. } => {
                region.iter().try_for_each(|region| scenario.find_region(region).map(drop))
            }
            Self::SetLink { between, changes } => {
                scenario.find_pair(between)?;
                scenario.get_link(between).apply_changes(changes).map(drop)
            }
            Self::Cut(selection) | Self::Heal(selection) => {
                ensure!(selection.between.is_some() || !selection.one_way, "one_way needs between");
                selection
                    .between
                    .iter()
                    .try_for_each(|between| scenario.find_pair(between).map(drop))
            }
            Self::Oscillate(oscillation) => oscillation.validate(scenario),
            Self::Backlog { regions, cancel_percent, batch_size, .. } => {
                ensure_range("batch_size", batch_size.unwrap_or(1), 1, 8192)?;
                ensure_range("cancel_percent", cancel_percent.unwrap_or(0.0), 0.0, 100.0)?;
                ensure!(scenario.regions.len() > 1, "backlog needs at least 2 regions");
                regions
                    .iter()
                    .flatten()
                    .try_for_each(|region| scenario.find_region(region).map(drop))
            }
            Self::Drain { until_percent, between, timeout_seconds } => {
                ensure_range("until_percent", until_percent.unwrap_or(100.0), 0.0, 100.0)?;
                ensure_range("timeout_seconds", timeout_seconds.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
                between.iter().try_for_each(|between| scenario.find_pair(between).map(drop))
            }
            Self::Throttle(keys) => {
                keys.get_throttle().validate()?;
                keys.get_selection().validate(scenario)
            }
            Self::Tamper(tamper) => tamper.get_selection().validate(scenario),
            Self::Audit(AuditSelection { region, target, count }) => {
                let region = region.as_ref().unwrap_or(&scenario.regions[0]).clone();
                ReplicaSelection { region, target: target.unwrap_or(Target::All), count: *count }
                    .validate(scenario)
            }
            Self::Kill(selection)
            | Self::Pause(selection)
            | Self::Isolate(selection)
            | Self::Restart(selection)
            | Self::Resume(selection)
            | Self::Rejoin(selection)
            | Self::Wipe(selection)
            | Self::CorruptDisk(selection)
            | Self::WaitUntilReady(selection)
            | Self::SaveDisk(selection)
            | Self::RestoreDisk(selection) => selection.validate(scenario),
        }
    }
}

impl Oscillation {
    fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario.find_pair(&self.between)?;
        ensure_range("low_rtt_ms", self.low_rtt_ms, 0.0, 60_000.0)?;
        ensure_range("high_rtt_ms", self.high_rtt_ms, self.low_rtt_ms, 60_000.0)?;
        ensure_range("period_seconds", self.period_seconds, 0.01, MAX_SECONDS)?;
        ensure_range("seconds", self.seconds, 0.0, MAX_SECONDS)
    }
}

impl ReplicaSelection {
    fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario.find_region(&self.region)?;
        let replica_count = usize::from(scenario.replica_count);
        if let Target::Index(index) = self.target {
            ensure_range("target", index, 0, replica_count - 1)?;
        }
        let max_count = replica_count - usize::from(self.target == Target::Follower);
        ensure_range("count", self.count.unwrap_or(1), 1, max_count)
    }
}
