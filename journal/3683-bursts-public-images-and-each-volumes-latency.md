# Bursts, public images and each volume's latency

An independent test, by a model that played an operator of Ceph, missed three things. A tenant got 403 for a golden image. Limits had no bursts, and none for reads or writes alone.
And one volume at its limit moved its gateway's mean latency from 1 ms to 165 ms, so that a tenant's own plan looked like slow storage.

## The bytes of the limits

`Limits` lies in the signed record, in the manager's rows of volumes and of tenants, and in requests whose hashes are stored. An addition to the record would have needed two side tables and a second form of two requests.
So the type has an encoding of its own, in which a spare bit of the first byte says that more follows. Every old value keeps its bytes everywhere, and an old program refuses a new one.

## Bursts

Ceph has a burst rate and a length for each of six limits, which is twelve more options. Here one factor and one length apply to all. Each rate has two token buckets: a deep one at the rate, and a shallow one at the factor times that.
A deep bucket alone was the first idea. It lets a rested volume spend all its credit at the full speed of the cluster, which is what a limit is there to prevent.

Reads and changes wait in two queues, or a limit on writes would hold reads back too. Of the two heads that may start, the older goes first, so under a common limit the order is as it was.

## Latency

The gateway already noted, every 25 ms, which requests were waiting for a limit. That serves the age of the oldest request, but is far too coarse for latencies below a millisecond. So the limiter now says how long each request has waited.
A sharer's write starts at once and only its reply waits, so there the wait counts from the result.

Each volume gets sums, and no histogram. A gateway has up to 2,048 volumes, and two histograms for each would be some hundred thousand series.

## Public images

| option | why not, or why |
|---|---|
| A reserved tenant, whose volumes are all public | It stores nothing, and a restored manager relearns it. But a cluster that has a tenant of that name would publish its disks by upgrading, and a snapshot that is being prepared would be public at once. |
| A flag on the pin, in the signed record | It needs a wish, a notice and a rule for proposals, for something that no server or host acts on. |
| A row of the manager | Chosen. It is a right like an API token, and takes the same way: its end leaves a trace on the servers, and a recovery voids all. The cost is that an admin publishes again after a restore. |
