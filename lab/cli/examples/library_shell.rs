//! A shell over the public library, for scripts: one command a line, and one answer a line.
//!
//! Its argument is a client's configuration file. The commands are `open NAME`,
//! `read OFFSET LENGTH`, `write OFFSET LENGTH BYTE`, and `wait SECONDS`, which gives the result of
//! the oldest request that has not yet been given.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stonework_client::{Node, Pending, Reply, Request, Volume};

/// How many runs of equal bytes describe a read's data.
const MAX_RUNS: usize = 20;

struct Shell {
    node: Node,
    volume: Option<Volume>,
    pending: VecDeque<Pending>,
}

impl Shell {
    fn answer(&mut self, words: &[&str]) -> Result<String> {
        match *words {
            ["open", name] => {
                self.volume = Some(self.node.open(name)?);
                Ok("ok".into())
            }
            ["read", offset, length] => self.start(Request::Read {
                offset: offset.parse()?,
                length: length.parse()?,
            }),
            ["write", offset, length, byte] => self.start(Request::Write {
                offset: offset.parse()?,
                data: vec![byte.parse::<u8>()?; length.parse()?].into(),
            }),
            ["wait", seconds] => self.wait(Duration::from_secs(seconds.parse()?)),
            _ => bail!("{words:?} is no command"),
        }
    }

    fn start(&mut self, request: Request) -> Result<String> {
        let volume = self.volume.as_ref().context("no volume is open")?;
        self.pending.push_back(volume.start(request));
        Ok("started".into())
    }

    fn wait(&mut self, patience: Duration) -> Result<String> {
        let oldest = self.pending.pop_front().context("no request was made")?;
        Ok(match oldest.wait_for(patience) {
            Err(oldest) => {
                self.pending.push_front(oldest);
                "waiting".into()
            }
            Ok(Ok(Reply::Read { data, .. })) => {
                let data = data.into_bytes();
                let runs = data.chunk_by(|a, b| a == b).map(|run| (run[0], run.len()));
                format!("data {:?}", Vec::from_iter(runs.take(MAX_RUNS)))
            }
            Ok(other) => format!("{other:?}"),
        })
    }
}

fn main() -> Result<()> {
    let file = std::env::args().nth(1).context("no configuration file")?;
    let mut shell = Shell {
        node: Node::load(file)?,
        volume: None,
        pending: VecDeque::new(),
    };
    for line in std::io::stdin().lines() {
        println!("{}", shell.answer(&Vec::from_iter(line?.split(' ')))?);
    }
    Ok(())
}
