//! Groups of which only some members were restored from a backup.

use std::collections::BTreeSet;

use bytes::Bytes;
use zledger_consensus::{
    DiskOrigin, Entry, HardState, RejoinWait, TERMS_PER_RESTORE, compute_rebuild_term,
};

use crate::checker::Checker;
use crate::cluster::{Cluster, Options};
use crate::disk::Disk;

const RESTORED_MEMBERS: [u8; 2] = [0, 1];
const OTHER_MEMBER: u8 = 2;
const FIRST_RESTORE: u64 = TERMS_PER_RESTORE + 1000;
const SECOND_RESTORE: u64 = TERMS_PER_RESTORE + 2000;

/// The terms of a restored log, and of another one that has an entry which it must not replace.
const CONFLICTS: [(&[u64], &[u64]); 5] = [
    (&[1, 1, FIRST_RESTORE], &[1, 1, 1]),
    // The backup is from the disk of a deposed leader.
    (&[1, 1, 1, 1, FIRST_RESTORE], &[1, 2, 2]),
    // The group ran between two restores.
    (&[1, SECOND_RESTORE], &[1, FIRST_RESTORE, FIRST_RESTORE + 1]),
    (&[1, 1, 1, SECOND_RESTORE], &[1, FIRST_RESTORE, FIRST_RESTORE + 1]),
    // The other member was restored earlier, from a longer backup.
    (&[1, SECOND_RESTORE], &[1, 1, FIRST_RESTORE]),
];

/// Returns a disk with an entry of each of `terms`, of which only the first is known to be committed.
fn create_disk(terms: &[u64], origin: DiskOrigin) -> Disk {
    let payload = Bytes::from_static(b"block");
    let create_entry =
        |(index, &term)| Entry { index, term, payload: payload.clone(), ..Entry::default() };
    let term = *terms.last().unwrap();
    Disk {
        hard_state: HardState { term, commit_index: 1, ..HardState::default() },
        entries: (1..).zip(terms).map(create_entry).collect(),
        ..Disk::format(origin)
    }
}

/// Starts the restored members.
fn start_restored_members(restored: &[u64], other: Disk, seed: u64) -> Cluster {
    let mut cluster = Cluster::format(Options { seed, ..Options::new(3) });
    let disk = create_disk(restored, DiskOrigin::Existing);
    cluster.checker = Checker { committed: disk.entries[..1].to_vec(), ..Checker::default() };
    RESTORED_MEMBERS.into_iter().for_each(|member| cluster.replace_disk(member, disk.clone()));
    cluster.replace_disk(OTHER_MEMBER, other);
    cluster.start_members(&RESTORED_MEMBERS);
    cluster
}

fn attest_restored_members(cluster: &mut Cluster) {
    RESTORED_MEMBERS.into_iter().for_each(|it| cluster.get_process(it).consensus.attest_disk());
}

#[test]
fn restored_members_elect_no_leader_beside_entries_that_the_backup_lacks() {
    for (restored, other) in CONFLICTS {
        for (seed, origin) in (0..10).zip([DiskOrigin::Existing, DiskOrigin::RolledBack].repeat(5))
        {
            let mut cluster = start_restored_members(restored, create_disk(other, origin), seed);
            cluster.start_members(&[OTHER_MEMBER]);
            cluster.assert_leaderless();
            let wait = cluster.get_status(0).rejoin_wait;
            assert!(matches!(wait, Some(RejoinWait::Restore(_))), "{other:?}: {wait:?}");
        }
    }
}

#[test]
fn members_elect_a_leader_only_if_their_rebuilds_are_equal() {
    let create_log = |fingerprint, length, serial| {
        let rebuild = vec![compute_rebuild_term(1, fingerprint); length];
        [vec![1], rebuild, vec![2 * TERMS_PER_RESTORE + serial]].concat()
    };
    let others = [(5, 3), (4, 2), (4, 3), (4, 4), (6, 2), (6, 3), (6, 4)];
    for (seed, (fingerprint, length)) in (0..).zip(others.repeat(3)) {
        for serial in [1000, 2000, 3000] {
            let other = create_disk(&create_log(fingerprint, length, serial), DiskOrigin::Existing);
            let mut cluster = start_restored_members(&create_log(5, 3, 2000), other, seed);
            cluster.start_members(&[OTHER_MEMBER]);
            if fingerprint == 5 {
                cluster.assert_convergence();
                continue;
            }
            cluster.assert_leaderless();
            for member in 0..3 {
                let wait = cluster.get_status(member).rejoin_wait;
                assert!(matches!(wait, Some(RejoinWait::Restore(_))), "{seed}, {serial}: {wait:?}");
            }
        }
    }
}

