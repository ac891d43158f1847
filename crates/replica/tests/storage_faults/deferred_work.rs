//! The work that waits for a drain starts on one replica after another.

use std::sync::Arc;

use zledger_state::{Ledger, MemoryOutbox};
use zledger_storage::Disk;
use zledger_types::{Block, CertifiedHead, Command, Control, LinkMode, LinkState, RegionId};

use crate::region::Region;
use crate::release_plans::{propose_commands, send_commands};
use crate::state_roots::{enable_roots, get_root_height};

const PEER: RegionId = RegionId(1);

fn create_link_command(mode: LinkMode) -> Command {
    Command::Control(Control::SetLinkState(PEER, LinkState { mode, ..LinkState::default() }))
}

fn list_index_files(region: &Region, index: usize) -> Vec<String> {
    let names = region.machines[index].disk.list().unwrap().into_iter();
    names.filter(|name| name.starts_with("derived-ids")).collect()
}

/// Records a head of the peer at `height` that has `sent_count` holds for this region.
fn create_head_command(region: &Region, height: u64, sent_count: u64) -> Command {
    let block = Block { is_signing_point: true, ..Block::default() };
    let mut ledger = Ledger::new(region.genesis.clone(), PEER);
    let executions = (0..height).map(|_| ledger.execute(&block, &mut MemoryOutbox::default()));
    let mut head = Vec::from_iter(executions).pop().unwrap().unwrap().signing_point.unwrap().head;
    head.channels[0].sent_count = sent_count;
    let head = Arc::new(CertifiedHead { head, signatures: Vec::new() });
    Command::Control(Control::RecordHeads { head, dependencies: Vec::new() })
}

/// Returns a region in the drain of `backlog_count` incoming holds, with several full memtables.
fn create_draining_region(backlog_count: u64) -> Region {
    let mut region = Region::create(3, 4);
    region.settings.snapshot_interval = 1 << 30;
    region.kill_all();
    region.start_all();
    let head_command = create_head_command(&region, 1, backlog_count);
    propose_commands(&mut region, [head_command, create_link_command(LinkMode::Reconciling)]);
    let list_files = |region: &Region| [0, 1, 2].map(|index| list_index_files(region, index));
    let expected = list_files(&region);
    region.send_transfers(600);
    assert_eq!(list_files(&region), expected, "no replica flushes in a drain");
    region
}

/// Ends the drain under load. Returns the time until each replica's first flush, the leader's last.
fn measure_flush_delays_ms(region: &mut Region) -> Vec<u64> {
    let leader = region.wait_for_leader();
    let indexes = Vec::from_iter(region.list_indexes().filter(|&it| it != leader).chain([leader]));
    let files = Vec::from_iter(indexes.iter().map(|&index| list_index_files(region, index)));
    let (start_ms, mut delays_ms) = (region.get_true_time_ms(), vec![None; indexes.len()]);
    let head_command = create_head_command(region, 2, 0);
    send_commands(region, [head_command, create_link_command(LinkMode::Connected)]);
    for _ in 0..100 {
        region.send_transfers(1);
        region.run_for(100);
        for (rank, &index) in indexes.iter().enumerate() {
            if list_index_files(region, index) != files[rank] {
                delays_ms[rank].get_or_insert(region.get_true_time_ms() - start_ms);
            }
        }
    }
    delays_ms.into_iter().map(Option::unwrap).collect()
}

#[test]
fn flushes_follow_a_large_drain_by_rank_with_the_leader_last() {
    let mut region = create_draining_region(1_000_000);
    let delays_ms = measure_flush_delays_ms(&mut region);
    assert!(delays_ms[0] >= 3000, "{delays_ms:?}");
    assert!(delays_ms.is_sorted_by(|first, next| first + 1000 < *next), "{delays_ms:?}");
    region.check_history();
}

#[test]
fn flushes_follow_a_small_drain_at_once() {
    let delays_ms = measure_flush_delays_ms(&mut create_draining_region(1000));
    assert!(delays_ms.iter().all(|&delay_ms| delay_ms < 1000), "{delays_ms:?}");
}

#[test]
fn ids_of_postponed_flushes_survive_a_power_loss() {
    let mut region = create_draining_region(1_000_000);
    region.check_resends(0);
    region.cut_power(0, 0);
    region.start(0);
    region.wait_until("the replica is ready", |region| region.is_ready(0));
    region.check_resends(0);
}

#[test]
fn no_state_is_captured_from_a_large_backlog_until_a_minute_after_its_drain() {
    let mut region = Region::create(3, 4);
    enable_roots(&mut region);
    let head_command = create_head_command(&region, 1, 1_000_000);
    propose_commands(&mut region, [head_command, create_link_command(LinkMode::Autonomous)]);
    let height = get_root_height(&region, 0);
    let send_load = |region: &mut Region, duration_s| {
        for _ in 0..2 * duration_s {
            region.send_transfers(1);
            region.run_for(500);
        }
        get_root_height(region, 0)
    };
    assert_eq!(send_load(&mut region, 20), height, "in the outage");
    send_commands(&mut region, [create_link_command(LinkMode::Reconciling)]);
    assert_eq!(send_load(&mut region, 5), height, "in the drain");
    let head_command = create_head_command(&region, 2, 0);
    send_commands(&mut region, [head_command, create_link_command(LinkMode::Connected)]);
    assert_eq!(send_load(&mut region, 60), height, "after the drain");
    region.wait_until("an idle region has a root", |region| get_root_height(region, 0) > height);
}
