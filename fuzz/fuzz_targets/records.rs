#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| (stonework_lab_fuzz::named("records").run)(input));