#[test]
fn attestation_does_not_override_a_running_member_with_entries_that_the_backup_lacks() {
    for (restored, other) in CONFLICTS {
        for (seed, origin) in (0..10).zip([DiskOrigin::Existing, DiskOrigin::RolledBack].repeat(5))
        {
            let mut cluster = start_restored_members(restored, create_disk(other, origin), seed);
            cluster.start_members(&[OTHER_MEMBER]);
            attest_restored_members(&mut cluster);
            cluster.assert_leaderless();
            // An operator who stops all members to repeat the restore may begin with this one.
            cluster.crash_members(&[OTHER_MEMBER]);
            cluster.assert_leaderless();
        }
    }
}

#[test]
fn member_that_starts_after_an_attested_restore_keeps_its_last_entries() {
    for (restored, other) in CONFLICTS {
        let disk = create_disk(other, DiskOrigin::Existing);
        let mut cluster = start_restored_members(restored, disk.clone(), 0);
        attest_restored_members(&mut cluster);
        cluster.assert_convergence();
        cluster.start_members(&[OTHER_MEMBER]);
        cluster.run_ticks(100);
        assert_eq!(cluster.get_disk(OTHER_MEMBER).entries, disk.entries);
        assert!(cluster.get_process(OTHER_MEMBER).consensus.get_conflict_index().is_some());
    }
}

#[test]
fn member_with_nothing_that_the_backup_lacks_joins_the_restored_ones() {
    let restored = [1, 1, 3, 3, SECOND_RESTORE];
    let others: [&[u64]; 5] =
        [&[1], &[1, 1, 3, 3], &[1, 2, 2], &[1, 1, FIRST_RESTORE], &[1, 1, 3, 3, FIRST_RESTORE]];
    for (seed, other) in (0..).zip(others.repeat(10)) {
        for (origin, is_attested) in [(DiskOrigin::Existing, false), (DiskOrigin::RolledBack, true)]
        {
            let mut cluster = start_restored_members(&restored, create_disk(other, origin), seed);
            cluster.start_members(&[OTHER_MEMBER]);
            if is_attested {
                attest_restored_members(&mut cluster);
            }
            cluster.assert_convergence();
        }
    }
}

#[test]
fn member_that_is_restored_after_a_repeated_check_joins_the_running_ones() {
    for seed in 0..20 {
        let disk = create_disk(&[1, FIRST_RESTORE], DiskOrigin::Existing);
        let mut cluster = start_restored_members(&[1, FIRST_RESTORE], disk, seed);
        cluster.start_members(&[OTHER_MEMBER]);
        cluster.assert_convergence();
        cluster.cut_power(&[OTHER_MEMBER]);
        let late_restore = FIRST_RESTORE + (1 << 30);
        cluster.replace_disk(OTHER_MEMBER, create_disk(&[1, late_restore], DiskOrigin::Existing));
        cluster.assert_convergence();
        assert!(cluster.get_status(0).term < late_restore);
        cluster.start_members(&[OTHER_MEMBER]);
        cluster.run_ticks(100);
        cluster.assert_convergence();
    }
}

