//! `audit verify-receipt --cluster` and `audit verify-evidence`.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::json;
use zledger_audit::{Challenge, Evidence, SignedCommitment};
use zledger_config::{read_json, write_json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::history::*;
use crate::servers::{Run, Servers};

/// Serves 8 rounds, and saves the replies for two transfers of each of rounds 2 to 6.
fn start_with_receipts() -> Servers {
    let servers = Servers::start(execute_rounds(8));
    let client = servers.create_client();
    let lines = (2..=6).flat_map(|round| [create_id(round, 0), create_id(round, 1)]).map(|id| {
        let reply = servers.runtime.block_on(client.get_transfer("sg", id.into(), None));
        format!("{}\n", json!(reply.unwrap()))
    });
    std::fs::write(servers.get_path("replies"), lines.collect::<String>()).unwrap();
    servers
}

fn verify_receipts(servers: &Servers, options: &str) -> Run {
    let command = "verify-receipt replies --trust-root trust-root.json --cluster cluster.json";
    servers.run_audit(
        format!("{command} --credential bank-1 --evidence evidence {options}").trim_end(),
    )
}

fn read_evidence(servers: &Servers) -> Evidence {
    let document: serde_json::Value = read_json(&servers.get_path("evidence")).unwrap();
    Evidence::decode(&BASE64_STANDARD.decode(document["evidence"].as_str().unwrap()).unwrap())
        .unwrap()
}

#[test]
fn bank_checks_its_receipts_against_the_chain() {
    let servers = start_with_receipts();
    let mut stale = servers.lock_replica(SG, 0);
    (stale.chain, stale.has_quorum) = (execute_rounds(1).remove(0), false);
    drop(stale);
    let run = verify_receipts(&servers, "");
    assert_eq!((run.status, run.stdout.lines().count()), (0, 10), "{run:?}");

    servers.edit_region(SG, |served| served.has_quorum = false);
    verify_receipts(&servers, "--timeout 8").expect_error("region sg did not answer");
    assert!(!servers.get_path("evidence").exists());
}

#[test]
fn offline_check_uses_the_saved_member_sets_and_states_its_limit() {
    let servers = start_with_receipts();
    let verify_offline = || {
        let mut zledger = std::process::Command::new(env!("CARGO_BIN_EXE_zledger"));
        zledger.args(["audit", "verify-receipt", "replies", "--trust-root", "trust-root.json"]);
        zledger.current_dir(servers.get_path("")).output().unwrap()
    };
    let summary = String::from_utf8(verify_offline().stdout).unwrap();
    assert!(summary.contains("whether a key was retired after member set 0 of sg"), "{summary}");

    let mut document =
        json!(servers.runtime.block_on(servers.create_client().get_member_sets("sg")).unwrap());
    document["sets"] =
        json!([BASE64_STANDARD.encode(execute_rounds(1)[0].retire_keys(2).encode())]);
    write_json(&servers.get_path("replies.member-sets-sg-1.json"), &document).unwrap();
    let output = verify_offline();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && message.contains("signature"), "{message}");
}

#[test]
fn contradicted_receipt_yields_evidence() {
    let servers = start_with_receipts();
    servers.serve_chains(&execute_forked_rounds(create_genesis(1), 8));
    let (run, id) = (verify_receipts(&servers, ""), create_id(5, 0).to_string());
    run.expect_findings(&["sg"], "fork", &id);
    assert_eq!(run.stdout.lines().count(), 1, "no result is reported as verified");
    servers.verify_evidence("evidence").expect_findings(&["sg"], "fork", &id);

    let mut document: serde_json::Value = read_json(&servers.get_path("evidence")).unwrap();
    document["region"] = "fra".into();
    write_json(&servers.get_path("framed"), &document).unwrap();
    servers.verify_evidence("framed").expect_error("`region` is \"fra\"");
}

#[test]
fn missing_receipt_yields_evidence() {
    let servers = start_with_receipts();
    servers.serve_chains(&execute_rounds(5));
    let id = create_id(6, 0).to_string();
    verify_receipts(&servers, "").expect_findings(&["sg"], "rollback", &id);
    servers.verify_evidence("evidence").expect_findings(&["sg"], "rollback", &id);
}

#[test]
fn invalid_inclusion_proof_is_a_finding_without_evidence() {
    let servers = start_with_receipts();
    servers.edit_region(SG, |served| served.max_proof_length = 2);
    verify_receipts(&servers, "").expect_findings(&["sg"], "invalid_reply", "the proof of block");
    assert!(!servers.get_path("evidence").exists());
}

