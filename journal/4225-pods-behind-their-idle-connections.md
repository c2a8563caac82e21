# 4225: Pods hung behind their own idle connections

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** At a gateway's `max_connections`, with each claim within its share, some of a pod's reads never ended.

**Cause.** A request that found no idle connection waited for a greeting, and never looked at the pool again. The gateway greets nobody until a connection closes.

**Fix.** A wait for a greeting ends, at its next look each second, if the pool has a connection. The check that needs a new connection closes an idle one instead.

**Cost.** At that limit such a request still takes a second.

**Test.** `a_request_that_gets_no_greeting_takes_a_connection_that_has_come_back`.
