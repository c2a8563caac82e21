# A late heartbeat cost every log of its server

**Found by** an independent test of the disks, by a model.

**How it showed.** Packets to the manager were held up for two seconds, in which three servers restarted and the gateway died. No disk was touched, and the volume never opened again.

**Cause.** The manager took any other incarnation for a newer one. The dead process's last report had a lower position than its successor's, so it looked like a start on an old disk. The live process then looked like another.

**Fix.** The manager refuses the report of an unknown run, and takes it when it comes again on the same link, with no such report on another link in between. A dead process cannot repeat itself. Servers already sent a report again at once after that kind of refusal.

| option | verdict |
|---|---|
| Order the runs by their links | A connection can be accepted late too. |
| Refuse an unknown run that says it is admitted | A restored manager must admit those. |
| Answer the first report with empty commands | The server would act on them, and lift its throttle, for one. |

**Test.** `standings::the_late_reports_of_dead_processes_cost_no_log`, among the manager's decisions.

**Cost.** One more round trip to the manager at each start of a server.
