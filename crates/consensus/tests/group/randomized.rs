//! Seeded runs under random faults. Set `SEED_COUNT` and `FIRST_SEED` to run other seeds.

use std::cmp::Reverse;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use zledger_consensus::{DiskOrigin, RecoveryQuorum, RejoinWait};

use crate::cluster::{Cluster, Faults, Options, STEPS_PER_TICK};
use crate::disk::Disk;

const STEP_COUNT: u64 = 3_000;

/// What a disk has lost since its member was last recovered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Corruption {
    Intact,
    Wiped,
    RolledBack,
    /// Rolled back, and the watermark that would reveal it is lost.
    Undetectable,
}

/// Injects faults within the fault model: at most half of the disks are corrupted at a time, and at
/// most `tolerated_rollbacks` of them undetectably.
struct Simulation {
    cluster: Cluster,
    corruption: Vec<Corruption>,
    /// Whether each member was recovered, and has since lost neither its watermark nor its disk.
    has_proof: Vec<bool>,
    backups: Vec<Disk>,
    has_disk_faults: bool,
    /// Whether leaders turn voters into learners and back. Only one disk is then corrupted at a
    /// time, because there may be as few as two voters.
    changes_voters: bool,
    repair_count: u64,
    /// In a group with a recovery quorum, the limit on undetectable rollbacks. Its power cuts roll
    /// back that many of the newest disks, and it keeps at least seven voters.
    power_cut_rollback_count: Option<usize>,
}

