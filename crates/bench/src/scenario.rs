//! The scenario file format.
//!
//! A scenario is validated completely before any process starts, so that a typo in the last step
//! does not cost a full run. Unknown keys are errors.

mod age;
mod load;
mod repeat;
mod step;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::age::Age;
pub use self::load::{DestinationWeights, Load, Money, Rate};
pub use self::step::{
    Action, AuditSelection, LinkSelection, Oscillation, ReplicaSelection, Step, StepExpectations,
    Tamper, Target, ThrottleSelection,
};

/// Largest `account_count`; account indexes are recorded in 29 bits.
const MAX_ACCOUNT_COUNT: u32 = 500_000_000;
/// Largest duration that a scenario may state.
const MAX_SECONDS: f64 = 1e7;

/// A cluster, a load and a sequence of steps.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Seed of the workload.
    #[serde(default)]
    pub seed: u64,
    /// Region names.
    pub regions: Vec<String>,
    /// Replicas per region.
    pub replica_count: u8,
    /// Banks per region.
    pub bank_count: u16,
    /// Funded accounts per region.
    pub account_count: u32,
    /// Whether account numbers are scattered over 14 digits, instead of consecutive.
    #[serde(default)]
    pub sparse_account_numbers: bool,
    /// Whether reads of transfers and proofs all go to the leader, instead of being spread.
    #[serde(default)]
    pub reads_from_leader: bool,
    /// Whether every transfer carries a pacs.008 as its details.
    #[serde(default)]
    pub payment_details: bool,
    /// ISO 4217 codes that the accounts are spread over.
    pub currencies: Vec<String>,
    /// Limits on the whole run.
    #[serde(default)]
    pub expect: RunExpectations,
    /// Initial link conditions. An unlisted link has no delay and no loss.
    #[serde(default, rename = "link")]
    pub links: Vec<Link>,
    /// The history that the ledger gets before the load starts.
    pub age: Option<Age>,
    /// Initial load of each region.
    pub load: Load,
    /// Steps, in order.
    #[serde(default, rename = "step", deserialize_with = "repeat::deserialize_steps")]
    pub steps: Vec<Step>,
}

/// The top-level `[expect]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunExpectations {
    /// Limit on the peak resident memory of any replica.
    pub max_replica_rss_gib: Option<f64>,
    /// Limit on the disk space of all replicas together.
    pub max_disk_gb: Option<f64>,
    /// Limit on the time from a `restart` until the replica is ready.
    pub max_restart_seconds: Option<f64>,
    /// Limit on the time from the heal until a checkpoint covers the drained backlog.
    pub max_checkpoint_covering_backlog_seconds: Option<f64>,
    /// Lower limit on the drain's goodput in the direction with the largest backlog.
    pub min_drain_goodput_mbit: Option<f64>,
    /// Limit on the time from the heal to the end of each drain.
    pub max_drain_seconds: Option<f64>,
    /// Limit on the time from each drain's end until a checkpoint covers it.
    pub max_checkpoint_delay_seconds: Option<f64>,
    /// The same until a sample of its credits has been read by id.
    pub max_credit_reads_delay_seconds: Option<f64>,
    /// The same until a bank of each destination has read its credits in its feed.
    pub max_feeds_delay_seconds: Option<f64>,
    /// The same until remote reads cover it.
    pub max_remote_reads_delay_seconds: Option<f64>,
    /// The same until no replica has background work.
    pub max_background_work_seconds: Option<f64>,
}

impl RunExpectations {
    /// The reads are a load of their own, so only a limit on them starts them.
    pub(crate) fn needs_credit_reads(&self) -> bool {
        self.max_credit_reads_delay_seconds.or(self.max_feeds_delay_seconds).is_some()
    }
}

/// Conditions of the link between two regions, applied in each direction.
#[derive(Clone, Debug, Deserialize, Serialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The regions at the two ends.
    pub between: [String; 2],
    /// Round-trip time.
    #[serde(default)]
    pub rtt_ms: f64,
    /// Random variation of the delay.
    #[serde(default)]
    pub jitter_ms: f64,
    /// Share of datagrams dropped.
    #[serde(default)]
    pub loss_percent: f64,
    /// Mean number of consecutive datagrams in one loss.
    #[serde(default = "get_default_loss_burst_length")]
    pub loss_burst_length: f64,
    /// Capacity.
    #[serde(default = "get_default_bandwidth_mbit")]
    pub bandwidth_mbit: f64,
    /// Whether it may take a detour. Without a value, the cluster's setting applies.
    pub detour: Option<bool>,
}

fn get_default_loss_burst_length() -> f64 {
    1.0
}

fn get_default_bandwidth_mbit() -> f64 {
    1000.0
}

impl Link {
    /// Returns a copy in which the keys of a `set_link` step replace the current values.
    pub fn apply_changes(&self, changes: &toml::Table) -> Result<Self> {
        let link: Self = overlay_keys(self, changes)?;
        link.validate()?;
        Ok(link)
    }

    fn validate(&self) -> Result<()> {
        ensure_range("rtt_ms", self.rtt_ms, 0.0, 60_000.0)?;
        ensure_range("jitter_ms", self.jitter_ms, 0.0, 60_000.0)?;
        ensure_range("loss_percent", self.loss_percent, 0.0, 100.0)?;
        ensure_range("loss_burst_length", self.loss_burst_length, 1.0, 10_000.0)?;
        ensure_range("bandwidth_mbit", self.bandwidth_mbit, 1.0, 100_000.0)
    }

