# A copy that was written back over the same files was not known for one

**Found by** the tester of the core's known bugs (a model).

**How it showed.** Running nodes' folders were copied, and put back with `cp -a` and no `rm`. With the gateway that remembered down, a state was certified twice after 6 s.

**Cause.** Only data that was known to be a copy waited without a time limit. The stamp that tells is renewed once a run, so this copy's stamp still fitted.

**Fix.** I did not make the stamp cleverer: a rename, or a snapshot, would still pass. [All data now waits](disk-snapshot-certifies-a-state-twice.md) as a copy did. The stamp only keeps a copy from vouching, and from taking the answer of a node whose disk is empty, which may be a volume that was not mounted.

**Tests.** `TestNoTimerEndsTheWaitForASilentNode` and `TestACopyTakesNoAnswerFromAnEmptyDisk`.

**Cost.** That of the other fix. Also, a network that is moved without its gateways' `data/` needs `resume --last-state`.
