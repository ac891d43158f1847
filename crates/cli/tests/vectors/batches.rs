//! Vectors from a history in which the decisions on each channel batch share one leaf.

use std::borrow::Cow;
use std::ops::Range;

use serde_json::{Value, json};
use zledger_merkle::{MemoryTree, prove_range};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::cancellations::label_groups;
use crate::evidence::{Edit, apply_edit, encode_base64};
use crate::ledger::{FRA, History, Location, SG};
use crate::ledger::{create_account, create_transfer, list_setup_requests};
use crate::proofs::describe_proof;

/// The second block of `fra` has `RecordHeads`, and then the decisions on these batches.
const BATCH_SIZES: [usize; 3] = [6, 3, 1];
const REFUSED_SEQUENCES: [usize; 2] = [2, 4];
const CREDIT: Location = (FRA, 2, 2);
const REFUSAL: Location = (FRA, 2, 3);

pub fn list_vectors() -> Vec<Value> {
    let history = create_history();
    let receipts = [
        list_valid_receipts(&history),
        list_edited_receipts(&history),
        list_receipts_of_malformed_batches(&history),
    ];
    label_groups([
        ("receipts.json", receipts.concat()),
        ("transfer-proofs.json", list_proofs(&history)),
    ])
}

fn create_history() -> History {
    let mut history = History::create_empty();
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    let activation = Request::Administer(Box::new(AdminRequest {
        id: TransferId([0xb1; 16]),
        operator: CredentialId([1; 32]),
        action,
    }));
    let payee = create_account(FRA, 17, 1);
    let opening = Request::OpenAccount(payee, "EUR".parse().unwrap());
    history.execute_block(FRA, vec![opening, activation.clone()], vec![]);
    let mut source =
        history.execute_block(SG, [list_setup_requests(), vec![activation]].concat(), vec![]);
    let mut requests = (0..).map(|sequence| {
        let is_refused = REFUSED_SEQUENCES.contains(&sequence);
        let payee = if is_refused { create_account(FRA, 300, 404) } else { payee };
        Request::Transfer(create_transfer(sequence as u8 + 1, payee, 100 + sequence as u64))
    });
    for size in BATCH_SIZES {
        source = history.execute_block(SG, requests.by_ref().take(size).collect(), vec![]);
    }
    history.add_checkpoint(vec![Some(source.clone()), None]);

    let mut commands =
        vec![Command::Control(Control::RecordHeads { head: source, dependencies: vec![] })];
    for bytes in history.regions[SG.index()].outbox.get_channel_batches(FRA, Stream::Holds) {
        let holds = PackedHolds::new(HoldBatch::decode(bytes).unwrap()).with_shared_leaf();
        commands.push(Command::DeliverPackedHolds(SG, Box::new(holds)));
    }
    let destination = history.execute_block(FRA, vec![], commands);
    history.add_checkpoint(vec![None, Some(destination)]);
    history
}

fn describe_receipt(name: &str, valid: bool, receipt: &Receipt) -> Value {
    json!({"name": name, "valid": valid, "receipt": encode_base64(receipt)})
}

fn list_valid_receipts(history: &History) -> Vec<Value> {
    let ranges = [
        ("credit in a batch", 2..3),
        ("refusal in a batch", 3..4),
        ("inner run", 2..6),
        ("whole batch", 1..7),
        ("runs of two adjacent batches", 5..9),
        ("batch of one", 10..11),
    ];
    let mut vectors = Vec::from(ranges.map(|(name, indexes)| {
        describe_receipt(name, true, &history.create_receipt(FRA, 2, indexes))
    }));
    let content = ReturnContent {
        return_id: "R-1".to_owned(),
        reason_code: None,
        text: None,
        payment: None,
        is_flagged: false,
    };
    let details = ReturnDetails {
        original_id: TransferId([0xc1; 16]),
        original_position: Position { height: 1, index: 0 },
        number: 1,
        returnable_amount: 1,
        content,
    };
    let mut batch = SignedBatch::new(MAX_CHANNEL_BATCH_SIZE, &[0, 255]);
    batch.holds.transfers[200].reference = Some(Reference::Return(details.into()).into());
    let receipt = batch.create_receipt(history, 199..202);
    vectors.push(describe_receipt("version 4 reference in a full batch", true, &receipt));
    vectors
}

