//! Vectors for the evidence of a fault.

use std::sync::Arc;

use serde_json::{Value, json};
use zledger_audit::{Challenge, Evidence, SignedCommitment};
use zledger_merkle::{MemoryTree, hash_leaf, prove_inclusion};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::evidence::{decode_field, encode_base64};
use crate::ledger::*;

/// A vector is valid if it has a `kind`. Every fault is one of `sg`.
pub fn describe_evidence((name, kind, evidence): (&str, Option<&str>, Evidence)) -> Value {
    let (valid, region) = (kind.is_some(), kind.and(Some("sg")));
    json!({"name": name, "valid": valid, "region": region, "kind": kind, "evidence": encode_base64(&evidence)})
}

pub fn list_evidence(history: &History) -> Vec<Value> {
    let honest = build_tree(&history.regions[0].headers);
    let mut headers = history.regions[0].headers.clone();
    headers[1].events.root = hash_leaf(b"rewritten");
    let forked = build_tree(&headers);
    let cases = [
        list_rollbacks(history),
        list_forks(history, &honest, &forked, headers[1]),
        list_alarms(history, &honest, &forked),
    ];
    cases.into_iter().flatten().map(describe_evidence).collect()
}

pub fn check_evidence(vector: &Value, genesis: &Genesis) -> bool {
    let verdict = decode_field::<Evidence>(vector, "evidence").verify(genesis);
    let compare = |verdict: &zledger_audit::Verdict| {
        assert_eq!(
            json!([verdict.region, verdict.kind]),
            json!([vector["region"], vector["kind"]])
        );
    };
    verdict.inspect(compare).is_ok()
}

type Cases = Vec<(&'static str, Option<&'static str>, Evidence)>;

fn sign_statement(
    history: &History,
    region: RegionId,
    nonce: Hash,
    blocks: TreeHead,
) -> SignedTreeHead {
    let statement = TreeHeadClaim { region, nonce, blocks, checkpoints: TreeHead::default() };
    let signature = history.create_signer(region, 0).sign(statement.compute_hash());
    SignedTreeHead { statement, signature }
}

/// Returns the head of `sg` in checkpoint `number`: at height 2 in the first, and 4 in the third.
fn get_head(history: &History, number: usize) -> Arc<CertifiedHead> {
    history.checkpoints[number - 1].cut.0[0].clone().unwrap()
}

fn list_rollbacks(history: &History) -> Cases {
    let commitment = SignedCommitment::Receipt(history.create_receipt(SG, 2, 0..1));
    let challenge = Challenge { salt: Hash([7; 32]), commitments: vec![commitment.compute_hash()] };
    let unbound = Challenge { commitments: vec![Hash::default()], ..challenge.clone() };
    let create = |region, height, challenge: &Challenge, nonce: &Challenge| {
        let blocks = build_tree(&history.regions[0].headers[..height]).head();
        let statement = sign_statement(history, region, nonce.compute_hash(), blocks);
        Evidence::Rollback {
            commitment: commitment.clone(),
            challenge: challenge.clone(),
            statement,
        }
    };
    vec![
        ("rollback below a receipt", Some("rollback"), create(SG, 1, &challenge, &challenge)),
        ("statement that covers the receipt", None, create(SG, 2, &challenge, &challenge)),
        ("statement with another nonce", None, create(SG, 1, &challenge, &unbound)),
        ("challenge without the witness", None, create(SG, 1, &unbound, &unbound)),
        ("statement of another region", None, create(FRA, 1, &challenge, &challenge)),
    ]
}

fn list_forks(
    history: &History,
    honest: &MemoryTree,
    forked: &MemoryTree,
    rewritten: BlockHeader,
) -> Cases {
    let sign = |tree: &MemoryTree| sign_statement(history, SG, Hash::default(), tree.head());
    let create_fork = |statement, proven: &MemoryTree| {
        let Ok(prefix) = PrefixProof::create(proven, 2, 4);
        let commitment = SignedCommitment::Head(get_head(history, 1));
        Evidence::Fork { tree: AuditTree::Blocks, commitment, statement, prefix }
    };
    let receipt = history.create_receipt(SG, 2, 0..1);
    let contradict = |tree: &MemoryTree, header| {
        let Ok(path) = prove_inclusion(tree, 1, 4);
        let (receipt, header) = (receipt.clone(), HeaderProof { header, path });
        Evidence::ContradictedReceipt { receipt, statement: sign(tree), header }
    };
    let unsigned = SignedTreeHead { signature: sign(honest).signature, ..sign(forked) };
    vec![
        ("fork below a head", Some("fork"), create_fork(sign(forked), forked)),
        ("statement that extends the head", None, create_fork(sign(honest), honest)),
        ("prefix of another tree", None, create_fork(sign(honest), forked)),
        ("statement with an invalid signature", None, create_fork(unsigned, forked)),
        ("contradicted receipt", Some("fork"), contradict(forked, rewritten)),
        ("receipt that is in the chain", None, contradict(honest, receipt.header)),
        ("header that is not in the chain", None, contradict(honest, rewritten)),
    ]
}

