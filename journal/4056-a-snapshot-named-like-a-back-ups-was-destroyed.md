# 4056: A snapshot that was named like a back-up's was destroyed on full disks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An admin's snapshot `for-backup-2027011020300000`, or one that `import-diff` had made under such a name, was deleted at the guest's first ENOSPC.

**Cause.** The manager knows a back-up's snapshot by its name, and only tenants were refused that form.

**Fix.** `snap create` and the API refuse it to everybody, and `import-diff` renames it as it does any foreign name that cannot be used.

**Cost.** A snapshot that got such a name from an earlier release is still taken for a back-up's, and the changelog says so. The manager cannot tell: a back-up asks with an admin's key.

**Tests.** `the_name_of_a_back_ups_snapshot_is_given_to_no_other`.
