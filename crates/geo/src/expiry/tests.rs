//! How soon a hold expires behind other unsent channel batches.

use bytes::Bytes;
use zledger_types::{
    AccountId, Amount, BankId, Checkpoint, EventRangeProof, Hash, PrefixProof, RequestKey,
    Transfer, TransferId, Tree,
};

use super::*;

/// 6.5 million holds.
const BACKLOG_BATCH_COUNT: u64 = 25_000;
const MAX_DELAY_MS: u64 = 2000;

/// Channel batches of one hold each, whose sequence number is the index.
#[derive(Clone)]
struct Store {
    overdue_index: u64,
    other_deadline_ms: Option<u64>,
}

impl GatewayStore for Store {
    fn read_channel_batch(&self, peer: RegionId, _: Stream, index: u64) -> io::Result<Bytes> {
        let get_account = |region| AccountId::new(region, BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId(u128::from(index).to_le_bytes()),
            debit_account: get_account(RegionId(0)),
            credit_account: get_account(peer),
            amount: Amount::new(1).unwrap(),
            currency: "JPY".parse().unwrap(),
            reference: None,
            deadline_ms: if index == self.overdue_index { Some(1) } else { self.other_deadline_ms },
        };
        let transfers = vec![transfer];
        Ok(HoldBatch { first_sequence: index, transfers, ..HoldBatch::default() }.encode().into())
    }

    fn prove_channel_batches(
        &self,
        _: RegionId,
        _: Stream,
        _: Range<u64>,
        _: u64,
    ) -> io::Result<Vec<Hash>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn prove_prefix(&self, _: Tree, _: u64, _: u64) -> io::Result<PrefixProof> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn is_ordered_after(&self, _: RequestKey, _: u64) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_checkpoint(&self, _: u64) -> io::Result<Checkpoint> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn prove_decisions(
        &self,
        _: RegionId,
        _: RequestKey,
        _: &[RequestKey],
        _: u64,
    ) -> io::Result<Option<EventRangeProof>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Polls with `first_view`, and then with a view in which channel batch `overdue_index` has an
/// overdue hold. With `has_steady_expiries`, each other one has a hold that is due at the next step.
fn check_expiry(first_view: (u64, bool), overdue_index: u64, has_steady_expiries: bool) {
    let mut expirer = Expirer::default();
    for step in 0..MAX_DELAY_MS / STEP_INTERVAL_MS {
        let time_ms = 1000 + step * STEP_INTERVAL_MS;
        let (batch_count, has_deadlines) =
            if step == 0 { first_view } else { (first_view.0.max(overdue_index + 1), true) };
        let view = CancellationView {
            unsent_channel_batches: 0..batch_count,
            is_enabled: true,
            has_deadlines,
            time_ms,
            ..CancellationView::default()
        };
        let other_deadline_ms = has_steady_expiries.then_some(time_ms + 1);
        let store = Store { overdue_index, other_deadline_ms };
        let now = Now { monotonic_us: time_ms * 1000, unix_ms: time_ms };
        expirer.poll_commands(now, RegionId(1), &view, &store, &mut Outputs::default()).unwrap();
    }
    let proposed = Vec::from_iter(expirer.proposed);
    assert_eq!(proposed, [overdue_index], "the hold has not expired in {MAX_DELAY_MS} ms");
}

#[test]
fn first_deadline_expires_behind_a_large_backlog() {
    check_expiry((BACKLOG_BATCH_COUNT, false), BACKLOG_BATCH_COUNT, false);
}

#[test]
fn new_hold_expires_while_a_new_leader_reads_a_large_backlog() {
    check_expiry((BACKLOG_BATCH_COUNT, true), BACKLOG_BATCH_COUNT, false);
}

#[test]
fn hold_expires_while_earlier_channel_batches_are_always_overdue() {
    check_expiry((0, false), 500, true);
    check_expiry((501, true), 500, true);
}

/// A known issue: a new leader reads the channel batches that it has inherited in order.
#[test]
#[should_panic(expected = "the hold has not expired")]
fn inherited_hold_expires_behind_a_large_backlog() {
    check_expiry((BACKLOG_BATCH_COUNT, true), BACKLOG_BATCH_COUNT - 1, false);
}