impl Simulation {
    fn new(seed: u64, has_rejoin: bool, has_disk_faults: bool) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let member_count = *[1, 2, 3, 3, 3, 3, 4, 5, 5, 6, 7, 7, 8, 9].choose(&mut random).unwrap();
        let options = Options {
            member_count,
            seed,
            tolerated_rollbacks: has_rejoin.then_some(*[0, 1, 1, 2].choose(&mut random).unwrap()),
            heartbeat_ticks: 1,
            election_ticks: random.random_range(3..8),
            max_message_bytes: *[0, 400, 4096].choose(&mut random).unwrap(),
            max_inflight_messages: *[1, 4, 64].choose(&mut random).unwrap(),
            cache_bytes: *[0, 1000, 1 << 20].choose(&mut random).unwrap(),
            detects_silence: crate::DETECTS_SILENCE,
            recovery_quorum: None,
        };
        Self::from_options(options, random, has_disk_faults)
    }

    fn with_recovery_quorum(seed: u64, member_count: u8, rollback_count: usize) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let timeout_ticks = random.random_range(0..10);
        let options = Options {
            seed,
            heartbeat_ticks: 1,
            election_ticks: random.random_range(3..8),
            recovery_quorum: Some(RecoveryQuorum { voter_count: 6, timeout_ticks }),
            ..Options::new(member_count)
        };
        Self {
            power_cut_rollback_count: Some(rollback_count),
            changes_voters: member_count > 7,
            ..Self::from_options(options, random, true)
        }
    }

    fn from_options(
        options: Options,
        mut random: Xoshiro256PlusPlus,
        has_disk_faults: bool,
    ) -> Self {
        let member_count = options.member_count;
        let mut cluster = Cluster::format(options);
        let mut draw = |limit: f64| random.random_range(-limit / 2.0..limit).max(0.0);
        cluster.faults = Faults {
            loss: draw(0.2),
            duplication: draw(0.2),
            delay: draw(0.3),
            latency_steps: 0,
            slow_sync: draw(0.9),
            unsynced_survival: draw(0.9),
        };
        cluster.start_members(&cluster.list_members());
        Self {
            cluster,
            corruption: vec![Corruption::Intact; member_count.into()],
            has_proof: vec![false; member_count.into()],
            backups: vec![Disk::format(DiskOrigin::Existing); member_count.into()],
            has_disk_faults,
            changes_voters: false,
            repair_count: 0,
            power_cut_rollback_count: None,
        }
    }

    fn run_faults(&mut self) {
        // A recovery quorum needs periods in which six members are intact and connected.
        let scale = if self.power_cut_rollback_count.is_some() { 0.2 } else { 1.0 };
        let fault_probability = scale * self.cluster.random.random_range(0.01..0.15);
        for _ in 0..STEP_COUNT {
            if self.cluster.random.random_bool(fault_probability) {
                self.inject_fault();
            }
            if let Some(rollback_count) = self.power_cut_rollback_count
                && self.cluster.find_leader().is_some()
                && self.cluster.random.random_bool(0.01)
            {
                self.roll_back_newest_disks(rollback_count);
            }
            if self.changes_voters && self.cluster.random.random_bool(0.05) {
                self.toggle_voter();
            }
            self.submit_request();
            self.cluster.run_step();
            self.record_repairs();
            if self.cluster.checker.violation.is_some() {
                return;
            }
        }
    }

    fn draw_member(&mut self) -> u8 {
        self.cluster.random.random_range(0..self.cluster.options.member_count)
    }

    fn submit_request(&mut self) {
        let member = self.draw_member();
        if self.cluster.is_running(member) {
            match self.cluster.random.random_range(0..4) {
                0 => _ = self.cluster.propose(member, 16),
                1 => self.cluster.request_read(member),
                _ => {}
            }
        }
    }

    /// Any leader may try, a deposed one too.
    fn toggle_voter(&mut self) {
        let (member, leader) = (self.draw_member(), self.draw_member());
        if self.cluster.is_running(leader) {
            let current = self.cluster.get_configuration(leader).voters;
            let is_voter = |candidate: &u8| current.contains(*candidate) != (*candidate == member);
            let (voters, learners): (Vec<_>, Vec<_>) =
                self.cluster.list_members().into_iter().partition(is_voter);
            if voters.len() >= self.power_cut_rollback_count.map_or(2, |_| 7) {
                self.cluster.propose_members(leader, &voters, &learners);
            }
        }
    }

    fn inject_fault(&mut self) {
        let (member, other) = (self.draw_member(), self.draw_member());
        let all_members = self.cluster.list_members();
        let cluster = &mut self.cluster;
        match cluster.random.random_range(0..32) {
            0..3 => cluster.crash_members(&[member]),
            3 => cluster.crash_members(cluster.find_leader().as_slice()),
            4..9 => cluster.start_members(&[member]),
            9..12 => cluster.start_members(&all_members),
            12..15 => {
                let mut side = all_members;
                side.retain(|_| cluster.random.random_bool(0.5));
                cluster.partition(&side);
            }
            15 => _ = cluster.cut_links.insert((member, other)),
            16..19 => cluster.partition(&[]),
            19 => self.report_disconnect(other),
            20 => {
                if let Some(leader) = cluster.find_leader() {
                    cluster.get_process(leader).consensus.transfer_leadership();
                }
            }
            21..24 => self.backups[usize::from(member)] = cluster.get_disk(member).clone(),
            24..28 => self.corrupt_disk(member, Corruption::RolledBack),
            28 => self.corrupt_disk(member, Corruption::Wiped),
            29 => self.cut_power(&all_members),
            _ => self.cut_power(&[member]),
        }
    }

    /// Cuts off three members for a while. Then cuts the power, rolls back the newest disks, and
    /// starts all members but the next newest.
    fn roll_back_newest_disks(&mut self, rollback_count: usize) {
        let mut members = self.cluster.list_members();
        members.shuffle(&mut self.cluster.random);
        self.cluster.partition(&members[..3]);
        for &member in &members {
            if self.cluster.random.random_bool(0.8) {
                self.backups[usize::from(member)] = self.cluster.get_disk(member).clone();
            }
        }
        for _ in 0..self.cluster.random.random_range(0..40) {
            self.submit_request();
            self.cluster.run_step();
            self.record_repairs();
        }
        members.sort_by_key(|&member| Reverse(self.cluster.get_disk(member).entries.len()));
        self.cut_power(&members);
        for &member in &members[..rollback_count] {
            let index = usize::from(member);
            let mut corruption = self.corruption.clone();
            corruption[index] = Corruption::Undetectable;
            if self.try_set_corruption(corruption) {
                self.cluster.replace_disk(member, self.backups[index].clone());
                self.cluster.cut_power(&[member]);
                self.has_proof[index] = false;
            }
        }
        let silent = members.remove(rollback_count);
        self.cluster.partition(&[silent]);
        self.cluster.start_members(&members);
    }

    /// Gives a random subset of the members a disconnect hint, whether or not it is true.
    fn report_disconnect(&mut self, peer: u8) {
        for member in self.cluster.list_running() {
            if self.cluster.random.random_bool(0.8) {
                self.cluster.get_process(member).consensus.handle_disconnect(peer);
            }
        }
    }

    fn corrupt_disk(&mut self, member: u8, kind: Corruption) {
        let index = usize::from(member);
        let is_unmarked = self.cluster.random.random_bool(0.3)
            || self.cluster.members[index].watermark.is_none()
            || self.corruption[index] == Corruption::Undetectable;
        let mut corruption = self.corruption.clone();
        corruption[index] = if kind == Corruption::RolledBack && is_unmarked {
            Corruption::Undetectable
        } else {
            kind
        };
        if self.has_disk_faults && self.try_set_corruption(corruption) {
            let disk = match kind {
                Corruption::Wiped => Disk::format(DiskOrigin::Replaced),
                _ => self.backups[index].clone(),
            };
            // Every second host has recorded its last commit, which must not prevent the recovery.
            if member.is_multiple_of(2) {
                let recorded = self.cluster.get_disk(member).find_last_commit();
                let host = self.cluster.get_member(member);
                host.recorded_commit = host.recorded_commit.max(recorded);
            }
            self.cluster.replace_disk(member, disk);
            self.has_proof[index] = false;
            if is_unmarked {
                self.cluster.cut_power(&[member]);
            }
            if self.cluster.random.random_bool(0.7) {
                self.cluster.start_members(&[member]);
            }
        }
    }

    fn cut_power(&mut self, members: &[u8]) {
        let mut corruption = self.corruption.clone();
        for &member in members {
            if corruption[usize::from(member)] == Corruption::RolledBack {
                corruption[usize::from(member)] = Corruption::Undetectable;
            }
        }
        if self.try_set_corruption(corruption) {
            self.cluster.cut_power(members);
            members.iter().for_each(|&member| self.has_proof[usize::from(member)] = false);
        }
    }

    /// Adopts `corruption` if it is within the fault model, and returns whether it is.
    fn try_set_corruption(&mut self, corruption: Vec<Corruption>) -> bool {
        let count = |kind| corruption.iter().filter(|&&corruption| corruption == kind).count();
        let tolerated_rollbacks = self.cluster.options.tolerated_rollbacks.unwrap_or(1);
        let max_count =
            (corruption.len() / 2).min(if self.changes_voters { 1 } else { usize::MAX });
        let (max_count, max_undetectable_count) = match self.power_cut_rollback_count {
            Some(rollback_count) => (3, rollback_count),
            None => (max_count, tolerated_rollbacks.into()),
        };
        let is_allowed = corruption.len() - count(Corruption::Intact) <= max_count
            && count(Corruption::Undetectable) <= max_undetectable_count;
        if is_allowed {
            self.corruption = corruption;
        }
        is_allowed
    }

    fn record_repairs(&mut self) {
        for member in self.cluster.list_running() {
            let is_recovered = self.cluster.get_status(member).is_recovered;
            let had_proof =
                std::mem::replace(&mut self.has_proof[usize::from(member)], is_recovered);
            assert!(
                is_recovered || !had_proof,
                "a crash lost the proof: {:?}",
                self.cluster.options
            );
            let corruption = &mut self.corruption[usize::from(member)];
            if *corruption != Corruption::Intact && is_recovered {
                *corruption = Corruption::Intact;
                self.repair_count += 1;
            }
        }
    }

    /// Ends all faults and requires progress. The operator starts an epoch only if a
    /// member reports that the whole group is not a quorum.
    fn assert_recovery(&mut self) {
        let cluster = &mut self.cluster;
        assert_eq!(cluster.checker.violation, None, "{:?}", cluster.options);
        cluster.faults = Faults::default();
        cluster.partition(&[]);
        cluster.start_members(&cluster.list_members());
        let recovery_ticks = 15 * u64::from(cluster.options.election_ticks);
        let get_commit_index = |cluster: &Cluster| {
            cluster
                .list_members()
                .into_iter()
                .map(|member| cluster.get_status(member).commit_index)
                .max()
        };
        let commit_index = get_commit_index(cluster);
        let mut last_leader = cluster.find_leader();
        for _ in 0..recovery_ticks * STEPS_PER_TICK {
            cluster.run_step();
            last_leader = cluster.find_leader().or(last_leader);
        }
        // A leader that commits its own removal steps down, which starts one more election.
        if cluster.find_leader().is_none()
            && get_commit_index(cluster) > commit_index
            && last_leader.is_some_and(|last_leader| {
                !cluster.get_configuration(last_leader).voters.contains(last_leader)
            })
        {
            cluster.run_ticks(recovery_ticks);
        }
        let mut needs_recovery = false;
        for member in cluster.list_members() {
            if let Some(RejoinWait::Members { reachable }) = cluster.get_status(member).rejoin_wait
                && self.corruption[usize::from(member)] == Corruption::Intact
            {
                assert!(reachable.data_lost_count > 0, "{:?}", cluster.options);
                assert!(self.corruption.iter().any(|corruption| *corruption != Corruption::Intact));
                needs_recovery = true;
            }
        }
        // A member with an outdated configuration cannot tell whether the latest one has a quorum.
        let has_corruption =
            self.corruption.iter().any(|corruption| *corruption != Corruption::Intact);
        needs_recovery |= self.changes_voters && has_corruption;
        if needs_recovery && cluster.find_leader().is_none() {
            cluster.recover_members(&cluster.list_members());
        }
        cluster.assert_convergence();
    }
}

