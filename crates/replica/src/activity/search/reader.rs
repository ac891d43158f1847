//! Finds a page of the events that match a [`ListQuery`].

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_types::service::{ListPage, ListQuery, ListSubject};
use zledger_types::view::RegionView;
use zledger_types::{BankId, Event, Outcome, Position, Request, Transfer};

use super::Version;
use super::keys::{Class, Key, Term, list_conditions, visit_terms};
use crate::activity::ActivityReader;
use crate::activity::epochs::EpochStarts;
use crate::activity::reader::{MAX_PAGE_DETAILS_BYTES, MAX_PAGE_WEIGHT, Segment};
use crate::activity::tree::{FANOUT, list_children};
use crate::history::{History, HistoryReader};

/// An event that a listing has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Match {
    pub position: Position,
    pub time_ms: u64,
    pub event: Event<'static>,
}

/// A short-lived view of the history at one height, in which every complete segment is indexed.
pub(crate) struct SearchReader<'a> {
    /// Fixes that height, and describes the matches as of it.
    pub history_reader: HistoryReader<'a>,
    /// It may have later blocks.
    activity: ActivityReader<'a>,
    /// It may have later segments than `activity`.
    version: Arc<Version>,
}

/// A leaf, and a bit for each of its segments that may have a term.
type LeafPosting = (u64, u32);

impl<'a> SearchReader<'a> {
    /// Advances both indexes to the executed height. Returns `None` if the time `has_expired` first.
    pub fn catch_up(
        history: &'a History,
        has_expired: impl Fn() -> bool,
    ) -> io::Result<Option<Self>> {
        let history_reader = HistoryReader::new(history);
        let Some(activity) =
            ActivityReader::catch_up(history, |_| false, &has_expired, |step| step())?
        else {
            return Ok(None);
        };
        let index = &history.files.activity.search;
        while !index.index_blocks(history, activity.height)?.is_current {
            if has_expired() {
                return Ok(None);
            }
        }
        Ok(Some(Self { history_reader, activity, version: index.version.lock().clone() }))
    }

    /// Returns up to `limit` matches from `start` on, and the weight of the blocks that it decoded.
    /// A page that reaches [`MAX_PAGE_WEIGHT`] or [`MAX_PAGE_DETAILS_BYTES`] ends early.
    pub fn find_page(
        &self,
        query: &ListQuery,
        start: Option<Position>,
        limit: usize,
    ) -> io::Result<(ListPage<Match>, usize)> {
        let (activity, conditions) = (&self.activity, list_conditions(query));
        let epochs = activity.list_epoch_starts(activity.height)?;
        let range = self.find_range(query, start, &epochs)?;
        let (mut page, mut weight) = (ListPage { items: Vec::new(), next_position: None }, 0);
        let mut index = activity.find_segment(0, |end| end.height >= range.start.height)?.index;
        let (mut postings, mut details_bytes) = (vec![None; conditions[0].len()], 0);
        while !range.is_empty() && index <= activity.version.get_segment_count() {
            index = self.find_next_segment(&conditions[0], &mut postings, index)?;
            let segment = activity.read_segment(index)?;
            let first_position = Position { height: segment.start.height + 1, index: 0 };
            if first_position >= range.end || weight >= MAX_PAGE_WEIGHT {
                page.next_position = Some(first_position).filter(|position| *position < range.end);
                break;
            }
            let mut matches = self.scan_segment(&segment, &conditions, &mut weight)?;
            match query.subject {
                ListSubject::Accounts(_) => self.remove_repeated_openings(index, &mut matches)?,
                ListSubject::OpenHolds { sender, receiver } => {
                    let (_, view) = self.history_reader.get_height_and_view();
                    matches.retain(|found| found.is_open_hold(view, sender, receiver));
                }
                ListSubject::Transfers | ListSubject::AuditTrail(_) => {}
            }
            for found in matches.into_iter().filter(|found| range.contains(&found.position)) {
                if page.items.len() == limit || details_bytes >= MAX_PAGE_DETAILS_BYTES {
                    page.next_position = Some(found.position);
                    return Ok((page, weight));
                }
                details_bytes +=
                    found.event.get_transfer().map_or(0, Transfer::count_details_bytes);
                // An auditor compares the trail with the chain, so it keeps the recorded times.
                let time_ms = match query.subject {
                    ListSubject::AuditTrail(_) => found.time_ms,
                    _ => epochs.get_booking_time_ms(found.time_ms),
                };
                page.items.push(Match { time_ms, ..found });
            }
            index += 1;
        }
        Ok((page, weight))
    }

    /// Returns the positions from `start` on that are booked in the period of `query`.
    fn find_range(
        &self,
        query: &ListQuery,
        start: Option<Position>,
        epochs: &EpochStarts,
    ) -> io::Result<Range<Position>> {
        let (activity, (last_height, _)) =
            (&self.activity, self.history_reader.get_height_and_view());
        let find_position = |unix_ms: Option<u64>, default_height: u64| {
            let found = unix_ms
                .map(|unix_ms| activity.find_height_before(epochs.find_packed_time(unix_ms)));
            let height_before = found.transpose()?.map_or(default_height, |(_, height)| height);
            io::Result::Ok(Position { height: height_before + 1, index: 0 })
        };
        let mut first = find_position(query.from_ms, 0)?;
        if let ListSubject::OpenHolds { .. } = query.subject {
            let (_, height) = activity.locate_open_holds(last_height)?;
            first = first.max(Position { height, index: 0 });
        }
        let end = find_position(query.to_ms, last_height)?;
        Ok(start.map_or(first, |start| start.max(first))
            ..end.min(Position { height: last_height + 1, index: 0 }))
    }

