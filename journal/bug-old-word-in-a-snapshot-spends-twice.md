# An old `resume` in a snapshot let a state be spent twice

**Found by** the tester of the fixes to cold starts, a model.

**How it showed.** The operator truly said that the stopped nodes' data was the last state, and then took snapshots. Nodes that were put
back on those later went on without the gateway that had the later rounds.

**Cause.** The word lay in `data/` with no date until the first new round.

**Fix, in part.** It is dated, and does not count at a start over 15 minutes later. A node that is already waiting keeps it.

**Test.** `TestAnOldWordDoesNotCountAtAStart`. The tester's script goes back within seconds, so it still fails, and is in `test/known`.

**Cost.** A node that is started over 15 minutes after the word asks for it again.

**What remains.** Within those minutes, the second start sees the same disk and nearly the same clock as the first. Refusing the word on
stopped nodes would close that, but released procedures give it so.
