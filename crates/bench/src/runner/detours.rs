//! Applies the `detour` key of a link, with the operator's public command.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use zledger_client::Client;
use zledger_client::api::AdminAction;

use crate::context::Context;
use crate::scenario::Link;

/// The values that a run has replaced, by region and peer.
#[derive(Default)]
pub struct DetourChanges(BTreeMap<(String, String), bool>);

impl DetourChanges {
    /// Sets both ends of `link`. Without a `detour` key, they keep the cluster's own setting.
    pub async fn apply_link(
        &mut self,
        context: &Context,
        auditor: &Client,
        link: &Link,
    ) -> Result<()> {
        let Link { between: [first, second], detour: Some(is_allowed), .. } = link else {
            return Ok(());
        };
        for (region, peer) in [(first, second), (second, first)] {
            let settings = auditor.get_settings(region).await?;
            // Release 0.1.0 has no detours.
            let previous = settings.detours.get(peer.as_str()).copied().unwrap_or(false);
            if previous != *is_allowed {
                self.0.entry((region.clone(), peer.clone())).or_insert(previous);
                set_detour(context, region, peer, *is_allowed).await?;
            }
        }
        Ok(())
    }

    /// Sets the previous values again, in every region that answers.
    pub async fn restore(self, context: &Context) -> Result<()> {
        let mut result = Ok(());
        for ((region, peer), is_allowed) in self.0 {
            result = result.and(set_detour(context, &region, &peer, is_allowed).await);
        }
        result
    }
}

async fn set_detour(context: &Context, region: &str, peer: &str, is_allowed: bool) -> Result<()> {
    let action = AdminAction::SetDetour { peer: Some(peer.into()), is_allowed };
    let result = context.apply_admin_action(region, action).await;
    result.with_context(|| format!("cannot set the detour from {region} to {peer} to {is_allowed}"))
}
