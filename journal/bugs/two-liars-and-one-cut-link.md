# Two liars and one cut link stopped every round

**Found by** the core's tester (a model), under recorded load.

**How it showed.** Two certifiers sent garbage, and the sequencer lost its link to an honest one. No round was certified until the link came back, though either follower could have served. With the two *killed*, the lead moved.

**Cause.** A leader judged its reach by echoes, which liars answer. Its failed attempts never reached the lead's policy, and the other signs of a sick leader all count rounds, of which there were none.

**Fix.** A sequencer whose attempts have failed until rounds count as paused is *stalled*, and yields to any fit follower that is not resting. It does not ask why, so a link that passes only small messages should be covered too; that was not tried. With three certifiers down every replica is as badly off, and nothing moves.

**Not chosen.** Counting seats, and moving to the replica that reaches more. The liars choose whom they answer, so they would choose the counts.

**Test.** `TestASequencerThatCertifiesNothingGivesUpTheLead` failed before. The tester's script now sees 36 rounds in 40 s, from none.

**Cost.** A pause that no change of leader can end, with five seats answering, now costs up to one election for each follower, until all rest. That broke a promise, and [the rule is now narrower](committee-outage-moves-the-lead.md).
