# `archive check` took one gateway's word for the newest round

**Found by** the archive's tester, a model.

**How it showed.** One of two gateways repeated an answer that was 40 s old. 3 checks of 12 called an archive intact that lacked 48
certified spends.

**Cause.** The check took the first certified round that any gateway gave, of any age.

**Fix.** It looks up two random states, in the first and the last shard. Five certifiers sign that an *unspent* is of the newest round,
under the client's own nonce. An unconfirmed round can still show that the archive is behind, but never that it is whole.

**Test.** `TestAnArchiveIsNotCalledIntactOnAGatewaysWordAlone`.

**Cost.** Two lookups. With three certifiers down, with both of those shards down, or with only a mirror to ask, the check says how far
the archive is sound and exits with 1. `--to` gives a verdict then.

**Wrong guess.** The first version made both lookups on one stream, which does not pass a proxy that speaks only HTTP/1.1. The tester's script showed that.
