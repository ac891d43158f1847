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
    verify_receipts(&servers, "--timeout 1").expect_error("region sg did not answer");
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
    let client = servers.create_client();
    for (route, field) in cases {
        let path = format!("/v1/audit/{route}");
        let reply = client.send_raw_request("sg", zledger_client::Method::GET, &path, "");
        let error = servers.runtime.block_on(reply).unwrap_err();
        let problem = error.get_problem().unwrap();
        assert_eq!((problem.status, problem.field.as_deref()), (400, Some(field)), "{route}");
    }
}
