# A narrow link to the last follower stopped the shard

It has the same finder as [the stalled split](far-follower-stalls-a-split.md), and came with the same commit.

**How it showed.** One replica was down, and the other follower's links carried about two thirds of the load. Of 25,000 spends,
1,550 were certified and 5,000 were accepted and expired. Before that commit 16,700 were certified, the rest were refused, and none expired.

**Cause.** A follower signs only up to its own mark, and learned the mark from appends, which wait behind the queued entries.
So each spend went through that queue twice, and each cosignature came after its round was sealed.

**Fix.** The request for a cosignature travels on the control lane, and names a position that is marked. A follower whose log holds that position
now marks it. It took the same leader's word for the same thing in an append, so it trusts nothing new.

That uncovered two older faults, both with one replica down:

- A leader that was late invited its follower before that had the whole log, and then refused it the vote that it needed. The shard had no leader for 3 s. It now waits for the follower to catch up, unless the others can elect it.
- A late log moved the lead, though any leader would wait for the same two disks and the same link. It no longer does.

**Wrong guess.** I mended the invitation first. The move then succeeded, onto the replica whose links were all narrow, and up to 86% of spends ended *unknown*.

With all three, two runs of the script had 15,600 and 15,000 certified and none expired. The rest were refused, but for 11 and 16 that `bench` counted as *unknown*. I did not trace those.

**Tests.** The load scenario `narrow-follower`, which loses over 10% without the first change, and `TestALastFollowerIsInvitedOnlyOnceItCanWin`.

**Cost.** With one replica down, a handover can refuse spends for up to a second while the follower catches up.
