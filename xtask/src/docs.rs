//! Checks that the documents point at what exists.
//!
//! They name files, functions, tests and mutants, and nothing else notices when one of
//! those is renamed. So every relative link must lead to a file, and to a heading if it names one.
//! In the design documents, every identifier between backticks must also be a word of the source,
//! outside its comments.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{output, root};

const DESIGN_DOCUMENTS: &[&str] = &[
    "docs/CONCEPTS.md",
    "docs/PROTOCOL.md",
    "docs/SAFETY.md",
    "docs/STORE.md",
    "docs/THREAT-MODEL.md",
];

/// The directories whose Rust files the documents may quote.
const SOURCE_DIRECTORIES: &[&str] = &["crates", "lab"];

/// Fails with a list of the links and names that lead nowhere.
pub(crate) fn check() -> Result<()> {
    let mut words = BTreeSet::new();
    for directory in SOURCE_DIRECTORIES {
        collect_words(&root().join(directory), &mut words)?;
    }

    let documents = output(Command::new("git").args(["ls-files", "*.md", ":!journal"]))?;
    let mut problems = Vec::new();
    for document in documents.lines() {
        let path = root().join(document);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {document}"))?;
        for link in broken_links(&text, &path) {
            problems.push(format!("{document}: the link {link} leads nowhere"));
        }
        if DESIGN_DOCUMENTS.contains(&document) {
            for name in unknown_names(&text, &words) {
                problems.push(format!("{document}: the source has no `{name}`"));
            }
        }
    }
    ensure!(
        problems.is_empty(),
        "the documents are out of date:\n{}",
        problems.join("\n")
    );
    Ok(())
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// Adds the words of every Rust file under `directory`, except those in lines of comment.
fn collect_words(directory: &Path, words: &mut BTreeSet<String>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            collect_words(&path, words)?;
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(&path)?;
            let code = source
                .lines()
                .filter(|line| !line.trim_start().starts_with("//"));
            let found = code.flat_map(|line| line.split(|next| !is_word_character(next)));
            words.extend(found.map(String::from));
        }
    }
    Ok(())
}

/// The lines of a document that are outside its fenced blocks.
fn prose(text: &str) -> impl Iterator<Item = &str> {
    text.split("```").step_by(2).flat_map(str::lines)
}

/// The identifiers between backticks that are not among `words`. A module of tests is quoted as
/// `name::`, and a family of tests as `prefix_*`.
fn unknown_names<'a>(text: &'a str, words: &BTreeSet<String>) -> Vec<&'a str> {
    let is_unknown = |quoted: &&str| {
        let name = quoted.trim_end_matches([':', '*']);
        let is_identifier = !name.is_empty() && name.chars().all(is_word_character);
        let is_known = if quoted.ends_with('*') {
            words.iter().any(|word| word.starts_with(name))
        } else {
            words.contains(name)
        };
        is_identifier && !is_known
    };
    prose(text)
        .flat_map(|line| line.split('`').skip(1).step_by(2))
        .filter(is_unknown)
        .collect()
}

/// The relative links of the document at `path` whose file or heading does not exist.
fn broken_links<'a>(text: &'a str, path: &Path) -> Vec<&'a str> {
    let is_sound = |link: &str| match link.split_once('#') {
        None => path.with_file_name(link).exists(),
        Some(("", anchor)) => has_heading(text, anchor),
        Some((file, anchor)) => fs::read_to_string(path.with_file_name(file))
            .is_ok_and(|target| has_heading(&target, anchor)),
    };
    prose(text)
        .flat_map(|line| line.split("](").skip(1))
        .filter_map(|rest| Some(rest.split_once(')')?.0))
        .filter(|link| !link.contains("://") && !is_sound(link))
        .collect()
}

/// Whether some heading has this anchor, as GitHub derives anchors.
fn has_heading(text: &str, anchor: &str) -> bool {
    let mut headings = prose(text).filter(|line| line.starts_with('#'));
    headings.any(|heading| {
        let title = heading.trim_start_matches('#').trim();
        let mut derived = title.to_lowercase().replace(' ', "-");
        derived.retain(|next| is_word_character(next) || next == '-');
        derived == anchor
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renamed_test_is_noticed() {
        let words = BTreeSet::from(["a_test".to_owned(), "module".to_owned()]);
        let text =
            "`a_test`, `a_*`, `module::` and `a command`; but `a_gone_test`, `b_*`, `gone::`";
        assert_eq!(
            unknown_names(text, &words),
            ["a_gone_test", "b_*", "gone::"]
        );
    }

    #[test]
    fn a_moved_file_or_heading_is_noticed() {
        let text = "## 1. A title\n[a](#1-a-title) [b](Cargo.toml) [c](https://example.org)\n\
                    [d](#another) [e](gone.rs) [f](Cargo.toml#no-such-heading)";
        assert_eq!(
            broken_links(text, &root().join("README.md")),
            ["#another", "gone.rs", "Cargo.toml#no-such-heading"]
        );
    }
}
