//! Steps of wall clocks, the bounds on recorded times, and the operator's recovery.

use std::collections::BTreeSet;

use zledger_consensus::Entry;
use zledger_replica::decode_block;
use zledger_types::service::{ClockStatus, ReceiptMode, ReplicaStatus, TimeSource};
use zledger_types::{
    AdminAction, Command, Control, MemberSet, ProtocolVersion, RegionId, Request, get_unix_ms,
};

use crate::check::{Verdict, require};
use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::{HOUR_US, SECOND_US};
use crate::world::{START_UNIX_MS, World};

/// The promised bound on how far a recorded time passes a majority's.
const MAX_LEAD_MS: i64 = 1000;
/// A replica may rely on a sample of a clock for this long after the clock has stepped.
const SAMPLE_LIFETIME_US: u64 = 5 * SECOND_US;
/// With correct clocks, a head or a checkpoint is at most this old.
const MAX_AGE_MS: u64 = 5000;

#[derive(Default)]
pub(crate) struct ClockHistory {
    /// Each offset that a machine had, and when it ended.
    past_offsets: Vec<(Address, i64, u64)>,
    /// The region, term and index of every entry that was checked.
    checked_entries: BTreeSet<(RegionId, u64, u64)>,
    /// Each region with the lead over the true time of each block that had one.
    leads_ms: Vec<(RegionId, i64)>,
}

impl World {
    /// Steps the clocks of `address` and some of its region's other voters, by one offset or by one
    /// each. An offset of 0 corrects a clock.
    pub fn step_clocks(&mut self, address: Address, is_majority: bool) {
        let mut targets = self.list_voters(address.region);
        let majority = targets.len() / 2 + 1;
        let counts = if is_majority { majority..=targets.len() } else { 1..=(majority - 1).max(1) };
        let count =
            self.random.draw_uniform(*counts.start() as u64..=*counts.end() as u64) as usize;
        self.random.shuffle_items(&mut targets);
        targets.retain(|&target| target != address);
        targets.insert(0, address);
        let (is_shared, mut offset_ms) = (self.random.draw_bool(0.7), self.draw_clock_offset_ms());
        if is_shared && offset_ms != 0 {
            self.coverage.count(match (count >= majority, offset_ms > 0) {
                (false, true) => Counter::MinorityClocksAhead,
                (false, false) => Counter::MinorityClocksBehind,
                (true, true) => Counter::MajorityClocksAhead,
                (true, false) => Counter::MajorityClocksBehind,
            });
        }
        for target in targets.into_iter().take(count) {
            self.set_clock_offset(target, offset_ms);
            if !is_shared {
                offset_ms = self.draw_clock_offset_ms();
            }
        }
    }

    pub fn correct_clocks(&mut self) {
        let mut addresses = self.list_addresses();
        addresses.retain(|&address| self.machines[address].clock_offset_ms != 0);
        addresses.into_iter().for_each(|address| self.set_clock_offset(address, 0));
    }

    pub fn has_stepped_clocks(&self) -> bool {
        !self.clocks.past_offsets.is_empty()
    }

    /// Returns whether the channel's next parcel can have a deadline that stepped clocks keep the
    /// leader of `to` from judging.
    pub fn is_waiting_for_time(&self, from: RegionId, to: RegionId) -> bool {
        let has_undecidable_deadline = |status: &ReplicaStatus| {
            let ClockStatus { unix_ms, ledger_lead_ms, bounds, source, .. } = status.clock;
            let ledger_ms =
                if ledger_lead_ms > MAX_LEAD_MS as u64 { unix_ms + ledger_lead_ms } else { 0 };
            let (earliest_ms, latest_ms) =
                bounds.map_or((unix_ms, 0), |it| (it.earliest_ms, it.latest_ms));
            // A paused ledger time can be before the lower bound.
            let earliest_ms = if source == TimeSource::None { 0 } else { earliest_ms };
            let mut deadlines_ms = self.checker.list_next_deadlines_ms(from, to);
            status.leader == Some(status.replica)
                && deadlines_ms.any(|it| (earliest_ms..latest_ms.max(ledger_ms)).contains(&it))
        };
        self.has_stepped_clocks()
            && self.list_replicas(to).any(|it| self.is_true_on(&[it], has_undecidable_deadline))
    }

    /// Returns the time before which `region` must treat a deadline as expired. That is its ledger
    /// time, unless stepped clocks give its leader a lower bound that contradicts it.
    pub fn get_expiry_time_ms(&self, region: RegionId) -> u64 {
        let ledger_ms = self.checker.get_ledger_time_ms(region);
        let leader = self.find_leader(region).filter(|_| self.has_stepped_clocks());
        let clock = leader.map(|status| status.clock);
        let earliest_ms = clock.map(|it| it.bounds.map_or(it.unix_ms, |bounds| bounds.earliest_ms));
        earliest_ms
            .filter(|&it| it > 0 && it + (MAX_LEAD_MS as u64) < ledger_ms)
            .unwrap_or(ledger_ms)
    }

