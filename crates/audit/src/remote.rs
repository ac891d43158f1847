//! Reads from a region, each verified before it is returned.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Display;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use serde::de::DeserializeOwned;
use zledger_api::{self as api, MAX_PROOF_COUNT, TreeName};
use zledger_client::Client;
use zledger_merkle::{verify_consistency, verify_inclusion};
use zledger_types::encoding::Format;
use zledger_types::{
    AlarmError, AuditTree, CertifiedHead, CertifiedStateRoot, EndorsedMemberSet, Genesis, Hash,
    HeaderProof, PrefixProof, Receipt, RegionId, SignedTreeHead, TreeHead,
};

use crate::evidence::find_shorter_tree;
use crate::export::verify_state_root;
use crate::members::find_fork;
use crate::readable::{decode_evidence, get_region_name};
use crate::{
    AuditError, Challenge, Evidence, EvidenceDocument, Failure, Finding, FindingKind,
    SignedCommitment,
};

/// One replica, or whichever replica of a region answers.
#[derive(Clone)]
pub(crate) struct Remote {
    pub genesis: Arc<Genesis>,
    /// Present if the witnesses can have keys of member sets that the region has lost.
    pub other_keys: Option<Arc<Genesis>>,
    pub client: Client,
    pub region: RegionId,
    pub replica: Option<usize>,
}

/// The alarms that one replica reports.
pub(crate) struct UnverifiedAlarms {
    pub replica: u8,
    alarms: Vec<api::Alarm>,
    /// Whether all member sets that the replica has recorded were added.
    has_member_sets: bool,
    /// The finding that prevented that.
    fork: Option<Finding>,
}

impl Remote {
    pub fn get_region_name(&self) -> &str {
        get_region_name(&self.genesis, self.region)
    }

    /// Returns a new statement whose trees contain all of `commitments`, which are verified and of
    /// this region.
    pub async fn attest(
        &self,
        commitments: &[SignedCommitment],
    ) -> Result<SignedTreeHead, Failure> {
        self.attest_with(Challenge::new(commitments), commitments).await
    }

    /// Like [`Self::attest`], with a `challenge` that is bound to `witnesses` and possibly to more.
    pub async fn attest_with(
        &self,
        challenge: Challenge,
        commitments: &[SignedCommitment],
    ) -> Result<SignedTreeHead, Failure> {
        let statement = self.read_statement(challenge.compute_hash()).await?;
        let get_size = |tree| statement.statement.get_tree(tree).size;
        if let Some(commitment) =
            commitments.iter().find(|commitment| find_shorter_tree(commitment, get_size).is_some())
        {
            return Err(self.create_evidence_failure(Evidence::Rollback {
                commitment: commitment.clone(),
                challenge,
                statement,
            }));
        }
        self.check_prefixes(AuditTree::Blocks, commitments, statement).await?;
        self.check_prefixes(AuditTree::Checkpoints, commitments, statement).await?;
        self.check_receipts(commitments, statement).await?;
        Ok(statement)
    }

    /// Checks the `tree` of each signed commitment that is no larger than the statement's.
    pub async fn check_prefixes(
        &self,
        tree: AuditTree,
        commitments: &[SignedCommitment],
        statement: SignedTreeHead,
    ) -> Result<(), Failure> {
        let whole = statement.statement.get_tree(tree);
        let claims = commitments
            .iter()
            .filter_map(|commitment| Some((commitment, commitment.get_tree(tree)?)));
        let is_provable = |claim: &TreeHead| (1..=whole.size).contains(&claim.size);
        let claims: Vec<_> =
            claims.filter(|(_, head)| is_provable(head) && *head != whole).collect();
        for claims in claims.chunks(MAX_PROOF_COUNT) {
            let sizes: Vec<_> = claims.iter().map(|(_, claim)| claim.size).collect();
            let prefixes = self.read_prefixes(tree, &sizes, whole).await?;
            for (&(commitment, claim), prefix) in claims.iter().zip(prefixes) {
                if prefix.root != claim.root {
                    let commitment = commitment.clone();
                    return Err(self.create_evidence_failure(Evidence::Fork {
                        tree,
                        commitment,
                        statement,
                        prefix,
                    }));
                }
            }
        }
        Ok(())
    }

