//! Invalid configuration and corrupted messages.

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::Value;
use zledger_consensus::{Config, Consensus, Recovered};

use crate::cluster::{Cluster, Options, Packet};

#[test]
fn invalid_parameters_are_named_in_the_error() {
    let disk = Cluster::format(Options::new(1)).get_member(0).disk.clone();
    let valid = Config {
        epoch: Default::default(),
        member: 0,
        member_count: 3,
        heartbeat_ticks: 1,
        election_ticks: 5,
        max_message_bytes: 100,
        max_inflight_messages: 1,
        cache_bytes: 0,
        seed: 0,
        rejoin: None,
    };
    let empty = Recovered::default();
    for (config, recovered, expected) in [
        (Config { member_count: 10, ..valid }, empty, "member_count 10"),
        (Config { heartbeat_ticks: 5, ..valid }, empty, "heartbeat_ticks 5"),
        (Config { max_inflight_messages: 0, ..valid }, empty, "max_inflight_messages"),
        (valid, Recovered { applied_index: 1, ..empty }, "applied_index 1"),
    ] {
        let error = Consensus::new(config, recovered, disk.clone()).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Replaces some numbers with near or extreme values, and inverts some booleans.
fn mutate_value(value: &mut Value, random: &mut impl RngExt) {
    match value {
        Value::Object(fields) => fields.values_mut().for_each(|field| mutate_value(field, random)),
        Value::Array(items) => {
            items
                .iter_mut()
                .filter(|item| item.is_object())
                .for_each(|item| mutate_value(item, random));
        }
        Value::Bool(flag) => *flag ^= random.random_bool(0.2),
        Value::Number(number) if random.random_bool(0.2) => {
            let old = number.as_u64().unwrap();
            let near = old.wrapping_add(random.random_range(0..7)).wrapping_sub(3);
            *number = (*[near, near, near, 0, 1, u64::MAX].choose(random).unwrap()).into();
        }
        _ => {}
    }
}

/// Returns the traffic of an election, proposals, reads and a transfer of leadership.
fn capture_traffic(cluster: &mut Cluster) -> Vec<Packet> {
    cluster.capture = Some(Vec::new());
    cluster.start_members(&cluster.list_members());
    cluster.assert_convergence();
    let (leader, _) = cluster.get_roles();
    cluster.get_process(leader).consensus.transfer_leadership();
    cluster.assert_convergence();
    cluster.capture.take().unwrap()
}

/// A well-formed false message can break safety, which is outside the fault model. It still must
/// not cause a panic.
#[test]
fn corrupted_messages_cause_no_panic() {
    for seed in 0..100 {
        let mut cluster = Cluster::format(Options { seed, cache_bytes: 0, ..Options::new(3) });
        let mut packets = capture_traffic(&mut cluster);
        cluster.faults.slow_sync = 0.5;
        for _ in 0..500 {
            let mut packet = packets.choose(&mut cluster.random).unwrap().clone();
            let mut value = serde_json::to_value(&packet.message).unwrap();
            mutate_value(&mut value, &mut cluster.random);
            packet.message = serde_json::from_value(value).unwrap();
            packet.from = *[packet.from, 0, 1, 2, 3, 255].choose(&mut cluster.random).unwrap();
            cluster.get_process(packet.to).consensus.handle_disconnect(packet.from);
            cluster.deliver_packet(packet);
            cluster.capture = Some(packets);
            if cluster.random.random_bool(0.7) {
                cluster.run_step();
            }
            packets = cluster.capture.take().unwrap();
            // A member also answers a sender that it does not know.
            packets.retain(|packet| packet.to < 3);
        }
        for member in cluster.list_members() {
            let status = cluster.get_status(member);
            assert!(status.commit_index.max(status.durable_index) <= status.last_index);
        }
    }
}
