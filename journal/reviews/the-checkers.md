# Review of the checkers, and of the journal

A model that wrote none of them read what had been removed or changed in the simulation since c6ca87f, and in the promise checker and the planted bugs since 87f357c, up to ca7199ee.

## Weaker than before

| Change in `load/known.go` | Verdict | What was done |
|---|---|---|
| `slow-committee-in-400-mib` may miss its failing spell on seeds 1 and 3, not only on 4 | Weaker: two seeds of five, and by any amount. They certify 94 and 90% | At most 15% may be refused, which is what seed 4 lost at c6ca87f |
| `weak-certifiers` may miss its later p99 on seed 3 | Weaker: every seed had to meet it. The miss is under 10 ms, but any was allowed | No wait there may pass 1.5 s |
| `slower-split` may miss on every seed | It is new, but had no ceiling. It refuses 2 to 3% | At most 5% may be refused, and none lost |

The targets themselves are as they were, and these misses are expected to fail and in the known issues. No seed was changed.
That `weak-certifiers` meets its longest wait on the five listed seeds is luck: it missed on 6 of 43 seeds, with up to 6.2 s against 5.5.

## As strict, or stricter

| Change | Why |
|---|---|
| `known.go` lost four excuses, and `very-slow-disks` has three seeds in place of all | Stricter |
| `forgeries` may leave spends uncertified | That target is new. The old floor of 40% stands |
| `load_test.go` plays on to a seed that no miss names | It only adds seeds |
| `build.go` scales `CarriedRate` | It counts spends, as the others do. Unscaled, every scenario would be under it |
| `observe.go` and `storm.go` leave a false append out of the log's model | Only the message that the fault itself made. If an honest replica passed that entry on, `two-entries` would fire |
| `plan.go` | Its new lines apply only to new themes |
| The promise checker | No check was removed, and none became a known one. The three that are only counted are new |
| The checker's test of a loss allows those three, and its honest story names an outage | Each case has the verdict that it had, by the old rules |
| 19 planted bugs follow moved code | Each is the same mistake. Eight were run again for this review, and were caught |
| `underload.go` | Stricter: a miss with no bug is an error, where its seed was dropped. A known miss catches nothing |

## The journal

Each of the 151 scripts that had shown a bug in the fourth release has an entry, 27 of them under another name or with a sibling.
The 65 further items that reading had found were matched by title and keyword. Seven entries were missing, all of open bugs, and were written from the history:
[the metrics](../bugs/metrics-of-an-overload-are-far-off.md), [a long recovery](../bugs/recovering-every-shard-takes-hours.md), [growing writes](../bugs/writes-grow-past-384m-leaves.md), [a stalled replacement](../bugs/two-certifiers-stop-a-replacement.md),
[floods](../bugs/floods-get-sound-spends-refused.md), [sick leaders](../bugs/sick-leader-costs-spends.md) and [busy cores](../bugs/tests-fail-on-two-busy-cores.md).
Three items are no bugs, and have none: [the wait for an archive that is down](../going-back.md), [version 2 of control groups](../processes.md), which has never been run, and the list of what had no independent check.

Of 798 mentions of a Go test in the documents, ten named one that is gone. Six are mended. The other four say themselves that the test was deleted or replaced.

## Open bugs that still have no test

| Bug | Why none was written |
|---|---|
| A leader's very narrow link cost spends | It was seen once in 128 spells on real processes, and [the simulation does not repeat it](the-known-issues.md#no-test-yet) |
| Spends expire, and two tests fail, on two busy cores | It depends on what else the machine runs |
| The test of a full link is unseeded, and `bench` holds back fallbacks | These are faults of the tools. The second is [on purpose, and counted](../bugs/tests-deleted-with-their-bugs.md) |
