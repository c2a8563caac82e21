//! What the tests of the CSI driver need: csi-sanity, and root.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

const SANITY_PACKAGE: &str = "github.com/kubernetes-csi/csi-test/v5/cmd/csi-sanity";
const SANITY_VERSION: &str = "v5.6.0";

/// Builds csi-sanity once, and returns its path.
pub fn sanity() -> Result<PathBuf> {
    let directory = crate::target().join(format!("csi-sanity-{SANITY_VERSION}"));
    let program = directory.join("csi-sanity");
    if !program.exists() {
        let package = format!("{SANITY_PACKAGE}@{SANITY_VERSION}");
        crate::run(
            Command::new("go")
                .args(["install", &package])
                .env("GOBIN", directory),
        )?;
    }
    Ok(program)
}

/// The last arguments of `cargo test`.
pub fn test_arguments() -> &'static [&'static str] {
    if rustix::process::geteuid().is_root() {
        return &[];
    }
    eprintln!("the tests of the CSI driver are skipped, because only root can mount");
    &["--", "--skip", "as_root::"]
}
