//! Finds the regions that should replace a global leader whose own head does not advance.
//!
//! The leader's cut advances only with its own head. A region that certifies none, as during a change
//! of its members, would therefore repeat the old heads of all regions.

/// A leader hands over if its own head stays the same for this long. A region seals every second.
const MAX_HEAD_AGE_MS: u64 = 5000;
/// A successor has certified this many heads since half of that time, which a region with equally slow
/// disks has not.
const MIN_ADVANCE_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct StaleHeadDetector {
    /// When this region began to lead with its present head.
    start_ms: u64,
    /// By region, the highest known head's height, and its counted advances.
    heads: Vec<(u64, u32)>,
}

impl StaleHeadDetector {
    /// Takes the height of each region's highest head while `own_region` leads, and returns the
    /// successors in cyclic order.
    pub fn list_successors(&mut self, own_region: u8, heights: &[u64], now_ms: u64) -> Vec<u8> {
        let own_index = usize::from(own_region);
        if self.heads.get(own_index).is_none_or(|head| head.0 != heights[own_index]) {
            *self = Self { start_ms: now_ms, heads: heights.iter().map(|&it| (it, 0)).collect() };
        }
        let age_ms = now_ms - self.start_ms;
        for ((known_height, advance_count), &height) in self.heads.iter_mut().zip(heights) {
            let has_advanced = std::mem::replace(known_height, height) < height;
            *advance_count += u32::from(has_advanced && age_ms >= MAX_HEAD_AGE_MS / 2);
        }
        let is_stale = age_ms >= MAX_HEAD_AGE_MS;
        let regions = (own_region..heights.len() as u8).chain(0..own_region);
        regions
            .filter(|&it| is_stale && self.heads[usize::from(it)].1 >= MIN_ADVANCE_COUNT)
            .collect()
    }
}
