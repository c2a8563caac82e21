# 1905: A drain whose manager dies

`a_drain_outlives_the_death_of_the_manager_the_newcomer_and_the_leaver` failed once, at a load of 115. The manager was killed 0.19 s into the drain, and the guest then made no progress for 180 s.

## The stall

That run kept no metrics, so its schedule was repeated on real processes. The manager was killed 0 to 248 ms into the drain. In most runs one or two of the newcomer, the leaver, another member and the gateway were paused until then, so that they lagged in records.

| runs | the guest | the gateway's metrics |
|--:|---|---|
| 298 | went on | |
| 13 | made no progress in 15 s, and went on once a manager ran | changing logs, with no wait for log, memory or space; afterwards one new log |

One more run ended because the machine's disk was full. So missing records, a used-up quota and the new heartbeats were wrong guesses.

A drain moves the log off the leaver. The holder asks whether a manager runs, and then sends the commit that leaves the log. If the manager dies before it answers, that commit may have landed, so the old log is no longer safe to use ([1686](1686-stalls-that-the-long-checks-found.md)).
PROTOCOL.md and the note on P43 name that wait, and torture excuses it. This test did not, although it kills the manager just when a change is due.

| option | verdict |
|---|---|
| Go on in the old log after a timeout | Unsafe: a takeover of the next log would miss those writes. |
| Learn the outcome from the servers | They may have only a proposal, which the next manager may or may not sign. Ending the wait takes a change of the protocol. Not built. |
| Kill the manager only once the log has changed | The test would lose its most dangerous moment. |
| Excuse that one wait, on evidence | Chosen. The kills keep their timing. The gateway must show a change of logs and a request older than 5 s. The next manager must end that change, and is killed in turn amid the drain. After two such excuses there is none, so every pass has seen progress without a manager. |

The excuse was used 5 times in 119 runs.

## The throttle

One of those runs failed in another place: the moves had ended 3 s into a drain that was throttled to 64 KiB a second.
A server learns the throttle from its heartbeats, and had no limit until the first was answered. The restarted newcomer so rebuilt everything in a moment. Beside a slow manager, any restarted server would have rebuilt at full speed.

| option | verdict |
|---|---|
| Keep the throttle on the server's disk | It changes a format, and gives the setting a second owner. |
| Rebuild nothing until a manager answers | Redundancy would then wait for a manager. |
| Rebuild nothing until the first heartbeat is answered, or has failed | Chosen. A server that reaches no manager rebuilds without a limit, as before. |

`a_server_that_restarts_keeps_to_the_throttle_while_the_manager_is_slow` fails without that.
