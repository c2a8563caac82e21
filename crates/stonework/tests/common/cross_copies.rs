//! Two volumes whose callbacks each submit to the other.

use std::time::Duration;

use stonework_client::{Reply, Request, Volume};

pub const COPIES: u64 = 128;

/// Copies so many MiB each way. `timeout` is for each copy.
pub fn run(one: &Volume, other: &Volume, timeout: Duration) {
    let (sender, copied) = std::sync::mpsc::channel();
    for (from, to) in [(one.clone(), other.clone()), (other.clone(), one.clone())] {
        let sender = sender.clone();
        std::thread::spawn(move || {
            for offset in (0..COPIES).map(|index| index << 20) {
                let (to, sender) = (to.clone(), sender.clone());
                let length = 1 << 20;
                from.submit(Request::Read { offset, length }, move |reply| {
                    let Ok(Reply::Read { data, .. }) = reply else {
                        return;
                    };
                    let data = data.into_bytes();
                    to.submit(Request::Write { offset, data }, move |reply| {
                        let _ = sender.send(reply);
                    });
                });
            }
        });
    }

    for done in 0..2 * COPIES {
        let reply = copied.recv_timeout(timeout);
        assert!(matches!(reply, Ok(Ok(_))), "after {done} copies: {reply:?}");
    }
}
