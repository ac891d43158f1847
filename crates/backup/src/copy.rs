//! Starts or extends a backup, from a running region or from the disk of a stopped replica.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use zledger_client::{Client, Error};
use zledger_consensus::Entry;
use zledger_replica::LogPage;
use zledger_types::encoding::Format;

use crate::archive::decode_head;
use crate::overlay::OverlayDisk;
use crate::surviving_log::{Difference, SurvivingLog};
use crate::{Archive, Progress};

/// How much of its earlier files one online run verifies. It lets a backup of any size run often.
const SCRUB_BYTES: u64 = 256 << 20;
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
    let mut source = Source { region, clients, is_region_checked: false, bytes_per_second };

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
/// directories that were moved aside from there. It then fails if the backup may still lack any.
///
/// The last blocks may be uncommitted. They are included, because the replica may not know that they
/// were acknowledged.
pub fn copy_from_disk(
    archive: &mut Archive,
    data_directory: &Path,
    max_height: Option<u64>,
    report_progress: Progress<'_>,
) -> Result<()> {
<<<<<<< HEAD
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
||||||| 8c602e51
    let disk = FileSystemDisk::new(data_directory).context("the replica must be stopped")?;
    let (_, log) = Log::open(Arc::new(disk), LogOptions::default())
        .with_context(|| format!("cannot open the log in {data_directory:?}"))?;
    let last_height = log.get_last_index();
    if let Some(last) = archive.read_last_entry()? {
        let Some(last_term) = find_later_end(&log, &last)?.map(|entry| entry.term) else {
            return Ok(());
        };
        ensure!(
            read_entry(&log, last.index)?.as_ref() == Some(&last),
            "the replica's log is from term {last_term}, and so more recent than the backup, but \
             lacks the backup's last block, at height {} of term {}; keep this backup, start a new \
             one from this disk in an empty directory, and extend that from every other disk",
            last.index,
            last.term
        );
=======
    let disk = FileSystemDisk::new(data_directory).context("the replica must be stopped")?;
    let (_, log) = Log::open(Arc::new(disk), LogOptions::default())
        .with_context(|| format!("cannot open the log in {data_directory:?}"))?;
    let last_height = max_height.unwrap_or(log.get_last_index());
    let heights = archive.manifest.height.max(1)..=log.get_last_index();
    ensure!(
        max_height.is_none_or(|height| heights.contains(&height)),
        "--last-height {last_height} is outside of {heights:?}, from the backup's end to the log's"
    );
    let (first_height, required_height) = (log.get_first_index(), archive.manifest.height.max(1));
    ensure!(
        first_height <= required_height,
        "the blocks below height {first_height} are only in the replica's archive, which --from-disk \
         does not read, and the backup ends at height {}; extend a backup that reaches height \
         {first_height}, or copy them from a running region with --region",
        archive.manifest.height
    );
    if let Some(last) = archive.read_last_entry()? {
        let Some(last_term) = find_later_end(&log, &last)?.map(|entry| entry.term) else {
            return Ok(());
        };
        ensure!(
            read_entry(&log, last.index)?.as_ref() == Some(&last),
            "the replica's log is from term {last_term}, and so more recent than the backup, but \
             lacks the backup's last block, at height {} of term {}; keep this backup, start a new \
             one from this disk in an empty directory, and extend that from every other disk",
            last.index,
            last.term
        );
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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
pub(crate) fn check_continuation(last: &Entry, actual: Option<&Entry>) -> Result<()> {
    ensure!(
        actual == Some(last),
        "the source has another block at height {} than the backup, as after a restore of the \
         region; keep this backup, and start a new one in an empty directory",
        last.index
    );
    Ok(())
}

<<<<<<< HEAD
fn describe_wrong_url(region: &str) -> String {
    format!("a URL of region {region} in the cluster file leads to another region")
}

struct Source<'a> {
    region: &'a str,
    /// One for each replica, in order of preference.
    clients: VecDeque<Client>,
    /// Whether the first client's replica has named `region` since that client became the first.
    is_region_checked: bool,
    bytes_per_second: u64,
||||||| 8c602e51
struct Source<'a> {
    region: &'a str,
    /// In order of preference. The last one retries on every replica.
    clients: Vec<Client>,
    bytes_per_second: u64,
=======
pub(crate) struct Source<'a> {
    pub region: &'a str,
    /// In order of preference. The last one retries on every replica.
    pub clients: Vec<Client>,
    pub bytes_per_second: u64,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}

impl Source<'_> {
<<<<<<< HEAD
    /// Tries each replica. Repeats that until the clients' timeout while one is unavailable.
    async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let (start_time, mut retry_start_time) = (Instant::now(), None);
        loop {
            let mut messages = Vec::new();
            let mut is_retryable = false;
            for _ in 0..self.clients.len() {
                match self.request_page(first, last).await {
                    Ok(page) => {
                        let seconds = page.as_ref().len() as f64 / self.bytes_per_second as f64;
                        sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
                        return Ok(LogPage::decode(page.as_ref())?.0);
                    }
                    Err(error) => {
                        is_retryable |= matches!(error, Error::Unavailable(_))
                            || error.get_problem().is_some_and(|it| it.status == 429);
                        messages.push(error.to_string());
                    }
                }
                self.clients.rotate_left(1);
                self.is_region_checked = false;
||||||| 8c602e51
    /// Drops each client that fails, except the last.
    async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let start_time = Instant::now();
        let page = loop {
            match self.clients[0].get_log_page(self.region, first, last).await {
                Err(_) if self.clients.len() > 1 => _ = self.clients.remove(0),
                result => break result?,
=======
    /// Drops each client that fails, except the last.
    pub async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let start_time = Instant::now();
        let page = loop {
            match self.clients[0].get_log_page(self.region, first, last).await {
                Err(_) if self.clients.len() > 1 => _ = self.clients.remove(0),
                result => break result?,
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
            }
<<<<<<< HEAD
            // A hung replica can take the whole timeout, so that begins after the first round.
            let retry_duration = retry_start_time.get_or_insert_with(Instant::now).elapsed();
            let has_time = retry_duration < self.clients[0].get_timeout();
            ensure!(is_retryable && has_time, messages.join("; "));
            sleep(RETRY_INTERVAL).await;
||||||| 8c602e51
        };
        let duration = Duration::from_secs_f64(page.len() as f64 / self.bytes_per_second as f64);
        sleep_until(start_time + duration).await;
        Ok(LogPage::decode(&page)?.0)
    }
}

#[cfg(test)]
mod tests {
    use zledger_consensus::HardState;
    use zledger_storage::Disk;
    use zledger_types::{Genesis, Region, SigningKey};

    use super::*;

    /// Extends a new backup from one log after another, each given by the terms of its entries.
    /// Returns the backup's terms, or the first error.
    fn copy_logs(logs: &[&[u64]]) -> Result<Vec<u64>> {
        let key = (&SigningKey::from_bytes(&[1; 32])).into();
        let region = Region { name: "sg".into(), banks: Vec::new(), replica_keys: vec![key] };
        let directory = tempfile::tempdir()?;
        let mut archive =
            Archive::open_for_append(directory.path(), &Genesis::new(vec![region])?, "sg")?;
        for terms in logs {
            copy_from_disk(&mut archive, create_log(terms)?.path(), &|_, _| {})?;
=======
        };
        let duration = Duration::from_secs_f64(page.len() as f64 / self.bytes_per_second as f64);
        sleep_until(start_time + duration).await;
        Ok(LogPage::decode(&page)?.0)
    }
}

#[cfg(test)]
mod tests {
    use zledger_consensus::HardState;
    use zledger_storage::Disk;

    use super::*;
    use crate::archive::tests::{create_entry, create_genesis};

    /// Extends a new backup from one log after another, each given by the terms of its entries.
    /// Returns the backup's terms, or the first error.
    fn copy_logs(logs: &[&[u64]]) -> Result<Vec<u64>> {
        let directory = tempfile::tempdir()?;
        let mut archive = Archive::open_for_append(directory.path(), &create_genesis(), "sg")?;
        for terms in logs {
            copy_from_disk(&mut archive, create_log(terms)?.path(), None, &|_, _| {})?;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
        }
    }

<<<<<<< HEAD
    /// A page names no region, so its replica is asked for that first.
    async fn request_page(
        &mut self,
        first: u64,
        last: u64,
    ) -> Result<impl AsRef<[u8]> + use<>, Error> {
        let client = &self.clients[0];
        if !self.is_region_checked && *client.get_status(self.region).await?.region != *self.region
        {
            return Err(Error::InvalidReply(describe_wrong_url(self.region)));
        }
        self.is_region_checked = true;
        client.get_log_page(self.region, first, last).await
||||||| 8c602e51
    fn create_log(terms: &[u64]) -> Result<tempfile::TempDir> {
        let directory = tempfile::tempdir()?;
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path())?);
        Log::format(&disk)?;
        let (mut writer, _) = Log::open(disk, LogOptions::default())?;
        let entries = (1..).zip(terms).map(|(index, &term)| Entry {
            index,
            term,
            context: Default::default(),
            payload: Default::default(),
        });
        let state = HardState { term: terms[terms.len() - 1], ..HardState::default() };
        writer.append(&state, &entries.collect::<Vec<_>>())?;
        writer.sync()?;
        Ok(directory)
    }

    #[test]
    fn most_recent_log_wins_over_a_longer_log_of_a_deposed_leader() {
        let (deposed, successor): (&[u64], &[u64]) = (&[1, 1, 1, 1], &[1, 2, 2]);
        assert_eq!(copy_logs(&[&[1], successor, deposed, &[1, 2]]).unwrap(), successor);
        let error = copy_logs(&[deposed, successor]).unwrap_err().to_string();
        assert!(error.contains("more recent than the backup"), "{error}");
=======
    fn create_log(terms: &[u64]) -> Result<tempfile::TempDir> {
        let directory = tempfile::tempdir()?;
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path())?);
        Log::format(&disk)?;
        let (mut writer, _) = Log::open(disk, LogOptions::default())?;
        let entries = (1..).zip(terms).map(|(index, &term)| Entry {
            index,
            term,
            context: Default::default(),
            payload: Default::default(),
        });
        let state = HardState { term: terms[terms.len() - 1], ..HardState::default() };
        writer.append(&state, &entries.collect::<Vec<_>>())?;
        writer.sync()?;
        Ok(directory)
    }

    #[test]
    fn archived_log_extends_only_a_backup_that_reaches_its_local_part() {
        let data_directory = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(data_directory.path()).unwrap());
        Log::format(&disk).unwrap();
        let options = LogOptions {
            initial_segment_bytes: 1 << 16,
            max_segment_bytes: 1 << 16,
            ..LogOptions::default()
        };
        let (mut writer, reader) = Log::open(disk, options).unwrap();
        let entries: Vec<_> = (1..=40).map(|height| create_entry(height, 1 << 14)).collect();
        for entry in entries.chunks(1) {
            writer.append(&HardState { term: 1, ..HardState::default() }, entry).unwrap();
            writer.sync().unwrap();
        }
        let first_height = reader.find_next_start(0).unwrap();
        reader.discard_before(first_height, 0).unwrap();
        drop((writer, reader));

        let directory = tempfile::tempdir().unwrap();
        let mut archive =
            Archive::open_for_append(directory.path(), &create_genesis(), "sg").unwrap();
        for entry in &entries[..first_height as usize] {
            let error =
                copy_from_disk(&mut archive, data_directory.path(), None, &|_, _| {}).unwrap_err();
            assert!(error.to_string().contains("only in the replica's archive"), "{error}");
            archive.append(vec![entry.clone()]).unwrap();
            archive.flush_tail(None).unwrap();
        }
        copy_from_disk(&mut archive, data_directory.path(), None, &|_, _| {}).unwrap();
        assert!(archive.read_files().flat_map(Result::unwrap).eq(entries));
    }

    #[test]
    fn most_recent_log_wins_over_a_longer_log_of_a_deposed_leader() {
        let (deposed, successor): (&[u64], &[u64]) = (&[1, 1, 1, 1], &[1, 2, 2]);
        assert_eq!(copy_logs(&[&[1], successor, deposed, &[1, 2]]).unwrap(), successor);
        let error = copy_logs(&[deposed, successor]).unwrap_err().to_string();
        assert!(error.contains("more recent than the backup"), "{error}");
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    }
}
