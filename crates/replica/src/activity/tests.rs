//! The index against a naive model, on a generated chain that fills three levels of the tree.

mod backlog;
mod foreign_files;
mod late_endings;
mod search;

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zledger_state::{BlockResults, CommandResult, Ledger};
use zledger_storage::{Disk, Index, IndexOptions, Log, LogOptions, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::service::{
    AccountEntry, Direction, EntryKind, StatementEntry, StatementQuery, StatementSection,
};
use zledger_types::*;

use super::{
    ActivityIndex, ActivityMaintainer, ActivityReader, ActivityVerifier, FlowVerifier, TreeKind,
};
use crate::history::{BlockRecord, ExecutedBlock, Files, History};

const HOME: RegionId = RegionId(0);
const BANKS: [BankId; 3] = [BankId(1), BankId(2), BankId(3)];

/// Generates blocks with their results, and records the entries that they must have.
struct Model {
    rng: SmallRng,
    history: History,
    disk: Arc<dyn Disk>,
    entries: Vec<AccountEntry>,
    /// The holds for the regions 1 and 2, and how many of them are resolved.
    channels: [(Vec<Transfer>, usize); 2],
    block: Block,
    results: BlockResults,
    event_count: u32,
    /// The Unix time of the first block of each epoch after the first.
    epoch_starts_ms: Vec<u64>,
    link_mode: LinkMode,
    /// The view after the next block, if a test has changed it.
    next_view: Option<Arc<view::RegionView>>,
}

fn run_on_threads(thread_count: usize) -> impl super::section_scan::RunWorkers {
    move |work: &(dyn Fn() + Sync)| {
        std::thread::scope(|scope| {
            (1..thread_count).for_each(|_| drop(scope.spawn(work)));
            work();
        });
        Ok(())
    }
}

fn get_currency() -> Currency {
    "EUR".parse().unwrap()
}

fn create_account(region: RegionId, bank: BankId, number: u64) -> AccountId {
    AccountId::new(region, bank, number).unwrap()
}

impl Model {
    fn new() -> Self {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        Log::format(&disk).unwrap();
        let (_, log) = Log::open(disk.clone(), LogOptions::default()).unwrap();
        let files = Files::open(&disk, 3, &Default::default(), 1).unwrap();
        let index = Index::open(disk.clone(), "ids", IndexOptions::default()).unwrap();
        let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
        let region = Region { name: "a".to_owned(), banks: BANKS.into(), replica_keys };
        let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
        let mut view = Ledger::new(genesis.clone(), HOME).get_view();
        view.peers.resize_with(3, Default::default);
        view.channels.resize_with(3, Default::default);
        Self {
            rng: SmallRng::seed_from_u64(1),
            history: History::new(genesis, log, files, index, &[0; 16], usize::MAX, view),
            disk,
            entries: Vec::new(),
            channels: Default::default(),
            block: Block::default(),
            results: BlockResults::default(),
            event_count: 0,
            epoch_starts_ms: Vec::new(),
            link_mode: LinkMode::Connected,
            next_view: None,
        }
    }

    /// Low numbers are busy and high ones quiet. The third bank is quiet as a whole.
    fn draw_account(&mut self, region: RegionId) -> AccountId {
        let bank = if self.rng.random_bool(0.001) { 2 } else { self.rng.random_range(0..2) };
        let limit = 1 << self.rng.random_range(0..12);
        create_account(region, BANKS[bank], self.rng.random_range(0..limit))
    }

    fn draw_transfer(&mut self, source: RegionId, destination: RegionId) -> Transfer {
        Transfer {
            id: TransferId(self.rng.random()),
            debit_account: self.draw_account(source),
            credit_account: self.draw_account(destination),
            amount: Amount::new(self.rng.random_range(1..1000)).unwrap(),
            currency: get_currency(),
            reference: self.rng.random_bool(0.1).then(|| "invoice".into()),
            deadline_ms: None,
        }
    }

    /// Records an entry of the current event.
    fn expect_entry(&mut self, kind: EntryKind, transfer: &Transfer) -> &mut AccountEntry {
        let mut accounts = [transfer.debit_account, transfer.credit_account];
        accounts.rotate_left((kind == EntryKind::Credit).into());
        self.entries.push_mut(AccountEntry {
            kind,
            account: accounts[0],
            position: Position { height: self.history.get_height() + 1, index: self.event_count },
            time_ms: self.block.time_ms,
            original_time_ms: None,
            id: transfer.id,
            counterparty: Some(accounts[1]),
            money: Some((transfer.amount, transfer.currency)),
            reference: transfer.reference.clone(),
            reason: None,
        })
    }

    fn add_request(&mut self, request: Request, outcome: Outcome) {
        self.block.requests.push(request);
        self.results.outcomes.push(outcome);
        self.event_count += 1;
    }

    fn add_command(&mut self, command: Command, result: CommandResult) {
        self.block.commands.push(command);
        self.results.commands.push(result);
    }

    fn add_transfer(&mut self) {
        let destination = RegionId(self.rng.random_range(0..3));
        let transfer = self.draw_transfer(HOME, destination);
        let outcome = if self.rng.random_bool(0.05) {
            let reason = Reason::InsufficientFunds;
            self.expect_entry(EntryKind::Rejection, &transfer).reason = Some(reason);
            Outcome::Rejected(reason)
        } else if destination == HOME {
            self.expect_entry(EntryKind::Debit, &transfer);
            self.expect_entry(EntryKind::Credit, &transfer);
            Outcome::Settled
        } else {
            self.expect_entry(EntryKind::Hold, &transfer);
            let holds = &mut self.channels[destination.index() - 1].0;
            holds.push(transfer.clone());
            Outcome::Held { sequence: holds.len() as u64 - 1 }
        };
        self.add_request(Request::Transfer(transfer), outcome);
    }

    fn add_bulk_issuance(&mut self) {
        let mut transfer = self.draw_transfer(HOME, HOME);
        transfer.reference = None;
        let (bank, mut items) = (transfer.debit_account.bank(), Vec::new());
        for number in 0..self.rng.random_range(1..2000) {
            transfer.debit_account = create_account(HOME, bank, number);
            self.expect_entry(EntryKind::Issuance, &transfer).counterparty = None;
            items.push((transfer.debit_account, transfer.amount));
        }
        let issuance = BulkIssuance { id: transfer.id, currency: get_currency(), items };
        self.add_request(Request::IssueBulk(issuance), Outcome::Settled);
    }

    /// Refuses the first transfer of the channel batch, and credits the second.
    fn add_hold_delivery(&mut self) {
        let transfers =
            vec![self.draw_transfer(RegionId(1), HOME), self.draw_transfer(RegionId(1), HOME)];
        let time_ms = self.rng.random_range(0..=get_unix_ms(self.block.time_ms) * 5 / 4);
        self.event_count += 1;
        self.expect_entry(EntryKind::Credit, &transfers[1]).original_time_ms =
            Some(time_ms.min(get_unix_ms(self.block.time_ms)));
        self.event_count += 1;
        self.add_command(
            Command::DeliverHolds(
                RegionId(1),
                HoldBatch { time_ms, transfers, ..HoldBatch::default() },
            ),
            CommandResult::Decided(vec![Refusal { offset: 0, reason: Reason::AccountClosed }]),
        );
    }

    /// Refunds the oldest open hold, and releases some of the next ones.
    fn add_outcome_delivery(&mut self) {
        let channel = self.rng.random_range(0..2);
        let (holds, first) = &self.channels[channel];
        let count = self.rng.random_range(1..12);
        let transfers: Vec<_> = holds[*first..].iter().take(count).cloned().collect();
        let Some((refunded, released)) = transfers.split_first() else { return };
        let (first_sequence, reason) = (*first as u64, Reason::AccountFrozen);
        self.channels[channel].1 += transfers.len();
        self.expect_entry(EntryKind::Refund, refunded).reason = Some(reason);
        self.event_count += 1;
        released.iter().for_each(|transfer| _ = self.expect_entry(EntryKind::Release, transfer));
        self.event_count += u32::from(!released.is_empty());
        let (count, refusals) = (transfers.len() as u32, vec![Refusal { offset: 0, reason }]);
        let channel_batch = OutcomeBatch { first_sequence, count, refusals };
        self.add_command(
            Command::DeliverOutcomes(RegionId(channel as u8 + 1), channel_batch),
            CommandResult::Resolved(vec![refunded.clone()]),
        );
    }

    fn append_block(&mut self) {
        let height = self.history.get_height() + 1;
        self.block.time_ms += self.rng.random_range(0..2);
        (0..self.rng.random_range(0..3)).for_each(|_| self.add_transfer());
        if self.rng.random_bool(0.0005) {
            self.add_bulk_issuance();
        }
        if self.rng.random_bool(0.2) {
            self.add_hold_delivery();
        }
        // The links are down for a third of the time.
        if !(height / 1500).is_multiple_of(3) && self.rng.random_bool(0.3) {
            self.add_outcome_delivery();
        }
        // An ignored delivery has no event, and gives the block the weight of a whole segment.
        if self.rng.random_bool(0.7) {
            let channel_batch = OutcomeBatch { count: 1024, ..OutcomeBatch::default() };
            self.add_command(
                Command::DeliverOutcomes(RegionId(1), channel_batch),
                CommandResult::Ignored,
            );
        }
        self.finish_block();
    }

    fn finish_block(&mut self) {
        self.take_block()(&self.history);
    }

    /// Ends the current block, and returns the function that appends it.
    fn take_block(&mut self) -> impl FnOnce(&History) + use<> {
        let height = self.history.get_height() + 1;
        let next_block = Block { time_ms: self.block.time_ms, ..Block::default() };
        let block = std::mem::replace(&mut self.block, next_block);
        let (results, previous) = (std::mem::take(&mut self.results), Hash([0; 32]));
        let (time_ms, events) = (block.time_ms, TreeHead::default());
        let header = BlockHeader {
            region: HOME,
            height,
            previous,
            time_ms,
            is_signing_point: false,
            events,
        };
        let block =
            ExecutedBlock::new(block, BlockRecord::new(header, results, &Default::default()), None);
        let mut view = self.next_view.take().unwrap_or_else(|| self.history.get_view());
        Arc::make_mut(&mut view).peers[1].link.mode = self.link_mode;
        let epoch = LedgerTime::unpack(time_ms).epoch;
        if epoch > view.administration.time_epoch {
            Arc::make_mut(&mut Arc::make_mut(&mut view).administration).time_epoch = epoch;
            self.epoch_starts_ms.resize(epoch.into(), get_unix_ms(time_ms));
        }
        self.event_count = 0;
        move |history| {
            history.append(block, &[], header.compute_hash(), &[], Some(view), 0).unwrap()
        }
    }

    /// Appends a block at a random time, after one or two resets.
    fn reset_time(&mut self) {
        let time = LedgerTime::unpack(self.block.time_ms);
        let epoch = time.epoch + self.rng.random_range(1..=2);
        let unix_ms = self.rng.random_range(time.unix_ms / 2..=time.unix_ms + 10);
        self.block.time_ms = LedgerTime { epoch, unix_ms }.pack();
        self.append_block();
    }

    fn book_entry(&self, entry: &AccountEntry) -> AccountEntry {
        let time = LedgerTime::unpack(entry.time_ms);
        let later_starts_ms = self.epoch_starts_ms[time.epoch.into()..].iter();
        let time_ms =
            later_starts_ms.fold(time.unix_ms, |time_ms, start_ms| time_ms.min(*start_ms));
        let original_time_ms =
            entry.original_time_ms.map(|original_time_ms| original_time_ms.min(time_ms));
        AccountEntry { time_ms, original_time_ms, ..entry.clone() }
    }

    fn create_reader(&self) -> ActivityReader<'_> {
        ActivityReader::catch_up(&self.history, |_| false, || false, |step| step())
            .unwrap()
            .unwrap()
    }

    fn check_feed(&mut self, bank: BankId) {
        let expected: Vec<_> =
            self.entries.iter().filter(|entry| entry.account.bank() == bank).collect();
        let (start, limit) =
            (self.rng.random_range(0..=expected.len()), self.rng.random_range(1..500));
        let (reader, count) = (self.create_reader(), expected.len() as u64);
        for start in [start, expected.len().saturating_sub(5), expected.len()] {
            let page = reader.read_feed(bank, start as u64, limit).unwrap().unwrap();
            let end = start + page.entries.len();
            assert!(page.entries.iter().eq(expected[start..end].iter().copied()));
            assert_eq!(
                (page.has_more, end > start),
                (end < expected.len(), start < expected.len())
            );
        }
        assert_eq!(reader.read_feed(bank, count + 1, 1).unwrap(), None);
    }

    fn check_statement(&mut self) {
        let now_ms = get_unix_ms(self.block.time_ms);
        let mut times = [(); 2].map(|()| self.rng.random_range(0..=now_ms * 5 / 4));
        times.sort_unstable();
        let [from_ms, to_ms] = times.map(|time| self.rng.random_bool(0.8).then_some(time));
        let query =
            StatementQuery { account: self.draw_account(HOME), from_ms, to_ms, direction: None };
        let limit = self.rng.random_range(1..200);
        let reader = self.create_reader();
        let mut cursor = reader.open_statement(query, get_currency()).unwrap();
        let (mut entries, mut open_holds) = (Vec::new(), Vec::new());
        while cursor.section != StatementSection::End {
            let page =
                reader.read_statement(cursor.clone(), limit, run_on_threads(1)).unwrap().unwrap();
            let parallel_page = reader.read_statement(cursor, limit, run_on_threads(3)).unwrap();
            assert_eq!(parallel_page.as_ref(), Some(&page));
            assert!(page.entries.len() + page.open_holds.len() <= limit);
            entries.extend(page.entries);
            open_holds.extend(page.open_holds);
            cursor = page.cursor;
        }
        let actual = (cursor.opening_balance, cursor.closing_balance, entries, open_holds);
        assert_eq!(actual, self.compute_statement(query), "{query:?}");
        let has_reached = |to_ms| self.history.get_height() > 0 && to_ms <= now_ms;
        assert_eq!(cursor.is_closed, to_ms.is_some_and(has_reached));
    }

    /// Returns the opening and closing balances, the entries and the open holds. Balances wrap,
    /// because the generated accounts have no funds check.
    fn compute_statement(
        &self,
        query: StatementQuery,
    ) -> (u64, u64, Vec<StatementEntry>, Vec<AccountEntry>) {
        let (mut opening_balance, mut balance) = (0, 0_u64);
        let (mut entries, mut open_holds) = (Vec::new(), Vec::<AccountEntry>::new());
        let own_entries = self.entries.iter().filter(|entry| entry.account == query.account);
        let own_entries = own_entries.map(|entry| self.book_entry(entry));
        for entry in own_entries.filter(|entry| entry.time_ms < query.to_ms.unwrap_or(u64::MAX)) {
            match entry.kind {
                EntryKind::Hold => open_holds.push(entry.clone()),
                EntryKind::Release | EntryKind::Refund => {
                    open_holds.retain(|open_hold| open_hold.id != entry.id)
                }
                _ => {}
            }
            balance = match (entry.kind.get_direction(), entry.money.unwrap().0.get()) {
                (Some(Direction::Credit), amount) => balance.wrapping_add(amount),
                (Some(Direction::Debit), amount) => balance.wrapping_sub(amount),
                (None, _) => continue,
            };
            if entry.time_ms < query.from_ms.unwrap_or(0) {
                opening_balance = balance;
            } else {
                let number = entries.len() as u64 + 1;
                entries.push(StatementEntry { number, balance, entry: entry.clone() });
            }
        }
        (opening_balance, balance, entries, open_holds)
    }

    fn check_reads(&mut self) {
        for bank in BANKS {
            (0..3).for_each(|_| self.check_feed(bank));
            (0..3).for_each(|_| self.check_statement());
        }
    }

    /// Runs what a pass of the scrub does for the index.
    fn verify_index(&self) -> std::io::Result<()> {
        let index = &self.history.files.activity;
        (0..index.get_max_item_count()).try_for_each(|it| index.verify_items(it).map(drop))?;
        for kind in [TreeKind::Balances, TreeKind::Search] {
            let mut verifier = ActivityVerifier::new(&self.history, kind);
            while verifier.verify_next(&self.history, kind, &Default::default())?.is_some() {}
        }
        let mut verifier = FlowVerifier::new(&self.history);
        while verifier.verify_next(&self.history, &Default::default())?.is_some() {}
        Ok(())
    }

    fn run_maintainer(&self, maintainer: &mut ActivityMaintainer, max_step_count: usize) {
        let mut costs = (0..max_step_count).map(|_| maintainer.run_step(&self.history, false));
        costs.any(|cost| cost.unwrap() == 0);
    }
}

