//! The entries that delimit the period after an election without a recovered quorum.

use bytes::Bytes;

use crate::Entry;

/// An entry without a payload. The value is its context, which a member of release 0.1.0 ignores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFence {
    /// The term's leader was elected without a recovered quorum. The log may lack committed entries
    /// if more than `tolerated_rollbacks` disks were rolled back.
    Start = 3,
    /// The application has ended its own checks for such a loss.
    End = 4,
}

impl WriteFence {
    /// Returns what `entry` states, if it is such an entry.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        [Self::Start, Self::End]
            .into_iter()
            .find(|write_fence| *entry.context == [*write_fence as u8])
    }

    pub(crate) fn encode_context(self) -> Bytes {
        Bytes::copy_from_slice(&[self as u8])
    }
}
