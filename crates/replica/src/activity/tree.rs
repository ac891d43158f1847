//! A tree over the segments, in which each node lists the accounts whose balance changes below it.
//!
//! A leaf covers [`FANOUT`] segments, and any other node as many nodes. Unlike in a log-structured
//! merge tree, a merge keeps its inputs. A posting therefore has a fixed size however busy its
//! account is, and both queries read at most `FANOUT` nodes per level, however long the history.

use std::io;

use zledger_types::AccountId;

use super::consensus_actor::Level;

/// The number of children of a node: one for each bit of a posting's `children`.
pub(super) const FANOUT: u64 = u32::BITS as u64;

#[derive(Clone)]
pub(super) struct Tree {
    /// From the leaves up. A level may lag behind the one below it by any number of nodes.
    pub levels: Vec<Level>,
}

/// Returns the number of leaves below a node of `level`.
fn get_width(level: usize) -> u64 {
    FANOUT.pow(level as u32)
}

/// Iterates over the indexes of the set bits of `children`.
pub(super) fn list_children(children: u32) -> impl Iterator<Item = u64> {
    (0..FANOUT).filter(move |index| children >> index & 1 == 1)
}

impl Tree {
    pub fn get_leaf_count(&self) -> u64 {
        self.levels[0].node_count
    }

    /// Returns the lowest level whose next node has all its children.
    pub fn find_mergeable_level(&self) -> Option<usize> {
        (1..=self.levels.len()).find(|&level| {
            let node_count = self.levels.get(level).map_or(0, |level| level.node_count);
            node_count < self.levels[level - 1].node_count / FANOUT
        })
    }

    /// Returns the balance of `account` after the first `leaf_count` leaves.
    pub fn sum_changes(&self, account: AccountId, leaf_count: u64) -> io::Result<u64> {
        let (mut balance, mut covered_count) = (0_u64, 0);
        for (level, nodes) in self.levels.iter().enumerate().rev() {
            let width = get_width(level);
            for consensus_actor in covered_count / width..nodes.node_count.min(leaf_count / width) {
                let change =
                    nodes.find_posting(consensus_actor, account)?.map_or(0, |it| it.change);
                (balance, covered_count) =
                    (balance.wrapping_add_signed(change), (consensus_actor + 1) * width);
            }
        }
        Ok(balance)
    }

    /// Returns the first leaf from `first_leaf` on that has `account`, and its `children`.
    pub fn find_next_leaf(
        &self,
        account: AccountId,
        mut first_leaf: u64,
    ) -> io::Result<Option<(u64, u32)>> {
        for (level, nodes) in self.levels.iter().enumerate().rev() {
            let width = get_width(level);
            for consensus_actor in first_leaf / width..nodes.node_count {
                if let Some(found) =
                    self.search_node(level, consensus_actor, account, first_leaf)?
                {
                    return Ok(Some(found));
                }
                first_leaf = (consensus_actor + 1) * width;
            }
        }
        Ok(None)
    }

    fn search_node(
        &self,
        level: usize,
        consensus_actor: u64,
        account: AccountId,
        first_leaf: u64,
    ) -> io::Result<Option<(u64, u32)>> {
        let Some(posting) = self.levels[level].find_posting(consensus_actor, account)? else {
            return Ok(None);
        };
        let Some(child_level) = level.checked_sub(1) else {
            return Ok(Some((consensus_actor, posting.children)));
        };
        list_children(posting.children)
            .map(|index| consensus_actor * FANOUT + index)
            .filter(|&child| child >= first_leaf / get_width(child_level))
            .find_map(|child| self.search_node(child_level, child, account, first_leaf).transpose())
            .transpose()
    }
}
