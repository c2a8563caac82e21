//! The Debian package. Cargo builds it, `deploy/` describes it, and debhelper packs it.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo, output, packages, root, target};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const UNITS: [&str; 4] = [
    "stonework-backup.service",
    "stonework-manager.service",
    "stonework-server@.service",
    "stonework-gateway.service",
];
const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "bash-completion/completions/stonework"),
    ("fish", "fish/vendor_completions.d/stonework.fish"),
    ("zsh", "zsh/vendor-completions/_stonework"),
];

/// Leaves the package in `dist/`.
pub fn run() -> Result<()> {
    packages::install_for_packaging()?;
    let binary = crate::profiled::build()?;
    let work = target().join("deb");
    if work.exists() {
        fs::remove_dir_all(&work)?;
    }
    let source = work.join("stonework");
    lay_out_tree(&source.join("tree"), &binary)?;
    lay_out_debian(&source.join("debian"))?;
    verify_units(&work.join("units"), &binary)?;
    crate::run(
        Command::new("dpkg-buildpackage")
            .args(["--build=binary", "--no-sign"])
            .current_dir(&source),
    )?;

    let name = format!(
        "stonework_{VERSION}_{}.deb",
        output(Command::new("dpkg").arg("--print-architecture"))?.trim()
    );
    crate::run(
        Command::new("lintian")
            .args(["--fail-on", "error,warning"])
            .arg(work.join(&name)),
    )?;
    copy(&work.join(&name), &root().join("dist").join(&name))?;
    eprintln!("built dist/{name}");
    Ok(())
}

/// Every file as it is installed, but for those that debhelper treats specially.
fn lay_out_tree(tree: &Path, binary: &Path) -> Result<()> {
    let (share, documents) = (tree.join("usr/share"), tree.join("usr/share/doc/stonework"));
    copy(binary, &tree.join("usr/bin/stonework"))?;
    crate::run(
        Command::new(binary)
            .arg("manual")
            .arg(share.join("man/man1")),
    )?;
    for (shell, path) in COMPLETIONS {
        write(
            &share.join(path),
            &output(Command::new(binary).args(["completions", shell]))?,
        )?;
    }
    for unit in UNITS {
        copy(
            &root().join("deploy/systemd").join(unit),
            &tree.join("lib/systemd/system").join(unit),
        )?;
    }
    for entry in fs::read_dir(root().join("docs"))? {
        let entry = entry?;
        if entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "md")
        {
            let page = with_installed_links(&fs::read_to_string(entry.path())?);
            write(&documents.join(entry.file_name()), &page)?;
        }
    }
    copy(
        &root().join("deploy/alerts.yml"),
        &share.join("stonework/alerts.yml"),
    )?;
    copy(
        &root().join("deploy/pacemaker/fence_stonework"),
        &tree.join("usr/sbin/fence_stonework"),
    )?;
    copy(
        &root().join("deploy/pacemaker/fence_stonework.8"),
        &share.join("man/man8/fence_stonework.8"),
    )?;
    copy(&root().join("CHANGELOG.md"), &documents.join("NEWS"))?;
    copy(&root().join("SECURITY.md"), &documents.join("SECURITY.md"))?;

    let crates = output(
        cargo("tree --package stonework --edges normal --prefix none --format").arg("{p}: {l}"),
    )?;
    let mut crates: Vec<_> = crates
        .lines()
        .filter(|line| !line.starts_with("stonework") && !line.ends_with("(*)"))
        .collect();
    crates.sort_unstable();
    crates.dedup();
    write(&documents.join("dependencies"), &(crates.join("\n") + "\n"))
}

/// Of the files outside `docs/`, the package has only the changelog. Any other link to one becomes its path
/// in the source.
fn with_installed_links(page: &str) -> String {
    let mut pieces = page.split("](../");
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (target, rest) = piece.split_once(')').unwrap_or((piece, ""));
        let path = target.split('#').next().unwrap_or_default();
        match text.rfind('[') {
            Some(bracket) if path != "CHANGELOG.md" => {
                text.remove(bracket);
                text += &format!(" (`{path}` in the source){rest}");
            }
            _ => text += &format!("](NEWS.gz){rest}"),
        }
    }
    text
}

/// The maintainer and the date are those of the last commit.
fn lay_out_debian(debian: &Path) -> Result<()> {
    let commit = |format| {
        output(Command::new("git").args(["log", "-1", format])).map(|it| it.trim().to_owned())
    };
    let (maintainer, date) = (commit("--format=%an <%ae>")?, commit("--format=%aD")?);
    for entry in fs::read_dir(root().join("deploy/debian"))? {
        let entry = entry?;
        let path = debian.join(entry.file_name());
        copy(&entry.path(), &path)?;
        let text = fs::read_to_string(&path)?;
        write(
            &path,
            &text
                .replace("@MAINTAINER@", &maintainer)
                .replace("@VERSION@", VERSION)
                .replace("@DATE@", &date),
        )?;
    }
    copy(
        &root().join("deploy/systemd/stonework.sysusers"),
        &debian.join("stonework.sysusers"),
    )
}

/// systemd wants the program to exist, so it is shown copies that name the one just built. It only
/// warns of a setting that it does not understand, so any word from it is a failure.
fn verify_units(scratch: &Path, binary: &Path) -> Result<()> {
    for unit in UNITS {
        let text = fs::read_to_string(root().join("deploy/systemd").join(unit))?;
        write(
            &scratch.join(unit),
            &text.replace("/usr/bin/stonework", &binary.display().to_string()),
        )?;
        let verdict = Command::new("systemd-analyze")
            .args(["verify", "--man=no"])
            .arg(scratch.join(unit))
            .output()?;
        let error_text = String::from_utf8_lossy(&verdict.stderr);
        ensure!(
            verdict.status.success() && !error_text.contains("stonework"),
            "{unit} is not sound:\n{error_text}"
        );
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    to.parent().map(fs::create_dir_all).transpose()?;
    fs::copy(from, to)
        .map(drop)
        .with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))
}

fn write(path: &Path, text: &str) -> Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_installed_page_links_only_to_installed_files() {
        assert_eq!(
            super::with_installed_links("[a](A.md), [b](../CHANGELOG.md#b) and [c](../lab/c#d)."),
            "[a](A.md), [b](NEWS.gz) and c (`lab/c` in the source)."
        );
    }
}
