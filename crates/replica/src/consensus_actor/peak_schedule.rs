//! The schedule that spreads each bank's writes over time, at its `peak_writes_per_second`.
//!
//! A log and a channel are ordered, so another bank's transfer waits for whatever is ahead of it.
//! A batch is therefore cut into *parts* of a few milliseconds at the peak rate, each with its own
//! release time. Local writes are exempt while no other bank writes, because they then delay nobody.
//! Their details are still cut, because reads and heartbeats wait behind a block on the network.

use std::collections::BTreeMap;

use zledger_types::{BankId, Limit, Request};

use crate::limiter::count_text_bytes;

/// The time that one part takes at the peak rate.
const PART_NS: u64 = 5_000_000;
/// The mean size of the details in one part of a batch that is exempt from the schedule.
const PART_DETAILS_BYTES: usize = 256 << 10;
/// A submission is refused unless it can end within this time: half of a request's timeout.
pub(super) const MAX_WAIT_NS: u64 = 1_500_000_000;
/// The most that one batch costs. It bounds the time for which a raised rate has no effect.
const MAX_COST_NS: u64 = 60_000_000_000;
/// A bank counts as writing for this long after a submission.
const ACTIVE_NS: u64 = 5_000_000_000;
/// Small submissions overtake their bank's waiting ones, at up to one part in this many of its rate.
const OVERTAKING_DIVISOR: u64 = 4;
/// At the default peak rate, one bank gets at most one part in this many of a link's bandwidth.
const LINK_SHARE_DIVISOR: u64 = 4;
/// The size of a transfer without text on a link.
const LINK_BYTES_PER_TRANSFER: usize = 32;

/// When a submission may be proposed.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Release {
    Now,
    /// In parts of `part_size` requests, one each `interval_ns` from `start_ns` on.
    Later {
        start_ns: u64,
        interval_ns: u64,
        part_size: usize,
    },
    /// Not within [`MAX_WAIT_NS`].
    Refused {
        retry_after_seconds: u32,
    },
}

/// The times up to which a bank's rate is spent.
#[derive(Default)]
struct Clocks {
    all_ns: u64,
    overtaking_ns: u64,
    /// A batch that needs over [`MAX_WAIT_NS`] is proposed within that time. Its excess delays only
    /// the bank's later batches of the same kind: local ones, or those with a cross-region transfer.
    batches_ns: [u64; 2],
}

pub(super) struct PeakSchedule {
    /// By region. 0 if it is unknown.
    bandwidths_mbit: Vec<u32>,
    clocks: BTreeMap<BankId, Clocks>,
    /// The last two banks that submitted, the latest first, and until when each counts as writing.
    writers: [(BankId, u64); 2],
}

impl PeakSchedule {
    pub fn new(bandwidths_mbit: Vec<u32>) -> Self {
        Self { bandwidths_mbit, clocks: BTreeMap::new(), writers: [(BankId::TREASURY, 0); 2] }
    }

    /// Reserves the time of `requests` of `bank` at its `peak_rate`.
    pub fn reserve_time(
        &mut self,
        (bank, peak_rate): (BankId, u64),
        requests: &[Request],
        is_small: bool,
        now_ns: u64,
    ) -> Release {
        // A bulk issuance cannot be cut, and an operator's command must not wait.
        if bank == BankId::TREASURY {
            return Release::Now;
        }
        if self.writers[0].0 != bank {
            self.writers[1] = self.writers[0];
        }
        self.writers[0] = (bank, now_ns + ACTIVE_NS);
        let (mut weight, mut is_cross_region) = (0.0, false);
        for request in requests {
            let link_weight = self.get_link_weight(request);
            is_cross_region |= link_weight.is_some();
            weight += link_weight.unwrap_or(1.0);
        }
        if !is_cross_region && self.writers[1].1 <= now_ns {
            let details_bytes: usize = requests.iter().map(Request::count_details_bytes).sum();
            return match details_bytes.div_ceil(PART_DETAILS_BYTES) {
                0 | 1 => Release::Now,
                part_count => {
                    let part_size = requests.len().div_ceil(part_count);
                    Release::Later { start_ns: now_ns, interval_ns: 0, part_size }
                }
            };
        }
        let cost_ns = (weight * 1e9 / peak_rate as f64) as u64;
        let duration_ns = cost_ns.min(MAX_WAIT_NS);
        let clocks = self.clocks.entry(bank).or_default();
        let start_ns = clocks.all_ns.max(now_ns);
        if start_ns + duration_ns > now_ns + MAX_WAIT_NS && !is_small
            || start_ns > now_ns + MAX_WAIT_NS + PART_NS
        {
            return Release::Refused { retry_after_seconds: 1 };
        }
        let batches_ns = &mut clocks.batches_ns[usize::from(is_cross_region)];
        if !is_small && *batches_ns > now_ns {
            let seconds = (*batches_ns - now_ns).div_ceil(1_000_000_000);
            return Release::Refused { retry_after_seconds: seconds as u32 };
        }
        if !is_small && cost_ns > duration_ns {
            *batches_ns = start_ns + cost_ns.min(MAX_COST_NS);
        }
        clocks.all_ns = start_ns + duration_ns;
        if clocks.all_ns <= now_ns + PART_NS {
            return Release::Now;
        }
        if is_small && clocks.overtaking_ns <= now_ns + PART_NS {
            clocks.overtaking_ns =
                clocks.overtaking_ns.max(now_ns) + OVERTAKING_DIVISOR * duration_ns;
            return Release::Now;
        }
        let part_size = requests.len().div_ceil(duration_ns.div_ceil(PART_NS).max(1) as usize);
        let interval_ns = duration_ns * part_size as u64 / requests.len() as u64;
        Release::Later { start_ns, interval_ns, part_size }
    }

    /// Returns how many writes a cross-region transfer counts as: more than one on a narrow link.
    fn get_link_weight(&self, request: &Request) -> Option<f64> {
        let Request::Transfer(transfer) = request else { return None };
        let destination = transfer.credit_account.region();
        if destination == transfer.debit_account.region() {
            return None;
        }
        let Some(&mbit @ 1..) = self.bandwidths_mbit.get(destination.index()) else {
            return Some(1.0);
        };
        let bit_count = 8 * (LINK_BYTES_PER_TRANSFER + count_text_bytes(request)) as u64;
        let peak_bits = bit_count * Limit::PeakWritesPerSecond.get_default() * LINK_SHARE_DIVISOR;
        Some((peak_bits as f64 / (f64::from(mbit) * 1e6)).max(1.0))
    }
}