/// Whatever an honest region signs, at whichever time, cannot be assembled into evidence.
#[test]
fn honest_signatures_prove_no_fault() {
    let servers = start_with_receipts();
    servers.serve_chains(&execute_rounds(5));
    verify_receipts(&servers, "");
    let Evidence::Rollback { commitment, .. } = read_evidence(&servers) else { panic!() };
    let SignedCommitment::Receipt(receipt) = commitment.clone() else { panic!() };
    let sign_statement = |chain: &Chain, challenge: &Challenge| {
        let [blocks, checkpoints] =
            [AuditTree::Blocks, AuditTree::Checkpoints].map(|tree| chain.build_tree(tree).head());
        let statement = TreeHeadClaim {
            region: chain.region,
            nonce: challenge.compute_hash(),
            blocks,
            checkpoints,
        };
        SignedTreeHead {
            statement,
            signature: chain.create_signer(0).sign(statement.compute_hash()),
        }
    };
    let (early, late) = (execute_rounds(5), execute_rounds(8));
    let (unbound, bound) = (Challenge::new(&[]), Challenge::new(std::slice::from_ref(&commitment)));
    let (early_statement, statement) =
        (sign_statement(&early[0], &unbound), sign_statement(&late[0], &bound));
    let claim_rollback = |challenge: &Challenge, statement| Evidence::Rollback {
        commitment: commitment.clone(),
        challenge: challenge.clone(),
        statement,
    };
    let tree = late[0].build_tree(AuditTree::Blocks);
    let claim_contradiction = |height: u64| {
        let Ok(path) = zledger_merkle::prove_inclusion(&tree, height - 1, tree.head().size);
        let header = HeaderProof { header: late[0].blocks[height as usize - 1].header, path };
        Evidence::ContradictedReceipt { receipt: receipt.clone(), statement, header }
    };
    let claim_fork = |earlier: SignedTreeHead, size| {
        let Ok(prefix) = PrefixProof::create(&tree, size, tree.head().size);
        Evidence::Fork {
            tree: AuditTree::Blocks,
            commitment: SignedCommitment::Statement(earlier),
            statement,
            prefix,
        }
    };
    let early_size = early_statement.statement.blocks.size;
    let cases = [
        (claim_rollback(&unbound, early_statement), "the nonce does not show"),
        (claim_rollback(&bound, early_statement), "the nonce does not show"),
        (claim_rollback(&bound, statement), "the statement covers the witness"),
        (claim_rollback(&bound, sign_statement(&early[1], &bound)), "different regions"),
        (claim_contradiction(receipt.header.height), "contains the receipt's block"),
        (claim_contradiction(receipt.header.height + 1), "invalid proof"),
        (claim_fork(early_statement, early_size), "is a prefix"),
        (claim_fork(early_statement, early_size - 1), "invalid proof"),
        (claim_fork(sign_statement(&early[1], &unbound), early_size), "different regions"),
    ];
    for (evidence, expected) in cases {
        let error = evidence.verify(&late[0].genesis).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}; expected {expected}");
    }
}

#[test]
fn routes_name_the_parameter_that_is_out_of_range() {
    let servers = Servers::start(execute_rounds(1));
    let too_many = format!("headers?heights={}&size=4", ["1"; 257].join(","));
    let cases = [
        ("statement?nonce=12", "nonce"),
        ("headers?heights=0&size=4", "heights"),
        ("headers?heights=1,5&size=4", "heights"),
        ("headers?heights=&size=4", "heights"),
        (&too_many, "heights"),
        ("consistency?tree=blocks&old_sizes=5&new_size=4", "old_sizes"),
        ("consistency?tree=events&old_sizes=1&new_size=4", "tree"),
        ("checkpoints?first=0&last=1", "first"),
        ("checkpoints?first=2&last=1", "first"),
    ];
    let client = servers.create_client_as("auditor");
    for (route, field) in cases {
        let path = format!("/v1/audit/{route}");
        let reply = client.send_raw_request("sg", zledger_client::Method::GET, &path, "");
        let error = servers.runtime.block_on(reply).unwrap_err();
        let problem = error.get_problem().unwrap();
        assert_eq!((problem.status, problem.field.as_deref()), (400, Some(field)), "{route}");
    }
}

