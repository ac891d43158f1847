//! `audit export` and `audit replay`.

use std::borrow::Cow;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::time::Duration;

use zledger_audit::{ReplayOptions, replay_export};
use zledger_types::*;

use crate::history::*;
use crate::servers::{Run, Servers};

const EXPORT: &str = "export --cluster cluster.json --output export";
const REPLAY: &str = "replay export --trust-root trust-root.json";

fn export_and_replay(chains: Vec<Chain>) -> Run {
    let servers = Servers::start(chains);
    servers.run_audit(EXPORT).expect_success();
    servers.run_audit(REPLAY)
}

/// Requires a fork of `fra`, and evidence of it that verifies without the export.
#[track_caller]
fn expect_proven_fork(chains: Vec<Chain>, text: &str) {
    let servers = Servers::start(chains);
    servers.run_audit(EXPORT).expect_success();
    servers.run_audit(&format!("{REPLAY} --evidence evidence")).expect_findings(
        &["fra"],
        "fork",
        text,
    );
    std::fs::remove_dir_all(servers.get_path("export")).unwrap();
    let run = servers.verify_evidence("evidence");
    assert!(run.status == 3 && run.stdout.contains(r#"region":"fra""#), "{run:?}");
}

fn count_events(chains: &[Chain]) -> usize {
    chains.iter().flat_map(|chain| &chain.blocks).map(|block| block.events.len()).sum()
}

fn replay_edited(edit: impl Fn(RegionId, u8, &mut Block)) -> Run {
    export_and_replay(execute_edited_rounds(create_genesis(1), 8, edit))
}

/// Ways to rewrite the first two requests of a block, which are local transfers.
const REWRITES: [fn(&mut Vec<Request>); 3] = [
    |requests| {
        let Request::Transfer(transfer) = &mut requests[0] else { panic!() };
        transfer.amount = Amount::new(101).unwrap();
    },
    |requests| _ = requests.remove(0),
    |requests| requests.swap(0, 1),
];

/// Returns the honest chains with `rewrite` applied to the stored events of round 5 in `fra`.
fn rewrite_events(rewrite: fn(&mut Vec<Request>)) -> Vec<Chain> {
    let mut chains = execute_rounds(8);
    let block_index = 4 * 4;
    let events = &mut chains[1].blocks[block_index].events;
    let read_request = |event| match event {
        Event::Request { request, outcome: Outcome::Settled } => request.into_owned(),
        other => panic!("{other:?}"),
    };
    let mut requests = events.drain(..2).map(read_request).collect();
    rewrite(&mut requests);
    let create_event =
        |recorded| Event::Request { request: Cow::Owned(recorded), outcome: Outcome::Settled };
    events.splice(..0, requests.into_iter().map(create_event));
    chains
}

#[test]
fn honest_history_passes() {
    let chains = execute_rounds(20);
    let report = export_and_replay(chains.clone()).expect_success();
    assert_eq!(report["event_count"], count_events(&chains));
    assert_eq!(report["checkpoint"], 20);
    assert_eq!(
        report["root"],
        chains[0].build_tree(AuditTree::Checkpoints).head().root.to_string()
    );
    assert_eq!(report["regions"]["va"]["account_count"], 3);
    let (channel, head) = (&report["channels"][0], &chains[0].head.as_ref().unwrap().head);
    let flows = head.channels[1].flows.values().next().unwrap();
    assert!(flows.refunded.count > 0 && flows.released.count > 600);
    assert_eq!(channel["released_count"], flows.released.count);
    assert_eq!(channel["refunded_count"], flows.refunded.count);
    assert_eq!(channel["open_count"], 4);
}

#[test]
fn rewrite_without_rehashing_is_detected() {
    for rewrite in REWRITES {
        let run = export_and_replay(rewrite_events(rewrite));
        run.expect_findings(&["fra"], "hash_mismatch", "the events of block 17");
    }
}

/// The region even signs the rehashed chain, but cannot change the heads that others recorded.
#[test]
fn rewrite_with_rehashing_is_detected() {
    for rewrite in REWRITES {
        let mut chains = rewrite_events(rewrite);
        chains[1].rehash_blocks();
        expect_proven_fork(chains, "certified head at height");
    }
}

#[test]
fn rehashed_blocks_under_an_honest_statement_are_detected() {
    let mut chains = rewrite_events(REWRITES[2]);
    let servers = Servers::start(execute_rounds(8));
    chains[1].blocks[16].header.events = build_event_tree(&chains[1].blocks[16]).head();
    servers.lock_replica(FRA, 2).chain = chains[1].clone();
    servers.run_audit(EXPORT).expect_success();
    servers.run_audit(REPLAY).expect_findings(&["fra"], "hash_mismatch", "block 18 does not link");

    chains[1].rehash_blocks();
    servers.lock_replica(FRA, 2).chain = chains[1].clone();
    std::fs::remove_dir_all(servers.get_path("export")).unwrap();
    servers.run_audit(EXPORT).expect_success();
    servers.run_audit(REPLAY).expect_findings(&["fra"], "hash_mismatch", "that the region signed");

    std::fs::remove_dir_all(servers.get_path("export")).unwrap();
    servers.run_audit(&format!("{EXPORT} --replica 1")).expect_success();
    servers.run_audit(REPLAY).expect_success();
}

/// The rewritten region is consistent by itself: it was executed again with all of its keys.
#[test]
fn rewrite_that_is_executed_and_signed_again_is_detected() {
    for rewrite in REWRITES {
        let mut chains = execute_rounds(8);
        let rewritten = execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
            if (region, round) == (FRA, 8) && !block.requests.is_empty() {
                rewrite(&mut block.requests);
            }
        });
        // The chain ends at the rewritten block, before it records the others' rewritten heads.
        chains[1] = Chain {
            blocks: rewritten[1].blocks[..29].to_vec(),
            checkpoints: rewritten[1].checkpoints[..7].to_vec(),
            ..rewritten[1].clone()
        };
        expect_proven_fork(chains, "certified head at height 29");
    }
}

