//! Verifies a saved API reply against the trust root.
//!
//! After the signature and the range proof, `id`, `status`, `reason`, `position` and any transfer fields
//! must equal the event's. The signing region must hold the request's account, or for a decision the
//! payee's. Batch items with an `error` have no receipt, and are only counted.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use zledger_api::{self as api, OutcomeStatus};
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::{
    Event, Genesis, Hash, Outcome, Reason, Receipt, Request, Transfer, get_unix_ms,
};

use crate::readable::{RegionNames, check_field, convert_reason, convert_time, decode_evidence};
use crate::request::{Content, describe_request};
use crate::{AuditError, MemberBranches, SignedCommitment};

/// Bounds the cache at about 140 MB.
const MAX_CACHED_SIGNATURE_COUNT: usize = 3 << 20;

/// The JSON reply to a write, to a batch of writes, or to a read of one transfer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedReply {
    /// Present only in the reply to a batch.
    results: Option<Vec<SavedResult>>,
    #[serde(default)]
    receipts: Vec<String>,
    #[serde(flatten)]
    single: SavedResult,
}

impl SavedReply {
    /// Returns the number of results, including the batch items that failed by themselves.
    pub fn count_results(&self) -> usize {
        self.results.as_ref().map_or(1, Vec::len)
    }

    /// Iterates over the regions that the results name, which are not verified.
    pub(crate) fn list_regions(&self) -> impl Iterator<Item = &str> {
        let results = self.results.iter().flatten().chain([&self.single]);
        results.filter_map(|result| Some(result.position.as_ref()?.region.as_str()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct SavedResult {
    status: Option<OutcomeStatus>,
    reason: Option<api::Reason>,
    position: Option<api::Position>,
    time: Option<Timestamp>,
    receipt: Option<String>,
    error: Option<serde_json::Value>,
    id: Option<String>,
    #[serde(flatten)]
    content: Content,
}

/// What a valid receipt establishes about one result. `Display` gives one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProvenEvent {
    /// The type of request: `transfer`, `issuance`, `bulk_issuance`, `redemption`, `open`,
    /// `freeze`, `unfreeze` or `close`.
    pub operation: &'static str,
    /// The request's id.
    pub id: String,
    #[serde(flatten)]
    content: Content,
    /// The status that the event recorded.
    pub status: OutcomeStatus,
    /// The cause of the rejection, refusal or cancellation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<api::Reason>,
    /// The final status that the reply reports for a held transfer. A receipt covers only the
    /// hold or its refusal, so this is not verified; an inclusion proof verifies it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unverified_status: Option<OutcomeStatus>,
    /// The ids that a pacs.002 quotes for the payment, and that the receipt does not have.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unverified_ids: Vec<&'static str>,
    /// The signed transfer, if the event has one.
    #[serde(skip)]
    pub transfer: Option<Transfer>,
    /// The event's position.
    pub position: api::Position,
    /// The time of its block.
    pub time: Timestamp,
    /// The replica that signed the receipt.
    pub replica: u8,
}

impl fmt::Display for ProvenEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operation, id, content, status, position, .. } = self;
        write!(formatter, "{operation} {id}{content}: {status}")?;
        if let Some(reason) = self.reason {
            write!(formatter, " ({reason})")?;
        }
        let api::Position { region, height, index } = position;
        write!(formatter, " in {region} at height {height}, index {index}")?;
        self.unverified_ids
            .iter()
            .try_for_each(|it| write!(formatter, "; {it} is not verified"))?;
        match self.unverified_status {
            Some(status) => write!(formatter, "; the later status `{status}` is not verified"),
            None => Ok(()),
        }
    }
}

/// Verifies every receipt in `reply`, and that each recorded result equals its receipt's event.
/// Batch items that failed by themselves have no receipt, and are skipped.
pub fn verify_reply(reply: &SavedReply, genesis: &Genesis) -> Result<Vec<ProvenEvent>, AuditError> {
    ReplyVerifier::new(genesis).verify_reply(reply)
}

/// Verifies a sequence of replies, and each block's signature only once.
pub struct ReplyVerifier<'a> {
    genesis: &'a Genesis,
    branches: Option<&'a MemberBranches>,
    /// The hashes of the verified pairs of header and signature.
    verified: HashSet<Hash>,
    new_receipts: Vec<Receipt>,
}

