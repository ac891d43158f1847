//! Starts or extends a backup, from a running region or from the disk of a stopped replica.

use std::cmp::Reverse;
use std::path::Path;

use anyhow::{Result, ensure};
use zledger_client::Client;
use zledger_consensus::Entry;
use zledger_replica::{ArchiveSettings, ArchivedLog};
use zledger_types::Genesis;

use crate::overlay::OverlayDisk;
use crate::source::{Source, check_continuation, read_status};
use crate::surviving_log::{Difference, SurvivingLog};
use crate::{Archive, Progress};

/// How much of its earlier files one online run verifies. It lets a backup of any size run often.
pub(crate) const SCRUB_BYTES: u64 = 256 << 20;

/// Copies the blocks up to a certified head that covers every acknowledged one, at no more than
/// `bytes_per_second`.
/// `replica_indexes` lists the region's replicas, of which the followers are asked first.
pub async fn copy_from_cluster(
    archive: &mut Archive,
    client: &Client,
    replica_indexes: impl DoubleEndedIterator<Item = usize>,
    bytes_per_second: u64,
    report_progress: Progress<'_>,
) -> Result<()> {
    archive.scrub_files(SCRUB_BYTES)?;
    let region = &archive.manifest.region.clone();
    let leader = read_status(client, region).await?.leader.map(usize::from);
    let mut indexes = Vec::from_iter(replica_indexes.rev());
    indexes.sort_by_key(|&index| Some(index) == leader);
    let clients = indexes.into_iter().map(|index| client.pin_replica(region, index));
    let clients = clients.collect::<Result<_, _>>()?;
    let mut source = Source::new(archive, clients, bytes_per_second, true)?;

    let (head, encoded_head) = source.read_current_head().await?;
    let last_height = head.height();
    source.verify_backup(archive).await?;
    while archive.get_next_height() <= last_height {
        archive.append(source.read_page(archive.get_next_height(), last_height).await?)?;
        report_progress(archive.get_next_height() - 1, last_height);
    }
    source.verify_head(head.blocks).await?;
    archive.manifest.head = Some(encoded_head);
    archive.flush()
}

/// Copies the intact blocks in `data_directory`, whose replica must be stopped, and in the
/// directories that were moved aside from there. Those that the replica has archived come from the
/// destinations in `settings`. It then fails if the backup may still lack any.
///
/// The last blocks may be uncommitted. They are included, because the replica may not know that they
/// were acknowledged, and the manifest marks them. With `max_height`, the backup ends there instead.
pub fn copy_from_disk(
    archive: &mut Archive,
    data_directory: &Path,
    (genesis, settings): (&Genesis, &ArchiveSettings),
    max_height: Option<u64>,
    report_progress: Progress<'_>,
) -> Result<()> {
    let disk = OverlayDisk::lock_directory(data_directory)?;
    let mut logs = SurvivingLog::scan_host(disk, data_directory)?;
    ensure!(!logs.iter().all(SurvivingLog::is_lost), "{data_directory:?} has no readable log");
    logs.sort_by_key(|log| Reverse(log.end));
    let source = ArchivedLog { settings, genesis, region: archive.region };
    if let Some(max_height) = max_height {
        return copy_prefix(archive, (&logs, &source), max_height, report_progress);
    }
    let mut messages = Vec::new();
    for log in &logs {
        if let Err(error) = append_archived(archive, (log, &source), u64::MAX, report_progress) {
            messages.push(format!("{error:#}"));
        }
        let mut difference = log.find_difference(archive)?;
        if difference == Some(Difference::Continuation) {
            append_continuation(archive, log, log.end.height, report_progress)?;
            difference = log.find_difference(archive)?;
        }
        if matches!(difference, None | Some(Difference::DamagedEnd)) {
            raise_committed_height(archive, log.get_committed_height());
            archive.flush()?;
        }
        messages.extend(difference.map(|it| log.describe_difference(it, archive)));
    }
    ensure!(messages.is_empty(), messages.join("\n"));
    Ok(())
}

/// Extends `archive` to exactly `max_height`, and ignores what `logs` have beyond that.
fn copy_prefix(
    archive: &mut Archive,
    (logs, source): (&[SurvivingLog], &ArchivedLog<'_>),
    max_height: u64,
    report_progress: Progress<'_>,
) -> Result<()> {
    let heights = archive.manifest.height.max(1)..=logs[0].end.height;
    ensure!(
        heights.contains(&max_height),
        "--last-height {max_height} is outside of {heights:?}, from the backup's end to the log's"
    );
    for log in logs {
        append_archived(archive, (log, source), max_height, report_progress)?;
        if log.find_difference(archive)? == Some(Difference::Continuation) {
            append_continuation(archive, log, max_height, report_progress)?;
        }
    }
    let height = archive.manifest.height;
    ensure!(
        height == max_height,
        "no log continues the backup from height {height} to --last-height {max_height}"
    );
    Ok(())
}

/// Extends a backup that ends among the archived blocks of `log` with the rest of those.
fn append_archived(
    archive: &mut Archive,
    (log, source): (&SurvivingLog, &ArchivedLog<'_>),
    max_height: u64,
    report_progress: Progress<'_>,
) -> Result<()> {
    let last_height = log.get_archived_height().min(max_height);
    if archive.get_next_height() > last_height {
        return Ok(());
    }
    let is_expected = |entry: &Entry| entry.index <= last_height && log.has_archived(entry.into());
    if let Some(last) = archive.read_last_entry()? {
        check_continuation(
            &last,
            source.read_entries(&*log.disk, last.index, is_expected)?.first(),
        )?;
    }
    raise_committed_height(archive, last_height);
    while archive.get_next_height() <= last_height {
        archive.append(source.read_entries(
            &*log.disk,
            archive.get_next_height(),
            is_expected,
        )?)?;
        archive.flush()?;
        report_progress(archive.get_next_height() - 1, log.end.height.min(max_height));
    }
    Ok(())
}

fn append_continuation(
    archive: &mut Archive,
    log: &SurvivingLog,
    max_height: u64,
    report_progress: Progress<'_>,
) -> Result<()> {
    raise_committed_height(archive, log.get_committed_height());
    loop {
        let mut entries = log.read_page(archive.get_next_height())?;
        entries.retain(|entry| entry.index <= max_height);
        if entries.is_empty() {
            return archive.flush();
        }
        archive.append(entries)?;
        report_progress(archive.get_next_height() - 1, max_height);
    }
}

/// Records that the backup's blocks up to `height` are committed, and that later additions are not.
fn raise_committed_height(archive: &mut Archive, height: u64) {
    let manifest = &mut archive.manifest;
    manifest.committed_height = Some(manifest.get_committed_height().max(height));
}
