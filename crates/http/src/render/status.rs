//! A replica's status and a region's settings.

use zledger_api as api;
use zledger_types::service::{
    ClockStatus, HostStatus, LinkStatus, RegionSettings, ReplicaStatus, StorageStatus, TimeSource,
};
use zledger_types::{
    Administration, Alarm, DrainLimit, LinkMode, ProtocolVersion, SyncStatus, WriteCounts,
};

use super::{Renderer, convert_time, encode_base64};
use crate::limits::{render_limit_settings, render_limit_status, render_memory};
use crate::link_settings::render_link_settings;

impl Renderer {
    /// Without `shows_transfers`, the status has no evidence that contains a transfer, or a head
    /// with the sums of transfers.
    pub fn render_status(
        &self,
        status: ReplicaStatus,
        host: HostStatus,
        administration: &Administration,
        leader_url: Option<String>,
        shows_transfers: bool,
    ) -> api::Status {
        let alarms = status.alarms.iter().map(|alarm| self.render_alarm(alarm, shows_transfers));
        let alarms = alarms.chain(self.render_quarantine(&status)).collect();
        let is_leader = status.leader == Some(status.replica);
        let links = status.links.iter().map(|link| {
            let is_receiving = is_leader.then(|| host.receiving_regions.contains(&link.region));
            let via = link.detour.map(|detour| self.get_region_name(detour.via));
            let relayed_bytes = host.relayed_bytes.get(&link.region).copied().unwrap_or(0);
            (self.get_region_name(link.region), render_link(link, via, is_receiving, relayed_bytes))
        });
        let expiries = host.certificate_expiries.iter();
        let expiries = expiries.map(|&(name, time_ms)| (name.into(), convert_time(time_ms)));
        api::Status {
            region: self.get_region_name(status.region),
            replica: status.replica,
            role: if is_leader { api::ReplicaRole::Leader } else { api::ReplicaRole::Follower },
            leader: status.leader,
            leader_url,
            epoch: status.epoch,
            term: status.term,
            height: status.height,
            members: status.members,
            quorum_size: status.quorum_size,
            head_age_ms: status.head_age_ms,
            ready: status.waiting_for.is_none(),
            waiting_for: status.waiting_for,
            has_background_work: status.has_background_work,
            pacer_rate: status.pacer_rate,
            checkpoint: status.checkpoint,
            checkpoint_age_ms: status.checkpoint_age_ms,
            readable_checkpoint: status.readable_checkpoint,
            protocol_version: status.protocol_version.0,
            max_protocol_version: ProtocolVersion::LATEST.0,
            alarms,
            clock: Some(render_clock(status.clock)),
            limits: render_limit_status(&status.limits),
            memory: status.limits.memory.map(render_memory),
            log_syncs: Some(render_log_syncs(status.log_syncs)),
            writes: Some(api::Writes {
                total: render_write_counts(status.writes.total),
                recent: render_write_counts(status.writes.recent),
            }),
            storage: render_storage(status.storage, &host),
            links: links.collect(),
            is_listing_enforced: host.is_listing_enforced,
            shortfall_count: administration.readmissions.shortfalls.len() as u64,
            certificate_expiries: expiries.collect(),
        }
    }

    pub fn render_settings(&self, settings: &RegionSettings) -> api::Settings {
        let RegionSettings { administration, link, disabled_detours, time_ms } = settings;
        let detours = self.genesis.region_ids().filter(|&peer| peer != self.region).map(|peer| {
            (self.get_region_name(peer), administration.is_detour_allowed(peer, disabled_detours))
        });
        let drain_limits = self.genesis.region_ids().filter_map(|source| {
            let limit = administration.get_drain_limit(source, *time_ms)?;
            Some((self.get_region_name(source), render_drain_limit(limit)))
        });
        api::Settings {
            region: self.get_region_name(self.region),
            changed_height: administration.changed_height,
            link: render_link_settings(link),
            detours: detours.collect(),
            recovery_quorum: administration.recovery_quorum,
            drain_limits: drain_limits.collect(),
            limits: render_limit_settings(&administration.bank_limits),
            protocol_version: administration.protocol_version.0,
        }
    }

    fn render_alarm(&self, alarm: &Alarm, shows_transfers: bool) -> api::Alarm {
        let has_amounts = alarm.contains_transfers() || !alarm.evidence.is_empty();
        let is_evidence_withheld = has_amounts && !shows_transfers;
        api::Alarm {
            region: self.get_region_name(alarm.region),
            kind: alarm.kind.as_str().into(),
            evidence: (!is_evidence_withheld).then(|| encode_base64(alarm)),
            is_evidence_withheld,
        }
    }

