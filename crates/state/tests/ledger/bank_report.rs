//! The report of each bank's outgoing transfers, against a list of all of them.

use std::cell::Cell;
use std::io;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_state::{Ledger, MemoryOutbox, Outbox};
use zledger_types::*;

use crate::region::*;

const BANK_COUNT: u16 = 4;

struct CountingOutbox<'a>(&'a MemoryOutbox, Cell<u64>);

impl Outbox for CountingOutbox<'_> {
    fn append_channel_batch(&mut self, _: RegionId, _: Stream, _: &[u8]) -> io::Result<()> {
        unreachable!("a report only reads")
    }

    fn read_channel_batch(&self, peer: RegionId, stream: Stream, index: u64) -> io::Result<Bytes> {
        self.1.set(self.1.get() + 1);
        self.0.read_channel_batch(peer, stream, index)
    }
}

/// Two regions, and every transfer from `A` to `B` in order.
struct Corridor {
    source: TestRegion,
    destination: TestRegion,
    transfers: Vec<Transfer>,
    random: StdRng,
}

impl Corridor {
    fn new() -> Self {
        let mut source = TestRegion::new(A, &[]);
        for bank in 1..=BANK_COUNT {
            let account = AccountId::new(A, BankId(bank), 0).unwrap();
            source.submit(Request::OpenAccount(account, get_euro()));
            source.submit(Request::Issue(create_supply_change(account, 1 << 40)));
        }
        let (destination, random) = (TestRegion::new(B, &[0]), StdRng::seed_from_u64(1));
        Self { source, destination, transfers: Vec::new(), random }
    }

    /// Each bank sends a sixteenth as often as the previous one. A transfer's amount is unique,
    /// and it is refused if the amount is a multiple of 5 or 7.
    fn send_transfers(&mut self, count: usize) {
        let mut requests = Vec::new();
        for _ in 0..count {
            let bank = (self.random.random::<u32>().leading_zeros() as u16 / 4) % BANK_COUNT + 1;
            let amount = self.transfers.len() as u64 + 1;
            let payer = AccountId::new(A, BankId(bank), 0).unwrap();
            let payee = create_id(B, amount.is_multiple_of(5).into());
            let deadline_ms = amount.is_multiple_of(7).then_some(0);
            self.transfers.push(Transfer { deadline_ms, ..create_transfer(payer, payee, amount) });
            requests.extend(self.transfers.last().cloned().map(Request::Transfer));
        }
        self.source.execute(Block { requests, ..Block::default() });
    }

    /// Decides every hold, and returns the deliveries of the outcomes that are not yet delivered.
    fn decide_holds(&mut self) -> Vec<Command> {
        self.destination.receive(&mut self.source, Stream::Holds);
        self.source.record_head(&mut self.destination);
        let delivered_count = self.source.ledger.get_view().peers[1].delivered_outcome_batches;
        self.destination.list_deliveries(A, Stream::Outcomes).split_off(delivered_count as usize)
    }

    /// Checks the report, and returns the number of channel batches that it read.
    fn check_report(&self) -> u64 {
        let outbox = CountingOutbox(&self.source.outbox, Cell::new(0));
        let report = self.source.ledger.draft_bank_report(None).complete(&outbox).unwrap();
        let (resolved, open) = self.transfers.split_at(report.cursors[1].resolved_count as usize);
        let sent_count: u64 = report.rows.iter().map(|row| row.sent.count).sum();
        assert_eq!(sent_count, self.transfers.len() as u64);
        for row in &report.rows {
            let is_own = |transfer: &&Transfer| transfer.debit_account.bank() == row.bank;
            let sum_resolved = |reason| {
                sum_amounts(
                    resolved
                        .iter()
                        .filter(is_own)
                        .filter(|transfer| get_refusal(transfer) == reason),
                )
            };
            assert_eq!(row.released, sum_resolved(None));
            for &(reason, tally) in &row.refunds {
                assert_eq!(tally, sum_resolved(Some(reason)));
            }
            assert_eq!(row.compute_open(), sum_amounts(open.iter().filter(is_own)));
            let oldest = row.oldest_hold.as_ref().map(|hold| &hold.transfer);
            assert_eq!(oldest, open.iter().find(is_own), "bank {}", row.bank);
            let own_draft = self.source.ledger.draft_bank_report(Some(row.bank));
            assert_eq!(own_draft.complete(outbox.0).unwrap().rows, std::slice::from_ref(row));
        }
        outbox.1.get()
    }
}

fn get_refusal(transfer: &Transfer) -> Option<Reason> {
    match transfer.credit_account.number() {
        0 => transfer.deadline_ms.map(|_| Reason::DeadlineExpired),
        _ => Some(Reason::AccountNotFound),
    }
}

fn sum_amounts<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> Tally {
    let mut tally = Tally::default();
    transfers.for_each(|transfer| tally.record(transfer.amount));
    tally
}

#[test]
fn report_is_exact_and_reads_few_channel_batches_throughout_a_drain() {
    let mut corridor = Corridor::new();
    for _ in 0..400 {
        corridor.send_transfers(100);
        corridor.source.add_signing_point();
    }
    for (index, delivery) in corridor.decide_holds().into_iter().enumerate() {
        if index % 5 == 0 {
            let read_count = corridor.check_report();
            assert!(read_count <= 8, "{read_count} of 400 channel batches were read");
        }
        corridor.source.apply(delivery);
    }
    assert_eq!(corridor.check_report(), 0);
}

#[test]
fn report_includes_holds_after_the_signing_point_and_survives_a_snapshot() {
    let mut corridor = Corridor::new();
    for count in [1, 300, 7, 2000, 40] {
        corridor.send_transfers(count);
        corridor.check_report();
        if let Some(delivery) = corridor.decide_holds().into_iter().next() {
            corridor.source.apply(delivery);
        }
        corridor.source.add_signing_point();
        let chunks = corridor.source.ledger.create_snapshot().encode_chunks(0);
        corridor.source.ledger =
            Ledger::load_snapshot(create_genesis(), chunks.into_iter().map(Ok), None).unwrap();
        corridor.check_report();
    }
}

#[test]
fn state_does_not_grow_with_the_backlog() {
    let mut corridor = Corridor::new();
    for _ in 0..100 {
        corridor.send_transfers(3000);
    }
    corridor.source.add_signing_point();
    let summary_size = corridor.source.ledger.create_snapshot().encode_chunks(0)[0].len();
    assert!(summary_size < 20_000, "the summary has {summary_size} bytes");
}
