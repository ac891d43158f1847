//! Two regions whose transfers cover every outcome.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::{Value, json};
use zledger_audit::rules::create_checkpoint;
use zledger_merkle::{MemoryTree, prove_inclusion, prove_range};
use zledger_types::encoding::Format;
use zledger_types::*;

const SG: RegionId = RegionId(0);
const FRA: RegionId = RegionId(1);

/// An event's region, height and index.
pub type Location = (RegionId, u64, u32);

pub const SETTLEMENT_1: Location = (SG, 1, 0);
pub const REJECTION_2: Location = (SG, 1, 1);
pub const HOLD_3: Location = (SG, 1, 2);
pub const HOLD_4: Location = (SG, 1, 3);
pub const HOLD_5: Location = (SG, 1, 4);
pub const HOLD_6: Location = (SG, 1, 5);
pub const CREDIT_3: Location = (FRA, 1, 0);
pub const REFUSAL_4: Location = (FRA, 1, 1);
pub const CREDIT_5: Location = (FRA, 1, 2);
pub const RELEASE_3: Location = (SG, 2, 0);
pub const REFUND_4: Location = (SG, 2, 1);
/// Events that an honest region would not record.
pub const REFUND_4_WITH_OTHER_REASON: Location = (SG, 3, 0);
pub const RELEASE_4: Location = (SG, 3, 1);
pub const CREDIT_3_AT_SOURCE: Location = (SG, 3, 2);
pub const CREDIT_3_WITH_OTHER_AMOUNT: Location = (FRA, 2, 0);

pub struct Ledger {
    pub genesis: Genesis,
    /// The events by region and block.
    blocks: [Vec<Vec<Event<'static>>>; 2],
    key_seed: u8,
}

pub fn create_transfer(number: u8) -> Transfer {
    let create_id = |region, bank| AccountId::new(region, BankId(bank), number.into()).unwrap();
    Transfer {
        id: TransferId([number; 16]),
        debit_account: create_id(SG, 1),
        credit_account: if number <= 2 { create_id(SG, 2) } else { create_id(FRA, 3) },
        amount: Amount::new(10_000).unwrap(),
        currency: "EUR".parse().unwrap(),
        reference: Some("invoice".into()),
        deadline_ms: (number == 5).then(|| jiff::Timestamp::MAX.as_millisecond() as u64 - 99),
    }
}

pub fn render_transfer(number: u8) -> Value {
    let payee_bank = if number <= 2 { "sg:2" } else { "fra:3" };
    let mut transfer = json!({
        "id": create_transfer(number).id.to_string(),
        "debit_account": format!("sg:1:{number}"),
        "credit_account": format!("{payee_bank}:{number}"),
        "amount": "100.00",
        "currency": "EUR",
        "reference": "invoice",
    });
    if number == 5 {
        transfer["deadline"] = "9999-12-30T22:00:00.9Z".into();
    }
    transfer
}

pub fn render_position((region, height, index): Location) -> Value {
    json!({"region": if region == SG { "sg" } else { "fra" }, "height": height, "index": index})
}

pub fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

fn create_blocks() -> [Vec<Vec<Event<'static>>>; 2] {
    let own = |number| Cow::Owned(create_transfer(number));
    let request = |number, outcome| Event::Request {
        request: Cow::Owned(Request::Transfer(create_transfer(number))),
        outcome,
    };
    let decide = |sequence, transfer, refusal| Event::Decision {
        sequence,
        transfer,
        refusal,
        batch_proof: None,
    };
    let release = |first_sequence| Event::Release { destination: FRA, first_sequence, count: 1 };
    let refund = |reason| Event::Refund { sequence: 1, transfer: own(4), reason };
    let mut requests =
        vec![request(1, Outcome::Settled), request(2, Outcome::Rejected(Reason::AccountFrozen))];
    requests.extend((0..4).map(|sequence| request(3 + sequence as u8, Outcome::Held { sequence })));
    let other_amount = Transfer { amount: Amount::new(1).unwrap(), ..create_transfer(3) };
    let refusal = Some(Reason::AccountClosed);
    [
        vec![
            requests,
            vec![release(0), refund(Reason::AccountClosed)],
            vec![refund(Reason::AccountFrozen), release(1), decide(0, own(3), None)],
        ],
        vec![
            vec![decide(0, own(3), None), decide(1, own(4), refusal), decide(2, own(5), None)],
            vec![decide(0, Cow::Owned(other_amount), None)],
        ],
    ]
}

fn create_key(key_seed: u8, region: RegionId) -> SigningKey {
    SigningKey::from_bytes(&[key_seed + region.0; 32])
}

fn build_tree<T: Format>(values: &[T]) -> MemoryTree {
    MemoryTree::from_leaves(values.iter().map(Format::compute_hash).collect())
}

impl Ledger {
    pub fn new(key_seed: u8) -> Self {
        let create_region = |region, name: &str, banks: &[u16]| Region {
            name: name.into(),
            banks: banks.iter().copied().map(BankId).collect(),
            replica_keys: vec![(&create_key(key_seed, region)).into()],
        };
        let regions = vec![create_region(SG, "sg", &[1, 2]), create_region(FRA, "fra", &[3])];
        Self { genesis: Genesis::new(regions).unwrap(), blocks: create_blocks(), key_seed }
    }

