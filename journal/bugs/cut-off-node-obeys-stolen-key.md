# A node that was cut off during a rotation obeyed the stolen key

**Found by** the tester of the operator's tools (a model).

**How it showed.** A machine was unreachable for the 13 s of a rotation. The thief then set the archive with the old key, and that machine's replica wrote the whole tree and every new signed spend there.

**Cause.** A node asked the certifiers whether its key stands only as it started. That was on purpose: a thief's replica must go on taking rosters under the old key, to know the operator's replicas that copy from it.

**Fix.** A node also believes three certifiers who say so in later gossip. It then takes an old-key roster only if it says just what three of theirs do, which is all that the eviction needs.

**Test.** `TestANodeThatRanThroughARotationTakesNoRosterFromTheOldKey` failed with the rule taken out.

**Cost.** A thief's leader is no longer asked to yield before the certifiers shut it out, so its eviction costs an election.

**Not fixed.** Between its link's return and its hearing from three certifiers, a second or a few, such a node still obeys the old key. So does one that reaches the thief and no certifier. Closing that means asking five certifiers before every change of roster, which would keep a stopped network from taking one.

The next tester won that race, with a thief's command already running as the machine woke. The node then also stayed ready, since the thief's roster had the same version as the new key's. That part is fixed (`TestAThiefsVersionNumberHidesNoRotation`), and the race is a known issue.

**Closed.** A node now takes a roster only if [five seated keys confirm the operator's](../five-seats-confirm-a-roster.md).
