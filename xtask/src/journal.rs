//! Generates the journal's index from the titles of its entries.
//!
//! Nearly every change adds an entry, so an index that is kept by hand conflicts in most merges.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::root;

/// All of the index from here on is generated. What stands before it is kept.
const TABLE_HEAD: &str = "| entry | what it is about |\n|---|---|\n";

fn index_file() -> PathBuf {
    root().join("journal/README.md")
}

pub fn write() -> Result<()> {
    Ok(fs::write(index_file(), generate(&index_file())?)?)
}

pub fn check() -> Result<()> {
    ensure!(
        fs::read_to_string(index_file())? == generate(&index_file())?,
        "the journal's index is out of date\nhint: run `cargo xtask journal`"
    );
    Ok(())
}

/// What the index at this path should be, given the entries beside it.
fn generate(index: &Path) -> Result<String> {
    let old = fs::read_to_string(index)?;
    let (introduction, _) = (old.split_once(TABLE_HEAD))
        .with_context(|| format!("{} has lost the head of its table", index.display()))?;

    let mut rows = Vec::new();
    for entry in fs::read_dir(index.with_file_name(""))? {
        let path = entry?.path();
        if path != index && path.extension().is_some_and(|it| it == "md") {
            rows.push(row(&path).with_context(|| format!("cannot index {}", path.display()))?);
        }
    }
    rows.sort();
    let rows = String::from_iter(rows.into_iter().map(|(_, row)| row));
    Ok(format!("{introduction}{TABLE_HEAD}{rows}"))
}

/// An entry's number, and its row of the table.
fn row(entry: &Path) -> Result<(u32, String)> {
    let name = entry.file_name().unwrap_or_default().to_string_lossy();
    let (digits, _) = name.split_once('-').unwrap_or_default();
    let number = (digits.parse().ok()).context("its name must be like `1234-a-title.md`")?;

    let text = fs::read_to_string(entry)?;
    let title = (text.lines().next())
        .and_then(|line| line.strip_prefix("# "))
        .context("its first line must be like `# A title`")?;
    let without_number = |mark| title.strip_prefix(&format!("{digits}{mark}"));
    let title = (without_number('.').or(without_number(':'))).unwrap_or(title);
    let title = title.trim().replace('|', "\\|");
    Ok((number, format!("| [{digits}]({name}) | {title} |\n")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn index_of(entries: &[(&str, &str)]) -> Result<String> {
        let journal = tempfile::tempdir()?;
        let index = journal.path().join("README.md");
        fs::write(&index, format!("Welcome.\n{TABLE_HEAD}| gone |\n"))?;
        for (name, text) in entries {
            fs::write(journal.path().join(name), text)?;
        }
        generate(&index)
    }

    #[test]
    fn entries_are_listed_by_number_under_their_titles() {
        let index = index_of(&[
            ("1000-b.md", "# 1000: This | that\n\nText."),
            ("999-a.md", "# 999 servers\r\n"),
            ("1001-c.md", "# 1001. Last"),
            ("plot.svg", ""),
        ]);
        let rows = "| [999](999-a.md) | 999 servers |\n\
                    | [1000](1000-b.md) | This \\| that |\n\
                    | [1001](1001-c.md) | Last |\n";
        assert_eq!(index.unwrap(), format!("Welcome.\n{TABLE_HEAD}{rows}"));
    }

    #[test]
    fn an_entry_without_a_number_or_a_title_is_named() {
        for entry in [("notes.md", "# A title"), ("1-notes.md", "No title")] {
            let error = index_of(&[entry]).unwrap_err();
            assert!(error.to_string().ends_with(entry.0), "{error}");
        }
    }
}
