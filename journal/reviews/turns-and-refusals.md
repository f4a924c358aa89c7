# A second reading of turns and the wider refusal

A model read [the waiting room](../turns.md) and [the gateway's bound](../capacity.md), looking first for a false *refused*. It found none for a wallet whose record is right. It found four other faults, and each fix has a test that failed without it.

## What broke

| Fault | Cause | Fix |
|---|---|---|
| Hoarded turns got 65,446 spends in ahead of others, where the pace allowed 1,200 | A call that is used 5 s late counts as a phone that never came, so the line overbooked 32 times. Each call is good for two spends, which skip the rate and a shard's share. Only calls were paced | Entries are paced too, at a quarter over the line's pace. Late and second ones get only what the punctual leave. The crowd test's figures are as they were |
| A gateway could keep a spend waiting for 49 days, whatever its timeout, in Go and TypeScript | After a turn, the refusal's wait was slept out even when it did not fit | The spend ends |
| A spend that had left, been refused and had a turn, and then reached nobody, was *refused* as `unreachable` | The second exchange forgot the first. That also made *refused* of a shard's refusal that had no word on earlier sends. And a phone that could not get through lost its place | The earlier refusal stands, and the ticket is kept |
| In Go, a gateway's refusal number 8 or 256 was reported as `unreachable`, which says that the spend never left | The number was cast to a byte | Unknown numbers are `other`, as in TypeScript |

## Is the promise narrower?

Yes, for a wallet whose record is wrong. Make a key with `keygen`, copy it, and have a spend certified with the copy. Then run the same spend with the original, offline. d23a4452 exits with 6, and this program with 5. The release's manual already told such a wallet to treat *refused* as *unknown*, but its guarantees excepted only a send that was still on its way.

It cannot be undone while a spend that never left is *refused*. The device holds the same bytes, and hears the same silence, whether or not the copy has spent, or its disk has gone back. We looked for a way round:

| Idea | Why not |
|---|---|
| Vouch only for a spend that was signed in this process | The other device, or this one before its disk went back, signs the same payload |
| Have a busy gateway's question to a replica stand for the shard's word | The replica remembers only recent spends, and a Hello that is turned away names no state |
| Keep a refused send in the record | The other sends were never in it |

What is left of the old promise is exact. By its record alone, the release said *refused* only for `full`, `no quorum` and `too late`, and those still need the shard's word. A program written for the release notes no key, so it hears none of the new refusals. Only `keygen` notes one unasked. The other choice is for `spend` to exit with 6 unless it has the shard's word or `--new`.

## What held

These were read in both SDKs, and not tested anew, unless a run is named.

- A Busy is not sealed, and is ignored once the Request has left. A sealed refusal is remembered until its stamp is too old, so no copy of the datagram gets in later. A restart changes the key, and the try is then in doubt.
- Every way of closing a try that has left sets a refusal or the doubt, the fallback to HTTPS too. The machine's random test checks that from its actions.
- A browser's `sentOnce` outlasts a second exchange, so a fetch is never *refused*.
- A spend in line counts as under way, and keeps its entry in the record.
- The release's `bench`, against a gateway that was offered seven times its stated capacity: no wrong answer and no *unknown* in 1,200 spends, by each of stream, datagram and HTTPS. Nor were there any in 160 from its TypeScript SDK.

## A silent phone's Hellos

The test's bound had gone from 11 to 14 Hellos after the first second, as "one a second". That is not the rule: two are 600 ms apart in each cycle. The rule gives ten before 13 s. At that time the first tries reach their limit and may be replaced, which is what had failed by chance, once in eight runs. The test now bounds the two apart.

## Still open

**A dead shard takes the line's room.** In the simulation under load, a gateway of one core called 33,000 phones a second. One shard of four was then frozen for 20 s. The line fell to between 7,000 and 18,000, where the other shards' share was 25,000, and terminals waited up to 5.3 s. Nothing was refused for overload. The gateway's core was full or nearly so, probably with the dead shard's retries. One seed.

**The link's guess, at 64 a second.** We fed the controller alone a steady line, and trips as a slow load generator would make them. One pause of 0.3 s changes nothing. A lag that grows for 0.6 s, to 150 ms, is taken for a flood with no repeat at all, and the rate is at its floor within a second. Terminals are then refused, though stopping the line would have been enough. So `bench` can cause it, and this is [the known hole](../bugs/tokens-pretend-that-the-link-is-full.md). We did not rerun the real link, and so cannot say that it did, nor what left 42 phones *unknown*. A floor at what those without turns use, while the line is most of the load, is worth trying.

## Not reached

A flooded shard beside a line was not played.
