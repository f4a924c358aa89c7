# Pacing a round's proofs, and telling each phone when to expect its own

## The problem

A round's proofs reach a gateway within 30 ms, and it sent them as fast as its cores could. Phones' p99 was 1.45 s where the floor is 1.2, and they repeated a third of their requests.

We worked on one gateway of 8 cores, with the rest of the network on a second machine and `bench` on three more, over 60 ms with 1% loss each way. Four requests in five came from new phones. The gateway's link passed about 100,000 datagrams a second each way, bare, so we offered 14,100 spends a second. At 18,750 the link is full whatever the order ([the roofline](roofline.md)).

A bare UDP echo, run beside the load, showed where the time went. Its p99 rose by only 35 ms, but it lost 4% of its packets on a path that otherwise lost none. So the link has a short queue, and drops a fifth of all that is sent during a burst. We had expected a long queue. An execution trace showed the gateway using 3 of its 8 cores between rounds, and 5 to 7 during a burst or a collection.

## Each change by itself

One run of 20 to 40 s each, with the released client. The machines' hosts took cores away at times, so differences under 50 ms mean little. *Pace* is in multiples of the rate of spends.

| Gateway | p50, ms | p99, ms | Repeats a request | Refused |
|---|---|---|---|---|
| 117731d | 900 | endless | 0.38 | 1.5% |
| Only: expect the proof after the longest recent wait | 917 | endless | 0.43 | 1.5% |
| Only: oldest first, at a pace of 5 | 870 | 1,450 | 0.32 | 0.07% |
| Both, and a repeat does not pass the queue | 899 | 1,510 | 0.38 | 0.09% |
| That, at a pace of 3 | 847 | 1,393 | 0.15 | 0.09% |
| Cheaper opening, and a backlog counts after 350 ms, not 150. Pace 3, on a disturbed host | 935 | 1,620 | 0.46 | None |
| Pace 2.3 | 884 | 1,364 | 0.15 | None |
| Pace 1.7 | 931 | 1,247 | 0.11 | None |
| Pace 2.3, and a forecast for each spend | 882 | 1,236 | 0.15 | None |
| A learned pace, and that forecast | 841 | 1,206 | 0.12 | None |

**The forecast was worth 128 ms of p99.** A proof goes in two parts so that either shows the other's loss. But an overflowing queue drops both together. The phone then waited until the time in its notice, which was the same for all: a round and 120 ms after its request. So every such loss landed above the p99. An earlier entry set predicting the round aside, since "only a wholly lost proof gains". That was right for random loss, and wrong for a full link.

The forecast knows nothing of rounds. It takes the longest wait of the spends that came one to six rounds earlier, to a thirty-second of a round. So it also covers a slow committee, and the outbox's own hold.

**The refusals were false alarms.** Readers called themselves backlogged after 150 ms of full reads. A burst of proofs and a collection together last that long, with a queue of only milliseconds.

## Why the pace is learned

A fixed pace is wrong for most links. At 1.7 it costs a gateway on a wide link 290 ms of median wait for nothing, and at 3 it overflowed this one. The system gives no signal, since the queue that overflows is beyond the socket.

| Signal | Verdict |
|---|---|
| Unsent bytes in the socket | Shows only this machine's queue. Not built |
| The time from a Key to its Request, carried in the cookie | Shows a long queue, and this one was short. Not built |
| The share of proofs that phones ask for again | Chosen. It shows both loss and delay, and costs nothing to measure |

Radio loss looks the same, so only loss well above the least of the last 30 s counts. No proof is held for more than 0.6 of a round, which bounds what a wrong pace, or a caller who repeats on purpose, can cost.

Three first attempts failed:

- **Judging by the clock's seconds.** A second that ended in mid-round counted proofs but not their repeats. That made the usual loss 0, and every later second bad: the pace fell to 5,700, and p50 rose to 962 ms. A second now ends when a round's proofs begin.
- **Starting at 25,000 proofs a second.** In a simulated link with 16% to spare and a queue of 500 ms, one unpaced round was never worked off: the queue drew second Hellos, which kept it full. p99 was 7.5 s. Dropping to the least pace at once, and lengthening the forecast by the loss, left it at 8.0 s. Starting at 500 gave 1.16 s. The price is a median up to 300 ms higher for a gateway's first half minute.
- **Waits of a quarter of the delay, once a proof was overdue.** With `--certify-delay 1.5s` and no forecast yet, every phone asked three more times. The link overflowed, phones turned to HTTPS, and the run never recovered, as on 117731d. Overdue waits now double from a round. One run then refused nothing, with p99 2.84 s and 0.29 repeats a request. A second, on other machines, collapsed as before, so this is not cured.

