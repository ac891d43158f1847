//! The backlog and local p99 of each region since the console started.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;

/// Six hours at one sample a second, which covers a four-hour outage and its drain.
const MAX_SAMPLE_COUNT: usize = 6 * 3600;
/// A window is divided into this many intervals, each of which gives at most one point.
const INTERVAL_COUNT: i64 = 600;

/// One region at one time. A value is absent if it could not be measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Point {
    pub time_ms: i64,
    pub buffered_count: Option<u64>,
    pub local_p99_ms: Option<f64>,
}

/// By region, the points in the order of their recording.
#[derive(Default)]
pub(crate) struct History(BTreeMap<String, VecDeque<Point>>);

impl History {
    pub fn push_point(&mut self, region: &str, point: Point) {
        let points = self.0.entry(region.to_owned()).or_default();
        if points.len() == MAX_SAMPLE_COUNT {
            points.pop_front();
        }
        points.push_back(point);
    }

    /// Returns the last `window_ms` of each region. Merged points keep their maxima, so that no
    /// spike disappears from a long window.
    pub fn select_window(&self, window_ms: i64) -> BTreeMap<&str, Vec<Point>> {
        let interval_ms = (window_ms / INTERVAL_COUNT).max(1);
        let select = |points: &VecDeque<Point>| {
            let start_ms = points.back().map_or(0, |last| last.time_ms - window_ms);
            let mut merged = Vec::<Point>::new();
            for point in points.iter().filter(|point| point.time_ms >= start_ms) {
                let is_same_interval =
                    |last: &&mut Point| last.time_ms / interval_ms == point.time_ms / interval_ms;
                match merged.last_mut().filter(is_same_interval) {
                    Some(last) => last.merge(point),
                    None => merged.push(*point),
                }
            }
            merged
        };
        self.0.iter().map(|(region, points)| (region.as_str(), select(points))).collect()
    }
}

impl Point {
    fn merge(&mut self, later: &Self) {
        self.time_ms = later.time_ms;
        self.buffered_count = self.buffered_count.max(later.buffered_count);
        self.local_p99_ms =
            self.local_p99_ms.into_iter().chain(later.local_p99_ms).reduce(f64::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_bounded_and_a_long_window_keeps_a_spike() {
        let mut history = History::default();
        for second in 0..30_000 {
            let local_p99_ms = Some(if second == 20_000 { 90.0 } else { 3.0 });
            let point = Point { time_ms: second * 1000, buffered_count: None, local_p99_ms };
            history.push_point("sg", point);
        }
        assert_eq!(history.0["sg"].len(), MAX_SAMPLE_COUNT);
        assert_eq!(history.select_window(300_000)["sg"].len(), 301);
        let points = &history.select_window(6 * 3_600_000)["sg"];
        assert_eq!(points.len(), 601);
        assert_eq!(points.iter().filter(|point| point.local_p99_ms == Some(90.0)).count(), 1);
    }
}
