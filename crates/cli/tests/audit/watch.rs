//! `audit watch`.

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::{Value, json};
use zledger_client::api::Uuid;
use zledger_config::{ClusterFile, write_json};
use zledger_state::rules::derive_successor;
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::history::*;
use crate::servers::{Run, Servers};

fn run_watch(servers: &Servers, options: &str) -> Run {
    servers.run_audit(
        format!("watch --cluster cluster.json --state state --once {options}").trim_end(),
    )
}

/// Requires findings, and that the state file stays as it is.
#[track_caller]
fn expect_findings(servers: &Servers, regions: &[&str], kind: &str, text: &str) {
    let state = fs::read(servers.get_path("state")).ok();
    run_watch(servers, "").expect_findings(regions, kind, text);
    assert_eq!(fs::read(servers.get_path("state")).ok(), state);
}

impl Run {
    /// Requires `count` findings that accuse no region, each of `kind` and containing `text`.
    #[track_caller]
    pub fn expect_unattributed(&self, count: usize, kind: &str, text: &str) {
        assert_eq!(self.status, 3, "{self:?}");
        let report: Value = serde_json::from_str(self.stdout.lines().last().unwrap()).unwrap();
        let findings = report["findings"].as_array().unwrap();
        assert_eq!(findings.len(), count, "{self:?}");
        for finding in findings {
            assert!(finding["region"].is_null() && finding["kind"] == kind, "{self:?}");
            assert!(finding["detail"].as_str().unwrap().contains(text), "{self:?}");
        }
    }
}

fn start_and_pin(round_count: u8) -> Servers {
    let servers = Servers::start(execute_rounds(round_count));
    assert_eq!(run_watch(&servers, "").expect_success()["checkpoint"], round_count);
    servers
}

fn repeat_signature(certified: &mut Option<Arc<CertifiedHead>>) {
    let signatures = &mut Arc::make_mut(certified.as_mut().unwrap()).signatures;
    signatures[1] = signatures[0];
}

/// Replaces the first replica of `fra` by a socket that never answers.
fn make_first_replica_hang(servers: &Servers) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let path = servers.get_path("cluster.json");
    let mut file = ClusterFile::load(&path).unwrap();
    file.regions.get_mut("fra").unwrap().replicas[0].url =
        format!("https://{}", listener.local_addr().unwrap());
    file.save(&path).unwrap();
    listener
}

#[test]
fn round_completes_if_the_first_replica_hangs() {
    let servers = start_and_pin(2);
    let _listener = make_first_replica_hang(&servers);
    let report = run_watch(&servers, "--timeout 2").expect_success();
    assert_eq!(report["regions"]["fra"]["replica_count"], 2, "{report}");
}

#[test]
fn round_completes_if_a_replica_is_removed_after_it_signed() {
    let servers = start_and_pin(2);
    servers.serve_chains(&execute_rounds(3));
    (0..2).for_each(|replica| servers.lock_replica(FRA, replica).refuses_member_sets = true);
    let report = run_watch(&servers, "").expect_success();
    assert_eq!(report["regions"]["fra"]["replica_count"], 3, "{report}");
    assert!(report["regions"]["fra"]["unavailable"].is_null(), "{report}");
}

#[test]
fn watchers_with_different_member_sets_prove_a_fork() {
    let (chains, servers) = (execute_rounds(2), start_and_pin(2));
    let chain = &chains[0];
    for (name, removed) in [("other", 1), ("state", 2)] {
        let membership = Membership::new(&chain.genesis, chain.region);
        let set = derive_successor(&membership, &MemberChange::Remove(removed), 1000).unwrap();
        let signatures =
            (0..2).map(|replica| chain.create_signer(replica).sign(set.compute_hash())).collect();
        let endorsed = EndorsedMemberSet { set, signatures };
        let mut state: Value = zledger_config::read_json(&servers.get_path("state")).unwrap();
        state["member_sets"] = json!([BASE64_STANDARD.encode(endorsed.encode())]);
        write_json(&servers.get_path(name), &state).unwrap();
    }
    run_watch(&servers, "").expect_success();
    let text = "two different successors";
    run_watch(&servers, "--compare other").expect_findings(&["sg"], "fork", text);
    servers.verify_evidence("state.evidence.json").expect_findings(&["sg"], "fork", text);
}

