//! What a replica knows about the clocks.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A replica's comparison of the clocks. A skew is positive if its subject is ahead, and excludes
/// what network delay can explain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Clock {
    /// The time that the replica would give a block if it led.
    #[schema(value_type = String, format = DateTime)]
    pub time: Timestamp,
    /// The basis of `time`.
    pub source: TimeSource,
    /// Whether the clocks agree on a time that neither continues the previous one nor has the support
    /// of other regions. A request whose outcome depends on the difference waits, or gets 503.
    #[serde(default)]
    pub is_unconfirmed: bool,
    /// The replica's own clock minus the median of the region's voters, if a majority answers.
    pub skew_ms: Option<i64>,
    /// That median minus the time of most other regions, if any answered in the last minute.
    pub region_skew_ms: Option<i64>,
    /// The number of other regions that answered in the last minute.
    pub sampled_region_count: u8,
    /// How far the region's ledger time is ahead of `time`. It is paused until this is 0.
    pub ledger_lead_ms: u64,
    /// How far the latest checkpoint's time is ahead of `time`.
    pub checkpoint_lead_ms: u64,
}

/// The basis of a region's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TimeSource {
    /// The clocks of a majority of the region's voters agree within 1 s.
    Majority,
    /// They agree, but are ahead of a time that other regions confirm, which is used instead.
    OtherRegions,
    /// No majority agrees, so ledger time is paused.
    None,
}
