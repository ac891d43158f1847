//! Each bank's usage of its limits.
//!
//! Every replica charges the blocks that it executes. So the usage covers all replicas and routes
//! and survives a change of leader, without any message. The replica that receives a write checks
//! it first, and the leader again when it orders the write. See `journal/bank-limits.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_state::Ledger;
use zledger_types::service::{LimitRefusal, LimitStatus, LimitUsage, MemoryStatus, StorageStatus};
use zledger_types::{
    Administration, BankId, BankLimits, CLOCK_TOLERANCE_MS, IMPORT_MARKER_PREFIX, Limit, Now,
    Outcome, Request, StatusChange, Transfer,
};

use crate::consensus_actor::Resource;

/// The time constant with which a write stops counting as recent.
const RECENT_SECONDS: f64 = 3600.0;
/// The disk space of a write without text: its log entry, result, hashes and index entries.
const DISK_BYTES_PER_WRITE: usize = 128;
const DISK_BYTES_PER_BULK_ITEM: usize = 16;
/// The memory of an account: its row, its index slot, and their copies in a snapshot or a resize.
const MEMORY_BYTES_PER_ACCOUNT: u64 = 128;
/// Even within the reserve, a bank may recently have used one part in this many of what is free.
const RESERVE_DIVISOR: u64 = 8;
/// The `Retry-After` of a refusal that only an operator or the other banks' behaviour can end.
const OPERATOR_RETRY_SECONDS: u32 = 60;

/// Returns whether `request` counts toward its sender's limits. An operator's never does.
pub(crate) fn is_limited(request: &Request) -> bool {
    !matches!(
        request.get_operation(),
        Request::Administer(_) | Request::ChangeAccount(StatusChange { is_by_operator: true, .. })
    )
}

pub(crate) fn count_openings(requests: &[Request]) -> u64 {
    requests.iter().filter(|request| matches!(request, Request::OpenAccount(..))).count() as u64
}

/// Returns the size of the part of `request` whose size its sender chooses.
pub(crate) fn count_text_bytes(request: &Request) -> usize {
    let reference = match request {
        Request::Transfer(transfer) => &transfer.reference,
        Request::Cancel(hold) => &hold.transfer.reference,
        _ => return 0,
    };
    reference.as_ref().map_or(0, |reference| reference.count_text_bytes())
}

fn estimate_disk_bytes(request: &Request) -> usize {
    // The text of a cross-region transfer is in the outbox too.
    DISK_BYTES_PER_WRITE
        + 2 * count_text_bytes(request)
        + DISK_BYTES_PER_BULK_ITEM * (request.get_weight() - 1)
}

/// Returns how much of a resource one bank may recently have used: what remains above the reserve.
/// The heaviest writer therefore reaches it first, and the lighter ones only as less remains.
fn compute_allowance(available_bytes: u64, reserve_bytes: u64) -> u64 {
    available_bytes.saturating_sub(reserve_bytes).max(available_bytes / RESERVE_DIVISOR)
}

/// One bank's usage at `time_us`.
#[derive(Clone, Copy)]
struct Usage {
    /// A monotonic time, which is negative for a block from before the replica started.
    time_us: i64,
    write_count: f64,
    rejection_count: f64,
    recent_disk_bytes: f64,
    recent_account_count: f64,
    account_count: u64,
}

impl Usage {
    const NONE: Self = Self {
        time_us: i64::MIN,
        write_count: 0.0,
        rejection_count: 0.0,
        recent_disk_bytes: 0.0,
        recent_account_count: 0.0,
        account_count: 0,
    };

    fn advance(&mut self, time_us: i64, bank: BankId, limits: &BankLimits) {
        if time_us <= self.time_us {
            return;
        }
        let seconds = time_us.saturating_sub(self.time_us) as f64 / 1e6;
        let refill =
            |count: f64, rate| (count - seconds * limits.get_value(bank, rate) as f64).max(0.0);
        let decay = (-seconds / RECENT_SECONDS).exp();
        self.time_us = time_us;
        self.write_count = refill(self.write_count, Limit::WritesPerSecond);
        self.rejection_count = refill(self.rejection_count, Limit::RejectionsPerSecond);
        self.recent_disk_bytes *= decay;
        self.recent_account_count *= decay;
    }
}