    /// Returns the prefixes of `whole` that have `sizes`.
    pub async fn read_prefixes(
        &self,
        tree: AuditTree,
        sizes: &[u64],
        whole: TreeHead,
    ) -> Result<Vec<PrefixProof>, Failure> {
        let (region, name) = (self.get_region_name(), convert_tree(tree));
        let reply = self.client.get_consistency_proofs(region, name, sizes, whole.size).await;
        let verify_proof = |(&size, reply): (&u64, api::ConsistencyProof)| {
            let prefix = TreeHead { size, root: self.parse_hash(&reply.old.root)? };
            let proof = self.parse_hashes(&reply.proof)?;
            verify_consistency(&prefix, &whole, &proof).map_err(|cause| {
                let subject = format!("the consistency proof of {name} {size} to {}", whole.size);
                self.reject_reply(subject, cause)
            })?;
            Ok(PrefixProof { root: prefix.root, hashes: proof })
        };
        sizes.iter().zip(self.require_count(reply, sizes.len())?).map(verify_proof).collect()
    }

    async fn read_certified_head(&self) -> Result<Arc<CertifiedHead>, Failure> {
        let reply = self.client.get_certified_head(self.get_region_name()).await;
        let subject = "the certified head";
        let certified: Arc<CertifiedHead> =
            Arc::new(self.decode_value(subject, &self.require_reply(reply)?.head)?);
        self.verify_signed(subject, SignedCommitment::Head(certified.clone())).await?;
        Ok(certified)
    }

    /// Returns the head in the form that the credential gets: with its sums if it `can_read_heads`.
    pub async fn read_permitted_head(
        &self,
        can_read_heads: bool,
    ) -> Result<Arc<CertifiedHead>, Failure> {
        if can_read_heads {
            return self.read_certified_head().await;
        }
        let reply = self.client.get_concealed_head(self.get_region_name()).await;
        let subject = "the concealed head";
        let certified: CertifiedHead =
            self.decode_value(subject, &self.require_reply(reply)?.head)?;
        self.require_own_region(certified.head.region == self.region)?;
        if certified.verify_signatures(&self.genesis).is_err() {
            self.merge_member_sets().await?;
        }
        (certified.verify_signatures(&self.genesis))
            .map_err(|cause| self.reject_reply(subject, cause))?;
        Ok(Arc::new(certified))
    }

    /// Returns the alarms of the replica that answers, and adds its member sets if it has any alarm.
    pub async fn read_alarms(&self) -> Result<UnverifiedAlarms, Failure> {
        let status = self.require_reply(self.client.get_status(self.get_region_name()).await)?;
        self.require_own_region(*status.region == *self.get_region_name())?;
        let merged = match status.alarms.is_empty() {
            true => Ok(None),
            false => self.merge_member_sets().await,
        };
        let (has_member_sets, fork) = match merged {
            Ok(Some(fork)) => (false, Some(fork)),
            Err(Failure::Finding(fork)) => (false, Some(*fork)),
            result => (result.is_ok(), None),
        };
        let (replica, alarms) = (status.replica, status.alarms);
        Ok(UnverifiedAlarms { replica, alarms, has_member_sets, fork })
    }

    pub fn verify_alarms(&self, unverified: UnverifiedAlarms) -> Vec<Finding> {
        let UnverifiedAlarms { alarms, has_member_sets, fork, .. } = unverified;
        let findings = alarms.iter().map(|alarm| self.verify_alarm(alarm, has_member_sets));
        // Evidence with the keys of the other side of `fork` cannot be verified.
        let findings = findings.filter(|it| fork.is_none() || it.region.is_some());
        fork.iter().cloned().chain(findings).collect()
    }

