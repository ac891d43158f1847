//! One start of one replica: its actors, their queues, and the [`Ports`] that they see.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use zledger_replica::{ActorKind, Effect, Ports, Replica, ReplicaConfig, SheddingClass};
use zledger_types::Now;

use crate::client::Clients;

/// What is a thread in the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Thread {
    /// That of [`ActorKind::Maintenance`] also runs [`ActorKind::HostRecord`], which has no other.
    Actor(ActorKind),
    /// Polls the futures of client requests.
    Service,
}

impl Thread {
    /// [`ActorKind::HostRecord`] is the last actor.
    const ACTOR_COUNT: usize = ActorKind::ALL.len() - 1;

    pub const ALL: [Self; Self::ACTOR_COUNT + 1] = {
        let (mut threads, mut index) = ([Self::Service; _], 0);
        while index < Self::ACTOR_COUNT {
            threads[index] = Self::Actor(ActorKind::ALL[index]);
            index += 1;
        }
        threads
    };

    /// The position in [`Self::ALL`].
    pub fn index(self) -> usize {
        match self {
            Self::Actor(actor) => actor as usize,
            Self::Service => Self::ACTOR_COUNT,
        }
    }
}

/// What a machine provides to each of its processes.
#[derive(Default)]
pub(crate) struct Environment {
    pub now: Cell<Now>,
    pub uptime_ms: Cell<u64>,
    pub reboot_count: Cell<u32>,
    /// The effects of the current step.
    pub effects: RefCell<Vec<Effect>>,
    pub watermark: RefCell<Option<Vec<u8>>>,
}

#[derive(Clone, Default)]
pub(crate) struct VirtualPorts(pub Rc<Environment>);

impl Ports for VirtualPorts {
    fn now(&self) -> Now {
        self.0.now.get()
    }

    fn get_uptime_ms(&self) -> u64 {
        self.0.uptime_ms.get()
    }

    fn get_boot_id(&self) -> u32 {
        self.0.reboot_count.get() + 1
    }

    fn send(&self, effect: impl Into<Effect>) {
        self.0.effects.borrow_mut().push(effect.into());
    }

    fn store_watermark(&self, watermark: &[u8]) -> io::Result<()> {
        self.0.watermark.replace(Some(watermark.to_vec()));
        Ok(())
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

#[derive(Default)]
pub(crate) struct ThreadState {
    pub inputs: VecDeque<Effect>,
    /// The time of the next step. An event for any other time is obsolete.
    pub due_us: Option<u64>,
    pub stalled_until_us: u64,
    /// The effects of the last step, while it waits for a slow disk.
    pub effects_after_sync: Option<Vec<Effect>>,
    pub has_failed: bool,
    /// Whether the thread has taken a step in this process.
    pub has_run: bool,
}

pub(crate) struct Process {
    pub replica: Replica<VirtualPorts>,
    pub clients: Clients,
    /// Indexed by [`Thread::index`].
    pub threads: [ThreadState; Thread::ALL.len()],
    /// The origin of the process's monotonic clock.
    pub started_at_us: u64,
    pub paused_until_us: u64,
    /// Until when the queue of each [`SheddingClass`] counts as full.
    pub shedding_until_us: [u64; SheddingClass::ALL.len()],
    /// The last index that was passed to the log.
    pub written_index: u64,
}

impl Process {
    pub fn open(config: ReplicaConfig, ports: VirtualPorts, now_us: u64) -> io::Result<Self> {
        Ok(Self {
            replica: Replica::open(config, ports)?,
            clients: Clients::default(),
            threads: Default::default(),
            started_at_us: now_us,
            paused_until_us: 0,
            shedding_until_us: [0; _],
            written_index: 0,
        })
    }

    /// Handles the first `input_count` inputs of `thread`, and returns the result of its poll.
    pub fn run_step(
        &mut self,
        thread: Thread,
        input_count: usize,
        ports: &VirtualPorts,
    ) -> io::Result<Option<u64>> {
        let replica = &mut self.replica;
        self.threads[thread.index()].has_run = true;
        for input in self.threads[thread.index()].inputs.drain(..input_count) {
            replica.handle_input(input, ports)?;
        }
        match thread {
            Thread::Actor(ActorKind::Maintenance) => {
                replica.poll_actor(ActorKind::HostRecord, ports)?;
                replica.poll_actor(ActorKind::Maintenance, ports)
            }
            Thread::Actor(actor) => replica.poll_actor(actor, ports),
            Thread::Service => {
                self.clients.poll_requests();
                Ok(None)
            }
        }
    }
}
