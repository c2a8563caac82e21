# 3881: A newcomer follows the manual

**The problem.** The pages had been written by those who wrote the code. Nobody new had followed them since shared mode, seats, loans, encryption, the trash, back-ups and upgrades had changed.

**The method.** A model that knew Ceph, and had not seen the source, ran the pages' commands on real processes at eda35734. It used one machine, with private mounts for `/etc`, `/var`, `/usr` and `/run`, and the dev profile's binaries.
No systemd ran: each unit's command was started by hand, under the unit's account. The QEMUs had no operating system, and were driven through their monitors.

## What each page meant to that reader

- **README.** This is RBD for those who do not trust their OSDs. Clients check all that they read, at the price of two parity fragments for each liar. The manager is trusted, and unlike Ceph's monitors it must be there for writes to go on for long. The tails and large fleets are not ready.
- **INSTALL.** One package has three daemons. `init` makes the manager, and each other node joins with a token that works once. There are no pools and no rules for placement: I name racks, and need seven. The manager's key is the one thing that I can neither change nor lose.
- **GUESTS.** A gateway on each host stands where `librbd` would. Attaching gives a secret socket, and detaching is the blocklist. I must give QEMU `reconnect-delay`, and a migration needs a second attachment that takes over at its first write.

## What worked

Every command that was run did what its page says: the README's demo and dev cluster; all of GETTING-STARTED; INSTALL's joins, change of key and revocation; QEMU, the guard against a second writer, growth, LUKS and a live migration in GUESTS;
the trash, sets, imports, the conversion of a plain volume, and back-ups to SeaweedFS. With `--iops 100 --burst 4x3s`, fio did 440, 400, 370, 100, 100 and 100 reads in successive seconds.
An upgrade to the patched next release, with `cluster restart`, both gateways' handovers and the switch, gave a verifying fio no error.

The first calls of API and the package's installation [worked too](3882-the-package-and-its-units.md).

Not run: `nbd-client`, `cryptsetup`, TLS, proxies, full disks, libvirt, a migration within one host, and the steps from 0.1 and 0.2.

## What stumbled

| where | what | what was done |
|---|---|---|
| README | The first command came after a picture and two paragraphs. "Quota", "log", "cleaner" and "in doubt" came before any explanation, and one sentence about the manager had five cases. | Moved, explained and split. |
| INSTALL | `can-stop s17 s18` is refused unless both are in one rack. The warning to mount a disk first came after the `join`. A second admin on the first machine needs `--dir`. "3f+1" meant nothing yet. | Rewritten. |
| GUESTS | "Holder", "sharer", "commit", "deposed" and "closed" were used before they were explained, or never were. One section had four subjects. | A table of the attachments, and headings. |
| OPERATING, MANAGER | Rules stood without their reasons, such as "that is no consent to do without any other server", and "their groups write past them". | Unpacked. |
| the glossary | It claimed one meaning for each word, but "quota", "image", "proof", "token" and "repair" have two. It lacked "depose", "fill", "node", "host" and 25 more. | Added. The commands' output fixes those second senses, so the glossary names both. |
| everywhere | Nothing said what Ceph's terms are called here. | A table in CONCEPTS. |
| the changelog | The steps that an upgrade needs were spread over most of its sections. | Two tables at its top. |
| `backup.toml` | [Three slips were accepted](3880-a-slip-in-a-schedule-pruned-the-back-ups.md). | Refused. |
| `backup` | A missing file, a secret in UTF-16 and a name that is taken got hints for other cases. A slow bucket was called "its file or pipe". | Reworded. |
| `status` | Beside a dead server it says `repair: 50% done`, while nothing is being rebuilt yet. | Left. |
