# Review of the archive's reading back

A second reading of [reading the archive back](../archive-read-back.md) and [recovering past damage](../reading-a-damaged-archive.md).

## What broke

**A failed read destroyed a good run.** `EIO` counts as a hole, since that is how a bad sector shows. A network share also gives it when its server is slow. If the run was its chain's last and no log reached it, a replica replaced it with a gap marker, so that readers could find the end. In the test, a sound run of 2,959 bytes became 79. By reading, a replica with no log could also have overwritten another's mend, or a copy that was under way.

| Option | Verdict |
|---|---|
| Read again before replacing | Rejected on paper. It only narrows the window |
| Do not count `EIO` | Rejected on paper. A bad sector would never be mended, and a garbled read would still destroy |
| Leave the run, and have the writer put the next one after it at once, even if that is empty | Chosen. Whatever replaces a run is now its certified contents |

**Moving every replica during an outage left a gap**, as the manual admitted. Each replica now tells the operator where its log starts and how far it is archived. `move` waits, and then refuses, if no other ready replica reaches the archive's end. Refusing every move while the archive lags would have been simpler, but would block the move of the one replica that cannot reach it. Our first two tests never met the wait: a new or restored replica is sent the whole of a short log if that comes before its tree is loaded.

**A base could be checked against the replica's own roots.** We suspected the branch that skips the check for a thin round, but the ledger never hands one over. It fills in its own roots, which prove nothing. The archiver now takes no such round. This was found by reading. The test shows only that archiving goes on afterwards.

## What held

- On a real network of two shards, six times over, we deleted, emptied, cut or overwrote 8 to 12 random objects of four kinds. Seventy seconds later, each time, `status` said current and `archive check` said intact.
- An idle shard does not reach the limit on held entries: 20 minutes with the limit at 500.
- The third release's archive passes a check and a mirror, is not rewritten, and recovers both shards with every stored binding.
- The tests on a real S3 server, and 150 seeds of theme 18 after the fixes.
- The changed tests are as strict as before. Flipped bases and rounds left the test of refusals, and are tested in `check_test.go`.

## What was left

- **Every replica still reads everything.** All of it is in jobs, and none on the loop. For one replica to read for all, they would have to agree on who reads which rounds, and know whose log could mend them. The effect on a spend's wait at peak is still not measured.
- **The ledger's scrub stays.** The tree sweep repeats its work, but only on a network with an archive that answers.
- **`archive check` and the archiver stay two judges**, with the same parsers. One has only `network.json`, and the other needs no scratch space.
- **A peer's word covers a gap.** If only a new replica can reach the archive, it marks a gap, and the old ones then trim on its word. Ignoring that word would let any old gap fill the disk of a replica that is cut off. Found by reading, and mended afterwards: a peer now also says where its last gap ends, and its word is ignored only by a replica whose log can still fill that gap.
- One `EIO` on an old run that the bases do not cover still costs the shard new bases.
