//! Orders the imports of one bank and region that have neither ids nor a label.
//!
//! Such an import searches the ledger for its rows, which misses those that another import is about
//! to send. So it reads the *reservations*, searches, and then records the next reservation, which
//! fails if another import came in between. The *release* of that reservation is the last item of its
//! last batch, and so follows every row even if the import is killed while that batch is in flight.
//! Both are markers. An import waits for an open reservation only if their rows can overlap.
//!
//! An import with `--allow-new-rows` stops waiting, and records a *revocation* under the id of the
//! release. That does not stop the other import, so the reservation blocks all checked files until it
//! has a *late release*.

use std::{collections::HashSet, ops::Range, time::Duration};

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};
use zledger_client::api::{MAX_BATCH_ITEMS, Position, Transfer, TransferRequest, Uuid};

use super::{
    markers::{
        build_marker, compute_digest, compute_file_digest, compute_marker_id, get_note,
        record_marker,
    },
    sender::{Lane, lookup_sent_transfers},
    transfers::Arguments,
    unchecked_rows::UncheckedHeights,
};

const RESERVATION_DOMAIN: &str = "zledger import reservation 1";
const RELEASE_DOMAIN: &str = "zledger import release 1";
const LATE_RELEASE_DOMAIN: &str = "zledger import late release 1";
const RELEASE_NOTE: &str = "end";
const REVOCATION_NOTE: &str = "revoked";
/// The window has this many of the latest reservations, and extends to the oldest open one.
const MIN_WINDOW_LENGTH: u64 = 16;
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

    /// `open_distance` is the reservation's number minus that of the oldest open one.
    fn format_note(&self, open_distance: u64) -> String {
        let Self { run_id, file_digest, payer_filter, payment_filter } = self;
        format!(
            "start {run_id:x} {file_digest:x} {payer_filter:x} {payment_filter:x} {open_distance:x}"
        )
    }

    /// Also returns the `open_distance`.
    fn parse_note(note: &str) -> Option<(Self, u64)> {
        let mut fields = note.strip_prefix("start ")?.split(' ');
        let mut parse_field = || u128::from_str_radix(fields.next()?, 16).ok();
        let claim = Self {
            run_id: parse_field()?.try_into().ok()?,
            file_digest: parse_field()?.try_into().ok()?,
            payer_filter: parse_field()?.try_into().ok()?,
            payment_filter: parse_field()?,
        };
        Some((claim, parse_field()?.try_into().ok()?))
    }
}

struct Reservation {
    number: u64,
    position: Position,
    claim: Claim,
    /// It has no release, and no later reservation of the same rows replaces it.
    is_open: bool,
    is_revoked: bool,
    /// No reservation below this number was open when this one was recorded.
    min_open_number: u64,
}

/// One import's view of the latest reservations of a lane.
pub struct Reservations<'a> {
    pub lane: &'a Lane,
    claim: Claim,
    arguments: &'a Arguments,
    window: Vec<Reservation>,
}

