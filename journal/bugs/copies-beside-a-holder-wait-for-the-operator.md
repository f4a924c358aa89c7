# Copies beside a holder wait for the operator if the archive is a folder

**Found by** the fault scenario `old-disk-all-but-leaders`, with an archive. **It is open.**

**How it shows.** Every node goes back to a copy, but for one replica of each shard. The copied replicas should catch up with it unasked. They wait for `resume --last-state`.

**Cause.** They [go by no archive that is a folder](copy-with-the-archive-spends-twice.md), and one replica cannot vouch.

**Considered, and not built.**

- To go on beside a node that has outrun the copy, as [with no archive](old-copy-with-no-archive-spends-twice.md#what-remains). That node may have stopped early. Today's guard holds in that case, and then would not.
- To ask also that the archive is ahead of the copies. A copy of a running network that reaches the archive last is such a one.
- To stamp the archive. That is a new object in its format, and inode numbers on a share need not last.

So safety wins. The operator's word is safe here, as the copies still take the holder's rounds.

**Test.** The scenario logs `EXPECTED TO FAIL`, gives the word to the copies of shard 0, and must pass every other check. With `--strict` it fails.

**Closed as intended.** Replicas no longer wait. Seven copied certifiers do, whatever the archive, since [a holder may have stopped early](../four-intact-seats.md). The scenario now requires that wait.
