//! Converts the backend's answers to reply documents.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use axum::{
    http::{HeaderValue, header},
    response::Response,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::Timestamp;
use serde::Serialize;
use zledger_api::{self as api, ProblemCode, StepKind};
use zledger_types::{
    Account, AccountId, AccountStatus, Acknowledgement, Currency, Event, EventProof, Genesis,
    GlobalTotals, HostStatus, LinkMode, LinkStatus, Outcome, Position, PublishedCheckpoint,
    PublishedProof, Reason, Receipt, ReceiptMode, Reconciliation, RegionId, ReplicaStatus,
    RequestResult, Status, Transfer, TransferProof, TransferRecord, encoding::Format,
};

use crate::error::{Error, Result};

/// Renders the answers of one region.
#[derive(Clone)]
pub(crate) struct Renderer {
    pub genesis: Arc<Genesis>,
    pub region: RegionId,
}

impl Renderer {
    /// Renders the result at `index`, whose request has `id`.
    pub fn render_result<Id: Display>(
        &self,
        id: Id,
        acknowledgement: &Acknowledgement,
        index: usize,
        mode: ReceiptMode,
    ) -> api::BatchResult<Id> {
        let RequestResult::Recorded { status, position, receipt_index } =
            acknowledgement.results[index]
        else {
            let detail = "the id was already used for a request with different content";
            let Error(error) = Error::for_field(ProblemCode::IdConflict, "id", &id, detail);
            return api::BatchResult::Failed { id, error };
        };
        let (status, reason) = convert_status(status);
        let position = self.render_position(position);
        let receipt = (mode == ReceiptMode::Individual)
            .then(|| encode_base64(&acknowledgement.receipts[receipt_index]));
        api::BatchResult::Recorded(api::Outcome { id, status, reason, position, receipt })
    }

    pub fn render_batch<Id: Display>(
        &self,
        ids: Vec<Id>,
        acknowledgement: &Acknowledgement,
        mode: ReceiptMode,
    ) -> api::BatchReply<Id> {
        let render_result = |(index, id)| self.render_result(id, acknowledgement, index, mode);
        let results = ids.into_iter().enumerate().map(render_result).collect();
        let receipts = match mode {
            ReceiptMode::Individual => Vec::new(),
            ReceiptMode::Shared => acknowledgement.receipts.iter().map(encode_base64).collect(),
        };
        api::BatchReply { results, receipts }
    }

    pub fn render_account(&self, account: Account) -> api::Account {
        api::Account {
            id: self.render_account_id(account.id),
            currency: account.currency.code().into(),
            status: match account.status {
                AccountStatus::Open => api::AccountStatus::Open,
                AccountStatus::Frozen => api::AccountStatus::Frozen,
                AccountStatus::Closed => api::AccountStatus::Closed,
            },
            available: account.currency.format_amount(account.available).into(),
            held: account.currency.format_amount(account.held).into(),
            checkpoint: None,
            as_of: None,
        }
    }

    pub fn render_transfer(
        &self,
        record: &TransferRecord,
        receipt: Option<&Receipt>,
    ) -> api::Transfer {
        let content = self.render_content(&record.transfer);
        let (status, reason) = convert_status(record.status);
        api::Transfer {
            id: content.id,
            debit_account: content.debit_account,
            credit_account: content.credit_account,
            amount: content.amount,
            currency: content.currency,
            reference: content.reference,
            deadline: content.deadline,
            status,
            reason,
            position: self.render_position(record.position),
            receipt: receipt.map(encode_base64),
        }
    }

    pub fn render_proof(&self, published: &PublishedProof) -> Result<api::Proof> {
        let PublishedProof { proof, root, unavailable_regions } = published;
        let transfer = proof.steps.first().and_then(|step| step.event.get_transfer());
        let steps = self.render_steps(proof);
        let (transfer, steps) = transfer.zip(steps).ok_or_else(|| {
            Error::new(ProblemCode::InternalError, "the proof's steps are not those of a transfer")
        })?;
        Ok(api::Proof {
            version: api::Proof::VERSION,
            checkpoint: proof.checkpoint.number,
            root: root.to_string(),
            transfer: self.render_content(transfer),
            steps,
            unavailable_regions: unavailable_regions.iter().map(|&id| self.get_name(id)).collect(),
            proof: encode_base64(proof),
        })
    }

    pub fn render_checkpoint(&self, published: PublishedCheckpoint) -> Result<api::Checkpoint> {
        let totals = render_totals(&reconcile_checkpoint(&published)?);
        let PublishedCheckpoint { checkpoint, root, note } = published;
        let heads = checkpoint.cut.iter().map(|certified| {
            let head = &certified.head;
            let (root, time) = (head.blocks.root.to_string(), convert_time(head.time_ms));
            (self.get_name(head.region), api::Head { height: head.height(), root, time })
        });
        Ok(api::Checkpoint {
            number: checkpoint.number,
            root: root.to_string(),
            time: convert_time(checkpoint.time_ms),
            note,
            heads: heads.collect(),
            totals,
        })
    }