#[test]
fn reads_match_the_model_at_any_lag_and_after_restarts() {
    let (mut model, mut maintainer) = (Model::new(), ActivityMaintainer::default());
    model.check_reads();
    for block_count in [1, 5, 40, 300, 2000, 4000, 12_000, 30_000] {
        let node_counts = model.history.files.activity.get_node_counts();
        (0..block_count).for_each(|_| model.append_block());
        model.check_reads();
        model.run_maintainer(&mut maintainer, 3);
        model.history.files.activity.sync().unwrap();
        let index = ActivityIndex::open(&model.disk, &node_counts, 1).unwrap();
        (model.history.files.activity, maintainer) = (Arc::new(index), Default::default());
        model.run_maintainer(&mut maintainer, usize::MAX);
        model.check_reads();
    }
    assert_eq!(model.history.files.activity.get_node_counts().len(), 3);
    model.verify_index().unwrap();
    let history = &model.history;
    let read_block = |height| {
        let block = history.scan_blocks(height..=height).next().unwrap()?;
        Ok(Some(ExecutedBlock::new(
            block.block.clone(),
            BlockRecord::decode(&block.record.encode())?,
            None,
        )))
    };
    assert!(history.files.activity.matches_blocks(history.get_height(), read_block).unwrap());
}

#[test]
fn statements_book_each_entry_no_later_than_the_next_time_reset() {
    let mut model = Model::new();
    for block_count in [400, 0, 3, 600, 50, 800] {
        (0..block_count).for_each(|_| model.append_block());
        model.check_reads();
        model.reset_time();
        (0..5).for_each(|_| model.check_reads());
    }
}

