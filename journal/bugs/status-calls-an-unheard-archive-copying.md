# `status` called the archive *copying* when it knew nothing of it

**Found by** a model that tried the manual's contradictions on real processes.

**How it showed.** After a full stop, a whole archive was `copying` for as long as the nodes waited.

**Cause.** A gateway that has no round yet knows no shards, and used that word for it.

**Fix.** It says `unknown`.

**Test.** `TestTheArchiveIsNotCurrentBeforeAnyShardHasReported` required the wrong word, and now requires this one.

**Cost.** None.
