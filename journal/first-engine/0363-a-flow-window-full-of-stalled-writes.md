# 0363. N363: a read waited for good behind a flow window that had lapsed

**How it showed.** In a unit test only. Stalled writes filled a volume's flow window, and a read was queued behind them. The window lapsed 150 ms later, and the read never started. This was left of [H21](0161-a-stalled-group.md).

**Cause.** The queue was looked at only when a request came or a subrequest ended.

**Fix.** If a lane with nothing in flight waits for the flow window, the scheduler sets a timer for the window's lapse.

**Test.** `a_read_behind_stalled_writes_starts_when_their_flow_window_lapses` fails without the fix and passes with it.

**Cost.** One timer for each such volume.

**Limit.** For as long as an overloaded thread or f+1 servers keep renewing the window, stalled writes that fill it still hold up the volume's other requests on their thread.
