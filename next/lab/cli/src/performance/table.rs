//! Markdown tables of medians, worst runs, ratios and verdicts.

use crate::performance::record::{Figures, Record};

const NOTHING: &str = "–";

/// A figure of several runs, and which way is better.
#[derive(Clone, Default)]
pub(crate) struct Cell {
    figures: Figures,
    more_is_better: bool,
}

pub(crate) fn gain(figures: Figures) -> Cell {
    Cell {
        figures,
        more_is_better: true,
    }
}

pub(crate) fn cost(figures: Figures) -> Cell {
    Cell {
        figures,
        more_is_better: false,
    }
}

pub(crate) fn milliseconds(microseconds: Figures) -> Cell {
    cost(microseconds.map(|microseconds| microseconds / 1e3))
}

impl Cell {
    /// Returns the median, and in brackets the worst run.
    pub fn text(&self) -> String {
        let worst = if self.more_is_better {
            self.figures.least()
        } else {
            self.figures.most()
        };
        match self.figures.median().zip(worst) {
            None => NOTHING.into(),
            Some((only, _)) if self.figures.count() == 1 => round(only),
            Some((median, worst)) => format!("{} ({})", round(median), round(worst)),
        }
    }

    pub fn median(&self) -> Option<f64> {
        self.figures.median()
    }
}

/// Rounds to three digits, or to a whole number with commas.
pub(crate) fn round(figure: f64) -> String {
    if figure < 999.5 {
        let digits = [0.9995, 9.995, 99.95]
            .iter()
            .filter(|&&limit| figure < limit)
            .count();
        return format!("{figure:.digits$}");
    }
    let whole = figure.round() as u64;
    let thousands = whole / 1000;
    format!(
        "{},{:03}",
        if thousands < 1000 {
            thousands.to_string()
        } else {
            round(thousands as f64)
        },
        whole % 1000
    )
}

#[derive(Clone, Copy)]
pub(crate) enum Target {
    None,
    AtLeast(f64),
    AtMost(f64),
}

impl Target {
    /// Returns two cells: the target, and the verdict on `figure`.
    pub fn judge(self, figure: Option<f64>, unit: &str) -> [String; 2] {
        let (sign, bound, met) = match self {
            Self::None => return Default::default(),
            Self::AtLeast(bound) => ('≥', bound, figure.map(|figure| figure >= bound)),
            Self::AtMost(bound) => ('≤', bound, figure.map(|figure| figure <= bound)),
        };
        let bound = if bound < 1000.0 {
            bound.to_string()
        } else {
            round(bound)
        };
        [format!("{sign} {bound}{unit}"), verdict(met)]
    }
}

pub(crate) fn verdict(met: Option<bool>) -> String {
    met.map_or("not measured", |met| if met { "met" } else { "**missed**" })
        .into()
}

pub(crate) struct Table(String);

impl Table {
    pub fn new(headings: &[&str]) -> Self {
        Self(format!(
            "| {} |\n|---|{}\n",
            headings.join(" | "),
            "--:|".repeat(headings.len() - 1)
        ))
    }

    /// A table for [`Table::ratio`] and [`Table::alone`].
    pub fn against(other: &str) -> Self {
        Self::new(&["", "Stonework", other, "ratio", "target", ""])
    }

    pub fn line(&mut self, what: &str, cells: impl IntoIterator<Item = String>) {
        self.0 += &format!(
            "| {what} | {} |\n",
            cells.into_iter().collect::<Vec<_>>().join(" | ")
        );
    }

    /// The target is for the ratio of the medians.
    pub fn ratio(&mut self, what: &str, [ours, theirs]: [Cell; 2], target: Target) {
        let ratio = ours
            .median()
            .zip(theirs.median())
            .map(|(ours, theirs)| ours / theirs);
        let shown = ratio.map_or(NOTHING.into(), |ratio| round(ratio) + "×");
        self.line(
            what,
            [ours.text(), theirs.text(), shown]
                .into_iter()
                .chain(target.judge(ratio, "×")),
        );
    }

    /// The target is for our median.
    pub fn alone(&mut self, what: &str, ours: Cell, target: Target) {
        let cells = [ours.text(), String::new(), String::new()];
        self.line(
            what,
            cells.into_iter().chain(target.judge(ours.median(), "")),
        );
    }

    pub fn end(self) -> String {
        self.0
    }
}

/// A figure of both sides of a comparison.
pub(crate) fn pair(
    record: &Record,
    what: &str,
    pointer: &str,
    cell: fn(Figures) -> Cell,
) -> [Cell; 2] {
    ["ours", "theirs"].map(|side| cell(record.runs(&format!("{what} {side}")).of(pointer)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_shows_the_worst_run_and_judges_the_median() {
        let mut table = Table::against("peer");
        let figures = |figures: [f64; 3]| Figures::new(figures);
        let rates = [
            gain(figures([1_200_000.0, 900.0, 1_300_000.0])),
            gain(figures([40_000.0; 3])),
        ];
        table.ratio("rate", rates, Target::AtLeast(30.0));
        table.alone(
            "wait",
            cost(figures([0.5, 51.0, 60.0])),
            Target::AtMost(50.0),
        );
        table.alone("none", Cell::default(), Target::AtMost(1.0));
        let text = table.end();
        assert!(
            text.contains("| rate | 1,200,000 (900) | 40,000 (40,000) | 30.0× | ≥ 30× | met |"),
            "{text}"
        );
        assert!(
            text.contains("| wait | 51.0 (60.0) |  |  | ≤ 50 | **missed** |"),
            "{text}"
        );
        assert!(text.contains("| ≤ 1 | not measured |"), "{text}");
    }
}
