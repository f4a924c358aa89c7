# A revocation could be undone by a token command beside it

**Found by** the tester of the operator's changes (a model).

**How it showed.** With twelve gateways, `token revoke` beside `token publish` left the token in one gateway's file in 13 of 150 tries. Both exited with 0.

**Cause.** The lock covered the edit of the master file, and not the reading of it and the writing of the copies.

**Fix.** One lock for the whole command, held by the kernel, so a killed command leaves none behind. A copy that cannot be written no longer keeps the rest from being written.

**Test.** `TestNoTokensArePublishedInTheMidstOfAnEdit` failed before. The tester's script then passed 379 pairs. **Cost.** The second command waits up to two seconds, and then fails.
