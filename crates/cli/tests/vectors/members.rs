//! Chains of member sets, and which keys they make valid at which heights.
//!
//! In region `sg`, block 1 rotates the key of replica 1, block 2 adds replica 3 as a learner,
//! block 3 promotes it, and block 4 removes replica 0.

use std::sync::Arc;

use serde_json::{Value, json};
use zledger_audit::{Challenge, Evidence, SignedCommitment, add_member_sets, decode_evidence};
use zledger_state::rules::{execute_member_action, record_member_set};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::evidence::encode_base64;
use crate::ledger::{History, SG};
use crate::parse_field;

/// Signs as replica 1 after its rotation.
const ROTATED: u8 = 9;

struct Chain<'a> {
    history: &'a History,
    sets: Vec<EndorsedMemberSet>,
}

impl<'a> Chain<'a> {
    fn new(history: &'a History) -> Self {
        let mut chain = Self { history, sets: Vec::new() };
        let endpoints = Endpoints {
            peer_address: "10.0.0.4:7200".into(),
            wan_address: "10.0.0.4:7300".into(),
            api_url: "https://10.0.0.4:7100".into(),
        };
        let enroll =
            |key, endpoints| Box::new(Enrollment::new(&chain.create_signer(key), endpoints));
        let changes = [
            MemberChange::RotateKey(enroll(ROTATED, None)),
            MemberChange::AddLearner(enroll(3, Some(endpoints))),
            MemberChange::Promote(3),
            MemberChange::Remove(0),
        ];
        let mut membership = Membership::new(&history.genesis, SG);
        for (height, change) in (1..).zip(changes) {
            execute_member_action(&mut membership, &AdminAction::ChangeMembers(change), height)
                .unwrap();
            let keys: &[u8] = if height == 4 { &[0, ROTATED, 3] } else { &[0, 2] };
            let endorsed = chain.endorse_set(membership.pending.clone().unwrap(), keys);
            record_member_set(&mut membership, &Arc::new(endorsed.clone())).unwrap();
            chain.sets.push(endorsed);
        }
        chain
    }

    fn create_signer(&self, key: u8) -> Signer {
        Signer {
            replica: if key == ROTATED { 1 } else { key },
            ..self.history.create_signer(SG, key)
        }
    }

    fn sign_value(&self, value: &impl Format, keys: &[u8]) -> Vec<ReplicaSignature> {
        keys.iter().map(|&key| self.create_signer(key).sign(value.compute_hash())).collect()
    }

    fn endorse_set(&self, set: MemberSet, keys: &[u8]) -> EndorsedMemberSet {
        EndorsedMemberSet { signatures: self.sign_value(&set, keys), set }
    }

    /// Returns the first set, and a second one that is edited and then endorsed with `keys`.
    fn edit_second_set(
        &self,
        keys: &[u8],
        edit: impl FnOnce(&mut MemberSet),
    ) -> Vec<EndorsedMemberSet> {
        let mut set = self.sets[1].set.clone();
        edit(&mut set);
        vec![self.sets[0].clone(), self.endorse_set(set, keys)]
    }

    fn create_receipt(&self, height: u64, key: u8) -> String {
        let mut receipt = self.history.create_receipt(SG, height, 0..1);
        receipt.signature = self.sign_value(&receipt.header, &[key])[0];
        encode_base64(&receipt)
    }

    fn create_head(&self, height: u64, delay_ms: u64, keys: &[u8]) -> CertifiedHead {
        let mut head = self.history.checkpoints[0].cut.get_head(SG).unwrap().clone();
        (head.blocks.size, head.time_ms) = (height, head.time_ms + delay_ms);
        CertifiedHead { signatures: self.sign_value(&head, keys), head }
    }

    fn certify_head(&self, height: u64, keys: &[u8]) -> String {
        encode_base64(&self.create_head(height, 0, keys))
    }

    /// Returns evidence that the chain has only 1 block after `key` signed a receipt of block 2.
    fn prove_lost_receipt(&self, key: u8) -> String {
        let commitment =
            SignedCommitment::Receipt(decode_evidence(&self.create_receipt(2, key)).unwrap());
        let challenge =
            Challenge { salt: Hash::default(), commitments: vec![commitment.compute_hash()] };
        let Head { blocks, checkpoints, .. } = self.create_head(1, 0, &[]).head;
        let statement =
            TreeHeadClaim { region: SG, nonce: challenge.compute_hash(), blocks, checkpoints };
        let signature = self.sign_value(&statement, &[ROTATED])[0];
        let statement = SignedTreeHead { statement, signature };
        encode_base64(&Evidence::Rollback { commitment, challenge, statement })
    }

    /// Returns an alarm about a valid head at height 6, and a later one at `height`.
    fn prove_rollback(&self, height: u64, keys: &[u8]) -> String {
        let heads = [self.create_head(6, 0, &[2, 3]), self.create_head(height, 1, keys)];
        let (kind, evidence) = (AlarmKind::Rollback, heads.map(Arc::new).into());
        encode_base64(&Evidence::Alarm(Alarm { region: SG, kind, evidence, proof: None }))
    }
}

