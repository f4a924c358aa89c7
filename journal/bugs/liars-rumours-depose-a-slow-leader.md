# Two liars deposed a leader that was only waiting for its follower

**Found by** a model that [tried to break the elections](../promise-check.md#trying-to-break-the-last-changes-to-elections), on one seed of 100. Its test was not kept, and [a later try](../reviews/the-known-issues.md#no-test-yet) did not repeat it.

**How it showed.** In the log's simulated shard, one replica is dead, one is 700 ms behind, and syncs take 700 ms. The longest pause after a yield was 5 s. With two certifiers that refuse everything for a later term, it was 7.3 to 8.1 s, on five seeds of five.
The liars of the older tests refuse one message in eight, and did it on one seed of five. It was not shown on real processes.

**Cause.** A leader that has had no witnesses for 2 s steps down if any seat has named a later term, as that seat may be honest and needed. The 2 s began at its election. But it asks for no mark until its followers have its first entry, so the certifiers had refused it nothing.

**Fix.** The 2 s begin when it first asks for a mark.

**Test.** `TestTwoLiarsCannotDeposeALeaderThatHasYetToAskForAMark` failed before. `TestAShardGetsPastAFormerKeysRealClaim` still requires that a true rumour is heeded.

**Cost.** A leader that a true rumour must depose goes later, by the time that its first entry takes to commit.

**Wrong guess.** My first test restarted the leader, and passed without the fix. A yield shows it.
