# A proxy turns a proved expiry into *unknown*

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Single calls go through either shipped proxy to four gateways, and a shard is killed. Its accepted spends end *unknown*, in Go and TypeScript. Direct clients get a proved *expired*.

**Cause.** An SDK confirms an expiry by a lookup at the same URL, which it takes for the same gateway. The proxy gives that to any gateway, and only the one that took the spend has its proof.

**Test.** `proxy-makes-an-expiry-unknown`, in `test/known`, is expected to fail. It uses HAProxy and Go's client. With nine calls none ended *unknown*; with 60, 14 did.
