# `status` and `archive check` missed what no listing showed

**Found by** the archive's tester, a model.

**How it showed.** An archive lost five rounds' objects from `rounds/`, `leaves/` and `spends/` at once. The replicas mended the rounds and
wrote new bases. `status` then said *current* and the check *intact*, with 4,991 signed spends gone. And a copy whose `leaves/` ended some
rounds before its `rounds/` passed the check, though no mirror could read it.

**Cause.** Both walked the runs that `leaves/` listed, and looked for those runs' spends. Nothing asked whether the runs met, or reached
the last round. The spends of a run with no readable header were not read at all.

**Fix.** The names in `spends/` say which rounds they hold. Any round between them must be in an idle run or a gap marker, or the
certified rounds must show that it added nothing to the shard. Rounds that cannot be read show nothing, and so count as a loss. The check
also requires each chain to reach the last round in which its shard added leaves. Spends are read whether or not their run is there.

**Not taken.** Requiring `leaves/` to be one chain. The manual lets an operator delete old runs.

**Tests.** `TestSignedSpendsThatAreLostWithTheirRunAreReportedUntilTheyArePutBack`, and four cases of
`TestARecoveryARestoreAndACheckAgreeOnWhatAnArchiveCanGive`, failed before. Two of its old cases required the wrong verdict: no problem
without the last run, and none without an old run and its spends. `due_test.go` has idle shards and gaps.

**Cost.** A pass over the spends makes up to three more listings for each thousand rounds, and two requests for each idle run. The check
waits up to `--timeout` for missing last runs. An operator who has deleted runs with their spends, or a gap marker, now sees *damaged* until
`spends-from.txt` says so.

## Gaps, and the chain's end

**Found by** reasoning about that fix, which left two losses unreported. Replicas that find a chain's end lost, with no log that has it, mark a
gap, and every gap was excused. And with several shards, rounds without their roots counted as a loss between two runs, but not at a chain's end.

**Fix.** A gap is a loss if the archive had signed spends or a base of that shard before the gap's end. Replicas judge the newest gaps
before they call the archive current, since their pass over a year takes nine hours. At a chain's end, a round without roots must be accounted
for by the other shards' runs or spends, unless one of those has a gap there.

**Tests.** `TestSignedSpendsThatAreLostWithTheChainsEndAreReported` and `TestALostLastRunIsNoticedThoughItsRoundLacksItsRoots` failed before.
Two cases of `due_test.go` required the old verdicts, and were changed: a gap between runs, and a leaf that no shard's run has.

**Cost.** The gap that `archive stop` leaves is damage too, until `spends-from.txt` is past it, which also ends the checks of older spends.

**A mistake in it,** found by its author on a second reading. A marker that could not be read kept the seats from letting go, though no recovery
needs it. That is now only reported: `TestAGapThatCannotBeJudgedIsReportedAndHoldsUpNoSeat`.

**Not taken.** A marker that says whether its gap was asked for. It would avoid that cost, but changes the format.

**What cannot be seen.** An archive that has lost all of a shard's spends and all its bases has the same objects as one that was begun late.
