//! Orders the imports of one bank and region that have neither ids nor a label.
//!
//! Such an import searches the ledger for its rows, which misses those that another import is about
//! to send. So it reads the *reservations*, searches, and then records the next reservation, which
//! fails if another import came in between. The *release* of that reservation is the last item of its
//! last batch, and so follows every row even if the import is killed while that batch is in flight.
//! Both are markers. An import waits for an open reservation only if their rows can overlap.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};
use zledger_client::api::{Position, Transfer, TransferRequest, Uuid};

use super::{
    markers::{
        build_marker, compute_digest, compute_file_digest, compute_marker_id, get_note,
        record_marker,
    },
    sender::{Lane, lookup_sent_transfers},
};

const RESERVATION_DOMAIN: &str = "zledger import reservation 1";
const RELEASE_DOMAIN: &str = "zledger import release 1";
/// Only this many of the latest reservations can be open.
const WINDOW_LENGTH: u64 = 16;
/// Each lookup of the search for the latest reservation narrows its range by this factor.
const SEARCH_FANOUT: u64 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The contents of a reservation.
#[derive(Clone, Copy)]
pub struct Claim {
    /// Random, and kept by the runs that continue an unfinished import.
    run_id: u64,
    file_digest: u64,
    /// A Bloom filter of the debit accounts, with one bit for each.
    payer_filter: u64,
    /// Likewise, of each row's accounts and amount.
    payment_filter: u128,
}

impl Claim {
    /// Describes those of `transfers` that belong to `lane`.
    pub fn new(run_id: u64, lane: &Lane, transfers: &[TransferRequest]) -> Self {
        let rows = lane.row_indexes.iter().map(|&index| &transfers[index]);
        let file_digest = compute_file_digest(rows.clone()) as u64;
        let mut claim = Self { run_id, file_digest, payer_filter: 0, payment_filter: 0 };
        for TransferRequest { debit_account, credit_account, amount, .. } in rows {
            let payment = format!("{debit_account} {credit_account} {amount}");
            claim.payer_filter |= 1 << (compute_digest(debit_account.as_bytes()) % 64);
            claim.payment_filter |= 1 << (compute_digest(payment) % 128);
        }
        claim
    }

    fn may_overlap(&self, other: &Self) -> bool {
        self.payer_filter & other.payer_filter != 0
            && self.payment_filter & other.payment_filter != 0
    }

    fn format_note(&self) -> String {
        let Self { run_id, file_digest, payer_filter, payment_filter } = self;
        format!("start {run_id:x} {file_digest:x} {payer_filter:x} {payment_filter:x}")
    }

    fn parse_note(note: &str) -> Option<Self> {
        let mut fields = note.strip_prefix("start ")?.split(' ');
        let mut parse_field = || u128::from_str_radix(fields.next()?, 16).ok();
        Some(Self {
            run_id: parse_field()?.try_into().ok()?,
            file_digest: parse_field()?.try_into().ok()?,
            payer_filter: parse_field()?.try_into().ok()?,
            payment_filter: parse_field()?,
        })
    }
}

struct Reservation {
    number: u64,
    position: Position,
    claim: Claim,
    /// It has no release, and no later reservation of the same rows replaces it.
    is_open: bool,
}

/// One import's view of the latest reservations of a lane.
pub struct Reservations<'a> {
    pub lane: &'a Lane,
    claim: Claim,
    /// Whether every run with the same rows makes the same payments.
    is_resumed: bool,
    window: Vec<Reservation>,
}

impl<'a> Reservations<'a> {
    pub fn new(lane: &'a Lane, claim: Claim, is_resumed: bool) -> Self {
        Self { lane, claim, is_resumed, window: Vec::new() }
    }

