//! The transport's guarantees, tested through the relay.

mod common;
#[path = "transport/detours.rs"]
mod detours;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use common::{Leader, Network, TIMEOUT};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};
use zledger_testbed::relay::LinkConditions;
use zledger_wan::{
    MAX_MESSAGE_BYTES, MAX_UNCONSUMED_BYTES, PriorityClass, RegionDirectory, Wan, WanEvent,
};

fn create_conditions(rtt_ms: f64, loss_percent: f64) -> LinkConditions {
    LinkConditions { rtt_ms, loss_percent, bandwidth_mbit: 100.0, ..Default::default() }
}

fn create_network() -> Network {
    Network::new(3, create_conditions(20.0, 0.0))
}

/// Connects replica 1 of each region, both in term 5.
async fn connect_leaders(network: &Network) -> [Leader; 2] {
    let mut leaders = [0, 1].map(|region| Leader::start(network.create_config((region, 1)), 5));
    for leader in &mut leaders {
        leader.expect_connected().await;
    }
    leaders
}

async fn receive_message(leader: &mut Leader) -> (PriorityClass, Bytes) {
    match leader.receive_event().await {
        WanEvent::Message { priority_class, payload, .. } => (priority_class, payload),
        event => panic!("expected a message, got {event:?}"),
    }
}

async fn expect_disconnected(leader: &mut Leader) {
    let event = leader.receive_event().await;
    assert!(matches!(event, WanEvent::Disconnected { .. }), "got {event:?}");
}

async fn expect_new_session(leader: &mut Leader) {
    expect_disconnected(leader).await;
    leader.expect_connected().await;
}

async fn expect_no_event(leader: &mut Leader) {
    let result = timeout(Duration::from_secs(1), leader.receive_event()).await;
    assert!(result.is_err(), "got {result:?}");
}

/// Checks that every priority class works in both directions, and that nothing else was delivered
/// first.
async fn exchange_messages(first: &mut Leader, second: &mut Leader) {
    for priority_class in PriorityClass::ALL {
        first.send(priority_class, "request");
        assert_eq!(receive_message(second).await, (priority_class, "request".into()));
        second.send(priority_class, "reply");
        assert_eq!(receive_message(first).await, (priority_class, "reply".into()));
    }
}

#[tokio::test]
async fn priority_classes_are_ordered_and_lossless_under_loss() {
    let mut sizes = vec![0, 1, MAX_MESSAGE_BYTES / 8, 256 << 10];
    sizes.extend((0..300).map(|index| index * 37 % 5000));
    let messages: Vec<Bytes> =
        sizes.iter().enumerate().map(|(index, size)| vec![index as u8; *size].into()).collect();
    // A configured rate of 0 selects BBR, and 1000 is ten times the link's rate.
    for bandwidth_mbit in [100, 1000, 0] {
        let network = Network::new(1, create_conditions(20.0, 5.0));
        let mut leaders = [0, 1].map(|region| {
            let mut config = network.create_config((region, 0));
            config.peers[0].bandwidth_mbit = bandwidth_mbit;
            Leader::start(config, 1)
        });
        for leader in &mut leaders {
            leader.expect_connected().await;
            for message in &messages {
                PriorityClass::ALL
                    .into_iter()
                    .for_each(|priority_class| leader.send(priority_class, message.clone()));
                tokio::task::yield_now().await;
            }
        }
        for leader in &mut leaders {
            let mut received = [const { Vec::new() }; 3];
            for _ in 0..3 * messages.len() {
                let (priority_class, payload) = receive_message(leader).await;
                received[priority_class as usize].push(payload);
            }
            assert!(
                received.iter().all(|priority_class_messages| *priority_class_messages == messages)
            );
        }
    }
}

/// Forwards the datagrams between `ends` whose payload has at most `max_bytes`.
async fn run_tunnel(socket: UdpSocket, ends: [SocketAddr; 2], max_bytes: Arc<AtomicUsize>) {
    let mut buffer = [0; 2048];
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await.unwrap();
        if length <= max_bytes.load(Ordering::Relaxed) {
            let destination = ends[usize::from(source == ends[0])];
            socket.send_to(&buffer[..length], destination).await.unwrap();
        }
    }
}

