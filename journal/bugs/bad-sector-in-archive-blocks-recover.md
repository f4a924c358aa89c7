# One bad sector in the archive made `recover` refuse

**Found by** the core's second tester (a model).

**How it showed.** One block of an object in `rounds/`, or of the last in `leaves/`, could not be read. The command refused every time, though the certifiers and `spends/` had the contents. With zeros in the same block it succeeded.

**Cause.** The opposite of [the replicas' mistake](passing-read-error-is-a-hole.md): to a recovery, every `EIO` was an outage.

**Fix.** Both now use one rule. The command and the new replicas try such a read six times in 3.5 s, and then treat the object as damaged, if the label can be read. `archive check` still gives no verdict.

**Test.** `TestARecoveryDoesWithoutAnObjectOnABadSector`.

**Cost.** If the last object of `rounds/` cannot be read, only its name and the other objects show how far the archive had got, as was already so for wrong bytes.
