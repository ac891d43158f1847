//! Both sides' reports against a list of all holds, on two ledgers with outages and time resets.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_state::{Ledger, Outbox};
use zledger_storage::{Disk, Index, IndexOptions, Log, LogOptions, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::service::{BankPair, EvidencePage, FlowReport, HoldPeriod, PairFlows};
use zledger_types::*;

use super::{FlowIndex, FlowReader};
use crate::activity::{ActivityMaintainer, ActivityReader};
use crate::history::{BlockRecord, ExecutedBlock, Files, History};
use crate::service::evidence::read_traffic;

const REGIONS: [RegionId; 2] = [RegionId(0), RegionId(1)];
const CURRENCIES: [&str; 2] = ["EUR", "USD"];
/// The accounts below this number have the currency of that index. No other exists.
const ACCOUNT_COUNT: u64 = 2;

struct TestRegion {
    ledger: Ledger,
    history: History,
    disk: Arc<dyn Disk>,
    checkpoint: Option<Arc<Checkpoint>>,
}

impl TestRegion {
    fn new(genesis: &Arc<Genesis>, region: RegionId) -> Self {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        Log::format(&disk).unwrap();
        let (_, log) = Log::open(disk.clone(), LogOptions::default()).unwrap();
        let files = Files::open(&disk, REGIONS.len(), &Default::default(), 1).unwrap();
        let index = Index::open(disk.clone(), "ids", IndexOptions::default()).unwrap();
        let ledger = Ledger::new(genesis.clone(), region);
        let history = History::new(
            genesis.clone(),
            log,
            files,
            index,
            &[0; 16],
            usize::MAX,
            ledger.get_view(),
        );
        let (mut this, mut requests) =
            (Self { ledger, history, disk, checkpoint: None }, Vec::new());
        for (bank, number) in
            (1..=2).flat_map(|bank| (0..ACCOUNT_COUNT).map(move |number| (bank, number)))
        {
            let account = AccountId::new(region, BankId(bank), number).unwrap();
            let (currency, id) =
                (CURRENCIES[number as usize].parse().unwrap(), TransferId([0; 16]));
            let amount = Amount::new(1 << 40).unwrap();
            requests.push(Request::OpenAccount(account, currency));
            requests.push(Request::Issue(SupplyChange { id, account, amount, currency }));
        }
        this.execute(Block { requests, ..Block::default() });
        this
    }

    /// Returns the head after a signing point.
    fn execute(&mut self, block: Block) -> Option<Head> {
        let execution = self.ledger.execute(&block, &mut self.history.files.clone()).unwrap();
        let record = BlockRecord::new(execution.header, execution.results, &execution.tree);
        let (block, mut view) = (ExecutedBlock::new(block, record, None), self.ledger.get_view());
        view.global.latest_checkpoint = self.checkpoint.clone();
        self.history.append(block, &[], execution.header_hash, &[], Some(view.into()), 0).unwrap();
        execution.signing_point.map(|signing_point| signing_point.head)
    }

    fn add_signing_point(&mut self) -> Head {
        self.execute(Block { is_signing_point: true, ..Block::default() }).unwrap()
    }

    fn read_channel_batch<ChannelBatch: Format + serde::de::DeserializeOwned>(
        &self,
        peer: RegionId,
        stream: Stream,
        index: u64,
    ) -> ChannelBatch {
        ChannelBatch::decode(&self.history.files.read_channel_batch(peer, stream, index).unwrap())
            .unwrap()
    }

    /// Records the head of `peer`, and delivers up to `max_count` channel batches of its `stream`.
    fn receive(&mut self, peer: &mut Self, stream: Stream, max_count: usize) {
        let (head, region) = (peer.add_signing_point(), self.ledger.get_view().membership.region);
        let (sender, size) = (head.region, head.channels[region.index()].get_tree(stream).size);
        let view = &self.ledger.get_view().peers[sender.index()];
        let head = Arc::new(CertifiedHead { head, signatures: Vec::new() });
        let mut commands =
            vec![Command::Control(Control::RecordHeads { head, dependencies: vec![] })];
        let masks = peer.ledger.get_view().channels[region.index()].cancellations.masks.clone();
        let first_index = match stream {
            Stream::Holds => view.delivered_hold_batches,
            Stream::Outcomes => view.delivered_outcome_batches,
        };
        commands.extend((first_index..size).take(max_count).map(|index| match stream {
            Stream::Holds => {
                let mut channel_batch: HoldBatch = peer.read_channel_batch(region, stream, index);
                channel_batch.mask =
                    masks.get_mask(channel_batch.first_sequence).copied().map(Box::new);
                Command::DeliverHolds(sender, channel_batch)
            }
            Stream::Outcomes => {
                Command::DeliverOutcomes(sender, peer.read_channel_batch(region, stream, index))
            }
        }));
        self.execute(Block { commands, ..Block::default() });
    }

    fn read_report(&self, period: HoldPeriod) -> FlowReport {
        FlowReader::catch_up(&self.history, || false).unwrap().unwrap().read_report(period).unwrap()
    }
}

struct Hold {
    transfer: Transfer,
    second: u64,
    is_cancelled: bool,
}

struct Model {
    rng: SmallRng,
    source: TestRegion,
    destination: TestRegion,
    time: LedgerTime,
    holds: Vec<Hold>,
    /// The number of the source's channel batches whose time is in `holds`.
    channel_batch_count: u64,
    /// The number of holds and the second at each checkpoint, which only a reset causes.
    reset_bounds: Vec<(usize, u64)>,
}

impl Model {
    fn new(version: ProtocolVersion) -> Self {
        let regions = [("a", 1), ("b", 2)].map(|(name, bank)| Region {
            name: name.to_owned(),
            banks: vec![BankId(bank)],
            replica_keys: vec![(&SigningKey::from_bytes(&[bank as u8; 32])).into()],
        });
        let genesis = Arc::new(Genesis::with_protocol_version(regions.into(), version).unwrap());
        let [source, destination] = REGIONS.map(|region| TestRegion::new(&genesis, region));
        let (rng, time) = (SmallRng::seed_from_u64(version.0.into()), LedgerTime::default());
        let (holds, reset_bounds) = (Vec::new(), Vec::new());
        Self { rng, source, destination, time, holds, channel_batch_count: 0, reset_bounds }
    }

    /// Gives both regions a checkpoint with the source's current head.
    fn add_checkpoint(&mut self) {
        let head = CertifiedHead { head: self.source.add_signing_point(), signatures: Vec::new() };
        let checkpoint = Arc::new(Checkpoint {
            ledger: Hash::default(),
            region_names: Vec::new(),
            number: self.source.checkpoint.as_ref().map_or(1, |it| it.number + 1),
            term: 1,
            previous: Hash::default(),
            time_ms: self.time.pack(),
            cut: Cut(vec![Some(head.into()), None]),
        });
        for region in [&mut self.source, &mut self.destination] {
            let file = &region.history.files.checkpoints;
            file.append(&checkpoint.encode(), checkpoint.compute_hash()).unwrap();
            region.checkpoint = Some(checkpoint.clone());
            region.execute(Block::default());
        }
        self.reset_bounds.push((self.holds.len(), self.time.unix_ms / 1000));
    }

    /// Appends a block without holds, at `unix_ms` in `epoch`.
    fn set_time(&mut self, epoch: u16, unix_ms: u64) {
        self.time = LedgerTime { epoch, unix_ms };
        self.source.execute(Block { time_ms: self.time.pack(), ..Block::default() });
    }

    /// Returns `is_final` and the number of holds before `to_s`, at the source and the destination.
    fn summarize_sides(&mut self, to_s: u64) -> [(bool, u64); 2] {
        self.destination.receive(&mut self.source, Stream::Holds, usize::MAX);
        let period = HoldPeriod { from_s: None, to_s: Some(to_s) };
        [self.source.read_report(period).outgoing, self.destination.read_report(period).incoming]
            .map(|it| (it[0].is_final, it[0].rows.values().map(|row| row.total.count).sum()))
    }

    fn send_block(&mut self, mut requests: Vec<Request>) {
        self.time.unix_ms += self.rng.random_range(0..400);
        let max_count = if self.rng.random_bool(0.02) { 400 } else { 5 };
        for _ in 0..self.rng.random_range(0..max_count) {
            let number = self.rng.random_range(0..ACCOUNT_COUNT);
            let payee_number = if self.rng.random_bool(0.1) { ACCOUNT_COUNT } else { number };
            let mut draw_bank = || BankId(self.rng.random_range(1..=2));
            let transfer = Transfer {
                debit_account: AccountId::new(REGIONS[0], draw_bank(), number).unwrap(),
                credit_account: AccountId::new(REGIONS[1], draw_bank(), payee_number).unwrap(),
                id: TransferId(self.rng.random()),
                amount: Amount::new(self.rng.random_range(1..1000)).unwrap(),
                currency: CURRENCIES[number as usize].parse().unwrap(),
                reference: None,
                deadline_ms: None,
            };
            self.holds.push(Hold {
                transfer: transfer.clone(),
                second: self.time.unix_ms / 1000,
                is_cancelled: false,
            });
            requests.push(Request::Transfer(transfer));
        }
        let (time_ms, is_signing_point) = (self.time.pack(), self.rng.random_bool(0.3));
        self.source.execute(Block { time_ms, is_signing_point, requests, commands: Vec::new() });
    }

    /// Cancels about a tenth of the holds that allow it.
    fn cancel_holds(&mut self) {
        let (view, mut requests) = (self.source.ledger.get_view(), Vec::new());
        for (sequence, hold) in (0..).zip(&mut self.holds) {
            if view.channels[1].cancellations.can_cancel(sequence) && self.rng.random_bool(0.1) {
                hold.is_cancelled = true;
                requests.push(Request::Cancel(
                    NumberedHold { sequence, transfer: hold.transfer.clone() }.into(),
                ));
            }
        }
        self.source.execute(Block { requests, ..Block::default() });
    }

    fn set_link(&mut self, mode: LinkMode) {
        let control = Control::SetLinkState(REGIONS[1], LinkState { mode, ..LinkState::default() });
        self.source
            .execute(Block { commands: vec![Command::Control(control)], ..Block::default() });
    }

    /// A hold has the second that its batch records, which from version 3 on is also that of its
    /// block.
    fn read_channel_batch_times(&mut self, first_exact_sequence: usize) {
        self.source.add_signing_point();
        let outbox = self.source.history.files.get_stream(REGIONS[1], Stream::Holds);
        for index in std::mem::replace(&mut self.channel_batch_count, outbox.records.len())
            ..outbox.records.len()
        {
            let channel_batch: HoldBatch =
                self.source.read_channel_batch(REGIONS[1], Stream::Holds, index);
            for sequence in
                (channel_batch.first_sequence as usize..).take(channel_batch.transfers.len())
            {
                let index = sequence - channel_batch.first_sequence as usize;
                let recorded = channel_batch.get_time_ms(index) / 1000;
                let second = std::mem::replace(&mut self.holds[sequence].second, recorded);
                assert!(sequence < first_exact_sequence || second == recorded);
            }
        }
        // At version 2, the open batch of an outage has the time of its first hold.
        let view = self.source.ledger.get_view();
        let channel = &view.channels[1];
        let end = first_exact_sequence.min(self.holds.len());
        let open_holds = self.holds.get_mut(channel.closed_count as usize..end);
        if let Some([first, others @ ..]) = open_holds
            && channel.cancellations.unsent_channel_batches.is_empty()
        {
            others.iter_mut().for_each(|hold| hold.second = first.second);
        }
    }

    /// Returns the rows of the holds at `sequences`, of which those from `end_sequence` on are open.
    fn sum_holds(
        &self,
        sequences: std::ops::Range<usize>,
        end_sequence: usize,
    ) -> BTreeMap<BankPair, PairFlows> {
        let mut rows = BTreeMap::<_, PairFlows>::new();
        for sequence in sequences {
            let Transfer { debit_account, credit_account, amount, currency, .. } =
                self.holds[sequence].transfer;
            let pair = BankPair {
                sender: debit_account.bank(),
                receiver: credit_account.bank(),
                currency,
            };
            let row = rows.entry(pair).or_default();
            row.total.record(amount);
            let tally = match credit_account.number() {
                _ if self.holds[sequence].is_cancelled => {
                    row.returned.entry(Reason::Cancelled).or_default()
                }
                _ if sequence >= end_sequence => &mut row.open,
                ACCOUNT_COUNT => row.returned.entry(Reason::AccountNotFound).or_default(),
                _ => &mut row.credited,
            };
            tally.record(amount);
        }
        rows
    }

    /// A rebuild of the destination delivers each hold with the time in this evidence.
    fn check_evidence_times(&self) {
        for height in (1..=self.source.ledger.height()).step_by(400) {
            let page = read_traffic(&self.source.history, REGIONS[1], height).unwrap();
            let EvidencePage::Blocks(traffic) = page else { panic!("{page:?}") };
            for (hold, time_ms) in traffic.sent_holds {
                assert_eq!(time_ms / 1000, self.holds[hold.sequence as usize].second, "{hold:?}");
            }
        }
    }

    /// Returns whether both sides are final for a random period.
    fn check_period(&mut self) -> bool {
        let mut seconds = [(); 2].map(|()| self.rng.random_range(0..self.time.unix_ms / 900 + 2));
        seconds.sort_unstable();
        let [from_s, to_s] = seconds.map(|second| self.rng.random_bool(0.8).then_some(second));
        let find_sequences = |count: usize| {
            let bounds = [from_s.unwrap_or(0), to_s.unwrap_or(u64::MAX)];
            let [start, end] = bounds.map(|second| {
                let last_index = self.holds[..count].iter().rposition(|hold| hold.second < second);
                let bounds = self.reset_bounds.iter().filter(|bound| bound.1 < second);
                let ends = bounds.map(|bound| bound.0.min(count));
                ends.fold(last_index.map_or(0, |index| index + 1), usize::max)
            });
            start..end
        };
        let resolved_count = self.source.ledger.get_view().peers[1].resolved_count as usize;
        let decided_count = self.destination.ledger.get_view().peers[0].decided_count as usize;
        let period = HoldPeriod { from_s, to_s };
        let outgoing = &self.source.read_report(period).outgoing[0];
        let incoming = &self.destination.read_report(period).incoming[0];
        let sequences = find_sequences(self.holds.len());
        assert_eq!(outgoing.rows, self.sum_holds(sequences.clone(), resolved_count), "{period:?}");
        assert_eq!(incoming.rows, self.sum_holds(find_sequences(decided_count), usize::MAX));
        let is_resolved = (sequences.start
            ..sequences.end.max(self.reset_bounds.last().map_or(0, |it| it.0)))
            .all(|sequence| sequence < resolved_count || self.holds[sequence].is_cancelled);
        assert_eq!(outgoing.is_final, period.ends_by(self.time.pack()) && is_resolved);
        if outgoing.is_final && incoming.is_final && self.time.epoch == 0 {
            assert_eq!(outgoing.rows, incoming.rows);
        }
        outgoing.is_final && incoming.is_final
    }
}

fn create_activation(version: ProtocolVersion) -> Request {
    let action = AdminAction::ActivateProtocolVersion(version);
    let request = AdminRequest { id: TransferId([1; 16]), operator: Default::default(), action };
    Request::Administer(request.into())
}

#[test]
fn both_sides_report_any_period_exactly() {
    for version in ProtocolVersion::list_supported() {
        let (mut model, mut maintainer) = (Model::new(version), ActivityMaintainer::default());
        let mut first_exact_sequence = if version < ProtocolVersion::V3 { usize::MAX } else { 0 };
        let mut final_count = 0;
        for round in 0..120 {
            if round == 45 {
                first_exact_sequence = first_exact_sequence.min(model.holds.len());
                model.send_block(vec![create_activation(ProtocolVersion::V4)]);
                let commands = vec![Command::Control(Control::SetHeadConfirmed(REGIONS[1], true))];
                model.source.execute(Block { commands, ..Block::default() });
            }
            if round == 90 || round == 100 {
                let unix_ms = model.time.unix_ms * 3 / 4;
                model.time = LedgerTime { epoch: model.time.epoch + 1, unix_ms };
            }
            let is_cut = round / 10 % 3 == 1;
            model.set_link(if is_cut { LinkMode::Autonomous } else { LinkMode::Connected });
            (0..10).for_each(|_| model.send_block(Vec::new()));
            model.read_channel_batch_times(first_exact_sequence);
            if round == 90 || round == 100 {
                model.add_checkpoint();
            }
            if is_cut {
                model.cancel_holds();
            } else {
                let [holds, outcomes] = [30, 4].map(|count| model.rng.random_range(0..count));
                model.destination.receive(&mut model.source, Stream::Holds, holds);
                model.source.receive(&mut model.destination, Stream::Outcomes, outcomes);
            }
            maintainer.run_step(&model.source.history, false).unwrap();
            final_count += (0..3).filter(|_| model.check_period()).count();
        }
        model.check_evidence_times();
        assert!(model.holds.iter().filter(|hold| hold.is_cancelled).count() > 300);
        assert!((50..300).contains(&final_count), "{final_count} of 360 periods were final");
    }
}

#[test]
fn future_dated_holds_count_at_the_reset_before_the_channel_has_another_hold() {
    let mut model = Model::new(ProtocolVersion::LATEST);
    model.set_time(0, 3_600_000);
    (0..10).for_each(|_| model.send_block(Vec::new()));
    let hold_count = model.holds.len() as u64;
    assert!(hold_count > 0);
    model.set_time(1, 100_000);
    assert_eq!(model.summarize_sides(100), [(false, 0); 2], "no checkpoint has the reset");
    model.add_checkpoint();
    model.set_time(1, 110_000);
    assert_eq!(model.summarize_sides(100), [(false, 0), (true, 0)], "future-dated holds are open");
    assert_eq!(model.summarize_sides(105), [(false, hold_count), (true, hold_count)]);
    model.source.receive(&mut model.destination, Stream::Outcomes, usize::MAX);
    assert_eq!(model.summarize_sides(700), [(false, hold_count); 2], "the period has not ended");
    for _ in 0..2 {
        assert_eq!(model.summarize_sides(100), [(true, 0); 2]);
        assert_eq!(model.summarize_sides(105), [(true, hold_count); 2]);
        (0..10).for_each(|_| model.send_block(Vec::new()));
    }
}

/// Known issue 473. The destination gets no head of the source after the reset, as in an outage.
#[test]
#[should_panic(expected = "the rows of a final period changed")]
fn period_that_a_destination_reports_as_final_during_a_time_reset_keeps_its_rows() {
    let mut model = Model::new(ProtocolVersion::LATEST);
    let set_both_times = |model: &mut Model, epoch, unix_ms| {
        model.set_time(epoch, unix_ms);
        model.destination.execute(Block { time_ms: model.time.pack(), ..Block::default() });
    };
    set_both_times(&mut model, 0, 3_600_000);
    model.destination.receive(&mut model.source, Stream::Holds, usize::MAX);
    set_both_times(&mut model, 1, 100_000);
    let period = HoldPeriod { from_s: None, to_s: Some(700) };
    let was_final = model.destination.read_report(period).incoming[0].is_final;
    (0..10).for_each(|_| model.send_block(Vec::new()));
    let [_, (_, hold_count)] = model.summarize_sides(700);
    assert!(hold_count > 0);
    assert!(!was_final, "the rows of a final period changed");
}

/// Known issue 477. The destination's time stays at 0, as while it is paused.
#[test]
#[should_panic(expected = "original_time is not the time of the hold")]
fn credit_during_a_pause_of_the_time_has_the_original_time_of_its_hold() {
    let mut model = Model::new(ProtocolVersion::LATEST);
    model.set_time(0, 100_000);
    (0..10).for_each(|_| model.send_block(Vec::new()));
    model.destination.receive(&mut model.source, Stream::Holds, usize::MAX);
    let history = &model.destination.history;
    let reader = ActivityReader::catch_up(history, |_| false, || false, |step| step());
    let entries = reader.unwrap().unwrap().read_feed(BankId(2), 0, 100).unwrap().unwrap().entries;
    let original_time_ms = entries.iter().find_map(|entry| entry.original_time_ms).unwrap();
    assert!(original_time_ms >= 100_000, "original_time is not the time of the hold");
}

#[test]
fn hold_that_a_stopped_channel_skips_stays_open_until_a_verdict() {
    let mut model = Model::new(ProtocolVersion::V4);
    model.set_link(LinkMode::Autonomous);
    (0..100).for_each(|_| model.send_block(Vec::new()));
    model.cancel_holds();
    let alarm =
        Alarm { region: REGIONS[1], kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
    for region in [&mut model.source, &mut model.destination] {
        let commands = vec![Command::Control(Control::RaiseAlarm(alarm.clone().into()))];
        region.execute(Block { commands, ..Block::default() });
    }
    model.source.add_signing_point();
    let head = model.destination.add_signing_point();
    let final_head = Arc::new(CertifiedHead { head, signatures: Vec::new() });
    let (skipped, hold_count) = ([0..30, 50..90], model.holds.len() as u64);
    assert!(model.holds[50..90].iter().any(|hold| hold.is_cancelled));
    for (range, end) in skipped.iter().zip([50, hold_count]) {
        for sequence in range.end..end {
            let skipped_count = if sequence == range.end { range.end - range.start } else { 0 };
            let refund = OutcomeBatch::refuse_undecided(sequence, 1);
            let command = Command::DeliverFinalOutcomes(final_head.clone(), refund, skipped_count);
            model.source.execute(Block { commands: vec![command], ..Block::default() });
        }
    }
    assert_eq!(model.source.ledger.get_view().channels[1].closure.skipped, skipped);

    let end_s = model.time.unix_ms / 1000;
    for (from_s, to_s) in (0..end_s).flat_map(|second| [(0, second), (second, end_s)]) {
        let mut expected = Tally::default();
        for hold in skipped.iter().flat_map(|it| &model.holds[it.start as usize..it.end as usize]) {
            if !hold.is_cancelled && (from_s..to_s).contains(&hold.second) {
                expected.record(hold.transfer.amount);
            }
        }
        let period = HoldPeriod { from_s: Some(from_s), to_s: Some(to_s) };
        let outgoing = &model.source.read_report(period).outgoing[0];
        let mut open = Tally::default();
        outgoing.rows.values().for_each(|row| open += row.open);
        assert_eq!((open, outgoing.is_final), (expected, expected.count == 0), "{period:?}");
        assert!(outgoing.rows.values().all(|row| row.credited.count == 0), "{period:?}");
    }

    // Its refunds come after those of later holds, in other tables.
    let (ending, justification) = (HoldEnding::Refund, "case 7".into());
    let verdict =
        ChannelVerdict { destination: REGIONS[1], ending, exceptions: Vec::new(), justification };
    let request = AdminRequest {
        id: TransferId([0xee; 16]),
        operator: Default::default(),
        action: AdminAction::DecideHolds(verdict),
    };
    model
        .source
        .execute(Block { requests: vec![Request::Administer(request.into())], ..Block::default() });
    for end_sequence in [10, 60, 90] {
        let commands = vec![Command::ApplyVerdict(REGIONS[1], end_sequence)];
        model.source.execute(Block { commands, ..Block::default() });
    }
    for (from_s, to_s) in (0..end_s).flat_map(|second| [(0, second), (second, end_s)]) {
        let period = HoldPeriod { from_s: Some(from_s), to_s: Some(to_s) };
        let outgoing = &model.source.read_report(period).outgoing[0];
        for row in outgoing.rows.values() {
            let mut returned = Tally::default();
            row.returned.values().for_each(|&tally| returned += tally);
            assert_eq!(
                (returned, row.open.count, outgoing.is_final),
                (row.total, 0, true),
                "{period:?}"
            );
        }
    }
}

#[test]
fn restart_keeps_the_synced_tables_up_to_the_snapshot() {
    let mut model = Model::new(ProtocolVersion::V4);
    let disk = model.source.disk.clone();
    let mut heights = Vec::new();
    for _ in 0..2 {
        (0..200).for_each(|_| model.send_block(Vec::new()));
        model.source.read_report(HoldPeriod::default());
        model.source.history.files.activity.sync().unwrap();
        heights.push(model.source.history.get_height());
    }
    let reopen = |max_height| FlowIndex::open(&disk, max_height, 1).unwrap().get_height();
    assert!((heights[0]..=heights[1]).contains(&reopen(u64::MAX)));
    let height = reopen(heights[0]);
    assert!((heights[0] - 32..=heights[0]).contains(&height));
    assert_eq!(reopen(u64::MAX), height, "the dropped tables stay dropped");
}