fn list_alarms(history: &History, honest: &MemoryTree, forked: &MemoryTree) -> Cases {
    use AlarmKind::{Fork, InvalidHead, Rollback};
    let [old, new] = [1, 3].map(|number| get_head(history, number));
    let resign = |certified: &CertifiedHead, edit: &dyn Fn(&mut Head)| {
        let mut head = certified.head.clone();
        edit(&mut head);
        history.certify_head(head)
    };
    let create = |kind, heads: &[&Arc<CertifiedHead>], proof| {
        let evidence = heads.iter().copied().cloned().collect();
        Evidence::Alarm(Alarm { region: SG, kind, evidence, proof })
    };
    let prove_prefix = |tree| {
        let Ok(proof) = PrefixProof::create(tree, 2, 4);
        Some(AlarmProof::Prefix(Tree::Blocks, proof))
    };
    let prove_channel_batch = |channel_batch: &[u8]| {
        let (channel_batches, hashes) = (vec![channel_batch.to_vec()], Vec::new());
        let proof = ChannelBatchProof {
            peer: FRA,
            stream: Stream::Holds,
            first_index: 0,
            channel_batches,
            hashes,
        };
        Some(AlarmProof::ChannelBatches(proof))
    };
    let forked_head = resign(&new, &|head| head.blocks = forked.head());
    let restored = resign(&old, &|head| head.time_ms = new.head.time_ms + 1);
    let unbalanced =
        resign(&old, &|head| head.totals.values_mut().for_each(|total| total.available += 1));
    let (channel_batch, empty) =
        (history.get_channel_batch(SG, Stream::Holds), HoldBatch::default());
    let with_empty = resign(&old, &|head| head.channels[1].holds.root = empty.compute_hash());
    let fork_checkpoints = |tree: &MemoryTree| {
        let Ok(prefix) = zledger_merkle::compute_tree_head(honest, 2);
        let first = resign(&old, &|head| head.checkpoints = prefix);
        let second = resign(&new, &|head| head.checkpoints = tree.head());
        let Ok(proof) = PrefixProof::create(tree, 2, 4);
        create(Fork, &[&first, &second], Some(AlarmProof::Prefix(Tree::Checkpoints, proof)))
    };
    vec![
        ("two heads at one height", Some("fork"), create(Fork, &[&new, &forked_head], None)),
        ("the same head twice", None, create(Fork, &[&new, &new], None)),
        (
            "head with another prefix",
            Some("fork"),
            create(Fork, &[&old, &forked_head], prove_prefix(forked)),
        ),
        ("head with the same prefix", None, create(Fork, &[&old, &new], prove_prefix(honest))),
        (
            "lower head with a later time",
            Some("rollback"),
            create(Rollback, &[&new, &restored], None),
        ),
        ("alarm of another kind", None, create(Fork, &[&new, &restored], None)),
        ("older head of the same chain", None, create(Rollback, &[&new, &old], None)),
        (
            "head that creates money",
            Some("invalid_head"),
            create(InvalidHead, &[&unbalanced], None),
        ),
        ("head that balances", None, create(InvalidHead, &[&new], None)),
        (
            "empty parcel",
            Some("invalid_head"),
            create(InvalidHead, &[&with_empty], prove_channel_batch(&empty.encode())),
        ),
        ("valid parcel", None, create(InvalidHead, &[&old], prove_channel_batch(channel_batch))),
        ("head with other checkpoints", Some("fork"), fork_checkpoints(forked)),
        ("head with the same checkpoints", None, fork_checkpoints(honest)),
    ]
}
