# Backing up a replica that is running

## The problem

The leaf store reuses blocks in one file, so a copy taken over some seconds mixes a manifest with pages of later runs. The replica also lives under a memory cap, on a machine with little processor time to spare at peak.

## Decisions

These were argued, and only the chosen form was built.

**The replica serves pages, and another process does the rest.** The leaves up to a certified round never change, so the replica needs no snapshot and keeps no state for a backup. Pinning blocks for a file copy would have grown the store by all that it rewrites meanwhile. Hashing, verifying and writing happen in `keelstone backup`, outside the cap, where the operating system can lower their priority. The replica reads one page of 16,384 leaves at a time, and declines to start one while it builds a round. Statelessness had a side effect that we then tried: a backup finished, and restored, across a `kill -9` and restart of its replica.

**The history is copied as a file.** The first plan was to page rounds out too, which needed a second stored encoding of a round. The history's file only grows, so the command reads it up to the round that it wants, and verifies each certificate.

**Who may ask: whoever can read the node's key.** The admin port gets opened for Prometheus, and the leaves are the whole list of spent states. A Unix socket in the folder would have used file permissions directly, but its path is limited to about 100 bytes, and a socket left by a kill upsets tools that copy folders. So a request carries a MAC under the node's key.

**A stopped node is copied whole.** The first plan was one form for both cases. But leaves on disk trail the certified rounds by up to 40, and only the log has the rest, so a network restored from such backups could never have reached its own newest root. A test now stops a one-replica network, deletes every folder, restores them and spends again.

**`check` runs the real recovery code on frozen files.** Opening a store or a log removes or recreates what is damaged. `disk.Frozen` keeps those changes in memory. Recovery also hides what it can survive, such as one bad copy of a cell or of a log header, so each package has a small `Inspect` that reports it. A restore runs the same check on its staging folder.

**No command restarts a shard that has lost every replica.** It could only do so by forgetting spends that clients hold proofs of.

## Measured

990,000 leaves, an idle network and `--rate 0`, on six cores of a 32-core machine whose load average was over 100. Three runs each.

| Thing | Figure |
|---|---|
| Backup | 71.3 MB; 1.71, 1.05 and 1.20 s |
| The replica's processor time for it | 0.54, 0.26 and 0.27 s |
| The command's | 1.01, 0.89 and 0.97 s |
| Restore, with its check | 0.40, 0.44 and 0.37 s |
| `check` | 0.10, 0.13 and 0.09 s |

So the default rate should cost the replica about a quarter of a core, and take four minutes for 200 million leaves. That is a projection: no backup has been timed at peak load. The uncapped replica's peak resident memory went from 123 to 299 MB over the three runs, which is within the 256 MiB of garbage that its collector allows.

The first restore committed each subtree by itself. Those 256 rounds of syncs took over 8 s for 20,000 leaves while the disk was busy. It now commits once.
