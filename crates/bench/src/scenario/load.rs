//! The `[load]` table.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{MAX_SECONDS, Scenario, ensure_range, overlay_keys};

const MAX_RATE: f64 = 1e7;

/// The traffic that clients send to one region.
#[derive(Clone, Debug, Deserialize, Serialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Arrival rate of transfers.
    pub transfers_per_second: Rate,
    /// Transfers per request.
    pub batch_size: usize,
    /// Share of transfers that credit an account in another region.
    pub cross_region_percent: f64,
    /// Skew over the ordinary accounts; 0 is uniform.
    pub zipf_exponent: f64,
    /// Correspondent accounts per region.
    pub hot_account_count: u32,
    /// Skew over the hot accounts; 0 is uniform.
    pub hot_zipf_exponent: f64,
    /// Share of transfers that credit a hot account.
    pub hot_credit_percent: f64,
    /// Share of transfers that debit a hot account.
    pub hot_debit_percent: f64,
    /// Share of cross-region transfers that go to an unknown or closed account.
    pub refund_percent: f64,
    /// Share of transfers whose amount exceeds any balance.
    pub overdraft_percent: f64,
    /// Share of transfers that are sent twice.
    pub retry_percent: f64,
    /// Time between the two copies; with 0 they race.
    pub retry_delay_seconds: f64,
    /// Relative weights of the destination regions; equal if absent.
    pub destination_weights: Option<DestinationWeights>,
    /// Amount issued to each account; ample if absent.
    pub opening_balance: Option<Money>,
    /// Amounts are uniform from one minor unit to this value; 10,000 minor units if absent.
    pub max_amount: Option<Money>,
    /// Arrival rate of reads of this region's accounts.
    pub local_reads_per_second: f64,
    /// Arrival rate of reads of other regions' accounts.
    pub remote_reads_per_second: f64,
    /// Arrival rate of status reads of earlier transfers.
    pub status_reads_per_second: f64,
    /// Arrival rate of proof requests for transfers of the whole run.
    pub proof_reads_per_second: f64,
    /// Arrival rate of status reads of transfers of the whole run.
    pub history_reads_per_second: f64,
    /// Arrival rate of resends of transfers of the whole run.
    pub history_resends_per_second: f64,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            transfers_per_second: Rate::OpenLoop(0.0),
            batch_size: 1,
            cross_region_percent: 0.0,
            zipf_exponent: 0.0,
            hot_account_count: 0,
            hot_zipf_exponent: 0.0,
            hot_credit_percent: 0.0,
            hot_debit_percent: 0.0,
            refund_percent: 0.0,
            overdraft_percent: 0.0,
            retry_percent: 0.0,
            retry_delay_seconds: 0.0,
            destination_weights: None,
            opening_balance: None,
            max_amount: None,
            local_reads_per_second: 0.0,
            remote_reads_per_second: 0.0,
            status_reads_per_second: 0.0,
            proof_reads_per_second: 0.0,
            history_reads_per_second: 0.0,
            history_resends_per_second: 0.0,
        }
    }
}

impl Load {
    /// Returns a copy in which the keys of a `set_load` step replace the current values.
    pub fn apply_changes(&self, changes: &toml::Table) -> Result<Self> {
        overlay_keys(self, changes)
    }

    /// Returns the arrival rate of all requests for transfers of the whole run.
    pub(crate) fn get_history_request_rate(&self) -> f64 {
        self.proof_reads_per_second
            + self.history_reads_per_second
            + self.history_resends_per_second
    }

