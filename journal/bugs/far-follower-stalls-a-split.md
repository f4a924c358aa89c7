# A far follower stalled a split

**Found by** a tester, a model, in "Have a follower vouch for each mark and cut". The commit before that one is right.

**How it showed.** With one replica down and the other follower 150 ms away, a split of a quiet shard missed every round
until the lead moved. Of the spends behind it, about half were refused, and one to five were accepted and expired.

**Causes.**

- The leader timed a round's last step by the seats alone, so the cosignature came after the round was sealed.
- A split weighs nothing, so it got no early step in the next round either, and could not skip a round that it had no time for.
- A follower passes each agenda on. The copy said "closes in 300 ms" when it was 300 ms old, and the leader believed the latest to arrive. This one is older than the cosignatures.

**Fix.** The timetable allows for the seats or the followers, whichever take longer. It times each cosignature, even one whose slice
has ended, since the late ones are those that matter. A split's step is taken at once, as nothing can follow it, and may skip a round.
A repeat of an agenda can bring the close forward, and not put it off.

**Wrong guess.** That the first cause was all. With the follower's time counted, the simulation still lost most last steps. A trace showed the expected close jumping by 300 ms.

**Tests.** The load scenarios `far-follower-split` and `far-follower-split-in-short-rounds` left 13 to 59% of spends uncertified before, and none now.
`TestTheSchedule` and `TestALateCopyOfAnAgendaDoesNotPutOffTheClose` have the rules.

**Cost.** Where all of a shard's replicas are far from everyone, the last step is taken earlier than it need be, since the follower also tells the sequencer itself.
