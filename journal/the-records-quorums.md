# The record's quorums

**Its rules for unsure seats and sure holders are gone.** [Generations](generations.md) replace them.

**The problem.** [The record](a-sequencer-on-a-lease.md) needed four of seven candidates, and all seven beside an unsure seat. That stopped rounds which the promises allow ([minorities](bugs/minorities-hold-most-candidates.md), [a split](bugs/record-moves-to-an-unstarted-shard.md), [a wiped seat](bugs/wiped-seat-waits-for-every-candidate.md)), and still allowed [two](bugs/recover-counts-a-wiped-seat.md) [forks](bugs/empty-holders-vouch-for-a-wiped-seat.md). This entry replaces that one's paragraphs on holders that forget, and on recovery.

## Which replicas

| Option | Verdict |
|---|---|
| Seven candidates from three shards | Minorities of shards of five still hold four |
| A majority of all replicas of three shards | One dead shard and one more replica of each other stop it, and so does one large shard alone |
| No record while five seats are sure | The next wiped seat would have to hear every holder. It also gives up the guard against a third seat on a snapshot |
| Drop dead holders from the set | Does nothing for losses that come together |
| **A majority in most of the first one, three or five shards** | Chosen |

Two quorums share a shard, and so a replica of it. A majority of every shard is a quorum, whatever the sizes. Every replica of those shards is a candidate, so one is always left to stand. Five shards, and not seven, keep a round at 15 copies with shards of three.

## Whose word counts

A *sure* seat has its lock and promise. A *sure* holder has the record and its promise. A holder starts unsure, and draws a number for its life. The sequencer repeats that number once it has recorded and certified a round, all after it first heard it. The holder then has that record or a later one, which covers all that it may have lost. Nothing of this is stored, so no copy of a disk can pass for sure.

Each step (the statuses, the locks, the commit votes) needs five seats, a quorum of holders, and one of: **(S)** five sure seats; **(H)** a quorum of sure holders, and every holder in most of their shards; **(A)** every seat and every holder, which is now deleted, [for replicas](bugs/restored-seats-fork-just-after-a-grow.md) and [for a recovery](bugs/recover-from-before-a-grow-forks.md). Once a ballot's statuses are S, its later steps also count as sure [a holder that has run since it opened](bugs/liars-that-never-lock-stop-restarted-holders.md).

## Why it is safe

Let ballot b certify a round, and a higher ballot c choose its base. Holders are read only after five seats have promised, and commit votes are asked for only after the write.

| b | c | Why c builds on the round, or b fails |
|---|---|---|
| S | S | They share an honest sure seat. It locked before it promised, and shows the lock |
| Any | H | They share a holder that is sure when c reads it. If b wrote first, it shows the record. If not, b's commit votes came after five promised c, so b is not S. Then b has a sure quorum, or every holder, and one that c read refuses it |
| H | S | They share a holder that is sure when b writes. If c read first, it refuses b. If b wrote first, it shows the record, unless it has restarted since. c counts a restarted holder only if it had met that life before it opened. b counts an unsure seat only if it had met that life before it wrote. So the seat that they share locked and promised in one life |
| Any | A | One surviving lock or record is enough. If none is left, the round is only on nodes that [the unsure seats must have heard](bugs/seven-seats-and-empty-holders-fork.md) |

The table assumes that a node which is sure again has not forgotten a promise that c still counts. It became sure through a round that was recorded after c opened. c's read then shows a record that it did not have at its opening, and c gives way to a new ballot, which asks everyone afresh (`readIsStale`).

**The operator** runs the same code. It may have no quorum left, so it needs only enough holders that the survivors which it misses are no quorum. H keeps its full meaning, so with the quorum lost, a recovery needs S or A. A later ballot with H must use a survivor that has the operator's record, or a new replica, which is sure only after a later round. So a false verdict that the record is lost costs only time.

**A move** still names both sets first. It starts once the new set has a quorum, and each shard can spare as many as before. The wanted set follows the certified cut, not the roster.

**The sixth release's records** name seven replicas, one to an entry. Today an entry is a shard's names with commas, so an old set reads as seven groups of one: the same majority as it was written with. It moves after the first rounds. No file changes its version.

## The wait that safety needs

There are two, and both take an unsure seat that is needed to make five.

Most of the holders' shards have a silent replica. With two shards, that is one replica of shard 0, and shard 1 waits too. Holders are names, and `move` keeps the name. So of replicas a, b and c, the new b and c may have recorded a round, while a and the old b run on behind a cut, both sure. To them that is only a dead c. Counting the new b only once a quorum of the old has agreed would end this wait, but `move` could then never mend a shard that has lost its majority.

Two seats are silent, a third is wiped, and no quorum of holders has kept running. That is byte for byte what theme 73 shows, where the holders have lost a round that only the silent seats have. So rounds wait for a seat, or for `resume --last-state`. The sixth release went on once every candidate answered. Stamps on replicas would end the wait after a plain restart, but a snapshot would defeat them, and they were not built.

## Limits

These are from reasoning. Replicas that were replaced and run on have [an entry of their own](bugs/given-up-replicas-certify-a-rival.md), which adds a third wait.

- **A snapshot of a replica's memory** keeps its word that it is sure.
- **Before the first round,** a ballot does not reopen for holders that it has not met.
- **The argument is informal.** `TestExplore` does not model the holders. Its weakest step is b under A, if every holder that c read is restored between c's read and b's write.
- **A growth from three replicas to five** leaves the record on the three until a newcomer answers. If two of them are lost before that, rounds wait until one is moved.
- **During a rolling upgrade** of three shards or more, a sequencer of the sixth release does not understand today's sets. It goes on only with five sure seats, and its first rounds wait for no holder.

## Wrong guesses

- **Reading the survivors cures the recovery.** That was the first, unreleased fix. On one shard there are none, and it still forked.
- **A sure quorum is all that H needs.** Writing the table showed three orders of restarts in which both ballots pass. Hence the rules about lives and stale reads, which have unit tests but no simulated fork. The tester of this change (a model) then saw that a moved replica's old machine makes a second sure quorum. It forked on real processes, and again when a first cure took one shard's three names for three whole shards. Hence the whole shards, and no H for a sequencer that cannot take the roster.
