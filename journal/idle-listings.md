# An idle replica's listings

## The problem

One idle replica listed its bucket about 40 times a second, or three million times a day, and a listing costs twelve times a read. The newest base of each of 256 subtrees took three listings to find, on every pass.

| Listings a second, one idle replica on MinIO, over 90 s | |
|---|---|
| The seventh release | About 40 |
| With the answer kept for five minutes | 17 |
| And found in one request | 0.9 |

S3 lists a thousand names a request, whatever their folders. So one walk of `bases/` replaces 768 listings, for mirrors too, which looked every minute. A folder has no such call, and its listings are free, so it is read as before. So is a bucket with over 8,000 bases, until it is pruned.

## The same mistake, with age

Those 90 s are of a new network. Three sweeps also list every folder of a thousand rounds, over and over. By calculation, a month of idle history was three million listings a day again.

| Option | Result |
|---|---|
| Sweep more slowly | A lost round in a year's archive would be found in nine hours, not 35 minutes |
| Read one byte of each pack | It was in use for spends. It missed a pack that was cut short, and idle folders have no pack |
| **Skip a folder that lists the same names and sizes as when it was found sound** | Chosen. One walk covers a million pruned rounds, so a year takes five minutes |

The reading of old spends also jumps over folders that have none, takes two listings for a folder in place of eight, and rests a second after them. With folders of 20 rounds, `TestAnIdleReplicaListsLittleAndStillFindsWhatOldFoldersLose` counts 8.5 listings a second before, and 1.3 after. The first guess was under 1. What is left is mostly that reading, which by its pace stays under about two a second.

A bucket that is never pruned still costs a listing for each thousand rounds on every pass. An object that is lost, mended by another replica between the walk and the look, and lost again before the next pass, is found only by the slower reading.

## Every replica sweeps the spends

Only the writer did, to save requests. But the leader may be the one replica that cannot reach the archive, and in an idle shard nobody stands in for it. With three replicas at 150 spends a second, `BenchmarkArchiveRequests` counts 98 requests a second before, and 112 after.

## Spends that are given up

A restarted replica read the spends of every run that its log reached, which can be days. One in cold storage is an error and no hole, so the archive never became current, and the seats kept everything. A deleted one was written again. All lanes now share one reading of `spends-from.txt`, and look again before they call a failure a hole. The same mistake was in the prune, in `archive set`, in a lone replica's reading before it loads, and in the test of whether a gap is a loss, which opened the oldest pack.
