//! Vectors for the encoding and for the Merkle trees.

use std::borrow::Cow;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use zledger_merkle::{MemoryTree, compute_tree_head, hash_leaf, prove_consistency, prove_range};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::ledger::*;
use crate::{create_variants, parse_field};

pub fn describe_value<T: Format>(name: &str, value: &T) -> Value {
    let (type_name, bytes) = (format!("{:?}", T::TAG), hex::encode(value.encode()));
    json!({"name": name, "valid": true, "type": type_name, "bytes": bytes, "hash": value.compute_hash()})
}

pub fn list_values(history: &History) -> Vec<Value> {
    let mut genesis = vec![1, 1];
    postcard::to_extend(&history.genesis, &mut genesis).unwrap();
    let (bytes, hash) = (hex::encode(genesis), history.genesis.id());
    let mut vectors = vec![
        json!({"name": "trust root", "valid": true, "type": "Genesis", "bytes": bytes, "hash": hash}),
    ];
    for (name, region) in ["sg", "fra"].into_iter().zip(&history.regions) {
        for (header, events) in region.headers.iter().zip(&region.events) {
            let block = format!("{name} block {}", header.height);
            vectors.push(describe_value(&block, header));
            let describe =
                |(index, event)| describe_value(&format!("{block} event {index}"), event);
            vectors.extend(events.iter().enumerate().map(describe));
        }
    }
    let holds = HoldBatch::decode(history.get_channel_batch(SG, Stream::Holds)).unwrap();
    let outcomes = OutcomeBatch::decode(history.get_channel_batch(FRA, Stream::Outcomes)).unwrap();
    let checkpoint = &history.checkpoints[2];
    vectors.extend([
        describe_value("sg holds for fra", &holds),
        describe_value("fra outcomes for sg", &outcomes),
        describe_value("sg head", checkpoint.cut.get_head(SG).unwrap()),
        describe_value("fra head", checkpoint.cut.get_head(FRA).unwrap()),
        describe_value("checkpoint 3", checkpoint),
    ]);
    vectors.extend(list_admin_events());
    vectors.extend(list_malformed_values(history));
    vectors.extend(list_reference_events(&holds.transfers[0]));
    vectors.extend(list_time_reset_values(&history.regions[0].headers[0]));
    vectors.push(describe_timed_holds(&holds));
    let (transfer, reason) = (Cow::Borrowed(&holds.transfers[0]), Reason::ChannelStopped);
    let final_head = Control::RecordFinalHead(checkpoint.cut.0[FRA.index()].clone().unwrap());
    vectors.extend([
        describe_value("final head", &Event::Control(Cow::Owned(final_head))),
        describe_value(
            "refund on a stopped channel",
            &Event::Refund { sequence: 0, transfer, reason },
        ),
        describe_value(
            "countdown of drain limits",
            &Event::Control(Cow::Owned(Control::CountDownDrainLimits(250))),
        ),
        describe_value(
            "stop of local writes",
            &Event::Control(Cow::Owned(Control::StopLocalWrites)),
        ),
        describe_value(
            "banks that fra has debited",
            &Event::Control(Cow::Owned(Control::RecordDebitedBanks(
                FRA,
                vec![BankId(2), BankId(300)],
            ))),
        ),
    ]);
    vectors.extend(list_state_root_events(checkpoint.cut.iter().next().unwrap()));
    vectors
}

fn describe_timed_holds(holds: &HoldBatch) -> Value {
    let mut channel_batch = HoldBatch { first_sequence: 300, ..HoldBatch::default() };
    for offset_ms in [0, 0, 30_000, -5] {
        let time_ms = holds.time_ms.strict_add_signed(offset_ms);
        channel_batch.push_hold(&holds.transfers[0], time_ms, ProtocolVersion::V3);
    }
    describe_value("holds with time changes", &channel_batch)
}

