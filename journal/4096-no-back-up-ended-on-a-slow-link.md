# 4096: No back-up ended on a slow link

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** At 700 KiB/s a back-up of 144 MiB failed after 300 s. A restore was thrown away after four seconds without its bucket.

**The cause.** Sixteen pieces shared the link, and each had 150 s in all. The client repeated a request only ten times, quickly.

**The fix.** A request fails only after 150 s in which no part of its body or reply has moved. The client's own `read_timeout` would count the upload as silence, so we carry its requests ourselves. Pieces and the end of a back-up are repeated for 15 minutes, and a piece that reads wrong is asked for three times. A command's first requests still fail within seconds, so a mistyped endpoint shows at once.

**The cost.** A back-up whose bucket goes away in mid-copy is reported only after those 15 minutes. A full back-up of 256 MiB took 1.08, 1.04 and 1.32 s of CPU, in turns with 1.15, 0.93 and 1.20 s for 0.3.0. A `verify` took 0.22 to 0.25 s, against 0.23 to 0.35. That was the dev profile, on a busy machine.

**The test.** `only_silence_ends_a_request`.