    /// A replica needs evidence to accuse another region, but not its own. Evidence that is
    /// withheld from this credential, or that may need an unknown member set, accuses neither.
    fn verify_alarm(&self, alarm: &api::Alarm, has_member_sets: bool) -> Finding {
        let (replica, reporter) = (self.describe_replica(), self.get_region_name());
        if alarm.evidence.is_none() && !alarm.is_evidence_withheld && &*alarm.region == reporter {
            let detail = format!("{replica} reports {:?}", alarm.kind);
            return Finding::new(&self.genesis, self.region, FindingKind::Alarm, detail);
        }
        let cause = match EvidenceDocument::from_alarm(alarm, &self.genesis) {
            Ok(document) => return document.into(),
            Err(cause) => cause,
        };
        let decoded = alarm.evidence.as_deref().and_then(|base64| decode_evidence(base64).ok());
        if let Some(finding) = decoded
            .and_then(|alarm| Finding::from_unproven_alarm(&self.genesis, self.region, &alarm))
        {
            return finding;
        }
        let obstacle = match (alarm.is_evidence_withheld, has_member_sets) {
            (true, _) => "only the auditor and operator credentials may read",
            (false, false) => "cannot be verified until the region serves its member sets",
            (false, true) if matches!(cause, AuditError::Alarm(AlarmError::Signature(_))) => {
                return self.describe_foreign_reply("an alarm", cause);
            }
            (false, true) => return self.describe_invalid_reply("an alarm", cause),
        };
        let detail = format!(
            "{replica} of {reporter} reports {:?} about {}, with evidence that {obstacle}",
            alarm.kind, alarm.region
        );
        Finding::unattributed(FindingKind::Alarm, detail)
    }

    /// Returns the member sets of all regions that this one has recorded, which are not verified.
    pub async fn read_member_sets(&self) -> Result<Vec<Arc<EndorsedMemberSet>>, Failure> {
        let reply = self.client.with_retries(true).get_member_sets(self.get_region_name()).await;
        let sets = self.require_reply(reply)?.sets;
        sets.iter().map(|it| self.decode_value("a member set", it).map(Arc::new)).collect()
    }

    /// Adds the member sets that verify all that the region has signed so far. Returns a fork of
    /// another region's sets, which does not prevent the verification of this region.
    pub async fn merge_member_sets(&self) -> Result<Option<Finding>, Failure> {
        let mut forks = BTreeMap::new();
        for endorsed in self.read_member_sets().await? {
            if let Entry::Vacant(entry) = forks.entry(endorsed.set.region)
                && let Err(error) = self.genesis.add_member_set(&endorsed)
            {
                let error = AuditError::from(error);
                let reject = || self.describe_foreign_reply("a member set", &error);
                entry.insert(find_fork(&error).ok_or_else(reject)?);
            }
        }
        if let Some(evidence) = forks.remove(&self.region) {
            return Err(self.create_evidence_failure(evidence));
        }
        match forks.pop_first().map(|(_, evidence)| self.create_evidence_failure(evidence)) {
            Some(Failure::Finding(fork)) => Ok(Some(*fork)),
            Some(failure) => Err(failure),
            None => Ok(None),
        }
    }

    /// Verifies `witness`, and if that fails, once more with the region's latest member sets. Only
    /// a signature by a present or retired key of this region attributes a reply to it.
    async fn verify_signed(
        &self,
        subject: &str,
        commitment: SignedCommitment,
    ) -> Result<(), Failure> {
        self.require_own_region(commitment.get_region() == self.region)?;
        if commitment.verify(&self.genesis).is_ok() {
            return Ok(());
        }
        self.merge_member_sets().await?;
        commitment.verify(&self.genesis).map_err(|cause| {
            // A head is read only from a replica whose statement is valid.
            let is_attributable = matches!(commitment, SignedCommitment::Head(_))
                || commitment.verify_as_evidence(&self.genesis).is_ok();
            match is_attributable {
                true => self.reject_reply(subject, cause),
                false => self.describe_foreign_reply(subject, cause).into(),
            }
        })
    }

