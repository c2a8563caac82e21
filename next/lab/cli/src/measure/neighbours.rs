//! What a noisy neighbour at full speed costs two quiet tenants, and what they cost it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use stonework_lab_harness::{
    Generator, MIB, Measurement, Options, Pace, Pattern, Step, Until, seconds,
};

use crate::nbd_load::dev;

const WARM_UP: Duration = Duration::from_secs(1);

/// The noisy tenant's loads: a name, a pattern, the size, and the depth on each of its four
/// connections. Reads come first, since the stores do background work for a while after writes.
const NOISY_LOADS: [(&str, Pattern, u32, usize); 5] = [
    ("4K reads", Pattern::Randread, 4096, 64),
    ("1M reads", Pattern::Read, MIB as u32, 8),
    ("4K writes", Pattern::Randwrite, 4096, 64),
    ("1M writes", Pattern::Write, MIB as u32, 8),
    ("the mix", Pattern::Mix, 4096, 64),
];

/// The p99 of quiet tenants, alone and beside one at full blast. With two gateways, the noisy one
/// has its own
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The quiet reader's and the quiet writer's rate, in 4 KiB requests a second
    #[arg(long, default_value_t = 400.0)]
    rate: f64,
    /// How long each step is measured, in seconds
    #[arg(long, default_value = "5", value_parser = seconds)]
    duration: Duration,
}

struct Tenant {
    generator: Generator,
    step: Step,
}

impl Tenant {
    fn run(&mut self, duration: Duration) -> Result<Measurement> {
        self.generator.run(Step {
            until: Until::Elapsed(duration),
            ..self.step
        })
    }
}

/// Runs the tenants side by side. The noisy one is given time to get going, and is still going when
/// the quiet ones end.
fn together(
    noisy: Option<&mut Tenant>,
    quiet: &mut [Tenant; 2],
    duration: Duration,
) -> Result<Vec<Measurement>> {
    std::thread::scope(|scope| {
        let noisy = noisy.map(|noisy| scope.spawn(move || noisy.run(duration + WARM_UP)));
        let quiet = quiet
            .each_mut()
            .map(|quiet| scope.spawn(move || quiet.run(WARM_UP).and(quiet.run(duration))));
        quiet
            .into_iter()
            .chain(noisy)
            .map(|thread| thread.join().map_err(|_| anyhow!("a tenant panicked"))?)
            .collect()
    })
}

pub(super) fn measure(directory: &Path, volume_bytes: u64, arguments: &Arguments) -> Result<()> {
    let (uris, _) = dev::prepare(directory, 3, volume_bytes)?;
    let tenant = |index: usize, connections, pattern| -> Result<Tenant> {
        let options = Options {
            connections,
            ..Options::default()
        };
        let mut generator = Generator::connect(&uris[index..=index], Vec::new(), options)?;
        generator.sweep(Pattern::Write)?;

        let step = Step {
            pattern,
            size_bytes: 4096,
            pace: Pace::Open(arguments.rate),
            until: Until::Passes(1),
        };
        Ok(Tenant { generator, step })
    };
    let mut quiet = [
        tenant(0, 1, Pattern::Randread)?,
        tenant(2, 1, Pattern::Randwrite)?,
    ];
    let mut noisy = tenant(1, 4, Pattern::Mix)?;

    println!("             quiet reads, ms     quiet writes, ms    the noisy one, I/Os a second");
    println!("beside         p50    p99    ×     p50    p99    ×       alone   beside  kept");
    let alone = together(None, &mut quiet, 2 * arguments.duration)?;
    let row = |name: &str, measured: &[Measurement]| {
        print!("{name:<11}");
        for (now, alone) in [
            (&measured[0].read, &alone[0].read),
            (&measured[1].write, &alone[1].write),
        ] {
            print!(
                "{:>7.2}{:>7.2}{:>5.1} ",
                now.p50_us / 1e3,
                now.p99_us / 1e3,
                now.p99_us / alone.p99_us
            );
        }
    };
    row("nobody", &alone);
    println!();
    for (name, pattern, size_bytes, depth) in NOISY_LOADS {
        noisy.step = Step {
            pattern,
            size_bytes,
            pace: Pace::Closed(depth),
            ..noisy.step
        };
        let free = noisy.run(2 * WARM_UP).and(noisy.run(2 * WARM_UP))?.iops;
        let beside = together(Some(&mut noisy), &mut quiet, arguments.duration)?;
        row(name, &beside);
        println!(
            "{free:>11.0}{:>9.0}{:>5.0}%",
            beside[2].iops,
            100.0 * beside[2].iops / free
        );
    }
    Ok(())
}
