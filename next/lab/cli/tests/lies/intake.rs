//! The measurement of one server's intake, which also sends it large writes on several links at
//! once.

use crate::harness::Lab;

#[test]
fn a_server_commits_every_large_write_from_several_links() {
    let lab = Lab::up("4+2", "");
    for block_size in ["4K", "64K"] {
        let arguments = [
            "--block-size",
            block_size,
            "--working-set=64M",
            "--depth=4",
            "--duration=1",
            "--warm-up=0",
        ];
        assert!(lab.run("intake", &arguments).contains("MB/s of fragments"));
    }
    lab.wait_ok();
}
