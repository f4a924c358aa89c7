# From a distant machine, `recover` never restarted shard 0

**Found by** the second tester of the operator's tools (a model).

**How it showed.** At 90 ms of round trip or more, the command shut the old replicas out, and then waited for ever for a certified round.

**Cause.** Each message is a call on a new connection, one at a time. A question was added every 250 ms whether or not the last had ended, so sixteen were always waiting, and the ballots behind them were dropped or timed out.

**Fix.** Only the newest message of each kind waits, and none that repeats the one under way.

**The same cause.** That tester also made three certifiers' syncs take 0.7 s, which made calls as slow, and `recover` hung alike. This fix ended that too.

**Test.** `TestRepeatedQuestionsDoNotCrowdOutOtherMessagesOnALongLink`.

**Cost.** None. A ballot still has at most 8 s, so I expect a limit at some hundreds of milliseconds, and have not measured it.
