# Recovering a lost shard: the data

The restart of a shard's log is a separate decision. This is about where the leaves come from. [A later entry](reading-a-damaged-archive.md) has what a review changed.

## The problem

A shard that lost its three disks was gone for good, even with a backup of every leaf. The archive holds nearly everything, but a round gets there a few tenths of a second after its proofs reach clients. To go back to the archive's last round would break those proofs, and let their vouchers be spent again.

## Keeping the last seconds

| Option | Cost | Verdict |
|---|---|---|
| Hold proofs until the round is archived | An S3 write in every wait, and an outage stops the network | Rejected on paper |
| Checkers write spends to disk | 25 MB/s on each seat at peak, beside its syncs | Rejected on paper. It would close the window of a power loss that also destroys a shard |
| Checkers copy out leaves, 72 B each | A copy for each spend, and no signatures, so each recovery leaves a gap | Rejected |
| Checkers hold on to the buffers that the spends came in, and each part's references | 8 to 9 ns a spend (`BenchmarkRound`), and about 170 B until it is archived | Chosen |

A checker does not learn which step a round took, or whether a prepared round will be certified. Teaching it would have tied it to the voter. So it keeps every attested step, and is asked by the digests of the roots before and after. Untaken steps, rebuilt slices and locked rounds then need no case of their own.

The bound is a quarter of the node's share of its machine. A fixed 1 GiB is 40 s at peak, too short to page anyone. The largest shard gives way first, so a busy shard cannot push out a dead one's last seconds.

The design did not mention rounds. Shard 0 archives them, so if every shard is lost, the last few exist only where certifiers heard them. Voters now keep 4,096.

## Getting them to new replicas

| Option | Verdict |
|---|---|
| The command builds each replica's data folder | 14 GB a replica to copy by hand, at 200M leaves. Kept only for `--backup`, and then for one replica |
| Replicas ask the checkers themselves | Nothing could be checked before the roster changes, and the archive would still have a gap |
| The command completes the archive, and replicas load only that | Chosen. The folders are a few KB, and the archive ends whole as a side effect |

The command reads every leaf once before it changes anything. That doubles the reading, but it is the only way to say "this object is damaged" while the old keys are still in force.

Three seats that agree on a slice include an honest one. With fewer, or if any differs, the versions are tried against the roots, leaving out each set of seats in turn. A first draft tried each single seat's word, and failed when each round had a different honest witness. Signatures are checked apart, since no root covers them: a liar could otherwise put right leaves with wrong signatures in the archive, and stop every mirror.

A locked round's spends cannot be archived before it is certified. They are saved in the operator's folder, so that the checkers' memory is not needed once the roster has changed.

## Measured

One shard of 20M leaves, three replicas, a folder archive, all on one 32-core machine at a load average of 170 to 230. The archive was taken away 4 s before the loss, under 30,000 spends a second. Seconds from the loss:

| Run | Spends from checkers | Checked | Restart certified | Takes spends | One replica's restore, and its tree |
|---|---|---|---|---|---|
| 1 | 120,200 | 20.5 | 21.6 | 30.4 | 4.5, 3.0 |
| 2 | 120,607 | 21.5 | 22.5 | 30.5 | 4.4, 2.8 |
| 3 | 150,503 | 25.9 | 27.1 | 38.6 | 5.1, 4.6 |

About 20 s of each is the silence that certifiers require. Ten times the rest gives 2 to 3.5 minutes for 200M leaves, which is a projection, and leaves out the link to an S3 server.

## On real machines

Twelve machines, with MinIO frozen for the last 4 s before each loss. The replicas were frozen, then killed and wiped: no machine could have been had in place of a destroyed one.

| Load | Lost | Spends that only the checkers had | Takes spends again after |
|---|---|---|---|
| 50,000 a second, four shards | Shard 1 | 49,926 | 35.1 s |
| The same run | Shard 0, 3.2M leaves | 50,474 | 30.9 s |
| 35,000 a second, one shard | Shard 0, 200.7M leaves | 139,541 | 213 s |

In the first run the promise checker passed a record of 875,774 spends and 977,504 proofs, a tenth of the load, and a mirror found no gap. The last run's record was not checked.
Of its 213 s, 20 were silence, 32 the command's check, and most of the rest three replicas reading 13 GB each from one server. Its first bases had taken 9 minutes to write.

## What failed

- The command looked once, checked leaves for minutes, and then published. Replicas that came back meanwhile were shut out while serving. It now looks again, which costs a shard other than 0 eight more rounds.
- It believed a seat's count of spends, so one liar could feed it 8M for each slice. The header's count now bounds that.
- New replicas first wrote their generated genesis, as any empty replica does. They then wanted every run since round 1, while the command had checked the bases. Tests passed, because their archives began at round 1. A restarted shard now skips the genesis, and the genesis stands in only for a base that is not written yet.
- `status` called the archive current before any shard had reported. The first timing run trusted that, and destroyed a shard with nothing archived.
- The fault scenario allowed expiries only until the network had healed. While shard 0 is lost no round passes, so the lost log's deadlines fall after that.
- The promise checker takes a later position's round as proof that an earlier one was passed by. Across a lost log that is false, so it is told when each shard was lost.
