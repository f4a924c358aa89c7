# Tests on real nodes failed now and then in CI

**Found by** CI, run three times on a machine that other work also used.

**How it showed.** `TestArchiveMirrorAndExport`, `TestBadSpendsDoNotFailTheirBatchMates` and `TestRotationTakesBackAShardThatAThiefRestarted` each failed once. A spend ended *unknown* at its deadline, or was refused as *no quorum*.

**Cause.** `go test ./...` starts 32 packages at once, each with up to 32 tests, and the load average passed 500. In the first failure, nodes logged that they had been held up for 1.1 to 1.6 s at a time. With rounds of 200 ms, a spend's ten rounds are two seconds. The other two left no such line, and I infer the same cause from their spends taking seconds. That accepted spends end so on a starved machine is a known issue of the product, and is not fixed here.

**Fix.** CI runs the packages that start real nodes first, with the machine to themselves. No test, limit or seed has changed, and the README's command still runs.

**Cost.** A plain `go test ./...` on a machine with many cores can still fail in this way.

**A fourth failure had another cause.** `TestRotationUndoesARosterThatNothingCanFollow` had been changed to wait for a log line and then run `resume`. The later rule for evicting strangers that never served lets the rotation end by itself, sometimes before that line is written. The test is back in its released form, which gives no operator's word, and passed ten runs of ten.

**So had a fifth.** `TestAShardComesBackPastTheDamageThatACheckNames` damaged the eighth base in the archive. In that run some subtrees had two, so the eighth was one of round 0 that I take to have been superseded, and the check rightly did not name it. The test now damages the last, which is always a subtree's newest.

Since then most of these tests [run on a simulated clock](../simulated-networks.md), and CI runs the rest beside other work, but at a higher priority.