/// The last commands of version 1 are included, because they determine the variants' numbers.
fn list_state_root_events(CertifiedHead { head, signatures }: &CertifiedHead) -> [Value; 3] {
    let create_tree = |size: u8| TreeHead { size: size.into(), root: hash_leaf(&[size]) };
    let root = StateRoot {
        region: head.region,
        height: head.height(),
        state: head.compute_hash(),
        accounts: create_tree(1),
        summary: create_tree(2),
        sections: create_tree(3),
    };
    let certified = CertifiedStateRoot { root, signatures: signatures.clone() };
    let controls = [
        ("set global base", Control::SetGlobalBase(GlobalBase { number: 300, term: 2 })),
        ("capture state", Control::CaptureState { is_retained: true }),
        ("record state root", Control::RecordStateRoot(certified.into())),
    ];
    controls.map(|(name, control)| describe_value(name, &Event::Control(Cow::Owned(control))))
}

fn list_time_reset_values(header: &BlockHeader) -> [Value; 2] {
    let (id, operator) = (TransferId([0xb2; 16]), CredentialId([1; 32]));
    let request = AdminRequest { id, operator, action: AdminAction::ResetTime };
    let request = Cow::Owned(Request::Administer(Box::new(request)));
    let time_ms = LedgerTime { epoch: 1, unix_ms: header.time_ms }.pack();
    [
        describe_value("reset_time", &Event::Request { request, outcome: Outcome::Settled }),
        describe_value("header in time epoch 1", &BlockHeader { time_ms, ..*header }),
    ]
}

/// The references of protocol versions 2 and 3.
fn list_reference_events(transfer: &Transfer) -> Vec<Value> {
    let payment = PaymentDetails {
        payment_type: PaymentType::Institution,
        end_to_end_id: "Rechnung \u{2116} 7".to_owned(),
        instruction_id: Some("I-1".to_owned()),
        transaction_id: None,
        uetr: Some([0x4b; 16]),
        digest: [0xd1; 8],
        rejection_code: Some("DT04".to_owned()),
        origin: None,
        summary: None,
    };
    let describe_reference = |(name, reference): (_, Reference)| {
        let transfer = Transfer { reference: Some(reference.into()), ..transfer.clone() };
        let request = Cow::Owned(Request::Transfer(transfer));
        describe_value(name, &Event::Request { request, outcome: Outcome::Settled })
    };
    let literal = Reference::Literal("E [pacs.009 digest=d1d1d1d1d1d1d1d1]".into());
    let origin = PaymentOrigin {
        message_digest: [0xf1; 8],
        content_digest: [0xf2; 8],
        settlement_day: Some(20_827),
        is_flagged: true,
        sibling_count: 300,
    };
    let with_origin = PaymentDetails { origin: Some(origin), ..payment.clone() };
    let position = Position { height: 300, index: 200 };
    let content = ReturnContent {
        return_id: "R-1".to_owned(),
        reason_code: Some("AC04".to_owned()),
        text: None,
        payment: Some(PaymentDetails { payment_type: PaymentType::Return, ..payment.clone() }),
        is_flagged: true,
    };
    let details = ReturnDetails {
        original_id: transfer.id,
        original_position: position,
        number: 3,
        returnable_amount: 70_000,
        content,
    };
    let references = [
        ("payment", Reference::Payment(payment.into())),
        ("literal", literal),
        ("payment with origin", Reference::Payment(with_origin.into())),
        ("return", Reference::Return(details.into())),
    ];
    let Transfer { id, debit_account: account, amount, currency, .. } = *transfer;
    let issuance = Request::Issue(zledger_types::SupplyChange { id, account, amount, currency });
    let issuance = issuance.with_reference(Some("RTGS 7".into()));
    let request = Cow::Owned(issuance.with_credential(CredentialId([1; 32])));
    let event = Event::Request { request, outcome: Outcome::Settled };
    let values = references.map(describe_reference).into_iter();
    values.chain([describe_value("attributed issuance", &event)]).collect()
}

