//! `audit export` and `audit replay`.

use std::borrow::Cow;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use zledger_audit::{ReplayOptions, replay_export};
use zledger_types::*;

use crate::history::*;
use crate::servers::{Run, Served, Servers};
use crate::watch::{create_fork_alarm, misdirect_last_url};

const VA: RegionId = RegionId(2);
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

fn delay_last_checkpoint_of_fra(region: RegionId, round: u8, block: &mut Block) {
    for command in &mut block.commands {
        if let (FRA, 8, Command::Control(Control::WriteGlobalLog { entries, .. })) =
            (region, round, command)
        {
            entries[0].proposal.as_mut().unwrap().time_ms += 1;
        }
    }
}

#[test]
fn other_global_log_is_detected() {
    let chains = execute_edited_rounds(create_genesis(1), 8, delay_last_checkpoint_of_fra);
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
    insert_overdraft(&mut chains[0]);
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
    servers.run_audit(&format!("{EXPORT} --timeout 8")).expect_error("region fra did not answer");
    let report = servers.run_audit(REPLAY).expect_success();
    assert_eq!(report["event_count"], count_events(&execute_rounds(4)));
    assert_eq!(report["has_unfinished_extension"], true);
    servers.run_audit(&format!("{EXPORT}-new --timeout 8")).expect_error("fra did not answer");
    let run = servers.run_audit("replay export-new --trust-root trust-root.json");
    run.expect_error("blocks; run it again");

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
            state_key: [1; 16],
            tables: zledger_audit::TableOptions::default(),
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
fn bytes_after_the_end_of_an_export_are_an_error() {
    let servers = Servers::start(execute_rounds(2));
    servers.run_audit(EXPORT).expect_success();
    edit_file(&servers, "export/sg.blocks", |bytes| bytes.extend_from_within(..));
    servers.run_audit(REPLAY).expect_error("the manifest covers only");
}

fn edit_file(servers: &Servers, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(servers.get_path(name)).unwrap();
    edit(&mut bytes);
    std::fs::write(servers.get_path(name), bytes).unwrap();
}

/// Leaves the state of a replay that has completed `sg` and `fra` in the export.
fn save_replay_state(servers: &Servers) {
    let (path, moved_path) = (servers.get_path("export/va.blocks"), servers.get_path("va.blocks"));
    std::fs::rename(&path, &moved_path).unwrap();
    servers.run_audit(REPLAY).expect_error("va.blocks");
    std::fs::rename(&moved_path, &path).unwrap();
}

#[test]
fn saved_state_does_not_verify_changed_blocks() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    save_replay_state(&servers);
    edit_file(&servers, "export/sg.blocks", |bytes| *bytes.last_mut().unwrap() ^= 1);
    servers.run_audit(REPLAY).expect_findings(&["sg"], "hash_mismatch", "");
}

#[test]
fn replay_starts_again_unless_the_state_is_its_own_and_intact() {
    let chains = execute_rounds(4);
    let servers = Servers::start(chains.clone());
    servers.run_audit(EXPORT).expect_success();
    let heads_name = "export/zledger-replay/sg/heads";
    let (heads_path, other_path) = (servers.get_path(heads_name), servers.get_path("other"));
    let link_heads = || {
        std::fs::rename(&heads_path, &other_path).unwrap();
        edit_file(&servers, "other", |bytes| bytes.extend(b"tail"));
        std::os::unix::fs::symlink(&other_path, &heads_path).unwrap();
    };
    let cases: [(&dyn Fn(), &[Chain]); _] = [
        (&|| {}, &chains[..2]),
        (&|| std::fs::remove_file(&heads_path).unwrap(), &chains[1..2]),
        (&|| edit_file(&servers, heads_name, |bytes| bytes[40] ^= 1), &chains[1..2]),
        (
            &|| edit_file(&servers, "export/zledger-replay/sg/state", |it| it[400] ^= 1),
            &chains[1..2],
        ),
        (&link_heads, &chains[1..2]),
        (&|| std::fs::remove_dir_all(servers.get_path("user-state")).unwrap(), &[]),
    ];
    for (index, (edit, resumed_chains)) in cases.into_iter().enumerate() {
        save_replay_state(&servers);
        edit();
        let report = servers.run_audit(REPLAY).expect_success();
        assert_eq!(report["resumed_event_count"], count_events(resumed_chains), "case {index}");
    }
    assert!(std::fs::read(other_path).unwrap().ends_with(b"tail"));
}

