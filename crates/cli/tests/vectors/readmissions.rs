//! Vectors for the formats of a readmission, and for alarms about heads of two epochs.

use std::borrow::Cow;

use serde_json::Value;
use zledger_audit::Evidence;
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::cancellations::label_groups;
use crate::faults::describe_evidence;
use crate::ledger::*;
use crate::proofs::describe_proof;
use crate::values::describe_value;

const OPERATOR: CredentialId = CredentialId([1; 32]);

pub fn list_vectors(history: &History) -> Vec<Value> {
    let [base, lost] = [0, 2].map(|index| history.checkpoints[index].cut.get_head(SG).unwrap());
    let transfer = create_transfer(1, create_account(FRA, 17, 1), 300);
    let shortfall = Shortfall { transfer, amount: Amount::new(200).unwrap() };
    let create_head = |region, epoch| {
        let epochs = vec![EpochStart { region, epoch, base: base.blocks, start_height: 3 }];
        let shortfalls = [(shortfall.transfer.currency, Tally { count: 1, amount: 200 })].into();
        Head {
            readmissions: Some(
                ReadmissionSummary { epochs, shortfalls, abandoned_counts: [(FRA, 300)].into() }
                    .into(),
            ),
            ..lost.clone()
        }
    };
    let (readmitted, approving) = (create_head(SG, 1), create_head(FRA, 1));
    let forked = Head { time_ms: readmitted.time_ms + 1, ..readmitted.clone() };
    let alarms = [
        ("heads of two epochs at one height", None, [lost, &readmitted]),
        ("two heads of epoch 1 at one height", Some("fork"), [&readmitted, &forked]),
        ("head that lists only another region's epoch", Some("fork"), [lost, &approving]),
    ];
    let alarms = alarms.map(|(name, kind, heads)| {
        let evidence = heads.map(|head| history.certify_head(head.clone())).into();
        let alarm = Alarm { region: SG, kind: AlarmKind::Fork, evidence, proof: None };
        describe_evidence((name, kind, Evidence::Alarm(alarm)))
    });
    let request = ReadmissionRequest {
        region: SG,
        epoch: 1,
        base: base.blocks,
        attestation: "destroyed".into(),
    };
    let mut values = list_events(history, request, shortfall);
    values.push(describe_value("head of epoch 1 with a shortfall", &readmitted));
    let start = EpochStart { region: FRA, epoch: 1, base: base.blocks, start_height: 0 };
    let adoption = Adoption { start, heads: vec![history.certify_head(approving)] };
    let write = LostWrite { kind: "freeze".into(), detail: "sg:17:1".into() };
    for (name, control) in [
        ("adopt a readmission", Control::AdoptReadmission(adoption.into())),
        ("abandon holds", Control::Rebuild(RebuildStep::AbandonHolds(FRA, 300))),
        ("repeat a time reset", Control::Rebuild(RebuildStep::ResetTime)),
        ("cite a verdict", Control::CiteVerdict(FRA)),
        ("record lost writes", Control::Rebuild(RebuildStep::RecordLostWrites(vec![write]))),
    ] {
        values.push(describe_value(name, &Event::Control(Cow::Owned(control))));
    }
    label_groups([
        ("values.json", values),
        ("evidence.json", alarms.into()),
        ("transfer-proofs.json", list_verdict_proofs()),
    ])
}

