//! The plots, as SVG beside the results that they are drawn from.
//!
//! All the `ramp-*.json` make one, `placement.json` another, and each `faults-*.json` one of its
//! own.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::de::DeserializeOwned;

use crate::fleet::placement::{Pool, Risk};
use crate::fleet::report::{Report, StepReport, Traffic};
use crate::fleet::stats::Percentiles;

/// These are Okabe and Ito's colours, which colour-blind readers can tell apart.
const COLOURS: [RGBColor; 4] = [
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
];
const FONT: (&str, i32) = ("sans-serif", 15);

/// Curves of one name share a colour.
struct Curve(String, Vec<(f64, f64)>);

struct Panel {
    title: &'static str,
    x_title: &'static str,
    is_logarithmic: bool,
    curves: Vec<Curve>,
    /// Where the steps begin.
    marks: Vec<(f64, String)>,
}

pub(crate) fn draw_all(folder: &Path) -> Result<()> {
    let mut ramps = Vec::<Report>::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?
    {
        let path = entry?.path();
        let name = path
            .file_name()
            .and_then(|name| name.to_str()?.strip_suffix(".json"))
            .unwrap_or_default();
        match name.split('-').next() {
            Some("ramp") => ramps.push(read(&path)?),
            Some("faults") => draw(
                &path.with_extension("svg"),
                (3, 1),
                &timeline(&read(&path)?),
            )?,
            Some("placement") => draw(
                &path.with_extension("svg"),
                (1, 2),
                &risks(&read::<Vec<_>>(&path)?),
            )?,
            _ => {}
        }
    }
    ramps.sort_by_key(|ramp| (ramp.plan.servers, ramp.checks.checked_reads));
    if ramps.is_empty() {
        Ok(())
    } else {
        draw(&folder.join("ramps.svg"), (1, 2), &scaling(&ramps))
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&fs::read(path)?)
        .with_context(|| format!("{} is not a result", path.display()))
}

fn scaling(ramps: &[Report]) -> [Panel; 2] {
    let panel = |title, is_logarithmic, height: fn(&Traffic, f64) -> f64| {
        let curve = |ramp: &Report| {
            let servers = ramp.plan.servers as f64;
            let point =
                |step: &StepReport| (step.offered / servers, height(&step.traffic, servers));
            Curve(
                format!("{servers} servers"),
                ramp.steps.iter().map(point).collect(),
            )
        };
        let x_title = "calls offered a second, for each server";
        let curves = ramps.iter().map(curve).collect();
        Panel {
            title,
            x_title,
            is_logarithmic,
            curves,
            marks: Vec::new(),
        }
    };
    [
        panel(
            "calls ended a second, for each server",
            false,
            |it, servers| (it.writes + it.reads) as f64 / servers,
        ),
        panel("read p99, ms", true, |it, _| it.read_ms.p99),
    ]
}

fn timeline(report: &Report) -> [Panel; 3] {
    let curve = |name: &str, height: &dyn Fn(&Traffic) -> f64| {
        Curve(
            name.into(),
            (0..)
                .zip(&report.seconds)
                .map(|(x, it)| (f64::from(x) + 0.5, height(it)))
                .collect(),
        )
    };
    let panel = |title, is_logarithmic, curves: [Curve; 3]| {
        let marks = report
            .steps
            .iter()
            .map(|step| (step.seconds.start as f64, step.name.clone()))
            .collect();
        Panel {
            title,
            x_title: "seconds",
            is_logarithmic,
            curves: curves.into(),
            marks,
        }
    };
    let tail = |of: fn(&Traffic) -> Percentiles| {
        [
            curve("p50", &|it| of(it).p50),
            curve("p99", &|it| of(it).p99),
            curve("p99.9", &|it| of(it).p999),
        ]
    };
    let writes = curve("writes", &|it| it.writes as f64);
    let reads = curve("reads", &|it| it.reads as f64);
    [
        panel(
            "calls ended a second",
            false,
            [writes, reads, curve("shed", &|it| it.shed as f64)],
        ),
        panel("reads, ms", true, tail(|it| it.read_ms)),
        panel("writes, ms", true, tail(|it| it.write_ms)),
    ]
}

