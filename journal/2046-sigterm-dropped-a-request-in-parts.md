# 2046: SIGTERM dropped a request in parts

**Found** by an independent test of the clients, by a model. A gateway hung up at once amid a large write of zeros.

**Cause.** A closing session started no further part, and between two parts it counted no request.

**Fix.** The session closes only after its request in parts has ended. The stop still takes at most 5 s.

**Test:** `a_session_that_winds_down_ends_its_request_in_parts`.
