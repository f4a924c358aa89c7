# `recover` goes by an archive that was copied with the nodes

**Open. Found by** a tester, a model, of [the fix for copied replicas](bug-copy-with-the-archive-spends-twice.md).

**How it shows.** A default network's folder is put back from an old copy. Its replicas see the copy, and wait. The operator stops them and runs
`recover --shard 0`, as the runbook says for old disks. That exits with 0, and a state that was spent after the copy is certified to a second payload.

**Cause,** from reading. Only copied replicas doubt a folder's archive. Copied certifiers start once every node has answered, and the replicas that `recover` makes are no copies.

**Test.** `recover-of-an-old-copy-spends-twice`, expected to fail.

**No fix has been tried.** The certifiers know that they are copies, so this one can be seen. Either they wait as the replicas do, or `recover` refuses while no node vouches for them.
