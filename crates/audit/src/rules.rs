//! The auditor's implementation of the rules that move no money, as the manual's page of command
//! rules states them.
//!
//! It shares the stored types, their encoding and the verification of signatures with the state
//! machine, and no rule or limit. `clippy.toml` forbids the functions of those types that the state
//! machine's rules call. A command is first judged on the unchanged state, and then recorded.

mod approvals;
mod commands;
mod credentials;
mod directory;
mod drain;
mod link;
mod members;
mod readmissions;
mod senders;

use zledger_types::encoding::Format;
use zledger_types::{
    Administration, CertifiedHead, Checkpoint, Cut, Genesis, GlobalEntry, MAX_REGION_COUNT,
    ProtocolVersion, Reason, RegionId, Transfer,
};

pub use self::approvals::start_time_epoch;
pub use self::commands::{record_debited_banks, stop_local_writes};
pub use self::drain::count_down_drain_limits;
pub use self::link::compute_send_limit;
pub use self::members::{accept_member_set, find_signing_set};
pub(crate) use self::readmissions::get_epoch_start;
pub use self::readmissions::{
    find_epoch, find_verdict, is_released_by, record_late_ending, reopen_channel,
    summarize_readmissions,
};
pub(crate) use self::senders::{find_exclusive_approver, find_forged_command};

/// The most credentials, revocations, bank identifiers or settlement accounts of one region.
const MAX_TABLE_SIZE: usize = 65_536;
const MAX_BANK_NUMBER: u16 = 16_383;
const DAY_MS: u64 = 86_400_000;

/// The rules as they apply in one block.
#[derive(Clone, Copy, Debug)]
pub struct BlockRules<'a> {
    /// The ledger.
    pub genesis: &'a Genesis,
    /// The region that ordered the block.
    pub region: RegionId,
    /// The block's height.
    pub height: u64,
    /// The block's Unix time.
    pub unix_ms: u64,
    /// Whether the region has recorded a global base above 0.
    pub has_global_base: bool,
    /// For each region, whether an alarm about it is recorded.
    pub has_alarm: [bool; MAX_REGION_COUNT],
    /// For each region, the number of holds for it, if any of them is unresolved.
    pub open_ends: [Option<u64>; MAX_REGION_COUNT],
}

impl BlockRules<'_> {
    fn is_region(&self, region: RegionId) -> bool {
        usize::from(region.0) < self.genesis.regions().len()
    }

    fn can_readmit(&self, region: RegionId) -> bool {
        self.is_peer(region) && !self.has_global_base
    }

    fn is_peer(&self, region: RegionId) -> bool {
        self.is_region(region) && region != self.region
    }
}

/// Returns a region's settings before its first block.
pub fn create_administration(genesis: &Genesis) -> Administration {
    let mut administration = Administration::default();
    if genesis.protocol_version() != ProtocolVersion::V1 {
        administration.protocol_version = genesis.protocol_version();
        administration.listing_height = Some(0);
        credentials::record_initial(&mut administration.credentials, genesis.credentials());
    }
    administration
}

/// Returns the checkpoint that the committed `entry` becomes after `previous`.
pub fn create_checkpoint(
    genesis: &Genesis,
    previous: Option<&Checkpoint>,
    entry: &GlobalEntry,
) -> Checkpoint {
    let proposed_heads =
        || entry.proposal.iter().flat_map(|proposal| proposal.cut.0.iter().flatten());
    let select_head = |region: RegionId| {
        let get_height = |certified: &CertifiedHead| certified.head.blocks.size;
        let mut highest =
            previous.and_then(|previous| previous.cut.0.get(region.index())?.as_ref());
        for candidate in proposed_heads().filter(|candidate| candidate.head.region == region) {
            if get_height(candidate) > highest.map_or(0, |highest| get_height(highest)) {
                highest = Some(candidate);
            }
        }
        highest.cloned()
    };
    let (number, previous_hash, previous_time_ms) = match previous {
        Some(previous) => (previous.number + 1, previous.compute_hash(), previous.time_ms),
        None => (1, genesis.id(), 0),
    };
    Checkpoint {
        ledger: genesis.id(),
        region_names: genesis.regions().iter().map(|region| region.name.clone()).collect(),
        number,
        term: entry.term,
        previous: previous_hash,
        time_ms: previous_time_ms
            .max(entry.proposal.as_ref().map_or(0, |proposal| proposal.time_ms)),
        cut: Cut(genesis.region_ids().map(select_head).collect()),
    }
}

/// Returns the recorded reason of a local `transfer` that the accounts reject for `reason`.
pub fn select_rejection(transfer: &Transfer, reason: Reason) -> Reason {
    let Some(details) = transfer.get_return() else { return reason };
    match details.content.payment.as_ref().and_then(|payment| payment.rejection_code.as_ref()) {
        None if details.returnable_amount < transfer.amount.get() => Reason::ExceedsOriginal,
        _ => reason,
    }
}

pub(crate) fn require(condition: bool, reason: Reason) -> Result<(), Reason> {
    if condition { Ok(()) } else { Err(reason) }
}

fn require_valid(condition: bool) -> Result<(), Reason> {
    require(condition, Reason::InvalidCommand)
}