/// The attacks that other verifiers have accepted: a proof that is checked only in part, and a
/// server that chooses what it is checked against.
#[test]
fn pinned_checkpoint_survives_every_rewritten_offer() {
    let servers = start_and_pin(10);
    let root = run_watch(&servers, "").expect_success()["root"].as_str().unwrap().to_owned();
    let [t5, t6] = [5, 6].map(|round| Uuid::from(create_id(round, 0)));
    let fetch_proof = |id| {
        let client = servers.create_client();
        json!(servers.runtime.block_on(client.get_proof("sg", id, None, Some(10))).unwrap())
    };
    let verify_t5 = |proof| {
        write_json(&servers.get_path("proof"), &proof).unwrap();
        servers.run_audit(&format!("verify-proof proof --root {root} --transfer {t5}"))
    };
    assert_eq!(verify_t5(fetch_proof(t5)).status, 0);

    // Another amount: in the readable copy alone, then in the event and every hash above it.
    let mut proof = fetch_proof(t5);
    proof["transfer"]["amount"] = "101".into();
    verify_t5(proof).expect_error("`transfer.amount` is \"101\"");
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 10));
    verify_t5(fetch_proof(t5)).expect_error("checkpoint 10 is not the last leaf");

    // Another transfer's valid proof.
    servers.serve_chains(&execute_rounds(10));
    verify_t5(fetch_proof(t6)).expect_error(&format!("is of transfer {t6}; expected {t5}"));

    // A properly signed checkpoint 12 over a changed middle block, then under a new ledger id.
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 12));
    expect_findings(&servers, &NAMES, "fork", "up to block");
    servers.verify_evidence("state.evidence.json").expect_findings(&["sg"], "fork", "up to block");
    servers.serve_chains(&execute_forked_rounds(create_genesis(9), 12));
    expect_findings(&servers, &NAMES, "invalid_reply", "signature");
    write_json(&servers.get_path("new-root"), &create_genesis(9)).unwrap();
    run_watch(&servers, "--trust-root new-root").expect_error("the trust root's id is");

    // Checkpoint 9 as the latest.
    servers.serve_chains(&execute_rounds(9));
    expect_findings(&servers, &NAMES, "rollback", "later signed");
    servers.verify_evidence("state.evidence.json").expect_findings(&["sg"], "rollback", "");

    // One signature repeated to fill the quorum: of the latest head, then in checkpoint 12.
    servers.serve_chains(&execute_rounds(12));
    servers.edit_region(FRA, |served| repeat_signature(&mut served.chain.head));
    expect_findings(&servers, &["fra"], "invalid_reply", "majority of distinct replicas");
    let mut chains = execute_rounds(12);
    chains.iter_mut().for_each(|chain| repeat_signature(&mut chain.checkpoints[11].cut.0[0]));
    servers.serve_chains(&chains);
    expect_findings(&servers, &["va"], "invalid_checkpoint", "uncertified head of sg");

    // A shortened or empty path.
    for length in [1, 0] {
        servers.serve_chains(&execute_rounds(12));
        servers.edit_region(SG, |served| served.max_proof_length = length);
        expect_findings(&servers, &["sg"], "invalid_reply", "consistency proof");
        verify_t5(fetch_proof(t5)).expect_error("the block is not under its region's head");
    }

    servers.serve_chains(&execute_rounds(10));
    assert_eq!(run_watch(&servers, "").expect_success()["root"], root);
    servers.serve_chains(&execute_rounds(12));
    assert_eq!(run_watch(&servers, "").expect_success()["checkpoint"], 12);
}

