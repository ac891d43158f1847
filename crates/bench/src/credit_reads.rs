//! Reads a drain's credits as their receiving banks do: by id, and in the feed.
//!
//! A drain ends when its holds are final at their source. A destination may still be indexing the
//! credits then, so these reads time that work, and check its result.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow, ensure};
use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use futures_util::future::try_join_all;
use uuid::Uuid;
use zledger_client::{FeedQuery, Origin, Pager, api};

use crate::accounts::{Account, AccountKind, AccountLayout};
use crate::check::{ViolationKind, Violations};
use crate::documents::{build_request, check_content};
use crate::history::{RegionHistory, Status, Timestamp, Transfer};
use crate::parallel::run_jobs;
use crate::session::Session;

/// A source's sample has this many of its last transfers, and about as many from the whole run.
const SAMPLE_SIZE: usize = 32;

/// The credits from other regions in one bank's feed, as far as it has been read.
#[derive(Debug, Default)]
pub struct Feed {
    cursor: Option<String>,
    /// The id, and a digest of the accounts, the amount and the details.
    pub credits: Vec<(Uuid, u64)>,
}

/// The reads that followed one drain.
#[derive(Clone, Debug)]
pub struct CreditReads {
    /// The size of the sample.
    pub read_by_id_count: usize,
    /// When every sampled credit had been read by id.
    pub read_by_id_at: Timestamp,
    /// When every feed had been read to its end.
    pub feeds_read_at: Timestamp,
    /// By region, the length of [`Feed::credits`] at that time.
    pub credit_counts: Vec<usize>,
}

/// Returns the index of the bank whose feed is read. It has a hot account only if all banks do,
/// because the download of half of a backlog would take longer than the indexing.
fn select_feed_bank(layout: &AccountLayout) -> usize {
    layout.get_bank_index(Account::new(0, layout.get_hot_range().end))
}

fn compute_digest(
    accounts: [&api::AccountId; 2],
    amount: &api::Amount,
    details: Option<&str>,
) -> u64 {
    FixedState::default().hash_one((accounts.map(|it| it.as_str()), amount.as_str(), details))
}

fn compute_request_digest(sent: &api::TransferRequest) -> u64 {
    compute_digest(
        [&sent.debit_account, &sent.credit_account],
        &sent.amount,
        sent.details.as_deref(),
    )
}

impl Feed {
    async fn read_to_end(&mut self, session: &Session) -> Result<()> {
        let region = session.get_region_name();
        let mut pager =
            Pager::new(&session.banks[select_feed_bank(&session.context.layout)], region);
        loop {
            let (cursor, limit) = (self.cursor.clone(), Some(api::MAX_BATCH_ITEMS));
            let page = pager.get_events(&FeedQuery { cursor, bank: None, limit }).await;
            let page = page.with_context(|| format!("cannot read a feed in {region}"))?;
            for event in page.events.iter().filter(|event| event.kind == api::EntryKind::Credit) {
                if let Some((debit, amount)) =
                    event.counterparty.as_ref().zip(event.amount.as_ref())
                    && debit.get_region() != region
                {
                    let digest =
                        compute_digest([debit, &event.account], amount, event.details.as_deref());
                    self.credits.push((event.id, digest));
                }
            }
            self.cursor = Some(page.next_cursor);
            if !page.has_more {
                return Ok(());
            }
        }
    }
}

/// Reads the feeds of `regions` to their ends. `sessions` and `feeds` are by region.
pub async fn read_feeds(
    sessions: &[Arc<Session>],
    feeds: &mut [Feed],
    regions: &BTreeSet<usize>,
) -> Result<()> {
    let pairs = sessions.iter().zip(feeds).filter(|(session, _)| regions.contains(&session.region));
    try_join_all(pairs.map(|(session, feed)| feed.read_to_end(session))).await.map(drop)
}

/// Reads the credits of a drain of `directions` that has just ended.
pub async fn read_credits(
    sessions: &[Arc<Session>],
    feeds: &mut [Feed],
    directions: &BTreeSet<(usize, usize)>,
) -> Result<CreditReads> {
    let (layout, clock) = (&sessions[0].context.layout, sessions[0].context.clock);
    let sample = |session: &Arc<Session>| sample_credits(layout, &session.recording.lock().history);
    let transfers = sessions.iter().flat_map(sample).filter(|transfer| {
        directions.contains(&(transfer.debit.get_region(), transfer.credit.get_region()))
    });
    let reads = transfers.map(|it| read_credit(sessions[it.credit.get_region()].clone(), it));
    let reads: Vec<_> = reads.collect();
    let read_by_id_count = reads.len();
    let destinations = directions.iter().map(|&(_, destination)| destination).collect();
    let (read_by_id_at, feeds_read_at) = tokio::try_join!(
        async { run_jobs(SAMPLE_SIZE, reads).await.map(|_| clock.read_time()) },
        async { read_feeds(sessions, feeds, &destinations).await.map(|()| clock.read_time()) },
    )?;
    let credit_counts = feeds.iter().map(|feed| feed.credits.len()).collect();
    Ok(CreditReads { read_by_id_count, read_by_id_at, feeds_read_at, credit_counts })
}

