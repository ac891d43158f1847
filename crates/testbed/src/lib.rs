//! Local cluster supervisor and WAN relay.

pub mod relay;
