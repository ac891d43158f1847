//! Withholds the votes and acknowledgements that depend on a restored region's memory.
//!
//! Such a promise counts only once every other region has made the same one. A forgotten promise
//! cannot contradict that, since the region that received it, or shared it, has agreed too. Without
//! this path, checkpoints would stop for good after a majority of the regions was restored.

use std::collections::BTreeMap;

use zledger_consensus::{Message, Promise};
use zledger_types::RegionId;

#[derive(Default)]
pub(super) struct UnanimityGate {
    /// Each region's latest promise, and its message while any of it is withheld.
    latest: BTreeMap<RegionId, (Promise, Option<Message>)>,
}

impl UnanimityGate {
    /// Notes the promise in `message`, if it has one.
    pub fn record_message(&mut self, from: RegionId, message: &Message, is_withheld: bool) {
        if let Some(promise) = message.get_promise() {
            self.latest.insert(from, (promise, is_withheld.then(|| message.clone())));
        }
    }

    /// Returns as much of each withheld message as all of `regions` have promised.
    pub fn release_messages(&mut self, regions: &[RegionId]) -> Vec<(RegionId, Message)> {
        let mut promises = regions.iter().map(|region| self.latest.get(region).map(|vote| vote.0));
        let first = promises.next().flatten();
        let Some(common) = promises.fold(first, |common, promise| common?.intersect(promise?))
        else {
            return Vec::new();
        };
        let release_message = |region: &RegionId| {
            let (promise, withheld) = self.latest.get_mut(region)?;
            let message = match common {
                _ if common == *promise => withheld.take(),
                Promise::Entries { index, .. } => withheld.clone()?.remove_promise(index),
                Promise::Vote { .. } => None,
            };
            Some((*region, message?))
        };
        regions.iter().filter_map(release_message).collect()
    }
}
