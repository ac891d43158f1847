//! Sessions between regions 0 and 1 that pass through region 2.

use std::sync::Mutex;

use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::CertificateDer;
use zledger_wan::{Authenticate, DetourPolicy, Identify, MemberStatus, Reachability};

use super::*;

const RELAY: u8 = 2;

fn create_cut_network(conditions: LinkConditions) -> Network {
    let network = Network::with_regions(3, 2, conditions);
    network.set_cut(true);
    network
}

fn start_leader(network: &Network, id: (u8, u8), term: u64, policy: DetourPolicy) -> Leader {
    let leader = Leader::start(network.create_config(id), term);
    leader.wan.set_detour_policy(leader.remote_region, policy);
    leader
}

fn start_relay(network: &Network) -> Leader {
    Leader::start(network.create_config((RELAY, 1)), 5)
}

/// Region 0 uses the detour, and region 1 accepts it.
fn start_ends(network: &Network) -> [Leader; 2] {
    let policies = [(0, DetourPolicy::Use(RELAY)), (1, DetourPolicy::Accept)];
    policies.map(|(region, policy)| start_leader(network, (region, 1), 5, policy))
}

async fn expect_detour(leader: &mut Leader) {
    let expected = WanEvent::DetourConnected { region: leader.remote_region, via: RELAY };
    assert_eq!(leader.receive_event().await, expected);
}

async fn connect_ends(network: &Network) -> [Leader; 2] {
    let mut leaders = start_ends(network);
    for leader in &mut leaders {
        expect_detour(leader).await;
    }
    leaders
}