fn get_seeds() -> Range<u64> {
    let read = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read("FIRST_SEED", 0);
    first_seed..first_seed + read("SEED_COUNT", 300)
}

#[test]
fn rejoin_is_safe_and_live_under_all_faults() {
    let (mut entry_count, mut term_count, mut read_count, mut repair_count) = (0, 0, 0, 0);
    for seed in get_seeds() {
        let mut simulation = Simulation::new(seed, true, true);
        simulation.run_faults();
        let checker = &simulation.cluster.checker;
        entry_count += checker.committed.len() as u64;
        term_count += checker.leaders.len() as u64;
        read_count += checker.read_count;
        repair_count += simulation.repair_count;
        simulation.assert_recovery();
    }
    println!(
        "{entry_count} entries {term_count} leaders {read_count} reads {repair_count} repairs"
    );
    let counts = [entry_count, term_count, read_count, repair_count];
    assert!(counts.iter().all(|count| *count >= get_seeds().count() as u64), "{counts:?}");
}

#[test]
fn configuration_changes_are_safe_and_live_under_all_faults() {
    let mut change_count = 0;
    for seed in get_seeds() {
        let mut simulation =
            Simulation { changes_voters: true, ..Simulation::new(seed, true, true) };
        simulation.run_faults();
        simulation.assert_recovery();
        change_count += u64::from(simulation.cluster.get_configuration(0).number);
    }
    println!("{change_count} changes");
    assert!(change_count >= get_seeds().count() as u64, "{change_count}");
}

