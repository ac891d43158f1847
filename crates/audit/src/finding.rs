//! The results of a check that does not pass.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use zledger_types::{Alarm, AlarmError, AlarmKind, Genesis, RegionId};

use crate::readable::get_region_name;
use crate::{Evidence, EvidenceDocument, Verdict};

/// The type of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// Two signed histories differ.
    Fork,
    /// The chain is shorter than one that was signed earlier.
    Rollback,
    /// A certified head does not balance, or is not what the history produces.
    InvalidHead,
    /// A checkpoint is not certified, breaks the chain or does not conserve money.
    InvalidCheckpoint,
    /// A replica's reply has an invalid signature or proof.
    InvalidReply,
    /// A replica or a region reports a fault that nobody else can check.
    Alarm,
    /// Exported blocks do not have the hashes that the region signed.
    HashMismatch,
    /// An event is not what the ledger's rules produce.
    RuleViolation,
}

impl fmt::Display for FindingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A fault of one region.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// The region at fault.
    pub region: String,
    /// The type of fault.
    pub kind: FindingKind,
    /// What was observed.
    pub detail: String,
    /// Present if the fault can be shown to a third party.
    #[serde(skip)]
    pub evidence: Option<EvidenceDocument>,
}

impl Finding {
    /// Returns a finding without evidence.
    pub(crate) fn new(
        genesis: &Genesis,
        region: RegionId,
        kind: FindingKind,
        detail: impl fmt::Display,
    ) -> Self {
        let region = get_region_name(genesis, region).to_owned();
        Self { region, kind, detail: detail.to_string(), evidence: None }
    }

    /// Returns `None` if `evidence` proves no fault.
    pub(crate) fn from_evidence(genesis: &Genesis, evidence: &Evidence) -> Option<Self> {
        EvidenceDocument::new(evidence, genesis).ok().map(Self::from)
    }

    /// Returns a finding if `alarm` proves nothing, and yet an honest `reporter` can have raised
    /// it: about wrong channel totals, a gap between ranges, or its own lost member set.
    pub(crate) fn from_unproven_alarm(
        genesis: &Genesis,
        reporter: RegionId,
        alarm: &Alarm,
    ) -> Option<Self> {
        let Err(AlarmError::Unproven(kind)) = alarm.verify(genesis) else { return None };
        let detail = match (kind, alarm.evidence.len(), alarm.region == reporter) {
            (AlarmKind::Rollback, 0, true) => "it reports that it lost a member set".to_owned(),
            (AlarmKind::InvalidHead, 1, false) => format!(
                "{} reports that the head at height {} contradicts the parcels that it received; \
                 either region may be at fault",
                get_region_name(genesis, reporter),
                alarm.evidence[0].head.height()
            ),
            _ => return None,
        };
        Some(Self::new(genesis, alarm.region, FindingKind::Alarm, detail))
    }
}

impl From<EvidenceDocument> for Finding {
    fn from(document: EvidenceDocument) -> Self {
        let Verdict { region, other_region, kind, detail } = document.verdict.clone();
        let detail = match other_region {
            Some(other) => format!("{region} and {other} disagree: {detail}"),
            None => detail,
        };
        Self { region, kind, detail, evidence: Some(document) }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} in region {}: {}", self.kind, self.region, self.detail)
    }
}

/// The reason why a check did not pass.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A region is at fault.
    #[error("{0}")]
    Finding(Box<Finding>),
    /// The check could not be completed, which accuses nobody.
    #[error(transparent)]
    Incomplete(#[from] anyhow::Error),
}

impl From<Finding> for Failure {
    fn from(finding: Finding) -> Self {
        Self::Finding(Box::new(finding))
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Incomplete(error.into())
    }
}