#[tokio::test]
async fn session_adapts_to_a_small_and_then_a_smaller_path_mtu() {
    let network = Network::new(1, create_conditions(0.0, 0.0));
    let mut configs = [0, 1].map(|region| network.create_config((region, 0)));
    let ends = configs.each_ref().map(|config| config.listen);
    let socket = UdpSocket::bind((ends[0].ip(), 0)).await.unwrap();
    for config in &mut configs {
        config.peers[0].replicas[0].address = socket.local_addr().unwrap();
    }
    // The IPv4 payload of WireGuard's default MTU, and then the IPv6 payload of the minimum MTU.
    let payload_limits = [1420 - 28, 1280 - 48];
    let max_bytes = Arc::new(AtomicUsize::new(payload_limits[0]));
    tokio::spawn(run_tunnel(socket, ends, max_bytes.clone()));
    let [mut first, mut second] = configs.map(|config| Leader::start(config, 5));
    first.expect_connected().await;
    second.expect_connected().await;
    let message = Bytes::from(vec![7; 1 << 20]);
    for payload_limit in payload_limits {
        max_bytes.store(payload_limit, Ordering::Relaxed);
        for priority_class in PriorityClass::ALL {
            first.send(priority_class, message.clone());
            assert_eq!(receive_message(&mut second).await, (priority_class, message.clone()));
        }
    }
}

#[tokio::test]
async fn simultaneous_dials_yield_one_session() {
    let network = Network::new(3, create_conditions(500.0, 0.0));
    let _follower = Wan::start(network.create_config((1, 0)), |event| panic!("{event:?}")).unwrap();
    let [mut first, mut second] = connect_leaders(&network).await;
    exchange_messages(&mut first, &mut second).await;
    let link = first.wan.get_statistics()[0];
    assert_eq!((link.region, link.session_count), (1, 1));
    assert_eq!(link.session.map(|s| (s.remote_replica, s.remote_term)), Some((1, 5)));
}

#[tokio::test]
async fn probe_replies_count_at_a_long_round_trip() {
    let network = Network::new(2, create_conditions(1500.0, 0.0));
    let [mut first, _second] = connect_leaders(&network).await;
    match timeout(TIMEOUT, first.events.recv()).await.unwrap().unwrap().1 {
        WanEvent::ProbeReply { region: 1, round_trip } => assert!(round_trip.as_millis() >= 1500),
        event => panic!("expected a probe reply, got {event:?}"),
    }
}

#[tokio::test]
async fn session_begins_at_a_round_trip_above_the_silence_timeout() {
    let network = Network::new(2, create_conditions(8000.0, 0.0));
    let [first, mut second] = connect_leaders(&network).await;
    first.send(PriorityClass::Bulk, "hold");
    assert_eq!(receive_message(&mut second).await, (PriorityClass::Bulk, "hold".into()));
}

#[tokio::test]
async fn dialling_backs_off_while_attempts_arrive_and_none_completes() {
    let network = Network::new(7, create_conditions(10_000.0, 0.0));
    let _leaders = [0, 1].map(|region| Leader::start(network.create_config((region, 1)), 5));
    let count_datagrams =
        || -> u64 { network.relay.get_statistics().iter().map(|it| it.forwarded_datagrams).sum() };
    // Arrivals begin after 5 s, the backoff after 10 s, and the relay delays the rest by 8 s.
    sleep(Duration::from_secs(22)).await;
    let start_count = count_datagrams();
    sleep(Duration::from_secs(4)).await;
    let count = count_datagrams() - start_count;
    assert!(count < 1100, "{count} datagrams were sent in 4 s");
}

#[tokio::test]
async fn background_yields_to_bulk() {
    let network = create_network();
    let [first, mut second] = connect_leaders(&network).await;
    first.send(PriorityClass::Background, vec![0; MAX_MESSAGE_BYTES / 2]);
    tokio::task::yield_now().await;
    first.send(PriorityClass::Bulk, vec![0; MAX_MESSAGE_BYTES]);
    assert_eq!(receive_message(&mut second).await.0, PriorityClass::Bulk);
    assert_eq!(receive_message(&mut second).await.0, PriorityClass::Background);
}

