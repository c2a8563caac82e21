//! The S3 server that the tests of back-ups start, which is SeaweedFS. Debian has none.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

const VERSION: &str = "4.18";

/// The program `weed`: the one that `STONEWORK_WEED` names, or else conda-forge's, which is installed once.
pub fn weed() -> Result<PathBuf> {
    if let Some(own) = std::env::var_os("STONEWORK_WEED") {
        return Ok(own.into());
    }
    let directory = crate::target().join(format!("seaweedfs-{VERSION}"));
    let program = directory.join("bin/weed");
    if !program.exists() {
        let mut install = Command::new("micromamba");
        install.args([
            "create",
            "--quiet",
            "--yes",
            "--channel",
            "conda-forge",
            "--prefix",
        ]);
        crate::run(install.arg(directory).arg(format!("seaweedfs={VERSION}"))).context(
            "SeaweedFS is needed, and could not be installed\n\
             hint: install micromamba, or set STONEWORK_WEED to the path of its program `weed`",
        )?;
    }
    Ok(program)
}
