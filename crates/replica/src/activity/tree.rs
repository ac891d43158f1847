//! A tree over the segments, in which each node lists the accounts whose balance changes below it.
//!
//! A leaf covers [`FANOUT`] segments, and any other node as many nodes. Unlike in a log-structured
//! merge tree, a merge keeps its inputs. A posting therefore has a fixed size however busy its
//! account is, and both queries read at most `FANOUT` nodes per level, however long the history.

use std::io;

use zledger_types::AccountId;

use super::node::{Level, NodeWriter, Posting};

/// The number of children of a node: one for each bit of a posting's `children`.
pub(super) const FANOUT: u64 = u32::BITS as u64;

#[derive(Clone)]
pub(super) struct Tree {
    /// From the leaves up. A level may lag behind the one below it by any number of nodes.
    pub levels: Vec<Level>,
}

/// Returns the number of leaves below a node of `level`.
pub(super) fn get_width(level: usize) -> u64 {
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
        self.list_covering_nodes(leaf_count).into_iter().try_fold(
            0_u64,
            |balance, (level, node)| {
                let change = level.find_posting(node, account)?.map_or(0, |posting| posting.change);
                Ok(balance.wrapping_add_signed(change))
            },
        )
    }

    /// Returns the fewest nodes that cover exactly the first `leaf_count` leaves.
    pub fn list_covering_nodes(&self, leaf_count: u64) -> Vec<(&Level, u64)> {
        let (mut cover, mut covered_count) = (Vec::new(), 0);
        for (level, nodes) in self.levels.iter().enumerate().rev() {
            let width = get_width(level);
            for node in covered_count / width..nodes.node_count.min(leaf_count / width) {
                cover.push((nodes, node));
                covered_count = (node + 1) * width;
            }
        }
        cover
    }

    /// Writes the next leaf from sorted `postings`, and returns its size. The caller then raises the
    /// level's `node_count`.
    pub fn append_leaf(&self, postings: Vec<Posting>) -> io::Result<u64> {
        let mut writer = NodeWriter::new(self.levels[0].clone());
        postings.into_iter().try_for_each(|posting| writer.add_posting(posting))?;
        writer.finish().map(|()| writer.byte_count)
    }

    /// Returns the first leaf from `first_leaf` on that has `account`, and its `children`.
    pub fn find_next_leaf(
        &self,
        account: AccountId,
        mut first_leaf: u64,
    ) -> io::Result<Option<(u64, u32)>> {
        for (level, nodes) in self.levels.iter().enumerate().rev() {
            let width = get_width(level);
            for node in first_leaf / width..nodes.node_count {
                if let Some(found) = self.search_node(level, node, account, first_leaf)? {
                    return Ok(Some(found));
                }
                first_leaf = (node + 1) * width;
            }
        }
        Ok(None)
    }

    fn search_node(
        &self,
        level: usize,
        node: u64,
        account: AccountId,
        first_leaf: u64,
    ) -> io::Result<Option<(u64, u32)>> {
        let Some(posting) = self.levels[level].find_posting(node, account)? else {
            return Ok(None);
        };
        let Some(child_level) = level.checked_sub(1) else {
            return Ok(Some((node, posting.children)));
        };
        list_children(posting.children)
            .map(|index| node * FANOUT + index)
            .filter(|&child| child >= first_leaf / get_width(child_level))
            .find_map(|child| self.search_node(child_level, child, account, first_leaf).transpose())
            .transpose()
    }
}
