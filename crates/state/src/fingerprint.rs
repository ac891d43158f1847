//! Values by which a state that was loaded from a snapshot is compared with other copies of it.

use serde::Serialize;
use siphasher::sip128::SipHasher13;
use zledger_merkle::TreeHead;
use zledger_types::encoding::{Format, Tag};
use zledger_types::view::{ClosureState, GlobalState, PeerView};
use zledger_types::{
    Administration, BankId, ChannelSummary, Currency, Cut, Membership, ProtocolVersion, Reason,
    Tally,
};

use crate::Ledger;
use crate::channel::Channel;
use crate::unsent::UnsentSummary;

/// The heads of the trees whose leaves execution has appended to files.
pub struct TreeHeads {
    /// The tree of the block headers.
    pub blocks: TreeHead,
    /// The tree of the checkpoints.
    pub checkpoints: TreeHead,
    /// Each region's channel, with the trees of its hold and outcome parcels.
    pub channels: Vec<ChannelSummary>,
}

/// A bank's holds in one currency: those that were sent, released and refunded.
type BankRow<'a> = (BankId, Currency, Tally, Tally, &'a [(Reason, Tally)]);

/// The state that neither a head nor the digest of the accounts covers. It is hashed, never stored.
#[derive(Serialize)]
struct UncertifiedState<'a> {
    administration: &'a Administration,
    membership: &'a Membership,
    foreign_heads: &'a Cut,
    global: &'a GlobalState,
    readable_checkpoint: u64,
    channels: Vec<(&'a PeerView, u64, Vec<BankRow<'a>>)>,
}

impl Format for UncertifiedState<'_> {
    const TAG: Tag = Tag::Snapshot;
}

/// What the digest also covers from protocol version 4 on, for each channel.
#[derive(Serialize)]
struct ChannelExtensions<'a>(Vec<(UnsentSummary<'a>, &'a ClosureState)>);

impl Format for ChannelExtensions<'_> {
    const TAG: Tag = Tag::Snapshot;
}

impl Ledger {
    /// Returns the heads of the trees as of the last executed block.
    pub fn get_tree_heads(&self) -> TreeHeads {
        TreeHeads {
            blocks: self.chain.headers.head(),
            checkpoints: self.cross_region.checkpoint_tree.head(),
            channels: self.cross_region.channels.iter().map(Channel::summarize).collect(),
        }
    }

    /// Returns a digest of the accounts, and of the other state that a head lacks. It covers all
    /// accounts only after a sealed block.
    pub fn compute_state_digest(&self) -> u128 {
        let cross_region = &self.cross_region;
        let channels = cross_region.channels.iter().map(|channel| {
            let rows = (channel.get_report_state().counters.list_rows(None))
                .map(|(bank, row)| (bank, row.currency, row.sent, row.released, &row.refunds[..]));
            (&channel.view, channel.resolving_index(), rows.collect())
        });
        let state = UncertifiedState {
            administration: &cross_region.administration,
            membership: &cross_region.membership,
            foreign_heads: &cross_region.foreign_heads,
            global: &cross_region.global,
            readable_checkpoint: cross_region.readable_checkpoint,
            channels: channels.collect(),
        };
        let mut bytes = state.encode();
        if cross_region.administration.protocol_version >= ProtocolVersion::V4 {
            let channels = cross_region.channels.iter();
            let extensions = channels.map(|channel| (channel.unsent.summarize(), &channel.closure));
            bytes.extend(ChannelExtensions(extensions.collect()).encode());
        }
        self.get_accounts_digest().wrapping_add(SipHasher13::new().hash(&bytes).as_u128())
    }
}