#[test]
fn other_global_log_is_detected() {
    let chains = execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
        for command in &mut block.commands {
            if let (FRA, 8, Command::Control(Control::WriteGlobalLog { entries, .. })) =
                (region, round, command)
            {
                entries[0].proposal.as_mut().unwrap().time_ms += 1;
            }
        }
    });
    let servers = Servers::start(chains);
    servers.run_audit(EXPORT).expect_success();
    let kind = "diverged_checkpoints";
    let run = servers.run_audit(&format!("{REPLAY} --evidence evidence"));
    run.expect_unattributed(1, kind, "checkpoint 8 of fra differs");
    servers.verify_evidence("evidence").expect_unattributed(1, kind, "up to checkpoint 8");
}

/// The manifest omits the set, and only the blocks of `fra` have it.
#[test]
fn export_that_is_signed_with_a_retired_key_is_refused() {
    let endorsed = execute_rounds(1)[0].retire_keys(2);
    let run = replay_edited(|region, round, block| {
        if (region, round) == (FRA, 8) && !block.requests.is_empty() {
            block.commands.push(Command::Control(Control::RecordMemberSet(endorsed.clone())));
        }
    });
    run.expect_error("the statement of sg is signed with a retired key");
}

#[test]
fn rolled_back_region_is_detected() {
    let mut chains = execute_rounds(8);
    chains[1] = execute_rounds(6).remove(1);
    export_and_replay(chains).expect_findings(&["fra"], "rollback", "its chain ends before that");
}

#[test]
fn time_that_goes_back_without_a_recorded_reset_is_detected() {
    let run = replay_edited(|region, round, block| {
        if (region, round) == (FRA, 8) {
            block.time_ms = zledger_types::LedgerTime { epoch: 1, unix_ms: 1000 }.pack();
        }
    });
    run.expect_findings(&["fra"], "rule_violation", "which no recorded reset started");
}

#[test]
fn overdraft_with_valid_hashes_is_detected() {
    let mut chains = execute_rounds(8);
    let (block_index, index) = chains[0].find_transfer(create_id(5, 2));
    let Event::Request { outcome, .. } = &mut chains[0].blocks[block_index].events[index] else {
        panic!()
    };
    *outcome = Outcome::Settled;
    chains[0].rehash_blocks();
    export_and_replay(chains).expect_findings(
        &["sg"],
        "rule_violation",
        "expected Rejected(InsufficientFunds)",
    );
}

#[test]
fn second_credit_and_second_ending_are_detected() {
    let predicates: [fn(&Event) -> bool; 3] = [
        |event| matches!(event, Event::Decision { .. }),
        |event| matches!(event, Event::Release { .. }),
        |event| matches!(event, Event::Refund { .. }),
    ];
    for is_target in predicates {
        let mut chains = execute_rounds(4);
        let block =
            chains[1].blocks.iter_mut().rfind(|block| block.events.iter().any(is_target)).unwrap();
        block.events.push(block.events.iter().find(|event| is_target(event)).unwrap().clone());
        chains[1].rehash_blocks();
        export_and_replay(chains).expect_findings(&["fra"], "rule_violation", "is for hold");
    }
}

#[test]
fn repeated_key_is_detected() {
    let run = replay_edited(|region, round, block| {
        if let (FRA, 7, Some(Request::Transfer(transfer))) =
            (region, round, block.requests.first_mut())
        {
            transfer.id = create_id(2, 0);
        }
    });
    run.expect_findings(&["fra"], "rule_violation", &format!("id {} of bank 1", create_id(2, 0)));
}

#[test]
fn credit_to_another_account_is_detected() {
    let run = replay_edited(|region, round, block| {
        if let (FRA, 5, Some(Command::DeliverHolds(_, holds))) =
            (region, round, block.commands.get_mut(1))
        {
            holds.transfers[0].credit_account = create_account_id(FRA, 1);
        }
    });
    run.expect_findings(&["fra"], "rule_violation", "the decision is on another transfer");
}