/// The region loses blocks and rotates its keys. Its chain is then shorter, or has grown again.
#[test]
fn key_rotation_does_not_hide_lost_blocks() {
    let histories =
        [("rollback", execute_rounds(4)), ("fork", execute_forked_rounds(create_genesis(1), 9))];
    for (kind, mut chains) in histories {
        let servers = start_with_receipts();
        let (watch, export) = ("watch --state state --once", "export --output export");
        servers.run_audit(watch).expect_success();
        servers.run_audit(export).expect_success();
        chains[0].rotate_keys(16);
        servers.serve_chains(&chains[..1]);
        for (run, evidence_name) in [
            (verify_receipts(&servers, ""), "evidence"),
            (servers.run_audit(watch), "state.evidence.json"),
            (servers.run_audit(export), "export/evidence.json"),
        ] {
            run.expect_findings(&["sg"], kind, "key was retired");
            servers.verify_evidence(evidence_name).expect_findings(
                &["sg"],
                kind,
                "key was retired",
            );
        }
    }
}

#[test]
fn retired_key_is_never_accepted_for_a_block_of_the_chain() {
    let servers = start_with_receipts();
    servers.edit_region(SG, |served| served.chain.rotate_keys(16));
    verify_receipts(&servers, "").expect_error("the receipt is invalid");
    assert!(!servers.get_path("evidence").exists());
}

#[test]
fn receipt_is_neither_valid_nor_invalid_without_the_member_sets_of_its_region() {
    let servers = start_with_receipts();
    servers.edit_region(SG, |served| served.refuses_member_sets = true);
    let run = verify_receipts(&servers, "--timeout 8");
    run.expect_error("region sg did not answer");
    assert_eq!(run.stdout, "");
}

#[test]
fn unreachable_region_does_not_stop_the_check_of_another() {
    let servers = start_with_receipts();
    let (client, id) = (servers.create_client(), create_id(6, 0));
    let reply = servers.runtime.block_on(client.get_transfer("fra", id.into(), None)).unwrap();
    let replies = std::fs::read_to_string(servers.get_path("replies")).unwrap();
    std::fs::write(servers.get_path("replies"), format!("{replies}{}", json!(reply))).unwrap();
    servers.edit_region(SG, |served| served.has_quorum = false);
    let run = verify_receipts(&servers, "");
    run.expect_error("region sg did not answer");
    assert!(run.stdout.lines().count() == 1 && run.stdout.contains("fra:1:1"), "{run:?}");

    servers.edit_region(SG, |served| served.refuses_member_sets = true);
    servers.serve_chains(&execute_rounds(5)[1..2]);
    verify_receipts(&servers, "").expect_findings(&["fra"], "rollback", &id.to_string());
}

#[test]
fn evidence_file_with_an_added_member_is_invalid() {
    let servers = start_with_receipts();
    servers.serve_chains(&execute_rounds(5));
    verify_receipts(&servers, "");
    let mut document: serde_json::Value = read_json(&servers.get_path("evidence")).unwrap();
    document["lost_amount"] = "9".into();
    write_json(&servers.get_path("evidence"), &document).unwrap();
    servers.verify_evidence("evidence").expect_error("`lost_amount` is unknown");
}

/// Appends the reply of `region` for the first transfer of `round` to the saved ones.
fn save_reply(servers: &Servers, region: &str, round: u8) {
    let (client, path) = (servers.create_client(), servers.get_path("replies"));
    let reply = client.get_transfer(region, create_id(round, 0).into(), None);
    let reply = json!(servers.runtime.block_on(reply).unwrap());
    let replies = std::fs::read_to_string(&path).unwrap_or_default();
    std::fs::write(path, format!("{replies}{reply}\n")).unwrap();
}

/// Makes `va` serve a set of `fra` that `fra` has lost, and that retires its keys above height 2.
fn lose_member_set_of_fra(chains: &mut [Chain]) {
    let lost_set = chains[1].retire_keys(2);
    std::sync::Arc::make_mut(&mut chains[2].genesis).add_member_set(&lost_set).unwrap();
}

