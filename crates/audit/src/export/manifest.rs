//! `manifest.json`: what an export contains.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_types::{
    CertifiedStateRoot, Genesis, Hash, RegionId, SignatureError, SignedTreeHead, StateRoot,
};

use crate::readable::{decode_evidence, get_region_name};

const FILE_NAME: &str = "manifest.json";
const VERSION: u8 = 1;

/// The contents and progress of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// One region's part of an export.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionExport {
    /// The region's name.
    pub region: String,
    /// The encoded `SignedTreeHead` up to which the export goes, in base64.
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
        Self {
            version: VERSION,
            ledger: genesis.id(),
            regions,
            member_sets: Vec::new(),
            start_roots: Vec::new(),
        }
    }

    pub(crate) fn get_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    /// Returns the manifest in `directory`, and each region's verified statement.
    pub(crate) fn load(directory: &Path, genesis: &Genesis) -> Result<(Self, Vec<SignedTreeHead>)> {
        let path = Self::get_path(directory);
        let manifest: Self = zledger_config::read_json(&path)?;
        let statements =
            manifest.verify(genesis).with_context(|| format!("{} is invalid", path.display()))?;
        Ok((manifest, statements))
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        Ok(zledger_config::write_json(&Self::get_path(directory), self)?)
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

    fn verify(&self, genesis: &Genesis) -> Result<Vec<SignedTreeHead>> {
        let Self { version, ledger, regions, member_sets, .. } = self;
        ensure!(*version == VERSION, "`version` is {version}; expected {VERSION}");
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
        crate::add_member_sets(genesis, member_sets)?;
        let verify_statement = |(region, export): (RegionId, &RegionExport)| {
            let signed: SignedTreeHead = decode_evidence(&export.statement)?;
            signed.verify(genesis)?;
            ensure!(
                signed.statement.region == region,
                "the statement of {} is another region's",
                export.region
            );
            Ok(signed)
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
