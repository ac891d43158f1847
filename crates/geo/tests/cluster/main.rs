//! Gateways and ledger state machines of several regions on a simulated network.

mod alarms;
mod channels;
mod checkpoints;
mod harness;
mod members;
mod restore;
mod routing;
