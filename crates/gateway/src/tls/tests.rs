//! A session moves again and again, at any byte, against rustls as its client.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedCipherSuite};

use super::*;

struct Pair {
    client: ClientConnection,
    server: Tls,
    /// What the client has sent, and the server has not read.
    wire: VecDeque<u8>,
    at_server: Vec<u8>,
    at_client: Vec<u8>,
}

impl Pair {
    fn connect(suite: SupportedCipherSuite) -> Self {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![suite],
            ..provider::default_provider()
        });
        let made = rcgen::generate_simple_self_signed(["gateway".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let versions = [&rustls::version::TLS13];
        let server =
            ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&versions);
        let server = server.unwrap().with_no_client_auth();
        let client =
            ClientConfig::builder_with_provider(provider).with_protocol_versions(&versions);
        let client = client
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();

        let mut pair = Self {
            client: ClientConnection::new(client.into(), "gateway".try_into().unwrap()).unwrap(),
            server: Tls::accept(
                &server
                    .with_single_cert(vec![made.cert.der().clone()], key)
                    .unwrap(),
            )
            .unwrap(),
            wire: VecDeque::new(),
            at_server: Vec::new(),
            at_client: Vec::new(),
        };
        (0..3).for_each(|_| pair.exchange(usize::MAX).unwrap());
        pair
    }

    /// Gives the server so many bytes at most, and the client all that it is owed.
    fn exchange(&mut self, bytes: usize) -> io::Result<()> {
        while self.client.wants_write() {
            self.client.write_tls(&mut self.wire)?;
        }
        let mut given = VecDeque::from_iter(self.wire.drain(..bytes.min(self.wire.len())));
        while !given.is_empty() {
            let mut chunk = [0; 4096];
            while let Ok(count @ 1..) = self.server.read(&mut chunk) {
                self.at_server.extend(&chunk[..count]);
            }
            self.server.receive(&mut given)?;
        }

        let mut output = VecDeque::new();
        self.server.send(&mut output)?;
        while !output.is_empty() {
            self.client.read_tls(&mut output)?;
            self.client.process_new_packets().unwrap();
            let _ = self.client.reader().read_to_end(&mut self.at_client);
        }
        Ok(())
    }

    fn move_server(mut self) -> Self {
        self.server.write(&[IoSlice::new(&[])]).unwrap();
        self.exchange(0).unwrap();
        let bytes = borsh::to_vec(&self.server.suspend(Vec::new()).unwrap()).unwrap();
        self.server = Tls::resume(borsh::from_slice(&bytes).unwrap()).unwrap();
        self
    }
}

const SUITES: [&SupportedCipherSuite; 3] = [
    &provider::cipher_suite::TLS13_AES_128_GCM_SHA256,
    &provider::cipher_suite::TLS13_AES_256_GCM_SHA384,
    &provider::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
];

#[test]
fn no_byte_is_lost_in_any_move_or_change_of_key() {
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut pair = Pair::connect(*SUITES[seed as usize % 3]);
        let (mut asked, mut answered) = (Vec::new(), Vec::new());
        for _ in 0..40 {
            let mut bytes = vec![0; random.random_range(1..40_000)];
            random.fill(&mut bytes[..]);
            match random.random_range(0..8) {
                0 => pair = pair.move_server(),
                1 => pair.client.refresh_traffic_keys().unwrap(),
                2..5 => asked.extend(&bytes[..pair.client.writer().write(&bytes).unwrap()]),
                _ => answered.extend(&bytes[..pair.server.write(&[IoSlice::new(&bytes)]).unwrap()]),
            }
            pair.exchange(random.random_range(0..20_000)).unwrap();
        }

        pair = pair.move_server();
        pair.client.send_close_notify();
        pair.exchange(usize::MAX).unwrap();
        let mut chunk = [0; 4096];
        while let count @ 1.. = pair.server.read(&mut chunk).unwrap() {
            pair.at_server.extend::<&[u8]>(&chunk[..count]);
        }
        assert!(
            pair.at_server == asked && pair.at_client == answered,
            "seed {seed}"
        );
    }
}

#[test]
fn a_changed_or_endless_record_gives_no_data() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..100 {
        let mut pair = Pair::connect(*SUITES[0]).move_server();
        pair.client.writer().write_all(b"request").unwrap();
        pair.exchange(0).unwrap();
        let index = random.random_range(0..pair.wire.len());
        pair.wire[index] ^= 1 << random.random_range(0..8);
        pair.wire.extend([0; 70_000]);
        assert!(pair.exchange(usize::MAX).is_err() && pair.at_server.is_empty());
    }
}
