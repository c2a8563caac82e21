//! A bare echo over TCP, from the clients' machines to the servers', as the yardstick for the load's latencies.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::machine::{Machine, listening};
use crate::plan::Plan;
use crate::steps::{Start, sleep_until};
use crate::tally::Latencies;

const EACH_SECOND: u32 = 100;
/// About a fragment.
const MESSAGE: [u8; 1024] = [0; 1024];
const PATIENCE: Duration = Duration::from_secs(20);

/// On a machine of servers, answers until the process ends.
pub(crate) fn serve(machine: &Machine) -> Result<()> {
    if !(1..=machine.plan.server_hosts()).contains(&machine.index) {
        return Ok(());
    }
    let address = listening(machine.plan.echo_address(machine.index)?);
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let answer = |mut stream: TcpStream| -> std::io::Result<()> {
        stream.set_nodelay(true)?;
        let mut message = MESSAGE;
        loop {
            stream.read_exact(&mut message)?;
            stream.write_all(&message)?;
        }
    };
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(std::thread::spawn(move || answer(it))))
    });
    Ok(())
}

/// One worker's round trips in each second, counted from when they were due. They end if the other machine is lost.
pub(crate) fn time(plan: &Plan, worker: usize, start: Start, seconds: usize) -> Vec<Latencies> {
    let mut latencies = vec![Latencies::default(); seconds];
    let mut exchange = || -> Result<()> {
        let mut stream = TcpStream::connect_timeout(&plan.echo_address(1 + worker % plan.server_hosts())?, PATIENCE)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        let (mut message, pause) = (MESSAGE, Duration::from_secs(1) / EACH_SECOND);
        let phase = pause.mul_f64(rand::random());
        for count in 0..seconds as u32 * EACH_SECOND {
            let due = start.at + phase + pause * count;
            sleep_until(due);
            stream.write_all(&message)?;
            stream.read_exact(&mut message)?;
            latencies[(count / EACH_SECOND) as usize].record(Instant::now() - due);
        }
        Ok(())
    };
    let _ = exchange();
    latencies
}