#[test]
fn admission_of_a_rollback_is_a_finding_and_does_not_hide_the_rollback() {
    let alarm = Alarm { region: SG, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    let mut chains = execute_edited_rounds(create_genesis(1), 6, |region, round, block| {
        if (region, round) == (SG, 6) && !block.is_signing_point {
            block.commands.push(Command::Control(Control::RaiseAlarm(alarm.clone().into())));
        }
    });
    export_and_replay(chains.clone()).expect_findings(&["sg"], "alarm", "lost a member set");
    chains[1..].clone_from_slice(&execute_rounds(8)[1..]);
    export_and_replay(chains).expect_findings(&["sg"], "rollback", "its chain ends before that");
}

/// Returns rounds after which `fra` and `va` have recorded a fork of `sg`.
fn execute_rounds_with_alarm(edit: impl Fn(RegionId, u8, &mut Block)) -> Vec<Chain> {
    let alarm = create_fork_alarm();
    execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
        if region != SG && round == 8 && !block.is_signing_point {
            block.commands.push(Command::Control(Control::RaiseAlarm(alarm.clone())));
        }
        edit(region, round, block);
    })
}

#[test]
fn alarm_about_one_region_does_not_hide_the_rollback_of_another() {
    let mut chains = execute_rounds_with_alarm(|_, _, _| {});
    let run = export_and_replay(chains.clone());
    run.expect_mixed_findings(&["sg fork"]);
    assert!(run.stdout.contains(r#""unchecked":["the channels of sg"]"#), "{run:?}");
    chains[1] = execute_rounds(6).remove(1);
    export_and_replay(chains).expect_mixed_findings(&["fra rollback", "sg fork"]);
}

fn credit_another_account_in_va(region: RegionId, round: u8, block: &mut Block) {
    for command in &mut block.commands {
        if let (VA, 5, Command::DeliverHolds(FRA, it)) = (region, round, command) {
            it.transfers[0].credit_account = create_account_id(region, 1);
        }
    }
}

#[test]
fn alarm_about_one_region_does_not_hide_a_wrong_credit_between_the_others() {
    let chains = execute_rounds_with_alarm(credit_another_account_in_va);
    export_and_replay(chains).expect_mixed_findings(&["sg fork", "va rule_violation"]);
}

#[test]
fn export_reads_no_block_from_a_url_of_another_region() {
    let servers = Servers::start(execute_rounds(4));
    misdirect_last_url(&servers);
    servers.run_audit(EXPORT).expect_success();
    servers.run_audit(REPLAY).expect_success();
}

/// Returns chains in which `sg` has lost a member set that `va` serves, and `fra` has lost blocks.
fn execute_rounds_with_lost_member_set() -> Vec<Chain> {
    let mut chains = execute_rounds(8);
    chains[1] = execute_rounds(6).remove(1);
    let lost_set = chains[0].retire_keys(30);
    Arc::make_mut(&mut chains[2].genesis).add_member_set(&lost_set).unwrap();
    chains
}

/// Requires that exactly `regions` were replayed, that exactly `channels` were compared, and that
/// the report lists exactly `unchecked`.
#[track_caller]
fn expect_coverage(run: &Run, regions: &[&str], channels: &[&str], unchecked: &[&str]) {
    let report: Value = serde_json::from_str(&run.stdout).unwrap();
    assert_eq!(Vec::from_iter(report["regions"].as_object().unwrap().keys()), regions, "{run:?}");
    let describe = |it: &Value| format!("{} {}", it["source"], it["destination"]).replace('"', "");
    let actual = Vec::from_iter(report["channels"].as_array().unwrap().iter().map(describe));
    assert_eq!(actual, channels, "{run:?}");
    assert_eq!(report["unchecked"], json!(unchecked), "{run:?}");
}

/// Requires that all of `fra` and `va`, and nothing of `sg`, was checked.
#[track_caller]
fn expect_all_but_sg(run: &Run) {
    let unchecked = ["the blocks, heads and channels of sg"];
    expect_coverage(run, &["fra", "va"], &["fra va", "va fra"], &unchecked);
    assert!(run.stdout.contains(r#""checkpoint":8,"#), "{run:?}");
}

/// Requires that `export` has a finding of `kind` about `sg`, and `replay` has `expected`.
#[track_caller]
fn expect_replay_after_export_finding(servers: &Servers, kind: &str, expected: &[&str]) -> Run {
    servers.run_audit(&format!("{EXPORT} --timeout 8")).expect_findings(&["sg"], kind, "");
    let run = servers.run_audit(REPLAY);
    run.expect_mixed_findings(expected);
    run
}

#[test]
fn fork_of_member_sets_does_not_prevent_the_replay_of_other_regions() {
    let mut chains = execute_rounds_with_lost_member_set();
    chains[0].rotate_keys(31);
    let servers = Servers::start(chains);
    expect_replay_after_export_finding(&servers, "fork", &["fra rollback", "sg fork"]);
    servers.serve_chains(&execute_rounds(8)[1..2]);
    expect_all_but_sg(&expect_replay_after_export_finding(&servers, "fork", &["sg fork"]));
    servers.verify_evidence("export/evidence.json").expect_findings(&["sg"], "fork", "successors");
    let run = servers.run_audit_as_text(REPLAY);
    assert!(run.stdout.contains("not checked: the blocks") && !run.stdout.contains("verified"));
}

/// The finding has no evidence, so `replay` only repeats what the manifest says.
#[test]
fn lost_key_rotation_does_not_prevent_the_replay_of_other_regions() {
    let (servers, kind) = (Servers::start(execute_rounds_with_lost_member_set()), "invalid_reply");
    expect_replay_after_export_finding(&servers, kind, &["fra rollback", "null invalid_reply"]);
    servers.serve_chains(&execute_rounds(8)[1..2]);
    let run = expect_replay_after_export_finding(&servers, kind, &["null invalid_reply"]);
    run.expect_unattributed(1, kind, "the export omits sg");
    expect_all_but_sg(&run);
}

/// Each of the other regions has recorded another successor, and no region serves either.
#[test]
fn fork_of_member_sets_in_the_blocks_accuses_only_their_signer() {
    let chain = execute_rounds(1).remove(0);
    let run = replay_edited(|region, round, block| {
        if region != SG && round == 8 && !block.requests.is_empty() {
            let endorsed = chain.retire_keys(100 + u64::from(region.0));
            block.commands.push(Command::Control(Control::RecordMemberSet(endorsed)));
        }
    });
    run.expect_findings(&["sg"], "fork", "two different successors");
    let unchecked = ["the heads and channels of sg"];
    expect_coverage(&run, &["fra", "sg", "va"], &["fra va", "va fra"], &unchecked);
}

#[test]
fn rolled_back_region_keeps_its_copy_while_the_others_are_extended() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    let copy = std::fs::read(servers.get_path("export/sg.blocks")).unwrap();
    servers.serve_chains(&execute_rounds(8));
    servers.serve_chains(&execute_rounds(3)[..1]);
    for _ in 0..2 {
        let run = expect_replay_after_export_finding(&servers, "rollback", &["sg rollback"]);
        let unchecked = ["the blocks and heads of sg above height 16, and its channels"];
        expect_coverage(&run, &["fra", "sg", "va"], &["fra va", "va fra"], &unchecked);
        assert!(run.stdout.contains(r#""checkpoint":8,"#), "{run:?}");
        assert_eq!(std::fs::read(servers.get_path("export/sg.blocks")).unwrap(), copy);
    }
    servers.serve_chains(&execute_rounds(8));
    assert_eq!(servers.run_audit(EXPORT).expect_success()["version"], 1);
    let report = servers.run_audit(REPLAY).expect_success();
    assert_eq!(report["event_count"], count_events(&execute_rounds(8)));
}

/// Only a peer has the alarm, and `sg` serves no statement, or no more blocks.
#[test]
fn stopped_region_that_does_not_answer_does_not_prevent_the_export_of_others() {
    let edits: [fn(&mut Served); 2] = [|it| it.has_quorum = false, |it| it.max_page_start = 22];
    for edit in edits {
        let servers = Servers::start(execute_rounds(8));
        servers.edit_region(SG, edit);
        servers.edit_region(VA, |served| served.alarms = vec![create_fork_alarm()]);
        expect_all_but_sg(&expect_replay_after_export_finding(&servers, "fork", &["sg fork"]));
    }
}

#[test]
fn finding_during_an_extension_keeps_the_earlier_copy_and_the_later_statement() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    servers.serve_chains(&execute_rounds(8));
    servers.edit_region(SG, |served| served.max_page_start = 22);
    servers.run_audit(&format!("{EXPORT} --timeout 8")).expect_error("region sg did not answer");
    servers.serve_chains(&execute_rounds(6)[..1]);
    for _ in 0..2 {
        let run = expect_replay_after_export_finding(&servers, "rollback", &["sg rollback"]);
        let unchecked = ["the blocks and heads of sg above height 16, and its channels"];
        expect_coverage(&run, &["fra", "sg", "va"], &["fra va", "va fra"], &unchecked);
    }
    let run = servers.run_audit_as_text(REPLAY);
    assert!(run.stdout.contains("an unfinished `audit export`"), "{run:?}");
}

#[test]
fn omission_in_an_edited_manifest_fails_the_replay_and_accuses_no_region() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    servers.serve_chains(&execute_rounds(3)[..1]);
    servers.run_audit(EXPORT).expect_findings(&["sg"], "rollback", "");
    let path = servers.get_path("export/manifest.json");
    let mut manifest: Value = zledger_config::read_json(&path).unwrap();
    let mut omission = manifest["omissions"]["sg"].take();
    let mut replay_with = |omission: &Value| {
        manifest["omissions"] = json!({"va": omission});
        zledger_config::write_json(&path, &manifest).unwrap();
        servers.run_audit(REPLAY)
    };
    let run = replay_with(&omission);
    run.expect_mixed_findings(&["null rollback", "sg rollback"]);
    assert!(run.stderr.contains("the export omits va"), "{run:?}");
    omission["evidence"]["region"] = "va".into();
    replay_with(&omission).expect_error("the evidence for omitting va is invalid");
    omission["evidence"].take();
    replay_with(&omission).expect_unattributed(1, "rollback", "the export omits va");
}

#[test]
fn export_with_another_trust_root_leaves_no_manifest() {
    let servers = Servers::start(execute_rounds(2));
    zledger_config::write_json(&servers.get_path("other"), &create_genesis(9)).unwrap();
    let run = servers.run_audit(&format!("{EXPORT} --trust-root other"));
    run.expect_unattributed(1, "invalid_reply", "of the same ledger");
    servers.run_audit(EXPORT).expect_success();
}

#[test]
fn regions_are_compared_although_the_blocks_of_another_fail() {
    let replay_without_sg = |mut chains: Vec<Chain>| {
        chains[0].blocks[4].events.pop();
        export_and_replay(chains)
    };
    let run = replay_without_sg(execute_rounds(8));
    run.expect_mixed_findings(&["sg hash_mismatch"]);
    expect_all_but_sg(&run);

    let mut chains = execute_rounds(8);
    chains[1] = execute_rounds(6).remove(1);
    replay_without_sg(chains).expect_mixed_findings(&["fra rollback", "sg hash_mismatch"]);
    let chains = execute_edited_rounds(create_genesis(1), 8, credit_another_account_in_va);
    replay_without_sg(chains).expect_mixed_findings(&["sg hash_mismatch", "va rule_violation"]);
}

#[test]
fn retired_key_of_one_statement_does_not_hide_the_rollback_of_another_region() {
    let endorsed = execute_rounds(1)[0].retire_keys(2);
    let mut chains = execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
        if (region, round) == (VA, 8) && !block.is_signing_point {
            block.commands.push(Command::Control(Control::RecordMemberSet(endorsed.clone())));
        }
    });
    chains[1] = execute_rounds(6).remove(1);
    let run = export_and_replay(chains);
    run.expect_mixed_findings(&["fra rollback"]);
    assert!(run.stdout.contains("the statement of sg is signed with a retired key"), "{run:?}");
}

#[test]
fn wrong_credit_does_not_hide_diverged_checkpoints() {
    let run = replay_edited(|region, round, block| {
        credit_another_account_in_va(region, round, block);
        delay_last_checkpoint_of_fra(region, round, block);
    });
    run.expect_mixed_findings(&["null diverged_checkpoints", "va rule_violation"]);
}

#[test]
fn unreadable_region_is_listed_next_to_a_finding() {
    let servers = Servers::start(rewrite_events(REWRITES[0]));
    servers.run_audit(EXPORT).expect_success();
    std::fs::write(servers.get_path("export/va.blocks"), b"short").unwrap();
    let run = servers.run_audit_as_text(REPLAY);
    assert_eq!(run.status, 3, "{run:?}");
    assert!(run.stdout.contains("va.blocks: the file has 5 bytes"), "{run:?}");
    assert!(run.stdout.contains("not checked: the blocks, heads and channels of va"), "{run:?}");
}

/// Makes a transfer of `sg` overdraw its account, in blocks with consistent hashes.
fn insert_overdraft(chain: &mut Chain) {
    let (block_index, index) = chain.find_transfer(create_id(5, 2));
    let Event::Request { outcome, .. } = &mut chain.blocks[block_index].events[index] else {
        panic!()
    };
    *outcome = Outcome::Settled;
    chain.rehash_blocks();
}

#[test]
fn broken_rule_in_blocks_that_the_region_did_not_sign_is_a_hash_mismatch() {
    let edits: [fn(&mut Chain); 2] = [insert_overdraft, |it| it.blocks[9].header.time_ms = 0];
    for edit in edits {
        let servers = Servers::start(execute_rounds(8));
        edit(&mut servers.lock_replica(SG, 2).chain);
        servers.run_audit(EXPORT).expect_success();
        servers.run_audit(REPLAY).expect_findings(
            &["sg"],
            "hash_mismatch",
            "that the region signed",
        );
    }
}

#[test]
fn broken_rule_under_a_retired_key_accuses_no_region() {
    let endorsed = execute_rounds(1)[0].retire_keys(2);
    let mut chains = execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
        if (region, round) == (FRA, 8) && !block.requests.is_empty() {
            block.commands.push(Command::Control(Control::RecordMemberSet(endorsed.clone())));
        }
    });
    insert_overdraft(&mut chains[0]);
    export_and_replay(chains).expect_error("the statement of sg is signed with a retired key");
}

