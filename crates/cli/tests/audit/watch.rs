//! `audit watch`.

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::{Value, json};
use zledger_audit::{SignedCommitment, WatchState, decode_evidence};
use zledger_client::api::Uuid;
use zledger_config::{ClusterFile, write_json};
use zledger_merkle::compute_tree_head;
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

/// Requires findings about `regions`, which keep their pins. See [`expect_round`].
#[track_caller]
fn expect_findings(servers: &Servers, regions: &[&str], kind: &str, text: &str) {
    expect_round(servers, regions, |run| run.expect_findings(regions, kind, text));
}

/// Requires a finding about `region` from a replica's alarm, while all chains pass their checks.
#[track_caller]
fn expect_alarm_finding(servers: &Servers, region: &str, kind: &str, text: &str) {
    expect_round(servers, &[], |run| run.expect_findings(&[region], kind, text));
}

/// Requires that a round with a finding changes nothing in the state file but the pins of the
/// regions outside `failed_regions`, which must be exactly on their chains, and that the next round
/// has the same result. Then restores the file, so that the test can serve shorter chains.
#[track_caller]
fn expect_round(servers: &Servers, failed_regions: &[&str], check_run: impl Fn(Run)) {
    let path = servers.get_path("state");
    let saved = fs::read(&path).ok();
    if saved.is_none() {
        let genesis = create_genesis(1);
        WatchState::new(&genesis).save(&path, &genesis).unwrap();
    }
    let before: Value = zledger_config::read_json(&path).unwrap();
    let restore_state = || match &saved {
        Some(bytes) => fs::write(&path, bytes).unwrap(),
        None => fs::remove_file(&path).unwrap(),
    };
    restore_state();
    for _ in 0..2 {
        check_run(run_watch(servers, ""));
        if failed_regions == NAMES {
            assert_eq!(fs::read(&path).ok(), saved);
        }
        let mut after: Value = zledger_config::read_json(&path).unwrap();
        for (index, name) in (0..).zip(NAMES).filter(|it| !failed_regions.contains(&it.1)) {
            let pins = &mut after["witnesses"][name];
            expect_current_pins(&servers.lock_replica(RegionId(index), 0).chain, pins);
            *pins = before["witnesses"][name].clone();
        }
        assert_eq!(after, before);
    }
    restore_state();
}

/// Requires that each of `pins` is a prefix of `chain`, and that the highest is all of it.
#[track_caller]
fn expect_current_pins(chain: &Chain, pins: &Value) {
    let decode_pin =
        |it: &Value| decode_evidence::<SignedCommitment>(it.as_str().unwrap()).unwrap();
    let pins = Vec::from_iter(pins.as_array().unwrap().iter().map(decode_pin));
    for name in [AuditTree::Blocks, AuditTree::Checkpoints] {
        let (tree, claims) =
            (chain.build_tree(name), pins.iter().filter_map(|it| it.get_tree(name)));
        assert_eq!(claims.clone().max_by_key(|it| it.size), Some(tree.head()));
        claims.for_each(|it| assert_eq!(compute_tree_head(&tree, it.size), Ok(it)));
    }
}

impl Run {
    /// Requires exactly the `expected` findings, each as `REGION KIND`, sorted.
    #[track_caller]
    pub fn expect_mixed_findings(&self, expected: &[&str]) {
        assert_eq!(self.status, 3, "{self:?}");
        let report: Value = serde_json::from_str(self.stdout.lines().last().unwrap()).unwrap();
        let describe = |it: &Value| format!("{} {}", it["region"], it["kind"]).replace('"', "");
        let mut actual =
            Vec::from_iter(report["findings"].as_array().unwrap().iter().map(describe));
        actual.sort();
        assert_eq!(actual, expected, "{self:?}");
    }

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
fn bank_watches_the_signed_trees_without_any_head() {
    let servers = Servers::start(execute_rounds(6));
    let report = run_watch(&servers, "--credential bank-1").expect_success();
    assert_eq!(report["are_heads_withheld"], true);
    assert_eq!(report["regions"]["sg"]["certified_height"], Value::Null);

    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 6));
    let run = run_watch(&servers, "--credential bank-1");
    assert!(run.status == 3 && run.stderr.contains("fork in region sg"), "{run:?}");

    servers.serve_chains(&execute_rounds(6));
    let full_report = run_watch(&servers, "").expect_success();
    assert_eq!(full_report["are_heads_withheld"], false);
    assert_eq!((&report["checkpoint"], &report["root"]), (&json!(6), &full_report["root"]));
}

