//! Extends a backup continuously with the blocks that its region commits.
//!
//! A step compares the backup's end with one replica. That read is linearizable, so it both detects
//! a rewritten history, and makes the replica's height cover everything acknowledged before the
//! step. The step then copies up to that height, without waiting for a certified head.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use tokio::time::{Instant, sleep, sleep_until};
use zledger_client::Client;
use zledger_types::TreeHead;

use crate::archive::decode_head;
use crate::copy::SCRUB_BYTES;
use crate::source::Source;
use crate::{Archive, Manifest};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
/// A step that is catching up stores its progress after this time.
const MAX_STEP_DURATION: Duration = Duration::from_secs(1);
/// A region certifies a head about this often.
const HEAD_INTERVAL: Duration = Duration::from_secs(1);
/// Doubles with each failure, up to the client's timeout, until the backup is current again.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The follower verifies one of its earlier files, and its tail, this often.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the attempts to move from the leader to a follower, which may be unreachable.
const LEADER_AVOIDANCE_INTERVAL: Duration = Duration::from_secs(10);

/// The result of one step.
pub enum FollowEvent<'a> {
    /// This state is durable.
    Stored(&'a Manifest),
    /// The replica with this index failed, and the next one is tried.
    ReplicaFailed(usize, &'a anyhow::Error),
}

/// Follows the region of `archive` through its `replica_count` replicas, at no more than
/// `bytes_per_second`. It returns only an error that no retry can end: a rewritten history, a
/// refused credential, or a damaged file, or a failure of the backup's disk or of `report_event`.
pub async fn follow_region(
    archive: &mut Archive,
    client: &Client,
    replica_count: usize,
    bytes_per_second: u64,
    mut report_event: impl FnMut(FollowEvent<'_>) -> Result<()>,
) -> Result<Infallible> {
    let region = &archive.manifest.region.clone();
    ensure!(replica_count > 0, "the cluster file lists no replica of {region}");
    let replicas = (0..replica_count).map(|index| client.pin_replica(region, index));
    let replicas = replicas.collect::<Result<Vec<_>, _>>()?;
    archive.scrub_files(SCRUB_BYTES)?;
    let mut scrub_due_at = Instant::now() + SCRUB_INTERVAL;
    let source = Source::new(archive, [].into(), bytes_per_second, false)?;
    let mut follower =
        Follower { archive, source, pending_head: None, head_due_at: Instant::now() };
    let (mut index, mut timeout) = (replica_count - 1, INITIAL_TIMEOUT);
    let max_timeout = client.get_timeout();
    let mut leader_avoidance_due_at = Instant::now();
    // Both count since the last success.
    let (mut failure_count, mut refusing_replicas) = (0, BTreeSet::new());
    loop {
        if scrub_due_at <= Instant::now() {
            follower.archive.scrub_tail()?;
            follower.archive.scrub_files(1)?;
            scrub_due_at = Instant::now() + SCRUB_INTERVAL;
        }
        let (start_time, next_index) = (Instant::now(), (index + 1) % replica_count);
        let client = replicas[index].with_timeout(timeout);
        match follower.run_step(&client).await {
            Ok(Step { is_current, leader }) => {
                (failure_count, refusing_replicas) = (0, BTreeSet::new());
                report_event(FollowEvent::Stored(follower.archive.manifest()))?;
                if leader == Some(index) && leader_avoidance_due_at <= start_time {
                    index = next_index;
                    leader_avoidance_due_at = start_time + LEADER_AVOIDANCE_INTERVAL;
                }
                if is_current {
                    timeout = INITIAL_TIMEOUT;
                }
                if is_current || follower.archive.get_next_height() == 1 {
                    sleep_until(start_time + STEP_INTERVAL).await;
                }
            }
            Err(error) if is_transient(&error) => {
                failure_count += 1;
                // Replicas get a new certificate authority one at a time, so each must be tried.
                if error.downcast_ref().is_some_and(zledger_client::Error::is_certificate_refused) {
                    refusing_replicas.insert(index);
                    if failure_count >= replica_count && 2 * refusing_replicas.len() > replica_count
                    {
                        return Err(error);
                    }
                }
                report_event(FollowEvent::ReplicaFailed(index, &error))?;
                // The region may return from a restore, without this head.
                follower.pending_head = None;
                if start_time.elapsed() >= timeout {
                    timeout = (timeout * 2).min(max_timeout);
                }
                index = next_index;
                sleep(RETRY_DELAY).await;
            }
            Err(error) => return Err(error),
        }
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref::<zledger_client::Error>().is_some_and(|error| {
        error.get_problem().is_none_or(|problem| !matches!(problem.status, 400 | 401 | 403))
    })
}

struct Follower<'a> {
    archive: &'a mut Archive,
    source: Source,
    /// The tree and the encoding of a certified head whose blocks are not all copied.
    pending_head: Option<(TreeHead, String)>,
    head_due_at: Instant,
}

struct Step {
    is_current: bool,
    leader: Option<usize>,
}

impl Follower<'_> {
    async fn run_step(&mut self, client: &Client) -> Result<Step> {
        let (started_at, start_time) = (Timestamp::now(), Instant::now());
        let (archive, source) = (&mut *self.archive, &mut self.source);
        let region = &archive.manifest.region.clone();
        source.select_replica(client.clone()).await?;
        let is_head_due = archive.manifest.head.is_none() || self.head_due_at <= start_time;
        if is_head_due && self.pending_head.is_none() {
            // Also after a failure, so that a region that certifies no head is still copied.
            self.head_due_at = start_time + HEAD_INTERVAL;
            let head = client.get_certified_head(region).await?.head;
            self.pending_head = Some((decode_head(&head)?.head.blocks, head));
        }
        let has_blocks = archive.get_next_height() > 1;
        source.verify_backup(archive).await?;
        let status = client.get_status(region).await?;
        let deadline = Instant::now() + MAX_STEP_DURATION;
        while archive.get_next_height() <= status.height && Instant::now() < deadline {
            archive.append(source.read_page(archive.get_next_height(), status.height).await?)?;
        }
        let next_height = archive.get_next_height();
        if let Some((tree, head)) = self.pending_head.take_if(|(tree, _)| tree.size < next_height) {
            source.verify_head(tree).await?;
            archive.manifest.head = Some(head);
        }
        // Without a last block there was no linearizable read, so `status` may be stale.
        let is_current = has_blocks && status.height < next_height;
        // Blocks that no signature covers cannot be verified by themselves.
        if archive.manifest.head.is_some() {
            archive.flush_tail(is_current.then_some(started_at))?;
        }
        Ok(Step { is_current, leader: status.leader.map(usize::from) })
    }
}
