//! Reads a running region's log, and proves that each page continues the backup's chain.
//!
//! A log entry has no hash of its predecessors, so equal last entries do not exclude a rewrite of an
//! earlier block. Each page is therefore followed by a comparison of the tree of block headers.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use zledger_client::api::{ProblemCode, Status, TreeName};
use zledger_client::{Client, Error};
use zledger_consensus::Entry;
use zledger_replica::LogPage;
use zledger_types::encoding::Format;
use zledger_types::{Head, TreeHead};

use crate::Archive;
use crate::archive::decode_head;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(50);
const REMEDY: &str = "keep this backup, and start a new one in an empty directory";

pub(crate) struct Source {
    region: String,
    /// One for each replica, in order of preference.
    clients: VecDeque<Client>,
    /// Whether the first client's replica has named `region` since that client became the first.
    is_region_checked: bool,
    bytes_per_second: u64,
    /// Whether a failed request goes to the next replica, instead of failing with the client's [`Error`].
    has_retries: bool,
    /// The tree of the backup's blocks that were read or compared so far, or that its head covers.
    verified_tree: Option<TreeHead>,
}

impl Source {
    pub fn new(
        archive: &Archive,
        clients: VecDeque<Client>,
        bytes_per_second: u64,
        has_retries: bool,
    ) -> Result<Self> {
        let head = archive.manifest.head.as_deref().map(decode_head).transpose()?;
        Ok(Self {
            region: archive.manifest.region.clone(),
            clients,
            is_region_checked: false,
            bytes_per_second,
            has_retries,
            verified_tree: head.map(|certified| certified.head.blocks),
        })
    }

    /// Reads from `client` alone from now on. Fails unless its replica is of the backup's region.
    pub async fn select_replica(&mut self, client: Client) -> Result<()> {
        (self.clients, self.is_region_checked) = ([client].into(), false);
        Ok(self.check_region().await?)
    }

    /// Waits for a certified head of every block that was committed before this call. Returns it
    /// with its encoding in Base64.
    pub async fn read_current_head(&mut self) -> Result<(Head, String)> {
        // The first read is linearizable, so the same replica's height then covers those blocks.
        let read_head = async |source: &Self| {
            let head = source.clients[0].get_certified_head(&source.region).await?.head;
            Ok((head, source.clients[0].get_status(&source.region).await?.height))
        };
        let (mut encoded, height) = self.send_request(read_head).await?;
        let deadline = Instant::now() + self.clients[0].get_timeout();
        loop {
            let head = decode_head(&encoded)?.head;
            if head.height() >= height {
                return Ok((head, encoded));
            }
            ensure!(
                Instant::now() < deadline,
                "the region has committed height {height}, but certifies no head above height {}",
                head.height()
            );
            sleep(HEAD_POLL_INTERVAL).await;
            (encoded, _) = self.send_request(read_head).await?;
        }
    }

    /// Fails unless the region's chain has every block of `archive`, which are then committed. It
    /// reads the last block, and those that no verified tree covers. That read is linearizable.
    pub async fn verify_backup(&mut self, archive: &mut Archive) -> Result<()> {
        let Some(last) = archive.read_last_entry()? else { return Ok(()) };
        let first_height = self.verified_tree.map_or(0, |tree| tree.size) + 1;
        if first_height < last.index {
            for entries in archive.read_files_from(first_height) {
                self.compare_entries(&entries?).await?;
            }
        }
        self.compare_entries(&[last]).await?;
        archive.manifest.committed_height = None;
        Ok(())
    }

    async fn compare_entries(&mut self, mut entries: &[Entry]) -> Result<()> {
        while let Some((first, last)) = entries.first().zip(entries.last()) {
            let page = self.read_page(first.index, last.index).await.map_err(|error| {
                let is_missing = |it: &Error| it.has_code(ProblemCode::NotFound);
                match error.downcast_ref().is_some_and(is_missing) {
                    true => anyhow::anyhow!(
                        "the region lacks the backup's last block, at height {}, as after a restore \
                         of the region; {REMEDY}: {error}",
                        last.index
                    ),
                    false => error.context("cannot read the backup's last block from the region"),
                }
            })?;
            for (expected, actual) in entries.iter().zip(&page) {
                check_continuation(expected, Some(actual))?;
            }
            entries = &entries[page.len().min(entries.len())..];
        }
        Ok(())
    }

    /// Fails unless the chain that the backup follows has `tree`, which is that of a certified head.
    pub async fn verify_head(&mut self, tree: TreeHead) -> Result<()> {
        let trees = self.send_request(async |source| source.request_trees(tree.size).await).await?;
        self.verify_trees(trees)?;
        ensure!(
            trees[1] == tree,
            "the region's head at height {} is not of the backup's chain; {REMEDY}",
            tree.size
        );
        Ok(())
    }

