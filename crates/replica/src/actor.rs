//! The contract between a replica's actors and their driver.

use std::io;

use bytes::Bytes;
use zledger_consensus::WriteBatch;
use zledger_types::service::DetourPolicy;
use zledger_types::{Now, PriorityClass, RegionId};

use crate::{
    CallInput, ConsensusInput, ExecutorInput, GatewayInput, MaintenanceInput, MirrorInput,
    PeerMessage, Reachability, ReadClass, ReadJob,
};

/// A state machine with one input queue. An error from either method stops the replica: the
/// driver passes it to [`Health::record_failure`](crate::Health::record_failure).
pub trait Actor {
    /// The type of the queue's items.
    type Input;

    /// Takes one input.
    fn handle(&mut self, input: Self::Input, ports: &impl Ports) -> io::Result<()>;

    /// Runs at the start, after each batch of inputs, and at the monotonic time in microseconds
    /// that the previous call returned.
    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>>;

    /// Returns whether an actor that usually does bulk work now delays local transfers. A driver
    /// may then schedule it differently.
    fn is_on_write_path(&self) -> bool {
        false
    }
}

/// What a driver provides.
pub trait Ports {
    /// Reads the clocks.
    fn now(&self) -> Now;

    /// Reads a monotonic clock that continues across processes, until the machine reboots.
    fn get_uptime_ms(&self) -> u64 {
        self.now().monotonic_ms()
    }

    /// Returns a number that identifies this boot of the machine, or 0 if there is none.
    fn get_boot_id(&self) -> u32 {
        0
    }

    /// Queues `effect` without blocking. Effects for one actor arrive in the order sent. One that
    /// has an [`Effect::get_shedding_cost`] may be dropped.
    fn send(&self, effect: impl Into<Effect>);

    /// Replaces the rejoin watermark, which must survive a process crash but not a reboot.
    fn store_watermark(&self, watermark: &[u8]) -> io::Result<()>;

    /// Tests the path to a region, also on a follower. A driver whose faults always affect whole
    /// regions needs neither this nor [`Self::get_reachability`].
    fn probe_region(&self, _region: RegionId) {}

    /// Returns what the session with a region shows, or else its recent probes.
    fn get_reachability(&self, _region: RegionId) -> Reachability {
        Reachability::None
    }

    /// Runs `work`, which may take milliseconds, without delaying other client requests.
    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T;

    /// Starts `job` where it may wait for the disk, and sends the effect that it returns. A driver
    /// without threads leaves it to [`CallActor`](crate::CallActor).
    fn spawn_read(&self, _class: ReadClass, job: ReadJob) {
        self.send(CallInput::Run(job));
    }

    /// Returns whether the client of the request that the calling task handles has gone.
    fn is_request_cancelled() -> bool {
        false
    }

    /// Like [`Self::run_blocking`], at a priority below that of a local transfer's threads.
    fn run_at_low_priority<T: Send>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        self.run_blocking(work)
    }

    /// Like [`Self::run_at_low_priority`], with concurrent calls of `work` on a few threads if the
    /// driver has them.
    fn run_workers(&self, work: &(dyn Fn() + Sync)) -> io::Result<()> {
        self.run_blocking(work);
        Ok(())
    }
}

/// An instruction to the transport between regions.
#[derive(Debug)]
pub enum WanCommand {
    /// Connect to the other regions as the leader of this regional term.
    Activate(u64),
    /// Close all sessions.
    Deactivate,
    /// Send a message, or drop it if there is no session.
    Send(RegionId, PriorityClass, Bytes),
    /// Replace the policy for the detour to the region. An activation resets it to the default.
    SetDetour(RegionId, DetourPolicy),
}

macro_rules! define_effect {
    ($($(#[$documentation:meta])* $variant:ident($input:ty),)*) => {
        /// An input for one actor, or a message for the network.
        pub enum Effect {
            $($(#[$documentation])* $variant($input),)*
        }

        $(impl From<$input> for Effect {
            fn from(input: $input) -> Self {
                Self::$variant(input)
            }
        })*
    };
}

define_effect! {
    /// For [`ConsensusActor`](crate::ConsensusActor).
    ConsensusActor(ConsensusInput),
    /// For [`LogActor`](crate::LogActor).
    Log(WriteBatch),
    /// For [`Executor`](crate::Executor).
    Executor(ExecutorInput),
    /// For [`GatewayActor`](crate::GatewayActor).
    Gateway(GatewayInput),
    /// For [`MirrorActor`](crate::MirrorActor).
    Mirror(MirrorInput),
    /// For [`CallActor`](crate::CallActor).
    Call(CallInput),
    /// For [`Maintenance`](crate::Maintenance).
    Snapshot(MaintenanceInput),
    /// For the replica of this region that has the index. It may be lost.
    Peer((u8, PeerMessage)),
    /// For the transport between regions.
    Wan(WanCommand),
}