    /// Verifies `witness` again, with the member sets that all regions have supplied since. A region
    /// that lost a set, or a host that kept a retired key, does not supply that set.
    pub fn check_current_key(&self, commitment: &SignedCommitment) -> Result<(), Failure> {
        commitment.verify(&self.genesis).map_err(|cause| {
            let cause = format!("its key is retired at that height: {cause}");
            self.reject_reply(commitment.describe(), cause)
        })
    }

    /// Returns an encoded page, which is not verified.
    pub async fn read_page(
        &self,
        tree: AuditTree,
        first: u64,
        last: u64,
    ) -> Result<Vec<u8>, Failure> {
        let reply =
            self.client.get_page(self.get_region_name(), convert_tree(tree), first, last).await;
        Ok(self.require_reply(reply)?.into())
    }

    /// Returns the verified root of a state that the region retains.
    pub async fn capture_state(&self) -> Result<CertifiedStateRoot, Failure> {
        let reply = self.require_reply(self.client.capture_state(self.get_region_name()).await)?;
        let subject = "the state root";
        let certified = CertifiedStateRoot::decode_canonical(&reply)
            .map_err(|cause| self.reject_reply(subject, cause))?;
        if verify_state_root(&self.genesis, self.region, &certified).is_err() {
            self.merge_member_sets().await?;
        }
        verify_state_root(&self.genesis, self.region, &certified)
            .map_err(|cause| self.describe_foreign_reply(subject, cause))?;
        Ok(certified)
    }

    /// Returns an encoded page of a retained state, which is not verified.
    pub async fn read_state_page(&self, height: u64, index: u64) -> Result<Vec<u8>, Failure> {
        let reply = self.client.get_state_page(self.get_region_name(), height, index).await;
        Ok(self.require_reply(reply)?.into())
    }

    /// Returns the finding that `subject`, a part of a reply, is invalid.
    pub fn reject_reply(&self, subject: impl Display, cause: impl Display) -> Failure {
        self.describe_invalid_reply(subject, cause).into()
    }

    fn describe_invalid_reply(&self, subject: impl Display, cause: impl Display) -> Finding {
        let detail = format!("{subject} from {} is invalid: {cause}", self.describe_replica());
        Finding::new(&self.genesis, self.region, FindingKind::InvalidReply, detail)
    }

    /// Returns the finding that no key of the trust root signs `subject`, which accuses no region.
    pub fn describe_foreign_reply(&self, subject: &str, cause: impl Display) -> Finding {
        let (replica, name) = (self.describe_replica(), self.get_region_name());
        let detail = format!(
            "{subject} from the URL of {replica} of {name} is invalid: {cause}; check that the \
             cluster file and the trust root are of the same ledger"
        );
        Finding::unattributed(FindingKind::InvalidReply, detail)
    }

    fn describe_replica(&self) -> String {
        self.replica.map_or("a replica".into(), |index| format!("replica {index}"))
    }

    async fn read_statement(&self, nonce: Hash) -> Result<SignedTreeHead, Failure> {
        let reply = self.client.get_statement(self.get_region_name(), &nonce.to_string()).await;
        let subject = "the statement";
        let signed: SignedTreeHead =
            self.decode_value(subject, &self.require_reply(reply)?.statement)?;
        self.verify_signed(subject, SignedCommitment::Statement(signed)).await?;
        if signed.statement.nonce != nonce {
            return Err(self.reject_reply(subject, "it has another region or nonce"));
        }
        Ok(signed)
    }

