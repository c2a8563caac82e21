//! A process keeps its exit status, whatever its other threads are doing when it exits.

use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stonework_base::NodeKey;
use stonework_net::Connection;

const IS_CHILD: &str = "STONEWORK_TEST_IS_CHILD";

static DIALS_AT_EXIT: AtomicBool = AtomicBool::new(false);

/// Destructors with a priority run after those without one, such as AWS-LC's.
#[used]
#[unsafe(link_section = ".fini_array.00101")]
static LAST_DESTRUCTOR: extern "C" fn() = dial_on_a_new_thread;

extern "C" fn dial_on_a_new_thread() {
    if DIALS_AT_EXIT.load(SeqCst) {
        eprintln!("dialling at the exit");
        std::thread::spawn(dial);
        std::thread::sleep(Duration::from_secs(1));
    }
}

fn dial() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap().to_string();
    let (key, timeout) = (NodeKey::from_seed([1; 32]), Duration::from_millis(100));
    assert!(Connection::connect(&address, &key, &key.public(), "test/1", timeout).is_err());
}

#[test]
fn a_threads_first_handshake_does_not_abort_a_process_that_is_exiting() {
    if std::env::var_os(IS_CHILD).is_some() {
        dial();
        return DIALS_AT_EXIT.store(true, SeqCst);
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.env(IS_CHILD, "1").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("dialling at the exit"));
    assert!(output.status.success(), "{}", output.status);
}
