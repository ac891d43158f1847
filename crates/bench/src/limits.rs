//! Raises the banks' limits that a scenario would reach, with the operator's public command.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use zledger_client::{Client, api};
use zledger_types::Limit;

use crate::context::Context;
use crate::scenario::{Action, Load, Rate, Scenario};

/// A value that no run reaches.
const RAISED_VALUE: u64 = 1_000_000_000;
/// An upper estimate of the share of the transfers that the busiest ordinary accounts debit.
const SKEW_SHARE: f64 = 0.15;
/// A set-up or backlog of more writes than this would spend seconds waiting for the peak rate.
const MAX_PACED_WRITE_COUNT: f64 = 200_000.0;

/// The limits of one region, by name. `None` is the default.
type Values = BTreeMap<String, Option<u64>>;

/// Returns the limits that `scenario` would reach, if a bank already has `account_count` accounts.
fn list_needed_limits(scenario: &Scenario, account_count: u64) -> Result<Vec<Limit>> {
    let loads = scenario.list_loads()?;
    let find_max = |get: &dyn Fn(&Load) -> f64| loads.iter().map(get).fold(0.0, f64::max);
    let bank_count = f64::from(scenario.bank_count);
    let bank_share =
        1.0 / bank_count + SKEW_SHARE + find_max(&|load| load.hot_debit_percent / 100.0);
    let bank_share = bank_share.min(1.0);
    let rate = bank_share
        * find_max(&|load| match load.transfers_per_second {
            Rate::OpenLoop(rate) => rate,
            Rate::ClosedLoop => RAISED_VALUE as f64,
        });
    // Any transfer can overdraw an opening balance that the scenario chooses.
    let rejected_share =
        find_max(&|load| load.opening_balance.map_or(load.overdraft_percent / 100.0, |_| 1.0));
    let backlogs = scenario.steps.iter().map(|step| match step.action {
        Action::Backlog { transfers, .. } => transfers as f64,
        _ => 0.0,
    });
    let (backlog, new_count) = (backlogs.sum::<f64>(), f64::from(scenario.account_count));
    let history = scenario.age.as_ref().map_or(0.0, |age| age.transfer_count as f64);
    let exceeds = |value: f64, limit: Limit| value > limit.get_default() as f64;
    let needs = [
        (
            Limit::WritesPerSecond,
            exceeds(rate, Limit::WritesPerSecond)
                || exceeds(new_count + (history + backlog) * bank_share, Limit::WriteBurst),
        ),
        (
            Limit::PeakWritesPerSecond,
            exceeds(rate, Limit::WritesPerSecond)
                || new_count.max(history + backlog) > MAX_PACED_WRITE_COUNT,
        ),
        (
            Limit::RejectionsPerSecond,
            exceeds(rate * rejected_share, Limit::RejectionsPerSecond)
                || exceeds(backlog * bank_share * rejected_share, Limit::RejectionBurst),
        ),
        // The closed accounts come on top of `new_count`.
        (
            Limit::MaxAccounts,
            exceeds(account_count as f64 + 1.1 * new_count / bank_count, Limit::MaxAccounts),
        ),
    ];
    Ok(needs.into_iter().filter_map(|(limit, is_needed)| is_needed.then_some(limit)).collect())
}

/// The values that a run has replaced, by region.
#[derive(Default)]
pub struct RaisedLimits(Vec<(String, Values)>);

impl RaisedLimits {
    /// Raises what the scenario needs, and returns a description of each region's change.
    pub async fn raise(&mut self, context: &Context, auditor: &Client) -> Result<Vec<String>> {
        let mut descriptions = Vec::new();
        for region in &context.scenario.regions {
            let banks = auditor.get_status(region).await?.limits.banks.into_values();
            let counts =
                banks.filter_map(|bank| Some(bank.get(Limit::MaxAccounts.get_name())?.used));
            let limits = list_needed_limits(&context.scenario, counts.max().unwrap_or(0))?;
            if limits.is_empty() {
                continue;
            }
            let names: Vec<_> = limits.iter().map(|limit| limit.get_name()).collect();
            let settings = auditor.get_settings(region).await?;
            if settings.protocol_version < 2 {
                descriptions.push(format!("{region}: protocol version 1 cannot raise {names:?}"));
                continue;
            }
            let get_previous = |limit: &Limit| {
                let value = settings.limits.all_banks.get(limit.get_name()).copied();
                (limit.get_name().to_owned(), value.filter(|&value| value != limit.get_default()))
            };
            self.0.push((region.clone(), limits.iter().map(get_previous).collect()));
            let raised = names.iter().map(|&name| (name.to_owned(), Some(RAISED_VALUE)));
            set_limits(context, region, raised.collect()).await?;
            descriptions.push(format!("{region}: raised {}", names.join(", ")));
        }
        Ok(descriptions)
    }

    /// Sets the previous values again, in every region that answers.
    pub async fn restore(self, context: &Context) -> Result<()> {
        let mut result = Ok(());
        for (region, values) in self.0 {
            result = result.and(set_limits(context, &region, values).await);
        }
        result
    }
}

async fn set_limits(context: &Context, region: &str, limits: Values) -> Result<()> {
    let failure = format!("cannot set the banks' limits in {region} to {limits:?}");
    let action = api::AdminAction::SetLimits { bank: None, limits };
    context.apply_admin_action(region, action).await.context(failure)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scenario_raises_only_the_limits_that_it_would_reach() {
        let list_limits = |name: &str, account_count| {
            let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
            list_needed_limits(&Scenario::read_file(path.as_ref()).unwrap(), account_count).unwrap()
        };
        assert_eq!(list_limits("tiny", 0), []);
        assert_eq!(list_limits("tiny", 10_000_000), [Limit::MaxAccounts]);
        assert_eq!(list_limits("drain-loss", 0), [Limit::PeakWritesPerSecond]);
        let rates =
            [Limit::WritesPerSecond, Limit::PeakWritesPerSecond, Limit::RejectionsPerSecond];
        assert_eq!(list_limits("throughput", 0), rates);
    }
}