#[test]
fn round_completes_if_the_first_replica_hangs() {
    let servers = start_and_pin(2);
    let _listener = make_first_replica_hang(&servers);
    let report = run_watch(&servers, "--timeout 8").expect_success();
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
    let state = fs::read(servers.get_path("state")).unwrap();
    run_watch(&servers, "").expect_unattributed(1, "invalid_reply", "signature");
    assert_eq!(fs::read(servers.get_path("state")).unwrap(), state);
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
    let run = run_watch(&servers, "--timeout 8");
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
    run_watch(&servers, "--timeout 8").expect_error("were not checked: fra, sg, va");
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
        let client = servers.create_client_as("auditor").pin_replica("fra", 1).unwrap();
        let status = servers.runtime.block_on(client.get_status("fra")).unwrap();
        write_json(&servers.get_path("alarm"), &status.alarms[0]).unwrap();
    };
    raise_alarm(get_head(execute_rounds(7)));
    expect_alarm_finding(&servers, "fra", "invalid_reply", "an alarm from replica 1");
    servers.verify_evidence("alarm").expect_error("does not prove an alarm");

    raise_alarm(get_head(execute_forked_rounds(create_genesis(1), 6)));
    expect_alarm_finding(&servers, "sg", "fork", "cannot be on one chain");
    servers.verify_evidence("alarm").expect_findings(&["sg"], "fork", "");
    // The heads of the evidence have the sums of other banks' transfers.
    run_watch(&servers, "--credential bank-1").expect_unattributed(1, "alarm", "may read");

    let alarm = fs::read_to_string(servers.get_path("alarm")).unwrap();
    fs::write(servers.get_path("alarm"), alarm.replace("\"fork\"", "\"rollback\"")).unwrap();
    servers.verify_evidence("alarm").expect_error("`kind` is \"rollback\"");
}

/// An honest region raises these, so they are no invalid replies.
#[test]
fn alarm_that_only_its_finder_can_check_does_not_convict_the_finder() {
    let servers = start_and_pin(6);
    let evidence = vec![execute_rounds(6)[0].head.clone().unwrap()];
    let alarm = Alarm { region: SG, kind: AlarmKind::InvalidHead, evidence, proof: None };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm)];
    expect_alarm_finding(&servers, "sg", "alarm", "either region may be at fault");

    let alarm = Alarm { region: FRA, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(alarm.clone())];
    expect_alarm_finding(&servers, "fra", "alarm", "lost a member set");
    servers.lock_replica(FRA, 1).alarms = vec![Arc::new(Alarm { region: SG, ..alarm })];
    expect_alarm_finding(&servers, "sg", "alarm", "fra reports that the region admitted");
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
    run_watch(&servers, "--timeout 8").expect_unattributed(1, "alarm", "serves its member sets");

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
    run_watch(&servers, "--timeout 8").expect_findings(&["sg"], "invalid_reply", "");
}

