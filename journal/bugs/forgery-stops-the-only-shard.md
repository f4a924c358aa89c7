# One forged spend stopped a network of one shard

**Found by** a tester (a model), [on real processes](../reviews/clients-under-repairs.md#a-forgery-stops-a-network-of-one-shard).

**Cause.** Followers store a large entry [unchecked](../checking-on-doubt.md). The seats refused each slice with the forgery, and told nobody. Followers took the lead only after seven certified rounds, and the only shard's slice was needed for any.

**Fix.** A seat that refuses a slice for an unsigned spend names that spend to every replica of the shard. Each checks the one signature in its own log. If it is forged, and of the present term, a follower takes the lead, and the leader steps down. Its successor checks all that it inherits, as before. A lone replica succeeds itself.

| Option | Why not |
|---|---|
| Believe three seats, and check nothing | Another replica can send the seats a spoiled copy of an entry, so they may rightly refuse an honest leader's slice |
| Only the leader resigns | A liar would not |
| Followers check what has waited for some seconds | Every honest stall would set that off |

**Cost.** A lying seat can have each replica check four signatures a second.

**What failed.** At first the leader stepped down, heard the next seat's word, and took the lead from nobody, 10 ms later.

**Tests.** `TestTheOnlyShardIsRidOfALeaderThatLogsAForgery` was an expected failure. It now also has a leader that ignores the seats, and one with no follower. `TestSeatsThatCallTrueSpendsForgedMoveNoLead` shows that their word alone does nothing.
