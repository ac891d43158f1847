//! The reports of each bank's cross-region transfers.

use std::io;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use zledger_types::service::{BankReport, FlowReport, HoldPeriod, ServiceError};
use zledger_types::{BankId, ProtocolVersion, get_unix_ms};

use super::Service;
use crate::activity::FlowReader;
use crate::calls::{Address, Call};
use crate::history::{History, HistoryReader, Side};
use crate::{CallInput, Ports};

/// Bounds the messages that reports cause. A lost request is repeated by the client's next poll.
const HEAD_REQUEST_INTERVAL_US: u64 = 1_000_000;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, the transfers to and from this region that were held in `period`.
    pub async fn read_flows(&self, period: HoldPeriod) -> Result<FlowReport, ServiceError> {
        self.request_heads();
        self.wait_until_current().await?;
        self.read_index(|has_expired| {
            let reader = FlowReader::catch_up(&self.context.history, has_expired)?;
            let read_report = |reader: FlowReader<'_>| {
                self.ports.run_at_low_priority(move || reader.read_report(period))
            };
            reader.map(read_report).transpose()
        })
    }

    /// Reads, linearizably, the cross-region transfers from this region of `bank`, or of all banks.
    pub async fn read_bank_report(&self, bank: Option<BankId>) -> Result<BankReport, ServiceError> {
        self.request_heads();
        let history = &self.context.history;
        let draft = self
            .read_state(self.get_deadline_us(), move |ledger| ledger.draft_bank_report(bank))
            .await?;
        let resolved_count = draft.count_resolved_holds();
        let complete_report = || read_hold_times(history, draft.complete(&history.files)?);
        self.ports.run_blocking(complete_report).map_err(|error| {
            let view = history.get_view();
            // A snapshot discards resolved channel batches, so the error need not mean corruption.
            if view.peers.iter().map(|peer| peer.resolved_count).sum::<u64>() > resolved_count {
                return ServiceError::Unavailable(format!("cannot read the oldest holds: {error}"));
            }
            self.create_storage_error(error)
        })
    }

    /// A report is final only once every region has published a head from after it, which the
    /// leaders of an idle ledger rarely do by themselves.
    fn request_heads(&self) {
        let (context, now_us) = (&self.context, self.ports.now().monotonic_us);
        if now_us < context.next_head_request_us.load(Ordering::Relaxed)
            || self.get_administration().protocol_version < ProtocolVersion::V4
        {
            return;
        }
        context.next_head_request_us.store(now_us + HEAD_REQUEST_INTERVAL_US, Ordering::Relaxed);
        for region in context.genesis.region_ids() {
            let replica = context.get_leader().filter(|_| region == context.region());
            let (to, (reply, _)) = (Address { region, replica }, oneshot::channel());
            self.ports.send(CallInput::Start {
                to,
                call: Call::RequestHeads,
                timeout_us: 0,
                reply,
            });
        }
    }
}

/// Gives each oldest hold the time of its block. A parcel has that of a hold from before protocol
/// version 3 only if the hold is its first.
fn read_hold_times(history: &History, mut report: BankReport) -> io::Result<BankReport> {
    let mut reader = HistoryReader::new(history);
    let mut holds = Vec::from_iter(report.rows.iter_mut().filter_map(|it| it.oldest_hold.as_mut()));
    // The reader keeps the last few blocks.
    holds.sort_by_key(|hold| hold.time_ms);
    for hold in holds {
        let key = hold.transfer.get_key();
        if let Some((position, _)) = reader.find_first_event(Side::Source, None, key)? {
            hold.time_ms = get_unix_ms(reader.read_event(position)?.get_header().time_ms);
        }
    }
    Ok(report)
}
