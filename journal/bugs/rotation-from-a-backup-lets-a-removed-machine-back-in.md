# A rotation from a backup let a removed machine back in

**Found by** the tester of joined machines, a model, on real processes. The case of the tokens was a lead from the tester of the operator's tools, also a model.

**How it showed.** The operator's folder was backed up, a spare was removed, and the folder was restored. `operator rotate` listed the spare again without a word, and the next repair gave it a replica.

**Cause.** The new key's first roster starts from the folder's own. The rotation asked about nodes that another copy had retired, and named machines that it had added, but never looked for machines that it had removed.

**Fix.** A machine whose key the last roster lacks stays out, and the command says so (`rotation/machines.go`). It returns only if `--bring-back` names it, or if one of its nodes gets its name back. If it has nodes that nobody moved, as when it joined again under a new key, the command asks.

To ask about every removed machine was the other option. But repairs wait while a rotation does, and a spare that stays out costs only one `machine add`.

**The same mistake with tokens.** Editions count revocations from the first edition on. A folder from before that has a `tokens.json` and no edition, and its `token publish` brought back whatever was revoked in between. Such a folder now takes every token and maker's key that the machines lack as revoked, and keeps its file as `tokens.unrevoked.json`. Leaving the file out of backups would not have helped a plain copy, or a network with no joined machine, where it is the only master.

**Cost.** After a thief has removed spares, the operator must add them again.

**What remains.** Where gateways' folders are copied by hand, nothing counts revocations, and an old `tokens.json` that the operator copies to them applies as it is.

**Tests.** `TestARemovedMachineReturnsOnlyIfItIsAskedFor`, `TestAnOldCopyThatRotatesBringsBackNoRemovedMachine` and `TestACopyFromBeforeTheMachinesHadTokensBringsBackNoRevokedToken`.
