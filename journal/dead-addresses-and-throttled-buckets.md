# A dead address, and a throttled bucket

Both faults come from treating "not yet" as a failure, one step at a time.

## A peer with a dead address

Nodes dialled a name's addresses in turn, each with a share of 3 s. With a filtered IPv6 address first, every new connection took 1.5 s. A new leader opens several in series, so a change of leader took 6 s.

| Option | Cost of a dead first address |
|---|---|
| In turn | 1.5 s a connection |
| The next after 250 ms, as clients do | 250 ms a connection, or once if the winner is remembered. Each of the operator's commands pays it again |
| All at once | None. But a peer with two live addresses gets a connection to drop, and logs it, at every dial |
| **All at once, unless one has worked before** | None. If the remembered one dies, 250 ms once |

These follow from the timers, and a test on the simulated clock holds the last row to them. The race itself is the client's, moved to `sys/sockets`.

## A cold start on a throttled bucket

A replica needs about 780 listings to find the archive's end, 16 at a time. Each was tried four times, and one failure began the whole search again. Under a steady limit on the rate, some listing always failed, and the retries kept the bucket at its limit.

I could have kept the search's progress between tries. That mends one caller, and `recover` and new replicas read the archive in the same way. The cause is that *SlowDown* was taken for an outage, although such a server is up and serving. So the bucket now repeats a throttled request for up to a minute, and the S3 client's random waits lower the rate. Other errors, a plain 503 included, still fail after four tries, so an outage is reported as soon as before.

One shard of three replicas was restarted cold on MinIO, behind a proxy that serves 172 reads a second with a delay of 30 ms. That rate allows a first proof after 14 s at best.

| | First proof | Reads served | Throttled |
|---|---|---|---|
| Before, one run | None in 120 s | 20,673 | 13,852 |
| After, three runs | 15, 17 and 15 s | 2,589 to 2,880 | 2,081 to 2,340 |
