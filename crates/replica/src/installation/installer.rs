//! The phases of an installation, in a suspended replica.

use std::io;
use std::sync::Arc;

use zledger_consensus::DiskOrigin;
use zledger_storage::{Disk, Index, Log, LogRepair, SnapshotReader, is_damage};
use zledger_types::ProtocolVersion;

use super::archive_copy::ArchiveFailure;
use super::fetcher::Fetcher;
use super::history_copy::{HistoryCopy, PartFailure};
use super::log_copy::LogCopy;
use super::offer_search::{OfferSearch, VerifiedOffer, verify_offer};
use super::progress::{HistoryPlan, Progress};
use super::state_copy::StateCopy;
use crate::context::Context;
use crate::history::{FileLengths, Files, INDEX_NAME, SnapshotLayout};
use crate::recovery::{compute_owner, remove_derived_files};
use crate::state_root::SnapshotMessage;
use crate::{Health, Ports, ReplicaConfig};

/// An attempt ends after this long without an offer or a part.
const STALL_TIMEOUT_US: u64 = 5_000_000;
const MAX_ATTEMPT_COUNT: u32 = 3;
const POLL_INTERVAL_US: u64 = 50_000;
/// A restart repeats at most this many parts, which have about 200 KiB each.
const PROGRESS_PART_COUNT: u64 = 256;

enum Phase {
    Offer(OfferSearch),
    State(Box<StateCopy>, Box<Files>, Fetcher),
    History(Box<HistoryCopy>, Fetcher),
}

pub(crate) struct Installer {
    config: ReplicaConfig,
    disk: Arc<dyn Disk>,
    log: LogCopy,
    phase: Phase,
    attempt_count: u32,
    /// The time of the last offer or part.
    advanced_at_us: Option<u64>,
    part_count: u64,
    /// Whether the last step needed the archive, and found it down.
    awaits_archive: bool,
    /// Whether the log must stay complete, or the replica's own archive has failed to supply what the
    /// offer called archived.
    lacks_archive: bool,
}