    fn create_headers(&self, region: RegionId) -> Vec<BlockHeader> {
        let mut previous = self.genesis.id();
        let headers = self.blocks[region.index()].iter().zip(1..).map(|(events, height)| {
            let events = build_tree(events).head();
            let header = BlockHeader {
                region,
                height,
                previous,
                time_ms: height,
                is_signing_point: true,
                events,
            };
            previous = header.compute_hash();
            header
        });
        headers.collect()
    }

    fn create_head(&self, region: RegionId) -> Option<Arc<CertifiedHead>> {
        let mut channels = vec![ChannelSummary::default(); 2];
        match region {
            SG => (channels[1].sent_count, channels[1].resolved_count) = (4, 2),
            _ => channels[0].decided_count = 3,
        }
        let head = Head {
            region,
            blocks: build_tree(&self.create_headers(region)).head(),
            time_ms: 3,
            accounts_height: 1,
            readmissions: None,
            concealment: None,
            totals: BTreeMap::new(),
            channels,
            checkpoints: TreeHead::default(),
        };
        Some(Arc::new(CertifiedHead { head, signatures: Vec::new() }))
    }

    /// Proves `locations` at checkpoint 6, and returns the root too.
    pub fn create_proof(&self, locations: &[Location]) -> (TransferProof, Hash) {
        let cut = Cut(vec![self.create_head(SG), self.create_head(FRA)]);
        let entry = GlobalEntry { term: 1, proposal: Some(CheckpointProposal { time_ms: 4, cut }) };
        let mut checkpoints = Vec::new();
        for _ in 0..6 {
            checkpoints.push(create_checkpoint(&self.genesis, checkpoints.last(), &entry));
        }
        let tree = build_tree(&checkpoints);
        let Ok(checkpoint_path) = prove_inclusion(&tree, 5, 6);
        let steps = locations.iter().map(|&location| self.prove_event(location)).collect();
        let checkpoint = checkpoints.pop().unwrap();
        (TransferProof { checkpoint, checkpoint_path, steps, outcome: None }, tree.head().root)
    }

    fn prove_event(&self, (region, height, index): Location) -> EventProof {
        let mut receipt = self.create_receipt(region, height, index..index + 1);
        let headers = self.create_headers(region);
        let Ok(header_path) =
            prove_inclusion(&build_tree(&headers), height - 1, headers.len() as u64);
        let event = receipt.events.remove(0);
        EventProof { event, index, event_path: receipt.proof, header: receipt.header, header_path }
    }

    pub fn create_receipt(&self, region: RegionId, height: u64, indexes: Range<u32>) -> Receipt {
        let events = &self.blocks[region.index()][height as usize - 1];
        let header = self.create_headers(region)[height as usize - 1];
        let key = create_key(self.key_seed, region);
        let signer = Signer { ledger: self.genesis.id(), region, replica: 0, key };
        let range = indexes.start.into()..indexes.end.into();
        let Ok(proof) = prove_range(&build_tree(events), range, events.len() as u64);
        Receipt {
            header,
            signature: signer.sign(header.compute_hash()),
            first_index: indexes.start,
            events: events[indexes.start as usize..indexes.end as usize].to_vec(),
            proof,
        }
    }
}
