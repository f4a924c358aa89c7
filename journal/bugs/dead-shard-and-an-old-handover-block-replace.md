# A dead shard blocked `certifier replace` if the last handover had no subtree roots

**Found by** the tester of the operator's tools, a model.

**How it showed.** With one shard of two down, `archive check` said intact, but the command ended with "round 9 has no subtree roots to check leaves against". A stolen key would have stayed in office.

**Cause.** An earlier fix made the command read the shard back as of the last handover's round. The archive may have that round without its roots, and part of a tree cannot be checked against it.

**Fix.** It then reads the same range as of a later round that has them, starting at the shard's last run. That round has all the earlier one's leaves.

**Test.** `TestARoundWithoutItsRootsCountsAsArchivedIfALaterOneCanBeReadBack` failed before.

**Cost.** In that case, damage in the shard's later runs also makes the command refuse.
