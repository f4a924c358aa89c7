# A sequencer kept the lead behind a link that was seconds slow

**Found by** the core's tester (a model).

**How it showed.** Two certifiers cast no vote, and the link from shard 0's leader to a third grew to 3 s each way. Rounds stopped, though both followers had five sound seats in quick reach.

**Cause.** A leader with too few votes yields if a follower reaches a seat that it does not. Any answer counted as reach, however old its question, and a slow link keeps delivering.

**Fix.** For that comparison, a seat counts only if it has answered an echo that was sent in the last 1.5 s.

**Test.** `TestASequencerWhoseFifthVoteIsFarTooLateGivesUpTheLead`: before, no round in 10 s.

**Cost.** A follower that is over 1.5 s from a seat, there and back, is no longer a reason to move.