    /// Returns whether this is the link between the two regions, in either order.
    pub fn is_between(&self, [first, second]: &[String; 2]) -> bool {
        self.between.contains(first) && self.between.contains(second)
    }
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read scenario {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Parses and validates a scenario.
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns the index of the region called `name`.
    pub fn find_region(&self, name: &str) -> Result<usize> {
        let index = self.regions.iter().position(|region| region == name);
        index.with_context(|| format!("region {name:?} is not in regions {:?}", self.regions))
    }

    /// Returns the indexes of the two distinct regions in `between`.
    pub fn find_pair(&self, [first, second]: &[String; 2]) -> Result<(usize, usize)> {
        ensure!(first != second, "between names region {first:?} twice");
        Ok((self.find_region(first)?, self.find_region(second)?))
    }

    /// Returns the initial conditions of the link `between` two regions.
    pub fn get_link(&self, between: &[String; 2]) -> Link {
        self.links.iter().find(|link| link.is_between(between)).cloned().unwrap_or_else(|| Link {
            between: between.clone(),
            rtt_ms: 0.0,
            jitter_ms: 0.0,
            loss_percent: 0.0,
            loss_burst_length: get_default_loss_burst_length(),
            bandwidth_mbit: get_default_bandwidth_mbit(),
            detour: None,
        })
    }

    /// Returns the initial conditions of the link between every pair of regions.
    pub fn list_links(&self) -> Vec<Link> {
        let pairs = self.regions.iter().enumerate().flat_map(|(index, first)| {
            self.regions[index + 1..].iter().map(|second| [first.clone(), second.clone()])
        });
        pairs.map(|between| self.get_link(&between)).collect()
    }

    /// Returns every load that a region has at some point of the run.
    pub fn list_loads(&self) -> Result<Vec<Load>> {
        let mut current = vec![self.load.clone(); self.regions.len()];
        let mut loads = vec![self.load.clone()];
        for (index, step) in self.steps.iter().enumerate() {
            let Action::SetLoad { region, changes } = &step.action else { continue };
            for (load, name) in current.iter_mut().zip(&self.regions) {
                if region.as_ref().is_none_or(|region| region == name) {
                    let changed = load.apply_changes(changes);
                    let validated = changed.and_then(|load| load.validate(self).map(|()| load));
                    *load = validated.with_context(|| format!("step {} (set_load)", index + 1))?;
                    loads.push(load.clone());
                }
            }
        }
        Ok(loads)
    }

    /// Checks every value and every reference to a region or replica.
    pub fn validate(&self) -> Result<()> {
        ensure_range("the number of regions", self.regions.len(), 1, 8)?;
        ensure_distinct("region", self.regions.iter())?;
        ensure_range("replica_count", self.replica_count, 1, 9)?;
        ensure_range("bank_count", self.bank_count, 1, 250)?;
        ensure_range("the number of currencies", self.currencies.len(), 1, 32)?;
        ensure_distinct("currency", self.currencies.iter())?;
        for code in &self.currencies {
            get_currency_decimals(code)?;
        }
        ensure_range(
            "account_count",
            self.account_count,
            2 * self.currencies.len() as u32,
            MAX_ACCOUNT_COUNT,
        )?;
        for (index, link) in self.links.iter().enumerate() {
            self.validate_link(link, &self.links[..index])
                .with_context(|| format!("link {:?}", link.between))?;
        }
        self.age.iter().try_for_each(Age::validate).context("[age]")?;
        self.load.validate(self).context("[load]")?;
        ensure_distinct("label", self.steps.iter().filter_map(|step| step.label.as_ref()))?;
        for (index, step) in self.steps.iter().enumerate() {
            step.validate(self).with_context(|| format!("step {} ({})", index + 1, step.name))?;
        }
        self.list_loads().map(drop)
    }

    fn validate_link(&self, link: &Link, earlier_links: &[Link]) -> Result<()> {
        self.find_pair(&link.between)?;
        ensure!(
            !earlier_links.iter().any(|earlier| earlier.is_between(&link.between)),
            "the link is listed twice"
        );
        link.validate()
    }
}

/// Returns the ISO 4217 number of decimals of the currency `code`.
pub(crate) fn get_currency_decimals(code: &str) -> Result<u32> {
    let currency: zledger_types::Currency =
        code.parse().with_context(|| format!("currency {code:?}"))?;
    Ok(currency.decimal_count())
}

fn overlay_keys<T: Serialize + DeserializeOwned>(current: &T, changes: &toml::Table) -> Result<T> {
    let mut table = toml::Table::try_from(current)?;
    table.extend(changes.clone());
    Ok(table.try_into()?)
}

fn ensure_range<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<()> {
    ensure!(
        minimum <= value && value <= maximum,
        "{name} is {value}, expected {minimum} to {maximum}"
    );
    Ok(())
}

fn ensure_distinct<'a>(noun: &str, mut values: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    values.try_for_each(|value| {
        ensure!(seen.insert(value), "{noun} {value:?} is listed twice");
        Ok(())
    })
}
