# A far follower expired spends in short rounds

It has the same finder, cause, fix and cost as [the stalled split](far-follower-stalls-a-split.md).

**How it showed.** With rounds of 200 ms, one replica down and the other follower 150 ms away, 25 to 43% of spends were accepted and expired.
A slice that missed its round needed a new cosignature for the next, and that came late too. The leader never heard of it, as the
seats had answered. It now builds as many rounds ahead as the cosignature takes, and the same script had 200 of 200 certified.

**Test.** The load scenario `far-follower`, which left 18 to 38% uncertified before.
