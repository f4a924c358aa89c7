# A far follower stalls a split

Open. A tester, a model, found it in "Have a follower vouch for each mark and cut". The commit before that one is right.

**How it showed.** With one replica down and the other follower 150 ms away, a split of a quiet shard missed every round
until the lead moved. Of the spends behind it, about half were refused, and one to five were accepted and expired.
It showed in three runs of three, and not with the near follower up.

**Cause.** The leader times a round's last step by the seats alone (`reach` in `shard/flow`), and measures it only up to
the attestations (`land` in `shard/propose`). So the cosignature comes after the round is sealed. Spends get over a miss
by an early step in the next round. A split weighs nothing, so it gets none, and nothing behind it can be built.

**Fix.** None was tried. The timetable should count the time that the cosignature takes.

**Test.** `test/known/far-follower-stalls-a-split.py`, which is expected to fail.
