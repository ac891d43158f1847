//! Link settings in the API's type and in the ledger's, which have the same fields.

use zledger_api as api;
use zledger_types::LinkSettings;

use crate::error::{Error, Result};

macro_rules! convert_link_settings {
    ($source:expr => $($target:ident)::+) => {
        $($target)::+ {
            silence_timeout_ms: $source.silence_timeout_ms,
            enter_rtt_ms: $source.enter_rtt_ms,
            rtt_window_ms: $source.rtt_window_ms,
            leave_rtt_ms: $source.leave_rtt_ms,
            hold_down_ms: $source.hold_down_ms,
            hold_down_factor: $source.hold_down_factor,
            max_hold_down_ms: $source.max_hold_down_ms,
            relapse_decay_ms: $source.relapse_decay_ms,
            flush_age_ms: $source.flush_age_ms,
            max_buffered_count: $source.max_buffered_count,
        }
    };
}

pub(crate) fn validate_link_settings(document: &api::LinkSettings) -> Result<LinkSettings> {
    let settings = convert_link_settings!(document => LinkSettings);
    settings
        .validate()
        .map_err(|error| Error::for_invalid_field(error.field, error.value, error.requirement))?;
    Ok(settings)
}

pub(crate) fn render_link_settings(settings: &LinkSettings) -> api::LinkSettings {
    convert_link_settings!(settings => api::LinkSettings)
}
