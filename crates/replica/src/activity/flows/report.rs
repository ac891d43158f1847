//! Reports of the flows of one period.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_types::service::{BankPair, ChannelFlows, FlowReport, HoldPeriod, PairFlows};
use zledger_types::view::RegionView;
use zledger_types::{RegionId, Tally};

use super::items::ItemKind;
use super::read_table_before;
use super::resets::ChannelResets;
use super::table::{Series, Table, Tallies};
use crate::activity::reader::find_first;
use crate::history::History;

/// A view of the flows up to one height.
pub(crate) struct FlowReader<'a> {
    history: &'a History,
    /// Not newer than `current`.
    view: Arc<RegionView>,
    current: Table,
    /// The number of stored tables up to `current`.
    table_count: u64,
}

/// A prefix of a channel: the holds up to the last one before a time, or before a sequence number.
struct Prefix {
    /// It has the holds below this range, and those in it whose second is below `end_second`.
    sequences: Range<u64>,
    end_second: u64,
}

impl Prefix {
    fn before_sequence(sequence: u64) -> Self {
        Self { sequences: sequence..sequence, end_second: 0 }
    }

    /// A hold before a reset of the time counts as no later than the first hold after it, and no
    /// later than the bound of that reset.
    fn before_second(series: &Series, resets: &ChannelResets, end_second: u64) -> Self {
        let bounds = resets.bounds.iter().map(|bound| (bound.sent_count, bound.second));
        let earlier = series.resets.iter().copied().chain(bounds).filter(|it| it.1 < end_second);
        let start = earlier.map(|(sequence, _)| sequence).max().unwrap_or(0);
        let next_reset = series.resets.iter().find(|&&(sequence, _)| sequence > start);
        Self { sequences: start..next_reset.map_or(u64::MAX, |reset| reset.0), end_second }
    }

    fn contains(&self, sequence: u64, second: u64) -> bool {
        sequence < self.sequences.start || sequence < self.sequences.end && second < self.end_second
    }

    fn contains_all(&self, series: &Series) -> bool {
        series.end_sequence.checked_sub(1).is_none_or(|last| self.contains(last, series.second))
    }
}

impl<'a> FlowReader<'a> {
    /// Advances the index to the executed height. Returns `None` if the time `has_expired` first.
    pub fn catch_up(
        history: &'a History,
        has_expired: impl Fn() -> bool,
    ) -> io::Result<Option<Self>> {
        let (view, index) = (history.get_view(), &history.files.activity.flows);
        let height = history.get_height().max(view.height);
        while !index.index_blocks(history, height)?.is_current {
            if has_expired() {
                return Ok(None);
            }
        }
        let current = index.current.lock();
        Ok(Some(Self {
            history,
            view,
            current: current.0.clone(),
            table_count: index.tables.len(),
        }))
    }

    /// Reports the channels with every other region.
    pub fn read_report(&self, period: HoldPeriod) -> io::Result<FlowReport> {
        let Table { height, time_ms, .. } = self.current;
        let mut report = FlowReport { height, time_ms, ..FlowReport::default() };
        let regions = (0..).map(RegionId).take(self.view.peers.len());
        for peer in regions.filter(|&region| region != self.view.membership.region) {
            report.outgoing.push(self.read_outgoing(period, peer)?);
            report.incoming.push(self.read_incoming(period, peer)?);
        }
        Ok(report)
    }

