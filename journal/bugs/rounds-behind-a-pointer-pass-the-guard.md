# Rounds behind a pointer passed the rollback guard unseen

**Found by** a second reader (a model) of the unreleased work that history keeps as 853c29ef.

**How it would show.** The guard compares each certified round in a message with the node's own, and reports a fork. It skipped those in a record that an earlier release had logged, as a holder sends it to the sequencer.

**Cause.** `wire.RoundsIn` looked into nested structs, but not through pointers.

**Fix.** It follows them. That costs nothing.

**Test.** `TestNoMessageTakesARoundPastTheRollbackGuard` fills every field of every message.
