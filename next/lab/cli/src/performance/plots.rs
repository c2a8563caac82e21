//! The plots, as SVG: each has two panels, with latency on a logarithmic scale.

use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::element::DashedPathElement;
use plotters::prelude::*;

use crate::performance::record::{Records, figure};
use crate::performance::rows::faults::{FAULTS, LOADS};
use crate::performance::table::round;

/// These are Okabe and Ito's colours, which colour-blind readers can tell apart.
const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 0, 0),
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
];
const GREY: RGBColor = RGBColor(120, 120, 120);
const PERCENTILES: [(&str, &str); 5] = [
    ("p50", "p50_us"),
    ("p90", "p90_us"),
    ("p99", "p99_us"),
    ("p99.9", "p999_us"),
    ("p99.99", "p9999_us"),
];

struct Curve {
    name: String,
    colour: RGBColor,
    dashed: bool,
    /// The second of each pair is in milliseconds.
    points: Vec<(f64, f64)>,
}

struct Panel {
    title: String,
    x_title: &'static str,
    x_label: fn(&f64) -> String,
    x_ticks: usize,
    curves: Vec<Curve>,
    /// In milliseconds.
    bound: Option<f64>,
}

/// Returns the Markdown that shows it.
pub(crate) fn latency_against_load(records: &Records, folder: &Path) -> Result<String> {
    let panel = |(kind, bound): (&str, f64)| {
        let mut curves = Vec::new();
        for (series, fault, colour) in [
            ("curve", "no fault", COLOURS[1]),
            ("curve stutter", "stutter", COLOURS[3]),
        ] {
            for (name, field) in [PERCENTILES[3], PERCENTILES[0]] {
                let runs = records["curve"].runs(series);
                let pointer = format!("/{kind}/{field}");
                let point =
                    |run| Some((figure(run, "/offered_iops")?, figure(run, &pointer)? / 1e3));
                let points = runs.0.iter().filter_map(point).collect();
                curves.push(Curve {
                    name: format!("{name}, {fault}"),
                    colour,
                    dashed: name == "p50",
                    points,
                });
            }
        }
        let title = format!("{kind}s (in grey, the bound on p99.9)");
        let x_label = |rate: &f64| format!("{}k", rate / 1e3);
        Panel {
            title,
            x_title: "I/Os a second offered",
            x_label,
            x_ticks: 8,
            curves,
            bound: Some(bound),
        }
    };
    draw(
        folder,
        "latency-against-load",
        "Latency against load",
        [("read", 5.0), ("write", 10.0)].map(panel),
    )
}

/// Returns the Markdown that shows it. Each point is the median of the runs.
pub(crate) fn tail(records: &Records, folder: &Path) -> Result<String> {
    let panel = |(row, load): (&str, &str)| {
        let curve = |((series, name), colour): ((&str, &str), RGBColor)| {
            let at = |field| {
                records[row]
                    .runs(series)
                    .of(&format!("/read/{field}"))
                    .median()
            };
            let points = (0..)
                .zip(PERCENTILES)
                .filter_map(|(x, (_, field))| Some((f64::from(x), at(field)? / 1e3)));
            Curve {
                name: name.into(),
                colour,
                dashed: name.starts_with("no fault"),
                points: points.collect(),
            }
        };
        let x_label = |x: &f64| {
            PERCENTILES
                .get(*x as usize)
                .map_or("", |pair| pair.0)
                .into()
        };
        let curves = FAULTS.into_iter().zip(COLOURS).map(curve).collect();
        Panel {
            title: load.into(),
            x_title: "percentile of reads",
            x_label,
            x_ticks: 5,
            curves,
            bound: None,
        }
    };
    draw(
        folder,
        "tail",
        "The tail of reads, with and without a liar",
        LOADS.map(panel),
    )
}

fn draw(folder: &Path, name: &str, description: &str, panels: [Panel; 2]) -> Result<String> {
    if panels
        .iter()
        .flat_map(|panel| &panel.curves)
        .all(|curve| curve.points.is_empty())
    {
        return Ok("The plot has not been measured.".into());
    }
    let path = folder.join(format!("{name}.svg"));
    let page = SVGBackend::new(&path, (1000, 444)).into_drawing_area();
    page.fill(&WHITE)?;
    let (above, below) = page.split_vertically(410);
    draw_legend(&below, &panels[0].curves)?;
    above
        .split_evenly((1, 2))
        .iter()
        .zip(&panels)
        .try_for_each(|(area, panel)| panel.draw(area))?;
    page.present()?;
    Ok(format!(
        "![{description}](../results/performance/{name}.svg)"
    ))
}

impl Panel {
    fn draw(&self, area: &DrawingArea<SVGBackend, Shift>) -> Result<()> {
        let points = || {
            self.curves
                .iter()
                .flat_map(|curve| &curve.points)
                .filter(|point| point.1 > 0.0)
        };
        let Some(right) = points().map(|point| point.0 * 1.04).reduce(f64::max) else {
            return Ok(());
        };
        let heights = || points().map(|point| point.1).chain(self.bound);
        let bottom = 10f64.powf(heights().fold(f64::MAX, f64::min).log10().floor());
        let top = 10f64.powf((heights().fold(0.0, f64::max) * 1.2).log10().ceil());
        let mut chart = ChartBuilder::on(area)
            .caption(&self.title, ("sans-serif", 20))
            .margin(14)
            .x_label_area_size(44)
            .y_label_area_size(60)
            .build_cartesian_2d(0.0..right, (bottom..top).log_scale())?;
        chart
            .configure_mesh()
            .x_desc(self.x_title)
            .y_desc("milliseconds")
            .x_labels(self.x_ticks)
            .x_label_formatter(&self.x_label)
            .y_label_formatter(&|&y| {
                if y < 999.0 {
                    ((y * 1e3).round() / 1e3).to_string()
                } else {
                    round(y)
                }
            })
            .label_style(("sans-serif", 15))
            .light_line_style(TRANSPARENT)
            .bold_line_style(BLACK.mix(0.1))
            .draw()?;
        if let Some(y) = self.bound {
            chart.draw_series(LineSeries::new(
                [(0.0, y), (right, y)],
                GREY.stroke_width(2),
            ))?;
        }
        for curve in &self.curves {
            let points: Vec<_> = curve
                .points
                .iter()
                .copied()
                .filter(|point| point.1 > 0.0)
                .collect();
            chart.draw_series(
                points
                    .iter()
                    .map(|&point| Circle::new(point, 3, curve.colour.filled())),
            )?;
            match curve.dashed {
                true => chart.draw_series(DashedLineSeries::new(
                    points,
                    6,
                    4,
                    curve.colour.stroke_width(2),
                ))?,
                false => {
                    chart.draw_series(LineSeries::new(points, curve.colour.stroke_width(2)))?
                }
            };
        }
        Ok(())
    }
}

fn draw_legend(area: &DrawingArea<SVGBackend, Shift>, curves: &[Curve]) -> Result<()> {
    let font = TextStyle::from(("sans-serif", 16));
    let mut x = 74;
    for curve in curves {
        let dash = if curve.dashed { 6 } else { 26 };
        area.draw(&DashedPathElement::new(
            [(x, 12), (x + 26, 12)],
            dash,
            4,
            curve.colour.stroke_width(2),
        ))?;
        area.draw_text(&curve.name, &font, (x + 32, 6))?;
        x += 70 + 7 * curve.name.len() as i32;
    }
    Ok(())
}
