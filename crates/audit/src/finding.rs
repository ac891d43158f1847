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
    /// Two regions have different checkpoints with one number. Both can be honest, because a third
    /// that votes twice causes the same.
    DivergedCheckpoints,
}

impl fmt::Display for FindingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A fault.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// The region at fault, or `None` if what was observed does not identify it.
    pub region: Option<String>,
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
        let region = Some(get_region_name(genesis, region).to_owned());
        Self { region, ..Self::unattributed(kind, detail) }
    }

    /// Returns a finding that accuses no region, and has no evidence.
    pub(crate) fn unattributed(kind: FindingKind, detail: impl fmt::Display) -> Self {
        Self { region: None, kind, detail: detail.to_string(), evidence: None }
    }

    /// Returns whether the finding names `region` as the one at fault.
    pub(crate) fn accuses_region(&self, genesis: &Genesis, region: RegionId) -> bool {
        self.region.as_deref() == Some(get_region_name(genesis, region))
    }

    /// Returns `None` if `evidence` proves no fault.
    pub(crate) fn from_evidence(genesis: &Genesis, evidence: &Evidence) -> Option<Self> {
        EvidenceDocument::new(evidence, genesis).ok().map(Self::from)
    }

    /// Returns a finding if `alarm` proves nothing, and yet an honest `reporter` can have raised
    /// it: about wrong channel totals, a gap between ranges, a declared loss, or a rollback that
    /// the region found by itself.
    pub(crate) fn from_unproven_alarm(
        genesis: &Genesis,
        reporter: RegionId,
        alarm: &Alarm,
    ) -> Option<Self> {
        let Err(AlarmError::Unproven(kind)) = alarm.verify(genesis) else { return None };
        let detail = match (kind, alarm.evidence.len(), alarm.region == reporter) {
            (AlarmKind::Rollback, 0, true) => {
                "it reports that it lost a member set or a certified head".to_owned()
            }
            (AlarmKind::Rollback, 0, false) => format!(
                "{} reports that the region admitted a rollback; either region may be at fault",
                get_region_name(genesis, reporter)
            ),
            (AlarmKind::Lost, 0, true) => {
                "it reports that the other regions have declared it lost".to_owned()
            }
            (AlarmKind::Lost, 0, false) => {
                format!(
                    "an operator has declared it lost in {}",
                    get_region_name(genesis, reporter)
                )
            }
            (AlarmKind::InvalidHead, 1, false) => format!(
                "{} reports that the head at height {} contradicts the channel batches that it received; \
                 either region may be at fault",
                get_region_name(genesis, reporter),
                alarm.evidence[0].head.height()
            ),
            _ => return None,
        };
        Some(Self::new(genesis, alarm.region, FindingKind::Alarm, detail))
    }
}

/// Keeps one finding for each region, and one of each kind among those that name none: the first
/// with evidence, or else the first.
pub(crate) fn merge_finding(findings: &mut Vec<Finding>, new: Finding) {
    let is_same =
        |it: &Finding| it.region == new.region && (it.region.is_some() || it.kind == new.kind);
    match findings.iter_mut().find(|it| is_same(it)) {
        Some(known) if known.evidence.is_none() && new.evidence.is_some() => *known = new,
        Some(_) => {}
        None => findings.push(new),
    }
}

impl From<EvidenceDocument> for Finding {
    fn from(document: EvidenceDocument) -> Self {
        let Verdict { region, other_region, kind, mut detail } = document.verdict.clone();
        if document.has_retired_key {
            detail += "; a signer's key was retired below the height that it signed, so either the \
                       region lost blocks, or a copy of that key was kept";
        }
        let evidence = Some(document);
        match other_region {
            Some(other) => {
                let detail = format!("{region} and {other} disagree: {detail}");
                Self { evidence, ..Self::unattributed(FindingKind::DivergedCheckpoints, detail) }
            }
            None => Self { region: Some(region), kind, detail, evidence },
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, detail, .. } = self;
        match &self.region {
            Some(region) => write!(formatter, "{kind} in region {region}: {detail}"),
            None => write!(formatter, "{kind}, with no region identified as the cause: {detail}"),
        }
    }
}

/// The reason why a check did not pass.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// There is a fault.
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
