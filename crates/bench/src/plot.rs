//! Draws a report's timeline as SVG: each region's backlog and local p99, over the phases.

use std::fmt::{self, Write};

use crate::report::{Report, TimelinePoint};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 600.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const PANEL_HEIGHT: f64 = 200.0;
/// The top of each panel.
const BACKLOG_TOP: f64 = 90.0;
const LATENCY_TOP: f64 = 345.0;
/// One color for each of up to 8 regions: the Okabe-Ito palette, which suits color-blind readers.
const COLORS: [&str; 8] =
    ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"];

/// Returns an SVG document that shows `report.timeline`, with `report.phases` marked.
pub fn draw_timeline(report: &Report) -> String {
    let mut svg = String::new();
    let seconds = report.timeline.values().map(Vec::len).max().unwrap_or(0).max(1) as f64;
    let plot = Plot { report, seconds };
    plot.write_document(&mut svg).expect("writing to a string cannot fail");
    svg
}

struct Plot<'a> {
    report: &'a Report,
    /// The end of the time axis.
    seconds: f64,
}

/// A vertical axis.
struct Axis {
    /// The labelled values in increasing order. The first and last are the axis's ends.
    ticks: Vec<f64>,
    /// Maps a value to a position that is linear on the axis.
    transform: fn(f64) -> f64,
}

impl Axis {
    fn create_linear(max: f64) -> Self {
        let step = choose_step(max.max(1.0) / 5.0).max(1.0);
        let step_count = (max / step).ceil().max(1.0) as u32;
        let ticks = (0..=step_count).map(|index| f64::from(index) * step).collect();
        Self { ticks, transform: |value| value }
    }

    /// Keeps a baseline of 5 ms legible beside a timeout of 10 s.
    fn create_logarithmic(min: f64, max: f64) -> Self {
        let all = (-2..7)
            .flat_map(|exponent| [1.0, 2.0, 5.0].map(|mantissa| mantissa * 10_f64.powi(exponent)));
        let all: Vec<f64> = all.collect();
        let first = all.partition_point(|&tick| tick <= min).clamp(1, all.len() - 1) - 1;
        let last = all.partition_point(|&tick| tick < max).clamp(first + 1, all.len() - 1);
        Self { ticks: all[first..=last].to_vec(), transform: f64::ln }
    }

    fn compute_y(&self, top: f64, value: f64) -> f64 {
        let ends = [self.ticks[0], self.ticks[self.ticks.len() - 1]];
        let [low, high] = ends.map(self.transform);
        top + PANEL_HEIGHT * (high - (self.transform)(value)) / (high - low)
    }
}

