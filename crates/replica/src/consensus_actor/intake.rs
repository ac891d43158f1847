//! The leader's submissions, from their arrival until a round takes them: the banks' limits, and
//! the queues that the banks share fairly.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_types::service::LimitRefusal;
use zledger_types::{BankId, Limit, MAX_BATCH_SIZE, Now, Position, Request};

use super::batcher::{Answer, Origin};
use super::openings::Openings;
use super::peak_schedule::{MAX_WAIT_NS, PeakSchedule, Release};
use super::{AssignedPositions, Submission, SubmitError};
use crate::fair_queue::FairQueue;
use crate::limiter::{Limiter, count_openings};

/// Submissions up to this weight overtake heavier ones, and their latency steers the pacer.
pub(super) const MAX_SMALL_WEIGHT: usize = 64;
/// The capacity of each submission queue, of which one bank gets at most half.
const MAX_QUEUE_WEIGHT: usize = 32 * MAX_BATCH_SIZE;

/// This many bytes of details weigh as much as a transfer, which can be as large without any. So a
/// limit on the weight bounds the bytes of a queue or a round as it does without details.
const DETAILS_BYTES_PER_WEIGHT: usize = 512;

fn compute_queue_weight(request: &Request) -> usize {
    request.get_weight() + request.count_details_bytes().div_ceil(DETAILS_BYTES_PER_WEIGHT)
}

/// Returns whether `requests` weigh at most [`MAX_SMALL_WEIGHT`].
pub(crate) fn is_small(requests: &[Request]) -> bool {
    let weights = requests.iter().map(compute_queue_weight);
    weights.take(MAX_SMALL_WEIGHT + 1).sum::<usize>() <= MAX_SMALL_WEIGHT
}

/// A submission, or consecutive requests of one.
pub(super) struct Part {
    header: PartHeader,
    submission: Submission,
    pub arrived_at_us: u64,
}

impl Part {
    /// Returns false if this replica's own service submitted the part as a whole.
    pub fn is_forwarded(&self) -> bool {
        self.submission.queued_at_us.is_none()
    }
}

/// What relates a [`Part`] to its submission.
#[derive(Clone, Copy)]
pub(super) struct PartHeader {
    pub origin: Origin,
    /// The sender, and the number of openings in the whole submission.
    openings: (BankId, u64),
    is_first: bool,
    is_last: bool,
}

pub(super) struct Intake {
    limiter: Arc<Limiter>,
    schedule: PeakSchedule,
    openings: Openings,
    small: FairQueue<BankId, Part>,
    large: FairQueue<BankId, Part>,
    /// The parts that wait for their bank's peak rate, by release time and then by arrival.
    scheduled: BTreeMap<(u64, u64), Part>,
    scheduled_count: u64,
    /// The positions so far of each submission whose last part is not yet proposed.
    unfinished: BTreeMap<Origin, Vec<Position>>,
}

impl Intake {
    /// `last_height` is the end of the log. `bandwidths_mbit` is that of the link to each region.
    pub fn new(limiter: Arc<Limiter>, last_height: u64, bandwidths_mbit: Vec<u32>) -> Self {
        Self {
            limiter,
            schedule: PeakSchedule::new(bandwidths_mbit),
            openings: Openings::new(last_height),
            small: FairQueue::new(MAX_QUEUE_WEIGHT),
            large: FairQueue::new(MAX_QUEUE_WEIGHT),
            scheduled: BTreeMap::new(),
            scheduled_count: 0,
            unfinished: BTreeMap::new(),
        }
    }

    pub fn record_execution(&mut self, executed_height: u64) {
        self.openings.record_execution(executed_height);
    }

    /// Records that the limiter is outdated until `height` is executed.
    pub fn raise_floor(&mut self, height: u64) {
        self.openings.raise_floor(height);
    }

    pub fn push_submission(
        &mut self,
        origin: Origin,
        submission: Submission,
        now: Now,
    ) -> Result<(), SubmitError> {
        let bank = submission.requests.first().map_or(BankId::TREASURY, Request::get_sender);
        let openings = (bank, count_openings(&submission.requests));
        if !self.openings.is_covered(openings, submission.covered_height, &self.limiter) {
            return Err(SubmitError::StaleLookup);
        }
        let header = PartHeader { origin, openings, is_first: true, is_last: true };
        let arrived_at_us = submission.queued_at_us.unwrap_or(now.monotonic_us);
        let whole = Part { header, submission, arrived_at_us };
        self.push_whole(bank, whole, now.monotonic_us * 1000)?;
        self.openings.record_arrival(openings);
        Ok(())
    }

