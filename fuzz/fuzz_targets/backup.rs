#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| (stonework_lab_fuzz::named("backup").run)(input));
