//! `volume resize` and the clients that are connected meanwhile.

use serde_json::json;

use crate::harness::{Site, VOLUME, wait_until};
use crate::qemu::Qemu;

#[test]
fn a_writing_guest_gets_a_new_size_only_when_it_is_made_to_reconnect() {
    let site = Site::up();
    let mut guest = Qemu::boot(site.gateway(0), &site.export_name(0));
    guest.await_files(3);
    let to_size = |gibibytes: u64| json!({ "node-name": "disk", "size": gibibytes << 30 });

    site.run(&format!("stonework volume resize {VOLUME} --size 1G"));
    let uri = site.cluster.attachment_uri(VOLUME, "gateway-0").unwrap();
    wait_until("the gateway has the size", || {
        site.run(&format!("nbdinfo --size {uri}")).trim() == (1 << 30).to_string()
    });
    guest.await_files(6);
    guest.try_ask("block_resize", to_size(1)).unwrap_err();

    for gibibytes in [1, 9, 17, 25, 33] {
        site.run(&format!(
            "stonework volume resize {VOLUME} --size {gibibytes}G --reconnect"
        ));
        guest.await_files(6);
        guest.ask("block_resize", to_size(gibibytes));
    }
    site.check(guest);
}
