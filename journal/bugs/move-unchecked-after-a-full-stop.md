# After a full stop, `move` shut out a shard's only copy

**Found by** two testers (models), one of the operator's changes and one of the committee, each with a script of its own.

**How it showed.** A network that had once been split lost power. While the nodes waited at their start, `move` was run on replicas of the newer shard. It should have refused, as no other replica was ready. It published the roster, and the only disks with that shard's certified spends were shut out for good.

**Cause.** A waiting node gave the operator no round, and the survey then used the genesis as the newest. The genesis lacks every shard that a split made, so `move` took the shard for one that is not born yet, which "holds nothing of its own", and skipped both its checks.

**Fix.** A survey's round is now a lower bound. What it shows has happened; that something has *not* happened follows only if five running certifiers gave a round (`sighting.go`). `move` and `grow` treat a shard as born unless it is known not to be, and `split` waits for a known round. A command that runs out of time while it waits now gives the complaint, not "deadline exceeded".

**The same mistake elsewhere.**
- A rotation judged which restarts had been certified by the same default, and so could drop one. A waiting node now gives its stored round, marked as held, and a rotation needs five certifiers' rounds.
- Evicting a stranger's replicas skipped its wait for the same reason, and counted a replica that ran but did not answer as caught up.

**A first idea that was wrong.** I meant to make a rotation wait for five *running* certifiers too. But a thief's roster can name nodes or an archive that never answer, and so hold every certifier at its start, and only the rotation removes that roster. So a rotation takes stored rounds. It can still miss a restart if three of the five certifiers are on old disks and no replica answers.

**Tests.** `TestChangesAreCheckedWhileNodesWaitAfterAFullStop`, `TestARotationWaitsForFiveCertifiersRounds` and `TestNothingIsConcludedFromNodesThatDidNotAnswer`. Each failed with the old rule put back.

**Cost.** No `split`, and no `move` of an unborn replica, while fewer than five certifiers run.
