# 2325: A volume whose servers are all up waits for over a minute, because other volumes of its host have lost theirs

**Found by** an independent test of the clients, by a model.

**How it showed.** 200 volumes had lost four of their six servers, and their gateway restarted. A healthy volume's first read took over 60 s (P7, P90).

**Cause.** A gateway has 8 to 32 threads for calls. The manager held each petition of a stalled volume for 2 s, and it was then sent again. So each petition of the healthy volume waited for a whole round.

**Fix.** The manager holds a petition for only 50 ms if most members of the volume's log are down, or if it lacks a quorum and its record has stalled.
A separate pool for repeated petitions would have left the first round, of 50 s.

**Cost.** Such a volume petitions about twice a second, where it did every 2.5 s.

**Tests.** `the_petition_of_a_volume_without_servers_does_not_keep_its_host_waiting`, and `lab/reproducers/finds/clients/a_healthy_volume_waits_for_the_stalled_volumes_of_its_host.py`.
