//! A recovery compares the uncommitted blocks of its log with the heads that other regions have.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_replica::epoch::{PeerEvidence, RecoveryOptions, RecoveryOutcome, recover_region};
use zledger_replica::{LogPage, restore_directory};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::{AuditTree, Hash, MemberSet, RegionId, TreeHead};

use crate::epochs::Services;
use crate::region::Region;

/// Returns a region of one replica, whose restored log ends with uncommitted blocks, and their tree.
fn restore_with_uncommitted_blocks() -> (Region, TreeHead) {
    let mut region = Region::create(1, 20);
    let commit_index = region.get_status(0).height;
    region.send_transfers(8);
    region.run_for(100);
    let (service, size) = (region.get_service(0), region.get_status(0).height);
    let proofs = service.prove_prefixes(AuditTree::Blocks, vec![size], size);
    let root = region.run_to_completion(proofs).unwrap()[0].root;
    let page = LogPage::decode(&region.run_to_completion(service.read_log(1..=size)).unwrap());
    drop(service);
    region.cut_power(0, 0);
    let disk = MemoryDisk::new();
    let (target, pages) = (Arc::new(disk.clone()) as Arc<dyn Disk>, [Ok(page.unwrap().0)]);
    let signer = &region.machines[0].signer;
    restore_directory(&target, signer, pages.into_iter(), commit_index, [0; 16]).unwrap();
    region.restore_machine(0, disk);
    region.start(0);
    region.run_for(1000);
    assert_eq!(region.get_status(0).height, commit_index);
    (region, TreeHead { size, root })
}

/// Recovers `region`, whose log ends at the height of `block_tree`, with a peer's records.
fn recover_with_peer(
    region: &mut Region,
    block_tree: TreeHead,
    member_sets: Vec<MemberSet>,
) -> Result<RecoveryOutcome, String> {
    let peer = PeerEvidence {
        region: "fra".to_owned(),
        block_tree,
        epochs: Default::default(),
        member_sets,
    };
    let options = RecoveryOptions {
        replicas: [0].into(),
        peers: vec![peer],
        statement: "case 4711".to_owned(),
        accepted_loss_height: Some(block_tree.size),
        ..RecoveryOptions::default()
    };
    let services = BTreeMap::from([(0, region.get_service(0))]);
    let services = Services { services, unstarted: Vec::new() };
    region.run_to_completion(recover_region(&services, &options))
}

#[test]
fn uncommitted_blocks_that_contradict_the_head_of_a_peer_are_refused() {
    let (mut region, tree) = restore_with_uncommitted_blocks();
    let other_tree = TreeHead { root: Hash([1; 32]), ..tree };
    let refusal = recover_with_peer(&mut region, other_tree, Vec::new()).unwrap_err();
    let expected = format!("fra has seen height {}; the log has other blocks", tree.size);
    assert!(refusal.contains(&expected), "{refusal}");
    assert_eq!(recover_with_peer(&mut region, tree, Vec::new()).unwrap().losses, [""; 0]);
    region.check_history();
}

#[test]
fn member_set_at_the_height_of_an_uncommitted_block_is_not_taken_for_kept() {
    let (mut region, tree) = restore_with_uncommitted_blocks();
    let first = region.genesis.get_member_history().get_latest(RegionId(0)).clone();
    let set = MemberSet { number: 1, height: tree.size, ..first };
    let refusal = recover_with_peer(&mut region, tree, vec![set]).unwrap_err();
    assert!(refusal.contains("fra has member set 1"), "{refusal}");
}
