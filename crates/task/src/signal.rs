//! How one task waits for state that another changes.

use event_listener::Event;

/// Whoever changes the state calls [`Signal::notify`], and the waiters look again.
#[derive(Debug, Default)]
pub struct Signal(Event);

impl Signal {
    /// Wakes every waiter.
    pub fn notify(&self) {
        self.0.notify(usize::MAX);
    }

    /// Ends at the first notification after this call.
    pub fn next(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.0.listen()
    }

    /// Waits until the condition holds.
    pub async fn until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.next().await;
        }
    }
}
