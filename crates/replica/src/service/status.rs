//! The replica's own status, which needs no quorum.

use std::collections::BTreeMap;

use zledger_consensus::get_epoch_number;
use zledger_types::service::{ClockStatus, LinkStatus, ReplicaStatus, StorageStatus, TimeSource};
use zledger_types::view::{ChannelView, RegionView};
use zledger_types::{
    Currency, Head, LinkMode, Now, ProtocolVersion, RegionId, Stream, get_unix_ms,
};

use super::Service;
use crate::Ports;

/// A replica that has more committed blocks than this to execute is not ready.
const MAX_READY_LAG: u64 = 1000;
/// A leader adds a signing point at least once a second. Heartbeats need no disk, so a replica
/// keeps its leader while its disk hangs, or while a majority's do.
const MAX_READY_EXECUTION_AGE_MS: u64 = 10_000;
/// A replica executes what the others have committed, so it stays current while its own log hangs.
/// Seals make it sync every second, also in an idle region. A majority that is slower than this
/// exceeds the limit above anyway, so slow disks take no region out of service that could commit.
const MAX_READY_SYNC_TIME_US: u64 = 1000 * MAX_READY_EXECUTION_AGE_MS;

impl<P: Ports> Service<P> {
    /// Returns the index of the region's leader.
    pub fn get_leader(&self) -> Option<u8> {
        self.context.get_leader()
    }

    /// Returns a value that differs for each start of the replica.
    pub fn get_incarnation(&self) -> u64 {
        self.context.incarnation
    }

    /// Returns the replica's own state, without consulting any other replica.
    pub fn get_status(&self) -> ReplicaStatus {
        let context = &self.context;
        let (consensus, view) =
            (context.consensus_actor.get().consensus, context.history.get_view());
        let now = self.ports.now();
        let head = context.gateway.get().executed_head;
        let clock = self.get_clock_status(&view, now);
        let get_age_ms = |time_ms| clock.unix_ms.saturating_sub(get_unix_ms(time_ms));
        // A ledger time that is paused or in the future says nothing about a signing point's age.
        let execution_age_ms = self.measure_execution_age_ms();
        let get_head_age_ms = |head: &Head| match clock.source {
            TimeSource::None if clock.skew_ms.is_some() => execution_age_ms,
            _ => execution_age_ms.max(get_age_ms(head.time_ms)),
        };
        let alarms = view.peers.iter().filter_map(|peer| peer.alarm.clone());
        ReplicaStatus {
            region: context.region(),
            replica: context.replica(),
            leader: consensus.leader.filter(|_| !context.health.has_failed()),
            epoch: get_epoch_number(consensus.term.max(context.cluster_id.get_epoch_id())),
            term: consensus.term,
            height: context.history.get_height(),
            members: view.membership.get_current().members.keys().copied().collect(),
            quorum_size: view.membership.get_current().get_majority() as u8,
            head_age_ms: head.as_deref().map(get_head_age_ms),
            checkpoint_age_ms: (view.global.latest_checkpoint.as_ref())
                .map(|checkpoint| get_age_ms(checkpoint.time_ms)),
            waiting_for: self.get_wait_reason(),
            has_background_work: context.executor.get().is_snapshot_postponed
                || context.mirror_actor.get().is_updating
                || context.background_work.is_pending(),
            pacer_rate: (context.get_leader() == Some(context.replica()))
                .then(|| context.consensus_actor.get().pacer_rate),
            checkpoint: view.global.get_checkpoint_number(),
            readable_checkpoint: view.readable_checkpoint,
            protocol_version: view.administration.protocol_version,
            storage: StorageStatus {
                index_read_count: context.history.index.get_read_count(),
                state_root_height: context.history.get_state_root().map(|root| root.root.height),
                first_local_height: context.history.log.get_first_index(),
                archived_height: context.archive.get_archived_height(),
                archive_problems: context.archive.list_problems(),
                ..context.health.get_status(now.monotonic_ms())
            },
            limits: context.limiter.get_status(now),
            log_syncs: context.log_syncs.get_status(now.monotonic_us),
            writes: self.write_monitor.get_status(now.monotonic_us),
            links: self.list_links(&view, clock.unix_ms),
            clock,
            alarms: alarms.collect(),
        }
    }

