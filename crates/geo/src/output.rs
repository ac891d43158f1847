//! The effects that a gateway asks of its driver.

use bytes::Bytes;
use zledger_types::encoding::Format;
use zledger_types::service::DetourPolicy;
use zledger_types::{Command, Control, NumberedHold, PriorityClass, RegionId};

use crate::message::Message;

/// One effect. The driver performs effects in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GatewayOutput {
    /// Sends a message over the session with the region.
    Send(RegionId, PriorityClass, Bytes),
    /// Replaces the policy for the detour to the region, which starts as the default.
    SetDetour(RegionId, DetourPolicy),
    /// Orders a command in the regional log. Within the term, no command may be dropped, none may
    /// overtake a control command, and deliveries of one stream keep their order.
    Propose(Command),
    /// Delivers what another region passed to [`send_routed`](crate::Gateway::send_routed).
    Routed {
        /// The authenticated origin.
        from: RegionId,
        /// The origin's payload.
        payload: Bytes,
    },
    /// Drops the proposed deliveries from the region that are in no block yet. They are of its lost
    /// epoch, and a head of the next one could overtake and cover them.
    DiscardDeliveries(RegionId),
    /// Submits the cancellation of each hold. It is repeated if it has no effect.
    CancelHolds(Vec<NumberedHold>),
}

/// The effects since the last poll.
#[derive(Default)]
pub(crate) struct Outputs(Vec<GatewayOutput>);

impl Outputs {
    pub fn push(&mut self, output: GatewayOutput) {
        self.0.push(output);
    }

    pub fn send(&mut self, peer: RegionId, priority_class: PriorityClass, message: &Message) {
        self.push(GatewayOutput::Send(peer, priority_class, message.encode().into()));
    }

    pub fn propose_control(&mut self, control: Control) {
        self.push(GatewayOutput::Propose(Command::Control(control)));
    }

    pub fn take_all(&mut self) -> Vec<GatewayOutput> {
        std::mem::take(&mut self.0)
    }
}