#[test]
fn damaged_checkpoints_in_the_state_file_are_refused_and_accuse_no_region() {
    let servers = start_and_pin(6);
    let state: Value = zledger_config::read_json(&servers.get_path("state")).unwrap();
    let checkpoint = Checkpoint { time_ms: 1, ..execute_rounds(6)[0].checkpoints[5].clone() };
    for (pointer, value) in [
        ("/checkpoint_tree/subtree_roots/0", json!(Hash::default())),
        ("/last_checkpoint", json!(BASE64_STANDARD.encode(checkpoint.encode()))),
        ("/last_checkpoint", Value::Null),
        ("/previous_checkpoint_tree/subtree_roots/1", json!(Hash::default())),
        (
            "/previous_checkpoint_tree",
            json!({"size": u64::MAX, "subtree_roots": vec![Hash::default(); 64]}),
        ),
        ("/witnesses", json!({})),
    ] {
        let mut corrupted = state.clone();
        *corrupted.pointer_mut(pointer).unwrap() = value;
        write_json(&servers.get_path("state"), &corrupted).unwrap();
        run_watch(&servers, "").expect_error("the watch state in state is invalid");
    }
}

#[test]
fn state_file_of_version_1_keeps_its_pins() {
    let servers = start_and_pin(6);
    let mut state: Value = zledger_config::read_json(&servers.get_path("state")).unwrap();
    state["version"] = 1.into();
    state.as_object_mut().unwrap().remove("previous_checkpoint_tree");
    write_json(&servers.get_path("state"), &state).unwrap();
    servers.serve_chains(&execute_rounds(5));
    expect_findings(&servers, &NAMES, "rollback", "later signed");
    servers.serve_chains(&execute_rounds(8));
    assert_eq!(run_watch(&servers, "").expect_success()["checkpoint"], 8);
}

#[test]
fn state_file_of_an_incomplete_round_is_valid() {
    let servers = start_and_pin(2);
    servers.serve_chains(&execute_rounds(9));
    (0..3).for_each(|it| servers.edit_region(RegionId(it), |served| served.max_page_start = 3));
    run_watch(&servers, "--timeout 8").expect_error("were not checked");
    servers.serve_chains(&execute_rounds(9));
    assert_eq!(run_watch(&servers, "").expect_success()["checkpoint"], 9);
}

#[test]
fn replica_that_no_url_leads_to_is_named() {
    let servers = start_and_pin(2);
    let path = servers.get_path("cluster.json");
    let mut file = ClusterFile::load(&path).unwrap();
    let replicas = &mut file.regions.get_mut("fra").unwrap().replicas;
    replicas[2].url = replicas[0].url.clone();
    file.save(&path).unwrap();
    let regions = &run_watch(&servers, "").expect_success()["regions"];
    assert_eq!(regions["fra"]["replica_count"], 2);
    assert_eq!(
        NAMES.map(|it| &regions[it]["unchecked_replicas"]),
        [&json!([]), &json!([2]), &json!([])]
    );
}

#[test]
fn admission_of_a_rollback_does_not_hide_its_evidence() {
    let servers = Servers::start(execute_rounds(6));
    servers.serve_chains(&execute_rounds(4)[..1]);
    let alarm = Alarm { region: SG, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    servers.lock_replica(SG, 0).alarms = vec![Arc::new(alarm)];
    expect_findings(&servers, &["sg"], "rollback", "a certified head");
    servers.verify_evidence("state.evidence.json").expect_findings(&["sg"], "rollback", "");
}

#[test]
fn replicas_of_a_forked_region_are_not_called_unreachable() {
    let servers = start_and_pin(10);
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 10));
    let run = servers.run_audit_as_text("watch --cluster cluster.json --state state --once");
    assert_eq!(run.status, 3, "{run:?}");
    assert!(!run.stdout.contains("answered at no URL"), "{run:?}");
}

/// Returns an alarm with evidence about `sg`, whose heads are those of round 6.
pub fn create_fork_alarm() -> Arc<Alarm> {
    let chains = [execute_rounds(6), execute_forked_rounds(create_genesis(1), 6)];
    let evidence = chains.map(|it| it[0].head.clone().unwrap()).into();
    Arc::new(Alarm { region: SG, kind: AlarmKind::Fork, evidence, proof: None })
}