    fn read_outgoing(&self, period: HoldPeriod, peer: RegionId) -> io::Result<ChannelFlows> {
        let channel = (self.view.membership.region, peer);
        let resets = ChannelResets::read(self.history, &self.view, channel, self.current.time_ms)?;
        let [start, end] = self.sum_period(period, peer, ItemKind::Hold, &resets)?;
        let sum_before = |kind, sequence| match kind {
            ItemKind::Cancellation => self.sum_cancellations(peer, sequence),
            ItemKind::Hold if sequence == start.end_sequence => Ok(start.tallies.clone()),
            ItemKind::Hold if sequence == end.end_sequence => Ok(end.tallies.clone()),
            _ => Ok(self.sum_prefix(peer, kind, &Prefix::before_sequence(sequence))?.tallies),
        };
        let sum_range = |kind, Range { start, end }| match start < end {
            true => {
                io::Result::Ok(subtract_tallies(sum_before(kind, end)?, &sum_before(kind, start)?))
            }
            false => Ok(Tallies::new()),
        };
        let all = start.end_sequence..end.end_sequence;
        let mut rows = BTreeMap::<BankPair, PairFlows>::new();
        for ((pair, _), tally) in sum_range(ItemKind::Hold, all.clone())? {
            rows.insert(pair, PairFlows { total: tally, credited: tally, ..PairFlows::default() });
        }
        let sum_open_holds = |holds: Range<u64>| {
            let mut sums = BTreeMap::<BankPair, Tally>::new();
            for range in self.current.reader.list_unresolved_ranges(peer) {
                let unresolved = range.start.max(holds.start)..range.end.min(holds.end);
                for ((pair, _), tally) in sum_range(ItemKind::Hold, unresolved.clone())? {
                    *sums.entry(pair).or_default() += tally;
                }
                for ((pair, _), tally) in sum_range(ItemKind::Cancellation, unresolved)? {
                    subtract_tally(sums.entry(pair).or_default(), tally);
                }
            }
            io::Result::Ok(sums)
        };
        for (pair, tally) in sum_open_holds(all.clone())? {
            rows.entry(pair).or_default().open = tally;
        }
        let later_open_holds = sum_open_holds(all.end..resets.count_earlier_holds())?;
        let refunds = sum_range(ItemKind::Resolution, all.clone())?;
        for ((pair, reason), tally) in
            sum_range(ItemKind::Cancellation, all)?.into_iter().chain(refunds)
        {
            let row = rows.entry(pair).or_default();
            *row.returned.entry(reason.expect("a refund has a reason")).or_default() += tally;
            subtract_tally(&mut row.credited, tally);
        }
        rows.values_mut().for_each(|row| subtract_tally(&mut row.credited, row.open));
        let is_final = period.ends_by(self.current.time_ms)
            && !resets.is_pending
            && rows.values().all(|row| row.open.count == 0)
            && later_open_holds.values().all(|tally| tally.count == 0);
        Ok(ChannelFlows { peer, is_final, end_sequence: end.end_sequence, rows })
    }

    fn read_incoming(&self, period: HoldPeriod, peer: RegionId) -> io::Result<ChannelFlows> {
        let (heads, region) = (&self.view.foreign_heads, self.view.membership.region);
        let source_time_ms = heads.get_head(peer).map(|head| head.time_ms);
        let resets = ChannelResets::read(
            self.history,
            &self.view,
            (peer, region),
            source_time_ms.unwrap_or(0),
        )?;
        let [start, end] = self.sum_period(period, peer, ItemKind::Decision, &resets)?;
        let mut rows = BTreeMap::<BankPair, PairFlows>::new();
        for ((pair, refusal), tally) in subtract_tallies(end.tallies, &start.tallies) {
            let row = rows.entry(pair).or_default();
            row.total += tally;
            *refusal.map_or(&mut row.credited, |reason| row.returned.entry(reason).or_default()) =
                tally;
        }
        let decided_count = self.current.get_series(peer, ItemKind::Decision).end_sequence;
        let has_every_hold = (heads.get_channel(peer, region))
            .is_none_or(|channel| channel.sent_count <= decided_count);
        let is_final = source_time_ms.is_some_and(|time_ms| period.ends_by(time_ms))
            && !resets.is_pending
            && resets.count_earlier_holds() <= decided_count
            && (end.end_sequence < decided_count || has_every_hold);
        Ok(ChannelFlows { peer, is_final, end_sequence: end.end_sequence, rows })
    }