    /// Returns the first segment from `first_index` on that may have one of `terms`, or else the
    /// open one. `postings` keeps each term's last posting between calls.
    fn find_next_segment(
        &self,
        terms: &[Term<'_>],
        postings: &mut [Option<LeafPosting>],
        first_index: u64,
    ) -> io::Result<u64> {
        let mut lowest_index = self.activity.version.get_segment_count();
        for (&term, posting) in terms.iter().zip(postings) {
            loop {
                let (leaf, children) = posting.unwrap_or_default();
                let mut indexes = list_children(children).map(|child| leaf * FANOUT + child);
                if let Some(index) = indexes.find(|&index| index >= first_index) {
                    lowest_index = lowest_index.min(index);
                    break;
                }
                let next_leaf = posting.map_or(0, |_| leaf + 1).max(first_index / FANOUT);
                *posting = Some(self.find_next_leaf(term, next_leaf)?);
            }
        }
        Ok(lowest_index)
    }

    /// Extends the tree by a last leaf, which has the recent segments and the open one.
    fn find_next_leaf(&self, term: Term<'_>, first_leaf: u64) -> io::Result<LeafPosting> {
        let (Version { tree, recent_segments }, key) = (&*self.version, term.to_key());
        let own = tree.find_next_leaf(key, first_leaf)?.unwrap_or_else(|| {
            (tree.get_leaf_count(), self.find_recent_children(key) | 1 << recent_segments.len())
        });
        let Term::Account(Class::Transfers, account) = term else { return Ok(own) };
        let other = self.activity.find_next_leaf(account, first_leaf)?;
        Ok(if own.0 == other.0 { (own.0, own.1 | other.1) } else { own.min(other) })
    }

    fn find_recent_children(&self, key: Key) -> u32 {
        let segments = self.version.recent_segments.iter().enumerate();
        segments.map(|(child, keys)| u32::from(keys.binary_search(&key).is_ok()) << child).sum()
    }

    fn scan_segment(
        &self,
        segment: &Segment,
        conditions: &[Vec<Term<'_>>],
        weight: &mut usize,
    ) -> io::Result<Vec<Match>> {
        let mut matches = Vec::new();
        for block in self.activity.read_blocks(self.activity.get_heights(segment)) {
            let block = block?;
            *weight += block.get_weight();
            block.visit_events(|index, event| {
                let mut met_conditions = 0_u32;
                visit_terms(&event, &mut |term| {
                    for (bit, terms) in conditions.iter().enumerate() {
                        met_conditions |= u32::from(terms.contains(&term)) << bit;
                    }
                });
                if met_conditions.count_ones() as usize == conditions.len() {
                    let position = Position { height: block.height(), index };
                    let time_ms = block.record.header.time_ms;
                    matches.push(Match { position, time_ms, event: event.into_owned() });
                }
            });
        }
        Ok(matches)
    }

    /// Keeps the first opening of each account. `matches` are all those of the segment `index`.
    fn remove_repeated_openings(&self, index: u64, matches: &mut Vec<Match>) -> io::Result<()> {
        let get_key = |found: &Match| {
            let account = found.get_opened_account().expect("only openings match");
            Term::Account(Class::Openings(None), account).to_key()
        };
        let mut new_keys: BTreeSet<_> = matches.iter().map(get_key).collect();
        let keys = Vec::from_iter(new_keys.iter().copied());
        let (tree, leaf) = (&self.version.tree, index / FANOUT);
        let earlier_children = (1_u32 << (index % FANOUT)) - 1;
        let mut postings = Vec::new();
        if leaf < tree.get_leaf_count() {
            postings = tree.levels[0].find_postings(leaf, &keys)?;
            postings.retain(|posting| posting.children & earlier_children != 0);
        } else {
            new_keys.retain(|&key| self.find_recent_children(key) & earlier_children == 0);
        }
        for (level, node) in tree.list_covering_nodes(leaf) {
            postings.extend(level.find_postings(node, &keys)?);
        }
        postings.iter().for_each(|posting| _ = new_keys.remove(&posting.account));
        matches.retain(|found| new_keys.remove(&get_key(found)));
        Ok(())
    }
}

impl Match {
    fn is_open_hold(
        &self,
        view: &RegionView,
        sender: Option<BankId>,
        receiver: Option<BankId>,
    ) -> bool {
        let (&Event::Request { outcome: Outcome::Held { sequence }, .. }, Some(transfer)) =
            (&self.event, self.event.get_transfer())
        else {
            return false;
        };
        let destination = transfer.credit_account.region();
        sender.is_none_or(|bank| bank == transfer.debit_account.bank())
            && receiver.is_none_or(|bank| bank == transfer.credit_account.bank())
            && !view.is_resolved(destination, sequence)
            && view.channels[destination.index()]
                .cancellations
                .masks
                .find_reason(sequence)
                .is_none()
    }

    pub fn get_opened_account(&self) -> Option<zledger_types::AccountId> {
        let Event::Request { request, .. } = &self.event else { return None };
        let Request::OpenAccount(account, _) = **request else { return None };
        Some(account)
    }
}
