//! The admin's command that restarts one server.
//!
//! It is run without a shell, but it may be `ssh` or `sh -c`, which give their arguments to one. And a server
//! names its own host, so that may be a lie. So a value is put into the command only if no shell and no
//! parser of options could find a meaning in it.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use stonework_control::ServerView;

const PLACEHOLDERS: [&str; 3] = ["{name}", "{host}", "{rack}"];
const VARIABLES: [&str; 3] = ["STONEWORK_SERVER", "STONEWORK_HOST", "STONEWORK_RACK"];

/// A program and its arguments.
pub struct Template<'a>(pub &'a [String]);

impl Template<'_> {
    pub fn command_for(&self, server: &ServerView) -> Result<Command> {
        let host = host_of(server.address.as_deref().unwrap_or_default());
        let values = [&*server.name, host, &server.domain];
        for (value, what) in values.iter().zip(["name", "host", "rack"]) {
            ensure!(
                is_inert(value),
                "the {what} of {} is {value:?}, which is not safe to pass to a command\n\
                 hint: correct it, or restart that server yourself and leave it out with --skip",
                server.name
            );
        }

        let fill = |word: &String| {
            let pairs = PLACEHOLDERS.iter().zip(values);
            pairs.fold(word.clone(), |word, (name, value)| {
                word.replace(name, value)
            })
        };
        let mut command = Command::new(fill(&self.0[0]));
        command.args(self.0[1..].iter().map(fill));
        command.envs(VARIABLES.into_iter().zip(values));
        command.stdin(Stdio::null());
        Ok(command)
    }

    /// Refuses a word in braces that is none of the placeholders. A shell's `${...}` is left alone.
    pub fn check(&self) -> Result<()> {
        for word in self.0 {
            for (start, _) in word.match_indices('{') {
                let braced = word[start..]
                    .split_inclusive('}')
                    .next()
                    .unwrap_or_default();
                let inner = braced[1..].strip_suffix('}').unwrap_or_default();
                let is_name = !inner.is_empty() && inner.bytes().all(|it| it.is_ascii_alphabetic());
                ensure!(
                    !is_name || word[..start].ends_with('$') || PLACEHOLDERS.contains(&braced),
                    "{braced} stands for nothing\nhint: use {}",
                    PLACEHOLDERS.join(", ")
                );
            }
        }
        Ok(())
    }
}

/// Leaves out the port, and the brackets of an IPv6 address.
fn host_of(address: &str) -> &str {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let bracketed = host.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    bracketed.unwrap_or(host)
}

fn is_inert(value: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
    !value.is_empty() && !value.starts_with('-') && value.bytes().all(is_plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_that_means_nothing_to_a_shell_is_passed_on() {
        for (address, host) in [
            ("s1.example.net:7401", "s1.example.net"),
            ("[fd00::1]:7401", "fd00::1"),
        ] {
            assert_eq!(host_of(address), host);
            assert!(is_inert(host));
        }
        for address in [
            "a;b:1",
            "$(b):1",
            "`b`:1",
            "-oProxyCommand:1",
            "a'b:1",
            "{name}:1",
            "*:1",
            "[]:1",
        ] {
            assert!(!is_inert(host_of(address)), "{address}");
        }
    }

    #[test]
    fn a_misspelt_placeholder_is_refused() {
        let check = |word: &str| Template(&[word.into()]).check().is_ok();
        assert!(check("unit@{name}.{rack}") && check("${HOME}") && check("{ a; }") && check("é{"));
        assert!(!check("unit@{server}"));
    }
}
