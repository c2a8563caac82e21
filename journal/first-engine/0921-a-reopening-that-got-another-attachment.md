# 0921. N921: behind a proxy, a late open wrote after a fence and a new attachment

**How it showed.** A gateway had `behind_proxy`, and offered a volume by name. A client was greeted and departed, and its successor wrote a block. The steward fenced the gateway, and the admin detached the volume and attached it again before
the gateway had acted on that. The departed client's open and write then came, and replaced the successor's acknowledged write.

**Cause.** [L7's rule](0107-a-late-packet-of-a-departed-client.md) needs an export to be retired before its successor is made. Since [H24](0164-a-fence-gave-io-errors.md) a fenced export is kept while the gateway opens the volume again, and was retired
only if the manager opened the same attachment.

**Fix.** The gateway retires every export of that volume before it makes a new one (`crates/gateway/src/watcher.rs`).

**Test.** `behind_a_proxy_a_late_open_writes_nothing_after_a_fence_and_a_new_attachment` fails without the fix and passes with it.

**Cost.** None.
