# A Go client's first read wanted a round of the dropped chain

**Found by** [a tester](../reviews/losses-on-real-processes.md#lesser) (a model), on real processes.

**How it showed.** Operators went on from a backup, and replaced a certifier. A client's first `Lookup`, `Prove` or `Latest` failed as stale.

**Cause.** A call required the newest round that the client knew when it began. The answer's later epoch lowered that round, but not the call's copy of it.

**Fix.** The call's floor falls with it, as it did in TypeScript.

**Test.** `TestAFirstReadAfterOperatorsGoOnFromABackupIsAnswered` failed before, for each of the three.

**Cost.** None.

**What cannot be fixed.** A client that knows a handover of the dropped chain takes no other for that epoch. The other is signed by a committee that it knows to have retired, so it is just what stolen retired keys would show. Its owner must delete `round-*.json`, and give it a new `network.json`.
