//! Derives a region's local p99 from its replicas' histograms of transfer latency.

use std::collections::BTreeMap;

const BUCKET_PREFIX: &str = "zledger_transfer_duration_seconds_bucket{";

/// Cumulative counts by upper bound in microseconds. The last bound is `u64::MAX`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    /// Extracts the histogram from the text of `/metrics`.
    pub fn parse_metrics(text: &str) -> Self {
        let parse_bucket = |line: &str| {
            let (_, rest) = line.strip_prefix(BUCKET_PREFIX)?.split_once(",le=\"")?;
            let (bound, count) = rest.split_once("\"} ")?;
            Some(((bound.parse::<f64>().ok()? * 1e6).round() as u64, count.parse().ok()?))
        };
        Self(text.lines().filter_map(parse_bucket).collect())
    }

    /// Adds what one replica recorded from `old` to `new`, unless it restarted in between.
    pub fn add_increase(&mut self, old: &Self, new: &Self) {
        let subtract =
            |(&bound, count): (&u64, &u64)| Some((bound, count.checked_sub(*old.0.get(&bound)?)?));
        let increases: Option<Vec<_>> = new.0.iter().map(subtract).collect();
        for (bound, count) in increases.into_iter().flatten() {
            *self.0.entry(bound).or_default() += count;
        }
    }

    /// Interpolates within the bucket, as Prometheus does. Returns `None` without observations.
    pub fn estimate_p99_ms(&self) -> Option<f64> {
        let rank = 0.99 * *self.0.values().last().filter(|&&count| count > 0)? as f64;
        let (mut lower_bound, mut lower_count) = (0.0, 0.0);
        for (&bound, &count) in self.0.range(..u64::MAX) {
            let (bound, count) = (bound as f64 / 1000.0, count as f64);
            if count >= rank {
                let fraction = (rank - lower_count) / (count - lower_count);
                return Some(lower_bound + fraction * (bound - lower_bound));
            }
            (lower_bound, lower_count) = (bound, count);
        }
        Some(lower_bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_counts(counts: [u64; 3]) -> Histogram {
        let lines = ["0.001", "0.002", "+Inf"].iter().zip(counts);
        let lines = lines.map(|(bound, count)| {
            format!("{BUCKET_PREFIX}region=\"sg\",le=\"{bound}\"}} {count}\n")
        });
        Histogram::parse_metrics(&lines.collect::<String>())
    }

    #[test]
    fn p99_covers_the_increase_of_replicas_that_did_not_restart() {
        let mut sum = Histogram::default();
        assert_eq!(sum.estimate_p99_ms(), None);
        sum.add_increase(&parse_counts([0, 0, 500]), &parse_counts([48, 50, 550]));
        sum.add_increase(&parse_counts([0, 0, 0]), &parse_counts([50, 50, 50]));
        sum.add_increase(&parse_counts([9, 9, 9]), &parse_counts([0, 0, 70]));
        assert_eq!(sum.estimate_p99_ms(), Some(1.5));
    }

    #[test]
    fn p99_beyond_the_last_bound_is_that_bound() {
        assert_eq!(parse_counts([1, 1, 9]).estimate_p99_ms(), Some(2.0));
    }
}
