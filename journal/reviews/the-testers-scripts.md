# The testers' scripts that no longer run

A model that wrote none of the fixes went through a run of 150 scripts, each of which had shown a bug in the fourth release. 139 passed. One still shows its bug, which is a known issue: `dead-shard-leaves-accepted-spend-unsettled`. Ten could not run. That can hide a hang, so each got a copy with one step changed. Every copy shows the bug on the fourth release, and passes now, with and without its trigger. The script for peak load was not run.

Seven stopped at the same place: after a full stop, nodes now [wait for every other](../bugs/disk-snapshot-certifies-a-state-twice.md) with no timer. Their copies run `resume --last-state`, as the manual says.

| Script | Why it stopped | What stands in for it |
|---|---|---|
| `power-cut-outruns-a-current-archive` | Shard 0 waits for the destroyed replicas | `TestEveryAttestedStepIsKeptUntilItIsArchived`, `test/faults --power-cuts` |
| `round-certified-after-its-shard-is-destroyed` | The same | `TestNoStepIsAttestedBeforeItIsSynced`, and the simulation's power cuts |
| `recover-drops-log-in-backup` | The same. The copy also deletes the spends that the seats now keep, so that the backup is needed | `TestTheBackupOfAKilledReplicaGivesWhatOnlyItsLogHas` |
| `cancel-after-full-stop-reports-false-success` | All wait for two dead certifiers | `TestACancellationCountsRoundsOnlyFromOneThatFiveCertifiersGave` |
| `move-skips-checks-after-full-stop` | `move` refuses, and two wiped replicas then count as silent | `TestChangesAreCheckedWhileNodesWaitAfterAFullStop` |
| `swapped-disks-lose-accepted-spends` | Two replicas refuse their disks, and are waited for | `TestANodeRefusesAnothersDataAndChangesNothing` |
| `two-replicas-run-on-one-data-folder` | The second replica refuses the folder, and is waited for | `TestTwoProcessesNeverShareADataFolder` |
| `move-during-split-freezes-range` | It waited for the early election that was the bug | `TestASplitSurvivesLosingMostNewDisksBeforeItEnds` |
| `drain-takes-a-whole-shard` | Nothing can be evicted in a pause, which it took for a broken run | `deploy/kubernetes/validate.sh`, which checks the budgets but evicts nothing |
| `removed-gateway-is-waited-for` | It moves a network that now has a default archive. The copy gives `--archive none` | `TestARemovedGatewayIsNotWaitedFor` |

## Moving a network's folder

In the fourth release, a network made with no flags started after a plain `mv`. Now its replicas wait for [the default archive](../bugs/default-network-has-no-archive.md) at its old path. The changelog said that such a network must stay where it is, and the manual had no way to move it.

There was one all along: `archive set` works while the replicas wait, and a copy to another disk also needs `resume`. [The manual](../../docs/tasks/move-a-folder.md) now has those steps, and `TestANetworkMovesWithItsDefaultArchive` follows them. No code changed, so a plain `mv` is still not enough. That would take a relative place in the signed roster, which every reader of the archive's place would have to resolve. [A later attempt](../bugs/moved-folder-waits-for-its-archive.md) showed that to be unsafe.
