//! `manifest.json`: what an export contains.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_types::{
    CertifiedStateRoot, Genesis, Hash, RegionId, SignatureError, SignedTreeHead, StateRoot,
};

use crate::readable::{decode_evidence, get_region_name};
use crate::{EvidenceDocument, Finding, FindingKind, SignedCommitment, Verdict};

const FILE_NAME: &str = "manifest.json";
/// The manifest of an unfinished extension. It replaces [`FILE_NAME`] once all blocks are there, so
/// that an extension that never ends leaves the earlier export usable.
const EXTENSION_FILE_NAME: &str = "extension.json";
const VERSION: u8 = 1;
/// The version of a manifest with `omissions`.
const OMISSION_VERSION: u8 = 2;

/// The contents and progress of an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The format's version.
    pub version: u8,
    /// The ledger id.
    pub ledger: Hash,
    /// One row per region, in the order of the trust root.
    pub regions: Vec<RegionExport>,
    /// The member sets that lead from the trust root to the keys in the export.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_sets: Vec<String>,
    /// Each region's encoded `CertifiedStateRoot` in base64, if the export starts at those instead
    /// of the first blocks. `REGION.state` has the pages of that state.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub start_roots: Vec<String>,
    /// The regions that the latest export did not copy, by name. Their rows have what earlier ones
    /// copied, if anything.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub omissions: BTreeMap<String, Omission>,
}

/// The finding that ended the export of a region. Only `evidence` can be verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Omission {
    /// The type of fault.
    pub kind: FindingKind,
    /// What the exporter observed.
    pub detail: String,
    /// Present if the fault can be shown to a third party.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub evidence: Option<EvidenceDocument>,
}

impl Omission {
    /// Returns the findings for omitting the region `name`. Anyone can edit a manifest, so it accuses
    /// a region only with evidence, and evidence about another region does not explain the omission.
    pub(crate) fn verify(&self, genesis: &Genesis, name: &str) -> Result<Vec<Finding>> {
        let detail = format!("the export omits {name}, and its manifest says: {}", self.detail);
        let unverified = Finding::unattributed(self.kind, detail);
        let Some(evidence) = &self.evidence else { return Ok(vec![unverified]) };
        // The evidence has its own member sets, which must not reach `genesis`.
        let document = evidence.verify(&genesis.clone());
        let document =
            document.with_context(|| format!("the evidence for omitting {name} is invalid"))?;
        let Verdict { region, other_region, .. } = &document.verdict;
        Ok(match region == name || other_region.as_deref() == Some(name) {
            true => vec![document.into()],
            false => vec![document.into(), unverified],
        })
    }
}

/// One region's part of an export.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionExport {
    /// The region's name.
    pub region: String,
    /// The encoded `SignedTreeHead` up to which the export goes, in base64. It is empty if the
    /// region has been omitted from the start.
    pub statement: String,
    /// The region's height before any of the statements was requested. Whatever the blocks up to
    /// here know about other regions must therefore be in the export.
    pub start_height: u64,
    /// The height of the last exported block.
    pub height: u64,
    /// The length of `REGION.blocks`, whose records are encoded `BlockPage`s.
    pub byte_count: u64,
}

