# A sequencer's takeover missed its mark on a busy machine

**Found by** a run of CI, with all stages side by side.

**How it showed.** In `deafen-sequencer` and `lose-each-shard`, a round was 2.02 s late. The mark is 2 s. A later run, under more load, had 3.08 s.

**A wrong guess.** The same figure twice suggested one timer. But the logs show different stories. The deaf sequencer first had to notice its silence, and its successor took 0.69 s from standing to sequencing. After the lost shard a successor stood in 0.38 s, and took 1.06 s. Replicas there measured their own delays at 90 to 355 ms.

**Cause.** Fixed waits leave little of the mark. A deaf sequencer yields after 1 to 1.2 s, and a ballot's first round waits up to 0.5 s for a missing shard. The syncs and turns on a core of a takeover and a round must fit in the rest. How much of this a client sees depends on when in a round the fault strikes.

| `deafen-sequencer`, one shard, four crowded cores | Lateness in four faults |
|---|---|
| The disk as it is | 1.79, 1.66, 0.67 and 0.51 s |
| 150 to 250 ms added to each sync | 1.92, 1.95, 1.64 and 1.28 s |

So slow syncs alone did not repeat the failure in four tries.

**Fix.** CI runs this stage with nothing beside it, as it does the loss of a site. The mark, seed and load are the same. The product is unchanged, and the margin is still about 0.2 s.

**Test.** None forces it.

**Cost.** CI takes about three minutes more.
