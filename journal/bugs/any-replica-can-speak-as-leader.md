# Any replica could speak as its shard's leader

**Found by** the model that fixed [false entries](lying-leader-logs-an-unsigned-spend.md), by reading, and shown by a test.

**How it showed.** One forged append told a follower that an entry of an invented term was marked. Its log then looked the longest, its peer
refused that log, and the shard stopped once the liar was gone.

**Cause.** Only a request for votes had to show the five grants. Raft follows whoever sends an append or a heartbeat, in the present term or a later one.

**Fix.** Each heartbeat carries the mandate too. A replica verifies it once for each term, and takes appends, heartbeats and snapshots only from that
term's owner. A term can outlast its certifiers, so their former keys count. A leader steps down if a roster drops one of those keys. Nothing stored has changed.

**Tests.** `TestAnEntryOfAnInventedTermCannotMakeAFollowerRefuseTheTrueLog` is the first case. It and `TestOnlyATermsOwnerIsFollowed` fail without
the fix, as does the simulation's theme 37. Two older tests send hostile terms and indexes, which would now be dropped before Raft saw them. They first mark their sender as mandated.

**Cost.** About 500 bytes in each heartbeat. A follower that missed the election takes no entry until the next heartbeat, within 100 ms. One whose roster
lacked a certifier of the mandate stopped following, which was [a new bug](follower-with-an-old-roster-no-longer-counts.md).

## Still open

**The running hash has since been built.** [Its entry](../marks-bind-the-entries.md#what-remains) says what is open now. The rest of this section is how things stood before.

The fix leaves a liar one more step: it must be granted a term, as any replica can be. It can then pass an invented entry off as an earlier leader's, to a
follower that lacks the true one, with the same harm. `TestOpenALiarThatLeadsCannotMakeAFollowerRefuseTheTrueLog` shows that, so the attempt has failed to close the issue.
These further steps were worked out on paper:

| Step | Why not |
|---|---|
| Require a term's first entry to follow the marks in its grants | Positions are ordered by term first, so the liar puts an invented entry of a term in between. An honest leader passes on such entries too, and may have no mandate to show for them |
| Take as marked only what five certifiers have signed | The victim acknowledges the forged log in good faith, so the liar gets a true mark for it. Marks name a position, and not what comes before it |
| Let a follower give up marked entries that its leader contradicts | The shard would go on. But a liar could then erase from both honest replicas entries that they had cosigned, whose round is certified though they have not heard of it. That is worse than a stop, which `recover` ends |

The first of those was then built, in a stricter form, and not kept. A follower remembered the highest mark in its leader's grants. It refused an entry of a later term up to
that index, and one of any other term at it. The open test then passed. But the liar has two other ways, and each fails with the rule as without it:

| Test | The liar | Result |
|---|---|---|
| `TestOpenALiarThatLeadsCannotEmptyAFollowersEntries` | Sends the true positions, without their spends | Ten accepted spends are lost |
| `TestOpenALiarThatLeadsCannotStartItsTermAtTwoPlaces` | Starts its own term later in one follower's log than in the other's, past every mark in its grants | The shard stops |

The rule also has a cost. After old disks, an honest leader's log may pass a mark that few had noted and not contain it, and its followers would refuse that log.

No rule on positions can help. In the first of these the victim gets the very positions, marks and grants that an honest leader would send, and nothing signed names an entry's data.
Only its peer has the truth, and a follower that waited for its peer would stop the shard whenever one replica is down.

A whole fix needs a running hash in the log's records and in the certifiers' marks, so that a follower can check a history against the grants. That changes two stored formats.
Even then, a liar can say *accepted* of what it never logged. The promises assume that aggregators do not lie for durability and progress, and never for safety.

**Closed as a limit.** The fault model lets only certifiers and gateways lie, so no defence was built. The three tests are now `TestALeaderThatInventsAnEntryRebindsNothing`, `TestALeaderThatEmptiesAFollowersEntriesRebindsNothing` and `TestALeaderThatStartsItsTermAtTwoPlacesRebindsNothing`. Each plays its forgery, restarts the shard's log with the code of `recover`, loads new replicas from the archive, and sends a rival of every earlier spend. Whatever had been proved must be proved the same.

**Listed again.** Only a false *accepted* has been shown to have no fix. The rest is a known issue until the running hash is built: `TestOpenALeaderThatLiesLosesNoAcceptedSpend`.
