//! Measures the transport through the relay: `cargo run --release -p zledger-wan --example measure`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, Subcommand};
use common::{Leader, Network};
use tokio::sync::oneshot;
use tokio::time::{interval, sleep};
use zledger_testbed::relay::LinkConditions;
use zledger_wan::{PriorityClass, WanEvent};

const MESSAGE_BYTES: usize = 256_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 250.0)]
    rtt_ms: f64,
    #[arg(long, default_value_t = 5.0)]
    jitter_ms: f64,
    #[arg(long, default_value_t = 0.5)]
    loss_percent: f64,
    #[arg(long, default_value_t = 1.0)]
    loss_burst_length: f64,
    /// The link's real rate.
    #[arg(long, default_value_t = 1000.0)]
    link_mbit: f64,
    /// The rate that the endpoints are configured with. 0 selects BBR.
    #[arg(long, default_value_t = 1000)]
    configured_mbit: u32,
    #[command(subcommand)]
    workload: Workload,
}

#[derive(Subcommand)]
enum Workload {
    /// Sends a backlog in both directions, right after connecting.
    Bulk {
        #[arg(long, default_value_t = 200)]
        megabytes: usize,
        /// The most unacknowledged data.
        #[arg(long, default_value_t = 120)]
        queue_megabytes: usize,
        /// Switches between `rtt_ms` and this round trip every 4 s.
        #[arg(long)]
        alternate_rtt_ms: Option<f64>,
    },
    /// Measures the one-way latency of small messages.
    Latency {
        #[arg(long, default_value_t = 20)]
        seconds: u64,
    },
    /// Cuts the link with a full window, and measures from the heal to the next bulk message.
    Outage {
        #[arg(long, default_value_t = 5000)]
        milliseconds: u64,
    },
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let arguments = Arguments::parse();
    let Arguments { rtt_ms, jitter_ms, loss_percent, loss_burst_length, .. } = arguments;
    let bandwidth_mbit = arguments.link_mbit;
    let conditions =
        LinkConditions { rtt_ms, jitter_ms, loss_percent, loss_burst_length, bandwidth_mbit };
    let network = Network::new(7, conditions);
    let [mut first, mut second] = [0, 1].map(|region| {
        let mut config = network.create_config((region, 3));
        config.peers[0].bandwidth_mbit = arguments.configured_mbit;
        Leader::start(config, 1)
    });
    tokio::join!(first.expect_connected(), second.expect_connected());
    match arguments.workload {
        Workload::Bulk { megabytes, queue_megabytes, alternate_rtt_ms } => tokio::select! {
            () = measure_bulk(&network, [first, second], megabytes, queue_megabytes) => {}
            () = alternate_rtt(&network, alternate_rtt_ms.unwrap_or(rtt_ms)) => {}
        },
        Workload::Latency { seconds } => measure_latency(&first, second, seconds).await,
        Workload::Outage { milliseconds } => {
            measure_outage(&network, [first, second], Duration::from_millis(milliseconds)).await;
        }
    }
}

async fn alternate_rtt(network: &Network, mut rtt_ms: f64) {
    loop {
        sleep(Duration::from_secs(4)).await;
        let mut conditions = network.relay.get_conditions(0, 1);
        std::mem::swap(&mut conditions.rtt_ms, &mut rtt_ms);
        network.relay.set_conditions(0, 1, conditions).unwrap();
    }
}

async fn measure_bulk(
    network: &Network,
    leaders: [Leader; 2],
    megabytes: usize,
    queue_megabytes: usize,
) {
    let start = Instant::now();
    let message_count = megabytes * 1_000_000 / MESSAGE_BYTES;
    let [first, second] = leaders.map(|leader| {
        tokio::spawn(exchange_bulk(leader, message_count, queue_megabytes * 1_000_000))
    });
    let (first, second) = (first.await.unwrap(), second.await.unwrap());
    let seconds = start.elapsed().as_secs_f64();
    let statistics = network.relay.get_statistics();
    println!(
        "{seconds:.2} s, {:.0} Mbit/s, {} queue drops, probes {}",
        megabytes as f64 * 8.0 / seconds,
        statistics.iter().map(|direction| direction.overflow_datagrams).sum::<u64>(),
        format_percentiles([first.1, second.1].concat()),
    );
}

