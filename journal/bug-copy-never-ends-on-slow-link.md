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

**Still open.** The fix's tester, a model, showed that it still never ends at about 2 Mbit/s. The loader starts again after 8 s with a new
fetcher, whose pages are at their first size, so the link's backlog never drains. Carrying the size over should mend it, and was not tried.
