# A site that was cut off as `move` or `grow` began denied a certified spend

**Found by** the core's tester, by reading, and on real processes by a tester of the fixes. Both are models.

**How it showed.** A site with the sequencer, a follower and a gateway answered the command's survey, and was cut off before the new roster came.
The third replica and the newcomers elected a leader. The site's gateway then gave a verified *unspent* of a certified state, and called its spend *refused*.

**Cause.** A leader takes a majority of its roster to mean that no other leads. A shard changes its replicas by a roster alone, so a majority of the old
roster need not meet one of the new. Claims and marks keep the log safe from that, but lookups and refusals write nothing to it.

**Fix.** The command writes the newcomers' folders only once most of the old replicas have the roster. If they do not answer, it waits for the silence
after which a leader [denies nothing](one-faulty-certifier-makes-unspent-stale.md), and 5 s more for gossip. Until then no newcomer can vote.

**Test.** `TestNewcomersWaitForMostOfTheOldReplicas` failed before. Its first version looked for the folders in the wrong output, and passed without the fix.

**Cost.** If most of a shard goes away in the middle of the command, the folders come 20 rounds and 5 s later, or 15 s if that is more.
The wait starts again with each run, and any other command that finds the change half done waits too.

**Limits.** A sequencer that hears the certifiers for over 5 s after the publication, yet gets the roster from no node, and is then cut off, outlasts the wait.
A rotation that evicts a stranger's replicas does not wait, as those take no roster and may lie in any case.

**Not tried.** A newcomer could withhold its own vote. It looks just like a replica that lost its disk, so that would delay those elections too.
