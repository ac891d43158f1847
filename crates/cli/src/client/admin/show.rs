//! `zledger admin show`.

use anyhow::Result;
use zledger_client::api::Settings;

use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_table, print_document};

pub async fn run(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.get_settings(region).await).await;
    let mut rows = Vec::new();
    for (&region, result) in &results {
        if let RegionResult::Answered(settings) = result {
            let entries = list_settings(settings)?.into_iter();
            rows.extend(entries.map(|(name, value)| [region.to_owned(), name, value]));
        }
    }
    let text = format_table(["REGION", "SETTING", "VALUE"], rows);
    print_document(administrator.json, &results, &text)?;
    require_responses(&results)
}

fn list_settings(settings: &Settings) -> Result<Vec<(String, String)>> {
    let link = serde_json::to_value(settings.link)?;
    let thresholds = link.as_object().into_iter().flatten();
    let thresholds = thresholds.map(|(name, value)| (format!("link.{name}"), value.to_string()));
    let limits = (settings.drain_limits.iter())
        .map(|(source, limit)| (format!("drain from {source}"), limit.to_string()));
    let detours = settings.detours.iter().map(|(peer, &is_allowed)| {
        (format!("detour to {peer}"), if is_allowed { "on" } else { "off" }.to_owned())
    });
    let version = ("protocol_version".to_owned(), settings.protocol_version.to_string());
    let voter_count = settings.recovery_quorum.map_or("all voters".to_owned(), |it| it.to_string());
    Ok(thresholds
        .chain(detours)
        .chain(limits)
        .chain(super::limits::list_settings(&settings.limits))
        .chain([("recovery_quorum".to_owned(), voter_count), version])
        .collect())
}