fn list_admin_events() -> Vec<Value> {
    let [operator, credential, predecessor] = [1, 2, 3].map(|byte| CredentialId([byte; 32]));
    let (principal, holder) = (Principal::Bank(BankId(300)), "Payment hub".to_owned());
    let record = IssuedCredential { principal, holder, expires_at_ms: 1_900_000_000_000 };
    let actions = [
        AdminAction::SetLinkSettings(LinkSettings::default()),
        AdminAction::LimitDrain {
            source: Some(FRA),
            transfers_per_second: 20_000,
            duration_ms: 60_000,
        },
        AdminAction::ResumeDrain(None),
        AdminAction::IssueCredential { credential, record, replaces: Some(predecessor) },
        AdminAction::RevokeCredential(credential),
        AdminAction::SetLimits(LimitChange {
            bank: Some(BankId(300)),
            values: vec![(Limit::WriteBurst, Some(1_000_000)), (Limit::MaxAccounts, None)],
        }),
        AdminAction::SetDetour { peer: Some(FRA), is_allowed: true },
        AdminAction::SetSuspension { bank: BankId(300), is_suspended: true },
    ];
    let describe_action = |action: AdminAction| {
        let name = action.get_name();
        let request = AdminRequest { id: TransferId([0xb1; 16]), operator, action };
        let request = Cow::Owned(Request::Administer(Box::new(request)));
        describe_value(name, &Event::Request { request, outcome: Outcome::Settled })
    };
    actions.map(describe_action).into()
}

/// Each is a valid encoding with one run of hexadecimal digits replaced.
fn list_malformed_values(history: &History) -> Vec<Value> {
    let event = describe_value("", history.get_event(SETTLEMENT));
    let reference = describe_value("", history.get_event(CREDITED_HOLD));
    let header = describe_value("", &history.regions[0].headers[0]);
    let head = describe_value("", history.checkpoints[0].cut.get_head(SG).unwrap());
    // The event ends with the amount 10000, EUR, no reference, no deadline, and `Settled`.
    let cases = [
        ("another tag", &event, "04010000", "05010000"),
        ("unknown version", &event, "04010000", "04020000"),
        ("unknown variant", &event, "04010000", "04010500"),
        ("truncated", &event, "d207000000", "d2070000"),
        ("trailing byte", &event, "d207000000", "d20700000000"),
        ("option flag 2", &event, "d207000000", "d207020000"),
        ("amount 0", &event, "904ed207", "00d207"),
        ("amount above the maximum", &event, "904ed207", "818090bbbad6adf00dd207"),
        ("integer above 64 bits", &event, "904ed207", "80808080808080808002d207"),
        ("integer that is not minimal", &event, "904ed207", "90ce00d207"),
        ("account number with 15 digits", &event, "08e907", "088080e983b1de16"),
        ("reference that is not UTF-8", &reference, "e282ac", "e282ff"),
        ("boolean 2", &header, "b1340109", "b1340209"),
        ("map keys in decreasing order", &head, "028803", "02de07"),
    ];
    let replace = |(name, valid, old, new): (&str, &Value, &str, &str)| {
        let bytes = valid["bytes"].as_str().unwrap();
        assert_eq!(bytes.matches(old).count(), 1, "{name}: {old} in {bytes}");
        json!({"name": name, "valid": false, "type": valid["type"], "bytes": bytes.replace(old, new)})
    };
    cases.map(replace).into()
}

pub fn check_value(vector: &Value, genesis: &Genesis) -> bool {
    fn compute_hash<T: Format + DeserializeOwned>(bytes: &[u8]) -> Option<Hash> {
        T::decode_canonical(bytes).ok().map(|value| value.compute_hash())
    }
    let bytes = hex::decode(vector["bytes"].as_str().unwrap()).unwrap();
    let hash = match vector["type"].as_str().unwrap() {
        "Genesis" => Some(hash_leaf(&bytes)).filter(|hash| *hash == genesis.id()),
        "Event" => compute_hash::<Event>(&bytes),
        "BlockHeader" => compute_hash::<BlockHeader>(&bytes),
        "Head" => compute_hash::<Head>(&bytes),
        "Checkpoint" => compute_hash::<Checkpoint>(&bytes),
        "HoldParcel" => compute_hash::<HoldBatch>(&bytes),
        "OutcomeParcel" => compute_hash::<OutcomeBatch>(&bytes),
        other => panic!("unknown type {other}"),
    };
    hash.inspect(|hash| assert_eq!(json!(hash), vector["hash"], "{vector}")).is_some()
}