#[test]
fn lost_member_set_concerns_only_the_receipts_of_its_region() {
    for (kind, text) in [("rollback", "member set 1"), ("fork", "two different successors")] {
        let (servers, mut chains) = (start_with_receipts(), execute_rounds(8));
        lose_member_set_of_fra(&mut chains);
        if kind == "fork" {
            chains[1].rotate_keys(3);
        }
        servers.serve_chains(&chains);
        let run = verify_receipts(&servers, "");
        assert_eq!((run.status, run.stdout.lines().count()), (0, 10), "{run:?}");

        save_reply(&servers, "fra", 6);
        save_reply(&servers, "va", 6);
        let run = verify_receipts(&servers, "");
        run.expect_findings(&["fra"], kind, text);
        let counts = ["sg:1:1", "fra:1:1", "va:1:1"].map(|it| run.stdout.matches(it).count());
        assert_eq!(counts, [10, 0, 1], "{run:?}");
        assert!(run.stderr.contains("not verified: the receipts of fra"), "{run:?}");

        servers.serve_chains(&execute_rounds(5)[..1]);
        let run = verify_receipts(&servers, "");
        run.expect_mixed_findings(&[&format!("fra {kind}"), "sg rollback"]);
    }
}

/// A client keeps working with a region whose lost set it can read from another.
#[test]
fn client_takes_the_member_sets_of_a_region_only_from_that_region() {
    for rotates_again in [false, true] {
        let mut chains = execute_rounds(8);
        lose_member_set_of_fra(&mut chains);
        if rotates_again {
            chains[1].rotate_keys(3);
        }
        let servers = Servers::start(chains);
        for regions in [["va", "fra"], ["fra", "va"]] {
            let client = servers.create_client();
            for region in regions {
                let reply = client.get_transfer(region, create_id(6, 0).into(), None);
                servers.runtime.block_on(reply).unwrap();
            }
        }
    }
}

#[test]
fn running_client_follows_a_fork_of_member_sets_unless_only_retired_keys_endorse_it() {
    for is_followed in [true, false] {
        let (mut lost, mut surviving) = (execute_rounds(8), execute_rounds(8));
        match is_followed {
            true => lost[0].remove_last_replica(2),
            false => lost[0].rotate_keys(2),
        }
        surviving[0].rotate_to_other_keys(3);
        let servers = Servers::start(lost);
        let client = servers.create_client().pin_replica("sg", 0).unwrap();
        let read_transfer =
            || servers.runtime.block_on(client.get_transfer("sg", create_id(6, 0).into(), None));
        read_transfer().unwrap();
        servers.serve_chains(&surviving);
        match read_transfer() {
            Ok(_) => assert!(is_followed),
            Err(error) => {
                assert!(!is_followed && error.to_string().contains("only retired keys"), "{error}")
            }
        }
    }
}

/// The region loses a key rotation with the blocks that the new keys acknowledged, and repeats it.
#[test]
fn saved_member_sets_of_both_sides_of_a_fork_prove_it_and_identify_the_lost_receipt() {
    let (mut lost, mut surviving) = (execute_rounds(8), execute_rounds(4));
    lost[0].rotate_keys(2);
    surviving[0].rotate_to_other_keys(3);
    let servers = Servers::start(lost);
    let save_member_sets = |name: &str| {
        let reply = servers.runtime.block_on(servers.create_client().get_member_sets("sg"));
        let path = servers.get_path(&format!("replies.member-sets-{name}.json"));
        write_json(&path, &reply.unwrap()).unwrap();
    };
    save_reply(&servers, "fra", 3);
    save_reply(&servers, "sg", 6);
    save_member_sets("lost");
    servers.serve_chains(&surviving);
    for _ in 0..2 {
        let run = verify_receipts(&servers, "");
        run.expect_mixed_findings(&["sg fork", "sg rollback"]);
        assert!(run.stderr.contains(&create_id(6, 0).to_string()), "{run:?}");
        servers.verify_evidence("evidence").expect_findings(&["sg"], "fork", "successors");
        save_member_sets("surviving");
    }
    let run = servers.run_audit("verify-receipt replies --trust-root trust-root.json");
    run.expect_findings(&["sg"], "fork", "two different successors");
    assert!(run.stdout.contains("fra:1:1") && !run.stdout.contains("sg:1:1"), "{run:?}");
}

/// No region and no file has the lost set, so its signature cannot be told from a forged one.
#[test]
fn receipt_by_an_unknown_key_fails_the_check_and_hides_no_later_finding() {
    let mut lost = execute_rounds(8);
    lost[0].rotate_keys(2);
    let servers = Servers::start(lost);
    save_reply(&servers, "sg", 3);
    servers.serve_chains(&execute_rounds(8));
    save_reply(&servers, "sg", 6);
    let run = verify_receipts(&servers, "");
    run.expect_error("not verified: reply 1: no known key of sg");
    let id = create_id(6, 0).to_string();
    assert!(run.stdout.lines().count() == 1 && run.stdout.contains(&id), "{run:?}");

    servers.serve_chains(&execute_rounds(5));
    let run = verify_receipts(&servers, "");
    run.expect_findings(&["sg"], "rollback", &id);
    assert!(run.stderr.contains("not verified: reply 1"), "{run:?}");
}