#[test]
fn part_of_an_earlier_export_does_not_accuse_its_region_of_a_rollback() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    let read_file = |name: &str| std::fs::read(servers.get_path(name)).unwrap_or_default();
    let [manifest, blocks, starts] = ["manifest.json", "sg.blocks", "start-statements.json"]
        .map(|name| read_file(&format!("export/{name}")));
    servers.serve_chains(&execute_rounds(8));
    servers.run_audit(EXPORT).expect_success();
    edit_file(&servers, "export/sg.blocks", |bytes| *bytes = blocks);
    edit_file(&servers, "export/manifest.json", |bytes| {
        let mut edited: Value = serde_json::from_slice(bytes).unwrap();
        edited["regions"][0] =
            serde_json::from_slice::<Value>(&manifest).unwrap()["regions"][0].take();
        *bytes = edited.to_string().into();
    });
    let expect_no_accusation =
        || servers.run_audit(REPLAY).expect_unattributed(1, "rollback", "the export of sg");
    expect_no_accusation();
    edit_file(&servers, "export/start-statements.json", |bytes| *bytes = starts);
    expect_no_accusation();
    std::fs::remove_file(servers.get_path("export/start-statements.json")).unwrap();
    expect_no_accusation();
    std::fs::remove_file(servers.get_path("export/previous-start-statements.json")).unwrap();
    expect_no_accusation();
}