    /// Returns the weight of each of `regions` as a destination.
    pub(crate) fn get_destination_weights(&self, regions: &[String]) -> Vec<f64> {
        match &self.destination_weights {
            None => vec![1.0; regions.len()],
            Some(DestinationWeights::InOrder(weights)) => weights.clone(),
            Some(DestinationWeights::ByName(weights)) => {
                regions.iter().map(|region| weights.get(region).copied().unwrap_or(0.0)).collect()
            }
        }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        if let Rate::OpenLoop(rate) = self.transfers_per_second {
            ensure_range("transfers_per_second", rate, 0.0, MAX_RATE)?;
        }
        for (name, value, maximum) in [
            ("cross_region_percent", self.cross_region_percent, 100.0),
            ("hot_credit_percent", self.hot_credit_percent, 100.0),
            ("hot_debit_percent", self.hot_debit_percent, 100.0),
            ("refund_percent", self.refund_percent, 100.0),
            ("overdraft_percent", self.overdraft_percent, 100.0),
            ("retry_percent", self.retry_percent, 100.0),
            ("zipf_exponent", self.zipf_exponent, 4.0),
            ("hot_zipf_exponent", self.hot_zipf_exponent, 4.0),
            ("retry_delay_seconds", self.retry_delay_seconds, MAX_SECONDS),
            ("local_reads_per_second", self.local_reads_per_second, MAX_RATE),
            ("remote_reads_per_second", self.remote_reads_per_second, MAX_RATE),
            ("status_reads_per_second", self.status_reads_per_second, MAX_RATE),
            ("proof_reads_per_second", self.proof_reads_per_second, MAX_RATE),
            ("history_reads_per_second", self.history_reads_per_second, MAX_RATE),
            ("history_resends_per_second", self.history_resends_per_second, MAX_RATE),
            ("opening_balance", self.opening_balance.map_or(0.0, |money| money.0), 1e12),
            ("max_amount", self.max_amount.map_or(0.0, |money| money.0), 1e12),
        ] {
            ensure_range(name, value, 0.0, maximum)?;
        }
        ensure!(
            self.opening_balance == scenario.load.opening_balance,
            "opening_balance cannot change after the accounts are funded"
        );
        ensure_range("batch_size", self.batch_size, 1, 8192)?;
        let max_hot_account_count = scenario.account_count - 2 * scenario.currencies.len() as u32;
        ensure_range("hot_account_count", self.hot_account_count, 0, max_hot_account_count)?;
        ensure!(
            self.hot_account_count > 0 || self.hot_credit_percent + self.hot_debit_percent == 0.0,
            "hot_credit_percent and hot_debit_percent must be 0 when hot_account_count is 0"
        );
        ensure!(
            scenario.regions.len() > 1
                || self.cross_region_percent + self.remote_reads_per_second == 0.0,
            "cross_region_percent and remote_reads_per_second must be 0 with a single region"
        );
        self.validate_destination_weights(scenario)
    }

    fn validate_destination_weights(&self, scenario: &Scenario) -> Result<()> {
        if let Some(DestinationWeights::ByName(weights)) = &self.destination_weights {
            weights.keys().try_for_each(|name| scenario.find_region(name).map(drop))?;
        }
        let weights = self.get_destination_weights(&scenario.regions);
        let (weight_count, region_count) = (weights.len(), scenario.regions.len());
        ensure!(
            weight_count == region_count,
            "destination_weights has {weight_count} values, expected {region_count}"
        );
        weights
            .into_iter()
            .try_for_each(|weight| ensure_range("a destination weight", weight, 0.0, 1e9))
    }
}

/// How transfers arrive.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq)]
#[serde(try_from = "NumberOrText", into = "NumberOrText")]
pub enum Rate {
    /// Poisson arrivals at this many transfers per second, whatever the replies do.
    OpenLoop(f64),
    /// `"max"`: a fixed number of requests in flight.
    ClosedLoop,
}

/// An amount in major units, written as a number or as a decimal string.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq)]
#[serde(try_from = "NumberOrText")]
pub struct Money(pub f64);

impl Money {
    /// Converts to minor units of a currency with `decimals` decimals; the result is at least 1.
    pub(crate) fn to_minor_units(self, decimals: u32) -> u64 {
        ((self.0 * 10f64.powi(decimals as i32)).round() as u64).max(1)
    }
}

/// Relative weights of the regions as destinations.
#[derive(Clone, Debug, Deserialize, Serialize, PartialEq)]
#[serde(
    untagged,
    expecting = "a table of weights by region, or an array with one weight per region"
)]
pub enum DestinationWeights {
    /// One weight per region, in the order of `regions`.
    InOrder(Vec<f64>),
    /// Weights by region name; an unlisted region has weight 0.
    ByName(BTreeMap<String, f64>),
}

#[derive(Deserialize, Serialize)]
#[serde(untagged, expecting = "a number or a string")]
enum NumberOrText {
    Number(f64),
    Text(String),
}

impl TryFrom<NumberOrText> for Rate {
    type Error = String;

    fn try_from(value: NumberOrText) -> Result<Self, String> {
        match value {
            NumberOrText::Number(rate) => Ok(Self::OpenLoop(rate)),
            NumberOrText::Text(text) if text == "max" => Ok(Self::ClosedLoop),
            NumberOrText::Text(text) => {
                Err(format!("transfers_per_second is {text:?}, expected a number or \"max\""))
            }
        }
    }
}

impl From<Rate> for NumberOrText {
    fn from(rate: Rate) -> Self {
        match rate {
            Rate::OpenLoop(rate) => Self::Number(rate),
            Rate::ClosedLoop => Self::Text("max".into()),
        }
    }
}

impl TryFrom<NumberOrText> for Money {
    type Error = String;

    fn try_from(value: NumberOrText) -> Result<Self, String> {
        match value {
            NumberOrText::Number(amount) => Ok(Self(amount)),
            NumberOrText::Text(text) => {
                text.parse().map(Self).map_err(|_| format!("{text:?} is not a decimal amount"))
            }
        }
    }
}
