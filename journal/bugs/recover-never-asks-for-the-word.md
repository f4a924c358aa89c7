# `recover` never asked for `resume` if three seats had kept running

**Found by** the tester of the last changes to `recover` (a model), on real processes, in three runs of three.

**How it showed.** Three intact seats ran on, and the others were restored or dead. The command said for ever that three certifiers of five had heard nothing of the shard. Only `status` asked for `resume --last-state`.

**Cause.** Three running seats show that there was no full stop, and the command then skipped its question about seats in doubt. Those never say that a shard is silent.

**Fix.** It asks that question whenever five seats answer.

**Test.** `TestARecoveryAsksForTheWordThoughThreeSeatsKeptRunning`, which failed before.

**Cost.** None: it could not have gone on.