#[test]
fn failed_extension_keeps_the_proof_of_a_rollback() {
    let mut chains = execute_rounds(8);
    chains[FRA.index()] = execute_rounds(4).swap_remove(FRA.index());
    let servers = Servers::start(chains);
    let expect_rollback =
        || servers.run_audit(REPLAY).expect_findings(&["fra"], "rollback", "its chain ends before");
    // The second iteration checks an export that a complete extension has written.
    for _ in 0..2 {
        servers.run_audit(EXPORT).expect_success();
        expect_rollback();
        servers.run_audit("export --output export --replica 5").expect_error("has no replica 5");
        expect_rollback();
    }
}

#[test]
fn extension_that_stops_before_its_manifest_keeps_the_proof_of_a_rollback() {
    let mut chains = execute_rounds(8);
    chains[FRA.index()] = execute_rounds(4).swap_remove(FRA.index());
    let servers = Servers::start(chains);
    servers.run_audit(EXPORT).expect_success();
    let manifest_path = servers.get_path("export/manifest.json");
    let manifest = std::fs::read(&manifest_path).unwrap();
    // The second iteration begins with start statements that do not belong to the manifest.
    for _ in 0..2 {
        servers.run_audit(EXPORT).expect_success();
        std::fs::write(&manifest_path, &manifest).unwrap();
        servers.run_audit(REPLAY).expect_findings(&["fra"], "rollback", "its chain ends before");
    }
}

