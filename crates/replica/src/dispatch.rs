//! Runs a replica's actors one at a time, for the drivers that have a virtual clock.

use std::io;

use crate::{Actor, Effect, Ports, Replica};

/// Names one of a [`Replica`]'s actors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each variant has the name of a field of `Replica`")]
pub enum ActorKind {
    ConsensusActor,
    Log,
    Preallocation,
    Executor,
    Gateway,
    Mirror,
    Calls,
    Maintenance,
    HostRecord,
}

impl ActorKind {
    /// All actors, indexed by `ActorKind as usize`.
    pub const ALL: [Self; 9] = [
        Self::ConsensusActor,
        Self::Log,
        Self::Preallocation,
        Self::Executor,
        Self::Gateway,
        Self::Mirror,
        Self::Calls,
        Self::Maintenance,
        Self::HostRecord,
    ];
}

impl Effect {
    /// Returns the actor whose input this is, or `None` for a message to a network.
    pub fn get_recipient(&self) -> Option<ActorKind> {
        Some(match self {
            Self::ConsensusActor(_) => ActorKind::ConsensusActor,
            Self::Log(_) => ActorKind::Log,
            Self::Executor(_) => ActorKind::Executor,
            Self::Gateway(_) => ActorKind::Gateway,
            Self::Mirror(_) => ActorKind::Mirror,
            Self::Call(_) => ActorKind::Calls,
            Self::Snapshot(_) => ActorKind::Maintenance,
            Self::Peer(_) | Self::Wan(_) => return None,
        })
    }
}

impl<P: Ports> Replica<P> {
    /// Calls [`Actor::handle`] of the recipient of `effect`.
    ///
    /// # Panics
    /// If `effect` has no [recipient](Effect::get_recipient).
    pub fn handle_input(&mut self, effect: Effect, ports: &P) -> io::Result<()> {
        match effect {
            Effect::ConsensusActor(input) => self.consensus_actor.handle(input, ports),
            Effect::Log(input) => self.log.handle(input, ports),
            Effect::Executor(input) => self.executor.handle(input, ports),
            Effect::Gateway(input) => self.gateway.handle(input, ports),
            Effect::Mirror(input) => self.mirror.handle(input, ports),
            Effect::Call(input) => self.calls.handle(input, ports),
            Effect::Snapshot(input) => self.maintenance.handle(input, ports),
            Effect::Peer(_) | Effect::Wan(_) => {
                panic!("a message to a network is no actor's input")
            }
        }
    }

    /// Calls [`Actor::poll`] of `actor`.
    pub fn poll_actor(&mut self, actor: ActorKind, ports: &P) -> io::Result<Option<u64>> {
        match actor {
            ActorKind::ConsensusActor => self.consensus_actor.poll(ports),
            ActorKind::Log => self.log.poll(ports),
            ActorKind::Preallocation => self.preallocation.poll(ports),
            ActorKind::Executor => self.executor.poll(ports),
            ActorKind::Gateway => self.gateway.poll(ports),
            ActorKind::Mirror => self.mirror.poll(ports),
            ActorKind::Calls => self.calls.poll(ports),
            ActorKind::Maintenance => self.maintenance.poll(ports),
            ActorKind::HostRecord => self.host_record.poll(ports),
        }
    }
}
