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

/// Copies the whole log in `data_directory`, whose replica must be stopped. Its last blocks may be
/// uncommitted. They are included, because the replica may not know that they were acknowledged.
pub fn copy_from_disk(
    archive: &mut Archive,
    data_directory: &Path,
    report_progress: Progress<'_>,
) -> Result<()> {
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
    fn most_recent_log_wins_over_a_longer_log_of_a_deposed_leader() {
        let (deposed, successor): (&[u64], &[u64]) = (&[1, 1, 1, 1], &[1, 2, 2]);
        assert_eq!(copy_logs(&[&[1], successor, deposed, &[1, 2]]).unwrap(), successor);
        let error = copy_logs(&[deposed, successor]).unwrap_err().to_string();
        assert!(error.contains("more recent than the backup"), "{error}");
    }
}