/// `fra` credits hold 0 and refuses hold 1. `sg` learns of neither, and its verdict refunds hold
/// `refunded_sequence` and releases the other. Their amounts are equal, so the checkpoint reconciles.
fn create_verdict_history(refunded_sequence: u32) -> History {
    let mut history = History::create_empty();
    let create_command = |number, action| {
        let request = AdminRequest { id: TransferId([number; 16]), operator: OPERATOR, action };
        Request::Administer(request.into())
    };
    let activation =
        create_command(0xb1, AdminAction::ActivateProtocolVersion(ProtocolVersion::V4));
    let payee = create_account(FRA, 17, 1);
    let opening = Request::OpenAccount(payee, "EUR".parse().unwrap());
    history.execute_block(FRA, vec![opening, activation.clone()], vec![]);
    history.execute_block(SG, [list_setup_requests(), vec![activation]].concat(), vec![]);
    let transfers = [(1, payee), (2, create_account(FRA, 300, 404))]
        .map(|(number, payee)| create_transfer(number, payee, 100));
    let exceptions = vec![transfers[1 - refunded_sequence as usize].get_key()];
    let head = history.execute_block(SG, transfers.map(Request::Transfer).into(), vec![]);

    let holds = HoldBatch::decode(history.get_channel_batch(SG, Stream::Holds)).unwrap();
    let record = Command::Control(Control::RecordHeads { head, dependencies: vec![] });
    let destination =
        history.execute_block(FRA, vec![], vec![record, Command::DeliverHolds(SG, holds)]);

    let alarm = Alarm { region: FRA, kind: AlarmKind::Rollback, evidence: vec![], proof: None };
    history.execute_block(SG, vec![], vec![Command::Control(Control::RaiseAlarm(alarm.into()))]);
    let verdict = AdminAction::DecideHolds(ChannelVerdict {
        destination: FRA,
        ending: HoldEnding::Refund,
        exceptions,
        justification: "case 7".into(),
    });
    history.execute_block(SG, vec![create_command(0xb2, verdict)], vec![]);
    let source = history.execute_block(SG, vec![], vec![Command::ApplyVerdict(FRA, 2)]);
    history.add_checkpoint(vec![Some(source), Some(destination)]);
    history
}

fn list_verdict_proofs() -> Vec<Value> {
    let cases = [
        ("verdict's refund after a credit", 0, "credit", None),
        ("verdict's refund after another refusal", 1, "refusal", Some("refunded")),
    ];
    let describe_case = |(name, sequence, kind, status): (&str, u32, &str, _)| {
        let history = create_verdict_history(sequence);
        let [hold, decision, refund] =
            [(SG, 2, sequence), (FRA, 2, sequence + 1), (SG, 5, sequence + 1)];
        let event = history.get_event(refund);
        assert!(matches!(event, Event::Refund { reason: Reason::ChannelStopped, .. }), "{event:?}");
        let with_event = history.create_proof(1, &[hold, decision, refund]);
        let with_parcel = history.create_outcome_proof((1, 1), &[hold, refund]);
        [
            (name.to_owned(), with_event, format!("hold {kind} refund")),
            (format!("{name} in a parcel"), with_parcel, format!("hold {kind}@fra refund")),
        ]
        .map(|(name, proof, kinds)| describe_proof(&history, &name, &proof, &kinds, status))
    };
    cases.into_iter().flat_map(describe_case).collect()
}

fn list_events(history: &History, request: ReadmissionRequest, shortfall: Shortfall) -> Vec<Value> {
    let (transfers, justification) = (vec![shortfall.transfer.get_key()], "case 7".to_owned());
    let actions = [
        AdminAction::ApproveReadmission(request.clone()),
        AdminAction::DecideHolds(ChannelVerdict {
            destination: FRA,
            ending: HoldEnding::Release,
            exceptions: transfers.clone(),
            justification: justification.clone(),
        }),
        AdminAction::ClearShortfalls { transfers, justification: justification.clone() },
    ];
    let commands = actions.map(|action| {
        let name = action.get_name();
        let request = AdminRequest { id: TransferId([0xb3; 16]), operator: OPERATOR, action };
        let request = Cow::Owned(Request::Administer(Box::new(request)));
        describe_value(name, &Event::Request { request, outcome: Outcome::Settled })
    });
    let outcomes = OutcomeBatch::decode(history.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
    let decision = HoldDecision {
        source: FRA,
        sequences: 5..300,
        verdict: HoldVerdict::Deliver,
        justification,
    };
    let steps = [
        ("begin a rebuild", RebuildStep::Begin(request, OPERATOR)),
        ("dictate outcomes", RebuildStep::DictateOutcomes(outcomes)),
        ("close a parcel", RebuildStep::CloseChannelBatch(FRA, Stream::Outcomes)),
        ("decide holds", RebuildStep::DecideHolds(decision)),
        (
            "record a receipt",
            RebuildStep::RecordReceipt(history.create_receipt(SG, 2, 0..1).encode()),
        ),
        ("record shortfalls", RebuildStep::RecordShortfalls(vec![shortfall])),
        ("complete a rebuild", RebuildStep::Complete(vec![0, 130])),
    ];
    let steps = steps.map(|(name, step)| {
        describe_value(name, &Event::Control(Cow::Owned(Control::Rebuild(step))))
    });
    commands.into_iter().chain(steps).collect()
}
