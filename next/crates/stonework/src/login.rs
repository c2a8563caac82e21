//! `stonework login`: hashes a password for the manager's web page.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use clap::Args;
use console::Term;
use stonework_manager::Login;

use crate::output::say;

const MIN_PASSWORD_CHARS: usize = 8;

#[derive(Args)]
#[command(
    after_help = "The command asks for the password, or reads it from a pipe. Put the line that it \
                  prints under [web] in the manager's configuration file."
)]
pub struct Arguments {
    /// The name to log in with
    name: String,
}

pub fn run(Arguments { name }: Arguments) -> Result<()> {
    ensure!(
        name.chars()
            .all(|letter| letter.is_ascii_alphanumeric() || "-_.@".contains(letter)),
        "{name:?} is not a valid user name\nhint: use letters, digits, '-', '_', '.' and '@'"
    );
    let password = read_password()?;
    ensure!(
        password.chars().count() >= MIN_PASSWORD_CHARS,
        "the password is too short\nhint: use at least {MIN_PASSWORD_CHARS} characters"
    );
    say!("login = {:?}", String::from(Login::new(&name, &password)));
    Ok(())
}

fn read_password() -> Result<String> {
    if !io::stdin().is_terminal() {
        return Ok(io::stdin().lines().next().transpose()?.unwrap_or_default());
    }
    let terminal = Term::stderr();
    let ask = |prompt| {
        terminal
            .write_str(prompt)
            .and_then(|()| terminal.read_secure_line())
    };
    let password = ask("Password: ")?;
    ensure!(
        ask("Again: ")? == password,
        "the two passwords differ\nhint: try again"
    );
    Ok(password)
}
