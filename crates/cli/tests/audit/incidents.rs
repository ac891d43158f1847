//! `audit watch` after a readmission, and the state files that watchers exchange.

use std::fs;
use std::sync::Arc;

use serde_json::{Value, json};
use zledger_audit::{SignedCommitment, decode_evidence};
use zledger_config::{read_json, write_json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::history::*;
use crate::servers::{Run, Servers};

/// Returns chains whose heads have a salt.
fn execute_salted_rounds(round_count: u8) -> Vec<Chain> {
    execute_edited_rounds(create_genesis(1), round_count, |_, round, block| {
        activate_version_4(round, block);
        if round == 2 && !block.requests.is_empty() {
            block.commands.push(Command::Control(Control::SetHeadSecret(Hash([7; 32]))));
        }
    })
}

/// Appends a block without events. Chains with another `branch` differ from there on.
fn append_block(chain: &mut Chain, branch: u64) {
    let mut header = chain.blocks.last().unwrap().header;
    (header.height, header.time_ms) = (header.height + 1, header.time_ms + branch);
    chain.blocks.push(ExportedBlock { header, events: Vec::new() });
    chain.rehash_blocks();
}

/// Returns `chains`, in which every region has recorded that `sg` continues from its last block.
fn readmit_sg(mut chains: Vec<Chain>) -> Vec<Chain> {
    let base = chains[SG.index()].build_tree(AuditTree::Blocks).head();
    for chain in &mut chains {
        append_block(chain, 100);
        let start_height = if chain.region == SG { base.size + 1 } else { 0 };
        let epochs = vec![EpochStart { region: SG, epoch: 1, base, start_height }];
        let (shortfalls, abandoned_counts) = Default::default();
        chain.head = Some(chain.certify_head(Head {
            blocks: chain.build_tree(AuditTree::Blocks).head(),
            readmissions: Some(ReadmissionSummary { epochs, shortfalls, abandoned_counts }.into()),
            ..chain.head.as_ref().unwrap().head.clone()
        }));
    }
    chains
}

fn extend_sg(mut chains: Vec<Chain>, branch: u64) -> Vec<Chain> {
    append_block(&mut chains[SG.index()], branch);
    chains
}

fn run_auditor_watch(servers: &Servers, options: &str) -> Run {
    (0..3).for_each(|it| servers.edit_region(RegionId(it), |it| it.serves_readmission = true));
    servers.run_audit(format!("watch --state state --once {options}").trim_end())
}

fn run_bank_watch(servers: &Servers, options: &str) -> Run {
    servers.run_audit(format!("watch --state bank --once --credential bank-1 {options}").trim_end())
}

#[test]
fn pins_of_an_unknown_epoch_are_named_when_an_incident_removes_them() {
    let readmitted = readmit_sg(execute_salted_rounds(3));
    let servers = Servers::start(extend_sg(readmitted.clone(), 1));
    run_bank_watch(&servers, "").expect_success();
    // Release 0.4 wrote none of these members for a bank.
    let mut state: Value = read_json(&servers.get_path("bank")).unwrap();
    state["version"] = json!(2);
    for name in ["epochs", "incidents", "approvals"] {
        state.as_object_mut().unwrap().remove(name);
    }
    write_json(&servers.get_path("bank"), &state).unwrap();
    servers.serve_chains(&extend_sg(readmitted, 2));
    assert_eq!(run_bank_watch(&servers, "").expect_success()["uncompared"][0]["epoch"], 1);
}

#[test]
fn bank_names_an_incident_and_detects_the_next_loss() {
    let base = execute_salted_rounds(3);
    let servers = Servers::start(extend_sg(base.clone(), 1));
    run_bank_watch(&servers, "").expect_success();
    fs::copy(servers.get_path("bank"), servers.get_path("earlier")).unwrap();
    let readmitted = readmit_sg(base);
    servers.serve_chains(&extend_sg(readmitted.clone(), 1));
    for _ in 0..2 {
        assert_eq!(run_bank_watch(&servers, "").expect_success()["incidents"][0]["epoch"], 1);
    }
    let report = run_auditor_watch(&servers, "--compare earlier").expect_success();
    assert_eq!(report["uncompared"], report["incidents"]);
    servers.serve_chains(&extend_sg(readmitted, 2));
    run_bank_watch(&servers, "").expect_findings(&["sg"], "fork", "");
}

/// A bank that gets no approval from the other regions cannot know of the incident.
#[test]
fn statement_that_a_bank_pinned_after_an_incident_is_compared() {
    let base = execute_salted_rounds(3);
    let readmitted = readmit_sg(base.clone());
    for (peers, incident_count) in [(&readmitted, 1), (&base, 0)] {
        let servers = Servers::start(extend_sg(readmitted.clone(), 1));
        servers.serve_chains(&peers[1..]);
        let report = run_bank_watch(&servers, "").expect_success();
        assert_eq!(report["incidents"].as_array().unwrap().len(), incident_count);
        servers.serve_chains(&extend_sg(readmitted.clone(), 2));
        run_auditor_watch(&servers, "").expect_success();
        run_auditor_watch(&servers, "--compare bank").expect_findings(&["sg"], "fork", "");
        run_bank_watch(&servers, "").expect_findings(&["sg"], "fork", "");
    }
}

#[test]
fn contradicting_heads_that_an_incident_has_given_up_are_no_finding() {
    let mut chains = execute_salted_rounds(3);
    let base_height = chains[SG.index()].blocks.len() as u64;
    for (added_height, added_ms) in [(5, 20), (6, 10)] {
        let mut head = chains[SG.index()].head.as_ref().unwrap().head.clone();
        (head.blocks.size, head.time_ms) = (base_height + added_height, head.time_ms + added_ms);
        let mut next = chains[SG.index()].checkpoints.last().unwrap().clone();
        (next.previous, next.number) = (next.compute_hash(), next.number + 1);
        next.cut.0[SG.index()] = Some(chains[SG.index()].certify_head(head));
        chains.iter_mut().for_each(|chain| chain.checkpoints.push(next.clone()));
    }
    let servers = Servers::start(chains.clone());
    assert_eq!(run_auditor_watch(&servers, "").status, 3);
    servers.serve_chains(&readmit_sg(chains));
    assert_eq!(run_auditor_watch(&servers, "").expect_success()["checkpoint"], 5);
}

#[test]
fn incident_that_the_state_file_does_not_prove_is_refused() {
    let servers = Servers::start(readmit_sg(execute_salted_rounds(3)));
    let incidents = run_auditor_watch(&servers, "").expect_success()["incidents"].take();
    let mut state: Value = read_json(&servers.get_path("state")).unwrap();
    state["incidents"][0]["base_height"] = json!(1);
    write_json(&servers.get_path("state"), &state).unwrap();
    run_auditor_watch(&servers, "")
        .expect_error("the watch state in state is invalid: `incidents` has");

    state["version"] = json!(2);
    state.as_object_mut().unwrap().retain(|name, _| name != "approvals" && name != "epochs");
    write_json(&servers.get_path("state"), &state).unwrap();
    assert_eq!(run_auditor_watch(&servers, "").expect_success()["incidents"], incidents);
}

#[test]
fn state_file_has_no_sums_and_works_with_or_without_its_private_part() {
    let chains = readmit_sg(execute_salted_rounds(3));
    let servers = Servers::start(chains.clone());
    let expected = run_auditor_watch(&servers, "").expect_success();
    let state: Value = read_json(&servers.get_path("state")).unwrap();
    let last: Checkpoint = decode_evidence(state["last_checkpoint"].as_str().unwrap()).unwrap();
    let mut heads = Vec::from_iter(last.cut.0.into_iter().flatten());
    for text in state["approvals"].as_array().unwrap() {
        heads.push(Arc::new(decode_evidence(text.as_str().unwrap()).unwrap()));
    }
    for text in NAMES.iter().flat_map(|name| state["witnesses"][name].as_array().unwrap()) {
        if let SignedCommitment::Head(head) = decode_evidence(text.as_str().unwrap()).unwrap() {
            heads.push(head);
        }
    }
    assert_eq!(heads.len(), 9);
    assert!(heads.iter().all(|it| it.head.is_concealed()));
    run_bank_watch(&servers, "--compare state").expect_success();

    // With its private part, the watcher reads no checkpoint again.
    (0..3).for_each(|it| servers.edit_region(RegionId(it), |served| served.max_page_start = 0));
    assert_eq!(run_auditor_watch(&servers, "").expect_success(), expected);
    servers.serve_chains(&chains);
    fs::write(servers.get_path("state.private"), "[").unwrap();
    run_auditor_watch(&servers, "").expect_error("state.private is damaged");
    fs::remove_file(servers.get_path("state.private")).unwrap();
    assert_eq!(run_auditor_watch(&servers, "").expect_success(), expected);
}

/// Known issue 471.
#[test]
#[should_panic(expected = "an approved readmission was reported as a fork")]
fn readmission_is_no_fork_while_an_approver_is_unreachable() {
    let base = execute_salted_rounds(3);
    let servers = Servers::start(extend_sg(base.clone(), 1));
    run_auditor_watch(&servers, "").expect_success();
    servers.serve_chains(&extend_sg(readmit_sg(base), 1));
    servers.edit_region(RegionId(2), |it| (it.has_quorum, it.serves_head) = (false, false));
    let run = run_auditor_watch(&servers, "");
    servers.edit_region(RegionId(2), |it| (it.has_quorum, it.serves_head) = (true, true));
    assert_eq!(run_auditor_watch(&servers, "").expect_success()["incidents"][0]["epoch"], 1);
    let is_accused = run.stderr.contains("fork in region sg");
    assert!(!is_accused, "an approved readmission was reported as a fork: {run:?}");
}
