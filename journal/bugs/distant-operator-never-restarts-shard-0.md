# From a distant machine, `recover` never restarted shard 0

**Found by** the second tester of the operator's tools (a model).

**How it showed.** At 90 ms of round trip or more, the command shut the old replicas out, and then waited for ever for a certified round.

**Cause.** Each message is a call on a new connection, one at a time. A question was added every 250 ms whether or not the last had ended, so sixteen were always waiting, and the ballots behind them were dropped or timed out.

**Fix.** Only the newest message of each kind waits, and none that repeats the one under way.

**The same cause.** That tester also made three certifiers' syncs take 0.7 s, which made calls as slow, and `recover` hung alike. This fix ended that too.

**Test.** `TestRepeatedQuestionsDoNotCrowdOutOtherMessagesOnALongLink`.

**Cost.** None.

## With calls of two seconds

**Found by** reading, by the model that made that fix, and then shown on real processes. A call takes four round trips, so that is a link of 500 ms.

**Causes.** A ballot had at most 8 s. And a certifier's report counted for 3 s, which is less than the time between two when other calls come between, so five seldom counted at once.

**Fix.** The operator's sequencer doubles its timeout, up to a minute, whenever something does not come. A report counts until 3 s after the next is due. With calls of 2 s, `recover` now took 85 s on real processes. With 3.2 s, no handshake ends in time, and it refuses before it changes anything.

**Test.** `TestARestartIsMadeOverAnyLinkThatCarriesACall` failed before at 2, 3 and 5 s.

**Cost.** A certifier that has died counts as answering for a quarter of a second longer, or up to 30 s if it had been away just before. Only the wait depends on that, since the ballots decide.

**Not cured.** With syncs of 3 s on three certifiers the restart is certified, but the new replicas did not get ready in 280 s. In a second run they did, about 160 s after the restart, and `recover` ended in four minutes. Neither was traced. `TestOpenARecoveredShardIsSoonReadyThoughThreeCertifiersSyncSlowly` allows them a minute, which is twenty syncs, and is expected to fail.