impl<'a> Reservations<'a> {
    pub fn new(lane: &'a Lane, claim: Claim, arguments: &'a Arguments) -> Self {
        Self { lane, claim, arguments, window: Vec::new() }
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
    pub async fn is_from_other_run(&mut self, position: &Position) -> Result<bool> {
        let run_id = self.claim.run_id;
        Ok(self.find_sender(position).await?.is_some_and(|claim| claim.run_id != run_id))
    }

    /// The heights are 0 unless a run has reserved exactly these rows, and so has passed the checks.
    /// After that, any transfer can be a converted row, because an import with ids or a label records
    /// no reservation. Edited rows count only from a later, overlapping reservation on.
    pub async fn find_unchecked_heights(&mut self) -> Result<UncheckedHeights> {
        loop {
            let has_own_rows = |it: &Reservation| it.claim.file_digest == self.claim.file_digest;
            if let Some(index) = self.window.iter().rposition(has_own_rows) {
                let mut later = self.window[index + 1..].iter();
                let overlapping = later.find(|it| it.claim.may_overlap(&self.claim));
                return Ok(UncheckedHeights {
                    converted: self.window[index].position.height,
                    edited: overlapping.map_or(u64::MAX, |it| it.position.height),
                });
            }
            if !self.extend_window().await? {
                return Ok(UncheckedHeights::default());
            }
        }
    }

    /// Returns the claim of the run that sent the row at `position`. Release 0.2.0 recorded none.
    async fn find_sender(&mut self, position: &Position) -> Result<Option<Claim>> {
        let get_key = |position: &Position| (position.height, position.index);
        loop {
            let count = self.window.partition_point(|it| get_key(&it.position) < get_key(position));
            let mut claims = self.window[..count].iter().map(|it| it.claim);
            let claim = claims.rfind(|it| it.may_overlap(&self.claim));
            if claim.is_some() || !self.extend_window().await? {
                return Ok(claim);
            }
        }
    }

    /// Doubles the window. Returns false if there is no earlier reservation.
    async fn extend_window(&mut self) -> Result<bool> {
        let Some(end @ 1..) = self.window.first().map(|it| it.number) else { return Ok(false) };
        self.prepend_reservations(end.saturating_sub(self.window.len() as u64)..end).await?;
        Ok(true)
    }

    /// Revokes the reservations that block this import, and records its own. Returns false if an
    /// overlapping import may have sent rows since the last read.
    pub async fn reserve_rows(&mut self) -> Result<bool> {
        for blocker in self.list_blockers() {
            let number = blocker.number;
            if !self.record_note(RELEASE_DOMAIN, number, REVOCATION_NOTE).await? {
                return Ok(false);
            }
            if self.arguments.abandon_unfinished
                && !self.record_note(LATE_RELEASE_DOMAIN, number, "abandoned").await?
            {
                return Ok(false);
            }
        }
        let first_number = self.get_next_number();
        loop {
            let number = self.get_next_number();
            let oldest_open = self.window.iter().find(|it| it.is_open);
            let note = self.claim.format_note(oldest_open.map_or(0, |it| number - it.number));
            if self.record_note(RESERVATION_DOMAIN, number, &note).await? {
                return Ok(true);
            }
            self.read_window().await?;
            let mut later = self.window.iter().filter(|it| it.number >= first_number);
            if self.is_blocked()
                || self.get_next_number() > first_number + MIN_WINDOW_LENGTH
                || later.any(|it| it.claim.may_overlap(&self.claim))
            {
                return Ok(false);
            }
        }
    }

    /// Builds the release of the reservation that [`Self::reserve_rows`] has recorded.
    pub fn build_release(&self) -> TransferRequest {
        let id = compute_marker_id(RELEASE_DOMAIN, self.get_next_number(), "");
        build_marker(self.lane, id, RELEASE_NOTE)
    }

    /// Releases the reservation of a run that has no row in flight, and whose last batch recorded no
    /// release. It stays open if it also stands for an earlier run, whose rows can still arrive,
    /// unless this run `is_complete`: each of the rows is recorded.
    pub async fn release_rows(&self, is_complete: bool) -> Result<()> {
        let has_same_rows = |it: &Reservation| it.claim.file_digest == self.claim.file_digest;
        let number = self.get_next_number();
        if (is_complete || !self.window.iter().any(|it| it.is_open && has_same_rows(it)))
            && !self.record_note(RELEASE_DOMAIN, number, RELEASE_NOTE).await?
        {
            self.record_note(LATE_RELEASE_DOMAIN, number, RELEASE_NOTE).await?;
        }
        Ok(())
    }

    /// Returns false if the marker exists with another note.
    async fn record_note(&self, domain: &str, number: u64, note: &str) -> Result<bool> {
        let marker = build_marker(self.lane, compute_marker_id(domain, number, ""), note);
        Ok(record_marker(self.lane, &marker).await?)
    }

    fn is_continuation_of(&self, other: &Claim) -> bool {
        other.file_digest == self.claim.file_digest
            && (self.arguments.resume || other.run_id == self.claim.run_id)
    }

    fn list_blockers(&self) -> impl Iterator<Item = &Reservation> {
        let skips_revoked = self.arguments.allow_new_rows && !self.arguments.abandon_unfinished;
        self.window.iter().filter(move |it| {
            it.is_open
                && !(it.is_revoked && skips_revoked)
                && !self.is_continuation_of(&it.claim)
                && it.claim.may_overlap(&self.claim)
        })
    }

    fn get_next_number(&self) -> u64 {
        self.window.last().map_or(0, |reservation| reservation.number + 1)
    }

    async fn read_window(&mut self) -> Result<()> {
        let count = self.count_reservations().await?;
        let start = count.saturating_sub(MIN_WINDOW_LENGTH);
        self.window.clear();
        self.prepend_reservations(start..count).await?;
        let min_open_number = self.window.last().map_or(0, |it| it.min_open_number);
        self.prepend_reservations(min_open_number..start).await
    }

    /// Reads the reservations with `numbers`, which end where the window starts.
    async fn prepend_reservations(&mut self, numbers: Range<u64>) -> Result<()> {
        let markers = self.lookup_markers(RESERVATION_DOMAIN, numbers.clone()).await?;
        let releases = self.lookup_markers(RELEASE_DOMAIN, numbers.clone()).await?;
        let mut reservations = Vec::new();
        for ((number, marker), release) in numbers.zip(markers).zip(releases) {
            let ((claim, open_distance), position) = marker
                .and_then(|marker| Some((Claim::parse_note(get_note(&marker))?, marker.position)))
                .with_context(|| format!("the marker of import {number} is missing or invalid"))?;
            let is_revoked = release.as_ref().is_some_and(|it| get_note(it) == REVOCATION_NOTE);
            reservations.push(Reservation {
                number,
                position,
                claim,
                is_open: release.is_none(),
                is_revoked,
                min_open_number: number.saturating_sub(open_distance),
            });
        }
        let revoked: Vec<_> = reservations.iter_mut().filter(|it| it.is_revoked).collect();
        let late_releases =
            self.lookup_markers(LATE_RELEASE_DOMAIN, revoked.iter().map(|it| it.number)).await?;
        for (reservation, late_release) in revoked.into_iter().zip(late_releases) {
            reservation.is_open = late_release.is_none();
        }
        self.window.splice(..0, reservations);
        let mut later_digests = HashSet::new();
        for reservation in self.window.iter_mut().rev() {
            reservation.is_open &= later_digests.insert(reservation.claim.file_digest);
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
        let mut markers = Vec::new();
        for ids in ids.chunks(MAX_BATCH_ITEMS) {
            markers.extend(lookup_sent_transfers(&self.lane.client, &self.lane.region, ids).await?);
        }
        Ok(markers)
    }
}
