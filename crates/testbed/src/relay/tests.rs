//! Tests of the relay on real sockets.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use super::shaper::Batch;
use super::*;

const TIMEOUT: Duration = Duration::from_secs(20);

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Returns a relay with one route from region 1 to region 0, its address, and its target.
fn start_relay() -> (Relay, SocketAddr, UdpSocket) {
    let server = bind_socket();
    let (listen, target) = ("127.0.0.1:0".parse().unwrap(), server.local_addr().unwrap());
    let route = Route { source_region: 1, destination_region: 0, listen, target };
    let relay = Relay::start(vec![route], 1).unwrap();
    let address = relay.get_routes()[0].listen;
    (relay, address, server)
}

fn receive_datagram(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 2048];
    let (length, sender) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..length].to_vec(), sender)
}

fn echo_datagram(server: &UdpSocket) {
    let (bytes, sender) = receive_datagram(server);
    server.send_to(&bytes, sender).unwrap();
}

#[test]
fn replies_reach_their_own_client_after_the_round_trip() {
    let (relay, address, server) = start_relay();
    relay.set_conditions(0, 1, LinkConditions { rtt_ms: 60.0, ..Default::default() }).unwrap();
    let start = Instant::now();
    let clients = [(bind_socket(), b"first"), (bind_socket(), b"other")];
    for (client, payload) in &clients {
        client.send_to(*payload, address).unwrap();
    }
    clients.iter().for_each(|_| echo_datagram(&server));
    for (client, payload) in &clients {
        assert_eq!(receive_datagram(client), (payload.to_vec(), address));
    }
    assert!(start.elapsed() >= Duration::from_millis(60));
    assert!(relay.get_statistics().iter().all(|direction| direction.forwarded_bytes == 10));
}

#[test]
fn cut_applies_to_one_direction() {
    let (relay, address, server) = start_relay();
    let client = bind_socket();
    relay.set_cut(0, 1, true);
    client.send_to(b"dropped", address).unwrap();
    echo_datagram(&server);
    let deadline = Instant::now() + TIMEOUT;
    while relay.get_statistics()[0].dropped_datagrams == 0 {
        assert!(Instant::now() < deadline, "the reply was not dropped");
        std::thread::sleep(Duration::from_millis(1));
    }
    relay.set_cut(0, 1, false);
    client.send_to(b"healed", address).unwrap();
    echo_datagram(&server);
    assert_eq!(receive_datagram(&client).0, b"healed");
}

#[test]
fn segmented_batch_keeps_its_datagram_boundaries() {
    let (_relay, address, server) = start_relay();
    let batch = Batch { bytes: (0..=255).cycle().take(9500).collect(), stride: 1000 };
    Socket::bind_toward(address).unwrap().send(&batch, address).unwrap();
    for expected in batch.bytes.chunks(1000) {
        assert_eq!(receive_datagram(&server).0, expected);
    }
}

#[test]
fn invalid_conditions_are_refused() {
    let (relay, ..) = start_relay();
    let conditions = LinkConditions { loss_percent: 101.0, ..Default::default() };
    let error = relay.set_conditions(0, 1, conditions).unwrap_err();
    assert_eq!(error.to_string(), "loss_percent is 101, expected 0 to 100");
    assert_eq!(relay.get_conditions(0, 1), LinkConditions::default());
    assert!(relay.set_conditions(0, 2, LinkConditions::default()).is_err());
}

#[test]
fn drop_closes_the_sockets() {
    let (relay, address, _server) = start_relay();
    drop(relay);
    UdpSocket::bind(address).unwrap();
}