    fn push_whole(&mut self, bank: BankId, whole: Part, now_ns: u64) -> Result<(), SubmitError> {
        let (requests, peak_rate) = (&whole.submission.requests, self.limiter.get_peak_rate(bank));
        let weight = requests.iter().map(compute_queue_weight).sum();
        let is_small = weight <= MAX_SMALL_WEIGHT;
        match self.schedule.reserve_time((bank, peak_rate), requests, is_small, now_ns) {
            Release::Now => {
                let queue = if is_small { &mut self.small } else { &mut self.large };
                queue.push(bank, whole, weight).map_err(|_| SubmitError::Overloaded)
            }
            // The log does not keep up with the schedule.
            Release::Later { .. } if self.get_release_ns().saturating_add(MAX_WAIT_NS) < now_ns => {
                Err(SubmitError::Overloaded)
            }
            Release::Later { start_ns, interval_ns, part_size } => {
                self.schedule_parts(whole, part_size, |index| start_ns + index * interval_ns);
                Ok(())
            }
            Release::Refused { retry_after_seconds } => {
                let limit = Limit::PeakWritesPerSecond;
                let name = limit.get_name();
                let detail = format!("bank {bank} sends faster than its {name} of {peak_rate}");
                Err(SubmitError::Limited(LimitRefusal { limit, detail, retry_after_seconds }))
            }
        }
    }

    fn schedule_parts(&mut self, whole: Part, part_size: usize, get_time_ns: impl Fn(u64) -> u64) {
        let Submission { covered_height, requests, guarded_keys, .. } = whole.submission;
        let (mut remaining, mut index) = (requests.into_iter(), 0);
        while remaining.len() > 0 {
            let requests = remaining.by_ref().take(part_size).collect();
            let (is_first, is_last) = (index == 0, remaining.len() == 0);
            let guarded_keys = guarded_keys.clone();
            let submission =
                Submission { covered_height, requests, guarded_keys, ..Submission::default() };
            let header = PartHeader { is_first, is_last, ..whole.header };
            let part = Part { header, submission, ..whole };
            self.scheduled.insert((get_time_ns(index), self.scheduled_count), part);
            self.scheduled_count += 1;
            index += 1;
        }
    }

    fn get_release_ns(&self) -> u64 {
        self.scheduled.first_key_value().map_or(u64::MAX, |(&(release_ns, _), _)| release_ns)
    }

    /// Returns the time from which there is a part to propose.
    pub fn get_due_time_us(&self) -> u64 {
        let is_idle = self.small.is_empty() && self.large.is_empty();
        if is_idle { self.get_release_ns().div_ceil(1000) } else { 0 }
    }

    /// Removes small submissions until their weight reaches `limit`.
    pub fn take_small(&mut self, limit: usize) -> Vec<Part> {
        self.small.take(limit)
    }

    /// Removes large submissions, and likewise released parts, until their weight reaches `limit`.
    pub fn take_large(&mut self, limit: usize, now: Now) -> Vec<Part> {
        let (mut parts, mut weight) = (self.large.take(limit), 0);
        while weight < limit && self.get_release_ns() <= now.monotonic_us * 1000 {
            let (_, part) = self.scheduled.pop_first().expect("a part has a release time");
            weight += part.submission.requests.iter().map(compute_queue_weight).sum::<usize>();
            parts.push(part);
        }
        parts
    }

    /// Returns the requests of `part`, or the limit that refuses its submission. Returns `None` if
    /// an earlier part has failed. Otherwise the caller must call [`Self::record_result`].
    pub fn admit_part(
        &self,
        Part { header, submission, .. }: Part,
        now: Now,
    ) -> Option<(PartHeader, Result<Submission, SubmitError>)> {
        if !header.is_first {
            return self
                .unfinished
                .contains_key(&header.origin)
                .then_some((header, Ok(submission)));
        }
        let check = self.limiter.check_requests(&submission.requests, now);
        Some((header, check.map(|()| submission).map_err(SubmitError::Limited)))
    }

    /// Records what became of a part in the block at `height`. Returns the answer to its submission
    /// once that is complete or has failed.
    pub fn record_result(
        &mut self,
        header: PartHeader,
        height: u64,
        mut result: Result<AssignedPositions, SubmitError>,
    ) -> Option<Answer> {
        if let Some(mut positions) = self.unfinished.remove(&header.origin) {
            result = result.map_err(|_| SubmitError::Unknown).map(|assigned| {
                positions.extend(assigned.positions);
                AssignedPositions { height, positions }
            });
        }
        match result {
            Ok(assigned) if !header.is_last => {
                self.unfinished.insert(header.origin, assigned.positions);
                None
            }
            result => {
                self.openings.record_response(header.openings, height);
                Some((header.origin, result))
            }
        }
    }
}

#[cfg(test)]
mod tests;
