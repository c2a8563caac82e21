//! Many guests from one image.

use std::time::Instant;

use crate::harness::{Site, VOLUME};
use crate::qemu::Qemu;

/// `STONEWORK_CLONES` gives another number of guests.
#[test]
fn clones_of_one_image_boot_side_by_side() {
    let count = std::env::var("STONEWORK_CLONES").map_or(2, |it| it.parse().unwrap());
    let site = Site::with_init("clone-init");
    site.run(&format!("stonework snap create {VOLUME}@image"));

    let began = Instant::now();
    let uris = Vec::from_iter((0..count).map(|index: usize| {
        site.run(&format!(
            "stonework volume clone {VOLUME}@image vm-{index} >&2
             stonework volume attach vm-{index} --node gateway-{}",
            index % 2
        ))
    }));
    println!("{count} clones are attached after {:.1?}", began.elapsed());

    let boot = |(index, uri): (usize, &String)| {
        let export = uri.trim().rsplit('/').next().unwrap();
        Qemu::paused(site.gateway(index % 2), export)
    };
    let mut guests = Vec::from_iter(uris.iter().enumerate().map(boot));
    let began = Instant::now();
    guests.iter_mut().for_each(Qemu::resume);
    guests.iter().for_each(Qemu::await_ready);
    println!("all guests have booted in {:.1?}", began.elapsed());
    site.wait_ok();
    println!("{}", site.run("stonework status && stonework df"));

    for (index, guest) in guests.into_iter().enumerate() {
        site.check_files(&format!("vm-{index}"), &guest.shut_down());
        site.run("rm -r data disk.img");
    }
}
