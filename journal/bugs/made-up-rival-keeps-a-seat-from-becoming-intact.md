# A made-up rival claim keeps a rejoined certifier from becoming intact

**Found by** a review of the chain, by a model, as a lead with no test.

**How it showed.** A shard is dead, and its last term has no mark. One liar's briefing names another claim to that term, which nobody signed. The newcomer votes, but never marks its data intact, so it briefs nobody.

**Cause.** A newcomer that is shown two claims to one term may have granted either, so it waits for a leader to move on. `Merge` checked a peer's claim only if that was higher than its own, and kept any other as a possible rival.

**Fix.** A claim is kept as a rival only if some replica can have signed it. A former key counts, since the claim may have won while that key was present. That costs a newcomer one signature check for each claim that differs from its own.

**What remains.** A true rival has the same effect, and so has a forgery in the name of a replica whose oldest keys the roster has forgotten. The seat then [says that it is not ready](rejoined-seat-is-ready-but-briefs-nobody.md#what-remains).

**Test.** `TestALiarsMadeUpRivalKeepsNoSeatFromBecomingIntact`, and the planted bug `made-up-rival-counts`.