#[tokio::test]
async fn short_outage_keeps_the_session_and_its_messages() {
    let network = create_network();
    let [first, mut second] = connect_leaders(&network).await;
    network.set_cut(true);
    first.send(PriorityClass::Bulk, vec![7; 2 << 20]);
    sleep(Duration::from_millis(700)).await;
    network.set_cut(false);
    assert!(receive_message(&mut second).await == (PriorityClass::Bulk, vec![7; 2 << 20].into()));
}

#[tokio::test]
async fn long_outage_starts_a_new_session_without_old_messages() {
    let network = create_network();
    let mut leaders = connect_leaders(&network).await;
    for cut_directions in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
        for &(from, to) in cut_directions {
            network.relay.set_cut(from, to, true);
            leaders[usize::from(from)].send(PriorityClass::Bulk, "sent into the outage");
        }
        for leader in &mut leaders {
            expect_disconnected(leader).await;
            leader.send(PriorityClass::Control, "sent without a session");
        }
        network.set_cut(false);
        let [first, second] = &mut leaders;
        first.expect_connected().await;
        second.expect_connected().await;
        exchange_messages(first, second).await;
    }
}

#[tokio::test]
async fn higher_term_replaces_the_session_and_the_old_leader_stays_out() {
    for region in [0, 1] {
        let network = create_network();
        let mut leaders = connect_leaders(&network).await;
        leaders.rotate_left(region.into());
        let [mut old_leader, mut remote] = leaders;
        let mut new_leader = Leader::start(network.create_config((region, 2)), 6);
        new_leader.expect_connected().await;
        expect_new_session(&mut remote).await;
        expect_disconnected(&mut old_leader).await;
        expect_no_event(&mut old_leader).await;
        exchange_messages(&mut new_leader, &mut remote).await;
    }
}

#[tokio::test]
async fn restarted_leader_connects_in_the_same_or_a_lower_term() {
    for (region, term) in [(0, 5), (1, 5), (1, 1)] {
        let network = create_network();
        let mut leaders = connect_leaders(&network).await;
        leaders.rotate_left(region.into());
        let [old_leader, mut remote] = leaders;
        // The cut hides the shutdown, as a crash would.
        network.set_cut(true);
        drop(old_leader);
        let config = network.create_config((region, 1));
        let wait_for_port = async {
            while std::net::UdpSocket::bind(config.listen).is_err() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TIMEOUT, wait_for_port).await.expect("the socket was not closed");
        network.set_cut(false);
        let mut new_leader = Leader::start(config, term);
        new_leader.expect_connected().await;
        expect_new_session(&mut remote).await;
        exchange_messages(&mut new_leader, &mut remote).await;
    }
}

#[tokio::test]
async fn deactivated_endpoint_refuses_sessions() {
    let network = create_network();
    let [mut first, mut second] = connect_leaders(&network).await;
    first.wan.deactivate();
    expect_disconnected(&mut first).await;
    expect_disconnected(&mut second).await;
    expect_no_event(&mut second).await;
    first.wan.activate(6);
    first.expect_connected().await;
    second.expect_connected().await;
    first.wan.activate(6);
    exchange_messages(&mut first, &mut second).await;
}

#[tokio::test]
async fn refused_message_ends_the_session_instead_of_leaving_a_gap() {
    let network = create_network();
    let [mut first, mut second] = connect_leaders(&network).await;
    let overflow_count = PriorityClass::Control.get_queue_limit() / MAX_MESSAGE_BYTES;
    for (size, count) in [(MAX_MESSAGE_BYTES + 1, 1), (MAX_MESSAGE_BYTES, overflow_count)] {
        let payload = Bytes::from(vec![0; size]);
        (0..count).for_each(|_| first.send(PriorityClass::Control, payload.clone()));
        first.send(PriorityClass::Control, "after the gap");
        expect_new_session(&mut first).await;
        expect_new_session(&mut second).await;
        exchange_messages(&mut first, &mut second).await;
    }
}

#[tokio::test]
async fn peer_without_the_expected_identity_gets_no_session() {
    for identity in [None, Some((2, 1)), Some((0, 1))] {
        let network = create_network();
        let mut config = network.create_config((0, 1));
        config.identify = Arc::new(move |_| identity);
        let mut leader = Leader::start(config, 1);
        let _remote = Leader::start(network.create_config((1, 1)), 1);
        expect_no_event(&mut leader).await;
    }
}