impl Manifest {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let names = genesis.regions().iter().map(|region| region.name.clone());
        let regions = names.map(|region| RegionExport { region, ..Default::default() }).collect();
        let (member_sets, start_roots, omissions) = Default::default();
        Self {
            version: VERSION,
            ledger: genesis.id(),
            regions,
            member_sets,
            start_roots,
            omissions,
        }
    }

    /// Records that `finding` has ended the export of `region`.
    pub(crate) fn omit_region(&mut self, region: RegionId, finding: &Finding) {
        let Finding { kind, detail, evidence, .. } = finding.clone();
        let name = self.regions[region.index()].region.clone();
        self.omissions.insert(name, Omission { kind, detail, evidence });
        self.version = OMISSION_VERSION;
    }

    /// Returns whether a finding has ended the export of `region`.
    pub(crate) fn is_omitted(&self, region: RegionId) -> bool {
        self.omissions.contains_key(&self.regions[region.index()].region)
    }

    pub(crate) fn get_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    pub(crate) fn get_extension_path(directory: &Path) -> PathBuf {
        directory.join(EXTENSION_FILE_NAME)
    }

    /// Returns the manifest at `path`, and each region's statement, whose key may be retired. Only
    /// an omitted region can have none.
    pub(crate) fn load(
        path: &Path,
        genesis: &Genesis,
    ) -> Result<(Self, Vec<Option<SignedTreeHead>>)> {
        let manifest: Self = zledger_config::read_json(path)?;
        let statements =
            manifest.verify(genesis).with_context(|| format!("{} is invalid", path.display()))?;
        Ok((manifest, statements))
    }

    pub(crate) fn save(&self, path: &Path) -> Result<()> {
        Ok(zledger_config::write_json(path, self)?)
    }

    /// Returns the verified root at which `region`'s blocks start, if they do not start at 1.
    pub(crate) fn get_start_root(
        &self,
        genesis: &Genesis,
        region: RegionId,
    ) -> Result<Option<StateRoot>> {
        let (count, expected) = (self.start_roots.len(), self.regions.len());
        ensure!(
            count == 0 || count == expected,
            "`start_roots` has {count} items; expected {expected}"
        );
        let Some(text) = self.start_roots.get(region.index()) else { return Ok(None) };
        let certified: CertifiedStateRoot = decode_evidence(text)?;
        verify_state_root(genesis, region, &certified).context("a start root is not certified")?;
        Ok(Some(certified.root))
    }

    fn verify(&self, genesis: &Genesis) -> Result<Vec<Option<SignedTreeHead>>> {
        let Self { version, ledger, regions, member_sets, omissions, .. } = self;
        let expected = if omissions.is_empty() { VERSION } else { OMISSION_VERSION };
        ensure!(*version == expected, "`version` is {version}; expected {expected}");
        ensure!(
            *ledger == genesis.id(),
            "`ledger` is {ledger}; the trust root's id is {}",
            genesis.id()
        );
        let names = genesis.regions().iter().map(|region| &region.name);
        ensure!(
            names.eq(regions.iter().map(|region| &region.region)),
            "`regions` differs from the trust root"
        );
        ensure!(
            omissions.keys().all(|name| genesis.find_region(name).is_some()),
            "`omissions` has a region that the trust root lacks"
        );
        crate::add_member_sets(genesis, member_sets)?;
        let verify_statement = |(region, export): (RegionId, &RegionExport)| {
            if export.statement.is_empty() && self.is_omitted(region) {
                return Ok(None);
            }
            let signed: SignedTreeHead = decode_evidence(&export.statement)?;
            SignedCommitment::Statement(signed).verify_as_evidence(genesis)?;
            ensure!(
                signed.statement.region == region,
                "the statement of {} is another region's",
                export.region
            );
            Ok(Some(signed))
        };
        genesis.region_ids().zip(regions).map(verify_statement).collect()
    }
}

pub(crate) fn get_blocks_path(directory: &Path, genesis: &Genesis, region: RegionId) -> PathBuf {
    directory.join(format!("{}.blocks", get_region_name(genesis, region)))
}

pub(crate) fn get_state_path(directory: &Path, genesis: &Genesis, region: RegionId) -> PathBuf {
    get_blocks_path(directory, genesis, region).with_extension("state")
}

/// Checks that a majority of `region` signed the root.
pub(crate) fn verify_state_root(
    genesis: &Genesis,
    region: RegionId,
    certified: &CertifiedStateRoot,
) -> Result<(), SignatureError> {
    let history = genesis.get_member_history();
    let set = history
        .find_set(region, certified.root.height)
        .ok_or(SignatureError::NoMajority { region })?;
    certified.verify(genesis.id(), set)
}
