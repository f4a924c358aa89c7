# Seven seats and empty holders certified a round that other nodes had

**Found by** the second reader of the record's quorums (a model), on real processes.

**How it showed.** Two honest seats and a holder missed a round. The other three honest seats and two holders then returned on empty disks. Beside two liars they certified a rival, with no command from any operator, though a shard that was still starting, a gateway and the archive had the round.

**Cause.** [All seven seats and every holder](../the-records-quorums.md#whose-word-counts) were enough, however many had lost their data. The rest was left to the guard against going back. But that asks nobody once three seats say that they have kept running, and those were the liars and the two that had been cut off.

**Fix.** A certifier on doubtful data goes on with its poll after it has started, until every node has answered (`rollback/rest.go`). A candidate must also have read the archive afresh for it. Until then its replies say `Asking`, and that rule does not apply. `status` names who is missing, and `resume --last-state` ends the wait.

**Test.** `TestWipedSeatsAndHoldersWaitForAShardThatMayRememberARound` and `TestWipedSeatsAndReplicasWaitForTheArchive` each certify eight rounds twice without it.

**Cost.** With three unsure seats and no quorum of sure holders, any silent node holds up the rounds, as after a full stop.

**Not chosen.** Treating a start as cold if two other seats are doubtful. The first two to return see no such thing, and the third may start before they answer it.

**What failed.** The first fix asked for the archive only if a replica had restarted. Its tester (a model) showed two faults on real processes. Replaced replicas keep running, so they forked beside three restored seats. And a restarted replica that was no candidate was never asked again, so the seats waited for an archive that was up. `TestThreeWipedSeatsNeedOneWordBesideTwoRestartedHolders` covers the wait for the archive and its end. The rule is now deleted, [for replicas](restored-seats-fork-just-after-a-grow.md) and [for a recovery](recover-from-before-a-grow-forks.md).