#[tokio::test]
async fn unknown_replica_may_dial_in_until_it_is_retired() {
    let network = create_network();
    let mut leader = Leader::start(network.create_config((0, 1)), 1);
    leader.wan.set_directory(1, RegionDirectory::default());
    let _remote = Leader::start(network.create_config((1, 1)), 1);
    assert_eq!(leader.receive_event().await, WanEvent::Connected { region: 1 });
    leader.wan.set_directory(1, RegionDirectory { retired: [1].into(), ..Default::default() });
    assert_eq!(leader.receive_event().await, WanEvent::Disconnected { region: 1 });
    assert_eq!(leader.receive_event().await, WanEvent::RetiredConnected { region: 1 });
}

#[tokio::test]
async fn retired_replica_gets_only_the_control_class_and_yields_to_any_other() {
    for (region, peer) in [(0, 1), (1, 0)] {
        let network = create_network();
        let mut leader = Leader::start(network.create_config((region, 1)), 1);
        leader
            .wan
            .set_directory(peer, RegionDirectory { retired: [1].into(), ..Default::default() });
        let mut retired = Leader::start(network.create_config((peer, 1)), 9);
        assert_eq!(leader.receive_event().await, WanEvent::RetiredConnected { region: peer });
        retired.expect_connected().await;
        leader.send(PriorityClass::Bulk, "payments");
        leader.send(PriorityClass::Control, "status");
        let expected = WanEvent::Message {
            region,
            priority_class: PriorityClass::Control,
            payload: "status".into(),
        };
        assert_eq!(retired.receive_event().await, expected);
        expect_no_event(&mut retired).await;

        let _current = Leader::start(network.create_config((peer, 0)), 1);
        assert_eq!(leader.receive_event().await, WanEvent::Disconnected { region: peer });
        leader.expect_connected().await;
        expect_no_event(&mut leader).await;
    }
}

#[tokio::test]
async fn certificate_of_another_authority_gets_no_session() {
    let network = create_network();
    let mut config = network.create_config((0, 1));
    config.identify = Arc::new(|_| Some((1, 1)));
    let mut leader = Leader::start(config, 1);
    let mut foreign_config = network.create_config((1, 1));
    let foreign = create_network().create_config((1, 1));
    foreign_config.client_tls.client_auth_cert_resolver =
        foreign.client_tls.client_auth_cert_resolver;
    foreign_config.server_tls.cert_resolver = foreign.server_tls.cert_resolver;
    let _remote = Leader::start(foreign_config, 1);
    expect_no_event(&mut leader).await;
}

#[tokio::test]
async fn invalid_config_is_refused() {
    let mut config = create_network().create_config((0, 0));
    config.peers[0].replicas[0].server_name = "not a name".into();
    assert_eq!(
        Wan::start(config, drop).unwrap_err().to_string(),
        "server_name \"not a name\" is neither a DNS name nor an IP address"
    );
}

#[tokio::test]
async fn application_that_keeps_too_many_messages_loses_the_session() {
    let network = Network::new(2, LinkConditions { bandwidth_mbit: 2000.0, ..Default::default() });
    let mut leaders = [0, 1].map(|region| {
        let mut config = network.create_config((region, 0));
        config.peers[0].bandwidth_mbit = 1000;
        Leader::start(config, 1)
    });
    let [first, second] = &mut leaders;
    first.expect_connected().await;
    second.expect_connected().await;
    let (message, mut kept) = (Bytes::from(vec![0; MAX_MESSAGE_BYTES]), Vec::new());
    for _ in 1..MAX_UNCONSUMED_BYTES / MAX_MESSAGE_BYTES {
        first.send(PriorityClass::Bulk, message.clone());
        kept.push(receive_message(second).await);
    }
    first.send(PriorityClass::Bulk, message.clone());
    expect_new_session(second).await;
    expect_new_session(first).await;
    kept.clear();
    first.send(PriorityClass::Bulk, message.clone());
    assert!(receive_message(second).await.1 == message);
}
