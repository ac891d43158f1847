//! `zledger admin set-link`.

use anyhow::Result;
use clap::Args;
use zledger_client::api::{AdminAction, LinkSettings};

use super::Administrator;

/// Declares one optional flag for each field of [`LinkSettings`].
macro_rules! declare_arguments {
    ($($field:ident: $help:literal,)*) => {
        #[derive(Args)]
        #[group(id = "thresholds", required = true)]
        pub struct Arguments {
            $(#[arg(long, value_name = "N", help = $help)] $field: Option<u64>,)*
        }

        impl Arguments {
            fn override_settings(&self, present: LinkSettings) -> LinkSettings {
                LinkSettings { $($field: self.$field.unwrap_or(present.$field),)* }
            }
        }
    };
}

declare_arguments! {
    silence_timeout_ms: "Become autonomous after this long without a probe reply",
    enter_rtt_ms: "Become autonomous when the median round trip exceeds this",
    rtt_window_ms: "The period over which the median round trip is taken",
    leave_rtt_ms: "The round trip must stay under this during the hold-down",
    hold_down_ms: "The hold-down without a recent relapse",
    hold_down_factor: "Each relapse multiplies the hold-down by this",
    max_hold_down_ms: "The longest hold-down",
    relapse_decay_ms: "Each period of this length without a mode change cancels one relapse",
    flush_age_ms: "Flush an autonomous link that answers probes when a hold is this old",
    max_buffered_count: "The capacity of the outbox for one region, of which one bank gets at most half",
}

/// Changes the given thresholds, and keeps each region's others.
///
/// A repetition takes those from the recorded command, since a later one may have changed them.
pub async fn run(administrator: &Administrator, arguments: Arguments) -> Result<()> {
    let client = &administrator.session.client;
    let build_action = async |region: &str| {
        let recorded = match administrator.id {
            Some(id) => client.find_link_command(region, id).await?,
            None => None,
        };
        let settings = match recorded {
            Some(recorded) => recorded,
            None => client.get_settings(region).await?.link,
        };
        Ok(AdminAction::SetLinkSettings(arguments.override_settings(settings)))
    };
    administrator.apply_action_per_region(build_action).await
}
