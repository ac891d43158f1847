//! The leader's guarantee that it decides each forwarded submission once. A second copy could be
//! ordered after the first was refused, and its client told that nothing was changed.

use super::batcher::Origin;

/// A process numbers its submissions consecutively from a random id, so ids that are closer than
/// this are of one process.
const MAX_ID_DISTANCE: u64 = 1 << 30;

/// The highest submission id of each process that has submitted to this leadership.
#[derive(Default)]
pub(super) struct RepeatFilter(Vec<Origin>);

impl RepeatFilter {
    /// Records `origin`, and returns whether it is above all earlier ones of its process. A
    /// submission that was overtaken counts as lost.
    pub fn record_origin(&mut self, (replica, id): Origin) -> bool {
        let mut processes = self.0.iter_mut().rev();
        match processes
            .find(|process| process.0 == replica && process.1.abs_diff(id) < MAX_ID_DISTANCE)
        {
            Some((_, highest_id)) if id <= *highest_id => false,
            Some((_, highest_id)) => {
                *highest_id = id;
                true
            }
            None => {
                self.0.push((replica, id));
                true
            }
        }
    }
}
