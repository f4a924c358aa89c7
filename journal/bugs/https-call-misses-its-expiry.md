# A call over HTTPS missed its expiry

**Found by** the clients' tester, a model.

**How it showed.** A shard died after accepting, and a pause put the deadline past the 13 s limit of a try. Calls that were between tries
at that round ended as plain *unknown*, at their timeout. Both SDKs.

**Cause.** [The earlier fix](client-is-deaf-when-its-spend-expires.md) keeps the try that brought an acceptance. A call over HTTPS
hears of its acceptance only with its outcome.

**Fix.** The first call of a spend that reaches its limit is kept too. One is enough, and bounds the open calls.

**Test.** `TestTheFirstCallOfASpendIsHeardHoweverLongRoundsPause`, and a new trace for both SDKs.

**Cost.** One more open call for a spend that has waited over 13 s.