fn get_batch_proof<'a>(event: &'a mut Event<'static>) -> &'a mut Option<Box<BatchProof>> {
    let Event::Decision { batch_proof, .. } = event else { panic!("{event:?} is no decision") };
    batch_proof
}

fn get_first_proof(receipt: &mut Receipt) -> &mut BatchProof {
    get_batch_proof(&mut receipt.events[0]).as_mut().unwrap()
}

/// Applies `edit` to the sequence number, the transfer and the refusal of a decision.
fn edit_decision(event: &mut Event, edit: fn(&mut u64, &mut Transfer, &mut Option<Reason>)) {
    let Event::Decision { sequence, transfer, refusal, .. } = event else { panic!("{event:?}") };
    edit(sequence, transfer.to_mut(), refusal);
}

fn list_edited_receipts(history: &History) -> Vec<Value> {
    let edits: [Edit<Receipt>; _] = [
        ("refusal shown as a credit", &|it| {
            edit_decision(&mut it.events[1], |_, _, refusal| *refusal = None)
        }),
        ("refusal removed from the event and the proof", &|it| {
            edit_decision(&mut it.events[1], |_, _, refusal| *refusal = None);
            get_first_proof(it).refusals.remove(0);
        }),
        ("credit shown as a refusal", &|it| {
            edit_decision(&mut it.events[0], |_, _, refusal| *refusal = Some(Reason::AccountFrozen))
        }),
        ("refusal with another reason", &|it| {
            edit_decision(&mut it.events[1], |_, _, refusal| *refusal = Some(Reason::AccountFrozen))
        }),
        ("changed amount in a run", &|it| {
            edit_decision(&mut it.events[2], |_, transfer, _| transfer.amount = Amount::MAX)
        }),
        ("gap in a run's sequence numbers", &|it| {
            edit_decision(&mut it.events[2], |sequence, _, _| *sequence += 1)
        }),
        ("shifted sequence numbers", &|it| {
            it.events.iter_mut().for_each(|it| edit_decision(it, |sequence, _, _| *sequence += 1))
        }),
        ("offset above the sequence number", &|it| {
            it.events.iter_mut().for_each(|it| edit_decision(it, |sequence, _, _| *sequence -= 1))
        }),
        // The leaves at these indexes are equal, so the range proof is valid.
        ("shifted index", &|it| {
            (it.first_index, it.proof) = (3, history.create_receipt(FRA, 2, 3..6).proof)
        }),
        ("offset above the index", &|it| it.first_index = 0),
        ("truncated run", &|it| drop(it.events.pop())),
        ("run_length above the number of events", &|it| get_first_proof(it).run_length += 1),
        ("run_length 0", &|it| get_first_proof(it).run_length = 0),
        ("run beyond its batch", &|it| {
            let proof = get_first_proof(it);
            (proof.batch_size, proof.refusals) = (3, proof.refusals[..1].to_vec());
        }),
        ("batch_size 0", &|it| get_first_proof(it).batch_size = 0),
        ("another batch_size", &|it| get_first_proof(it).batch_size += 1),
        ("second proof inside a run", &|it| {
            it.events[1] = history.create_receipt(FRA, 2, 3..4).events.remove(0)
        }),
        ("request inside a run", &|it| {
            let transfer = it.events[2].get_transfer().unwrap().clone();
            let request = Cow::Owned(Request::Transfer(transfer));
            it.events[2] = Event::Request { request, outcome: Outcome::Held { sequence: 3 } };
        }),
        ("surplus hash in a batch proof", &|it| get_first_proof(it).hashes.push(Hash::default())),
        ("missing hash in a batch proof", &|it| _ = get_first_proof(it).hashes.pop()),
        ("another record_hash", &|it| get_first_proof(it).record_hash = Hash::default()),
        ("plain decisions for a shared leaf", &|it| *get_batch_proof(&mut it.events[0]) = None),
    ];
    let valid = history.create_receipt(FRA, 2, 2..5);
    edits.map(|(name, edit)| describe_receipt(name, false, &apply_edit(&valid, edit))).into()
}