/// Sends `count` messages of 100 KB, each filled with its index, and checks their delivery.
async fn transfer_bulk(sender: &Leader, receiver: &mut Leader, count: u8) {
    (0..count).for_each(|index| sender.send(PriorityClass::Bulk, vec![index; 100_000]));
    for index in 0..count {
        assert!(
            receive_message(receiver).await == (PriorityClass::Bulk, vec![index; 100_000].into())
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn detour_carries_every_priority_class_despite_loss() {
    let network = create_cut_network(create_conditions(20.0, 2.0));
    let relay = start_relay(&network);
    let [mut first, mut second] = connect_ends(&network).await;
    exchange_messages(&mut first, &mut second).await;
    transfer_bulk(&first, &mut second, 30).await;
    assert!(relay.wan.get_statistics()[1].relayed_bytes > 3_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn detour_fits_a_link_with_the_smallest_mtu() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let [mut end, mut relay] = [0, RELAY].map(|region| network.create_config((region, 1)));
    let socket = UdpSocket::bind((end.listen.ip(), 0)).await.unwrap();
    end.peers[1].replicas[1].address = socket.local_addr().unwrap();
    relay.peers[0].replicas[1].address = socket.local_addr().unwrap();
    tokio::spawn(run_tunnel(socket, [end.listen, relay.listen], Arc::new(AtomicUsize::new(1200))));
    let [mut first, _relay] = [end, relay].map(|config| Leader::start(config, 5));
    let mut second = start_leader(&network, (1, 1), 5, DetourPolicy::Use(RELAY));
    first.wan.set_detour_policy(1, DetourPolicy::Accept);
    expect_detour(&mut first).await;
    expect_detour(&mut second).await;
    transfer_bulk(&second, &mut first, 10).await;
    transfer_bulk(&first, &mut second, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn detour_replaces_a_direct_session_until_neither_end_uses_it() {
    let network = Network::with_regions(3, 2, create_conditions(20.0, 0.0));
    let _relay = start_relay(&network);
    let mut ends =
        [0, 1].map(|region| start_leader(&network, (region, 1), 5, DetourPolicy::Accept));
    for leader in &mut ends {
        leader.expect_connected().await;
    }
    let [first, second] = &mut ends;
    first.wan.set_detour_policy(1, DetourPolicy::Use(RELAY));
    for leader in [&mut *first, second] {
        expect_disconnected(leader).await;
        expect_detour(leader).await;
    }
    exchange_messages(first, second).await;
    // The direct link is still measured.
    while first.events.try_recv().is_ok() {}
    let wait_for_reply = async {
        while !matches!(
            first.events.recv().await,
            Some((_, WanEvent::ProbeReply { region: 1, .. }))
        ) {}
    };
    timeout(TIMEOUT, wait_for_reply).await.unwrap();

    second.wan.set_detour_policy(0, DetourPolicy::Use(RELAY));
    expect_no_event(second).await;
    first.wan.set_detour_policy(1, DetourPolicy::Accept);
    expect_no_event(first).await;
    second.wan.set_detour_policy(0, DetourPolicy::Accept);
    for leader in [&mut *first, second] {
        expect_new_session(leader).await;
    }
    exchange_messages(first, second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn healed_link_takes_over_from_a_detour_without_a_new_handshake() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let _relay = start_relay(&network);
    let [mut first, mut second] = connect_ends(&network).await;
    network.set_cut(false);
    let count_sessions = |leader: &Leader| leader.wan.get_statistics()[0].session_count;
    while count_sessions(&first) == 0 || count_sessions(&second) == 0 {
        exchange_messages(&mut first, &mut second).await;
    }
    first.wan.set_detour_policy(1, DetourPolicy::Accept);
    expect_new_session(&mut first).await;
    first.send(PriorityClass::Control, "early");
    expect_new_session(&mut second).await;
    assert_eq!(receive_message(&mut second).await, (PriorityClass::Control, "early".into()));
    assert_eq!([&first, &second].map(count_sessions), [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn either_end_forbids_a_detour() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let _relay = start_relay(&network);
    let [mut first, mut second] = connect_ends(&network).await;
    second.wan.set_detour_policy(0, DetourPolicy::Forbidden);
    expect_disconnected(&mut second).await;
    expect_disconnected(&mut first).await;
    expect_no_event(&mut first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn detour_follows_new_leaders_of_the_relay_and_of_an_end() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let relay = start_relay(&network);
    let [mut first, second] = connect_ends(&network).await;
    drop((relay, second));
    let _relay = Leader::start(network.create_config((RELAY, 0)), 6);
    let mut second = start_leader(&network, (1, 0), 6, DetourPolicy::Accept);
    expect_disconnected(&mut first).await;
    expect_detour(&mut first).await;
    expect_detour(&mut second).await;
    exchange_messages(&mut first, &mut second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn region_of_version_3_gets_no_frame() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let config = zledger_wan::WanConfig { max_version: 3, ..network.create_config((RELAY, 1)) };
    let mut relay = Leader::start(config, 5);
    let [mut first, _second] = start_ends(&network);
    relay.expect_connected().await;
    expect_no_event(&mut first).await;
    assert!(relay.wan.get_statistics().iter().all(|link| link.relayed_bytes == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_replica_is_not_relayed() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let mut relay = start_relay(&network);
    let directory = RegionDirectory { retired: [1].into(), ..Default::default() };
    relay.wan.set_directory(0, directory);
    let [mut first, _second] = start_ends(&network);
    assert_eq!(relay.receive_event().await, WanEvent::RetiredConnected { region: 0 });
    expect_no_event(&mut first).await;
    assert!(relay.wan.get_statistics().iter().all(|link| link.relayed_bytes == 0));
}

/// A follower that reached the region directly would otherwise replace this leader.
#[tokio::test(flavor = "multi_thread")]
async fn region_behind_a_detour_is_reachable() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let _relay = start_relay(&network);
    let [mut first, second] = connect_ends(&network).await;
    assert_eq!(first.wan.get_reachability(1), Reachability::Active);
    second.wan.set_detour_policy(0, DetourPolicy::Forbidden);
    expect_disconnected(&mut first).await;
    expect_no_event(&mut first).await;
    assert_eq!(first.wan.get_reachability(1), Reachability::None);
}

/// Lets the certificates of region 1 expire a second after each handshake.
struct ExpiringCertificate(Identify);

impl Authenticate for ExpiringCertificate {
    fn create_proof(&self) -> Vec<u8> {
        Vec::new()
    }

    fn check_proof(&self, _replica: (u8, u8), _certificate: &[u8], _proof: &[u8]) -> MemberStatus {
        MemberStatus::Current
    }

    fn get_remaining_validity(&self, certificate: &[u8]) -> Duration {
        let identity = (self.0)(&CertificateDer::from(certificate));
        if identity.is_some_and(|(region, _)| region == 1) {
            Duration::from_secs(1)
        } else {
            TIMEOUT * 10
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn detour_ends_when_the_certificate_of_its_peer_expires() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let _relay = start_relay(&network);
    let _second = start_leader(&network, (1, 1), 5, DetourPolicy::Accept);
    let mut config = network.create_config((0, 1));
    config.authenticator = Some(Arc::new(ExpiringCertificate(config.identify.clone())));
    let mut first = Leader::start(config, 5);
    first.wan.set_detour_policy(1, DetourPolicy::Use(RELAY));
    expect_detour(&mut first).await;
    expect_disconnected(&mut first).await;
}

/// Opens a session as the relay's replica, without its transport. Returns the three connections.
async fn dial_as_relay(network: &Network, region: usize) -> [quinn::Connection; 3] {
    let mut config = network.create_config((RELAY, 1));
    config.client_tls.alpn_protocols = vec![b"zledger-wan/4".to_vec()];
    let tls = Arc::new(QuicClientConfig::try_from(config.client_tls).unwrap());
    let mut transport = quinn::TransportConfig::default();
    transport.initial_mtu(1400);
    let transport = Arc::new(transport);
    let endpoint = quinn::Endpoint::client((config.listen.ip(), 0).into()).unwrap();
    let (target, nonce) = (&config.peers[region].replicas[1], rand::random::<[u8; 16]>());
    let [control, outbound, inbound] = [0, 1, 2].map(|index| {
        let id = quinn::ConnectionId::new(&[&[RELAY, index], &nonce[..]].concat());
        let mut client = quinn::ClientConfig::new(tls.clone());
        client.initial_dst_cid_provider(Arc::new(move || id)).transport_config(transport.clone());
        endpoint.connect_with(client, target.address, &target.server_name).unwrap()
    });
    let connections: [_; 3] = tokio::try_join!(control, outbound, inbound).unwrap().into();
    let (mut stream, mut confirmation) = connections[0].open_bi().await.unwrap();
    stream.write_all(&[5u64, 1, 0].map(u64::to_be_bytes).concat()).await.unwrap();
    stream.finish().unwrap();
    confirmation.read_to_end(1024).await.unwrap();
    connections
}

/// Answers probes, and forwards frames with a flipped bit in every 20th. `seen` gets them all.
async fn forward_with_corruption(
    from: quinn::Connection,
    to: quinn::Connection,
    seen: Arc<Mutex<Vec<Bytes>>>,
) {
    while let Ok(datagram) = from.read_datagram().await {
        let mut bytes = datagram.to_vec();
        if bytes[0] == 0 {
            bytes[0] = 1;
            _ = from.send_datagram(bytes.into());
            continue;
        }
        let mut seen = seen.lock().unwrap();
        seen.push(datagram);
        if seen.len().is_multiple_of(20) && bytes.len() > 500 {
            bytes[400] ^= 1;
        }
        _ = to.send_datagram(bytes.into());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_can_neither_read_nor_alter_a_message() {
    let network = create_cut_network(create_conditions(20.0, 0.0));
    let [mut first, mut second] = start_ends(&network);
    let sessions = [dial_as_relay(&network, 0).await, dial_as_relay(&network, 1).await];
    let seen = Arc::new(Mutex::new(Vec::new()));
    for (from, to) in [(&sessions[0], &sessions[1]), (&sessions[1], &sessions[0])] {
        tokio::spawn(forward_with_corruption(from[0].clone(), to[0].clone(), seen.clone()));
        tokio::spawn(forward_with_corruption(from[2].clone(), to[1].clone(), seen.clone()));
    }
    expect_detour(&mut first).await;
    expect_detour(&mut second).await;
    let payment = b"sg:1:1 pays fra:1:2";
    let message = Bytes::from(payment.repeat(10_000));
    for priority_class in [PriorityClass::Control, PriorityClass::Bulk] {
        first.send(priority_class, message.clone());
        assert!(receive_message(&mut second).await == (priority_class, message.clone()));
    }
    let seen = seen.lock().unwrap().concat();
    assert!(seen.len() > 2 * message.len(), "the relay saw {} bytes", seen.len());
    assert!(!seen.windows(payment.len()).any(|window| window == payment));
}
