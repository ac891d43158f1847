//! The maintenance actor's part in replacing missing data with that of other replicas.

use std::io;

use crate::Ports;
use crate::context::Context;
use crate::installation::{Installer, Probe};
use crate::state_root::SnapshotMessage;

/// Each fails with `Interrupted` when the replica must be opened again.
pub(crate) enum PeerCopy {
    /// The replica runs, and may decide to install a snapshot.
    Probe(Probe),
    /// The replica is suspended.
    Install(Box<Installer>),
}

impl PeerCopy {
    /// Handles a reply of the replica `from`.
    pub fn handle_reply(
        &mut self,
        (from, reply): (u8, SnapshotMessage),
        context: &Context,
        ports: &impl Ports,
    ) -> io::Result<()> {
        let now_us = ports.now().monotonic_us;
        match (self, reply) {
            (Self::Probe(probe), reply) => probe.handle_message((from, reply), context, now_us),
            (Self::Install(installer), reply) => {
                installer.handle_message((from, reply), context, now_us)
            }
        }
    }

    /// Returns the time of the next call, if the actor has no other work.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> io::Result<Option<u64>> {
        match self {
            Self::Probe(probe) => {
                probe.poll(context, ports);
                Ok(None)
            }
            Self::Install(installer) => installer.poll(context, ports).map(Some),
        }
    }
}
