//! A proof that is requested while a replica restarts.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};

use zledger_storage::Index;
use zledger_types::{BankId, Genesis, ProtocolVersion, Signer, TransferId};

use crate::region::Region;

/// Returns the only region of a ledger, which commits checkpoints by itself.
fn create_only_region() -> Region {
    let mut region = Region::create(3, 0);
    let regions = region.genesis.regions()[..1].to_vec();
    region.genesis =
        Arc::new(Genesis::with_protocol_version(regions, ProtocolVersion::LATEST).unwrap());
    for machine in &mut region.machines {
        let Signer { region: region_id, replica, ref key, .. } = *machine.signer;
        let (ledger, key) = (region.genesis.id(), key.clone());
        machine.signer = Arc::new(Signer { ledger, region: region_id, replica, key });
    }
    region.create_cluster(4);
    region
}

#[test]
fn proof_that_is_requested_during_a_restart_finds_its_transfer() {
    let mut region = create_only_region();
    region.run_for(5000);
    let follower = (region.wait_for_leader() + 1) % 3;
    let number = region.get_status(follower).checkpoint;
    let (bank, id) = (BankId(1), TransferId([0; 16]));
    let service = region.get_service(follower);
    let expected = region.run_to_completion(service.prove_transfer(bank, id, None, Some(number)));
    // The last snapshot has that checkpoint, and the id index is flushed after it.
    region.send_transfers(400);
    region.run_for(5000);
    region.settings.snapshot_interval = 1 << 30;
    region.start(follower);
    region.send_transfers(200);
    region.run_for(5000);
    let disk = Arc::new(region.machines[follower].disk.deep_copy());
    let index = Index::open(disk, "derived-ids", region.settings.index).unwrap();
    region.machines[follower].is_executor_stalled = true;
    region.start(follower);
    let status = region.get_status(follower);
    assert!(
        status.checkpoint >= number && status.height < index.get_durable_height(),
        "{status:?}"
    );

    let service = region.get_service(follower);
    let mut request = pin!(service.prove_transfer(bank, id, None, Some(number)));
    for _ in 0..20 {
        let result = request.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        assert!(result.is_pending(), "{result:?}");
        region.run_for(5);
    }
    region.machines[follower].is_executor_stalled = false;
    assert_eq!(region.run_to_completion(request).unwrap().root, expected.unwrap().root);
}