/// A replica has signed each of these batches, so only the rules for a `BatchProof` exclude it.
fn list_receipts_of_malformed_batches(history: &History) -> Vec<Value> {
    let batches = [
        ("signed batch of 257", SignedBatch::new(MAX_CHANNEL_BATCH_SIZE + 1, &[])),
        ("signed refusals out of order", SignedBatch::new(4, &[3, 2])),
        ("signed refusals with one offset", SignedBatch::new(4, &[2, 2])),
        ("signed refusal beyond the batch", SignedBatch::new(4, &[4])),
    ];
    let describe_batch = |(name, batch): (_, SignedBatch)| {
        describe_receipt(name, false, &batch.create_receipt(history, 0..1))
    };
    batches.map(describe_batch).into()
}

/// The only batch of a block that a replica signs without executing it.
struct SignedBatch {
    holds: HoldBatch,
    refusals: Vec<Refusal>,
}

impl SignedBatch {
    fn new(size: usize, refused_offsets: &[u32]) -> Self {
        let payee = create_account(FRA, 17, 1);
        let transfers = (0..size).map(|offset| create_transfer(offset as u8, payee, 1)).collect();
        let refuse_hold = |&offset| Refusal { offset, reason: Reason::ChannelStopped };
        Self {
            holds: HoldBatch { first_sequence: 300, transfers, ..HoldBatch::default() },
            refusals: refused_offsets.iter().map(refuse_hold).collect(),
        }
    }

    fn create_receipt(self, history: &History, offsets: Range<u32>) -> Receipt {
        let Self { holds, refusals } = self;
        let size = holds.transfers.len() as u64;
        let batch = DecisionBatch {
            first_index: 0,
            first_sequence: holds.first_sequence,
            transfers: TreeHead { size, root: compute_transfer_root(&holds.transfers) },
            refusals,
            record_hash: Hash([7; 32]),
        };
        let tree = MemoryTree::from_leaves(vec![batch.compute_hash(); size as usize]);
        let header = BlockHeader { events: tree.head(), ..history.regions[FRA.index()].headers[1] };
        let Ok(proof) = prove_range(&tree, offsets.start.into()..offsets.end.into(), size);
        Receipt {
            header,
            signature: history.create_signer(FRA, 1).sign(header.compute_hash()),
            first_index: offsets.start,
            events: batch.prove_run(&holds, offsets).into_iter().map(Event::into_owned).collect(),
            proof,
        }
    }
}

fn list_proofs(history: &History) -> Vec<Value> {
    let cases: [(_, &[Location], _); _] = [
        ("credit with a shared leaf", &[CREDIT], "hold@sg credit"),
        ("refusal with a shared leaf", &[REFUSAL], "hold@sg refusal"),
        ("hold and credit with a shared leaf", &[(SG, 2, 1), CREDIT], "hold credit"),
    ];
    let mut vectors = Vec::from(cases.map(|(name, locations, kinds)| {
        describe_proof(history, name, &history.create_proof(2, locations), kinds, Some("held"))
    }));
    let edits: [Edit<Event<'static>>; _] = [
        ("step that starts a longer run", &|event| {
            *event = history.create_receipt(FRA, 2, 2..4).events.remove(0)
        }),
        ("step without its batch proof", &|event| *get_batch_proof(event) = None),
        ("step with a refusal shown as a credit", &|event| {
            *event = history.create_receipt(FRA, 2, 3..4).events.remove(0);
            edit_decision(event, |_, _, refusal| *refusal = None);
        }),
    ];
    let locations = [CREDIT, CREDIT, REFUSAL];
    vectors.extend(edits.into_iter().zip(locations).map(|((name, edit), location)| {
        let mut proof = history.create_proof(2, &[location]);
        edit(&mut proof.steps[0].event);
        describe_proof(history, name, &proof, "hold@sg credit", None)
    }));
    vectors
}
