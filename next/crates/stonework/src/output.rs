//! How commands print tables, JSON and errors.

use std::io::Write;

use serde::Serialize;

/// Like `println!`, but ignores a closed pipe. A command whose output goes to `head` must neither
/// panic nor stop half way through its work.
macro_rules! say {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($argument)*);
    }};
}
pub(crate) use say;

pub fn json(value: &impl Serialize) -> anyhow::Result<()> {
    say!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}

/// Prints rows under their headings, in columns as wide as their widest cell.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let rows: Vec<_> = [headings.map(String::from)]
        .into_iter()
        .chain(rows)
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    for row in rows {
        let line: String = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        say!("{}", line.trim_end());
    }
}

/// Prints an error with its causes, followed by any hints on what to do.
pub fn error(error: &anyhow::Error) {
    let _ = writeln!(std::io::stderr(), "{}", describe(error));
}

fn describe(error: &anyhow::Error) -> String {
    let mut causes = Vec::<String>::new();
    let mut hints = String::new();
    for cause in error.chain() {
        let text = cause.to_string();
        let (what, hint) = text.split_at(text.find("\nhint: ").unwrap_or(text.len()));
        // Some errors quote their source as well as returning it.
        if !causes
            .iter()
            .any(|earlier| earlier.contains(what.trim_end()))
        {
            causes.push(what.trim_end().into());
            hints += hint;
        }
    }
    format!("error: {}{hints}", causes.join(": "))
}

#[cfg(test)]
mod tests {
    #[test]
    fn hints_come_after_every_cause() {
        let error = anyhow::anyhow!("no such file").context("cannot start\nhint: check the path");
        assert_eq!(
            super::describe(&error),
            "error: cannot start: no such file\nhint: check the path"
        );
    }
}
