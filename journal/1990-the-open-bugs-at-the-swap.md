# 1990: The open bugs at the swap

These were known when the second engine replaced the first. The project's own tests and reviews, by models, had found them. The README lists those that are open today.

## A QEMU with `werror=stop` on a shared volume cannot go on after a lost connection, or undoes another sharer's write

If it lost its connection amid a write, it stops with an error, and sends the write again each time that it is continued. The gateway refuses that, so the guest must be restarted.
The gateway cannot tell the write from a new one if the QEMU has been migrated meanwhile, and it then takes effect twice. Give sharers `werror=report`.
The tests are `lab/reproducers/sharer_repeats_a_write.py werror progress` and `werror migrated`.

## A write is undone by a proxy that connects late, and then delivers a departed client's write

That takes a proxy which negotiates NBD by itself, or a client which has broken NBD's rules by writing before the negotiation's end. The gateway then sees just what a new client sends.
A conforming client behind a TCP proxy or a tunnel is safe. The tests are `lab/reproducers/reconnect_behind_proxy.py told hasty paced` and `told hasty split`.

## With 40,000 open volumes, guests stall for minutes after a power cut, and for seconds when a rack dies

All the logs that were on those servers must then be replaced, and their guests wait for the manager. No answer was wrong, but no full recovery from the power cut was seen in 3.5 minutes.
It has no test on one machine. `stonework-lab fleet` shows it with `+outage` and `+kill`, at [the full counts](../docs/SCALE.md#the-full-counts).

## Random overwrites of a volume of terabytes are slow once it has no spare room

They then wait for the cleaner. Each search for garbage reads the volume's whole index twice, and remembers only as many blocks as a fixed share of the gateway's memory holds, so the cost of a copy grows in step with the volume.
Nothing is lost. Give the gateway more `memory_bytes` or fewer `workers`, or use several smaller volumes.
The test is `cleaning_takes_few_fetches_for_a_copy_in_a_huge_volume`. In its scale model of 3 TiB, each copied block takes 11 requests for the index.

## Snapshots of a busy volume fill the disks early

The guest gets ENOSPC on disks that would hold its data and a full copy for each snapshot twice over. Two snapshots of a volume of 26 MiB have kept 232 MiB at 4+2, where full copies take 78.
Garbage is cleaned late while there is room, and a snapshot keeps what is there: up to about three times the data, where twice is intended. Nothing is lost. Delete snapshots, or add servers.
The test is `a_snapshot_of_a_busy_volume_costs_at_most_twice_what_has_changed`.

## Many volumes on small disks get ENOSPC before the disks are 80% full

Each volume keeps a reserve for its cleaner and its closer. With sixteen volumes on disks of 140 MiB, those take more than a fifth. Only new blocks are refused.
The test is `nor_does_it_fail_on_small_disks`. [The promise now names that charge](3360-one-rule-says-who-may-be-refused-room.md).

## A write to a shared volume is refused as full while another volume has space to spare

That space comes back within seconds. A gateway waits for it, unless `wait_for_room_seconds` is shorter, but a program that uses the library must try again.
The test is `a_sharer_is_not_refused_the_room_that_another_volume_can_spare`.

## A read waits behind a thousand stalled writes on its connection

While too few servers are up for writes, a client that has 1,024 of them in flight gets no answer to a later read on the same connection, since the gateway has stopped taking its requests.
QEMU sends at most 16. The read lies behind those writes in one stream, so a higher limit only moves the bug, and to fail them would break P22.
The test is `lab/reproducers/stalled_group.py deeper`. A read that follows only writes which the gateway has taken [no longer waits](3401-a-crew-of-threads-runs-a-workers-errands.md).

## A volume that a lying host has written to the end of its quota may not open while the cluster is full

The liar must have filled its quota with valid writes, and left more in its log than the servers keep in reserve for closes. Nothing is lost, and the close goes on once there is room: delete or trim something else, or add servers.
The test is `a_volume_is_closed_after_a_liar_has_filled_its_quota_with_what_notices_name`.

## A guest cannot connect during a flood of connections

That happens at a gateway's TCP port or common socket, if the flood shares the guest's address or has hundreds of them. Open connections go on, and so do attachments with sockets of their own, which is how a gateway is installed.
The tests are `lab/reproducers/connection_flood.py tcp same` and `tcp wide`.

## A node cannot connect during a flood of handshakes

If the flood comes from 256 addresses or more, a node that restarts may wait until the firewall shuts it out. Links that are up go on.
The test is `hosts_that_flood_from_256_addresses_keep_no_other_host_out`.

## A restored manager asks for `resume` a second time

A volume was created and deleted after the back-up, and a server that had left it still has an old record. When that server later joins the volume's group, the manager takes its own state for outdated again. Run `stonework manager resume` again.
The test is `a_volume_that_came_and_went_after_the_back_up_causes_no_second_recovery`.

## A revoked admin is obeyed after the manager's disk or etcd is rolled back to a snapshot

That lasts until a server reports that has the revocation. Likewise a name means the volume that it meant then, while all servers that know better are away. The manager cannot tell a snapshot from a restart, so
bring its state back with `manager restore`. The test is `a_revoked_admin_lists_no_volumes_on_a_snapshot`.

## A read of a shared volume waits for a manager once writes have filled its log

That takes a log whose members have given their room to very different writes. The read must store such a write at the other members before it returns it, and they have no room.
It ends with the next close. The test is `reads_go_on_in_a_full_log_whose_members_have_no_entry_in_common`.
