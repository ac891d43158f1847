use std::borrow::Cow;

use zledger_types as types;

use super::*;
use crate::accounts::Account;
use crate::accounts::tests::build_scenario;
use crate::history::{Position, Reason};

const SETTLED: Outcome =
    Outcome { position: Position { height: 7, index: 0 }, status: Status::Settled };

fn build_transfer(credit_region: usize) -> Transfer {
    let (debit, credit) = (Account::new(0, 0), Account::new(credit_region, 1));
    Transfer { id: uuid::Uuid::from_u128(1), debit, credit, amount: 250 }
}

fn build_key(seed: u8) -> types::SigningKey {
    types::SigningKey::from_bytes(&[seed; 32])
}

/// Each region's only key is `build_key` of its index.
fn build_genesis(layout: &AccountLayout) -> Genesis {
    let regions = (0..).zip(&layout.region_names).map(|(index, name)| types::Region {
        name: name.clone(),
        banks: layout.banks[usize::from(index)].iter().copied().map(types::BankId).collect(),
        replica_keys: vec![(&build_key(index)).into()],
    });
    Genesis::new(regions.collect()).unwrap()
}

/// Returns a receipt for the settlement or the cancellation of `build_transfer(0)` at `SETTLED`.
fn sign_receipt(genesis: &Genesis, key: types::SigningKey, kind: RequestKind) -> String {
    let transfer = types::Transfer {
        id: build_transfer(0).id.into(),
        debit_account: genesis.parse_account_id("sg:1:1").unwrap(),
        credit_account: genesis.parse_account_id("sg:2:1").unwrap(),
        amount: types::Amount::new(250).unwrap(),
        currency: "SGD".parse().unwrap(),
        reference: None,
        deadline_ms: None,
    };
    let event = match kind {
        RequestKind::Submission => Event::Request {
            request: Cow::Owned(types::Request::Transfer(transfer)),
            outcome: types::Outcome::Settled,
        },
        RequestKind::Cancellation => Event::Cancellation {
            sequence: 0,
            transfer: Cow::Owned(transfer),
            reason: types::Reason::Cancelled,
        },
    };
    let (ledger, region) = (genesis.id(), types::RegionId(0));
    let events = types::TreeHead { size: 1, root: event.compute_hash() };
    let header = types::BlockHeader {
        region,
        height: 7,
        previous: ledger,
        time_ms: 0,
        is_signing_point: false,
        events,
    };
    let signature = types::Signer { ledger, region, replica: 0, key }.sign(header.compute_hash());
    let receipt =
        Receipt { header, signature, first_index: 0, events: vec![event], proof: Vec::new() };
    BASE64_STANDARD.encode(receipt.encode())
}

#[test]
fn receipt_must_be_signed_and_match_the_transfer_and_its_reply() {
    let (_, layout) = build_scenario("");
    let genesis = build_genesis(&layout);
    let list_violations = |transfer, outcome, key_seed| {
        let mut evidence = Evidence::default();
        evidence.offer_receipts(
            RequestKind::Submission,
            &[transfer],
            &[outcome],
            vec![sign_receipt(&genesis, build_key(key_seed), RequestKind::Submission)],
        );
        let violations = evidence.verify(&layout, &genesis, &[]).into_list();
        Vec::from_iter(violations.iter().map(|violation| violation.kind))
    };
    let transfer = build_transfer(0);
    assert_eq!(list_violations(transfer, SETTLED, 0), []);
    for (transfer, outcome, key_seed) in [
        (transfer, SETTLED, 1),
        (Transfer { amount: 251, ..transfer }, SETTLED, 0),
        (Transfer { credit: Account::new(0, 2), ..transfer }, SETTLED, 0),
        (transfer, Outcome { position: Position { height: 7, index: 1 }, ..SETTLED }, 0),
        (transfer, Outcome { status: Status::Rejected(Reason::InsufficientFunds), ..SETTLED }, 0),
    ] {
        assert_eq!(list_violations(transfer, outcome, key_seed), [ViolationKind::InvalidReceipt]);
    }
}

#[test]
fn cancellation_needs_the_receipt_of_its_own_event() {
    let (_, layout) = build_scenario("");
    let genesis = build_genesis(&layout);
    let count_violations = |signed_kinds: &[RequestKind]| {
        let receipts = signed_kinds.iter().map(|&kind| sign_receipt(&genesis, build_key(0), kind));
        let outcome = Outcome { status: crate::history::CANCELLED, ..SETTLED };
        let mut evidence = Evidence::default();
        evidence.offer_receipts(
            RequestKind::Cancellation,
            &[build_transfer(0)],
            &[outcome],
            receipts.collect(),
        );
        evidence.verify(&layout, &genesis, &[]).into_list().len()
    };
    assert_eq!(count_violations(&[RequestKind::Cancellation]), 0);
    assert_eq!(count_violations(&[RequestKind::Submission]), 1);
    assert_eq!(count_violations(&[]), 1);
}

/// Returns a sample whose readable fields are right and whose binary proof is empty.
fn build_proof_sample(layout: &AccountLayout) -> ProofSample {
    let transfer = build_transfer(1);
    let steps = [StepKind::Hold, StepKind::Credit, StepKind::Release];
    let proof = api::Proof {
        version: api::Proof::VERSION,
        checkpoint: 3,
        root: "00".repeat(32),
        transfer: build_request(layout, &transfer),
        steps: steps
            .map(|kind| api::ProofStep {
                kind,
                region: "sg".into(),
                height: Some(7),
                index: Some(0),
            })
            .into(),
        unavailable_regions: Vec::new(),
        proof: String::new(),
    };
    ProofSample { transfer, outcome: SETTLED, proof, is_complete: true }
}

#[test]
fn proof_must_match_the_transfer_and_cover_its_ending() {
    let (_, layout) = build_scenario("");
    let is_match = |change: fn(&mut ProofSample)| {
        let mut sample = build_proof_sample(&layout);
        change(&mut sample);
        compare_proof(&layout, &sample).is_ok()
    };
    assert!(is_match(|_| {}));
    assert!(!is_match(|sample| sample.transfer.amount += 1));
    assert!(!is_match(|sample| sample.outcome.position.height += 1));
    assert!(!is_match(|sample| sample.outcome.status = Status::Refunded(Reason::AccountClosed)));
    assert!(!is_match(|sample| sample.proof.steps.truncate(2)));
}

#[test]
fn readable_fields_without_evidence_prove_nothing() {
    let (_, layout) = build_scenario("");
    let sample = build_proof_sample(&layout);
    let root = sample.proof.root.clone();
    let checkpoint = Checkpoint { number: 3, root, heights: Vec::new(), totals: Vec::new() };
    let evidence = Evidence { proofs: vec![sample], ..Evidence::default() };
    let violations = evidence.verify(&layout, &build_genesis(&layout), &[checkpoint]).into_list();
    assert_eq!(violations[0].kind, ViolationKind::InvalidProof);
}
