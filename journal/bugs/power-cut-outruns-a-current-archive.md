# A power cut with one lost shard ended that shard for good

**Found by** reading (the manual called it "the window of loss"), and shown on real processes by the core's tester (a model).

**How it showed.** Every node was killed as a client got its proof, and one shard's disks were destroyed. The archive was `current` and never failed. `recover` refused: "the archive has no leaves/…, and no checker has kept them". For one leaf, no state of the shard could be proved or spent again.

**Cause.** A proof goes out before its round is archived. In between, the only copies were the shard's disks and the seats' memory. That memory also evicted its oldest slices when it was full, and let go of a slice on one replica's word about any place.

**Fix.** `certifier/check/kept` is now on disk.

- A seat syncs a step's spends before it attests. Five attestations then mean three honest disks outside the shard, before a header can even be prepared.
- It deletes them when a majority of the shard's present replicas report that round read back, with bases, at the place that the roster names.
- Nothing is evicted. A shard's room is the disk's free space less what the shard holds, so no shard takes over half, and no division among shards is needed. With under 256 MiB of room the seat says so in its Echo, and a leader with fewer than five seats that have room refuses new spends as *full*. Accepted spends may use all but 16 MiB.
- A file holds eight rounds of one shard, and its name says which. So there is no index, a start reads nothing, and deleting needs no read: no failed read can delete anything. A failed write stops the node, and a full disk is waited out.
- A seat keeps nothing for a round over a minute past the newest certified one. On disk, a lying replica's round 2^60 would otherwise use up its shard's room for ever.
- `checker remove` waits for the archive, since nobody asks a removed checker.

**Not chosen.** Holding proofs until the archive has the round: an outage of the archive would stop the network, and a round could still be certified without its leaves. One journal for all shards would need fewer syncs, but a dead shard would pin every file.

**Tests.** `TestEveryAttestedStepIsKeptUntilItIsArchived` and its neighbours in `check/keep_test.go`, `TestACheckerIsNotRemovedWithWhatTheArchiveLacks`, the simulation's theme of power cuts, and `test/faults --power-cuts`.

**Runs.** 120 seeds of the theme passed, and it caught each of four planted bugs at its first seed. On real processes, 51 power cuts that each destroyed a shard passed the promise checker and a mirror, four of them with checkers. Forty of those were on a file system in memory, where only the fault controls lose writes. Seven more episodes timed out before their power cut, at a load average near 900: six while the bases were being written, and one in a split.

**Cost.** Only with an archive.

- Each seat writes 162 to 170 bytes a spend, and each step waits for one sync, or two in every eighth round. Checkers need a disk.
- With every certifier's syncs slowed by 0.7 s, at 40 spends a second, 11 rounds were certified in about 30 s against 14 with no archive. Both refused 60% of the spends, and neither let an accepted one expire. At 0.3 s all were certified. That was one run each, on a heavily loaded machine.
- An outage of the archive that outlasts the seats' disks refuses spends. Seats also hold everything until the replicas' first reading after a start has ended, which takes six minutes for 200 million leaves. Releasing on the newest run alone would be cheaper, but after a move of the archive it would free the only spare copy while the new place has no bases.
- A release needs most of a shard's replicas to reach the archive.

**Wrong guesses.** I first took the later of two copies of a step, which lets a torn second write hide an attested first one. Now any whole copy will do. My first file names made a test that fails each kind of write once see every file as a new kind, and it ran until it held 28 GB.

**What is left.**

- Leaves from before the first `archive set` are only on the shard until they are copied. I think that cannot be closed: what survives holds only their hashes, and seats that kept everything with no archive would be an archive. Nobody else has checked that argument.
- A replaced certifier takes its copy with it, unless its `data/kept` is copied. `certifier replace` does not wait for the archive, as it may be the answer to a stolen key. It takes three such losses within one outage, beside two liars.
- `keelstone check` does not read `data/kept`. Damage there costs that seat's copy of up to eight rounds, unnoticed.
- Replicas do not fill a gap in the archive's signed spends from the seats' copies. Only `recover` reads those.

**Measured afterwards,** with the other fixes of the same day in the build: at a steady 100,000 spends a second with an archive, three alternating runs gave a median p99 of 1,101 ms against the release's 1,103, and the same processor time within 1%. [Performance](../what-the-fixes-cost.md#keeping-spends-by-itself) has the runs. Neither the peak nor uneven traffic was measured.

**Checked by a new tester (a model).** No certified spend was lost in its runs. The argument about leaves from before the first `archive set` holds, but until that archive is `current` later spends cannot be recovered either, as a recovery needs every leaf. It also found a cost that was not foreseen: seats' disks now hold up attestations, while rounds go on using up deadlines. A stalled or slow checker's disk can so make accepted spends expire, and a checker that is short of room keeps its shard. These are open. The fix stays, since the old bug lost certified spends.
