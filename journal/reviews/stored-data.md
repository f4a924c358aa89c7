# A review of the changes to stored data

A second reader went over the prune, gathered runs, cuts stored as differences, the leaf store's third manifest, zones, and copies of many pages. Nothing was found that deletes the last copy of anything, or gives a wrong answer. Six faults were each shown by a failing test, and then fixed.

| Fault | Fix | Test |
|---|---|---|
| A writer that created a pruned name again believed that it had won, and would go on from its own run's end, beside the chain. So did a recovery's staged writes | After creating a run, look for its name in the pack | `TestAWriterThatWakesAfterAPruneCannotForkTheChain`, `TestARecoveryThatCommitsAfterAPruneFindsThatItWasOvertaken` |
| One unreadable sector under a pack's index hid a thousand rounds' signed spends. Only wrong bytes were salvaged | Read past it, sector by sector | `TestABadSectorUnderAPacksIndexCostsOnlyTheRunsOnIt` |
| After the archive went back, followers wrote runs beside the chain | Confirm the run before a hole, and only then mend it | `TestAnArchiveThatGoesBackALittleGetsNoRunBesideItsChain` |
| Three candidates swept the rounds, and three of seven may be down. A lost round then went unseen. Under the fifth release a running network always had a sweeper | Four sweep | `TestALostRoundIsMendedWhileAsManyCandidatesAreDownAsMayBe` |
| The tree's sweep could read a pack from its own cache, pass after pass | Each pass forgets the packs | `TestASweepReadsAPackAgainAndNotItsOwnCopy` |
| A replica that a certifier's roster made a candidate, and its own did not yet, released rounds that it had never read back | Its receipt says whether it covers the rounds | `TestOnlyMostCandidatesThatHaveReadTheRoundsBackReleaseThem` |

The first fix costs one read for each run: 32 shards make 170 requests a second, up from 159. Looking only after a slow write would cost nothing, but a suspended machine's clock may not show the pause. Looking before the write leaves the same race.

## The false *damaged*

Seed 18000000004 no longer failed, nor did 39 others with gathering forced on. A storm of little but archives that go back and lose objects failed 2 of 120. A list of every write showed why:

1. The archive loses the run of rounds 22 to 30.
2. The leader notices before its next write, and writes 22 to 36.
3. A follower had read up to 30. It finds no run named 31, and mends that hole with 31 to 36.

No reader that follows the chain meets that run, so nobody mends its spends, but the listings report them. The fifth release confirmed the last run before each fresh reading. To save requests, a wide network did so every 9 s. It now does so before any mending too, which costs a sound archive nothing. The same 120 seeds pass. Two replicas that write into the same hole at the same moment, from different rounds, could still leave such a run.

## What was run

- Theme 60 has six rounds in a folder, prunes whose writes and deletions partly fail, new bases, splits and a lossy archive. Runs gather in its odd seeds. 80 seeds passed, with 86 splits and 10,043 objects deleted. The first seed catches a prune that deletes what no pack has.
- Its prunes come between the replicas' jobs. Only the package's own tests put one between a reader's requests.
- Theme 13, which restarts lost shards, passed 40 seeds with the same prunes and gathering added by hand.
- The networks, backups and proofs of all five releases open.
- The fifth release was run on upgraded folders. Its certifier, and its `check` of a replica, refuse and name the version. Its replica waits for the certifiers. Only stamps and log files changed. But its `check` of a certifier says *damaged*, beside the version, and advises moving the data aside. The changelog warns of that. The table of formats lacked the third ballot, the sequencer's record and the roster's new fields.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| The rollback guard misses later rounds after a prune | It asks for each series' last name. The last 200 rounds are never packed, the newest bases stay, and listings include packs. From reading only |
| A lost run of three rounds cannot be dated from its spends | 40 random ones were, with one to eight subtrees (`TestAGatheredRunIsRebuiltFromItsSpends`) |
| One bad sector takes both a cut's base and its copy | It does, and up to 15 later rounds wait until the base is repaired. They already did if a sector took an anchor and the round before it. From reading only |
| A run whose index is unreadable has its blocks reused | Every block that seemed free is held until then. From reading only |
| Pages from several sources leave a hole in a copy | They are taken in order, and the root is checked. From reading only |

## What is still weaker than in the fifth release

Each is the price of fewer requests or files, and is in the manual.

- From eight shards, a quiet shard's leaves reach a mirror up to 2 s later, which leaves it that much less room for other delays.
- Damage to a small archive of eight or more shards is found in 4 to 60 minutes.
- A pack of spends that is lost whole takes a thousand rounds' with it.
