# Marks bind the entries

**The problem.** A mark named only a position. So a replica that had been granted a term could send a follower [other data at an earlier leader's positions](bugs/any-replica-can-speak-as-leader.md#still-open), and accepted spends were lost. A replica that lies is outside the fault model, but this was a known loss.

## The design

Each entry has a **link**: the SHA-256 of the link before it, its position and its data. Each replica hashes an entry once, and stores both links in the record's header. An acknowledgement, a mark and a grant each sign a link. The rules are in `shardlog/links.go`.

- An append names the link before it. A follower whose own differs has been lied to, by this leader or an earlier one. It drops its entries back to what it can vouch for, and Raft sends them again.
- A follower stores an entry only if its log can then still come to hold the marks of **three** of the leader's grants. So it stores nothing of the new term until it holds them. Nor does it take an entry for marked before that, by an append, a snapshot or a request to cosign.
- A seat notes a mark only beside an acknowledgement of the same link. So the leader marks the last committed entry that a follower has named. If the leader's own disk is the slower one, some entries wait for one more of its syncs.

**Why three.** Five seats noted the last accepted mark, so with honest seats one of any three grants is of that mark or a later one. A later one of an honest leader descends from it. Grants that the follower cannot verify do not count.

**Old data.** An entry or a mark of an earlier release has a zero link, keeps its bytes, and is checked by position. The first new entry starts the chain. A replica that has copied a tree takes its cut's link from its leader, or from its own grants.

## Cost

`go test ./internal/consensus/shardlog/wal -run '^$' -bench Link`, on one core of a shared Xeon with SHA instructions, worst of three:

| Entry | Time | Rate |
|---|---|---|
| 160 B, about one spend | 291 ns | 0.55 GB/s |
| 64 KiB | 45.8 µs | 1.43 GB/s |
| 1 MiB | 731 µs | 1.43 GB/s |

150,000 spends of 162 B are 24 MB a second. That is 17 ms a second on each replica's loop, or 1.7%, if one shard takes them all. It was not measured on a loaded network. A record's header grows from 128 to 256 bytes, in records that are padded to 4 KiB.

## Options

| Option | Why not |
|---|---|
| Hash from a certified cut that the mark names, and leave the log's format alone | A replica that has copied a later tree cannot compute it, and may have the only copy. Each start would hash the tail again, and stall on a damaged entry |
| A sum of the entries' hashes, which needs no order | A liar can solve for it |
| The entry's CRC | The same |
| Each leader signs its own entries | The liar may be their author, in an earlier term |
| Require all five grants' marks | Built first. One seat may hold a mark that was never accepted, and that every log has replaced after an old disk. Beside two dead seats that stops an honest shard. It also gains nothing, as a follower with an old roster must do with three grants anyway |
| Hash in the vetting job, or at admission | Takes 1.7% off the loop. It needs a second hash to chain the digests. Not built |

## What remains

**A leader's own term** is [closed](a-leaders-own-term.md) too. That changed what a link hashes, what a grant names, and when a follower drops entries.

**A second liar.** A lying seat's grant can be one of the three. A second replica can acknowledge anything.

**A mark that nobody holds** stopped a shard within the fault model. It is [closed](reviews/marks-and-forgotten-answers.md#a-mark-that-every-log-replaced), and so are [two stalls that were left](a-leaders-own-term.md#two-stalls-went-with-it).

**A follower that was fed forged entries** may apply them, if a round with the true ones is certified first. It then misses the round's root, and takes the subtree from a peer.

## Evidence

`TestALeaderThatLiesLosesNoAcceptedSpend` was an expected failure, and passes. With the data left out of the link, the simulation's theme 91 fails on 8 seeds of 40, four of them with an accepted spend lost. With it, none fails. `test/planted/links.go` takes each rule away in turn. The log's own storm, with old disks and lying seats, passes 2,000 seeds.

**What failed.** A leader that had copied a tree, and had no entry after it, did not know its cut's link. It broke the chain there, and one follower never caught up, on one seed of 2,000. Hence the link from its grants.
