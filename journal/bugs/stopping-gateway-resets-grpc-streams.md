# A stopping gateway reset gRPC streams as an internal error

**Found by** the clients' tester (a model), on real processes.

**How it showed.** After SIGTERM, a standard client's `Exchange` ended as `internal`, and not as the documented `unavailable`, which it would retry.

**Cause.** The gateway ended a stream by putting its write deadline in the past, which resets it before its status is written.

**Fix.** That deadline is 0.5 s ahead, and the status is `unavailable`.

**Test.** `TestAStoppingGatewayEndsAnExchangeAsUnavailable` failed before.

**Cost.** A gRPC client that does not read is cut off 0.5 s later.
