# 4209: A certificate for etcd passed `config check`, and crashed the manager

**Found by** an independent test of the operator's tools, by a model. With a client certificate of X.509 version 1, or one beside another key, the check said "valid". The manager then aborted in a panic that named no file.

**Cause.** The manager only parsed the PEM. Its HTTP client builds its TLS settings at the first call, and panics if rustls refuses them.

**Fix.** The manager has rustls pair the certificate with the key when it reads them. The check, a start, and `manager backup`, `restore` and `migrate` all go that way, and name both files. It costs nothing.

**What is left.** An expired certificate still passes the check. It makes no node panic.

**Test.** `a_certificate_is_taken_only_with_its_own_key`.
