# A checker that no replica reached stayed ready

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** A firewall parted two seats' only checkers from the replicas. After 20 s `status --require all` passed. A third seat's checker was stopped, as for an upgrade, and no spend was certified.

**Cause.** [The fix for certifiers](certifier-cut-from-the-replicas-stays-ready.md) looked only at the voter's links.

**Fix.** Replicas already probe their shard's checker twice a second. The voter's brief now says which of the checker's shards it hears. A checker that has had no probe from one of those for 4 s is not ready, and `status` names the shard. A shard that is down counts against nobody.

**Test.** `TestACheckerIsNotReadyWhileItIsCutFromAShardThatIsUp` failed before.

**Cost.** One optional field in the brief.

## A checker that stands by

Nothing probed a checker that had no shard, which includes one whose shards had left it because of the cut.

**Fix.** Replicas probe every other checker at half that rate, and the brief lists every shard that the voter hears.

**Test.** `TestACheckerThatStandsByIsNotReadyWhileItIsCutFromTheReplicas` failed before. Its replica now probes by the real rule.

**Cost.** Each replica keeps a connection to every checker, and not only to seven.
