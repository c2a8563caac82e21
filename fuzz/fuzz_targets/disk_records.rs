#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| (stonework_lab_fuzz::DISK_RECORDS.run)(input));
