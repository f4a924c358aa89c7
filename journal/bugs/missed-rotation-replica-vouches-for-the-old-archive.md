# A leader that had missed a rotation vouched for the wrong archive

**Found by** the tester of the operator's tools (a model).

**How it showed.** It never learned of `archive set`, and went on reporting the old place. In an outage of the new one `status` said `current`, the checkers freed their spends, and `recover` then refused.

**Cause.** A report did not name its place, and [such a node stayed ready](missed-rotation-stops-a-split-shard.md) unless it lacked a *node*.

**Fix.** A roster with another archive outdates a node too, so it yields. That alone saved the spends, but the tester's script still saw `current`, from the same node as a follower. Reports now name their place, and one about another counts for nothing.

**Test.** `TestANodeThatRanThroughARotationTakesNoRosterFromTheOldKey` waits for such a node to be unready. The script waited for it to lead, as a step; its replacement goes on either way. **Cost.** None.
