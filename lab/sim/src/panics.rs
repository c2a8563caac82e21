//! Noticing a panic in a task that nobody awaits. The executor catches it, and the run would go on as if
//! the task were only slow. The product ends its process instead.

use std::cell::RefCell;
use std::sync::Once;

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Begins to watch this thread, and forgets its earlier panics.
pub fn watch() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            FIRST.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
            usual(panic);
        }));
    });
    FIRST.take();
}

/// This thread's first panic since [`watch`].
pub fn first() -> Option<String> {
    FIRST.with_borrow(Clone::clone)
}