#[test]
fn statement_cursor_of_a_replaced_block_is_refused_on_every_page() {
    // The chains differ only in their last block, which has no entry of the first page.
    let [mut lost, mut restored] = [(); 2].map(|()| Model::new());
    let account = lost.draw_account(HOME);
    restored.draw_account(HOME);
    for (model, delay_ms) in [(&mut lost, 0), (&mut restored, 1)] {
        (0..400).for_each(|_| model.append_block());
        let mut view = view::RegionView::clone(&model.history.get_view());
        Arc::make_mut(&mut view.administration).protocol_version = ProtocolVersion::V5;
        model.next_view = Some(view.into());
        model.block.time_ms += delay_ms;
        model.append_block();
    }
    let query = StatementQuery { account, from_ms: None, to_ms: None, direction: None };
    let cursor = lost.create_reader().open_statement(query, get_currency()).unwrap();
    let is_accepted = |model: &Model, cursor: &service::StatementCursor| {
        let reader = model.create_reader();
        reader.read_statement(cursor.clone(), 1, run_on_threads(1)).unwrap().is_some()
    };
    assert!(is_accepted(&lost, &cursor));
    assert!(!is_accepted(&restored, &cursor));
    assert!(is_accepted(&lost, &service::StatementCursor { block_tag: None, ..cursor }));
}

