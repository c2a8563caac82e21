# The liars

**Problem.** The product must contain no code that lies, yet the lies must meet the real server and the real client, over
TLS, under load. And a lie that does nothing makes every test that uses it pass.

**A lying server is a proxy with the server's key.** It cannot dial the server under a caller's key, so the server takes
a *relay* link under its own key that names the caller. That gives nothing away: whoever has the key can already answer
in the server's name. The mode is changed over the same port under the same key, so it needs no file or second port and
is acknowledged. Under load the proxy took 2 CPU-seconds to its server's 11. It does not see what the server asks of its
peers or tells the manager, so no mode lies there.

**A lying client takes the steps of a write in any order**, and `lie-client` then judges the result with the real client.
A reader cannot be held to m servers, since finishing a write takes m+f, so each of 15 readers hears a different 2f
servers 100 ms late. "All get the same bytes" needs one exception: a write committed at a few servers takes effect when
a reader first meets it. So the value may change once, to the liar's and never back, and then all read again.

**Wrong guess.** We thought a league of f servers lets a writer seal junk for 2f *correct* servers. Those writes were all
refused, and rightly, so the mode tested nothing: m correct servers must accept. The 2f junk positions are f correct ones
and the league's own. The tests now insist that these writes take effect.

**The checks can fail.** A unit test lists, for each server mode, the kinds of message that it bends. For the client, we
took rules out of the server, one at a time:

| taken out | `lie-client` said |
|---|---|
| the fingerprint check | `mixed-blocks`, `wrong-fingerprints`: servers accepted what they must refuse |
| the check of a tag's MAC | `forged-tags`: a correct client's call never ends |
| Prepare only for writers | `read-only`: all six accepted a Prepare |

**Throughput with f liars,** as a share of that with the same proxies honest. fio over NBD, 4 KiB at depth 32, four
alternating pairs of 1 s runs, on the first storage engine. The machine was far overloaded (a load of 50 to 130 on 32
cores), and shares such as 1.57 show the noise. So this says that no mode makes throughput collapse, and not that each
keeps 70%.

| mode | 4+2: three writes to a read / reads | 8+4: the same |
|---|---|---|
| silent | 0.94 / 0.74 | 0.78 / 0.77 |
| stutter | 0.88 / 1.00 | 1.57 / 1.11 |
| corrupt | 1.20 / 1.07 | 1.50 / 0.97 |
| stale | 1.09 / 1.23 | 1.40 / 0.98 |
| zeros | 0.81 / 0.85 | 0.98 / 0.89 |
| forget | 0.79 / 1.01 | 0.77 / 0.79 |
| invent | 0.76 / 0.93 | 1.19 / 0.96 |
| equivocate | 1.04 / 1.02 | 0.83 / 1.10 |
| bad-tags | 0.84 / 1.08 | 1.26 / 0.98 |
| garbage | 0.81 / 1.08 | 0.95 / 0.97 |
| random | 1.04 / 1.07 | 1.20 / 1.10 |

Two earlier runs of `invent` each had a request of 750 ms. It did not come again, and an honest run had one as long.

**Sieges,** at 4+2 with the default limits, on the same machine:

| | the liar | most growth of a server's memory | a neighbour's slowest write and read |
|---|---|---|---|
| `hoard` | refused by all six, at its quota | 209 MiB | 255 ms |
| `flood`, 12 s | 121,000 requests | 15 MiB | 119 ms |
| `never-read`, 12 s | links closed, and named | 72 MiB | 278 ms |

Under `flood` the neighbour went on, but at about 75 ms for each write and read: one link could have 16 MiB of work in a
turn. The server has since been given a budget of time for each key in each turn.
