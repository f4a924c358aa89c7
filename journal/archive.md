# An archive that is written from the log

## The problem

A regulator could not check that owners signed, since spends leave the log within a minute, and nothing off the replicas had the newest leaves. The copy must cost a round nothing, survive ten minutes of outage at 35 MB a round, and stay one history through changes of leader and splits.

## Decisions

[Reading the archive back](archive-read-back.md) later changed how long the log is held, who writes first bases, and what replicas tell each other.

**A run is named by its first round only.** The first sketch named it FIRST-LAST. Then an old and a new leader can write 10-12 and 10-15, both succeed, and readers must reconcile overlaps. With one name for each starting point, create-if-absent picks one chain, and a mirror follows it with a GET and no listing. Spends are named by both ends and written first, so a loser leaves a harmless orphan.

**The source is the log.** Three were weighed on paper. Keeping applied rounds in memory takes 21 GB in ten minutes at peak. A spool on disk adds 234 B to the 950 that each replica writes for a spend, always, for an outage that is rare. The log already has the bytes, and needs only a hold.

The catch is that the log does not say which spends won: a state may already be in the tree. No leader logs such a spend, but an object is for ever, so that was not good enough. Notes of the exceptions would have needed their own crash story. A point read for each spend takes 10 s a round at peak. What worked is to keep only the number of leaves that each round added. If it equals the number of distinct candidates they all won, and if not, the leaf store is asked. After a restart one pass over the store gives the numbers back.

**No messages between replicas.** Followers learn how far to hold their logs by looking at the archive, and write if it stands still. That also covers a leader that was rebuilt without the old log, which a "leader only" rule would turn into a gap.

**Bases are by subtree, each at its own round.** One base for a shard at one round needs a job that outlives changes of leader, and means nothing after a split. A leaf names its round, so any base also gives every earlier round, and an imported genesis needs no object of its own.

**A gap stops a mirror.** Passing it quietly would let an operator with five certifiers hide an unsigned leaf by pretending to an outage.

**A mirror serves through the real gateway,** playing one replica of each shard. A second implementation of the API would have had no tokens, limits or streams.

**No metadata service.** Credentials come from the environment or AWS's shared files. Off Amazon, the usual chain sends requests to a link-local address and waits for them.

## S3's documents

| They say | So |
|---|---|
| `If-None-Match: *` gives 412 if the key exists, and 409 if another write is under way, which should be retried | The client library retries neither, so `Create` retries 409 itself. MinIO never sent one, so a proxy in the test does |
| The same header on a multipart upload is checked at the end, and 409 means starting again | Every object is one PUT. Bases are cut into parts of 9 MB |
| A listing has at most 1,000 keys a page | Names have three levels of at most 1,000. The test lists 1,010 |

The library's source shows that it retries 500, 503, 429 and `SlowDown` with backoff; the test injects two of those. Amazon's own service has not been run against.

## Wrong guesses

- The first test of a split expected every certified spend to be answered as bound. Those that the split's own round certifies in the ceded range are told to ask again, so the archive held "extra" leaves. The archive was right.
- A split, an outage and a restart together looked too rare to handle: the old shard had dropped the leaves that it needed to count. The simulation's new theme showed 18 gaps in 112 runs, most of them that. The range is now kept until its round is archived.
- A replica first started the archive itself if it found none. An unmounted share leaves an empty folder, so each replica would have kept its own and called it current.
- A server that hangs, unlike one that refuses, left two minutes between a replica's looks, and those counted as the chain standing still. A follower stood in at once, and a rebuilt leader could have marked a gap before its followers had their turn. Only a real ten-minute outage showed it.
- `archive set` was the first roster change that adds no node, and the operator's staging folder was only ever made by writing one.

## Runs

The aim was at most 20 ms more at p99, at 150,000/s. That is neither shown nor refuted: the machine's load average was 40 to 450 throughout. Runs of 15 to 20 s on 5M leaves alternated, most of the later ones at a raised priority.

| Archive | Runs | Refused spends | p99 of the others, ms |
|---|---|---|---|
| None | 11 | 7 | 1,091, 1,126, 1,393, 1,690 |
| A folder | 10 | 5 | 1,080, 1,167, 1,275, 1,347, 2,048 |

A profile at 40,000/s put the archiver at 0.79 of the leader's 20.95 core-seconds, for 519,000 spends. It should be measured again on a quiet machine.

A mirror pinned to four cores was at most 2, 2 and 3 rounds behind the gateway, sampled several times a second, in runs that certified 150,000, 118,000 and 131,000 a second.

In the ten-minute outage 2.8% of spends were refused, at load averages of 80 to 200 and with no run to compare. On the simulated clock, the same outage refuses none.