fn describe_sets(name: &str, valid: bool, sets: &[EndorsedMemberSet]) -> Value {
    json!({"name": name, "valid": valid, "sets": sets.iter().map(encode_base64).collect::<Vec<_>>()})
}

fn list_chains(chain: &Chain) -> Vec<Value> {
    let conflicting = chain.edit_second_set(&[0, 2], |set| set.height = 3);
    let invalid = [
        ("missing predecessor", chain.sets[1..2].to_vec()),
        ("minority", chain.edit_second_set(&[0], |_| {})),
        ("repeated signer", chain.edit_second_set(&[0, 0], |_| {})),
        ("endorsed by a retired key", chain.edit_second_set(&[0, 1], |_| {})),
        ("endorsed by its own new member", chain.edit_second_set(&[0, 3], |_| {})),
        ("wrong previous", chain.edit_second_set(&[0, 2], |set| set.previous = Hash::default())),
        ("same height", chain.edit_second_set(&[0, 2], |set| set.height = 1)),
        (
            "no voter",
            chain.edit_second_set(&[0, 2], |set| set.members.retain(|_, member| !member.is_voter)),
        ),
        ("two successors", [&chain.sets[..2], &conflicting[1..]].concat()),
    ];
    let invalid = invalid.map(|(name, sets)| describe_sets(name, false, &sets));
    [describe_sets("four changes", true, &chain.sets)].into_iter().chain(invalid).collect()
}

pub fn list_vectors(history: &History) -> Vec<Value> {
    let chain = Chain::new(history);
    let prove_fork = |second: &EndorsedMemberSet| {
        let proof =
            Some(AlarmProof::MemberSets([&chain.sets[1], second].map(|set| set.clone().into())));
        encode_base64(&Evidence::Alarm(Alarm {
            region: SG,
            kind: AlarmKind::Fork,
            evidence: vec![],
            proof,
        }))
    };
    let [conflicting, minority] =
        [&[0, 2][..], &[0]].map(|keys| chain.edit_second_set(keys, |set| set.height = 3));
    let resigned = chain.edit_second_set(&[0, ROTATED], |_| {});
    let signed_values = [
        ("receipt by a key at its last height", true, 4, "receipt", chain.create_receipt(1, 1)),
        ("receipt by a retired key", false, 4, "receipt", chain.create_receipt(2, 1)),
        ("receipt by the new key", true, 4, "receipt", chain.create_receipt(2, ROTATED)),
        (
            "receipt by a key of an unknown set",
            false,
            0,
            "receipt",
            chain.create_receipt(2, ROTATED),
        ),
        ("old block signed by a later voter", true, 4, "receipt", chain.create_receipt(1, 3)),
        ("receipt by a learner", false, 2, "receipt", chain.create_receipt(3, 3)),
        ("head by the set at its height", true, 4, "head", chain.certify_head(1, &[0, 1])),
        ("head by a later set", false, 4, "head", chain.certify_head(1, &[0, ROTATED])),
        ("head by three of four", true, 4, "head", chain.certify_head(4, &[0, 2, 3])),
        ("head by two of four", false, 4, "head", chain.certify_head(4, &[0, 2])),
        ("head after the removal", true, 4, "head", chain.certify_head(5, &[2, 3])),
        ("head by the removed replica", false, 4, "head", chain.certify_head(5, &[0, 2])),
        ("fork of the sets", true, 1, "evidence", prove_fork(&conflicting[1])),
        ("fork by a minority", false, 1, "evidence", prove_fork(&minority[1])),
        ("one set with other signers", false, 1, "evidence", prove_fork(&resigned[1])),
        ("rollback under an earlier set", true, 4, "evidence", chain.prove_rollback(5, &[0, 1])),
        ("rollback under one retired key", false, 4, "evidence", chain.prove_rollback(5, &[1])),
        ("rollback under a later set", false, 4, "evidence", chain.prove_rollback(1, &[2, 3])),
        ("lost receipt by a retired key", true, 1, "evidence", chain.prove_lost_receipt(1)),
        ("lost receipt by a learner", false, 2, "evidence", chain.prove_lost_receipt(3)),
    ];
    let signed_values = signed_values.map(|(name, valid, set_count, field, value)| {
        let mut vector = describe_sets(name, valid, &chain.sets[..set_count]);
        vector[field] = value.into();
        vector
    });
    list_chains(&chain).into_iter().chain(signed_values).collect()
}

pub fn check_vector(vector: &Value, genesis: &Genesis) -> bool {
    let genesis = &genesis.clone();
    let is_valid =
        |field: &str, verify: &dyn Fn(&str) -> bool| vector[field].as_str().is_none_or(verify);
    add_member_sets(genesis, &parse_field::<Vec<String>>(vector, "sets")).is_ok()
        && is_valid("receipt", &|text| {
            decode_evidence::<Receipt>(text).unwrap().verify(genesis).is_ok()
        })
        && is_valid("head", &|text| {
            decode_evidence::<CertifiedHead>(text).unwrap().verify(genesis).is_ok()
        })
        && is_valid("evidence", &|text| {
            decode_evidence::<Evidence>(text).unwrap().verify(genesis).is_ok()
        })
}
