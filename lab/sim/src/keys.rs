//! The nodes' keys, which are the same in every run, so that signatures can be remembered.

use std::sync::LazyLock;

use stonework_map::{Endpoint, NodeKey, ServerId};

const MAX_SERVERS: u8 = 32;
const MAX_HOSTS: u8 = 64;

static KEYS: LazyLock<Vec<NodeKey>> = LazyLock::new(|| {
    let seeds = 0..=MAX_SERVERS + MAX_HOSTS + 1;
    seeds.map(|seed| NodeKey::from_seed([seed; 32])).collect()
});

pub fn manager() -> &'static NodeKey {
    &KEYS[0]
}

pub fn server(server: ServerId) -> &'static NodeKey {
    assert!(server.0 < MAX_SERVERS.into());
    &KEYS[1 + server.0 as usize]
}

pub fn host(number: usize) -> &'static NodeKey {
    &KEYS[1 + usize::from(MAX_SERVERS) + number % usize::from(MAX_HOSTS)]
}

pub fn inspector() -> &'static NodeKey {
    &KEYS[KEYS.len() - 1]
}

pub fn endpoint(id: ServerId) -> Endpoint {
    Endpoint {
        server: id,
        key: server(id).public(),
        address: String::new(),
    }
}