    fn get_clock_status(&self, view: &RegionView, now: Now) -> ClockStatus {
        let clock = self.context.clock.lock().estimate_time(now);
        let get_lead_ms = |time_ms| get_unix_ms(time_ms).saturating_sub(clock.unix_ms);
        let checkpoint = view.global.latest_checkpoint.as_ref();
        ClockStatus {
            ledger_lead_ms: get_lead_ms(self.context.executor.get().executed_time_ms),
            checkpoint_lead_ms: checkpoint.map_or(0, |checkpoint| get_lead_ms(checkpoint.time_ms)),
            ..clock
        }
    }

    fn list_links(&self, view: &RegionView, now_ms: u64) -> Vec<LinkStatus> {
        let context = &self.context;
        let gateway = context.gateway.get();
        let link_settings = context.get_link_settings(view);
        let ledger_ms = get_unix_ms(context.executor.get().executed_time_ms);
        let get_age_ms = |time_ms| now_ms.saturating_sub(time_ms);
        let peers = context.genesis.region_ids().zip(&view.peers);
        let peers = peers.filter(|(region, _)| *region != context.region());
        let links = peers.map(|(region, peer)| LinkStatus {
            region,
            state: peer.link,
            rtt_ms: gateway.round_trips_ms.get(region.index()).copied().flatten(),
            detour: gateway.detours.get(&region).copied(),
            sent_count: peer.sent_count,
            resolved_count: peer.resolved_count,
            cancelled_count: view.channels[region.index()].cancellations.count_cancelled(),
            refunded_count: peer.refunded_count,
            received_count: peer.decided_count,
            buffered_parcel_count: self.count_buffered_channel_batches(view, region),
            oldest_held_age_ms: peer.oldest_held_time_ms.map(get_age_ms),
            buffered_amounts: sum_buffered_amounts(&view.channels[region.index()]),
            max_buffered_count: link_settings.max_buffered_count,
            drain_limit: view.administration.get_drain_limit(region, now_ms.max(ledger_ms)),
            // An alarm has stopped the channel for good, so no confirmation is due.
            needs_head_confirmation: view.channels[region.index()].cancellations.needs_confirmation
                && peer.alarm.is_none()
                && view.peers[context.region().index()].alarm.is_none(),
        });
        links.collect()
    }

    fn count_buffered_channel_batches(&self, view: &RegionView, region: RegionId) -> u64 {
        let outbox = &self.context.history.files.get_stream(region, Stream::Holds).records;
        outbox.len().saturating_sub(view.channels[region.index()].resolving_index)
    }

