# After a leader had lied, a returning replica never caught up

**Found by** seed 124007000031, which failed on dca3d364 too. It takes a replica that lies, which is outside the fault model.

**Cause.** A cut names only a position. So a round certified the true entries, while the seats went on to note the liar's rival branch. The next leader had the true entries up to that cut, and the rival's after it. A replica that came back with a stale tail asked for a [trace](../a-leaders-own-term.md) from the cut. The leader began it at its own link there, so it led to no grant's mark.

**Fix.** A trace begins at the link that its first entry names. The follower checks that link as before, unless it is at or before a certified cut.

**Test.** The seed is among the simulation's fixed ones.
