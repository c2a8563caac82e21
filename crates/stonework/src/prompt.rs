//! Asks a person before a command destroys data.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};
use clap::Args;

use crate::admin::Admin;

#[derive(Args)]
pub struct Prompt {
    /// Do not ask first, even on a terminal
    #[arg(long, short)]
    yes: bool,
}

impl Prompt {
    /// A script that is started from a terminal inherits it, and must not stop at a question. So any
    /// sign of a program counts.
    pub fn is_wanted(&self, admin: &Admin) -> bool {
        let has_person =
            io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal();
        has_person && !self.yes && !admin.json
    }

    /// Fails if a person is asked, and does not agree.
    pub fn confirm(&self, admin: &Admin, question: &str) -> Result<()> {
        if !self.is_wanted(admin) {
            return Ok(());
        }
        write!(io::stderr(), "{question} [y/N] ")?;
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(
            matches!(&*answer.trim().to_lowercase(), "y" | "yes"),
            "nothing was changed\nhint: answer y, or give --yes"
        );
        Ok(())
    }
}
