//! Aligns the program in memory so that its code can lie on huge pages. See `src/memory.rs`.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    println!("cargo::rerun-if-changed=build.rs");
}
