# An address for each attachment

**Problem.** A gateway served every attached volume by its name, to anyone, on 127.0.0.1:10809. A review booted a guest
with our own QEMU line. On QEMU's default network 10.0.2.2 is the host's loopback, so the guest listed its neighbour's
volume, read it and overwrote it. The same cause let a fenced QEMU, which we tell to redial for a day, write again when its
volume came back to that host as a standby. A name is easy to guess, and it outlives the attachment.

**Where the secret comes from.** It must survive restarts, failovers and restores, and never come back.

| option | why not, or why |
|---|---|
| random, and stored with the attachment | not built: a restore relearns later attachments from their gateways, which would have to hand the secret back on their own word |
| random, and kept by the gateway | not built: a gateway has no disk |
| derived from the gateway's key | not built: `token new-key` promises to keep attachments, and every guest would lose its disk |
| derived by the manager from its key, the volume's id and the attachment's id | chosen: nothing is stored, and every rule that it needs was already there. Ids leap after a restore, a relearned attachment keeps its id, and so does a standby that takes over |

The volume's name is not part of the address, since a restore can change it.

**The socket.** The first idea was to put the secret in the socket's path, and to accept any export name there. But
`/proc/net/unix` shows every path to every user. So the path has only a hash of the secret, and the secret is the export's
name on every kind of listener, which is also one rule less.

A QEMU's command line is public too, so against local users the guard must be the file system. The second idea was to let
the operator `chown` the socket. But a socket is made anew at each start of the gateway, and the guest would be locked out
just when it has to reconnect. So each socket is in a directory that lasts as long as the attachment, and the operator
gives that away. By hand, as another user: refused before `chgrp`, served after it and after a restart, refused at the
neighbour's socket, and unable to remove its own.

**Names that remain.** `named_volumes` keeps `nbd://127.0.0.1:10809/vol0` for the dev cluster. Torture and the audit use it
for their recorded volumes, on purpose. Their clients at a fenced gateway never stop trying and get in again when the volume
returns, which tests the servers' fences harder than an address that has ended would.

**The hostile guest** has QEMU's default network and a gateway with a TCP port, which is the worst case left. It is also
given the address of a third volume, and must overwrite that one. Without this the test would pass if its script were broken.

**Limits.**
- On `listen` or `unix_socket` the secret is the only guard, and other users can read it in a command line.
- If a manager is restored and no server ever heard of a detach, the detach is lost, and its address works again.
- A live migration under libvirt now needs the destination's XML. That recipe, and AppArmor and SELinux, are untested.