## Processor time

| Change | Gain |
|---|---|
| The key schedule of HPKE without the library's allocations | Opening a request: 21.4 to 12.3 µs, and 117 allocations to 8. About 5% of the gateway |
| Fewer repeats | Not separable from the hosts' noise |
| Segmentation offload for a proof's two parts (commit bbf0291) | 2.61 and 2.70 cores against 2.72 and 2.84, and no fewer packets. Taken out: a system that refuses it would lose every proof, so it needs a fallback |
| One key for all of a request's answers | Not built. It would save about 2.5% by the profile, and needs a new format |

## Old against new

With the new client too, alternately, on a second set of machines; 14,100 spends a second for 20 s:

| | p50, ms | p99, ms | Refused | Repeats a request | Gateway, µs a spend |
|---|---|---|---|---|---|
| 117731d | 909, 945, 932 | 1,449, 1,495, 3,062 | 0, 0.45%, 1.0% | 0.41, 0.40, 0.34 | 228, 220, 222 |
| 300f045 | 883, 888, 911 | 1,224, 1,234, 1,254 | None | 0.12, 0.13, 0.17 | 215, 210, 209 |

With eight gateways and eight shards, for 24 s. The hosts took up to three cores of eight from some machines, and more as time went on, so only neighbouring runs compare:

| Spends a second | 117731d: p50, p99 | New: p50, p99 |
|---|---|---|
| 50,000 | 870, 1,490; 0.16% refused | 945, 1,398 |
| 75,000 | 1,029, 1,526 | 952, 1,434. Earlier, 891, 1,277 |
| 100,000 | 1,336, endless; 3.4% refused or unknown | Earlier, 991, 1,423 and 1,073, 1,761 |
| 150,000 | Not run | Collapsed |

The median at 50,000 is worse: a short run is all within the pace's slow start.

On streams, on one 32-core machine without IFMA, at 60,000 a second with an archive, the servers took 213, 211 and 192 µs a spend at 117731d, and 221, 200 and 192 after all of this release's changes. p99 was 1,078, 1,165 and 1,062 ms against 1,208, 1,068 and 1,068. `bench`, which is the Go client, took 13% more.

Some early runs counted wrong answers. Our script had wiped the network and started it again under the same keys while a late `bench` was still asking, and `bench` rightly saw a state bound in a round from before its run.

## The pace passed for busy cores

On eight gateways of their own machines, a sudden 50,000 spends a second had 1,790 refused in its second second, though each gateway used only 1.4 cores. Every gateway's metrics showed the same: a pace of 500, an admitted rate of about 5,000 for that one second, and 1,100 to 1,600 Busy replies. The pace starts low, so the first round's proofs are held for the full 0.6 s. The outbox reported that wait to admission, which took half a round of waiting answers, under a rising load, for a shortage of cores. The test that guarded this still allowed 0.6 s. The outbox now reports only how far its writers are behind the pace. That has not been run on many machines.

The same run showed a slow pace long after any loss. Three gateways lost their quick start at once, and two fell from over 55,000 to 8,000 and then gained 7% a second. In the simulated town, at 2,500 requests a second with 1% loss, p99 was 100 to 180 ms above its floor while the pace was slow, and 10 to 70 ms once it was quick.

- **A repeat that comes within a round trip of its proof has crossed with it,** and no longer counts as a loss. After a round that was 150 ms late, the pace went on to 37,000, where it had fallen to 20,000. p99 did not differ at that load.
- **Below half the pace that last failed, it rises as at the start.** After three bad seconds it is back to half in 4 s, where it took 24, by calculation.

**Proofs in two parts need nothing more.** With 32 siblings, as at 100 billion leaves, a proof is two datagrams of about 860 bytes. Either shows the other's loss, so with 1% loss p99 was 1,233 ms against a floor of 1,210 (`TestLossAddsLittleToTheWaitForAProofInTwoParts`).

## What is still wrong

**A link that is too full still collapses** ([a later entry](full-link.md) takes this up). The pace orders what is admitted, and nothing admits less. At 18,750 spends a second, late Keys drew more Hellos, unanswered phones turned to HTTPS, and `bench` fell 10 s behind in its own calls of `connect`. Old and new did the same.

Refusing Hellos cannot be the whole cure. A Hello is padded to 800 bytes, so at three times a link's capacity the Hellos alone fill its inward side. The next steps that we would try are a short Hello for a short certificate chain, and then an admitted rate that follows the pace once that is at its floor.
