# One way to build a round

## The problem

A replica has to speculate, drop speculation, commit, follow, restart, catch up from an old disk, repair damage and hand a range to a new shard. Public failures of such systems cluster where two of those were separate code: a conflicting request left out of the tree but kept for replay, an applied position saved apart from its data, a late write from an abandoned round. So the aim was to have as few paths as possible, and to run the rare ones all the time.

Most of this entry is argued, not measured. Where there is a number, it says where it came from.

## What was chosen

**Two functions.** `build` turns a stretch of the log into an overlay, whoever asks. `restore` throws away everything in memory and loads a tree at one certified round. Starting, falling behind the leader's log, a checksum failure and a root that does not match all call `restore`.

**No applied position is stored.** Each subtree on disk knows the round that it is whole at, and the certified round gives the log position. There is nothing to keep in step.

**An overlay is named by its parent, its round and its cut,** not by a header hash. A new ballot that certifies the same cut under another header reuses it. Marked log positions never change, so the name is sound.

**Slices refer to spends; they do not carry them.** A witness part names each new leaf by log entry and slot, 4 bytes in place of 64, or 162 with the signature.

| Option | Cost at 150,000 a round, to each of seven | Why not |
|---|---|---|
| Whole spends in the slice | 24 MB, and the signature checks after the close: 0.45 core-seconds at 3 µs | On the critical path |
| State ID and payload, looked up in a set of verified spends | 9.6 MB and 150,000 map lookups | A certifier that forgets the lookup signs an unsigned spend |
| References | 0.6 MB | Chosen. A leaf can only come from a spend that this certifier verified |

**Proofs go out oldest spend first, paced at 2 µs each.** The p99 is set by the spends that arrived in the first hundredth of the round. One that arrived half-way has 500 ms in hand. On paper, making, sending and verifying a round's proofs was over 2 core-seconds, and a quarter of a second was all there was between the close and the target. Ordering takes that work off the p99 and puts it on the median: at 150,000/s the first quiet run had p99 1,237 ms and p50 917 ms, where instant delivery would have given a p50 of about 700 ms.

**Followers replay a quarter of a round late, with the leader's buckets.** They would otherwise compete for cores at the worst moment, and triple the bucket reads on a shared disk. They check each bucket against their own chain hash, and read it themselves if it does not come.

**A spend is screened against one snapshot, and screened again if a round is applied meanwhile.** Screening runs in a job, and the map of pending states is on the loop. Between them a round can move a state from pending to spent, and the spend would be told *accepted* when it had already lost. Keeping resolved states pending for a few more rounds also closes the gap, but only if no job is ever slower than that, which a paused process breaks.

**A new shard follows by leaves.** Before it has a log, it fetches each round's leaves from the old shard and builds the same overlay from them. The alternative, copying after the split, would stop the range for as long as the copy takes.

## What it costs

- One damaged bucket reloads the whole tree, which takes as long as a restart, and a leader hands over first. Repairing one subtree in place would be quicker, and would be a second path that almost never runs.
- There is no checkpoint of the tree. Every start rehashes all leaves, and so proves the root.

## Wrong guesses

- I expected the first run of the replica against the real certifiers and log to fail in many places. Its eight scripts passed at once, which proved little: the simulation then found stalls that they had missed, such as a round dropped on a full disk and a copy stuck across a split (see [simulation](simulation.md)).
- I sized the queue to a gateway for steady flow. A round's proofs are 150 MB, and when the gateway was slow, 10,243 messages were dropped in 25 s; the gateway sent the spends again, which made more proofs. See [peak load](peak.md).
