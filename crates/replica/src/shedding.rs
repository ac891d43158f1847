//! The inputs that a driver must drop when their actor falls behind.
//!
//! Every other input is bounded by its producer; `docs/contributors/back-pressure.md` lists how.
//! These have no such bound, because their producer must not wait: settlement goes on when the
//! mirror or the gateway is blocked. Each is retransmitted, superseded by the next signing point,
//! or ends in a timeout.

use zledger_types::Account;

use crate::gateway_actor::RoutedMessage;
use crate::{CallInput, Effect, ExecutorInput, GatewayInput, MirrorInput};

/// An estimate of the memory of a view, a head or a proof.
const RECORD_BYTES: usize = 4 << 10;

/// Inputs that share a limit. A flood of one class cannot displace another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SheddingClass {
    /// Views and heads for the gateway. A later one covers all earlier ones.
    GatewayViews,
    /// Head signatures, and messages to route to other regions.
    GatewayMessages,
    /// Account changes for the mirror, which covers a gap with a scan.
    MirrorSigningPoints,
    /// Messages from other mirrors.
    MirrorMessages,
    /// Calls from other replicas and regions, and their results.
    CallMessages,
    /// Queries for the digest of all accounts, and their replies.
    AccountMessages,
}

impl SheddingClass {
    /// All classes, indexed by `SheddingClass as usize`.
    pub const ALL: [Self; 6] = [
        Self::GatewayViews,
        Self::GatewayMessages,
        Self::MirrorSigningPoints,
        Self::MirrorMessages,
        Self::CallMessages,
        Self::AccountMessages,
    ];

    /// The most that the queued inputs of one class may occupy.
    pub const MAX_QUEUED_BYTES: usize = 64 << 20;
}

impl Effect {
    /// Returns the class and the approximate size in bytes of an input that may be dropped.
    pub fn get_shedding_cost(&self) -> Option<(SheddingClass, usize)> {
        use SheddingClass::*;

        Some(match self {
            Self::Gateway(GatewayInput::View(_) | GatewayInput::Head(..)) => {
                (GatewayViews, RECORD_BYTES)
            }
            Self::Gateway(GatewayInput::Route(_, _, RoutedMessage::Mirror(payload))) => {
                (GatewayMessages, payload.len())
            }
            Self::Gateway(GatewayInput::Route(..) | GatewayInput::SigningPoint(_)) => {
                (GatewayMessages, RECORD_BYTES)
            }
            Self::Mirror(MirrorInput::SigningPoint(changes, ..)) => {
                (MirrorSigningPoints, RECORD_BYTES + changes.accounts.len() * size_of::<Account>())
            }
            Self::Mirror(
                MirrorInput::ReplicaMessage(_, payload) | MirrorInput::RegionMessage(_, payload),
            ) => (MirrorMessages, payload.len()),
            Self::Call(CallInput::Message(_)) => (CallMessages, RECORD_BYTES),
            Self::Executor(ExecutorInput::Accounts(..)) => (AccountMessages, RECORD_BYTES),
            _ => return None,
        })
    }
}