    /// A quarantine is listed as an alarm about the replica's own region.
    fn render_quarantine(&self, status: &ReplicaStatus) -> Option<api::Alarm> {
        status.storage.quarantine.as_ref().map(|quarantine| api::Alarm {
            region: self.get_region_name(status.region),
            kind: quarantine.kind.as_str().into(),
            evidence: None,
            is_evidence_withheld: false,
        })
    }
}

fn render_clock(clock: ClockStatus) -> api::Clock {
    api::Clock {
        time: convert_time(clock.unix_ms),
        source: match clock.source {
            TimeSource::Majority => api::TimeSource::Majority,
            TimeSource::OtherRegions => api::TimeSource::OtherRegions,
            TimeSource::None => api::TimeSource::None,
        },
        is_unconfirmed: clock.bounds.is_some() && clock.source != TimeSource::None,
        skew_ms: clock.skew_ms,
        region_skew_ms: clock.region_skew_ms,
        sampled_region_count: clock.sampled_region_count,
        ledger_lead_ms: clock.ledger_lead_ms,
        checkpoint_lead_ms: clock.checkpoint_lead_ms,
    }
}

fn render_storage(storage: StorageStatus, host: &HostStatus) -> api::Storage {
    api::Storage {
        available_bytes: storage.available_bytes,
        min_available_bytes: storage.min_available_bytes,
        is_low_on_space: storage.is_low_on_space,
        scrub_pass_count: storage.scrub_pass_count,
        index_read_count: storage.index_read_count,
        state_root_height: storage.state_root_height,
        first_local_height: storage.first_local_height,
        archived_height: storage.archived_height,
        archive_problems: storage.archive_problems,
        damage_count: storage.damage_count,
        last_damage: storage.last_damage,
        damage_age_ms: storage.damage_age_ms,
        is_key_on_data_volume: Some(storage.is_key_on_data_volume),
        needs_key_volume: storage.is_key_on_data_volume && !host.is_single_machine,
        commit_record_error: storage.commit_record_error,
        wrong_release_plan: storage.wrong_release_plan,
        quarantine: storage.quarantine.map(|quarantine| quarantine.cause),
    }
}

fn render_log_syncs(SyncStatus { time_us, count, total_us }: SyncStatus) -> api::LogSyncs {
    api::LogSyncs { time_us, count, total_us }
}

fn render_write_counts(counts: WriteCounts) -> api::WriteCounts {
    let WriteCounts { count, failed_count, unready_count, slow_count } = counts;
    api::WriteCounts { count, failed_count, unready_count, slow_count }
}

fn render_link(
    link: &LinkStatus,
    via: Option<api::RegionName>,
    is_receiving: Option<bool>,
    relayed_bytes: u64,
) -> api::Link {
    let amounts = link.buffered_amounts.iter();
    let buffered_count = link.sent_count.saturating_sub(link.resolved_count + link.cancelled_count);
    api::Link {
        mode: match link.state.mode {
            LinkMode::Connected => api::LinkMode::Connected,
            LinkMode::Autonomous => api::LinkMode::Autonomous,
            LinkMode::Reconciling => api::LinkMode::Reconciling,
        },
        blocked_by: None,
        route: Some(match (link.detour, link.rtt_ms) {
            (Some(_), _) => api::LinkRoute::Detour,
            (None, Some(_)) => api::LinkRoute::Direct,
            (None, None) => api::LinkRoute::None,
        }),
        via,
        rtt_ms: link.rtt_ms,
        detour_rtt_ms: link.detour.and_then(|detour| detour.rtt_ms),
        relayed_bytes,
        buffered_count,
        buffered_parcel_count: Some(link.buffered_parcel_count),
        is_receiving,
        buffered_amounts: amounts
            .map(|(currency, &sum)| (currency.code().into(), currency.format_amount(sum).into()))
            .collect(),
        are_amounts_withheld: false,
        max_buffered_count: link.max_buffered_count,
        sent_count: link.sent_count,
        resolved_count: link.resolved_count,
        cancelled_count: link.cancelled_count,
        refunded_count: link.refunded_count,
        received_count: link.received_count,
        oldest_held_age_ms: link.oldest_held_age_ms.filter(|_| buffered_count > 0),
        autonomous_entries: link.state.autonomous_entries,
        drain_limit: link.drain_limit.map(render_drain_limit),
        needs_head_confirmation: link.needs_head_confirmation,
    }
}

fn render_drain_limit(limit: DrainLimit) -> api::DrainLimit {
    let DrainLimit { transfers_per_second, expires_at_ms } = limit;
    api::DrainLimit { transfers_per_second, expires_at: convert_time(expires_at_ms) }
}
