// Package leafstore keeps the tree's leaves on disk. It is built for uniform
// keys that are written once, and read back a bucket or a subtree at a time.
//
// Each of the 256 subtrees is cut into partitions by 24-bit ID prefix. A
// partition's leaves are in three disjoint places: a large sorted base run, a
// small sorted delta run, and a memtable. A bucket read therefore costs at most
// two disk reads. The memtables together are a fixed fraction of the store, so
// the bytes written for an insert do not depend on its size. Leaves that linger
// in a memtable are also copied to a journal.
//
// Each insert earns a fixed allowance of writing. Flushes of memtables into deltas,
// and the journal, take what they need of it. The rest goes to merging deltas into
// bases, and either kind stops in mid-run where a round's allowance ends.
//
// Runs and the journal are lists of equal blocks in one direct-I/O file, and
// blocks are reused, so steady work changes no file-system metadata. The
// manifest, a [disk.Cell], names them all, most by way of their run's index, and is the
// only commit point.
//
// Invariants:
//   - A partition at round r holds exactly the leaves in its range with a round
//     up to r. A subtree's round is the lowest of its partitions'.
//   - A page is written once, and synced before a manifest names it.
//   - A block is reused only when neither the stored manifest nor a reader
//     refers to it.
//   - A page's checksum covers its run and position, so a stale page in a reused
//     block is damage like any other. Damage is never returned as data.
//   - Pages that fail to read stay in the manifest until a checked copy replaces them.
//   - After a failed sync nothing more is written.
//
// All methods are safe for concurrent use, and no goroutine outlives a call.
//
// Limits:
//
//   - Each commit writes the manifest: under 2 MB at four billion leaves. There, at under
//     about 2,500 inserts a round, that can be more than the round's own share.
//   - Under 17M leaves the memtables keep their least size, so an insert costs less,
//     and more as the store grows.
//   - A single 24-bit prefix is never divided. IDs ground to share one make its merges
//     larger, and those are done in one round if its memtable passes a quarter of the
//     whole. Each such ID costs 17 million hashes and a spend, and is read in bounded
//     memory.
//
// The layouts are at the top of page.go and manifest.go. A store of version 1 or 2 opens as
// it is, and becomes version 3 at its next commit.
package leafstore
