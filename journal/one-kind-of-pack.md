# One kind of pack

## The problem

Two lines of work had each invented packs. The seventh release moved a folder's small objects into `pack.zip`, inside the folder's bucket. The prune writes `pack`, an object of the archive's own format, in any bucket. Together they had two writers, two rules for which copy wins, and a rule to keep each out of the other's folders.

## The numbers

One shard with a leaf in each of 2,000 rounds, in a folder, read through a bucket that counts. The rounds have their roots, so each is 9 KB. Counts only, so one run.

| Calls to the bucket; bytes | Loose | `pack.zip` | `pack` |
|---|---|---|---|
| One round, by a new reader | 2; 9 KB | 2; 9 KB | 2; 25 KB |
| All rounds, as a recovery reads them | 2,207; 18.4 MB | 2,207; 18.4 MB | 234; 22.9 MB |
| The leaves since the base | 2,072; 0.31 MB | 2,072; 0.31 MB | 83; 0.55 MB |

About 200 of the 234 and 65 of the 83 read ahead into the last folder, which is too new to pack. So a thousand packed rounds take about 15 calls.

A zip saves no call, as the archive cannot see it. On S3 it would add some, by reading its code: a loose file wins, and then a mended one, so each member costs two misses and a ranged read, after 55 KB of index for a new reader. That is about 6,600 requests for the rounds above. Its guard against a writer that takes a freed name deletes temporary files, which S3 does not have.

So `pack` stays. It costs 16 KB more for a lone round, and a quarter more bytes in a recovery, for a ninth to a twenty-fifth of the calls. The zip's writer and the mending of its index are deleted. Zips are still read.

## What the zip had, and `pack` now needs

- **No timer.** A default network archives to a folder, and nobody prunes it. So there the replicas run the prune's own step, and delete. In a bucket they have no such right.
- **A pack that cannot be read at all.** The old test of that failed with `pack`, for two reasons. Each salvage counted as a good read, so the verdict of a bad sector was forgotten, and five of six listings failed. And a reader that does not retry could not list the folder. The index now has its own count, and every reader waits for that verdict, 3.5 s once.
- **A pack that a tool has copied, or whose writer was killed,** is synced and given its mode before anything is deleted on its word.

Packing a thousand objects of 64 KiB holds 128 MB for a moment, where the zip streamed. A packer that is killed leaves a `.tmp` file of up to half that. One that hangs between its reading back and its deleting may delete an object that was put back meanwhile, if the pack was damaged in that time. So it reads the pack once more afterwards, and writes again what that has lost. Only if it is killed just then is the hole left for the sweeps to report.

On real processes, a network of the seventh release with zips ran on until it had packs beside them. After a prune, `archive check`, a new mirror and `recover` passed.

## Not taken

Turning old zips into packs would let a folder be copied into a bucket as it is. But a zip also holds gap markers and members that were mended, and a listing would need a new order to miss neither. That is risk for every old archive, to spare a few one `unzip`.

## A replacement that a pack hides

A whole copy in the pack wins. An interrupted filling of a gap leaves whole runs inside it, which get packed, and a later filling may divide the rounds otherwise. Its write then had no effect, and the chain could break after the packed run. Failing every such write was the first fix, and would have stopped a `recover` that the packed run served well. It now fails only if no run follows.
