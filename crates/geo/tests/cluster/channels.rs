//! Every hold is credited or refunded exactly once.

use bytes::Bytes;
use rand::RngExt;
use zledger_geo::GatewayOutput;
use zledger_types::{Command, LinkMode, MAX_REFERENCE_BYTES, RegionId, Request};

use crate::harness::{Cluster, Faults};

/// Runs 15 s of load, message faults, leader changes and link cuts, then stops the faults.
fn run_fault_schedule(seed: u64) -> Cluster {
    let region_count = [3, 2, 3, 4][seed as usize % 4];
    let mut cluster = Cluster::new(region_count, 50 + seed % 5 * 70, seed);
    let [loss_probability, duplicate_probability, delay_probability] =
        [(); 3].map(|()| [0.0, 0.01, 0.1][cluster.random.random_range(0..3)]);
    cluster.network.faults = Faults { loss_probability, duplicate_probability, delay_probability };
    cluster.step_ms = 10;
    for _ in 0..30 {
        let [first, second] = [(); 2].map(|()| cluster.random.random_range(0..region_count));
        match cluster.random.random_range(0..12) {
            0..3 => cluster.change_leader(first),
            3 => cluster.network.cut_links(|low, high| (low, high) == (first, second)),
            4 => cluster.network.isolate_region(first),
            5..8 => cluster.network.heal_links(),
            8 => (0..2000).for_each(|_| cluster.submit_random_transfer()),
            _ => {}
        }
        cluster.run_with_load(500);
    }
    cluster.network.heal_links();
    cluster.network.faults = Faults::default();
    cluster.drain_and_check(40_000);
    cluster.wait_for_covering_checkpoint(15_000);
    cluster
}

#[test]
fn holds_end_exactly_once_under_faults() {
    (0..24).for_each(|seed| drop(run_fault_schedule(seed)));
}

#[test]
#[ignore = "takes about a minute"]
fn holds_end_exactly_once_under_faults_with_many_seeds() {
    for seed in 24..224 {
        println!("seed {seed}");
        run_fault_schedule(seed);
    }
}

#[test]
fn seed_determines_every_block() {
    let [first, second] = [(); 2].map(|()| run_fault_schedule(3));
    assert!(first.regions.iter().zip(&second.regions).all(|(a, b)| a.log == b.log));
}

#[test]
fn holds_drain_while_messages_keep_being_lost() {
    let mut cluster = Cluster::start();
    cluster.network.faults =
        Faults { loss_probability: 0.2, duplicate_probability: 0.2, delay_probability: 0.2 };
    cluster.run_with_load(5000);
    cluster.drain_and_check(60_000);
}

#[test]
fn transfer_is_final_after_one_round_trip() {
    let mut cluster = Cluster::start();
    cluster.run_with_load(2000);
    let elapsed_ms = cluster.drain_and_check(1000);
    assert!((200..=240).contains(&elapsed_ms), "{elapsed_ms}");
}

#[test]
fn holds_wait_during_an_outage_and_drain_after_the_hold_down() {
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|_, _| true);
    cluster.run_with_load(10_000);
    let get_link = |cluster: &Cluster| cluster.regions[0].view.peers[1].link;
    assert_eq!(get_link(&cluster).mode, LinkMode::Autonomous);
    assert_eq!(cluster.regions[0].gateway.get_rtt_ms(RegionId(1)), None);
    cluster.network.heal_links();
    cluster.run_for(2000);
    assert_eq!(cluster.regions[1].view.peers[0].decided_count, 0);
    cluster.drain_and_check(1100);
    cluster.run_for(100);
    let link = get_link(&cluster);
    assert_eq!((link.mode, link.autonomous_entries), (LinkMode::Connected, 1));
    assert_eq!(cluster.regions[0].gateway.get_rtt_ms(RegionId(1)), Some(200));
}

#[test]
fn leader_change_is_not_an_outage() {
    let mut cluster = Cluster::start();
    for region in [0, 1, 2, 0] {
        cluster.change_leader(region);
        cluster.run_with_load(2000);
    }
    cluster.drain_and_check(1000);
    let mut peers = cluster.regions.iter().flat_map(|region| &region.view.peers);
    assert!(peers.all(|peer| peer.link == Default::default()));
}

