//! Vectors from a second history, in which one hold is cancelled and one expires during an outage.

use std::sync::Arc;

use serde_json::{Value, json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::evidence::{check_checkpoint, check_receipt, encode_base64};
use crate::faults::{check_evidence, describe_evidence};
use crate::ledger::{FRA, History, Location, SG, START_TIME_MS};
use crate::ledger::{create_account, create_transfer, list_setup_requests};
use crate::proofs::{check_proof, describe_proof};
use crate::values::{check_value, describe_value};

const HOLDS: [Location; 3] = [(SG, 2, 0), (SG, 2, 1), (SG, 2, 2)];
const CANCELLATION: Location = (SG, 3, 0);
const EXPIRY: Location = (SG, 3, 2);
const REFUSAL: Location = (FRA, 2, 2);
const RELEASE: Location = (SG, 5, 1);
const SKIP: Location = (SG, 5, 2);

/// `file` names the file whose fields and rules a vector has.
pub fn list_vectors() -> Vec<Value> {
    let (history, mask) = create_history();
    let groups = [
        ("values.json", list_values(&history)),
        ("receipts.json", list_receipts(&history)),
        ("checkpoints.json", list_checkpoints(&history)),
        ("transfer-proofs.json", list_proofs(&history)),
        ("evidence.json", list_evidence(&history, mask)),
    ];
    label_groups(groups)
}

/// Names, in each vector, the file whose layout and check it has.
pub fn label_groups(groups: impl IntoIterator<Item = (&'static str, Vec<Value>)>) -> Vec<Value> {
    let label = |(file, vectors): (&'static str, Vec<Value>)| {
        vectors.into_iter().map(move |mut vector| {
            vector["file"] = file.into();
            vector
        })
    };
    groups.into_iter().flat_map(label).collect()
}

pub fn check_vector(vector: &Value, genesis: &Genesis) -> bool {
    match vector["file"].as_str().unwrap() {
        "values.json" => check_value(vector, genesis),
        "receipts.json" => check_receipt(vector, genesis),
        "checkpoints.json" => check_checkpoint(vector, genesis),
        "transfer-proofs.json" => check_proof(vector, genesis),
        _ => check_evidence(vector, genesis),
    }
}

/// The checkpoints cover, in turn, the cancellations, the heal, the decisions and the outcomes.
fn create_history() -> (History, CancellationMask) {
    let mut history = History::create_empty();
    let set_mode = |mode| {
        Command::Control(Control::SetLinkState(FRA, LinkState { mode, ..LinkState::default() }))
    };
    let record = |head| Command::Control(Control::RecordHeads { head, dependencies: vec![] });
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    let activation =
        AdminRequest { id: TransferId([0xb1; 16]), operator: CredentialId([1; 32]), action };
    let setup = [list_setup_requests(), vec![Request::Administer(Box::new(activation))]].concat();
    let confirmation = Command::Control(Control::SetHeadConfirmed(FRA, true));
    history.execute_block(SG, setup, vec![set_mode(LinkMode::Autonomous), confirmation]);
    let payee = create_account(FRA, 17, 1);
    history.execute_block(FRA, vec![Request::OpenAccount(payee, "EUR".parse().unwrap())], vec![]);

    let mut transfers =
        [1, 2, 3].map(|number| create_transfer(number, payee, 100 * u64::from(number)));
    transfers[2].deadline_ms = Some(START_TIME_MS + 600);
    history.execute_block(SG, transfers.clone().map(Request::Transfer).into(), vec![]);
    let get_hold =
        |index: usize| NumberedHold { sequence: index as u64, transfer: transfers[index].clone() };
    let requests = vec![Request::Cancel(Box::new(get_hold(1))); 2];
    let source = history.execute_block(SG, requests, vec![Command::ExpireHolds(vec![get_hold(2)])]);
    history.add_checkpoint(vec![Some(source), None]);

    let source = history.execute_block(SG, vec![], vec![set_mode(LinkMode::Reconciling)]);
    history.add_checkpoint(vec![Some(source.clone()), None]);
    let mask = *history.get_view(SG).channels[FRA.index()].cancellations.masks.get_mask(0).unwrap();
    let holds = HoldBatch::decode(history.get_channel_batch(SG, Stream::Holds)).unwrap();
    let delivery = Command::DeliverHolds(SG, HoldBatch { mask: Some(mask.into()), ..holds });
    let destination = history.execute_block(FRA, vec![], vec![record(source), delivery]);
    history.add_checkpoint(vec![None, Some(destination.clone())]);

    let outcomes = OutcomeBatch::decode(history.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
    let commands = vec![record(destination), Command::DeliverOutcomes(FRA, outcomes)];
    let source = history.execute_block(SG, vec![], commands);
    history.add_checkpoint(vec![Some(source), None]);
    (history, mask)
}

fn list_values(history: &History) -> Vec<Value> {
    let events = [
        ("cancellation", CANCELLATION),
        ("cancellation that is too late", (SG, 3, 1)),
        ("expiry", EXPIRY),
        ("set head confirmed", (SG, 1, list_setup_requests().len() as u32 + 2)),
        ("record of a head with cancellations", (FRA, 2, 0)),
        ("refusal of a cancelled hold", REFUSAL),
        ("skip", SKIP),
    ];
    let mut vectors =
        Vec::from(events.map(|(name, at)| describe_value(name, history.get_event(at))));
    let [checkpoint, last] = [0, 3].map(|index| &history.checkpoints[index]);
    let head = describe_value("head with cancellations", checkpoint.cut.get_head(SG).unwrap());
    let outcomes = OutcomeBatch::decode(history.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
    // The channel ends with variant 2, `is_stopped`, and two holds of 5.00 EUR in all.
    let bytes = head["bytes"].as_str().unwrap();
    let malformed = [
        ("head with cancellations and version 1", bytes.replacen("0604", "0601", 1)),
        ("head with an empty map of cancellations", bytes.replace("020001d20702f403", "020000")),
    ];
    vectors.extend([
        head.clone(),
        describe_value("head after the skip, at version 1 again", last.cut.get_head(SG).unwrap()),
        describe_value("checkpoint with cancellations", checkpoint),
        describe_value("outcomes of cancelled holds", &outcomes),
    ]);
    vectors.extend(malformed.map(
        |(name, bytes)| json!({"name": name, "valid": false, "type": "Head", "bytes": bytes}),
    ));
    vectors
}

fn list_receipts(history: &History) -> Vec<Value> {
    let receipt = encode_base64(&history.create_receipt(SG, 3, 0..1));
    vec![json!({"name": "cancellation", "valid": true, "receipt": receipt})]
}

fn list_checkpoints(history: &History) -> Vec<Value> {
    let describe = |name, valid, checkpoint: &Checkpoint| json!({"name": name, "valid": valid, "checkpoint": encode_base64(checkpoint)});
    let names = ["cancellations", "heal", "refusals of cancelled holds", "skip"];
    let valid = names.into_iter().zip(&history.checkpoints);
    let mut vectors: Vec<_> =
        valid.map(|(name, checkpoint)| describe(name, true, checkpoint)).collect();
    let edits: [(_, fn(&mut Tally)); _] = [
        ("refund that is neither refused nor cancelled", |tally| tally.amount -= 1),
        ("more cancelled than refunded", |tally| tally.count += 1),
    ];
    vectors.extend(edits.map(|(name, edit)| {
        let mut checkpoint = history.checkpoints[0].clone();
        let mut head = checkpoint.cut.get_head(SG).unwrap().clone();
        head.channels[FRA.index()].cancelled.values_mut().for_each(edit);
        checkpoint.cut.0[SG.index()] = Some(history.certify_head(head));
        describe(name, false, &checkpoint)
    }));
    vectors
}

fn list_proofs(history: &History) -> Vec<Value> {
    let (cancelled, refunded) = ("hold cancellation", Some("refunded"));
    let sequences: [(_, _, &[Location], _, _); _] = [
        ("cancelled transfer", 1, &[HOLDS[1], CANCELLATION], cancelled, refunded),
        ("expired transfer", 1, &[HOLDS[2], EXPIRY], cancelled, refunded),
        ("cancelled and resolved transfer", 4, &[HOLDS[1], CANCELLATION], cancelled, refunded),
        (
            "cancelled transfer at the destination",
            4,
            &[REFUSAL],
            "hold@sg refusal refund@sg",
            refunded,
        ),
        ("another transfer's cancellation", 1, &[HOLDS[0], CANCELLATION], cancelled, None),
        ("cancellation without its hold", 1, &[CANCELLATION], "cancellation", None),
        ("omitted cancellation of a resolved hold", 4, &[HOLDS[1], REFUSAL], "hold refusal", None),
        ("skip as a release", 4, &[HOLDS[1], SKIP], "hold release", None),
        (
            "release after a cancellation",
            4,
            &[HOLDS[1], CANCELLATION, RELEASE],
            "hold cancellation release",
            None,
        ),
    ];
    let mut vectors = Vec::from(sequences.map(|(name, number, locations, kinds, status)| {
        describe_proof(history, name, &history.create_proof(number, locations), kinds, status)
    }));
    let outcomes: [(_, &[Location], _, _); _] = [
        (
            "release beside cancelled holds",
            &[HOLDS[0], RELEASE],
            "hold credit@fra release",
            Some("settled"),
        ),
        (
            "cancellation after a parcel",
            &[HOLDS[1], CANCELLATION],
            "hold refusal@fra cancellation",
            None,
        ),
    ];
    vectors.extend(outcomes.map(|(name, locations, kinds, status)| {
        describe_proof(
            history,
            name,
            &history.create_outcome_proof((4, 4), locations),
            kinds,
            status,
        )
    }));
    vectors
}

fn list_evidence(history: &History, mask: CancellationMask) -> Vec<Value> {
    let honest = history.checkpoints[1].cut.0[SG.index()].clone().unwrap();
    let channel_batch = history.get_channel_batch(SG, Stream::Holds);
    let mut excessive = mask;
    excessive.insert(3, Reason::Cancelled);
    let mut head = honest.head.clone();
    head.channels[FRA.index()].holds.root =
        excessive.compute_leaf(zledger_merkle::hash_leaf(channel_batch));
    let create_alarm = |certified: &Arc<CertifiedHead>, mask: CancellationMask, rest: &[u8]| {
        let channel_batches = vec![[&mask.encode(), rest].concat()];
        let proof = ChannelBatchProof {
            peer: FRA,
            stream: Stream::Holds,
            first_index: 0,
            channel_batches,
            hashes: vec![],
        };
        let (evidence, proof) = (vec![certified.clone()], Some(AlarmProof::ChannelBatches(proof)));
        zledger_audit::Evidence::Alarm(Alarm {
            region: SG,
            kind: AlarmKind::InvalidHead,
            evidence,
            proof,
        })
    };
    let cases = [
        (
            "mask beyond its parcel",
            Some("invalid_head"),
            create_alarm(&history.certify_head(head), excessive, channel_batch),
        ),
        ("well-formed masked parcel", None, create_alarm(&honest, mask, channel_batch)),
        (
            "mask with the parcel's hash",
            None,
            create_alarm(&honest, mask, &zledger_merkle::hash_leaf(channel_batch).0),
        ),
    ];
    cases.map(describe_evidence).into()
}

#[test]
fn verifier_reports_a_cancellation_that_a_proof_does_not_exclude() {
    let (history, _) = create_history();
    let credit = (FRA, 2, 1);
    let cases: [(_, &[Location], _, _); _] = [
        (1, &[HOLDS[1]], "hold", true),
        (1, &[HOLDS[2]], "hold", true),
        (3, &[HOLDS[1], REFUSAL], "hold refusal", true),
        (3, &[REFUSAL], "hold@sg refusal", true),
        (1, &[HOLDS[1], CANCELLATION], "hold cancellation", false),
        (3, &[HOLDS[0], credit], "hold credit", false),
    ];
    for (number, locations, kinds, expected) in cases {
        let proof = history.create_proof(number, locations);
        let document = &describe_proof(&history, kinds, &proof, kinds, None)["document"];
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, document.to_string()).unwrap();
        let formats: [(&[&str], _); _] =
            [(&[], "or already cancelled or expired"), (&["--json"], "\"may_be_cancelled\": true")];
        for (options, text) in formats {
            let output = std::process::Command::new(env!("CARGO_BIN_EXE_zledger"))
                .args(["audit", "verify-proof", "--root", document["root"].as_str().unwrap()])
                .args(options)
                .arg(file.path())
                .output()
                .unwrap();
            assert!(output.status.success(), "{kinds}: {output:?}");
            let is_reported = String::from_utf8_lossy(&output.stdout).contains(text);
            assert_eq!(is_reported, expected, "{kinds}: {output:?}");
        }
    }
}

/// Returns whether `verify-proof` accepts only the hold of a cancelled transfer, which
/// `open_count` holds follow that are not cancelled.
fn is_proof_without_cancellation_accepted(open_count: u8) -> bool {
    let mut history = History::create_empty();
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::LATEST);
    let activation =
        AdminRequest { id: TransferId([0xb1; 16]), operator: CredentialId([1; 32]), action };
    let setup = [list_setup_requests(), vec![Request::Administer(Box::new(activation))]].concat();
    let link = LinkState { mode: LinkMode::Autonomous, ..LinkState::default() };
    let controls = [Control::SetLinkState(FRA, link), Control::SetHeadConfirmed(FRA, true)];
    history.execute_block(SG, setup, controls.map(Command::Control).into());
    let create_hold = |number| create_transfer(number, create_account(FRA, 17, 1), 100);
    let holds = (1..=1 + open_count).map(|number| Request::Transfer(create_hold(number)));
    history.execute_block(SG, holds.collect(), vec![]);
    let request = Request::Cancel(Box::new(NumberedHold { sequence: 0, transfer: create_hold(1) }));
    let head = history.execute_block(SG, vec![request], vec![]);
    history.add_checkpoint(vec![Some(head), None]);
    let is_accepted = |locations: &[Location], kinds| {
        let vector = describe_proof(&history, "", &history.create_proof(1, locations), kinds, None);
        let document = serde_json::from_value(vector["document"].clone()).unwrap();
        let root = vector["root"].as_str().unwrap().parse().unwrap();
        zledger_audit::verify_proof_document(&document, root).is_ok()
    };
    assert!(is_accepted(&[HOLDS[0], CANCELLATION], "hold cancellation"));
    is_accepted(&[HOLDS[0]], "hold")
}

#[test]
fn omitted_cancellation_is_detected_if_every_open_hold_is_cancelled() {
    assert!(!is_proof_without_cancellation_accepted(0));
}

/// Bug 335 is open: a head does not commit to which of its unresolved holds are cancelled.
#[test]
#[should_panic(expected = "the edited proof was accepted")]
fn omitted_cancellation_is_detected_beside_an_open_hold() {
    assert!(!is_proof_without_cancellation_accepted(1), "the edited proof was accepted");
}
