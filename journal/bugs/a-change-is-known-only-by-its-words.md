# An interrupted change was made twice, or stood for the next

**Found by** the testers (models) of sites and of the guards, as four bugs.

**How it showed.**

- `replace` was stopped while it waited for approvals, another change was made, and it was run again. It shut out its own successor, and voided four approvals.
- `replace` was left to finish by itself, and the site was lost again. The same command wrote no folder, and waited for ever.
- `move` did the same.
- A later `move` or `split` in the same words exited with 0, changed nothing, and did not say so.

The new test then showed the first also for `move`, `gateway add`, `checker add` and `certifier replace`. A repeated `--cancel` or `recover` failed without waiting for its result.

**Cause.** One record held both the steps that were left and the memory of the command. Any other change erased it, and nothing else did. Equal words were the only test.

**Fix.** The steps stay in `pending`. The memory is `unreported.json`, for every change that brings nodes in, and it replaces the list that splits had. A command in the same words finishes that change, and says so, unless the change is over:

- The roster lists none of its newcomers, or
- all are silent, and either some command has seen them all work, or, on one machine, their folders are gone.

`replace` also refuses, in any words, a newcomer that runs and is still joining. `roster publish` no longer ends a replacement whose successors run and await approval.

**What cannot be told.** A successor that worked unseen and was lost looks just like one that has yet to start. The repeat then keeps waiting, and prints `replace --node … --after VERSION`. That flag only makes the words differ, so it too can be run again. And a second `move` of a working successor looks like a repeat: the command says that the first has ended, and to run it once more.

**Not chosen.** Asking peers whether they have ever met the successor. They forget that when they restart, and a successor that is rebooting would lose its approvals.

**Tests.** `TestAKilledChangeIsMadeOnceWhateverComesBetween` kills eleven changes at their steps, and seven failed before. So did its like for `recover`, and three tests in `internal/cli/second_loss_test.go`. The fourth there finishes an earlier release's changes.

**Cost.** One flag, and one more survey while a change is unreported. After another change, the same words used to make a new one at once, and now first report the old. A repeated `rotate` says that it makes no new keys. Backups do not carry the file. An earlier release's `unreported-splits.json` is read, and then removed.
