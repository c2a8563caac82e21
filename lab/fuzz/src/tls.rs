//! Fuzzes the TLS of a session that moves between gateways, against one that stays with rustls.
//!
//! Both get the same script. Their client is correct at first, and then encrypts records of any kind, some of which
//! are damaged on their way. The session that moves may give up sooner. But it never gives a byte that the other
//! does not, and it gives up only after something that no correct client sends.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::sync::{Arc, LazyLock};

use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use stonework_gateway::Tls;

use crate::forger::{Forger, MAX_CONTENT_BYTES, content, damage};
use crate::script::Script;

/// rustls bounds the records in a row that carry no data, at twice this.
const MAX_STEPS: usize = 16;

/// One pair for each cipher.
static CONFIGS: LazyLock<Vec<(Arc<ClientConfig>, ServerConfig)>> = LazyLock::new(|| {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let request = rcgen::CertificateParams::new(["gateway".into()]).unwrap();
    let certificate = request.self_signed(&key).unwrap().der().clone();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();

    let suites = provider::ALL_CIPHER_SUITES.iter();
    let configs = suites.filter(|it| it.tls13().is_some()).map(|&suite| {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![suite],
            ..provider::default_provider()
        });
        let versions = [&rustls::version::TLS13];
        let client = ClientConfig::builder_with_provider(provider.clone());
        let client = client.with_protocol_versions(&versions).unwrap();
        let mut client = (client.with_root_certificates(roots.clone())).with_no_client_auth();
        client.enable_secret_extraction = true;
        client.resumption = rustls::client::Resumption::disabled();

        let server = ServerConfig::builder_with_provider(provider);
        let server = server.with_protocol_versions(&versions).unwrap();
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let server =
            (server.with_no_client_auth()).with_single_cert(vec![certificate.clone()], key);
        (client.into(), server.unwrap())
    });
    configs.collect()
});

pub(crate) fn run(input: &[u8]) {
    let (stayed, moved) = (play(input, false), play(input, true));
    assert!(stayed.received.starts_with(&moved.received));
    if moved.ending != Some(Ending::Failed) || !moved.has_met_odd_input {
        assert!(stayed.received == moved.received);
        assert_eq!(stayed.ending, moved.ending);
    }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    Script::random(300, 120)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Closed,
    Failed,
}

/// The gateway's end, and what it has made of its input.
struct Server {
    tls: Option<Tls>,
    may_move: bool,
    /// What the client has sent, and the gateway has not read.
    wire: VecDeque<u8>,
    output: VecDeque<u8>,
    received: Vec<u8>,
    ending: Option<Ending>,
    has_met_odd_input: bool,
}

impl Server {
    /// Reads as a socket's user does, who may well try again after an error.
    fn receive(&mut self, bytes: usize) {
        let Some(tls) = &mut self.tls else { return };
        let mut given = VecDeque::from_iter(self.wire.drain(..bytes.min(self.wire.len())));
        loop {
            match Reader(tls).read_to_end(&mut self.received) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                end => {
                    (self.ending).get_or_insert(end.map_or(Ending::Failed, |_| Ending::Closed));
                    break;
                }
            }
            let left = given.len();
            if left > 0 && tls.receive(&mut given).is_err() {
                self.ending.get_or_insert(Ending::Failed);
            }
            if given.len() == left {
                break;
            }
        }
        tls.send(&mut self.output).unwrap();
    }

    fn move_on(&mut self) {
        let Some(mut tls) = self.tls.take_if(|_| self.may_move) else {
            return;
        };
        tls.write(&[IoSlice::new(&[])]).unwrap();
        tls.send(&mut self.output).unwrap();
        let bytes = borsh::to_vec(&tls.suspend(Vec::new()).unwrap()).unwrap();
        self.tls = Some(Tls::resume(borsh::from_slice(&bytes).unwrap()).unwrap());
    }

    fn exchange(&mut self, client: &mut ClientConnection, bytes: usize, replies: &mut Vec<u8>) {
        while client.wants_write() {
            client.write_tls(&mut self.wire).unwrap();
        }
        self.receive(bytes);
        while !self.output.is_empty() {
            client.read_tls(&mut self.output).unwrap();
            client.process_new_packets().unwrap();
            _ = client.reader().read_to_end(replies);
        }
    }
}

struct Reader<'a>(&'a mut Tls);

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

fn play(input: &[u8], may_move: bool) -> Server {
    let script = &mut Script(input);
    let (client, server) = &CONFIGS[script.below(CONFIGS.len())];
    let mut client = ClientConnection::new(client.clone(), "gateway".try_into().unwrap()).unwrap();
    let mut server = Server {
        tls: Some(Tls::accept(server).unwrap()),
        may_move,
        wire: VecDeque::new(),
        output: VecDeque::new(),
        received: Vec::new(),
        ending: None,
        has_met_odd_input: false,
    };
    converse(script, &mut client, &mut server);

    let mut forger = Forger::new(client);
    for _ in 0..script.below(MAX_STEPS) {
        send_forged(&mut forger, script, &mut server);
        server.receive([usize::MAX, script.below(40)][script.below(2)]);
        if script.below(4) == 0 {
            server.move_on();
        }
    }
    server.receive(usize::MAX);
    server
}

/// A correct client's part, in which both ends must get all that the other has written.
fn converse(script: &mut Script, client: &mut ClientConnection, server: &mut Server) {
    let (mut asked, mut answered, mut replies) =
        (Vec::<u8>::new(), Vec::<u8>::new(), Vec::<u8>::new());
    (0..3).for_each(|_| server.exchange(client, usize::MAX, &mut replies));
    for _ in 0..script.below(MAX_STEPS) {
        let bytes = content(script, 40_000);
        let tls = server.tls.as_mut().unwrap();
        match script.below(4) {
            0 => server.move_on(),
            1 => client.refresh_traffic_keys().unwrap(),
            2 => asked.extend(&bytes[..client.writer().write(&bytes).unwrap()]),
            _ => answered.extend(&bytes[..tls.write(&[IoSlice::new(&bytes)]).unwrap()]),
        }
        server.exchange(client, script.below(20_000), &mut replies);
    }
    server.move_on();
    (0..2).for_each(|_| server.exchange(client, usize::MAX, &mut replies));
    assert!(server.received == asked && replies == answered && server.ending.is_none());
}

fn send_forged(forger: &mut Forger, script: &mut Script, server: &mut Server) {
    let (mut text, kind, mut is_odd) = match script.below(16) {
        0 => (vec![1, 0], 21, false),
        1 => (vec![script.byte() % 4, script.byte()], 21, true),
        2 => (vec![24, 0, 0, 1, script.byte() % 3], 22, true),
        3 => (content(script, 6), script.byte() % 25, true),
        4 => (vec![7; MAX_CONTENT_BYTES + script.below(300)], 23, true),
        5 => (vec![7; MAX_CONTENT_BYTES], 23, false),
        _ => (content(script, 200), 23, false),
    };
    text.push(kind);
    if script.below(4) == 0 {
        text.resize(text.len() + script.below(256), 0);
        is_odd |= text.len() > MAX_CONTENT_BYTES + 1;
    }

    let mut record = forger.encrypt(&text);
    if script.below(8) == 0 {
        is_odd |= damage(script, &mut record);
    }
    server.has_met_odd_input |= is_odd;
    server.wire.extend(record);
}