impl<'a> ReplyVerifier<'a> {
    /// Returns a verifier that trusts the keys of `genesis`.
    pub fn new(genesis: &'a Genesis) -> Self {
        Self { genesis, branches: None, verified: HashSet::new(), new_receipts: Vec::new() }
    }

    /// Also accepts the keys of `branches`. The caller must not trust the results of a region that
    /// [`MemberBranches::list_findings`] has afterwards.
    pub fn with_branches(self, branches: &'a MemberBranches) -> Self {
        Self { branches: Some(branches), ..self }
    }

    /// See [`verify_reply`].
    pub fn verify_reply(&mut self, reply: &SavedReply) -> Result<Vec<ProvenEvent>, AuditError> {
        let (genesis, receipts) = (self.genesis, BTreeMap::new());
        let names =
            RegionNames(genesis.regions().iter().map(|region| region.name.as_str()).collect());
        verify_results(reply, Verifier { genesis, names, receipts, blocks: self })
    }

    /// Removes the first receipt of each signed block that was verified since the last call.
    /// Checking these against a chain checks all the others too. A receipt that was refused for its
    /// retired key is among them, because a region that lost its block may have retired the key since.
    pub fn take_new_receipts(&mut self) -> Vec<Receipt> {
        std::mem::take(&mut self.new_receipts)
    }

    fn verify_receipt(&mut self, receipt: &Receipt) -> Result<(), AuditError> {
        let (digest, signature) = (receipt.header.compute_hash(), &receipt.signature);
        let key =
            hash_leaf(&[&digest.0[..], &[signature.replica], &signature.r, &signature.s].concat());
        if self.verified.contains(&key) {
            return receipt.verify_events().map_err(AuditError::Receipt);
        }
        let is_on_branch = self.branches.is_some_and(|branches| {
            branches.check_signature(self.genesis, receipt.header.region, |it| {
                receipt.verify(it).is_ok()
            })
        });
        if !is_on_branch && let Err(error) = receipt.verify(self.genesis) {
            if SignedCommitment::Receipt(receipt.clone()).verify_as_evidence(self.genesis).is_err()
            {
                return Err(AuditError::Receipt(error));
            }
            self.new_receipts.push(receipt.clone());
            return Err(AuditError::RetiredKey(receipt.header.height));
        }
        if self.verified.len() == MAX_CACHED_SIGNATURE_COUNT {
            self.verified.clear();
        }
        self.verified.insert(key);
        self.new_receipts.push(receipt.clone());
        Ok(())
    }
}

fn verify_results(
    reply: &SavedReply,
    mut verifier: Verifier,
) -> Result<Vec<ProvenEvent>, AuditError> {
    reply.receipts.iter().try_for_each(|receipt| verifier.add_receipt(receipt))?;
    let Some(results) = &reply.results else {
        return Ok(vec![verifier.verify_result(&reply.single)?]);
    };
    if reply.single != SavedResult::default() {
        return Err(AuditError::UncoveredMembers(
            "the members of a single result beside `results`",
        ));
    }
    let is_failed = |result: &SavedResult| {
        result.error.is_some()
            && SavedResult { id: None, error: None, ..result.clone() } == SavedResult::default()
    };
    let recorded = results.iter().enumerate().filter(|(_, result)| !is_failed(result));
    let events = recorded.map(|(index, result)| {
        (verifier.verify_result(result))
            .map_err(|cause| AuditError::BatchResult { index, cause: cause.into() })
    });
    let events: Vec<_> = events.collect::<Result<_, _>>()?;
    if events.is_empty() { Err(AuditError::NoResult) } else { Ok(events) }
}

/// Verifies one reply.
struct Verifier<'a, 'b> {
    blocks: &'b mut ReplyVerifier<'a>,
    genesis: &'a Genesis,
    names: RegionNames<'a>,
    /// The verified shared receipts, by the region, height and index of their first event.
    receipts: BTreeMap<(api::RegionName, u64, u32), Receipt>,
}

impl Verifier<'_, '_> {
    fn decode_receipt(&mut self, base64: &str) -> Result<Receipt, AuditError> {
        let receipt: Receipt = decode_evidence(base64)?;
        self.blocks.verify_receipt(&receipt)?;
        Ok(receipt)
    }

    fn add_receipt(&mut self, base64: &str) -> Result<(), AuditError> {
        let receipt = self.decode_receipt(base64)?;
        let region = self.names.get_name(receipt.header.region)?;
        let key = (region, receipt.header.height, receipt.first_index);
        if self.receipts.get(&key).is_none_or(|other| other.events.len() < receipt.events.len()) {
            self.receipts.insert(key, receipt);
        }
        Ok(())
    }

