//! Linearizable reads.

use crate::cluster::{Cluster, Options};

#[test]
fn simultaneous_reads_share_one_round() {
    let mut cluster = Cluster::start(Options { heartbeat_ticks: 20, ..Options::new(7) });
    let (_, followers) = cluster.get_roles();
    cluster.capture = Some(Vec::new());
    for &follower in &followers {
        (0..1000).for_each(|_| cluster.request_read(follower));
    }
    cluster.wait_until(|cluster| {
        followers.iter().all(|&id| cluster.get_process(id).pending_reads.is_empty())
    });
    // Per follower: a request, a heartbeat, its reply and a grant.
    assert_eq!(cluster.capture.unwrap().len(), 4 * followers.len());
}

#[test]
fn replayed_messages_do_not_grant_a_read_on_a_deposed_leader_or_its_follower() {
    let mut cluster = Cluster::start(Options::new(5));
    let (leader, followers) = cluster.get_roles();
    let readers = [leader, followers[0]];
    cluster.capture = Some(Vec::new());
    readers.iter().for_each(|&reader| cluster.request_read(reader));
    cluster.run_ticks(10);
    let captured = cluster.capture.take().unwrap();

    // The follower restarts, so it reuses its read ids.
    cluster.crash_members(&followers[..1]);
    cluster.start_members(&followers[..1]);
    cluster.partition(&readers);
    for &follower in &followers[1..] {
        cluster.get_process(follower).consensus.handle_disconnect(leader);
    }
    cluster.wait_until(|cluster| cluster.find_leader() != Some(leader));
    cluster.commit_proposal();
    assert!(cluster.get_status(leader).is_leader);
    for reader in readers {
        (0..2).for_each(|_| cluster.request_read(reader));
    }
    for packet in captured {
        cluster.run_step();
        cluster.deliver_packet(packet);
    }
    cluster.run_ticks(100);
    assert_eq!(readers.map(|reader| cluster.get_process(reader).pending_reads.len()), [2, 2]);

    cluster.partition(&[]);
    cluster.wait_until(|cluster| {
        readers.iter().all(|&id| cluster.get_process(id).pending_reads.is_empty())
    });
    assert_eq!(cluster.checker.violation, None);
}
