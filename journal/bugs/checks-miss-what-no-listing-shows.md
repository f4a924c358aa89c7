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

**What remains.** With several shards, rounds without their roots do not show which shard added their leaves. Between two runs they count
as a loss. At a chain's end they do not, unless spends are there, since an idle shard writes nothing. And if replicas find that the
chain's very end is lost, and no log has it, they mark a gap, which is not reported as damage. `TestOpenALostLastRunIsNoticedThoughItsRoundLacksItsRoots` and
`TestOpenSignedSpendsThatAreLostWithTheChainsEndAreReported` show the two, and are expected to fail. There was no time to try a fix. The second needs a
marker that says whether its gap was asked for.
