# 2336: A guest loses its disk at `resume`, after its gateway's key was changed

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** After the back-up, a gateway got a new key and one more attachment. It reached the restored manager before any server did. At `resume`, the guest of its older volume lost its disk.

**Cause.** The old key was not yet known as revoked, so the new one was registered as another node. The older attachment stayed in the index of the old name, which `resume` removed.
A new key with only older attachments was not registered at all, so it lost them unless it called again before `resume`.

The script had stopped showing this. By reading, that is because the new epoch of entry 2200 made the restore forget the older attachment, which was then claimed anew. The deterministic test still failed.

**Fix.** Any genuine claim registers the new key, under a provisional name that ends with the one it claims. Once the old key's revocation is relearned, the newcomer takes the name and its attachments (`registry/namesakes.rs`).

**Tests.** `a_node_with_a_new_key_keeps_its_volumes_if_it_calls_before_the_servers` and `a_guest_loses_its_disk_at_resume_after_a_change_of_key.py`.
