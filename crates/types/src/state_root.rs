//! State roots: commitments to all that a replica needs in order to continue from one height.
//!
//! A [`Control::CaptureState`](crate::Control::CaptureState) names the height. Each replica hashes
//! its state in the background and signs the result, and a later block records the root that a
//! majority signed. Every later head commits to that block.

use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{
    AccountId, Currency, Hash, MemberSet, ProtocolVersion, RegionId, ReplicaSignature,
    SignatureError, TreeHead,
};

/// The number of accounts in every [`AccountPage`] but the last.
pub const ACCOUNTS_PER_PAGE: usize = 16_384;

/// A region's state after a signing point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateRoot {
    /// The region.
    pub region: RegionId,
    /// The height of the block.
    pub height: u64,
    /// The hash of the [`AuditState`](crate::AuditState), which includes the head.
    pub state: Hash,
    /// The tree of [`AccountPage`]s.
    pub accounts: TreeHead,
    /// The tree of the pages of a replica's own encoding of the state other than the accounts.
    pub summary: TreeHead,
    /// The tree of a replica's hashes of its log and of the blocks' results.
    pub sections: TreeHead,
}

/// A root that a majority of its region's replicas computed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedStateRoot {
    /// The signed root.
    pub root: StateRoot,
    /// Signatures of its hash, in increasing order of replica.
    pub signatures: Vec<ReplicaSignature>,
}

impl CertifiedStateRoot {
    /// Checks that a majority of `set`, the region's set at the root's height, signed the root.
    pub fn verify(&self, ledger: Hash, set: &MemberSet) -> Result<(), SignatureError> {
        if self.root.region != set.region {
            return Err(SignatureError::NoMajority { region: self.root.region });
        }
        set.verify_majority(ledger, self.root.compute_hash(), &self.signatures)
    }
}

/// Consecutive accounts, in opening order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPage(pub Vec<AccountState>);

/// All that the rules know about an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountState {
    /// The account's id.
    pub id: AccountId,
    /// The only currency that it holds.
    pub currency: Currency,
    /// Which payments it takes part in, and who may change that.
    pub status: DetailedStatus,
    /// Money that can be spent.
    pub available: u64,
    /// Money in cross-region transfers that are not yet final.
    pub held: u64,
}

/// An [`AccountStatus`](crate::AccountStatus) that says who froze the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names describe the variants")]
pub enum DetailedStatus {
    Open,
    FrozenByBank,
    FrozenByOperator,
    Closed,
}

/// Implements [`Format`] for types of version 4 whose tags have their names.
macro_rules! implement_formats {
    ($($name:ident),*) => {$(
        impl Format for $name {
            const TAG: Tag = Tag::$name;

            fn get_version(&self) -> ProtocolVersion {
                ProtocolVersion::V4
            }
        }
    )*};
}

implement_formats!(StateRoot, CertifiedStateRoot, AccountPage);