#[test]
fn ending_that_differs_from_the_decision_is_detected() {
    let run = replay_edited(|region, round, block| {
        if let (SG, 5, Some(Command::DeliverOutcomes(_, outcomes))) =
            (region, round, block.commands.get_mut(1))
        {
            outcomes.refusals[0].reason = Reason::AccountClosed;
        }
    });
    run.expect_findings(&["sg"], "rule_violation", "its refund is Some(AccountClosed)");
}

/// The payer gets back money that the payee has too, so the checkpoint does not conserve money.
#[test]
fn refund_of_a_credited_transfer_is_detected() {
    let run = replay_edited(|region, round, block| {
        if let (FRA, 5, Some(Command::DeliverOutcomes(_, outcomes))) =
            (region, round, block.commands.get_mut(1))
        {
            outcomes.refusals.insert(0, Refusal { offset: 0, reason: Reason::AccountClosed });
        }
    });
    run.expect_findings(&["fra"], "rule_violation", "but its refusal is None");
}

#[test]
fn export_resumes_and_extends_only_the_same_chain() {
    let (chains, servers) = (execute_rounds(8), Servers::start(execute_rounds(4)));
    servers.run_audit(EXPORT).expect_success();
    servers.serve_chains(&chains);
    servers.edit_region(FRA, |served| served.max_page_start = 22);
    servers.run_audit(&format!("{EXPORT} --timeout 1")).expect_error("region fra did not answer");
    servers.run_audit(REPLAY).expect_error("blocks; run it again");

    // Blocks that are already exported are not read again.
    servers.serve_chains(&chains);
    servers.edit_region(FRA, |served| served.chain.blocks[0].events.clear());
    servers.lock_replica(FRA, 2).max_page_start = 0;
    servers.run_audit(EXPORT).expect_success();
    assert_eq!(servers.run_audit(REPLAY).expect_success()["event_count"], count_events(&chains));

    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 9)[..1]);
    servers.run_audit(EXPORT).expect_findings(&["sg"], "fork", "");
    servers.verify_evidence("export/evidence.json").expect_findings(&["sg"], "fork", "");
    servers
        .run_audit(&format!("{EXPORT}-of-bank --credential bank-1"))
        .expect_error("only the auditor");
}

#[test]
fn replay_resumes_after_every_page() {
    let repeat_key = |region, round, block: &mut Block| {
        if let (FRA, 7, Some(Request::Transfer(transfer))) =
            (region, round, block.requests.first_mut())
        {
            transfer.id = create_id(2, 0);
        }
    };
    let histories = [execute_rounds(8), execute_edited_rounds(create_genesis(1), 8, repeat_key)];
    for (finding_count, chains) in histories.into_iter().enumerate() {
        let servers = Servers::start(chains.clone());
        servers.run_audit(EXPORT).expect_success();
        let options = ReplayOptions {
            work_directory: servers.get_path("work"),
            hash_thread_count: NonZeroUsize::new(3).unwrap(),
            save_interval: Duration::MAX,
        };
        let replay_one_page = |_| {
            let stop = |_, _| ControlFlow::Break(());
            replay_export(&servers.get_path("export"), &chains[0].genesis, &options, stop)
                .inspect_err(|error| assert!(error.to_string().contains("interrupted"), "{error}"))
                .ok()
        };
        let report = (0..20).find_map(replay_one_page).unwrap();
        assert_eq!(report.findings.len(), finding_count, "{report:?}");
        assert_eq!(report.resumed_event_count as usize, count_events(&chains));
        assert!(!servers.get_path("work/zledger-replay").exists());
    }
}

#[test]
fn truncated_export_and_other_trust_root_are_errors() {
    let servers = Servers::start(execute_rounds(2));
    servers.run_audit(EXPORT).expect_success();
    zledger_config::write_json(&servers.get_path("other"), &create_genesis(9)).unwrap();
    servers.run_audit("replay export --trust-root other").expect_error("the trust root's id is");
    std::fs::write(servers.get_path("export/va.blocks"), b"short").unwrap();
    servers.run_audit(REPLAY).expect_error("va.blocks: the file has 5 bytes");
}

#[test]
fn certified_state_root_that_the_blocks_do_not_produce_is_detected() {
    let chain = execute_rounds(1).remove(FRA.index());
    let (state, ids, tree) = (Hash::default(), Hash::default(), TreeHead::default());
    let root = StateRoot {
        region: FRA,
        height: 1,
        state,
        accounts: tree,
        ids,
        summary: tree,
        sections: tree,
    };
    let signatures = (0..2)
        .map(|replica| chain.create_signer(replica).sign(encoding::Format::compute_hash(&root)));
    let certified =
        std::sync::Arc::new(CertifiedStateRoot { root, signatures: signatures.collect() });
    let run = replay_edited(|region, round, block| match (region, round) {
        _ if block.requests.is_empty() => {}
        (FRA, 1) => {
            block.commands.push(Command::Control(Control::CaptureState { is_retained: false }))
        }
        (FRA, 2) => {
            block.commands.push(Command::Control(Control::RecordStateRoot(certified.clone())))
        }
        _ => {}
    });
    run.expect_findings(&["fra"], "rule_violation", "the state root of block 1 has");
}
