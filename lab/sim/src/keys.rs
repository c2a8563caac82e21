//! The nodes' keys, which are the same in every run, so that signatures can be remembered.

use std::sync::LazyLock;

use stonework_map::{NodeKey, ServerId};

const MAX_SERVERS: u8 = 32;
/// Further hosts get their keys as they come.
const MAX_HOSTS: u8 = 64;

static KEYS: LazyLock<Vec<NodeKey>> = LazyLock::new(|| {
    let seeds = 0..=MAX_SERVERS + MAX_HOSTS;
    seeds.map(|seed| NodeKey::from_seed([seed; 32])).collect()
});

pub fn manager() -> &'static NodeKey {
    &KEYS[0]
}

pub fn server(server: ServerId) -> &'static NodeKey {
    assert!(server.0 < MAX_SERVERS.into());
    &KEYS[1 + server.0 as usize]
}

pub fn host(number: usize) -> NodeKey {
    let known = KEYS.get(1 + usize::from(MAX_SERVERS) + number);
    known.cloned().unwrap_or_else(|| {
        let mut seed = [0xff; 32];
        seed[..8].copy_from_slice(&(number as u64).to_le_bytes());
        NodeKey::from_seed(seed)
    })
}

pub fn address(id: ServerId) -> String {
    format!("s{id}:1")
}
