# A narrow link to the last follower stops the shard

Open. It has the same finder as [the stalled split](bug-far-follower-stalls-a-split.md), and came with the same commit. No fix was tried.

**How it showed.** One replica was down, and the other follower's links carried about two thirds of the load. Of 25,000 spends,
1,550 were certified and 5,000 were accepted and expired. Before that commit 16,700 were certified, the rest were refused,
and none expired. It showed in four runs of four, and not with both followers up.

**Cause, from reading.** A follower signs only up to its own mark, and learns the mark from appends, which wait behind the
queued entries. Once that queue is over a round long, each cosignature comes after its round is sealed. Admission and the
timetable see only the seats' attestations.

**Test.** `test/known/narrow-link-to-last-follower-stops-the-shard.py`, which is expected to fail.
