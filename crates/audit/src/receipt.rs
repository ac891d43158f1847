//! Verifies a saved API reply against the trust root.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use jiff::Timestamp;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use zledger_api::{self as api, OutcomeStatus};
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::{
    Event, Genesis, Hash, Outcome, Reason, Receipt, ReceiptError, Request, get_unix_ms,
};

use crate::AuditError;
use crate::readable::{RegionNames, check_field, convert_reason, convert_time, decode_evidence};
use crate::request::{Content, describe_request};

/// Bounds the cache at about 140 MB.
const MAX_CACHED_SIGNATURE_COUNT: usize = 3 << 20;

/// The JSON reply to a write, to a batch of writes, or to a read of one transfer.
#[derive(Clone, Debug, Deserialize)]
pub struct SavedReply {
    /// Present only in the reply to a batch.
    results: Option<Vec<SavedResult>>,
    #[serde(default)]
    receipts: Vec<String>,
    #[serde(flatten)]
    single: SavedResult,
}

#[derive(Clone, Debug, Deserialize)]
struct SavedResult {
    status: Option<OutcomeStatus>,
    reason: Option<api::Reason>,
    position: Option<api::Position>,
    time: Option<Timestamp>,
    receipt: Option<String>,
    error: Option<IgnoredAny>,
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
    /// hold, so this is not verified; an inclusion proof verifies it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unverified_status: Option<OutcomeStatus>,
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
    /// The hashes of the verified pairs of header and signature.
    verified: HashSet<Hash>,
    new_receipts: Vec<Receipt>,
}

impl<'a> ReplyVerifier<'a> {
    /// Returns a verifier that trusts the keys of `genesis`.
    pub fn new(genesis: &'a Genesis) -> Self {
        Self { genesis, verified: HashSet::new(), new_receipts: Vec::new() }
    }

    /// See [`verify_reply`].
    pub fn verify_reply(&mut self, reply: &SavedReply) -> Result<Vec<ProvenEvent>, AuditError> {
        let (genesis, receipts) = (self.genesis, BTreeMap::new());
        let names =
            RegionNames(genesis.regions().iter().map(|region| region.name.as_str()).collect());
        verify_results(reply, Verifier { genesis, names, receipts, blocks: self })
    }

    /// Removes the first receipt of each signed block that was verified since the last call.
    /// Checking these against a chain checks all the others too.
    pub fn take_new_receipts(&mut self) -> Vec<Receipt> {
        std::mem::take(&mut self.new_receipts)
    }

    fn verify_receipt(&mut self, receipt: &Receipt) -> Result<(), ReceiptError> {
        let (digest, signature) = (receipt.header.compute_hash(), &receipt.signature);
        let key =
            hash_leaf(&[&digest.0[..], &[signature.replica], &signature.r, &signature.s].concat());
        if self.verified.contains(&key) {
            return receipt.verify_events();
        }
        receipt.verify(self.genesis)?;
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
    let is_failed = |result: &SavedResult| result.error.is_some() && result.status.is_none();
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
        self.blocks.verify_receipt(&receipt).map_err(AuditError::Receipt)?;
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
        let position = result.position.as_ref().ok_or(AuditError::MissingPosition)?;
        let own_receipt = result.receipt.as_deref().map(|r| self.decode_receipt(r)).transpose()?;
        let key = |index| (position.region.clone(), position.height, index);
        let shared = self.receipts.range(key(0)..=key(position.index)).rev().map(|(_, r)| r);
        let (receipt, event) = (own_receipt.iter().chain(shared))
            .find_map(|receipt| Some((receipt, self.find_event(receipt, position)?)))
            .ok_or_else(|| AuditError::MissingReceipt(position.clone()))?;
        let mut proven = self.describe_event(receipt, event, position)?;
        check_field("id", &result.id.as_deref(), &Some(&proven.id))?;
        check_field("time", &result.time.unwrap_or(proven.time), &proven.time)?;
        if result.content != Content::default() {
            check_field("", &result.content, &proven.content.select_stated(&result.content))?;
        }
        match (proven.status, result.status, result.reason) {
            (OutcomeStatus::Held, Some(OutcomeStatus::Settled), None)
            | (OutcomeStatus::Held, Some(OutcomeStatus::Refunded), Some(_)) => {
                proven.unverified_status = result.status;
            }
            // The destination reports its refusal as `held` until it learns of the refund.
            (OutcomeStatus::Refunded, Some(OutcomeStatus::Held), None) => {}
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
                let status = refusal.map_or(OutcomeStatus::Settled, |_| OutcomeStatus::Refunded);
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