#[test]
fn attestation_does_not_override_a_connected_member_that_sends_no_message() {
    // The second joined after the backup.
    for member in [OTHER_MEMBER, 3] {
        let disk = create_disk(&[1, 1, 1], DiskOrigin::Existing);
        let mut cluster = start_restored_members(&[1, 1, FIRST_RESTORE], disk, 0);
        let set_connected = |cluster: &mut Cluster, is_connected| {
            for restored in RESTORED_MEMBERS {
                cluster.get_process(restored).consensus.set_connected(member, is_connected);
            }
        };
        set_connected(&mut cluster, true);
        attest_restored_members(&mut cluster);
        cluster.assert_leaderless();
        let expected = RejoinWait::LogEnds([member].into_iter().collect());
        assert_eq!(cluster.get_status(0).rejoin_wait, Some(expected));
        set_connected(&mut cluster, false);
        cluster.assert_convergence();
    }
}

/// Like [`restore_without_learner`], but starts the learner too.
fn restore_beside_learner(voter_count: u8, later_count: usize, seed: u64) -> Cluster {
    let mut cluster = restore_without_learner(voter_count, later_count, seed);
    cluster.start_members(&[voter_count]);
    cluster
}

/// Restores and starts the voters. Member `voter_count` is a learner with `later_count` further
/// entries.
fn restore_without_learner(voter_count: u8, later_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(voter_count) });
    let voters = cluster.list_members();
    let learner = cluster.add_member();
    cluster.commit_members(&voters, &[learner]);
    cluster.assert_convergence();
    let mut backup = cluster.get_disk(learner).clone();
    (0..later_count).for_each(|_| cluster.assert_convergence());
    let members = cluster.list_members();
    cluster.cut_power(&members);
    cluster.checker = Checker { committed: backup.entries.clone(), ..Checker::default() };
    let (index, term) = (backup.entries.len() as u64 + 1, FIRST_RESTORE);
    backup.entries.push(Entry { index, term, payload: "block".into(), ..Entry::default() });
    backup.hard_state = HardState { term, vote: None, ..backup.hard_state };
    backup.origin = DiskOrigin::Existing;
    voters.iter().for_each(|&voter| cluster.replace_disk(voter, backup.clone()));
    cluster.start_members(&voters);
    cluster
}

#[test]
fn restored_voters_elect_a_leader_only_if_the_backup_has_the_entries_of_a_learner() {
    for (seed, voter_count) in (0..6).zip([1, 3].repeat(3)) {
        restore_beside_learner(voter_count, 0, seed).assert_convergence();
        let mut cluster = restore_beside_learner(voter_count, 2, seed);
        cluster.assert_leaderless();
        assert!(matches!(cluster.get_status(0).rejoin_wait, Some(RejoinWait::Restore(_))));
    }
}

#[test]
fn restored_voters_wait_for_a_learner_that_is_down() {
    for (seed, voter_count) in (0..8).zip([1, 2, 3, 5].repeat(2)) {
        for later_count in [0, 2] {
            let mut cluster = restore_without_learner(voter_count, later_count, seed);
            let learner = voter_count;
            cluster.assert_leaderless();
            let wait = cluster.get_status(0).rejoin_wait.unwrap().to_string();
            assert!(wait.contains(&format!("learners [{learner}], which")), "{wait}");
            cluster.start_members(&[learner]);
            if later_count == 0 {
                cluster.assert_convergence();
            } else {
                cluster.assert_leaderless();
            }
        }
    }
}

#[test]
fn attested_majority_of_restored_voters_gives_up_a_learner_that_is_gone() {
    for (seed, voter_count) in (0..8).zip([1, 2, 3, 5].repeat(2)) {
        let mut cluster = restore_without_learner(voter_count, 2, seed);
        cluster.assert_leaderless();
        for voter in 0.. {
            let wait = cluster.get_status(voter).rejoin_wait;
            let Some(RejoinWait::Learners { attestation_count, .. }) = wait else {
                panic!("voter {voter} of {voter_count} waits for {wait:?}")
            };
            cluster.get_process(voter).consensus.attest_disk();
            if attestation_count == 1 {
                break;
            }
            cluster.assert_leaderless();
        }
        cluster.assert_convergence();
    }
}

#[test]
fn wait_of_restored_voters_names_a_voter_that_is_down_with_the_learner() {
    let mut cluster = restore_without_learner(3, 2, 0);
    cluster.crash_members(&[2]);
    cluster.assert_leaderless();
    let wait = cluster.get_status(0).rejoin_wait.unwrap().to_string();
    assert!(wait.contains("learners [3] and voters [2]"), "{wait}");
}

