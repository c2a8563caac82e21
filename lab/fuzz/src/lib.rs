//! The bodies of the fuzz targets: one for each parser of foreign bytes.
//!
//! `fuzz/` runs them under libFuzzer, which needs a nightly compiler. This crate's tests run each
//! on a fixed number of mutated seeds, and on every input that once found a bug. A target fails by
//! panicking.

mod control;
mod disk;
mod fixtures;
mod frames;
mod live;
mod manager;
mod nbd;
mod records;
mod script;
mod tamper;
mod target;
mod wire;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use target::Target;

/// Requests and responses: whatever decodes also encodes to the same bytes.
pub const WIRE: Target = Target {
    name: "wire",
    run: wire::run,
    seeds: wire::seeds,
};
/// Live members, fed altered requests under a valid grant and under a peer's key.
pub const MEMBER: Target = Target {
    name: "member",
    run: live::run_member,
    seeds: live::seeds,
};
/// A live client, one of whose servers alters its answers.
pub const CLIENT: Target = Target {
    name: "client",
    run: live::run_client,
    seeds: live::seeds,
};
/// A stream of frames, cut anywhere.
pub const FRAMES: Target = Target {
    name: "frames",
    run: frames::run,
    seeds: frames::seeds,
};
/// What an NBD client sends.
pub const NBD: Target = Target {
    name: "nbd",
    run: nbd::run,
    seeds: nbd::seeds,
};
/// A store whose files are damaged.
pub const DISK: Target = Target {
    name: "disk",
    run: disk::run,
    seeds: disk::seeds,
};
/// What a store's files hold, with and without their checksums.
pub const DISK_RECORDS: Target = Target {
    name: "disk_records",
    run: disk::run_records,
    seeds: disk::record_seeds,
};
/// Groups, volumes and grants.
pub const RECORDS: Target = Target {
    name: "records",
    run: records::run,
    seeds: records::seeds,
};
/// Messages to and from the manager.
pub const CONTROL: Target = Target {
    name: "control",
    run: control::run,
    seeds: control::seeds,
};
/// A live manager, fed those messages under the keys of a server and of a gateway.
pub const MANAGER: Target = Target {
    name: "manager",
    run: manager::run,
    seeds: control::seeds,
};

/// Every target.
pub const TARGETS: [Target; 10] = [
    WIRE,
    MEMBER,
    CLIENT,
    FRAMES,
    NBD,
    DISK,
    DISK_RECORDS,
    RECORDS,
    CONTROL,
    MANAGER,
];

/// Makes seeds for a target that reads its input as a script. Any bytes are a valid script, so
/// random ones will do.
fn random_scripts(count: usize, bytes: usize) -> Vec<Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    (0..count)
        .map(|_| (0..bytes).map(|_| rng.random()).collect())
        .collect()
}
