# `recover` went by an archive that was copied with the nodes

**Found by** a tester, a model, of [the fix for copied replicas](copy-with-the-archive-spends-twice.md).

**How it showed.** A default network's folder was put back from an old copy. Its replicas saw the copy, and waited. The operator stopped them and ran
`recover --shard 0`, as the runbook says for old disks. That exited with 0, and a state that was spent after the copy was certified to a second payload.
So it was with the replicas' folders first replaced by `init`'s.

**Cause.** Only copied replicas had doubts, and only of the archive that the roster named just then. Copied certifiers voted for whoever asked.
So the guard went with the replicas, and with `archive stop` or `archive set` to S3.

**Fix.** Every round needs five certifiers, so the rule is now theirs. One on copied data votes for nobody, the operator included, until it has vouchers,
or the operator's word, or most of shard 0 has come through its wait. Replicas come through only on evidence:

- A copied one stores which archive it came with, in `data/copied-archive`. It needs the word if that is a folder, or has been moved or stopped since.
- A new one waits for the certifiers.
- A wiped or restored one already needed vouchers or the word.

`recover` sees the certifiers' doubt in their answers, and asks for the word before it changes anything. No message has a new field.

**Tests.** `TestACopiedCertifierVotesOnlyAfterTheOperatorsWord`, `TestAnotherArchiveOrNoneDoesNotFreeACopy` and, on real processes,
`TestACopiedNetworkIsRecoveredOnlyOnTheOperatorsWord` failed before. Four more in `copies_test.go` cover new replicas and what needs no word.

**Cost.** To recover shard 0 on copied certifiers takes `resume --last-state` on them, even if the archive was not copied. The fault scenario `old-disk-all` does just that, and now gives the word.

**Rejected.**

- To hold copied certifiers at their start. A moved network would need the word on seven more folders. As it is, `status` calls them ready, and only their logs and `recover` say that they do not vote.
- To trust a folder archive that is ahead of the nodes. A copy of a running network that reaches the archive last is such a one.

**Not seen,** as before:

- A copy of a network that has no archive. That was [fixed later](old-copy-with-no-archive-spends-twice.md).
- A copy whose certifiers' folders are all replaced by `init`'s, or that is given another roster by hand before its first start.

**Beside it,** `old-disk-all-but-leaders` fails if its network has a folder archive and its copies keep their stamps: the copied replicas wait for `resume`,
and the scenario gives none. It failed so before this fix too. It is now [a known miss](copies-beside-a-holder-wait-for-the-operator.md).
