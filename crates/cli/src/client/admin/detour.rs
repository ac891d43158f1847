//! `zledger admin detour`. A link has no detour if either of its ends has turned it off.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use zledger_client::api::AdminAction;

use super::Administrator;

#[derive(Args)]
pub struct Arguments {
    /// Whether transfers may pass through a third region, encrypted, when the link fails
    state: State,
    /// The regions at the link's two ends [default: every link]
    #[arg(num_args = 2, value_names = ["A", "B"])]
    between: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum State {
    On,
    Off,
}

pub async fn run(
    mut administrator: Administrator,
    Arguments { state, between }: Arguments,
) -> Result<()> {
    if let [first, second] = &between[..] {
        let names: Vec<_> = administrator.session.cluster.regions.keys().collect();
        for name in &between {
            ensure!(names.contains(&name), "unknown region {name:?}, expected one of {names:?}");
        }
        ensure!(first != second, "a link joins two different regions, but both are {first:?}");
        administrator.regions.retain(|region| between.contains(region));
        ensure!(!administrator.regions.is_empty(), "--region must name {first} or {second}");
    }
    let build_action = async |region: &str| {
        let peer = between.iter().find(|&name| name != region).map(|name| name.as_str().into());
        Ok(AdminAction::SetDetour { peer, is_allowed: state == State::On })
    };
    administrator.apply_action_per_region(build_action).await
}