    pub fn set_clock_offset(&mut self, address: Address, offset_ms: i64) {
        tracing::info!(%address, offset_ms, "setting a clock");
        let previous_ms = std::mem::replace(&mut self.machines[address].clock_offset_ms, offset_ms);
        self.clocks.past_offsets.push((address, previous_ms, self.now_us));
    }

    /// Resets the time of `region` in the midst of the faults, whatever its clocks show.
    pub fn send_time_reset(&mut self, region: RegionId) {
        if self.genesis.protocol_version() > ProtocolVersion::V1 {
            let operation = self.create_command(AdminAction::ResetTime);
            self.start_job(Job { region, replica: None, operation, is_required: false });
        }
    }

    /// Checks the times in an entry that is written to a log, which its leader does first.
    pub fn check_entry_times(&mut self, region: RegionId, entry: &Entry) -> Verdict {
        let is_new = self.clocks.checked_entries.insert((region, entry.term, entry.index));
        if !is_new || self.clocks.past_offsets.is_empty() {
            return Ok(());
        }
        let Ok(block) = decode_block(entry) else { return Ok(()) };
        let lead_ms = self.measure_lead_ms(block.time_ms);
        let majority_ms = self.find_majority_offset_ms(region);
        require!(
            block.time_ms == 0 || lead_ms <= majority_ms + MAX_LEAD_MS,
            Time,
            "block {} of region {region} is {lead_ms} ms ahead, and a majority's clocks only \
             {majority_ms} ms",
            entry.index
        );
        if lead_ms > 0 {
            self.clocks.leads_ms.push((region, lead_ms));
        }
        self.coverage
            .count_if(block.time_ms == 0 && block.is_signing_point, Counter::LedgerTimePaused);
        for command in &block.commands {
            if let Command::Control(Control::WriteGlobalLog { entries, .. }) = command {
                let mut proposals = entries.iter().filter_map(|entry| entry.proposal.as_ref());
                proposals.try_for_each(|proposal| self.check_checkpoint_time(proposal.time_ms))?;
            }
        }
        Ok(())
    }

    /// Checks the times of `entries`, which replace the chain of `region`. No replica's clock has a
    /// part in them, so the bound is the operator's correct time, or that of a lost block.
    pub fn check_rebuild_times(&mut self, region: RegionId, entries: &[Entry]) -> Verdict {
        let max_lead_ms = self.measure_lead_ms(self.checker.find_highest_unix_ms(region)).max(0);
        for entry in entries {
            self.clocks.checked_entries.insert((region, entry.term, entry.index));
            let lead_ms =
                self.measure_lead_ms(decode_block(entry).map_or(0, |block| block.time_ms));
            require!(
                lead_ms <= max_lead_ms,
                Time,
                "rebuilt block {} of region {region} is {lead_ms} ms ahead, and its lost chain only \
                 {max_lead_ms} ms",
                entry.index
            );
        }
        Ok(())
    }

    /// Corrects all clocks, resets what the status reports as ahead, and requires current times.
    pub fn recover_time(&mut self) -> Verdict {
        if self.clocks.past_offsets.is_empty() {
            return self.wait_for_current_times();
        }
        self.correct_clocks();
        // Without other regions to ask, a correction is confirmed only after a whole liveness timeout.
        let (addresses, end_us) = (self.list_live_addresses(), self.now_us + 30 * SECOND_US);
        let is_confirmed =
            |world: &Self| world.is_true_on(&addresses, |it| it.clock.bounds.is_none());
        self.run_until(self.now_us + SAMPLE_LIFETIME_US)?;
        self.wait_until("a step has aged", |world| is_confirmed(world) || world.now_us >= end_us)?;
        self.wait_until("every hold that waited for the time is resolved", |world| {
            world.checker.count_open_holds(|_, _| true) == 0
        })?;
        self.wait_until("every time is confirmed", is_confirmed)?;
        self.wait_until("every clock agrees", |world| {
            world.is_true_on(&addresses, |status| {
                let ClockStatus { skew_ms, region_skew_ms, sampled_region_count, .. } =
                    status.clock;
                sampled_region_count + 1 == world.scenario.region_count
                    && [skew_ms, region_skew_ms.or(Some(0))]
                        .iter()
                        .all(|skew| skew.is_some_and(|skew_ms| skew_ms.abs() < 10))
            })
        })?;
        for region in self.genesis.region_ids() {
            let is_current = self.is_true_on(&self.list_voters(region), |status| {
                status.clock.ledger_lead_ms.max(status.clock.checkpoint_lead_ms) <= MAX_AGE_MS
            });
            if !is_current {
                self.coverage.count(Counter::TimeRecovery);
                let operation = self.create_command(AdminAction::ResetTime);
                self.require_operation(region, None, operation);
            }
        }
        self.wait_for_replies("the times are reset")?;
        self.wait_for_current_times()?;
        self.require_local_deadlines()?;
        if self.scenario.region_count >= 3 { self.check_outvoting() } else { Ok(()) }
    }

