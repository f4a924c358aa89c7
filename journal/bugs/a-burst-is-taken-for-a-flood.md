# A burst on a link with room was taken for a flood

**Found by** `TestALinkWithRoomRefusesNobody`, on 4 seeds of 112. It was then [narrowed to one seed](../quick-tests.md#two-tests-that-failed-by-chance).

**How it showed.** At nine tenths of a link's capacity, up to 8 requests were refused and 28 more not served.

**Cause.** A queue that grows for half a round, to 100 ms, counted as a flood. On a nearly full link one round's proofs can do that. On seed 80 it reached 194 to 238 ms, while real floods were caught at 136 and 214 ms. So no fixed depth tells them apart.

**Fix.** The queue must also be twice as deep as any that has cleared in the last 30 rounds with no limit set. Such a link has a queue in every round, and so shows what it can clear.

**Not chosen.** Asking that requests have also risen. A link that narrows under a steady load is as full, and a test rightly requires that case.

**Tests.** `TestAQueueLikeThoseThatHaveClearedIsNoFlood` failed before. `TestALinkWithRoomRefusesNobody` plays seeds 2, 3 and 80. Seed 80 failed 6 runs of 6 before. Afterwards seeds 1 to 112 served every request, in one run each.

**Cost.** A flood that meets a nearly full link is found later: at twice the usual queue, or after a round by the phones' repeats. That delay was not measured.