    async fn check_receipts(
        &self,
        commitments: &[SignedCommitment],
        statement: SignedTreeHead,
    ) -> Result<(), Failure> {
        let receipts = commitments.iter().filter_map(|commitment| match commitment {
            SignedCommitment::Receipt(receipt) => Some(receipt),
            _ => None,
        });
        for receipts in receipts.collect::<Vec<&Receipt>>().chunks(MAX_PROOF_COUNT) {
            let heights: Vec<_> = receipts.iter().map(|receipt| receipt.header.height).collect();
            let headers = self.read_headers(&heights, statement.statement.blocks).await?;
            for (&receipt, header) in receipts.iter().zip(headers) {
                if header.header != receipt.header {
                    let receipt = receipt.clone();
                    return Err(self.create_evidence_failure(Evidence::ContradictedReceipt {
                        receipt,
                        statement,
                        header,
                    }));
                }
            }
        }
        Ok(())
    }

    async fn read_headers(
        &self,
        heights: &[u64],
        tree: TreeHead,
    ) -> Result<Vec<HeaderProof>, Failure> {
        let reply = self.client.get_header_proofs(self.get_region_name(), heights, tree.size).await;
        let verify_proof = |(&height, reply): (&u64, api::HeaderProof)| {
            let header = self.decode_value("a header", &reply.header)?;
            let proof = HeaderProof { header, path: self.parse_hashes(&reply.path)? };
            verify_inclusion(
                &proof.header.compute_hash(),
                height.wrapping_sub(1),
                &proof.path,
                &tree,
            )
            .map_err(|cause| self.reject_reply(format!("the proof of block {height}"), cause))?;
            Ok(proof)
        };
        heights.iter().zip(self.require_count(reply, heights.len())?).map(verify_proof).collect()
    }

    fn create_evidence_failure(&self, evidence: Evidence) -> Failure {
        let finding = Finding::from_evidence(&self.genesis, &evidence).or_else(|| {
            let other_keys = self.other_keys.as_ref()?;
            // No document can have the keys of both sides of a fork.
            Finding::from_evidence(other_keys, &evidence).or_else(|| {
                let (region, kind, detail) = evidence.find_fault(&self.genesis).ok()?;
                Some(Finding::new(&self.genesis, region, kind, detail))
            })
        });
        // A member set that has arrived since a part was verified can invalidate that part.
        let describe_failure = || {
            let region = self.get_region_name();
            anyhow!("region {region} contradicts a value that its member sets do not verify").into()
        };
        finding.map_or_else(describe_failure, Failure::from)
    }

    /// A reply of another region shows a mistake in the cluster file, and no fault.
    fn require_own_region(&self, is_own_region: bool) -> anyhow::Result<()> {
        let (replica, name) = (self.describe_replica(), self.get_region_name());
        ensure!(is_own_region, "the URL of {replica} of region {name} leads to another region");
        Ok(())
    }

    fn require_reply<T>(&self, reply: Result<T, zledger_client::Error>) -> Result<T, Failure> {
        reply.map_err(|error| {
            anyhow!("region {} did not answer: {error}", self.get_region_name()).into()
        })
    }

    fn require_count<T>(
        &self,
        reply: Result<Vec<T>, zledger_client::Error>,
        expected: usize,
    ) -> Result<Vec<T>, Failure> {
        match self.require_reply(reply)? {
            items if items.len() == expected => Ok(items),
            items => {
                let cause = format!("it has {} items; expected {expected}", items.len());
                Err(self.reject_reply("a list of proofs", cause))
            }
        }
    }

    fn decode_value<T: Format + DeserializeOwned>(
        &self,
        subject: &str,
        base64: &str,
    ) -> Result<T, Failure> {
        decode_evidence(base64).map_err(|cause| self.reject_reply(subject, cause))
    }

    fn parse_hashes(&self, texts: &[String]) -> Result<Vec<Hash>, Failure> {
        texts.iter().map(|text| self.parse_hash(text)).collect()
    }

    fn parse_hash(&self, text: &str) -> Result<Hash, Failure> {
        text.parse().map_err(|cause| self.reject_reply("a hash", cause))
    }
}

fn convert_tree(tree: AuditTree) -> TreeName {
    match tree {
        AuditTree::Blocks => TreeName::Blocks,
        AuditTree::Checkpoints => TreeName::Checkpoints,
    }
}