/// Returns 11 leaves, the hashes of the single bytes 0 to 10.
fn list_leaves() -> Vec<Hash> {
    (0..11).map(|byte| hash_leaf(&[byte])).collect()
}

fn list_proof_edits(vector: &Value) -> [(&'static str, &'static str, Value); 4] {
    let proof: Vec<Hash> = parse_field(vector, "proof");
    let mut changed = proof.clone();
    changed[proof.len() / 2].0[0] ^= 1;
    [
        ("changed hash in the middle of the proof", "/proof", json!(changed)),
        ("shortened proof", "/proof", json!(proof[..proof.len() - 1])),
        ("extended proof", "/proof", json!([&proof[..], &proof[..1]].concat())),
        ("empty proof", "/proof", json!([])),
    ]
}

pub fn list_range_proofs() -> Vec<Value> {
    let (leaves, tree) = (list_leaves(), MemoryTree::from_leaves(list_leaves()));
    let cases = [(5, 6, 11), (1, 6, 11), (0, 1, 1), (0, 1, 8), (10, 11, 11), (3, 9, 11), (0, 7, 7)];
    let mut vectors = Vec::from(cases.map(|(start, end, size)| {
        let Ok(head) = compute_tree_head(&tree, size);
        let Ok(proof) = prove_range(&tree, start..end, size);
        json!({
            "name": format!("leaves {start} to {} of {size}", end - 1), "valid": true,
            "tree": head, "first_index": start, "leaves": leaves[start as usize..end as usize],
            "proof": proof,
        })
    }));
    for valid in [vectors[0].clone(), vectors[1].clone()] {
        vectors.extend(create_variants(&valid, list_proof_edits(&valid)));
        vectors.extend(create_variants(
            &valid,
            [
                ("another index", "/first_index", json!(4)),
                ("index outside the tree", "/first_index", json!(11)),
                ("another leaf", "/leaves/0", json!(leaves[0])),
                ("no leaf", "/leaves", json!([])),
            ],
        ));
    }
    vectors
}

pub fn check_range_proof(vector: &Value, _: &Genesis) -> bool {
    let [leaves, proof]: [Vec<Hash>; 2] = ["leaves", "proof"].map(|key| parse_field(vector, key));
    let (first_index, tree) = (parse_field(vector, "first_index"), parse_field(vector, "tree"));
    zledger_merkle::verify_range(&leaves, first_index, &proof, &tree).is_ok()
}

pub fn list_consistency_proofs() -> Vec<Value> {
    let tree = MemoryTree::from_leaves(list_leaves());
    let mut vectors = Vec::from([(3, 11), (1, 2), (4, 11), (10, 11), (7, 7)].map(|(old, new)| {
        let [Ok(old_tree), Ok(new_tree)] = [old, new].map(|size| compute_tree_head(&tree, size));
        let Ok(proof) = prove_consistency(&tree, old, new);
        json!({
            "name": format!("size {old} to {new}"), "valid": true,
            "old_tree": old_tree, "new_tree": new_tree, "proof": proof,
        })
    }));
    let (valid, equal, root) = (vectors[0].clone(), vectors[4].clone(), json!(list_leaves()[0]));
    vectors.extend(create_variants(&valid, list_proof_edits(&valid)));
    vectors.extend(create_variants(
        &valid,
        [
            ("another old root", "/old_tree/root", root.clone()),
            ("another new root", "/new_tree/root", root.clone()),
            ("smaller new tree", "/new_tree/size", json!(2)),
        ],
    ));
    vectors.extend(create_variants(&equal, [("another new root", "/new_tree/root", root)]));
    vectors
}

pub fn check_consistency_proof(vector: &Value, _: &Genesis) -> bool {
    let [old, new] = ["old_tree", "new_tree"].map(|key| parse_field(vector, key));
    zledger_merkle::verify_consistency(&old, &new, &parse_field::<Vec<_>>(vector, "proof")).is_ok()
}