/// Returns transfers of `backlog` steps that their destination must credit.
fn sample_credits(layout: &AccountLayout, history: &RegionHistory) -> Vec<Transfer> {
    let list_newest = || history.backlog_transfers.iter().rev();
    let stride = (list_newest().count() / SAMPLE_SIZE).max(1);
    let records = list_newest().take(SAMPLE_SIZE).chain(list_newest().step_by(stride));
    let held = records.filter(|it| it.acknowledged.is_some_and(|it| it.status == Status::Held));
    let mut transfers: HashMap<_, _> = held.map(|it| (it.transfer.id, it.transfer)).collect();
    history.cancellations.iter().for_each(|record| _ = transfers.remove(&record.transfer.id));
    let is_creditable = |transfer: &Transfer| {
        matches!(layout.get_kind(transfer.credit), AccountKind::Ordinary | AccountKind::Hot)
    };
    transfers.into_values().filter(is_creditable).collect()
}

/// A wrong reply is a violation in the session's record, and no error.
async fn read_credit(session: Arc<Session>, transfer: Transfer) -> Result<()> {
    let (layout, id) = (&session.context.layout, transfer.id);
    let source_region = Some(session.context.get_region_name(transfer.debit.get_region()));
    let origin = Origin { bank: Some(layout.get_bank(transfer.debit)), source_region };
    let client = session.get_owner(transfer.credit);
    let result = match client.get_transfer(session.get_region_name(), id, origin).await {
        Ok(reply) => check_content(layout, &transfer, &reply).and_then(|()| {
            ensure!(reply.status == api::OutcomeStatus::Settled, "it is {:?}", reply.status);
            Ok(())
        }),
        Err(error) if error.has_code(api::ProblemCode::NotFound) => Err(anyhow!("it is not found")),
        Err(error) => return Err(error).with_context(|| format!("cannot read the credit {id}")),
    };
    if let Err(error) = result {
        let description = format_args!("transfer {id}, read by its receiving bank: {error:#}");
        session.recording.lock().violations.add(ViolationKind::MissingCredit, description);
    }
    Ok(())
}

/// Checks that `credits` has exactly the settled ones of the feed bank's transfers in `backlog`.
pub fn check_feed<'a>(
    layout: &AccountLayout,
    credits: &[(Uuid, u64)],
    backlog: impl Iterator<Item = (&'a Transfer, Status)>,
    violations: &mut Violations,
) {
    let (mut digests, mut repeated_ids) = (HashMap::default(), HashSet::default());
    for &(id, digest) in credits {
        repeated_ids.extend(digests.insert(id, digest).map(|_| id));
    }
    let bank = select_feed_bank(layout);
    for (transfer, status) in backlog.filter(|(it, _)| layout.get_bank_index(it.credit) == bank) {
        let (digest, id) = (compute_request_digest(&build_request(layout, transfer)), transfer.id);
        let problem = match (digests.get(&id), status == Status::Settled) {
            (None, true) => "no credit",
            (Some(_), false) => "a credit",
            (Some(&actual), true) if actual != digest => "a credit with other content",
            _ if repeated_ids.contains(&id) => "several credits",
            _ => continue,
        };
        let description = format_args!("transfer {id} is {status:?}, but its feed has {problem}");
        violations.add(ViolationKind::MissingCredit, description);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::tests::build_scenario;
    use crate::history::CANCELLED;

    #[test]
    fn feed_must_have_each_settled_transfer_of_its_bank_once_and_unchanged() {
        let (_, layout) = build_scenario("");
        let build_transfer = |id, index| Transfer {
            id: Uuid::from_u128(id),
            debit: Account::new(0, 0),
            credit: Account::new(1, index),
            amount: 5,
        };
        let bank = select_feed_bank(&layout) as u32;
        let [own, other] = [build_transfer(1, bank), build_transfer(2, bank + 1)];
        let credit = (own.id, compute_request_digest(&build_request(&layout, &own)));
        for (credits, status, expected) in [
            (vec![credit], Status::Settled, None),
            (vec![], CANCELLED, None),
            (vec![], Status::Settled, Some("no credit")),
            (vec![credit], CANCELLED, Some("a credit")),
            (vec![credit, credit], Status::Settled, Some("several credits")),
            (vec![(own.id, 0)], Status::Settled, Some("a credit with other content")),
        ] {
            let mut violations = Violations::default();
            let backlog = [(&own, status), (&other, Status::Settled)].into_iter();
            check_feed(&layout, &credits, backlog, &mut violations);
            let examples: Vec<_> =
                violations.into_list().into_iter().flat_map(|it| it.examples).collect();
            let problems = examples.iter().map(|it| it.rsplit_once(" has ").unwrap().1);
            assert!(problems.eq(expected), "{examples:?}");
        }
    }
}
