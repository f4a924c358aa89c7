# A network in a path that is not UTF-8 never started

**Found by** the tester of the operator's tools, a model.

**How it showed.** `init` exited with 0, and the replicas waited for an archive at a path that did not exist.

**Cause.** The roster names the default archive by its whole path, and JSON replaced the bytes that were not UTF-8.

**Fix.** `init` and `archive set` refuse such a place.

**Test.** `TestInitRefusesAnArchiveThatARosterCannotName` failed before. **Cost.** A network in such a path needs `--archive`.
