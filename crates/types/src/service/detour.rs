//! Detours: sessions between two regions whose encrypted packets pass through a third.

use serde::{Deserialize, Serialize};

use crate::RegionId;

/// What a gateway requires of its transport, for the detour to one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DetourPolicy {
    /// Have no detour, and answer no probe for one.
    #[default]
    Forbidden,
    /// Have a detour for as long as the other region uses it.
    Accept,
    /// Like `Accept`, and measure the round trip through each third region.
    Probe,
    /// Like `Probe`, and establish and keep a detour through this region.
    Use(RegionId),
}

/// The detour that carries a link's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetourStatus {
    /// The relaying region.
    pub via: RegionId,
    /// The recent median round trip, or `None` without probe replies.
    pub rtt_ms: Option<u32>,
}
