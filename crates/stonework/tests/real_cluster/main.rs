//! The library and the gateway, against real processes.

mod blackouts;
mod gateway;
mod library;
mod sharing;

use std::time::Duration;

use stonework_control::{Size, VolumeSpec};
use stonework_dev::Shape;
use stonework_lab_harness::{Fixture, MIB};

/// How long anything may take. It only turns a hang into a failure, and says nothing of speed.
const TIMEOUT: Duration = Duration::from_secs(180);

/// A running cluster of six servers, whose first volume has this size.
fn cluster(size_bytes: u64) -> Fixture {
    let mut cluster = Fixture::for_test(env!("CARGO_BIN_EXE_stonework"));
    let shape = Shape {
        servers: Some(6),
        size: Some(Size(size_bytes)),
        ..Shape::default()
    };
    cluster.create(shape).unwrap();
    cluster.up().unwrap();
    cluster
}

fn create_volume(cluster: &Fixture, name: &str, size_bytes: u64) {
    let spec = VolumeSpec {
        name: name.into(),
        size_bytes,
        block_bytes: 4096,
        code: Default::default(),
    };
    cluster.admin().unwrap().create_volume(spec).unwrap();
}

#[track_caller]
fn eventually(what: &str, done: impl FnMut() -> bool) {
    stonework_lab_harness::eventually(what, TIMEOUT, done);
}