#[test]
fn verification_finds_corruption_in_every_file() {
    let mut model = Model::new();
    (0..1600).for_each(|_| model.append_block());
    model.run_maintainer(&mut ActivityMaintainer::default(), usize::MAX);
    let index = &model.history.files.activity;
    index.sync().unwrap();
    let verify = || {
        (0..index.get_max_item_count())
            .try_for_each(|item_index| index.verify_items(item_index).map(drop))
    };
    let mut names = model.disk.list().unwrap();
    names.retain(|name| name.starts_with(super::NAME_PREFIX));
    assert_eq!(names.len(), 24);
    for name in names {
        let (file, mut byte) = (model.disk.open(&name).unwrap(), [0]);
        let offset = file.get_length().unwrap() - 1;
        file.read_at(offset, &mut byte).unwrap();
        file.write_at(offset, &[!byte[0]]).unwrap();
        assert_eq!(verify().unwrap_err().kind(), std::io::ErrorKind::InvalidData, "{name}");
        file.write_at(offset, &byte).unwrap();
        verify().unwrap();
    }
}

#[test]
fn verification_finds_edits_with_valid_checksums_in_every_file() {
    /// Its exclusive or with any five bytes keeps a CRC-32 over them.
    const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let mut model = Model::new();
    (0..1600).for_each(|_| model.append_block());
    model.run_maintainer(&mut ActivityMaintainer::default(), usize::MAX);
    model.history.files.activity.sync().unwrap();
    model.verify_index().unwrap();
    for name in model.disk.list().unwrap().iter().filter(|it| it.starts_with(super::NAME_PREFIX)) {
        let (file, mut bytes) = (model.disk.open(name).unwrap(), [0; 5]);
        // These are in the first item, which follows a header of 32 bytes.
        let item_offsets = if name.contains('.') { 32..36 } else { 34..50 };
        // A length file has only a header, whose parameters start at offset 12.
        for offset in if name.ends_with(".length") { 12..24 } else { item_offsets } {
            file.read_at(offset, &mut bytes).unwrap();
            let forged: [u8; 5] = std::array::from_fn(|index| bytes[index] ^ CRC_POLYNOMIAL[index]);
            file.write_at(offset, &forged).unwrap();
            let kind = model.verify_index().map_err(|error| error.kind());
            assert_eq!(kind, Err(std::io::ErrorKind::InvalidData), "{name} at {offset}");
            file.write_at(offset, &bytes).unwrap();
        }
    }
}
