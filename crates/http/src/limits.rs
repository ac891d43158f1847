//! The API documents of the banks' limits.

use std::collections::BTreeMap;

use zledger_api as api;
use zledger_types::service::{LimitStatus, MemoryStatus};
use zledger_types::{BankId, BankLimits, Limit, LimitChange};

use crate::error::{Error, Result};

pub(crate) fn validate_limit_change(
    bank: Option<u16>,
    limits: BTreeMap<String, Option<u64>>,
) -> Result<LimitChange> {
    if let Some(bank) = bank.filter(|&bank| bank > BankId::MAX.0) {
        let detail = format!("expected 1 to {}, or 0 for the treasury", BankId::MAX);
        return Err(Error::for_invalid_field("bank", bank, detail));
    }
    let names = Limit::ADJUSTABLE.map(Limit::get_name).join(", ");
    if limits.is_empty() {
        return Err(Error::for_invalid_field("limits", "{}", format!("expected any of {names}")));
    }
    let values = limits.into_iter().map(|(name, value)| {
        let limit = Limit::ADJUSTABLE.into_iter().find(|limit| limit.get_name() == name);
        let limit = limit.ok_or_else(|| {
            Error::for_invalid_field("limits", &name, format!("expected any of {names}"))
        })?;
        if let Some(value) = value.filter(|&value| !limit.accepts_value(value)) {
            let detail = format!("expected {} to {}", limit.get_min_value(), Limit::MAX_VALUE);
            return Err(Error::for_invalid_field(&format!("limits.{name}"), value, detail));
        }
        Ok((limit, value))
    });
    Ok(LimitChange { bank: bank.map(BankId), values: values.collect::<Result<_>>()? })
}

pub(crate) fn render_limit_settings(limits: &BankLimits) -> api::LimitSettings {
    let mut settings = api::LimitSettings::default();
    let defaults = Limit::ADJUSTABLE.map(|limit| ((None, limit), limit.get_default()));
    for ((bank, limit), value) in defaults.into_iter().chain(limits.0.clone()) {
        let values = match bank {
            Some(bank) => settings.banks.entry(bank.to_string()).or_default(),
            None => &mut settings.all_banks,
        };
        values.insert(limit.get_name().into(), value);
    }
    settings
}

/// Every count of refusals is present, even if it is 0, so that its metric's first increase shows.
pub(crate) fn render_limit_status(status: &LimitStatus) -> api::LimitStatus {
    use Limit::*;

    let mut document = api::LimitStatus::default();
    for limit in [WriteBurst, PeakWritesPerSecond, RejectionBurst, MaxAccounts, DiskSpace, Memory] {
        let count = status.refusal_counts.get(&limit).copied().unwrap_or(0);
        document.refusal_counts.insert(limit.get_name().into(), count);
    }
    for (&bank, rows) in &status.banks {
        for row in rows {
            let name = row.limit.get_name();
            let usage = api::LimitUsage { used: row.used, capacity: row.capacity };
            *document.near_limit_counts.entry(name.into()).or_default() +=
                u64::from(usage.is_near_limit());
            document.banks.entry(bank.to_string()).or_default().insert(name.into(), usage);
        }
    }
    document
}

pub(crate) fn render_memory(memory: MemoryStatus) -> api::Memory {
    let MemoryStatus { total_bytes, available_bytes } = memory;
    api::Memory { total_bytes, available_bytes, is_low: memory.is_low() }
}