#[test]
fn alarm_about_one_region_does_not_hide_the_rollback_of_another() {
    let admission = Alarm { region: SG, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    for (alarm, expected) in [(Arc::new(admission), "sg alarm"), (create_fork_alarm(), "sg fork")] {
        let servers = start_and_pin(2);
        servers.serve_chains(&execute_rounds(8));
        servers.serve_chains(&execute_rounds(4)[1..2]);
        servers.lock_replica(SG, 0).alarms = vec![alarm];
        run_watch(&servers, "").expect_mixed_findings(&["fra rollback", expected]);
        servers.verify_evidence("state.evidence.json").expect_findings(&["fra"], "rollback", "");
    }
}

/// No checkpoint has the blocks that `fra` loses, so only the pins of the second round witness them.
#[test]
fn permanent_finding_does_not_stop_the_pins_of_other_regions() {
    let servers = start_and_pin(4);
    servers.serve_chains(&execute_rounds(3)[..1]);
    servers.edit_region(FRA, |served| served.chain.blocks = execute_rounds(5).remove(1).blocks);
    run_watch(&servers, "").expect_mixed_findings(&["sg rollback"]);
    servers.serve_chains(&execute_rounds(4)[1..2]);
    run_watch(&servers, "").expect_mixed_findings(&["fra rollback", "sg rollback"]);
}

/// `sg` loses blocks, and then retires the keys of the lost heads in the checkpoints.
#[test]
fn key_rotation_below_a_lost_head_does_not_hide_the_rollback_of_another_region() {
    let servers = Servers::start(execute_rounds(12));
    let mut chains = vec![execute_rounds(2).remove(0), execute_rounds(10).remove(1)];
    chains[0].rotate_keys(8);
    servers.serve_chains(&chains);
    run_watch(&servers, "").expect_mixed_findings(&["fra rollback", "sg rollback"]);
}

#[test]
fn fork_of_member_sets_does_not_hide_the_rollback_of_another_region() {
    let (servers, mut chains) = (start_and_pin(6), execute_rounds(6));
    chains[1] = execute_rounds(4).remove(1);
    let set = chains[0].retire_keys(1000);
    Arc::make_mut(&mut chains[2].genesis).add_member_set(&set).unwrap();
    let mut state: Value = zledger_config::read_json(&servers.get_path("state")).unwrap();
    state["member_sets"] = json!([BASE64_STANDARD.encode(chains[0].retire_keys(1001).encode())]);
    write_json(&servers.get_path("state"), &state).unwrap();
    servers.serve_chains(&chains);
    let run = run_watch(&servers, "");
    run.expect_mixed_findings(&["fra rollback", "sg fork"]);
    let report: Value = serde_json::from_str(&run.stdout).unwrap();
    assert_eq!(report["regions"]["va"]["replica_count"], 3);
}

/// Makes the last URL of `fra` lead to a replica of `va`.
pub fn misdirect_last_url(servers: &Servers) {
    let path = servers.get_path("cluster.json");
    let mut file = ClusterFile::load(&path).unwrap();
    file.regions.get_mut("fra").unwrap().replicas[2].url =
        file.regions["va"].replicas[2].url.clone();
    file.save(&path).unwrap();
}

#[test]
fn url_of_another_region_accuses_no_region() {
    let servers = start_and_pin(2);
    misdirect_last_url(&servers);
    let report = run_watch(&servers, "").expect_success();
    assert_eq!(report["regions"]["fra"]["unchecked_replicas"], json!([2]));
}

#[test]
fn url_of_another_ledger_accuses_no_region() {
    let servers = start_and_pin(2);
    servers.lock_replica(FRA, 2).chain = execute_forked_rounds(create_genesis(9), 2).remove(1);
    run_watch(&servers, "").expect_unattributed(1, "invalid_reply", "of the same ledger");
}
