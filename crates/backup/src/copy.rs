//! Starts or extends a backup, from a running region or from the disk of a stopped replica.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep_until};
use zledger_client::Client;
use zledger_consensus::{Entry, LogSource};
use zledger_replica::LogPage;
use zledger_storage::{FileSystemDisk, Log, LogOptions, LogReader};
use zledger_types::encoding::Format;

use crate::archive::decode_head;
use crate::{Archive, Progress};

const DISK_READ_BYTES: u64 = 4 << 20;

/// Copies the blocks up to the region's latest certified head, at no more than `bytes_per_second`.
/// `replica_indexes` lists the region's replicas, of which the followers are asked first.
pub async fn copy_from_cluster(
    archive: &mut Archive,
    client: &Client,
    replica_indexes: impl DoubleEndedIterator<Item = usize>,
    bytes_per_second: u64,
    report_progress: Progress<'_>,
) -> Result<()> {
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

/// Copies the whole log in `data_directory`, whose replica must be stopped. Its last blocks may be
/// uncommitted. They are included, because the replica may not know that they were acknowledged.
pub fn copy_from_disk(
    archive: &mut Archive,
    data_directory: &Path,
    max_height: Option<u64>,
    report_progress: Progress<'_>,
) -> Result<()> {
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
    }
    while archive.get_next_height() <= last_height {
        archive.append(log.read_entries(
            archive.get_next_height(),
            last_height + 1,
            DISK_READ_BYTES,
        )?)?;
        report_progress(archive.get_next_height() - 1, last_height);
    }
    archive.flush()
}

/// Returns the last entry of `log` if that log is more recent than one that ends with `last`.
///
/// Logs are compared as in an election, by the term of their last entry and only then by length. A
/// deposed leader's log can be the longest, and still lack what its successor acknowledged.
pub(crate) fn find_later_end(log: &LogReader, last: &Entry) -> io::Result<Option<Entry>> {
    let end = read_entry(log, log.get_last_index())?;
    Ok(end.filter(|end| (end.term, end.index) > (last.term, last.index)))
}

fn read_entry(log: &LogReader, height: u64) -> io::Result<Option<Entry>> {
    match (1..=log.get_last_index()).contains(&height) {
        true => log.read_entries(height, height + 1, 0).map(|mut entries| entries.pop()),
        false => Ok(None),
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

pub(crate) struct Source<'a> {
    pub region: &'a str,
    /// In order of preference. The last one retries on every replica.
    pub clients: Vec<Client>,
    pub bytes_per_second: u64,
}

impl Source<'_> {
    /// Drops each client that fails, except the last.
    pub async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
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
        }
        let files = archive.read_files().collect::<Result<Vec<_>>>()?;
        Ok(files.iter().flatten().map(|entry| entry.term).collect())
    }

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
    }
}
