//! Starts or extends a backup, from a running region or from the disk of a stopped replica.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use zledger_client::{Client, Error};
use zledger_consensus::Entry;
use zledger_replica::{ArchiveSettings, ArchivedLog, LogPage};
use zledger_types::Genesis;
use zledger_types::encoding::Format;

use crate::archive::decode_head;
use crate::overlay::OverlayDisk;
use crate::surviving_log::{Difference, SurvivingLog};
use crate::{Archive, Progress};

/// How much of its earlier files one online run verifies. It lets a backup of any size run often.
pub(crate) const SCRUB_BYTES: u64 = 256 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
    let head = decode_head(&encoded_head)?.head;
    ensure!(head.region == archive.region, describe_wrong_url(region));
    let last_height = head.height();
    let leader = client.get_status(region).await?.leader.map(usize::from);
    let mut indexes = Vec::from_iter(replica_indexes.rev());
    indexes.sort_by_key(|&index| Some(index) == leader);
    let clients = indexes.into_iter().map(|index| client.pin_replica(region, index));
    let clients = clients.collect::<Result<_, _>>()?;
    let mut source = Source::new(region, clients, bytes_per_second);

    if let Some(last) = archive.read_last_entry()? {
        let actual = source.read_page(last.index, last.index).await;
        check_continuation(
            &last,
            actual.context("cannot read the backup's last block from the region")?.first(),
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
/// directories that were moved aside from there. Those that the replica has archived come from the
/// destinations in `settings`. It then fails if the backup may still lack any.
///
/// The last blocks may be uncommitted. They are included, because the replica may not know that they
/// were acknowledged. With `max_height`, the backup ends there instead.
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
        check_continuation(&last, source.read_entries(last.index, is_expected)?.first())?;
    }
    while archive.get_next_height() <= last_height {
        archive.append(source.read_entries(archive.get_next_height(), is_expected)?)?;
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

/// Two Raft logs that share an entry also share all entries before it.
pub(crate) fn check_continuation(last: &Entry, actual: Option<&Entry>) -> Result<()> {
    ensure!(
        actual == Some(last),
        "the source has another block at height {} than the backup, as after a restore of the \
         region; keep this backup, and start a new one in an empty directory",
        last.index
    );
    Ok(())
}

fn describe_wrong_url(region: &str) -> String {
    format!("a URL of region {region} in the cluster file leads to another region")
}

pub(crate) struct Source<'a> {
    region: &'a str,
    /// One for each replica, in order of preference.
    clients: VecDeque<Client>,
    /// Whether the first client's replica has named `region` since that client became the first.
    is_region_checked: bool,
    bytes_per_second: u64,
}

impl<'a> Source<'a> {
    pub fn new(region: &'a str, clients: VecDeque<Client>, bytes_per_second: u64) -> Self {
        Self { region, clients, is_region_checked: false, bytes_per_second }
    }

    /// Tries each replica. Repeats that until the clients' timeout while one is unavailable.
    async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let (start_time, mut retry_start_time) = (Instant::now(), None);
        loop {
            let mut messages = Vec::new();
            let mut is_retryable = false;
            for _ in 0..self.clients.len() {
                match self.request_page(first, last).await {
                    Ok(page) => return self.decode_page(page.as_ref(), start_time).await,
                    Err(error) => {
                        is_retryable |= matches!(error, Error::Unavailable(_))
                            || error.get_problem().is_some_and(|it| it.status == 429);
                        messages.push(error.to_string());
                    }
                }
                self.clients.rotate_left(1);
                self.is_region_checked = false;
            }
            // A hung replica can take the whole timeout, so that begins after the first round.
            let retry_duration = retry_start_time.get_or_insert_with(Instant::now).elapsed();
            let has_time = retry_duration < self.clients[0].get_timeout();
            ensure!(is_retryable && has_time, messages.join("; "));
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Like [`Self::read_page`], with one attempt, whose failure is the client's [`Error`].
    pub async fn read_page_once(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let start_time = Instant::now();
        let page = self.request_page(first, last).await?;
        self.decode_page(page.as_ref(), start_time).await
    }

    /// Fails unless the first client's replica is of `region`.
    pub async fn check_region(&mut self) -> Result<(), Error> {
        if !self.is_region_checked
            && *self.clients[0].get_status(self.region).await?.region != *self.region
        {
            return Err(Error::InvalidReply(describe_wrong_url(self.region)));
        }
        self.is_region_checked = true;
        Ok(())
    }

    /// A page names no region, so its replica is asked for that first.
    async fn request_page(
        &mut self,
        first: u64,
        last: u64,
    ) -> Result<impl AsRef<[u8]> + use<>, Error> {
        self.check_region().await?;
        self.clients[0].get_log_page(self.region, first, last).await
    }

    /// Returns once `bytes_per_second` allows `page`, which was requested at `start_time`.
    async fn decode_page(&self, page: &[u8], start_time: Instant) -> Result<Vec<Entry>> {
        let seconds = page.len() as f64 / self.bytes_per_second as f64;
        sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
        Ok(LogPage::decode(page)?.0)
    }
}