    /// Returns the sums before the start and before the end of `period`.
    fn sum_period(
        &self,
        period: HoldPeriod,
        peer: RegionId,
        kind: ItemKind,
        resets: &ChannelResets,
    ) -> io::Result<[Series; 2]> {
        let series = self.current.get_series(peer, kind);
        let sum_before =
            |second| self.sum_prefix(peer, kind, &Prefix::before_second(series, resets, second));
        let start = period.from_s.map_or(Ok(Series::default()), sum_before)?;
        Ok([start, sum_before(period.to_s.unwrap_or(u64::MAX))?])
    }

    /// Sums the items in `prefix` of an ordered `kind`. It reads the blocks of at most one table.
    fn sum_prefix(&self, peer: RegionId, kind: ItemKind, prefix: &Prefix) -> io::Result<Series> {
        if prefix.contains_all(self.current.get_series(peer, kind)) {
            return Ok(self.current.get_series(peer, kind).clone());
        }
        let mut table = self.read_table_before(self.find_table(peer, kind, prefix)?)?;
        let mut is_complete = false;
        let mut blocks = self.history.scan_blocks(table.height + 1..=self.current.height);
        while !is_complete && let Some(block) = blocks.next().transpose()? {
            table.add_block(self.history, &block, |item| {
                let is_in_series = (item.peer, item.kind) == (peer, kind);
                is_complete |= is_in_series && !prefix.contains(item.sequence, item.second);
                is_in_series && !is_complete
            });
        }
        Ok(table.get_series(peer, kind).clone())
    }

    /// Sums the cancellations of the holds before `sequence`. They lie between the last of those
    /// holds' blocks and its resolution, so it reads the tables of at most one outage.
    fn sum_cancellations(&self, peer: RegionId, sequence: u64) -> io::Result<Tallies> {
        let get_sum = |table: &Table| table.get_series(peer, ItemKind::Cancellation).clone();
        let (prefix, all) = (Prefix::before_sequence(sequence), get_sum(&self.current).tallies);
        if all.is_empty() || prefix.contains_all(self.current.get_series(peer, ItemKind::Hold)) {
            return Ok(all);
        }
        let mut index = self.find_table(peer, ItemKind::Hold, &prefix)?;
        let mut table = self.read_table_before(index)?;
        let mut sum = get_sum(&table);
        while table.reader.list_unresolved_ranges(peer).any(|range| range.start < sequence)
            && table.get_series(peer, ItemKind::Cancellation).tallies != all
        {
            index += 1;
            table = self.read_table_before(index)?;
            let items = table.cancellations.iter();
            items
                .filter(|item| item.peer == peer && item.sequence < sequence)
                .for_each(|item| sum.add_item(item));
        }
        Ok(sum.tallies)
    }

    /// Returns the index of the first table that has an item after `prefix`.
    fn find_table(&self, peer: RegionId, kind: ItemKind, prefix: &Prefix) -> io::Result<u64> {
        find_first(0..self.table_count, |index| {
            Ok(!prefix.contains_all(self.read_table_before(index + 1)?.get_series(peer, kind)))
        })
    }

    /// The current table follows the stored ones.
    fn read_table_before(&self, index: u64) -> io::Result<Table> {
        match index > self.table_count {
            true => Ok(self.current.clone()),
            false => read_table_before(&self.history.files.activity.flows.tables, index),
        }
    }
}

/// Returns the tallies of the items that `sum` has and its `prefix` lacks.
fn subtract_tallies(mut sum: Tallies, prefix: &Tallies) -> Tallies {
    prefix.iter().for_each(|(key, &tally)| subtract_tally(sum.entry(*key).or_default(), tally));
    sum.retain(|_, tally| tally.count > 0);
    sum
}

fn subtract_tally(sum: &mut Tally, part: Tally) {
    *sum = sum.checked_sub(part).expect("`part` counts a subset of the holds of `sum`");
}