#[test]
fn unreachable_region_fails_a_single_round_and_is_no_finding() {
    let servers = start_and_pin(6);
    servers.serve_chains(&execute_rounds(8));
    let stale_chains = execute_rounds(2);
    let mut stale = servers.lock_replica(SG, 1);
    (stale.chain, stale.has_quorum) = (stale_chains[0].clone(), false);
    drop(stale);
    servers.lock_replica(SG, 2).chain.head = stale_chains[0].head.clone();
    servers.edit_region(FRA, |served| served.has_quorum = false);
    let run = run_watch(&servers, "--timeout 1");
    run.expect_error("these regions were not checked: fra\n");
    let report: Value = serde_json::from_str(&run.stdout).unwrap();
    assert_eq!(
        (&report["checkpoint"], &report["regions"]["sg"]["replica_count"]),
        (&json!(8), &json!(2))
    );
    assert!(report["regions"]["fra"]["unavailable"].is_string(), "{report}");

    // The heads that the checkpoints had of the unreachable region are held against it later.
    servers.serve_chains(&execute_rounds(7)[1..2]);
    expect_findings(&servers, &["fra"], "rollback", "a certified head");
    (0..3)
        .for_each(|index| servers.edit_region(RegionId(index), |served| served.has_quorum = false));
    run_watch(&servers, "--timeout 1").expect_error("were not checked: fra, sg, va");
}

#[test]
fn one_replica_with_another_history_is_found_without_a_pin() {
    let servers = Servers::start(execute_rounds(6));
    servers.lock_replica(SG, 2).chain = execute_forked_rounds(create_genesis(1), 6).remove(0);
    expect_findings(&servers, &["sg"], "fork", "");
    servers.verify_evidence("state.evidence.json").expect_findings(&["sg"], "fork", "");
}

#[test]
fn region_with_another_global_tree_is_not_accused() {
    let servers = Servers::start(execute_rounds(6));
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 6)[1..2]);
    run_watch(&servers, "").expect_unattributed(2, "diverged_checkpoints", "up to checkpoint 6");
    let run = servers.verify_evidence("state.evidence.json");
    run.expect_unattributed(1, "diverged_checkpoints", "fra");
}

#[test]
fn region_that_disowns_its_head_in_a_checkpoint_is_named() {
    let servers = Servers::start(execute_rounds(6));
    let mut forked = execute_forked_rounds(create_genesis(1), 5).remove(0);
    forked.checkpoints.truncate(4);
    servers.serve_chains(&[forked]);
    expect_findings(&servers, &["sg"], "fork", "a certified head");
}

#[test]
fn history_shown_to_another_watcher_is_compared() {
    let servers = start_and_pin(6);
    fs::rename(servers.get_path("state"), servers.get_path("other")).unwrap();
    run_watch(&servers, "--compare other").expect_success();
    fs::remove_file(servers.get_path("state")).unwrap();
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 7));
    run_watch(&servers, "").expect_success();
    run_watch(&servers, "--compare other").expect_findings(&NAMES, "fork", "");
}

#[test]
fn repeated_statement_and_unbalanced_head_are_findings() {
    let servers = start_and_pin(3);
    servers.lock_replica(SG, 1).fixed_nonce = Some(Hash::default());
    expect_findings(&servers, &["sg"], "invalid_reply", "another region or nonce");

    servers.serve_chains(&execute_rounds(4));
    servers.edit_region(FRA, |served| {
        let mut head = served.chain.head.as_ref().unwrap().head.clone();
        head.totals.values_mut().for_each(|totals| totals.available += 1);
        served.chain.head = Some(served.chain.certify_head(head));
    });
    expect_findings(&servers, &["fra"], "invalid_head", "does not balance");
    servers.verify_evidence("state.evidence.json").expect_findings(&["fra"], "invalid_head", "");
}

