//! `hunt FIRST COUNT [KEEP_GOING]` plays seeds until one fails, or all of them if the last number is 1, and
//! prints the failures. With `TRACE=1` in the environment and a count of 1, it prints every step and message.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    let number = |at| {
        std::env::args().nth(at).map(|text| {
            text.parse::<u64>()
                .expect("usage: hunt FIRST COUNT [KEEP_GOING]")
        })
    };
    let (first, count) = (number(1).unwrap_or(0), number(2).unwrap_or(1000));
    let keeps_going = number(3).is_some_and(|number| number > 0);

    let enough = if keeps_going { usize::MAX } else { 1 };
    let failures = stonework_lab_sim::search(first..first + count, enough);
    if keeps_going && !failures.is_empty() {
        print!("{} of {count} seeds; ", failures.len());
    }
    for (seed, violation) in &failures {
        println!("seed {seed}: {violation}");
    }
    u8::from(!failures.is_empty()).into()
}
