# The lease, sites and one-poll lookups, on real processes

Someone who wrote none of these changes recorded what clients sent and got while nodes failed, and checked the record against [the promises](../../docs/guarantees.md). **No spend was lost, and no answer was wrong.** One bug in the lease was fixed. Some limits on time were missed while several networks shared four cores.

## Method

Each network had 60 to 1,100 spends a second, with most data on tmpfs. Up to five ran at once on four cores of a busy machine, so times are upper bounds. There were two judges:

- `test/faults` and its promise checker, on seeds from 81001.
- A recorder and checker from outside the repository, with their own verifier. They fail the ordinary build by signals, a firewall and delayed syncs, and use every carrier of the Go SDK.

The harness could not judge two promises, so it gained *tills*, which ask every gateway about a spend that has just been accepted and require `pending`, and a client that times rounds through a fault. No bug was planted to show that the tills catch one.

The last runs were on "Show an example of what the promise checker let pass as known". Rows with a star include one.

## The record

| Promise | Runs | Spends | Verdict |
|---|---|---|---|
| Rounds go on within 2 s of losing any shard of three or more, and `recover` treats all alike | 4 networks, 13 shards destroyed in turn* | 71,691, and two of the upgrades | Kept. The latest round was 0.82 s late |
| A sequencer that is killed, frozen, slow, half cut off or in a duel gives way. Elections beside two liars and old or empty disks give no stale *unspent* | 61 faults* | 119,804 | Kept. A round was at most 1.57 s late. Cut from a shard, the lease moved in 1.5 to 2.6 s |
| *Unspent* says `pending` of an accepted spend | Every run with tills* | Over 50,000 such answers | Kept, with none missing |
| The five promises, under a deal of all faults | 84 faults, and 16 of `--sick` | 153,020 | Kept |
| The same, through a site that is lost, returns or is replaced | 21 faults* | 127,568 | Kept |
| A moved certifier's old instance stops | 6 sites replaced while their certifiers were only frozen* | In the row above | Each stopped as retired on waking. That it signed nothing first is not observed here |
| Through the loss of a site, 99.9% are answered in 3 s | 15 windows* | The same | **Missed in 3**: see below |
| The release's data opens whole, and its `bench` works on | 4 networks: one stopped, one killed, two killed with a certificate that nobody had stored* | 183,336 | Kept |
| All of them, by the second judge: overlapping faults, whole machines under TLS, faults after 75 s idle. Two runs used the release's SDK | 7 runs* | 179,927 accepted | No loss or wrong answer. **Two rules of time missed** in one |

## What was found

**An offer of the lease barred the next for 30 s.** *sequencer-deaf-to-a-shard* had once taken 7.2 s. It did not again in 29 cuts from a shard, 26 of them before the fix, so this cause comes from reading. A replica rested after any offer, even one that nobody took, and one rest served for both slowness and cut links. A cut-off sequencer then kept the lease until an attempt timed out. Now each cause has its own rest, and a sequencer that is still in office may offer again. `TestAnOfferThatNobodyTookDoesNotBarTheNext` failed first. One that yields for a cut, and is elected and cut again within 30 s, still waits: that keeps a shard which nobody reaches from moving the lease round and round.

**Sites' waits on starved cores.** Seed 81012 had a p99.9 of 7.06 s in *site-a-goes-silent*, while two other networks were starting; leaders logged delays of 350 ms before the cut. Played again, it had 2.63 s. Seed 81030 had 4.75 and 3.48 s beside four other networks, with the worst waits half a minute after the site's return. Alone on its cores it had 2.94 and 1.14 s. So starvation is the likely cause, but a slow site leaves little margin.

**The second judge's misses**, in the same crowded minutes: 38 calls ended over a second after the client's own timeout, and one lookup took 6.5 s. Rounds also stood for 6 s in a hold for a shard that was cut from three seats, and once for 5 s with no cause found. It also blamed 136 expiries on a shard 0 that was wholly cut off. There the judge was out of date: rounds now go on without shard 0, so its spends expire, with proofs, as any shard's do.

## Left open

- The known rule `unsettled` counted one spend in each of four episodes, two of them with no shard down. Their records were not kept, and it did not recur with `--strict`. The checker now prints an example.
- `--strict` with `--wallets` can fail on *unknown* answers that are right: a wallet with a record signs a state again, too late.
- Not tried: peak load, real disks' power loss, the TypeScript SDK, checkers, and an old certifier that runs on behind a cut.
