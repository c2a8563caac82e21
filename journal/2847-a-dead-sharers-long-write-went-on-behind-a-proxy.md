# 2847: A dead sharer's long write went on behind a proxy

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** On full disks an overwrite of 32 MiB took a minute. Its host was powered off behind a proxy, and it undid what a survivor wrote 25 s later (P1, P78).

**Cause.** The 20 s of [2641](2641-a-killed-sharers-write-outlived-its-wait.md) began anew whenever the write made progress, which says nothing of its client.

**Fix.** Behind a proxy they count from the connection's last input. So a guest that sends anything keeps its waiting writes, and a dead one's end in time.

**Cost.** Over TCP, unless `behind_proxy = false`, a write that takes over 20 s while its client sends nothing gets EIO, even with no fault ([2845](2845-a-long-write-gives-a-tcp-sharer-eio.md)). The error was preferred to the loss.

**Tests.** `behind_a_proxy_a_write_goes_on_for_20_s_after_its_clients_last_input_whatever_its_progress`, and `lab/reproducers/finds/writes/a_powered_off_sharers_long_write_goes_on_behind_a_proxy.py`.
