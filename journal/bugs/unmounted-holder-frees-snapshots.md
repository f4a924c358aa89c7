# A node whose disk was not mounted told snapshots that nothing was later

**Found by** the tester of cold starts (a model). [The earlier fix](disk-snapshot-certifies-a-state-twice.md) had admitted it as a trade.

**How it showed.** A quorum went back to a snapshot. The four nodes with later rounds started before their volumes were mounted, answered from empty folders, and a state was certified twice.

**Cause.** Only copied data doubted an empty answer. The empty certifiers and replica knew that they had run before, and did not say so. A gateway did not know.

**Fix.** Such a node says so in its answer, and a cold start treats it as silent. It is not enough to doubt an answer of round 0: the snapshots vouch for the empty node, it learns their round, and then looks like one of them. So the mark is a file, which lasts until the node sees a round certified or gets its operator's word. Gateways and checkers note beside `data/` that they have stored a round. They cannot use `has-run`, which `restore` writes though their backups may hold no data.

**Test.** `TestANodeThatFindsItsDiskEmptyIsWaitedFor`. `TestAWipedNodeWaitsLikeARestoredOne` used to require the unsafe start, and now requires the wait. So do three tests on real processes that wipe a node during a full stop, which then give the word.

**Cost.** A node that is wiped during a full stop holds the network until `resume`. For a certifier or replica, the word on that one folder is enough. While the network runs, a wipe costs nothing new.

**Not covered.** A gateway or checker whose folder is read-only cannot note anything beside `data/`. It does not start without a writable volume there, but a new one passes for its own.
