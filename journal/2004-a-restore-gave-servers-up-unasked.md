# A restore gave servers up that no admin had named

**Found by** an independent test of suspected losses, by a model.

**How it showed.** Two servers had new keys since the back-up, and were down during `resume --force`. The guest at once read older data, since a third server lied.

**Cause.** The recovery revoked both, because it knew only their retired keys. That marked them for removal, and the same mark was the consent to close logs without them.

**Fix.** Consent is stored by itself, and only `server remove --force` gives it. `revoke` does not, nor does a removal without `--force`.

That alone left the volume closed, since the two servers stayed revoked when they came back. So a server that a recovery has revoked is taken back when it shows an enrolment with a key that is not retired, unless an admin has revoked or removed it since.

**Tests.** In `standings::`: `a_close_waits_for_servers_whose_new_keys_a_restored_manager_lacks` and `revoking_servers_is_no_consent_to_close_a_log_without_them`.

**Cost.** After revoking more than f members of a log, an admin must also remove them by force. The manager's row of a server has two more flags.
