# A copy of leaves never ended on a slow link

**Found by** the shard's tester, a model.

**How it showed.** At 50 Mbit/s, a split had taken 936 MB over the link after 150 s, with not one subtree of its 112 MB complete.

**Cause.** Six pages of 4.7 MB were asked for at once, each with 2 s to come. All came late, were dropped, and were asked for again.

**Fix.** Pages start at a sixteenth of that. They double while they take under 0.8 s, and halve when they take over 1.6 s. The same copy
now ends in 23 s, where the link needs 18.

**Test.** `TestACopyEndsOnALinkTooSlowForFullPages`.

**Cost.** Four more round trips at the start of a copy. With over 0.8 s of round trip, pages stay small.

**Not taken.** Doubling the timeout and taking late answers. Each repeat still queues a full page ahead of the next, and a source that
has died would be waited for ever longer. It would also have needed a change to the loader, which starts again after 8 s without a page.

## At 2 Mbit/s

The fix's tester, a model, showed that three new replicas behind 4 Mbit/s, or one behind 2, still never ended. There were three causes.

| Cause | Fix | Test |
|---|---|---|
| The loader starts again after 8 s with no page, and its new fetcher asked for pages of the first size | The size is carried over if pages have been coming late | `TestACopyEndsOnALinkTooSlowForItsFirstPages` |
| A replica whose rounds came late asked all seven certifiers for the newest, four times a second. The answers alone filled the link | A certifier that owes an answer is asked only in its turn | `TestAReplicaWhoseRoundsComeLateAsksLittleMore` |
| A late page was thrown away | Whichever answer comes first is taken | None of its own |

**Wrong guess.** That the first would do. Its test passed, and on real processes nothing changed: the control lane had carried over twice as much as the pages had.
With the second fix the split ended in 90 s, and with the third in 72 s, where the link needs 27. One replica behind 1 Mbit/s took 103 s. First pages of an eighth the size gave 65 and 77 s, and were not kept, as a long link would stay at that size.

**Cost.** While no rounds come, a certifier that has missed a question is asked again after up to 1.75 s, and not 0.25 s.

## Three replicas behind 2 Mbit/s

They still never ended. A replica also asked its peers for the missing rounds at each tick.

**A failed attempt.** Those requests were spaced by how long the last answer had taken. The link still carried 68 MB in 270 s, and no subtree was completed, so the change
was taken back. A count of the bytes that reached one replica showed why: three more parts ask again on a timer, for answers of about 9 KB a round.

| Who asks | Seen, of the 1.25 MB that the link carries in 5 s |
|---|---|
| A starting replica's first poll of the certifiers, at each tick until five have answered | Up to 790 KB of `Latest` |
| The restorer, which asks all seven for recent rounds each second | Up to 480 KB of `Recent` |
| The wait before a node starts, which keeps asking the certifiers and shard 0 | Not counted. Two of three replicas were still in it after 45 s |

**Fix.** A request for rounds carries the time at which it was sent, so its answer shows how late the link is, up to 4 s. The poll and the requests to peers wait that long, and the restorer three times as long. The split then ended in 153 and 150 s, where the link needs 54.

**Test.** `TestAReplicaOnAFullLinkWaitsForRoundsBeforeItAsksAgain` failed before.

**Cost.** After a peer has answered late, by fault or by lying, a replica may ask up to 4 s later for a round that it missed, and turn to the archive up to 12 s later.

**Since then** a second pacing came, with the window that lets a new replica fetch years of rounds. It times the same answers, and also shrinks the batch, asks again for only one round, and spares the certifiers. So the first was deleted. Three runs each of the same split, in simulated time:

| | 2 Mbit/s | 1 Mbit/s, given 540 s |
|---|---|---|
| Both | 91, 103 and 103 s | 347 s, and twice no end |
| The second alone | 95, 103 and 104 s | 525 s, and twice no end |

A late answer now delays only a repeated request to a peer, and the certifiers. The archive is asked as soon as ever.

**Still open** at 1 Mbit/s, which `copy-never-ends-under-a-megabit` now plays, with 2 Mbit/s as its control. By calculation the first pages alone take 42 s there. The wait before a node starts is not paced either, as it decides whether a node may start on an old disk.
