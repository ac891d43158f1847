//! Starts or extends a backup, from a running region or from the disk of a stopped replica.

use std::cmp::Reverse;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep_until};
use zledger_client::Client;
use zledger_consensus::Entry;
use zledger_replica::LogPage;
use zledger_types::encoding::Format;

use crate::archive::decode_head;
use crate::overlay::OverlayDisk;
use crate::surviving_log::{Difference, SurvivingLog};
use crate::{Archive, Progress};

/// How much of its earlier files one online run verifies. It lets a backup of any size run often.
const SCRUB_BYTES: u64 = 256 << 20;

/// Copies the blocks up to the region's latest certified head, at no more than `bytes_per_second`.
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
    let encoded_head = client.get_certified_head(region).await?.head;
    let last_height = decode_head(&encoded_head)?.head.height();
    let leader = client.get_status(region).await?.leader.map(usize::from);
    let followers = replica_indexes.rev().filter(|&index| Some(index) != leader);
    let followers = followers.map(|index| client.pin_replica(region, index));
    let clients = followers.chain([Ok(client.clone())]).collect::<Result<_, _>>()?;
    let mut source = Source { region, clients, bytes_per_second };

    if let Some(last) = archive.read_last_entry()? {
        let actual = source.read_page(last.index, last.index).await;
        check_continuation(
            &last,
            actual.context("the region lacks the backup's last block")?.first(),
        )?;
    }
    while archive.get_next_height() <= last_height {
        archive.append(source.read_page(archive.get_next_height(), last_height).await?)?;
        report_progress(archive.get_next_height() - 1, last_height);
    }
    archive.manifest.head = Some(encoded_head);
    archive.flush()
}

/// Copies the intact blocks in `data_directory`, whose replica must be stopped, and in the
/// directories that were moved aside from there. It then fails if the backup may still lack any.
///
/// The last blocks may be uncommitted. They are included, because the replica may not know that they
/// were acknowledged.
pub fn copy_from_disk(
    archive: &mut Archive,
    data_directory: &Path,
    report_progress: Progress<'_>,
) -> Result<()> {
    let disk = OverlayDisk::lock_directory(data_directory)?;
    let mut logs = SurvivingLog::scan_host(disk, data_directory)?;
    ensure!(!logs.iter().all(SurvivingLog::is_lost), "{data_directory:?} has no readable log");
    logs.sort_by_key(|log| Reverse(log.end));
    let mut messages = Vec::new();
    for log in &logs {
        let mut difference = log.find_difference(archive)?;
        if difference == Some(Difference::Continuation) {
            append_continuation(archive, log, report_progress)?;
            difference = log.find_difference(archive)?;
        }
        messages.extend(difference.map(|it| log.describe_difference(it, archive)));
    }
    ensure!(messages.is_empty(), messages.join("\n"));
    Ok(())
}

fn append_continuation(
    archive: &mut Archive,
    log: &SurvivingLog,
    report_progress: Progress<'_>,
) -> Result<()> {
    loop {
        let entries = log.read_page(archive.get_next_height())?;
        if entries.is_empty() {
            return archive.flush();
        }
        archive.append(entries)?;
        report_progress(archive.get_next_height() - 1, log.end.height);
    }
}

/// Two Raft logs that share an entry also share all entries before it.
fn check_continuation(last: &Entry, actual: Option<&Entry>) -> Result<()> {
    ensure!(
        actual == Some(last),
        "the source has another block at height {} than the backup, as after a restore of the \
         region; keep this backup, and start a new one in an empty directory",
        last.index
    );
    Ok(())
}

struct Source<'a> {
    region: &'a str,
    /// In order of preference. The last one retries on every replica.
    clients: Vec<Client>,
    bytes_per_second: u64,
}

impl Source<'_> {
    /// Drops each client that fails, except the last.
    async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let start_time = Instant::now();
        let page = loop {
            match self.clients[0].get_log_page(self.region, first, last).await {
                Err(_) if self.clients.len() > 1 => _ = self.clients.remove(0),
                result => break result?,
            }
        };
        let duration = Duration::from_secs_f64(page.len() as f64 / self.bytes_per_second as f64);
        sleep_until(start_time + duration).await;
        Ok(LogPage::decode(&page)?.0)
    }
}
