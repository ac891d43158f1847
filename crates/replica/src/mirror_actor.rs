//! The actor that runs the [`Mirror`] of the other regions' balances.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_channel::oneshot;
use zledger_mirror::{AccountScan, Mirror, MirrorOutput};
use zledger_types::view::RegionView;
use zledger_types::{AccountChanges, Hash, RegionId};

use crate::consensus_actor::Leadership;
use crate::context::Context;
use crate::gateway_actor::RoutedMessage;
use crate::published::MirrorStatus;
use crate::settings::TICK_US;
use crate::{Actor, ConsensusInput, ExecutorInput, GatewayInput, PeerMessage, Ports};

/// An input of [`MirrorActor`].
pub enum MirrorInput {
    /// The term or the leader changed.
    Leader {
        /// The region's leader.
        leader: Option<u8>,
        /// The regional term.
        term: u64,
        /// Present if this replica accepts proposals.
        leadership: Option<Leadership>,
    },
    /// A signing point was executed, after which the block tree has this root.
    SigningPoint(Arc<AccountChanges>, Hash, Arc<RegionView>),
    /// The answer to [`ExecutorInput::RequestScan`].
    Scan(AccountScan),
    /// A message from the replica with the index.
    ReplicaMessage(u8, Bytes),
    /// A message from the region's leader.
    RegionMessage(RegionId, Bytes),
    /// Asks for a reply, which shows that the actor is not blocked.
    Ping(oneshot::Sender<()>),
}

/// The mirroring actor.
pub struct MirrorActor {
    context: Arc<Context>,
    mirror: Mirror,
    leadership: Option<Leadership>,
}

impl MirrorActor {
    pub(crate) fn new(context: Arc<Context>, mirror: Mirror) -> Self {
        Self { context, mirror, leadership: None }
    }
}

impl Actor for MirrorActor {
    type Input = MirrorInput;

    fn handle(&mut self, input: MirrorInput, ports: &impl Ports) -> io::Result<()> {
        let (mirror, now) = (&mut self.mirror, ports.now());
        match input {
            MirrorInput::Leader { leader, term, leadership } => {
                self.leadership = leadership;
                mirror.handle_leader(leader, term);
            }
            MirrorInput::SigningPoint(changes, root, view) => {
                mirror.handle_changes(now, changes, root);
                mirror.handle_view(now, view);
            }
            MirrorInput::Ping(reply) => _ = reply.send(()),
            MirrorInput::Scan(scan) => mirror.handle_scan(scan),
            MirrorInput::ReplicaMessage(from, payload) => {
                mirror.handle_replica_message(now, from, payload)
            }
            MirrorInput::RegionMessage(from, payload) => {
                mirror.handle_region_message(now, from, payload)
            }
        }
        Ok(())
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        let now = ports.now();
        let bytes_per_second = self.context.get_background_bytes_per_second();
        let merge_percent =
            self.context.background_work.mirror_merge_percent.load(Ordering::Relaxed);
        self.mirror.set_write_rate(bytes_per_second);
        self.mirror.set_large_merge_rate(bytes_per_second * merge_percent / 100);
        for output in self.mirror.poll_output(now)? {
            match output {
                MirrorOutput::SendToReplica(replica, payload) => {
                    ports.send((replica, PeerMessage::Mirror(payload)));
                }
                MirrorOutput::SendToRegion(region, priority_class, payload) => {
                    ports.send(GatewayInput::Route(
                        region,
                        priority_class,
                        RoutedMessage::Mirror(payload),
                    ));
                }
                MirrorOutput::Propose(control) => {
                    if let Some(leadership) = self.leadership {
                        ports.send(ConsensusInput::Propose(leadership, control));
                    }
                }
                MirrorOutput::RequestScan { since_height } => {
                    ports.send(ExecutorInput::RequestScan(since_height));
                }
            }
        }
        for cause in self.mirror.take_damage() {
            self.context.health.count_corruption(cause)?;
        }
        let status = MirrorStatus {
            is_updating: self.mirror.has_background_work(),
            uncopied_origins: self.mirror.list_uncopied_origins(now),
        };
        self.context.mirror_actor.update(|published| *published = status);
        Ok(Some(now.monotonic_us + TICK_US))
    }
}
