# A far follower expires spends in short rounds

Open. It has the same finder and cause as [the stalled split](bug-far-follower-stalls-a-split.md), and no fix was tried.

With rounds of 200 ms, one replica down and the other follower 150 ms away, 25 to 43% of spends were accepted and expired,
in three runs of three. A slice that misses its round needs a new cosignature for the next, and that comes late too.
The flow controller never hears of it, as the seats have answered, so it neither skips a round nor refuses in time.

**Test.** `test/known/far-follower-expires-spends-in-short-rounds.py`, which is expected to fail.
