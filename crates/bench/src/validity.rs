//! Decides whether the machines were steady enough for a run's times and ratios to count.

use crate::report::Report;
use crate::usage::MIN_INTERVAL_SECONDS;

const MAX_BASELINE_SPREAD: f64 = 2.0;
const MAX_STEAL_PERCENT: f64 = 5.0;

/// Adds to `invalid_reasons`, and sets `valid` unless a figure of the rule was not measured.
pub fn check_validity(report: &mut Report) {
    let baseline = report.phases.get("baseline");
    let mut is_complete = baseline.is_some();
    for (name, region) in baseline.iter().flat_map(|phase| &phase.regions) {
        is_complete &= region.p99_spread_5s.is_some();
        if let Some(spread) = region.p99_spread_5s.filter(|&spread| spread > MAX_BASELINE_SPREAD) {
            report.invalid_reasons.push(format!(
                "the p99 of the baseline's 5 s windows in {name} differs by {spread:.2}x, \
                 more than {MAX_BASELINE_SPREAD}x"
            ));
        }
    }
    for (label, phase) in report
        .phases
        .iter()
        .filter(|(_, phase_report)| phase_report.seconds >= MIN_INTERVAL_SECONDS)
    {
        is_complete &= phase.steal_percent.is_some();
        if let Some(percent) =
            phase.steal_percent.filter(|&steal_percent| steal_percent > MAX_STEAL_PERCENT)
        {
            report.invalid_reasons.push(format!(
                "a host withheld {percent:.1}% of the CPU time in phase {label}, \
                 more than {MAX_STEAL_PERCENT}%"
            ));
        }
    }
    let is_valid = report.invalid_reasons.is_empty();
    report.valid = (is_complete || !is_valid).then_some(is_valid);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{PhaseReport, RegionReport};

    #[test]
    fn run_is_valid_only_if_both_metrics_are_measured_and_within_their_limits() {
        for (p99_spread_5s, steal_percent, expected) in [
            (Some(2.0), Some(5.0), Some(true)),
            (Some(2.1), Some(0.0), Some(false)),
            (Some(1.0), Some(5.1), Some(false)),
            (None, Some(5.1), Some(false)),
            (None, Some(0.0), None),
            (Some(1.0), None, None),
        ] {
            let build_phase = |p99_spread_5s, steal_percent| PhaseReport {
                seconds: 30.0,
                steal_percent,
                regions: [("sg".into(), RegionReport { p99_spread_5s, ..Default::default() })]
                    .into(),
                ..Default::default()
            };
            let phases = [
                ("baseline".into(), build_phase(p99_spread_5s, Some(0.0))),
                ("drain".into(), build_phase(Some(9.0), steal_percent)),
            ];
            let mut report = Report { phases: phases.into(), ..Default::default() };
            check_validity(&mut report);
            assert_eq!(report.valid, expected, "{p99_spread_5s:?} {steal_percent:?}");
            assert_eq!(report.invalid_reasons.len(), usize::from(expected == Some(false)));
        }
    }
}
