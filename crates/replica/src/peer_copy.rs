//! The maintenance actor's part in replacing missing or corrupted data with that of other replicas.

use std::io;

use zledger_storage::Disk;

use crate::Ports;
use crate::context::Context;
use crate::installation::{Installer, Probe};
use crate::range_repair::RangeRepair;
use crate::state_root::SnapshotMessage;

/// Each fails with `Interrupted` when the replica must be opened again.
pub(crate) enum PeerCopy {
    /// The replica runs, and may decide to install a snapshot. The others suspend it.
    Probe(Probe),
    Install(Box<Installer>),
    RepairRange(Box<RangeRepair>),
}

impl PeerCopy {
    /// Returns the data directory of a suspended replica whose files other replicas may read.
    pub fn get_readable_disk(&self) -> Option<&dyn Disk> {
        match self {
            Self::RepairRange(repair) => Some(&*repair.disk),
            Self::Probe(_) | Self::Install(_) => None,
        }
    }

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
            (Self::RepairRange(repair), SnapshotMessage::RangeReply(request, bytes)) => {
                repair.handle_reply((from, request, bytes), context)
            }
            (Self::RepairRange(_), _) => Ok(()),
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
            Self::RepairRange(repair) => repair.poll(context, ports).map(Some),
        }
    }
}
