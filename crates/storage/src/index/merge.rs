//! A k-way merge of runs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;

use super::Pair;
use super::run::RunScanner;

/// Yields the pairs of several runs in ascending order of their keys.
pub(super) struct Merge {
    scanners: Vec<RunScanner>,
    /// The next pair of each unfinished scanner, with the scanner's index.
    heads: BinaryHeap<Reverse<(Pair, usize)>>,
}

impl Merge {
    pub fn new(mut scanners: Vec<RunScanner>) -> io::Result<Self> {
        let mut heads = BinaryHeap::new();
        for (index, scanner) in scanners.iter_mut().enumerate() {
            heads.extend(scanner.read_pair()?.map(|pair| Reverse((pair, index))));
        }
        Ok(Self { scanners, heads })
    }

    pub fn peek_key(&self) -> Option<u64> {
        self.heads.peek().map(|&Reverse(((key, _), _))| key)
    }

    /// Returns the next pair, and the index of its scanner.
    pub fn read_pair(&mut self) -> io::Result<Option<(Pair, usize)>> {
        let Some(mut head) = self.heads.peek_mut() else { return Ok(None) };
        let Reverse((pair, index)) = *head;
        match self.scanners[index].read_pair()? {
            Some(next_pair) => *head = Reverse((next_pair, index)),
            None => _ = PeekMut::pop(head),
        }
        Ok(Some((pair, index)))
    }
}

impl Iterator for Merge {
    type Item = io::Result<Pair>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_pair().map(|next| next.map(|(pair, _)| pair)).transpose()
    }
}
