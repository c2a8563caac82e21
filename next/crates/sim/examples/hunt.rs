//! `hunt FIRST COUNT [ENOUGH]` plays seeds until so many have failed, and prints those. With `TRACE=1` in the
//! environment and a count of 1, it prints every step and message.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    let number = |at| {
        std::env::args().nth(at).map(|text| {
            text.parse::<u64>()
                .expect("usage: hunt FIRST COUNT [ENOUGH]")
        })
    };
    let (first, count) = (number(1).unwrap_or(0), number(2).unwrap_or(1000));
    let failures = stonework_lab_sim::search(first..first + count, number(3).unwrap_or(1) as usize);
    for (seed, violation) in &failures {
        println!("seed {seed}: {violation}");
    }
    u8::from(!failures.is_empty()).into()
}
