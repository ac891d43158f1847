//! The first byte of a session's datagrams. Only the first two exist before version 4.

/// Followed by the requester's clock in microseconds.
pub(crate) const PROBE_REQUEST: u8 = 0;
/// Echoes that clock.
pub(crate) const PROBE_REPLY: u8 = 1;
/// A probe request on a detour that the requester does not use.
pub(crate) const UNUSED_PROBE_REQUEST: u8 = 2;
/// A frame of the [tunnel](crate::tunnel), and the halves of one that exceeds the MTU.
pub(crate) const FRAME: u8 = 3;
pub(crate) const FIRST_HALF: u8 = 4;
pub(crate) const SECOND_HALF: u8 = 5;
