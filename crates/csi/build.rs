//! Turns the specification's messages and services into Rust, with no need of `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto/csi.proto");
    let mut descriptors = protox::compile(["csi.proto"], ["proto"])?;
    // Rustdoc would take the indented parts of the comments for examples.
    for file in &mut descriptors.file {
        file.source_code_info = None;
    }

    let builder = tonic_prost_build::configure().build_transport(false);
    Ok((builder.generate_default_stubs(true)).compile_fds(descriptors)?)
}