#[test]
fn recovery_quorum_is_safe_and_live_with_two_undetectable_rollbacks() {
    for member_count in [7, 9] {
        let mut resumed_seed_count = 0;
        for seed in get_seeds() {
            let mut simulation = Simulation::with_recovery_quorum(seed, member_count, 2);
            simulation.run_faults();
            // Only a recovery quorum skips this many terms.
            let last_term = simulation.cluster.checker.leaders.keys().last();
            resumed_seed_count += usize::from(last_term.is_some_and(|&term| term > 1 << 10));
            simulation.assert_recovery();
        }
        println!("{member_count} members: {resumed_seed_count} seeds used the recovery quorum");
        assert!(10 * resumed_seed_count >= get_seeds().count(), "{resumed_seed_count}");
    }
}

#[test]
fn checker_finds_violations_with_a_recovery_quorum_and_three_undetectable_rollbacks() {
    let has_violation = |seed: &u64| {
        let mut simulation = Simulation::with_recovery_quorum(*seed, 7, 3);
        simulation.run_faults();
        simulation.cluster.checker.violation.is_some()
    };
    let violation_count = get_seeds().filter(has_violation).count();
    println!("{violation_count} seeds violate safety");
    assert!(violation_count > 0);
}

#[test]
fn plain_raft_is_safe_and_live_without_disk_faults() {
    for seed in get_seeds() {
        let mut simulation = Simulation::new(seed, false, false);
        simulation.run_faults();
        simulation.assert_recovery();
    }
}

#[test]
fn checker_finds_violations_in_plain_raft_with_disk_faults() {
    let has_violation = |seed: &u64| {
        let mut simulation = Simulation::new(*seed, false, true);
        simulation.run_faults();
        simulation.cluster.checker.violation.is_some()
    };
    let violation_count = (0..100).filter(has_violation).count();
    println!("{violation_count} of 100 seeds violate safety");
    assert!(violation_count >= 10, "only {violation_count} of 100 seeds violate safety");
}

#[test]
fn seed_determines_every_message() {
    let compute_trace_hash = |seed| {
        let mut simulation = Simulation::new(seed, true, true);
        simulation.run_faults();
        simulation.cluster.get_trace_hash()
    };
    for seed in 0..10 {
        assert_eq!(compute_trace_hash(seed), compute_trace_hash(seed), "seed {seed}");
    }
}