#[test]
fn slow_link_is_flushed_and_later_holds_wait() {
    let mut cluster = Cluster::start();
    cluster.network.set_rtt(0, 1, 700);
    cluster.run_for(6000);
    cluster.submit_transfer(0, 1);
    cluster.run_for(29_000);
    assert_eq!(cluster.regions[1].view.peers[0].decided_count, 0);
    cluster.change_leader(0);
    cluster.run_until(5000, Cluster::is_drained);
    cluster.submit_transfer(0, 1);
    cluster.run_for(29_000);
    assert_eq!(cluster.regions[1].view.peers[0].decided_count, 1);
    cluster.drain_and_check(2000);
    assert_eq!(cluster.regions[0].view.peers[1].link.mode, LinkMode::Autonomous);
}

#[test]
fn drain_resumes_at_the_cursor_after_both_leaders_change() {
    const HOLD_COUNT: u64 = 200_000;
    let mut cluster = Cluster::start();
    (0..HOLD_COUNT).for_each(|_| cluster.submit_transfer(0, 1));
    let initial_bytes = cluster.network.sent_byte_count;
    let get_decided_count = |cluster: &Cluster| cluster.regions[1].view.peers[0].decided_count;
    cluster.run_until(1000, |cluster| get_decided_count(cluster) > HOLD_COUNT * 3 / 4);
    cluster.regions[1].pending.commands.clear();
    let undecided_count = HOLD_COUNT - get_decided_count(&cluster);
    assert!(undecided_count > 0);
    let first_pass_bytes = cluster.network.sent_byte_count - initial_bytes;
    for region in [0, 1] {
        cluster.change_leader(region);
        cluster.regions[region].stop_deposed_leader();
    }
    cluster.drain_and_check(10_000);
    let resent_bytes = cluster.network.sent_byte_count - initial_bytes - first_pass_bytes;
    // Heads and statuses add to the undecided holds.
    let max_bytes = first_pass_bytes * undecided_count / HOLD_COUNT + 100_000;
    assert!(resent_bytes < max_bytes, "{resent_bytes} bytes, expected under {max_bytes}");
}

/// Creates 400,000 holds of about 150 bytes from region 0 to region 1.
fn submit_large_holds(cluster: &mut Cluster) {
    for _ in 0..400 {
        (0..1000).for_each(|_| cluster.submit_transfer(0, 1));
        for request in &mut cluster.regions[0].pending.requests {
            if let Request::Transfer(transfer) = request {
                transfer.reference = Some("x".repeat(MAX_REFERENCE_BYTES).into());
            }
        }
        cluster.run_step();
    }
}

#[test]
fn paused_receiver_bounds_its_proposals_and_the_sender() {
    let mut cluster = Cluster::new(2, 200, 1);
    cluster.regions[1].is_drain_paused = true;
    submit_large_holds(&mut cluster);
    cluster.run_for(3000);
    let proposed_count: usize =
        cluster.regions[1].pending.commands.iter().map(Command::get_weight).sum();
    assert!((65_536..65_792).contains(&proposed_count), "{proposed_count}");
    let sent_mebibytes = cluster.network.sent_byte_count >> 20;
    // Of 57 MiB. The window has 24, and the proposed holds have 11 and earn at most as much credit.
    assert!((35..47).contains(&sent_mebibytes), "{sent_mebibytes}");
    cluster.regions[1].is_drain_paused = false;
    cluster.drain_and_check(2000);
}

#[test]
fn drain_rate_limits_the_holds_that_all_links_send_together() {
    let mut cluster = Cluster::start();
    cluster.regions[0].gateway.set_drain_rate(20_000);
    for destination in [1, 2] {
        (0..50_000).for_each(|_| cluster.submit_transfer(0, destination));
    }
    cluster.run_for(3000);
    assert!(cluster.regions[0].gateway.get_drain_demand().is_send_limited);
    let decided_counts = [1, 2].map(|region| cluster.regions[region].view.peers[0].decided_count);
    assert!(
        decided_counts.iter().all(|decided_count| (25_000..45_000).contains(decided_count)),
        "{decided_counts:?}"
    );
    cluster.drain_and_check(4000);
    assert!(!cluster.regions[0].gateway.get_drain_demand().is_send_limited);
}