#[test]
fn alarm_convicts_the_accused_only_with_valid_evidence() {
    let servers = start_and_pin(6);
    let get_head = |chains: Vec<Chain>| chains[0].head.clone().unwrap();
    let raise_alarm = |other_head| {
        let evidence = vec![get_head(execute_rounds(6)), other_head];
        let alarm = Alarm { region: SG, kind: AlarmKind::Fork, evidence, proof: None };
        servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm)];
        let client = servers.create_client().pin_replica("fra", 1).unwrap();
        let status = servers.runtime.block_on(client.get_status("fra")).unwrap();
        write_json(&servers.get_path("alarm"), &status.alarms[0]).unwrap();
    };
    raise_alarm(get_head(execute_rounds(7)));
    expect_findings(&servers, &["fra"], "invalid_reply", "an alarm from replica 1");
    servers.verify_evidence("alarm").expect_error("does not prove an alarm");

    raise_alarm(get_head(execute_forked_rounds(create_genesis(1), 6)));
    expect_findings(&servers, &["sg"], "fork", "cannot be on one chain");
    servers.verify_evidence("alarm").expect_findings(&["sg"], "fork", "");
}

/// An honest region raises these, so they are no invalid replies.
#[test]
fn alarm_that_only_its_finder_can_check_does_not_convict_the_finder() {
    let servers = start_and_pin(6);
    let evidence = vec![execute_rounds(6)[0].head.clone().unwrap()];
    let alarm = Alarm { region: SG, kind: AlarmKind::InvalidHead, evidence, proof: None };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm)];
    expect_findings(&servers, &["sg"], "alarm", "either region may be at fault");

    let alarm = Alarm { region: FRA, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm.clone())];
    expect_findings(&servers, &["fra"], "alarm", "lost a member set");
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(Alarm { region: SG, ..alarm })];
    expect_findings(&servers, &["sg"], "alarm", "fra reports that the region admitted");
}

#[test]
fn alarm_that_cannot_be_verified_fails_the_round_and_accuses_no_region() {
    let (servers, chain) = (start_and_pin(6), execute_rounds(6).remove(0));
    let mut unknown_keys = chain.head.clone().unwrap();
    Arc::make_mut(&mut unknown_keys).signatures[0].r[0] ^= 1;
    let evidence = vec![chain.head.clone().unwrap(), unknown_keys];
    let alarm = Alarm { region: SG, kind: AlarmKind::Fork, evidence, proof: None };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm.clone())];
    servers.lock_replica(FRA, 1).refuses_member_sets = true;
    run_watch(&servers, "--timeout 1").expect_unattributed(1, "alarm", "serves its member sets");

    let (peer, stream, channel_batches) = (FRA, Stream::Holds, vec![Vec::new()]);
    let proof =
        ChannelBatchProof { peer, stream, first_index: 0, channel_batches, hashes: Vec::new() };
    let alarm = Alarm { proof: Some(AlarmProof::ChannelBatches(proof)), ..alarm };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm)];
    servers.lock_replica(FRA, 1).refuses_member_sets = false;
    run_watch(&servers, "--credential bank-1").expect_unattributed(1, "alarm", "may read");
}

/// `sg` goes on with keys that a set has retired, of which only `fra` knows.
#[test]
fn key_that_another_region_knows_as_retired_is_refused() {
    let mut chains = execute_rounds(6);
    let genesis = Genesis::clone(&chains[1].genesis);
    genesis.add_member_set(&chains[0].retire_keys(2)).unwrap();
    chains[1].genesis = Arc::new(genesis);
    // A checkpoint would show the retired keys too.
    for chain in &mut chains {
        chain.checkpoints.clear();
        let head = Head {
            checkpoints: chain.build_tree(AuditTree::Checkpoints).head(),
            ..chain.head.take().unwrap().head.clone()
        };
        chain.head = Some(chain.certify_head(head));
    }
    let servers = Servers::start(chains);
    // The answers of `sg` then arrive before the set does.
    let _listener = make_first_replica_hang(&servers);
    run_watch(&servers, "--timeout 2").expect_findings(&["sg"], "invalid_reply", "");
}