impl Installer {
    /// Resumes from `progress`.
    pub fn open(config: &ReplicaConfig, health: &Health, progress: Progress) -> io::Result<Self> {
        // With a stored commit index, a replaced disk would count as rejoined.
        health.update_identity(|identity| {
            identity.origin = DiskOrigin::RolledBack;
            identity.version = identity.version.max(ProtocolVersion::V4);
        })?;
        let (disk, genesis) = (config.disk.clone(), &config.genesis);
        let log = LogCopy::new(Log::open(disk.clone(), config.settings.log)?);
        let phase = Phase::Offer(OfferSearch::default());
        let mut installer = Self {
            config: config.clone(),
            disk,
            log,
            phase,
            attempt_count: 1,
            advanced_at_us: None,
            part_count: 0,
            awaits_archive: false,
            lacks_archive: config.settings.archive.destinations.is_empty()
                || LogRepair::has_retained_segments(&*config.disk)?,
        };
        if let Progress::History(plan, layout) = progress {
            // The next start would find the corruption too, and then execute the whole log.
            match verify_snapshot(&installer.disk) {
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "the installation starts again");
                    Progress::Started.store(&*installer.disk)?;
                    return Ok(installer);
                }
                result => result?,
            }
            let lengths = SnapshotLayout::decode_chunk(&layout)?.lengths;
            let owner = compute_owner(&health.get_identity().index_secret);
            let files = Files::open(&installer.disk, genesis.regions().len(), &lengths, owner)?;
            let fetcher = Fetcher::new(plan.peers.clone(), None);
            installer.start_history(*plan, (files, fetcher), health)?;
        }
        Ok(installer)
    }

    pub fn handle_message(
        &mut self,
        (from, message): (u8, SnapshotMessage),
        context: &Context,
        now_us: u64,
    ) -> io::Result<()> {
        match (message, &mut self.phase) {
            (SnapshotMessage::Offer(offer), Phase::Offer(_))
                if let Some(offer) = verify_offer(from, &offer, context) =>
            {
                self.advanced_at_us = Some(now_us);
                self.start_state(offer, context)?;
            }
            (
                SnapshotMessage::PartReply { request, part, leader },
                Phase::State(_, _, fetcher) | Phase::History(_, fetcher),
            ) => fetcher.handle_reply(from, (request, part, leader), now_us),
            _ => {}
        }
        Ok(())
    }

    /// Returns the time of the next call. Fails with `Interrupted` when the installation has ended.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) -> io::Result<u64> {
        let (now_us, part_count) = (ports.now().monotonic_us, self.part_count);
        let has_more_work = self.store_parts(context)?;
        if self.part_count > part_count || has_more_work || self.advanced_at_us.is_none() {
            self.advanced_at_us = Some(ports.now().monotonic_us);
        }
        if self.advanced_at_us.is_some_and(|time_us| now_us >= time_us + STALL_TIMEOUT_US) {
            self.handle_stall()?;
        }
        let wait = match &mut self.phase {
            Phase::Offer(search) => {
                search.send_requests(context, ports);
                "an offer from a peer".to_owned()
            }
            Phase::History(..) if self.awaits_archive => "the archive".to_owned(),
            Phase::State(_, _, fetcher) | Phase::History(_, fetcher) => {
                fetcher.send_requests(ports);
                fetcher
                    .get_next_request()
                    .map(|request| format!("{request} from a peer"))
                    .unwrap_or_default()
            }
        };
        context.participation.set_suspension_reason(format!("{WAIT_REASON}: {wait}"));
        Ok(now_us + if has_more_work { 0 } else { POLL_INTERVAL_US })
    }

    fn start_state(&mut self, mut offer: VerifiedOffer, context: &Context) -> io::Result<()> {
        if self.lacks_archive {
            offer.archived_height = 0;
        }
        tracing::info!(offer.certified.root.height, "installing a snapshot");
        remove_derived_files(&*self.disk)?;
        let owner = compute_owner(&context.health.get_identity().index_secret);
        let files = Files::open(
            &self.disk,
            context.genesis.regions().len(),
            &FileLengths::default(),
            owner,
        )?;
        let (copy, fetcher) = StateCopy::start(offer);
        self.phase = Phase::State(copy.into(), files.into(), fetcher);
        Ok(())
    }

    fn start_history(
        &mut self,
        plan: HistoryPlan,
        (files, mut fetcher): (Files, Fetcher),
        health: &Health,
    ) -> io::Result<()> {
        let index = Index::open(self.disk.clone(), INDEX_NAME, self.config.get_index_options())?;
        let (durable_height, height) = (index.get_durable_height(), files.blocks.records.len());
        if durable_height < height {
            let message =
                format!("the id index ends at height {durable_height}; expected {height}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let parameters = (&self.config, &health.get_identity().index_secret);
        let mut copy = HistoryCopy::start(
            plan,
            parameters,
            (files, index, &self.log),
            &self.disk,
            &mut fetcher,
        );
        copy.store_progress(&self.disk)?;
        self.phase = Phase::History(copy.into(), fetcher);
        Ok(())
    }

    /// Returns whether there is work that needs no further part.
    fn store_parts(&mut self, context: &Context) -> io::Result<bool> {
        let first_count = self.part_count;
        self.awaits_archive = false;
        let is_progress_due =
            |count| count / PROGRESS_PART_COUNT > first_count / PROGRESS_PART_COUNT;
        match &mut self.phase {
            Phase::Offer(_) => Ok(false),
            Phase::State(copy, files, fetcher) => {
                while let Some(part) = fetcher.pop_part() {
                    self.part_count += 1;
                    copy.store_part(part, (&self.disk, files), fetcher)?;
                }
                let is_complete = fetcher.is_empty();
                if is_complete
                    && let Phase::State(copy, files, fetcher) =
                        std::mem::replace(&mut self.phase, Phase::Offer(OfferSearch::default()))
                {
                    self.start_history(copy.finish()?, (*files, fetcher), &context.health)?;
                }
                Ok(is_complete)
            }
            Phase::History(copy, _) if copy.awaits_log_start(&self.log) => {
                match copy.archive.check_objects()? {
                    Ok(None) => {}
                    Ok(Some(start)) => {
                        self.log.restart_at(&self.disk, start, context.settings.log)?
                    }
                    Err(failure) => return self.handle_failure(PartFailure::Archive(failure)),
                }
                Ok(true)
            }
            Phase::History(copy, fetcher) => {
                let mut result = Ok(());
                while result.is_ok()
                    && !copy.is_index_behind()
                    && !copy.awaits_log_start(&self.log)
                    && let Some(part) = fetcher.peek_part()
                {
                    result = copy.store_part(part, &mut self.log)?;
                    self.part_count += u64::from(result.is_ok() && fetcher.pop_part().is_some());
                }
                self.log.sync()?;
                if let Err(failure) = result {
                    return self.handle_failure(failure);
                }
                if copy.awaits_log_start(&self.log) {
                    return Ok(true);
                }
                if fetcher.is_empty() || is_progress_due(self.part_count) {
                    copy.store_progress(&self.disk)?;
                }
                if !fetcher.is_empty() {
                    return copy.maintain_index();
                }
                if copy.summarize_index()? {
                    return Ok(true);
                }
                copy.finish(&self.disk)?;
                tracing::info!(
                    height = copy.get_height(),
                    byte_count = fetcher.byte_count,
                    "installed a snapshot"
                );
                Err(io::Error::new(io::ErrorKind::Interrupted, "the snapshot is installed"))
            }
        }
    }

    /// Returns whether the next step should follow at once.
    fn handle_failure(&mut self, failure: PartFailure) -> io::Result<bool> {
        match failure {
            PartFailure::Contradiction => Err(self.abandon("its own log contradicts the region's")),
            PartFailure::Archive(ArchiveFailure::Outage) => {
                self.awaits_archive = true;
                Ok(false)
            }
            PartFailure::Archive(ArchiveFailure::MissingObject) => {
                tracing::warn!("the archive lacks old blocks, which the peers must then supply");
                Progress::Started.store(&*self.disk)?;
                (self.lacks_archive, self.phase) = (true, Phase::Offer(OfferSearch::default()));
                Ok(true)
            }
        }
    }

    /// The history can take hours to copy, so only peers that answer make the replica give it up.
    fn handle_stall(&mut self) -> io::Result<()> {
        self.advanced_at_us = None;
        match &self.phase {
            Phase::History(_, fetcher) if fetcher.is_refused() => {
                Err(self.abandon("its peers cannot supply the history"))
            }
            Phase::History(..) => Ok(()),
            _ if self.attempt_count == MAX_ATTEMPT_COUNT => {
                Err(self.abandon("its peers cannot supply the state"))
            }
            _ => {
                self.attempt_count += 1;
                self.phase = Phase::Offer(OfferSearch::default());
                Ok(())
            }
        }
    }

    /// Returns the error that ends this start. The next one catches up through the log.
    fn abandon(&self, cause: &str) -> io::Error {
        let result = (Progress::Started.store(&*self.disk))
            .and_then(|()| remove_derived_files(&*self.disk))
            .and_then(|()| Progress::Abandoned.store(&*self.disk));
        let message =
            format!("the replica executes the log instead of a snapshot, because {cause}");
        result.err().unwrap_or_else(|| io::Error::new(io::ErrorKind::Interrupted, message))
    }
}

/// Checks the checksums of the snapshot that the installation has written.
fn verify_snapshot(disk: &Arc<dyn Disk>) -> io::Result<()> {
    let Some(mut reader) = SnapshotReader::open_latest(disk.clone())? else { return Ok(()) };
    while reader.read_chunk()?.is_some() {}
    Ok(())
}

/// Completes "waiting for".
pub(crate) const WAIT_REASON: &str = "the installation of a snapshot";