#[test]
fn backlog_starts_at_a_bounded_rate_and_accelerates_to_the_receivers_rate() {
    let mut cluster = Cluster::new(2, 200, 1);
    cluster.run_for(1000);
    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    submit_large_holds(&mut cluster);
    cluster.run_for(31_000);
    cluster.network.heal_links();
    let sample_sent_bytes = |_| {
        let initial_bytes = cluster.network.sent_byte_count;
        cluster.run_for(20);
        cluster.network.sent_byte_count - initial_bytes
    };
    let samples = (0..500).map(sample_sent_bytes);
    let samples: Vec<u64> = samples.skip_while(|&bytes| bytes < 100_000).collect();
    assert!(samples[1..10].iter().all(|bytes| (800_000..1_100_000).contains(bytes)), "{samples:?}");
    // The initial rate would carry 45 MB in these 0.9 s.
    assert!(samples[..45].iter().sum::<u64>() > 55_000_000, "{samples:?}");
    cluster.drain_and_check(2000);
}

#[test]
fn corrupted_messages_cause_no_panic_and_move_no_money() {
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|low, high| (low, high) == (0, 2));
    cluster.run_for(4000);
    cluster.network.capture = Some(Vec::new());
    cluster.run_with_load(2000);
    let messages = cluster.network.capture.take().unwrap();
    for _ in 0..20_000 {
        let (from, to, original) = &messages[cluster.random.random_range(0..messages.len())];
        let mut bytes = original.to_vec();
        let index = cluster.random.random_range(0..bytes.len());
        match cluster.random.random_range(0..4) {
            0 => bytes.truncate(index),
            1 => drop(bytes.splice(index..index, [0xff; 8])),
            _ => bytes[index] = cluster.random.random(),
        }
        let now = cluster.get_now();
        let gateway = &mut cluster.regions[*to].gateway;
        gateway.handle_message(now, RegionId(*from as u8), Bytes::from(bytes));
        gateway.handle_message(now, RegionId(200), original.clone());
        if index % 16 == 0 {
            cluster.run_step();
        }
    }
    (0..3).for_each(|region| cluster.change_leader(region));
    cluster.network.heal_links();
    cluster.drain_and_check(40_000);
}

#[test]
fn alternating_statuses_cause_paced_retransmissions() {
    let mut cluster = Cluster::start();
    cluster.network.capture = Some(Vec::new());
    cluster.run_for(300);
    cluster.change_leader(1);
    cluster.run_for(1000);
    let mut messages = cluster.network.capture.take().unwrap();
    messages.retain(|(from, to, _)| (*from, *to) == (1, 0));
    let count_sent_messages = |cluster: &mut Cluster| {
        let (now, region) = (cluster.get_now(), &mut cluster.regions[0]);
        let count_replies = |(.., payload): &(_, _, Bytes)| {
            region.gateway.handle_message(now, RegionId(1), payload.clone());
            let outputs = region.poll_output(now).into_iter();
            // Heads are the only large messages of an idle region.
            outputs.filter(|output| matches!(output, GatewayOutput::Send(.., output) if output.len() > 200)).count()
        };
        messages.iter().cycle().take(100 * messages.len()).map(count_replies).sum::<usize>()
    };
    let head_count = count_sent_messages(&mut cluster);
    assert!((1..=8).contains(&head_count), "{head_count} heads were sent at one instant");
    cluster.run_with_load(500);
    cluster.drain_and_check(5000);
}