    /// Reads the reservations until none blocks this import, or the client's timeout has passed.
    pub async fn wait_until_unblocked(&mut self) -> Result<()> {
        let mut start_time = Instant::now();
        loop {
            let previous_number = self.get_next_number();
            self.read_window().await?;
            // Another import took its turn first.
            if self.list_blockers().any(|it| it.number >= previous_number) {
                start_time = Instant::now();
            }
            if !self.is_blocked() || start_time.elapsed() >= self.lane.client.get_timeout() {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.list_blockers().next().is_some()
    }

    /// Returns whether a run with another id may have sent the row at `position`.
    pub fn is_from_other_run(&self, position: &Position) -> bool {
        let get_key = |position: &Position| (position.height, position.index);
        let mut earlier = self.window.iter().filter(|it| get_key(&it.position) < get_key(position));
        match earlier.rfind(|it| it.claim.may_overlap(&self.claim)) {
            Some(reservation) => reservation.claim.run_id != self.claim.run_id,
            None => self.get_next_number() > WINDOW_LENGTH,
        }
    }

    /// Revokes the reservations that block this import, and records its own. Returns false if an
    /// overlapping import may have sent rows since the last read.
    pub async fn reserve_rows(&mut self) -> Result<bool> {
        for blocker in self.list_blockers() {
            let id = compute_marker_id(RELEASE_DOMAIN, blocker.number, "");
            if !record_marker(self.lane, &build_marker(self.lane, id, "revoked")).await? {
                return Ok(false);
            }
        }
        let first_number = self.get_next_number();
        loop {
            let id = compute_marker_id(RESERVATION_DOMAIN, self.get_next_number(), "");
            let marker = build_marker(self.lane, id, &self.claim.format_note());
            if record_marker(self.lane, &marker).await? {
                return Ok(true);
            }
            self.read_window().await?;
            let mut later = self.window.iter().filter(|it| it.number >= first_number);
            if self.is_blocked()
                || self.get_next_number() > first_number + WINDOW_LENGTH
                || later.any(|it| it.claim.may_overlap(&self.claim))
            {
                return Ok(false);
            }
        }
    }

    /// Builds the release of the reservation that [`Self::reserve_rows`] has recorded.
    pub fn build_release(&self) -> TransferRequest {
        let id = compute_marker_id(RELEASE_DOMAIN, self.get_next_number(), "");
        build_marker(self.lane, id, "end")
    }

    /// Releases the reservation of a run that stops with none of its rows in flight. It stays open
    /// if it also stands for an earlier run, whose rows can still arrive.
    pub async fn release_early(&self) -> Result<()> {
        if !self.window.iter().any(|it| it.is_open && self.is_continuation_of(&it.claim)) {
            record_marker(self.lane, &self.build_release()).await?;
        }
        Ok(())
    }

    fn is_continuation_of(&self, other: &Claim) -> bool {
        other.file_digest == self.claim.file_digest
            && (self.is_resumed || other.run_id == self.claim.run_id)
    }

    /// An open reservation also blocks the one that would move it out of the window.
    fn list_blockers(&self) -> impl Iterator<Item = &Reservation> {
        self.window.iter().filter(|it| {
            let is_oldest = it.number + WINDOW_LENGTH == self.get_next_number();
            it.is_open
                && !self.is_continuation_of(&it.claim)
                && (is_oldest || it.claim.may_overlap(&self.claim))
        })
    }

    fn get_next_number(&self) -> u64 {
        self.window.last().map_or(0, |reservation| reservation.number + 1)
    }

    async fn read_window(&mut self) -> Result<()> {
        let count = self.count_reservations().await?;
        let numbers = count.saturating_sub(WINDOW_LENGTH)..count;
        let markers = self.lookup_markers(RESERVATION_DOMAIN, numbers.clone()).await?;
        let releases = self.lookup_markers(RELEASE_DOMAIN, numbers.clone()).await?;
        self.window.clear();
        for ((number, marker), release) in numbers.zip(markers).zip(releases) {
            let (claim, position) = marker
                .and_then(|marker| Some((Claim::parse_note(get_note(&marker))?, marker.position)))
                .with_context(|| format!("the marker of import {number} is missing or invalid"))?;
            for earlier in &mut self.window {
                earlier.is_open &= earlier.claim.file_digest != claim.file_digest;
            }
            self.window.push(Reservation { number, position, claim, is_open: release.is_none() });
        }
        Ok(())
    }

    /// The numbers have no gap, so a few lookups find their end.
    async fn count_reservations(&self) -> Result<u64> {
        let mut count = self.get_next_number();
        for stride in [3, 2, 1, 0].map(|exponent| SEARCH_FANOUT.pow(exponent)) {
            let mut found_count = SEARCH_FANOUT;
            while found_count == SEARCH_FANOUT {
                let numbers = (1..=SEARCH_FANOUT).map(|step| count + step * stride - 1);
                let markers = self.lookup_markers(RESERVATION_DOMAIN, numbers).await?;
                found_count = markers.iter().take_while(|it| it.is_some()).count() as u64;
                count += found_count * stride;
            }
        }
        Ok(count)
    }

    async fn lookup_markers(
        &self,
        domain: &str,
        numbers: impl Iterator<Item = u64>,
    ) -> Result<Vec<Option<Transfer>>> {
        let ids: Vec<Uuid> = numbers.map(|number| compute_marker_id(domain, number, "")).collect();
        Ok(lookup_sent_transfers(&self.lane.client, &self.lane.region, &ids).await?)
    }
}
