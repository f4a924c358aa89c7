# A leader with four marks kept the lead, and refused everything

**Found by** the core's tester (a model), under recorded load.

**How it showed.** One certifier was dead, another's disk hung, and a quiet shard's leader lost its link to a third. It refused every spend as *no quorum*, and stayed.

**Cause.** The hung certifier [answered echoes](two-liars-and-one-cut-link.md), so the leader counted five seats. As it took no spends, none was ever late.

**Fix.** Followers say which seats they reach. A leader without five marks is stalled if a follower reaches a seat that it does not.

**A first idea that was wrong.** I meant to yield whenever marks were missing. A committee that is only slow looks the same, and an election under it could outlast its own timeouts and leave the shard with no leader at all.

**Test.** `TestALeaderWithFourMarksYieldsToOneThatReachesAFifthSeat` failed before. **Cost.** One byte in each follower's report.