struct State {
    administration: Arc<Administration>,
    banks: BTreeMap<BankId, Usage>,
    /// The free disk space, and `min_available_bytes`.
    disk_bytes: (u64, u64),
    /// The part of the free space that the endings of the open holds can need.
    ending_bytes: u64,
    memory: Option<MemoryStatus>,
    refusal_counts: BTreeMap<Limit, u64>,
    /// The previous block's Unix time, and the monotonic time at which it was charged.
    last_block: Option<(u64, i64)>,
}

impl State {
    /// Returns the monotonic time at which to charge a block of the Unix time `time_ms`. A clock
    /// that is or was behind the blocks cannot show their ages. The earlier usage is then dated back by
    /// the ledger time that has passed beyond the monotonic one.
    fn record_block_time(&mut self, time_ms: u64, now: Now) -> i64 {
        let age_us = now.unix_ms.saturating_sub(time_ms).saturating_mul(1000);
        let time_us = (now.monotonic_us as i64).saturating_sub_unsigned(age_us);
        if let Some((last_ms, last_us)) = self.last_block.replace((time_ms, time_us)) {
            let expected_us = last_us
                .saturating_add_unsigned(time_ms.saturating_sub(last_ms).saturating_mul(1000));
            let skipped_us = expected_us.saturating_sub(time_us).max(0).unsigned_abs();
            if time_ms > now.unix_ms + CLOCK_TOLERANCE_MS || skipped_us > 1000 * CLOCK_TOLERANCE_MS
            {
                for usage in self.banks.values_mut() {
                    usage.time_us = usage.time_us.saturating_sub_unsigned(skipped_us);
                }
            }
        }
        time_us
    }

    fn get_account_usage(&self, bank: BankId) -> LimitUsage {
        let used = self.banks.get(&bank).map_or(0, |usage| usage.account_count);
        let capacity = self.administration.bank_limits.get_max_accounts(bank, used);
        LimitUsage { limit: Limit::MaxAccounts, used, capacity }
    }

    fn get_disk_allowance(&self) -> u64 {
        let (available_bytes, reserve_bytes) = self.disk_bytes;
        // The endings' space is an upper bound, so light writers continue as within the reserve.
        compute_allowance(available_bytes.saturating_sub(self.ending_bytes), reserve_bytes)
            .max(available_bytes.min(reserve_bytes) / RESERVE_DIVISOR)
    }

    fn is_low_on_memory(&self) -> bool {
        self.memory.is_some_and(|memory| memory.is_low())
    }

    /// Returns the usage of the limits that refill with time.
    fn list_recent_usage(&self, bank: BankId, now: Now) -> impl Iterator<Item = LimitUsage> {
        let limits = &self.administration.bank_limits;
        let mut usage = self.banks.get(&bank).copied().unwrap_or(Usage::NONE);
        usage.advance(now.monotonic_us as i64, bank, limits);
        let mut memory_bytes = usage.recent_account_count * MEMORY_BYTES_PER_ACCOUNT as f64;
        if self.is_low_on_memory() {
            // Other writes occupy buffers and caches, which now matter too.
            memory_bytes += usage.recent_disk_bytes / RESERVE_DIVISOR as f64;
        }
        let memory = self.memory.map(|memory| {
            let reserve_bytes = memory.get_min_available_bytes();
            (Limit::Memory, memory_bytes, compute_allowance(memory.available_bytes, reserve_bytes))
        });
        let get_bucket = |limit, count| (limit, count, limits.get_value(bank, limit));
        let others = [
            get_bucket(Limit::WriteBurst, usage.write_count),
            get_bucket(Limit::RejectionBurst, usage.rejection_count),
            (Limit::DiskSpace, usage.recent_disk_bytes, self.get_disk_allowance()),
        ];
        others.into_iter().chain(memory).map(|(limit, used, capacity)| LimitUsage {
            limit,
            used: used.ceil() as u64,
            capacity,
        })
    }
}

