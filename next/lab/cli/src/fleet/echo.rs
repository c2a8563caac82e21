//! A bare TCP echo, from the clients' machines to the servers'.
//!
//! A long latency may come from the network or a busy machine, and not from the product. The echo
//! takes the same route at the same time, and so is the baseline for the load's latencies.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::fleet::machine::{Machine, listening};
use crate::fleet::plan::Plan;
use crate::fleet::stats::Latencies;
use crate::fleet::steps::{Start, sleep_until};

const EACH_SECOND: u32 = 100;
/// A message is about as large as a fragment.
const MESSAGE: [u8; 1024] = [0; 1024];
const TIMEOUT: Duration = Duration::from_secs(20);

/// On a machine of servers, answers until the process ends.
pub(crate) fn serve(machine: &Machine) -> Result<()> {
    if !(1..=machine.plan.server_hosts()).contains(&machine.index) {
        return Ok(());
    }
    let address = listening(machine.plan.echo_address(machine.index)?);
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let answer = |mut stream: TcpStream| -> std::io::Result<()> {
        stream.set_nodelay(true)?;
        let mut message = MESSAGE;
        loop {
            stream.read_exact(&mut message)?;
            stream.write_all(&message)?;
        }
    };
    std::thread::spawn(move || {
        listener
            .incoming()
            .flatten()
            .for_each(|it| drop(std::thread::spawn(move || answer(it))))
    });
    Ok(())
}

/// Returns one worker's round trips in each second, counted from when they were due. They end if
/// the other machine is lost.
pub(crate) fn time(plan: &Plan, worker: usize, start: Start, seconds: usize) -> Vec<Latencies> {
    let mut latencies = vec![Latencies::default(); seconds];
    let mut connect_and_exchange = || -> Result<()> {
        let stream = TcpStream::connect_timeout(
            &plan.echo_address(1 + worker % plan.server_hosts())?,
            TIMEOUT,
        )?;
        Ok(exchange(&stream, start.at, &mut latencies)?)
    };
    let _ = connect_and_exchange();
    latencies
}

/// Each message leaves when it is due, as the load's calls do. If it waited for the last one's
/// answer, round trips longer than the pause would add up to a queue that the load does not have.
fn exchange(
    mut stream: &TcpStream,
    start: Instant,
    latencies: &mut [Latencies],
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let counts = 0..latencies.len() as u32 * EACH_SECOND;
    let pause = Duration::from_secs(1) / EACH_SECOND;
    let first_due = start + pause.mul_f64(rand::random());

    std::thread::scope(|scope| {
        let mut unsent = counts.clone();
        scope.spawn(move || {
            unsent.try_for_each(|count| {
                sleep_until(first_due + pause * count);
                stream.write_all(&MESSAGE)
            })
        });

        let mut message = MESSAGE;
        sleep_until(first_due);
        for count in counts {
            stream
                .read_exact(&mut message)
                .inspect_err(|_| _ = stream.shutdown(Shutdown::Both))?;
            latencies[(count / EACH_SECOND) as usize]
                .record(Instant::now() - (first_due + pause * count));
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_message_waits_for_the_answer_to_another() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut peer, _) = listener.accept().unwrap();
        std::thread::spawn(move || {
            let mut all = vec![0; EACH_SECOND as usize * MESSAGE.len()];
            peer.read_exact(&mut all)
                .and_then(|()| peer.write_all(&all))
        });

        let mut latencies = [Latencies::default()];
        exchange(&stream, Instant::now(), &mut latencies).unwrap();
        assert_eq!(latencies[0].count(), u64::from(EACH_SECOND));
    }
}
