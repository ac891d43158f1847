//! Routed payloads reach any region to which a path exists.

use bytes::Bytes;
use zledger_geo::MAX_ROUTED_BYTES;
use zledger_types::service::DetourPolicy;
use zledger_types::{PriorityClass, ProtocolVersion, RegionId};

use crate::harness::Cluster;

const PAYLOAD: Bytes = Bytes::from_static(b"mirror delta");

fn start_with_cut_link() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|low, high| (low, high) == (0, 2));
    cluster.run_for(2500);
    cluster
}

#[test]
fn payload_is_relayed_around_a_cut_link() {
    let mut cluster = start_with_cut_link();
    for region in [0, 1, 2, 9] {
        cluster.regions[0].gateway.send_routed(
            RegionId(region),
            PriorityClass::Background,
            PAYLOAD,
        );
    }
    cluster.run_for(300);
    assert_eq!(cluster.routed, [(0, 0, PAYLOAD), (0, 1, PAYLOAD), (0, 2, PAYLOAD)]);
}

#[test]
fn confidential_payload_is_never_shown_to_a_relay() {
    check_confidential_payload(start_with_cut_link());
}

#[test]
fn confidential_payload_is_not_routed_where_the_detour_is_off() {
    let mut cluster = start_with_cut_link();
    cluster.regions[0].config.disabled_detours.insert(RegionId(2));
    cluster.change_leader(0);
    cluster.run_for(2500);
    check_confidential_payload(cluster);
}

#[test]
fn confidential_payload_is_not_routed_before_version_4_adds_detours() {
    for (version, has_detours) in [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)] {
        let mut cluster = Cluster::with_protocol_version(3, 200, 1, version);
        cluster.wait_for_covering_checkpoint(10_000);
        cluster.network.cut_links(|low, high| (low, high) == (0, 2));
        cluster.run_for(5000);
        let policy = cluster.detour_policies.get(&(0, 2));
        assert_eq!(policy.is_some_and(|it| *it != DetourPolicy::Forbidden), has_detours);
        check_confidential_payload(cluster);
    }
}

fn check_confidential_payload(mut cluster: Cluster) {
    cluster.network.capture = Some(Vec::new());
    let secret = Bytes::from_static(b"an event of a transfer");
    for (region, payload) in [(1, PAYLOAD), (2, secret.clone())] {
        cluster.regions[0].gateway.send_confidential(
            RegionId(region),
            PriorityClass::Control,
            payload,
        );
    }
    cluster.run_for(300);
    assert_eq!(cluster.routed, [(0, 1, PAYLOAD)]);
    let messages = cluster.network.capture.take().unwrap();
    assert!(
        !messages
            .iter()
            .any(|(.., bytes)| bytes.windows(secret.len()).any(|window| window == secret))
    );
}

#[test]
fn payload_above_the_limit_is_dropped() {
    let mut cluster = start_with_cut_link();
    for length in [MAX_ROUTED_BYTES + 1, MAX_ROUTED_BYTES] {
        cluster.regions[0].gateway.send_routed(
            RegionId(2),
            PriorityClass::Bulk,
            vec![0; length].into(),
        );
    }
    cluster.run_for(300);
    let lengths: Vec<_> = cluster.routed.iter().map(|(.., payload)| payload.len()).collect();
    assert_eq!(lengths, [MAX_ROUTED_BYTES]);
}

#[test]
fn payload_that_a_relay_altered_is_dropped() {
    let mut cluster = start_with_cut_link();
    cluster.network.capture = Some(Vec::new());
    cluster.regions[0].gateway.send_routed(RegionId(2), PriorityClass::Control, PAYLOAD);
    cluster.run_for(300);
    let messages = cluster.network.capture.take().unwrap();
    let mut relayed = messages.iter().filter(|(from, ..)| *from == 1);
    let altered = relayed.find_map(|(.., bytes)| {
        let offset = bytes.windows(PAYLOAD.len()).position(|window| PAYLOAD == window)?;
        let mut bytes = bytes.to_vec();
        bytes[offset] ^= 1;
        Some(bytes)
    });
    let now = cluster.get_now();
    cluster.regions[2].gateway.handle_message(now, RegionId(1), altered.unwrap().into());
    cluster.run_for(300);
    assert_eq!(cluster.routed, [(0, 2, PAYLOAD)]);
}