    /// Returns at least the entry at `first`, and none above `last`, once `bytes_per_second` allows it.
    pub async fn read_page(&mut self, first: u64, last: u64) -> Result<Vec<Entry>> {
        let start_time = Instant::now();
        let request_page = async |source: &Self| {
            let bytes = source.clients[0].get_log_page(&source.region, first, last).await?;
            let page = LogPage::decode(&bytes).map_err(|it| Error::InvalidReply(it.to_string()))?;
            let last = page.0.last().ok_or_else(|| Error::InvalidReply("an empty page".into()))?;
            Ok((source.request_trees(last.index).await?, page.0, bytes.len()))
        };
        let (trees, entries, byte_count) = self.send_request(request_page).await?;
        self.verify_trees(trees)?;
        let seconds = byte_count as f64 / self.bytes_per_second as f64;
        sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
        if self.verified_tree.is_none_or(|tree| tree.size < trees[1].size) {
            self.verified_tree = Some(trees[1]);
        }
        Ok(entries)
    }

    /// Returns the replica's trees with the size of `verified_tree`, and with `size`.
    async fn request_trees(&self, size: u64) -> Result<[TreeHead; 2], Error> {
        let sizes = [self.verified_tree.map_or(size, |tree| tree.size), size];
        let (client, max_size) = (&self.clients[0], sizes[0].max(size));
        let proofs =
            client.get_consistency_proofs(&self.region, TreeName::Blocks, &sizes, max_size).await?;
        let trees = proofs
            .iter()
            .map(|it| Some(TreeHead { size: it.old.size, root: it.old.root.parse().ok()? }));
        let trees = trees.collect::<Option<Vec<_>>>().and_then(|trees| trees.try_into().ok());
        trees.ok_or_else(|| Error::InvalidReply(format!("expected the trees of sizes {sizes:?}")))
    }

    fn verify_trees(&self, [actual, _]: [TreeHead; 2]) -> Result<()> {
        ensure!(
            self.verified_tree.is_none_or(|expected| expected == actual),
            "the source has another block at height {} or below than the backup, as after a \
             restore of the region or a rewrite of its chain; {REMEDY}",
            actual.size
        );
        Ok(())
    }

    /// With `has_retries`, tries each replica, and repeats that until the clients' timeout while one
    /// is unavailable.
    async fn send_request<T>(
        &mut self,
        request: impl AsyncFn(&Self) -> Result<T, Error>,
    ) -> Result<T> {
        let mut retry_start_time = None;
        loop {
            let mut messages = Vec::new();
            let mut is_retryable = false;
            for _ in 0..self.clients.len() {
                let result = match self.check_region().await {
                    Ok(()) => request(self).await,
                    Err(error) => Err(error),
                };
                match result {
                    Err(error) if self.has_retries => {
                        is_retryable |= matches!(error, Error::Unavailable(_))
                            || error.get_problem().is_some_and(|it| it.status == 429);
                        messages.push(error.to_string());
                    }
                    result => return Ok(result?),
                }
                self.clients.rotate_left(1);
                self.is_region_checked = false;
            }
            // A hung replica can take the whole timeout, so that begins after the first round.
            let retry_duration = retry_start_time.get_or_insert_with(Instant::now).elapsed();
            let client = self.clients.front().context("the cluster file lists no replica")?;
            ensure!(is_retryable && retry_duration < client.get_timeout(), messages.join("; "));
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// A page names no region, so its replica is asked for that first.
    async fn check_region(&mut self) -> Result<(), Error> {
        if !self.is_region_checked {
            read_status(&self.clients[0], &self.region).await?;
        }
        self.is_region_checked = true;
        Ok(())
    }
}

/// Fails unless a source's entry `actual` is the backup's entry `expected`.
pub(crate) fn check_continuation(expected: &Entry, actual: Option<&Entry>) -> Result<()> {
    ensure!(
        actual == Some(expected),
        "the source has another block at height {} than the backup, as after a restore of the \
         region; {REMEDY}",
        expected.index
    );
    Ok(())
}

/// Fails unless the replica that answers is of `region`.
pub(crate) async fn read_status(client: &Client, region: &str) -> Result<Status, Error> {
    // A pinned client does not compare the region itself.
    let cause = match client.get_status(region).await {
        Ok(status) if status.region != region => format!("the reply has region {}", status.region),
        Err(Error::InvalidReply(cause)) => cause,
        result => return result,
    };
    Err(Error::InvalidReply(format!(
        "{cause}; check whether a URL of {region} in the cluster file leads to another region"
    )))
}