#[test]
fn power_cut_and_failover_after_a_restore_wait_for_no_learner() {
    for seed in 0..5 {
        let mut cluster = restore_beside_learner(3, 0, seed);
        cluster.assert_convergence();
        cluster.cut_power(&[0, 1, 2, 3]);
        cluster.start_members(&[0, 1, 2]);
        cluster.assert_convergence();
        cluster.crash_members(&[cluster.find_leader().unwrap()]);
        cluster.assert_convergence();
    }
}

#[test]
fn first_leader_after_a_restore_is_replaced_if_it_has_replicated_nothing() {
    for seed in 0..10 {
        let disk = create_disk(&[1, 1, FIRST_RESTORE], DiskOrigin::Existing);
        let mut cluster = start_restored_members(&[1, 1, FIRST_RESTORE], disk, seed);
        cluster.start_members(&[OTHER_MEMBER]);
        attest_restored_members(&mut cluster);
        cluster.get_process(OTHER_MEMBER).consensus.attest_disk();
        cluster.wait_until(|cluster| cluster.find_leader().is_some());
        let (leader, followers) = cluster.get_roles();
        // Of the leader's messages, only the end of its log arrives.
        let mut recipients = BTreeSet::new();
        cluster.wait_until(|cluster| {
            for packets in cluster.network.values_mut() {
                packets
                    .retain(|it| it.from == leader && it.message.is_log_end() || it.to == leader);
                recipients.extend(packets.iter().filter(|it| it.from == leader).map(|it| it.to));
            }
            recipients.len() == followers.len()
        });
        for packet in std::mem::take(&mut cluster.network).into_values().flatten() {
            cluster.deliver_packet(packet);
        }
        cluster.crash_members(&[leader]);
        cluster.assert_convergence();
    }
}

/// Returns a group whose other members run after a restore. Member 0 is down, and has committed
/// `entry_count` entries after another restore, in higher terms.
fn start_after_second_restore(
    member_count: u8,
    (first_restore, entry_count): (u64, usize),
    seed: u64,
) -> Cluster {
    let mut cluster = Cluster::format(Options { seed, ..Options::new(member_count) });
    let terms = [&[1, first_restore][..], &vec![first_restore + (1 << 21); entry_count]].concat();
    let mut disk = create_disk(&terms, DiskOrigin::Existing);
    disk.hard_state.commit_index = terms.len() as u64;
    cluster.replace_disk(0, disk);
    cluster.get_member(0).is_unchecked = true;
    let disk = create_disk(&[1, SECOND_RESTORE], DiskOrigin::Existing);
    cluster.checker = Checker { committed: disk.entries[..1].to_vec(), ..Checker::default() };
    for member in 1..member_count {
        cluster.replace_disk(member, disk.clone());
        cluster.start_members(&[member]);
        cluster.get_process(member).consensus.attest_disk();
    }
    // A commit index is stored with the next write.
    (0..2).for_each(|_| cluster.assert_convergence());
    cluster
}

/// The terms of the other restore, and the numbers of entries after it.
const LOST_CHAINS: [(u64, usize); 3] =
    [(FIRST_RESTORE, 1), (FIRST_RESTORE, 100), (FIRST_RESTORE + TERMS_PER_RESTORE, 100)];

/// Starts all members, and asserts that member 0 keeps its log and never leads.
fn assert_conflict_on_return(mut cluster: Cluster) {
    let entries = cluster.get_disk(0).entries.clone();
    cluster.start_members(&cluster.list_members());
    cluster.wait_until(|cluster| {
        assert!(!cluster.get_status(0).is_leader, "{:?}", cluster.options);
        cluster.get_process(0).consensus.get_conflict_index().is_some()
    });
    assert_eq!(cluster.get_disk(0).entries, entries);
    cluster.crash_members(&[0]);
    cluster.assert_convergence();
}

