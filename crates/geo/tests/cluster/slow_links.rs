//! Checkpoints and transfers continue on links with a low rate or a long round trip.

use zledger_types::service::DetourPolicy;
use zledger_types::{Currency, Head, PriorityClass, RegionId, Totals};

use crate::harness::Cluster;

const NARROW_BYTES_PER_MS: u64 = 125;

/// Gives `head` the size that it has once every currency was used on every channel.
fn add_currencies(head: &mut Head) {
    for currency in (0..1000).filter_map(|code: u16| Currency::try_from(code).ok()) {
        let totals = Totals { issued: 1 << 120, redeemed: 1 << 120, ..Totals::default() };
        head.totals.entry(currency).or_insert(totals);
        for peer in (0..head.channels.len()).filter(|&peer| peer != head.region.index()) {
            head.channels[peer].flows.entry(currency).or_default();
        }
    }
}

fn start_cluster_with_large_heads() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.step_ms = 25;
    cluster.regions.iter_mut().for_each(|region| region.head_edit = add_currencies);
    cluster
}

/// Runs 30 s of load, and requires a new checkpoint in every region within each 3 s.
fn run_with_checkpoints(cluster: &mut Cluster) {
    for period in 0..10 {
        let numbers = [0, 1, 2].map(|region| cluster.get_checkpoint_number(region));
        cluster.run_with_load(3000);
        for (region, number) in numbers.into_iter().enumerate() {
            assert!(cluster.get_checkpoint_number(region) > number, "none in period {period}");
        }
    }
    cluster.drain_and_check(4000);
}

#[test]
fn large_heads_do_not_fill_a_narrow_link() {
    let mut cluster = start_cluster_with_large_heads();
    cluster.network.bytes_per_ms = NARROW_BYTES_PER_MS;
    run_with_checkpoints(&mut cluster);
}

#[test]
fn heads_follow_a_link_whose_rate_drops() {
    let mut cluster = start_cluster_with_large_heads();
    cluster.run_with_load(3000);
    cluster.network.bytes_per_ms = NARROW_BYTES_PER_MS;
    cluster.run_with_load(5000);
    run_with_checkpoints(&mut cluster);
}

#[test]
fn region_catches_up_with_checkpoints_on_a_narrow_link() {
    let mut cluster = start_cluster_with_large_heads();
    cluster.network.bytes_per_ms = NARROW_BYTES_PER_MS;
    cluster.network.isolate_region(2);
    cluster.run_for(60_000);
    cluster.network.heal_links();
    cluster.run_with_load(10_000);
    cluster.drain_and_check(8000);
    cluster.wait_for_covering_checkpoint(30_000);
}

#[test]
fn global_leader_is_elected_and_stays_at_long_round_trips() {
    for (rtt_ms, is_relayed) in [(2200, false), (2200, true), (5000, false)] {
        let mut cluster = Cluster::new(3, rtt_ms, 1);
        cluster.step_ms = 25;
        cluster.network.cut_links(|low, high| is_relayed && (low, high) == (0, 2));
        cluster.wait_for_covering_checkpoint(30 * rtt_ms);
        (0..3).for_each(|region| cluster.change_leader(region));
        cluster.wait_for_covering_checkpoint(30 * rtt_ms);
        let term = cluster.regions[1].view.global.term;
        cluster.run_for(30_000);
        cluster.wait_for_covering_checkpoint(10 * rtt_ms);
        assert_eq!(cluster.regions[1].view.global.term, term, "leadership is stable");
    }
}

#[test]
fn region_catches_up_with_large_checkpoints_while_heads_are_delayed() {
    let mut cluster = start_cluster_with_large_heads();
    cluster.network.bytes_per_ms = 80;
    cluster.network.isolate_region(2);
    cluster.run_for(30_000);
    cluster.network.heal_links();
    let first_number = cluster.get_checkpoint_number(0);
    cluster.run_with_load(45_000);
    let [latest, lagging] = [0, 2].map(|region| cluster.get_checkpoint_number(region));
    assert!(latest >= first_number + 40, "the catch-up stopped the checkpoints at {latest}");
    assert!(latest <= lagging + 3, "region 2 is at checkpoint {lagging} of {latest}");
}

/// Delays that are no queue, such as retransmissions, must not lower the rate.
#[test]
fn random_delays_do_not_limit_the_catch_up() {
    check_catch_up_with_delays(0.05);
}

/// A known issue: each delay also holds back the later messages, so these look like a queue.
#[test]
#[should_panic(expected = "the catch-up is limited on a fast link")]
fn delays_of_half_of_all_messages_do_not_limit_the_catch_up() {
    check_catch_up_with_delays(0.5);
}

fn check_catch_up_with_delays(delay_probability: f64) {
    for seed in 0..3 {
        let mut cluster = start_cluster_with_large_heads();
        cluster.random = rand::SeedableRng::seed_from_u64(seed);
        cluster.network.isolate_region(2);
        cluster.run_for(30_000);
        cluster.network.heal_links();
        cluster.network.faults.delay_probability = delay_probability;
        cluster.network.ordered_arrivals_ms = Some(Default::default());
        cluster.run_with_load(10_000);
        let [latest, lagging] = [0, 2].map(|region| cluster.get_checkpoint_number(region));
        let lag = latest.saturating_sub(lagging);
        assert!(lag <= 3, "the catch-up is limited on a fast link: lag {lag}, seed {seed}");
    }
}

#[test]
fn retransmissions_on_a_lossy_link_do_not_limit_the_catch_up() {
    let mut cluster = start_cluster_with_large_heads();
    cluster.network.isolate_region(2);
    cluster.run_for(60_000);
    cluster.network.heal_links();
    cluster.network.retransmission_delay_ms = 400;
    cluster.run_with_load(20_000);
    let [latest, lagging] = [0, 2].map(|region| cluster.get_checkpoint_number(region));
    assert!(latest <= lagging + 3, "region 2 is at checkpoint {lagging} of {latest}");
}

/// A known issue: only queued holds start a detour. A mirror's changes are routed payloads.
#[test]
#[should_panic(expected = "the routed payloads stay on the narrow link")]
fn routed_payloads_above_the_rate_of_a_narrow_link_start_a_detour() {
    let mut cluster = Cluster::start();
    cluster.network.narrow_path = Some(((0, 1), NARROW_BYTES_PER_MS));
    let payload = bytes::Bytes::from(vec![0; 4 * 100 * NARROW_BYTES_PER_MS as usize]);
    let mut has_probed_relays = false;
    for _ in 0..150 {
        let gateway = &mut cluster.regions[0].gateway;
        gateway.send_routed(RegionId(1), PriorityClass::Background, payload.clone());
        cluster.run_for(100);
        let policy = cluster.detour_policies[&(0, 1)];
        has_probed_relays |= matches!(policy, DetourPolicy::Probe | DetourPolicy::Use(_));
    }
    let arrived_count = cluster.routed.len();
    assert!(
        has_probed_relays || arrived_count >= 140,
        "the routed payloads stay on the narrow link: {arrived_count} of 150 have arrived"
    );
}