    pub fn render_status(
        &self,
        status: ReplicaStatus,
        host: HostStatus,
        leader_url: Option<String>,
        shows_transfers: bool,
    ) -> api::Status {
        let render_alarm = |alarm: &Arc<zledger_types::Alarm>| {
            let is_evidence_withheld = alarm.contains_transfers() && !shows_transfers;
            api::Alarm {
                region: self.get_name(alarm.region),
                kind: alarm.kind.as_str().into(),
                evidence: (!is_evidence_withheld).then(|| BASE64_STANDARD.encode(alarm.encode())),
                is_evidence_withheld,
            }
        };
        let storage = status.storage;
        let own_alarm = storage.quarantine.as_ref().map(|quarantine| api::Alarm {
            region: self.get_name(status.region),
            kind: quarantine.kind.as_str().into(),
            evidence: None,
            is_evidence_withheld: false,
        });
        let is_leader = status.leader == Some(status.replica);
        let links = status.links.iter().map(|link| {
            let is_receiving = is_leader.then(|| host.receiving_regions.contains(&link.region));
            (self.get_name(link.region), render_link(link, is_receiving))
        });
        let expiries = host.certificate_expiries.iter();
        api::Status {
            region: self.get_name(status.region),
            replica: status.replica,
            role: match is_leader {
                true => api::ReplicaRole::Leader,
                false => api::ReplicaRole::Follower,
            },
            leader: status.leader,
            leader_url,
            term: status.term,
            height: status.height,
            members: status.members,
            quorum_size: status.quorum_size,
            head_age_ms: status.head_age_ms,
            ready: status.waiting_for.is_none(),
            waiting_for: status.waiting_for,
            has_background_work: status.has_background_work,
            checkpoint: status.checkpoint,
            checkpoint_age_ms: status.checkpoint_age_ms,
            readable_checkpoint: status.readable_checkpoint,
            alarms: status.alarms.iter().map(render_alarm).chain(own_alarm).collect(),
            storage: api::Storage {
                available_bytes: storage.available_bytes,
                min_available_bytes: storage.min_available_bytes,
                is_low_on_space: storage.is_low_on_space,
                scrub_pass_count: storage.scrub_pass_count,
                damage_count: storage.damage_count,
                last_damage: storage.last_damage,
                quarantine: storage.quarantine.map(|quarantine| quarantine.cause),
            },
            links: links.collect(),
            certificate_expiries: expiries
                .map(|&(name, ms)| (name.into(), convert_time(ms)))
                .collect(),
        }
    }

    fn render_content(&self, transfer: &Transfer) -> api::TransferContent {
        api::TransferContent {
            id: transfer.id.into(),
            debit_account: self.render_account_id(transfer.debit_account),
            credit_account: self.render_account_id(transfer.credit_account),
            amount: transfer.currency.format_amount(transfer.amount).into(),
            currency: transfer.currency.code().into(),
            reference: transfer.reference.as_deref().map(str::to_owned),
            deadline: transfer.deadline_ms.map(convert_time),
        }
    }

    /// Lists the steps that have events, and those that the other region's head proves.
    fn render_steps(&self, proof: &TransferProof) -> Option<Vec<api::ProofStep>> {
        let steps = proof.steps.iter().map(|step| self.render_step(step));
        let mut steps: Vec<_> = steps.collect::<Option<_>>()?;
        let first = &proof.steps.first()?.event;
        let Transfer { debit_account, credit_account, .. } = first.get_transfer()?;
        let (source, destination) = (debit_account.region(), credit_account.region());
        let create_step = |kind, region| api::ProofStep {
            kind,
            region: self.get_name(region),
            height: None,
            index: None,
        };
        match (first, &proof.outcome) {
            (&Event::Request { outcome: Outcome::Held { sequence }, .. }, Some(outcome)) => {
                let refusal = outcome.parcel.find_refusal(sequence);
                let kind = refusal.map_or(StepKind::Credit, |_| StepKind::Refusal);
                steps.insert(1, create_step(kind, destination));
            }
            (&Event::Decision { sequence, refusal, .. }, _) => {
                steps.insert(0, create_step(StepKind::Hold, source));
                if sequence < proof.checkpoint.cut.get_channel(source, destination)?.resolved_count
                {
                    let kind = refusal.map_or(StepKind::Release, |_| StepKind::Refund);
                    steps.push(create_step(kind, source));
                }
            }
            _ => {}
        }
        Some(steps)
    }

    fn render_step(&self, step: &EventProof) -> Option<api::ProofStep> {
        let kind = match step.event {
            Event::Request { outcome: Outcome::Settled, .. } => StepKind::Settlement,
            Event::Request { outcome: Outcome::Rejected(_), .. } => StepKind::Rejection,
            Event::Request { outcome: Outcome::Held { .. }, .. } => StepKind::Hold,
            Event::Decision { refusal: None, .. } => StepKind::Credit,
            Event::Decision { refusal: Some(_), .. } => StepKind::Refusal,
            Event::Release { .. } => StepKind::Release,
            Event::Refund { .. } => StepKind::Refund,
            Event::Control(_) => return None,
        };
        let region = self.get_name(step.header.region);
        Some(api::ProofStep {
            kind,
            region,
            height: Some(step.header.height),
            index: Some(step.index),
        })
    }