/// The omitted region is replayed first in one case, and last in the other.
#[test]
fn omission_of_one_region_keeps_the_proof_of_the_rollback_of_another() {
    for (omitted, name, expected) in
        [(SG, "sg", ["fra rollback", "sg rollback"]), (VA, "va", ["fra rollback", "va rollback"])]
    {
        let mut chains = execute_rounds(8);
        chains[FRA.index()] = execute_rounds(4).swap_remove(FRA.index());
        let servers = Servers::start(chains);
        servers.run_audit(EXPORT).expect_success();
        servers.serve_chains(&[execute_rounds(6).swap_remove(omitted.index())]);
        for _ in 0..2 {
            servers.run_audit(EXPORT).expect_findings(&[name], "rollback", "");
            servers.run_audit(REPLAY).expect_mixed_findings(&expected);
        }
    }
}

/// `va` proves its order with `sg`, but has no later head of it. `fra` has one, without a proof.
#[test]
fn part_of_a_later_export_does_not_accuse_another_region_of_a_rollback() {
    let servers = Servers::start(execute_rounds(4));
    servers.run_audit(EXPORT).expect_success();
    servers.serve_chains(&execute_rounds(8));
    servers.run_audit("export --cluster cluster.json --output later").expect_success();
    std::fs::copy(servers.get_path("later/fra.blocks"), servers.get_path("export/fra.blocks"))
        .unwrap();
    let [mut manifest, mut later]: [Value; 2] = ["export/manifest.json", "later/manifest.json"]
        .map(|name| zledger_config::read_json(&servers.get_path(name)).unwrap());
    manifest["regions"][FRA.index()] = later["regions"][FRA.index()].take();
    zledger_config::write_json(&servers.get_path("export/manifest.json"), &manifest).unwrap();
    let run = servers.run_audit(REPLAY);
    run.expect_mixed_findings(&["null rollback", "null rollback"]);
}