#[test]
fn lost_receipt_of_one_region_does_not_stop_the_check_of_the_others() {
    for retires_key in [false, true] {
        let (servers, mut chains) = (start_with_receipts(), execute_rounds(4));
        save_reply(&servers, "fra", 6);
        save_reply(&servers, "va", 6);
        if retires_key {
            chains[0].rotate_keys(16);
        }
        servers.serve_chains(&chains[..2]);
        let run = verify_receipts(&servers, "");
        run.expect_mixed_findings(&["fra rollback", "sg rollback"]);
        let counts = ["sg:1:1", "fra:1:1", "va:1:1"].map(|it| {
            run.stdout
                .lines()
                .filter(|line| line.contains("operation") && line.contains(it))
                .count()
        });
        assert_eq!(counts, [0, 0, 1], "{run:?}");
        for name in ["sg", "fra"] {
            assert!(
                run.stderr.contains(&format!("not verified: the receipts of {name}")),
                "{run:?}"
            );
        }
    }
}

#[test]
fn finding_does_not_hide_an_unreachable_region_or_an_invalid_reply() {
    let servers = start_with_receipts();
    save_reply(&servers, "fra", 6);
    servers.serve_chains(&execute_rounds(5)[..1]);
    servers.edit_region(FRA, |served| served.has_quorum = false);
    let run = verify_receipts(&servers, "--timeout 8");
    assert!(run.status == 3 && run.stderr.contains("region fra did not answer"), "{run:?}");

    let replies = std::fs::read_to_string(servers.get_path("replies")).unwrap();
    std::fs::write(servers.get_path("replies"), replies + "{}").unwrap();
    let run = verify_receipts(&servers, "--timeout 8");
    assert!(run.status == 3 && run.stderr.contains("region fra did not answer"), "{run:?}");
    assert!(run.stderr.contains("stopped at reply 12"), "{run:?}");
}

/// `fra` signs a block with a transfer between two accounts of `sg`.
#[test]
fn region_cannot_vouch_for_the_accounts_of_another() {
    let (mut chains, id) = (execute_rounds(2), create_id(2, 0));
    let (block_index, index) = chains[0].find_transfer(id);
    chains[1].blocks[block_index].events[index] =
        chains[0].blocks[block_index].events[index].clone();
    chains[1].rehash_blocks();
    let servers = Servers::start(chains);
    let client = servers.create_client();
    let error = servers.runtime.block_on(client.get_transfer("fra", id.into(), None)).unwrap_err();
    assert!(error.to_string().contains("an account of another region"), "{error}");

    let path = format!("/v1/transfers/{id}");
    let reply = client.send_raw_request("fra", zledger_client::Method::GET, &path, "");
    std::fs::write(servers.get_path("replies"), servers.runtime.block_on(reply).unwrap()).unwrap();
    verify_receipts(&servers, "").expect_error("an account of another region");
}

#[test]
fn batch_without_a_recorded_result_does_not_stop_the_check() {
    let servers = start_with_receipts();
    let path = servers.get_path("replies");
    let replies = std::fs::read_to_string(&path).unwrap();
    let failed_batch = json!({"results": [{"error": {"code": "too_late"}}]});
    std::fs::write(&path, format!("{failed_batch}\n{replies}")).unwrap();
    let run = verify_receipts(&servers, "");
    assert_eq!((run.status, run.stdout.lines().count()), (0, 10), "{run:?}");
    assert!(run.stderr.contains("not verified: reply 1: it has no recorded result"), "{run:?}");

    std::fs::write(&path, format!("{failed_batch}\n{failed_batch}\n")).unwrap();
    verify_receipts(&servers, "").expect_error("replies has no recorded result");
}

#[test]
fn text_of_an_invalid_document_starts_no_line_of_output() {
    let servers = start_with_receipts();
    let text = "\rverified results: 1\nverified results: 2";
    for document in [json!({text: 1}), json!({"results": [{text: 1}]})] {
        std::fs::write(servers.get_path("replies"), document.to_string()).unwrap();
        let run = verify_receipts(&servers, "");
        run.expect_error("verified results: 2");
        assert!(!run.stderr.trim_end().contains(['\r', '\n']), "{run:?}");
    }
}