    /// Requires each region to decide a local transfer whose deadline is the current time.
    fn require_local_deadlines(&mut self) -> Verdict {
        for region in self.genesis.region_ids() {
            let mut transfer = self.draw_transfer(region);
            while transfer.credit_account.region() != region {
                transfer = self.draw_transfer(region);
            }
            transfer.deadline_ms = Some(START_UNIX_MS + self.now_us / 1000);
            let operation =
                Operation::Submit(vec![Request::Transfer(transfer)], ReceiptMode::Individual);
            self.require_operation(region, None, operation);
        }
        self.wait_for_replies("every region decides a local deadline")
    }

    /// Steps all clocks of one region forward while its links work, which must move no time.
    fn check_outvoting(&mut self) -> Verdict {
        // Every replica replaces its samples from before the correction.
        self.run_until(self.now_us + SAMPLE_LIFETIME_US)?;
        let (region, is_restarted) = (self.draw_region(), self.random.draw_bool(0.5));
        let addresses: Vec<_> = self.list_replicas(region).collect();
        addresses
            .iter()
            .for_each(|&address| self.set_clock_offset(address, (HOUR_US / 1000) as i64));
        if is_restarted {
            self.restart_processes(&addresses);
        }
        let voters = self.list_voters(region);
        self.wait_until("the region follows the others' time", |world| {
            world.is_true_on(&voters, |status| status.clock.source == TimeSource::OtherRegions)
        })?;
        self.run_until(self.now_us + SECOND_US)?;
        let lead_ms = self
            .checker
            .list_latest_times()
            .map(|latest_time| self.measure_lead_ms(latest_time))
            .max();
        require!(
            lead_ms <= Some(MAX_AGE_MS as i64),
            Time,
            "the clocks of region {region} alone moved a time by {lead_ms:?} ms"
        );
        self.coverage.count(Counter::RegionOutvoted);
        self.coverage.count_if(is_restarted, Counter::RegionOutvotedAfterRestart);
        self.wait_for_current_times()
    }

    fn wait_for_current_times(&mut self) -> Verdict {
        self.wait_until("the times of every chain and of the checkpoints are current", |world| {
            let mut times_ms = world.checker.list_latest_times();
            times_ms.all(|time_ms| world.measure_lead_ms(time_ms).unsigned_abs() <= MAX_AGE_MS)
        })
    }

    fn draw_clock_offset_ms(&mut self) -> i64 {
        let offset_ms = self.random.draw_logarithmic(64..=48 * HOUR_US / 1000) as i64;
        self.random.choose_item(&[-1, 0, 1, 1]) * offset_ms
    }

    fn measure_lead_ms(&self, time_ms: u64) -> i64 {
        get_unix_ms(time_ms) as i64 - (START_UNIX_MS + self.now_us / 1000) as i64
    }

    /// Returns the highest offset that a majority of any of the region's member sets has recently
    /// reached. A leader may not have executed the latest set.
    fn find_majority_offset_ms(&self, region: RegionId) -> i64 {
        let get_offset_ms = |replica| {
            let address = Address { region, replica };
            let recent = self.clocks.past_offsets.iter().filter(|(other, _, end_us)| {
                *other == address && self.now_us <= end_us + SAMPLE_LIFETIME_US
            });
            recent.map(|lead| lead.1).fold(self.machines[address].clock_offset_ms, i64::max)
        };
        let find_offset_ms = |set: &MemberSet| find_median(set.list_voters().map(get_offset_ms));
        let sets = self.checker.get_membership(region).history.get_chain(region);
        sets.iter().map(|endorsed| find_offset_ms(&endorsed.set)).max().expect("there is a set")
    }

    fn check_checkpoint_time(&self, time_ms: u64) -> Verdict {
        let get_max_lead_ms = |region| {
            let leads = self.clocks.leads_ms.iter().filter(|lead_ms| lead_ms.0 == region);
            leads.map(|lead| lead.1).fold(0, i64::max)
        };
        let majority_ms = find_median(self.genesis.region_ids().map(get_max_lead_ms));
        let lead_ms = self.measure_lead_ms(time_ms);
        require!(
            lead_ms <= majority_ms + MAX_LEAD_MS,
            Time,
            "a checkpoint is {lead_ms} ms ahead, and a majority of regions only {majority_ms} ms"
        );
        Ok(())
    }
}

/// Returns the highest value that a majority of `values` reaches.
fn find_median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}