    pub fn render_position(&self, Position { height, index }: Position) -> api::Position {
        api::Position { region: self.get_name(self.region), height, index }
    }

    pub fn render_account_id(&self, id: AccountId) -> api::AccountId {
        self.genesis.format_account_id(id).into()
    }

    pub fn get_name(&self, region: RegionId) -> api::RegionName {
        self.genesis.regions()[region.index()].name.as_str().into()
    }
}

/// Builds a 200 reply.
pub(crate) fn encode_json(document: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(1024);
    serde_json::to_writer(&mut body, document).expect("reply documents are serializable");
    body.push(b'\n');
    let mut response = Response::new(body.into());
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Saturates at the end of the year 9999, the last that RFC 3339 can express.
pub(crate) fn convert_time(unix_ms: u64) -> Timestamp {
    let time = i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX)
}

pub(crate) fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

pub(crate) fn reconcile_checkpoint(published: &PublishedCheckpoint) -> Result<Reconciliation> {
    published.checkpoint.cut.reconcile().map_err(|error| {
        let number = published.checkpoint.number;
        Error::new(ProblemCode::InternalError, format!("checkpoint {number} is invalid: {error}"))
    })
}

pub(crate) fn render_tally(currency: Currency, tally: zledger_types::Tally) -> api::Tally {
    api::Tally { count: tally.count, amount: currency.format_amount(tally.amount).into() }
}

pub(crate) fn render_totals(
    reconciliation: &Reconciliation,
) -> BTreeMap<api::Currency, api::Totals> {
    let render_currency = |(currency, totals): (&Currency, &GlobalTotals)| {
        let render_amount = |amount: u128| currency.format_amount(amount).into();
        let totals = api::Totals {
            issued: render_amount(totals.issued),
            redeemed: render_amount(totals.redeemed),
            available: render_amount(totals.available),
            held: render_amount(totals.held),
            in_flight: render_amount(totals.in_flight),
        };
        (currency.code().into(), totals)
    };
    reconciliation.totals.iter().map(render_currency).collect()
}

fn render_link(link: &LinkStatus, is_receiving: Option<bool>) -> api::Link {
    let amounts = link.buffered_amounts.iter();
    api::Link {
        mode: match link.state.mode {
            LinkMode::Connected => api::LinkMode::Connected,
            LinkMode::Autonomous => api::LinkMode::Autonomous,
            LinkMode::Reconciling => api::LinkMode::Reconciling,
        },
        rtt_ms: link.rtt_ms,
        buffered_count: link.sent_count.saturating_sub(link.resolved_count),
        is_receiving,
        buffered_amounts: amounts
            .map(|(it, &sum)| (it.code().into(), it.format_amount(sum).into()))
            .collect(),
        max_buffered_count: link.max_buffered_count,
        sent_count: link.sent_count,
        resolved_count: link.resolved_count,
        refunded_count: link.refunded_count,
        received_count: link.received_count,
        oldest_held_age_ms: link.oldest_held_age_ms,
        autonomous_entries: link.state.autonomous_entries,
        drain_limit: link.drain_limit.map(crate::routes::admin::render_drain_limit),
    }
}

fn convert_status(status: Status) -> (api::OutcomeStatus, Option<api::Reason>) {
    match status {
        Status::Settled => (api::OutcomeStatus::Settled, None),
        Status::Held => (api::OutcomeStatus::Held, None),
        Status::Refunded(reason) => (api::OutcomeStatus::Refunded, Some(convert_reason(reason))),
        Status::Rejected(reason) => (api::OutcomeStatus::Rejected, Some(convert_reason(reason))),
    }
}

pub(crate) fn convert_reason(reason: Reason) -> api::Reason {
    match reason {
        Reason::InsufficientFunds => api::Reason::InsufficientFunds,
        Reason::AccountNotFound => api::Reason::AccountNotFound,
        Reason::AccountClosed => api::Reason::AccountClosed,
        Reason::AccountFrozen => api::Reason::AccountFrozen,
        Reason::CurrencyMismatch => api::Reason::CurrencyMismatch,
        Reason::DeadlineExpired => api::Reason::DeadlineExpired,
        Reason::AccountNotEmpty => api::Reason::AccountNotEmpty,
        Reason::SupplyCapExceeded => api::Reason::SupplyCapExceeded,
        Reason::BankNotFound => api::Reason::BankNotFound,
        Reason::IdentifierInUse => api::Reason::IdentifierInUse,
        Reason::HomeRegionMismatch => api::Reason::HomeRegionMismatch,
        Reason::InvalidCommand => api::Reason::InvalidCommand,
        Reason::CredentialRevoked => api::Reason::CredentialRevoked,
        Reason::SelfRevocation => api::Reason::SelfRevocation,
        Reason::RoleMismatch => api::Reason::RoleMismatch,
    }
}