#[test]
fn member_that_a_second_restore_gave_up_does_not_lead_with_its_higher_term() {
    for (seed, chain) in (0..).zip(LOST_CHAINS.repeat(20)) {
        assert_conflict_on_return(start_after_second_restore(3, chain, seed));
    }
}

/// Each side could be a quorum of its own configuration, so only the operator can choose.
#[test]
fn power_cut_beside_a_member_that_a_second_restore_gave_up_needs_attestations() {
    for member_count in [3, 5] {
        for (seed, chain) in (0..).zip(LOST_CHAINS.repeat(5)) {
            let mut cluster = start_after_second_restore(member_count, chain, seed);
            cluster.cut_power(&cluster.list_members());
            cluster.start_members(&cluster.list_members());
            cluster.assert_leaderless();
            let expected = RejoinWait::Fork([0].into_iter().collect());
            assert_eq!(cluster.get_status(1).rejoin_wait, Some(expected));
            for member in 1..=member_count / 2 + 1 {
                cluster.get_process(member).consensus.attest_disk();
            }
            assert_conflict_on_return(cluster);
        }
    }
}

#[test]
fn restores_with_the_same_entry_continue_in_different_terms() {
    for member_count in [1, 3] {
        let run_restored_group = |seed| {
            let mut cluster = Cluster::format(Options { seed, ..Options::new(member_count) });
            let disk = create_disk(&[1, FIRST_RESTORE], DiskOrigin::Existing);
            let members = cluster.list_members();
            members.iter().for_each(|&member| cluster.replace_disk(member, disk.clone()));
            cluster.start_members(&members);
            cluster.assert_convergence();
            cluster.get_status(0).term
        };
        let terms: BTreeSet<_> = (0..10).map(run_restored_group).collect();
        assert_eq!(terms.len(), 10, "{terms:?}");
    }
}

#[test]
fn restored_members_do_not_elect_one_whose_other_restore_lacks_the_end_of_their_backup() {
    let higher_term = FIRST_RESTORE + (1 << 20);
    for (seed, entry_count) in (0..20).zip([1, 10].repeat(10)) {
        let terms = [&[1, FIRST_RESTORE][..], &vec![higher_term; entry_count]].concat();
        let mut disk = create_disk(&terms, DiskOrigin::Existing);
        disk.hard_state.commit_index = if seed < 10 { 1 } else { terms.len() as u64 };
        let mut cluster = start_restored_members(&[1, 1, 1, SECOND_RESTORE], disk, seed);
        cluster.get_member(OTHER_MEMBER).is_unchecked = true;
        cluster.start_members(&[OTHER_MEMBER]);
        cluster.assert_leaderless();
        assert!(matches!(cluster.get_status(0).rejoin_wait, Some(RejoinWait::Restore(_))));
    }
}

/// Like [`start_restored_members`]. The other member is down, and has continued the same backup
/// after an earlier restore, in higher terms.
fn start_from_prefix_of_other_log(seed: u64) -> Cluster {
    let higher_term = FIRST_RESTORE + (1 << 21);
    let mut disk = create_disk(&[1, FIRST_RESTORE, higher_term, higher_term], DiskOrigin::Existing);
    disk.hard_state.commit_index = 4;
    start_restored_members(&[1, SECOND_RESTORE], disk, seed)
}

#[test]
fn second_restore_from_a_prefix_of_a_running_members_log_keeps_its_entries() {
    for seed in 0..20 {
        let mut cluster = start_from_prefix_of_other_log(seed);
        let entries = cluster.get_disk(OTHER_MEMBER).entries.clone();
        cluster.checker.committed = entries;
        cluster.start_members(&[OTHER_MEMBER]);
        if seed % 2 == 0 {
            attest_restored_members(&mut cluster);
        }
        cluster.assert_convergence();
    }
}

