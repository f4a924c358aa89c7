# Are the released tests as strict after the merge?

A model that had no part in [the merge](../work-set-aside.md) read every hunk from d23a4452 to 231fe988 that changes or removes a test, a checker, a planted bug, a theme, a known miss or an alert. That is 148 files. Verdicts are model-labelled. `.ci` and `test/promises` are unchanged, and so are all default seeds and every mark of the load scenarios.

## Put back as they were

| Test | Had become | What it took |
|---|---|---|
| `TestAClientRestsAfterALateRefusal` | Deleted, as 25 of 50 spends went at once | A call that is refused 150 ms late pays double. Doubling every refusal's price failed `TestAStreamSparesABusyGatewayButNotForOneBurst` |
| `TestAnyOneLossCostsLittle`, and over 30 traces of the request machine | A second Hello after 150 ms, with the release's 125 listed as a known miss | 125 ms, in both SDKs. The longer wait served a control of full links that the merge dropped |
| `TestSlowLookupsAreAShortageOnceTheySwampTheLeader` | It read a private field | It asks `ShardsRefuse` again |

## Replaced

**`TestTheRateIsThePaceAtWhichQueuedAnswersLeave`** pinned the figures of a rate, and a window has replaced that. Six of its ten rows had successors. Both controllers were given the old inputs:

| Row | Spends admitted: rate; window | Now |
|---|---|---|
| Answers queue half the time | 59,736; 45,048 | `TestAnOverloadStaysLimitedThoughAnswersQueueOnlyHalfTheTime` |
| A backlog under a light load | All; all | `TestABacklogAndItsPollsGetNoNewSpendRefused` |
| A backlog under an overload, for 10 s | 75,983; 110,103, while 100,000 could finish | `TestALateQueueIsWorkedOffWhileAnOverloadLasts`. About a second's work must be left, and not none. **The window is slower at first:** after 3 s it admits 5,153 a second, and the rate 3,600 |
| The queue has gone | | `TestNothingIsRefusedSoonAfterTheQueueHasGone`, in the old 1.6 s |

The shared sign `queued` is a wait of 450 ms, where it was 800. That is the wait at which a window keeps its size, so the tests of fairness divide the same 10,000 a second within the same bounds. At 800 ms it shrinks, and they fail.

**`TestSnapshotsCertifyNothingThatOneHolderRemembers`** came to excuse a fork of the last round, if the holder never got that. The old form fails on seed 0, with the archive as holder. A round reaches the archive in 130 ms in both versions, so the release passed only because none of its ten seeds cut the power that soon. The excuse stays, but the archive now has it only for 150 ms.

## Gone with their code

- `TestOnThreadsUsesNoThreadTwice` tested a helper of the gateway's timer slack, which only saved time.
- The planted `gateway-rate` and `gateway-backlog-is-no-load` are now `gateway-window` and `gateway-room-for-a-backlog`.
- The open tests of a year of rounds and of level writes have passing successors. That of level writes says nothing of a store under a memory cap.

## Looser, and left so

**Fourteen planted removals of rules** were caught by load scenarios, and now by direct tests. The client's throttle needs a surge of four times, not two. That shows that each rule works, but no longer that it is needed. Two planted bugs, a stranded lock and a log trimmed past a copying follower, moved from the simulation to direct tests.

## As strict, or stricter

| Change | Why |
|---|---|
| Four new known misses, in three `on-sale` scenarios | The scenarios are new. Played on the release, each of those marks misses on all five seeds, and by more |
| `TestAReplicaRunsOnlyAFewScansAtOnce…` serves 3 + 128, not 8 | Three run at once, where eight did. The rest queue, and the count is still exact |
| The simulation compares a streamed entry only once it is marked | Entries now go to the seats sooner. A new check forbids any offer or cosignature of an unmarked one |
| `archive-overstated` looks at all candidates | They include the replicas that it looked at |
| `TestABacklogAndItsPollsGetNoNewSpendRefused` allows 20 s after a stall | Its old inputs and 5 s are in `TestAnExcessOnTopOfLateAnswersIsLimitedInFiveSeconds` |
| The test of a wait to be read is now two | Same loads, same 300 ms |
| `TestRefusalsStartGentlyAndWithHellos` has a longer wait | A steady load may now wait half a round. The test stands the same 45 ms past the limit, with the same bounds |
| Four traces repeat a Hello beside a handshake. Two of holding back have new inputs | They pin those new rules exactly |
| Genesis batches are bounded, and no longer whole prefixes | The contract changed, and the test follows it |
| The leaf store's models are larger, and ground IDs share 16 or 24 bits | Partitions are now cut at 24 bits |
| A checker's folder has a third file; a cold start's reason is read from JSON; one test drops a request that could take its held job; the wide network counts allocations on one thread | Set-up or format only |

The rest follow a new name or signature, or add cases.

## What users rely on

A script compared both trees' JSON keys, flags, exit codes, fault controls, names of metrics and environment variables, and every word that the released manual sets as code. None has gone. The API's `.proto` only gained lines.
