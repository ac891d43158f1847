//! The rules that move no money: of settings, credentials, the directory, members and readmissions.
//!
//! They are functions over the stored types. The auditor has its own implementation of each, and
//! a differential test compares the two.

mod administration;
mod approvals;
mod directory;
mod membership;
mod readmission;
mod senders;

use zledger_types::{Genesis, Reason, RegionId, Transfer};

pub(crate) use self::administration::apply_command;
pub(crate) use self::approvals::authorize_supply_change;
pub use self::directory::change_directory;
pub use self::membership::{
    MemberChangeError, derive_successor, execute_member_action, record_member_set,
    restore_member_set,
};
pub(crate) use self::readmission::{apply_rebuild_step, record_adoption};
pub(crate) use self::senders::check_attributed_sender;

/// The block in which a command is executed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AdminContext<'a> {
    /// The ledger.
    pub genesis: &'a Genesis,
    /// See [`BlockHeader::region`](zledger_types::BlockHeader::region).
    pub region: RegionId,
    /// See [`BlockHeader::height`](zledger_types::BlockHeader::height).
    pub height: u64,
    /// The Unix time in [`BlockHeader::time_ms`](zledger_types::BlockHeader::time_ms).
    pub time_ms: u64,
}

impl AdminContext<'_> {
    /// Returns `source`, or every other region if it is `None`.
    fn list_peers(&self, source: Option<RegionId>) -> Result<Vec<RegionId>, Reason> {
        let peers = self.genesis.region_ids().filter(|&peer| peer != self.region);
        let sources: Vec<_> =
            peers.filter(|&peer| source.is_none_or(|source| source == peer)).collect();
        require(source.is_none() || !sources.is_empty(), Reason::InvalidCommand).map(|()| sources)
    }
}

/// Returns the reason to record for a local transfer that the accounts reject for `reason`.
#[cold]
pub(crate) fn refine_rejection(transfer: &Transfer, reason: Reason) -> Reason {
    let is_excessive = transfer.get_return().is_some_and(|details| {
        transfer.amount.get() > details.returnable_amount && !details.content.has_rejection_code()
    });
    if is_excessive { Reason::ExceedsOriginal } else { reason }
}

fn require(condition: bool, reason: Reason) -> Result<(), Reason> {
    condition.then_some(()).ok_or(reason)
}