/// The limits and usage of all banks, shared by a replica's threads.
pub(crate) struct Limiter(Mutex<State>);

impl Limiter {
    pub fn new(ledger: &Ledger) -> Self {
        let banks = (ledger.list_account_counts())
            .map(|(bank, account_count)| (bank, Usage { account_count, ..Usage::NONE }));
        Self(Mutex::new(State {
            administration: ledger.administration().clone(),
            banks: banks.collect(),
            disk_bytes: (u64::MAX, 0),
            ending_bytes: 0,
            memory: None,
            refusal_counts: BTreeMap::new(),
            last_block: None,
        }))
    }

    /// Lets all recorded usage count as refilled.
    pub fn expire_usage(&self) {
        self.0.lock().banks.values_mut().for_each(|usage| usage.time_us = Usage::NONE.time_us);
    }

    /// Charges the block that `ledger` has just executed, as of the block's Unix time `time_ms`, so
    /// that a replica which catches up does not take hours of writes for a burst.
    pub fn record_block(
        &self,
        ledger: &Ledger,
        (requests, outcomes): (&[Request], &[Outcome]),
        time_ms: u64,
        now: Now,
    ) {
        let time_us = self.0.lock().record_block_time(time_ms, now);
        let mut outcomes = outcomes.iter();
        for run in requests.chunk_by(|first, second| first.get_sender() == second.get_sender()) {
            let (mut write_count, mut rejection_count, mut disk_bytes) = (0, 0, 0);
            for (request, outcome) in
                run.iter().zip(&mut outcomes).filter(|pair| is_limited(pair.0))
            {
                let weight = request.get_weight();
                write_count += weight;
                if matches!(outcome, Outcome::Rejected(_)) && !is_import_marker(request) {
                    rejection_count += weight;
                }
                disk_bytes += estimate_disk_bytes(request);
            }
            let (bank, state) = (run[0].get_sender(), &mut *self.0.lock());
            let usage = state.banks.entry(bank).or_insert(Usage::NONE);
            usage.advance(time_us, bank, &state.administration.bank_limits);
            usage.write_count += write_count as f64;
            usage.rejection_count += rejection_count as f64;
            usage.recent_disk_bytes += disk_bytes as f64;
            let account_count = ledger.get_bank_account_count(bank);
            usage.recent_account_count += (account_count - usage.account_count) as f64;
            usage.account_count = account_count;
        }
        if ledger.administration().changed_height == ledger.height() {
            let State { administration, banks, .. } = &mut *self.0.lock();
            // New rates apply only from now on.
            for (&bank, usage) in banks {
                usage.advance(time_us, bank, &administration.bank_limits);
            }
            *administration = ledger.administration().clone();
        }
    }

    pub fn record_storage(&self, storage: &StorageStatus) {
        self.0.lock().disk_bytes = (storage.available_bytes, storage.min_available_bytes);
    }

    /// Records the disk space that the endings of the open holds can need.
    pub fn record_ending_bytes(&self, byte_count: u64) {
        self.0.lock().ending_bytes = byte_count;
    }

    /// Returns the free disk space as of the last signing point, and the part of it that the endings
    /// of the open holds can need.
    pub fn get_disk_space(&self) -> (u64, u64) {
        let state = self.0.lock();
        (state.disk_bytes.0, state.ending_bytes)
    }

    pub fn record_memory(&self, memory: MemoryStatus) {
        self.0.lock().memory = Some(memory);
    }

    pub fn record_refusal(&self, limit: Limit) {
        *self.0.lock().refusal_counts.entry(limit).or_default() += 1;
    }

    /// Refuses `requests`, which have one sender, if it has exhausted a limit that refills with
    /// time. A batch of any size passes before that, and the bank then waits off the excess.
    pub fn check_requests(&self, requests: &[Request], now: Now) -> Result<(), LimitRefusal> {
        let Some(first) = requests.first().filter(|first| is_limited(first)) else { return Ok(()) };
        let (bank, state) = (first.get_sender(), self.0.lock());
        let applies = |usage: &LimitUsage| {
            usage.limit != Limit::Memory
                || state.is_low_on_memory()
                || matches!(first, Request::OpenAccount(..))
        };
        let refusals = (state.list_recent_usage(bank, now))
            .filter(|usage| usage.used >= usage.capacity && applies(usage))
            .map(|usage| describe_refusal(bank, usage, &state.administration.bank_limits));
        refusals.max_by_key(|refusal| refusal.retry_after_seconds).map_or(Ok(()), Err)
    }