#[test]
fn certified_state_root_that_the_blocks_do_not_produce_is_detected() {
    let chain = execute_rounds(1).remove(FRA.index());
    let (state, tree) = (Hash::default(), TreeHead::default());
    let root =
        StateRoot { region: FRA, height: 1, state, accounts: tree, summary: tree, sections: tree };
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

/// `va` cancels two of its holds for `sg`, and a final head then passes over one and ends the rest.
#[test]
fn cancelled_holds_of_a_stopped_channel_end_once() {
    const FIRST_SEQUENCE: u64 = 624;
    let mut final_head = execute_rounds(7).remove(0).head.unwrap().head.clone();
    final_head.channels[SG.index()].is_stopped = true;
    let final_head = execute_rounds(1)[0].certify_head(final_head);
    let alarm = create_fork_alarm();
    let mut chains = execute_edited_rounds(create_genesis(1), 9, |region, round, block| {
        if region != VA || block.requests.is_empty() {
            return;
        }
        if round == 8 {
            let cancel = |offset: usize| {
                let Request::Transfer(transfer) = block.requests[3 + offset].clone() else {
                    panic!()
                };
                Request::Cancel(
                    NumberedHold { sequence: FIRST_SEQUENCE + offset as u64, transfer }.into(),
                )
            };
            block.requests.extend([0, 2].map(cancel));
            block.commands.push(Command::Control(Control::RaiseAlarm(alarm.clone())));
        } else if round == 9 {
            let outcomes = OutcomeBatch::refuse_undecided(FIRST_SEQUENCE + 1, 3);
            block.commands.push(Command::DeliverFinalOutcomes(final_head.clone(), outcomes, 1));
        }
    });
    let events = Vec::from_iter(chains[2].blocks.iter().flat_map(|block| &block.events));
    let count_matches =
        |is_match: fn(&Event) -> bool| events.iter().filter(|it| is_match(it)).count();
    assert_eq!(count_matches(|event| matches!(event, Event::Cancellation { .. })), 2);
    assert_eq!(count_matches(|event| matches!(event, Event::Skip { .. })), 1);
    export_and_replay(chains.clone()).expect_mixed_findings(&["sg fork"]);

    let events = &mut chains[2].blocks[4 * 8].events;
    let index = events.iter().position(|event| matches!(event, Event::Skip { .. })).unwrap();
    let Event::Refund { transfer, reason, .. } = events[index - 1].clone() else { panic!() };
    events[index] = Event::Refund { sequence: FIRST_SEQUENCE + 2, transfer, reason };
    chains[2].rehash_blocks();
    let run = export_and_replay(chains);
    assert!(run.stdout.contains("ends again after its cancellation"), "{run:?}");
}

/// `va` refunds two of its holds for `sg` by a verdict.
#[test]
fn ending_that_differs_from_its_verdict_is_a_finding() {
    let alarm = create_fork_alarm();
    let mut chains = execute_edited_rounds(create_genesis(1), 9, |region, round, block| {
        if region != VA || block.requests.is_empty() {
            return;
        }
        if round == 8 {
            block.commands.push(Command::Control(Control::RaiseAlarm(alarm.clone())));
        } else if round == 9 {
            let (ending, justification) = (HoldEnding::Refund, "case 7".into());
            let verdict =
                ChannelVerdict { destination: SG, ending, exceptions: Vec::new(), justification };
            let (id, action) = (TransferId([0xee; 16]), AdminAction::DecideHolds(verdict));
            let request = AdminRequest { id, operator: Default::default(), action };
            block.requests.push(Request::Administer(request.into()));
            block.commands.push(Command::ApplyVerdict(SG, 626));
        }
    });
    export_and_replay(chains.clone()).expect_mixed_findings(&["sg fork"]);

    let events = &mut chains[2].blocks[4 * 8].events;
    let is_refund = |event: &Event| matches!(event, Event::Refund { sequence: 625, .. });
    let index = events.iter().position(is_refund).unwrap();
    events[index] = Event::Release { destination: SG, first_sequence: 625, count: 1 };
    chains[2].rehash_blocks();
    let run = export_and_replay(chains);
    assert!(run.stdout.contains("no verdict states this ending of hold 625"), "{run:?}");
}

/// Activates version 4 in round 1, and packs each later batch of holds with a shared leaf.
fn execute_packed_rounds() -> Vec<Chain> {
    execute_edited_rounds(create_genesis(1), 4, |_, round, block| {
        if round == 1 && !block.requests.is_empty() {
            let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
            let (id, operator) = (TransferId([0xee; 16]), Default::default());
            block
                .requests
                .insert(0, Request::Administer(AdminRequest { id, operator, action }.into()));
        }
        for command in &mut block.commands {
            if let Command::DeliverHolds(source, holds) = command {
                let packed = PackedHolds::new(holds.clone()).with_shared_leaf();
                *command = Command::DeliverPackedHolds(*source, packed.into());
            }
        }
    })
}

#[test]
fn shared_leaves_are_replayed_only_as_whole_batches() {
    let mut chains = execute_packed_rounds();
    export_and_replay(chains.clone()).expect_success();

    let is_run = |event: &Event| matches!(event, Event::Decision { batch_proof: Some(proof), .. } if proof.batch_size > 1);
    let block = chains[0].blocks.iter_mut().find(|block| block.events.iter().any(is_run)).unwrap();
    let index = block.events.iter().position(is_run).unwrap();
    let Event::Decision { batch_proof: Some(proof), .. } = &mut block.events[index] else {
        panic!()
    };
    // The leaf now covers a second decision, which the export omits.
    (proof.run_length, proof.batch_size, proof.hashes) = (1, 2, vec![Hash::default()]);
    proof.refusals.retain(|refusal| refusal.offset == 0);
    chains[0].rehash_blocks();
    let run = export_and_replay(chains);
    assert!(run.stdout.contains("not a whole batch of one source"), "{run:?}");
}

/// Exports a ledger whose `fra` is rolled back, and sets each `start_height` of the manifest to 0.
fn export_rollback_with_zero_start_heights() -> Servers {
    let mut chains = execute_rounds(8);
    chains[FRA.index()] = execute_rounds(4).swap_remove(FRA.index());
    export_with_zero_start_heights(chains)
}

fn export_with_zero_start_heights(chains: Vec<Chain>) -> Servers {
    let servers = Servers::start(chains);
    servers.run_audit(EXPORT).expect_success();
    edit_file(&servers, "export/manifest.json", |bytes| {
        let mut manifest: Value = serde_json::from_slice(bytes).unwrap();
        for region in manifest["regions"].as_array_mut().unwrap() {
            region["start_height"] = 0.into();
        }
        *bytes = manifest.to_string().into();
    });
    servers
}

#[test]
fn lowered_start_height_does_not_hide_a_rollback() {
    let run = export_rollback_with_zero_start_heights().run_audit(REPLAY);
    run.expect_findings(&["fra"], "rollback", "its chain ends before");
}

/// `fra` signs its last statement before round 5, and the other regions sign theirs after round 8.
#[test]
fn honest_export_reports_the_height_of_a_head_that_was_recorded_after_its_start() {
    let (mut chains, earlier_chains) = (execute_rounds(8), execute_rounds(4));
    let height = chains[FRA.index()].head.as_ref().unwrap().head.height();
    chains[FRA.index()] = earlier_chains[FRA.index()].clone();
    let servers = Servers::start(chains);
    for chain in earlier_chains {
        let (region, initial_chain) = (chain.region, Some((chain, Default::default())));
        servers.edit_region(region, |served| served.initial_chain = initial_chain.clone());
    }
    servers.run_audit(EXPORT).expect_success();
    let report = servers.run_audit(REPLAY).expect_success();
    let heights = ["sg", "fra", "va"].map(|it| &report["regions"][it]["unverified_head_height"]);
    assert_eq!(heights, [&Value::Null, &json!(height), &Value::Null]);
    let run = servers.run_audit_as_text(REPLAY);
    let expected = format!("not verified: whether fra still has its head at height {height}");
    assert!(run.stdout.contains(&expected), "{run:?}");
}

/// Without its start statements, the export equals an honest one that read `fra` first.
#[test]
fn heads_above_the_export_of_their_region_are_reported_as_not_verified() {
    let servers = export_rollback_with_zero_start_heights();
    let height = execute_rounds(8)[FRA.index()].head.as_ref().unwrap().head.height();
    let expected = format!("whether fra has lost its head at height {height}");
    edit_file(&servers, "export/start-statements.json", |bytes| *bytes = b"[]".into());
    servers.run_audit(REPLAY).expect_error(&expected);
    std::fs::remove_file(servers.get_path("export/start-statements.json")).unwrap();
    servers.run_audit(&format!("{REPLAY} --balances balances.csv")).expect_error(&expected);
    assert!(!servers.get_path("balances.csv").exists());
}

#[test]
fn head_above_the_export_with_an_earlier_time_is_a_rollback_without_start_statements() {
    let mut chains = execute_rounds(8);
    let restored = execute_edited_rounds(create_genesis(1), 4, |region, round, block| {
        // This block follows the last head of `fra`.
        if (region, round) == (FRA, 4) && !block.is_signing_point {
            block.time_ms = 9000;
        }
    });
    chains[FRA.index()] = restored[FRA.index()].clone();
    let servers = export_with_zero_start_heights(chains);
    std::fs::remove_file(servers.get_path("export/start-statements.json")).unwrap();
    servers.run_audit(REPLAY).expect_findings(&["fra"], "rollback", "at a later time");
}

/// Returns honest chains in which the transfer `index` of round 5 in `sg` has details.
fn execute_rounds_with_details(index: usize) -> Vec<Chain> {
    execute_edited_rounds(create_genesis(1), 8, |region, round, block| {
        if let (SG, 5, Some(Request::Transfer(transfer))) =
            (region, round, block.requests.get_mut(index))
        {
            let details = TransferDetails::Open { salt: [1; 16], text: "Debtor Ltd".into() };
            *transfer = transfer.clone().with_details(details);
        }
    })
}

#[test]
fn details_that_were_replaced_by_their_digest_are_a_hash_mismatch() {
    // A settled and a rejected local transfer, a hold and its credit.
    for (index, region) in [(0, SG), (2, SG), (3, SG), (3, FRA)] {
        let mut chains = execute_rounds_with_details(index);
        export_and_replay(chains.clone()).expect_success();
        let events = chains[region.index()].blocks.iter_mut().flat_map(|it| &mut it.events);
        events.for_each(Event::conceal_details);
        let run = export_and_replay(chains);
        run.expect_findings(&[NAMES[region.index()]], "hash_mismatch", "replaced by their digest");
        assert_eq!(run.stdout.contains("unchecked"), index == 3, "{run:?}");
    }
}

#[test]
fn command_that_no_recovery_sends_is_named_and_the_replay_continues() {
    let signer = execute_rounds(1)[0].create_signer(0);
    let replay_first_block = |commands: &[(u8, AdminAction)]| {
        replay_edited(|region, round, block| {
            if (region, round) != (SG, 5) || block.requests.is_empty() {
                return;
            }
            for (index, (sender, action)) in (100..).zip(commands) {
                let (id, operator) = (create_id(5, index), CredentialId([*sender; 32]));
                let command = AdminRequest { id, operator, action: action.clone() };
                block.requests.push(Request::Administer(command.into()));
            }
            let reason = "epoch 1 starts after height 16; no block is lost: case 4711".to_owned();
            let statement = DiskStatement { region, incarnation: 1 << 44, time_ms: 1, reason };
            let attestation = DiskAttestation::new(statement, &signer).into();
            block.commands.push(Command::Control(Control::RecordAttestation(attestation)));
        })
    };
    let create_revocation = |byte| AdminAction::RevokeCredential(CredentialId([byte; 32]));
    replay_first_block(&[(1, create_revocation(8)), (1, create_revocation(9))]).expect_success();
    for second in [(2, create_revocation(9)), (1, AdminAction::ChangeDirectory(Vec::new()))] {
        let run = replay_first_block(&[(1, create_revocation(8)), second]);
        run.expect_findings(&["sg"], "rule_violation", "the recovery of epoch 1 recorded");
        assert!(!run.stdout.contains("unchecked"), "{run:?}");
    }
}

/// Returns a history whose last blocks readmit `sg` with no loss, on the approvals of `approvers`.
fn replay_readmission(version: ProtocolVersion, approvers: [u8; 2]) -> Run {
    let regions = create_genesis(1).regions().to_vec();
    let genesis = Arc::new(Genesis::with_protocol_version(regions, version).unwrap());
    let mut chains = execute_edited_rounds(genesis.clone(), 2, |_, _, _| {});
    chains[0].blocks.pop();
    let base = chains[0].build_tree(AuditTree::Blocks).head();
    let request = ReadmissionRequest { region: SG, epoch: 1, base, attestation: "lost".into() };
    export_and_replay(execute_edited_rounds(genesis, 2, |region, round, block| {
        if round != 2 || block.is_signing_point {
            return;
        }
        match region.index().checked_sub(1) {
            None => {
                let steps = [
                    RebuildStep::Begin(request.clone(), Default::default()),
                    RebuildStep::Complete(vec![0; 3]),
                ];
                block.commands.splice(..0, steps.map(|it| Command::Control(Control::Rebuild(it))));
            }
            Some(index) => {
                let (id, operator) = (create_id(2, 99), CredentialId([approvers[index]; 32]));
                let action = AdminAction::ApproveReadmission(request.clone());
                block
                    .requests
                    .push(Request::Administer(AdminRequest { id, operator, action }.into()));
            }
        }
    }))
}

#[test]
fn readmission_that_one_credential_approved_is_a_finding_from_version_5_on() {
    for (version, approvers) in [(ProtocolVersion::V5, [1, 2]), (ProtocolVersion::V4, [1, 1])] {
        let report = replay_readmission(version, approvers).expect_success();
        assert_eq!(report["incidents"][0]["approver_count"], approvers[1]);
    }
    let run = replay_readmission(ProtocolVersion::V5, [1, 1]);
    run.expect_findings(&["sg"], "rule_violation", "one credential approved it");
}

#[test]
fn export_names_each_region_that_does_not_answer() {
    let servers = Servers::start(execute_rounds(2));
    for region in [FRA, VA] {
        servers.edit_region(region, |served| served.has_quorum = false);
    }
    let run = servers.run_audit(&format!("{EXPORT} --timeout 2"));
    run.expect_error("region fra did not answer");
    run.expect_error("region va did not answer");
}