    fn verify_result(&mut self, result: &SavedResult) -> Result<ProvenEvent, AuditError> {
        if result.error.is_some() {
            return Err(AuditError::UncoveredMembers("an `error` beside the members of a result"));
        }
        let position = result.position.as_ref().ok_or(AuditError::MissingPosition)?;
        let own_receipt = result.receipt.as_deref().map(|r| self.decode_receipt(r)).transpose()?;
        let key = |index| (position.region.clone(), position.height, index);
        let shared = self.receipts.range(key(0)..=key(position.index)).rev().map(|(_, r)| r);
        let (receipt, event) = (own_receipt.iter().chain(shared))
            .find_map(|receipt| Some((receipt, self.find_event(receipt, position)?)))
            .ok_or_else(|| AuditError::MissingReceipt(position.clone()))?;
        if event.is_foreign_to(receipt.header.region) {
            return Err(AuditError::ForeignAccount(position.region.clone()));
        }
        let mut proven = self.describe_event(receipt, event, position)?;
        check_field("id", &result.id.as_deref(), &Some(&proven.id))?;
        check_field("time", &result.time.unwrap_or(proven.time), &proven.time)?;
        if result.content != Content::default() {
            check_field("", &result.content, &proven.content.select_stated(&result.content))?;
        }
        match (proven.status, proven.reason, result.status, result.reason) {
            (OutcomeStatus::Held, None, Some(OutcomeStatus::Settled), None)
            | (OutcomeStatus::Held, None, Some(OutcomeStatus::Refunded), Some(_)) => {
                proven.unverified_status = result.status;
            }
            // The destination reports its refusal without the reason until it learns of the refund.
            (OutcomeStatus::Held, Some(_), Some(OutcomeStatus::Held), None) => {}
            (OutcomeStatus::Held, Some(_), Some(OutcomeStatus::Refunded), _) => {
                check_field("reason", &result.reason, &proven.reason)?;
                proven.unverified_status = result.status;
            }
            _ => {
                check_field("status", &result.status, &Some(proven.status))?;
                check_field("reason", &result.reason, &proven.reason)?;
            }
        }
        Ok(proven)
    }

    fn find_event<'r>(&self, receipt: &'r Receipt, at: &api::Position) -> Option<&'r Event<'r>> {
        let region = self.genesis.find_region(&at.region)?;
        let event = receipt.events.get(at.index.checked_sub(receipt.first_index)? as usize)?;
        ((receipt.header.region, receipt.header.height) == (region, at.height)).then_some(event)
    }

    fn describe_event(
        &self,
        receipt: &Receipt,
        event: &Event,
        position: &api::Position,
    ) -> Result<ProvenEvent, AuditError> {
        let ((operation, id, content), (status, reason)) = match event {
            Event::Request { request, outcome } => {
                (describe_request(&self.names, request)?, convert_outcome(*outcome))
            }
            Event::Decision { transfer, refusal, .. } => {
                let request = Request::Transfer(transfer.as_ref().clone());
                let status = refusal.map_or(OutcomeStatus::Settled, |_| OutcomeStatus::Held);
                (describe_request(&self.names, &request)?, (status, *refusal))
            }
            Event::Cancellation { transfer, reason, .. } => {
                let request = Request::Transfer(transfer.as_ref().clone());
                (describe_request(&self.names, &request)?, (OutcomeStatus::Refunded, Some(*reason)))
            }
            _ => return Err(AuditError::UnexpectedEvent),
        };
        Ok(ProvenEvent {
            operation,
            id,
            content,
            status,
            reason: reason.map(convert_reason),
            unverified_status: None,
            unverified_ids: Vec::new(),
            transfer: event.get_transfer().cloned(),
            position: position.clone(),
            time: convert_time(get_unix_ms(receipt.header.time_ms)),
            replica: receipt.signature.replica,
        })
    }
}

fn convert_outcome(outcome: Outcome) -> (OutcomeStatus, Option<Reason>) {
    match outcome {
        Outcome::Settled => (OutcomeStatus::Settled, None),
        Outcome::Held { .. } => (OutcomeStatus::Held, None),
        Outcome::Rejected(reason) => (OutcomeStatus::Rejected, Some(reason)),
    }
}
