//! A recovery compares the uncommitted blocks of its log with the heads that other regions have.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_replica::epoch::{PeerEvidence, RecoveryOptions, recover_region};
use zledger_replica::{LogPage, restore_directory};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::{AuditTree, Hash, TreeHead};

use crate::epochs::Services;
use crate::region::Region;

#[test]
fn uncommitted_blocks_that_contradict_the_head_of_a_peer_are_refused() {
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

    let mut recover_with_head = |root| {
        let peer = PeerEvidence {
            region: "fra".to_owned(),
            block_tree: TreeHead { size, root },
            epochs: Default::default(),
            member_sets: Vec::new(),
        };
        let options = RecoveryOptions {
            replicas: [0].into(),
            peers: vec![peer],
            statement: "case 4711".to_owned(),
            accepted_loss_height: Some(size),
            ..RecoveryOptions::default()
        };
        let services = BTreeMap::from([(0, region.get_service(0))]);
        let services = Services { services, unstarted: Vec::new() };
        region.run_to_completion(recover_region(&services, &options))
    };
    let refusal = recover_with_head(Hash([1; 32])).unwrap_err();
    assert!(
        refusal.contains(&format!("fra has seen height {size}; the log has other")),
        "{refusal}"
    );
    assert_eq!(recover_with_head(root).unwrap().losses, [""; 0]);
    region.check_history();
}
