//! Measures a backlog from region 0 to region 1 through region 2, beside that region's own:
//! `cargo run --release -p zledger-wan --example measure_detour`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use clap::Parser;
use common::{Leader, Network};
use zledger_testbed::relay::LinkConditions;
use zledger_wan::{DetourPolicy, PriorityClass, WanEvent};

const MESSAGE_BYTES: usize = 250_000;

#[derive(Parser)]
struct Arguments {
    /// The rate that every link is configured with, and that of the first hop.
    #[arg(long, default_value_t = 1000)]
    configured_mbit: u32,
    /// The real rate of the second hop.
    #[arg(long, default_value_t = 1000.0)]
    second_hop_mbit: f64,
    /// The backlog on the detour, at most 128.
    #[arg(long, default_value_t = 100)]
    megabytes: usize,
    /// The relay's own backlog for region 1.
    #[arg(long, default_value_t = 0)]
    relay_megabytes: usize,
    /// The time after which the second hop has the configured rate.
    #[arg(long)]
    recovery_seconds: Option<u64>,
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let Arguments {
        configured_mbit,
        second_hop_mbit,
        megabytes,
        relay_megabytes,
        mut recovery_seconds,
    } = Arguments::parse();
    let bandwidth_mbit = configured_mbit.into();
    let first_hop = LinkConditions {
        rtt_ms: 250.0,
        jitter_ms: 5.0,
        loss_percent: 0.5,
        loss_burst_length: 1.0,
        bandwidth_mbit,
    };
    let network = Network::with_regions(3, 1, first_hop);
    let second_hop = LinkConditions { rtt_ms: 150.0, bandwidth_mbit: second_hop_mbit, ..first_hop };
    network.relay.set_conditions(1, 2, second_hop).unwrap();
    network.set_cut(true);
    let [mut source, mut destination, relay] = [0, 1, 2].map(|region| {
        let mut config = network.create_config((region, 0));
        config.peers.iter_mut().for_each(|peer| peer.bandwidth_mbit = configured_mbit);
        Leader::start(config, 1)
    });
    source.wan.set_detour_policy(1, DetourPolicy::Use(2));
    destination.wan.set_detour_policy(0, DetourPolicy::Accept);
    tokio::join!(source.receive_event(), destination.receive_event());

    let (start, payload) = (Instant::now(), Bytes::from(vec![1; MESSAGE_BYTES]));
    let mut remaining_counts = BTreeMap::new();
    for (region, leader, megabytes) in [(0, &source, megabytes), (2, &relay, relay_megabytes)] {
        let count = megabytes * 1_000_000 / MESSAGE_BYTES;
        (0..count).for_each(|_| leader.wan.send(1, PriorityClass::Bulk, 1, payload.clone()));
        remaining_counts.insert(region, count);
    }
    let (mut detour_round_trips, mut hop_round_trips) = (Vec::new(), Vec::new());
    while remaining_counts.values().any(|&count| count > 0) {
        if recovery_seconds.take_if(|seconds| start.elapsed().as_secs() >= *seconds).is_some() {
            let recovered = LinkConditions { bandwidth_mbit, ..second_hop };
            network.relay.set_conditions(1, 2, recovered).unwrap();
        }
        match destination.events.recv().await.unwrap().1 {
            WanEvent::Message { region, .. } => {
                remaining_counts.entry(region).and_modify(|count| *count -= 1);
                if remaining_counts[&region] == 0 {
                    println!("backlog of region {region}: {:.2?}", start.elapsed());
                }
            }
            WanEvent::DetourReply { round_trip, .. } => detour_round_trips.push(round_trip),
            WanEvent::ProbeReply { round_trip, .. } => hop_round_trips.push(round_trip),
            event => panic!("a session ended: {event:?}"),
        }
    }
    for (name, mut samples) in [("detour", detour_round_trips), ("second hop", hop_round_trips)] {
        samples.sort();
        let [median, maximum] = [samples.len() / 2, samples.len() - 1].map(|index| samples[index]);
        println!("probes of the {name}: median {median:.0?}, maximum {maximum:.0?}");
    }
}