/// Returns the endpoint, which must outlive the other direction, and the probe round trips.
async fn exchange_bulk(
    mut leader: Leader,
    message_count: usize,
    queue_bytes: usize,
) -> (Leader, Vec<Duration>) {
    let payload = Bytes::from(vec![1; MESSAGE_BYTES]);
    let (mut sent_count, mut received_count, mut round_trips) = (0, 0, Vec::new());
    let mut timer = interval(Duration::from_millis(2));
    while sent_count < message_count || received_count < message_count {
        tokio::select! {
            _ = timer.tick() => {
                let session = leader.wan.get_statistics()[0].session.expect("the session ended");
                let free_bytes = queue_bytes.saturating_sub(session.queued_bytes[PriorityClass::Bulk as usize]);
                let count = (free_bytes / MESSAGE_BYTES).min(message_count - sent_count);
                (0..count).for_each(|_| leader.send(PriorityClass::Bulk, payload.clone()));
                sent_count += count;
            }
            Some((_, event)) = leader.events.recv() => match event {
                WanEvent::Message { payload: received, .. } if received == payload => {
                    received_count += 1;
                }
                WanEvent::ProbeReply { round_trip, .. } => round_trips.push(round_trip),
                _ => panic!("the session ended or corrupted a message"),
            },
        }
    }
    (leader, round_trips)
}

/// Sends 100 control messages of 2 KB and 50 bulk messages of 1 KB per second.
async fn measure_latency(sender: &Leader, mut receiver: Leader, seconds: u64) {
    let mut send_times = [Vec::new(), Vec::new()];
    let mut timer = interval(Duration::from_millis(10));
    for tick in 0..seconds * 100 {
        timer.tick().await;
        for (priority_class, size, period) in
            [(PriorityClass::Control, 2000, 1), (PriorityClass::Bulk, 1000, 2)]
        {
            if tick % period == 0 {
                send_times[priority_class as usize].push(Instant::now());
                sender.send(priority_class, vec![0; size]);
            }
        }
    }
    let mut latencies = [Vec::new(), Vec::new()];
    while latencies.each_ref().map(Vec::len) != send_times.each_ref().map(Vec::len) {
        match receiver.events.recv().await.unwrap() {
            (time, WanEvent::Message { priority_class, .. }) => {
                let latencies = &mut latencies[priority_class as usize];
                latencies.push(time - send_times[priority_class as usize][latencies.len()]);
            }
            (_, event) => assert!(matches!(event, WanEvent::ProbeReply { .. }), "{event:?}"),
        }
    }
    let [control, bulk] = latencies.map(format_percentiles);
    println!("control {control}; bulk {bulk}");
}

async fn measure_outage(network: &Network, leaders: [Leader; 2], duration: Duration) {
    sleep(Duration::from_secs(1)).await;
    network.set_cut(true);
    let [first, second] = leaders.map(|leader| {
        let (sender, first_arrival) = oneshot::channel();
        tokio::spawn(send_backlog_per_session(leader, sender));
        first_arrival
    });
    sleep(duration).await;
    network.set_cut(false);
    let heal = Instant::now();
    let [first, second] = [first.await, second.await].map(|time| time.unwrap() - heal);
    println!("data resumed after {} ms and {} ms", first.as_millis(), second.as_millis());
}

/// Sends one small message and a backlog in every session, and reports the first arrival.
async fn send_backlog_per_session(mut leader: Leader, first_arrival: oneshot::Sender<Instant>) {
    let mut first_arrival = Some(first_arrival);
    let payload = Bytes::from(vec![0; MESSAGE_BYTES]);
    loop {
        leader.send(PriorityClass::Bulk, "first");
        sleep(Duration::from_millis(10)).await;
        (0..200).for_each(|_| leader.send(PriorityClass::Bulk, payload.clone()));
        while let WanEvent::Message { .. } = leader.receive_event().await {
            if let Some(sender) = first_arrival.take() {
                sender.send(Instant::now()).unwrap();
            }
        }
        leader.expect_connected().await;
    }
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        samples.get(samples.len().saturating_sub(1) * percent / 100).map_or(0, Duration::as_millis)
    });
    format!("p50 {p50} ms, p99 {p99} ms, max {max} ms")
}