fn risks(pools: &[Pool]) -> [Panel; 2] {
    let panel = |title, height: fn(&Risk) -> f64| {
        let point = |risk: &Risk| (risk.compromised as f64, 100.0 * height(risk));
        let curves = pools
            .iter()
            .map(|it| Curve(it.code.to_string(), it.risks.iter().map(point).collect()))
            .collect();
        Panel {
            title,
            x_title: "servers compromised",
            is_logarithmic: true,
            curves,
            marks: Vec::new(),
        }
    };
    [
        panel("chance of f+1 in some group, %", |it| it.chance),
        panel("data in such groups, %", |it| it.share_of_data),
    ]
}

fn draw(path: &Path, (rows, columns): (usize, usize), panels: &[Panel]) -> Result<()> {
    let page = SVGBackend::new(path, (1000, 150 + 230 * rows as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    page.split_evenly((rows, columns))
        .iter()
        .zip(panels)
        .try_for_each(|(area, panel)| panel.draw(area))?;
    Ok(page.present()?)
}

impl Panel {
    fn draw(&self, area: &DrawingArea<SVGBackend, Shift>) -> Result<()> {
        let scaled = |curve: &Curve| -> Vec<(f64, f64)> {
            let points = curve
                .1
                .iter()
                .map(|&(x, y)| (x, if self.is_logarithmic { y.log10() } else { y }));
            points.filter(|point| point.1.is_finite()).collect()
        };
        let points = || self.curves.iter().flat_map(scaled);
        let Some(right) = points().map(|point| point.0 * 1.02).reduce(f64::max) else {
            return Ok(());
        };
        let (least, most) = points().fold((f64::MAX, f64::MIN), |(low, high), (_, y)| {
            (low.min(y), high.max(y))
        });
        let (bottom, top) = if self.is_logarithmic {
            (least.floor(), most.ceil().max(least.floor() + 1.0))
        } else {
            (0.0, most * 1.2)
        };
        let mut chart = ChartBuilder::on(area)
            .caption(self.title, ("sans-serif", 19))
            .margin(10)
            .margin_bottom(24)
            .x_label_area_size(40)
            .y_label_area_size(66)
            .build_cartesian_2d(0.0..right, bottom..top)?;
        let label = |&y: &f64| match self.is_logarithmic {
            true => format!("{:.*}", (-y.round()).max(0.0) as usize, 10f64.powf(y)),
            false => format!("{y:.0}"),
        };
        chart
            .configure_mesh()
            .x_desc(self.x_title)
            .x_label_formatter(&|x| format!("{x:.0}"))
            .y_labels(if self.is_logarithmic {
                (top - bottom) as usize + 1
            } else {
                6
            })
            .y_label_formatter(&label)
            .label_style(FONT)
            .light_line_style(TRANSPARENT)
            .bold_line_style(BLACK.mix(0.08))
            .draw()?;
        for (x, name) in &self.marks {
            chart.draw_series(LineSeries::new([(*x, bottom), (*x, top)], BLACK.mix(0.5)))?;
            chart.draw_series([Text::new(name.clone(), (x + right / 300.0, top), FONT)])?;
        }
        let mut names: Vec<_> = self.curves.iter().map(|curve| &curve.0).collect();
        names.dedup();
        for (index, (name, colour)) in (0..).zip(names.into_iter().zip(COLOURS)) {
            for curve in self.curves.iter().filter(|curve| curve.0 == *name) {
                chart.draw_series(LineSeries::new(scaled(curve), colour.stroke_width(2)))?;
            }
            let corner = (80 + 105 * index, area.dim_in_pixel().1 as i32 - 18);
            area.draw_text(name, &FONT.into_font().color(&colour), corner)?;
        }
        Ok(())
    }
}
