//! Durability, message counts and resource bounds.

use crate::cluster::{Cluster, Options};

fn stall_syncs(cluster: &mut Cluster, members: &[u8], is_stalled: bool) {
    members.iter().for_each(|&member| cluster.get_member(member).is_sync_stalled = is_stalled);
}

#[test]
fn leader_commits_without_its_own_sync() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, _) = cluster.get_roles();
    stall_syncs(&mut cluster, &[leader], true);
    let index = cluster.commit_proposal();
    assert_eq!(cluster.get_process(leader).applied_index, index);
    assert_eq!(cluster.get_status(leader).durable_index, index - 1);
}

#[test]
fn stalled_syncs_block_commits_but_not_heartbeats_or_reads() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    stall_syncs(&mut cluster, &followers, true);
    let index = cluster.propose(leader, 8).unwrap();
    cluster.run_ticks(200);
    cluster.request_read(followers[0]);
    cluster.run_ticks(2);
    assert!(cluster.get_process(followers[0]).pending_reads.is_empty());
    let status = cluster.get_status(leader);
    assert_eq!((status.is_leader, status.commit_index), (true, index - 1));
    stall_syncs(&mut cluster, &followers, false);
    cluster.run_ticks(1);
    assert_eq!(cluster.get_status(leader).commit_index, index);
}

#[test]
fn single_member_commits_only_what_is_durable() {
    let mut cluster = Cluster::start(Options::new(1));
    stall_syncs(&mut cluster, &[0], true);
    let index = cluster.propose(0, 8).unwrap();
    cluster.run_ticks(10);
    assert_eq!(cluster.get_status(0).commit_index, index - 1);
}

#[test]
fn leader_waits_for_followers_only_until_its_own_sync_would_commit() {
    for (member_count, stalled_count, expected) in [(1, 0, false), (5, 2, false), (5, 3, true)] {
        let mut cluster = Cluster::start(Options::new(member_count));
        let (leader, followers) = cluster.get_roles();
        assert!(!cluster.get_process(leader).consensus.is_waiting_for_followers());
        stall_syncs(&mut cluster, &[&[leader], &followers[..stalled_count]].concat(), true);
        let index = cluster.propose(leader, 8).unwrap();
        cluster.run_ticks(5);
        assert_eq!(cluster.get_process(leader).consensus.is_waiting_for_followers(), expected);
        stall_syncs(&mut cluster, &[leader], false);
        cluster.run_ticks(5);
        assert_eq!(cluster.get_status(leader).commit_index < index, expected);
    }
}

#[test]
fn stalled_disk_bounds_the_entries_in_memory() {
    for is_leader_stalled in [true, false] {
        let mut cluster = Cluster::start(Options::new(3));
        let (leader, followers) = cluster.get_roles();
        let stalled = if is_leader_stalled { leader } else { followers[0] };
        stall_syncs(&mut cluster, &[stalled], true);
        for _ in 0..2000 {
            let status = cluster.get_status(leader);
            if status.last_index == status.commit_index {
                cluster.propose(leader, 4096);
            }
            cluster.run_step();
        }
        let status = cluster.get_status(stalled);
        assert!(status.last_index - status.durable_index <= 17, "{status:?}");
        stall_syncs(&mut cluster, &[stalled], false);
        cluster.assert_convergence();
    }
}

/// Proposes `batch_size` entries every `interval_steps`. Returns the messages per batch and
/// follower.
fn measure_message_count(batch_size: usize, interval_steps: u64) -> f64 {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, followers) = cluster.get_roles();
    cluster.capture = Some(Vec::new());
    for _ in 0..500 {
        (0..batch_size).for_each(|_| _ = cluster.propose(leader, 8));
        (0..interval_steps).for_each(|_| cluster.run_step());
    }
    // The append, the sync, the acknowledgement and the commit index take one step each.
    (0..4).for_each(|_| cluster.run_step());
    let last_index = cluster.get_status(leader).last_index;
    assert!(followers.iter().all(|&id| cluster.get_process(id).applied_index == last_index));
    let count = cluster.capture.unwrap().len() as f64 / 500.0 / followers.len() as f64;
    println!("{batch_size} entries every {interval_steps} steps: {count:.2} messages");
    count
}

#[test]
fn commit_index_needs_its_own_message_only_when_no_append_carries_it() {
    assert!(measure_message_count(1, 1) < 2.2);
    assert!(measure_message_count(10, 1) < 2.2);
    assert!(measure_message_count(1, 5) < 3.7);
}

/// Returns a cluster whose stopped follower lacks 1 MB, with its leader and that follower.
fn create_lagging_follower() -> (Cluster, u8, u8) {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    cluster.crash_members(&followers[..1]);
    for _ in 0..1000 {
        cluster.propose(leader, 1000);
        cluster.run_step();
    }
    cluster.commit_proposal();
    (cluster, leader, followers[0])
}