impl Plot<'_> {
    fn write_document(&self, svg: &mut String) -> fmt::Result {
        writeln!(
            svg,
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">
<rect width="100%" height="100%" fill="white"/>"#
        )?;
        self.write_legend(svg)?;
        self.write_phases(svg)?;
        let get_backlog = |point: &TimelinePoint| Some(point.buffered_count as f64);
        // A second without a local transfer has no percentile.
        let get_p99 = |point: &TimelinePoint| point.local_p99_ms.filter(|&p99_ms| p99_ms > 0.0);
        let points = || self.report.timeline.values().flatten();
        let axis = Axis::create_linear(points().filter_map(get_backlog).fold(0.0, f64::max));
        self.write_panel(svg, BACKLOG_TOP, "Backlog (transfers)", &axis, get_backlog)?;
        let [min, max] = [f64::min, f64::max]
            .map(|select| points().filter_map(get_p99).reduce(select).unwrap_or(1.0));
        let axis = Axis::create_logarithmic(min, max);
        self.write_panel(svg, LATENCY_TOP, "Local p99 of each second (ms)", &axis, get_p99)?;
        write_text(svg, (LEFT + RIGHT) / 2.0, HEIGHT - 14.0, "middle", "seconds")?;
        writeln!(svg, "</svg>")
    }

    fn write_legend(&self, svg: &mut String) -> fmt::Result {
        for ((name, color), index) in self.report.timeline.keys().zip(COLORS).zip(0..) {
            let x = LEFT + 105.0 * f64::from(index);
            writeln!(svg, r#"<path d="M{x} 16h20" stroke="{color}" stroke-width="3"/>"#)?;
            write_text(svg, x + 26.0, 20.0, "start", name)?;
        }
        Ok(())
    }

    /// Labels alternate between two rows, so that those of short phases do not overlap.
    fn write_phases(&self, svg: &mut String) -> fmt::Result {
        let mut phases: Vec<_> = self.report.phases.iter().collect();
        phases.sort_by(|(_, a), (_, b)| a.start_seconds.total_cmp(&b.start_seconds));
        let styles = [(44.0, "#e9eef4"), (59.0, "#f7f1e3")].into_iter().cycle();
        for ((label, phase), (label_y, fill)) in phases.into_iter().zip(styles) {
            let x = self.compute_x(phase.start_seconds);
            let width = self.compute_x(phase.start_seconds + phase.seconds) - x;
            let (y, height) = (label_y - 12.0, LATENCY_TOP + PANEL_HEIGHT - label_y + 12.0);
            writeln!(
                svg,
                r#"<rect x="{x:.1}" y="{y}" width="{width:.1}" height="{height}" fill="{fill}"/>"#
            )?;
            let text = format!("{label}, {:.1} s", phase.seconds);
            let text_width = 7.0 * text.chars().count() as f64;
            write_text(svg, (x + 3.0).min(WIDTH - text_width), label_y, "start", &text)?;
        }
        Ok(())
    }

    fn write_panel(
        &self,
        svg: &mut String,
        top: f64,
        title: &str,
        axis: &Axis,
        get_value: impl Fn(&TimelinePoint) -> Option<f64>,
    ) -> fmt::Result {
        writeln!(svg, r#"<text x="{LEFT}" y="{}" font-weight="bold">{title}</text>"#, top - 10.0)?;
        for &tick in &axis.ticks {
            let y = axis.compute_y(top, tick);
            writeln!(svg, r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="black" opacity="0.15"/>"#)?;
            write_text(svg, LEFT - 8.0, y + 4.0, "end", &format_tick(tick))?;
        }
        let step = choose_step(self.seconds / 12.0).max(1.0) as usize;
        for second in (0..=self.seconds as u64).step_by(step) {
            let (x, y) = (self.compute_x(second as f64), top + PANEL_HEIGHT + 17.0);
            write_text(svg, x, y, "middle", &second.to_string())?;
        }
        for (points, color) in self.report.timeline.values().zip(COLORS) {
            write!(svg, r#"<polyline fill="none" stroke="{color}" stroke-width="1.6" points=""#)?;
            for (point, value) in points.iter().filter_map(|point| Some((point, get_value(point)?)))
            {
                let (x, y) = (self.compute_x(point.seconds as f64), axis.compute_y(top, value));
                write!(svg, "{x:.1},{y:.1} ")?;
            }
            writeln!(svg, r#""/>"#)?;
        }
        Ok(())
    }

    fn compute_x(&self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.seconds).min(1.0)
    }
}

fn write_text(svg: &mut String, x: f64, y: f64, anchor: &str, text: &str) -> fmt::Result {
    let text = text.replace(char::is_control, " ").replace('&', "&amp;").replace('<', "&lt;");
    let text = text.replace('>', "&gt;");
    writeln!(svg, r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
}

/// Returns the smallest of 1, 2 and 5 times a power of ten that is at least `min_step`.
fn choose_step(min_step: f64) -> f64 {
    let power = 10_f64.powf(min_step.log10().floor());
    let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * power);
    steps.find(|&step| step >= min_step).unwrap_or(10.0 * power)
}

fn format_tick(value: f64) -> String {
    match value {
        1e6.. => format!("{}M", value / 1e6),
        1e4.. => format!("{}k", value / 1e3),
        _ => format!("{}", (value * 100.0).round() / 100.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PhaseReport;

    #[test]
    fn points_reach_the_ends_of_their_axes_and_labels_stay_text() {
        let points = [(0, 0, 2.0), (1, 4_000_000, 0.0), (2, 2_000_000, 200.0), (3, 0, 20.0)].map(
            |(seconds, buffered_count, local_p99_ms)| TimelinePoint {
                seconds,
                buffered_count,
                local_p99_ms: Some(local_p99_ms).filter(|&p99_ms| p99_ms > 0.0),
                pacer_rate: None,
            },
        );
        let phase = PhaseReport { start_seconds: 1.0, seconds: 2.0, ..Default::default() };
        let svg = draw_timeline(&Report {
            timeline: [("sg".into(), points.into())].into(),
            phases: [("<a>&".into(), phase)].into(),
            ..Default::default()
        });
        for expected in [
            r#"points="70.0,290.0 287.5,90.0 505.0,190.0 722.5,290.0 ""#,
            r#"points="70.0,545.0 505.0,345.0 722.5,445.0 ""#,
            r#"<rect x="287.5" y="32" width="435.0""#,
            ">&lt;a&gt;&amp;, 2.0 s<",
            ">4M<",
        ] {
            assert!(svg.contains(expected), "no {expected} in {svg}");
        }
    }

    #[test]
    fn an_empty_report_has_finite_coordinates() {
        let svg = draw_timeline(&Report::default());
        assert!(!svg.contains("NaN") && !svg.contains("inf"), "{svg}");
    }
}
