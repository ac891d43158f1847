//! Vectors from a history whose heads have salts, in the open and in the concealed form.

use std::sync::Arc;

use serde_json::{Value, json};
use zledger_audit::Evidence;
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::cancellations::label_groups;
use crate::evidence::encode_base64;
use crate::faults::describe_evidence;
use crate::ledger::*;
use crate::proofs::describe_proof;
use crate::values::describe_value;

const HOLD: Location = (SG, 2, 0);
const LAST_HOLD: Location = (SG, 2, 2);

/// Checkpoint 1 has three holds, of which the second is cancelled. In checkpoint 2, an alarm has
/// stopped their channel. Only `sg` has a salt.
fn create_history(secret: Hash) -> History {
    let mut history = History::create_empty();
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    let activation =
        AdminRequest { id: TransferId([0xb1; 16]), operator: CredentialId([1; 32]), action };
    let setup = [list_setup_requests(), vec![Request::Administer(activation.into())]].concat();
    let link = LinkState { mode: LinkMode::Autonomous, ..LinkState::default() };
    let controls = [
        Control::SetHeadSecret(secret),
        Control::SetLinkState(FRA, link),
        Control::SetHeadConfirmed(FRA, true),
    ];
    history.execute_block(SG, setup, controls.map(Command::Control).into());
    let transfers =
        [1, 2, 3].map(|number| create_transfer(number, create_account(FRA, 17, 1), 4711));
    let cancellation = NumberedHold { sequence: 1, transfer: transfers[1].clone() };
    let requests =
        transfers.map(Request::Transfer).into_iter().chain([Request::Cancel(cancellation.into())]);
    let heads = vec![
        Some(history.execute_block(SG, requests.collect(), vec![])),
        Some(history.execute_block(FRA, vec![], vec![])),
    ];
    history.add_checkpoint(heads);
    let alarm = Alarm { region: FRA, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    let stopped = history.execute_block(
        SG,
        vec![],
        vec![Command::Control(Control::RaiseAlarm(alarm.into()))],
    );
    history.add_checkpoint(vec![Some(stopped), None]);
    history
}

pub fn list_vectors() -> Vec<Value> {
    let history = create_history(Hash([7; 32]));
    let checkpoint = json!({"name": "heads with and without a salt", "valid": true, "checkpoint": encode_base64(&history.checkpoints[0])});
    label_groups([
        ("values.json", list_values(&history)),
        ("checkpoints.json", vec![checkpoint]),
        ("transfer-proofs.json", list_proofs(&history)),
        ("evidence.json", list_evidence(&history)),
    ])
}

fn list_values(history: &History) -> Vec<Value> {
    let open = &history.checkpoints[1];
    let mut concealed = open.clone();
    concealed.cut.conceal_sums();
    let [open_head, concealed_head] =
        [open, &concealed].map(|checkpoint| checkpoint.cut.get_head(SG).unwrap());
    let epochs = vec![EpochStart { region: SG, epoch: 1, base: open_head.blocks, start_height: 3 }];
    let shortfalls = [("EUR".parse().unwrap(), Tally { count: 1, amount: 200 })].into();
    let readmissions = Some(
        ReadmissionSummary { epochs, shortfalls, abandoned_counts: [(FRA, 300)].into() }.into(),
    );
    let with_sums = Head { concealment: concealed_head.concealment, ..open_head.clone() };
    let mut malformed = describe_value("concealed head with sums", &with_sums);
    malformed["valid"] = false.into();
    vec![
        describe_value("set head secret", history.get_event((SG, 1, 10))),
        describe_value("head with a salt", open_head),
        describe_value("concealed head", concealed_head),
        describe_value(
            "head with a salt and a shortfall",
            &Head { readmissions, ..open_head.clone() },
        ),
        describe_value("checkpoint with a salt", open),
        describe_value("concealed checkpoint", &concealed),
        malformed,
    ]
}

fn list_proofs(history: &History) -> Vec<Value> {
    let cases = [
        ("hold with a salt", 1, HOLD, false),
        ("concealed hold", 1, LAST_HOLD, true),
        ("concealed first hold of a stopped channel", 2, HOLD, true),
        ("concealed later hold of a stopped channel", 2, LAST_HOLD, true),
    ];
    let describe = |(name, number, location, is_concealed)| {
        let mut proof = history.create_proof(number, &[location]);
        if is_concealed {
            proof.conceal_sums();
        }
        let mut vector = describe_proof(history, name, &proof, "hold", Some("held"));
        vector["may_omit_ending"] = ((number, location) == (2, LAST_HOLD)).into();
        vector
    };
    cases.map(describe).into()
}

fn list_evidence(history: &History) -> Vec<Value> {
    let [first, second] =
        [0, 1].map(|index| history.checkpoints[index].cut.0[SG.index()].clone().unwrap());
    let conceal = |certified: &Arc<CertifiedHead>| {
        let head = certified.head.to_concealed().unwrap();
        Arc::new(CertifiedHead { head, signatures: certified.signatures.clone() })
    };
    let mut inflated = first.head.clone();
    inflated.totals.values_mut().for_each(|totals| totals.available += 1);
    let forged =
        Arc::new(CertifiedHead { head: inflated.clone(), signatures: first.signatures.clone() });
    let (fork, invalid) = (AlarmKind::Fork, AlarmKind::InvalidHead);
    let cases = [
        ("honest head with a salt", None, invalid, vec![first.clone()]),
        ("two honest heads with salts", None, fork, vec![first.clone(), second.clone()]),
        ("both forms of one head", None, fork, vec![first.clone(), conceal(&first)]),
        ("open head before a concealed one", None, fork, vec![first.clone(), conceal(&second)]),
        ("concealed head as an invalid one", None, invalid, vec![conceal(&first)]),
        ("other sums under the same signatures", None, invalid, vec![forged]),
        (
            "certified sums that do not balance",
            Some("invalid_head"),
            invalid,
            vec![history.certify_head(inflated)],
        ),
    ];
    let describe = |(name, verdict, kind, evidence)| {
        describe_evidence((
            name,
            verdict,
            Evidence::Alarm(Alarm { region: SG, kind, evidence, proof: None }),
        ))
    };
    cases.map(describe).into()
}

#[test]
fn concealed_head_has_no_amount_and_its_commitment_depends_on_the_secret() {
    let [first, second] = [7, 8].map(|byte| {
        let history = create_history(Hash([byte; 32]));
        history.checkpoints[0].cut.get_head(SG).unwrap().clone()
    });
    let concealed = first.to_concealed().unwrap();
    let contains_amount = |head: &Head| format!("{:?}", head.channels).contains("amount: 4711");
    assert!(contains_amount(&first) && !contains_amount(&concealed) && concealed.totals.is_empty());
    assert_eq!(concealed.compute_hash(), first.compute_hash());
    let guess = Head { concealment: second.concealment, ..first };
    assert_ne!(guess.to_concealed(), Some(concealed));
}
