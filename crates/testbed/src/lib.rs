//! Local cluster supervisor and WAN relay.