/// Returns the bytes of a drain. Before the outage, one range arrives, and its head only if
/// `is_head_delivered`.
fn measure_drain_after_partial_delivery(is_head_delivered: bool) -> u64 {
    const RANGE_VARIANT: u8 = 3;
    let mut cluster = Cluster::start();
    cluster.network.set_rtt(0, 1, 1_000_000);
    cluster.network.capture = Some(Vec::new());
    cluster.submit_transfer(0, 1);
    cluster.run_for(50);
    cluster.network.cut_links(|_, _| true);
    for (from, to, payload) in cluster.network.capture.take().unwrap() {
        if (from, to) == (0, 1) && (is_head_delivered || payload[2] == RANGE_VARIANT) {
            let now = cluster.get_now();
            cluster.regions[1].gateway.handle_message(now, RegionId(0), payload);
        }
    }
    cluster.run_for(4000);
    (0..100_000).for_each(|_| cluster.submit_transfer(0, 1));
    cluster.run_for(31_000);
    let initial_bytes = cluster.network.sent_byte_count;
    cluster.network.set_rtt(0, 1, 200);
    cluster.network.heal_links();
    cluster.drain_and_check(5000);
    cluster.network.sent_byte_count - initial_bytes
}

#[test]
fn range_that_lost_its_head_to_an_outage_does_not_repeat_the_backlog() {
    let [expected, actual] = [true, false].map(measure_drain_after_partial_delivery);
    assert!(actual < expected * 11 / 10, "{actual} bytes, expected about {expected}");
}

#[test]
fn heads_are_rare_while_holds_lag() {
    let count_bytes = |is_drain_paused| {
        let mut cluster = Cluster::start();
        cluster.regions[1].is_drain_paused = is_drain_paused;
        cluster.run_with_load(2000);
        cluster.network.capture = Some(Vec::new());
        cluster.run_with_load(2000);
        let messages = cluster.network.capture.take().unwrap();
        cluster.regions[1].is_drain_paused = false;
        cluster.drain_and_check(2000);
        let sent = messages.iter().filter(|(from, to, _)| (*from, *to) == (0, 1));
        sent.map(|(.., payload)| payload.len()).sum::<usize>()
    };
    let [normal, lagging] = [false, true].map(count_bytes);
    assert!(lagging < normal / 3, "{lagging} bytes while lagging, {normal} otherwise");
}

#[test]
fn drain_rate_limits_the_holds_sent_whatever_their_size() {
    for reference in [None, Some("x".repeat(140))] {
        let mut cluster = Cluster::start();
        cluster.regions[0].gateway.set_drain_rate(5000);
        (0..20_000).for_each(|_| cluster.submit_transfer(0, 1));
        for request in &mut cluster.regions[0].pending.requests {
            let zledger_types::Request::Transfer(transfer) = request else { unreachable!() };
            transfer.reference = reference.as_deref().map(Into::into);
        }
        let elapsed_ms = cluster.drain_and_check(5000);
        assert!(elapsed_ms > 2000, "20,000 holds at 5,000 per second took {elapsed_ms} ms");
    }
}

#[test]
fn brief_reconnection_leaves_the_holds_beyond_one_window_cancellable() {
    const HOLD_COUNT: u64 = 900_000;
    let mut cluster = Cluster::new(2, 200, 1);
    cluster.run_for(1000);
    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    for _ in 0..HOLD_COUNT / 10_000 {
        (0..10_000).for_each(|_| cluster.submit_transfer(0, 1));
        cluster.run_step();
    }
    cluster.regions[1].is_drain_paused = true;
    cluster.network.heal_links();
    let get_mode = |cluster: &Cluster| cluster.regions[0].view.peers[1].link.mode;
    cluster.run_until(3000, |cluster| get_mode(cluster) == LinkMode::Reconciling);
    cluster.network.cut_links(|_, _| true);
    cluster.run_until(4000, |cluster| get_mode(cluster) == LinkMode::Autonomous);
    let sendable_count = cluster.regions[0].view.channels[1].cancellations.sendable_count;
    assert!((786_432..786_432 + 256).contains(&sendable_count), "{sendable_count}");
    cluster.regions[1].is_drain_paused = false;
    cluster.network.heal_links();
    // The hold-down now takes 8 s.
    cluster.drain_and_check(4000);
    assert_eq!(cluster.regions[0].view.peers[1].link.autonomous_entries, 2);
}
