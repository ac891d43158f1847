//! Runs `zledger audit` on files. The `zledger-audit` crate tests each type of tampering.

#[allow(dead_code, reason = "these tests use few of the fixture's events")]
#[path = "../../audit/tests/verify/ledger.rs"]
mod ledger;

use std::io::Write;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::ledger::{Ledger, SETTLEMENT_1, encode_base64, render_position, render_transfer};

const MAX_DOCUMENT_BYTES: usize = 64 << 20;

fn create_file(contents: impl ToString) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(contents.to_string().as_bytes()).unwrap();
    file
}

/// Returns the standard output after a success, and the standard error after a failure.
fn run_audit(command: &str, input: impl ToString, options: &[&str]) -> Result<String, String> {
    let file = create_file(input);
    let mut zledger = Command::new(env!("CARGO_BIN_EXE_zledger"));
    let output = zledger.args(["audit", command]).arg(file.path()).args(options).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[test]
fn verify_proof_prints_the_transfer_or_the_cause() {
    let (proof, root) = Ledger::new(1).create_proof(&[SETTLEMENT_1]);
    let root = root.to_string();
    let mut document = json!({
        "version": 1,
        "checkpoint": 6,
        "root": root,
        "transfer": render_transfer(1),
        "steps": [{"kind": "settlement", "region": "sg", "height": 1, "index": 0}],
        "unavailable_regions": [],
        "proof": encode_base64(&proof),
    });
    let text = run_audit("verify-proof", &document, &["--root", &root]).unwrap();
    assert!(text.contains("100.00 EUR") && text.contains("sg at height 1, index 0"), "{text}");
    let report = run_audit("verify-proof", &document, &["--root", &root, "--json"]).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["status"], "settled");
    assert_eq!(report["unchecked"], json!(["signatures"]));
    assert!(text.contains("unchecked   signatures"), "{text}");

    let assert_error = |input: &Value, root: &str, expected: &str| {
        let error = run_audit("verify-proof", input, &["--root", root]).unwrap_err();
        assert!(error.contains(expected), "{error}");
    };
    assert_error(&document, &"0".repeat(64), "checkpoint 6 is not the last leaf");
    assert_error(&document, "xyz", "invalid value 'xyz' for '--root <HEX>': expected 64");
    assert_error(&json!({}), &root, "not a proof document");
    for pointer in ["", "/steps/0", "/transfer"] {
        let mut edited = document.clone();
        edited.pointer_mut(pointer).unwrap()["status"] = "rejected".into();
        assert_error(&edited, &root, "status`");
    }
    let padded = format!("{document}{}{{}}", " ".repeat(MAX_DOCUMENT_BYTES));
    let error = run_audit("verify-proof", padded, &["--root", &root]).unwrap_err();
    assert!(error.contains("exceeds 64 MiB"), "{error}");
    document["transfer"]["amount"] = "101.00".into();
    assert_error(&document, &root, "`transfer.amount` is \"101.00\"");
}

#[test]
fn verify_receipt_reads_json_lines() {
    let (ledger, (region, height, _)) = (Ledger::new(1), SETTLEMENT_1);
    let trust_root = create_file(json!(ledger.genesis));
    let options = ["--trust-root", trust_root.path().to_str().unwrap(), "--json"];
    let mut reply = json!({
        "id": render_transfer(1)["id"],
        "status": "settled",
        "position": render_position(SETTLEMENT_1),
        "receipt": encode_base64(&ledger.create_receipt(region, height, 0..1)),
    });
    let lines = format!("{reply}\n{:#}\n", json!({"results": [reply]}));
    let report = run_audit("verify-receipt", &lines, &options).unwrap();
    let parse_amount = |line| serde_json::from_str::<Value>(line).unwrap()["amount"].take();
    assert_eq!(report.lines().map(parse_amount).collect::<Vec<_>>(), ["100.00", "100.00"]);

    reply["status"] = "rejected".into();
    let error = run_audit("verify-receipt", format!("{lines}{reply}"), &options).unwrap_err();
    assert!(error.contains("reply 3") && error.contains("`status` is \"rejected\""), "{error}");
    assert!(run_audit("verify-receipt", "\n", &options).unwrap_err().contains("no reply"));
}

#[test]
fn verify_receipt_ignores_no_part_of_its_input() {
    let (ledger, (region, height, _)) = (Ledger::new(1), SETTLEMENT_1);
    let trust_root = create_file(json!(ledger.genesis));
    let options = ["--trust-root", trust_root.path().to_str().unwrap()];
    let reply = json!({
        "id": render_transfer(1)["id"],
        "status": "settled",
        "position": render_position(SETTLEMENT_1),
        "receipt": encode_base64(&ledger.create_receipt(region, height, 0..1)),
    });
    let add_member = |member: &str| reply.to_string().replacen('{', &format!("{{{member},"), 1);
    for (input, expected) in [
        (json!({"status": "rejected", "results": [reply]}).to_string(), "beside `results`"),
        (json!({"results": [reply, {"error": {}, "amount": "9"}]}).to_string(), "an `error`"),
        (add_member(r#""error":{}"#), "an `error`"),
        (add_member(r#""value":"9""#), "`value` is unknown"),
        (add_member(r#""status":"rejected""#), "duplicate field"),
        (reply.to_string().replace(r#""height""#, r#""time":1,"height""#), "`position.time`"),
        (format!("{reply}{}{{}}", "\n".repeat(MAX_DOCUMENT_BYTES)), "reply 2"),
    ] {
        let error = run_audit("verify-receipt", input, &options).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let text = run_audit("verify-receipt", format!("\u{feff}{reply}\r\n{reply}{reply}"), &options);
    assert!(text.unwrap().contains("verified results: 3;"));
}