#[test]
fn first_commit_after_a_second_restore_survives_a_restart_beside_the_member_that_it_gave_up() {
    for seed in 0..40 {
        let mut cluster = start_from_prefix_of_other_log(seed);
        cluster.get_member(OTHER_MEMBER).is_unchecked = true;
        attest_restored_members(&mut cluster);
        // The first append is lost, so that the proposal is part of the first commit.
        cluster.wait_until(|cluster| cluster.find_leader().is_some());
        let leader = cluster.find_leader().unwrap();
        let index = cluster.propose(leader, 8).unwrap();
        cluster.network.clear();
        cluster.wait_until(|cluster| cluster.get_process(leader).applied_index >= index);
        (0..seed / 2).for_each(|_| cluster.run_step());
        match seed % 2 {
            0 => cluster.crash_members(&RESTORED_MEMBERS),
            _ => cluster.cut_power(&RESTORED_MEMBERS),
        }
        cluster.start_members(&cluster.list_members());
        for _ in 0..10 * cluster.options.election_ticks {
            cluster.run_ticks(1);
            assert!(!cluster.get_status(OTHER_MEMBER).is_leader, "it leads, with seed {seed}");
        }
        cluster.crash_members(&[OTHER_MEMBER]);
        attest_restored_members(&mut cluster);
        cluster.assert_convergence();
    }
}

/// Like [`start_restored_members`]. The other member is down, and was restored earlier, from the
/// disk of a deposed leader.
fn start_beside_superseded_restore(seed: u64) -> Cluster {
    let disk = create_disk(&[1, 1, 1, FIRST_RESTORE], DiskOrigin::Existing);
    start_restored_members(&[1, 2, 2, SECOND_RESTORE], disk, seed)
}

#[test]
fn member_restored_with_uncommitted_entries_votes_for_a_backup_that_supersedes_them() {
    for seed in 0..20 {
        let mut cluster = start_beside_superseded_restore(seed);
        cluster.run_ticks(seed * 7);
        cluster.start_members(&[OTHER_MEMBER]);
        cluster.assert_convergence();
    }
}

#[test]
fn member_that_has_replaced_the_end_of_its_backup_counts_in_the_next_election() {
    for seed in 0..10 {
        let mut cluster = start_beside_superseded_restore(seed);
        attest_restored_members(&mut cluster);
        (0..2).for_each(|_| cluster.assert_convergence());
        cluster.cut_power(&RESTORED_MEMBERS);
        cluster.start_members(&cluster.list_members());
        cluster.run_ticks(10 * u64::from(cluster.options.election_ticks));
        attest_restored_members(&mut cluster);
        cluster.assert_convergence();
        // With the shorter log, it cannot win the election itself.
        cluster.partition(&[OTHER_MEMBER]);
        cluster.commit_proposal();
        cluster.run_ticks(1);
        cluster.crash_members(&[cluster.find_leader().unwrap()]);
        cluster.partition(&[]);
        cluster.assert_convergence();
    }
}

/// Replaces member 1 by `added_count` members, and restores 1 and 2 to before that. Also returns the
/// other members, which are down and have their markers.
fn restore_before_replacement(added_count: u8, seed: u64) -> (Cluster, Vec<u8>) {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(3) });
    let mut backup = cluster.get_disk(0).clone();
    let mut given_up_members = vec![0];
    for _ in 0..added_count {
        let (voters, added) = (cluster.list_members(), cluster.add_member());
        cluster.commit_members(&voters, &[added]);
        cluster.assert_convergence();
        cluster.commit_members(&cluster.list_members(), &[]);
        given_up_members.push(added);
    }
    cluster.commit_members(&[&given_up_members[..], &[2]].concat(), &[]);
    cluster.cut_power(&[1]);
    cluster.assert_convergence();
    cluster.crash_members(&given_up_members);
    cluster.cut_power(&[2]);
    cluster.network.clear();
    cluster.checker = Checker { committed: backup.entries.clone(), ..Checker::default() };
    let (index, term) = (backup.entries.len() as u64 + 1, FIRST_RESTORE);
    backup.entries.push(Entry { index, term, payload: "block".into(), ..Entry::default() });
    backup.hard_state = HardState { term, vote: None, ..backup.hard_state };
    backup.origin = DiskOrigin::Existing;
    for member in [1, 2] {
        cluster.replace_disk(member, backup.clone());
        cluster.start_members(&[member]);
        cluster.get_process(member).consensus.attest_disk();
    }
    (0..2).for_each(|_| cluster.assert_convergence());
    given_up_members.iter().for_each(|&it| cluster.get_member(it).is_unchecked = true);
    (cluster, given_up_members)
}

