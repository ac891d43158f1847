//! A readmission after a declared loss compares the backup's checkpoints with the other regions'.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_backup::{Archive, RequestOptions, copy_from_cluster, request_readmission};
use zledger_types::{Alarm, AlarmKind, Command, Control, Request};

use crate::history::{Chain, SG, activate_version_4, create_genesis, execute_edited_rounds};
use crate::servers::Servers;

/// Returns chains with `round_count` checkpoints and no transfer. The time of checkpoint 3 is increased by `delay_ms`.
fn execute_history(round_count: u8, delay_ms: u64) -> Vec<Chain> {
    execute_edited_rounds(create_genesis(1), round_count, |_, round, block| {
        block.requests.retain(|request| !matches!(request, Request::Transfer(_)));
        activate_version_4(round, block);
        if let (3, Some(Command::Control(Control::WriteGlobalLog { entries, .. }))) =
            (round, block.commands.first_mut())
        {
            entries[0].proposal.as_mut().unwrap().time_ms += delay_ms;
        }
    })
}

/// Backs up `sg` with `checkpoint_count` checkpoints, and requests its readmission from regions
/// that have declared it lost and serve `peer_chains`.
fn request_from_backup(checkpoint_count: u8, peer_chains: &[Chain]) -> anyhow::Result<()> {
    // A backup ends at the last certified head, which precedes the checkpoint of its round.
    let mut chains = execute_history(checkpoint_count + 1, 0);
    let height = chains[0].head.as_ref().unwrap().head.height();
    chains[0].blocks.truncate(height as usize);
    let (genesis, servers) = (chains[0].genesis.clone(), Servers::start(chains));
    let (client, directory) = (servers.create_client_as("operator"), servers.get_path("backup"));
    let mut archive = Archive::open_for_append(&directory, &genesis, "sg").unwrap();
    let copy = copy_from_cluster(&mut archive, &client, 0..1, u64::MAX, &|_, _| {});
    servers.runtime.block_on(copy).unwrap();

    servers.serve_chains(peer_chains);
    let alarm = Alarm { region: SG, kind: AlarmKind::Lost, evidence: Vec::new(), proof: None };
    for chain in peer_chains {
        servers.edit_region(chain.region, |served| {
            (served.alarms, served.serves_readmission) = (vec![Arc::new(alarm.clone())], true);
        });
    }
    let options = RequestOptions {
        operator: Default::default(),
        attestation: "The hosts are destroyed".into(),
        skipped_regions: Vec::new(),
        host_sets: Vec::new(),
        other_backups: Vec::new(),
    };
    let replica_urls = BTreeMap::new();
    let request =
        request_readmission(archive, &genesis, &client, &replica_urls, options, &|_, _| {});
    let result = servers.runtime.block_on(request);
    assert_eq!(directory.join("readmission-request.json").exists(), result.is_ok(), "{result:?}");
    result.map(drop)
}

#[test]
fn backup_with_a_replaced_checkpoint_is_refused() {
    for (backup_count, peer_count) in [(3_u8, 3), (3, 5), (4, 5), (5, 3)] {
        let number = backup_count.min(peer_count);
        let peer_chains = execute_history(peer_count, 1);
        let error = request_from_backup(backup_count, &peer_chains[1..]).unwrap_err();
        assert_eq!(
            error.to_string(),
            format!("the backup and fra disagree on checkpoint {number}; use an earlier backup")
        );
    }
}

#[test]
fn backup_from_before_a_replaced_checkpoint_is_accepted() {
    request_from_backup(2, &execute_history(5, 1)[1..]).unwrap();
}

#[test]
fn backup_with_consistent_checkpoints_is_accepted() {
    for peer_count in [2, 3, 5] {
        request_from_backup(3, &execute_history(peer_count, 0)[1..]).unwrap();
    }
}