    /// Returns what the replica waits for before it is ready.
    pub(super) fn get_wait_reason(&self) -> Option<String> {
        if let Err(error) = self.context.health.check_running() {
            return Some(format!("its recovery from a failure ({error})"));
        }
        if let Some(reason) = self.context.participation.get_suspension_reason() {
            return Some(reason);
        }
        let consensus = self.context.consensus_actor.get().consensus;
        let lag = consensus.commit_index.saturating_sub(self.context.history.get_height());
        if consensus.leader.is_none() && self.context.consensus_actor.get().is_epoch_superseded {
            return Some(
                "the first block of a later epoch; if its recovery was interrupted, repeat \
                 `zledger region recover` (docs/operators/recovery.md)"
                    .to_owned(),
            );
        }
        if consensus.leader.is_none()
            && let Some(cause) = self.context.peer_versions.describe_outdated_replicas()
        {
            return Some(format!("a leader; {cause}"));
        }
        if consensus.leader.is_none()
            && let Some(reason) = self.context.cluster_id.describe_wait()
        {
            let rejoin = consensus.rejoin_wait.map(|wait| format!("its rejoin ({wait}), and "));
            return Some(rejoin.unwrap_or_default() + &reason);
        }
        let sync_time_us = self.context.log_syncs.get_sync_time_us(self.ports.now().monotonic_us);
        let membership_wait = self.get_membership_wait().map(str::to_owned);
        match (consensus.rejoin_wait, consensus.leader) {
            // Nobody contacts a replica that is no member, so every other reason would follow.
            (_, None) if !self.is_member() => membership_wait,
            (Some(wait), _) => Some(format!("its rejoin ({wait})")),
            (None, None) => Some("a leader, which needs a majority of the region".to_owned()),
            _ if let count @ 1.. = self.context.history.index_recovery.count_unindexed_blocks() => {
                Some(format!("its id index, which lacks {count} stored blocks"))
            }
            _ if consensus.is_isolated => Some("messages from a majority of the region".to_owned()),
            _ if lag > MAX_READY_LAG => Some(format!("the execution of {lag} blocks")),
            _ if membership_wait.is_some() => membership_wait,
            _ if self.context.consensus_actor.get().is_waiting_for_regions => {
                Some("the other regions to confirm that its region has lost no history".to_owned())
            }
            _ if consensus.is_leader && self.context.consensus_actor.get().is_waiting_for_time => {
                Some("the other regions to confirm its region's time".to_owned())
            }
            _ if !self.context.is_execution_confirmed() => Some(
                "a certified head that confirms its stored state, and its peers' accounts"
                    .to_owned(),
            ),
            _ if self.measure_execution_age_ms() > MAX_READY_EXECUTION_AGE_MS => Some(format!(
                "a new block; it has applied no seal in {MAX_READY_EXECUTION_AGE_MS} ms"
            )),
            _ if sync_time_us > MAX_READY_SYNC_TIME_US => {
                Some(format!("its disk; a sync of its log takes {} s", sync_time_us / 1_000_000))
            }
            _ if self.is_view_stale_for_copies() => Some(format!("the execution of {lag} blocks")),
            _ => self.find_uncopied_origin().map(|origin| {
                let name = self.context.genesis.get_region_name(origin);
                format!("a copy of the accounts of {name}, whose link is autonomous")
            }),
        }
    }

    /// Returns whether an origin is uncopied and the view predates this replica's join. Such a view
    /// may not show that the origin's link is autonomous.
    fn is_view_stale_for_copies(&self) -> bool {
        let (context, height) = (&self.context, self.context.history.get_height());
        context.consensus_actor.get().joined_commit_index.is_none_or(|index| height < index)
            && !context.mirror_actor.get().uncopied_origins.is_empty()
    }

    /// Returns a region whose accounts this replica must copy from a peer before another disk is
    /// replaced. Before protocol version 3, the peers may be unable to answer.
    fn find_uncopied_origin(&self) -> Option<RegionId> {
        let view = self.context.history.get_view();
        let is_stopped = |region: RegionId| view.peers[region.index()].alarm.is_some();
        let can_copy = view.administration.protocol_version >= ProtocolVersion::V3
            && view.readable_checkpoint > 0
            && !is_stopped(self.context.region());
        self.context.mirror_actor.get().uncopied_origins.into_iter().find(|&origin| {
            let mode = view.peers[origin.index()].link.mode;
            can_copy && mode == LinkMode::Autonomous && !is_stopped(origin)
        })
    }

    /// Returns the time since the last signing point was executed.
    fn measure_execution_age_ms(&self) -> u64 {
        let signing_point_at_ms = self.context.executor.get().signing_point_at_ms;
        self.ports.now().monotonic_ms().saturating_sub(signing_point_at_ms)
    }
}

fn sum_buffered_amounts(channel: &ChannelView) -> BTreeMap<Currency, u128> {
    let flows = channel.flows.iter();
    flows
        .map(|(&currency, flows)| {
            (currency, flows.sent.amount - flows.released.amount - flows.refunded.amount)
        })
        .collect()
}
