//! Go-back-N transfer of one stream's channel batches.
//!
//! The sender reads consecutive channel batches from its outbox and attaches one range proof
//! against a head that it has sent. The receiver buffers ranges as raw bytes, and verifies and
//! decodes them only as fast as its region applies them. Its status reports a cursor and a window
//! that follows that rate, so the backlog stays on the sender's disk. The sender spreads each
//! window over half a second or a round trip.
//!
//! The sender has no retransmission timer, which could flood a slow link with copies. It repeats
//! only what the receiver asks for by changing the epoch.

mod credit;
mod receiver;
mod sender;

pub(crate) use receiver::StreamReceiver;
pub(crate) use sender::{SendProgress, StreamSender};
use zledger_types::{PriorityClass, Stream};

/// The transport parameters of a stream.
struct Profile {
    priority_class: PriorityClass,
    /// A range closes once its channel batches reach this size.
    range_bytes: usize,
    /// The size of the receiver's buffer, and so the largest window. The first is half of it.
    window_bytes: u64,
}

/// The window of holds is 1.5 times the bandwidth-delay product of 1 Gbit/s and 250 ms. Outcomes
/// are small, and skip the queue of holds so that a drain does not delay the opposite direction.
fn get_profile(stream: Stream) -> Profile {
    match stream {
        Stream::Holds => Profile {
            priority_class: PriorityClass::Bulk,
            range_bytes: 128 << 10,
            window_bytes: 48 << 20,
        },
        Stream::Outcomes => Profile {
            priority_class: PriorityClass::Control,
            range_bytes: 32 << 10,
            window_bytes: 4 << 20,
        },
    }
}
