# A stream outlived its device token while the true device renewed

**Found by** a review of the datagram, and shown by the tester of the clients' known limits. Both are models.

**How it showed.** A second holder of a device token opened a stream, and the true device made one call with its renewed token. After
the first token had expired, new calls with it got 401, and its stream's spends were certified.

**Cause.** A stream kept a `Caller`, and a device's `Caller` kept whichever token was shown last. All its streams were judged by that.

**Fix.** A stream keeps its own token (`access.StreamToken`), which is reviewed when the tokens file changes and when it expires. The
review checks no signature. If the token no longer counts, requests are refused with the reason. If a new stream would be served as
another caller, the gateway ends this one, within a second and before its next request.

Earlier SDKs never show a new token on a stream, and some wallets were kept going only by this bug. So a stream whose token has lapsed
is also ended if its device has shown a good one: the client connects again with that. Ending every lapsed stream was weighed, but an
earlier Go client hides a 401 on reconnecting, and would never learn that its token is bad.

**Test.** `TestAStreamEndsWithItsTokenThoughItsDeviceHasANewOne`.

**Cost.** A lock and a reading of the clock for each message, in place of a check for each request. Requests in flight on a stream
that is ended are sent again.