#[test]
fn catch_up_reads_a_bounded_amount_per_tick() {
    let (mut cluster, leader, follower) = create_lagging_follower();
    cluster.get_process(leader).consensus.set_catch_up_bytes_per_tick(10_000);
    cluster.start_members(&[follower]);
    cluster.get_disk(leader).read_byte_count = 0;
    for tick_count in 1..=130 {
        cluster.run_ticks(1);
        let byte_count = cluster.get_disk(leader).read_byte_count;
        assert!(byte_count <= (tick_count + 1) * (10_000 + 4096), "{byte_count} in {tick_count}");
    }
    assert_eq!(cluster.get_status(follower).last_index, cluster.get_status(leader).last_index);
}

#[test]
fn catch_up_ignores_its_limit_while_the_quorum_needs_the_follower() {
    for is_needed in [false, true] {
        let (mut cluster, leader, follower) = create_lagging_follower();
        (0..2000).for_each(|_| _ = cluster.propose(leader, 1000));
        cluster.run_ticks(200);
        cluster.get_process(leader).consensus.set_catch_up_gain_per_tick(1000);
        cluster.start_members(&[follower]);
        if is_needed {
            cluster.crash_members(&[3 - leader - follower]);
        }
        let start_index = cluster.get_status(follower).last_index;
        cluster.run_ticks(20);
        let gained_count = cluster.get_status(follower).last_index - start_index;
        assert_eq!(gained_count > 50, is_needed, "{gained_count} entries");
        assert!(is_needed || cluster.get_process(leader).consensus.is_catch_up_limited());
    }
}

#[test]
fn three_followers_catch_up_evenly_under_a_load_above_the_budget() {
    for cache_bytes in [16_384, 1 << 24] {
        let mut cluster = Cluster::start(Options { cache_bytes, ..Options::new(7) });
        let (leader, followers) = cluster.get_roles();
        let lagging = &followers[..3];
        cluster.get_process(leader).consensus.set_catch_up_gain_per_tick(8000);
        // Returns the number of entries that the lagging followers receive in one tick under load.
        let run_tick = |cluster: &mut Cluster| {
            let count_entries = |cluster: &Cluster| -> u64 {
                let running = lagging.iter().filter(|&&member| cluster.is_running(member));
                running.map(|&running| cluster.get_status(running).last_index).sum()
            };
            let previous_count = count_entries(cluster);
            (0..10).for_each(|_| _ = cluster.propose(leader, 1000));
            cluster.run_ticks(1);
            count_entries(cluster) - previous_count
        };
        cluster.crash_members(lagging);
        (0..50).for_each(|_| _ = run_tick(&mut cluster));
        cluster.start_members(lagging);
        let counts: Vec<_> = (0..400).map(|_| run_tick(&mut cluster)).collect();
        assert!(counts.iter().all(|&count| count <= 80), "{counts:?}");
        let last_index = cluster.get_status(leader).last_index;
        assert!(
            lagging.iter().all(|&member| cluster.get_status(member).last_index + 20 >= last_index)
        );
    }
}

#[test]
fn read_error_is_returned_from_every_later_poll() {
    let (mut cluster, leader, follower) = create_lagging_follower();
    cluster.start_members(&[follower]);
    cluster.wait_until(|cluster| cluster.get_status(follower).last_index > 100);
    let mut process = cluster.get_member(leader).process.take().unwrap();
    cluster.get_disk(leader).is_unreadable = true;
    process.consensus.handle_disconnect(follower);
    process.consensus.tick();
    assert_eq!(process.consensus.poll_output().unwrap_err().to_string(), "injected read error");
    cluster.get_disk(leader).is_unreadable = false;
    assert!(process.consensus.poll_output().is_err());
}

#[test]
fn entries_of_an_earlier_term_commit_only_with_one_of_the_current_term() {
    let options = Options { max_message_bytes: 0, max_inflight_messages: 1, ..Options::new(3) };
    let mut cluster = Cluster::start(options);
    let (leader, followers) = cluster.get_roles();
    let commit_index = cluster.get_status(leader).commit_index;
    cluster.crash_members(&followers);
    (0..5).for_each(|_| _ = cluster.propose(leader, 8));
    cluster.wait_until(|cluster| cluster.find_leader().is_none());
    cluster.start_members(&followers[..1]);
    cluster.wait_until(|cluster| cluster.get_status(leader).commit_index > commit_index);
    let status = cluster.get_status(leader);
    assert_eq!(
        (status.commit_index, status.term_start_index),
        (commit_index + 6, commit_index + 6)
    );
}
