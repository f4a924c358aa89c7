# An outage of the committee moved the lead

**Found by** the tester (a model) of [my fix for a stalled sequencer](two-liars-and-one-cut-link.md), which had caused it. An earlier tester had suspected it, on a machine too busy to tell.

**Cause.** That rule did not ask why attempts failed. I had reasoned that three certifiers down cost every replica alike, but that holds only while they miss probes, and not if their disks hang or they have just returned.

**Fix.** As for marks, a sequencer without votes yields only if a follower reaches a seat that it does not.

**Test.** `TestASequencerKeepsTheLeadWhileThreeSeatsGiveNobodyAVote` failed before. **Cost.** A link that passes probes and drops votes no longer moves the lead.
