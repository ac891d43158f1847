//! A k-way merge of runs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::sync::Arc;

use super::Pair;
use super::run::{Run, RunScanner};

/// Yields the pairs of several runs in ascending order of their keys.
pub(super) struct Merge {
    scanners: Vec<RunScanner>,
    /// The next pair of each unfinished scanner, with the scanner's index.
    heads: BinaryHeap<Reverse<(Pair, usize)>>,
}

impl Merge {
    pub fn new(runs: &[Arc<Run>]) -> io::Result<Self> {
        let mut scanners: Vec<_> = runs.iter().cloned().map(RunScanner::new).collect();
        let mut heads = BinaryHeap::new();
        for (index, scanner) in scanners.iter_mut().enumerate() {
            heads.extend(scanner.read_pair()?.map(|pair| Reverse((pair, index))));
        }
        Ok(Self { scanners, heads })
    }
}

impl Iterator for Merge {
    type Item = io::Result<Pair>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut head = self.heads.peek_mut()?;
        let Reverse((pair, index)) = *head;
        match self.scanners[index].read_pair() {
            Ok(Some(next_pair)) => *head = Reverse((next_pair, index)),
            Ok(None) => _ = PeekMut::pop(head),
            Err(error) => return Some(Err(error)),
        }
        Some(Ok(pair))
    }
}