/// Lets member 1 lead, which `given_up_members` refuse as removed. Its entries would quarantine them.
fn disconnect_restored_leader(cluster: &mut Cluster, given_up_members: &[u8]) {
    cluster.cut_links.extend(given_up_members.iter().flat_map(|&it| [(it, 1), (1, it)]));
    while cluster.find_leader() != Some(1) {
        cluster.crash_members(&[2]);
        cluster.start_members(&[2]);
        cluster.assert_convergence();
    }
}

fn assert_no_leader_among(cluster: &mut Cluster, given_up_members: &[u8]) {
    for _ in 0..10 * cluster.options.election_ticks {
        cluster.run_ticks(1);
        let has_leader = given_up_members.iter().any(|&it| cluster.get_status(it).is_leader);
        assert!(!has_leader, "a member that a restore gave up leads, with {:?}", cluster.options);
    }
}

/// Members 0 and 3 return with their markers, and reach only `reachable_members`.
fn assert_no_leader_of_lost_configuration(reachable_members: &[u8], seed: u64) {
    let (mut cluster, given_up_members) = restore_before_replacement(1, seed);
    cluster.partition(&given_up_members);
    let is_reachable = |member: &u8| reachable_members.contains(member);
    cluster.cut_links.retain(|link| !is_reachable(&link.0) && !is_reachable(&link.1));
    cluster.start_members(&given_up_members);
    assert_no_leader_among(&mut cluster, &given_up_members);
    cluster.crash_members(&given_up_members);
    cluster.assert_convergence();
}

#[test]
fn proven_majority_of_a_lost_configuration_elects_no_leader_while_the_restored_voters_restart() {
    for seed in 0..10 {
        let (mut cluster, given_up_members) = restore_before_replacement(3, seed);
        disconnect_restored_leader(&mut cluster, &given_up_members);
        cluster.start_members(&given_up_members[..2]);
        assert_no_leader_among(&mut cluster, &given_up_members[..2]);
        cluster.crash_members(&[1, 2]);
        cluster.start_members(&given_up_members);
        assert_no_leader_among(&mut cluster, &given_up_members);
        let wait = cluster.get_status(0).rejoin_wait;
        assert!(matches!(wait, Some(RejoinWait::Fork(_))), "{wait:?}");
        cluster.crash_members(&given_up_members);
        cluster.start_members(&[1, 2]);
        cluster.assert_convergence();
    }
}

/// Member 0 has rebooted. Either only it, or only the proven majority, reaches the restored voters.
#[test]
fn proven_majority_of_a_lost_configuration_elects_no_rebooted_member() {
    for seed in 0..20 {
        let (mut cluster, given_up_members) = restore_before_replacement(3, seed);
        cluster.cut_power(&[0]);
        let (rebooted, recovered) = given_up_members.split_at(1);
        let (first, second) =
            if seed % 2 == 0 { (rebooted, recovered) } else { (recovered, rebooted) };
        disconnect_restored_leader(&mut cluster, &given_up_members);
        cluster.cut_links.extend(second.iter().flat_map(|&it| [(it, 2), (2, it)]));
        cluster.start_members(first);
        assert_no_leader_among(&mut cluster, first);
        cluster.start_members(second);
        // Proven members that reach no restored voter can still elect one of themselves.
        assert_no_leader_among(
            &mut cluster,
            if seed % 2 == 0 { rebooted } else { &given_up_members },
        );
    }
}

#[test]
fn proven_majority_of_a_lost_configuration_elects_no_leader_beside_a_restored_voter() {
    (0..20).for_each(|seed| assert_no_leader_of_lost_configuration(&[2], seed));
}

/// A known issue: no input of these members differs from that of a majority in a partition.
#[test]
#[should_panic(expected = "a member that a restore gave up leads")]
fn proven_majority_of_a_lost_configuration_elects_no_leader_in_a_partition() {
    assert_no_leader_of_lost_configuration(&[], 0);
}
