//! Gateways and ledger state machines of several regions on a simulated network.

mod alarms;
mod channels;
mod checkpoints;
mod closure;
mod harness;
mod losses;
mod members;
mod release_plans;
mod restore;
mod routing;
mod slow_links;