    /// Refuses `new_count` further accounts if they would exceed `bank`'s limit.
    pub fn check_accounts(&self, bank: BankId, new_count: u64) -> Result<(), LimitRefusal> {
        if new_count == 0 {
            return Ok(());
        }
        let state = self.0.lock();
        let usage = state.get_account_usage(bank);
        match usage.used + new_count <= usage.capacity {
            true => Ok(()),
            false => Err(describe_refusal(bank, usage, &state.administration.bank_limits)),
        }
    }

    /// Returns the last measurement of the memory.
    pub fn get_memory(&self) -> Option<MemoryStatus> {
        self.0.lock().memory
    }

    /// Returns the disk space and the memory.
    pub fn measure_resources(&self, now: Now) -> [Resource; 2] {
        let (state, mut resources) = (self.0.lock(), [Resource::default(); 2]);
        resources[1].is_short = state.is_low_on_memory();
        let banks = state.banks.keys().copied().chain([BankId::TREASURY]);
        for usage in banks.flat_map(|bank| state.list_recent_usage(bank, now)) {
            let resource = match usage.limit {
                Limit::DiskSpace => &mut resources[0],
                Limit::Memory => &mut resources[1],
                _ => continue,
            };
            resource.is_short |= usage.used >= usage.capacity;
            resource.allowance_bytes = usage.capacity;
        }
        resources
    }

    pub fn get_peak_rate(&self, bank: BankId) -> u64 {
        self.0.lock().administration.bank_limits.get_value(bank, Limit::PeakWritesPerSecond)
    }

    pub fn get_status(&self, now: Now) -> LimitStatus {
        let state = self.0.lock();
        let list_usage = |bank| {
            state.list_recent_usage(bank, now).chain([state.get_account_usage(bank)]).collect()
        };
        LimitStatus {
            banks: state.banks.keys().map(|&bank| (bank, list_usage(bank))).collect(),
            refusal_counts: state.refusal_counts.clone(),
            memory: state.memory,
        }
    }
}

fn is_import_marker(request: &Request) -> bool {
    matches!(request, Request::Transfer(Transfer { deadline_ms: Some(0), reference: Some(it), .. })
        if it.get_text().is_some_and(|text| text.starts_with(IMPORT_MARKER_PREFIX)))
}

fn describe_refusal(bank: BankId, usage: LimitUsage, limits: &BankLimits) -> LimitRefusal {
    let LimitUsage { limit, used, capacity } = usage;
    let (name, mut retry_after_seconds) = (limit.get_name(), OPERATOR_RETRY_SECONDS);
    let mut describe_bucket = |rate_limit: Limit| {
        let (rate_name, rate) = (rate_limit.get_name(), limits.get_value(bank, rate_limit));
        if rate > 0 && capacity > 0 {
            let seconds = (used - capacity + 1).div_ceil(rate);
            retry_after_seconds = seconds.min(OPERATOR_RETRY_SECONDS.into()) as u32;
        }
        format!("has used its {name} of {capacity}, which refills at {rate_name} = {rate}")
    };
    let cause = match limit {
        Limit::WriteBurst => describe_bucket(Limit::WritesPerSecond),
        Limit::RejectionBurst => describe_bucket(Limit::RejectionsPerSecond),
        Limit::MaxAccounts => {
            format!("has {used} accounts, and the request would exceed its {name} of {capacity}")
        }
        _ => format!(
            "has recently used about {used} bytes of {name}, and what is left allows {capacity}"
        ),
    };
    let sender =
        if bank == BankId::TREASURY { "the treasury".into() } else { format!("bank {bank}") };
    LimitRefusal { limit, detail: format!("{sender} {cause}"), retry_after_seconds }
}

#[cfg(test)]
pub(crate) mod tests;
