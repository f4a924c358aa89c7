# A second `recover` with other arguments forgets the first one's round

**Open. Found by** the tester of the last fixes, a model. It is a gap in [the fix for reruns](bug-rerun-of-recover-forks-past-its-own-backup.md).

**How it shows.** With no archive, the certifiers and the gateway go back between two runs, and the second names an older backup. It exits
with 0, and a state is spent twice.

**Cause.** The stored round is read only if the request's text is the same. Noting it for any pending change should mend it, and has not been tried.

**Test.** `another-recover-forgets-the-pending-round` in `test/known`.
